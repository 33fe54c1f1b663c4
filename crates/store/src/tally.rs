//! A count, kept outside the database, of the commits that changed where bytes lie.
//!
//! A log that is cut short, or an older `records.db`, leaves a database that is sound in itself and
//! does not claim the newest bytes. The database has the same count, and this one is raised only
//! after a commit is durable. So no crash leaves it ahead, and if it is, commits were lost.
//!
//! The rest of the file tells whether the store is a [copy](crate::copied). It has its own time of birth,
//! which a restore into new files does not keep, and the time of its last write, after which a restore over
//! the old files changes it. So does `chmod`. A clean stop therefore adds a digest of when each of the
//! heap's files was last written, which `chmod` keeps, and which no file that was copied too early has.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use corvid_protocol::ids::PackId;
use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_NOW, utimensat};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::directory::{self, FORMAT, TALLY};
use crate::error::{At, Result};
use crate::heap::Stat;
use crate::table;

const BIRTH_OFFSET: usize = 16;
const WRITTEN_OFFSET: usize = 32;
const DIGEST_OFFSET: usize = 40;
/// The coarsest file systems keep times in steps of this many seconds.
const TIME_STEP_S: u64 = 2;

/// The count and its complement.
fn encode(commits: u64) -> Vec<u8> {
    [commits, !commits].map(u64::to_le_bytes).concat()
}

/// `None` if the file is absent or damaged.
pub fn read(dir: &Path) -> Option<u64> {
    let bytes = fs::read(directory::small_file(dir, TALLY)).ok()?;
    let commits = u64::from_le_bytes(*bytes.first_chunk()?);
    bytes.starts_with(&encode(commits)).then_some(commits)
}

/// The inode stands in on a file system that keeps no such time. Others may renumber at each mount.
fn birth(file: &fs::Metadata) -> [u8; 16] {
    let time = file.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    time.filter(|it| !it.is_zero()).map_or(file.ino().into(), |it| it.as_nanos()).to_le_bytes()
}

fn digest(heap: &BTreeMap<u64, Stat>) -> u64 {
    heap.iter().fold(1, |digest, (number, file)| {
        xxh3_64_with_seed(&table::encode(&(number, file.len, file.written)), digest)
    })
}

/// What other programs have done to a store since a node last wrote it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Handling {
    Untouched,
    /// Its packs are as a clean stop left them, but may have been written again, and not synced.
    Touched,
    /// It may be a copy of another, and has not been [adopted](Tally::adopt_without).
    Copied,
}

pub fn handling(dir: &Path, heap: &BTreeMap<u64, Stat>) -> Handling {
    let path = directory::small_file(dir, TALLY);
    let (Ok(bytes), Ok(file)) = (fs::read(&path), path.metadata()) else {
        return Handling::Untouched;
    };
    // Before format 1.7 there was only the count.
    let noted = |at| Some(u64::from_le_bytes(*bytes.get(at..)?.first_chunk()?));
    let is_reborn = bytes.get(BIRTH_OFFSET..WRITTEN_OFFSET).is_some_and(|it| it != birth(&file));
    let own = Stat::from(&file);
    // A power cut can keep this file's times without its bytes, or the reverse. No commit writes `FORMAT`.
    let format = directory::small_file(dir, FORMAT).metadata().map_or(i64::MAX, |it| it.mtime());
    let rewritten = own.changed.0.min(format).max(0) as u64;
    // A restore either sets the times of writing back or leaves its own, and may skip equal files.
    let is_touched = own.changed > own.written
        || noted(WRITTEN_OFFSET).is_some_and(|it| rewritten.saturating_sub(it) > TIME_STEP_S)
        || heap.values().any(|it| it.changed > it.written.max(own.changed));
    let was_closed = noted(DIGEST_OFFSET).is_some_and(|it| it != 0);
    if is_reborn || (is_touched || was_closed) && noted(DIGEST_OFFSET) != Some(digest(heap)) {
        Handling::Copied
    } else if is_touched {
        Handling::Touched
    } else {
        Handling::Untouched
    }
}

/// The heap's files that were written after the count: by a node that was then killed, or by a restore that
/// left no other sign.
pub fn written_later(dir: &Path, heap: &BTreeMap<u64, Stat>) -> BTreeSet<u64> {
    let own = directory::small_file(dir, TALLY).metadata().map(|it| Stat::from(&it).written);
    let own = own.unwrap_or((i64::MAX, 0));
    // Where times are whole seconds, an equal one may be later.
    let is_later = |file: &Stat| file.written > own || file.written == own && own.1 == 0;
    heap.iter().filter(|(_, file)| is_later(file)).map(|(&number, _)| number).collect()
}

/// Dates the count now, so that what the node has done to the heap since is not [`written_later`].
pub fn touch(dir: &Path) {
    let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
    let times = Timestamps { last_access: now, last_modification: now };
    // Without it, a start only reads more.
    _ = utimensat(CWD, directory::small_file(dir, TALLY), &times, AtFlags::empty());
}

/// Whether the count has not been written since its file was made, as in a copy with or without its times.
pub fn is_as_copied(dir: &Path) -> bool {
    // No node makes its store and commits a pack as quickly as a copy writes this file.
    let copying = Duration::from_millis(if read(dir) > Some(0) { 20 } else { 0 });
    let file = directory::small_file(dir, TALLY).metadata();
    file.and_then(|it| Ok(it.created()? + copying > it.modified()?)).unwrap_or(false)
}

pub struct Tally {
    path: PathBuf,
    file: File,
    pub commits: u64,
    is_synced: bool,
    birth: [u8; 16],
    is_copy: bool,
    /// The packs that keep it one.
    flawed: BTreeSet<PackId>,
}

impl Tally {
    /// Sets the count durably, but for the file's name.
    pub fn set(dir: &Path, commits: u64, is_copy: bool) -> Result<Self> {
        let path = directory::small_file(dir, TALLY);
        if read(dir).is_none() {
            // A write to a sector that cannot be read would fail too.
            directory::remove_if_present(&path)?;
        }
        let file =
            File::options().write(true).create(true).truncate(false).open(&path).at(&path)?;
        let birth = birth(&file.metadata().at(&path)?);
        let flawed = BTreeSet::new();
        let mut tally = Self { path, file, commits, is_synced: false, birth, is_copy, flawed };
        tally.write_all(0)?;
        tally.sync()?;
        Ok(tally)
    }

    /// Ends a store's being a copy, as soon as these packs are gone. Until then each start must find them.
    pub fn adopt_without(&mut self, flawed: &[PackId]) {
        self.flawed.extend(flawed);
    }

    pub fn write(&mut self, commits: u64, is_gone: impl Fn(&PackId) -> bool) -> Result<()> {
        self.flawed.retain(|pack| !is_gone(pack));
        (self.commits, self.is_copy) = (commits, !self.flawed.is_empty());
        self.write_all(0)
    }

    /// Notes the heap as a clean stop leaves it.
    pub fn close(&mut self, heap: &BTreeMap<u64, Stat>) -> Result<()> {
        self.write_all(digest(heap))
    }

    fn write_all(&mut self, digest: u64) -> Result<()> {
        let mut bytes = encode(self.commits);
        bytes.extend(if self.is_copy { [0; 16] } else { self.birth });
        bytes.extend(UNIX_EPOCH.elapsed().unwrap_or_default().as_secs().to_le_bytes());
        bytes.extend(digest.to_le_bytes());
        self.is_synced = false;
        self.file.write_all_at(&bytes, 0).at(&self.path)
    }

    pub fn sync(&mut self) -> Result<()> {
        if !self.is_synced {
            self.file.sync_data().at(&self.path)?;
            self.is_synced = true;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restore_of_what_a_clean_stop_left_does_not_pass_for_no_restore() {
        let (dir, heap) = (tempfile::tempdir().unwrap(), BTreeMap::new());
        let mut tally = Tally::set(dir.path(), 1, false).unwrap();
        tally.close(&heap).unwrap();
        assert_eq!(handling(dir.path(), &heap), Handling::Untouched);
        tally.file.set_modified(UNIX_EPOCH).unwrap();
        assert_eq!(handling(dir.path(), &heap), Handling::Touched);
    }
}
