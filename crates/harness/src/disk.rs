//! Reads, copies and damages a node's data folder from outside.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use corvid_core::ids::PackId;
use corvid_core::pack::SharedManifest;
use corvid_store::Inspection;
use rand::Rng;

use crate::error::{At, Result};

/// A copy of a node's disk.
#[derive(Debug)]
pub struct Snapshot {
    pub(crate) dir: PathBuf,
}

impl Drop for Snapshot {
    fn drop(&mut self) {
        // What is left behind goes with the fleet's folder.
        let _ = remove(&self.dir);
    }
}

/// A dataset that had a bit flipped.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rotted {
    pub name: String,
    pub pack: PackId,
    /// The pack was still being filled.
    pub open: bool,
}

/// The room that removing a file or folder would free, as far as it can be read.
pub(crate) fn room_taken(path: &Path) -> u64 {
    let Ok(own) = fs::symlink_metadata(path) else { return 0 };
    let entries = own.is_dir().then(|| fs::read_dir(path).ok()).flatten().into_iter().flatten();
    512 * own.blocks() + entries.flatten().map(|entry| room_taken(&entry.path())).sum::<u64>()
}

pub(crate) fn remove(dir: &Path) -> Result<()> {
    match fs::remove_dir_all(dir) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        other => other.at(dir),
    }
}

/// Leaves out what a node makes afresh at each start: its tasks' folders, which also change while
/// it is frozen, its reserve of empty space, and SQLite's shared memory.
pub(crate) fn copy(from: &Path, to: &Path) -> Result<()> {
    if !from.exists() {
        return Ok(());
    }
    fs::create_dir_all(to).at(to)?;
    for entry in fs::read_dir(from).at(from)? {
        let name = entry.at(from)?.file_name();
        let (source, target) = (from.join(&name), to.join(&name));
        if name == "work" || name == "reserve" || name.as_encoded_bytes().ends_with(b"-shm") {
            continue;
        } else if source.is_dir() {
            copy(&source, &target)?;
        } else {
            fs::copy(&source, &target).at(&source)?;
        }
    }
    Ok(())
}

/// `None` if the node has yet to make a store there.
pub(crate) fn inspect(dir: &Path) -> Result<Option<Inspection>> {
    match Inspection::open(dir) {
        Err(corvid_store::Error::NotAStore(_)) => Ok(None),
        other => Ok(Some(other?)),
    }
}

/// The packs whose every byte is there and matches its manifest.
pub(crate) fn intact_packs(dir: &Path) -> Result<Vec<SharedManifest>> {
    let Some(store) = inspect(dir)? else { return Ok(Vec::new()) };
    Ok(store.packs().filter(|pack| store.verify(pack).is_ok()).cloned().collect())
}

/// Flips one bit in that share of the datasets, rounded up.
pub(crate) fn rot(dir: &Path, share: f64, rng: &mut impl Rng) -> Result<Vec<Rotted>> {
    let Some(store) = inspect(dir)? else { return Ok(Vec::new()) };
    let items: Vec<_> = store.items().filter(|(item, _)| item.blob.size > 0).collect();
    let whole: std::collections::HashSet<_> = store.packs().map(|pack| pack.id).collect();
    let count = ((items.len() as f64 * share).ceil() as usize).min(items.len());
    let mut rotted = Vec::new();
    for chosen in rand::seq::index::sample(rng, items.len(), count) {
        let (item, extent) = items[chosen];
        let byte = extent.offset + rng.random_range(0..item.blob.size);
        let Some((path, offset)) = store.place(extent.pack, byte) else { continue };
        flip(&path, offset, rng.random_range(0..8)).at(&path)?;
        let (name, pack) = (item.name.to_string(), extent.pack);
        rotted.push(Rotted { name, pack, open: !whole.contains(&pack) });
    }
    Ok(rotted)
}

fn flip(path: &Path, offset: u64, bit: u8) -> std::io::Result<()> {
    let file = File::options().read(true).write(true).open(path)?;
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset)?;
    file.write_all_at(&[byte[0] ^ (1 << bit)], offset)
}
