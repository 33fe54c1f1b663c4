//! Syncing the heap's files, from any thread, and knowing which writes a sync has covered.

use std::fs::File;
use std::io::{self, IoSlice};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::Mutex;
use rustix::fs::OFlags;
use rustix::io::{ReadWriteFlags, pwritev2};

use crate::error::{At, Error, Result};
use crate::heap::{BLOCK_BYTES, Folder};

/// A file being written. It stays open from its first write to its last fsync, because only such
/// a descriptor is sure to be told of a failed write-back.
pub struct OpenFile {
    pub number: u64,
    dir: Folder,
    path: PathBuf,
    file: File,
    is_shared: bool,
    /// Its directory entry is not yet known to be durable.
    new: AtomicBool,
    /// All of it has been freed, so the heap may have deleted it.
    pub is_freed: AtomicBool,
    /// How many writes have ended, and how many of them a sync has covered.
    writes: AtomicU64,
    synced: AtomicU64,
    /// Linux tells only one fsync of a failure, so they take turns, and this tells the later ones.
    has_failed: Mutex<bool>,
}

impl OpenFile {
    /// Fills the last block with zeros. What is later written into it leaves the file's length alone, so its
    /// sync needs no commit of the file system's journal. Only an append is sure to miss what others write.
    fn pad(&self) -> io::Result<usize> {
        let len = self.file.metadata()?.len();
        let zeros =
            &[0; BLOCK_BYTES as usize][..(len.next_multiple_of(BLOCK_BYTES) - len) as usize];
        Ok(pwritev2(&self.file, &[IoSlice::new(zeros)], 0, ReadWriteFlags::APPEND)?)
    }

    /// Writes and syncs go on succeeding in a file that has been deleted, moved or replaced.
    fn require_name(&self) -> io::Result<()> {
        let (named, open) = (self.dir.inode(self.number), self.file.metadata()?);
        if self.is_freed.load(SeqCst) || named? == open.ino() {
            Ok(())
        } else {
            Err(io::Error::other("the file was replaced while it was being written"))
        }
    }
}

/// Bytes that are written, and may not be durable yet.
#[derive(Clone)]
pub struct Written {
    pub(crate) file: Arc<OpenFile>,
    /// The count of the file's writes that includes them.
    writes: u64,
}

impl Written {
    pub(crate) fn create(dir: &Folder, number: u64, is_shared: bool) -> Result<Self> {
        let (dir, path) = (dir.clone(), dir.path_of(number));
        let file = dir.open(number, OFlags::RDWR | OFlags::CREATE | OFlags::EXCL).at(&path)?;
        let (new, (is_freed, writes, synced, has_failed)) = (true.into(), Default::default());
        let file = OpenFile {
            number,
            dir,
            path,
            file,
            is_shared,
            new,
            is_freed,
            writes,
            synced,
            has_failed,
        };
        Ok(Self { file: Arc::new(file), writes: 0 })
    }

    pub(crate) fn write(&mut self, bytes: &[u8], offset: u64) -> Result<()> {
        self.file.file.write_all_at(bytes, offset).at(&self.file.path)?;
        self.writes = self.file.writes.fetch_add(1, SeqCst) + 1;
        Ok(())
    }

    /// Takes in other bytes of the same file.
    pub(crate) fn join(&mut self, other: &Self) {
        self.writes = self.writes.max(other.writes);
    }

    pub fn is_durable(&self) -> bool {
        self.is_synced() && !self.file.new.load(SeqCst)
    }

    /// Whether they lie in the file that small items share, so that one sync serves many.
    pub fn is_small(&self) -> bool {
        self.file.is_shared
    }

    fn is_synced(&self) -> bool {
        self.file.synced.load(SeqCst) >= self.writes
    }

    /// Syncs the bytes, but not their file's name.
    pub(crate) fn sync_bytes(&self) -> Result<()> {
        let OpenFile { file, path, writes, synced, has_failed, .. } = &*self.file;
        let mut has_failed = has_failed.lock();
        if self.is_synced() {
            return Ok(());
        } else if *has_failed {
            return Err(Error::Poisoned);
        }
        let covered = writes.load(SeqCst);
        if self.is_small() {
            // Without it, the next sync only costs more.
            _ = self.file.pad();
        }
        let outcome = file.sync_data().and_then(|()| self.file.require_name());
        outcome.at(path).inspect_err(|_| *has_failed = true)?;
        synced.store(covered, SeqCst);
        Ok(())
    }
}

/// Makes all these bytes durable, and the names of their files in `dir` too.
pub fn sync<'a>(dir: &Folder, all: impl IntoIterator<Item = &'a Written>) -> Result<()> {
    let mut new = Vec::new();
    for written in all.into_iter().filter(|written| !written.is_durable()) {
        written.sync_bytes()?;
        new.extend(Some(&written.file.new).filter(|new| new.load(SeqCst)));
    }
    if !new.is_empty() {
        dir.sync()?;
        for new in new {
            new.store(false, SeqCst);
        }
    }
    Ok(())
}
