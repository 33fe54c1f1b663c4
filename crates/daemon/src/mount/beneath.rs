//! Ways into a folder that a mount covers.

use std::fs::{self, File};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use corvid_store::Tenant;
use rustix::fs::{CWD, Mode, OFlags};
use rustix::mount::{MountPropagationFlags, OpenTreeFlags, UnmountFlags, open_tree};
use rustix::thread::UnshareFlags;

use super::table::{Layer, Table};

/// False if either cannot be read.
pub fn is_same(one: &Path, other: &Path) -> bool {
    let identity = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
    identity(one).is_some_and(|it| Some(it) == identity(other))
}

/// A path that leads into an open folder, even if that has been mounted over.
pub fn through(folder: &impl AsRawFd) -> PathBuf {
    format!("/proc/self/fd/{}", folder.as_raw_fd()).into()
}

/// The data folder as it is beneath a mount.
pub struct Covered {
    /// Which of the data folder's layers it is in.
    pub depth: usize,
    pub path: PathBuf,
    /// The folder of the spare store by the same mount, if it has one. Files can then be linked, and not copied.
    pub spare: Option<PathBuf>,
    _way: OwnedFd,
}

impl Covered {
    /// One that was opened before it was covered.
    pub fn held(folder: File, depth: usize) -> Self {
        Self { depth, path: through(&folder), spare: None, _way: folder.into() }
    }

    /// Those of a real path that this process can see.
    pub fn all(table: &Table, place: &Path, spare: &Path) -> Vec<Self> {
        let mut layers = table.layers(place);
        layers.pop();
        let spare = table.top(spare).and_then(|it| it.target(spare));
        let find = |(depth, layer): (usize, &Layer)| {
            let target = layer.target(place)?;
            let (view, way) = match without_mounts(layer) {
                Some(way) => (layer, way),
                None => shown_elsewhere(table, &target)?,
            };
            let inside = |target| {
                Some(through(&way).join(view.path_to(target)?.strip_prefix(&view.point).ok()?))
            };
            Some(Self {
                depth,
                path: inside(&target)?,
                spare: spare.as_ref().and_then(inside),
                _way: way,
            })
        };
        layers.into_iter().enumerate().filter_map(find).collect()
    }

    /// Whether its store is the one on top, as beneath an overlay.
    pub fn shows_through(&self, top: &Path) -> bool {
        let probe = format!("probe-{:016x}", rand::random::<u64>());
        is_same(&self.path, top)
            || !matches!(Tenant::of(&self.path), Ok(Tenant::Nobody | Tenant::Stranger))
                && File::create_new(self.path.join(&probe)).is_ok_and(|_| {
                    let shows = top.join(&probe).exists();
                    _ = fs::remove_file(self.path.join(&probe));
                    shows
                })
    }
}

/// Another mount of the same folder, such as those that the shipped unit makes.
fn shown_elsewhere<'a>(table: &'a Table, target: &(&str, PathBuf)) -> Option<(&'a Layer, OwnedFd)> {
    table.all().iter().filter(|it| it.is_writable).find_map(|view| {
        table.top(&view.path_to(target)?).filter(|top| top.id == view.id)?;
        let way = rustix::fs::open(&view.point, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
        Some((view, way.ok()?))
    })
}

/// The layer as it is with nothing mounted in it or on it. Only root can make such a view.
fn without_mounts(layer: &Layer) -> Option<OwnedFd> {
    let point = &layer.point;
    let is_on_top = || Some(Table::read().top(point)?.target(point) == layer.target(point));
    let clone = || {
        open_tree(CWD, point, OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC)
            .ok()
    };
    if is_on_top()? {
        return clone();
    }
    // The thread has its own copy of all mounts, so nobody else loses one.
    let peel = || {
        #[allow(unsafe_code)]
        // SAFETY: only unsharing the table of descriptors is unsafe.
        unsafe { rustix::thread::unshare_unsafe(UnshareFlags::NEWNS | UnshareFlags::FS) }.ok()?;
        let private = MountPropagationFlags::PRIVATE | MountPropagationFlags::REC;
        rustix::mount::mount_change("/", private).ok()?;
        while !is_on_top()? {
            rustix::mount::unmount(point, UnmountFlags::DETACH).ok()?;
        }
        clone()
    };
    std::thread::scope(|scope| {
        std::thread::Builder::new().spawn_scoped(scope, peel).ok()?.join().ok()?
    })
}
