//! Whether a peer should get a pack, and how soon: what the policy is told, and what follows from its answer.

use super::TransportMut;
use super::transfer_records::Holders;
use crate::fleet::Role;
use crate::ids::{NodeId, PackId};
use crate::ledger::copies::PackCell;
use crate::node::neighbours::Peer;
use crate::node::shelf::Stored;
use crate::node::signals::Nodes;
use crate::pack::{Item, Label, Lineage, Manifest};
use crate::policy::{Cargo, Carry, Figure, Links, Load, Stake, View};
use crate::time::Millis;

/// No other peer has room for a second copy that has not been made in this share of the `silence`.
const ONE_COPY_SHARE: u64 = 24;

/// A result that is still here after this share of the `silence` is part of a jam.
const JAM_SHARE: u64 = 48;

/// Added to the rank of a pack that is in the post already, so that only idle time repeats it.
const REPEAT_RANK: u64 = 1 << 63;

/// What is to become of one pack on one link.
#[derive(Default)]
pub(super) struct Decision {
    pub carry: Option<Carry>,
    /// It counted on another peer, which has until then.
    pub holds_until: Option<Millis>,
    /// It is to go, and no answer to an offer could change that.
    is_sure: bool,
    /// It is of no use to the peer, and is likely to be of none at the next contact either.
    pub may_pass_over: bool,
}

/// What is to become of several.
#[derive(Default)]
struct Decisions {
    ranked: Vec<(u64, PackId)>,
    withheld: Vec<(PackId, Millis)>,
    to_pass_over: Vec<PackId>,
    /// One that was passed over is now sure to go.
    has_surprise: bool,
}

impl TransportMut<'_> {
    /// The ranks of those packs that the peer should get.
    pub(super) fn rank(&mut self, to: NodeId, mut packs: Vec<PackId>) -> Vec<(u64, PackId)> {
        packs.sort_unstable();
        packs.dedup();
        let mut all = Decisions::default();
        self.weigh(to, &packs, &mut all);
        if all.has_surprise {
            let mut rest = self.neighbours.scans.take_passed_over(to);
            rest.retain(|pack| packs.binary_search(pack).is_err());
            self.weigh(to, &rest, &mut all);
        }
        self.neighbours.scans.pass_over(to, &all.to_pass_over);
        for (pack, until) in all.withheld {
            self.transport.withheld.add(pack, until);
        }
        all.ranked
    }

    fn weigh(&mut self, to: NodeId, packs: &[PackId], all: &mut Decisions) {
        self.cx.effort.weighed_packs += packs.len() as u64;
        let summary = self.summary();
        let (view, was_passed) = (summary.view(), self.neighbours.scans.is_passed_over(to));
        for &pack in packs {
            let decision = self.carry(&view, to, pack);
            all.ranked.extend(decision.carry.map(|carry| (carry.rank, pack)));
            all.withheld.extend(decision.holds_until.map(|until| (pack, until)));
            if decision.may_pass_over {
                all.to_pass_over.push(pack);
            }
            all.has_surprise |= decision.is_sure && was_passed(pack);
        }
    }

    pub(super) fn carry(&self, view: &View<'_>, to: NodeId, pack: PackId) -> Decision {
        let mut decision = self.try_carry(view, to, pack).unwrap_or_default();
        if let Some(carry) = &mut decision.carry
            && self.neighbours.passes.contains_key(&to)
            && self.neighbours.would_repeat(to, pack, self.cx.now)
        {
            carry.rank |= REPEAT_RANK;
        }
        decision
    }

    fn try_carry(&self, view: &View<'_>, to: NodeId, pack: PackId) -> Option<Decision> {
        let peer = self.neighbours.receiver(to).filter(|peer| peer.send_queue.is_open(pack))?;
        if self.neighbours.shipments_in_pass(to).is_some_and(|it| it.contains(pack)) {
            return None;
        }
        let cell = self.cx.ledger.pack(pack)?;
        if cell.kept_by(to) {
            return Some(Decision { may_pass_over: true, ..Decision::default() });
        }
        let stored = self.storage.shelf().get(pack)?;
        let (bytes, is_pressing) = (stored.usage.bytes, self.neighbours.scans.is_pressing(pack));
        let bound_for = if is_pressing {
            self.storage.bound_for(self.cx, &stored.manifest)
        } else {
            Nodes::new()
        };
        let label = &Label { to: bound_for.into_vec(), ..stored.manifest.label };
        let wanted_by = self.requests.wanters(pack);
        if peer.send_queue.is_too_large(bytes)
            && !label.to.contains(&to)
            && !wanted_by.contains(&to)
        {
            return None;
        }
        let end_of_patience = |since: Millis| {
            Some(since.saturating_add(self.neighbours.patience(to, bytes)))
                .filter(|&end| self.cx.now < end)
        };
        let takers = self.transport.transfer_records.takers(pack).filter_map(|id| {
            Some((id, self.neighbours.peers.get(&id)?.send_queue.window.since(pack)?))
        });
        let direct_until = self.goes_direct(pack, cell, &label.to).and_then(end_of_patience);
        let taken_until = takers.clone().map(|(_, since)| since).max().and_then(end_of_patience);
        // The destination gets the pack anyway, so a second copy on any other peer would be a third.
        let home_until = direct_until.filter(|_| !cell.saved() && !label.to.contains(&to));
        let leaving_until = taken_until.max(home_until);
        let direct_until = direct_until.filter(|_| self.neighbours.contacts.well_connected);
        let mut holders = Holders::new();
        holders.extend(
            is_pressing
                .then(|| self.transport.transfer_records.holders(pack))
                .into_iter()
                .flatten(),
        );
        holders
            .extend(takers.filter(|&(_, since)| end_of_patience(since).is_some()).map(|it| it.0));
        let is_awaited = label.to.iter().any(|&node| cell.awaited_by(node));
        let is_live = is_awaited || !cell.saved();
        let results = if is_live { self.results_in(&stored.manifest) } else { Default::default() };
        let earmarked =
            self.work.earmarks().get(&to).and_then(|it| it.waiting_for(pack)).map(|(it, tasks)| {
                Stake { node: to, due: it.due, priority: it.priority, tasks, work: 0 }
            });
        // Readers only set a pack's rank. A popular one has a whole plan's, and most peers have it.
        let popular = self.storage.custody().popular.contains(&pack);
        let is_ranked = !popular || peer.send_queue.known_to_lack(pack) || wanted_by.contains(&to);
        let readers =
            if is_ranked { self.readers_in(&stored.manifest) } else { Default::default() };
        let cargo = Cargo {
            pack,
            label,
            items: stored.manifest.items.len(),
            waited: stored.waited(self.cx.now),
            bytes,
            cell,
            sound: self.cx.suspects.is_sound(cell),
            repair: self.goes_before_results(to, stored, cell),
            passing: self.storage.custody().passage.contains(pack),
            cramped_room: cell.keepers().find_map(|it| self.neighbours.cramped_room(self.cx, it)),
            leaving: leaving_until.is_some(),
            begun_by: self.neighbours.scans.begun_by(pack),
            lately_cached: peer.send_queue.lately_cached(pack),
            direct: direct_until.is_some(),
            third: self.storage.thirds().is_in_lot(to, pack),
            bystander: self.is_bystander(to, &stored.manifest),
            wanted_by,
            asked_at: self.requests.priority_of(pack),
            popular,
            earmarked,
            results: &results,
            readers: &readers,
            holders: &holders,
            link: self.summary().link(to)?,
        };
        let carry = self.cx.policy.borrow_mut().carry(view, to, peer.load.as_ref()?, &cargo);
        let carry = carry.filter(|carry| carry.custody || !peer.send_queue.known_to_have(pack));
        let holds_until = leaving_until.into_iter().chain(direct_until).min();
        let is_news = carry.is_some_and(|carry| carry.custody || !holders.contains(&to));
        let is_jammed = is_awaited
            && !label.to.contains(&to)
            && cargo.waited > self.cx.fleet.silence / JAM_SHARE
            && self.cx.suspects.is_secure(cell);
        let may_pass_over = is_jammed && !is_news && holds_until.is_none();
        let holds_until = holds_until.filter(|_| carry.is_none());
        let needs_no_offer =
            peer.send_queue.known_to_lack(pack) || self.neighbours.passes.contains_key(&to);
        let is_sure = carry.is_some_and(|carry| carry.custody || needs_no_offer);
        Some(Decision { carry, holds_until, is_sure, may_pass_over })
    }

    /// Whether raw data may take the room that the peer keeps for results, which may never come and
    /// can be made again. It may if it is in danger, or if new data would be refused for its sake.
    /// The part of that room which is kept for another node's fetch is open to a second copy at once.
    pub(super) fn goes_before_results(&self, to: NodeId, stored: &Stored, cell: &PackCell) -> bool {
        let fleet = &self.cx.fleet;
        let drains = fleet.role(to) > fleet.role(self.cx.me);
        // A keeper that was lost before its receipt came left no token here, so time counts too.
        let is_only_way = fleet.role(self.cx.me) == Role::Archive && fleet.is_relay(to);
        let patience =
            if drains || is_only_way { fleet.silence / ONE_COPY_SHARE } else { fleet.silence };
        let lacks_a_copy = !self.cx.suspects.is_sound(cell);
        let is_in_danger =
            lacks_a_copy && (cell.was_saved() || stored.waited(self.cx.now) > patience);
        let leaves = |closed| self.leaves_room(to, stored.usage.bytes, closed);
        is_in_danger && leaves(self.storage.closed_to_repairs(self.cx, to))
            || lacks_a_copy && self.kept_for_results(to).is_some_and(leaves)
            || drains
                && cell.kept_by(self.cx.me)
                && self.storage.is_pressed_towards(self.cx, to)
                && leaves(self.storage.closed_to_relief(self.cx, to))
    }

    /// The rest of the peer's room for repairs, if it keeps a part for a fetch.
    fn kept_for_results(&self, to: NodeId) -> Option<u64> {
        let load = self.told_room(to)?.0;
        let open = load.figures.get(Figure::RoomToSave)?;
        Some((load.room_bytes + load.repair_room_bytes).saturating_sub(open))
    }

    /// The peer's last word, and the bytes that have set out for it since.
    fn told_room(&self, to: NodeId) -> Option<(&Load, u64)> {
        let peer = self.neighbours.receiver(to)?;
        Some(match self.neighbours.shipments_in_pass(to) {
            Some(shipments) => (shipments.load.as_ref()?, shipments.bytes()),
            None => (peer.load.as_ref()?, peer.send_queue.window.queued_bytes()),
        })
    }

    /// The sender sees to this. The peer cannot tell relief from a repair, and one refusal would hold
    /// back both.
    fn leaves_room(&self, to: NodeId, bytes: u64, closed: u64) -> bool {
        let fits = |(load, on_its_way): (&Load, u64)| {
            closed + on_its_way + bytes <= load.room_bytes + load.repair_room_bytes
        };
        closed == 0
            || self.neighbours.receiver(to).is_none()
            || self.told_room(to).is_some_and(fits)
    }

    fn is_bystander(&self, peer: NodeId, manifest: &Manifest) -> bool {
        // A pack's results all go to the same nodes, so its first stands for the rest.
        manifest.items.first().and_then(Item::lineage).is_some_and(|Lineage { task, .. }| {
            let witnesses = self.cx.ledger.header(task.plan).into_iter().flat_map(|h| &h.witnesses);
            let parties =
                self.storage.addressees(self.cx, manifest).into_iter().chain(witnesses.copied());
            self.cx.is_far_from(peer, parties.chain([manifest.id.start.node]))
        })
    }

    /// If every node that awaits the pack is linked and about to take it, gives when the slowest of
    /// them was last known to answer.
    fn goes_direct(&self, pack: PackId, cell: &PackCell, to: &[NodeId]) -> Option<Millis> {
        let answered = |node: &NodeId| {
            let Peer { send_queue, .. } =
                self.neighbours.peers.get(node).filter(|peer| peer.load.is_some())?;
            let soon = send_queue.window.admits(Carry::IDLE - 1)
                || send_queue.window.since(pack).is_some();
            (soon && !send_queue.has_declined(pack))
                .then(|| self.cx.now - send_queue.quiet_for(self.cx.now))
        };
        let awaiting = to.iter().filter(|&&to| to != self.cx.me && cell.awaited_by(to));
        awaiting.map(answered).min().flatten()
    }
}
