//! What nodes tell each other of the names of raw data.
//!
//! Those names are in manifests, which only a pack's holders have. The ledger takes them in only
//! for the few packs that some other node must know about.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::copies::PackCell;
use super::runs::{Lattice, Runs, Shared};
use super::shard::SERIES_PACKS;
use super::values::Latest;
use super::{Ledger, SeriesId, Shard, ShardKey};
use crate::book::SharedPage;
pub use crate::fingerprint::Fingerprint;
use crate::ids::{NodeId, PackId, StartId};
use crate::pack::Manifest;

/// The raw data in one pack. It never changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Roll(pub Vec<(Box<str>, Fingerprint)>);

impl Roll {
    pub fn of(pack: &Manifest) -> Self {
        Self(pack.raw().map(|item| (item.name.clone(), Fingerprint::of_blob(item.blob))).collect())
    }

    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(|(name, _)| &**name)
    }
}

/// Who needs a roll.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Audience {
    /// The nodes on which raw data comes to rest, to compare it with theirs.
    Keepers,
    Fleet,
}

/// Beginnings of names, one of which starts each name that a node has put.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stems(pub BTreeSet<Box<str>>);

impl Lattice for Stems {
    fn join(&mut self, other: &Self) {
        self.0.extend(other.0.iter().cloned());
    }
}

/// The packs of a series whose maker's disk has lost all trace of them, a bit for each.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Forgotten([u8; SERIES_PACKS as usize / 8]);

impl Lattice for Forgotten {
    fn join(&mut self, other: &Self) {
        for (mine, theirs) in self.0.iter_mut().zip(other.0) {
            *mine |= theirs;
        }
    }
}

impl Forgotten {
    fn place(seq: u32) -> (usize, u8) {
        ((seq % SERIES_PACKS / 8) as usize, 1 << (seq % 8))
    }

    fn has(&self, seq: u32) -> bool {
        let (byte, bit) = Self::place(seq);
        self.0[byte] & bit != 0
    }
}

/// The packs whose pages a node's book lacks: runs, each with its start, its first and its end.
pub type LostPages = Latest<Vec<(StartId, u32, u32)>>;

/// Some of those pages, under the revision that they answer. Any node may write it.
pub type FoundPages = Latest<Vec<(PackId, SharedPage)>>;

impl PackCell {
    /// Whether the fleet keeps the pack, and it may be one of raw data, which has no destination.
    pub fn may_hold_raw(&self) -> bool {
        !self.released && !self.has_destination()
    }
}

impl Ledger {
    pub fn roll(&self, pack: PackId, audience: Audience) -> Option<&Shared<Roll>> {
        match self.unfolded(ShardKey::Roll(pack, audience))? {
            Shard::Roll(roll) => Some(roll),
            _ => None,
        }
    }

    pub fn stems(&self, maker: NodeId) -> Option<&Shared<Stems>> {
        match self.unfolded(ShardKey::Stems(maker))? {
            Shard::Stems(stems) => Some(stems),
            _ => None,
        }
    }

    pub fn lost_pages(&self, asker: NodeId) -> Shared<LostPages> {
        match self.unfolded(ShardKey::LostPages(asker)) {
            Some(Shard::LostPages(lost)) => lost.clone(),
            _ => Shared::new(Latest::default()),
        }
    }

    pub fn found_pages(&self, asker: NodeId) -> Shared<FoundPages> {
        match self.unfolded(ShardKey::FoundPages(asker)) {
            Some(Shard::FoundPages(found)) => found.clone(),
            _ => Shared::new(Latest::default()),
        }
    }

    pub fn is_forgotten(&self, pack: PackId) -> bool {
        let shard = self.unfolded(ShardKey::Forgotten(SeriesId::of(pack)));
        matches!(shard, Some(Shard::Forgotten(packs)) if packs.has(pack.seq))
    }

    pub fn forgotten_in(&self, series: SeriesId) -> impl Iterator<Item = PackId> {
        let packs = series.packs().map(move |seq| PackId { start: series.start, seq });
        packs.filter(|&pack| self.is_forgotten(pack))
    }

    /// Declares those of these packs forgotten that `pick` picks, unless they hold no raw data.
    pub fn forget(
        &mut self,
        series: SeriesId,
        packs: &Arc<Runs<PackCell>>,
        pick: impl Fn(&Self, PackId) -> bool,
    ) {
        let raw = packs.iter().filter(|(_, cell)| cell.may_hold_raw()).flat_map(|(seqs, _)| seqs);
        let raw = raw.map(|seq| PackId { start: series.start, seq });
        self.forget_packs(&Vec::from_iter(raw.filter(|&pack| pick(self, pack))));
    }

    /// Declares these packs forgotten, given in order.
    pub fn forget_packs(&mut self, packs: &[PackId]) {
        for packs in packs.chunk_by(|&a, &b| SeriesId::of(a) == SeriesId::of(b)) {
            let mut forgotten = Forgotten::default();
            for (byte, bit) in packs.iter().map(|pack| Forgotten::place(pack.seq)) {
                forgotten.0[byte] |= bit;
            }
            let key = ShardKey::Forgotten(SeriesId::of(packs[0]));
            self.add(key, Shard::Forgotten(Shared::new(forgotten)));
        }
    }

    /// A pack is on its maker's disk before anyone hears of it, so only a loss can make one news.
    pub(super) fn notice_loss(&mut self, key: ShardKey, facts: &Shard) {
        if let (ShardKey::Packs(series), Shard::Packs(packs)) = (key, facts)
            && let Some(me) = self.loaded_by
            && series.start.node == me.node
            && ![me, me.twin()].contains(&series.start)
        {
            let raw = packs.iter().filter(|(_, cell)| !cell.has_destination());
            let raw = raw.flat_map(|(seqs, _)| seqs).map(|seq| PackId { start: series.start, seq });
            let lost = Vec::from_iter(raw.filter(|&pack| self.pack(pack).is_none()));
            self.lost_packs.extend(lost);
            self.forget(series, packs, |ledger, pack| ledger.pack(pack).is_none());
        }
    }
}
