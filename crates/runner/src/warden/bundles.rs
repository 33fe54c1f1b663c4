//! Shows a bundle [sorted](super::sorting), whichever disk it is on.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::mount::{MountFlags, mount_bind};

use super::{folder, namespaces, sorting, sys};
use crate::Bundle;

/// The state in which each was last shown, by its folder and the device that a task then found there.
#[derive(Default)]
pub struct Bundles(HashMap<(PathBuf, u64), Shown>);

struct Shown {
    state: u64,
    is_covered: bool,
}

impl Bundles {
    pub fn show(&mut self, Bundle { folder, state }: &Bundle, slot: &Path) -> io::Result<()> {
        let key = || folder.metadata().map(|it| (folder.clone(), it.dev()));
        if self.0.get(&key()?).is_some_and(|it| it.state == *state) {
            return Ok(());
        }
        if self.0.remove(&key()?).is_some_and(|it| it.is_covered) {
            namespaces::unmount(folder)?;
        }
        // The warden's own way to the bundle is read-only.
        let (depot, aside) = (folder.parent().ok_or(ErrorKind::NotFound)?, slot.join("depot"));
        std::fs::create_dir_all(&aside)?;
        mount_bind(depot, &aside)?;
        let is_covered = cover(folder, &aside);
        namespaces::unmount(&aside)?;
        self.0.insert(key()?, Shown { state: *state, is_covered });
        Ok(())
    }
}

/// Tells whether its disk and the kernel allow that.
fn cover(bundle: &Path, depot: &Path) -> bool {
    let made = sys::set_read_only(depot, false).and_then(|()| tempfile::tempdir_in(depot));
    let Ok(scratch) = made else { return false };
    let source = depot.join(bundle.file_name().unwrap_or_default());
    let shown = sorting::show(&source, bundle, scratch.path(), MountFlags::RDONLY);
    // The kernel makes a folder there that has no rights.
    _ = folder::empty(scratch.path());
    shown.unwrap_or(false)
}
