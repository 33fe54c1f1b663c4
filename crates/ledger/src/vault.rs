//! What a node can look up on its disk instead of remembering.
//!
//! A lander or archive gains hundreds of thousands of items a sol, so it *stows* the packs that
//! have come to rest: their manifests leave memory, and its driver indexes their names.

mod pack_set;

use std::fmt::Debug;
use std::ops::Range;
use std::sync::Arc;

pub use self::pack_set::PackSet;
use crate::book::{Book, Pages};
use crate::ids::{NameKey, PackId};
use crate::ledger::cabinet::Volume;
use crate::pack::{Manifest, SharedManifest};
use crate::plan::MAX_PRIORITY;
use crate::time::{HOUR, Millis};

/// No pack is stowed until this long after it arrived, was read or had a result announced.
pub const STOWED_AFTER: Millis = 2 * HOUR;

/// A driver's index of the packs that a [`Write::Stow`](crate::io::Write::Stow) has named.
///
/// A pack is in it from when that write is durable until its record is deleted, though its names may
/// linger. The answers follow from the node's own writes, so the node stays deterministic. A driver
/// that cannot read its disk answers with nothing, and must then fail the next step.
pub trait Vault: Debug + Send + Sync {
    fn inventory(&self) -> Inventory;

    fn has(&self, pack: PackId) -> bool;

    /// Whether the stowing or the deletion of any pack has yet to become durable.
    fn is_behind(&self) -> bool {
        false
    }

    fn manifest(&self, pack: PackId) -> Option<SharedManifest>;

    /// The pack's bytes as stored. It may cost less than the manifest.
    fn size(&self, pack: PackId) -> Option<u64> {
        Some(self.manifest(pack)?.size())
    }

    /// The packs with an item of this name.
    fn find(&self, name: NameKey) -> Vec<PackId>;

    /// Whether it is known, without a search, that only this pack has the name of this one of its items.
    fn is_only_in(&self, _pack: PackId, _name: NameKey) -> bool {
        false
    }

    /// The next few entries, in the order of their names. Without a pack, `after` stands before
    /// every entry of its name. None are left once it gives none.
    fn entries(&self, after: (&str, Option<PackId>)) -> Vec<Entry>;

    /// Passes over the names under `prefix`, from `first` on, of which no copy fits the clue. It may
    /// stop early, and gives nothing once none is left.
    fn seek(&self, _prefix: &str, first: &str, _clue: Clue) -> Option<Box<str>> {
        Some(first.into())
    }

    /// Offers all copies under a prefix, in the order of their names. A stretch that is not taken
    /// comes again in parts.
    fn add_up(&self, prefix: &str, take: &mut dyn FnMut(Share) -> bool) {
        let packs =
            Vec::from_iter(self.inventory().packs.iter().filter_map(|it| self.manifest(it)));
        let copies = packs
            .iter()
            .flat_map(|pack| pack.items.iter().map(|item| (&*item.name, pack.id, item.blob.size)));
        let mut copies = Vec::from_iter(copies.filter(|(name, ..)| name.starts_with(prefix)));
        copies.sort_unstable();
        for (name, pack, bytes) in copies {
            take(Share::Copy { name, pack, bytes });
        }
    }

    /// A volume whose record is durable. A node whose driver gives none keeps their bytes in memory.
    fn volume(&self, _number: u32) -> Option<Arc<Volume>> {
        None
    }

    /// A node whose driver has none keeps its pages in memory.
    fn book(&self) -> &dyn Book {
        static NONE: Pages = Pages::new();
        &NONE
    }
}

/// An item's name, and its pack.
pub type Entry = (Box<str>, PackId);

/// What a search asks of an item.
#[derive(Clone, Copy)]
pub enum Clue<'a> {
    Attribute(&'a str, &'a str),
    /// In mission time.
    Made(&'a Range<Millis>),
}

/// Some of the stored bytes.
pub enum Share<'a> {
    Copy {
        name: &'a str,
        pack: PackId,
        bytes: u64,
    },
    /// All copies of the `count` names in a range. None has more than `depth` slashes.
    Stretch {
        names: Range<&'a str>,
        count: u64,
        bytes: u64,
        depth: usize,
    },
}

impl dyn Vault {
    pub fn has_under(&self, prefix: &str) -> bool {
        self.entries((prefix, None)).first().is_some_and(|(name, _)| name.starts_with(prefix))
    }

    /// The entries under a prefix, in order, from the name `first` on.
    pub fn under<'a>(&'a self, prefix: &'a str, first: &str) -> impl Iterator<Item = Entry> + 'a {
        let next = move |page: &Vec<Entry>| {
            let (name, pack) = page.last().filter(|(name, _)| name.starts_with(prefix))?;
            Some(self.entries((name, Some(*pack))))
        };
        let pages = std::iter::successors(Some(self.entries((prefix.max(first), None))), next);
        pages.flatten().take_while(move |(name, _)| name.starts_with(prefix))
    }
}

pub const PRIORITIES: usize = MAX_PRIORITY as usize + 1;

/// Some packs, with their totals. Neighbouring packs cost one entry.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Inventory {
    pub packs: PackSet,
    /// The same packs again.
    pub by_priority: [PackSet; PRIORITIES],
    pub items: u64,
    /// As stored.
    pub bytes: u64,
}

impl Inventory {
    /// Its place in [`Self::by_priority`].
    pub fn level(pack: &Manifest) -> usize {
        pack.label.priority.min(MAX_PRIORITY).into()
    }

    pub fn add(&mut self, pack: &Manifest) {
        if self.packs.insert(pack.id) {
            self.by_priority[Self::level(pack)].insert(pack.id);
            self.items += pack.items.len() as u64;
            self.bytes += pack.size();
        }
    }

    pub fn remove(&mut self, pack: &Manifest) {
        if self.packs.remove(pack.id) {
            self.by_priority[Self::level(pack)].remove(pack.id);
            self.items -= pack.items.len() as u64;
            self.bytes -= pack.size();
        }
    }
}

/// The vault of a driver that has no disk to read from. Its node keeps every manifest in memory.
#[derive(Debug)]
pub struct NoVault;

impl Vault for NoVault {
    fn inventory(&self) -> Inventory {
        Inventory::default()
    }

    fn has(&self, _: PackId) -> bool {
        false
    }

    fn manifest(&self, _: PackId) -> Option<SharedManifest> {
        None
    }

    fn find(&self, _: NameKey) -> Vec<PackId> {
        Vec::new()
    }

    fn entries(&self, _: (&str, Option<PackId>)) -> Vec<Entry> {
        Vec::new()
    }
}
