//! Lays out a task's inputs so that they look the same on every node, and afresh for every try.
//!
//! Each gets one time and mode. A disk lists a folder in an order of its own, so where the warden has
//! mounts, the names lie in memory, which lists them in the order of their making. Large inputs stay
//! on the disk, and each file is mounted on its name. If they have too many files for that, they are
//! [shown sorted](super::sorting) as a whole. A program that such mounts [hinder](super::moves) gets plain files.
//!
//! They are the run's own copies, so it may write beside them, as readers do with an index or a lock.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Read};
use std::mem;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, statfs, utimensat};
use rustix::mount::{MountFlags, mount_bind};
use walkdir::WalkDir;

use super::sorting::{self, lists_newest_first, name_in_order};
use super::unpacking::{RUNNER_FOLDER, path_of, unpack, write_in_order};
use super::{Fault, attributes, folder, namespaces};
use crate::Doubt;
use crate::protocol::{DATA, INPUT_TIME, INPUTS, InputFile, MEMORY_INPUT_BYTES};
use crate::shelf::sum_of;

const FOLDERS: [&str; 2] = [INPUTS, DATA];
/// The least that a file takes in memory.
const PAGE_BYTES: u64 = 4 << 10;
/// Each file of large inputs may have a name, and a page or a mount, in memory while those pages are within
/// one part in this many of the memory limit, or within what small inputs may take.
const NAMES_SHARE: u64 = 16;
/// Each takes two of the kernel's 100,000 mounts, past which files of any size would be copied.
const MOST_NAMES: u64 = 1 << 15;
/// Files of up to this size in all are read before any is written, so that they need no draft.
const BRIEF_BYTES: u64 = 256 << 10;
/// Where inputs are unpacked, before they get their names.
const SMALL_DRAFT: &str = ".d";
const LARGE_DRAFT: &str = "../../large/draft";
/// On the disk. It stands for the run's folder, if all the inputs lie there.
const LARGE: &str = "../../large";

/// A folder in memory has this size while it is empty, and grows with each entry.
const EMPTY_BYTES: u64 = 40;

/// Where the names of the inputs lie.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Home {
    /// Beside the working folder, on the disk.
    #[default]
    Disk,
    /// Beside it, in memory.
    Run,
    /// In memory of their own.
    Apart,
}

#[derive(Default)]
pub struct Inputs {
    home: Home,
    /// While the folders are in memory: whether they list the newest entry first, as most kernels do.
    newest_first: Option<bool>,
    /// The files that have come from the disk or the shelf.
    borrowed: Vec<Borrowed>,
    /// The folders on which one of [`LARGE`] is mounted.
    covered: Vec<&'static Path>,
    /// Where each input lies that a run with mounts reads from the disk, and the sum of its bytes.
    sums: Vec<(PathBuf, u32)>,
    has_large: bool,
    bytes_in_memory: u64,
    laid_out: HashMap<PathBuf, Stamp>,
    /// What the folders then took in memory.
    bare_bytes: u64,
}

struct Borrowed {
    from: PathBuf,
    to: PathBuf,
    is_mounted: bool,
}

/// An entry's inode and mode, and a file's size and times, of which no program can set the first back.
type Stamp = (u64, u32, Option<(u64, [i64; 3])>);

fn stamp(it: &fs::Metadata) -> Stamp {
    let times = [it.ctime(), it.ctime_nsec(), it.mtime()];
    (it.ino(), it.mode(), (!it.is_dir()).then_some((it.len(), times)))
}

impl Inputs {
    /// Moves the folders, which are empty.
    pub fn move_to(&mut self, home: Home) -> io::Result<()> {
        if home == self.home {
            return Ok(());
        }
        let folders =
            |home| FOLDERS.map(Path::new).into_iter().filter(move |_| home == Home::Apart);
        folders(mem::replace(&mut self.home, home)).try_for_each(namespaces::unmount)?;
        folders(home).try_for_each(namespaces::mount_memory)?;
        self.newest_first =
            (home != Home::Disk).then(|| lists_newest_first(INPUTS.as_ref())).transpose()?;
        Ok(())
    }

    /// Whether they have other mounts than the working folder.
    pub fn are_apart(&self) -> bool {
        self.home == Home::Apart || !self.covered.is_empty()
    }

    pub fn lay_out(
        &mut self,
        inputs: &mut [InputFile],
        bytes: &mut impl Read,
        memory_bytes: u64,
    ) -> Result<(), Fault> {
        let is_named = inputs.iter().any(|it| it.path.is_some());
        let folder = Path::new(if is_named { DATA } else { INPUTS });
        let own_bytes = own_bytes(inputs);
        let (has_mounts, has_kept) =
            (self.newest_first.is_some(), inputs.iter().any(|it| it.kept.is_some()));
        self.has_large = has_mounts && own_bytes > MEMORY_INPUT_BYTES;
        if has_mounts && own_bytes <= BRIEF_BYTES && inputs.iter().all(InputFile::is_plain) {
            self.bytes_in_memory = inputs.iter().map(InputFile::bytes).sum();
            let mut made = write_in_order(inputs, bytes, folder, self.newest_first == Some(true))?;
            link_all(inputs, Path::new(INPUTS), self.newest_first == Some(true))?;
            let links = inputs.iter().filter(|it| it.path.is_some());
            made.extend(links.map(|it| Path::new(INPUTS).join(&it.name)));
            return Ok(self.finish(made)?);
        }
        let draft = match self.has_large {
            true => LARGE_DRAFT.into(),
            false if has_kept || has_mounts && !inputs.is_empty() => folder.join(SMALL_DRAFT),
            false => folder.to_owned(),
        };
        if draft != folder {
            fs::create_dir_all(&draft)?;
        }
        // The node's own disk may be memory too.
        let (mut is_memory, place) = ([None; 2], [&draft, Path::new(RUNNER_FOLDER)]);
        self.bytes_in_memory = 0;
        for input in &*inputs {
            let at = usize::from(input.kept.is_some());
            let ask = || statfs(place[at]).is_ok_and(|it| it.f_type == libc::TMPFS_MAGIC);
            self.bytes_in_memory +=
                input.bytes() * u64::from(*is_memory[at].get_or_insert_with(ask));
        }
        let sums = unpack(inputs, bytes, &draft, self.has_large)?;
        let large = inputs.iter().flat_map(|it| &it.kept).map(path_of);
        let mut large = large.chain(self.has_large.then(|| draft.clone())).flat_map(WalkDir::new);
        let names = (memory_bytes / NAMES_SHARE).max(MEMORY_INPUT_BYTES) / PAGE_BYTES;
        let is_crowded = has_mounts && large.nth(names.min(MOST_NAMES) as usize).is_some();
        let place_of = |input: &InputFile| match &input.kept {
            _ if is_crowded => on_disk(folder).join(input.place()),
            Some(kept) => path_of(kept),
            None => draft.join(input.place()),
        };
        let sums = sums.into_iter().filter(|_| has_mounts);
        self.sums = sums.map(|(position, sum)| (place_of(&inputs[position]), sum)).collect();
        if is_crowded {
            return Ok(self.show_from_disk(inputs, &draft, folder)?);
        }
        if draft != folder {
            name_in_order(&draft, folder, self.newest_first == Some(true), |from, to| {
                if from.starts_with(folder) {
                    return fs::rename(from, to);
                }
                // It lies where any task can change what new files inherit.
                attributes::reset(from, 0o644)?;
                let is_mounted = has_mounts && mount_or_copy(from, to)?;
                self.borrowed.push(Borrowed { from: from.into(), to: to.into(), is_mounted });
                if has_mounts { Ok(()) } else { fs::rename(from, to) }
            })?;
            if !self.has_large {
                fs::remove_dir_all(draft)?;
            }
        }
        link_all(inputs, Path::new(INPUTS), self.newest_first == Some(true))?;
        Ok(self.finish(self.entries().map(|it| it.0).collect())?)
    }

    /// Dates all that the folders hold, and notes how it then is.
    fn finish(&mut self, entries: Vec<PathBuf>) -> io::Result<()> {
        self.bare_bytes = if entries.is_empty() { 0 } else { self.used_bytes()? };
        for path in entries {
            date(&path)?;
            let then = stamp(&path.symlink_metadata()?);
            self.laid_out.insert(path, then);
        }
        // One that stays as it is need not be reset after the try.
        let is_dated = |it: fs::Metadata| {
            [it.atime(), it.atime_nsec(), it.mtime(), it.mtime_nsec()]
                == [INPUT_TIME, 0, INPUT_TIME, 0]
        };
        let folders = FOLDERS.map(Path::new).into_iter();
        folders.filter(|it| !it.metadata().is_ok_and(is_dated)).try_for_each(date)
    }

    fn show_from_disk(
        &mut self,
        inputs: &[InputFile],
        draft: &Path,
        folder: &Path,
    ) -> io::Result<()> {
        self.has_large = true;
        FOLDERS.map(Path::new).into_iter().try_for_each(|it| fs::create_dir_all(on_disk(it)))?;
        name_in_order(draft, &on_disk(folder), false, |from, to| {
            if !from.starts_with(draft) {
                self.borrowed.push(Borrowed {
                    from: from.into(),
                    to: to.into(),
                    is_mounted: false,
                });
            }
            fs::rename(from, to).or_else(|_| fs::copy(from, to).map(drop))
        })?;
        link_all(inputs, &on_disk(INPUTS.as_ref()), false)?;
        self.move_to(Home::Disk)?;
        for target in FOLDERS.map(Path::new) {
            let (whole, scratch) = (on_disk(target), on_disk(target).with_extension("changes"));
            for entry in WalkDir::new(&whole).contents_first(true) {
                let entry = entry?;
                if !entry.path_is_symlink() {
                    attributes::reset(
                        entry.path(),
                        if entry.file_type().is_dir() { 0o755 } else { 0o644 },
                    )?;
                }
                date(entry.path())?;
            }
            fs::create_dir(&scratch)?;
            if !sorting::show(&whole, target, &scratch, MountFlags::empty())? {
                mount_bind(&whole, target)?;
            }
            self.covered.push(target);
        }
        (self.bare_bytes, self.laid_out) = (0, self.entries().collect());
        Ok(())
    }

    /// The size of each entry that the task has added, and by how much each input has grown.
    pub fn additions(&self) -> impl Iterator<Item = u64> {
        let bytes = |it: &Stamp| it.2.map_or(0, |(bytes, _)| bytes);
        let movable = self.movable_sizes();
        self.entries().filter_map(move |(path, now)| {
            let given = movable.get(&now.0).copied();
            match self.laid_out.get(&path) {
                Some(then) => {
                    bytes(&now).checked_sub(given.unwrap_or(bytes(then))).filter(|&it| it > 0)
                }
                None => Some(bytes(&now).saturating_sub(given.unwrap_or(0))),
            }
        })
    }

    /// Whether a file has been written to or removed.
    pub fn are_altered(&self) -> bool {
        let content = |it: &Stamp| it.2.map(|(bytes, [.., modified])| (bytes, modified));
        self.any(|then, now| content(then) != content(now))
    }

    /// Whether an entry has gone, or has changed as by a link or a rename.
    pub fn are_moved(&self) -> bool {
        let modified = |it: &Stamp| it.2.map(|(_, [.., modified])| modified);
        self.any(|then, now| {
            then.0 != now.0 || then != now && then.1 == now.1 && modified(then) == modified(now)
        })
    }

    /// Whether anything has changed, even if only for a while.
    pub fn are_touched(&self) -> bool {
        let mut all = self.laid_out.keys().map(PathBuf::as_path).chain(FOLDERS.map(Path::new));
        self.any(|then, now| then != now)
            || all.any(|it| !it.symlink_metadata().is_ok_and(|it| it.mtime() == INPUT_TIME))
    }

    /// Whether an entry has gone, or differs so from how it was laid out.
    fn any(&self, differs: impl Fn(&Stamp, &Stamp) -> bool) -> bool {
        self.laid_out.iter().any(|(path, then)| {
            path.symlink_metadata().map_or(true, |it| differs(then, &stamp(&it)))
        })
    }

    /// The size with which each file was laid out, by its inode, if the task can move or link it.
    pub fn movable_sizes(&self) -> HashMap<u64, u64> {
        let all = self.laid_out.values().filter(|_| !self.are_apart());
        all.filter_map(|&(inode, _, file)| Some((inode, file?.0))).collect()
    }

    /// Beside the working folder, they count with that instead.
    pub fn added_bytes_in_memory(&self) -> io::Result<u64> {
        Ok(self.used_bytes()?.saturating_sub(self.bare_bytes))
    }

    fn used_bytes(&self) -> io::Result<u64> {
        FOLDERS
            .map(Path::new)
            .into_iter()
            .filter(|_| self.home == Home::Apart)
            .map(namespaces::used_bytes)
            .sum()
    }

    /// Whether the task has written to the disk through those that are mounted from it.
    pub fn are_written(&self) -> bool {
        if !self.covered.is_empty() {
            return self.entries().collect::<HashMap<_, _>>() != self.laid_out;
        }
        self.borrowed.iter().any(|it| it.is_mounted && !self.is_as_laid_out(&it.from, &it.to))
    }

    fn is_as_laid_out(&self, file: &Path, name: &Path) -> bool {
        file.symlink_metadata().is_ok_and(|it| self.laid_out.get(name) == Some(&stamp(&it)))
    }

    /// Reads those on the disk, which must have their bytes unless the task has changed them.
    pub fn doubt(&self) -> Option<Doubt> {
        let is_sound = |(path, sum): &(PathBuf, u32)| sum_of(path).is_ok_and(|it| it == *sum);
        (!self.sums.iter().all(is_sound) && !self.are_written()).then_some(Doubt::Inputs)
    }

    /// Leaves on the shelf only the files that the run has not changed, in any way.
    pub fn give_back(&self) {
        let is_whole = !self.covered.is_empty() && !self.borrowed.is_empty() && !self.are_written();
        for Borrowed { from, to, .. } in &self.borrowed {
            // One that is missing only has to be laid out again.
            _ = match is_whole || self.is_as_laid_out(to, to) {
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
        mem::take(&mut self.covered).into_iter().try_for_each(namespaces::unmount)?;
        if !mem::take(&mut self.borrowed).is_empty() {
            // That ends all of their mounts in one call.
            self.move_to(Home::Disk)?;
        }
        if mem::take(&mut self.has_large) {
            folder::remove(Path::new(LARGE))?;
        }
        (self.laid_out, self.sums) = Default::default();
        self.used_folders().try_for_each(folder::empty)
    }

    /// In memory, one call tells that a folder is empty.
    fn used_folders(&self) -> impl Iterator<Item = &'static Path> + use<> {
        let is_in_memory = self.newest_first.is_some();
        let is_empty =
            move |it: &Path| is_in_memory && it.metadata().is_ok_and(|it| it.len() == EMPTY_BYTES);
        FOLDERS.map(Path::new).into_iter().filter(move |&it| !is_empty(it))
    }

    fn entries(&self) -> impl Iterator<Item = (PathBuf, Stamp)> + use<> {
        let all = self.used_folders().flat_map(folder::entries).flatten();
        all.map(|(entry, metadata)| (entry.path(), stamp(&metadata)))
    }
}

fn own_bytes(inputs: &[InputFile]) -> u64 {
    inputs.iter().filter(|it| it.kept.is_none()).map(|it| it.bytes().max(PAGE_BYTES)).sum()
}

/// Whether none would stay on the disk.
pub fn are_small(inputs: &[InputFile]) -> bool {
    own_bytes(inputs) <= MEMORY_INPUT_BYTES && inputs.iter().all(|it| it.kept.is_none())
}

/// Takes from the shelf what is no longer as it was sent. Gives the positions of all that must be sent again.
pub fn wanted_again(inputs: &mut [InputFile]) -> io::Result<Vec<usize>> {
    for kept in inputs.iter_mut().flat_map(|it| &mut it.kept) {
        let path = path_of(kept);
        if kept.sum.take_if(|sum| sum_of(&path).ok() != Some(*sum)).is_some() {
            folder::remove_entry(&path, path.is_dir()).or_else(folder::ignore_missing)?;
        }
    }
    Ok((0..inputs.len()).filter(|&it| inputs[it].is_sent()).collect())
}

fn on_disk(folder: &Path) -> PathBuf {
    Path::new(LARGE).join(folder.file_name().unwrap_or_default())
}

/// Lists those that have names of their own.
fn link_all(inputs: &[InputFile], listing: &Path, newest_first: bool) -> io::Result<()> {
    let mut links = Vec::from_iter(inputs.iter().flat_map(|it| it.path.as_ref().zip(Some(it))));
    if newest_first {
        links.reverse();
    }
    links
        .into_iter()
        .try_for_each(|(path, it)| symlink(Path::new(DATA).join(path), listing.join(&it.name)))
}

/// Modes need no such pass, since they follow the warden's own mask.
fn date(path: &Path) -> io::Result<()> {
    let time = Timespec { tv_sec: INPUT_TIME, tv_nsec: 0 };
    let times = Timestamps { last_access: time, last_modification: time };
    Ok(utimensat(CWD, path, &times, AtFlags::SYMLINK_NOFOLLOW)?)
}

/// Tells whether it is mounted.
fn mount_or_copy(from: &Path, to: &Path) -> io::Result<bool> {
    File::create_new(to)?;
    if from.metadata()?.len() > PAGE_BYTES && mount_bind(from, to).is_ok() {
        return Ok(true);
    }
    fs::copy(from, to).map(|_| false)
}
