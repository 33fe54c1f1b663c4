//! Passing each signal, and each change of the ledger, to the components that it concerns.

use std::ops::Range;

use super::Node;
use super::signals::Signal;
use crate::ids::PlanId;
use crate::ledger::{Change, ShardKey};

/// Room for more signals than this is given back once they have been delivered.
const KEPT_SIGNALS: usize = 1024;

impl Node {
    /// Lets every component react to the signals and to the ledger's changes, until the reactions
    /// change nothing more.
    #[inline]
    pub(super) fn settle(&mut self) {
        self.deliver();
        if self.cx.ledger.has_changes() || self.cx.pace.push_wanted {
            self.settle_changes();
        }
    }

    #[inline(never)]
    fn settle_changes(&mut self) {
        while self.cx.ledger.has_changes() {
            let changes = self.cx.ledger.take_changes();
            // No vote may be cast as if a plan that came in the same message were unheard of.
            for change in &changes {
                if let ShardKey::Header(plan) = change.key
                    && let Some(header) = self.cx.ledger.header(plan)
                {
                    self.plans.announce(plan, &header.name);
                }
            }
            for change in changes {
                // What holds data back must reach the keepers before a later release is acted on.
                self.cx.pace.push_wanted |= matches!(
                    change.key,
                    ShardKey::PinPage(..) | ShardKey::Header(_) | ShardKey::StandingOrders(_)
                );
                self.react(&change);
                self.deliver();
                self.cx.sync.note(change);
                self.plans.doze_to_fit(&self.cx);
            }
        }
        if std::mem::take(&mut self.cx.pace.push_wanted) {
            self.transport_mut().push();
        }
    }

    /// Passes on every signal, also those that this raises.
    #[inline]
    pub(super) fn deliver(&mut self) {
        // Mostly there is none, and to enter the loop for nothing costs 1% of a simulation.
        if !self.cx.signals.is_empty() || self.storage.shelf().has_name_changes() {
            self.deliver_all();
        }
    }

    #[inline(never)]
    fn deliver_all(&mut self) {
        loop {
            // Whoever gets a signal may take the counts of the tasks' inputs for true.
            if self.storage.shelf().has_name_changes() {
                self.plans_mut().count_names();
            }
            let Some(signal) = self.cx.signals.pop_front() else { break };
            self.route(signal);
        }
        self.cx.signals.shrink_to(KEPT_SIGNALS);
    }

    /// Nothing that is called from here deletes or stows a pack, so a [`Place`] lasts until it is used.
    fn route(&mut self, signal: Signal) {
        match signal {
            Signal::PackShelved(pack) => {
                self.names_mut().enter_births(pack);
                self.names_mut().review_roll(pack);
            }
            Signal::PackFetched(from, pack) => self.transport_mut().note_sender(from, pack),
            Signal::PackClosed(manifest) => {
                self.names_mut().enter_births(manifest.id);
                self.names_mut().review_own(&manifest);
                self.transport_mut().note_new_pack(manifest.id);
            }
            Signal::PackChanged(pack) => self.transport_mut().reconsider(pack),
            Signal::PackLeft(manifest) => {
                self.names_mut().enter_departed(&manifest);
                self.names_mut().seek_if_last(&manifest);
            }
            Signal::ItemArrived(name, place) => {
                self.names_mut().note_arrival(name, place);
                self.names_mut().note_found(place);
                self.names_mut().review_booked_rivals(place);
                self.acceptance_mut().file_result(name, place);
                self.work_mut().note_arrival(place);
            }
            Signal::TurnedAway(name, pack) => self.names_mut().note_turned_away(name, pack),
            Signal::Displaced(manifest) => self.names_mut().note_displaced(&manifest),
            Signal::PlanAdopted(plan) => {
                self.quicken_for(plan);
                self.neighbours.is_home |= self.plans[&plan].home == self.cx.me;
                self.names_mut().review_outputs(plan);
                self.names_mut().review_booked_outputs(plan);
                self.acceptance_mut().wake_watchers_of_twins(plan);
                self.storage_mut().await_results_of(plan);
            }
            Signal::OutputFound(name) => {
                self.names_mut().review_raw_copies(name);
                self.acceptance_mut().file_copies(name);
            }
            Signal::TasksChanged(plan, tasks) => self.tasks_changed(plan, tasks),
            Signal::DutiesStale(plan, tasks) => self.work_mut().review_duties(plan, tasks),
            Signal::InputsLost(plan, tasks) => self.names_mut().forget_missing(plan, tasks),
            Signal::HomesJoined(plan, homes) => self.storage_mut().reroute(plan, &homes),
            Signal::DidWithoutInput => self.names_mut().recheck_late_names(),
            Signal::Unskipped(plan, tasks) => self.names_mut().note_unskipped(plan, tasks),
            Signal::EarlyResult(plan, pack) => self.plans_mut().note_early_result(plan, pack),
            Signal::NameJudged(name) => self.plans_mut().resume_readers(&name),
            Signal::Wanted(name, life) => self.names_mut().request(name, life),
            Signal::DatasetLacking => self.names_mut().review_wants(),
            Signal::HeldBack(task, input) => {
                self.acceptance_mut().watch_name(&input);
                self.names_mut().forget_missing(task.plan, task.alone());
            }
            Signal::Earmarked(peer) => self.transport_mut().consider_earmarked(peer),
            Signal::SlotsChanged => self.transport_mut().publish_profile(true),
            Signal::ConnectionChanged => self.set_tempo(),
        }
    }

    fn react(&mut self, Change { key, range, .. }: &Change) {
        match *key {
            ShardKey::Header(plan) => {
                self.acceptance_mut().join_panel(plan);
                self.plans_mut().header_changed(plan);
            }
            ShardKey::Part(definition, _) => self.plans_mut().open_plan(definition.plan),
            ShardKey::Gist(plan) => self.plans_mut().gist_heard(plan),
            ShardKey::Takeovers(plan) => self.plans_mut().follow_leader(plan),
            ShardKey::StandingOrders(standing) => {
                self.plans_mut().follow_orders(standing, 0..=u32::MAX)
            }
            ShardKey::Tasks(batch) => {
                self.tasks_changed(batch.plan, range.clone());
            }
            ShardKey::Packs(series) => self.storage_mut().packs_changed(series, range.clone()),
            ShardKey::Terms(panel) => self.acceptance_mut().terms_changed(panel),
            ShardKey::Answer(panel, by) => self.acceptance_mut().answer_heard(panel, by),
            ShardKey::Ranked(node, priority) => self.names_mut().ranked_changed(node, priority),
            ShardKey::Wants(node) => self.names_mut().wants_changed(node),
            ShardKey::PinPage(node, page) => {
                if node == self.cx.me {
                    self.names_mut().pins_changed(page);
                }
                self.names_mut().unmet_changed(node, page);
            }
            ShardKey::Unmet(node, page) => self.names_mut().unmet_changed(node, page),
            ShardKey::Estimates => {
                self.cx.pace.estimates_wait = true;
                self.follow_estimates_in_time();
            }
            ShardKey::Deeds(plan) => self.plans_mut().deeds_changed(plan),
            ShardKey::Late(_) | ShardKey::Throttles(_) => {}
            ShardKey::Twins(batch, other) => self.acceptance_mut().twins_changed(batch, other),
            ShardKey::Posts(batch) => {
                self.acceptance_mut().review_posts(batch.plan, batch.tasks());
                self.work_mut().redoubt(batch.plan, batch.tasks());
            }
            ShardKey::Retired => self.retired_changed(),
            ShardKey::Destroyed => self.acceptance_mut().review_all_panels(),
            ShardKey::Handover => {
                self.acceptance_mut().review_all_panels();
                self.plans_mut().handover_changed();
            }
            ShardKey::Release(id) => self.storage_mut().release_heard(id),
            ShardKey::HoldsAnnounced(by) | ShardKey::HoldsTold(by) => {
                self.storage_mut().announced_holds_changed(by)
            }
            ShardKey::LostPages(asker) | ShardKey::FoundPages(asker) => {
                self.names_mut().pages_changed(asker)
            }
            ShardKey::Seal(prefix) => {
                self.names_mut().seal_heard(prefix);
                self.plans_mut().apply_new_seal(prefix);
            }
            ShardKey::Forecast(edition, _) => self.transport_mut().forecast_changed(edition),
            ShardKey::File(file, _) => self.file_changed(file),
            ShardKey::Omitted(_) => self.names_mut().omitted_heard(*key),
            ShardKey::Forgotten(series) => self.names_mut().forgotten_changed(series),
            ShardKey::Sought(pack, by) => self.names_mut().sought_changed(pack, by),
            ShardKey::Stems(maker) => self.names_mut().stems_changed(maker),
            ShardKey::Roll(pack, audience) => self.names_mut().roll_heard(pack, audience),
            ShardKey::Troubles(node) if node == self.cx.me => self.work_mut().publish_troubles(),
            ShardKey::Checks(node) => self.work_mut().card_changed(node),
            ShardKey::Trust(node) => self.work_mut().trust_changed(node),
            ShardKey::OldChecks(_) | ShardKey::OldTrust(_) => {}
            ShardKey::Profile(node) => {
                self.storage_mut().profile_changed(node);
                self.work_mut().profile_changed(node);
            }
            ShardKey::Troubles(_) | ShardKey::Saved(_) => {}
        }
    }

    fn tasks_changed(&mut self, plan: PlanId, tasks: Range<u32>) {
        self.plans_mut().review_rivalry(plan, tasks.clone());
        self.acceptance_mut().count_votes(plan, tasks.clone());
        self.plans_mut().void_skipped(plan, tasks.clone(), None);
        self.acceptance_mut().review_results(plan, tasks.clone());
        self.acceptance_mut().review_posts(plan, tasks.clone());
        self.plans_mut().note_orders(plan, tasks.clone());
        self.plans_mut().pass_on_orders(plan, tasks.clone());
        self.names_mut().ask_for_new_results(plan, tasks.clone());
        self.plans_mut().review_bids(plan, tasks.clone());
        self.plans_mut().note_stranded(plan, tasks.clone());
        self.work_mut().weigh_failures(plan, tasks.clone());
        self.work_mut().redoubt(plan, tasks.clone());
        self.work_mut().review_duties(plan, tasks);
    }
}
