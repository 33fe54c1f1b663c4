//! The datasets that each node is asked to keep.
//!
//! A node's pins are cut into numbered pages, so that no message and no later order carries them
//! all. Writers that are apart may file one name on two pages. Its latest order holds, on whichever.
//!
//! Unpins must reach a peer after all pins, so each page has a twin for them. An unpin on the page
//! itself only says that the pin is being lifted, which holds until the twin says so too.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::runs::{Lattice, Shared};
use super::{Ledger, Shard, ShardKey};
use crate::ids::{NameKey, NodeId};

/// The most names that may be pinned on one node.
pub const PINS: usize = 100_000;
/// A writer begins a new page after this many names.
const PAGE_NAMES: usize = 1024;
/// Set in the number of a page of unpins.
const UNPINS: u32 = 1 << 30;

pub fn is_of_unpins(page: u32) -> bool {
    page & UNPINS != 0
}

/// Orders of two series cannot be put in order, so a name is pinned if either series says so.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Series {
    Dated,
    /// Those that came from disk format 1.4, and the unpins that answer them.
    Counted,
}

impl Series {
    fn first_page(self) -> u32 {
        match self {
            Self::Dated => 0,
            Self::Counted => 1 << 31,
        }
    }

    pub(super) fn of_page(number: u32) -> Self {
        if number < Self::Counted.first_page() { Self::Dated } else { Self::Counted }
    }
}

/// The last order for a name. Of two with one revision, the one that keeps the data holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Pin {
    pub revision: u32,
    pub keep: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PinPage(pub BTreeMap<NameKey, Pin>);

impl Lattice for PinPage {
    fn join(&mut self, other: &Self) {
        for (&name, &theirs) in &other.0 {
            let mine = self.0.entry(name).or_default();
            *mine = theirs.max(*mine);
        }
    }
}

impl PinPage {
    pub fn most_bytes(&self) -> usize {
        self.0.len() * size_of::<(NameKey, Pin)>()
    }
}

/// What one node's pages of one series say together.
#[derive(Debug, Default)]
pub(super) struct Book {
    /// Each name's last order, and the page that has it.
    names: FxHashMap<NameKey, (Pin, u32)>,
    /// The highest page, and how many names it has.
    last_page: (u32, usize),
}

impl Book {
    pub(super) fn read(&mut self, number: u32, page: &PinPage) {
        self.last_page = self.last_page.max((number & !UNPINS, page.0.len()));
        for (&name, &pin) in &page.0 {
            let known = self.names.entry(name).or_insert((pin, number));
            *known = (pin, number).max(*known);
        }
    }
}

fn in_force(&(pin, page): &(Pin, u32)) -> Pin {
    Pin { keep: pin.keep || !is_of_unpins(page), ..pin }
}

impl Ledger {
    pub fn pin(&self, node: NodeId, series: Series, name: NameKey) -> Option<Pin> {
        self.last_order(node, series, name).map(in_force)
    }

    fn last_order(&self, node: NodeId, series: Series, name: NameKey) -> Option<&(Pin, u32)> {
        self.pins.get(&(node, series))?.names.get(&name)
    }

    /// Whether the name has a pin that is not being lifted.
    pub fn stays_pinned(&self, node: NodeId, name: NameKey) -> bool {
        let stays = |series| self.last_order(node, series, name).is_some_and(|(pin, _)| pin.keep);
        stays(Series::Dated) || stays(Series::Counted)
    }

    fn keeps(&self, node: NodeId, series: Series, name: NameKey) -> bool {
        self.pin(node, series, name).is_some_and(|pin| pin.keep)
    }

    pub fn is_pinned(&self, node: NodeId, name: NameKey) -> bool {
        self.keeps(node, Series::Dated, name) || self.keeps(node, Series::Counted, name)
    }

    /// The names that are pinned on the node, in no particular order.
    pub fn pins(&self, node: NodeId) -> impl Iterator<Item = NameKey> {
        let kept = move |series| {
            let names = self.pins.get(&(node, series)).into_iter().flat_map(|book| &book.names);
            names.filter(|(_, order)| in_force(order).keep).map(|(&name, _)| name)
        };
        let counted = kept(Series::Counted).filter(move |&it| !self.keeps(node, Series::Dated, it));
        kept(Series::Dated).chain(counted)
    }

    /// The nodes that have had pins. This node's fleet file may not have them yet.
    pub fn pinning_nodes(&self) -> BTreeSet<NodeId> {
        self.pins.keys().map(|&(node, _)| node).collect()
    }

    /// The names that have an order on this page.
    pub fn pin_page(&self, node: NodeId, number: u32) -> impl Iterator<Item = NameKey> {
        let page = match self.unfolded(ShardKey::PinPage(node, number)) {
            Some(Shard::PinPage(page)) => Some(page),
            _ => None,
        };
        page.into_iter().flat_map(|page| page.0.keys().copied())
    }

    /// Files each order on the page that has its name, or else on the last.
    pub fn add_pins(
        &mut self,
        node: NodeId,
        series: Series,
        pins: impl IntoIterator<Item = (NameKey, Pin)>,
    ) {
        let book = self.pins.entry((node, series)).or_default();
        let (mut last, mut length) = book.last_page.max((series.first_page(), 0));
        let mut pages = BTreeMap::<u32, PinPage>::new();
        for (name, pin) in pins {
            let known = book.names.get(&name);
            let number = known.map(|&(_, number)| number & !UNPINS).unwrap_or_else(|| {
                if length >= PAGE_NAMES {
                    (last, length) = (last.saturating_add(1), 0);
                }
                length += 1;
                last
            });
            if pin.keep || known.is_some_and(|(pin, _)| pin.keep) {
                pages.entry(number).or_default().0.insert(name, pin);
            }
            if !pin.keep {
                pages.entry(number | UNPINS).or_default().0.insert(name, pin);
            }
        }
        for (number, page) in pages {
            self.add(ShardKey::PinPage(node, number), Shard::PinPage(Shared::new(page)));
        }
    }
}
