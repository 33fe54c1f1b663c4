//! The system calls by which a program treats its standard output as a file.
//!
//! On a pipe they fail, and many a program goes on to write other bytes than it meant to. So a
//! seccomp filter holds each one up until the warden has answered it.

use std::error::Error;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::{env, fs, io};

use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule,
};

use super::sys;

/// Those that are held up for descriptor 1 only. A signal can interrupt a call that is held up,
/// which no program expects of a seek in one of its other files.
const POSITIONAL: &[i64] = &[
    libc::SYS_lseek,
    libc::SYS_pwrite64,
    libc::SYS_pwritev,
    libc::SYS_pwritev2,
    libc::SYS_ftruncate,
    libc::SYS_fallocate,
    libc::SYS_fsync,
    libc::SYS_fdatasync,
];

/// `None` if this machine cannot hold calls up.
pub fn filter() -> Option<BpfProgram> {
    compile().ok().filter(|filter| sys::succeeds_in_child(|| sys::listen(filter).is_ok()))
}

fn compile() -> Result<BpfProgram, Box<dyn Error>> {
    let test = |argument, op, value: i32| {
        SeccompCondition::new(argument, SeccompCmpArgLen::Dword, op, value as u64)
    };
    let on_stdout = vec![test(0, SeccompCmpOp::Eq, libc::STDOUT_FILENO)?];
    let by_ioctl = vec![test(1, SeccompCmpOp::Eq, libc::FIONBIO as _)?];
    let by_flag = vec![
        test(1, SeccompCmpOp::Eq, libc::F_SETFL)?,
        test(2, SeccompCmpOp::MaskedEq(libc::O_NONBLOCK as u64), libc::O_NONBLOCK)?,
    ];
    let calls = POSITIONAL.iter().map(|&call| (call, on_stdout.clone()));
    let calls = calls.chain([(libc::SYS_ioctl, by_ioctl), (libc::SYS_fcntl, by_flag)]);
    let rules = calls.map(|(call, tests)| SeccompRule::new(tests).map(|rule| (call, vec![rule])));
    let (rules, arch) = (rules.collect::<Result<_, _>>()?, env::consts::ARCH.try_into()?);
    let filter = SeccompFilter::new(rules, SeccompAction::Allow, SeccompAction::Log, arch)?;
    let mut program = BpfProgram::try_from(filter)?;
    for step in &mut program {
        match step.k {
            // The library has no name for this action.
            libc::SECCOMP_RET_LOG => step.k = libc::SECCOMP_RET_USER_NOTIF,
            // Programs for another processor may run where the sandbox is off.
            libc::SECCOMP_RET_KILL_PROCESS => step.k = libc::SECCOMP_RET_ALLOW,
            _ => {}
        }
    }
    Ok(program)
}

pub struct FileCalls {
    listener: OwnedFd,
    pipe: (u64, u64),
}

impl FileCalls {
    pub fn new(listener: OwnedFd, pipe: impl AsFd) -> io::Result<Self> {
        let pipe = rustix::fs::fstat(pipe)?;
        Ok(Self { listener, pipe: (pipe.st_dev, pipe.st_ino) })
    }

    pub fn listener(&self) -> BorrowedFd<'_> {
        self.listener.as_fd()
    }

    /// Answers a waiting call as a file would that holds `written` bytes. Returns false if no pipe
    /// can do what it asks.
    pub fn answer(&self, written: impl FnOnce() -> io::Result<u64>) -> io::Result<bool> {
        let Some(call) = sys::next_call(self.listener())? else { return Ok(true) };
        let [descriptor, offset, whence, ..] = call.data.args;
        let is_ours = match fs::metadata(format!("/proc/{}/fd/{}", call.pid, descriptor as i32)) {
            Ok(file) => (file.dev(), file.ino()) == self.pipe,
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => return Ok(false),
            Err(_) => false,
        };
        let result = match call.data.nr.into() {
            _ if !is_ours => None,
            // Node.js makes a pipe non-blocking, queues what does not fit, and drops the queue at
            // `process.exit`.
            libc::SYS_ioctl | libc::SYS_fcntl | libc::SYS_fsync | libc::SYS_fdatasync => Some(0),
            libc::SYS_lseek => {
                let written = written()?;
                match whence as i32 {
                    libc::SEEK_CUR | libc::SEEK_END if offset == 0 => Some(written),
                    libc::SEEK_SET if offset == written => Some(written),
                    _ => return Ok(false),
                }
            }
            _ => return Ok(false),
        };
        sys::end_call(self.listener(), call.id, result).map(|()| true)
    }
}
