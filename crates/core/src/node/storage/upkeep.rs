//! Going over the stored packs again, when their tokens, their keepers or their homes change, and with
//! each round of chores.

use std::ops::Range;

use smallvec::SmallVec;

use super::StorageMut;
use crate::ids::{NameKey, NodeId, PackId, PlanId};
use crate::ledger::SeriesId;
use crate::ledger::copies::Arrived;
use crate::vault::PackSet;

/// A full lander offers its tokens for this many packs at a time: a few gigabytes.
const SHED_PACKS: usize = 256;

impl StorageMut<'_> {
    pub fn lose_pack(&mut self, pack: PackId) {
        self.drop_partial(pack);
        self.unshelve(pack);
        self.packs_changed(SeriesId::of(pack), pack.seq..pack.seq.saturating_add(1));
    }

    pub fn packs_changed(&mut self, series: SeriesId, seqs: Range<u32>) {
        let pack = |seq| PackId { start: series.start, seq };
        let (mut owed, mut renewed) = (Vec::new(), Vec::new());
        for (seqs, cell) in
            self.cx.ledger.series(series).iter().flat_map(|runs| runs.within(seqs.clone()))
        {
            self.storage.repairs.losses.review(self.cx.me, series.start, seqs.clone(), cell);
            if cell.standing_renewals().next().is_some() {
                renewed.extend(seqs.clone().map(pack));
            }
            let arrived = cell.arrival(self.cx.me) == Some(Arrived::Here);
            if !cell.released && (arrived || cell.kept_by(self.cx.me)) {
                // The ledger says that these are here. After a wipe or a rollback they may not be.
                for missing in seqs.map(pack).filter(|&pack| !self.storage.shelf.has(pack)) {
                    owed.extend(cell.retract(self.cx.me).map(|fact| (missing, fact)));
                    if arrived {
                        owed.push((missing, cell.report(self.cx.me, Arrived::Lost)));
                    }
                }
            }
        }
        for (pack, fact) in owed {
            self.cx.ledger.add_to_pack(pack, fact);
        }
        for pack in renewed {
            self.review_renewed(pack);
        }
        self.recheck_among(series.start, seqs.clone());
        let stored: SmallVec<[_; 8]> = self.storage.shelf.packs_of(series.start, seqs).collect();
        for pack in stored {
            self.review_pack(pack, false);
        }
    }

    pub fn review_every_pack(&mut self) {
        self.recheck_all();
        let packs: Vec<_> = self.storage.shelf.packs().map(|stored| stored.manifest.id).collect();
        for pack in packs {
            self.review_pack(pack, false);
        }
    }

    /// Offers its copy tokens to others, while it needs their room for results.
    pub(super) fn shed_tokens(&mut self) {
        if self.storage.is_crowded_out(self.cx) {
            let in_memory = self.storage.shelf.packs().map(|stored| stored.manifest.id);
            let packs = in_memory.chain(self.storage.shelf.stowed.inventory.packs.iter());
            let is_kept =
                |&pack: &PackId| self.cx.ledger.pack(pack).is_some_and(|it| it.kept_by(self.cx.me));
            let packs: Vec<_> = packs.filter(is_kept).take(SHED_PACKS).collect();
            for pack in packs {
                self.review_pack(pack, false);
            }
        }
    }

    /// Sets the plan's results on their way to these new homes.
    pub fn reroute(&mut self, plan: PlanId, homes: &[NodeId]) {
        self.call_up_stowed(plan, homes);
        let manifests = self.storage.shelf.packs().map(|stored| &stored.manifest);
        let packs = manifests
            .filter(|it| self.storage.addressees(self.cx, it).iter().any(|to| homes.contains(to)));
        let packs: Vec<_> = packs.map(|manifest| manifest.id).collect();
        for pack in packs {
            self.review_pack(pack, false);
        }
    }

    fn call_up_stowed(&mut self, id: PlanId, homes: &[NodeId]) {
        let stowed = &self.storage.shelf.stowed;
        let Some(known) = self.plans.get(&id).filter(|_| !stowed.inventory.packs.is_empty()) else {
            return;
        };
        let tasks = known.plan.tasks_among(|prefix| stowed.vault.has_under(prefix));
        let names = tasks.into_iter().flatten().map(|task| NameKey::of(&known.plan.name(task)));
        let mut packs = PackSet::default();
        packs.extend(names.flat_map(|name| stowed.packs_with(name)));
        for pack in packs.iter() {
            self.note_awaited(pack, homes);
        }
    }

    /// The chores of storage, which give up what is no longer worth its room.
    pub fn tidy(&mut self) {
        if self.plans.open().next().is_none() {
            self.storage.custody.popular.clear();
        }
        self.drop_needless_partials();
        self.drop_needless_pieces();
        self.forget_stale_offers();
        self.count_awaited_results();
        self.shed_tokens();
        self.settle_passage();
        self.review_standbys();
        self.list_unoffered();
        self.retry_checks();
        self.storage.thirds_mut().review_words(self.cx);
        self.review_holds();
        self.declare_spent();
        self.evict_spent_copies();
        self.drop_relayed();
        self.trim();
        self.review_runway();
    }
}
