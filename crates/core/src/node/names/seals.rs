//! Sealed prefixes, and the lists of the raw data under them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use super::departed::{Departed, entry};
use super::revival::Late;
use crate::ids::{NameKey, PlanId};
use crate::io::{Refusal, Reply, Sealing};
use crate::ledger::decrees::{SEALED_NAMES, Seal};
use crate::ledger::runs::Shared;
use crate::ledger::{Shard, ShardKey};
use crate::node::access::{Lookup, NamesMut};
use crate::pack::Manifest;
use crate::plan::{Outline, Plan, check_name, check_prefix};

#[derive(Debug, Default)]
pub struct Seals {
    /// Each with the seal that this node last applied.
    prefixes: BTreeMap<Box<[u8]>, Shared<Seal>>,
    pub departed: Departed,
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
}

/// The lists of seals, each unpacked once.
#[derive(Default)]
pub struct Lists(BTreeMap<String, Option<Vec<String>>>);

impl Lists {
    /// Whether the name lies under a sealed prefix, and is not in its list.
    pub fn leave_out(&mut self, lookup: Lookup, name: &str) -> bool {
        let Some(seal) = lookup.seal_over(name) else { return false };
        let listed = self.0.entry(seal.prefix.clone()).or_insert_with(|| seal.names());
        listed
            .as_ref()
            .is_some_and(|listed| listed.binary_search_by(|n| n.as_str().cmp(name)).is_err())
            && Seal::prefix_of_list(name) != Some(&seal.prefix)
    }
}

impl<'a> Lookup<'a> {
    /// The outermost seal that a name lies under.
    pub fn seal_over(self, name: &str) -> Option<&'a Seal> {
        if self.names.seals.prefixes.is_empty() {
            return None;
        }
        let seal = |(at, _)| self.cx.ledger.seal(NameKey::of(&name[..=at]));
        name.match_indices('/').find_map(seal).map(|seal| &**seal)
    }

    /// The sealed prefix whose list leaves this name out, unless it is known to exist.
    pub fn sealed_out(self, name: &str) -> Option<&'a str> {
        let seal = self.seal_over(name)?;
        self.is_sealed_out(name, &mut Lists::default()).then_some(&seal.prefix)
    }

    pub fn is_sealed_out(self, name: &str, lists: &mut Lists) -> bool {
        !self.names.seals.late.contains(name) && lists.leave_out(self, name)
    }

    fn check_outputs_unsealed(self, plan: &Plan) -> Result<(), Refusal> {
        let mut prefixes = self.names.seals.around(plan.outputs_outline()).into_iter();
        match prefixes.find_map(|prefix| Some((plan.output_under(&prefix)?, prefix))) {
            Some((name, prefix)) => Err(Refusal::Sealed { name, prefix }),
            None => self.check_outputs_not_raw(plan),
        }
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
                return Err(Refusal::Invalid(format!(
                    "plan {} ({id}) already makes {name}; a name is bound once, so give this \
                     plan's outputs new names",
                    known.header.name
                )));
            }
        }
        Ok(())
    }
}

impl NamesMut<'_> {
    /// Sealing a prefix again gives the same list.
    pub fn seal_prefix(&mut self, sealing: Sealing) -> Result<Reply, Refusal> {
        let Sealing { prefix, empty, partial } = sealing;
        check_prefix(&prefix)?;
        let (key, list) = (NameKey::of(&prefix), Seal::list_name(&prefix));
        check_name(&list)?;
        if let Some(names) = self.cx.ledger.seal(key).and_then(|seal| seal.names()) {
            return Ok(Reply::Sealed(names));
        }
        let refuse =
            |cause: String| Err(Refusal::Invalid(format!("cannot seal {prefix}: {cause}")));
        let makers = self.plans.makers_under([prefix.as_bytes()]);
        if let Some(task) = makers.iter().find_map(|id| self.plans[id].plan.output_under(&prefix)) {
            return refuse(format!("the task {task} has its output there"));
        } else if self.lookup().seal_over(&prefix).is_some() {
            return refuse("it lies under a prefix that is sealed".into());
        } else if self.names.seals.departed.may_have_forgotten(&prefix) {
            return refuse("its data left this node too long ago to be listed in full".into());
        } else if let Some(cause) = self.doubt_of_own_names().filter(|_| !partial) {
            return Err(Refusal::Incomplete { prefix, cause });
        }
        self.storage.wake_under(&prefix);
        let (own, others) = self.raw_under(&prefix);
        // Copies of another node's data are no proof that it has no more.
        let put_here = !own.is_empty() || empty && others.is_empty();
        let names = own.union(&others).map(|name| name.to_string()).filter(|name| *name != list);
        let names: Vec<_> = names.collect();
        if names.len() > SEALED_NAMES {
            return refuse(format!("{} names are more than {SEALED_NAMES}", names.len()));
        } else if !put_here {
            return refuse(
                "nothing under it was put on this node; ask the one that took it".into(),
            );
        }
        self.cx
            .ledger
            .add(ShardKey::Seal(key), Shard::Seal(Shared::new(Seal::new(prefix, &names))));
        self.cx.push_soon();
        Ok(Reply::Sealed(names))
    }

    /// Why this node may not know all that was put on it.
    fn doubt_of_own_names(&self) -> Option<String> {
        if !self.cx.caught_up() {
            return Some(
                "this node has met no other since it started, so its disk may be old".into(),
            );
        }
        let keeper = self.owes_roll().filter(|&keeper| self.cx.fleet.contains(keeper))?;
        let keeper = &self.cx.fleet.node(keeper).name;
        Some(format!("this node's disk has lost data, and {keeper} has yet to tell it the names"))
    }

    /// The raw data under a prefix: what was put on this node, and its copies of the rest.
    fn raw_under(&self, prefix: &str) -> (BTreeSet<Box<str>>, BTreeSet<Box<str>>) {
        let departed = self.names.seals.departed.names();
        let mut own: BTreeSet<_> = departed.filter(|name| name.starts_with(prefix)).collect();
        let mut others = BTreeSet::new();
        let packs = self.storage.shelf().packs().map(|stored| &stored.manifest);
        let stored = packs.flat_map(|pack| pack.raw().map(|item| (pack.id, &*item.name)));
        let told = self
            .lookup()
            .public_rolls()
            .flat_map(|(pack, roll)| roll.names().map(move |n| (pack, n)));
        for (pack, name) in stored.chain(told).filter(|(_, name)| name.starts_with(prefix)) {
            if pack.start.node == self.cx.me { &mut own } else { &mut others }.insert(name.into());
        }
        (own, others)
    }

    pub fn note_departure(&mut self, pack: &Manifest) {
        let names: Vec<_> = pack.raw().map(|item| entry(&item.name, item.blob.hash)).collect();
        if pack.id.start.node == self.cx.me && !names.is_empty() {
            self.names.seals.departed.add(names, &mut self.cx.step.writes);
        }
    }

    pub fn seal_heard(&mut self, prefix: NameKey) {
        let Some(seal) = self.cx.ledger.seal(prefix).cloned() else { return };
        if let Some(replaced) =
            self.names.seals.prefixes.insert(seal.prefix.as_bytes().into(), seal.clone())
        {
            self.publish_omissions(&replaced, &seal);
        }
        self.review_under(&seal.prefix);
        self.names.seals.late.suspect();
        let rolls = self.lookup().public_rolls().map(|(_, roll)| roll);
        let rolls = rolls.filter(|roll| roll.names().any(|name| name.starts_with(&seal.prefix)));
        rolls.cloned().collect::<Vec<_>>().iter().for_each(|roll| self.note_late(roll));
    }

    pub fn load_departed(&mut self, number: u32, names: Vec<Box<str>>) {
        self.names.seals.departed.load(number, names);
    }

    pub fn load_departed_bundle(&mut self, number: u32, count: u32, names: Vec<u8>) {
        self.names.seals.departed.load_bundle(number, count, names);
    }
}
