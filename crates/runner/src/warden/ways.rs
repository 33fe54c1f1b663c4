//! Tells whether the way to a granted path was broken during a try, if only for a moment.
//!
//! A program that then finds nothing there goes on without it. A folder that is moved, or has its mode set,
//! gets a new time of change but none of modification. A disk that is mounted again gets a new number.
//!
//! A copy that keeps times leaves the same trace as a mode that was put back. So that only makes the try unsure.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, statx};

use crate::{Doubt, mounts};

/// Since Linux 6.8. Before that, a mount may get the number of one that has gone.
const UNIQUE_MOUNT: StatxFlags = StatxFlags::from_bits_retain(0x4000);
/// A move sets the times of a folder and of its parent within so many nanoseconds.
const ONE_MOVE: u128 = 100_000_000;

#[derive(Default)]
pub struct Ways {
    marks: BTreeMap<PathBuf, Option<Mark>>,
    is_in_doubt: Cell<bool>,
}

#[derive(Clone, Copy)]
struct Mark {
    /// Its mount and inode.
    place: (u64, u64),
    kind: FileType,
    /// Its mode and owners.
    rights: (u16, u32, u32),
    changed: i128,
    modified: i128,
}

#[derive(PartialEq)]
enum State {
    Whole,
    Touched,
    Broken,
}

impl Mark {
    fn of(path: &Path) -> Option<Self> {
        let flags = AtFlags::SYMLINK_NOFOLLOW | AtFlags::STATX_DONT_SYNC | AtFlags::NO_AUTOMOUNT;
        let wanted = StatxFlags::BASIC_STATS | StatxFlags::MNT_ID | UNIQUE_MOUNT;
        let it = statx(CWD, path, flags, wanted).ok()?;
        let [changed, modified] = [it.stx_ctime, it.stx_mtime]
            .map(|it| i128::from(it.tv_sec) * 1_000_000_000 + i128::from(it.tv_nsec));
        Some(Self {
            place: (it.stx_mnt_id, it.stx_ino),
            kind: FileType::from_raw_mode(it.stx_mode.into()),
            rights: (it.stx_mode, it.stx_uid, it.stx_gid),
            changed,
            modified,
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
        let marks = all.into_iter().filter(|it| counts(it)).map(|it| (it, None)).collect();
        Self { marks, ..Self::default() }
    }

    /// Call it before each try.
    pub fn mark(&mut self) {
        self.marks.iter_mut().for_each(|(path, mark)| *mark = Mark::of(path));
        self.is_in_doubt.set(false);
    }

    pub fn check(&self) -> io::Result<()> {
        for (path, mark) in &self.marks {
            let Some(then) = mark.filter(|it| self.state(path, it) != State::Whole) else {
                continue;
            };
            // A look can fall between the two times that a new entry sets.
            match self.state(path, &then) {
                State::Whole => {}
                State::Touched => self.is_in_doubt.set(true),
                State::Broken => {
                    let cause = format!("{path:?} was moved, closed or unmounted during the run");
                    return Err(io::Error::other(cause));
                }
            }
        }
        Ok(())
    }

    /// What the checks of this try have left open.
    pub fn doubt(&self) -> Option<Doubt> {
        self.is_in_doubt.get().then_some(Doubt::Ways)
    }

    fn state(&self, path: &Path, then: &Mark) -> State {
        let Some(now) = Mark::of(path).filter(|it| it.place == then.place) else {
            return State::Broken;
        };
        if now.changed == then.changed {
            State::Whole
        } else if !now.kind.is_dir() && !now.kind.is_symlink() {
            // A new link to a file leaves the same trace as a swap that was undone.
            let was_written = now.changed == now.modified;
            if was_written || !now.kind.is_file() { State::Whole } else { State::Touched }
        } else if now.rights != then.rights {
            State::Broken
        } else if now.changed == now.modified {
            State::Whole
        } else if self.parent_filled_at(path).is_some_and(|it| it.abs_diff(now.changed) < ONE_MOVE)
        {
            State::Broken
        } else {
            State::Touched
        }
    }

    /// When its parent's entries last changed, if that was during the try.
    fn parent_filled_at(&self, path: &Path) -> Option<i128> {
        let (parent, then) = self.marks.get_key_value(path.parent()?)?;
        Some(Mark::of(parent)?.modified).filter(|now| then.is_none_or(|it| it.modified != *now))
    }
}
