//! What the kernel does for the sentry at each event.
//!
//! A process belongs to the task if the warden is among its ancestors, which as a subreaper it stays.
//! The event of any other process leaves no trace.

use std::os::fd::OwnedFd;

use libc::{SI_TIMER, SIGCHLD, SIGCONT, SIGKILL, SIGSTOP, SIGTERM};

use super::btf::Types;
use super::code::{Code, Is, Jump, RESULT, SCRATCH, TASK};
use crate::warden::inherited;

/// Places in the shared bytes. The warden's address in the kernel takes eight.
const WARDEN: usize = 0;
pub const LOST: usize = 8;
pub const LOWERED: usize = 9;
pub const MOVED: usize = 10;
pub const TRACED: usize = 11;
/// One byte for each number.
pub const SIGNALS: usize = 16;
pub const SHARED_BYTES: usize = SIGNALS + 128;

/// The event of a process with more ancestors counts as lost.
const MOST_ANCESTORS: i32 = 100;
/// In place of the address of a `siginfo`.
const SEND_SIG_NOINFO: i32 = 0;
const SEND_SIG_PRIV: i32 = 1;
const SI_CODE_AT: i32 = 8;
const TRACE_SIGNAL_IGNORED: i32 = 1;

pub struct Programs<'a> {
    shared: &'a OwnedFd,
    parent_at: i32,
    signal_at: i32,
    limits_at: i32,
}

impl<'a> Programs<'a> {
    pub fn new(shared: &'a OwnedFd, types: &Types) -> Option<Self> {
        Some(Self {
            shared,
            parent_at: types.offset("task_struct", "real_parent")?,
            signal_at: types.offset("task_struct", "signal")?,
            limits_at: types.offset("signal_struct", "rlim")?,
        })
    }

    /// Takes the process that runs it for the warden.
    pub fn enrol(&self) -> Vec<u64> {
        let mut code = Code::new(self.shared);
        code.current_task(TASK);
        code.store_shared(WARDEN, TASK);
        code.finish()
    }

    /// For `signal_generate(signal, info, task, group, result)`. The kernel holds the receiver's lock
    /// meanwhile, so that cannot act on the signal before it is reported.
    pub fn on_signal(&self) -> Vec<u64> {
        let mut code = Code::new(self.shared);
        code.argument(TASK, 2);
        let stranger = self.unless_of_task(&mut code);
        let mut harmless = Vec::new();

        // An ignored signal wakes nobody, but `SIGCONT` ends a stop all the same.
        code.argument(RESULT, 0);
        let continues = code.jump_if(RESULT, Is::Equal, SIGCONT);
        code.argument(SCRATCH, 4);
        harmless.push(code.jump_if(SCRATCH, Is::Equal, TRACE_SIGNAL_IGNORED));
        code.land([continues]);

        // A timer's signal is raised in whatever process it interrupts, so there the sender says nothing.
        code.argument(TASK, 1);
        code.set(SCRATCH, SEND_SIG_NOINFO);
        let mut sent = vec![code.jump_by(TASK, Is::Equal, SCRATCH)];
        code.set(SCRATCH, SEND_SIG_PRIV);
        let has_info = code.jump_by(TASK, Is::Unequal, SCRATCH);
        // These are how the kernel ends processes, and how a debugger attaches.
        sent.extend([SIGKILL, SIGTERM, SIGSTOP].map(|it| code.jump_if(RESULT, Is::Equal, it)));
        code.end();
        code.land([has_info]);
        code.read(TASK, SI_CODE_AT);
        harmless.push(code.jump_if(RESULT, Is::Above, 0));
        harmless.push(code.jump_if(RESULT, Is::Equal, SI_TIMER));
        code.land(sent);

        code.current_task(TASK);
        code.load_shared(SCRATCH, WARDEN);
        harmless.push(code.jump_by(TASK, Is::Equal, SCRATCH));
        let from_outside = self.unless_of_task(&mut code);
        code.end();
        code.land([from_outside]);
        code.argument(RESULT, 0);
        code.index_shared(RESULT);
        code.report(SIGNALS);
        code.land([stranger]);
        harmless.extend(self.on_signal_to_stranger(&mut code));
        code.land(harmless);
        code.finish()
    }

    /// A debugger can attach without a signal. But the process that it stops sends it `SIGCHLD`,
    /// which otherwise goes only to a parent.
    fn on_signal_to_stranger(&self, code: &mut Code) -> [Jump; 3] {
        code.argument(RESULT, 0);
        let other_signal = code.jump_if(RESULT, Is::Unequal, SIGCHLD);
        code.argument(TASK, 2);
        code.load_shared(SCRATCH, WARDEN);
        let to_warden = code.jump_by(TASK, Is::Equal, SCRATCH);
        code.current_task(TASK);
        let from_stranger = self.unless_of_task(code);
        code.report(TRACED);
        [other_signal, to_warden, from_stranger]
    }

    /// For `sched_process_exit(task)`. No tracepoint tells of `prlimit`, so this looks at what it left.
    pub fn on_exit(&self) -> Vec<u64> {
        let mut code = Code::new(self.shared);
        code.argument(TASK, 0);
        let stranger = self.unless_of_task(&mut code);
        code.argument(TASK, 0);
        code.read(TASK, self.signal_at);
        code.copy(TASK, RESULT);
        for (resource, least) in inherited::assured() {
            code.read(TASK, self.limits_at + resource as i32 * size_of::<libc::rlimit64>() as i32);
            code.set_wide(SCRATCH, least);
            let stands = code.jump_by(RESULT, Is::NotBelow, SCRATCH);
            code.report(LOWERED);
            code.land([stands]);
        }
        code.land([stranger]);
        code.finish()
    }

    /// For `cgroup_attach_task(cgroup, path, task, group)`. The other cgroup can freeze or starve it.
    pub fn on_move(&self) -> Vec<u64> {
        let mut code = Code::new(self.shared);
        code.argument(TASK, 2);
        let stranger = self.unless_of_task(&mut code);
        code.report(MOVED);
        code.land([stranger]);
        code.finish()
    }

    /// Goes on if the process in [`TASK`] descends from the warden, and otherwise jumps.
    fn unless_of_task(&self, code: &mut Code) -> Jump {
        let (descends, is_first) = code.repeat(MOST_ANCESTORS, |code| {
            code.read(TASK, self.parent_at);
            code.load_shared(SCRATCH, WARDEN);
            let descends = code.jump_by(RESULT, Is::Equal, SCRATCH);
            // The machine's first process is its own parent.
            let is_first = code.jump_by(RESULT, Is::Equal, TASK);
            code.copy(TASK, RESULT);
            (descends, is_first)
        });
        code.report(LOST);
        code.land([descends]);
        is_first
    }
}
