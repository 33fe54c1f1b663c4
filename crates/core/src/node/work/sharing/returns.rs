//! Work that has come back from a peer is not sold to it again at once.
//!
//! Two nodes can judge one trade differently, as by different fleet files or wall clocks, and each then
//! finds that the other should have the work. So a task is sold to a peer at most once in the time in
//! which that peer would have run it. That rests on nothing that the two must agree on, and holds for a
//! ring of any length, since each round of a ring crosses the same link.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::ids::{NodeId, TaskId};
use crate::node::work::WorkMut;
use crate::policy::Load;
use crate::time::Millis;

/// The tasks that were handed to one peer in this session.
#[derive(Debug, Default)]
pub struct Sold {
    /// By its first task, each span's end, and when on the local clock it may be sold again.
    spans: BTreeMap<TaskId, (TaskId, Millis)>,
    /// How many were left when those were last dropped that may.
    kept: usize,
}

impl Sold {
    pub fn note(&mut self, tasks: Range<TaskId>, now: Millis, until: Millis) {
        self.spans.extract_if(tasks.clone(), |_, _| true).for_each(drop);
        self.spans.insert(tasks.start, (tasks.end, until));
        if self.spans.len() > 2 * self.kept {
            self.spans.retain(|_, &mut (_, until)| now < until);
            self.kept = self.spans.len();
        }
    }

    pub fn has(&self, task: TaskId, now: Millis) -> bool {
        let span = self.spans.range(..=task).next_back();
        span.is_some_and(|(_, &(end, until))| task < end && now < until)
    }
}

impl WorkMut<'_> {
    /// How long the peer needs for this `work`, and for what it has that is due no later.
    pub(super) fn time_to_run(&self, peer: NodeId, work: Millis, due: Millis) -> Millis {
        let load = self.neighbours.peers.get(&peer).and_then(|peer| peer.load.as_ref());
        let lanes = load.iter().flat_map(|load| &load.lanes);
        let ahead: Millis = lanes.filter(|it| it.id.urgency.due <= due).map(|it| it.ready).sum();
        let slots = load.map_or(1, |load| load.slots.max(1));
        ((ahead + work) as f64 / f64::from(slots) / self.cx.fleet.node(peer).speed) as Millis
    }

    /// Whether the work can only be run elsewhere. The peer that can run it still sells it back only once.
    pub(super) fn must_sell(&self, peer: &Load) -> bool {
        peer.slots > 0 && (self.slots.slot_count(self.cx) == 0 || self.summary().is_stalled())
    }
}
