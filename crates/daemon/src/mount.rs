//! Telling a data disk that has dropped out from one that was wiped.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// Where the disk of the data folder was last seen to be mounted.
#[derive(Default)]
pub struct Mount(Option<PathBuf>);

impl Mount {
    pub fn is_bare(&self) -> bool {
        self.0.as_ref().is_some_and(|path| !is_mount_point(path))
    }

    /// Fails while nothing is mounted there. The disk would hide a store that was made in its absence.
    pub fn require(&mut self, data: &Path) -> corvid_store::Result<()> {
        if let Some(path) = self.0.clone().filter(|_| self.is_bare()) {
            let cause = io::Error::other("the data disk is no longer mounted here");
            return Err(corvid_store::Error::Io { path, cause });
        }
        let real = data.ancestors().find_map(|path| path.canonicalize().ok()).unwrap_or_default();
        if let Some(path) = real.ancestors().find(|path| is_mount_point(path)) {
            self.0 = Some(path.into());
        }
        Ok(())
    }
}

fn is_mount_point(path: &Path) -> bool {
    let device = |path: &Path| path.metadata().ok().map(|it| it.dev());
    device(path).zip(path.parent().and_then(device)).is_some_and(|(own, above)| own != above)
}
