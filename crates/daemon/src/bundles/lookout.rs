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

#[cfg(test)]
mod tests {
    use std::{fs, io};

    use super::*;

    #[test]
    fn no_change_leaves_the_digest_as_it_was() {
        let changes: [fn(&Path, &Path) -> io::Result<()>; 6] = [
            |_, root| fs::write(root.join("lib/a"), "new"),
            |_, root| fs::write(root.join("lib/more"), ""),
            |_, root| fs::remove_file(root.join("lib/a")),
            |dir, root| fs::rename(root.join("lib/a"), dir.join("away")),
            |dir, _| fs::write(dir.join("link"), "new"),
            |dir, root| fs::rename(root, dir.join("away")).and_then(|()| fs::create_dir(root)),
        ];
        for (k, change) in changes.into_iter().enumerate() {
            let dir = tempfile::tempdir().unwrap();
            let root = dir.path().join("bundle");
            fs::create_dir_all(root.join("lib")).unwrap();
            fs::write(root.join("lib/a"), "").unwrap();
            fs::hard_link(root.join("lib/a"), dir.path().join("link")).unwrap();
            let digest = digest_of_all(&root).unwrap();
            fs::read(root.join("lib/a")).unwrap();
            assert_eq!(digest_of_all(&root), Some(digest));
            change(dir.path(), &root).unwrap();
            assert_ne!(digest_of_all(&root), Some(digest), "{k}");
        }
    }
}
