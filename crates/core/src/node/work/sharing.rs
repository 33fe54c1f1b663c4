//! Handing run tokens to neighbours. The inputs go first, so a token never waits for its data on
//! the far side of a link that has just ended.

mod bulk;
mod freight;

use std::collections::BTreeMap;

use smallvec::SmallVec;

use super::agenda::{Duty, State};
use crate::ids::{NodeId, PackId, TaskId};
use crate::node::access::WorkMut;
use crate::node::signals::Signal;
use crate::policy::{Lane, Load, Urgency};
use crate::time::Millis;

/// The most tasks that one round earmarks for one peer.
const ROUND_TASKS: usize = 4096;

/// About the most inputs that it looks up for them.
const ROUND_INPUTS: u32 = 16 * ROUND_TASKS as u32;

type Packs = SmallVec<[PackId; 4]>;

/// Work that a peer will get as soon as it has the inputs.
#[derive(Debug, Default)]
pub struct Earmarks {
    /// Each group of tasks with the packs that it waits for.
    groups: Vec<(Packs, Vec<TaskId>)>,
    /// With the urgency of the first task that waits for each, and how many do.
    packs: BTreeMap<PackId, (Urgency, u32)>,
    /// In order, what the peer may not have heard of yet.
    handed: Vec<Handoff>,
    /// All the work that was handed over in this session.
    total: Millis,
}

#[derive(Debug)]
struct Handoff {
    lane: Lane,
    /// The session's total after it. The peer's status echoes the total that it has heard of.
    total: Millis,
}

impl Earmarks {
    pub fn packs(&self) -> impl Iterator<Item = PackId> {
        self.packs.keys().copied()
    }

    pub fn waiting_for(&self, pack: PackId) -> Option<(Urgency, u32)> {
        self.packs.get(&pack).copied()
    }

    fn add(&mut self, task: TaskId, packs: Packs, urgency: Urgency) {
        packs.iter().for_each(|&pack| self.packs.entry(pack).or_insert((urgency, 0)).1 += 1);
        match self.groups.last_mut() {
            Some((last, tasks)) if *last == packs => tasks.push(task),
            _ => self.groups.push((packs, vec![task])),
        }
    }

    /// Notes duties that are handed over together, and gives their work.
    fn record(&mut self, duties: impl Iterator<Item = Duty>) -> Millis {
        let before = self.total;
        for duty @ Duty { urgency, work, width, .. } in duties {
            self.total += work;
            let total = self.total;
            match self.handed.last_mut() {
                Some(last) if last.total > before && last.lane.id == duty.lane() => {
                    last.lane.ready += work;
                    last.total = total;
                }
                _ => {
                    let lane = Lane::of_ready(urgency, work / u64::from(width), work);
                    let lane = Lane { id: duty.lane(), ..lane };
                    self.handed.push(Handoff { lane, total });
                }
            }
        }
        self.total - before
    }

    /// The peer's load, with the handoffs that it had not yet heard of when it spoke.
    fn corrected(&mut self, mut load: Load, taken: Millis) -> Load {
        self.handed.retain(|handoff| handoff.total > taken);
        load.lanes.extend(self.handed.iter().map(|handoff| handoff.lane));
        load.lanes.sort_by_key(|lane| lane.id);
        load
    }
}

impl WorkMut<'_> {
    /// Decides afresh what to give a peer that has just said how busy it is.
    pub fn share(&mut self, to: NodeId, taken: Millis) {
        let Some(peer) = self.transport.peers().get(&to) else { return };
        let mut earmarks = self.work.earmarks.remove(&to).unwrap_or_default();
        let load = earmarks.corrected(peer.load.clone().unwrap_or_default(), taken);
        (earmarks.groups, earmarks.packs) = Default::default();

        if load.slots > 0 {
            let fits =
                |bytes, offered_by| offered_by == Some(to) || bytes <= load.result_room_bytes;
            let stuck = self
                .work
                .agenda
                .misfits
                .iter()
                .copied()
                .chain(self.names.blocked_tasks(self.plans, self.work, fits));
            self.earmark(&mut earmarks, to, stuck.take(ROUND_TASKS), Millis::MAX);
        }
        if load.slots > 0 && self.work.agenda.has_ready() {
            self.sort_groups();
            let lading = self.lading(to);
            let grants = self.cx.policy.borrow_mut().share(
                &self.summary().view(),
                to,
                &load,
                &lading.freight(),
            );
            for (lane, work) in grants {
                self.earmark(&mut earmarks, to, lading.tasks(lane).take(ROUND_TASKS), work);
            }
        }
        self.work.earmarks.insert(to, earmarks);
        self.cx.signal(Signal::Earmarked(to));
    }

    /// Earmarks last for one session.
    pub fn forget_earmarks(&mut self, to: NodeId) {
        self.work.earmarks.remove(&to);
    }

    /// Earmarks as many of the tasks as the peer can run, up to `work`.
    fn earmark(
        &self,
        earmarks: &mut Earmarks,
        to: NodeId,
        tasks: impl Iterator<Item = TaskId>,
        mut work: Millis,
    ) {
        let mut probes = 0;
        let mut inputs = 0;
        for task in tasks {
            let Some(duty) = self.work.agenda.get(task) else { continue };
            let Some(left) = work.checked_sub(duty.work).filter(|_| inputs < ROUND_INPUTS) else {
                return;
            };
            if self.may_hand(task, duty.state, to, &mut probes)
                && let Some(packs) = self.input_packs(task, &mut inputs)
            {
                earmarks.add(task, packs, duty.urgency);
                work = left;
            }
        }
    }

    /// The packs with those of the task's inputs that are here, if all of them are closed.
    fn input_packs(&self, task: TaskId, looked_up: &mut u32) -> Option<Packs> {
        let mut packs = Packs::new();
        *looked_up += self.plans[&task.plan].plan.block(task.index).input_count;
        for (name, _) in self.plans[&task.plan].real_inputs(task.index) {
            let Ok(place) = self.lookup().input_copy(task.plan, &name) else { continue };
            let stored = self.storage.shelf().pack_at(place);
            packs.push((!stored.open).then_some(stored.manifest.id)?);
        }
        packs.sort_unstable();
        packs.dedup();
        Some(packs)
    }

    /// Hands over the earmarked tasks whose inputs the peer now has. Gives their work, if there are any.
    pub fn hand_over_earmarked(&mut self, to: NodeId) -> Option<Millis> {
        let earmarks = self.work.earmarks.get_mut(&to).filter(|it| !it.groups.is_empty())?;
        let peer = self.transport.peers().get(&to)?;
        let has = |&pack: &PackId| {
            peer.courier.known_to_have(pack)
                || self.cx.ledger.pack(pack).is_some_and(|cell| cell.kept_by(to))
        };
        let due = earmarks.groups.extract_if(.., |(packs, _)| packs.iter().all(has));
        let mut duties: Vec<(TaskId, Duty)> = (due.flat_map(|(_, tasks)| tasks))
            .filter_map(|task| Some((task, self.work.agenda.get(task)?)))
            .filter(|(_, duty)| matches!(duty.state, State::Ready | State::Misfit | State::Short))
            .collect();
        if duties.is_empty() {
            return None;
        }
        let work = earmarks.record(duties.iter().map(|&(_, duty)| duty));
        duties.sort_unstable_by_key(|&(task, _)| task);
        for span in duties.chunk_by(|(task, _), (next, _)| next.follows(*task)) {
            let (first, _) = span[0];
            self.cx.hand_off(first.plan, first.index..first.index + span.len() as u32, to);
        }
        Some(work)
    }
}
