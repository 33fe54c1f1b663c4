//! Refuses a task what Landlock does not govern, where no namespace keeps it from others' files and processes.

use std::path::{Path, PathBuf};

use rustix::io::Errno;
use rustix::process::{Pid, getpid};

use super::family::Stat;
use super::openings::{follow, read_path, start_of};
use super::refusals::as_seen_by;
use super::stand_ins::FCHMODAT2;
use crate::names::FIXED;

/// How a call names its file.
#[derive(Clone, Copy)]
enum Naming {
    Descriptor,
    Path,
    /// A last link is not followed.
    Link,
    /// By a folder and a path, and with flags in this argument.
    At(Option<u8>),
}

const SETXATTRAT: i64 = 463;
const REMOVEXATTRAT: i64 = 466;

/// They set modes, owners, times or attributes.
const ON_FILES: &[(i64, Naming)] = &[
    (libc::SYS_fchmod, Naming::Descriptor),
    (libc::SYS_fchmodat, Naming::At(None)),
    (FCHMODAT2, Naming::At(Some(3))),
    (libc::SYS_fchown, Naming::Descriptor),
    (libc::SYS_fchownat, Naming::At(Some(4))),
    (libc::SYS_utimensat, Naming::At(Some(3))),
    (libc::SYS_setxattr, Naming::Path),
    (libc::SYS_lsetxattr, Naming::Link),
    (libc::SYS_fsetxattr, Naming::Descriptor),
    (SETXATTRAT, Naming::At(Some(2))),
    (libc::SYS_removexattr, Naming::Path),
    (libc::SYS_lremovexattr, Naming::Link),
    (libc::SYS_fremovexattr, Naming::Descriptor),
    (REMOVEXATTRAT, Naming::At(Some(2))),
];
#[cfg(not(target_arch = "x86_64"))]
const OLD_ON_FILES: &[(i64, Naming)] = &[];
#[cfg(target_arch = "x86_64")]
const OLD_ON_FILES: &[(i64, Naming)] = &[
    (libc::SYS_chmod, Naming::Path),
    (libc::SYS_chown, Naming::Path),
    (libc::SYS_lchown, Naming::Link),
    (libc::SYS_utime, Naming::Path),
    (libc::SYS_utimes, Naming::Path),
    (libc::SYS_futimesat, Naming::At(None)),
];

/// Their first argument is a thread, or 0 for the caller.
pub const ON_THREADS: [i64; 4] = [
    libc::SYS_sched_setaffinity,
    libc::SYS_sched_setattr,
    libc::SYS_sched_setparam,
    libc::SYS_sched_setscheduler,
];
/// Their second is a process or a group, unless the first has this value, which means a user.
pub const ON_PRIORITIES: [(i64, i32); 2] = [(libc::SYS_setpriority, 2), (libc::SYS_ioprio_set, 3)];

pub fn calls_on_files() -> impl Iterator<Item = i64> {
    ON_FILES.iter().chain(OLD_ON_FILES).map(|it| it.0)
}

/// As a read-only mount would. `run` is the real path of the run's folder.
pub fn judge_change(call: &libc::seccomp_data, process: &Path, run: &Path) -> Option<Errno> {
    (!changed_file(call, process)?.starts_with(run)).then_some(Errno::ROFS)
}

/// `None` if no file with a name is there.
fn changed_file(call: &libc::seccomp_data, process: &Path) -> Option<PathBuf> {
    let (number, argument) = (i64::from(call.nr), |at: u8| call.args[usize::from(at)]);
    let (start, at, follows) =
        match ON_FILES.iter().chain(OLD_ON_FILES).find(|it| it.0 == number)?.1 {
            Naming::Descriptor => (Some(0), None, true),
            Naming::Path => (None, Some(0), true),
            Naming::Link => (None, Some(0), false),
            Naming::At(flags) => {
                let flags = flags.map_or(0, argument) as i32;
                (Some(0), Some(1), flags & libc::AT_SYMLINK_NOFOLLOW == 0)
            }
        };
    let start = start_of(process, start.map(argument));
    let path = at.and_then(|at| read_path(process, number, argument(at)));
    let Some(path) = path.filter(|it| *it != Path::new("")) else {
        // The descriptor may be of a link, which stays unfollowed.
        return start
            .read_link()
            .ok()
            .filter(|it| it.is_absolute() && it.symlink_metadata().is_ok());
    };
    let path = as_seen_by(process, &start.join(path));
    if !follows && path.is_symlink() {
        return Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?));
    }
    follow(process, path).canonicalize().ok()
}

pub fn judge_scheduling(call: &libc::seccomp_data) -> Option<Errno> {
    let (number, [first, second, ..]) = (i64::from(call.nr), call.args.map(|it| it as i32));
    let is_foreign = match ON_PRIORITIES.iter().find(|it| it.0 == number) {
        Some(&(_, user)) => first == user || is_foreign(second),
        None => ON_THREADS.contains(&number) && is_foreign(first),
    };
    is_foreign.then_some(Errno::PERM)
}

/// A task with a device may write in `/proc`, but only to its own processes.
pub fn judge_write(path: &Path) -> Option<Errno> {
    let real = path.canonicalize().ok().filter(|it| !it.starts_with(FIXED))?;
    let id = real.strip_prefix("/proc").ok()?.iter().next()?.to_str()?.parse();
    id.map_or(true, is_foreign).then_some(Errno::ACCESS)
}

/// Whether there is such a process or thread, and it does not descend from the warden.
fn is_foreign(id: i32) -> bool {
    let Some(first) = Pid::from_raw(id.max(0)).and_then(Stat::of) else { return false };
    !std::iter::successors(first.parent, |&it| Stat::of(it)?.parent).any(|it| it == getpid())
}
