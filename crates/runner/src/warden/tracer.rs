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
    /// Whether an outsider has stopped a step, or one that cannot be traced was found stopped.
    saw_pause: bool,
    /// Those that nobody was seen to stop. Each is traced until the task lets it go on.
    found_stopped: HashSet<Pid>,
}

impl Tracer {
    /// Only in a PID namespace of the task's own does an outsider have no id.
    pub fn trace(&mut self, step: Pid) {
        if self.is_held(step) {
            return;
        }
        let Some(before) = Stat::of(step) else { return };
        let may_trace =
            getppid() == Some(Pid::INIT) && (before.is_stopped || bears_tracing(&before));
        if !may_trace || !sys::trace(step, Trace::Begin) {
            self.saw_pause |= before.is_stopped;
        } else if before.is_stopped {
            self.found_stopped.insert(step);
        } else if Stat::of(step).is_some_and(|it| it.stack_at == before.stack_at) {
            self.traced.insert(step);
        } else {
            // It has loaded another program just before.
            sys::trace(step, Trace::Interrupt);
        }
    }

    fn is_held(&self, step: Pid) -> bool {
        self.traced.contains(&step) || self.found_stopped.contains(&step)
    }

    /// Whether a step has stopped, and the task was seen neither to stop it nor to let it go on.
    pub fn saw_pause(&self) -> bool {
        self.saw_pause || !self.found_stopped.is_empty()
    }

    pub fn came_from_task(&self, step: Pid, signal: i32) -> bool {
        self.from_task.get(&step).is_some_and(|signals| signals.contains(&signal))
    }

    /// Call it once the step is reaped, since its id may come again.
    pub fn forget(&mut self, step: Pid) {
        self.saw_pause |= self.found_stopped.remove(&step);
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
                    if self.is_held(step) { Trace::Deliver(signal) } else { Trace::End(signal) }
                }
                libc::PTRACE_EVENT_STOP if self.is_left_to_task(step) => {
                    self.traced.remove(&step);
                    self.found_stopped.remove(&step);
                    Trace::End(0)
                }
                libc::PTRACE_EVENT_STOP if signal != SIGTRAP => {
                    if !self.came_from_task(step, signal) {
                        self.found_stopped.insert(step);
                    }
                    Trace::LeaveStopped
                }
                libc::PTRACE_EVENT_STOP if self.is_held(step) => Trace::Deliver(0),
                _ => {
                    self.traced.remove(&step);
                    self.saw_pause |= self.found_stopped.remove(&step);
                    Trace::End(0)
                }
            };
            sys::trace(step, next);
        }
    }

    /// Whether the task has let a step that was found stopped go on, or stops one again before it could
    /// run. Each `SIGCONT` halts a traced step once more, so such a step would never get any further.
    fn is_left_to_task(&self, step: Pid) -> bool {
        sys::pending_signals(step).into_iter().any(|(signal, sender)| {
            let goes_on = signal == SIGCONT && self.found_stopped.contains(&step);
            sender.is_some_and(|it| it > 0) && (goes_on || STOPS.contains(&signal))
        })
    }

    fn note(&mut self, step: Pid, signal: i32) {
        let sender = sys::sender_of_signal(step).map(Pid::from_raw);
        // A stop signal discards a `SIGCONT` that is pending.
        if (signal == SIGCONT || STOPS.contains(&signal)) && self.found_stopped.remove(&step) {
            self.saw_pause |= sender.flatten().is_none();
        }
        match sender {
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
