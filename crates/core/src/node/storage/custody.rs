//! Acting on copy tokens: taking and retracting them, and knowing which packs must still travel.

mod passage;
pub mod thirds;

use std::collections::BTreeSet;

use self::passage::Passage;
use self::thirds::Thirds;
use super::{Storage, StorageMut};
use crate::fleet::{Fleet, Role};
use crate::ids::{NameKey, NodeId, PackId, StartId};
use crate::io::{Notice, Write};
use crate::ledger::copies::{Arrived, PackCell};
use crate::ledger::runs::{Lattice, Shared};
use crate::ledger::task::{Marks, TaskCell};
use crate::node::context::Context;
use crate::node::shelf::Stored;
use crate::node::signals::Signal;
use crate::pack::{Manifest, SharedManifest};
use crate::policy::Usage;
use crate::record::RecordKey;

#[derive(Debug)]
pub struct Custody {
    /// The two highest roles in the fleet, highest first. Copies drain until they get there.
    final_roles: [Role; 2],
    /// The landers and archives that still serve, relays apart.
    pub stations: usize,
    pub(super) thirds: Thirds,

    /// Packs that some peer may need from this node.
    pub outbound: BTreeSet<PackId>,
    /// Packs that hold an input of many open tasks.
    pub popular: BTreeSet<PackId>,
    pub passage: Passage,
    pub spare_bytes: u64,
    /// What is spare only for raw data.
    pub stranded_bytes: u64,
    pub undrained_bytes: u64,
    /// Closed results that may not be deleted yet.
    pub stuck_result_bytes: u64,
}

impl Custody {
    pub fn new(fleet: &Fleet) -> Self {
        Self {
            final_roles: final_roles(fleet, &[]),
            stations: stations(fleet, &[]),
            thirds: Thirds::new(fleet),

            outbound: BTreeSet::new(),
            popular: BTreeSet::new(),
            passage: Passage::default(),
            spare_bytes: 0,
            stranded_bytes: 0,
            undrained_bytes: 0,
            stuck_result_bytes: 0,
        }
    }

    /// Whether the pack's keepers are of the roles on which copies come to rest. They rest on a relay
    /// only for want of two landers or archives.
    pub fn is_drained(&self, fleet: &Fleet, cell: &PackCell) -> bool {
        let mut roles = cell.keepers().map(|keeper| fleet.role(keeper));
        let (first, second) = (roles.next(), roles.next());
        [first.max(second), first.min(second)] == self.final_roles.map(Some)
            && (self.stations < 2 || !cell.keepers().any(|keeper| fleet.is_relay(keeper)))
    }

    pub fn highest_role(&self) -> Role {
        self.final_roles[0]
    }

    pub fn count_out(&mut self, stored: &Stored) {
        self.count(stored, u64::saturating_sub);
    }

    fn count(&mut self, stored: &Stored, change: fn(u64, u64) -> u64) {
        let bytes = stored.usage.bytes;
        self.stuck_result_bytes =
            change(self.stuck_result_bytes, bytes * u64::from(stored.stuck_result));
        self.spare_bytes = change(self.spare_bytes, bytes * u64::from(stored.spare));
        self.stranded_bytes = change(self.stranded_bytes, bytes * u64::from(stored.stranded));
        self.undrained_bytes = change(self.undrained_bytes, bytes * u64::from(stored.undrained));
    }
}

fn final_roles(fleet: &Fleet, retired: &[NodeId]) -> [Role; 2] {
    let serving = fleet.ids().filter(|node| !retired.contains(node));
    let mut roles: Vec<Role> = serving.map(|node| fleet.role(node)).collect();
    roles.sort_unstable_by(|a, b| b.cmp(a));
    [0, 1].map(|rank| roles.get(rank).copied().unwrap_or(Role::Rover))
}

fn stations(fleet: &Fleet, retired: &[NodeId]) -> usize {
    let serving = fleet.ids().filter(|node| !retired.contains(node));
    serving.filter(|&it| fleet.is_station(it)).count()
}

impl Storage {
    /// Has a pack that many tasks read spread ahead of need.
    pub fn note_popular(&mut self, cx: &mut Context, pack: PackId) {
        if self.custody.popular.insert(pack) {
            cx.signal(Signal::PackChanged(pack));
        }
    }
}

impl StorageMut<'_> {
    /// Puts a whole, verified pack on the shelf.
    pub fn shelve(&mut self, manifest: SharedManifest, take_token: bool) {
        let (pack, items) = (manifest.id, manifest.items.len());
        let bytes = self.cx.full_size(manifest.size());
        self.storage.loans.note_shelved(pack);
        self.cx.signal(Signal::PackShelved(pack));
        self.storage.shelf.insert(
            manifest,
            Usage { bytes, arrived: self.cx.now, ..Usage::default() },
            false,
        );
        for index in 0..items {
            self.item_arrived(pack, index);
        }
        self.review_pack(pack, take_token);
    }

    /// Takes a pack off the shelf and the disk.
    pub(super) fn unshelve(&mut self, pack: PackId) {
        if self.forget_pack(pack).is_some() {
            self.cx.write(Write::DropPack(pack));
        }
    }

    /// The same, but for its bytes.
    pub(super) fn forget_pack(&mut self, pack: PackId) -> Option<SharedManifest> {
        let manifest = self.remove_pack(pack)?;
        self.cx.signal(Signal::PackLeft(manifest.clone()));
        Some(manifest)
    }

    /// Deletes an open pack of which every item is saved in another, so that nothing is to be booked or sought.
    pub(super) fn unshelve_unseen(&mut self, pack: PackId) {
        let is_open = self.storage.packing.first_of(pack).is_some();
        assert!(is_open, "pack {pack} is closed, so a peer may count on it");
        self.remove_pack(pack);
        self.cx.write(Write::DropPack(pack));
    }

    fn remove_pack(&mut self, pack: PackId) -> Option<SharedManifest> {
        let stored = self.storage.shelf.remove(pack)?;
        self.storage.custody.count_out(&stored);
        self.storage.custody.outbound.remove(&pack);
        self.storage.custody.popular.remove(&pack);
        self.storage.custody.passage.remove(pack);
        self.storage.releases.reclaimable.remove(pack);
        if self.storage.releases.last_held.remove(&pack).is_some() {
            self.cx.write(Write::Delete(RecordKey::LastHeld(pack)));
        }
        self.storage.custody.thirds.forget(pack, stored.usage.bytes);
        self.storage.stowing.forget(pack);
        self.storage.stowing.spent.forget(pack);
        if stored.open {
            if self.storage.packing.first_of(pack).is_some() {
                self.cx.write(Write::Delete(RecordKey::Standby(pack)));
            }
            self.storage.packing.abandon(pack);
            self.delete_open_items(pack, 0..stored.manifest.items.len() as u32);
        } else {
            self.cx.write(Write::Delete(RecordKey::Pack(pack)));
        }
        Some(stored.manifest)
    }

    /// Brings what this node says and believes about a stored pack in line with its tokens.
    pub(super) fn review_pack(&mut self, pack: PackId, take_token: bool) {
        self.storage.shelf.wake(pack);
        let Some(stored) = self.storage.shelf.get(pack).filter(|stored| !stored.open) else {
            return;
        };
        let manifest = stored.manifest.clone();
        let cell = self.speak_for(&manifest, take_token);
        self.review_passage(&manifest, &cell);
        let awaited =
            self.storage.bound_for(self.cx, &manifest).iter().any(|&node| cell.awaited_by(node));

        let makes_way = cell.kept_by(self.cx.me) && self.storage.is_crowded_out(self.cx);

        let is_secure = self.cx.suspects.is_secure(&cell);
        if is_secure {
            self.storage.repairs.note_secure(pack);
        }
        let is_written_off = self.storage.is_written_off(self.cx, pack, &cell);
        self.storage.stowing.spent.review(self.cx.me, pack, &cell, is_written_off);
        let releases = &mut self.storage.releases;
        if !cell.rests_on(self.cx.me) {
            // It may now be spare, and its room must not count twice.
            releases.reclaimable.remove(pack);
        }

        let (me, custody) = (self.cx.me, &mut self.storage.custody);
        custody.thirds.note(self.cx, pack, Some(&cell), releases.reclaimable.contains(pack));
        let drained = custody.is_drained(&self.cx.fleet, &cell);
        let role = self.cx.fleet.role(me);
        let Some(stored) = self.storage.shelf.get_mut(pack) else { return };
        custody.thirds.note_new(self.cx, pack, &cell, stored.usage.bytes);
        custody.count_out(stored);
        stored.spare = self.cx.suspects.acknowledgments(&cell, me).is_some();
        stored.stranded = !stored.spare && self.cx.suspects.across_cut(&cell, me).is_some();
        stored.stuck_result = !stored.spare && manifest.label.is_results();
        stored.undrained = !cell.released && cell.kept_by(me) && (role == Role::Rover || !drained);
        custody.count(stored, u64::saturating_add);
        let newly_saved = cell.saved() && !std::mem::replace(&mut stored.saved, true);
        let token = cell.top.iter().find(|token| token.node == me).map(|token| token.number);
        let new_token = token.filter(|&number| stored.token.replace(number) != Some(number));

        if cell.released
            || releases.reclaimable.contains(pack)
            || new_token.is_some() && releases.rank_of_pack(self.cx, &manifest).is_some()
        {
            releases.judge_soon(pack);
        }
        if cell.released || is_written_off {
            custody.outbound.remove(&pack);
        } else if stored.undrained
            || !drained
            || awaited
            || makes_way
            || !is_secure
            || self.cx.habits.flood
        {
            custody.outbound.insert(pack);
            self.cx.signal(Signal::PackChanged(pack));
        } else {
            custody.outbound.remove(&pack);
        }
        if let Some(number) = new_token {
            self.cx.notice(Notice::Keeps { pack, number });
        }
        if newly_saved {
            self.mark_saved(&manifest);
            self.cx.notice(Notice::Saved(manifest));
        }
    }

    /// Takes a token and reports the pack's arrival, as far as either is called for.
    fn speak_for(&mut self, manifest: &Manifest, take_token: bool) -> Shared<PackCell> {
        let me = self.cx.me;
        let cell = self.cx.ledger.pack(manifest.id).cloned();
        let cell = cell.unwrap_or_else(|| Shared::new(PackCell::default()));
        if cell.released {
            return cell;
        }
        let mut facts = PackCell::default();
        // A retired node cannot say that its copy is gone, so whoever has the pack says it.
        let lost = cell.keepers().filter(|&keeper| keeper != me && self.cx.is_retired(keeper));
        for fact in lost.filter_map(|keeper| cell.retract(keeper)) {
            facts.join(&fact);
        }
        let calls = |cell: &PackCell| self.cx.suspects.calls_on(cell, me, &self.cx.fleet);
        let is_secure = self.cx.suspects.is_secure(&cell);
        let is_full = |keeper: NodeId| {
            let load = self.neighbours.peers.get(&keeper).and_then(|peer| peer.load.as_ref());
            self.cx.fleet.role(keeper) > Role::Rover && load.is_some_and(|it| it.room_bytes == 0)
        };
        let relieves = take_token && cell.keepers().any(is_full);
        // A sender may ask for a token unaware that the tokens have already drained past this role.
        let drained_past = is_secure
            && !relieves
            && cell.keepers().all(|keeper| self.cx.fleet.role(keeper) > self.cx.spec().role);
        // A keeper that is only overdue is no reason to fill the room for frames with what could go.
        let makes_way = self.cx.spec().role == Role::Rover && self.cx.suspects.lets_go(&cell, me);
        let is_called = calls(&cell)
            && !self.only_passes(manifest, &cell)
            && (!is_secure && !makes_way || self.has_room_to_keep(manifest.id));
        if is_called || take_token && !cell.kept_by(me) && !drained_past {
            // Several landers may relieve a relay at once. If their tokens tied with the archive's, two
            // could push that out, and the pack would set out again. So they and the relay stay below it.
            let (fleet, role) = (&self.cx.fleet, self.cx.spec().role);
            let is_relayed = cell.keepers().chain([me]).any(|node| fleet.is_relay(node));
            let rests_here = role >= self.storage.custody.final_roles[1].max(Role::Lander)
                && (role == Role::Archive || !is_relayed);
            // A tidy token would stay below that of a full lander, and so never free its copy.
            facts.join(&if relieves {
                cell.take(me)
            } else {
                cell.take_tidily(me, rests_here, |cell| !calls(cell))
            });
        }
        let stays = !self.storage.loans.is_lent(manifest.id);
        if cell.arrival(me) != Some(Arrived::Here) && stays && self.is_bound_here(manifest) {
            facts.join(&cell.report(me, Arrived::Here));
        }
        if facts == PackCell::default() {
            return cell;
        }
        self.cx.ledger.add_to_pack(manifest.id, facts);
        self.cx.ledger.pack(manifest.id).cloned().unwrap_or(cell)
    }

    /// Takes the tokens in a letter. If a later start of its writer has been heard of, that may lack the
    /// pack, so the writer's token must not make it saved. One that still has it takes a new token.
    pub fn doubt_overtaken_token(&mut self, writer: StartId, pack: PackId, cell: &PackCell) {
        let (clocks, ledger) = (&self.cx.clocks, &mut self.cx.ledger);
        let latest = clocks.last_heard(writer.node, self.cx.now);
        if clocks.knows(writer)
            && latest.is_some_and(|(start, _)| start != writer)
            && !cell.was_saved()
            && ledger.pack(pack).is_none_or(|known| !known.was_saved())
            && let Some(fact) = cell.retract(writer.node)
        {
            ledger.add_to_pack(pack, fact);
        }
    }

    fn mark_saved(&mut self, manifest: &Manifest) {
        let lineages = manifest.items.iter().filter_map(|item| item.lineage());
        let mut results: Vec<_> = lineages.map(|lineage| (lineage.run, lineage.task)).collect();
        results.sort_unstable();
        for span in results.chunk_by(|(run, task), (same, next)| run == same && next.follows(*task))
        {
            let (run, first) = span[0];
            let tasks = first.index..first.index.saturating_add(span.len() as u32);
            let known = |cell: &TaskCell| cell.closed || cell.marked(run, Marks::SAVED);
            if !self.cx.ledger.all_tasks(first.plan, tasks.clone(), known) {
                self.cx.ledger.add_to_tasks(first.plan, tasks, TaskCell::run(run, 0, Marks::SAVED));
            }
        }
    }

    fn item_key(&self, pack: PackId, index: usize) -> Option<NameKey> {
        Some(NameKey::of(&self.storage.shelf.get(pack)?.manifest.items.get(index)?.name))
    }

    /// Makes an item of a stored pack known by its name.
    pub(super) fn item_arrived(&mut self, pack: PackId, index: usize) {
        let Some(name) = self.item_key(pack, index) else { return };
        let place = self.storage.shelf.index(pack, index, name);
        self.cx.signal(Signal::ItemArrived(name, place));
    }

    /// Copies drain to the highest roles among the nodes that still serve.
    pub fn note_retired(&mut self, retired: &[NodeId]) {
        self.storage.custody.final_roles = final_roles(&self.cx.fleet, retired);
        self.storage.custody.stations = stations(&self.cx.fleet, retired);
    }

    pub(super) fn delete_open_items(&mut self, pack: PackId, indices: impl Iterator<Item = u32>) {
        for index in indices {
            self.cx.write(Write::Delete(RecordKey::OpenItem(pack, index)));
        }
    }
}
