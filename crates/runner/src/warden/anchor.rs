//! Gives a run's folder one absolute path, which is the same on every node and in every slot.
//!
//! A mount could do that only where the node may make namespaces. So each process of a task inherits a
//! descriptor of the folder, and [`ANCHOR`] leads through that. Runtimes close what they do not know
//! before they start a child, so a filter keeps this one open.

use std::collections::BTreeMap;
use std::error::Error;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::{env, fs, io};

use libc::{BPF_JA, BPF_JMP, BPF_RET, SECCOMP_RET_ALLOW, SECCOMP_RET_KILL_PROCESS};
use rustix::fs::{Mode, OFlags};
use rustix::io::{FdFlags, fcntl_dupfd_cloexec, fcntl_setfd};
use seccompiler::SeccompCmpOp::{Eq, Ge, Le};
use seccompiler::{BpfProgram, SeccompAction, SeccompCmpOp, SeccompFilter, sock_filter};

use super::{calls, folder, sys};
use crate::names::{ANCHOR, BUNDLE, DESCRIPTOR};
use crate::protocol::Order;

type Failure = Box<dyn Error + Send + Sync>;
/// A call, and what must hold of its arguments.
type Case<'a> = (i64, &'a [(u8, SeccompCmpOp, u64)]);

/// The descriptor for a task to inherit. Any change of the slot's mounts calls for a new one.
pub fn open(order: &Order) -> io::Result<OwnedFd> {
    let run = rustix::fs::open("..", OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
    let anchor = fcntl_dupfd_cloexec(run, DESCRIPTOR).ok();
    let anchor = anchor.filter(|it| it.as_raw_fd() == DESCRIPTOR).ok_or_else(|| {
        io::Error::other(format!("tasks need descriptor {DESCRIPTOR}; raise `ulimit -n` to 1024"))
    })?;
    fcntl_setfd(&anchor, FdFlags::empty())?;
    let link = Path::new(ANCHOR).join(BUNDLE);
    fs::remove_file(&link).or_else(folder::ignore_missing)?;
    order.bundle.iter().try_for_each(|bundle| symlink(&bundle.folder, &link))?;
    Ok(anchor)
}

/// The path by which the task knows its program.
pub fn path_of(program: &Path, order: &Order) -> PathBuf {
    let inner = order.bundle.as_ref().and_then(|it| program.strip_prefix(&it.folder).ok());
    inner.map_or(program.to_owned(), |it| Path::new(ANCHOR).join(BUNDLE).join(it))
}

/// The filter for a task's processes, unless the machine allows none.
pub fn filter() -> Option<BpfProgram> {
    let (kept, last) = (DESCRIPTOR as u64, u32::MAX.into());
    let ignored = answering(
        0,
        &[
            (libc::SYS_close, &[(0, Eq, kept)]),
            (libc::SYS_fcntl, &[(0, Eq, kept), (1, Eq, libc::F_SETFD as u64)]),
            (libc::SYS_ioctl, &[(0, Eq, kept), (1, Eq, libc::FIOCLEX as _)]),
            // This is glibc's `closefrom`. If it failed, that would try for ever to close each one.
            (libc::SYS_close_range, &[(0, Le, kept), (1, Eq, last), (2, Eq, 0)]),
        ],
    );
    // Other callers then close one at a time, as they do on older kernels.
    let missing =
        answering(libc::ENOSYS, &[(libc::SYS_close_range, &[(0, Le, kept), (1, Ge, kept)])]);
    // The paths would lead nowhere from then on.
    let replacing = answering(
        libc::EBADF,
        &[
            #[cfg(target_arch = "x86_64")]
            (libc::SYS_dup2, &[(1, Eq, kept)]),
            (libc::SYS_dup3, &[(1, Eq, kept)]),
        ],
    );
    let allow = sock_filter { code: BPF_RET as u16, jt: 0, jf: 0, k: SECCOMP_RET_ALLOW };
    let rest = calls::filter_for_root().unwrap_or(vec![allow]);
    let program = [ignored.ok()?, missing.ok()?, replacing.ok()?, rest].concat();
    sys::succeeds_in_child(|| seccompiler::apply_filter(&program).is_ok()).then_some(program)
}

/// Steps that give these calls that error, and go on past their own end for any other.
fn answering(error: i32, cases: &[Case]) -> Result<BpfProgram, Failure> {
    let mut rules = BTreeMap::new();
    for (call, tests) in cases {
        rules.insert(*call, vec![calls::all_of(tests.to_vec())?]);
    }
    let (answer, processor) = (SeccompAction::Errno(error as u32), env::consts::ARCH.try_into()?);
    let filter = SeccompFilter::new(rules, SeccompAction::Allow, answer, processor)?;
    let mut steps = BpfProgram::try_from(filter)?;
    for (after, step) in steps.iter_mut().rev().enumerate() {
        if step.code == BPF_RET as u16
            && [SECCOMP_RET_ALLOW, SECCOMP_RET_KILL_PROCESS].contains(&step.k)
        {
            (step.code, step.k) = ((BPF_JMP | BPF_JA) as u16, after as u32);
        }
    }
    Ok(steps)
}
