//! How the C library makes a named semaphore. A run that needs no more of `/dev/shm` has only those calls held up.

use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use libc::{O_ACCMODE, O_CREAT, O_EXCL, O_NOFOLLOW, O_RDWR, O_TRUNC};

/// The flags with which it makes one and opens one, each as a mask and a value.
pub const OPENINGS: [(i32, i32); 2] = [
    (O_ACCMODE | O_TRUNC | O_CREAT | O_EXCL, O_RDWR | O_CREAT | O_EXCL),
    (O_ACCMODE | O_TRUNC | O_CREAT | O_NOFOLLOW, O_RDWR | O_NOFOLLOW),
];
/// The calls by which it names one and removes it.
#[cfg(target_arch = "x86_64")]
pub const NAMING_CALLS: [i64; 2] = [libc::SYS_link, libc::SYS_unlink];
#[cfg(not(target_arch = "x86_64"))]
pub const NAMING_CALLS: [i64; 2] = [libc::SYS_linkat, libc::SYS_unlinkat];

pub fn is_semaphore(path: &Path) -> bool {
    path.file_name().is_some_and(|it| it.as_bytes().starts_with(b"sem."))
        && path.parent().and_then(|it| it.canonicalize().ok()) == fs::canonicalize("/dev/shm").ok()
}
