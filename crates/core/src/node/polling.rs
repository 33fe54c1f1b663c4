//! What a node does at each step, in the order that matters.

use super::Node;
use crate::figures::Figure;
use crate::io::Step;
use crate::time::Millis;

impl Node {
    /// Call after any number of events and commands, and when `wake_at` comes.
    pub fn poll(&mut self, now: Millis) -> Step {
        self.cx.now = self.cx.now.max(now);
        self.cx.step.wake_at = Millis::MAX;
        self.cx.book.forget_written();
        self.cx.pace.note_version(self.cx.ledger.version(), self.cx.now);
        self.do_chores();
        self.follow_estimates_in_time();
        self.file_backlog_in_time();
        self.transport_mut().publish_waits_in_time();
        self.work_mut().claim_from_vanished_in_time();
        self.plans_mut().repeat_in_time();
        self.plans_mut().work_off_voids();
        self.deliver();
        self.storage_mut().take_up_queued();
        self.storage_mut().lend_in_time();
        self.deliver();
        self.storage_mut().repair_in_time();
        self.storage_mut().stow_in_time();
        self.settle();
        self.storage_mut().let_go_in_time();
        self.storage_mut().drop_passed_packs();
        self.settle();
        // Before jobs, lest one gather without an input that is here, and again for new packs.
        self.review_names();
        self.work_mut().review_failures();
        self.work_mut().throttle_in_time();
        self.make_editions_in_time();
        self.start_jobs();
        self.storage_mut().close_packs_in_time();
        for peer in self.work_mut().earmark_second_runs() {
            self.hand_over(peer);
        }
        self.deliver();
        self.review_names();
        let changes = std::mem::take(&mut self.agenda.short_changes);
        self.names_mut().publish_wants(changes);
        self.names_mut().copy_pages_in_time();
        self.settle();
        self.acceptance_mut().review_panels();
        self.settle();
        self.acceptance_mut().schedule_panels();
        self.transport_mut().send_status();
        self.storage_mut().feed_archives();
        if let Some((peer, packs)) = self.storage_mut().next_lot_to_level() {
            self.transport_mut().consider_for(peer, packs);
        }
        self.see_to_third_copies();
        self.settle();
        while self.acceptance_mut().post_questions_and_answers() {
            self.settle();
        }
        self.cx.sync.sign_sweeps(&self.cx.fleet, &self.cx.ledger);
        self.storage_mut().save_tickets();
        let newly_wanted = self.names_mut().take_newly_wanted();
        self.transport_mut().send_packs(newly_wanted);
        self.post_letters();
        self.transport_mut().push_in_time();
        self.names_mut().note_offers();
        self.cx.ledger.write_changes(&mut self.cx.step.writes);
        self.storage.note_told();
        self.plans_mut().end_step_of_voids();
        self.plans.doze_to_fit(&self.cx);
        std::mem::take(&mut self.cx.step)
    }

    fn see_to_third_copies(&mut self) {
        let mut is_outdated = self.storage_mut().review_thirds_in_time();
        if self.storage.thirds_mut().take_news() {
            let told = self.cx.ledger.profile(self.cx.me).map(|it| &it.value.figures);
            is_outdated |= told.is_some_and(|it| it.get(Figure::BareBytes) == Some(0));
        }
        // Also once the profile that it wrote on another store has come back.
        if is_outdated || self.cx.told_store_trouble(self.cx.me) != self.cx.store_trouble {
            self.transport_mut().publish_profile(true);
        }
        while let Some((peer, packs)) = self.storage_mut().next_lot_of_thirds() {
            self.transport_mut().consider_for(peer, packs);
        }
    }

    /// Publishes the rolls that are called for, and acts on the late names in any roll.
    fn review_names(&mut self) {
        while self.names_mut().publish_rolls() {
            self.settle();
        }
        while let Some(misled) = self.names_mut().revive() {
            self.settle();
            for plan in misled {
                self.plans_mut().adopt_afresh(plan);
                self.names_mut().forget_missing(plan, 0..u32::MAX);
            }
            self.settle();
        }
    }

    fn start_jobs(&mut self) {
        self.plans_mut().lend_urgency();
        self.settle();
        self.work_mut().prepare_jobs();
        self.offer_pressing_work();
        // The room for one job's output can cost another its input.
        while self.work_mut().fill_slot() {
            self.deliver();
        }
        self.deliver();
        self.work_mut().report_jobs();
    }
}
