//! Writing datasets to a disk. Each appears whole or not at all, over a power cut too: it is written
//! in a scratch folder, made durable, and only then given its name.

use std::collections::hash_map::{Entry, HashMap};
use std::fs::{self, File};
use std::io::{self, Seek};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use corvid_api::Content;
use tempfile::TempDir;

use super::download::verify;
use super::upload::Source;

const SCRATCH: &str = ".corvid-drafts-";

#[derive(Default)]
pub struct Drafts {
    /// The device of each folder that has been written in.
    devices: HashMap<PathBuf, u64>,
    /// One for each device, since a rename cannot cross them.
    scratch: HashMap<u64, Scratch>,
    begun: u64,
    /// Each finished draft, its destination, and whether it may replace a file.
    finished: Vec<(PathBuf, PathBuf, bool)>,
    placed: Placed,
}

/// The files that hold what was asked for, by device and inode. A disk can take two paths for one in
/// more ways than can be foreseen, and one result must not replace another then.
#[derive(Default)]
struct Placed(HashMap<(u64, u64), PathBuf>);

impl Placed {
    /// `None` for a file with several links, of which one can be replaced alone.
    fn identity(path: &Path) -> Option<(u64, u64)> {
        let found = path.symlink_metadata().ok().filter(|it| it.nlink() == 1)?;
        Some((found.dev(), found.ino()))
    }

    fn note(&mut self, path: &Path) {
        self.0.extend(Self::identity(path).map(|it| (it, path.to_owned())));
    }

    /// Another path of the same file. An inode's number may have been given anew since.
    fn alias(&self, path: &Path) -> Option<&PathBuf> {
        let identity = Self::identity(path)?;
        self.0.get(&identity).filter(|it| *it != path && Self::identity(it) == Some(identity))
    }
}

/// It is locked while in use, so a later command can tell one that was left behind.
struct Scratch {
    folder: TempDir,
    lock: File,
}

impl Scratch {
    fn new(beside: &Path) -> io::Result<Self> {
        let folder = TempDir::with_prefix_in(SCRATCH, beside)?;
        let lock = File::open(&folder)?;
        // Where a folder cannot be locked, as on NFS, no other command can lock and remove it either.
        _ = lock.lock();
        fs::create_dir(folder.path().join(LOCKED))?;
        Ok(Self { folder, lock })
    }
}

/// In a scratch folder, this shows that its maker has got as far as locking it.
const LOCKED: &str = "locked";

/// Removes what commands that were killed have left. One that it cannot remove does no harm.
fn sweep(folder: &Path) {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    for left in entries.filter(|it| it.file_name().to_string_lossy().starts_with(SCRATCH)) {
        if left.path().join(LOCKED).exists()
            && File::open(left.path()).is_ok_and(|lock| lock.try_lock().is_ok())
        {
            _ = fs::remove_dir_all(left.path());
        }
    }
}

pub struct Draft {
    pub file: File,
    path: PathBuf,
    destination: PathBuf,
}

impl Drafts {
    pub fn begin(&mut self, destination: &Path) -> anyhow::Result<Draft> {
        let folder = folder_of(destination);
        let mut begin = || {
            if !self.devices.contains_key(folder) {
                fs::create_dir_all(folder)?;
                sweep(folder);
                self.devices.insert(folder.to_owned(), folder.metadata()?.dev());
            }
            let scratch = match self.scratch.entry(self.devices[folder]) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(place) => place.insert(Scratch::new(folder)?),
            };
            self.begun += 1;
            let path = scratch.folder.path().join(self.begun.to_string());
            let file = File::options().read(true).write(true).create_new(true).open(&path)?;
            io::Result::Ok(Draft { file, path, destination: destination.to_owned() })
        };
        begin().with_context(|| format!("cannot write in {}", folder.display()))
    }

    /// Readies a draft for [`Self::publish`]. Something else that is at its destination stays, unless
    /// it is a file and `replace` is set.
    pub fn finish(
        &mut self,
        mut draft: Draft,
        content: &Content,
        replace: bool,
    ) -> anyhow::Result<()> {
        let destination = draft.destination.clone();
        let existing = destination.symlink_metadata();
        if let Ok(existing) = &existing {
            let (shown, is_like) = (destination.display(), existing.is_dir() == content.tree);
            let is_like = is_like && (existing.is_dir() || existing.is_file());
            if is_like && draft.is_in_place(content)? {
                self.placed.note(&destination);
                return Ok(());
            } else if content.tree || !is_like {
                bail!("{shown} is in the way");
            }
            ensure!(replace, "{shown} holds other bytes; --force replaces it");
        }
        let finished = draft.path.with_extension("finished");
        match content.tree {
            true => draft.unpack(&finished)?,
            false => fs::rename(&draft.path, &finished)?,
        }
        self.finished.push((finished, destination, replace && existing.is_ok()));
        Ok(())
    }

    /// Puts the finished drafts in place. Their names are durable after the next sync.
    pub fn publish(&mut self) -> anyhow::Result<()> {
        self.publish_each()?.into_values().next().map_or(Ok(()), Err)
    }

    /// The same, but gives the destinations that could not be written, each with the cause.
    pub fn publish_each(&mut self) -> anyhow::Result<HashMap<PathBuf, anyhow::Error>> {
        let finished = std::mem::take(&mut self.finished);
        let lone_file = match &finished[..] {
            [] => return Ok(HashMap::new()),
            [(draft, ..)] if draft.is_file() => Some(draft),
            _ => None,
        };
        match lone_file {
            Some(draft) => File::open(draft)?.sync_all().context("cannot sync what was written")?,
            None => self.sync()?,
        }
        let mut place = |(draft, destination, replace): &(PathBuf, PathBuf, bool)| {
            // Another command may have written there since, or the disk may take two names for one.
            let alias = replace.then(|| self.placed.alias(destination)).flatten();
            if (!replace || alias.is_some()) && destination.exists() {
                return match alias {
                    _ if hash_of(draft)? == hash_of(destination)? => Ok(()),
                    Some(other) => bail!("{destination:?} and {other:?} are one file on this disk"),
                    None => bail!("{destination:?} is in the way"),
                };
            }
            fs::rename(draft, destination)
                .with_context(|| format!("cannot write {destination:?}"))?;
            self.placed.note(destination);
            Ok(())
        };
        Ok(finished
            .into_iter()
            .filter_map(|it| place(&it).err().map(|cause| (it.1, cause)))
            .collect())
    }

    /// One call for each device, where a plan's results would take an fsync each.
    pub fn sync(&self) -> anyhow::Result<()> {
        let synced = self.scratch.values().try_for_each(|it| rustix::fs::syncfs(&it.lock));
        synced.context("cannot sync what was written")
    }
}

impl Draft {
    /// Whether its disk takes names that differ only in case for one.
    pub fn ignores_case(&self) -> bool {
        self.path.with_file_name(LOCKED.to_uppercase()).exists()
    }

    fn unpack(&mut self, folder: &Path) -> anyhow::Result<()> {
        self.file.rewind()?;
        Ok(corvid_tree::unpack(io::BufReader::new(&mut self.file), folder)?)
    }

    fn is_in_place(&mut self, content: &Content) -> anyhow::Result<bool> {
        let Ok(hash) = hash_of(&self.destination) else { return Ok(false) };
        let is_same = verify(hash, content).is_ok();
        if is_same || !content.tree {
            return Ok(is_same);
        }
        // An archive from another `tar` has another hash than the same files get here.
        let scratch = TempDir::new_in(folder_of(&self.path))?;
        let tree = scratch.path().join("tree");
        self.unpack(&tree)?;
        Ok(hash == hash_of(&tree)?)
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.path);
    }
}

/// Makes one published file or folder durable, with its name.
pub fn sync(path: &Path) -> anyhow::Result<()> {
    let sync = || {
        let file = File::open(path)?;
        if file.metadata()?.is_dir() {
            return Ok(rustix::fs::syncfs(file)?);
        }
        file.sync_all()?;
        File::open(folder_of(path))?.sync_all()
    };
    sync().with_context(|| format!("cannot sync {}", path.display()))
}

/// Removes a file or folder if another holds the very same.
pub fn remove_copy(copy: &Path, of: &Path) -> anyhow::Result<()> {
    let (Ok(found), Ok(kept)) = (copy.symlink_metadata(), of.symlink_metadata()) else {
        return Ok(());
    };
    if found.file_type() != kept.file_type()
        || !(found.is_file() || found.is_dir())
        || hash_of(copy).ok() != Some(hash_of(of)?)
    {
        return Ok(());
    }
    sync(of)?;
    // It goes whole, by way of a scratch folder.
    let scratch = Scratch::new(folder_of(copy))?;
    Ok(fs::rename(copy, scratch.folder.path().join("copy"))?)
}

fn hash_of(path: &Path) -> anyhow::Result<blake3::Hash> {
    let mut hasher = blake3::Hasher::new();
    // With a folder before it, a file named `-` is not standard input.
    Source::at(&Path::new(".").join(path)).write_to(&mut hasher)?;
    Ok(hasher.finalize())
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
