//! The warden's parent, which notices pauses, and ends what is left of a task if the warden is killed.
//!
//! A frozen cgroup, a suspended machine and `SIGSTOP` all end a process's wait, which is how they cut a
//! blocked write short. The kernel takes most waits up again unseen, but not `epoll_wait`. The keeper
//! does nothing else, so unlike the warden it is always waiting when that happens.

use std::fs::File;
use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::mem::MaybeUninit;
use std::os::unix::fs::FileExt;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::io::{Errno, ioctl_fionbio};
use rustix::process::{self, WaitId, WaitIdOptions};

use super::{family, namespaces, sys};

/// A process that is due, and does not run for this long, has been paused. That alone shows a
/// hypervisor's pause, which ends no wait.
pub const STANDSTILL: Duration = Duration::from_secs(5);

pub struct Keeper {
    /// Its `stat` in `/proc`.
    state: File,
    /// Has a byte for each pause.
    pauses: PipeReader,
}

impl Keeper {
    /// Whether there has been a pause since the last call. From the start of one, the keeper does not
    /// sleep until it has told of it. So there is no need to ask it and wait.
    pub fn was_paused(&self) -> bool {
        self.is_astir() | (&self.pauses).read(&mut [0; 4 << 10]).is_ok_and(|bytes| bytes > 0)
    }

    /// Call it before a task starts, to which earlier pauses do no harm.
    pub fn forget_pauses(&self) {
        let began = Instant::now();
        while self.was_paused() && began.elapsed() < STANDSTILL {
            sleep(Duration::from_millis(1));
        }
    }

    /// If it has been killed, the node closes the slot after this run.
    fn is_astir(&self) -> bool {
        let mut line = [0; 64];
        _ = self.state.read_at(&mut line, 0);
        !matches!(line.rsplit(|&it| it == b')').next(), Some([_, b'S' | b'Z' | b'X' | 0, ..]))
    }
}

/// Splits this process in two. The child goes on as the warden. The parent adopts and kills whatever
/// the child leaves, and is dismissed then. So either of them cleans up without the other. Where the
/// warden can be the first process of a namespace, the kernel does so without both.
/// Also tells whether it has those namespaces, and so a network of its own.
pub fn stand_by(has_mounts: bool) -> io::Result<(Keeper, bool)> {
    let is_first = has_mounts && namespaces::enter_for_processes();
    let (state, (pauses, to_warden)) = (File::open("/proc/self/stat")?, io::pipe()?);
    let Some(warden) = sys::split()? else {
        if is_first {
            namespaces::mount_processes()?;
        }
        process::set_child_subreaper(Some(process::getpid()))?;
        ioctl_fionbio(&pauses, true)?;
        return Ok((Keeper { state, pauses }, is_first));
    };
    drop(pauses);
    // Whatever fails, this one must take no more orders.
    let _ = process::chdir("/");
    let _ = rustix::thread::set_name(c"corvid-keeper");
    let _ = tell_of_pauses(to_warden);
    let _ = process::waitid(WaitId::Pid(warden), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT);
    let _ = family::end(warden);
    Err(io::ErrorKind::UnexpectedEof.into())
}

/// Returns once the warden has gone, which is the only event.
fn tell_of_pauses(mut warden: PipeWriter) -> io::Result<()> {
    let waiting = epoll::create(CreateFlags::CLOEXEC)?;
    epoll::add(&waiting, &warden, EventData::new_u64(0), EventFlags::ERR)?;
    // Every signal that can be blocked is.
    while let Err(Errno::INTR) = epoll::wait(&waiting, &mut [MaybeUninit::uninit()], None) {
        warden.write_all(&[0])?;
    }
    Ok(())
}
