//! Tells whether a run on the disk may have met a full one.
//!
//! What others do to the disk between two checks goes unseen, which is why such a run is unsure. But
//! a task that fills the disk itself would cut its second run alike, so that must be seen.

use std::fs;
use std::io::{self, ErrorKind, Write};
use std::path::Path;

use super::family::Process;

/// With less than this free, a program's writes may have failed. On a small disk it is less.
/// Ext4 takes back up to half as much of a write that fails.
const FULL_BYTES: u64 = 4 << 20;
const LEAST_FULL_BYTES: u64 = 1 << 20;
/// More than the records of a write take, which may count where its data does not.
const PROBE_BYTES: usize = 64 << 10;

/// File systems report inodes and quotas each in their own way, or not at all. So it tries a write.
pub fn is_full(folder: &Path) -> bool {
    let write = || tempfile::tempfile_in(folder)?.write_all(&[1]);
    free_bytes(folder) == 0 || write().is_err_and(|error| is_lack_of_room(&error))
}

pub fn is_lack_of_room(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// What is free before the disk counts as full. Some report no size at all.
fn free_bytes(folder: &Path) -> u64 {
    rustix::fs::statvfs(folder).ok().filter(|disk| disk.f_blocks > 0).map_or(u64::MAX, |disk| {
        let full = (disk.f_blocks * disk.f_frsize / 16).clamp(LEAST_FULL_BYTES, FULL_BYTES);
        (disk.f_bavail * disk.f_frsize).saturating_sub(full)
    })
}

/// The line of `/proc/<pid>/io` that tells what a process has written to the working folder's disk.
#[derive(Clone, Copy)]
pub struct Counter(&'static str);

impl Counter {
    const TO_DISKS: Self = Self("write_bytes: ");
    /// To files, pipes and devices alike.
    const TO_ANYTHING: Self = Self("wchar: ");

    /// Some file systems, such as tmpfs, add nothing to the count for disks.
    pub fn find(folder: &Path) -> Self {
        let Ok(mut file) = tempfile::tempfile_in(folder) else { return Self::TO_ANYTHING };
        let before = Self::TO_DISKS.read(&[]);
        let written = file.write_all(&[1; PROBE_BYTES]);
        let counts = written.is_ok() && Self::TO_DISKS.read(&[]) >= before + PROBE_BYTES as u64;
        if counts { Self::TO_DISKS } else { Self::TO_ANYTHING }
    }

    /// The count of a process includes those of the children it has reaped.
    fn read(self, family: &[Process]) -> u64 {
        let processes = family.iter().map(|process| format!("/proc/{}/io", process.pid));
        let counts = ["/proc/self/io".to_owned()].into_iter().chain(processes);
        let written = |counts: String| {
            counts.lines().find_map(|line| line.strip_prefix(self.0)?.parse::<u64>().ok())
        };
        counts.flat_map(fs::read_to_string).filter_map(written).sum()
    }
}

#[derive(Clone, Copy)]
struct Reading {
    free_bytes: u64,
    written_bytes: u64,
}

pub struct Room<'a> {
    folder: &'a Path,
    counter: Counter,
    /// From before the task started, and from the last check.
    readings: [Reading; 2],
}

impl<'a> Room<'a> {
    /// Call it before the task starts.
    pub fn measure(folder: &'a Path, counter: Counter) -> Self {
        let now = Reading { free_bytes: free_bytes(folder), written_bytes: counter.read(&[]) };
        Self { folder, counter, readings: [now; 2] }
    }

    /// A task can fill the disk and delete its files between two checks. It has not, if all that it
    /// may keep had room at the last, or all that it wrote since. The same is asked of its start, since
    /// a check in the middle of a write finds the room gone before the bytes are counted.
    pub fn check(&mut self, family: &[Process], limit_bytes: u64) -> io::Result<()> {
        let written_bytes = self.counter.read(family).max(self.readings[1].written_bytes);
        let may_have_filled = self
            .readings
            .iter()
            .all(|then| limit_bytes.min(written_bytes - then.written_bytes) >= then.free_bytes);
        self.readings[1] = Reading { free_bytes: free_bytes(self.folder), written_bytes };
        let cause = if is_full(self.folder) {
            "the disk is full"
        } else if may_have_filled {
            "the disk may have been full for a moment"
        } else {
            return Ok(());
        };
        Err(io::Error::new(ErrorKind::StorageFull, cause))
    }
}
