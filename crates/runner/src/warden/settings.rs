//! Where installed programs keep their settings, which tasks may read as far as every user may.
//!
//! A program takes a closed file for a missing one, and goes on with other settings. No list could name
//! them all. A file's mode is how the machine's operator has already said what is secret.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};
use walkdir::WalkDir;

const SETTINGS: [&str; 2] = ["/etc", "/usr/local/etc"];
/// Programs keep font maps and indexes there, under the name of their folder in [`PROGRAM_DATA`].
const STATE: [&str; 2] = ["/var/lib", "/var/cache"];
const PROGRAM_DATA: &str = "/usr/share";
/// No task has a use for it, and each new lease may replace it, which would cost the runs under way.
const NAME_SERVERS: &str = "/etc/resolv.conf";

/// The machine's records of its own work, which change every day and are no program's settings.
const RECORDS: [&str; 6] = [
    "/etc/adjtime",
    "/etc/fake-hwclock.data",
    "/var/cache",
    "/var/lib/apt",
    "/var/lib/dpkg",
    "/var/lib/systemd",
];

#[derive(Clone, Default, PartialEq)]
pub struct Settings {
    pub folders: Vec<PathBuf>,
    /// Inside those.
    pub closed: Vec<PathBuf>,
}

impl Settings {
    pub fn find() -> Self {
        let state = STATE.into_iter().flat_map(fs::read_dir).flatten().flatten();
        let state = state.filter(|it| Path::new(PROGRAM_DATA).join(it.file_name()).exists());
        let all = SETTINGS.into_iter().map(PathBuf::from).chain(state.map(|it| it.path()));
        let folders = Vec::from_iter(all.flat_map(fs::canonicalize));
        let mut closed = vec![NAME_SERVERS.into()];
        for folder in &folders {
            let mut entries = WalkDir::new(folder).into_iter();
            while let Some(entry) = entries.next() {
                let Ok(entry) = entry else { continue };
                let is_folder = entry.file_type().is_dir();
                let rights = if is_folder { 0o005 } else { 0o004 };
                if entry.path().symlink_metadata().is_ok_and(|it| it.mode() & rights != rights) {
                    closed.push(entry.into_path());
                    if is_folder {
                        entries.skip_current_dir();
                    }
                }
            }
        }
        Self { folders, closed }
    }
}

/// Whether the machine may replace this file in the course of its own work.
pub fn is_state(path: &Path) -> bool {
    STATE.iter().any(|it| path.starts_with(it))
}

pub fn is_record(path: &Path) -> bool {
    RECORDS.iter().any(|it| path.starts_with(it))
}

/// The path must have no links in it.
pub fn is_setting(path: &Path) -> bool {
    static FOLDERS: LazyLock<Vec<PathBuf>> =
        LazyLock::new(|| SETTINGS.iter().chain(&STATE).flat_map(fs::canonicalize).collect());
    FOLDERS.iter().any(|it| path.starts_with(it))
}

fn digest(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(*blake3::hash(bytes).as_bytes().first_chunk().expect("a hash is longer"))
}

fn id(path: &Path) -> u64 {
    digest(path.as_os_str().as_encoded_bytes())
}

/// The settings that a task has opened or tried to, and the folders that lead to them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Opened(BTreeSet<u64>);

impl Opened {
    pub fn note(&mut self, path: &Path) {
        // One that is missing counts for the folder in which it would be.
        let real = path.ancestors().find_map(|it| it.canonicalize().ok()).unwrap_or_default();
        self.0.extend(real.ancestors().take_while(|it| is_setting(it)).map(id));
    }

    pub fn has(&self, path: &Path) -> bool {
        self.0.contains(&id(path))
    }
}

/// What each file of the settings holds, and which entries each folder has.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Snapshot(BTreeMap<u64, u64>);

impl Snapshot {
    pub fn add(&mut self, file: &Path, state: &[u8]) {
        self.0.insert(id(file), digest(state));
        let mut entry = file;
        while let Some(folder) = entry.parent().filter(|it| is_setting(it)) {
            let is_known = self.0.contains_key(&id(folder));
            *self.0.entry(id(folder)).or_default() ^= id(entry);
            if is_known {
                break;
            }
            entry = folder;
        }
    }

    /// Whether they are alike to a task that has opened these, or any if that is not known.
    pub fn agrees_with(&self, other: &Self, opened: Option<&Opened>) -> bool {
        let is_alike = |id| self.0.get(id) == other.0.get(id);
        opened.map_or(self.0 == other.0, |opened| opened.0.iter().all(is_alike))
    }
}
