//! Gives a run's folder one absolute path, which is the same on every node and in every slot.
//!
//! A mount could do that only where the node may make namespaces. So each process of a task inherits a
//! descriptor of the folder, and [`names::ANCHOR`] leads through that. Runtimes close what they do not know
//! before they start a child, so a filter keeps this one open. The warden is under that filter too,
//! since the kernel takes longer to install one than to run a tiny task.

use std::collections::BTreeMap;
use std::error::Error;
use std::os::fd::AsFd;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::{env, fs, io};

use libc::{BPF_JA, BPF_JMP, BPF_RET, SECCOMP_RET_ALLOW, SECCOMP_RET_KILL_PROCESS};
use rustix::fs::{Mode, OFlags};
use rustix::process::geteuid;
use seccompiler::SeccompCmpOp::{Eq, Ge, Le, Ne};
use seccompiler::{BpfProgram, SeccompAction, SeccompCmpOp, SeccompFilter, sock_filter};

use super::{calls, folder, sys};
use crate::names::{self, BUNDLE, DESCRIPTOR};
use crate::protocol::Order;

type Failure = Box<dyn Error + Send + Sync>;
/// A call, and what must hold of its arguments.
type Case<'a> = (i64, &'a [(u8, SeccompCmpOp, u64)]);

const UNMARKED: (u8, SeccompCmpOp, u64) = (5, Ne, sys::UNHELD);
const OWNER_CALLS: &[Case] = &[
    (libc::SYS_fchown, &[]),
    (libc::SYS_fchownat, &[]),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_chown, &[]),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_lchown, &[]),
];

/// Has the descriptor lead to the run's folder. Any change of the slot's mounts calls for that.
pub fn open(order: &Order, run: &Path) -> io::Result<()> {
    let run = rustix::fs::open(run, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
    sys::set_anchor(run.as_fd()).map_err(|_| {
        io::Error::other(format!("tasks need descriptor {DESCRIPTOR}; raise `ulimit -n` to 1024"))
    })?;
    let link = Path::new("..").join(BUNDLE);
    fs::remove_file(&link).or_else(folder::ignore_missing)?;
    order.bundle.iter().flat_map(|it| it.folder.parent()).try_for_each(|it| symlink(it, &link))
}

/// The path by which the task knows its program.
pub fn path_of(program: &Path, order: &Order) -> PathBuf {
    let within = |folder| Some(names::of_bundle(folder).join(program.strip_prefix(folder).ok()?));
    order.bundle.as_ref().and_then(|it| within(&it.folder)).unwrap_or(program.to_owned())
}

/// Puts this process and its tasks under the filter. Not every machine allows one.
pub fn guard() -> Result<(), Failure> {
    let (kept, last) = (DESCRIPTOR as u64, u32::MAX.into());
    let ignored = answering(
        0,
        &[
            (libc::SYS_close, &[(0, Eq, kept)]),
            (libc::SYS_fcntl, &[(0, Eq, kept), (1, Eq, libc::F_SETFD as u64)]),
            (libc::SYS_ioctl, &[(0, Eq, kept), (1, Eq, libc::FIOCLEX as _)]),
            // This is glibc's `closefrom`. If it failed, that would try for ever to close each one.
            (libc::SYS_close_range, &[(0, Le, kept), (1, Eq, last), (2, Eq, 0), UNMARKED]),
        ],
    );
    // Other callers then close one at a time, as they do on older kernels.
    let missing = answering(
        libc::ENOSYS,
        &[(libc::SYS_close_range, &[(0, Le, kept), (1, Ge, kept), UNMARKED])],
    );
    // The paths would lead nowhere from then on.
    let replacing = answering(
        libc::EBADF,
        &[
            #[cfg(target_arch = "x86_64")]
            (libc::SYS_dup2, &[(1, Eq, kept)]),
            (libc::SYS_dup3, &[(1, Eq, kept), UNMARKED]),
        ],
    );
    let allow = sock_filter { code: BPF_RET as u16, jt: 0, jf: 0, k: SECCOMP_RET_ALLOW };
    // A task of root has no capabilities, but tools such as `tar` go by its user id, and fail if they
    // cannot give files away. No result keeps owners, so those calls succeed and do nothing.
    let owning = if geteuid().is_root() { answering(0, OWNER_CALLS)? } else { Vec::new() };
    Ok(seccompiler::apply_filter(&[ignored?, missing?, replacing?, owning, vec![allow]].concat())?)
}

/// Steps that give these calls that error, and go on past their own end for any other.
fn answering(error: i32, cases: &[Case]) -> Result<BpfProgram, Failure> {
    let mut rules = BTreeMap::new();
    for (call, tests) in cases {
        let rule = (!tests.is_empty()).then(|| calls::all_of(tests.to_vec()));
        rules.insert(*call, Vec::from_iter(rule.transpose()?));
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
