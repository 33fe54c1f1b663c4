//! Tells whether a run may have met a full disk. A program need not notice a failed write, so no
//! such run counts.

use std::fs;
use std::io::{self, ErrorKind, Write};

use super::family::Process;

/// With less than this free, a program's writes may have failed. On a small disk it is less.
/// Ext4 takes back up to half as much of a write that fails.
const FULL_BYTES: u64 = 4 << 20;
const LEAST_FULL_BYTES: u64 = 1 << 20;
/// More than the records of a write take, which may count where its data does not.
const PROBE_BYTES: usize = 64 << 10;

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

/// The line of `/proc/<pid>/io` that tells what a process has written to the working folder's disk.
#[derive(Clone, Copy)]
pub struct Counter(&'static str);

impl Counter {
    const TO_DISKS: Self = Self("write_bytes: ");
    /// To files, pipes and devices alike.
    const TO_ANYTHING: Self = Self("wchar: ");

    /// Some file systems, such as tmpfs, add nothing to the count for disks.
    pub fn find() -> Self {
        let Ok(mut file) = tempfile::tempfile_in(".") else { return Self::TO_ANYTHING };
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

/// What the last check found.
pub struct Room {
    counter: Counter,
    free_bytes: u64,
    written_bytes: u64,
}

impl Room {
    /// Call it before the task starts.
    pub fn measure(counter: Counter) -> Self {
        Self { counter, free_bytes: free_bytes(), written_bytes: counter.read(&[]) }
    }

    /// A task can fill the disk and delete its files between two checks. So it must also have
    /// written less since the last than was free then, unless all that it may keep had room.
    pub fn check(&mut self, family: &[Process], limit_bytes: u64) -> io::Result<()> {
        let written_bytes = self.counter.read(family).max(self.written_bytes);
        let taken_bytes = limit_bytes.min(written_bytes - self.written_bytes);
        let least_bytes = self.free_bytes.saturating_sub(taken_bytes);
        (self.free_bytes, self.written_bytes) = (free_bytes(), written_bytes);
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
