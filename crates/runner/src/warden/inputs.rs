//! Lays out a task's inputs so that they look the same on every node.
//!
//! Each gets one time and mode. A disk lists a folder in an order of its own, so where the warden has
//! mounts, the names lie in memory, which lists them in the order of their making. Large inputs stay
//! on the disk, and each file is mounted on its name.
//!
//! They are the run's own copies, so it may write beside them, as readers do with an index or a lock.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::mem;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, statfs, utimensat};
use rustix::mount::mount_bind;

use super::folder::{self, blame};
use super::{Fault, attributes, namespaces};
use crate::protocol::{DATA, INPUT_TIME, INPUTS, InputFile, InputForm, MEMORY_INPUT_BYTES};

const FOLDERS: [&str; 2] = [INPUTS, DATA];
/// The least that a file takes in memory.
const PAGE_BYTES: u64 = 4 << 10;
const WRITE_BYTES: u64 = 256 << 10;
/// Where inputs are unpacked, before they get their names.
const SMALL_DRAFT: &str = ".d";
const LARGE_DRAFT: &str = "../../large";
const RUNNER_FOLDER: &str = "../../..";

#[derive(Default)]
pub struct Inputs {
    /// While the folders are in memory: whether they list the newest entry first, as most kernels do.
    newest_first: Option<bool>,
    /// Each file that has come from the disk or the shelf, and its name.
    borrowed: Vec<(PathBuf, PathBuf)>,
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
        let own = inputs.iter().filter(|it| it.kept.is_none());
        let own_bytes: u64 = own.map(|it| it.size.max(PAGE_BYTES)).sum();
        let has_mounts = self.newest_first.is_some();
        self.has_large = has_mounts && own_bytes > MEMORY_INPUT_BYTES;
        let draft = match self.has_large {
            true => LARGE_DRAFT.into(),
            false if inputs.iter().any(|it| has_mounts || it.kept.is_some()) => {
                folder.join(SMALL_DRAFT)
            }
            false => folder.to_owned(),
        };
        if draft != folder {
            fs::create_dir(&draft)?;
        }
        // The node's own disk may be memory too.
        let (mut is_memory, place) = ([None; 2], [&draft, Path::new(RUNNER_FOLDER)]);
        self.bytes_in_memory = 0;
        for input in inputs {
            let at = usize::from(input.kept.is_some());
            let ask = || statfs(place[at]).is_ok_and(|it| it.f_type == libc::TMPFS_MAGIC);
            self.bytes_in_memory += input.size * u64::from(*is_memory[at].get_or_insert_with(ask));
            unpack(input, bytes, &draft)?;
        }
        if draft != folder {
            name_in_order(&draft, folder, self.newest_first == Some(true), |from, to| {
                if from.starts_with(folder) {
                    return fs::rename(from, to);
                }
                // It lies where any task can change what new files inherit.
                attributes::reset(from, 0o644)?;
                self.borrowed.push((from.to_owned(), to.to_owned()));
                if has_mounts { mount_or_copy(from, to) } else { fs::rename(from, to) }
            })?;
            if !self.has_large {
                fs::remove_dir_all(draft)?;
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
        self.entries().filter_map(move |(path, now)| match self.laid_out.get(&path) {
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
        for (path, now) in Vec::from_iter(self.entries()) {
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
        self.laid_out = self.entries().collect();
        for (path, then) in &mut self.laid_out {
            date(path)?;
            *then = stamp(&path.symlink_metadata()?);
        }
        Ok(FOLDERS.map(Path::new).into_iter().try_for_each(date)?)
    }

    /// Leaves on the shelf only the files that the run has not changed, in any way.
    pub fn give_back(&self) {
        for (from, to) in &self.borrowed {
            let now = to.symlink_metadata().ok().map(|it| stamp(&it));
            // One that is missing only has to be laid out again.
            _ = match now.is_some() && now.as_ref() == self.laid_out.get(to) {
                true if self.newest_first.is_some() => continue,
                true => fs::rename(to, from),
                false => fs::remove_file(from),
            };
        }
    }

    pub fn bytes_in_memory(&self) -> u64 {
        self.bytes_in_memory
    }

    pub fn clear(&mut self) -> io::Result<()> {
        if !mem::take(&mut self.borrowed).is_empty() {
            // That ends all of their mounts in one call.
            self.keep_in_memory(false)?;
        }
        if mem::take(&mut self.has_large) {
            folder::remove(Path::new(LARGE_DRAFT))?;
        }
        self.laid_out = HashMap::new();
        self.used_folders().try_for_each(folder::empty)
    }

    /// In memory, one call tells that a folder is empty.
    fn used_folders(&self) -> impl Iterator<Item = &'static Path> + use<> {
        let is_in_memory = self.newest_first.is_some();
        let is_empty =
            move |it| is_in_memory && namespaces::usage(it).is_ok_and(|it| it.files == 0);
        FOLDERS.map(Path::new).into_iter().filter(move |&it| !is_empty(it))
    }

    fn entries(&self) -> impl Iterator<Item = (PathBuf, Stamp)> + use<> {
        let all = self.used_folders().flat_map(folder::entries).flatten();
        all.map(|(entry, metadata)| (entry.path(), stamp(&metadata)))
    }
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

fn unpack(input: &InputFile, bytes: &mut impl Read, folder: &Path) -> Result<(), Fault> {
    let name = folder.join(input.path.as_ref().unwrap_or(&input.name));
    let mut bytes = bytes.take(if input.is_sent() { input.size } else { 0 });
    let failure = |error| blame(&format!("input {}", input.name), error);
    if input.path.is_some() {
        fs::create_dir_all(name.parent().unwrap_or(folder))?;
    }
    let is_given_twice = input.path.is_some() && name.symlink_metadata().is_ok();
    let kept = input.kept.as_ref().map(|it| Path::new(RUNNER_FOLDER).join(&it.path));
    kept.iter().filter(|_| !is_given_twice).try_for_each(|it| symlink(it, &name))?;
    let path = kept.unwrap_or(name);
    match &input.form {
        _ if !input.is_sent() || is_given_twice && input.kept.is_none() => {}
        InputForm::File => write_file(&mut bytes, &path)?,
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

/// Linux caches a file in parts as large as its writes, and large parts are quicker to fill and to read.
fn write_file(bytes: &mut impl Read, path: &Path) -> io::Result<()> {
    let (mut file, mut part) = (File::create_new(path)?, Vec::new());
    while bytes.by_ref().take(WRITE_BYTES).read_to_end(&mut part)? > 0 {
        file.write_all(&part)?;
        part.clear();
    }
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
