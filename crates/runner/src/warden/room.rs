//! Tells whether a run on the disk has it full now. That proves nothing of earlier moments, which is
//! why such a run is unsure.

use std::io::{self, ErrorKind, Write};
use std::path::Path;

/// With less than this free, a program's writes may have failed. On a small disk it is less.
/// Ext4 takes back up to half as much of a write that fails.
const FULL_BYTES: u64 = 4 << 20;
const LEAST_FULL_BYTES: u64 = 1 << 20;

/// File systems report inodes and quotas each in their own way, or not at all. So it tries a write.
pub fn is_full(folder: &Path) -> bool {
    let is_short = rustix::fs::statvfs(folder).is_ok_and(|disk| {
        let full = (disk.f_blocks * disk.f_frsize / 16).clamp(LEAST_FULL_BYTES, FULL_BYTES);
        disk.f_blocks > 0 && disk.f_bavail * disk.f_frsize <= full
    });
    let write = || tempfile::tempfile_in(folder)?.write_all(&[1]);
    is_short || write().is_err_and(|error| is_lack_of_room(&error))
}

pub fn is_lack_of_room(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}
