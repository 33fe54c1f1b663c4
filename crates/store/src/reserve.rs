//! A file that holds room for the records, for when something else fills the file system.
//!
//! Deleting a pack takes a commit, and SQLite cannot even open with no bytes free. The reserve is
//! given up a slice at a time, so that a program that is still filling the disk gets little of it.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::fs::FallocateFlags;

use crate::directory::{self, RESERVE};
use crate::error::{At, Error, Result};

const SLICE_BYTES: u64 = 128 << 10;
/// An ordinary start creates no file. These are for one that repairs or upgrades the store.
const INODES: usize = 8;

pub struct Reserve {
    path: PathBuf,
    file: File,
    held: u64,
    wanted: u64,
    /// Whether all of the empty files are known to be there.
    has_inodes: bool,
}

impl Reserve {
    pub fn open(path: &Path, wanted: u64) -> Result<Self> {
        let file = File::options().write(true).create(true).truncate(false).open(path).at(path)?;
        let found = file.metadata().at(path)?;
        // A sparse copy makes a hole of it.
        let held = if found.blocks() * 512 < found.len() { 0 } else { found.len() };
        if held < found.len() {
            file.set_len(held).at(path)?;
        }
        Ok(Self { path: path.into(), file, held, wanted, has_inodes: false })
    }

    /// Empty files, for a file system that has bytes left and no inodes.
    fn inodes(&self) -> impl Iterator<Item = PathBuf> {
        (0..INODES).map(|k| self.path.with_file_name(format!("{RESERVE}.{k}")))
    }

    /// Whether it had any. A file that stays only keeps its inode.
    fn free_inodes(&mut self) -> bool {
        self.has_inodes = false;
        self.inodes().filter(|path| fs::remove_file(path).is_ok()).count() > 0
    }

    /// Takes as many as there are.
    fn hold_inodes(&mut self) {
        let hold = |path: PathBuf| path.exists() || File::create_new(path).is_ok();
        self.has_inodes = self.has_inodes || self.inodes().all(hold);
    }

    pub fn held(&self) -> u64 {
        self.held
    }

    /// Repeats `attempt` with more and more of the reserve while it finds the disk full.
    pub fn spend_on<T>(&mut self, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
        let mut slice = SLICE_BYTES;
        loop {
            match attempt() {
                // They cost the least to give up, and an error does not tell which is lacking.
                Err(Error::Full(_)) if self.free_inodes() => {}
                Err(Error::Full(_)) if self.held > 0 => {
                    self.held = self.held.saturating_sub(slice);
                    self.file.set_len(self.held).at(&self.path)?;
                    slice *= 2;
                }
                outcome => return outcome,
            }
        }
    }

    /// Takes back what was spent, as far as the file system has room.
    pub fn refill(&mut self) -> Result<()> {
        self.hold_inodes();
        if self.held >= self.wanted {
            return Ok(());
        }
        let backup = directory::available(&self.path)?.saturating_sub(SLICE_BYTES);
        let more = backup.min(self.wanted - self.held);
        if more == 0 {
            return Ok(());
        }
        // Btrfs frees no part of an extent before all of it, so each slice is one of its own.
        let end = self.held + more;
        let taken = (self.held..end).step_by(SLICE_BYTES as usize).try_for_each(|at| {
            let length = SLICE_BYTES.min(end - at);
            match rustix::fs::fallocate(&self.file, FallocateFlags::empty(), at, length) {
                Err(rustix::io::Errno::OPNOTSUPP) => {
                    self.file.write_all_at(&vec![0; length as usize], at).at(&self.path)
                }
                other => other.at(&self.path),
            }
        });
        match taken {
            // What is free does not show a quota. The part that it took would be all that is left.
            Err(Error::Full(_)) => self.file.set_len(self.held).at(&self.path),
            other => other.map(|()| self.held += more),
        }
    }
}
