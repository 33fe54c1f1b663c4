//! Publishing the names in a pack of raw data, and finding clashes among those that are published.
//!
//! Any holder publishes a pack's [`Roll`] if
//! - its maker has forgotten the pack, and needs the names for a seal;
//! - a seal leaves out one of its names, or a plan makes one;
//! - one of its names is also bound to other bytes, or was used by its maker before; or, for keepers only,
//! - another node may have used one of its names, by their [stems](super::stems).
//!
//! The last two also hold for the [remains](super::remains) of a pack that was released, as does a
//! plan's making one of its names.

use std::collections::BTreeSet;

use super::departed::EarlierBytes;
use super::lookup::maker;
use super::remains::{AllRemains, Remains};
use crate::fleet::Role;
use crate::ids::{Hash, NameKey, NodeId, PackId, PlanId};
use crate::io::{Refusal, Write};
use crate::ledger::posts::Post;
use crate::ledger::rolls::{Audience, Fingerprint, Roll};
use crate::ledger::runs::Shared;
use crate::ledger::{SeriesId, Shard, ShardKey};
use crate::node::access::{Lookup, NamesMut};
use crate::node::storage::Place;
use crate::pack::{Item, Manifest};
use crate::plan::Plan;
use crate::record::Record;

#[derive(Debug, Default)]
pub struct Rolls {
    /// Every entry of every roll, with the node on which it was put.
    bindings: BTreeSet<(NameKey, Fingerprint, NodeId)>,
    /// The names to which they give different bytes.
    pub clashes: BTreeSet<Box<str>>,
    /// The packs whose rolls are for the whole fleet.
    public: BTreeSet<PackId>,
    /// The series in which this node has forgotten packs of its own.
    forgotten: BTreeSet<SeriesId>,
    /// Packs to review, and prefixes under which to review all.
    unreviewed: BTreeSet<PackId>,
    unsearched: BTreeSet<Box<str>>,
    pub(super) remains: AllRemains,
}

impl Rolls {
    pub fn review(&mut self, pack: PackId) {
        self.unreviewed.insert(pack);
    }

    /// What has been put under this name, and where.
    pub fn bindings(&self, name: NameKey) -> impl Iterator<Item = (Fingerprint, NodeId)> {
        let from = self.bindings.range((name, Fingerprint::default(), NodeId(0))..);
        from.take_while(move |binding| binding.0 == name).map(|&(_, bytes, node)| (bytes, node))
    }

    /// Every name under which something is known to have been put, in order.
    pub fn bound_names(&self) -> impl Iterator<Item = NameKey> {
        self.bindings.iter().map(|binding| binding.0)
    }

    /// Whether other bytes than these have been put under the name.
    pub fn contradict(&self, name: NameKey, hash: Hash) -> bool {
        let bytes = Fingerprint::of(hash);
        self.bindings(name).any(|(other, _)| other != bytes)
            || self.remains.rivals(name, bytes).next().is_some()
    }

    /// Has the released packs reviewed that had other bytes than these under the name.
    fn review_rivals(&mut self, name: NameKey, bytes: Fingerprint) {
        self.unreviewed.extend(self.remains.rivals(name, bytes));
    }
}

impl<'a> Lookup<'a> {
    /// Whether raw data keeps a copy from being taken for what its name stands for.
    pub fn is_disputed(self, item: &Item) -> bool {
        self.has_raw_rival(item) || self.is_short_list(&item.name)
    }

    /// Whether other bytes have been put under the item's name, or it is raw data under the name of
    /// a flagged task.
    pub fn has_raw_rival(self, item: &Item) -> bool {
        let name = NameKey::of(&item.name);
        // A stowed rival is woken when another copy comes.
        let mut copies = self
            .storage
            .shelf()
            .copies_in_memory(name)
            .iter()
            .map(|&at| self.storage.shelf().item(at));
        copies.any(|other| other.is_raw() && other.blob.hash != item.blob.hash)
            || self.names.rolls.contradict(name, item.blob.hash)
            || item.is_raw() && self.plans.producers(&item.name).any(|it| self.is_flagged(it))
    }

    /// Refuses a plan that makes a name under which raw data is known to have been put.
    pub(super) fn check_outputs_not_raw(self, plan: &Plan) -> Result<(), Refusal> {
        let is_raw = |name: &String| {
            let key = NameKey::of(name);
            self.names.rolls.bindings(key).next().is_some()
                || self
                    .storage
                    .shelf()
                    .copies(key)
                    .iter()
                    .any(|&place| self.storage.shelf().item(place).is_raw())
        };
        let name = |task| plan.name(task);
        // Whichever is fewer: the plan's names to look up, or the names in memory to match.
        let taken = if plan.task_count() as usize <= self.storage.shelf().item_count {
            (0..plan.task_count()).map(name).find(is_raw)
        } else {
            let stored = self.storage.shelf().packs().flat_map(|stored| stored.manifest.raw());
            let told = self.public_rolls().flat_map(|(_, roll)| roll.names());
            let mut names = stored.map(|item| &*item.name).chain(told);
            let stowed = &self.storage.shelf().stowed;
            let has_under = |it: &str| stowed.vault.has_under(it);
            let tasks = (!stowed.inventory.packs.is_empty()).then(|| plan.tasks_among(has_under));
            (names.find(|name| plan.producer(name).is_some()).map(String::from))
                .or_else(|| tasks.into_iter().flatten().flatten().map(name).find(is_raw))
        };
        let departed = || self.names.seals.departed.names().find(|it| plan.producer(it).is_some());
        let remains = &self.names.rolls.remains;
        let released = || {
            let rolls = remains.among_outputs(plan).into_iter().filter_map(|it| remains.roll(it));
            rolls.flat_map(|roll| roll.0).map(|it| it.0).find(|it| plan.producer(it).is_some())
        };
        taken.or_else(|| departed().or_else(released).map(String::from)).map_or(Ok(()), |name| {
            Err(Refusal::Invalid(format!(
                "{name} is raw data; a name is bound once, so give this plan's outputs new names"
            )))
        })
    }

    /// The rolls that are for the whole fleet.
    pub(super) fn public_rolls(self) -> impl Iterator<Item = (PackId, &'a Shared<Roll>)> {
        let roll = |&pack| Some((pack, self.cx.ledger.roll(pack, Audience::Fleet)?));
        self.names.rolls.public.iter().filter_map(roll)
    }
}

impl NamesMut<'_> {
    /// Takes a pack that this node has just closed.
    pub fn review_own(&mut self, pack: &Manifest) {
        self.names.rolls.review(pack.id);
        // Of a name that left under disk format 1.2, only the keepers still know the hash.
        let had = |item: &Item| self.names.seals.departed.had(&item.name, item.blob.hash);
        if pack.raw().any(|item| had(item) == Some(EarlierBytes::Unknown)) {
            self.publish_roll(pack.id, Roll::of(pack), Audience::Fleet);
        }
    }

    /// Takes a pack that has left the shelf.
    pub fn keep_remains(&mut self, pack: &Manifest) {
        let is_released = self.cx.ledger.pack(pack.id).is_some_and(|cell| cell.released);
        // Raw data is released only once it has drained off the rovers.
        if is_released
            && self.cx.spec().role > Role::Rover
            && let Some(remains) = Remains::of(pack)
        {
            self.cx.write(Write::Put(Record::Remains(pack.id, remains.clone())));
            self.load_remains(pack.id, remains);
        }
    }

    pub fn load_remains(&mut self, pack: PackId, remains: Remains) {
        self.names.rolls.remains.insert(pack, remains, self.cx.now);
    }

    /// Takes a dataset that has just been stored.
    pub fn review_remains(&mut self, name: NameKey, place: Place) {
        let bytes = Fingerprint::of(self.storage.shelf().item(place).blob.hash);
        self.names.rolls.review_rivals(name, bytes);
    }

    /// Takes a plan that has just become known.
    pub fn review_remains_for(&mut self, plan: PlanId) {
        // Those that a start finds on its disk were reviewed before it.
        if self.cx.has_recovered() {
            let packs = self.names.rolls.remains.among_outputs(&self.plans[&plan].plan);
            self.names.rolls.unreviewed.extend(packs);
        }
    }

    fn publish_roll(&mut self, pack: PackId, roll: Roll, audience: Audience) {
        self.cx.ledger.add(ShardKey::Roll(pack, audience), Shard::Roll(Shared::new(roll)));
    }

    /// A node that keeps a pack which this one has forgotten, and has yet to say what is in it.
    pub(super) fn owes_roll(&self) -> Option<NodeId> {
        let packs = self.names.rolls.forgotten.iter().flat_map(|&s| self.cx.ledger.forgotten_in(s));
        let unknown = packs
            .filter(|&p| !self.names.rolls.public.contains(&p) && !self.storage.shelf().has(p));
        let cells = unknown.filter_map(|pack| self.cx.ledger.pack(pack));
        let mut keepers = cells.filter(|cell| cell.may_hold_raw()).flat_map(|cell| cell.keepers());
        keepers.find(|&keeper| keeper != self.cx.me && !self.cx.is_retired(keeper))
    }

    pub fn forgotten_changed(&mut self, series: SeriesId) {
        if series.start.node == self.cx.me {
            self.names.rolls.forgotten.insert(series);
        }
        self.names.rolls.unreviewed.extend(self.cx.ledger.forgotten_in(series));
    }

    pub fn roll_heard(&mut self, pack: PackId, audience: Audience) {
        let Some(roll) = self.cx.ledger.roll(pack, audience).cloned() else { return };
        for (name, bytes) in &roll.0 {
            let key = NameKey::of(name);
            if self.names.rolls.bindings(key).any(|(other, _)| other != *bytes) {
                self.names.rolls.clashes.insert(name.clone());
            }
            self.names.rolls.bindings.insert((key, *bytes, pack.start.node));
            self.names.rolls.review_rivals(key, *bytes);
            let copies = self
                .storage
                .shelf()
                .copies(key)
                .iter()
                .map(|&place| self.storage.shelf().open(place));
            let rivals = copies.filter(|(item, _)| Fingerprint::of(item.blob.hash) != *bytes);
            for (task, pack) in Vec::from_iter(rivals.map(|(item, at)| (maker(item), at.pack))) {
                match task {
                    Some(task) => self.cx.flag(task),
                    None => self.names.rolls.review(pack),
                }
            }
            for task in self.plans.producers(name) {
                if self.cx.ledger.task(task).is_some_and(|cell| cell.skipped())
                    || self.lookup().kept_print(task).is_some_and(|print| print.bytes != *bytes)
                {
                    self.cx.flag(task);
                }
            }
        }
        if audience == Audience::Fleet {
            self.names.rolls.public.insert(pack);
            self.note_late(&roll);
        }
    }

    pub(super) fn review_under(&mut self, prefix: &str) {
        // A start reviews every pack in memory, and the stowed ones were reviewed before it.
        if self.cx.has_recovered() {
            self.names.rolls.unsearched.insert(prefix.into());
        }
    }

    /// Publishes the rolls that are called for. Tells whether there were any, since one can call for more.
    #[inline]
    pub fn publish_rolls(&mut self) -> bool {
        self.check_stems_in_time();
        let Rolls { unreviewed, unsearched, .. } = &self.names.rolls;
        !(unreviewed.is_empty() && unsearched.is_empty()) && self.review_packs()
    }

    fn review_packs(&mut self) -> bool {
        let version = self.cx.ledger.version();
        loop {
            self.storage.forget_reads();
            self.search_prefixes();
            let Some(pack) = self.names.rolls.unreviewed.pop_first() else {
                return self.cx.ledger.version() != version;
            };
            let Some(stored) = self.storage.shelf().get(pack).filter(|stored| !stored.open) else {
                self.review_released(pack);
                continue;
            };
            let manifest = stored.manifest.clone();
            self.add_stems(pack, manifest.raw().map(|item| &*item.name));
            if let Some(audience) = self.audience_of(&manifest) {
                self.publish_roll(pack, Roll::of(&manifest), audience);
            }
            // Raw data under a task's name can be read by it only if it equals the accepted result.
            let tasks = manifest.raw().flat_map(|item| self.plans.producers(&item.name));
            self.cx.ledger.post(tasks.map(|task| (task, Post::Asked)));
        }
    }

    fn review_released(&mut self, pack: PackId) {
        let Some(roll) = self.names.rolls.remains.roll(pack) else { return };
        self.add_stems(pack, roll.names());
        let clashes = |(name, bytes): &(Box<str>, Fingerprint)| {
            let (name, shelf) = (NameKey::of(name), self.storage.shelf());
            let here = shelf.usable(name).map(|it| Fingerprint::of(shelf.item(it).blob.hash));
            here.chain(self.names.rolls.bindings(name).map(|it| it.0)).any(|it| it != *bytes)
        };
        let is_made = |name| self.plans.producer_of(name).is_some();
        if roll.0.iter().any(clashes) || roll.names().any(is_made) {
            self.publish_roll(pack, roll, Audience::Fleet);
        } else if roll.names().any(|name| self.may_be_shared(name, pack.start.node)) {
            self.publish_roll(pack, roll, Audience::Keepers);
        }
    }

    fn search_prefixes(&mut self) {
        let prefixes = std::mem::take(&mut self.names.rolls.unsearched);
        if prefixes.is_empty() {
            return;
        }
        let is_under = |name: &str| prefixes.iter().any(|prefix| name.starts_with(&**prefix));
        if self.names.stems.compares {
            self.names
                .rolls
                .unreviewed
                .extend(self.names.rolls.remains.with(|name, _| is_under(name)));
        }
        let concerned = |item: &Item| is_under(&item.name);
        let packs = self.storage.shelf().packs().map(|stored| &stored.manifest);
        self.names
            .rolls
            .unreviewed
            .extend(packs.filter(|p| p.raw().any(concerned)).map(|pack| pack.id));
        let stowed = &self.storage.shelf().stowed;
        for prefix in prefixes.iter().filter(|_| !stowed.inventory.packs.is_empty()) {
            self.names
                .rolls
                .unreviewed
                .extend(stowed.vault.under(prefix, "").map(|(_, pack)| pack));
        }
    }

    fn audience_of(&self, pack: &Manifest) -> Option<Audience> {
        let clashes = |item: &Item| {
            self.lookup().has_raw_rival(item) || self.plans.producer_of(&item.name).is_some()
        };
        let is_news = |item: &Item| clashes(item) || self.lookup().left_out(&item.name).is_some();
        if self.cx.ledger.is_forgotten(pack.id) || pack.raw().any(is_news) {
            return Some(Audience::Fleet);
        }
        let shared = pack.raw().any(|item| self.may_be_shared(&item.name, pack.id.start.node));
        shared.then_some(Audience::Keepers)
    }

    pub fn review_roll(&mut self, pack: PackId) {
        self.names.rolls.review(pack);
    }

    /// Has raw data looked at that bears the name of a plan's output.
    pub fn review_raw_copies(&mut self, name: NameKey) {
        for place in self
            .storage
            .shelf()
            .usable(name)
            .filter(|&place| self.storage.shelf().item(place).is_raw())
        {
            self.names.rolls.review(self.storage.shelf().pack_at(place).manifest.id);
        }
    }
}
