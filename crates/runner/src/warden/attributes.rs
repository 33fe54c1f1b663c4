//! Takes from a folder all that a task can set on it, so that the next finds it as new.
//!
//! New folders for each run would need a new sandbox too, which costs more than a tiny task.

use std::cell::RefCell;
use std::collections::HashMap;
use std::ffi::CStr;
use std::fs::{self, File, Metadata, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::{Duration, UNIX_EPOCH};

use rustix::fs::{IFlags, Timespec, Timestamps, UTIME_NOW};
use rustix::fs::{
    flistxattr, flistxattr_query, fremovexattr, futimens, ioctl_getflags, ioctl_setflags,
};

/// Those of ioctl_iflags(2) that tell how a folder is stored, and that no call takes away:
/// encrypted, indexed, with extents, and with its data inline. The last flag is that of a project's
/// quota, which is the operator's.
const LASTING_FLAGS: u32 = 0x800 | 0x1000 | 0x8_0000 | 0x1000_0000 | IFlags::PROJECT_INHERIT.bits();
/// The labels that a security module gives every file.
const LASTING_NAMES: &[u8] = b"security.";

static GROUP: LazyLock<u32> = LazyLock::new(|| rustix::process::getegid().as_raw());

/// A later change gets another time, on a file system that keeps fractions of a second.
const SETTLED: Duration = Duration::from_millis(50);

thread_local! {
    /// The time of change of each folder that has since needed nothing.
    static CLEAN: RefCell<HashMap<PathBuf, Duration>> = RefCell::default();
}

/// The warden has every right that its tasks have. So what it is refused is no task's doing, and stays.
pub fn reset(path: &Path, mode: u32) -> io::Result<()> {
    let found = fs::metadata(path)?;
    reset_as_found(path, &found, mode, [found.atime(), found.mtime()] != [found.ctime(); 2])
}

/// For a folder that is given its times before each try.
pub fn reset_but_for_times(path: &Path, mode: u32) -> io::Result<()> {
    reset_as_found(path, &fs::metadata(path)?, mode, false)
}

fn reset_as_found(path: &Path, found: &Metadata, mode: u32, has_own_times: bool) -> io::Result<()> {
    let now = UNIX_EPOCH.elapsed().unwrap_or_default();
    let changed = Duration::new(found.ctime() as u64, found.ctime_nsec() as u32);
    if found.is_dir()
        && !has_own_times
        && found.ctime_nsec() != 0
        && now.saturating_sub(changed) > SETTLED
        && CLEAN.with_borrow_mut(|it| it.insert(path.into(), changed)) == Some(changed)
    {
        return Ok(());
    }
    if found.mode() & 0o7777 != mode {
        fs::set_permissions(path, Permissions::from_mode(mode))?;
    }
    if found.gid() != *GROUP {
        let _ = chown(path, None, Some(*GROUP));
    }
    let folder = File::open(path)?;
    if let Ok(flags) = ioctl_getflags(&folder)
        && flags.bits() & !LASTING_FLAGS != 0
    {
        let _ = ioctl_setflags(&folder, IFlags::from_bits_retain(flags.bits() & LASTING_FLAGS));
    }
    if has_own_times {
        let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
        let _ = futimens(&folder, &Timestamps { last_access: now, last_modification: now });
    }
    remove_extended(&folder)
}

/// Access control lists are among them.
fn remove_extended(folder: &File) -> io::Result<()> {
    let Ok(length @ 1..) = flistxattr_query(folder) else { return Ok(()) };
    let mut names = vec![0u8; length];
    let length = flistxattr(folder, &mut names[..])?;
    for name in names[..length].split_inclusive(|&it| it == 0).flat_map(CStr::from_bytes_with_nul) {
        if !name.to_bytes().starts_with(LASTING_NAMES) {
            let _ = fremovexattr(folder, name);
        }
    }
    Ok(())
}
