//! Work that is soon due does not wait for a peer's status, nor start on a slow node while a much
//! faster one is about to get it.

use std::collections::BTreeMap;

use super::Earmarks;
use crate::ids::{NodeId, TaskId};
use crate::node::demand::{Duty, State};
use crate::node::work::WorkMut;
use crate::time::Millis;

/// A wait for the next status matters if it can take one part in this many of the time that is left.
const STATUS_PARTS: u64 = 8;
/// The same for a run on this node.
const RUN_PARTS: u64 = 32;
const MUCH_FASTER: f64 = 2.0;
/// A task is left for a faster peer for one part in this many of its run here.
const PATIENCE_PARTS: u64 = 4;

#[derive(Debug, Default)]
pub struct Haste {
    /// Work has become ready that is to be offered at once.
    is_pressed: bool,
    /// The tasks that have been left for a faster peer, and until when on the local clock.
    left: BTreeMap<TaskId, Millis>,
}

impl WorkMut<'_> {
    fn is_much_faster(&self, peer: NodeId) -> bool {
        let peer = self.cx.fleet.node(peer);
        peer.slots > 0 && peer.speed >= MUCH_FASTER * self.cx.spec().speed
    }

    fn time_left(&self, duty: Duty) -> Option<Millis> {
        duty.urgency.due.checked_sub(self.cx.mission_time())
    }

    /// How long the task would run here, if that matters to its deadline.
    fn slow_run(&self, duty: Duty) -> Option<Millis> {
        let runtime = (duty.work as f64 / f64::from(duty.width) / self.cx.spec().speed) as Millis;
        (self.time_left(duty)? / RUN_PARTS < runtime).then_some(runtime)
    }

    /// Call before a task gets this duty.
    pub(in crate::node::work) fn note_pressure(&mut self, task: TaskId, duty: Duty) {
        let Some(left) = self.time_left(duty).filter(|_| duty.state == State::Ready) else {
            return;
        };
        let has_faster = || self.neighbours.peers.keys().any(|&peer| self.is_much_faster(peer));
        let is_slow = self.slow_run(duty).is_some() && has_faster();
        if !is_slow && left / STATUS_PARTS >= self.cx.pace.status_period() {
            return;
        }
        self.work.haste.is_pressed |= match self.agenda.get(task) {
            Some(before) => matches!(before.state, State::Waiting | State::Short),
            // Among equals, what was handed over might be handed straight back.
            None => is_slow,
        };
    }

    /// The peers to offer work to now, by the loads that they last told. The fastest comes first.
    pub fn peers_to_press(&mut self) -> Vec<NodeId> {
        let (agenda, haste) = (&self.agenda, &mut self.work.haste);
        haste.left.retain(|&task, _| agenda.get(task).is_some_and(|it| it.state == State::Ready));
        haste.left.values().for_each(|&until| self.cx.wake_at(until));
        if !haste.is_pressed || !self.cx.is_due(self.cx.pace.offers.ready_at(false)) {
            return Vec::new();
        }
        haste.is_pressed = false;
        self.cx.pace.offers.spend(self.cx.now);
        let peers = self.neighbours.peers.iter().filter(|(_, it)| it.level && it.load.is_some());
        let mut peers = Vec::from_iter(peers.map(|(&peer, _)| peer));
        let speed = |&node: &NodeId| self.cx.fleet.node(node).speed;
        peers.sort_by(|a, b| speed(b).total_cmp(&speed(a)));
        peers
    }

    /// Keeps slow runs from starting here while their inputs cross to the peer.
    pub(super) fn leave_for(&mut self, peer: NodeId, earmarks: &Earmarks) {
        if !self.is_much_faster(peer) {
            return;
        }
        for &task in earmarks.groups.iter().flat_map(|(_, tasks)| tasks) {
            if let Some(runtime) = self.agenda.get(task).and_then(|it| self.slow_run(it)) {
                let until = self.cx.now + runtime / PATIENCE_PARTS;
                self.cx.wake_at(*self.work.haste.left.entry(task).or_insert(until));
            }
        }
    }

    pub(in crate::node::work) fn is_left_for_a_peer(&self, task: TaskId) -> bool {
        self.work.haste.left.get(&task).is_some_and(|&until| self.cx.now < until)
    }
}
