//! Telling a data disk that has dropped out, or is mounted late, from one that was wiped.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};

use crate::settings::{Settings, replace_file};

/// The file in the folder of keys that names the mount point, for the next process.
const NOTE: &str = "mount";

/// Where the disk of the data folder was last seen to be mounted.
#[derive(Default)]
pub struct Mount(Option<PathBuf>);

impl Mount {
    /// The note is void if the data folder is elsewhere now, or has a store that was used or put there since.
    pub fn recall(Settings { keys, data, .. }: &Settings) -> Self {
        let note = keys.join(NOTE);
        let noted = note.metadata().ok().map(|it| (it.mtime(), it.mtime_nsec()));
        let store = data.join(corvid_store::TALLY).metadata().ok();
        let is_outdated = store.map(|it| (it.ctime(), it.ctime_nsec())) >= noted;
        let path = fs::read_to_string(note).ok().map(PathBuf::from);
        Self(path.filter(|it| !is_outdated && it.is_absolute() && real(data).starts_with(it)))
    }

    /// A disk that has the keys too needs no note, since no node starts without them.
    pub fn note(&self, Settings { keys, .. }: &Settings) {
        let path = self.0.as_deref().filter(|it| !real(keys).starts_with(it));
        let (path, note) = (path.and_then(Path::to_str), keys.join(NOTE));
        if fs::read_to_string(&note).ok().as_deref() == path {
            return;
        }
        let noted = path.map_or_else(|| fs::remove_file(&note), |it| replace_file(&note, it));
        if let Err(error) = noted {
            tracing::warn!(%error, "cannot note where the data disk is mounted");
        }
    }

    pub fn is_bare(&self) -> bool {
        self.0.as_ref().is_some_and(|path| !is_mount_point(path))
    }

    /// Fails while nothing is mounted there. The disk would hide a store that was made in its absence.
    pub fn require(&mut self, data: &Path) -> corvid_store::Result<()> {
        if let Some(path) = self.0.clone().filter(|_| self.is_bare()) {
            let cause = io::Error::other("the data disk is no longer mounted here");
            return Err(corvid_store::Error::Io { path, cause });
        }
        if let Some(path) = real(data).ancestors().find(|path| is_mount_point(path)) {
            self.0 = Some(path.into());
        }
        Ok(())
    }
}

/// As much of the path as exists, without links.
fn real(path: &Path) -> PathBuf {
    let path = std::path::absolute(path).unwrap_or_default();
    path.ancestors().find_map(|path| path.canonicalize().ok()).unwrap_or_default()
}

/// Only Linux 5.8 and later tell of a bind mount within one file system.
fn is_mount_point(path: &Path) -> bool {
    let device = |path: &Path| path.metadata().ok().map(|it| it.dev());
    let is_root = statx(CWD, path, AtFlags::empty(), StatxFlags::empty())
        .is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT));
    let devices = device(path).zip(path.parent().and_then(device));
    devices.is_some_and(|(own, above)| is_root || own != above)
}
