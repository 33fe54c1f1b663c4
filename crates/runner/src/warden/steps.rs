//! Tells whether a signal ended one of a task's processes.
//!
//! Only its parent is told, and a script may go on without that step. Nothing shows who sent the signal,
//! so the run is only made unsure: what a task does to itself it does again, and an outside killer does not.

use std::collections::{HashMap, HashSet};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;

use libc::{SIGPIPE, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, pidfd_open, test_kill_process};

use super::family::{self, Process};
use super::sys;

/// Each takes a descriptor, of which the warden may have only 1,024.
const MOST_FOLLOWED: usize = 512;
/// The end of a pipe's reader, and those that only stop a process.
const HARMLESS: [i32; 5] = [SIGPIPE, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU];

/// The processes that checks have found, but for the first, whose end the warden is told of.
#[derive(Default)]
pub struct Steps {
    followed: HashMap<Pid, OwnedFd>,
    forgotten: HashSet<Pid>,
    may_be_killed: bool,
}

impl Steps {
    pub fn follow(&mut self, family: &[Process], leader: Pid) {
        self.note_reaped();
        for &Process { pid, .. } in family {
            let is_known = self.followed.contains_key(&pid) || self.forgotten.contains(&pid);
            if self.may_be_killed || pid == leader || is_known {
                continue;
            }
            match pidfd_open(pid, PidfdFlags::empty()) {
                Ok(step) if self.followed.len() < MOST_FOLLOWED => {
                    self.followed.insert(pid, step);
                }
                Err(Errno::SRCH | Errno::INVAL | Errno::NOENT) => {}
                _ => self.may_be_killed = true,
            }
        }
    }

    /// For one that the warden ends itself.
    pub fn forget(&mut self, pid: Pid) {
        self.followed.remove(&pid);
        self.forgotten.insert(pid);
    }

    /// Call it before the warden ends those that are left.
    pub fn conclude(&mut self) {
        // In this order, one that is reaped meanwhile is not missed.
        let mut unreaped = self.followed.keys().filter_map(|&pid| family::status_of(pid));
        self.may_be_killed |= unreaped.any(is_kill);
        self.note_reaped();
        self.followed.clear();
    }

    pub fn may_be_killed(&self) -> bool {
        self.may_be_killed
    }

    fn note_reaped(&mut self) {
        self.followed.retain(|&pid, step| {
            let was_there = test_kill_process(pid).is_ok();
            let status = sys::status_after_reaping(step.as_fd());
            self.may_be_killed |= status.is_some_and(is_kill);
            // An older kernel never gives one.
            status.is_none() && was_there
        });
    }
}

fn is_kill(status: i32) -> bool {
    ExitStatus::from_raw(status).signal().is_some_and(|signal| !HARMLESS.contains(&signal))
}
