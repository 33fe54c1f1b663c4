//! Where a task's held calls arrive, and whether a signal has ended one before it did.
//!
//! The program then gets `EINTR`, and the kernel tells the warden nothing. But it numbers the calls of
//! a filter in turn. So a helper under the same filter, the *teller*, makes one before the task starts,
//! and another whenever the warden asks. A number that is missing in between is an interrupted call.

use std::io::{self, PipeWriter, Write};
use std::mem;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{CpuSet, sched_setaffinity};

use super::{family, sys};

pub struct Listener {
    calls: OwnedFd,
    /// It makes a call for each byte that it is sent.
    teller: Option<(Pid, PipeWriter)>,
    last_id: u64,
    is_asked: bool,
    has_rung: bool,
    pub has_missed: bool,
    /// Whether it was last settled when no process of the task was left.
    pub has_heard_all: bool,
}

impl Listener {
    pub fn new(sys::Holding { calls, teller, first_id }: sys::Holding, bell: PipeWriter) -> Self {
        family::leave_out(teller);
        let teller = Some((teller, bell));
        Self {
            calls,
            teller,
            last_id: first_id,
            is_asked: false,
            has_rung: false,
            has_missed: false,
            has_heard_all: false,
        }
    }

    /// Call it only when this is ready to be read. `None` unless the call is the task's, and still waits.
    pub fn next_call(&mut self) -> io::Result<Option<libc::seccomp_notif>> {
        let Some(call) = sys::next_call(self.as_fd())? else { return Ok(None) };
        self.has_missed |= call.id != self.last_id.wrapping_add(1);
        self.last_id = call.id;
        if self.teller.as_ref().is_none_or(|it| it.0.as_raw_pid() as u32 != call.pid) {
            return Ok(Some(call));
        }
        self.is_asked = false;
        sys::end_call(self.as_fd(), call.id, None).map(|()| None)
    }

    /// Has each call that comes before the teller's answered, so that `has_missed` covers all so far.
    pub fn settle<E>(
        &mut self,
        mut answer: impl FnMut(&mut Self) -> Result<(), E>,
    ) -> Result<(), E> {
        self.is_asked = true;
        self.has_rung = self.teller.as_mut().is_some_and(|it| it.1.write_all(&[0]).is_ok());
        while self.is_asked && self.has_rung && sys::call_arrives(self.as_fd()) {
            answer(self)?;
        }
        self.has_missed |= self.is_asked;
        Ok(())
    }

    /// For another try, which is on these processors. Tells whether the teller still answers.
    pub fn begin_again(&mut self, processors: Option<CpuSet>) -> bool {
        // A late answer to the last question would pass for that to the next.
        let Some((teller, bell)) = self.teller.as_ref().filter(|_| !self.is_asked) else {
            return false;
        };
        // To wake an idle processor takes longer than the call.
        _ = processors.map(|set| sched_setaffinity(Some(*teller), &set));
        let answers = if mem::take(&mut self.has_heard_all) {
            // A pipe without a reader has an error.
            poll(&mut [PollFd::new(bell, PollFlags::empty())], Some(&Timespec::default())) == Ok(0)
        } else {
            // No process is left whose call could wait, but those of the last try may have taken numbers.
            self.settle(|it| it.next_call().map(drop)).is_ok() && !self.is_asked
        };
        self.has_missed = false;
        answers
    }

    /// Whether the teller has ended, so that the last [`Self::settle`] could not ask it.
    pub fn has_lost_teller(&self) -> bool {
        self.is_asked && !self.has_rung
    }

    /// Call it before the warden ends the task, unless this is to serve another.
    pub fn dismiss_teller(&mut self) {
        if let Some((teller, _)) = self.teller.take() {
            let _ = kill_process(teller, Signal::KILL);
            family::reap_helper(teller);
        }
    }
}

impl AsFd for Listener {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.calls.as_fd()
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.dismiss_teller();
    }
}
