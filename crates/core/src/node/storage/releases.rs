//! Taking releases, and finding the stored packs that they concern, a bounded number in each turn.
//!
//! A release names datasets, but copy tokens belong to packs. [`super::reclaiming`] judges each pack.

mod announced;
mod drafting;
mod filing;
pub(super) mod horizons;
mod parking;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rangemap::RangeSet;
use rustc_hash::FxHashMap;

use self::announced::Announced;
use super::reclaimable::Reclaimable;
use super::released::Released;
use super::{Storage, StorageMut};
use crate::ids::{NameKey, PackId, PlanId};
use crate::io::Write;
use crate::ledger::ShardKey;
use crate::ledger::decrees::{Release, ReleaseId};
use crate::node::context::Context;
use crate::node::shelf::{LOGS, Stored};
use crate::pack::{Item, Manifest};
use crate::plan::Plan;
use crate::record::Record;
use crate::sync::sweeps::Ticket;
use crate::time::{HOUR, Millis, SECOND};
use crate::vault::PackSet;

/// Releases come in bursts, and each search of the shelf serves all that came before it.
const GATHERING: Millis = 5 * SECOND;
/// The work of one turn. Putting an item to one standing plan counts as 1.
const TURN_WORK: usize = 250_000;
/// What an item counts for besides, if its pack is in memory, and if it has to be read from the disk.
const ITEM_IN_MEMORY: usize = 2;
const ITEM_STOWED: usize = 50;
/// The same, if it is only looked at once more.
const ITEM_STOWED_SLOWLY: usize = 500;
/// Tasks whose inputs never come hold more and more packs. While there is room, a node rests this long
/// for each, beyond the first few, before it judges them again.
const REST_A_HELD_PACK: Millis = 120 * SECOND;
const FEW_HELD: usize = 64;
const LONGEST_REST: Millis = 6 * HOUR;

#[derive(Debug, Default)]
pub struct Releases {
    pub known: Released,
    /// Those that this start's own clients gave, who are then done with reading.
    given_here: Released,
    pub(super) reclaimable: Reclaimable,
    /// A release came since the packs in memory were last searched.
    stale: bool,
    /// Each released pack that was here at the start has been judged.
    pub(super) is_counted: bool,
    /// The prefixes under which to look for stowed packs, those of the oldest releases first, each
    /// with the name to go on from.
    unsearched: BTreeMap<(u32, String), Box<str>>,
    /// The packs that wait for their turn, and those that came too early for this one.
    unjudged: PackSet,
    early: PackSet,
    /// The packs that were held at their last turn, and those of them that are to have another.
    held_back: PackSet,
    retried: PackSet,
    next_retry: Millis,
    parked: parking::Parked,
    /// For each released pack that has been held, what its [`Record::LastHeld`] says.
    pub(super) last_held: FxHashMap<PackId, u32>,
    /// For each plan, the cancelled and skipped tasks that would hold these reclaimable packs if they came back.
    revivable: BTreeMap<PlanId, (RangeSet<u32>, PackSet)>,
    /// The ledger's version when its pins were last held against those packs.
    pins_seen: u64,
    /// How many standing plans and orders for them there were when the packs were judged.
    standing: (usize, usize),
    /// The plans whose definitions are missing, each since when, and with a ticket once a pack waits for it.
    undefined: BTreeMap<PlanId, (Millis, Option<Ticket>)>,
    /// One of those may yet turn out to need any pack.
    pub(super) is_blind: bool,
    pub(super) announced: Announced,
    /// When, on the local clock, to take the next turn.
    due: Option<Millis>,
    /// When the last one was, if it left work for which there is nothing to wait for.
    cut_short: Option<Millis>,
    /// A pack that has arrived since then is not yet in a step that the driver has.
    last_poll: Millis,
}

impl Releases {
    /// Warns of a plan that reads under a released prefix.
    pub fn warning(&self, plan: &Plan) -> Option<String> {
        let read = self.known.prefix_read_by(plan);
        read.map(|prefix| format!("inputs under {prefix} were released, and may be gone"))
    }

    /// Whether this copy of the name is known to be due for deletion.
    pub fn dooms(&self, cx: &Context, name: &str, pack: PackId) -> bool {
        self.dooms_among(cx, name, &[pack])
    }

    /// The same, of the copy in the first of the packs that have held one item.
    pub(super) fn dooms_among(&self, cx: &Context, name: &str, packs: &[PackId]) -> bool {
        // A mark can get here before its release.
        let marked = |pack| cx.ledger.pack(pack).filter(|it| it.released).map(|_| u32::MAX);
        self.known.rank_of(cx, name, packs, marked).is_some()
    }

    /// The rank of the release after which all of the pack was released, if it is.
    pub(super) fn rank_of_pack(&self, cx: &Context, manifest: &Manifest) -> Option<u32> {
        self.known.rank_of_pack(cx, manifest)
    }

    pub(super) fn was_given_here(&self, cx: &Context, manifest: &Manifest) -> bool {
        self.given_here.rank_of_pack(cx, manifest).is_some()
    }

    pub(super) fn was_stored(&self, stored: &Stored) -> bool {
        stored.usage.arrived < self.last_poll
    }

    /// Whether there may be released packs that it has yet to find.
    pub(super) fn is_searching(&self) -> bool {
        self.stale || !self.unsearched.is_empty()
    }

    /// The search of the shelf that is due would no longer find the pack.
    pub(super) fn note_stowed(&mut self, pack: PackId) {
        if self.stale {
            self.unjudged.insert(pack);
        }
    }

    pub(super) fn judge_soon(&mut self, pack: PackId) {
        self.unjudged.insert(pack);
    }

    pub(super) fn judge_next_turn(&mut self, pack: PackId) {
        self.early.insert(pack);
    }

    pub(super) fn judge_later(&mut self, pack: PackId) {
        self.held_back.insert(pack);
    }
}

impl Storage {
    /// Something may have come to hold the pack.
    pub fn doubt_reclaimable(&mut self, pack: PackId) {
        if self.releases.reclaimable.contains(pack) {
            self.releases.judge_soon(pack);
        }
    }

    /// The copies of the name that are here, and that no known release covers.
    pub fn unreleased_copies(
        &self,
        cx: &Context,
        name: &str,
    ) -> impl Iterator<Item = (PackId, &Item)> {
        let shelf = &self.shelf;
        let copies = shelf.usable(NameKey::of(name));
        let copies = copies.map(|place| (shelf.pack_at(place).manifest.id, shelf.item(place)));
        copies.filter(|&(pack, item)| !self.dooms_item(cx, item, pack))
    }
}

impl StorageMut<'_> {
    pub fn release_heard(&mut self, id: ReleaseId) {
        let Some(shard) = self.cx.ledger.shard(ShardKey::Release(id)) else { return };
        let (index, stowed) = (&mut self.storage.releases, &self.storage.shelf.stowed);
        let was_ranked = index.known.rank(id).is_some();
        for entry in index.known.hear(id, &shard) {
            index.stale = true;
            if stowed.inventory.packs.is_empty() {
                continue;
            }
            let Release { prefixes, names, .. } = entry.release();
            for prefix in prefixes.iter().map(String::as_str).chain([LOGS]) {
                index
                    .unsearched
                    .insert((index.known.rank_of_prefix(prefix), prefix.into()), "".into());
            }
            index.unjudged.extend(names.iter().flat_map(|&name| stowed.packs_with(name)));
        }
        if let Some(rank) = index.known.rank(id).filter(|_| !was_ranked)
            && self.is_sweeper()
        {
            self.cx.write(Write::Put(Record::ReleaseRank(id, rank)));
        }
    }

    /// Call before the releases are heard.
    pub fn load_release_rank(&mut self, id: ReleaseId, rank: u32) {
        self.storage.releases.known.set_rank(id, rank);
    }

    pub fn load_last_held(&mut self, pack: PackId, rank: u32) {
        self.storage.releases.last_held.insert(pack, rank);
    }

    pub(super) fn set_last_held(&mut self, pack: PackId, rank: u32) {
        if self.storage.releases.last_held.insert(pack, rank) != Some(rank) {
            self.cx.write(Write::Put(Record::LastHeld(pack, rank)));
        }
    }

    /// Has the reclaimable packs judged again of which a name was pinned since last time.
    fn review_pins(&mut self) {
        let (ledger, releases) = (&self.cx.ledger, &mut self.storage.releases);
        let since = std::mem::replace(&mut releases.pins_seen, ledger.version());
        if releases.reclaimable.is_empty() {
            return;
        }
        for (key, _) in
            ledger.changed_in_memory(since, |key, _| matches!(key, ShardKey::PinPage(..)))
        {
            let ShardKey::PinPage(node, page) = key else { continue };
            for name in ledger.pin_page(node, page).filter(|&name| ledger.is_pinned(node, name)) {
                let shelf = &self.storage.shelf;
                let mut packs = shelf.stowed.packs_with(name);
                let in_memory = shelf.copies_in_memory(name).iter();
                packs.extend(in_memory.map(|&place| shelf.pack_at(place).manifest.id));
                for pack in packs {
                    self.storage.doubt_reclaimable(pack);
                }
            }
        }
    }

    /// Takes a turn if one is due.
    pub fn let_go_in_time(&mut self) {
        self.review_definitions();
        let hurries = self.may_hurry(self.storage.releases.cut_short);
        if self.storage.releases.due.take_if(|due| *due <= self.cx.now).is_some() || hurries {
            self.take_turn();
        }
        self.wake_to_hurry(self.storage.releases.cut_short);
        self.storage.releases.last_poll = self.cx.now;
        self.schedule_turn();
    }

    /// Has the driver come back for the next turn, if there is work for one.
    fn schedule_turn(&mut self) {
        let Releases { unjudged, retried, reclaimable, .. } = &self.storage.releases;
        if self.storage.releases.is_searching()
            || !unjudged.is_empty()
            || !retried.is_empty()
            || self.next_swept().is_some()
            // Sweeps are signed later in this step, and one may then end.
            || !reclaimable.is_empty() && self.cx.sync.has_sweeps_to_sign()
        {
            let due = *self.storage.releases.due.get_or_insert(self.cx.now + GATHERING);
            self.cx.wake_at(due);
        }
    }

    /// The chores of releases: holds end, and come back, without a word to storage.
    pub(super) fn review_holds(&mut self) {
        self.review_pins();
        self.give_up_lost_holds();
        self.review_parked();
        let is_due =
            self.cx.now >= self.storage.releases.next_retry || !self.storage.is_roomy(self.cx);
        let (releases, ledger) = (&mut self.storage.releases, &self.cx.ledger);
        if releases.retried.is_empty() && is_due {
            releases.retried = std::mem::take(&mut releases.held_back);
            let rest = releases.retried.len().saturating_sub(FEW_HELD) as Millis * REST_A_HELD_PACK;
            releases.next_retry = self.cx.now + rest.min(LONGEST_REST);
        }
        releases.revivable.retain(|&plan, (tasks, packs)| {
            while let Some(gone) =
                { packs.iter().next() }.filter(|&it| !releases.reclaimable.contains(it))
            {
                packs.remove(gone);
            }
            let mut cells = tasks.iter().flat_map(|tasks| ledger.tasks(plan, tasks.clone()));
            let is_back = cells.any(|(_, cell)| !cell.is_over() && !cell.cancelled());
            if is_back {
                releases.unjudged.extend(packs.iter());
            }
            !is_back && !packs.is_empty()
        });
        let chains = || self.plans.standing.chains();
        let orders = chains().map(|it| ledger.standing_orders(it.latest.1.standing).0.len()).sum();
        let standing = (chains().count(), orders);
        if std::mem::replace(&mut releases.standing, standing) != standing {
            releases.unjudged.extend(releases.reclaimable.packs().map(|(_, pack)| pack));
        }
        self.take_turn();
    }

    /// Deletes what the sweeps have let go, and then judges packs, the newly found ones first.
    pub(super) fn take_turn(&mut self) {
        self.review_definitions();
        self.search_memory();
        self.search_stowed();
        let mut work = 0;
        while work < TURN_WORK
            && let Some(pack) = self.next_swept()
        {
            let [.., deletion] = self.work_of(pack);
            work += deletion;
            self.delete_swept(pack);
        }
        let mut work = 0;
        while work < TURN_WORK {
            let Releases { unjudged, retried, .. } = &mut self.storage.releases;
            let fresh = unjudged.take_from(PackId::default());
            let Some(pack) = fresh.or_else(|| retried.take_from(PackId::default())) else { break };
            // One that this node only caches waits for a keeper's mark, and need not be read.
            let cell = self.cx.ledger.pack(pack);
            if cell.is_some_and(|it| it.released || it.kept_by(self.cx.me))
                || self.storage.releases.reclaimable.contains(pack)
            {
                let [quick, slow, deletion] = self.work_of(pack);
                let look = if fresh.is_some() { quick } else { slow };
                work += if self.judge(pack) { deletion } else { look };
                self.park_if_stuck(pack);
            }
        }
        let releases = &self.storage.releases;
        let has_more =
            self.next_swept().is_some() || releases.is_searching() || !releases.unjudged.is_empty();
        self.storage.releases.cut_short = self.end_turn(has_more && releases.early.is_empty());
        let releases = &mut self.storage.releases;
        releases.unjudged.extend(std::mem::take(&mut releases.early).iter());
        releases.is_counted |= releases.unjudged.is_empty() && !releases.is_searching();
    }

    /// What it counts for to judge the pack, to do so once more, and to delete it.
    fn work_of(&self, pack: PackId) -> [usize; 3] {
        // Each item that goes may rewrite a page of an index, and no commit should be long.
        let deletion = TURN_WORK / self.cx.limits.turn_items;
        let each = match self.storage.shelf.stowed.has(pack) {
            true => [ITEM_STOWED, ITEM_STOWED_SLOWLY, deletion],
            false => [ITEM_IN_MEMORY, ITEM_IN_MEMORY, deletion],
        };
        let items = self.storage.shelf.get(pack).map_or(0, |stored| stored.manifest.items.len());
        each.map(|it| items * (it + self.storage.releases.standing.0))
    }

    fn search_memory(&mut self) {
        let releases = &mut self.storage.releases;
        if std::mem::take(&mut releases.stale) {
            for Stored { manifest, .. } in self.storage.shelf.packs() {
                let is_settled =
                    releases.reclaimable.get(manifest.id).is_some_and(|it| it.awaits_only_sweeps);
                if !is_settled && releases.rank_of_pack(self.cx, manifest).is_some() {
                    releases.unjudged.insert(manifest.id);
                }
            }
        }
    }

    /// Goes on finding the stowed packs under released prefixes, once those that it found have been judged.
    fn search_stowed(&mut self) {
        let (stowed, index) = (&self.storage.shelf.stowed, &mut self.storage.releases);
        if index.unjudged.iter().nth(self.cx.limits.backlog_packs).is_some() {
            return;
        }
        let mut names = self.cx.limits.turn_names;
        while names > 0
            && let Some(((rank, prefix), first)) = index.unsearched.pop_first()
        {
            let mut entries = stowed.vault.under(&prefix, &first);
            let mut last = None;
            // A name can be in several packs, and the search goes on from a name.
            let next = entries.find(|(name, pack)| {
                if names == 0 && last.as_ref() != Some(name) {
                    return true;
                }
                names = names.saturating_sub(1);
                let is_known = index.unjudged.contains(*pack) || index.reclaimable.contains(*pack);
                if !is_known && index.known.matches(name) {
                    index.unjudged.insert(*pack);
                }
                last = Some(name.clone());
                false
            });
            if let Some((name, _)) = next {
                index.unsearched.insert((rank, prefix.clone()), name);
            }
        }
    }

    /// The tasks that made or read an item of the pack.
    pub(super) fn tasks_around(&self, pack: &Manifest) -> Vec<(PlanId, Range<u32>)> {
        let mut around = Vec::new();
        for item in &pack.items {
            if let Some(task) = item.task().filter(|task| self.plans.contains_key(&task.plan)) {
                around.push((task.plan, task.alone()));
            }
            let uses = self.plans.uses_of(&item.name, None);
            around.extend(uses.into_iter().map(|(plan, tasks, _)| (plan, tasks)));
        }
        around
    }

    pub(super) fn note_revivable_tasks(&mut self, pack: &Manifest) {
        for (plan, tasks) in self.tasks_around(pack) {
            if !self.cx.ledger.all_tasks(plan, tasks.clone(), |cell| cell.closed) {
                let (all, packs) = self.storage.releases.revivable.entry(plan).or_default();
                all.insert(tasks);
                packs.insert(pack.id);
            }
        }
    }

    /// A plan that this node cannot read may need any pack. Its definition is waited for until two
    /// sweeps show that no node has it, its homes are gone, or the fleet's `silence` is over.
    pub(super) fn review_definitions(&mut self) {
        let releases = &self.storage.releases;
        if releases.undefined.is_empty() && self.plans.undefined().next().is_none() {
            return;
        }
        let asks = !releases.reclaimable.is_empty() && self.is_sweeper();
        let (releases, cx) = (&mut self.storage.releases, &mut *self.cx);
        let missing = BTreeSet::from_iter(self.plans.undefined());
        releases.undefined.retain(|plan, _| missing.contains(plan));
        // A plan that only waits for memory is sure to be read.
        releases.is_blind = !self.plans.weights.waiting.is_empty();
        for plan in missing {
            let (since, ticket) = releases.undefined.entry(plan).or_insert((cx.now, None));
            if ticket.is_none() && asks {
                *ticket = Some(cx.sync.sweeps.ask());
            }
            // One that is here can be unreadable until a new fleet file takes effect.
            let is_nowhere = ticket.is_some_and(|it| cx.sync.sweeps.has_passed(it))
                && cx.ledger.definitions(plan).next().is_none();
            let has_a_home =
                self.plans.homes_of(cx, plan).iter().any(|&it| !cx.suspects.is_gone(it));
            releases.is_blind |= has_a_home && !is_nowhere && !cx.is_due(*since + cx.fleet.silence);
        }
    }
}
