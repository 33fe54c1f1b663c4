//! Choosing the finished work that leaves memory, and taking note of it again at a start.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::PlansMut;
use super::stalled::Stall;
use crate::ids::PlanId;
use crate::io::Write;
use crate::ledger::cabinet::{Card, Volume};
use crate::ledger::dossier::DossierId;
use crate::ledger::{Header, ShardKey};
use crate::node::directory::{Entry, Known, StallEntry};
use crate::node::signals::Signal;
use crate::plan::{Plan, Register, Series};
use crate::record::Record;
use crate::time::Millis;

/// A prefix with fewer slashes stands for no names but itself, since later plans are likely to share it.
const LEAST_SLASHES: usize = 2;

/// Replaces neighbours among these sorted texts by what they begin with, wherever that `is_free`.
fn abridge<'t>(texts: &[&'t [u8]], is_free: &impl Fn(&[u8]) -> bool) -> Vec<&'t [u8]> {
    let [first, .., last] = *texts else { return texts.into() };
    let shared = &first[..first.iter().zip(last).take_while(|(a, b)| a == b).count()];
    if shared.iter().filter(|&&byte| byte == b'/').count() >= LEAST_SLASHES && is_free(shared) {
        return vec![shared];
    }
    let groups = texts.chunk_by(|a, b| a.get(shared.len()) == b.get(shared.len()));
    groups.flat_map(|group| abridge(group, is_free)).collect()
}

fn abridge_for<'n>(register: &Register, names: &'n BTreeSet<String>) -> Vec<&'n [u8]> {
    let names = Vec::from_iter(names.iter().map(String::as_bytes));
    abridge(&names, &|prefix| register.around(prefix).next().is_none())
}

fn entry_in(note: &[u8]) -> Entry<'_> {
    let (entry, rest) = postcard::take_from_bytes(note).expect("it was encoded here");
    let (filed, rest) = postcard::take_from_bytes(rest).unwrap_or((Millis::MAX, &[]));
    Entry { filed, late: postcard::from_bytes(rest).unwrap_or(0), ..entry }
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
            let may_leave = !self.plans.standing.needs(plan) && !self.plans.awaits_edition(plan);
            let quiet = (may_leave && !known.open_batches.is_empty())
                .then(|| self.cx.ledger.quiet_dossiers(plan, version));
            let stalled = quiet.flatten().and_then(|all| Some((self.stall_of(plan, &all)?, all)));
            let (stall, batches) = stalled.filter(|_| self.can_read_again(plan)).unzip();
            for batch in batches.unwrap_or_else(|| self.cx.ledger.fileable(plan, version)) {
                if batch.number > 0 {
                    dossiers.push((DossierId::Batch(batch), Vec::new()));
                } else if stall.is_some()
                    || may_leave && known.open_batches.is_empty() && self.can_read_again(plan)
                {
                    dossiers.push((DossierId::Batch(batch), self.note_of(plan, stall.as_ref())));
                }
            }
        }
        if dossiers.is_empty() {
            return true;
        }
        for edit in self.cx.ledger.file(&dossiers) {
            self.cx.write(edit.into());
        }
        for (plan, note) in dossiers.iter().filter_map(|(id, note)| Some((id.whole_plan()?, note)))
        {
            let entry = entry_in(note);
            self.note_leases(&entry);
            self.plans.file(plan, &entry);
            if entry.stall.is_some() {
                self.cx.signal(Signal::DutiesStale(plan, 0..entry.header.tasks));
            }
        }
        self.plans.filed.sort();
        is_done
    }

    /// A damaged message can have replaced a part of the definition since the plan was read.
    fn can_read_again(&self, plan: PlanId) -> bool {
        self.cx.ledger.definitions(plan).any(|it| Plan::from_bytes(&it, &self.cx.fleet).is_ok())
    }

    fn note_of(&self, plan: PlanId, stall: Option<&Stall>) -> Vec<u8> {
        let (known, filed) = (&self.plans[&plan], &self.plans.filed);
        let outputs = Vec::from_iter(known.plan.outputs_outline().prefixes());
        let entry = Entry {
            header: Header::clone(&known.header),
            prefixes: abridge(&outputs, &|prefix| self.plans.is_sole_maker_under(prefix, plan)),
            repeat: known.plan.def().repeat().map(|it| (it.standing, it.number)),
            stall: stall.map(|stall| StallEntry {
                awaited: abridge_for(&filed.awaited, &stall.awaited),
                needed: abridge_for(&filed.needed, &stall.needed),
                leases: stall.leases.iter().copied().collect(),
                fleet_digest: filed.fleet_digest(&self.cx.ledger),
            }),
            filed: self.cx.mission_time(),
            late: self.cx.ledger.late_tasks(plan),
        };
        postcard::to_stdvec(&(&entry, entry.filed, entry.late)).expect("an entry is plain data")
    }

    fn note_leases(&mut self, entry: &Entry<'_>) {
        for &lease in entry.stall.iter().flat_map(|stall| &stall.leases) {
            self.cx.clocks.note_ended(lease);
        }
    }

    /// Only the plan's volume said that they have ended.
    fn resume_leases(&mut self, plan: PlanId) {
        let count = self.cx.ledger.header(plan).map_or(0, |header| header.tasks);
        for lease in self.cx.ledger.tasks(plan, 0..count).flat_map(|(_, cell)| &cell.leases) {
            self.cx.clocks.resume(lease.clock, self.cx.now);
        }
        self.cx.write(Write::Put(Record::Clocks(self.cx.clocks.beacons(self.cx.now).collect())));
    }

    /// Takes in a start's volumes, and shows the header of each plan that is filed. Gives the volumes
    /// that have releases. The cards of all others are in memory only one volume at a time.
    pub fn load_volumes(
        &mut self,
        volumes: BTreeMap<u32, Arc<Volume>>,
        mut show: impl FnMut(PlanId, &Header),
    ) -> BTreeMap<u32, Arc<Volume>> {
        let cabinet = self.cx.ledger.cabinet().clone();
        let (mut repeats, mut with_releases) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        let mut stalled = Vec::new();
        // The latest come first, so that none overrides a card that has been taken for current.
        for (number, volume) in volumes.into_iter().rev() {
            let volume = cabinet.with_cards(number, volume);
            self.cx.ledger.load_volume(number, &volume);
            for Card { id, note, .. } in cabinet.current_cards(number, &volume) {
                if let DossierId::Release(_) = id {
                    with_releases.insert(number, volume.clone());
                }
                let Some(plan) = id.whole_plan() else { continue };
                let entry = entry_in(note);
                show(plan, &entry.header);
                self.plans.has_revisions |= Series::may_be_revision(&entry.header.name);
                self.note_leases(&entry);
                self.plans.filed.add(plan, &entry);
                self.note_filed_source(plan, &entry);
                if let Some(prefix) = entry.stall.as_ref().and(entry.prefixes.first()) {
                    stalled.push((plan, entry.header.name.clone(), prefix.to_vec()));
                }
                if let Some((standing, number)) = entry.repeat {
                    repeats.entry(standing).or_default().push((number, plan));
                }
            }
        }
        self.plans.filed.sort();
        for repeats in repeats.into_values() {
            self.note_filed_repeats(repeats);
        }
        // An outvoted plan never finishes. Only those are read that may be one.
        for (plan, name, prefix) in stalled {
            let makers = self.plans.makers_under([&prefix[..]]);
            if self.plans.named(&name).any(|other| other != plan && makers.contains(&other)) {
                self.note_rivals(plan);
            }
        }
        with_releases
    }

    /// Keeps the plan in memory again, if the ledger has taken it out of its volume.
    pub(super) fn take_back(&mut self, plan: PlanId) {
        if !self.is_filed(plan) {
            let was_stalled = self.plans.filed.is_stalled(plan);
            self.plans.take_back(plan);
            if was_stalled {
                self.resume_leases(plan);
            }
            if was_stalled && let Some(known) = self.plans.get(&plan) {
                self.adopt(
                    plan,
                    Known::new(known.plan.clone(), known.header.clone(), &self.cx.fleet),
                );
            }
        }
    }

    pub fn forget_lookups(&mut self) {
        self.plans.filed.end_round();
        self.cx.ledger.forget_lookups();
    }

    pub(super) fn is_filed(&self, plan: PlanId) -> bool {
        self.cx.ledger.is_filed(ShardKey::Header(plan))
    }
}
