//! Telling a finished file from one that is still being written.
//!
//! The kernel refuses a read lease while any process has the file open or mapped for writing. A writer
//! that opens it anew for each part shows only in its times. Neither a lease nor a time says anything of
//! a file that another machine may write, so that one is watched.

use std::fs::{File, Metadata};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use corvid_tree::{Stamp, stamp};
use libc::{F_RDLCK, F_SETLEASE, SIGURG, c_int, fcntl};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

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
/// The file systems that only this kernel writes to. The Python client has the same list.
const LOCAL: [u32; 19] = [
    0xef53,      // ext2, ext3, ext4
    0x5846_5342, // xfs
    0x9123_683e, // btrfs
    0xf2f5_2010, // f2fs
    0x2fc1_2fc1, // zfs
    0xca45_1a4e, // bcachefs
    0x2405_1905, // ubifs
    0x72b6,      // jffs2
    0x4d44,      // vfat, msdos
    0x2011_bab0, // exfat
    0x7366_746e, // ntfs3
    0x0102_1994, // tmpfs
    0x8584_58f6, // ramfs
    0x794c_7630, // overlay
    0x7371_7368, // squashfs
    0xe0f5_e1e2, // erofs
    0x9660,      // iso9660
    0x9fa0,      // proc
    0x6265_6572, // sysfs
];
/// The most by which a time in whole seconds has been rounded down, as on FAT.
const TICK: Duration = Duration::from_secs(2);
/// `libc` lacks it for glibc.
const F_SETSIG: c_int = 10;

/// `None` if the file is another user's, or may be another machine's.
#[allow(unsafe_code)]
fn has_writer(file: &File, system: u32) -> Option<bool> {
    if REMOTE.contains(&system) {
        return None;
    }
    // SAFETY: both commands take an integer, and the file is open.
    let control = |command, value: c_int| unsafe { fcntl(file.as_raw_fd(), command, value) };
    // A writer that comes before the file is closed raises a signal, and the usual one is fatal.
    if control(F_SETSIG, SIGURG) == 0 && control(F_SETLEASE, F_RDLCK) == 0 {
        return LOCAL.contains(&system).then_some(false);
    }
    (io::Error::last_os_error().kind() == io::ErrorKind::WouldBlock).then_some(true)
}

pub fn stamp_of(path: &Path) -> Option<Stamp> {
    path.metadata().ok().map(stamp)
}

/// When it was last written, and last changed in any way. No writer can set the second back.
type Times = [Duration; 2];

fn times_of(file: &Metadata) -> Times {
    [(file.mtime(), file.mtime_nsec()), (file.ctime(), file.ctime_nsec())]
        .map(|(seconds, nanos)| Duration::new(seconds.max(0) as u64, nanos as u32))
}

/// The least time for which a file has stood still. `now` is by the clock that gave the times, if that is ours.
fn stillness(times: Times, now: Option<Duration>, watched: Duration) -> Duration {
    let latest = times[0].max(times[1]);
    let tick = if latest.subsec_nanos() == 0 { TICK } else { Duration::ZERO };
    now.unwrap_or_default().saturating_sub(latest).max(watched).saturating_sub(tick)
}

/// Whether it is finished, or `None` if that has yet to show. It was so when it was first `watched`.
fn verdict(path: &Path, first: (Stamp, Times), watched: Duration, rest: Rest) -> Option<bool> {
    let system = rustix::fs::statfs(path).map_or(0, |it| it.f_type as u32);
    // A file that cannot be opened fails when it is read.
    let file = path.is_file().then(|| File::open(path).ok()).flatten();
    let writer = file.map_or(Some(false), |file| has_writer(&file, system));
    let now = SystemTime::UNIX_EPOCH.elapsed().ok().filter(|_| LOCAL.contains(&system));
    let still = stillness(first.1, now, watched);
    if writer.is_none() && still >= rest.blind {
        // The kernel may keep a share's sizes and times for longer than the watch lasts.
        _ = statx(CWD, path, AtFlags::STATX_FORCE_SYNC, StatxFlags::BASIC_STATS);
    }
    let found = path.metadata().ok().map(|it| (stamp(it.clone()), times_of(&it)));
    match writer {
        _ if found != Some(first) => Some(false),
        Some(true) => (watched >= PATIENCE).then_some(false),
        Some(false) => (still >= rest.unopened).then_some(true),
        None => (still >= rest.blind).then_some(true),
    }
}

/// Tells of each file or folder, which had that stamp just now, whether it is finished: nothing has it open
/// for writing, and it has stood still for the `rest`. It waits until that shows.
pub fn are_finished(entries: &[(&Path, Stamp)], rest: Rest) -> Vec<bool> {
    let times = entries.iter().map(|(path, _)| path.metadata().map(|it| times_of(&it)));
    let times = Vec::from_iter(times.map(Result::unwrap_or_default));
    let (began, mut verdicts) = (Instant::now(), vec![None; entries.len()]);
    loop {
        for ((open, &(path, stamp)), &times) in verdicts.iter_mut().zip(entries).zip(&times) {
            *open = open.or_else(|| verdict(path, (stamp, times), began.elapsed(), rest));
        }
        match verdicts.iter().copied().collect() {
            Some(all) => return all,
            None => std::thread::sleep(PAUSE),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_file_seems_to_have_stood_still_for_longer_than_it_has() {
        let ms = Duration::from_millis;
        for (tick, written) in [1, 10, 1000, 2000].into_iter().flat_map(|tick| {
            (100_000..104_000).step_by(37).map(move |written: u64| (tick, written))
        }) {
            let rounded = ms(written / tick * tick);
            // The first is set back by a copier, and the second is FAT's time of creation.
            for times in [[ms(5), rounded], [rounded, ms(5)], [rounded; 2]] {
                for since in [0, 500, 1999, 60_000] {
                    let still = stillness(times, Some(ms(written + since)), Duration::ZERO);
                    assert!(still <= ms(since + 10) && still + TICK >= ms(since), "{times:?}");
                }
            }
        }
    }

    #[test]
    fn a_lease_clears_a_file_only_on_a_local_file_system() {
        let (fuse, nine_p, nfs) = (0x6573_5546, 0x0102_1997, REMOTE[0]);
        let open = tempfile::NamedTempFile::new().unwrap();
        let ask = |path: &Path| {
            [LOCAL[0], fuse, nine_p, nfs].map(|it| has_writer(&File::open(path).unwrap(), it))
        };
        assert_eq!(ask(open.path()), [Some(true), Some(true), Some(true), None]);
        assert_eq!(ask(&open.into_temp_path())[1..].iter().find(|&&it| it == Some(false)), None);
    }
}
