//! Has the kernel report what reaches a task from outside.
//!
//! Small BPF programs run at three of the kernel's tracepoints, and set bytes that the warden reads.
//! Nothing is attached to the task, so it can notice nothing, and there is no queue to overflow.

mod bpf;
mod btf;
mod code;
mod programs;

use std::cell::{Cell, RefCell};
use std::collections::HashSet;
use std::os::fd::OwnedFd;
use std::{fs, io};

use libc::{SIGCONT, SIGSTOP};

use self::bpf::{Program, Shared};
use self::btf::Types;
use self::programs::{LOST, LOWERED, MOVED, Programs, SHARED_BYTES, SIGNALS, TRACED};
use crate::Doubt;

const KERNEL_TYPES: &str = "/sys/kernel/btf/vmlinux";

pub struct Sentry {
    shared: Shared<SHARED_BYTES>,
    enrolment: Program,
    attached: Vec<(Program, OwnedFd)>,
    /// As the try began.
    misses: Cell<u64>,
    /// The kernel reports a limit only as its process ends.
    has_found_lowered: Cell<bool>,
    /// The programs of which a process has had its limits or its cgroup changed, or a debugger attached.
    altered: RefCell<HashSet<String>>,
}

impl Sentry {
    /// It takes `CAP_BPF` and `CAP_PERFMON`, which a user namespace would take away. No other method does.
    pub fn post() -> Result<Self, Doubt> {
        let refused = |error: io::Error| match error.raw_os_error() {
            Some(libc::EPERM) => Doubt::Signals,
            _ => Doubt::NoTracepoints,
        };
        let shared = Shared::new().map_err(refused)?;
        let file = fs::read(KERNEL_TYPES).unwrap_or_default();
        let programs = Types::parse(&file).and_then(|types| Programs::new(&shared.0, &types));
        let programs = programs.ok_or(Doubt::NoTracepoints)?;
        let enrolment = Program::load(&programs.enrol()).map_err(refused)?;
        let mut attached = Vec::new();
        for (tracepoint, steps) in [
            (c"signal_generate", programs.on_signal()),
            (c"sched_process_exit", programs.on_exit()),
            (c"cgroup_attach_task", programs.on_move()),
        ] {
            let program = Program::load(&steps).map_err(refused)?;
            let link = program.attach(tracepoint).map_err(refused)?;
            attached.push((program, link));
        }
        Ok(Self {
            shared,
            enrolment,
            attached,
            misses: Cell::new(0),
            has_found_lowered: Cell::new(false),
            altered: RefCell::default(),
        })
    }

    /// Forgets what it has seen, and watches the descendants of this process.
    pub fn begin(&self) -> io::Result<()> {
        self.misses.set(self.count_misses()?);
        self.has_found_lowered.set(false);
        self.shared.write([0; SHARED_BYTES])?;
        self.enrolment.run()
    }

    pub fn note_lowered_limit(&self) {
        self.has_found_lowered.set(true);
    }

    fn read(&self) -> io::Result<[u8; SHARED_BYTES]> {
        let mut seen = self.shared.read()?;
        seen[LOWERED] |= u8::from(self.has_found_lowered.get());
        Ok(seen)
    }

    /// The number of a signal that an outsider has sent.
    pub fn signal(&self, bears_pause: bool) -> io::Result<Option<i32>> {
        let seen = self.shared.read()?;
        let mut sent = (0..).zip(&seen[SIGNALS..]).filter(|it| *it.1 != 0).map(|it| it.0);
        Ok(sent.find(|it| !(bears_pause && [SIGSTOP, SIGCONT].contains(it))))
    }

    /// Whether a process has been altered, as none of this program had before.
    pub fn is_newly_altered(&self, program: &str) -> io::Result<bool> {
        let seen = self.read()?;
        Ok(seen[LOWERED] | seen[MOVED] | seen[TRACED] != 0
            && self.altered.borrow_mut().insert(program.to_owned()))
    }

    /// What may have disturbed the task, for all that the kernel can tell.
    pub fn doubt(&self, checks_writes: bool) -> io::Result<Option<Doubt>> {
        let seen = self.read()?;
        Ok(Doubt::first_of([
            (seen[LOST] != 0 || self.count_misses()? != self.misses.get(), Doubt::LostEvent),
            (seen[MOVED] != 0, Doubt::Moved),
            (seen[TRACED] != 0, Doubt::Traced),
            (seen[LOWERED] != 0 && !checks_writes, Doubt::LoweredLimit),
        ]))
    }

    fn count_misses(&self) -> io::Result<u64> {
        self.attached.iter().map(|(program, _)| program.misses()).sum()
    }
}
