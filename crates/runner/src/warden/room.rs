//! Tells whether a run may have met a full disk. A program need not notice a failed write, so no
//! such run counts.

use std::fs;
use std::io::{self, ErrorKind};

use super::family::Process;

/// With less than this free, a program's writes may have failed. On a small disk it is less.
/// Ext4 takes back up to half as much of a write that fails.
const FULL_BYTES: u64 = 4 << 20;
const LEAST_FULL_BYTES: u64 = 1 << 20;

pub fn disk_is_full() -> bool {
    free_bytes() == 0
}

/// What is free before the disk counts as full.
fn free_bytes() -> u64 {
    rustix::fs::statvfs("/proc/self/cwd").map_or(u64::MAX, |disk| {
        let full = (disk.f_blocks * disk.f_frsize / 16).clamp(LEAST_FULL_BYTES, FULL_BYTES);
        (disk.f_bavail * disk.f_frsize).saturating_sub(full)
    })
}

/// What the last check found.
pub struct Room {
    free_bytes: u64,
    written_bytes: u64,
}

impl Room {
    /// Call it before the task starts.
    pub fn measure() -> Self {
        Self { free_bytes: free_bytes(), written_bytes: written_bytes(&[]) }
    }

    /// A task can fill the disk and delete its files between two checks. So it must also have
    /// written less since the last than was free then, unless all that it may keep had room.
    pub fn check(&mut self, family: &[Process], limit_bytes: u64) -> io::Result<()> {
        let written_bytes = written_bytes(family).max(self.written_bytes);
        let taken_bytes = limit_bytes.min(written_bytes - self.written_bytes);
        let least_bytes = self.free_bytes.saturating_sub(taken_bytes);
        *self = Self { free_bytes: free_bytes(), written_bytes };
        let cause = if self.free_bytes == 0 {
            "the disk is full"
        } else if least_bytes == 0 {
            "the disk may have been full for a moment"
        } else {
            return Ok(());
        };
        Err(io::Error::new(ErrorKind::StorageFull, cause))
    }
}

/// To files and pipes alike. The count of a process includes those of the children it has reaped.
fn written_bytes(family: &[Process]) -> u64 {
    let processes = family.iter().map(|process| format!("/proc/{}/io", process.pid));
    let counts = ["/proc/self/io".to_owned()].into_iter().chain(processes);
    let written = |counts: String| {
        counts.lines().find_map(|line| line.strip_prefix("wchar: ")?.parse::<u64>().ok())
    };
    counts.flat_map(fs::read_to_string).filter_map(written).sum()
}
