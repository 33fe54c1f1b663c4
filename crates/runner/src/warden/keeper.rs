//! The warden's parent, which notices pauses, and ends what is left of a task if the warden is killed.
//!
//! A frozen cgroup, a suspended machine and `SIGSTOP` all end a process's wait, which is how they cut a
//! blocked write short. The kernel takes most waits up again unseen, but not `epoll_wait`. The keeper
//! does nothing else, so unlike the warden it is always waiting when that happens.

use std::io::{self, ErrorKind, Read, Write};
use std::mem::MaybeUninit;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, retry_on_intr};
use rustix::process::{self, WaitId, WaitIdOptions};

use super::{Fault, family, namespaces, sys};

/// A process that is due, and does not run for this long, has been paused. That alone shows a
/// hypervisor's pause, which ends no wait.
pub const STANDSTILL: Duration = Duration::from_secs(5);

const PAUSED: u8 = b'P';
/// The keeper sends it back, and so has told of every pause before.
const ECHO: u8 = b'?';

pub struct Keeper(UnixStream);

impl Keeper {
    /// Whether it has told of a pause since either method was last called.
    pub fn has_told_of_pause(&self) -> bool {
        let mut words = Vec::new();
        let _ = (&self.0).read_to_end(&mut words);
        words.contains(&PAUSED)
    }

    /// The same, with a pause that it has not yet had the time to tell of.
    pub fn was_paused(&self) -> bool {
        let (mut socket, mut words) = (&self.0, Vec::new());
        let patience = Timespec::try_from(STANDSTILL).ok();
        // If it has been killed, the node closes the slot after this run.
        let mut is_alive = socket.write_all(&[ECHO]).is_ok();
        while is_alive && !words.contains(&ECHO) {
            let wait = || poll(&mut [PollFd::new(&self.0, PollFlags::IN)], patience.as_ref());
            if retry_on_intr(wait) != Ok(1) {
                return true;
            }
            let read = socket.read_to_end(&mut words);
            is_alive = read.is_err_and(|error| error.kind() == ErrorKind::WouldBlock);
        }
        words.contains(&PAUSED)
    }
}

/// Splits this process in two. The child goes on as the warden. The parent adopts and kills whatever
/// the child leaves, and is dismissed then. So either of them cleans up without the other. Where the
/// warden can be the first process of a namespace, the kernel does so without both.
/// Also tells whether it has those namespaces, and so a network of its own.
pub fn stand_by(has_mounts: bool) -> Result<(Keeper, bool), Fault> {
    let is_first = has_mounts && namespaces::enter_for_processes();
    let (to_keeper, to_warden) = UnixStream::pair()?;
    let Some(warden) = sys::split()? else {
        if is_first {
            namespaces::mount_processes()?;
        }
        process::set_child_subreaper(Some(process::getpid()))?;
        to_keeper.set_nonblocking(true)?;
        return Ok((Keeper(to_keeper), is_first));
    };
    drop(to_keeper);
    // Whatever fails, this one must take no more orders.
    let _ = process::chdir("/");
    let _ = rustix::thread::set_name(c"corvid-keeper");
    let _ = tell_of_pauses(to_warden);
    let _ = process::waitid(WaitId::Pid(warden), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT);
    let _ = family::end(warden);
    Err(Fault::Dismissed)
}

/// Fails once the warden has gone.
fn tell_of_pauses(mut warden: UnixStream) -> io::Result<()> {
    let waiting = epoll::create(CreateFlags::CLOEXEC)?;
    epoll::add(&waiting, &warden, EventData::new_u64(0), EventFlags::IN)?;
    loop {
        let mut word = [PAUSED];
        match epoll::wait(&waiting, &mut [MaybeUninit::uninit()], None) {
            Ok(_) => warden.read_exact(&mut word)?,
            // Every signal that can be blocked is.
            Err(Errno::INTR) => {}
            Err(errno) => return Err(errno.into()),
        }
        warden.write_all(&word)?;
    }
}
