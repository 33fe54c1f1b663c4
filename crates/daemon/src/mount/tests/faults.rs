//! A thread in which a chosen read of a folder fails, by whatever library it is made.

#![allow(unsafe_code, reason = "no library lets a test answer its own system calls")]

use std::ffi::CStr;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::mpsc;

use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W, c_long, sock_filter};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

const BY_PATH: [c_long; 3] = [libc::SYS_statx, libc::SYS_newfstatat, libc::SYS_openat];
const BY_FILE: [c_long; 4] =
    [libc::SYS_read, libc::SYS_pread64, libc::SYS_getdents64, libc::SYS_fstat];
/// `SECCOMP_IOCTL_NOTIF_SET_FLAGS`.
const SET_FLAGS: libc::Ioctl = 0x4008_2104;

/// Filters these calls of this thread and of those that it starts.
fn filter(calls: &[c_long], action: u32, flags: libc::c_ulong) -> c_long {
    let step = |code: u32, k, jf| sock_filter { code: code as u16, jt: 0, jf, k };
    let mut steps = vec![step(BPF_LD | BPF_W | BPF_ABS, 0, 0)];
    for &call in calls {
        steps.extend([step(BPF_JMP | BPF_JEQ, call as u32, 1), step(BPF_RET, action, 0)]);
    }
    steps.push(step(BPF_RET, libc::SECCOMP_RET_ALLOW, 0));
    let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    rustix::thread::set_no_new_privs(true).unwrap();
    let mode = libc::SECCOMP_SET_MODE_FILTER;
    // SAFETY: the program outlives the call.
    let outcome = unsafe { libc::syscall(libc::SYS_seccomp, mode, flags, &raw const program) };
    assert!(outcome >= 0, "{}", std::io::Error::last_os_error());
    outcome
}

/// Makes hundreds of starts on this thread quick.
pub fn skip_syncs() {
    filter(&[libc::SYS_fsync, libc::SYS_fdatasync, libc::SYS_syncfs], libc::SECCOMP_RET_ERRNO, 0);
}

fn listen() -> OwnedFd {
    let (calls, flags) =
        ([&BY_PATH[..], &BY_FILE].concat(), libc::SECCOMP_FILTER_FLAG_NEW_LISTENER);
    let listener = filter(&calls, libc::SECCOMP_RET_USER_NOTIF, flags) as i32;
    // SAFETY: the request takes a number, and the descriptor is new.
    unsafe {
        // From Linux 6.6 on, the two threads then take turns on one core.
        libc::ioctl(listener, SET_FLAGS, 1_u64);
        OwnedFd::from_raw_fd(listener)
    }
}

fn path_of(call: &libc::seccomp_data) -> PathBuf {
    let has_path = BY_PATH.contains(&call.nr.into()) && call.args[1] != 0;
    // SAFETY: the caller is a thread of this process, and waits for the answer.
    let path = has_path.then(|| unsafe { CStr::from_ptr(call.args[1] as _) }.to_string_lossy());
    let file = std::fs::read_link(format!("/proc/self/fd/{}", call.args[0] as i32));
    file.unwrap_or_default().join(&*path.unwrap_or_default())
}

/// Fails the work's `nth` read of what `is_watched`, from 1 on, and says whether it had so many.
pub fn failing<T: Send>(
    nth: u32,
    is_watched: impl Fn(&Path) -> bool,
    work: impl FnOnce() -> T + Send,
) -> (T, bool) {
    let (mut reads, (send, receive)) = (0, mpsc::channel());
    std::thread::scope(|scope| {
        let worker = scope.spawn(move || {
            send.send(listen()).unwrap();
            work()
        });
        let (listener, pause) = (receive.recv().unwrap(), Timespec { tv_sec: 0, tv_nsec: 1 << 20 });
        while !worker.is_finished() {
            let mut ready = [PollFd::new(&listener, PollFlags::IN)];
            _ = poll(&mut ready, Some(&pause));
            // SAFETY: it holds only numbers.
            let mut call: libc::seccomp_notif = unsafe { std::mem::zeroed() };
            let file = listener.as_raw_fd();
            // SAFETY: the request fills a value of this type.
            if !ready[0].revents().contains(PollFlags::IN)
                || unsafe { libc::ioctl(file, libc::SECCOMP_IOCTL_NOTIF_RECV, &raw mut call) } != 0
            {
                continue;
            }
            let counts = reads < nth && is_watched(&path_of(&call.data));
            reads += u32::from(counts);
            let (error, flags) = if counts && reads == nth {
                (-libc::EIO, 0)
            } else {
                (0, libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32)
            };
            let answer = libc::seccomp_notif_resp { id: call.id, val: 0, error, flags };
            // SAFETY: the request reads a value of this type.
            unsafe { libc::ioctl(file, libc::SECCOMP_IOCTL_NOTIF_SEND, &raw const answer) };
        }
        (worker.join().unwrap(), reads == nth)
    })
}
