//! Where installed programs keep their settings, which tasks may read as far as every user may.
//!
//! A program takes a closed file for a missing one, and goes on with other settings. No list could name
//! them all. A file's mode is how the machine's operator has already said what is secret.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use walkdir::WalkDir;

const SETTINGS: [&str; 2] = ["/etc", "/usr/local/etc"];
/// Programs keep font maps and indexes there, under the name of their folder in [`PROGRAM_DATA`].
const STATE: [&str; 2] = ["/var/lib", "/var/cache"];
const PROGRAM_DATA: &str = "/usr/share";
/// No task has a use for it, and each new lease may replace it, which would cost the runs under way.
const NAME_SERVERS: &str = "/etc/resolv.conf";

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
