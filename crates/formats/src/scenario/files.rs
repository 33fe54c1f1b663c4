//! The real files that a `[[produce]]` block names.

use std::fs::File;
use std::path::{Path, PathBuf};

use itertools::Itertools;
use walkdir::WalkDir;

pub struct Found {
    /// Its path within the folder, or nothing for a file that was named itself.
    pub inner: String,
    pub path: PathBuf,
    pub bytes: u64,
}

/// The file, or all files below the folder, with `9.png` before `10.png`.
pub fn list(root: &Path) -> Result<Vec<Found>, String> {
    let mut all = Vec::new();
    for entry in WalkDir::new(root).follow_links(true) {
        let entry = entry.map_err(|error| match (error.path(), error.io_error()) {
            (Some(path), Some(cause)) => format!("cannot read {path:?}: {cause}"),
            _ => error.to_string(),
        })?;
        let path = entry.path();
        if entry.file_type().is_dir() {
            continue;
        } else if !entry.file_type().is_file() {
            return Err(format!("{path:?} is not a regular file"));
        }
        let file = File::open(path).and_then(|file| file.metadata());
        let bytes = file.map_err(|cause| format!("cannot read {path:?}: {cause}"))?.len();
        let inner = path.strip_prefix(root).ok().and_then(Path::to_str);
        let inner = inner.ok_or_else(|| format!("{path:?} is not UTF-8"))?.to_owned();
        all.push(Found { inner, path: entry.into_path(), bytes });
    }
    if all.is_empty() {
        return Err(format!("{root:?} holds no file"));
    }
    all.sort_by_cached_key(|it| (by_numbers(&it.inner), it.inner.clone()));
    Ok(all)
}

/// A key by which numbers compare by their values, however long they are.
fn by_numbers(name: &str) -> Vec<(usize, String)> {
    let runs = name.chars().chunk_by(char::is_ascii_digit);
    let key = |(is_number, run): (bool, _)| match String::from_iter(run) {
        digits if is_number => {
            let digits = digits.trim_start_matches('0');
            (digits.len(), digits.to_owned())
        }
        text => (usize::MAX, text),
    };
    runs.into_iter().map(key).collect()
}
