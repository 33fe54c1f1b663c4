//! Telling a finished file from one that is still being written.
//!
//! The kernel refuses a read lease while any process has the file open or mapped for writing. A writer
//! that opens it anew for each part shows only in its times.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::time::{Duration, Instant};

use corvid_tree::{Stamp, stamp};
use libc::{F_RDLCK, F_SETLEASE, SIGURG, c_int, fcntl};

/// How long a file must have stood still.
#[derive(Clone, Copy)]
pub struct Rest {
    unopened: Duration,
    /// If the kernel does not tell of its writers.
    blind: Duration,
}

impl Rest {
    /// For what is found in a folder.
    pub const FOUND: Self = Self { unopened: PATIENCE, blind: Duration::from_secs(10) };
    /// Whoever names one file knows it to be whole, so only its writers count.
    pub const NAMED: Self = Self { unopened: Duration::ZERO, ..Self::FOUND };
    /// For a file that has had its rest.
    pub const NONE: Self = Self { blind: Duration::ZERO, ..Self::NAMED };
}

/// How long a writer is waited for.
const PATIENCE: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(50);
/// NFS, CIFS and SMB2 refuse a lease that their server has not delegated, with or without a writer.
const REMOTE: [u32; 3] = [0x6969, 0xff53_4d42, 0xfe53_4d42];
/// `libc` lacks it for glibc.
const F_SETSIG: c_int = 10;

/// `None` if the file is another user's or another machine's.
#[allow(unsafe_code)]
fn has_writer(file: &File) -> Option<bool> {
    if REMOTE.contains(&(rustix::fs::fstatfs(file).ok()?.f_type as u32)) {
        return None;
    }
    // SAFETY: both commands take an integer, and the file is open.
    let control = |command, value: c_int| unsafe { fcntl(file.as_raw_fd(), command, value) };
    // A writer that comes before the file is closed raises a signal, and the usual one is fatal.
    if control(F_SETSIG, SIGURG) == 0 && control(F_SETLEASE, F_RDLCK) == 0 {
        return Some(false);
    }
    (io::Error::last_os_error().kind() == io::ErrorKind::WouldBlock).then_some(true)
}

pub fn stamp_of(path: &Path) -> Option<Stamp> {
    path.metadata().ok().map(stamp)
}

/// Whether it is finished, or `None` if that has yet to show. It had this stamp when it was first `watched`.
fn verdict(path: &Path, first: Stamp, watched: Duration, rest: Rest) -> Option<bool> {
    // A file that cannot be opened fails when it is read.
    let file = path.is_file().then(|| File::open(path).ok()).flatten();
    let writer = file.map_or(Some(false), |file| has_writer(&file));
    let still = first.1.and_then(|time| time.elapsed().ok()).unwrap_or_default().max(watched);
    match writer {
        _ if stamp_of(path) != Some(first) => Some(false),
        Some(true) => (watched >= PATIENCE).then_some(false),
        Some(false) => (still >= rest.unopened).then_some(true),
        None => (still >= rest.blind).then_some(true),
    }
}

/// Tells of each file or folder, which had that stamp just now, whether it is finished: nothing has it open
/// for writing, and it has stood still for the `rest`. It waits until that shows.
pub fn are_finished(entries: &[(&Path, Stamp)], rest: Rest) -> Vec<bool> {
    let (began, mut verdicts) = (Instant::now(), vec![None; entries.len()]);
    loop {
        for (open, &(path, first)) in verdicts.iter_mut().zip(entries) {
            *open = open.or_else(|| verdict(path, first, began.elapsed(), rest));
        }
        match verdicts.iter().copied().collect() {
            Some(all) => return all,
            None => std::thread::sleep(PAUSE),
        }
    }
}
