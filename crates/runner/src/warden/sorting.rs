//! Shows a folder of the disk so that it lists its entries sorted, and is otherwise as it was.
//!
//! An overlay lists names in the order of its lowest layer, and takes the files from its highest. So the
//! lowest is a folder in memory with the same names, and no bytes are copied. Only the files on the disk of
//! its upper layer keep their inode numbers, and any others get numbers that no 32-bit program can hold.
//! So even one that is never written to has an upper layer, on that disk.

use std::ffi::CString;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::path::Path;

use rustix::mount::{MountFlags, mount, mount_bind};

use super::{folder, namespaces};

/// Mounts it on `target`, and tells whether the kernel allows that. What is written there goes to
/// `scratch`, an empty folder on the same mount. If nothing is, that may then be removed.
pub fn show(folder: &Path, target: &Path, scratch: &Path, flags: MountFlags) -> io::Result<bool> {
    let memory = scratch.join("memory");
    ["memory", "upper", "work"].into_iter().try_for_each(|it| fs::create_dir(scratch.join(it)))?;
    namespaces::mount_memory(&memory)?;
    let shown = mount_layers(folder, target, scratch, flags);
    namespaces::unmount(&memory).and(shown)
}

fn mount_layers(
    folder: &Path,
    target: &Path,
    scratch: &Path,
    flags: MountFlags,
) -> io::Result<bool> {
    // The overlay's own root would not outlast the upper layer, so it is that of the folder's parent.
    let (parent, name) = folder.parent().zip(folder.file_name()).ok_or(ErrorKind::NotFound)?;
    let memory = scratch.join("memory");
    let newest_first = lists_newest_first(&memory)?;
    let [names, empty, whole] = ["names", "empty", "whole"].map(|it| memory.join(it));
    [&names.join(name), &whole].into_iter().try_for_each(fs::create_dir_all)?;
    File::create_new(&empty)?;
    name_in_order(folder, &names.join(name), newest_first, |_, name| fs::hard_link(&empty, name))?;
    // Their paths could hold a colon or a comma.
    let layers = [parent, &names, &scratch.join("upper"), &scratch.join("work")].map(File::open);
    let layers = layers.into_iter().collect::<io::Result<Vec<_>>>()?;
    let [files, names, upper, work] =
        [0, 1, 2, 3].map(|at| format!("/proc/self/fd/{}", layers[at].as_raw_fd()));
    // Without `xino`, files would seem to be on another device than their folders.
    let options = CString::new(format!(
        "xino=on,index=off,userxattr,volatile,lowerdir={files}:{names},upperdir={upper},workdir={work}"
    ))?;
    let flags = flags | MountFlags::NOSUID | MountFlags::NODEV;
    if mount("overlay", &whole, "overlay", flags, &*options).is_err() {
        return Ok(false);
    }
    Ok(mount_bind(whole.join(name), target).map(|()| true)?)
}

/// Gives each entry of the draft its name in `folder`, so that a listing comes sorted. A link stands for
/// what its text names from the working folder.
pub fn name_in_order(
    draft: &Path,
    folder: &Path,
    newest_first: bool,
    mut place_file: impl FnMut(&Path, &Path) -> io::Result<()>,
) -> io::Result<()> {
    let mut pending = vec![(draft.to_owned(), folder.to_owned())];
    while let Some((draft, folder)) = pending.pop() {
        let mut entries = fs::read_dir(draft)?.collect::<io::Result<Vec<_>>>()?;
        entries.sort_by_cached_key(fs::DirEntry::file_name);
        if newest_first {
            entries.reverse();
        }
        for entry in entries {
            let (kind, to) = (entry.file_type()?, folder.join(entry.file_name()));
            let from = if kind.is_symlink() { entry.path().read_link()? } else { entry.path() };
            if kind.is_dir() || kind.is_symlink() && from.is_dir() {
                fs::create_dir(&to)?;
                pending.push((from, to));
            } else {
                place_file(&from, &to)?;
            }
        }
    }
    Ok(())
}

pub fn lists_newest_first(folder: &Path) -> io::Result<bool> {
    for name in ["old", "new"] {
        File::create_new(folder.join(name))?;
    }
    let first = fs::read_dir(folder)?.next().ok_or(ErrorKind::NotFound)??;
    folder::empty(folder).map(|()| first.file_name() == "new")
}
