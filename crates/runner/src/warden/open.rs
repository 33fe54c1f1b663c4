//! The files that a task's processes hold open, which a listing of its folder cannot show.

use std::collections::HashMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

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

/// Whether one of them is seen to have a descriptor of this file.
pub fn is_held(family: &[Process], file: &fs::Metadata) -> bool {
    let mut files = descriptors(family).flat_map(|(link, _)| fs::metadata(link));
    files.any(|it| (it.dev(), it.ino()) == (file.dev(), file.ino()))
}
