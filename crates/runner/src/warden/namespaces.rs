//! The warden's own view of mounts and processes, where the machine allows one.
//!
//! There is no way back out of a namespace, and some machines let one be entered and then not be set
//! up. So a child first tries each step that the warden will take.

use std::ffi::CString;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io};

use rustix::fs::CWD;
use rustix::mount::{
    self, MountFlags, MountPropagationFlags, MoveMountFlags, OpenTreeFlags, UnmountFlags,
};
use rustix::process::{getegid, geteuid};
use rustix::thread::UnshareFlags;

use super::sys;

const FLAGS: MountFlags = MountFlags::NOSUID.union(MountFlags::NODEV);
/// A bound that a task could reach would fail its writes unseen. With none at all, the kernel would
/// not count what is used. A 32-bit program can be told of no more than 2^32 pages.
const OUT_OF_REACH: &str = "size=15t,nr_inodes=1g";
/// About what the kernel takes for a file's inode and name.
const INODE_BYTES: u64 = 1 << 10;

/// Whether this process now has mounts of its own. Root needs only the mount namespace. Anyone else
/// gets one inside a user namespace. `folder` is where the mounts will be.
pub fn enter_for_mounts(folder: &Path) -> bool {
    let ways = [UnshareFlags::NEWNS, UnshareFlags::NEWNS | UnshareFlags::NEWUSER];
    let rehearse = |flags| {
        unshare(flags)?;
        sys::set_read_only(Path::new("/"), true)?;
        mount::mount_bind_recursive(folder, folder)?;
        sys::set_read_only(folder, false)?;
        mount_memory(folder)?;
        fs::write(folder.join("probe"), "probe")?;
        mount::mount_bind(folder.join("probe"), folder.join("probe"))?;
        take_mounts(folder)?.map_or(Ok(()), |it| put_mounts(it, folder))?;
        let is_counted = used_bytes(folder)? > INODE_BYTES;
        unmount(folder).map(|()| is_counted)
    };
    let works = |&flags: &UnshareFlags| sys::succeeds_in_child(|| rehearse(flags).unwrap_or(false));
    ways.into_iter().find(works).is_some_and(|flags| unshare(flags).is_ok())
}

fn unshare(flags: UnshareFlags) -> io::Result<()> {
    let (user, group) = (geteuid().as_raw(), getegid().as_raw());
    sys::unshare(flags)?;
    if flags.contains(UnshareFlags::NEWUSER) {
        fs::write("/proc/self/setgroups", "deny")?;
        fs::write("/proc/self/uid_map", format!("{user} {user} 1"))?;
        fs::write("/proc/self/gid_map", format!("{group} {group} 1"))?;
    }
    // The machine's later mounts show here if they are shared, and ours do not show there.
    Ok(mount::mount_change("/", MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC)?)
}

/// Whether the next child will be the first process of a namespace, whose end is that of all the
/// others. It must then call [`mount_processes`]. This needs mounts of its own.
pub fn enter_for_processes() -> bool {
    let rehearse = || {
        sys::unshare(UnshareFlags::NEWNS | UnshareFlags::NEWPID).is_ok()
            && sys::succeeds_in_child(|| mount_processes().is_ok())
    };
    // Each slot gives out the same process ids, and programs name abstract sockets by them.
    sys::succeeds_in_child(rehearse)
        && sys::unshare(UnshareFlags::NEWNET | UnshareFlags::NEWPID).is_ok()
}

pub fn mount_processes() -> io::Result<()> {
    Ok(mount::mount("proc", "/proc", "proc", FLAGS | MountFlags::NOEXEC, None)?)
}

/// Gives the warden's own network, which has no other interface, a loopback. Tells whether that is up.
pub fn raise_loopback() -> bool {
    // Or a port that one run has closed would be in use for the next.
    let _ = fs::write("/proc/sys/net/ipv4/tcp_max_tw_buckets", "0");
    sys::raise_loopback().is_ok()
}

/// Covers the folder with an empty one in memory, in which no write fails for lack of room.
pub fn mount_memory(folder: &Path) -> io::Result<()> {
    let options = CString::new(format!("{OUT_OF_REACH},mode=755"))?;
    Ok(mount::mount("tmpfs", folder, "tmpfs", FLAGS, &*options)?)
}

/// The same, but through an overlay where the kernel allows one. Unlike tmpfs, that keeps
/// [failed lookups](super::misses) in its cache. Its lower layer is empty.
pub fn mount_traced_memory(folder: &Path) -> io::Result<()> {
    mount_memory(folder)?;
    let layer =
        |name| fs::create_dir(folder.join(name)).and_then(|()| fs::File::open(folder.join(name)));
    let [lower, upper, work] = [layer("lower")?, layer("upper")?, layer("work")?];
    // Their paths could hold a colon or a comma.
    let [l, u, w] = [&lower, &upper, &work].map(|it| format!("/proc/self/fd/{}", it.as_raw_fd()));
    let options = CString::new(format!(
        "index=off,userxattr,volatile,lowerdir={l},upperdir={u},workdir={w}"
    ))?;
    let whole = folder.join("lower");
    let overlay = mount::mount("overlay", &whole, "overlay", FLAGS, &*options);
    let overlay = overlay.map_or(Ok(None), |()| take_mounts(&whole))?;
    unmount(folder)?;
    overlay.map_or_else(|| mount_memory(folder), |it| put_mounts(it, folder))
}

/// Shows a folder of this mount at a second place, with whatever is mounted on it or in it later.
pub fn mirror(mount: &Path, folder: &Path, place: &Path) -> io::Result<()> {
    mount::mount_change(mount, MountPropagationFlags::PRIVATE)?;
    mount::mount_change(mount, MountPropagationFlags::SHARED)?;
    Ok(mount::mount_bind(folder, place)?)
}

/// Also takes away whatever is mounted below it.
pub fn unmount(folder: &Path) -> io::Result<()> {
    Ok(mount::unmount(folder, UnmountFlags::DETACH)?)
}

/// Unmounts what is mounted on the folder and below it, if anything is, and gives it for [`put_mounts`].
fn take_mounts(folder: &Path) -> io::Result<Option<OwnedFd>> {
    if folder.metadata()?.dev() == folder.join("..").metadata()?.dev() {
        return Ok(None);
    }
    let all = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::AT_RECURSIVE;
    let mounts = mount::open_tree(CWD, folder, all | OpenTreeFlags::OPEN_TREE_CLOEXEC)?;
    unmount(folder).map(|()| Some(mounts))
}

fn put_mounts(mounts: OwnedFd, folder: &Path) -> io::Result<()> {
    Ok(mount::move_mount(mounts, "", CWD, folder, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH)?)
}

/// What the files take in a folder from [`mount_memory`], whether they have names or not.
pub fn used_bytes(folder: &Path) -> io::Result<u64> {
    usage(folder).map(|it| it.bytes())
}

#[derive(Default)]
pub struct Usage {
    pub files: u64,
    content_bytes: u64,
}

impl Usage {
    pub fn bytes(&self) -> u64 {
        self.content_bytes + self.files * INODE_BYTES
    }
}

pub fn usage(folder: &Path) -> io::Result<Usage> {
    let usage = rustix::fs::statvfs(folder)?;
    // The folder itself takes one inode.
    let files = (usage.f_files - usage.f_ffree).saturating_sub(1);
    Ok(Usage { files, content_bytes: (usage.f_blocks - usage.f_bfree) * usage.f_frsize })
}
