//! Letting go of data that planners no longer need.
//!
//! A release names datasets, but copy tokens belong to packs. So a keeper that finds all of a
//! pack released, and nothing that still needs it, says so in the pack's tokens. That fact
//! overrides every other about the pack, so no copy that turns up later is ever kept again.

use std::collections::{BTreeMap, BTreeSet};

use super::Storage;
use super::eviction::TIME_TO_READ;
use super::holds::Hold;
use super::released::{Released, of_known_packs};
use super::shelf::Stored;
use crate::fleet::Role;
use crate::ids::{NameKey, NodeId, PackId};
use crate::io::Refusal;
use crate::ledger::copies::PackCell;
use crate::ledger::decrees::{ExactRelease, Release, ReleaseId};
use crate::ledger::runs::Shared;
use crate::ledger::{Shard, ShardKey};
use crate::node::access::StorageMut;
use crate::node::context::Context;
use crate::node::signals::Signal;
use crate::node::work::LOGS;
use crate::pack::{Item, Manifest, Origin};
use crate::plan::{Plan, check_name, check_prefix};
use crate::time::{Millis, SECOND};
use crate::vault::PackSet;

/// The most names in one shard: 24 kB.
const SHARD_NAMES: usize = 2_000;
/// Releases come in bursts, and each search of the shelf serves all that came before it.
const GATHERING: Millis = 5 * SECOND;
/// Stowed packs are judged where they lie, this many items a turn. Each item that goes rewrites a
/// page of the index, and no commit should be long.
const TURN_ITEMS: usize = 500;
/// A turn also reads this many names from the index.
const TURN_NAMES: usize = 5_000;
/// Each item is put to every standing plan. A turn at the packs in memory asks about this many such questions.
const TURN_QUESTIONS: usize = 250_000;

#[derive(Debug, Default)]
pub struct Releases {
    pub known: Released,
    /// Those that this start's own clients gave, who are then done with reading.
    given_here: Released,
    /// A release came since the shelf was last searched.
    stale: bool,
    /// Packs in memory of which every item is released.
    pending: BTreeSet<PackId>,
    /// The one at which the next turn begins, and how many are left of the round that is under way.
    next_pending: PackId,
    round_left: usize,
    /// Those of them that are here only for clients to read what was announced.
    lingering: BTreeSet<PackId>,
    /// The kept packs that, at their last turn, waited only to reach a second lander.
    passing: BTreeSet<PackId>,
    /// The prefixes under which to look for stowed packs, each with the name to go on from.
    unsearched: BTreeMap<String, Box<str>>,
    /// Stowed packs that wait for their turn, and those that could not go when it came.
    unjudged: PackSet,
    held_back: PackSet,
    /// When, on the local clock, to act on news. All else waits for the chores.
    due: Option<Millis>,
    has_news: bool,
    /// A pack that has arrived since then is not yet in a step that the driver has.
    last_poll: Millis,
}

impl Releases {
    /// Warns of a plan that reads under a released prefix.
    pub fn warning(&self, plan: &Plan) -> Option<String> {
        let read = plan.folder_read(self.known.prefixes());
        read.map(|prefix| format!("inputs under {prefix} were released, and may be gone"))
    }

    /// Whether this copy of the name is known to be due for deletion.
    pub fn dooms(&self, cx: &Context, name: &str, pack: PackId) -> bool {
        self.known.covers(name, pack) || cx.ledger.pack(pack).is_some_and(|cell| cell.released)
    }

    pub(super) fn lingering(&self) -> impl Iterator<Item = PackId> {
        self.lingering.iter().copied()
    }

    fn covers_all(&self, manifest: &Manifest) -> bool {
        manifest.items.iter().all(|item| self.known.covers(&item.name, manifest.id))
    }

    /// Notes a stored pack if all of it is released.
    pub fn consider(&mut self, manifest: &Manifest) {
        if self.covers_all(manifest) {
            self.pending.insert(manifest.id);
        }
    }

    /// The same, to be acted on without waiting for the chores.
    pub fn consider_soon(&mut self, manifest: &Manifest) {
        self.consider(manifest);
        self.has_news |= self.pending.contains(&manifest.id);
    }

    /// The search of the shelf that is due would no longer find the pack.
    pub fn note_stowed(&mut self, pack: PackId) {
        if self.pending.remove(&pack) || self.stale {
            self.held_back.insert(pack);
        }
    }

    pub fn judge_stowed(&mut self, pack: PackId) {
        self.unjudged.insert(pack);
    }

    /// Gives the stowed packs that were held back another turn, once all others have had theirs.
    pub fn retry_stowed(&mut self) {
        if self.unjudged.is_empty() {
            self.unjudged = std::mem::take(&mut self.held_back);
        }
    }

    /// Notes a stored pack whose tokens say that it is released.
    pub fn doom(&mut self, pack: PackId) {
        self.pending.insert(pack);
        self.has_news = true;
    }
}

impl Storage {
    /// Whether the pack goes to that node only to be let go of. Raw data must reach two landers for
    /// that, so full ones would each wait for the other's room if it needed that of a guest.
    pub fn is_passing(&self, cx: &Context, pack: PackId, cell: &PackCell, to: NodeId) -> bool {
        self.releases.passing.contains(&pack) && is_second_lander(cx, cell, to)
    }
}

/// A first copy on a lander would stay, however released it is.
fn is_second_lander(cx: &Context, cell: &PackCell, node: NodeId) -> bool {
    let is_above = |node| cx.fleet.role(node) > Role::Rover;
    is_above(node) && cell.keepers().any(|it| it != node && is_above(it))
}

impl StorageMut<'_> {
    /// Whether this node could let go of a pack as soon as it kept it.
    pub(super) fn would_let_go_of(&self, pack: &Manifest) -> bool {
        self.cx.ledger.pack(pack.id).is_some_and(|cell| {
            is_second_lander(self.cx, cell, self.cx.me)
                && self.storage.releases.covers_all(pack)
                && self.is_unwanted(pack)
        })
    }

    /// Cuts a planner's release into shards, which are to be published in turn.
    pub fn draft_release(
        &mut self,
        prefixes: Vec<String>,
        names: &[String],
    ) -> Result<Vec<ExactRelease>, Refusal> {
        prefixes.iter().try_for_each(|prefix| check_prefix(prefix))?;
        names.iter().try_for_each(|name| check_name(name))?;
        self.close_those(|_| true);
        let known = of_known_packs(&self.cx.ledger, self.cx.me);
        let named = names.chunks(SHARD_NAMES).map(|names| Release {
            names: names.iter().map(|name| NameKey::of(name)).collect(),
            ..Release::default()
        });
        let prefixed = (!prefixes.is_empty()).then(|| Release { prefixes, ..Release::default() });
        let exact = |release: Release| {
            let release = Release { horizon: known.release.horizon.clone(), ..release };
            ExactRelease { base: None, release, unheard: known.unheard.clone() }
        };
        Ok(named.chain(prefixed).map(exact).collect())
    }

    pub fn publish_release(&mut self, exact: ExactRelease) {
        let whole = Shard::ExactRelease(Shared::new(exact.clone()));
        self.storage.releases.given_here.hear(whole.digest().to_le_bytes(), &whole);
        let shard = self.storage.releases.known.shard_for(exact);
        self.cx.ledger.add(ShardKey::Release(shard.digest().to_le_bytes()), shard);
    }

    /// The copies of the name that are here, and that no known release covers.
    pub(super) fn unreleased_copies(&self, name: &str) -> impl Iterator<Item = (PackId, &Item)> {
        let shelf = &self.storage.shelf;
        let copies = shelf.usable(NameKey::of(name));
        let copies = copies.map(|place| (shelf.pack_at(place).manifest.id, shelf.item(place)));
        copies.filter(|&(pack, item)| !self.storage.releases.dooms(self.cx, &item.name, pack))
    }

    pub fn release_heard(&mut self, id: ReleaseId) {
        let Some(shard) = self.cx.ledger.shard(ShardKey::Release(id)) else { return };
        let (index, stowed) = (&mut self.storage.releases, &self.storage.shelf.stowed);
        for entry in index.known.hear(id, &shard) {
            (index.stale, index.has_news) = (true, true);
            if !stowed.inventory.packs.is_empty() {
                let Release { prefixes, names, .. } = entry.release();
                let prefixes = prefixes.iter().map(String::as_str).chain([LOGS]);
                index.unsearched.extend(prefixes.map(|prefix| (prefix.into(), "".into())));
                index.unjudged.extend(names.iter().flat_map(|&name| stowed.packs_with(name)));
            }
        }
    }

    pub fn let_go_in_time(&mut self) {
        if self.storage.releases.due.is_some_and(|due| due <= self.cx.now) {
            self.storage.releases.due = None;
            self.let_go();
            self.search_stowed();
            self.let_go_of_stowed();
        }
        let Releases { has_news, round_left, unsearched, unjudged, due, .. } =
            &mut self.storage.releases;
        let has_news = std::mem::take(has_news);
        if has_news || *round_left > 0 || !unsearched.is_empty() || !unjudged.is_empty() {
            due.get_or_insert(self.cx.now + GATHERING);
        }
        if has_news {
            // The next turn begins a whole round.
            *round_left = 0;
        }
        if let Some(due) = *due {
            self.cx.wake_at(due);
        }
        self.storage.releases.last_poll = self.cx.now;
    }

    /// Takes a turn at the packs in memory: marks those that may go, and deletes those that are marked.
    pub fn let_go(&mut self) {
        if std::mem::take(&mut self.storage.releases.stale) {
            let closed = self.storage.shelf.packs().filter(|stored| !stored.open);
            closed.for_each(|stored| self.storage.releases.consider(&stored.manifest));
        }
        self.storage.releases.pending.retain(|&pack| self.storage.shelf.has(pack));
        self.storage.releases.passing.retain(|&pack| self.storage.shelf.has(pack));
        let packs = self.next_turn();
        let Releases { pending, lingering, .. } = &mut self.storage.releases;
        lingering.retain(|pack| pending.contains(pack) && !packs.contains(pack));
        for pack in packs {
            self.let_go_of(pack);
        }
    }

    /// The pending packs whose turn it is. They go round, so that those which stay hold up no others.
    fn next_turn(&mut self) -> BTreeSet<PackId> {
        let Releases { pending, next_pending, round_left, .. } = &mut self.storage.releases;
        if !(1..=pending.len()).contains(round_left) {
            *round_left = pending.len();
        }
        let standing = self.plans.standing().chains().count();
        let (mut packs, mut questions) = (BTreeSet::new(), 0);
        for &pack in pending.range(*next_pending..).chain(pending.range(..*next_pending)) {
            if questions >= TURN_QUESTIONS {
                *next_pending = pack;
                break;
            }
            let stored = self.storage.shelf.in_memory(pack);
            questions += standing * stored.map_or(0, |it| it.manifest.items.len());
            packs.insert(pack);
        }
        *round_left = round_left.saturating_sub(packs.len());
        packs
    }

    /// Takes a turn at finding the stowed packs under released prefixes.
    fn search_stowed(&mut self) {
        let (vault, index) = (&self.storage.shelf.stowed.vault, &mut self.storage.releases);
        let mut names = TURN_NAMES;
        while names > 0
            && let Some((prefix, first)) = index.unsearched.pop_first()
        {
            let mut entries = vault.under(&prefix, &first);
            for (name, pack) in entries.by_ref().take(names) {
                names -= 1;
                if !index.unjudged.contains(pack) && index.known.covers(&name, pack) {
                    index.unjudged.insert(pack);
                }
            }
            index.unsearched.extend(entries.next().map(|(name, _)| (prefix.clone(), name)));
        }
    }

    /// Takes a turn at the stowed packs. One that this node only caches waits for a keeper's mark.
    fn let_go_of_stowed(&mut self) {
        if self.storage.releases.unjudged.is_empty() {
            return;
        }
        let mut items = 0;
        while items < TURN_ITEMS
            && let Some(pack) = self.storage.releases.unjudged.take_from(PackId::default())
        {
            let ours =
                self.cx.ledger.pack(pack).filter(|cell| cell.released || cell.kept_by(self.cx.me));
            let Some(cell) = ours else { continue };
            let Some(Stored { manifest, .. }) = self.storage.shelf.get(pack) else { continue };
            items += manifest.items.len();
            if cell.released || self.storage.releases.covers_all(manifest) {
                self.let_go_of(pack);
                self.storage
                    .releases
                    .held_back
                    .extend(self.storage.shelf.has(pack).then_some(pack));
            }
        }
    }

    fn let_go_of(&mut self, pack: PackId) {
        let (Some(stored), Some(cell)) = (self.storage.shelf.get(pack), self.cx.ledger.pack(pack))
        else {
            return;
        };
        let (manifest, mut cell) = (stored.manifest.clone(), PackCell::clone(cell));
        let is_done = |item: &Item| self.storage.releases.given_here.covers(&item.name, pack);
        let is_fresh = stored.announced.is_some_and(|at| self.cx.now < at + TIME_TO_READ)
            && !manifest.items.iter().all(is_done);
        // This node's token will say for good that it had the pack, so its disk must have had it.
        let was_stored = stored.usage.arrived < self.storage.releases.last_poll;
        self.storage.releases.passing.remove(&pack);
        if !cell.released && cell.kept_by(self.cx.me) && was_stored {
            self.take_plans_of(&manifest);
            let is_unwanted = || self.is_unwanted(&manifest);
            let has_landed = cell.keepers().any(|it| self.cx.fleet.role(it) > Role::Rover);
            if self.has_drained(&manifest, &cell) {
                if is_unwanted() {
                    cell = cell.release();
                    self.cx.ledger.add_to_pack(pack, cell.clone());
                }
            } else if has_landed && is_unwanted() {
                self.storage.releases.passing.insert(pack);
            }
        }
        if !cell.released || self.work.slots().reads(pack) {
            return;
        }
        if manifest.items.iter().any(|item| self.is_wanted_after_all(item)) {
            // Either the marking node had not heard of the need, or this one has yet to hear of its
            // end. A released pack is never sent or kept again, so the bytes go on as a new one.
            if self.cx.sync.is_level() {
                self.forget_pack(pack);
                self.reissue(Manifest::clone(&manifest));
                self.cx.signal(Signal::Rescued(manifest.clone(), 0..manifest.items.len()));
            }
        } else if self.may_delete_released(&manifest, &cell) && !self.awaits_a_definition() {
            match is_fresh {
                true => _ = self.storage.releases.lingering.insert(pack),
                false => self.unshelve(pack),
            }
        }
    }

    /// Deletes the released packs that linger, for the sake of raw data.
    pub(super) fn delete_lingering_while(&mut self, pressed: impl Fn(&Self) -> bool) {
        while pressed(self)
            && let Some(pack) = self.storage.releases.lingering.pop_first()
        {
            self.let_go_of(pack);
            if self.storage.releases.lingering.remove(&pack) {
                self.unshelve(pack);
            }
        }
    }

    /// Only its tokens can tell when a distant plan is done with a pack that it made or uses.
    fn take_plans_of(&mut self, pack: &Manifest) {
        for item in &pack.items {
            let maker = item.lineage().map(|made| made.task.plan);
            let readers = self.plans.uses_of(&item.name, None).into_iter().map(|(plan, ..)| plan);
            for plan in
                maker.filter(|plan| self.plans.contains_key(plan)).into_iter().chain(readers)
            {
                self.cx.sync.take_plan(plan);
            }
        }
    }

    /// Such a plan may need a pack, though another node has marked it. A definition that was lost
    /// with its homes will never come.
    fn awaits_a_definition(&self) -> bool {
        self.plans.undefined().any(|plan| {
            self.plans.homes_of(self.cx, plan).iter().any(|&it| !self.cx.suspects.is_gone(it))
        })
    }

    /// Raw data must first have drained off the rovers. The two tokens then stay with the pack
    /// for good, as the acknowledgments on which any rover deletes its copy.
    fn has_drained(&self, pack: &Manifest, cell: &PackCell) -> bool {
        let on_rover = cell.keepers().any(|keeper| self.cx.fleet.role(keeper) == Role::Rover);
        cell.saved() && !(on_rover && has_raw(pack))
    }

    /// A plan that this node cannot read yet, or an old disk, could hide a need for the pack.
    fn is_unwanted(&self, pack: &Manifest) -> bool {
        self.cx.caught_up()
            && !self.awaits_a_definition()
            && !self.is_held(pack, &Hold::OF_THE_DATA)
    }

    /// Promise 2 holds for released data too.
    fn may_delete_released(&self, pack: &Manifest, cell: &PackCell) -> bool {
        let bound = self.cx.spec().role == Role::Rover && has_raw(pack);
        !bound || cell.acknowledgments(self.cx.me, |_| false).is_some()
    }
}

fn has_raw(pack: &Manifest) -> bool {
    pack.items.iter().any(|item| matches!(item.origin, Origin::Raw { .. }))
}
