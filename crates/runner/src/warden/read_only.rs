//! Shows tasks the machine's files through read-only mounts.
//!
//! Landlock does not govern modes, times or attributes, so without this a task could close the
//! node's store, or open its keys to others. It needs the warden's own mount namespace.

use std::collections::BTreeSet;
use std::os::fd::{AsFd, BorrowedFd};
use std::path::{Path, PathBuf};
use std::{env, fs, io, mem};

use rustix::mount::{MountFlags, mount_bind_recursive, mount_remount};

use super::sys;
use crate::mounts::{self, Mounts};
use crate::names::FIXED;

#[derive(Default)]
pub struct ReadOnly {
    /// Empty until the mounts are read-only.
    writable: BTreeSet<PathBuf>,
    mounts: Option<Mounts>,
    are_processes_open: bool,
}

impl ReadOnly {
    /// Makes everything read-only but the runner's folder, which holds `work`, and the `others`.
    pub fn all_but(&mut self, work: &Path, others: &[PathBuf]) -> io::Result<()> {
        let runner = work.ancestors().nth(3).ok_or(io::ErrorKind::NotFound)?;
        if self.writable.is_empty() {
            self.mounts = Some(Mounts::watch()?);
            sys::set_read_only(Path::new("/"), true)?;
        }
        for path in [runner].into_iter().chain(others.iter().map(PathBuf::as_path)) {
            if !self.writable.contains(path) && path.exists() {
                mount_bind_recursive(path, path)?;
                sys::set_read_only(path, false)?;
                env::set_current_dir(work)?;
                self.writable.insert(path.to_owned());
            }
        }
        if self.mounts.as_ref().is_some_and(Mounts::have_changed) { self.renew() } else { Ok(()) }
    }

    /// Leaves it to Landlock whether the processes' folders in `/proc` can be written to.
    pub fn but_for_processes(&mut self) -> io::Result<()> {
        if mem::replace(&mut self.are_processes_open, true) {
            return Ok(());
        }
        for entry in fs::read_dir("/proc")? {
            let entry = entry?;
            let is_process = entry.file_name().to_string_lossy().parse::<u32>().is_ok();
            if !is_process && entry.path() != Path::new(FIXED) && !entry.file_type()?.is_symlink() {
                mount_bind_recursive(entry.path(), entry.path())?;
            }
        }
        let flags = MountFlags::NOSUID | MountFlags::NODEV | MountFlags::NOEXEC;
        Ok(mount_remount("/proc", MountFlags::BIND | flags, "")?)
    }

    /// Once this has an urgent event, call [`Self::renew`].
    pub fn changes(&self) -> Option<BorrowedFd<'_>> {
        self.mounts.as_ref().map(AsFd::as_fd)
    }

    /// The machine's later mounts arrive writable.
    pub fn renew(&self) -> io::Result<()> {
        let writable = Vec::from_iter(self.writable.iter().flat_map(fs::canonicalize));
        for point in mounts::writable_from_outside()? {
            if !writable.iter().any(|it| it.starts_with(&point) || point.starts_with(it)) {
                // It may have gone, or lie where no path leads.
                let _ = sys::set_read_only(&point, true);
            }
        }
        Ok(())
    }
}
