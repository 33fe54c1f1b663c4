//! The packs that a release can cover.

use std::collections::BTreeMap;

use rangemap::RangeSet;

use crate::ids::{NodeId, PackId, StartId};
use crate::ledger::Ledger;
use crate::ledger::copies::Renewal;
use crate::ledger::decrees::ExactRelease;

/// What is known of one start's packs.
#[derive(Default)]
struct Packs {
    saved: RangeSet<u32>,
    is_any_unreleased: bool,
}

/// By the copy tokens. Of unsaved packs, only this node's count.
fn by_start(ledger: &Ledger, me: NodeId) -> BTreeMap<StartId, Packs> {
    let mut starts = BTreeMap::<_, Packs>::new();
    ledger.visit_packs(|start, seqs, cell| {
        let mut note = |start, seqs: Option<_>| {
            let packs = starts.entry(start).or_default();
            packs.saved.extend(seqs);
            packs.is_any_unreleased |= !cell.is_released_or_spent();
        };
        note(start, (cell.top.len() > 1 || start.node == me).then_some(seqs));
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
    let starts = by_start(ledger, me);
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
