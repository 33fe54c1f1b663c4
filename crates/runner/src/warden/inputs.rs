//! Lays out a task's inputs so that they look the same on every node.
//!
//! Each gets one time and mode. A disk lists a folder in an order of its own, so where the warden has
//! mounts, the names lie in memory, which lists them in the order of their making. Large inputs stay
//! on the disk, and each file is mounted on its name.
//!
//! They are the run's own copies, so it may write beside them, as readers do with an index or a lock.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, statfs, utimensat};
use rustix::mount::mount_bind;

use super::folder::{self, blame};
use super::{Fault, namespaces};
use crate::protocol::{DATA, INPUT_TIME, INPUTS, InputFile, InputForm};

const FOLDERS: [&str; 2] = [INPUTS, DATA];
/// Inputs of up to this size in all are kept in memory.
const SMALL_BYTES: u64 = 16 << 20;
/// The least that a file takes in memory.
const PAGE_BYTES: u64 = 4 << 10;
/// Where inputs are unpacked, before they get their names.
const SMALL_DRAFT: &str = ".d";
const LARGE_DRAFT: &str = "../../large";

#[derive(Default)]
pub struct Inputs {
    /// While the folders are in memory: whether they list the newest entry first, as most kernels do.
    newest_first: Option<bool>,
    has_large: bool,
    bytes_in_memory: u64,
    laid_out: HashMap<PathBuf, Stamp>,
    /// What the folders then took in memory.
    bare_bytes: u64,
}

/// An entry's inode and mode, and a file's size and time of change, which no program can set back.
type Stamp = (u64, u32, Option<(u64, (i64, i64))>);

fn stamp(it: &fs::Metadata) -> Stamp {
    (it.ino(), it.mode(), (!it.is_dir()).then(|| (it.len(), (it.ctime(), it.ctime_nsec()))))
}

impl Inputs {
    /// Moves the folders, which are empty, to memory or back to the disk.
    pub fn keep_in_memory(&mut self, wanted: bool) -> io::Result<()> {
        let mut folders = FOLDERS.map(Path::new).into_iter();
        if wanted && self.newest_first.is_none() {
            folders.try_for_each(namespaces::mount_memory)?;
            self.newest_first = Some(lists_newest_first(Path::new(INPUTS))?);
        } else if !wanted && self.newest_first.take().is_some() {
            folders.try_for_each(namespaces::unmount)?;
        }
        Ok(())
    }

    pub fn lay_out(&mut self, inputs: &[InputFile], bytes: &mut impl Read) -> Result<(), Fault> {
        let is_named = inputs.iter().any(|it| it.path.is_some());
        let folder = Path::new(if is_named { DATA } else { INPUTS });
        match self.newest_first.filter(|_| !inputs.is_empty()) {
            None => self.unpack(inputs, bytes, folder)?,
            Some(newest_first) => {
                let size: u64 = inputs.iter().map(|input| input.size.max(PAGE_BYTES)).sum();
                self.has_large = size > SMALL_BYTES;
                let draft =
                    if self.has_large { LARGE_DRAFT.into() } else { folder.join(SMALL_DRAFT) };
                fs::create_dir(&draft)?;
                self.unpack(inputs, bytes, &draft)?;
                name_in_order(&draft, folder, newest_first, |from, to| {
                    if self.has_large { mount_or_copy(from, to) } else { fs::rename(from, to) }
                })?;
                if !self.has_large {
                    fs::remove_dir_all(draft)?;
                }
            }
        }
        let mut links = Vec::from_iter(inputs.iter().flat_map(|it| it.path.as_ref().zip(Some(it))));
        if self.newest_first == Some(true) {
            links.reverse();
        }
        for (path, input) in links {
            symlink(folder.join(path), Path::new(INPUTS).join(&input.name))?;
        }
        self.bare_bytes = self.used_bytes()?;
        Ok(self.date_all()?)
    }

    /// The size of each entry that the task has added, and by how much each input has grown.
    pub fn additions(&self) -> impl Iterator<Item = u64> {
        let bytes = |it: &Stamp| it.2.map_or(0, |(bytes, _)| bytes);
        entries().filter_map(move |(path, now)| match self.laid_out.get(&path) {
            Some(then) => bytes(&now).checked_sub(bytes(then)).filter(|&it| it > 0),
            None => Some(bytes(&now)),
        })
    }

    pub fn added_bytes_in_memory(&self) -> io::Result<u64> {
        Ok(self.used_bytes()?.saturating_sub(self.bare_bytes))
    }

    fn used_bytes(&self) -> io::Result<u64> {
        self.newest_first
            .iter()
            .flat_map(|_| FOLDERS.map(Path::new))
            .map(namespaces::used_bytes)
            .sum()
    }

    /// Removes what a try has put beside the inputs. Tells whether they are then as they were laid out.
    pub fn restore(&mut self) -> io::Result<bool> {
        let mut whole = 0;
        for (path, now) in Vec::from_iter(entries()) {
            match self.laid_out.get(&path) {
                Some(then) => whole += usize::from(*then == now),
                None => {
                    folder::remove_entry(&path, now.2.is_none()).or_else(folder::ignore_missing)?
                }
            }
        }
        if whole < self.laid_out.len() { Ok(false) } else { self.date_all().map(|()| true) }
    }

    /// Modes need no such pass, since they follow the warden's own mask.
    fn date_all(&mut self) -> io::Result<()> {
        let time = Timespec { tv_sec: INPUT_TIME, tv_nsec: 0 };
        let times = Timestamps { last_access: time, last_modification: time };
        let date = |path: &Path| utimensat(CWD, path, &times, AtFlags::SYMLINK_NOFOLLOW);
        self.laid_out = entries().collect();
        for (path, then) in &mut self.laid_out {
            date(path)?;
            *then = stamp(&path.symlink_metadata()?);
        }
        Ok(FOLDERS.map(Path::new).into_iter().try_for_each(date)?)
    }

    fn unpack(
        &mut self,
        inputs: &[InputFile],
        bytes: &mut impl Read,
        folder: &Path,
    ) -> Result<(), Fault> {
        let size: u64 = inputs.iter().map(|input| input.size).sum();
        // The node's own disk may be memory too.
        let is_memory = size > 0 && statfs(folder)?.f_type == libc::TMPFS_MAGIC;
        self.bytes_in_memory = if is_memory { size } else { 0 };
        inputs.iter().try_for_each(|input| unpack(input, bytes, folder))
    }

    pub fn bytes_in_memory(&self) -> u64 {
        self.bytes_in_memory
    }

    pub fn clear(&mut self) -> io::Result<()> {
        if std::mem::take(&mut self.has_large) {
            // That ends all of their mounts in one call.
            self.keep_in_memory(false)?;
            folder::remove(Path::new(LARGE_DRAFT))?;
        }
        self.laid_out = HashMap::new();
        FOLDERS.map(Path::new).into_iter().try_for_each(folder::empty)
    }
}

fn entries() -> impl Iterator<Item = (PathBuf, Stamp)> {
    let all = FOLDERS.map(Path::new).into_iter().flat_map(folder::entries).flatten();
    all.map(|(entry, metadata)| (entry.path(), stamp(&metadata)))
}

/// Gives each entry of the draft its name in `folder`, so that a listing comes sorted.
pub fn name_in_order(
    draft: &Path,
    folder: &Path,
    newest_first: bool,
    place_file: impl Fn(&Path, &Path) -> io::Result<()>,
) -> io::Result<()> {
    let mut pending = vec![(draft.to_owned(), folder.to_owned())];
    while let Some((draft, folder)) = pending.pop() {
        let mut entries = fs::read_dir(draft)?.collect::<io::Result<Vec<_>>>()?;
        entries.sort_by_cached_key(fs::DirEntry::file_name);
        if newest_first {
            entries.reverse();
        }
        for entry in entries {
            let (from, to) = (entry.path(), folder.join(entry.file_name()));
            if entry.file_type()?.is_dir() {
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

fn unpack(input: &InputFile, bytes: &mut impl Read, folder: &Path) -> Result<(), Fault> {
    let path = folder.join(input.path.as_ref().unwrap_or(&input.name));
    let mut bytes = bytes.take(input.size);
    let failure = |error| blame(&format!("input {}", input.name), error);
    if input.path.is_some() {
        fs::create_dir_all(path.parent().unwrap_or(folder))?;
    }
    match &input.form {
        // The task has this input twice.
        _ if input.path.is_some() && path.exists() => {}
        InputForm::File => drop(io::copy(&mut bytes, &mut File::create_new(path)?)?),
        InputForm::Folder => corvid_tree::unpack(&mut bytes, &path).map_err(failure)?,
        InputForm::FileOf { dataset, path: inner } => {
            let mut file = File::create_new(path)?;
            match corvid_tree::extract(&mut bytes, Path::new(inner), &mut file) {
                Ok(true) => {}
                Ok(false) | Err(corvid_tree::Error::Damaged(_)) => {
                    let cause = format!("the input {dataset} holds no file {inner:?}");
                    return Err(Fault::Task(cause));
                }
                Err(error) => return Err(failure(error)),
            }
        }
    }
    io::copy(&mut bytes, &mut io::sink())?;
    Ok(())
}

/// A namespace holds only so many mounts, by default 100,000.
fn mount_or_copy(from: &Path, to: &Path) -> io::Result<()> {
    File::create_new(to)?;
    if from.metadata()?.len() > PAGE_BYTES && mount_bind(from, to).is_ok() {
        return Ok(());
    }
    fs::copy(from, to).map(drop)
}
