//! A `/dev/shm` that only one run can see. It also shows as `/tmp`, which Java uses whatever
//! `TMPDIR` says.
//!
//! POSIX semaphores and shared memory, on which process pools are built, are files in that folder.
//! The machine's own would show a task the files of others, and keep what it left behind. So the
//! warden enters a mount namespace once, covers the folder with a tmpfs, and empties it after each
//! run that used it. A run that did not pays one system call.

use std::ffi::CString;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::{fs, io, mem};

use rustix::mount::{self, MountFlags, MountPropagationFlags, UnmountFlags};
use rustix::process::{getegid, geteuid};
use rustix::thread::UnshareFlags;

use super::{folder, sys};

pub const FOLDER: &str = "/dev/shm";
const TEMPORARY: &str = "/tmp";
/// The path of a socket has 107 bytes at most, and Python adds 32 to that of the temporary folder.
const SHORT_PATH_BYTES: usize = 75;
const FLAGS: MountFlags = MountFlags::NOSUID.union(MountFlags::NODEV);

#[derive(Default)]
pub struct SharedMemory {
    /// Whether this process has a mount namespace of its own, once it has tried to get one.
    allowed: Option<bool>,
    /// The size of the tmpfs, while it is mounted.
    mounted: Option<u64>,
    covers_temporary: bool,
    /// What the last call of [`Self::provide`] asked for.
    provided: (Option<u64>, Vec<PathBuf>),
}

impl SharedMemory {
    /// Gives the next run a folder that holds just over `limit_bytes`, so that filling it is seen to
    /// pass the limit. With `None`, or where the machine forbids it, the machine's folder shows.
    /// So it does if it holds one of the `needed` paths.
    pub fn provide(&mut self, limit_bytes: Option<u64>, needed: Vec<PathBuf>) -> io::Result<()> {
        let wanted = (limit_bytes, needed);
        if self.provided == wanted {
            return Ok(());
        }
        self.provided = Default::default();
        if mem::take(&mut self.covers_temporary) {
            mount::unmount(TEMPORARY, UnmountFlags::DETACH)?;
        }
        let is_needed = |folder| {
            let Ok(real) = fs::canonicalize(folder) else { return true };
            let leads_there =
                |path: &PathBuf| path.canonicalize().is_ok_and(|it| it.starts_with(&real));
            wanted.1.iter().any(|path| path.starts_with(folder) || leads_there(path))
        };
        let size = limit_bytes.filter(|_| !is_needed(FOLDER));
        let size = size.filter(|_| self.has_namespace());
        let options = |size: u64| CString::new(format!("size={},mode=700", size.saturating_add(1)));
        match (self.mounted, size) {
            (None, Some(size)) => mount::mount("tmpfs", FOLDER, "tmpfs", FLAGS, &*options(size)?)?,
            (Some(old), Some(size)) if old != size => {
                mount::mount_remount(FOLDER, FLAGS, options(size)?)?;
            }
            (Some(_), None) => mount::unmount(FOLDER, UnmountFlags::DETACH)?,
            _ => {}
        }
        self.mounted = size;
        if size.is_some() && !is_needed(TEMPORARY) {
            mount::mount_bind(FOLDER, TEMPORARY)?;
            self.covers_temporary = true;
        }
        self.provided = wanted;
        Ok(())
    }

    pub fn enter_namespace(&mut self) {
        self.allowed.get_or_insert_with(enter_namespace);
    }

    pub fn has_namespace(&self) -> bool {
        self.allowed == Some(true)
    }

    pub fn is_private(&self) -> bool {
        self.mounted.is_some()
    }

    /// Another path to this folder, if its own leaves no room for the name of a socket in it.
    pub fn short_path_to(&self, folder: &Path) -> io::Result<PathBuf> {
        let is_long = self.is_private() && folder.as_os_str().len() > SHORT_PATH_BYTES;
        let Some((parent, name)) = folder.parent().zip(folder.file_name()).filter(|_| is_long)
        else {
            return Ok(folder.to_owned());
        };
        // The link leads to the parent, since `find` and others do not enter one that ends a path.
        let link = Path::new(FOLDER).join(".slot");
        symlink(parent, &link)?;
        Ok(link.join(name))
    }

    pub fn used_bytes(&self) -> u64 {
        self.usage().map_or(0, |usage| (usage.f_blocks - usage.f_bfree) * usage.f_frsize)
    }

    /// Leaves nothing for the next run to find.
    pub fn clear(&self) -> io::Result<()> {
        // The folder itself takes one inode.
        match self.usage() {
            Some(usage) if usage.f_files - usage.f_ffree > 1 => folder::empty(Path::new(FOLDER)),
            _ => Ok(()),
        }
    }

    fn usage(&self) -> Option<rustix::fs::StatVfs> {
        self.mounted.and_then(|_| rustix::fs::statvfs(FOLDER).ok())
    }
}

/// Root needs only the mount namespace. Anyone else gets one inside a user namespace.
fn enter_namespace() -> bool {
    let ways = [UnshareFlags::NEWNS, UnshareFlags::NEWNS | UnshareFlags::NEWUSER];
    // Some machines let a user namespace be entered and then not be set up, and there is no way
    // back out. So a child tries first.
    let works = |&flags: &UnshareFlags| {
        let mounts = || Ok(mount::mount("tmpfs", FOLDER, "tmpfs", FLAGS, None)?);
        sys::succeeds_in_child(|| unshare(flags).and_then(|()| mounts()).is_ok())
    };
    ways.into_iter().find(works).is_some_and(|flags| unshare(flags).is_ok())
}

fn unshare(flags: UnshareFlags) -> io::Result<()> {
    let (user, group) = (geteuid().as_raw(), getegid().as_raw());
    sys::unshare(flags)?;
    if flags.contains(UnshareFlags::NEWUSER) {
        fs::write("/proc/self/setgroups", "deny")?;
        fs::write("/proc/self/uid_map", format!("{user} {user} 1"))?;
        fs::write("/proc/self/gid_map", format!("{group} {group} 1"))?;
    }
    // The machine's later mounts still show here, and ours do not show there.
    Ok(mount::mount_change("/", MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC)?)
}
