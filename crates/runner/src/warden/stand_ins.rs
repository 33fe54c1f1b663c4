//! Folders of a run's own that stand in for `/tmp` and `/dev/shm`, where no mount can put them there.
//!
//! Every call that takes a path is held up. If the path leads into such a folder, the warden makes the
//! call itself, on the stand-in. A call that it cannot make for another process ends the run.

use std::ffi::{CString, OsString};
use std::fs::{self, File};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rustix::fs::{Access, AtFlags, CWD, Mode, OFlags};
use rustix::io::Errno;
use rustix::thread::{CapabilitySet, CapabilitySets, capabilities, set_capabilities};

use super::lookups::MAX_LINKS;
use super::openings::read_path;
use super::places::{Places, lack_of};
use super::sys;

/// They lie beside the inputs, where what a run adds is counted and thrown away.
const FOLDER: &str = "../data/.shared";

const NARROW: &str = "the program needs a /tmp or /dev/shm, and this node can give none to its 32-bit \
    step; have it use $TMPDIR, or let the node make namespaces";

/// Which arguments are the folder at which a path starts, and the path.
type Named = (Option<u8>, u8);
const FIRST: &[Named] = &[(None, 0)];
const AT: &[Named] = &[(Some(0), 1)];
const TWO_AT: &[Named] = &[(Some(0), 1), (Some(2), 3)];

#[derive(Clone, Copy)]
enum Way {
    /// With the arguments that are the flags and the mode.
    Open(Option<u8>, u8),
    /// Its only other arguments are numbers.
    Make,
    /// Or this one, at which it leaves so many bytes.
    Fill(u8, usize),
    /// It asks for the rights in this argument.
    Ask(u8),
    /// The process can enter the real folder, and no stand-in.
    Enter,
    Never,
}

const STATUS: usize = size_of::<libc::stat>();
const FCHMODAT2: i64 = 452;

const CALLS: &[(i64, &[Named], Way)] = &[
    (libc::SYS_openat, AT, Way::Open(Some(2), 3)),
    (libc::SYS_mkdirat, AT, Way::Make),
    (libc::SYS_unlinkat, AT, Way::Make),
    (libc::SYS_renameat2, TWO_AT, Way::Make),
    (libc::SYS_linkat, TWO_AT, Way::Make),
    (libc::SYS_faccessat, AT, Way::Ask(2)),
    (libc::SYS_faccessat2, AT, Way::Ask(2)),
    (libc::SYS_fchmodat, AT, Way::Make),
    (libc::SYS_truncate, FIRST, Way::Make),
    (libc::SYS_newfstatat, AT, Way::Fill(2, STATUS)),
    (libc::SYS_statx, AT, Way::Fill(4, size_of::<rustix::fs::Statx>())),
    (libc::SYS_statfs, FIRST, Way::Fill(1, size_of::<libc::statfs>())),
    // No path that is served is a link.
    (libc::SYS_readlinkat, AT, Way::Fill(2, 0)),
    (libc::SYS_chdir, FIRST, Way::Enter),
    (libc::SYS_execve, FIRST, Way::Never),
    (libc::SYS_execveat, AT, Way::Never),
    (libc::SYS_openat2, AT, Way::Never),
    (libc::SYS_mknodat, AT, Way::Never),
    (libc::SYS_symlinkat, &[(Some(1), 2)], Way::Never),
    (libc::SYS_bind, &[(None, 1)], Way::Never),
    (libc::SYS_inotify_add_watch, &[(None, 1)], Way::Never),
    (libc::SYS_name_to_handle_at, AT, Way::Never),
    (libc::SYS_utimensat, AT, Way::Never),
    (libc::SYS_fchownat, AT, Way::Never),
    (FCHMODAT2, AT, Way::Never),
    (libc::SYS_getxattr, FIRST, Way::Never),
    (libc::SYS_lgetxattr, FIRST, Way::Never),
    (libc::SYS_setxattr, FIRST, Way::Never),
    (libc::SYS_lsetxattr, FIRST, Way::Never),
    (libc::SYS_listxattr, FIRST, Way::Never),
    (libc::SYS_llistxattr, FIRST, Way::Never),
    (libc::SYS_removexattr, FIRST, Way::Never),
    (libc::SYS_lremovexattr, FIRST, Way::Never),
];
#[cfg(not(target_arch = "x86_64"))]
const OLD_CALLS: &[(i64, &[Named], Way)] = &[(38, TWO_AT, Way::Make)]; // renameat
#[cfg(target_arch = "x86_64")]
const OLD_CALLS: &[(i64, &[Named], Way)] = &[
    (libc::SYS_open, FIRST, Way::Open(Some(1), 2)),
    (libc::SYS_creat, FIRST, Way::Open(None, 1)),
    (libc::SYS_mkdir, FIRST, Way::Make),
    (libc::SYS_rmdir, FIRST, Way::Make),
    (libc::SYS_unlink, FIRST, Way::Make),
    (libc::SYS_renameat, TWO_AT, Way::Make),
    (libc::SYS_rename, &[(None, 0), (None, 1)], Way::Make),
    (libc::SYS_link, &[(None, 0), (None, 1)], Way::Make),
    (libc::SYS_access, FIRST, Way::Ask(1)),
    (libc::SYS_chmod, FIRST, Way::Make),
    (libc::SYS_stat, FIRST, Way::Fill(1, STATUS)),
    (libc::SYS_lstat, FIRST, Way::Fill(1, STATUS)),
    (libc::SYS_readlink, FIRST, Way::Fill(1, 0)),
    (libc::SYS_mknod, FIRST, Way::Never),
    (libc::SYS_symlink, &[(None, 1)], Way::Never),
    (libc::SYS_utime, FIRST, Way::Never),
    (libc::SYS_utimes, FIRST, Way::Never),
    (libc::SYS_futimesat, AT, Way::Never),
    (libc::SYS_chown, FIRST, Way::Never),
    (libc::SYS_lchown, FIRST, Way::Never),
];
/// In the kernel's name for a processor.
const HAS_64_BITS: u32 = 1 << 31;

/// An opening gives a file, with the flags of its descriptor.
type Returned = Result<Option<(OwnedFd, i32)>, Errno>;

pub fn calls() -> impl Iterator<Item = i64> {
    CALLS.iter().chain(OLD_CALLS).map(|it| it.0)
}

/// What the call returns, if it is about a closed folder. An outer error ends the run.
pub fn serve(
    call: &libc::seccomp_notif,
    process: &Path,
    places: &Places,
) -> io::Result<Option<Returned>> {
    if call.data.arch & HAS_64_BITS == 0 {
        return Err(io::Error::other(NARROW));
    }
    let number = i64::from(call.data.nr);
    let Some(&(_, names, way)) = CALLS.iter().chain(OLD_CALLS).find(|it| it.0 == number) else {
        return Ok(None);
    };
    let argument = |at: u8| call.data.args[usize::from(at)];
    let mut found = Vec::new();
    for &(start, at) in names {
        let start = match start.map(|at| argument(at) as i32) {
            None | Some(libc::AT_FDCWD) => process.join("cwd"),
            Some(folder) => process.join(format!("fd/{folder}")),
        };
        let path = read_path(process, number, argument(at)).unwrap_or_default();
        found.extend(locate(process, &start, &path, places)?.map(|it| (at, it)));
    }
    let Some((_, (closed, inner))) = found.first() else { return Ok(None) };
    if found.len() < names.len() || found.iter().any(|it| it.1.0 != *closed) {
        return Ok(Some(Err(Errno::XDEV)));
    }
    let is_top = inner.as_os_str().is_empty();
    let mut paths = Vec::new();
    for (at, (_, inner)) in &found {
        paths.push((*at, stand_in(closed, inner)?));
    }
    let mask = rustix::process::umask(mask_of(process));
    let served = match way {
        Way::Enter if is_top => Ok(None),
        Way::Enter | Way::Never => Err(lack_of(closed)),
        Way::Open(flags, mode) => {
            let creates = libc::O_WRONLY | libc::O_CREAT | libc::O_TRUNC;
            let flags = flags.map_or(creates, |at| argument(at) as i32);
            // The stand-in lacks the entries that lead to the run's other files.
            if is_top && flags & libc::O_TMPFILE != libc::O_TMPFILE && places.needs_part_of(closed)
            {
                Err(lack_of(closed))
            } else {
                // The kernel hands over no descriptor that is only a path.
                let asked =
                    OFlags::from_bits_retain((flags & !libc::O_PATH | libc::O_CLOEXEC) as u32);
                let mode = Mode::from_bits_truncate(argument(mode) as u32);
                let file = as_task(|| rustix::fs::open(&*paths[0].1, asked, mode))?;
                Ok(Some(file.map(|it| Some((it, flags & libc::O_CLOEXEC)))))
            }
        }
        Way::Make => Ok(Some(as_task(|| sys::call_on(&call.data, &paths, None))?.map(|_| None))),
        Way::Ask(at) => {
            // Without the flag, the kernel would give root its capabilities back.
            let rights = Access::from_bits_retain(argument(at) as _);
            let ask = || rustix::fs::accessat(CWD, &*paths[0].1, rights, AtFlags::EACCESS);
            Ok(Some(as_task(ask)?.map(|()| None)))
        }
        Way::Fill(at, length) => match as_task(|| sys::call_on(&call.data, &paths, Some(at)))? {
            Ok(bytes) => File::options()
                .write(true)
                .open(process.join("mem"))
                .and_then(|memory| memory.write_all_at(&bytes[..length], argument(at)))
                .map(|()| Some(Ok(None)))
                .or_else(|error| if process.join("exe").exists() { Err(error) } else { Ok(None) }),
            Err(errno) => Ok(Some(Err(errno))),
        },
    };
    rustix::process::umask(mask);
    served
}

/// Makes a call with a task's rights. A warden's capabilities would override the modes of files.
fn as_task<T>(call: impl FnOnce() -> T) -> io::Result<T> {
    let own = capabilities(None)?;
    set_capabilities(None, CapabilitySets { effective: CapabilitySet::empty(), ..own })?;
    let returned = call();
    set_capabilities(None, own)?;
    Ok(returned)
}

/// The closed folder into which the process's path leads, and the rest of the path.
fn locate<'a>(
    process: &Path,
    start: &Path,
    path: &Path,
    places: &'a Places,
) -> io::Result<Option<(&'a Path, PathBuf)>> {
    if path.as_os_str().is_empty() {
        return Ok(None);
    }
    let parts = |path: &Path| Vec::from_iter(path.iter().rev().map(OsString::from));
    let (mut pending, mut at) = (parts(&start.join(path)), PathBuf::new());
    let (mut links, mut ends_in_link) = (0, false);
    let closed = loop {
        let closed = places.closed().iter().find(|it| **it == at);
        let Some(part) = pending.last() else { break closed };
        if closed.is_some_and(|it| part != ".." && places.is_open_elsewhere(it, &at.join(part))) {
            break closed;
        }
        match pending.pop() {
            Some(part) if part == ".." => _ = at.pop(),
            part => at.extend(part.filter(|it| it != ".")),
        }
        if ["/proc/self", "/proc/thread-self"].iter().any(|it| at == Path::new(it)) {
            at = process.to_owned();
        } else if let Some(target) = fs::read_link(&at).ok().filter(|_| links < MAX_LINKS) {
            ends_in_link |= pending.is_empty() && at != start;
            links += 1;
            at.pop();
            pending.extend(parts(&target));
        }
    };
    let Some(closed) = closed else { return Ok(None) };
    // Only some calls follow a last link.
    if ends_in_link || pending.iter().any(|it| it == "..") {
        return Err(lack_of(closed));
    }
    let mut inner = PathBuf::from_iter(pending.iter().rev());
    match path.as_os_str().as_bytes() {
        _ if pending.is_empty() => {}
        [.., b'/'] => inner.push(""),
        [.., b'/', b'.'] => inner.push("."),
        _ => {}
    }
    Ok(Some((closed, inner)))
}

/// Fails if the way there has a link or a special file, which the run can make through a descriptor.
fn stand_in(closed: &Path, inner: &Path) -> io::Result<CString> {
    let top = std::path::absolute(FOLDER)?.join(closed.strip_prefix("/").unwrap_or(closed));
    fs::create_dir_all(&top)?;
    let entries =
        inner.ancestors().flat_map(|it| top.join(it.components().as_path()).symlink_metadata());
    if entries.into_iter().any(|it| !it.is_dir() && !it.is_file()) {
        return Err(lack_of(closed));
    }
    Ok(CString::new(top.join(inner).as_os_str().as_bytes())?)
}

fn mask_of(process: &Path) -> Mode {
    let status = fs::read(process.join("status")).unwrap_or_default();
    let status = String::from_utf8_lossy(&status);
    let mask =
        status.lines().find_map(|it| u32::from_str_radix(it.strip_prefix("Umask:\t")?, 8).ok());
    Mode::from_bits_truncate(mask.unwrap_or(0o022))
}
