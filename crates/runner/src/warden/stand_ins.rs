//! Folders of a run's own that stand in for `/tmp` and `/dev/shm`, where no mount can put them there.
//!
//! Every call that takes a path is held up. If the path leads into such a folder, the warden makes the
//! call itself, on the stand-in. A call that it cannot make for another process ends the run.

use std::ffi::{CString, OsString};
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::fs::{Access, AtFlags, CWD, Mode, OFlags};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::lookups::MAX_LINKS;
use super::openings::{read_memory, read_path, start_of, write_memory};
use super::semaphores::is_semaphore;
use super::sys;
use crate::view;

/// They lie beside the inputs, where what a run adds is counted and thrown away.
const FOLDER: &str = "../data/.shared";

pub const LACK: &str = "the program needs a /tmp or /dev/shm of its own, and this node cannot give it \
    one; have it use $TMPDIR, or let the node make namespaces";
/// Every Java program tries to make this folder for its statistics, and does the same without it.
const JAVA_STATISTICS: &[u8] = b"hsperfdata_";
/// It marks a *porch*: an empty folder in the real one, where a process stays that has entered its namesake.
const PORCH_MODE: u32 = 0o1755;

/// Which arguments are the folder at which a path starts, and the path.
pub type Named = (Option<u8>, u8);
const FIRST: &[Named] = &[(None, 0)];
pub const AT: &[Named] = &[(Some(0), 1)];
pub const TWO_AT: &[Named] = &[(Some(0), 1), (Some(2), 3)];

#[derive(Clone, Copy, PartialEq)]
enum Way {
    /// With the arguments that are the flags and the mode.
    Open(Option<u8>, u8),
    /// Its only other arguments are numbers.
    Make,
    /// Or this one, at which it leaves so many bytes.
    Fill(u8, usize),
    /// Or this one, from which it takes so many.
    Take(u8, usize),
    /// It asks for the rights in this argument.
    Ask(u8),
    Enter,
    /// A stand-in has no extended attributes.
    Attribute,
    /// It makes what is neither a file nor a folder.
    Special,
    Never,
}

const STATUS: usize = size_of::<libc::stat>();
pub const FCHMODAT2: i64 = 452;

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
    (libc::SYS_openat2, AT, Way::Special),
    (libc::SYS_mknodat, AT, Way::Special),
    (libc::SYS_symlinkat, &[(Some(1), 2)], Way::Special),
    (libc::SYS_bind, &[(None, 1)], Way::Special),
    (libc::SYS_inotify_add_watch, &[(None, 1)], Way::Never),
    (libc::SYS_name_to_handle_at, AT, Way::Never),
    (libc::SYS_utimensat, AT, Way::Take(2, 32)),
    (libc::SYS_fchownat, AT, Way::Make),
    (FCHMODAT2, AT, Way::Make),
    (libc::SYS_getxattr, FIRST, Way::Attribute),
    (libc::SYS_lgetxattr, FIRST, Way::Attribute),
    (libc::SYS_setxattr, FIRST, Way::Attribute),
    (libc::SYS_lsetxattr, FIRST, Way::Attribute),
    (libc::SYS_listxattr, FIRST, Way::Attribute),
    (libc::SYS_llistxattr, FIRST, Way::Attribute),
    (libc::SYS_removexattr, FIRST, Way::Attribute),
    (libc::SYS_lremovexattr, FIRST, Way::Attribute),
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
    (libc::SYS_mknod, FIRST, Way::Special),
    (libc::SYS_symlink, &[(None, 1)], Way::Special),
    (libc::SYS_utime, FIRST, Way::Take(1, 16)),
    (libc::SYS_utimes, FIRST, Way::Take(1, 32)),
    (libc::SYS_futimesat, AT, Way::Take(2, 32)),
    (libc::SYS_chown, FIRST, Way::Make),
    (libc::SYS_lchown, FIRST, Way::Make),
];
/// In the kernel's name for a processor.
const HAS_64_BITS: u32 = 1 << 31;

/// An opening gives a file, with the flags of its descriptor.
type Returned = Result<Option<(OwnedFd, i32)>, Errno>;

/// All that take a path, or only those that change something.
pub fn calls(changing: bool) -> impl Iterator<Item = i64> {
    let all = CALLS.iter().chain(OLD_CALLS);
    all.filter(move |it| !changing || matches!(it.2, Way::Make | Way::Special)).map(|it| it.0)
}

/// The paths of a call, as the task gave them.
pub fn paths_of(call: &libc::seccomp_data, process: &Path) -> impl Iterator<Item = PathBuf> {
    let number = i64::from(call.nr);
    let names = CALLS.iter().chain(OLD_CALLS).filter(move |it| it.0 == number).flat_map(|it| it.1);
    names.flat_map(move |&(_, at)| read_path(process, number, call.args[usize::from(at)]))
}

pub fn is_narrow(call: &libc::seccomp_notif) -> bool {
    call.data.arch & HAS_64_BITS == 0
}

/// What a run has asked of the stand-ins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Need {
    #[default]
    Nothing,
    Semaphores,
    Folder,
}

#[derive(Default)]
pub struct StandIns {
    /// The real folders.
    closed: Vec<PathBuf>,
    /// The run's slot, and what it reads. The entries that lead there are the same in a `/tmp` of its own.
    needed: Vec<PathBuf>,
    /// What its command names in them. With namespaces it would have copies, which it could change.
    named: Vec<PathBuf>,
    /// Other runs may share one, so each holds a lock on it.
    porches: Vec<(PathBuf, File)>,
    has_narrow_step: bool,
    pub need: Need,
}

impl StandIns {
    pub fn of<'a, I: Iterator<Item = PathBuf>>(
        closed: impl Iterator<Item = &'a Path>,
        needed: impl FnOnce() -> I,
        named: &[PathBuf],
    ) -> Self {
        let mut all = Self::default();
        all.closed.extend(closed.flat_map(Path::canonicalize));
        all.needed
            .extend(all.are_any().then(needed).into_iter().flatten().flat_map(fs::canonicalize));
        let named =
            named.iter().filter(|it| all.closed.iter().any(|closed| it.starts_with(closed)));
        let holds_no_other =
            |named: &PathBuf| !all.needed.iter().any(|it| it != named && it.starts_with(named));
        all.named = named.flat_map(fs::canonicalize).filter(holds_no_other).collect();
        // No node lets a run write to a folder that is readable as a whole.
        all.closed.retain(|closed| !all.needed.iter().any(|it| closed.starts_with(it)));
        all
    }

    pub fn are_any(&self) -> bool {
        !self.closed.is_empty()
    }

    /// What the call returns, if it is about a closed folder. An outer error ends the run.
    pub fn serve(
        &mut self,
        call: &libc::seccomp_notif,
        process: &Path,
    ) -> io::Result<Option<Returned>> {
        self.has_narrow_step |= is_narrow(call);
        let served = if is_narrow(call) { None } else { self.make_call(&call.data, process)? };
        // It would not find what the others have made.
        if self.has_narrow_step && self.need == Need::Folder { Err(lack()) } else { Ok(served) }
    }

    fn make_call(
        &mut self,
        call: &libc::seccomp_data,
        process: &Path,
    ) -> io::Result<Option<Returned>> {
        let number = i64::from(call.nr);
        let Some(&(_, names, way)) = CALLS.iter().chain(OLD_CALLS).find(|it| it.0 == number) else {
            return Ok(None);
        };
        let argument = |at: u8| call.args[usize::from(at)];
        let changes = match way {
            Way::Open(Some(at), _) => argument(at) as i32 & (libc::O_ACCMODE | libc::O_CREAT) != 0,
            way => matches!(way, Way::Open(..) | Way::Make),
        };
        let mut found = Vec::new();
        for &(start, at) in names {
            let path = read_path(process, number, argument(at)).unwrap_or_default();
            let start = start_of(process, start.map(argument));
            found.extend(self.locate(process, &start, &path, way, changes)?.map(|it| (at, it)));
        }
        let Some((_, first)) = found.first() else { return Ok(None) };
        let is_top = self.closed.contains(first);
        for (_, path) in found.iter().filter(|_| !is_top || matches!(way, Way::Open(..))) {
            self.need =
                self.need.max(if is_semaphore(path) { Need::Semaphores } else { Need::Folder });
        }
        let top = self.closed.iter().find(|it| first.starts_with(it)).ok_or_else(lack)?;
        if found.len() < names.len() || found.iter().any(|it| !it.1.starts_with(top)) {
            return Ok(Some(Err(Errno::XDEV)));
        }
        let paths = found.iter().map(|(at, path)| Ok((*at, stand_in(top, path)?)));
        let paths = paths.collect::<io::Result<Vec<_>>>()?;
        // Without the flag, the kernel would give root its capabilities back.
        let ask = |rights| {
            as_task(process, || rustix::fs::accessat(CWD, &*paths[0].1, rights, AtFlags::EACCESS))
        };
        let mut page = [0; 4096];
        let mut make = |at: Option<u8>| {
            as_task(process, || sys::call_on(call, &paths, at.map(|it| (it, &mut page))))
        };
        let ended = match way {
            Way::Open(flags, mode) => {
                let creates = libc::O_WRONLY | libc::O_CREAT | libc::O_TRUNC;
                let flags = flags.map_or(creates, |at| argument(at) as i32);
                // The stand-in lacks the entries that lead to the run's other files.
                let is_listed = is_top && flags & libc::O_TMPFILE != libc::O_TMPFILE;
                if is_listed && self.needed.iter().any(|it| it.starts_with(top)) {
                    return Err(lack());
                }
                // The kernel hands over no descriptor that is only a path.
                let asked =
                    OFlags::from_bits_retain((flags & !libc::O_PATH | libc::O_CLOEXEC) as u32);
                let mode = Mode::from_bits_truncate(argument(mode) as u32);
                let file = as_task(process, || rustix::fs::open(&*paths[0].1, asked, mode))?;
                return Ok(Some(file.map(|it| Some((it, flags & libc::O_CLOEXEC)))));
            }
            // A process in the porch would not move along.
            Way::Make if names.len() == 2 && self.porches.iter().any(|it| it.0 == *first) => {
                return Err(lack());
            }
            Way::Make => make(None)?,
            Way::Fill(at, length) => {
                let ended = make(Some(at))?;
                let is_told =
                    ended.is_err() || write_memory(process, argument(at), &page[..length]);
                if !is_told && process.join("exe").exists() {
                    return Err(lack());
                }
                ended
            }
            Way::Take(at, length) => {
                let given = read_memory(process, argument(at), &mut page[..length]).is_some();
                as_task(process, || sys::call_on(call, &paths, given.then_some((at, &mut page))))?
            }
            Way::Ask(at) => ask(Access::from_bits_retain(argument(at) as _))?,
            Way::Enter => {
                let ended = ask(Access::EXEC_OK)?;
                if ended.is_ok() {
                    let folders = first.ancestors().take_while(|it| it != top);
                    let mut folders = Vec::from_iter(folders).into_iter().rev();
                    folders.try_for_each(|it| self.add_porch(it)).map_err(|_| lack())?;
                    // The kernel takes the path as it was written.
                    let path = read_path(process, number, argument(0)).unwrap_or_default();
                    return if process.join("cwd").join(path).is_dir() {
                        Ok(None)
                    } else {
                        Err(lack())
                    };
                }
                ended
            }
            Way::Attribute => ask(Access::EXISTS)?.and(Err(Errno::OPNOTSUPP)),
            Way::Never => Err(ask(Access::EXISTS)?.err().ok_or_else(lack)?),
            Way::Special => return Err(lack()),
        };
        Ok(Some(ended.map(|()| None)))
    }

    fn add_porch(&mut self, path: &Path) -> io::Result<()> {
        while !self.porches.iter().any(|it| it.0 == path) {
            match DirBuilder::new().mode(PORCH_MODE).create(path) {
                Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
                _ => {}
            }
            // Another run may remove it until it is locked.
            let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
            let porch = match rustix::fs::open(path, flags, Mode::empty()) {
                Err(Errno::NOENT) => continue,
                opened => File::from(opened?),
            };
            let is_porch = porch.metadata()?.mode() & 0o7777 == PORCH_MODE;
            if !is_porch || porch.lock_shared().and_then(|()| porch.metadata())?.nlink() > 0 {
                self.porches.push((path.to_owned(), porch));
            }
        }
        Ok(())
    }

    /// Whether this would lie in the run's own folder, if it had one.
    fn is_own(&self, path: &Path) -> bool {
        self.closed.iter().any(|closed| {
            let name = path.strip_prefix(closed).ok().and_then(|it| it.iter().next());
            name.is_some_and(|name| {
                !name.as_bytes().starts_with(JAVA_STATISTICS)
                    && !self.needed.iter().any(|it| it.starts_with(closed.join(name)))
            })
        })
    }

    /// Where the process's path leads, if the call must be made on a stand-in.
    fn locate(
        &self,
        process: &Path,
        start: &Path,
        path: &Path,
        way: Way,
        changes: bool,
    ) -> io::Result<Option<PathBuf>> {
        if path.as_os_str().is_empty() {
            return Ok(None);
        }
        let parts = |path: &Path| Vec::from_iter(path.iter().rev().map(OsString::from));
        let (mut pending, mut at) = (parts(&start.join(path)), PathBuf::new());
        let (mut links, mut ends_in_link, mut was_inside) = (0, false, false);
        while let Some(part) = pending.pop() {
            if part == ".." {
                at.pop();
            } else if part != "." {
                at.push(part);
            }
            if self.is_own(&at) {
                was_inside = true;
            } else if ["/proc/self", "/proc/thread-self"].iter().any(|it| at == Path::new(it)) {
                at = process.to_owned();
            } else if let Some(target) = fs::read_link(&at).ok().filter(|_| links < MAX_LINKS) {
                ends_in_link |= pending.is_empty() && at != start;
                links += 1;
                at.pop();
                pending.extend(parts(&target));
            }
        }
        if changes && self.named.iter().any(|it| at.starts_with(it)) {
            return Err(lack());
        }
        let (is_top, only_looks) =
            (self.closed.contains(&at), matches!(way, Way::Fill(..) | Way::Ask(_) | Way::Enter));
        if !was_inside && (!is_top || only_looks) {
            return Ok(None);
        }
        // Only some calls follow a last link, and the kernel cannot follow a path that leaves again.
        if ends_in_link || !is_top && !self.is_own(&at) {
            return Err(lack());
        }
        match path.as_os_str().as_bytes() {
            [.., b'/'] => at.push(""),
            [b'.'] | [.., b'/', b'.'] => at.push("."),
            _ => {}
        }
        Ok(Some(at))
    }
}

impl Drop for StandIns {
    fn drop(&mut self) {
        for (path, porch) in self.porches.drain(..).rev() {
            let is_porch = porch.metadata().is_ok_and(|it| it.mode() & 0o7777 == PORCH_MODE);
            if is_porch && porch.try_lock().is_ok() {
                let _ = fs::remove_dir(path);
            }
        }
    }
}

fn lack() -> io::Error {
    io::Error::other(LACK)
}

/// Makes a call with the rights and the mask of a task's process.
fn as_task<T>(process: &Path, call: impl FnOnce() -> T) -> io::Result<T> {
    let mask = rustix::process::umask(mask_of(process));
    let returned = view::as_task(call);
    rustix::process::umask(mask);
    returned
}

/// Fails if the way there has a link or a special file, which the run can make through a descriptor.
fn stand_in(top: &Path, path: &Path) -> io::Result<CString> {
    let moved =
        |path: &Path| PathBuf::from(OsString::from_iter([FOLDER.as_ref(), path.as_os_str()]));
    fs::create_dir_all(moved(top))?;
    let mut entries =
        path.components().as_path().ancestors().flat_map(|it| moved(it).symlink_metadata());
    if entries.any(|it| !it.is_dir() && !it.is_file()) {
        return Err(lack());
    }
    Ok(CString::new(std::path::absolute(".")?.join(moved(path)).as_os_str().as_bytes())?)
}

fn mask_of(process: &Path) -> Mode {
    let status = fs::read(process.join("status")).unwrap_or_default();
    let status = String::from_utf8_lossy(&status);
    let mask =
        status.lines().find_map(|it| u32::from_str_radix(it.strip_prefix("Umask:\t")?, 8).ok());
    Mode::from_bits_truncate(mask.unwrap_or(0o022))
}
