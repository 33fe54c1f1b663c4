//! The heap's folder, through which all its files are reached.
//!
//! While a mount is away, the folder's path leads to no file or to another store's, and either would
//! pass for rot. So the folder is opened once, and its path serves only for messages.

use std::collections::BTreeMap;
use std::fs::{File, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{io, thread};

use parking_lot::Mutex;
use rustix::fs::{AtFlags, Dir, Mode, OFlags};
use rustix::io::Errno;

use super::ENDLESS;
use crate::directory::{self, HEAP};
use crate::error::{At, Result, is_unreadable};

/// An archive has hundreds of thousands of files, so further threads help to ask for their lengths.
const LISTING_HELPERS: usize = 3;
const FILES_A_LOT: usize = 1024;

/// A file's length, and its last times of writing and of any change, in seconds and nanoseconds.
#[derive(Clone, Copy, Default)]
pub struct Stat {
    pub len: u64,
    pub written: (i64, i64),
    pub changed: (i64, i64),
}

impl From<&Metadata> for Stat {
    fn from(file: &Metadata) -> Self {
        Self {
            len: file.len(),
            written: (file.mtime(), file.mtime_nsec()),
            changed: (file.ctime(), file.ctime_nsec()),
        }
    }
}

impl From<rustix::fs::Stat> for Stat {
    #[allow(clippy::unnecessary_cast, reason = "the types differ among processors")]
    fn from(file: rustix::fs::Stat) -> Self {
        Self {
            len: file.st_size as u64,
            written: (file.st_mtime as i64, file.st_mtime_nsec as i64),
            changed: (file.st_ctime as i64, file.st_ctime_nsec as i64),
        }
    }
}

pub fn lengths(files: BTreeMap<u64, Stat>) -> BTreeMap<u64, u64> {
    files.into_iter().map(|(number, file)| (number, file.len)).collect()
}

#[derive(Clone)]
pub struct Folder(Arc<(File, PathBuf)>);

fn name(file: u64) -> String {
    format!("{file:012}")
}

impl Folder {
    /// That of the store which is open, and had this path.
    pub fn of(store: &File, store_path: &Path) -> Result<Self> {
        let (path, flags) = (store_path.join(HEAP), OFlags::DIRECTORY | OFlags::CLOEXEC);
        let folder = rustix::fs::openat(store, HEAP, flags, Mode::empty()).at(&path)?;
        Ok(Self(Arc::new((folder.into(), path))))
    }

    fn descriptor(&self) -> &File {
        &self.0.0
    }

    pub fn path(&self) -> &Path {
        &self.0.1
    }

    pub fn path_of(&self, file: u64) -> PathBuf {
        self.path().join(name(file))
    }

    pub fn require_same(&self) -> Result<()> {
        directory::require_same(self.path(), self.descriptor())
    }

    pub fn open(&self, file: u64, flags: OFlags) -> io::Result<File> {
        let (name, flags, mode) = (name(file), flags | OFlags::CLOEXEC, Mode::from(0o666));
        let open = || rustix::fs::openat(self.descriptor(), &name, flags, mode);
        Ok(rustix::io::retry_on_intr(open)?.into())
    }

    /// `None` if the disk refuses the whole file.
    pub fn open_if_readable(&self, file: u64) -> Result<Option<File>> {
        match self.open(file, OFlags::RDONLY) {
            Err(error) if is_unreadable(&error) => Ok(None),
            other => other.map(Some).at(&self.path_of(file)),
        }
    }

    pub fn inode(&self, file: u64) -> io::Result<u64> {
        Ok(rustix::fs::statat(self.descriptor(), name(file), AtFlags::empty())?.st_ino)
    }

    pub fn remove_if_present(&self, file: u64) -> Result<()> {
        match rustix::fs::unlinkat(self.descriptor(), name(file), AtFlags::empty()) {
            Err(Errno::NOENT) => Ok(()),
            other => other.at(&self.path_of(file)),
        }
    }

    /// Makes the files' names durable.
    pub fn sync(&self) -> Result<()> {
        self.descriptor().sync_all().at(self.path())
    }

    /// The bytes that the file system would still give an ordinary user.
    pub fn available(&self) -> Result<u64> {
        let stats = rustix::fs::fstatvfs(self.descriptor()).at(self.path())?;
        Ok(stats.f_bavail.saturating_mul(stats.f_frsize))
    }

    /// Each file, by its number. One whose length the disk will not give is endless, so its number
    /// stays taken and none of its bytes count as missing.
    pub fn stats(&self) -> Result<BTreeMap<u64, Stat>> {
        let names = Dir::read_from(self.descriptor()).at(self.path())?;
        let numbers = Mutex::new(names.filter_map(|entry| {
            entry.map(|it| it.file_name().to_str().ok()?.parse().ok()).transpose()
        }));
        let next_lot = || {
            let lot = numbers.lock().by_ref().take(FILES_A_LOT).collect::<Result<Vec<_>, _>>();
            lot.at(self.path())
        };
        let measure_from = |mut lot: Vec<u64>| -> Result<Vec<_>> {
            let mut files = Vec::new();
            while !lot.is_empty() {
                for file in lot {
                    files.extend(self.measure(file)?.map(|stat| (file, stat)));
                }
                lot = next_lot()?;
            }
            Ok(files)
        };
        let (first, help) = (next_lot()?, || measure_from(next_lot()?));
        thread::scope(|scope| {
            let wanted = if first.len() == FILES_A_LOT { LISTING_HELPERS } else { 0 };
            let start = |_| thread::Builder::new().spawn_scoped(scope, help).ok();
            let helpers = Vec::from_iter((0..wanted).filter_map(start));
            let mut files = measure_from(first)?;
            for helper in helpers {
                files.extend(helper.join().expect("a panic stops the node")?);
            }
            Ok(BTreeMap::from_iter(files))
        })
    }

    fn measure(&self, file: u64) -> Result<Option<Stat>> {
        match rustix::fs::statat(self.descriptor(), name(file), AtFlags::SYMLINK_NOFOLLOW) {
            // An inspection can race with the node that owns the files.
            Err(Errno::NOENT) => Ok(None),
            Err(error) if is_unreadable(&error.into()) => {
                Ok(Some(Stat { len: ENDLESS, ..Stat::default() }))
            }
            other => other.map(|it| Some(it.into())).at(&self.path_of(file)),
        }
    }

    #[cfg(test)]
    pub fn make_in(store: &Path) -> Self {
        std::fs::create_dir(store.join(HEAP)).unwrap();
        Self::of(&File::open(store).unwrap(), store).unwrap()
    }
}

#[test]
fn a_listing_that_threads_share_has_every_file() {
    let dir = tempfile::tempdir().unwrap();
    let folder = Folder::make_in(dir.path());
    let files = BTreeMap::from_iter((0..3 * FILES_A_LOT as u64 + 1).map(|file| (file, file % 7)));
    for (&file, &len) in &files {
        File::create(folder.path_of(file)).unwrap().set_len(len).unwrap();
    }
    assert_eq!(lengths(folder.stats().unwrap()), files);
}
