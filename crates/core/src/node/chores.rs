//! What a node does now and then, because time has passed rather than because anything happened.

use super::Node;
use super::context::SLOWEST_TEMPO;
use super::directory::Known;
use crate::ids::PlanId;
use crate::io::Write;
use crate::ledger::{BatchId, Ledger};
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
        self.plans_mut().open_waiting_plan();
        self.deliver();
        self.cx
            .pace
            .rest_from_chores(self.plans.open().count(), self.storage.custody().outbound.len());

        self.transport_mut().follow_forecast();
        self.transport_mut().review_connection();
        self.acceptance_mut().review_all_panels();
        self.neighbours.is_home = self.plans.open().any(|(_, known)| known.home == self.cx.me);
        self.set_tempo();
        self.rest_from_runs();
        if self.cx.absences.is_review_due(&self.cx.fleet, self.cx.now) {
            self.review_absences();
            self.acceptance_mut().ask_for_prints();
            self.acceptance_mut().review_doubts();
        }
        self.plans_mut().reseat_plans();
        self.plans_mut().presume_lacked_tokens();
        self.work_mut().claim_orphans();
        self.acceptance_mut().review_dead_ends();
        self.storage_mut().tidy();
        self.work_mut().excuse_cramped();
        self.plans_mut().expire_loans();
        self.compact_state();
        self.deliver();
        let is_old = last.is_none_or(|last| last / PROFILE_LIFE != self.cx.now / PROFILE_LIFE);
        self.transport_mut().publish_profile(is_old);
        self.transport_mut().tell_steadiness();
        self.transport_mut().tidy_shipments();
        self.transport_mut().renew_send_queues();
        self.names_mut().review_wants();
        self.names_mut().forget_lists();
        self.seek_doubtful_inputs();
        self.save_clocks();
        self.cx.wake_at(self.cx.pace.next_chores());
    }

    /// Short tasks quicken the chores, but where contacts are rare their results pile up unaccepted,
    /// and each round would go through them all again. A well-connected node rests far less, since it
    /// must notice a lost worker in moments.
    fn rest_from_runs(&mut self) {
        let (now, mut runs, mut slowest) = (self.cx.mission_time(), 0, SLOWEST_TEMPO);
        let mut blocks = 0;
        for (plan, known) in self.plans.open_in_turn(now) {
            blocks += known.blocks_awake();
            for &number in &known.open_batches {
                runs += self.cx.ledger.batch(BatchId { plan, number }).map_or(0, |it| it.len());
            }
            slowest = slowest.min(slowest_tempo(known, now));
        }
        self.cx.effort.reviewed_runs += runs as u64;
        self.cx.pace.rest_from_runs(if self.neighbours.contacts.well_connected { 0 } else { runs });
        self.cx.pace.pass_rest = self.cx.rest_after_pass(blocks + runs as u64);
        self.cx.pace.limit_rest(slowest);
    }

    /// Rows with their own estimates are of many classes, whose corrections come in a rush.
    pub(super) fn follow_estimates_in_time(&mut self) {
        if self.cx.pace.estimates_wait && self.cx.is_due(self.cx.pace.estimates_at) {
            self.work_mut().estimates_changed();
            self.set_tempo();
            let blocks = self.plans.open().map(|(_, known)| known.blocks_awake()).sum();
            self.cx.pace.estimates_at = self.cx.now + self.cx.rest_after_pass(blocks);
            self.cx.pace.estimates_wait = false;
        }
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
        self.cx.save_postmarks();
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
        self.cx.pace.limit_rest(slowest_tempo(&self.plans[&plan], self.cx.mission_time()));
        self.pace_at(
            tempo_of(&self.cx.ledger, &self.plans[&plan], self.cx.mission_time())
                .min(self.cx.pace.tempo()),
        );
    }

    fn pace_at(&mut self, tempo: Millis) {
        self.cx.pace.set_tempo(
            tempo,
            self.neighbours.contacts.well_connected.then_some(self.neighbours.peers.len()),
        );
    }
}

/// What the plan's deadlines allow, however long its tasks take.
fn slowest_tempo(known: &Known, now: Millis) -> Millis {
    known.live_blocks(now).map(|it| it.deadline / BEATS_A_DEADLINE).min().unwrap_or(SLOWEST_TEMPO)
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
