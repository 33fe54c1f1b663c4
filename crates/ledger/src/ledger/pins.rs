//! The datasets that each node is asked to keep.
//!
//! A start files the pins that it takes on numbered pages of its own, so that no message carries them
//! all. An [unpin](super::undoing) is written on the page of each pin that it ends, so no node can pass
//! a pin on without an unpin that it knows of. A name is pinned while any pin of it stands.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::runs::{Lattice, Shared};
use super::undoing::Tally;
use super::{Ledger, Shard, ShardKey};
use crate::ids::{NameKey, NodeId, StartId};

/// The most names that may be pinned on one node.
pub const PINS: usize = 100_000;
/// A start begins a new page after this many names.
pub const PAGE_NAMES: usize = 1024;
/// Set in the number of a page of unpins that release 0.4.0 took. The authors of its pins and unpins
/// are their dates, and such an unpin ends the pins with earlier ones.
pub const DATED_UNPINS: u32 = 1 << 30;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PageId {
    /// The start that took the pins.
    pub author: StartId,
    pub number: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PinPage(pub BTreeMap<NameKey, Tally>);

impl Lattice for PinPage {
    fn join(&mut self, other: &Self) {
        for (&name, theirs) in &other.0 {
            self.0.entry(name).or_default().join(theirs);
        }
    }
}

/// What one node's pages say together.
#[derive(Debug, Default)]
pub(super) struct Index {
    /// The pages that have each name, and whether its pin there stands.
    names: FxHashMap<NameKey, SmallVec<[(PageId, bool); 1]>>,
    /// Each author's highest page, and how many names it has.
    last_pages: FxHashMap<StartId, (u32, usize)>,
}

impl Index {
    pub(super) fn read(&mut self, id: PageId, page: &PinPage) {
        let last = self.last_pages.entry(id.author).or_default();
        *last = (id.number, page.0.len()).max(*last);
        for (&name, tally) in &page.0 {
            let pages = self.names.entry(name).or_default();
            pages.retain(|(other, _)| *other != id);
            pages.push((id, tally.stands()));
            let unpins = pages.iter().filter(|(id, _)| id.number & DATED_UNPINS != 0);
            if let Some(last) = unpins.map(|(id, _)| id.author).max() {
                for (id, stands) in pages {
                    *stands &= id.author.node != last.node || id.author >= last;
                }
            }
        }
    }
}

fn any_stands(pages: &[(PageId, bool)]) -> bool {
    pages.iter().any(|&(_, stands)| stands)
}

impl Ledger {
    fn pages_with(&self, node: NodeId, name: NameKey) -> &[(PageId, bool)] {
        self.pins.get(&node).and_then(|index| index.names.get(&name)).map_or(&[], |pages| pages)
    }

    fn page(&self, node: NodeId, id: PageId) -> Option<&PinPage> {
        match self.unfolded(ShardKey::PinPage(node, id))? {
            Shard::PinPage(page) => Some(page),
            _ => None,
        }
    }

    fn tally(&self, node: NodeId, id: PageId, name: NameKey) -> Tally {
        self.page(node, id).and_then(|page| page.0.get(&name)).copied().unwrap_or_default()
    }

    pub fn is_pinned(&self, node: NodeId, name: NameKey) -> bool {
        any_stands(self.pages_with(node, name))
    }

    pub fn was_ever_pinned(&self, node: NodeId, name: NameKey) -> bool {
        !self.pages_with(node, name).is_empty()
    }

    /// The names that are pinned on the node, in no particular order.
    pub fn pins(&self, node: NodeId) -> impl Iterator<Item = NameKey> {
        let names = self.pins.get(&node).into_iter().flat_map(|index| &index.names);
        names.filter(|(_, pages)| any_stands(pages)).map(|(&name, _)| name)
    }

    /// The number in one of the two shards that tell of a node's last pin or retry.
    pub fn last_hold(&self, key: ShardKey) -> Option<u32> {
        match &*self.shard(key)? {
            Shard::LastHold(last) => Some(last.revision),
            _ => None,
        }
    }

    /// The nodes that have had pins. This node's fleet file may not have them yet.
    pub fn pinning_nodes(&self) -> BTreeSet<NodeId> {
        self.pins.keys().copied().collect()
    }

    /// The names that are, or were, pinned on this page.
    pub fn pin_page(&self, node: NodeId, id: PageId) -> impl Iterator<Item = NameKey> {
        self.page(node, id).into_iter().flat_map(|page| page.0.keys().copied())
    }

    /// Adds a new pin also of a name that has one, since that may have been lifted elsewhere.
    pub fn pin(&mut self, node: NodeId, author: StartId, names: &BTreeSet<NameKey>) {
        let last_page = self.pins.get(&node).and_then(|index| index.last_pages.get(&author));
        let (mut last, mut length) = last_page.copied().unwrap_or_default();
        let mut pages = BTreeMap::<PageId, PinPage>::new();
        for &name in names {
            let own = self.pages_with(node, name).iter().find(|(id, _)| id.author == author);
            let id = if let Some(&(id, _)) = own {
                id
            } else {
                if length >= PAGE_NAMES {
                    (last, length) = (last.saturating_add(1), 0);
                }
                length += 1;
                PageId { author, number: last }
            };
            let given = self.tally(node, id, name).given.saturating_add(1);
            pages.entry(id).or_default().0.insert(name, Tally { given, undone: 0 });
        }
        self.add_pages(node, pages);
    }

    /// Ends the pins of these names that are known here.
    pub fn unpin(&mut self, node: NodeId, names: &BTreeSet<NameKey>) {
        let mut pages = BTreeMap::<PageId, PinPage>::new();
        for &name in names {
            for &(id, _) in self.pages_with(node, name).iter().filter(|(_, stands)| *stands) {
                pages.entry(id).or_default().0.insert(name, self.tally(node, id, name).undoing());
            }
        }
        self.add_pages(node, pages);
    }

    fn add_pages(&mut self, node: NodeId, pages: BTreeMap<PageId, PinPage>) {
        for (id, page) in pages {
            self.add(ShardKey::PinPage(node, id), Shard::PinPage(Shared::new(page)));
        }
    }
}
