//! A slot's files. Its folder `run` holds `work`, in which tasks run, `in` and `data` for their inputs,
//! `made` for their output, and `out` for their standard output.
//!
//! The warden's own working directory is `work`, so it names files as its tasks do.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::{env, iter};

use rustix::fs::{Dir, Mode, OFlags};
use rustix::thread::{CapabilitySet, capabilities};

use super::namespaces::Usage;
use super::{Fault, attributes, joins, namespaces};
use crate::names::{FIXED, WORK};
use crate::protocol::{DATA, INPUTS, MADE};

/// What every file or folder but one counts for, so that a flood of empty ones meets the limit.
pub const ENTRY_BYTES: u64 = 512;
/// What the folders have that a task is given, whatever the one before did to them.
const MODE: u32 = 0o755;
const ROOT_MODE: u32 = 0o700;
/// The folder of [`WRITTEN`], which the sandbox lets a task open but not replace.
pub const OUT: &str = "../out";
/// The task's standard output.
pub const WRITTEN: &str = "../out/output";
/// The folders in `run`, besides `work`.
const BESIDE_WORK: [&str; 4] = [INPUTS, DATA, MADE, OUT];

pub struct Folder {
    root: PathBuf,
    /// Whether `run` is in memory.
    in_memory: bool,
    /// What its folders and the inputs take there.
    bare: Usage,
    has_mounts: bool,
    /// Whether a task can also remove or replace the folders, as it can without the sandbox.
    pub is_exposed: bool,
    /// Whether tasks find `run` at [`FIXED`], once that has been tried.
    is_fixed: Option<bool>,
    /// Whether it has mounts, and no mode closes a file of its own to the warden.
    is_privileged: bool,
}

impl Folder {
    pub fn enter(root: PathBuf) -> io::Result<Self> {
        let folder = Self {
            root: root.canonicalize()?,
            in_memory: false,
            bare: Usage::default(),
            has_mounts: false,
            is_exposed: false,
            is_fixed: None,
            is_privileged: false,
        };
        env::set_current_dir(folder.work()).map(|()| folder)
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    /// The warden now has mounts of its own, among which this leads to the same folder.
    pub fn reenter(&mut self, root: PathBuf) -> io::Result<()> {
        (self.root, self.has_mounts) = (root, true);
        self.is_privileged = capabilities(None)?.effective.contains(CapabilitySet::DAC_OVERRIDE);
        env::set_current_dir(self.work())
    }

    pub fn has_mounts(&self) -> bool {
        self.has_mounts
    }

    pub fn run(&self) -> PathBuf {
        self.root.join("run")
    }

    /// Call it when the runner's folder is a mount, and before anything is mounted in `run`.
    pub fn fix_path(&mut self) {
        let mirror = |runner| namespaces::mirror(runner, &self.run(), FIXED.as_ref()).is_ok();
        self.is_fixed = self.is_fixed.or_else(|| self.root.parent().map(mirror));
    }

    /// The real path of `run` for a task.
    pub fn run_as_seen(&self) -> PathBuf {
        if self.is_fixed == Some(true) { FIXED.into() } else { self.run() }
    }

    pub fn work(&self) -> PathBuf {
        self.root.join("run/work")
    }

    /// A path in the runner's folder.
    pub fn beside(&self, name: impl AsRef<OsStr>) -> PathBuf {
        self.root.with_file_name(name)
    }

    /// Moves `run` to memory or back to the disk. It must be empty, and have no mounts in it.
    pub fn keep_in_memory(&mut self, wanted: bool) -> io::Result<()> {
        if wanted == self.in_memory {
            return Ok(());
        }
        if wanted {
            namespaces::mount_traced_memory(&self.run())?;
            furnish(&self.run())?;
        } else {
            namespaces::unmount(&self.run())?;
        }
        env::set_current_dir(self.work())?;
        self.in_memory = wanted;
        Ok(())
    }

    /// Call it before each try. What `run` holds by now is not the task's.
    pub fn note_bare(&mut self) -> io::Result<()> {
        if self.in_memory {
            self.bare = namespaces::usage("..".as_ref())?;
        }
        Ok(())
    }

    pub fn is_in_memory(&self) -> bool {
        self.in_memory
    }

    pub fn bytes_in_memory(&self) -> io::Result<u64> {
        if self.in_memory {
            Ok(namespaces::used_bytes(&self.run())?.saturating_sub(self.bare.bytes()))
        } else {
            Ok(0)
        }
    }

    /// The size of the file, if the count of inodes shows that the run's folder has gained nothing else.
    pub fn lone_size(&self, file: &Path) -> Option<u64> {
        let files = self.in_memory.then(|| namespaces::usage("..".as_ref()))?.ok()?.files;
        let file = (files == self.bare.files + 1).then(|| file.symlink_metadata())?.ok()?;
        (file.is_file() && file.nlink() == 1).then_some(file.len())
    }

    /// A task can change the attributes of the runner's folder, its slot's, and those in that.
    /// Those that cannot be in the warden's way are left to [`Self::clear`].
    pub fn unlock(&self) -> io::Result<()> {
        self.root.parent().map_or(Ok(()), unlock)?;
        if self.overrides_modes() { Ok(()) } else { self.reset() }
    }

    fn overrides_modes(&self) -> bool {
        self.in_memory && self.is_privileged
    }

    fn reset(&self) -> io::Result<()> {
        attributes::reset(&self.root, ROOT_MODE)?;
        if self.is_exposed {
            furnish(&self.run())?;
            env::set_current_dir(self.work())?;
        }
        reset(&self.run())?;
        reset(&self.work())?;
        let dated = [INPUTS, DATA].map(Path::new);
        dated.into_iter().try_for_each(|it| attributes::reset_but_for_times(it, MODE))?;
        [OUT, MADE].map(Path::new).into_iter().try_for_each(reset)
    }

    /// Leaves nothing that a task wrote for the next to find. Call [`Self::unlock`] first.
    pub fn clear(&self) -> io::Result<()> {
        if self.overrides_modes() {
            self.reset()?;
        }
        fs::remove_file(WRITTEN).or_else(ignore_missing)?;
        joins::clear()?;
        empty(Path::new(MADE))?;
        empty(&self.work())
    }
}

/// Makes a new folder ready for a warden. The node does it, under a mask of its own.
pub fn furnish_slot(root: &Path) -> io::Result<()> {
    // It has inherited from the runner's folder, which tasks and operators can change.
    attributes::reset(root, ROOT_MODE)?;
    furnish(&root.join("run"))
}

/// Makes what is missing.
fn furnish(run: &Path) -> io::Result<()> {
    make(run)?;
    reset(run)?;
    let names = BESIDE_WORK.into_iter().chain([WORK]).flat_map(|it| Path::new(it).file_name());
    names.map(|it| run.join(it)).try_for_each(|it| make(&it))
}

fn make(folder: &Path) -> io::Result<()> {
    if folder.symlink_metadata().is_ok_and(|it| it.is_dir()) {
        return Ok(());
    }
    fs::remove_file(folder).or_else(ignore_missing)?;
    fs::create_dir(folder).and_then(|()| reset(folder))
}

pub fn reset(folder: &Path) -> io::Result<()> {
    attributes::reset(folder, MODE)
}

/// Names and modes are the task's doing. Any other error of the file system is this machine's.
pub fn blame(what: &str, error: corvid_tree::Error) -> Fault {
    use ErrorKind::{AlreadyExists, InvalidFilename, IsADirectory, NotADirectory, NotFound};
    use ErrorKind::{InvalidData, InvalidInput, PermissionDenied, UnexpectedEof};
    let reason = format!("{what}: {error}");
    let corvid_tree::Error::Io { cause, .. } = error else { return Fault::Task(reason) };
    match cause.kind() {
        AlreadyExists | InvalidData | InvalidFilename | InvalidInput | IsADirectory
        | NotADirectory | NotFound | PermissionDenied | UnexpectedEof => Fault::Task(reason),
        kind => Fault::Host(io::Error::new(kind, reason)),
    }
}

pub fn ignore_missing(error: io::Error) -> io::Result<()> {
    if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) }
}

/// The size of each entry in `work` and `made`, and `None` for a folder whose path is too long to list it.
/// In the first, an input counts only by what it has gained over these sizes, which are by inode.
pub fn sizes_of_made(inputs: HashMap<u64, u64>) -> impl Iterator<Item = Option<u64>> {
    let named = names_in(".".as_ref()).filter(|it| !joins::is_bare(it));
    let named = named.flat_map(|it| Some((it.symlink_metadata().ok()?, it)));
    let work = named.flat_map(|(metadata, path)| {
        let inner = metadata.is_dir().then(|| entries(&path)).into_iter().flatten();
        iter::once(Some((path, metadata))).chain(inner.map(|it| it.map(|it| (it.0.path(), it.1))))
    });
    let work = work.map(move |entry| {
        let given = inputs.get(&entry.as_ref()?.1.ino()).copied().unwrap_or(0);
        Some(size_of_entry(entry.map(|it| it.1))?.saturating_sub(given))
    });
    work.chain(walk(Path::new(MADE)).map(size_of_entry))
}

/// Whether entries of these sizes together exceed `limit_bytes`.
pub fn exceeds(limit_bytes: u64, sizes: impl Iterator<Item = Option<u64>>) -> Result<bool, Fault> {
    let mut used: u64 = 0;
    for size in sizes {
        let too_deep = || Fault::Task("nested folders deeper than a path can name".to_owned());
        used = used.saturating_add(size.ok_or_else(too_deep)?).saturating_add(ENTRY_BYTES);
        if used - ENTRY_BYTES > limit_bytes {
            return Ok(true);
        }
    }
    Ok(false)
}

/// It leaves the folder's time of access alone, which tells whether the task has listed it.
pub fn names_in(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let flags = OFlags::DIRECTORY | OFlags::NOATIME | OFlags::CLOEXEC;
    let listing = rustix::fs::open(folder, flags, Mode::empty()).and_then(Dir::new);
    let entries = listing.into_iter().flatten().map_while(Result::ok);
    let names = entries.map(|it| PathBuf::from(OsStr::from_bytes(it.file_name().to_bytes())));
    names.filter(|it| it.file_name().is_some())
}

/// Of all the files in a folder.
pub fn size(folder: &Path) -> u64 {
    walk(folder).filter_map(size_of_entry).sum()
}

fn size_of_entry(entry: Option<fs::Metadata>) -> Option<u64> {
    entry.map(|it| if it.is_dir() { 0 } else { it.len() })
}

/// Changes if anything in the folder does.
pub fn state_of(folder: &Path) -> Vec<(u64, u64, i64, i64)> {
    let state = |it: fs::Metadata| (it.ino(), it.len(), it.ctime(), it.ctime_nsec());
    walk(folder).flatten().map(state).collect()
}

/// Each entry under `root`, without following links, and `None` for a folder whose path
/// is too long to list it. Entries that vanish or cannot be read are skipped.
fn walk(root: &Path) -> impl Iterator<Item = Option<fs::Metadata>> {
    entries(root).map(|entry| entry.map(|(_, metadata)| metadata))
}

pub fn entries(root: &Path) -> impl Iterator<Item = Option<(fs::DirEntry, fs::Metadata)>> + use<> {
    let mut pending = vec![root.to_owned()];
    let mut listing: Option<fs::ReadDir> = None;
    iter::from_fn(move || {
        loop {
            let Some(Ok(entry)) = listing.as_mut().and_then(Iterator::next) else {
                match fs::read_dir(pending.pop()?) {
                    Err(error) if error.kind() == ErrorKind::InvalidFilename => return Some(None),
                    listed => listing = listed.ok(),
                }
                continue;
            };
            if let Ok(metadata) = entry.metadata() {
                if metadata.is_dir() {
                    pending.push(entry.path());
                }
                return Some(Some((entry, metadata)));
            }
        }
    })
}

pub fn remove_entry(path: &Path, is_folder: bool) -> io::Result<()> {
    let remove_folder = || fs::remove_dir_all(path).or_else(|_| dismantle(path));
    if is_folder { remove_folder() } else { fs::remove_file(path) }
}

pub fn remove(folder: &Path) -> io::Result<()> {
    empty(folder).and_then(|()| fs::remove_dir(folder)).or_else(ignore_missing)
}

/// Removes everything in a folder, even what a task has made unreadable or read-only, or nested
/// without end. It goes on after an error, and gives the first.
pub fn empty(folder: &Path) -> io::Result<()> {
    empty_but_for(folder, None)
}

pub fn empty_but_for(folder: &Path, spared: Option<&str>) -> io::Result<()> {
    unlock(folder)?;
    let remove = |entry: io::Result<fs::DirEntry>| {
        let entry = entry?;
        let path = entry.path();
        if spared.is_some_and(|name| entry.file_name() == name) {
            unlock(&path)
        } else {
            remove_entry(&path, entry.file_type()?.is_dir())
        }
    };
    fs::read_dir(folder)?
        .map(|entry| remove(entry).or_else(ignore_missing))
        .fold(Ok(()), Result::and)
}

/// Moves each folder's subfolders up into `top` before it removes that folder, so that depth costs
/// neither descriptors nor length of path.
fn dismantle(top: &Path) -> io::Result<()> {
    unlock(top)?;
    let mut spare_names =
        (0u64..).map(|k| top.join(k.to_string())).filter(|it| it.symlink_metadata().is_err());
    let mut pending = vec![top.to_owned()];
    while let Some(folder) = pending.pop() {
        for entry in fs::read_dir(&folder)? {
            let entry = entry?;
            let mut path = entry.path();
            if !entry.file_type()?.is_dir() {
                fs::remove_file(path)?;
                continue;
            }
            unlock(&path)?;
            if folder != top {
                path = spare_names.next().expect("there are more numbers than files");
                fs::rename(entry.path(), &path)?;
            }
            pending.push(path);
        }
        if folder != top {
            fs::remove_dir(folder)?;
        }
    }
    fs::remove_dir(top)
}

/// Gives the owner back any right to a folder that a task took away.
fn unlock(folder: &Path) -> io::Result<()> {
    if fs::metadata(folder)?.permissions().mode() & 0o700 == 0o700 {
        return Ok(());
    }
    fs::set_permissions(folder, Permissions::from_mode(0o700))
}
