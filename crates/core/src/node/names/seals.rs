//! Sealed prefixes, and the lists of the raw data under them.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use rustc_hash::{FxHashMap, FxHashSet};

use super::NamesMut;
use super::lookup::Lookup;
use super::old::is_fading;
use super::revival::Late;
use crate::book::Part;
use crate::ids::{NameKey, PackId, PlanId};
use crate::io::{Refusal, Reply, Sealing, Write};
use crate::ledger::decrees::{SEALED_NAMES, Seal};
use crate::ledger::runs::Shared;
use crate::ledger::{Shard, ShardKey};
use crate::node::shelf::Place;
use crate::pack::Manifest;
use crate::plan::{Outline, Plan, check_name, check_prefix};
use crate::record::{Record, RecordKey};
use crate::vault::{Entry, PackSet};

#[derive(Debug, Default)]
pub struct Seals {
    /// Each with the seal that this node last applied.
    prefixes: BTreeMap<Box<[u8]>, Shared<Seal>>,
    /// The lists that have been unpacked since the last chores, by their seals' digests.
    lists: RefCell<FxHashMap<u64, Option<FxHashSet<NameKey>>>>,
    /// Those given on this node whose lists it has yet to store as datasets.
    unlisted: BTreeSet<NameKey>,
    pub late: Late,
}

impl Seals {
    pub fn is_empty(&self) -> bool {
        self.prefixes.is_empty()
    }

    /// Every seal over a name in the outline is among these.
    pub fn around(&self, outline: &Outline) -> BTreeSet<String> {
        let mut found = BTreeSet::new();
        for text in outline.prefixes() {
            let folders = (0..text.len()).filter(|&at| text[at] == b'/').map(|at| &text[..=at]);
            let after = self.prefixes.range::<[u8], _>((Bound::Excluded(text), Bound::Unbounded));
            let below = after.take_while(|(prefix, _)| prefix.starts_with(text)).map(|(_, it)| it);
            let seals = folders.filter_map(|folder| self.prefixes.get(folder)).chain(below);
            found.extend(seals.map(|seal| seal.prefix.clone()));
        }
        found
    }

    fn leaves_out(&self, seal: &Shared<Seal>, name: &str) -> bool {
        let unpack = || Some(seal.names()?.iter().map(|name| NameKey::of(name)).collect());
        let mut lists = self.lists.borrow_mut();
        let listed = lists.entry(seal.digest()).or_insert_with(unpack).as_ref();
        listed.is_some_and(|listed| !listed.contains(&NameKey::of(name)))
            && Seal::prefix_of_list(name) != Some(&seal.prefix)
    }
}

impl<'a> Lookup<'a> {
    /// The seals that a name lies under, outermost first.
    pub fn seals_over(self, name: &str) -> impl Iterator<Item = &'a Shared<Seal>> {
        let ends = name.match_indices('/').take_while(move |_| !self.names.seals.is_empty());
        ends.filter_map(move |(at, _)| self.cx.ledger.seal(NameKey::of(&name[..=at])))
    }

    pub fn unlisted_seals(self) -> impl Iterator<Item = &'a Shared<Seal>> {
        self.names.seals.unlisted.iter().filter_map(|&prefix| self.cx.ledger.seal(prefix))
    }

    /// A sealed prefix whose list leaves this name out.
    pub fn left_out(self, name: &str) -> Option<&'a str> {
        let seal = self.seals_over(name).find(|seal| self.names.seals.leaves_out(seal, name))?;
        Some(&seal.prefix)
    }

    /// The same, unless the name is known to exist.
    pub fn sealed_out(self, name: &str) -> Option<&'a str> {
        self.left_out(name).filter(|_| !self.names.seals.late.contains(name))
    }

    fn check_outputs_unsealed(self, plan: &Plan) -> Result<(), Refusal> {
        let prefixes = self.names.seals.around(plan.outputs_outline());
        let sealed = |name: String| {
            let prefix = self.seals_over(&name).next()?.prefix.clone();
            Some(Refusal::Sealed { name, prefix })
        };
        plan.outputs_in(&prefixes).pop_first().and_then(sealed).map_or(Ok(()), Err)?;
        self.check_outputs_not_raw(plan)
    }

    /// Refuses a plan that would make a name which is spoken for. It is known to share none with
    /// the plans that are `apart`.
    pub fn check_names(self, plan: &Plan, apart: &BTreeSet<PlanId>) -> Result<(), Refusal> {
        self.check_outputs_unsealed(plan)?;
        // Tasks find their inputs by name, so this plan would build on the other's results.
        let rivals = self.plans.makers_under(plan.outputs_outline().prefixes());
        for id in rivals.iter().filter(|id| !apart.contains(id)) {
            let known = &self.plans[id];
            if let Some(name) = plan.shared_output(&known.plan) {
                let rival = format!("{} ({id})", known.header.name);
                return Err(Refusal::OutputTaken { name, rival });
            }
        }
        Ok(())
    }
}

/// The list of an inner seal is no client's put.
fn count_puts(names: impl IntoIterator<Item = impl AsRef<str>>) -> usize {
    names.into_iter().filter(|name| Seal::prefix_of_list(name.as_ref()).is_none()).count()
}

/// Each of them once.
fn packs_of(entries: impl Iterator<Item = Entry>) -> impl Iterator<Item = PackId> {
    let mut seen = PackSet::default();
    entries.map(|(_, pack)| pack).filter(move |&pack| seen.insert(pack))
}

/// The raw data under a prefix: what was put on this node, and what it knows of the rest.
#[derive(Default)]
struct RawNames {
    own: BTreeSet<Box<str>>,
    others: BTreeSet<Box<str>>,
    /// Of the names in either, but for that of the prefix's own list.
    count: usize,
}

impl NamesMut<'_> {
    /// Sealing a prefix again gives the same list. `count` is how many datasets were put under it
    /// on this node, by the client's word.
    pub fn seal_prefix(
        &mut self,
        sealing: Sealing,
        count: Option<usize>,
    ) -> Result<Reply, Refusal> {
        let Sealing { prefix, empty, partial } = sealing;
        check_prefix(&prefix)?;
        let (key, list) = (NameKey::of(&prefix), Seal::list_name(&prefix));
        check_name(&list)?;
        let refuse =
            |cause: String| Err(Refusal::Invalid(format!("cannot seal {prefix}: {cause}")));
        if let Some(names) = self.cx.ledger.seal(key).and_then(|seal| seal.names()) {
            if let Some(count) = count {
                let RawNames { own, .. } = self.raw_under(&prefix, usize::MAX);
                // The names of other nodes must not make up for one that the list leaves out.
                let listed = count_puts(names.iter().filter(|&name| own.contains(&**name)));
                if listed < count_puts(&own).min(count) || count_puts(&names) < count {
                    return refuse(format!("it is sealed already, with {listed} of the {count}"));
                }
                self.check_count(&prefix, &own, count)?;
            }
            return Ok(Reply::Sealed(names));
        }
        let makers = self.plans.makers_under([prefix.as_bytes()]);
        if let Some(task) = makers.iter().find_map(|id| self.plans[id].plan.output_under(&prefix)) {
            return refuse(format!("the task {task} has its output there"));
        } else if self.lookup().seals_over(&prefix).next().is_some() {
            return refuse("it lies under a prefix that is sealed".into());
        } else if !partial && self.cx.book.under(Part::Raw, &prefix, "").any(|it| is_fading(it.1)) {
            return refuse("this node had forgotten some of its names before an upgrade".into());
        } else if let Some(cause) = self.doubt_of_own_names().filter(|_| !partial) {
            let cause = format!("{cause}; a seal with its count need not wait");
            return Err(Refusal::Incomplete { prefix, cause });
        }
        let raw = self.raw_under(&prefix, SEALED_NAMES);
        if raw.count > SEALED_NAMES {
            return refuse(format!("it has more than {SEALED_NAMES} names"));
        }
        let RawNames { own, others, .. } = raw;
        count.map_or(Ok(()), |count| self.check_count(&prefix, &own, count))?;
        // Copies of another node's data are no proof that it has no more.
        let put_here = !own.is_empty() || empty && others.is_empty();
        let names = own.union(&others).map(|name| name.to_string()).filter(|name| *name != list);
        let names: Vec<_> = names.collect();
        if !put_here {
            return refuse(
                "nothing under it was put on this node; ask the one that took it".into(),
            );
        }
        self.cx
            .ledger
            .add(ShardKey::Seal(key), Shard::Seal(Shared::new(Seal::new(prefix, &names))));
        self.cx.push_soon();
        self.load_unlisted(key);
        self.cx.write(Write::Put(Record::Unlisted(key)));
        Ok(Reply::Sealed(names))
    }

    fn check_count(
        &mut self,
        prefix: &str,
        own: &BTreeSet<Box<str>>,
        count: usize,
    ) -> Result<(), Refusal> {
        let known = count_puts(own);
        if known > count {
            return Err(Refusal::Invalid(format!(
                "cannot seal {prefix}: the count is {count}, but this node has taken {known} there"
            )));
        } else if known < count {
            let doubt = self
                .doubt_of_own_names()
                .unwrap_or_else(|| "put the rest again, or wait for a node that has them".into());
            let cause = format!("this node knows of {known} of the {count} put on it; {doubt}");
            return Err(Refusal::Incomplete { prefix: prefix.into(), cause });
        }
        Ok(())
    }

    pub fn load_unlisted(&mut self, prefix: NameKey) {
        self.names.seals.unlisted.insert(prefix);
    }

    /// Takes a dataset that has just been stored.
    pub(super) fn note_if_list(&mut self, place: Place) {
        let prefix = Seal::prefix_of_list(&self.storage.shelf().item(place).name).map(NameKey::of);
        if let Some(prefix) = prefix.filter(|it| self.names.seals.unlisted.remove(it)) {
            self.cx.write(Write::Delete(RecordKey::Unlisted(prefix)));
        }
    }

    /// Stops once it has counted more than `most`. Stowed packs are read one at a time, and stay stowed.
    fn raw_under(&self, prefix: &str, most: usize) -> RawNames {
        let (mut raw, list) = (RawNames::default(), Seal::list_name(prefix));
        let mut add = |name: &str, birth: PackId| {
            if name.starts_with(prefix) {
                let (mut to, mut rest) = (&mut raw.own, &mut raw.others);
                if birth.start.node != self.cx.me {
                    (to, rest) = (rest, to);
                }
                raw.count +=
                    usize::from(to.insert(name.into()) && !rest.contains(name) && name != list);
            }
            (raw.count <= most).then_some(())
        };
        _ = self.visit_raw(prefix, &mut add);
        raw
    }

    /// Shows all raw names under the prefix, among others, with their births, until `visit` gives nothing.
    fn visit_raw(
        &self,
        prefix: &str,
        visit: &mut impl FnMut(&str, PackId) -> Option<()>,
    ) -> Option<()> {
        let (shelf, book) = (self.storage.shelf(), &self.cx.book);
        // No reader should wait for what rotted before it left this node.
        let is_lost = |pack| self.lookup().is_lost_unsent(pack);
        for pack in packs_of(book.under(Part::Raw, prefix, "")).filter(|&pack| !is_lost(pack)) {
            let page = book.page(pack).unwrap_or_default();
            page.raw().try_for_each(|(name, _)| visit(name, page.born(name).unwrap_or(pack)))?;
        }
        for (pack, roll) in self.lookup().public_rolls() {
            for name in roll.names().filter(|name| name.starts_with(prefix)) {
                visit(name, book.page(pack).and_then(|page| page.born(name)).unwrap_or(pack))?;
            }
        }
        let mut visit_pack = |pack: &Manifest| {
            pack.raw().try_for_each(|item| visit(&item.name, item.birth(pack.id)))
        };
        let mut packs = shelf.packs().filter(|stored| stored.may_have_raw_under(prefix));
        packs.try_for_each(|stored| visit_pack(&stored.manifest))?;
        let stowed = packs_of(shelf.stowed.vault.under(prefix, ""));
        stowed
            .filter_map(|pack| shelf.stowed.load(pack))
            .try_for_each(|it| visit_pack(&it.manifest))
    }

    pub fn seal_heard(&mut self, prefix: NameKey) {
        let Some(seal) = self.cx.ledger.seal(prefix).cloned() else { return };
        if let Some(replaced) =
            self.names.seals.prefixes.insert(seal.prefix.as_bytes().into(), seal.clone())
        {
            self.publish_omissions(&replaced, &seal);
        }
        self.review_under(&seal.prefix, None);
        self.names.seals.late.suspect();
        let prefixes = BTreeSet::from([seal.prefix.clone()]);
        for plan in self.plans.makers_under([seal.prefix.as_bytes()]) {
            self.note_sealed_outputs(plan, &prefixes);
        }
        let rolls = self.lookup().public_rolls().map(|(_, roll)| roll);
        let rolls = rolls.filter(|roll| roll.names().any(|name| name.starts_with(&seal.prefix)));
        for roll in &rolls.cloned().collect::<Vec<_>>() {
            self.note_late(roll);
        }
    }

    /// A plan and a seal that were given apart can both stand.
    pub fn review_outputs(&mut self, plan: PlanId) {
        self.review_skips_around(plan);
        if !self.names.seals.is_empty() {
            let prefixes = self.names.seals.around(self.plans[&plan].plan.outputs_outline());
            self.note_sealed_outputs(plan, &prefixes);
        }
    }

    fn note_sealed_outputs(&mut self, plan: PlanId, prefixes: &BTreeSet<String>) {
        let outputs = self.plans[&plan].plan.outputs_in(prefixes);
        for name in outputs {
            self.names.seals.late.add_output(name);
        }
    }

    pub fn forget_lists(&mut self) {
        self.names.seals.lists.take();
    }
}
