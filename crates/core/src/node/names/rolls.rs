//! Publishing the names in a pack of raw data, and finding clashes among those that are published.
//!
//! Any holder publishes a pack's [`Roll`] if
//! - its maker has forgotten the pack, and needs the names for a seal;
//! - a seal leaves out one of its names, or a plan makes one;
//! - one of its names is also bound to other bytes, or was used by its maker before; or, for keepers only,
//! - another node may have used one of its names, by their [stems](super::stems).
//!
//! All this also holds for a pack of which only a page in the [book](crate::book) is left.

use std::collections::BTreeSet;

use super::NamesMut;
use super::lookup::{Lookup, maker};
use crate::book::Part;
use crate::ids::{NameKey, NodeId, PackId, PlanId};
use crate::io::Refusal;
use crate::ledger::posts::Post;
use crate::ledger::rolls::{Audience, Fingerprint, Roll};
use crate::ledger::runs::Shared;
use crate::ledger::{SeriesId, Shard, ShardKey};
use crate::node::shelf::Place;
use crate::node::signals::Signal;
use crate::pack::{Blob, Item, Manifest};
use crate::plan::Plan;

#[derive(Debug, Default)]
pub struct Rolls {
    /// Every entry of every roll, with the node on which it was put.
    bindings: BTreeSet<(NameKey, Fingerprint, NodeId)>,
    /// The names to which they give different bytes.
    pub clashes: BTreeSet<Box<str>>,
    /// The packs whose rolls are for the whole fleet.
    public: BTreeSet<PackId>,
    /// Packs to review, and prefixes under which to review all but those of one maker.
    unreviewed: BTreeSet<PackId>,
    unsearched: BTreeSet<(Box<str>, Option<NodeId>)>,
}

impl Rolls {
    pub fn review(&mut self, pack: PackId) {
        self.unreviewed.insert(pack);
    }

    /// What has been put under this name, and where.
    pub fn bindings(&self, name: NameKey) -> impl Iterator<Item = (Fingerprint, NodeId)> {
        let from = self.bindings.range((name, Fingerprint::Unknown, NodeId(0))..);
        from.take_while(move |binding| binding.0 == name).map(|&(_, bytes, node)| (bytes, node))
    }

    /// Every name under which something is known to have been put, in order.
    pub fn bound_names(&self) -> impl Iterator<Item = NameKey> {
        self.bindings.iter().map(|binding| binding.0)
    }

    pub(super) fn is_public(&self, pack: PackId) -> bool {
        self.public.contains(&pack)
    }
}

impl<'a> Lookup<'a> {
    /// Whether a roll or the book shows that other bytes than these have been put under the name.
    pub fn contradicts(self, name: &str, blob: Blob) -> bool {
        let bytes = Fingerprint::of_blob(blob);
        self.names.rolls.bindings(NameKey::of(name)).any(|(other, _)| !other.matches(bytes))
            || self.booked_rivals(name, bytes).next().is_some()
    }

    /// Whether raw data that is not on the shelf once was. The book has what this node deleted, and
    /// rolls have what its disk lost. The name is spelt only if there is any such data.
    pub fn was_put_here(self, name: impl FnOnce() -> String) -> bool {
        if self.cx.book.is_empty() && self.names.rolls.bindings.is_empty() {
            return false;
        }
        let name = name();
        self.names.rolls.bindings(NameKey::of(&name)).any(|(_, node)| node == self.cx.me)
            || !self.cx.book.raw(&name).is_empty()
    }

    /// The packs in the book that had other bytes than these under the name.
    fn booked_rivals(self, name: &str, bytes: Fingerprint) -> impl Iterator<Item = PackId> + use<> {
        let all = self.cx.book.raw(name).into_iter();
        all.filter(move |(_, other)| !other.matches(bytes)).map(|(pack, _)| pack)
    }

    /// Whether raw data keeps a copy from being taken for what its name stands for.
    pub fn is_disputed(self, item: &Item) -> bool {
        self.has_raw_rival(item) || self.is_short_list(&item.name)
    }

    /// Whether other bytes have been put under the item's name, or it is raw data under the name of
    /// a flagged task.
    pub fn has_raw_rival(self, item: &Item) -> bool {
        let name = NameKey::of(&item.name);
        // A stowed rival is woken when another copy comes.
        let mut copies = self.shelf.copies_in_memory(name).iter().map(|&at| self.shelf.item(at));
        copies.any(|other| other.is_raw() && !other.blob.has_content_of(item.blob))
            || self.contradicts(&item.name, item.blob)
            || item.is_raw() && self.plans.producers(&item.name).any(|it| self.is_flagged(it))
    }

    /// Refuses a plan that makes a name under which raw data is known to have been put.
    pub(super) fn check_outputs_not_raw(self, plan: &Plan) -> Result<(), Refusal> {
        let is_raw = |name: &String| {
            let key = NameKey::of(name);
            self.names.rolls.bindings(key).next().is_some()
                || self.shelf.copies(key).iter().any(|&place| self.shelf.item(place).is_raw())
        };
        let name = |task| plan.name(task);
        // Whichever is fewer: the plan's names to look up, or the names in memory to match.
        let taken = if plan.task_count() as usize <= self.shelf.item_count {
            (0..plan.task_count()).map(name).find(is_raw)
        } else {
            let stored = self.shelf.packs().flat_map(|stored| stored.manifest.raw());
            let told = self.public_rolls().flat_map(|(_, roll)| roll.names());
            let mut names = stored.map(|item| &*item.name).chain(told);
            let stowed = &self.shelf.stowed;
            let has_under = |it: &str| stowed.vault.has_under(it);
            let tasks = (!stowed.inventory.packs.is_empty()).then(|| plan.tasks_among(has_under));
            (names.find(|name| plan.producer(name).is_some()).map(String::from))
                .or_else(|| tasks.into_iter().flatten().flatten().map(name).find(is_raw))
        };
        let booked = || self.booked_outputs(plan, Part::Raw).into_iter().next();
        taken.or_else(|| booked().map(|(name, _)| name.into())).map_or(Ok(()), |name| {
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
        let had = pack.raw().flat_map(|item| self.cx.book.raw(&item.name));
        if Vec::from_iter(had).iter().any(|&(_, bytes)| bytes == Fingerprint::Unknown) {
            self.publish_roll(pack.id, Roll::of(pack), Audience::Fleet);
        }
    }

    /// Takes a dataset that has just been stored.
    pub fn review_booked_rivals(&mut self, place: Place) {
        let item = self.storage.shelf().item(place);
        let rivals = self.lookup().booked_rivals(&item.name, Fingerprint::of_blob(item.blob));
        self.names.rolls.unreviewed.extend(rivals);
    }

    /// Takes a plan that has just become known.
    pub fn review_booked_outputs(&mut self, plan: PlanId) {
        // Those that a start finds on its disk were reviewed before it.
        if self.cx.has_recovered() {
            let entries = self.lookup().booked_outputs(&self.plans[&plan].plan, Part::Raw);
            self.names.rolls.unreviewed.extend(entries.into_iter().map(|(_, pack)| pack));
        }
    }

    fn publish_roll(&mut self, pack: PackId, roll: Roll, audience: Audience) {
        self.cx.ledger.add(ShardKey::Roll(pack, audience), Shard::Roll(Shared::new(roll)));
    }

    pub fn forgotten_changed(&mut self, series: SeriesId) {
        if series.start.node == self.cx.me {
            self.note_missing(self.cx.ledger.forgotten_in(series).collect());
        }
        self.names.rolls.unreviewed.extend(self.cx.ledger.forgotten_in(series));
    }

    pub fn roll_heard(&mut self, pack: PackId, audience: Audience) {
        let Some(roll) = self.cx.ledger.roll(pack, audience).cloned() else { return };
        for (name, bytes) in &roll.0 {
            let key = NameKey::of(name);
            if self.names.rolls.bindings(key).any(|(other, _)| !other.matches(*bytes)) {
                self.names.rolls.clashes.insert(name.clone());
            }
            let is_news = self.names.rolls.bindings.insert((key, *bytes, pack.start.node));
            if is_news && pack.start.node == self.cx.me && !self.storage.shelf().holds(key) {
                for (plan, tasks, _) in self.plans.uses_of(name, None) {
                    if self.agenda.within(plan, tasks.clone()).next().is_some() {
                        self.cx.signal(Signal::DutiesStale(plan, tasks));
                    }
                }
            }
            let booked = self.lookup().booked_rivals(name, *bytes);
            self.names.rolls.unreviewed.extend(booked);
            let copies = self
                .storage
                .shelf()
                .copies(key)
                .iter()
                .map(|&place| self.storage.shelf().open(place));
            let rivals = copies.filter(|(item, _)| !bytes.matches(Fingerprint::of_blob(item.blob)));
            for (task, pack) in Vec::from_iter(rivals.map(|(item, at)| (maker(item), at.pack))) {
                match task {
                    Some(task) => self.cx.flag(task),
                    None => self.names.rolls.review(pack),
                }
            }
            for task in self.plans.producers(name) {
                if self.cx.ledger.task(task).is_some_and(|cell| cell.skipped())
                    || self.lookup().kept_print(task).is_some_and(|it| !it.bytes.matches(*bytes))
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

    pub(super) fn review_under(&mut self, prefix: &str, except: Option<NodeId>) {
        // A start reviews every pack in memory, and the stowed ones were reviewed before it.
        if self.cx.has_recovered() {
            self.names.rolls.unsearched.insert((prefix.into(), except));
        }
    }

    /// Publishes the rolls that are called for. Tells whether there were any, since one can call for more.
    #[inline]
    pub fn publish_rolls(&mut self) -> bool {
        self.note_lost_packs();
        self.check_stems_in_time();
        self.look_for_undrained();
        self.review_searches();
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
                self.review_page(pack);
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

    fn review_page(&mut self, pack: PackId) {
        let Some(page) = self.cx.book.page(pack) else { return };
        let roll = Roll(page.raw().map(|(name, bytes)| (name.into(), bytes)).collect());
        // What earlier formats kept of a node's own names is not a pack's whole roll.
        if roll.0.is_empty() || roll.0.iter().any(|(_, bytes)| !bytes.may_travel()) {
            return;
        }
        self.add_stems(pack, roll.names());
        let clashes = |(name, bytes): &(Box<str>, Fingerprint)| {
            let (key, shelf) = (NameKey::of(name), self.storage.shelf());
            let here = shelf.usable(key).map(|it| Fingerprint::of_blob(shelf.item(it).blob));
            let told = self.names.rolls.bindings(key).map(|it| it.0);
            here.chain(told).any(|it| !it.matches(*bytes))
        };
        let is_made = |name| self.plans.producer_of(name).is_some();
        let is_left_out = |name| self.lookup().left_out(name).is_some();
        let concerns_seals = self.cx.ledger.is_forgotten(pack) || roll.names().any(is_left_out);
        if roll.0.iter().any(clashes)
            || roll.names().any(is_made)
            || concerns_seals && !self.lookup().is_lost_unsent(pack)
        {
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
        let (shelf, unreviewed) = (self.storage.shelf(), &mut self.names.rolls.unreviewed);
        for stored in shelf.packs() {
            let pack = &stored.manifest;
            let concerns = |(prefix, except): &(Box<str>, Option<NodeId>)| {
                *except != Some(pack.id.start.node)
                    && stored.may_have_raw_under(prefix)
                    && pack.raw().any(|item| item.name.starts_with(&**prefix))
            };
            if prefixes.iter().any(concerns) {
                unreviewed.insert(pack.id);
            }
        }
        for (prefix, except) in &prefixes {
            let concerned =
                |(_, pack): (_, PackId)| (*except != Some(pack.start.node)).then_some(pack);
            unreviewed.extend(self.cx.book.under(Part::Raw, prefix, "").filter_map(concerned));
            if !shelf.stowed.inventory.packs.is_empty() {
                unreviewed.extend(shelf.stowed.vault.under(prefix, "").filter_map(concerned));
            }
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
