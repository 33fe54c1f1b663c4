//! Putting released packs out of mind, while a node that is long gone holds up every sweep.
//!
//! Nobody may be there to retire it, and it may yet come back with a pin or a plan. So the two keepers
//! keep such a pack, and repair it, until they need its room. But they say that it is *spent*. Other
//! nodes then delete their copies, later releases leave it out, and every node files its tokens.

use std::ops::Range;

use crate::fleet::Role;
use crate::ids::{NodeId, PackId, StartId};
use crate::ledger::SeriesId;
use crate::ledger::copies::PackCell;
use crate::node::storage::StorageMut;
use crate::node::storage::holds::Hold;
use crate::time::Millis;
use crate::vault::{PackSet, STOWED_AFTER};

#[derive(Debug, Default)]
pub struct Spent {
    /// Those that this node only caches. It may hold others too.
    copies: PackSet,
    next_eviction: Millis,
    /// Stowed ones that call for nothing while the same landers and archives are `gone`.
    at_rest: PackSet,
    gone: Vec<NodeId>,
}

impl Spent {
    /// Takes the tokens of a stored pack, and whether it is written off.
    pub fn review(&mut self, me: NodeId, pack: PackId, cell: &PackCell, is_written_off: bool) {
        if cell.spent && !cell.kept_by(me) {
            self.copies.insert(pack);
        }
        if cell.spent && is_written_off {
            self.at_rest.insert(pack);
        } else {
            self.forget(pack);
        }
    }

    pub fn forget(&mut self, pack: PackId) {
        if self.at_rest.contains(pack) {
            self.at_rest.remove(pack);
        }
    }
}

impl StorageMut<'_> {
    pub fn declare_spent(&mut self) {
        if self.storage.releases.reclaimable.next_unspent().is_none() || !self.are_sweeps_stalled()
        {
            return;
        }
        for _ in 0..self.cx.limits.turn_names {
            let Some(pack) = self.storage.releases.reclaimable.next_unspent() else { break };
            self.storage.releases.reclaimable.pass_over(pack);
            let is_due = |cell: &PackCell| {
                !cell.is_released_or_spent() && self.storage.is_written_off(self.cx, pack, cell)
            };
            if !self.storage.stowing.spent.at_rest.contains(pack)
                && self.cx.ledger.pack(pack).is_some_and(|cell| is_due(cell))
            {
                self.cx.ledger.add_to_pack(pack, PackCell { spent: true, ..PackCell::default() });
            }
        }
    }

    fn are_sweeps_stalled(&self) -> bool {
        let awaited = self.cx.sync.sweeps.unsigned(self.cx.fleet.nodes.len());
        awaited.into_iter().any(|node| self.cx.is_long_gone(node) && !self.cx.is_retired(node))
    }

    /// Deletes the further copies that nothing here has a use for, under the usual two acknowledgments.
    pub fn evict_spent_copies(&mut self) {
        if self.cx.now < self.storage.stowing.spent.next_eviction {
            return;
        }
        self.storage.stowing.spent.next_eviction = self.cx.now + STOWED_AFTER;
        let turn = Vec::from_iter(
            self.storage.stowing.spent.copies.iter().take(self.cx.limits.turn_items),
        );
        if turn.len() == self.cx.limits.turn_items {
            self.storage.stowing.spent.next_eviction = self.cx.now;
        }
        for pack in turn {
            self.review_pack(pack, false);
            let stored = self.storage.shelf.in_memory(pack).filter(|it| it.spare);
            let holds: &[_] = match self.is_held_for_good(pack) {
                true => &[Hold::Verdict, Hold::Pin, Hold::Duty],
                false => &Hold::OF_THE_DATA,
            };
            if let Some(stored) = stored.filter(|it| !self.is_held(&it.manifest, holds)) {
                let used = stored.usage.arrived.max(stored.usage.last_read);
                if self.cx.now < used + STOWED_AFTER
                    || self.slots.reads(pack)
                    || !self.cx.ledger.pack(pack).is_some_and(|it| self.cx.suspects.is_secure(it))
                {
                    continue;
                }
                self.evict(pack);
            }
            self.storage.stowing.spent.copies.remove(pack);
        }
    }

    /// The stowed packs that a node's absence or return can concern. A spent one gets no further copy
    /// while a keeper is merely overdue.
    pub fn stowed_packs_to_recheck(&mut self) -> PackSet {
        let is_gone =
            |&it: &NodeId| self.cx.fleet.role(it) > Role::Rover && self.cx.suspects.is_gone(it);
        let (gone, spent) =
            (Vec::from_iter(self.cx.fleet.ids().filter(is_gone)), &mut self.storage.stowing.spent);
        if spent.gone != gone {
            (spent.gone, spent.at_rest) = (gone, PackSet::default());
        }
        self.storage.shelf.stowed.inventory.packs.without(&spent.at_rest)
    }

    /// Gives up the filed tokens of packs that damage has taken. No change of the ledger speaks of them.
    pub fn retract_filed_tokens(&mut self) {
        if self.cx.spec().role == Role::Rover {
            return;
        }
        let mut missing: Vec<(StartId, Range<u32>)> = Vec::new();
        self.cx.ledger.visit_filed_packs(0, |start, seqs, cell| {
            let is_missing = |seq| !self.storage.shelf.has(PackId { start, seq });
            if !cell.released && cell.kept_by(self.cx.me) && seqs.clone().any(is_missing) {
                missing.push((start, seqs));
            }
        });
        for (start, seqs) in missing {
            self.packs_changed(SeriesId::of(PackId { start, seq: seqs.start }), seqs);
        }
    }
}
