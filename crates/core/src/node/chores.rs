//! What a node does now and then, because time has passed rather than because anything happened.

use super::Node;
use super::context::SLOWEST_TEMPO;
use super::plans::Known;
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
        if !self.cx.is_due(self.cx.pace.next_chores()) {
            return;
        }
        let last = self.cx.pace.last_chores.replace(self.cx.now);
        self.plans_mut().close_all_batches();
        self.cx
            .pace
            .rest_from_chores(self.plans.open().count(), self.storage.custody().outbound.len());

        self.transport_mut().review_connection();
        self.acceptance_mut().review_all_panels();
        self.set_tempo();
        if self.cx.absences.is_review_due(&self.cx.fleet, self.cx.now) {
            self.review_absences();
            self.acceptance_mut().ask_for_prints();
            self.acceptance_mut().review_doubts();
        }
        self.work_mut().claim_orphans();
        self.acceptance_mut().review_dead_ends();
        self.storage_mut().tidy();
        self.work_mut().excuse_cramped();
        self.plans_mut().expire_loans();
        self.collapse();
        self.deliver();
        let is_old = last.is_none_or(|last| last / PROFILE_LIFE != self.cx.now / PROFILE_LIFE);
        self.transport_mut().publish_profile(is_old);
        self.transport_mut().tidy_shipments();
        self.transport_mut().renew_couriers();
        self.names_mut().review_wants();
        self.names_mut().forget_lists();
        self.save_clocks();
        self.cx.wake_at(self.cx.pace.next_chores());
    }

    /// Acts on who has gone missing or been heard again.
    pub(super) fn review_absences(&mut self) {
        let have_changed = self.cx.update_suspects();
        if have_changed {
            self.storage_mut().review_every_pack();
            self.work_mut().review_all_duties();
        }
        self.plans_mut().review_homes(have_changed);
        self.deliver();
    }

    pub(super) fn save_clocks(&mut self) {
        self.cx.write(Write::Put(Record::Clocks(self.cx.clocks.beacons(self.cx.now).collect())));
        self.transport_mut().save_gaps();
    }

    /// Sets the pace by the quickest plan that can still be on time, or only just is not.
    pub(super) fn set_tempo(&mut self) {
        let tempos = self
            .plans
            .open()
            .map(|(_, known)| tempo_of(&self.cx.ledger, known, self.cx.mission_time()));
        self.pace_at(tempos.min().unwrap_or(SLOWEST_TEMPO));
    }

    /// The same when one plan has been added, without a look at the others.
    pub(super) fn quicken_for(&mut self, plan: PlanId) {
        self.pace_at(
            tempo_of(&self.cx.ledger, &self.plans[&plan], self.cx.mission_time())
                .min(self.cx.pace.tempo()),
        );
    }

    fn pace_at(&mut self, tempo: Millis) {
        self.cx.pace.set_tempo(
            tempo,
            self.transport.contacts().well_connected.then_some(self.transport.peers().len()),
        );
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
