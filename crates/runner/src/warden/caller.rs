//! What `/proc` tells of the process whose call is held up.

use std::fs;
use std::path::Path;

use libc::{SIGALRM, SIGCHLD, SIGIO, SIGPROF, SIGUSR1, SIGUSR2, SIGVTALRM};
use rustix::process::Pid;

use super::family;

/// What a task's own timers and processes send in the course of its work, besides `SIGCHLD`.
const ROUTINE_SIGNALS: [i32; 6] = [SIGALRM, SIGVTALRM, SIGPROF, SIGIO, SIGUSR1, SIGUSR2];

pub struct Caller {
    process: Pid,
    caught_signals: u64,
}

impl Caller {
    pub fn of(thread: &Path) -> Option<Self> {
        let status = fs::read(thread.join("status")).ok()?;
        let status = String::from_utf8_lossy(&status);
        let field = |key| status.lines().find_map(|line| line.strip_prefix(key));
        Some(Self {
            process: Pid::from_raw(field("Tgid:\t")?.parse().ok()?)?,
            caught_signals: u64::from_str_radix(field("SigCgt:\t")?, 16).ok()?,
        })
    }

    /// Whether a signal could fail a held call of its. Nothing tells whether a handler has `SA_RESTART`.
    pub fn may_be_interrupted(&self) -> bool {
        let catches = |signal: i32| self.caught_signals & 1 << (signal - 1) != 0;
        ROUTINE_SIGNALS.into_iter().any(catches)
            || catches(SIGCHLD) && family::may_have_children(self.process)
    }
}
