//! What a node does now and then, because time has passed rather than because anything happened.

use super::Node;
use super::known::Known;
use super::pace::SLOWEST_TEMPO;
use crate::ids::PlanId;
use crate::io::Write;
use crate::ledger::Ledger;
use crate::record::Record;
use crate::time::{HOUR, Millis};

/// How often a node's profile is renewed when nothing notable has changed.
const PROFILE_LIFE: Millis = 3 * HOUR;
/// The fewest beats that fit in the shortest deadline.
const BEATS_A_DEADLINE: u64 = 500;

impl Node {
    pub(super) fn do_chores(&mut self) {
        if !self.is_due(self.pace.next_chores()) {
            return;
        }
        let last = self.pace.last_chores.replace(self.now);
        self.close_all_batches();
        self.pace.rest_from_chores(self.plans.open().count(), self.custody.outbound.len());

        self.review_connection();
        self.review_all_panels();
        self.set_tempo();
        if self.absences.is_review_due(&self.fleet, self.now) {
            self.review_absences();
        }
        self.claim_orphans();
        self.tidy();
        self.collapse();
        self.deliver();
        self.publish_profile(
            last.is_none_or(|last| last / PROFILE_LIFE != self.now / PROFILE_LIFE),
        );
        self.renew_couriers();
        self.review_wants();
        self.save_clocks();
        self.is_due(self.pace.next_chores());
    }

    /// Acts on who has gone missing or been heard again.
    pub(super) fn review_absences(&mut self) {
        let have_changed = self.update_suspects();
        if have_changed {
            self.review_every_pack();
        }
        self.review_homes(have_changed);
        self.deliver();
    }

    pub(super) fn save_clocks(&mut self) {
        self.write(Write::Put(Record::Clocks(self.clocks.beacons(self.now).collect())));
    }

    /// Sets the pace by the quickest plan that can still be on time, or only just is not.
    pub(super) fn set_tempo(&mut self) {
        let tempos =
            self.plans.open().map(|(_, known)| tempo_of(&self.ledger, known, self.mission_time()));
        self.pace_at(tempos.min().unwrap_or(SLOWEST_TEMPO));
    }

    /// The same when one plan has been added, without a look at the others.
    pub(super) fn quicken_for(&mut self, plan: PlanId) {
        self.pace_at(
            tempo_of(&self.ledger, &self.plans[&plan], self.mission_time()).min(self.pace.tempo()),
        );
    }

    fn pace_at(&mut self, tempo: Millis) {
        self.pace.set_tempo(tempo, self.contacts.well_connected.then_some(self.peers.len()));
    }
}

fn tempo_of(ledger: &Ledger, known: &Known, now: Millis) -> Millis {
    let blocks = known.live_blocks(now).take_while(|_| !known.open_batches.is_empty());
    let (work, tasks, span) = blocks.fold((0.0, 0.0, Millis::MAX), |(work, tasks, span), block| {
        let count = block.tasks.len() as f64;
        (
            work + count * ledger.expected(block).runtime as f64,
            tasks + count,
            span.min(block.deadline),
        )
    });
    if tasks > 0.0 {
        ((work / tasks) as Millis).min(span / BEATS_A_DEADLINE)
    } else {
        SLOWEST_TEMPO
    }
}
