//! The folder that a rehearsal writes into. Nothing in it is deleted unless a rehearsal made it.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{self, Path, PathBuf};

use crate::disk;
use crate::error::{At, Error, Result};
use crate::programs::DEPLOYMENT;
use crate::setup::{FORECAST, KEYS, NODES, WORLD};

const MARKER: &str = ".corvid-rehearsal";
/// Where a rehearsal is made ready while the earlier one is still there.
const DRAFT: &str = "draft";
const FOLDERS: [&str; 3] = [NODES, WORLD, DEPLOYMENT];

/// Keeps other rehearsals out of the folder for as long as it lives.
#[derive(Debug)]
pub struct Workspace {
    pub(crate) dir: PathBuf,
    _lock: File,
}

impl Workspace {
    /// Takes a folder that is new, empty, or holds only an earlier rehearsal, which is deleted.
    /// The reports may lie in it too. A refusal changes nothing.
    pub fn claim(dir: &Path, reports: &[&Path]) -> Result<Self> {
        let workspace = Self::hold(dir, reports)?;
        workspace.renew(|_| Ok(())).map(|()| workspace)
    }

    /// As [`Self::claim`], but the earlier rehearsal stays.
    pub fn hold(dir: &Path, reports: &[&Path]) -> Result<Self> {
        let refuse =
            |cause: String| Err(Error::File { path: dir.into(), cause: io::Error::other(cause) });
        let marker = dir.join(MARKER);
        let absolute = reports.iter().map(|report| path::absolute(report).at(report));
        let reports = absolute.collect::<Result<Vec<_>>>()?;
        let entries = match fs::read_dir(path::absolute(dir).at(dir)?) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            listing => listing.and_then(Iterator::collect).at(dir)?,
        };
        for entry in entries {
            let name = entry.file_name();
            let ours =
                [MARKER, FORECAST, KEYS, DRAFT].iter().chain(&FOLDERS).any(|own| name == *own);
            if !(marker.exists() && (ours || reports.contains(&entry.path()))) {
                return refuse(format!("it holds {}; name a new or empty folder", name.display()));
            }
        }
        fs::create_dir_all(dir).at(dir)?;
        let lock = File::create(&marker).at(&marker)?;
        match lock.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return refuse("another rehearsal is using it".into()),
            Err(TryLockError::Error(cause)) => return Err(cause).at(&marker),
        }
        Ok(Self { dir: dir.into(), _lock: lock })
    }

    /// Has `prepare` fill an empty folder, which replaces the earlier rehearsal only if that succeeds.
    pub(crate) fn renew<T>(&self, prepare: impl FnOnce(&Path) -> Result<T>) -> Result<T> {
        let draft = self.dir.join(DRAFT);
        disk::remove(&draft)?;
        fs::create_dir(&draft).at(&draft)?;
        let prepared = prepare(&draft);
        for folder in FOLDERS.iter().filter(|_| prepared.is_ok()) {
            let (new, old) = (draft.join(folder), self.dir.join(folder));
            disk::remove(&old)?;
            if new.exists() {
                fs::rename(new, &old).at(&old)?;
            }
        }
        disk::remove(&draft).and(prepared)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn refusal(dir: &Path) -> String {
        Workspace::claim(dir, &[&dir.join("report.json")]).unwrap_err().to_string()
    }

    #[test]
    fn a_folder_with_other_things_is_refused_and_left_alone() {
        let dir = tempfile::tempdir().unwrap();
        fs::create_dir(dir.path().join(NODES)).unwrap();
        assert!(refusal(dir.path()).contains("it holds nodes"));
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 1);
    }

    #[test]
    fn an_earlier_rehearsal_is_replaced_once_it_has_ended() {
        let parent = tempfile::tempdir().unwrap();
        let dir = parent.path().join("new");
        let report = dir.join("report.json");
        let first = Workspace::claim(&dir, &[&report]).unwrap();
        fs::create_dir(dir.join(NODES)).unwrap();
        fs::write(&report, "{}").unwrap();
        assert!(refusal(&dir).contains("another rehearsal"));
        drop(first);

        fs::write(dir.join("notes.txt"), "mine").unwrap();
        assert!(refusal(&dir).contains("it holds notes.txt"));
        assert!(dir.join(NODES).exists());

        fs::remove_file(dir.join("notes.txt")).unwrap();
        Workspace::claim(&dir, &[&report]).unwrap();
        assert!(!dir.join(NODES).exists());
    }
}
