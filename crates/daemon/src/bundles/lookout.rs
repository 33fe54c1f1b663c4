//! Tells whether an unpacked bundle has changed, without reading its files.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use corvid_core::ledger::runs::digest_of;

/// Tells apart any two states of what a folder holds, but for rot.
pub fn digest_of_all(root: &Path) -> Option<u64> {
    let stamp = |it: &Metadata| digest_of(&(it.ino(), it.len(), it.ctime(), it.ctime_nsec()));
    Some(super::entries(root).ok()?.iter().fold(0, |sum, (_, it)| stamp(it).wrapping_add(sum)))
}
