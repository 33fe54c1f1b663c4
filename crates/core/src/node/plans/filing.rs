//! Choosing the finished work that leaves memory, and taking note of it again at a start.

use std::collections::BTreeMap;

use super::filed::Entry;
use super::known::Known;
use crate::ids::PlanId;
use crate::ledger::cabinet::Card;
use crate::ledger::dossier::DossierId;
use crate::ledger::{BatchId, Header, ShardKey};
use crate::node::access::PlansMut;

fn note_of(known: &Known) -> Vec<u8> {
    let entry = Entry {
        header: Header::clone(&known.header),
        prefixes: known.plan.outputs_outline().prefixes().collect(),
        repeat: known.plan.def().repeat().map(|it| (it.standing, it.number)),
    };
    postcard::to_stdvec(&entry).expect("an entry is plain data")
}

fn entry_in(note: &[u8]) -> Entry<'_> {
    postcard::from_bytes(note).expect("it was encoded here")
}

impl PlansMut<'_> {
    /// Files a turn's worth of what has not changed after `version`. Tells whether that was all.
    pub fn file_old_work(&mut self, version: u64) -> bool {
        let (now, limits) = (self.cx.mission_time(), self.cx.limits);
        let (mut dossiers, mut is_done) = (Vec::new(), true);
        for (&plan, known) in self.plans.in_memory() {
            if now <= known.header.submitted.saturating_add(limits.filed_after) {
                continue;
            } else if dossiers.len() >= limits.turn_items {
                is_done = false;
                break;
            }
            for batch in self.cx.ledger.fileable(plan, version) {
                if batch.number > 0 {
                    dossiers.push((DossierId::Batch(batch), Vec::new()));
                } else if known.open_batches.is_empty() && !self.plans.standing.needs(plan) {
                    dossiers.push((DossierId::Batch(batch), note_of(known)));
                }
            }
        }
        if dossiers.is_empty() {
            return true;
        }
        for write in self.cx.ledger.file(&dossiers) {
            self.cx.write(write);
        }
        for (plan, note) in dossiers.iter().filter_map(|(id, note)| Some((id.whole_plan()?, note)))
        {
            self.plans.directory.file(plan, &entry_in(note));
        }
        self.plans.directory.filed.sort();
        is_done
    }

    /// Takes the current cards of a start's volumes, and shows the header of each plan among them.
    pub fn load_cards<'c>(
        &mut self,
        cards: impl Iterator<Item = Card<'c>>,
        mut show: impl FnMut(PlanId, &Header),
    ) {
        let mut repeats = BTreeMap::<_, Vec<_>>::new();
        for Card { id, note, .. } in cards {
            let DossierId::Batch(BatchId { plan, number }) = id else { continue };
            self.cx.sync.take_plan(plan);
            if number == 0 {
                let entry = entry_in(note);
                show(plan, &entry.header);
                self.plans.directory.filed.add(plan, &entry);
                if let Some((standing, number)) = entry.repeat {
                    repeats.entry(standing).or_default().push((number, plan));
                }
            }
        }
        self.plans.directory.filed.sort();
        repeats.into_values().for_each(|repeats| self.note_filed_repeats(repeats));
    }

    /// Keeps the plan in memory again, if the ledger has taken it out of its volume.
    pub(super) fn take_back(&mut self, plan: PlanId) {
        if !self.is_filed(plan) {
            self.plans.directory.take_back(plan);
        }
    }

    pub fn forget_lookups(&mut self) {
        self.plans.directory.filed.lookups.end_round();
        self.cx.ledger.forget_lookups();
    }

    pub(super) fn is_filed(&self, plan: PlanId) -> bool {
        self.cx.ledger.is_filed(ShardKey::Header(plan))
    }
}
