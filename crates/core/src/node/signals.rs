//! What one component tells the others.
//!
//! A component never calls one that could call it back. It raises a [`Signal`] and finishes what it
//! was doing, and [`Node::deliver`] then passes the signals on in the order in which they were raised.

use std::ops::Range;

use super::Node;
use super::addressees::Nodes;
use super::shelf::Place;
use super::wants::TooLarge;
use crate::ids::{NameKey, NodeId, PackId, PlanId, TaskId};
use crate::pack::SharedManifest;
use crate::time::Millis;

/// Room for more signals than this is given back once they have been delivered.
const KEPT_SIGNALS: usize = 1024;

#[derive(Debug)]
pub enum Signal {
    // From storage.
    /// A whole pack has come, from a peer or from the disk.
    PackShelved(PackId),
    /// The pack came from that peer.
    PackFetched(NodeId, PackId),
    /// A pack that this node made takes no more items.
    PackSealed(SharedManifest),
    /// Some peer may now need the pack.
    PackChanged(PackId),
    PackLeft(SharedManifest),
    ItemArrived(NameKey, Place),
    /// There was no room for a name that this node wants.
    TurnedAway(NameKey, TooLarge),

    // From the plans.
    PlanAdopted(PlanId),
    /// A name that a plan has just been found to make has copies here.
    OutputFound(NameKey),
    /// Everything about these tasks is to be looked at again, as when their cells change.
    TasksChanged(PlanId, Range<u32>),
    /// The inputs or the urgency of these tasks have changed.
    DutiesStale(PlanId, Range<u32>),
    /// An input of these tasks has gone, or will never exist.
    InputsLost(PlanId, Range<u32>),
    HomesJoined(PlanId, Nodes),
    /// A task was skipped, or ran, without an input that may yet turn out to exist.
    DidWithoutInput,
    /// The task that makes this name was skipped on one side of a cut, and accepted on the other.
    AcceptedThoughSkipped(String),

    // From acceptance.
    /// The pack holds a result of a plan that is not here yet.
    EarlyResult(PlanId, PackId),
    /// More is known of which copy the name stands for.
    NameJudged(Box<str>),
    /// The name is to be asked for, for this long.
    Wanted(NameKey, Millis),

    // From work.
    /// A dataset that this node may need is not here. The plans raise this too.
    DatasetLacking,
    /// The task may not read any copy of this input that is here.
    HeldBack(TaskId, String),
    /// Work has been promised to that peer.
    Promised(NodeId),
    SlotsChanged,

    // From transport.
    /// The node has become well connected, or is no longer.
    ConnectionChanged,
}

impl Node {
    /// Passes on every signal, also those that this raises.
    pub(super) fn deliver(&mut self) {
        loop {
            // Whoever gets a signal may take the counts of the tasks' inputs for true.
            if self.shelf.has_name_changes() {
                self.count_names();
            }
            let Some(signal) = self.signals.pop_front() else { break };
            self.route(signal);
        }
        self.signals.shrink_to(KEPT_SIGNALS);
    }

    /// Nothing that is called from here deletes or stows a pack, so a [`Place`] lasts until it is used.
    fn route(&mut self, signal: Signal) {
        match signal {
            Signal::PackShelved(pack) => self.review_roll(pack),
            Signal::PackFetched(from, pack) => self.note_sender(from, pack),
            Signal::PackSealed(manifest) => {
                self.review_own(&manifest);
                self.note_new_pack(manifest.id);
            }
            Signal::PackChanged(pack) => self.reconsider(pack),
            Signal::PackLeft(manifest) => self.note_departure(&manifest),
            Signal::ItemArrived(name, place) => {
                self.note_arrival(name, place);
                self.recall_acceptance(place);
                self.file_result(name, place);
            }
            Signal::TurnedAway(name, pack) => self.note_turned_away(name, pack),
            Signal::PlanAdopted(plan) => {
                self.quicken_for(plan);
                self.await_results_of(plan);
            }
            Signal::OutputFound(name) => {
                self.review_raw_copies(name);
                self.file_copies(name);
            }
            Signal::TasksChanged(plan, tasks) => self.tasks_changed(plan, tasks),
            Signal::DutiesStale(plan, tasks) => self.review_duties(plan, tasks),
            Signal::InputsLost(plan, tasks) => self.forget_missing(plan, tasks),
            Signal::HomesJoined(plan, homes) => self.reroute(plan, &homes),
            Signal::DidWithoutInput => self.recheck_late_names(),
            Signal::AcceptedThoughSkipped(name) => self.note_accepted(name),
            Signal::EarlyResult(plan, pack) => self.note_early_result(plan, pack),
            Signal::NameJudged(name) => self.resume_readers(&name),
            Signal::Wanted(name, life) => self.request(name, life),
            Signal::DatasetLacking => self.review_wants(),
            Signal::HeldBack(task, input) => {
                self.watch_name(&input);
                self.forget_missing(task.plan, task.alone());
            }
            Signal::Promised(peer) => self.consider_promised(peer),
            Signal::SlotsChanged => self.publish_profile(true),
            Signal::ConnectionChanged => self.set_tempo(),
        }
    }
}
