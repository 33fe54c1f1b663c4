//! The files that a task's processes hold open, which a listing of its folder cannot show.

use std::collections::HashMap;
use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use super::family::Process;

/// Each descriptor's link in `/proc`, and where it leads. Those that close meanwhile are skipped.
fn descriptors(family: &[Process]) -> impl Iterator<Item = (PathBuf, PathBuf)> {
    let links = family.iter().flat_map(|process| fs::read_dir(process.folder().join("fd")));
    links
        .flatten()
        .flatten()
        .filter_map(|link| Some((link.path(), fs::read_link(link.path()).ok()?)))
}

/// The files without a name whose link starts with `prefix`, each once.
pub fn unnamed(family: &[Process], prefix: &[u8]) -> impl Iterator<Item = fs::Metadata> + use<> {
    let ours =
        descriptors(family).filter(|(_, to)| to.as_os_str().as_encoded_bytes().starts_with(prefix));
    let files = ours.flat_map(|(link, _)| fs::metadata(link));
    let unnamed = files.filter(|file| file.is_file() && file.nlink() == 0);
    unnamed.map(|file| (file.ino(), file)).collect::<HashMap<_, _>>().into_values()
}

/// Whether a process can write to `path`, or to a file under it, without opening anything more.
pub fn has_writer(family: &[Process], path: &Path) -> bool {
    // A link's mode tells how its file was opened.
    let writes =
        |link| fs::symlink_metadata(link).is_ok_and(|it| it.permissions().mode() & 0o200 != 0);
    let has_mapped = |process: &Process| {
        let maps = fs::read(process.folder().join("maps")).unwrap_or_default();
        let maps = String::from_utf8_lossy(&maps);
        let mut shared = maps.lines().filter(|line| line.contains(" rw-s "));
        shared.any(|line| line.find('/').is_some_and(|at| Path::new(&line[at..]).starts_with(path)))
    };
    descriptors(family).any(|(link, to)| to.starts_with(path) && writes(link))
        || family.iter().any(has_mapped)
}
