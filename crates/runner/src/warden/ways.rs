//! Tells whether the way to a granted path was broken during a try, if only for a moment.
//!
//! A program that then finds nothing there goes on without it. A folder that is moved, or has its mode set,
//! gets a new time of change but none of modification. A disk that is mounted again gets a new number.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, statx};

use crate::mounts;

/// Since Linux 6.8. Before that, a mount may get the number of one that has gone.
const UNIQUE_MOUNT: StatxFlags = StatxFlags::from_bits_retain(0x4000);

#[derive(Default)]
pub struct Ways(Vec<(PathBuf, Option<Mark>)>);

#[derive(Clone, Copy)]
struct Mark {
    /// Its mount and inode.
    place: (u64, u64),
    /// A file's says nothing, since a new link to it sets that too.
    changed: Option<(i64, u32)>,
    /// Whether its last change was to a folder's entries.
    was_filled: bool,
}

impl Mark {
    fn of(path: &Path) -> Option<Self> {
        let flags = AtFlags::SYMLINK_NOFOLLOW | AtFlags::STATX_DONT_SYNC | AtFlags::NO_AUTOMOUNT;
        let wanted = StatxFlags::BASIC_STATS | StatxFlags::MNT_ID | UNIQUE_MOUNT;
        let it = statx(CWD, path, flags, wanted).ok()?;
        let [changed, modified] = [it.stx_ctime, it.stx_mtime].map(|it| (it.tv_sec, it.tv_nsec));
        let kind = FileType::from_raw_mode(it.stx_mode.into());
        Some(Self {
            place: (it.stx_mnt_id, it.stx_ino),
            changed: (kind.is_dir() || kind.is_symlink()).then_some(changed),
            was_filled: changed == modified,
        })
    }

    fn holds_for(&self, path: &Path) -> bool {
        Self::of(path).is_some_and(|now| {
            now.place == self.place && (now.changed == self.changed || now.was_filled)
        })
    }
}

impl Ways {
    /// Every folder and link that leads to these, and the mounts in them, but for those to be left out.
    pub fn to<'a>(paths: impl Iterator<Item = &'a Path>, counts: impl Fn(&Path) -> bool) -> Self {
        let (mut all, points) = (BTreeSet::new(), mounts::points().unwrap_or_default());
        for path in paths {
            let Ok(real) = path.canonicalize() else { continue };
            let as_written = path
                .ancestors()
                .filter_map(|it| Some(it.parent()?.canonicalize().ok()?.join(it.file_name()?)));
            all.extend(as_written.chain(real.ancestors().map(Into::into)));
            all.extend(points.iter().filter(|it| it.starts_with(&real)).cloned());
        }
        Self(all.into_iter().filter(|it| counts(it)).map(|it| (it, None)).collect())
    }

    /// Call it before each try.
    pub fn mark(&mut self) {
        self.0.iter_mut().for_each(|(path, mark)| *mark = Mark::of(path));
    }

    pub fn check(&self) -> io::Result<()> {
        for (path, mark) in &self.0 {
            // A look can fall between the two times that a new entry sets.
            if mark.is_some_and(|it| !it.holds_for(path) && !it.holds_for(path)) {
                let cause = format!("{path:?} was moved, closed or unmounted during the run");
                return Err(io::Error::other(cause));
            }
        }
        Ok(())
    }
}
