//! Passing kept packs on from a lander or archive that is nearly full to an equal with far more room.
//!
//! Tokens drain by role alone, so nothing else moves a pack that rests on two landers. Rovers that meet
//! only those would then refuse new data, whatever room lies behind them. Either keeper passes the pack on,
//! since only one of them may meet the node with room.

use std::collections::BTreeMap;

use super::StorageMut;
use crate::fleet::Role;
use crate::ids::{NodeId, PackId};
use crate::ledger::copies::PackCell;
use crate::node::neighbours::CRAMPED_SHARE;
use crate::policy::MUCH_ROOMIER;
use crate::time::{MINUTE, Millis};

const LOT_GAP: Millis = MINUTE;

/// For each peer, when its next lot is due and with which pack that begins.
pub type Levelling = BTreeMap<NodeId, (Millis, PackId)>;

impl StorageMut<'_> {
    /// A peer with room to spare, and packs for the policy to weigh for it alone.
    pub fn next_lot_to_level(&mut self) -> Option<(NodeId, Vec<PackId>)> {
        let (peer, cramped) = self.roomier_equal()?;
        let first = self.storage.levelling.get(&peer).map(|&(_, pack)| pack).unwrap_or_default();
        let (shelf, limits) = (&self.storage.shelf, &self.cx.limits);
        let in_memory = shelf.packs().map(|it| it.manifest.id).filter(|&pack| pack >= first);
        let stowed = shelf.stowed.inventory.packs.from(first).take(limits.turn_items + 1);
        let mut packs = Vec::from_iter(in_memory.chain(stowed));
        packs.sort_unstable();
        // Its room may not count such a copy, though that goes once its room is needed.
        if cramped == [self.cx.me] && self.storage.stowed_spares(self.cx).next().is_some() {
            packs.clear();
        }
        let (mut packs, mut lot, mut effort) = (packs.into_iter(), Vec::new(), 0);
        while effort < limits.turn_items
            && lot.len() < limits.backlog_packs
            && let Some(pack) = packs.next()
        {
            let may_go = |cell: &PackCell| cell.spent && self.storage.is_reclaimable(pack);
            let cell = self.cx.ledger.pack(pack).filter(|cell| !cell.released && !may_go(cell));
            let cell = cell.filter(|cell| cell.kept_by(self.cx.me) && !cell.kept_by(peer));
            let cell = cell.filter(|cell| cramped.iter().any(|&node| cell.kept_by(node)));
            let stored = cell.and_then(|_| shelf.get(pack));
            effort += stored.map_or(1, |it| it.manifest.items.len());
            lot.extend(stored.map(|_| pack));
        }
        self.storage
            .levelling
            .insert(peer, (self.cx.now + LOT_GAP, packs.next().unwrap_or_default()));
        for &pack in &lot {
            self.review_pack(pack, false);
        }
        Some((peer, lot))
    }

    /// Also gives those of this node and its peers that the equal could relieve.
    fn roomier_equal(&self) -> Option<(NodeId, Vec<NodeId>)> {
        let (fleet, role) = (&self.cx.fleet, self.cx.spec().role);
        if role == Role::Rover || fleet.is_relay(self.cx.me) {
            return None;
        }
        let peers = self.neighbours.receivers().map(|(&id, _)| id);
        let mut cramped = Vec::from_iter(
            peers.filter_map(|id| Some((id, self.neighbours.cramped_room(self.cx, id)?))),
        );
        if !self.storage.is_roomy(self.cx) {
            let room = self.storage.room_for(self.cx, super::Tenant::Guest);
            let is_cramped = room < self.storage.capacity(self.cx) / CRAMPED_SHARE;
            cramped.extend(is_cramped.then_some((self.cx.me, room)));
        }
        let room = cramped.iter().map(|&(_, room)| room).min()?;
        let mut equals = self.neighbours.receivers().filter(|&(&id, peer)| {
            let ample = (fleet.node(id).storage_bytes / (2 * CRAMPED_SHARE))
                .max(room.saturating_mul(MUCH_ROOMIER));
            fleet.role(id) == role
                && !fleet.is_relay(id)
                && peer.load.as_ref().is_some_and(|load| load.room_bytes > ample)
                && peer.send_queue.is_running_out()
                && self.storage.levelling.get(&id).is_none_or(|&(due, _)| due <= self.cx.now)
        });
        equals.next().map(|(&id, _)| (id, cramped.iter().map(|&(node, _)| node).collect()))
    }
}
