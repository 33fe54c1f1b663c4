//! A `/dev/shm` and a `/tmp` that only one run can see.
//!
//! POSIX semaphores and shared memory, on which process pools are built, are files in the first, and
//! Java uses the second whatever `TMPDIR` says. The machine's own would show a task the files of
//! others, and keep what it left behind. So the warden covers each with a folder in memory, and
//! empties that after each run that used it.
//!
//! The node's data or a program may lie in a covered folder. Mounted back in, they would come under
//! the rule that lets the task write there. So the real folder is mounted aside, and links lead to it.
//! Anything else there that a command names may be a scratch file, so each try gets a copy of that.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashSet};
use std::ffi::OsString;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Component, Path, PathBuf};
use std::{fs, io, mem};

use rustix::mount::mount_bind_recursive;
use walkdir::WalkDir;

use super::{Fault, folder, namespaces};
use crate::protocol::Order;
use crate::view::{self, SCRATCH_FOLDERS};

/// Each folder, and one that is on every machine and closed to tasks, over which it can be set aside.
const FOLDERS: [(&str, &str); 2] =
    [(SCRATCH_FOLDERS[0], "/sys/block"), (SCRATCH_FOLDERS[1], "/sys/firmware")];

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
    served: HashSet<[Vec<PathBuf>; 2]>,
}

struct Cover {
    folder: &'static Path,
    aside: &'static Path,
    is_aside: bool,
    is_mounted: bool,
    /// The entries of the real folder to which links lead.
    links: BTreeSet<OsString>,
    /// The paths in the real folder of which it has copies.
    copies: BTreeSet<PathBuf>,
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
            copies: BTreeSet::new(),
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

    /// Gives the next run folders of its own, through which the paths that it needs still lead. Where
    /// they could not, the machine's folder shows, and is closed to the task.
    pub fn provide(&mut self, order: &Order) -> io::Result<()> {
        let named = order.access.iter().flat_map(|it| it.named.clone()).collect();
        let paths = [needed_by(order), named];
        if self.served.contains(&paths) {
            return Ok(());
        }
        let (before, served) = (self.layout(), mem::take(&mut self.served));
        self.withdraw()?;
        let (plain, linked): (Vec<_>, Vec<_>) =
            paths[1].iter().partition(|&it| it.canonicalize().is_ok_and(|real| real == *it));
        let needed = || paths[0].iter().chain(linked.iter().copied());
        let targets: Vec<_> = needed().flat_map(fs::canonicalize).collect();
        for cover in &mut self.covers {
            cover.mount(needed().chain(&targets), &plain)?;
        }
        if self.layout() == before {
            self.served = served;
        }
        self.served.insert(paths);
        Ok(())
    }

    fn layout(&self) -> Vec<(&'static Path, BTreeSet<OsString>, BTreeSet<PathBuf>)> {
        self.mounted().map(|it| (it.folder, it.links.clone(), it.copies.clone())).collect()
    }

    /// Whether a try has a copy of its own at this path.
    pub fn is_copy(&self, path: &Path) -> bool {
        self.mounted()
            .any(|it| path.strip_prefix(it.folder).is_ok_and(|path| it.copies.contains(path)))
    }

    /// Call it before each try.
    pub fn make_copies(&self, mut most_bytes: u64) -> Result<(), Fault> {
        for cover in self.mounted() {
            for entry in cover.copies.iter().flat_map(|it| WalkDir::new(cover.aside.join(it))) {
                // What has gone would be missing by hand too.
                let Ok((file, entry)) = entry.and_then(|it| Ok((it.metadata()?, it))) else {
                    continue;
                };
                let from = entry.path();
                let to = cover.folder.join(from.strip_prefix(cover.aside).unwrap_or(from));
                most_bytes = most_bytes.checked_sub(file.len()).ok_or_else(|| {
                    Fault::Task(format!(
                        "a copy of {to:?} exceeds the memory limit; list it in the kind's `readable`"
                    ))
                })?;
                fs::create_dir_all(if file.is_dir() { &to } else { to.parent().unwrap_or(&to) })?;
                if file.is_file() {
                    view::as_task(|| fs::copy(from, to))??;
                } else if file.is_symlink() && !to.is_symlink() {
                    symlink(from.read_link()?, to)?;
                }
            }
        }
        Ok(())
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

    fn mount<'a>(
        &mut self,
        needed: impl Iterator<Item = &'a PathBuf>,
        named: &[&PathBuf],
    ) -> io::Result<()> {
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
        let named = named.iter().flat_map(|it| it.strip_prefix(&real));
        let is_linked = |path: &Path| self.links.iter().any(|it| path.starts_with(it));
        self.copies = named.filter(|it| !is_linked(it)).map(Into::into).collect();
        if !(self.links.is_empty() && self.copies.is_empty() || self.set_aside()) {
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
