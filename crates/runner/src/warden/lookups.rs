//! Tells whether some paths all lead where they did, for far less than it costs to follow them.
//!
//! They do if no mount has changed, and each name on the way is still the same file. One look at a
//! folder vouches for all its names.

use std::collections::BTreeMap;
use std::fs;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::path::{self, Component, Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use rustix::fs::{Mode, OFlags, ResolveFlags, Stat, fstat, open, openat2, stat};

use crate::mounts::Mounts;

/// The kernel follows no more in one path.
pub const MAX_LINKS: usize = 40;
/// Two changes that are further apart have different times on any file system.
const SETTLED_SECONDS: u64 = 3;
/// For each of a warden's sandboxes. All its descriptors must stay below that of the anchor.
const MOST_HELD: usize = 40;

pub struct Lookups {
    mounts: Option<Mounts>,
    folders: BTreeMap<PathBuf, Folder>,
}

struct Folder {
    held: Option<OwnedFd>,
    /// From before any of its names were looked at.
    changed: Option<Time>,
    /// By their whole paths.
    names: BTreeMap<PathBuf, Option<Target>>,
    /// All its entries, if they matter.
    listing: Option<Vec<PathBuf>>,
}

type Time = (i64, i64);

#[derive(PartialEq)]
enum Target {
    Inode(u64, u64),
    Link(PathBuf),
}

impl Lookups {
    pub fn begin() -> Self {
        Self { mounts: Mounts::watch().ok(), folders: BTreeMap::new() }
    }

    /// The path without links, if something is there.
    pub fn resolve(&mut self, path: &Path) -> Option<PathBuf> {
        self.follow(PathBuf::new(), &path::absolute(path).ok()?, &mut 0)
    }

    fn follow(&mut self, mut at: PathBuf, path: &Path, links: &mut usize) -> Option<PathBuf> {
        for part in path.components() {
            match part {
                Component::ParentDir => _ = at.pop(),
                Component::RootDir => at = "/".into(),
                Component::CurDir | Component::Prefix(_) => {}
                Component::Normal(name) => {
                    let known = self.folder(&at).names.entry(at.join(name));
                    match known.or_insert_with_key(|path| target(path)).as_ref()? {
                        Target::Inode(..) => at.push(name),
                        Target::Link(_) if *links == MAX_LINKS => return None,
                        Target::Link(to) => {
                            let to = to.clone();
                            *links += 1;
                            at = self.follow(at, &to, links)?;
                        }
                    }
                }
            }
        }
        Some(at)
    }

    /// For an entry from [`Self::list`]: whether it is there, and no link.
    pub fn is_plain(&mut self, entry: &Path) -> bool {
        let names = &mut self.folder(entry.parent().unwrap_or(entry)).names;
        matches!(
            names.entry(entry.into()).or_insert_with_key(|it| target(it)),
            Some(Target::Inode(..))
        )
    }

    pub fn list(&mut self, folder: &Path) -> Vec<PathBuf> {
        let Some(folder) = self.resolve(folder) else { return Vec::new() };
        self.folder(&folder).listing.get_or_insert_with(|| listing(&folder)).clone()
    }

    fn folder(&mut self, path: &Path) -> &mut Folder {
        let new = || {
            let changed = settled_time(UNIX_EPOCH.elapsed().ok(), stat(path).ok());
            Folder { held: None, changed, names: BTreeMap::new(), listing: None }
        };
        self.folders.entry(path.to_owned()).or_insert_with(new)
    }

    /// Keeps folders open, so that a look at one need not walk its path. Its parent vouches for that.
    /// Only those on the root's mount, since a folder that is open keeps its disk from being unmounted.
    pub fn hold_folders(&mut self) {
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let Ok(root) = open("/", flags, Mode::empty()) else { return };
        let hold = |path: &Path| {
            let within = Path::new(".").join(path.strip_prefix("/").ok()?);
            let folder =
                openat2(&root, within, flags, Mode::empty(), ResolveFlags::NO_XDEV).ok()?;
            let known = path.parent().map(|it| self.folders.get(it)?.names.get(path)?.as_ref());
            let found = fstat(&folder).ok().map(|it| Target::Inode(it.st_dev, it.st_ino));
            known.is_none_or(|known| known.is_some() && known == found.as_ref()).then_some(folder)
        };
        let held = Vec::from_iter(self.folders.keys().map(|it| hold(it)).scan(0, |count, it| {
            *count += usize::from(it.is_some());
            (*count <= MOST_HELD).then_some(it)
        }));
        self.folders.values_mut().zip(held).for_each(|(folder, held)| folder.held = held);
    }

    /// Whether each would give the same answer now. After one `false`, it can no longer tell.
    pub fn still_hold(&mut self) -> bool {
        let now = UNIX_EPOCH.elapsed().ok();
        self.mounts.as_ref().is_some_and(|it| !it.have_changed())
            && self.folders.iter_mut().all(|(path, folder)| folder.is_as_it_was(path, now))
    }
}

impl Folder {
    fn is_as_it_was(&mut self, path: &Path, now: Option<Duration>) -> bool {
        if self.names.len() > 1 || self.listing.is_some() || self.held.is_some() {
            let found = self.held.as_ref().map_or_else(|| stat(path), fstat);
            let before = std::mem::replace(&mut self.changed, settled_time(now, found.ok()));
            if before.is_some() && before == self.changed {
                return true;
            }
        }
        self.names.iter().all(|(name, known)| target(name) == *known)
            && self.listing.as_ref().is_none_or(|known| listing(path) == *known)
    }
}

/// When the folder last changed, unless another change could leave that the same. The time is from before the look.
fn settled_time(now: Option<Duration>, folder: Option<Stat>) -> Option<Time> {
    let (now, folder) = now.zip(folder)?;
    let is_settled = folder.st_ctime.abs_diff(now.as_secs() as _) > SETTLED_SECONDS as _;
    is_settled.then_some((folder.st_ctime as _, folder.st_ctime_nsec as _))
}

fn target(path: &Path) -> Option<Target> {
    let file = fs::symlink_metadata(path).ok()?;
    if file.is_symlink() {
        return fs::read_link(path).ok().map(Target::Link);
    }
    Some(Target::Inode(file.dev(), file.ino()))
}

fn listing(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path()).collect()
}
