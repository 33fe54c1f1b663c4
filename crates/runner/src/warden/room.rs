//! Tells whether a run on the disk may have met a full one.
//!
//! What others do to the disk between two checks goes unseen, which is why such a run is unsure. But
//! a task that fills the disk itself would cut its second run alike, so that must be seen.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::family::{Process, Stat};
use super::folder::ENTRY_BYTES;
use super::sys;

/// With less than this free, a program's writes may have failed. On a small disk it is less.
/// Ext4 takes back up to half as much of a write that fails.
const FULL_BYTES: u64 = 4 << 20;
const LEAST_FULL_BYTES: u64 = 1 << 20;
/// More than the records of a write take, which may count where its data does not.
const PROBE_BYTES: usize = 64 << 10;
/// More files than the kernel makes on a disk in a hundredth of a second.
const FILES_A_TICK: u64 = 2_000;
const QUOTA_BLOCK_BYTES: u64 = 1 << 10;

/// File systems report inodes and quotas each in their own way, or not at all. So it tries a write.
pub fn is_full(folder: &Path) -> bool {
    let write = || tempfile::tempfile_in(folder)?.write_all(&[1]);
    free(folder).bytes == 0 || write().is_err_and(|error| is_lack_of_room(&error))
}

pub fn is_lack_of_room(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// An amount of each thing that a disk can run out of.
#[derive(Clone, Copy, Default)]
struct Amount {
    bytes: u64,
    files: u64,
}

/// What is free before the disk counts as full, for this user.
fn free(folder: &Path) -> Amount {
    let mut free = Amount { bytes: u64::MAX, files: u64::MAX };
    if let Ok(disk) = rustix::fs::statvfs(folder) {
        // Some report no size at all, or never a free inode. A real lack of those fails a trial write.
        if disk.f_blocks > 0 {
            free.bytes = before_full(disk.f_bavail * disk.f_frsize, disk.f_blocks * disk.f_frsize);
        }
        if disk.f_favail > 0 {
            free.files = disk.f_favail;
        }
    }
    // Those figures take in only the quotas of projects.
    if let Ok(folder) = File::open(folder) {
        for quota in sys::quotas(folder.as_fd()) {
            if let Some(blocks) = lower_limit(quota.dqb_bsoftlimit, quota.dqb_bhardlimit) {
                let size = blocks.saturating_mul(QUOTA_BLOCK_BYTES);
                let left = before_full(size.saturating_sub(quota.dqb_curspace), size);
                free.bytes = free.bytes.min(left);
            }
            if let Some(files) = lower_limit(quota.dqb_isoftlimit, quota.dqb_ihardlimit) {
                free.files = free.files.min(files.saturating_sub(quota.dqb_curinodes));
            }
        }
    }
    free
}

fn before_full(free_bytes: u64, size_bytes: u64) -> u64 {
    free_bytes.saturating_sub((size_bytes / 16).clamp(LEAST_FULL_BYTES, FULL_BYTES))
}

/// 0 stands for none. A soft limit turns hard whenever its time of grace ends.
fn lower_limit(soft: u64, hard: u64) -> Option<u64> {
    [soft, hard].into_iter().filter(|&limit| limit > 0).min()
}

/// The line of `/proc/<pid>/io` that tells what a process has written to the working folder's disk.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Counter {
    ToDisks,
    /// To files, pipes and devices alike.
    ToAnything,
}

impl Counter {
    fn key(self) -> &'static str {
        match self {
            Self::ToDisks => "write_bytes: ",
            Self::ToAnything => "wchar: ",
        }
    }

    /// Some file systems, such as tmpfs, add nothing to the count for disks.
    pub fn find(folder: &Path) -> Self {
        let Ok(mut file) = tempfile::tempfile_in(folder) else { return Self::ToAnything };
        let before = Self::ToDisks.read(&[]).bytes;
        let written = file.write_all(&[1; PROBE_BYTES]);
        let counts =
            written.is_ok() && Self::ToDisks.read(&[]).bytes >= before + PROBE_BYTES as u64;
        if counts { Self::ToDisks } else { Self::ToAnything }
    }

    /// The count of a process includes those of the children it has reaped. Nothing counts new files,
    /// but each that is not empty takes a call that writes.
    fn read(self, family: &[Process]) -> Amount {
        let processes = family.iter().map(|process| format!("/proc/{}/io", process.pid));
        let files = ["/proc/self/io".to_owned()].into_iter().chain(processes);
        let mut written = Amount::default();
        for counts in files.flat_map(fs::read_to_string) {
            let count = |key| counts.lines().find_map(|it| it.strip_prefix(key)?.parse().ok());
            written.bytes += count(self.key()).unwrap_or(0);
            written.files += count("syscw: ").unwrap_or(0);
        }
        written
    }
}

fn kernel_ticks(family: &[Process]) -> u64 {
    let processes = family.iter().map(|it| it.pid).chain([rustix::process::getpid()]);
    processes.filter_map(Stat::of).map(|it| it.kernel_ticks).sum()
}

#[derive(Clone, Copy)]
struct Reading {
    free: Amount,
    written: Amount,
    kernel_ticks: u64,
}

pub struct Room {
    folder: PathBuf,
    counter: Counter,
    /// From before the task started, and from the last check.
    readings: [Reading; 2],
}

impl Room {
    /// Call it before the task starts.
    pub fn measure(folder: &Path, counter: Counter) -> Self {
        let now = Reading {
            free: free(folder),
            written: counter.read(&[]),
            kernel_ticks: kernel_ticks(&[]),
        };
        Self { folder: folder.to_owned(), counter, readings: [now; 2] }
    }

    pub fn holds(&self, bytes: u64) -> bool {
        bytes <= free(&self.folder).bytes
    }

    /// A task can fill the disk and delete its files between two checks. It has not, if all that it
    /// may keep had room at the last, or all that it wrote since. The same is asked of its start, since
    /// a check in the middle of a write finds the room gone before the bytes are counted.
    pub fn check(&mut self, family: &[Process], limit_bytes: u64) -> io::Result<()> {
        let (read, last) = (self.counter.read(family), self.readings[1].written);
        let written =
            Amount { bytes: read.bytes.max(last.bytes), files: read.files.max(last.files) };
        let most = Amount { bytes: limit_bytes, files: limit_bytes / ENTRY_BYTES };
        let kernel_ticks = kernel_ticks(family).max(self.readings[1].kernel_ticks);
        let used_since = |then: &Reading| {
            // Empty files show only in the time that they take, which is rounded down.
            let empty_files = (kernel_ticks - then.kernel_ticks + 1) * FILES_A_TICK;
            let files = empty_files.max(written.files - then.written.files);
            Amount { bytes: written.bytes - then.written.bytes, files }
        };
        let may_have_used_up = |part: fn(Amount) -> u64| {
            let used = |then| part(most).min(part(used_since(then)));
            self.readings.iter().all(|then| used(then) >= part(then.free))
        };
        let may_have_filled = may_have_used_up(|it| it.bytes) || may_have_used_up(|it| it.files);
        self.readings[1] = Reading { free: free(&self.folder), written, kernel_ticks };
        let cause = if is_full(&self.folder) {
            "the disk is full"
        } else if may_have_filled {
            "the disk may have been full for a moment"
        } else {
            return Ok(());
        };
        Err(io::Error::new(ErrorKind::StorageFull, cause))
    }
}
