//! A slot's files: `in`, which tasks can only read, and `work`, in which they run.
//!
//! The warden's own working directory is `work`, so it names files as its tasks do.

use std::fs::{self, File, Permissions};
use std::io::{self, BufWriter, ErrorKind, Read};
use std::os::unix::fs::PermissionsExt;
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
/// With less than this free, a program's failure is put down to the disk.
const FULL_BYTES: u64 = 1 << 20;

pub struct Folder {
    root: PathBuf,
}

impl Folder {
    pub fn enter(root: PathBuf) -> io::Result<Self> {
        let folder = Self { root };
        fs::create_dir(folder.work())?;
        env::set_current_dir(folder.work())?;
        fs::create_dir(INPUTS)?;
        Ok(folder)
    }

    pub fn work(&self) -> PathBuf {
        self.root.join("work")
    }

    pub fn lay_out(&self, inputs: &[InputFile], bytes: &mut impl Read) -> Result<(), Fault> {
        for input in inputs {
            let path = Path::new(INPUTS).join(&input.name);
            let mut bytes = bytes.take(input.size);
            let failure = |error| Fault::Task(format!("input {}: {error}", input.name));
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

    /// Returns the file that standard output goes to, if that is the task's output.
    pub fn prepare_output(&self, form: OutputForm) -> io::Result<Option<File>> {
        match form {
            OutputForm::Path => Ok(None),
            OutputForm::Folder => fs::create_dir(OUTPUT).map(|()| None),
            OutputForm::Stdout => File::create_new(OUTPUT).map(Some),
        }
    }

    /// Takes the output. No process of the task is left to swap it for a link meanwhile.
    pub fn collect(&self, spool: &Path) -> Result<Verdict, Fault> {
        unlock(&self.work())?;
        let metadata = fs::symlink_metadata(OUTPUT)
            .map_err(|_| Fault::Task("the program ended well but wrote no output".to_owned()))?;
        let tree = metadata.is_dir();
        let mut path = Path::new(OUTPUT);
        if tree {
            path = Path::new("../output.tar");
            corvid_tree::pack(Path::new(OUTPUT), BufWriter::new(File::create(path)?))
                .map_err(|error| Fault::Task(format!("bad output: {error}")))
                .inspect_err(|_| drop(fs::remove_file(path)))?;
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

    /// Leaves nothing for the next task to find.
    pub fn clear(&self, inputs: &[InputFile]) -> io::Result<()> {
        unlock(&self.work())?;
        empty(&self.work())?;
        if inputs.is_empty() { Ok(()) } else { empty(Path::new(INPUTS)) }
    }

    pub fn disk_is_full(&self) -> bool {
        rustix::fs::statvfs(&self.root).is_ok_and(|disk| disk.f_bavail * disk.f_frsize < FULL_BYTES)
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        // The node's next start removes whatever this cannot.
        let _ = empty(&self.root).and_then(|()| fs::remove_dir(&self.root));
    }
}

/// Whether the task's output and scratch files together exceed `limit_bytes`.
pub fn exceeds(limit_bytes: u64) -> bool {
    let mut sizes = walk(Path::new("."), |_| ()).map(|size| size.saturating_add(ENTRY_BYTES));
    let mut used: u64 = 0;
    sizes.any(|size| {
        used = used.saturating_add(size);
        used - ENTRY_BYTES > limit_bytes
    })
}

/// The size of each entry under `root`, without following links. `enter` sees each folder before
/// it is listed. Entries that vanish or cannot be read are skipped.
fn walk(root: &Path, enter: impl Fn(&Path)) -> impl Iterator<Item = u64> {
    let mut pending = vec![root.to_owned()];
    let mut listing: Option<fs::ReadDir> = None;
    iter::from_fn(move || {
        loop {
            let Some(Ok(entry)) = listing.as_mut().and_then(Iterator::next) else {
                let folder = pending.pop()?;
                enter(&folder);
                listing = fs::read_dir(folder).ok();
                continue;
            };
            match entry.metadata() {
                Ok(metadata) if metadata.is_dir() => {
                    pending.push(entry.path());
                    return Some(0);
                }
                Ok(metadata) => return Some(metadata.len()),
                Err(_) => {}
            }
        }
    })
}

/// Removes everything in a folder, even what a task has made unreadable or read-only.
pub fn empty(folder: &Path) -> io::Result<()> {
    let remove_entries = || {
        fs::read_dir(folder)?.try_for_each(|entry| {
            let entry = entry?;
            if entry.file_type()?.is_dir() {
                fs::remove_dir_all(entry.path())
            } else {
                fs::remove_file(entry.path())
            }
        })
    };
    match remove_entries() {
        Err(error) if error.kind() == ErrorKind::PermissionDenied => {
            walk(folder, |path| drop(unlock(path))).for_each(drop);
            remove_entries()
        }
        result => result,
    }
}

/// Gives the owner back any right to a folder that a task took away.
fn unlock(folder: &Path) -> io::Result<()> {
    if fs::metadata(folder)?.permissions().mode() & 0o700 == 0o700 {
        return Ok(());
    }
    fs::set_permissions(folder, Permissions::from_mode(0o700))
}
