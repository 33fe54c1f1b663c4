//! The packs that a release can cover, and telling the distant nodes of a large fleet of them.

use std::collections::BTreeMap;

use rangemap::RangeSet;

use crate::ids::{NodeId, PackId, StartId};
use crate::ledger::copies::{PackCell, Renewal};
use crate::ledger::decrees::ExactRelease;
use crate::ledger::runs::Shared;
use crate::ledger::saved::SavedPacks;
use crate::ledger::{Ledger, SeriesId, Shard, ShardKey};
use crate::node::storage::StorageMut;
use crate::node::storage::reclaiming::is_rover;

/// What is known of one start's packs.
#[derive(Default)]
struct Packs {
    saved: RangeSet<u32>,
    is_any_unreleased: bool,
    is_spoken_for: bool,
}

/// By the copy tokens. Unsaved packs count only where `counts_unsaved` says so of their maker.
fn by_start(
    ledger: &Ledger,
    speaks_for: impl Fn(&PackCell) -> bool,
    counts_unsaved: impl Fn(NodeId) -> bool,
) -> BTreeMap<StartId, Packs> {
    let mut starts = BTreeMap::<_, Packs>::new();
    ledger.visit_packs(|start, seqs, cell| {
        let mut note = |start, seqs: Option<_>| {
            let packs = starts.entry(start).or_default();
            packs.saved.extend(seqs);
            packs.is_any_unreleased |= !cell.is_released_or_spent();
            packs.is_spoken_for |= speaks_for(cell);
        };
        note(start, (cell.top.len() > 1 || counts_unsaved(start.node)).then_some(seqs));
        // A start's earlier renewals all came before this one, whether or not they are known here.
        for Renewal { id, .. } in &cell.renewals {
            note(id.start, Some(0..id.seq.saturating_add(1)));
        }
    });
    starts
}

/// A release of no names yet, that covers the packs that this ledger tells of. It leaves out the starts
/// whose packs are all released, and other nodes' unsaved packs.
pub fn of_known_packs(ledger: &Ledger, me: NodeId) -> ExactRelease {
    let mut starts = by_start(ledger, |_| false, |maker| maker == me);
    for (start, told) in ledger.saved_packs().filter(|(_, told)| !told.are_gone()) {
        let packs = starts.entry(start).or_default();
        packs.saved.extend(told.seqs());
        packs.is_any_unreleased = true;
    }
    let mut exact = ExactRelease::default();
    for (start, packs) in starts.into_iter().filter(|(_, packs)| packs.is_any_unreleased) {
        for seqs in packs.saved {
            let reached = exact.release.horizon.entry(start).or_default();
            if *reached < seqs.start {
                exact.unheard.push([*reached, seqs.start - 1].map(|seq| PackId { start, seq }));
            }
            *reached = seqs.end;
        }
    }
    exact
}

impl StorageMut<'_> {
    /// A lander or archive of a large fleet speaks for the starts of which it keeps a pack, or knows one to be
    /// saved on rovers alone.
    pub fn tell_of_saved_packs(&mut self) {
        if !self.cx.sync.is_carrier() {
            return;
        }
        let speaks_for = |cell: &PackCell| {
            let nodes = || cell.top.iter().map(|token| token.node);
            nodes().any(|it| it == self.cx.me)
                || cell.top.len() > 1 && nodes().all(|it| is_rover(self.cx, it))
        };
        let mut starts = by_start(&self.cx.ledger, speaks_for, |_| false);
        starts.retain(|_, packs| packs.is_spoken_for && !packs.saved.is_empty());
        // Filed tokens are out of sight, and their packs are all gone.
        for (start, told) in self.cx.ledger.saved_packs() {
            let Some(packs) = starts.get_mut(&start).filter(|it| !it.is_any_unreleased) else {
                continue;
            };
            let unseen =
                Vec::from_iter(told.seqs().flat_map(|it| Vec::from_iter(packs.saved.gaps(&it))));
            let is_filed =
                |seq| self.cx.ledger.is_filed(ShardKey::Packs(SeriesId::of(PackId { start, seq })));
            packs.saved.extend(unseen.into_iter().filter(|seqs| seqs.clone().all(is_filed)));
        }
        for (start, packs) in starts {
            let saved = SavedPacks::new(packs.saved.into_iter(), !packs.is_any_unreleased);
            self.cx.ledger.add(ShardKey::Saved(start), Shard::Saved(Shared::new(saved)));
        }
    }
}
