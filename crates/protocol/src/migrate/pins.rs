//! Pins. An old unpin does not say which pin it ended, so it keeps its rank by date.

use std::collections::BTreeMap;

use super::frozen::{COUNTED_PAGES, Pin, UNPIN_PAGES};
use crate::ids::{NameKey, NodeId, StartId};
use crate::ledger::pins::{DATED_UNPINS, PAGE_NAMES, PageId, PinPage};
use crate::ledger::runs::Shared;
use crate::ledger::undoing::Tally;
use crate::ledger::{Shard, ShardKey};

/// The last order for each name on one node, with the page that it was on.
#[derive(Default)]
pub struct LastOrders {
    dated: BTreeMap<NameKey, (Pin, u32)>,
    /// The unpins that took a dated pin's place, with date and page. One that met no pin ends none.
    lifted: Vec<(NameKey, u32, u32)>,
    /// Those of formats up to 1.4.
    counted: BTreeMap<NameKey, (Pin, u32)>,
}

impl LastOrders {
    pub fn read(&mut self, page: u32, orders: impl IntoIterator<Item = (NameKey, Pin)>) {
        let last = if page & COUNTED_PAGES == 0 { &mut self.dated } else { &mut self.counted };
        for (name, pin) in orders {
            if !pin.keep && page & (UNPIN_PAGES | COUNTED_PAGES) == 0 {
                self.lifted.push((name, pin.revision, page));
            }
            let order = (pin, page & !UNPIN_PAGES);
            last.entry(name).and_modify(|known| *known = order.max(*known)).or_insert(order);
        }
    }

    /// The pages of the pins that are in force.
    pub fn pages(self, node: NodeId, me: StartId) -> impl Iterator<Item = (ShardKey, Shard)> {
        let mut pages = BTreeMap::<PageId, PinPage>::new();
        let mut file = |name, author, number| {
            let page = pages.entry(PageId { author, number }).or_default();
            page.0.insert(name, Tally { given: 1, undone: u32::from(number & DATED_UNPINS != 0) });
        };
        // A date tells one pin from another, so every node converts it to the same pin.
        let dated = |date: u32| {
            let [a, b, c, d] = date.to_be_bytes();
            StartId { node, nonce: [0, 0, a, b, c, d] }
        };
        for (name, (pin, page)) in self.dated.into_iter().filter(|(_, (pin, _))| pin.keep) {
            file(name, dated(pin.revision), page);
        }
        for (name, date, page) in self.lifted {
            file(name, dated(date), page | DATED_UNPINS);
        }
        // A count does not, so each node pins these anew, and no earlier unpin can end them.
        let counted = self.counted.into_iter().filter(|(_, (pin, _))| pin.keep);
        for (place, (name, _)) in counted.enumerate() {
            file(name, me, (place / PAGE_NAMES) as u32);
        }
        let shard =
            move |(id, page)| (ShardKey::PinPage(node, id), Shard::PinPage(Shared::new(page)));
        pages.into_iter().map(shard)
    }
}
