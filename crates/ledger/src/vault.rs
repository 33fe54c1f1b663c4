//! What a node can look up on its disk instead of remembering.
//!
//! A lander or archive gains hundreds of thousands of items a sol, so it *stows* the packs that
//! have come to rest: their manifests leave memory, and its driver indexes their names.

mod pack_set;

use std::fmt::Debug;
use std::sync::Arc;

pub use self::pack_set::PackSet;
use crate::book::{Book, Pages};
use crate::ids::{NameKey, PackId};
use crate::ledger::cabinet::Volume;
use crate::pack::{Manifest, SharedManifest};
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

    fn manifest(&self, pack: PackId) -> Option<SharedManifest>;

    /// The packs with an item of this name.
    fn find(&self, name: NameKey) -> Vec<PackId>;

    /// The next few entries, in the order of their names. Without a pack, `after` stands before
    /// every entry of its name. None are left once it gives none.
    fn entries(&self, after: (&str, Option<PackId>)) -> Vec<Entry>;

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

/// Some packs, with their totals. Neighbouring packs cost one entry.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Inventory {
    pub packs: PackSet,
    pub items: u64,
    /// As stored.
    pub bytes: u64,
}

impl Inventory {
    pub fn add(&mut self, pack: &Manifest) {
        if self.packs.insert(pack.id) {
            self.items += pack.items.len() as u64;
            self.bytes += pack.size();
        }
    }

    pub fn remove(&mut self, pack: &Manifest) {
        if self.packs.remove(pack.id) {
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
