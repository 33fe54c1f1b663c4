//! The releases that a node has heard of, by the names that they match.

mod filed;

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use self::filed::Filed;
use crate::ids::{NameKey, PackId};
use crate::ledger::Shard;
use crate::ledger::decrees::{ExactRelease, Release, ReleaseId};
use crate::ledger::runs::Shared;
use crate::node::context::Context;
use crate::node::shelf::logged_task;
use crate::pack::Manifest;
use crate::planted::Bug;
use crate::time::Millis;

/// A release builds on an earlier one if that leaves at most one in this many of its horizon's starts.
const ADDED_SHARE: usize = 3;

#[derive(Debug, Default)]
pub struct Released {
    by_prefix: FxHashMap<String, SmallVec<[Entry; 1]>>,
    prefixes: BTreeSet<String>,
    prefix_lengths: BTreeSet<usize>,
    by_name: FxHashMap<NameKey, SmallVec<[Entry; 1]>>,
    /// The releases with a whole horizon.
    bases: BTreeMap<ReleaseId, Shared<ExactRelease>>,
    /// Releases that came before their base.
    early: Vec<(u32, Shared<ExactRelease>)>,
    /// The order in which this node heard of them, over all its starts.
    ranks: BTreeMap<ReleaseId, u32>,
    next_rank: u32,
    /// These are in none of the fields above.
    filed: Filed,
}

/// A release, and the one that it builds on.
#[derive(Clone, Debug)]
pub struct Entry {
    rank: u32,
    own: Shared<ExactRelease>,
    base: Option<Shared<ExactRelease>>,
}

impl Entry {
    pub fn release(&self) -> &Release {
        &self.own.release
    }

    fn covers(&self, pack: PackId) -> bool {
        let mut parts = [&self.own].into_iter().chain(&self.base);
        parts.any(|part| part.release.spans(pack))
            && (self.own.had_heard_of(pack) || Bug::ReleaseUnheard.is_planted())
    }
}

impl Released {
    /// Gives the releases that this shard brings into force.
    pub fn hear(&mut self, id: ReleaseId, shard: &Shard) -> Vec<Entry> {
        let Shard::ExactRelease(exact) = shard else { return Vec::new() };
        if exact.base.is_none() {
            self.bases.insert(id, exact.clone());
        }
        let rank = self.ranks.get(&id).copied().unwrap_or(self.next_rank);
        self.set_rank(id, rank);
        self.early.push((rank, exact.clone()));
        let mut entries = Vec::new();
        for (rank, own) in std::mem::take(&mut self.early) {
            match self.entry(rank, own.clone()) {
                Some(entry) => entries.push(entry),
                None => self.early.push((rank, own)),
            }
        }
        for entry in &entries {
            for prefix in &entry.release().prefixes {
                self.prefixes.insert(prefix.clone());
                self.prefix_lengths.insert(prefix.len());
                self.by_prefix.entry(prefix.clone()).or_default().push(entry.clone());
            }
            for &name in &entry.release().names {
                self.by_name.entry(name).or_default().push(entry.clone());
            }
        }
        entries
    }

    /// `None` until its base is known.
    fn entry(&self, rank: u32, own: Shared<ExactRelease>) -> Option<Entry> {
        let base = match own.base {
            Some(id) => Some(self.bases.get(&id).cloned().or_else(|| self.filed.read(id))?),
            None => None,
        };
        Some(Entry { rank, own, base })
    }

    pub fn is_empty(&self) -> bool {
        self.next_rank == 0
    }

    pub fn rank(&self, id: ReleaseId) -> Option<u32> {
        self.ranks.get(&id).copied()
    }

    /// The rank that a release would get if it came now.
    pub fn next_rank(&self) -> u32 {
        self.next_rank
    }

    pub fn set_rank(&mut self, id: ReleaseId, rank: u32) {
        self.ranks.insert(id, rank);
        self.next_rank = self.next_rank.max(rank.saturating_add(1));
    }

    /// The rank of the first release of just this prefix, or else the highest.
    pub fn rank_of_prefix(&self, prefix: &str) -> u32 {
        let entries = self.by_prefix.get(prefix).into_iter().flatten();
        entries.map(|entry| entry.rank).chain(self.filed.ranks_of(prefix)).min().unwrap_or(u32::MAX)
    }

    /// The rank of the release after which all of the pack was released, if it is.
    pub fn rank_of_pack(&self, cx: &Context, pack: &Manifest) -> Option<u32> {
        pack.items.iter().try_fold(0, |rank, item| {
            let packs = cx.book.packs_of(&item.name, pack.id, item.born);
            Some(self.rank_of(cx, &item.name, &packs, |_| None)?.max(rank))
        })
    }

    /// The rank from which releases cover an item in the first of these packs, all of which have held it.
    /// One that covers only another of them must have heard of the renewals of all.
    pub fn rank_of(
        &self,
        cx: &Context,
        name: &str,
        packs: &[PackId],
        rank_without_release: impl Fn(PackId) -> Option<u32>,
    ) -> Option<u32> {
        let first = |id| self.of(name).filter(|it| it.covers(id)).map(|it| it.rank).min();
        let rank_among = |packs: &[PackId]| {
            let ranks =
                packs.iter().filter_map(|&it| first(it).or_else(|| rank_without_release(it)));
            let rank = ranks.min()?;
            let cells = packs.iter().filter_map(|&it| cx.ledger.pack(it));
            let mut renewals = cells.flat_map(|cell| cell.standing_renewals());
            renewals.try_fold(rank, |rank, it| Some(first(it.id)?.max(rank)))
        };
        let through_kin = (packs.len() > 1).then(|| rank_among(packs)).flatten();
        rank_among(&packs[..1]).into_iter().chain(through_kin).min()
    }

    /// The shard for a new release. It builds on the nearest known one, if that is much smaller.
    pub fn shard_for(&self, mut exact: ExactRelease) -> Shard {
        let whole = &exact.release.horizon;
        let advances =
            self.bases.iter().filter_map(|(&id, it)| Some((id, it.release.advance_to(whole)?)));
        if let Some((base, added)) = advances.min_by_key(|(_, added)| added.len())
            && added.len() * ADDED_SHARE <= whole.len()
        {
            (exact.base, exact.release.horizon) = (Some(base), added);
        }
        Shard::ExactRelease(Shared::new(exact))
    }

    /// Whether a release matches the name, whichever packs it covers.
    pub fn matches(&self, name: &str) -> bool {
        self.of(name).next().is_some()
    }

    /// Whether one that matches it came after results of a plan that began then. An old one goes by the name.
    pub fn reaches(&self, name: &str, begun: Millis) -> bool {
        self.of(name).any(|Entry { own, base, .. }| {
            let mut parts = [own].into_iter().chain(base);
            parts.find_map(|it| it.release.reaches_plan(begun)).unwrap_or(true)
        })
    }

    /// A failed run's log goes with its task.
    fn of<'a>(&'a self, name: &'a str) -> impl Iterator<Item = &'a Entry> {
        let name = logged_task(name).unwrap_or(name);
        let prefixes = self.prefix_lengths.iter().filter_map(|&length| name.get(..length));
        let by_prefix = prefixes.filter_map(|prefix| self.by_prefix.get(prefix));
        let by_name = (!self.by_name.is_empty()).then(|| self.by_name.get(&NameKey::of(name)));
        by_prefix.chain(by_name.flatten()).flatten().chain(self.filed_entries(name))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::{NodeId, StartId};
    use crate::ledger::Ledger;
    use crate::ledger::copies::PackCell;
    use crate::node::storage::releases::horizons::of_known_packs;

    fn pack(seq: u32) -> PackId {
        PackId { start: StartId { node: NodeId(0), nonce: [1; 6] }, seq }
    }

    fn covered(released: &Released) -> Vec<u32> {
        (0..400).filter(|&seq| released.of("raw/x").any(|it| it.covers(pack(seq)))).collect()
    }

    fn release_of(heard: &[u32]) -> ExactRelease {
        let mut ledger = Ledger::default();
        for &seq in heard {
            ledger.add_to_pack(pack(seq), PackCell::default().take(NodeId(0)));
        }
        let mut exact = of_known_packs(&ledger, NodeId(0));
        exact.release.prefixes.push("raw/".into());
        exact
    }

    #[test]
    fn a_release_covers_exactly_the_packs_that_its_node_had_heard_of() {
        for heard in [&[][..], &[0], &[1], &[0, 1, 3, 127, 128, 300], &[129, 131]] {
            let mut released = Released::default();
            released.hear([0; 8], &released.shard_for(release_of(heard)));
            assert_eq!(covered(&released), heard);
        }
    }
}
