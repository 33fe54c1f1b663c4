//! A `/dev/shm` and a `/tmp` that only one run can see.
//!
//! POSIX semaphores and shared memory, on which process pools are built, are files in the first, and
//! Java uses the second whatever `TMPDIR` says. The machine's own would show a task the files of
//! others, and keep what it left behind. So the warden covers each with a folder in memory, and
//! empties that after each run that used it.
//!
//! The node's data or a program may lie in a covered folder. Mounted back in, they would come under
//! the rule that lets the task write there. So the real folder is mounted aside, and links lead to it.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashSet};
use std::ffi::OsString;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Component, Path, PathBuf};
use std::{fs, io, mem};

use rustix::mount::mount_bind_recursive;

use super::{folder, namespaces};
use crate::protocol::Order;

/// Each folder, and one that is on every machine and closed to tasks, over which it can be set aside.
const FOLDERS: [(&str, &str); 2] = [("/dev/shm", "/sys/block"), ("/tmp", "/sys/firmware")];

/// The paths that must still lead through the covers.
pub fn needed_by(order: &Order) -> Vec<PathBuf> {
    let paths = order
        .access
        .iter()
        .flat_map(|it| [&it.readable, &it.device, &it.private])
        .flatten()
        .cloned();
    let searched = order.search_path.split(':').chain([order.program.name()]);
    paths.chain(searched.map(PathBuf::from)).collect()
}

pub struct SharedFolders {
    covers: [Cover; 2],
    /// The calls of [`Self::provide`] that the present covers would answer.
    served: HashSet<Vec<PathBuf>>,
}

struct Cover {
    folder: &'static Path,
    aside: &'static Path,
    is_aside: bool,
    is_mounted: bool,
    /// The entries of the real folder to which links lead.
    links: BTreeSet<OsString>,
    /// The links that the warden has made in it. They stay until a task changes anything there.
    made: RefCell<Vec<(PathBuf, Stamp)>>,
}

/// A link's inode, which no other gets, and when it was last written and changed.
type Stamp = (u64, [i64; 4]);

fn stamp(link: &Path) -> io::Result<Stamp> {
    let it = fs::symlink_metadata(link)?;
    Ok((it.ino(), [it.mtime(), it.mtime_nsec(), it.ctime(), it.ctime_nsec()]))
}

impl Default for SharedFolders {
    fn default() -> Self {
        let cover = |(folder, aside): (&'static str, &'static str)| Cover {
            folder: Path::new(folder),
            aside: Path::new(aside),
            is_aside: false,
            is_mounted: false,
            links: BTreeSet::new(),
            made: RefCell::default(),
        };
        Self { covers: FOLDERS.map(cover), served: HashSet::new() }
    }
}

impl SharedFolders {
    /// A path to the same place that no cover will hide. Call it before anything is mounted there.
    pub fn lasting_path_to(&mut self, path: &Path) -> io::Result<PathBuf> {
        let path = path.canonicalize()?;
        for cover in &mut self.covers {
            let inner = cover.folder.canonicalize().ok().and_then(|it| path.strip_prefix(it).ok());
            if let Some(inner) = inner
                && cover.set_aside()
            {
                return Ok(cover.aside.join(inner));
            }
        }
        Ok(path)
    }

    /// Gives the next run folders of its own, through which the `needed` paths still lead. Where
    /// they could not, the machine's folder shows, and is closed to the task.
    pub fn provide(&mut self, needed: Vec<PathBuf>) -> io::Result<()> {
        if self.served.contains(&needed) {
            return Ok(());
        }
        let (before, served) = (self.layout(), mem::take(&mut self.served));
        self.withdraw()?;
        let targets: Vec<_> = needed.iter().flat_map(fs::canonicalize).collect();
        for cover in &mut self.covers {
            cover.mount(needed.iter().chain(&targets))?;
        }
        if self.layout() == before {
            self.served = served;
        }
        self.served.insert(needed);
        Ok(())
    }

    fn layout(&self) -> Vec<(&'static Path, BTreeSet<OsString>)> {
        self.mounted().map(|cover| (cover.folder, cover.links.clone())).collect()
    }

    pub fn withdraw(&mut self) -> io::Result<()> {
        self.served.clear();
        for cover in &mut self.covers {
            if mem::take(&mut cover.is_mounted) {
                namespaces::unmount(cover.folder)?;
            }
        }
        Ok(())
    }

    fn mounted(&self) -> impl Iterator<Item = &Cover> {
        self.covers.iter().filter(|cover| cover.is_mounted)
    }

    /// Those that are the run's own.
    pub fn folders(&self) -> impl Iterator<Item = &'static Path> {
        self.mounted().map(|cover| cover.folder)
    }

    pub fn uncovered(&self) -> impl Iterator<Item = &'static Path> {
        self.covers.iter().filter(|cover| !cover.is_mounted).map(|cover| cover.folder)
    }

    pub fn used_bytes(&self) -> io::Result<u64> {
        self.folders().map(namespaces::used_bytes).sum()
    }

    /// Leaves nothing for the next run to find.
    pub fn clear(&self) -> io::Result<()> {
        for cover in self.mounted() {
            folder::reset(cover.folder)?;
            if !cover.is_untouched()? {
                folder::empty(cover.folder)?;
                cover.link()?;
            }
        }
        Ok(())
    }
}

impl Cover {
    fn set_aside(&mut self) -> bool {
        self.is_aside = self.is_aside || mount_bind_recursive(self.folder, self.aside).is_ok();
        self.is_aside
    }

    fn mount<'a>(&mut self, needed: impl Iterator<Item = &'a PathBuf>) -> io::Result<()> {
        let Ok(real) = self.folder.canonicalize() else { return Ok(()) };
        self.links.clear();
        for path in needed {
            if let Ok(inner) = path.strip_prefix(self.folder).or(path.strip_prefix(&real)) {
                let Some(Component::Normal(entry)) = inner.components().next() else {
                    // All of the real folder is needed.
                    return Ok(());
                };
                self.links.insert(entry.to_owned());
            }
        }
        if !self.links.is_empty() && !self.set_aside() {
            return Ok(());
        }
        self.is_mounted = namespaces::mount_memory(self.folder).is_ok();
        if self.is_mounted { self.link() } else { Ok(()) }
    }

    /// Call it when the folder is empty.
    fn link(&self) -> io::Result<()> {
        self.made.take();
        for entry in &self.links {
            let link = self.folder.join(entry);
            let made = symlink(self.aside.join(entry), &link).and_then(|()| stamp(&link))?;
            self.made.borrow_mut().push((link, made));
        }
        Ok(())
    }

    fn is_untouched(&self) -> io::Result<bool> {
        let made = self.made.borrow();
        Ok(namespaces::usage(self.folder)?.files == made.len() as u64
            && made.iter().all(|(link, made)| stamp(link).is_ok_and(|now| now == *made)))
    }
}
