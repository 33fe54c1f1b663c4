//! Choosing the bare packs for a station, a few at a time, while its link has nothing else to carry.

use super::{LONGEST_REST, Thirds, claim};
use crate::fleet::Role;
use crate::ids::{NodeId, PackId};
use crate::node::context::Context;
use crate::node::storage::StorageMut;
use crate::node::storage::stowing::TURN_GAP;
use crate::policy::Figure;
use crate::time::Millis;

/// So few do not make a send queue look busy.
const LOT_PACKS: usize = 32;

#[derive(Debug, Default)]
pub struct Lot {
    packs: Vec<PackId>,
    /// The lots go round the bare packs, and rest after each lap.
    next: PackId,
    rests_until: Millis,
}

impl Lot {
    pub fn end_rest(&mut self) {
        self.rests_until = 0;
    }
}

impl Thirds {
    pub fn is_in_lot(&self, to: NodeId, pack: PackId) -> bool {
        self.neighbours.get(&to).is_some_and(|it| !it.is_full && it.lot.packs.contains(&pack))
            && self.bare.contains(pack)
    }

    /// Both keepers choose the same station, so that a pack gets no fourth copy. Any will do for one
    /// that is late, so no basin, slow link or difference of views leaves it bare.
    fn is_for(&self, cx: &Context, pack: PackId, peer: NodeId) -> bool {
        let is_kept = |other| self.kept.get(other).is_some_and(|it| it.contains(pack));
        let found = self.takers.iter().find(|(other, _)| **other != peer && is_kept(other));
        let Some((&other, takers)) = found else { return false };
        // The pack will drain to an archive anyway, and a lander's copy is then the third.
        let is_archive = |node| cx.fleet.role(node) == Role::Archive;
        let drains = |node| is_archive(node) && !(is_archive(cx.me) && is_archive(other));
        let chosen = takers.iter().max_by_key(|&&node| (drains(node), claim(pack, node)));
        self.ageing.late().contains(pack)
            || chosen == Some(&peer) && (takers.len() == 1 || self.surely_bare.contains(pack))
    }
}

impl StorageMut<'_> {
    /// A station, and packs for the policy to weigh for it alone. None is woken.
    pub fn next_lot_of_thirds(&mut self) -> Option<(NodeId, Vec<PackId>)> {
        let (thirds, cx) = (self.storage.thirds(), &*self.cx);
        if thirds.takers.is_empty() {
            return None;
        }
        let (to, first, mut room) = thirds.neighbours.iter().find_map(|(&id, neighbour)| {
            let peer = self.neighbours.peers.get(&id)?;
            let room = peer.load.as_ref()?.figures.get(Figure::RoomForThirds)?;
            (neighbour.lot.rests_until <= cx.now && peer.send_queue.is_idle()).then_some((
                id,
                neighbour.lot.next,
                room,
            ))
        })?;
        let queue = &self.neighbours.peers[&to].send_queue;
        let (mut bare, mut packs, mut rest) = (thirds.bare.from(first), Vec::new(), TURN_GAP);
        for pack in bare.by_ref().take(cx.limits.turn_names) {
            if !queue.is_open(pack) || queue.known_to_have(pack) || !thirds.is_for(cx, pack, to) {
                continue;
            } else if let Some(left) = room.checked_sub(self.storage.shelf.size(pack)) {
                (room, rest) = (left, 0);
                packs.push(pack);
            }
            if packs.len() == LOT_PACKS {
                break;
            }
        }
        let next = bare.next();
        drop(bare);
        let rests_until = cx.now + if next.is_some() { rest } else { LONGEST_REST };
        let lot = Lot { packs: packs.clone(), next: next.unwrap_or_default(), rests_until };
        self.storage.thirds_mut().neighbours.get_mut(&to)?.lot = lot;
        Some((to, packs))
    }
}
