//! Which stowed pack is woken next.
//!
//! A rover's go in the order of a contact: urgent raw data, then what lacks a second keeper, then the
//! rest, each by priority. Every pack has one turn in a round, so those that no peer takes starve none.

use crate::fleet::Role;
use crate::ids::{NodeId, PackId};
use crate::node::storage::StorageMut;
use crate::pack::URGENT_PRIORITY;
use crate::vault::{PRIORITIES, PackSet};

/// The upper half is for packs that cannot wait.
pub const RANKS: usize = 2 * PRIORITIES;

#[derive(Debug, Default)]
pub struct Line {
    /// In this round.
    pub had_turn: PackSet,
    /// Who was in reach at the last look.
    receivers: Vec<NodeId>,
}

impl StorageMut<'_> {
    /// The packs that have yet to have their turn, for each rank from the lowest. Only a rover has ranks.
    pub(super) fn line_up(&mut self) -> Vec<PackSet> {
        let repairs = &mut self.storage.repairs;
        if self.cx.spec().role != Role::Rover {
            return Vec::new();
        }
        // Something else may have woken some.
        repairs.waiting = repairs.waiting.within(&self.storage.shelf.stowed.inventory.packs);
        let mut due = repairs.waiting.without(&repairs.line.had_turn);
        if due.is_empty() && repairs.room(&self.cx.limits, 0) > 0 {
            (due, repairs.line.had_turn) = (repairs.waiting.clone(), PackSet::default());
        }
        let levels = &self.storage.shelf.stowed.inventory.by_priority;
        let mut line = Vec::from_iter(levels.iter().map(|level| due.within(level)));
        for priority in 0..PRIORITIES {
            line.push(match priority >= URGENT_PRIORITY.into() {
                true => line[priority].clone(),
                false => line[priority].within(&repairs.endangered),
            });
        }
        line
    }

    /// Takes the next pack with its rank, if there is room for it.
    pub(super) fn next_in_line(&mut self, line: &mut Vec<PackSet>) -> Option<(usize, PackId)> {
        let (rank, pack) = match self.cx.spec().role {
            Role::Rover => self.first_of(line)?,
            _ => {
                let super::Repairs { waiting, next, .. } = &self.storage.repairs;
                (0, waiting.from(*next).chain(waiting.iter()).next()?)
            }
        };
        let repairs = &mut self.storage.repairs;
        if repairs.room(&self.cx.limits, rank) == 0 {
            return None;
        }
        repairs.cancel(pack);
        if line.is_empty() {
            repairs.next = PackId { seq: pack.seq.saturating_add(1), ..pack };
        } else {
            repairs.line.had_turn.insert(pack);
        }
        Some((rank, pack))
    }

    fn first_of(&mut self, line: &mut Vec<PackSet>) -> Option<(usize, PackId)> {
        loop {
            let rank = line.len().checked_sub(1)?;
            let Some(pack) = line[rank].take_from(PackId::default()) else {
                line.pop();
                continue;
            };
            let is_for_endangered =
                (PRIORITIES..PRIORITIES + usize::from(URGENT_PRIORITY)).contains(&rank);
            if is_for_endangered && self.is_sound(pack) {
                self.storage.repairs.endangered.remove(pack);
            } else if self.storage.repairs.waiting.contains(pack) {
                return Some((rank, pack));
            }
        }
    }

    /// A peer that comes into reach gives another turn to the packs that it may take.
    pub(super) fn line_up_for_newcomers(&mut self) {
        let receivers = || self.neighbours.receivers().map(|(&peer, _)| peer);
        let repairs = &self.storage.repairs;
        if repairs.waiting.is_empty() || receivers().eq(repairs.line.receivers.iter().copied()) {
            return;
        }
        let newcomers =
            Vec::from_iter(receivers().filter(|it| !repairs.line.receivers.contains(it)));
        let may_take = |pack, peer| {
            self.cx.ledger.pack(pack).is_none_or(|cell| !cell.kept_by(peer))
                && (self.cx.fleet.role(peer) > Role::Rover || !self.is_sound(pack))
        };
        let had_turn = repairs.line.had_turn.within(&repairs.waiting);
        let again = had_turn.iter().filter(|&pack| newcomers.iter().any(|&it| may_take(pack, it)));
        let (again, receivers) = (Vec::from_iter(again), receivers().collect());
        let repairs = &mut self.storage.repairs;
        for pack in again {
            repairs.line.had_turn.remove(pack);
        }
        repairs.line.receivers = receivers;
        if !newcomers.is_empty() {
            (repairs.idle, repairs.next_turn) = (None, self.cx.now);
        }
    }
}
