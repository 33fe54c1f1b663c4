//! A slot's files: `in`, which tasks can only read, `work`, in which they run, and `out`, which
//! holds their standard output.
//!
//! The warden's own working directory is `work`, so it names files as its tasks do.

use std::fs::{self, File, Permissions};
use std::io::{self, BufWriter, ErrorKind, Read};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::{env, iter};

use corvid_core::ids::Hash;
use corvid_core::pack::Blob;

use super::Fault;
use crate::protocol::{INPUTS, InputFile, InputForm, OUTPUT, OutputForm, Verdict};

/// Outputs up to this size travel in the verdict, which spares the node any file operation.
const SMALL_BYTES: u64 = 64 << 10;
/// What every file or folder but one counts for, so that a flood of empty ones meets the limit.
const ENTRY_BYTES: u64 = 512;
/// The folder of [`WRITTEN`], which the sandbox lets a task open but not replace.
pub const OUT: &str = "../out";
/// The task's standard output, or the archive of its folder.
pub const WRITTEN: &str = "../out/output";

pub struct Folder {
    root: PathBuf,
}

impl Folder {
    pub fn enter(root: PathBuf) -> io::Result<Self> {
        let folder = Self { root };
        fs::create_dir(folder.work())?;
        env::set_current_dir(folder.work())?;
        fs::create_dir(INPUTS)?;
        fs::create_dir(OUT)?;
        Ok(folder)
    }

    pub fn work(&self) -> PathBuf {
        self.root.join("work")
    }

    pub fn lay_out(&self, inputs: &[InputFile], bytes: &mut impl Read) -> Result<(), Fault> {
        for input in inputs {
            let path = Path::new(INPUTS).join(&input.name);
            let mut bytes = bytes.take(input.size);
            let failure = |error| blame(&format!("input {}", input.name), error);
            match &input.form {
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
        }
        Ok(())
    }

    /// Takes the output. No process of the task is left to swap it for a link meanwhile.
    pub fn collect(&self, form: OutputForm, spool: &Path) -> Result<Verdict, Fault> {
        self.unlock()?;
        let mut path = Path::new(if form == OutputForm::Stdout { WRITTEN } else { OUTPUT });
        let metadata = fs::symlink_metadata(path)
            .map_err(|_| Fault::Task("the program ended well but wrote no output".to_owned()))?;
        let tree = metadata.is_dir();
        if tree {
            path = Path::new(WRITTEN);
            let packed = corvid_tree::pack(Path::new(OUTPUT), BufWriter::new(File::create(path)?));
            packed.map_err(|error| match blame("bad output", error) {
                Fault::Host(error) if error.kind() == ErrorKind::StorageFull => {
                    Fault::NoRoom(walk(Path::new(OUTPUT)).filter_map(size_of_entry).sum())
                }
                fault => fault,
            })?;
        } else if !metadata.is_file() {
            return Err(Fault::Task("bad output: it is a link or a special file".to_owned()));
        } else if metadata.permissions().mode() & 0o600 != 0o600 {
            fs::set_permissions(path, Permissions::from_mode(0o600))?;
        }

        let mut file = File::open(path)?;
        let size = file.metadata()?.len();
        if size <= SMALL_BYTES {
            let mut bytes = vec![0; size as usize];
            file.read_exact(&mut bytes)?;
            fs::remove_file(path)?;
            return Ok(Verdict::Small(Blob { hash: Hash::of(&bytes), size, tree }, bytes));
        }
        let hash = blake3::Hasher::new().update_reader(file)?.finalize().into();
        fs::rename(path, spool)?;
        Ok(Verdict::Spooled(Blob { hash, size, tree }))
    }

    /// A task can change the mode of the runner's folder, its slot's, and those in that.
    fn unlock(&self) -> io::Result<()> {
        let work = self.work();
        let folders: Vec<_> = work.ancestors().take(3).collect();
        folders.into_iter().rev().chain([Path::new(OUT)]).try_for_each(unlock)
    }

    /// Leaves nothing for the next task to find.
    pub fn clear(&self) -> io::Result<()> {
        self.clear_all_but_inputs()?;
        empty(Path::new(INPUTS))
    }

    pub fn clear_all_but_inputs(&self) -> io::Result<()> {
        self.unlock()?;
        fs::remove_file(WRITTEN).or_else(ignore_missing)?;
        empty(&self.work())
    }
}

/// Names and modes are the task's doing. Any other error of the file system is this machine's.
fn blame(what: &str, error: corvid_tree::Error) -> Fault {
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

fn ignore_missing(error: io::Error) -> io::Result<()> {
    if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) }
}

impl Drop for Folder {
    fn drop(&mut self) {
        // The node's next start removes whatever this cannot.
        let _ = empty(&self.root).and_then(|()| fs::remove_dir(&self.root));
    }
}

/// Whether the files in the working folder, and others of these sizes, together exceed `limit_bytes`.
pub fn exceeds(limit_bytes: u64, others: impl Iterator<Item = u64>) -> Result<bool, Fault> {
    let mut used: u64 = 0;
    for size in others.map(Some).chain(walk(Path::new(".")).map(size_of_entry)) {
        let too_deep = || Fault::Task("nested folders deeper than a path can name".to_owned());
        used = used.saturating_add(size.ok_or_else(too_deep)?).saturating_add(ENTRY_BYTES);
        if used - ENTRY_BYTES > limit_bytes {
            return Ok(true);
        }
    }
    Ok(false)
}

fn size_of_entry(entry: Option<fs::Metadata>) -> Option<u64> {
    entry.map(|it| if it.is_dir() { 0 } else { it.len() })
}

/// Changes if a task changes its inputs, as it can where the sandbox is off.
pub fn state_of_inputs() -> Vec<(u64, u64, i64, i64)> {
    let state = |it: fs::Metadata| (it.ino(), it.len(), it.ctime(), it.ctime_nsec());
    walk(Path::new(INPUTS)).flatten().map(state).collect()
}

/// Each entry under `root`, without following links, and `None` for a folder whose path
/// is too long to list it. Entries that vanish or cannot be read are skipped.
fn walk(root: &Path) -> impl Iterator<Item = Option<fs::Metadata>> {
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
                pending.extend(metadata.is_dir().then(|| entry.path()));
                return Some(Some(metadata));
            }
        }
    })
}

/// Removes everything in a folder, even what a task has made unreadable or read-only, or nested
/// without end. It goes on after an error, and gives the first.
pub fn empty(folder: &Path) -> io::Result<()> {
    unlock(folder)?;
    let remove = |entry: io::Result<fs::DirEntry>| {
        let entry = entry?;
        let path = entry.path();
        if entry.file_type()?.is_dir() {
            fs::remove_dir_all(&path).or_else(|_| dismantle(&path))
        } else {
            fs::remove_file(path)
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
