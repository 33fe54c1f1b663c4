//! What a node remembers, beside its keys, of where its data folder has been.

use std::collections::BTreeSet;
use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use corvid_store::{FORMAT, MARK};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::beneath::is_same;
use super::table::{Layer, Table};
use crate::settings::{read_toml, replace_file};

const FILE: &str = "mount";
/// A second name of the store's [`MARK`], where the two can be linked. It tells a store that has been deleted or
/// moved from one that a mount covers.
const LINK: &str = "mount.mark";
/// Follows the stamp once the store is closed. A copy that has both lacks nothing.
const CLOSED: &str = " closed";
/// An error that lasts longer is taken for damage.
const PATIENCE: Duration = Duration::from_secs(20);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Note {
    #[serde(flatten)]
    disk: Option<Disk>,
    /// The real path of the data folder.
    place: PathBuf,
    /// Tells the folder in which the node last ran, by whatever mounts it is reached, from any copy.
    folder: Option<String>,
    /// The same for the folder of keys.
    keys: Option<String>,
    /// What the node wrote into the store's [`MARK`] at its last start there. Only a later copy has it too.
    stamp: Option<String>,
    /// The [layers](Table::layers) of `place` in which the node has left a store.
    depths: BTreeSet<usize>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Disk {
    point: PathBuf,
    /// It is not the file system of the keys.
    is_apart: bool,
    /// As [`Layer::part`]. Releases up to 0.7.0 did not note it, and took any mount for a disk.
    part: Option<PathBuf>,
}

/// Numbers of devices change at a boot. `None` where the file system keeps no times of birth.
fn fingerprint(folder: io::Result<Metadata>) -> Option<String> {
    let found = folder.ok()?;
    let born = found.created().ok()?.duration_since(UNIX_EPOCH).ok()?;
    Some(format!("{}-{}", found.ino(), born.as_nanos()))
}

/// For what lies with the keys. A read that fails would have the node forget where its stores are.
fn patiently<T>(read: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let began = Instant::now();
    loop {
        match read() {
            Err(error)
                if Errno::from_io_error(&error) == Some(Errno::IO)
                    && began.elapsed() < PATIENCE =>
            {
                std::thread::sleep(PATIENCE / 200)
            }
            outcome => return outcome,
        }
    }
}

fn fingerprint_of_keys(keys: &Path) -> Option<String> {
    fingerprint(patiently(|| keys.metadata()))
}

fn is_apart(table: &Table, layer: &Layer, keys: &Path) -> bool {
    table.top(&table.real(keys)).is_none_or(|it| it.device != layer.device)
}

impl Note {
    pub fn exists(keys: &Path) -> bool {
        keys.join(FILE).exists()
    }

    pub fn recall(table: &Table, data: &Path, keys: &Path) -> Self {
        let (file, place) = (keys.join(FILE), table.real(data));
        let text = patiently(|| fs::read_to_string(&file)).unwrap_or_default();
        let mut note: Self = toml::from_str(&text).unwrap_or_default();
        // The note has come with the keys from wherever that disk is now.
        note.disk.take_if(|it| table.real(keys).starts_with(&it.point));
        if table.automount(&place).is_none() && note.missing(table, data, keys).is_some() {
            // An operator who has since put a store there, or has copied the whole node, wants it used.
            let born = data.join(FORMAT).metadata().and_then(|it| it.created()).ok();
            let is_copy =
                born.is_some() && note.keys.is_some() && note.keys != fingerprint_of_keys(keys);
            let is_new = file.metadata().and_then(|it| it.modified()).ok() <= born;
            if is_copy || is_new || note.after_stamp(data).is_some() {
                note.disk = None;
            }
        }
        note
    }

    /// The mount point of the disk that the node has used for this real path.
    pub fn point(&self, place: &Path) -> Option<&Path> {
        self.disk.as_ref().map(|it| &*it.point).filter(|it| place.starts_with(it))
    }

    /// The mount point that the data folder is on, if that lacks its disk.
    pub fn missing(&self, table: &Table, data: &Path, keys: &Path) -> Option<PathBuf> {
        let place = table.real(data);
        if let Some(point) = table.automount(&place) {
            return Some(point.into());
        }
        let (point, disk) = self.point(&place).zip(self.disk.as_ref())?;
        let layer = table.layers(&place).pop()?;
        let is_apart = is_apart(table, layer, keys);
        // A container is given the bare mount point as it would be the disk. But that is a folder further down.
        let is_further_down =
            |noted: &PathBuf| layer.part() != noted && layer.part().ends_with(noted);
        let is_bound_bare = disk.is_apart && !is_apart
            || layer.point == point && disk.part.as_ref().is_some_and(is_further_down);
        let is_a_disk = layer.point.starts_with(point) && !is_bound_bare;
        let is_the_same = match (&self.folder, &disk.part) {
            (Some(noted), _) => fingerprint(data.metadata()).as_ref() == Some(noted),
            (None, Some(_)) => false,
            // Those releases moved a store off the bare mount point, so one that is here is the one in use.
            (None, None) => !is_bound_bare && data.join(FORMAT).exists(),
        };
        (!is_a_disk && !is_the_same).then(|| point.into())
    }

    /// The node runs in the data folder as it is mounted now.
    pub fn enter(&mut self, table: &Table, data: &Path, keys: &Path) {
        let (place, folder) = (table.real(data), fingerprint(data.metadata()));
        let layers = table.layers(&place);
        let depth = layers.len().saturating_sub(1);
        let (link, of_keys) = (keys.join(LINK), table.layers(&table.real(keys)).pop());
        // Layers are counted where the keys were. Nor can a store lie beneath the mount that holds its keys.
        let has_moved = self.keys != fingerprint_of_keys(keys) || layers.last().copied() == of_keys;
        let is_last_store = self.after_stamp(data).is_some_and(|it| it == CLOSED);
        if place != self.place || has_moved {
            self.depths.clear();
        } else if is_last_store || folder.is_some() && folder == self.folder {
            self.depths.pop_last();
        }
        if link.metadata().is_ok_and(|it| it.nlink() == 1) {
            self.depths.retain(|&it| layers.get(it).copied() != of_keys);
            _ = fs::remove_file(&link);
        }
        if layers.last().copied() == of_keys && !is_same(&link, &data.join(MARK)) {
            _ = [&link, &data.join(MARK)].map(fs::remove_file);
            let made = File::create(&link).and_then(|_| fs::hard_link(&link, data.join(MARK)));
            _ = made.or_else(|_| fs::remove_file(&link));
        }
        let stamp = format!("{:016x}", rand::random::<u64>());
        self.stamp = fs::write(data.join(MARK), &stamp).ok().map(|()| stamp);
        self.depths.retain(|&it| it < depth);
        self.depths.insert(depth);
        self.disk = layers.last().filter(|it| it.point.parent().is_some()).map(|it| Disk {
            point: it.point.clone(),
            is_apart: is_apart(table, it, keys),
            part: Some(it.part().into()),
        });
        (self.place, self.folder, self.keys) = (place, folder, fingerprint_of_keys(keys));
    }

    /// The node has closed the store that it entered.
    pub fn leave(&self, data: &Path) {
        if let Some(stamp) = &self.stamp {
            _ = fs::write(data.join(MARK), format!("{stamp}{CLOSED}"));
        }
    }

    /// The rest of this store's mark, if that has the node's last stamp.
    fn after_stamp(&self, data: &Path) -> Option<String> {
        let stamp = self.stamp.as_ref()?;
        Some(fs::read_to_string(data.join(MARK)).ok()?.strip_prefix(stamp)?.into())
    }

    /// The layer in which the node last ran.
    pub fn depth(&self) -> usize {
        self.depths.last().copied().unwrap_or(0)
    }

    /// The node has seen that it has no store in this layer.
    pub fn clear(&mut self, depth: usize) {
        if self.depths.last() == Some(&depth) {
            (self.folder, self.stamp) = (None, None);
        }
        self.depths.remove(&depth);
    }

    /// Whether a store of the node may lie beneath the one that it has entered.
    pub fn has_covered_store(&self) -> bool {
        self.depths.len() > 1
    }

    /// Needs no room if the file is right already, since the disk may be full.
    pub fn save(&self, keys: &Path) -> io::Result<()> {
        let file = keys.join(FILE);
        // A start whose disk drops out can leave a store in the bare folder, which must not pass for an operator's.
        _ = File::open(&file).and_then(|it| it.set_modified(SystemTime::now()));
        if read_toml(&file).unwrap_or(Self::default()) != *self {
            replace_file(&file, &toml::to_string(self).map_err(io::Error::other)?)?;
        }
        Ok(())
    }
}
