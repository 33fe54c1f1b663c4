//! Tells whether a signal from outside ended or paused one of a task's processes.
//!
//! Only its parent is told, and a script may go on without that step. A process of its own follows the
//! steps, since those that it [traces](super::tracer) must not wait for a busy warden.

use std::collections::{HashMap, HashSet};
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::{Errno, retry_on_intr};
use rustix::process::{self, Pid, PidfdFlags, pidfd_open};

use super::family::{self, Process};
use super::sys;
use super::tracer::{HARMLESS, Tracer};

/// Each takes a descriptor, of which a process may have only 1,024.
const MOST_FOLLOWED: usize = 512;
/// No process has this id. The follower answers it with these bits, for what the steps have met so far.
const QUESTION: i32 = i32::MAX;
const MAY_BE_KILLED: u8 = 1;
const PAUSED: u8 = 2;

/// The processes that checks have found, but for the first, whose end the warden is told of.
#[derive(Default)]
pub struct Steps {
    /// It is sent 0 for each check, then the id of each step, and the negated id of one to forget.
    follower: Option<(Pid, UnixStream)>,
    may_be_killed: bool,
    were_paused: bool,
}

impl Steps {
    /// Call it before the task starts.
    pub fn begin() -> Self {
        sys::take_stopped_child();
        Self::default()
    }

    fn look_at_leader(&mut self, leader: Pid) {
        self.were_paused |=
            family::has_stopped(leader) || sys::take_stopped_child() == Some(leader);
    }

    pub fn follow(&mut self, family: &[Process], leader: Pid) {
        self.look_at_leader(leader);
        if self.follower.is_none() && family.len() > 1 {
            self.follower = start_follower().ok();
            self.may_be_killed |= self.follower.is_none();
        }
        let steps = family.iter().filter(|it| it.pid != leader).map(|it| it.pid.as_raw_pid());
        self.send([0].into_iter().chain(steps));
    }

    /// For one that the warden ends itself.
    pub fn forget(&mut self, pid: Pid) {
        self.send([-pid.as_raw_pid()]);
    }

    /// Brings what is known up to date, while the steps stay traced.
    pub fn ask(&mut self, leader: Pid) {
        self.look_at_leader(leader);
        let is_sent = self.send([QUESTION]);
        let Some((follower, socket)) = self.follower.as_mut().filter(|_| is_sent) else { return };
        family::wake(*follower);
        let mut answer = [MAY_BE_KILLED];
        let _ = retry_on_intr(|| poll(&mut [PollFd::new(socket, PollFlags::IN)], None));
        let _ = socket.read(&mut answer);
        self.may_be_killed |= answer[0] & MAY_BE_KILLED != 0;
        self.were_paused |= answer[0] & PAUSED != 0;
    }

    /// Tells whether they were sent.
    fn send(&mut self, numbers: impl IntoIterator<Item = i32>) -> bool {
        let Some((_, socket)) = &mut self.follower else { return false };
        let bytes = Vec::from_iter(numbers.into_iter().flat_map(i32::to_ne_bytes));
        let is_sent = socket.write_all(&bytes).is_ok();
        self.may_be_killed |= !is_sent;
        is_sent
    }

    /// Call it before the warden ends those that are left.
    pub fn conclude(&mut self) {
        let Some((follower, socket)) = self.follower.take() else { return };
        drop(socket);
        self.may_be_killed |= !family::reap_helper(follower);
    }

    pub fn may_be_killed(&self) -> bool {
        self.may_be_killed
    }

    pub fn were_paused(&self) -> bool {
        self.were_paused
    }
}

/// It ends well once its socket is closed, if no step was killed.
fn start_follower() -> io::Result<(Pid, UnixStream)> {
    let (mut ours, theirs) = UnixStream::pair()?;
    let follower = sys::assist(theirs, |socket| Follower::default().serve(socket))?;
    family::leave_out(follower);
    // Until it answers, it has the task's standard output open. If it has died, its status says so.
    let _ = ours.read(&mut [0]).and(ours.set_nonblocking(true));
    Ok((follower, ours))
}

#[derive(Default)]
struct Follower {
    followed: HashMap<Pid, OwnedFd>,
    forgotten: HashSet<Pid>,
    /// Those that were killed, or could not be followed.
    doubted: HashSet<Pid>,
    tracer: Tracer,
}

impl Follower {
    /// Gives whether all steps were left alone.
    fn serve(mut self, mut warden: UnixStream) -> io::Result<bool> {
        process::chdir("/")?;
        rustix::thread::set_name(c"corvid-follower")?;
        let stops = sys::child_signals()?;
        warden.write_all(&[0])?;
        loop {
            let mut ready = [warden.as_fd(), stops.as_fd()]
                .map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN));
            retry_on_intr(|| poll(&mut ready, None))?;
            let [spoke, has_stops] = ready.map(|it| !it.revents().is_empty());
            if has_stops {
                rustix::io::read(&stops, &mut [0; size_of::<libc::signalfd_siginfo>()])?;
                while let Some((pid, status)) = self.tracer.next_end() {
                    self.note_end(pid, status);
                }
            }
            if spoke {
                let mut number = [0; 4];
                if warden.read_exact(&mut number).is_err() {
                    return Ok(self.are_undisturbed());
                }
                let number = i32::from_ne_bytes(number);
                match Pid::from_raw(number.abs()) {
                    _ if number == QUESTION => {
                        let killed = if self.are_undisturbed() { 0 } else { MAY_BE_KILLED };
                        let paused = if self.tracer.saw_pause() { PAUSED } else { 0 };
                        warden.write_all(&[killed | paused])?
                    }
                    None => self.note_reaped(),
                    Some(pid) if number < 0 => _ = self.forgotten.insert(pid),
                    Some(pid) => self.follow(pid),
                }
            }
        }
    }

    fn follow(&mut self, pid: Pid) {
        self.tracer.trace(pid);
        if self.followed.contains_key(&pid) {
            return;
        }
        match pidfd_open(pid, PidfdFlags::empty()) {
            Ok(step) if self.followed.len() < MOST_FOLLOWED => _ = self.followed.insert(pid, step),
            Err(Errno::SRCH | Errno::INVAL | Errno::NOENT) => {}
            _ => _ = self.doubted.insert(pid),
        }
    }

    fn are_undisturbed(&mut self) -> bool {
        // In this order, one that is reaped meanwhile is not missed.
        for pid in Vec::from_iter(self.followed.keys().copied()) {
            if let Some(status) = family::status_of(pid) {
                self.note_end(pid, status);
            }
        }
        self.note_reaped();
        self.doubted.is_subset(&self.forgotten) && !self.tracer.has_doubt()
    }

    fn note_reaped(&mut self) {
        for (pid, step) in std::mem::take(&mut self.followed) {
            let was_there = process::test_kill_process(pid).is_ok();
            // An older kernel never gives one.
            let status = sys::status_after_reaping(step.as_fd());
            if let Some(status) = status {
                self.note_end(pid, status);
            }
            if status.is_none() && was_there {
                self.followed.insert(pid, step);
            } else {
                self.tracer.forget(pid);
            }
        }
    }

    fn note_end(&mut self, pid: Pid, status: i32) {
        if let Some(signal) = ExitStatus::from_raw(status).signal()
            && !HARMLESS.contains(&signal)
            && !self.tracer.came_from_task(pid, signal)
        {
            self.doubted.insert(pid);
        }
    }
}
