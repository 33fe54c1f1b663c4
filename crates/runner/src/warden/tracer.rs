//! Tells a task's own signals from those of others.
//!
//! The kernel names the sender only to the receiver and its tracer. A step stops for this tracer only
//! when it gets a signal or loads another program. `SIGKILL` has no sender on record.

use std::collections::{HashMap, HashSet};
use std::fs;

use libc::{SIGCHLD, SIGCONT, SIGPIPE, SIGSTOP, SIGTRAP, SIGTSTP, SIGTTIN, SIGTTOU};
use rustix::process::{Pid, WaitOptions, getppid, wait};

use super::family::Stat;
use super::sys::{self, Trace};

/// The end of a pipe's reader, and those that only stop a process or let it go on.
pub const HARMLESS: [i32; 6] = [SIGPIPE, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGCONT];
const STOPS: [i32; 4] = [SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU];
const IGNORED_UNLESS_CAUGHT: [i32; 3] = [SIGCHLD, libc::SIGURG, libc::SIGWINCH];
/// The calls that a signal can end with only a part of their bytes sent.
const WRITES: [i64; 4] = [libc::SYS_write, libc::SYS_writev, libc::SYS_sendto, libc::SYS_sendmsg];
/// A leak sanitizer reserves more addresses than this, before it waits for anything and within so
/// many hundredths of a second of processor time.
const SANITIZER_BYTES: u64 = 128 << 30;
const START_UP_TICKS: u64 = 3;

#[derive(Default)]
pub struct Tracer {
    traced: HashSet<Pid>,
    /// The signals that each step has had from other processes of the task.
    from_task: HashMap<Pid, HashSet<i32>>,
    has_doubt: bool,
    /// Whether a step has stopped, and the task was not seen to stop it.
    pub saw_pause: bool,
}

impl Tracer {
    /// Only in a PID namespace of the task's own does an outsider have no id.
    pub fn trace(&mut self, step: Pid) {
        if self.traced.contains(&step) {
            return;
        }
        let Some(before) = Stat::of(step) else { return };
        self.saw_pause |= before.is_stopped;
        let is_traceable = getppid() == Some(Pid::INIT) && bears_tracing(&before);
        if !is_traceable || !sys::trace(step, Trace::Begin) {
            return;
        }
        // It may have loaded another program just before.
        if Stat::of(step).is_some_and(|it| it.stack_at == before.stack_at) {
            self.traced.insert(step);
        } else {
            sys::trace(step, Trace::Interrupt);
        }
    }

    pub fn came_from_task(&self, step: Pid, signal: i32) -> bool {
        self.from_task.get(&step).is_some_and(|signals| signals.contains(&signal))
    }

    /// Call it once the step is reaped, since its id may come again.
    pub fn forget(&mut self, step: Pid) {
        self.from_task.remove(&step);
        self.traced.remove(&step);
    }

    /// Whether a step was disturbed, even if it lived on or ended by itself.
    pub fn has_doubt(&self) -> bool {
        self.has_doubt
    }

    /// Lets the stopped steps go on, until it finds one that has ended. Gives that with its status.
    pub fn next_end(&mut self) -> Option<(Pid, i32)> {
        loop {
            let (step, status) = wait(WaitOptions::NOHANG).ok()??;
            let Some(signal) = status.stopping_signal() else {
                return Some((step, status.as_raw()));
            };
            let next = match status.as_raw() >> 16 {
                0 => {
                    self.note(step, signal);
                    Trace::Deliver(signal)
                }
                libc::PTRACE_EVENT_STOP if signal != SIGTRAP => {
                    self.saw_pause |= !self.came_from_task(step, signal);
                    Trace::LeaveStopped
                }
                libc::PTRACE_EVENT_STOP if self.traced.contains(&step) => Trace::Deliver(0),
                _ => {
                    self.traced.remove(&step);
                    Trace::End
                }
            };
            sys::trace(step, next);
        }
    }

    fn note(&mut self, step: Pid, signal: i32) {
        match sys::sender_of_signal(step).map(Pid::from_raw) {
            Some(None) if STOPS.contains(&signal) => self.saw_pause = true,
            Some(None) if signal != SIGCONT => self.has_doubt = true,
            _ if HARMLESS.contains(&signal) => {
                self.from_task.entry(step).or_default().insert(signal);
                return;
            }
            // One that signals itself may be passing on what another of its threads was sent.
            Some(Some(sender)) if sender != step => {
                self.from_task.entry(step).or_default().insert(signal);
            }
            _ => {}
        }
        self.has_doubt |= is_writing(step) && ignores(step, signal);
    }
}

/// A leak sanitizer traces its own process at the end, and fails if another does. A 32-bit program
/// has other numbers for its [`WRITES`].
fn bears_tracing(step: &Stat) -> bool {
    let has_started_up = step.is_asleep || step.is_fork || step.ticks >= START_UP_TICKS;
    has_started_up && step.address_bytes < SANITIZER_BYTES && step.stack_at > u32::MAX.into()
}

fn is_writing(step: Pid) -> bool {
    let call = fs::read_to_string(format!("/proc/{step}/syscall")).unwrap_or_default();
    call.split(' ').next().and_then(|it| it.parse().ok()).is_some_and(|it| WRITES.contains(&it))
}

/// Such a signal wakes a process only if it is traced, so the program does not expect that.
fn ignores(step: Pid, signal: i32) -> bool {
    let has = |set: u64| set >> (signal - 1) & 1 == 1;
    Stat::of(step).is_some_and(|it| {
        has(it.ignored) || IGNORED_UNLESS_CAUGHT.contains(&signal) && !has(it.caught)
    })
}
