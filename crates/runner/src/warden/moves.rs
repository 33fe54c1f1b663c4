//! Tells whether a call would be refused only because the inputs have mounts of their own.
//!
//! The kernel neither links nor renames across mounts, does not remove or replace a file on which one is
//! mounted, and does not rename a folder of an overlay. A program may overlook that, so the try does not count.

use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use super::openings::{read_path, start_of};
use super::refusals::as_seen_by;
use super::stand_ins::{AT, Named, TWO_AT};
use crate::protocol::{DATA, INPUTS};

const CALLS: &[(i64, &[Named])] = &[
    (libc::SYS_unlinkat, AT),
    (libc::SYS_renameat2, TWO_AT),
    (libc::SYS_linkat, TWO_AT),
    #[cfg(not(target_arch = "x86_64"))]
    (38, TWO_AT), // renameat
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_renameat, TWO_AT),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_unlink, &[(None, 0)]),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_rename, &[(None, 0), (None, 1)]),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_link, &[(None, 0), (None, 1)]),
];
/// On 32 bits, the library's number has another type.
const OVERLAY: u32 = libc::OVERLAYFS_SUPER_MAGIC as u32;

pub fn calls() -> impl Iterator<Item = i64> {
    CALLS.iter().map(|it| it.0)
}

/// `run` is the real path of the run's folder.
pub fn is_hindered(call: &libc::seccomp_data, process: &Path, run: &Path) -> bool {
    let number = i64::from(call.nr);
    let Some((_, names)) = CALLS.iter().find(|it| it.0 == number) else { return false };
    let argument = |at: u8| call.args[usize::from(at)];
    let locate = |&(start, at): &Named| {
        let path =
            start_of(process, start.map(argument)).join(read_path(process, number, argument(at))?);
        let path = as_seen_by(process, &path);
        let real = path.parent()?.canonicalize().ok()?.join(path.file_name()?);
        real.starts_with(run).then_some(real)
    };
    let Some(paths) = names.iter().map(locate).collect::<Option<Vec<_>>>() else { return false };
    let is_input = |path: &PathBuf| {
        [INPUTS, DATA]
            .iter()
            .flat_map(|it| Path::new(it).file_name())
            .any(|it| path.starts_with(run.join(it)))
    };
    let outer = |path: &PathBuf| mount_of(path.parent()?);
    let is_mounted = |path: &PathBuf| mount_of(path).is_some_and(|it| Some(it) != outer(path));
    let is_layered = |path: &PathBuf| {
        path.symlink_metadata().is_ok_and(|it| it.is_dir())
            && rustix::fs::statfs(path).is_ok_and(|it| it.f_type as u32 == OVERLAY)
    };
    paths.iter().any(is_input)
        && (paths.iter().any(is_mounted)
            || matches!(&paths[..], [from, to] if outer(from) != outer(to) || is_layered(from)))
}

fn mount_of(path: &Path) -> Option<u64> {
    statx(CWD, path, AtFlags::SYMLINK_NOFOLLOW, StatxFlags::MNT_ID).ok().map(|it| it.stx_mnt_id)
}
