//! The names and fingerprints of the raw data that this node has deleted on a release.
//!
//! Other bytes can come under one of those names long after. So they are kept for as long as the
//! [fingerprints of results](super::prints), and the pack's [`Roll`] can still be published.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::ids::{NameKey, PackId};
use crate::io::Write;
use crate::ledger::rolls::{Fingerprint, Roll};
use crate::pack::Manifest;
use crate::plan::Plan;
use crate::record::RecordKey;
use crate::time::Millis;

/// No name can hold it.
const SEPARATOR: &str = "\0";

/// A pack's roll, in two allocations.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Remains {
    names: Box<str>,
    bytes: Box<[Fingerprint]>,
}

impl Remains {
    pub fn of(pack: &Manifest) -> Option<Self> {
        let (names, bytes): (Vec<_>, Vec<_>) = Roll::of(pack).0.into_iter().unzip();
        (!names.is_empty())
            .then(|| Self { names: names.join(SEPARATOR).into(), bytes: bytes.into() })
    }

    fn entries(&self) -> impl Iterator<Item = (&str, Fingerprint)> {
        self.names.split(SEPARATOR).zip(self.bytes.iter().copied())
    }
}

#[derive(Debug, Default)]
pub struct AllRemains {
    /// Each with since when this start has had it.
    packs: BTreeMap<PackId, (Millis, Remains)>,
    by_hint: BTreeSet<(u32, PackId)>,
}

fn hint(NameKey([a, b, c, d, ..]): NameKey) -> u32 {
    u32::from_le_bytes([a, b, c, d])
}

impl AllRemains {
    pub fn is_empty(&self) -> bool {
        self.packs.is_empty()
    }

    pub fn insert(&mut self, pack: PackId, remains: Remains, now: Millis) {
        self.by_hint.extend(remains.entries().map(|(name, _)| (hint(NameKey::of(name)), pack)));
        self.packs.insert(pack, (now, remains));
    }

    pub fn roll(&self, pack: PackId) -> Option<Roll> {
        let (_, remains) = self.packs.get(&pack)?;
        Some(Roll(remains.entries().map(|(name, bytes)| (name.into(), bytes)).collect()))
    }

    /// The packs that may have had the name.
    fn hinted(&self, name: NameKey) -> impl Iterator<Item = PackId> {
        let from = self.by_hint.range((hint(name), PackId::default())..);
        from.take_while(move |it| it.0 == hint(name)).map(|&(_, pack)| pack)
    }

    /// The packs that may have had a name that the plan makes.
    pub fn among_outputs(&self, plan: &Plan) -> Vec<PackId> {
        // Whichever is fewer: the plan's names to look up, or these to match.
        if plan.task_count() as usize <= self.by_hint.len() {
            let names = (0..plan.task_count()).map(|task| NameKey::of(&plan.name(task)));
            names.flat_map(|name| self.hinted(name)).collect()
        } else {
            self.with(|name, _| plan.producer(name).is_some()).collect()
        }
    }

    /// The packs that had other bytes than these under the name.
    pub fn rivals(&self, name: NameKey, bytes: Fingerprint) -> impl Iterator<Item = PackId> {
        let differs = move |(other, theirs)| theirs != bytes && NameKey::of(other) == name;
        self.hinted(name).filter(move |pack| self.packs[pack].1.entries().any(differs))
    }

    /// The packs that had such a name.
    pub fn with(&self, is_sought: impl Fn(&str, PackId) -> bool) -> impl Iterator<Item = PackId> {
        let packs = self.packs.iter().map(|(&pack, (_, remains))| (pack, remains));
        packs
            .filter(move |(pack, it)| it.entries().any(|(name, _)| is_sought(name, *pack)))
            .map(|it| it.0)
    }

    pub fn forget_before(&mut self, time: Millis, writes: &mut Vec<Write>) {
        for (pack, (_, remains)) in self.packs.extract_if(.., |_, (since, _)| *since < time) {
            for (name, _) in remains.entries() {
                self.by_hint.remove(&(hint(NameKey::of(name)), pack));
            }
            writes.push(Write::Delete(RecordKey::Remains(pack)));
        }
    }
}
