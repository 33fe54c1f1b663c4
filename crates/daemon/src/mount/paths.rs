//! Where a path leads, which mount it is on, and what that mount hides.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
use rustix::mount::{OpenTreeFlags, open_tree};

/// An absolute path without links. It need not exist, as a link to a disk that is away does not.
pub fn real(path: &Path) -> PathBuf {
    match (path.canonicalize(), path.parent().zip(path.file_name())) {
        (Ok(found), _) => found,
        (Err(error), Some((parent, name))) if error.kind() == ErrorKind::NotFound => {
            let folder = real(parent);
            let own = folder.join(name);
            own.read_link().map_or(own, |target| real(&folder.join(target)))
        }
        _ => path.into(),
    }
}

pub fn device(path: &Path) -> Option<u64> {
    path.metadata().ok().map(|it| it.dev())
}

pub fn identity(path: &Path) -> Option<(u64, u64)> {
    path.metadata().ok().map(|it| (it.dev(), it.ino()))
}

/// Whether a store beneath a mount is the one on top, as when a folder is bound to itself or has an overlay.
pub fn shows_through(beneath: &Path, top: &Path) -> bool {
    let probe = format!("probe-{:016x}", rand::random::<u64>());
    identity(beneath) == identity(top)
        || beneath.join(corvid_store::FORMAT).exists()
            && File::create_new(beneath.join(&probe)).is_ok_and(|_| {
                let shows = top.join(&probe).exists();
                _ = fs::remove_file(beneath.join(&probe));
                shows
            })
}

/// Only Linux 5.8 and later tell of a bind mount within one file system.
pub fn is_mount_point(path: &Path) -> bool {
    let is_root = statx(CWD, path, AtFlags::empty(), StatxFlags::empty())
        .is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT));
    let devices = device(path).zip(path.parent().and_then(device));
    devices.is_some_and(|(own, above)| is_root || own != above)
}

/// The mount that a [`real`] path is on, unless that is the root.
pub fn mount_point(path: &Path) -> Option<&Path> {
    path.ancestors().find(|it| is_mount_point(it))
}

/// A path that leads into an open folder, even if that has been mounted over.
pub fn through(folder: &impl AsRawFd) -> PathBuf {
    format!("/proc/self/fd/{}", folder.as_raw_fd()).into()
}

/// Names a folder to which one above the data disk is bound without its mounts, as by the shipped unit.
const VIEW: &str = "CORVID_BENEATH";

/// A folder above a mount point, as it is with nothing mounted in it. Only root can make such a view.
pub struct Beneath {
    top: PathBuf,
    view: OwnedFd,
}

impl Beneath {
    pub fn of(point: &Path) -> Option<Self> {
        Self::made(point).or_else(|| Self::given(point))
    }

    fn given(point: &Path) -> Option<Self> {
        let view = File::open(std::env::var_os(VIEW)?).ok()?;
        let top =
            point.parent()?.ancestors().find(|it| identity(it) == identity(&through(&view)))?;
        Some(Self { top: top.into(), view: view.into() })
    }

    fn made(point: &Path) -> Option<Self> {
        let top = mount_point(point.parent()?).unwrap_or(Path::new("/"));
        let flags = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC;
        Some(Self { top: top.into(), view: open_tree(CWD, top, flags).ok()? })
    }

    pub fn find(&self, path: &Path) -> Option<PathBuf> {
        Some(through(&self.view).join(path.strip_prefix(&self.top).ok()?))
    }

    /// Whether the view and the ordinary path lead to the same place.
    pub fn shares(&self, path: &Path) -> bool {
        mount_point(path) == mount_point(&self.top)
    }
}
