//! What the kernel tells of this process's mounts.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::io::Interest;

const LIST: &str = "/proc/self/mountinfo";

/// Has an urgent event once a mount has come or gone. Each event is told only once.
pub struct Mounts(File);

impl Mounts {
    pub fn watch() -> io::Result<Self> {
        File::open(LIST).map(Self)
    }

    pub fn have_changed(&self) -> bool {
        poll(&mut [PollFd::new(self, PollFlags::PRI)], Some(&Timespec::default())) != Ok(0)
    }

    pub async fn on_each_change(self, act: impl Fn()) -> io::Result<()> {
        let events = crate::warden::urgent_events(self.0)?;
        loop {
            events.ready(Interest::PRIORITY).await?.clear_ready();
            act();
        }
    }
}

impl AsFd for Mounts {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

pub fn points() -> io::Result<BTreeSet<PathBuf>> {
    let point = |line: &[u8]| line.split(|&it| it == b' ').nth(4).map(unescape);
    Ok(fs::read(LIST)?.split(|&it| it == b'\n').filter_map(point).collect())
}

/// The paths besides these by which mounts show them, a part of them, or the place where they lie.
pub fn other_ways_to(paths: &[PathBuf]) -> io::Result<BTreeSet<PathBuf>> {
    let list = fs::read(LIST)?;
    let mounts = Vec::from_iter(list.split(|&it| it == b'\n').filter_map(|line| {
        let mut fields = line.split(|&it| it == b' ').skip(2);
        Some((fields.next()?, unescape(fields.next()?), unescape(fields.next()?)))
    }));
    // What `to` shows of a path, if that lies in `from` or holds it.
    let carry = |path: &Path, from: &Path, to: &Path| match path.strip_prefix(from) {
        Ok(inner) => Some(PathBuf::from_iter(to.iter().chain(inner))),
        Err(_) => from.starts_with(path).then(|| to.to_owned()),
    };
    let (paths, mut ways) =
        (Vec::from_iter(paths.iter().flat_map(fs::canonicalize)), BTreeSet::new());
    for path in &paths {
        for (disk, root, point) in &mounts {
            let Some(on_disk) = carry(path, point, root) else { continue };
            let of_disk = mounts.iter().filter(|it| it.0 == *disk);
            ways.extend(of_disk.filter_map(|(_, root, point)| carry(&on_disk, root, point)));
        }
    }
    ways.retain(|way| !paths.iter().any(|it| way.starts_with(it)));
    Ok(ways)
}

/// The places of the writable mounts that follow those of another namespace, but for those that this
/// one has covered.
pub fn writable_from_outside() -> io::Result<BTreeSet<PathBuf>> {
    let (mut theirs, mut ours) = (BTreeSet::new(), BTreeSet::new());
    for line in fs::read(LIST)?.split(|&it| it == b'\n') {
        let mut fields = line.split(|&it| it == b' ').skip(4).take_while(|it| *it != b"-");
        if let (Some(point), Some([b'r', b'w', ..])) = (fields.next(), fields.next()) {
            let follows = fields.any(|it| it.starts_with(b"master:"));
            (if follows { &mut theirs } else { &mut ours }).insert(unescape(point));
        }
    }
    Ok(&theirs - &ours)
}

/// Each backslash is followed by a byte in three octal digits.
pub fn unescape(field: &[u8]) -> PathBuf {
    let mut parts = field.split(|&it| it == b'\\');
    let mut path = parts.next().unwrap_or_default().to_vec();
    for (digits, rest) in parts.filter_map(|it| it.split_at_checked(3)) {
        path.push(digits.iter().fold(0, |byte, digit| byte << 3 | digit & 7));
        path.extend(rest);
    }
    OsString::from_vec(path).into()
}

#[test]
fn a_mount_point_may_hold_spaces_and_backslashes() {
    assert_eq!(unescape(br"/media/a\040b\134040"), PathBuf::from(r"/media/a b\040"));
}
