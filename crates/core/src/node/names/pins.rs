//! Taking orders to pin and unpin.

use crate::ids::{NameKey, NodeId};
use crate::io::Refusal;
use crate::ledger::cards::dated_revision;
use crate::ledger::pins::{PINS, Pin, Series};
use crate::node::access::NamesMut;
use crate::plan::check_name;

/// An unpin is recorded also for names that have no pin here, since one may be on its way. A range
/// that covers more such names than this is a sweep, and would cost every link minutes.
const UNHEARD_PINS: usize = 1_000;

impl NamesMut<'_> {
    pub fn pin(&mut self, node: NodeId, names: Vec<String>, keep: bool) -> Result<(), Refusal> {
        if !self.cx.fleet.contains(node) {
            return Err(Refusal::Invalid(format!("the fleet has no node number {}", node.0)));
        }
        names.iter().try_for_each(|name| check_name(name))?;
        let mut names: Vec<_> = names.iter().map(|name| NameKey::of(name)).collect();
        names.sort_unstable();
        names.dedup();
        // An unpin that is dated too late would end pins that are yet to be given.
        let now = if keep { self.cx.mission_time() } else { self.cx.wall.least_time(self.cx.now) };
        let ledger = &self.cx.ledger;
        let unpinned = names.iter().filter(|&&name| !ledger.is_pinned(node, name)).count();
        if keep && unpinned > 0 && ledger.pins(node).count() + unpinned > PINS {
            return Err(Refusal::Invalid(format!("a node can have at most {PINS} pins")));
        }
        if !keep && unpinned > UNHEARD_PINS {
            names.retain(|&name| ledger.is_pinned(node, name));
        }
        let order = |name| {
            let known = ledger.pin(node, Series::Dated, name).map(|pin| pin.revision);
            (name, Pin { revision: dated_revision(known, now), keep })
        };
        let undoing = |&name: &NameKey| {
            let old = ledger.pin(node, Series::Counted, name).filter(|old| old.keep && !keep)?;
            Some((name, Pin { revision: old.revision.saturating_add(1), keep }))
        };
        let undone: Vec<_> = names.iter().filter_map(undoing).collect();
        let orders: Vec<_> = names.into_iter().map(order).collect();
        self.cx.ledger.add_pins(node, Series::Dated, orders);
        self.cx.ledger.add_pins(node, Series::Counted, undone);
        Ok(())
    }
}
