//! A count, kept outside the database, of the commits that changed where bytes lie.
//!
//! A log that is cut short, or an older `records.db`, leaves a database that is sound in itself and
//! does not claim the newest bytes. The database has the same count, and this one is raised only
//! after a commit is durable. So no crash leaves it ahead, and if it is, commits were lost.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use crate::directory::{self, TALLY};
use crate::error::{At, Result};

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

pub struct Tally {
    path: PathBuf,
    file: File,
    pub commits: u64,
    is_synced: bool,
}

impl Tally {
    /// Sets the count durably, but for the file's name.
    pub fn set(dir: &Path, commits: u64) -> Result<Self> {
        let path = directory::small_file(dir, TALLY);
        if read(dir).is_none() {
            // A write to a sector that cannot be read would fail too.
            directory::remove_if_present(&path)?;
        }
        let file =
            File::options().write(true).create(true).truncate(false).open(&path).at(&path)?;
        let mut tally = Self { path, file, commits, is_synced: false };
        tally.write(commits)?;
        tally.sync()?;
        Ok(tally)
    }

    pub fn write(&mut self, commits: u64) -> Result<()> {
        (self.commits, self.is_synced) = (commits, false);
        self.file.write_all_at(&encode(commits), 0).at(&self.path)
    }

    pub fn sync(&mut self) -> Result<()> {
        if !self.is_synced {
            self.file.sync_data().at(&self.path)?;
            self.is_synced = true;
        }
        Ok(())
    }
}
