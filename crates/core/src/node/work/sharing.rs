//! Handing run tokens to neighbours. The inputs go first, so a token never waits for its data on
//! the far side of a link that has just ended.

mod bulk;
mod chains;
mod freight;
mod haste;
mod relaying;
mod returns;
mod sifting;
mod wide;

use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;

pub use self::haste::Haste;
use self::returns::Sold;
pub use self::wide::WidePacks;
use super::WorkMut;
use crate::ids::{NodeId, PackId, TaskId};
use crate::node::demand::{Duty, State};
use crate::node::signals::Signal;
use crate::policy::{Lane, Load, Urgency};
use crate::time::Millis;

/// About the most inputs that one round looks up for the tasks that it earmarks.
const ROUND_INPUTS: u32 = 65_536;

/// A chain moves once the peer has the inputs of this many steps, lest it stop there after one.
const LEAST_STEPS: usize = 8;

type Packs = SmallVec<[PackId; 4]>;

/// Tasks that can go only in this order, each with the packs that must cross first.
type Chain = SmallVec<[(TaskId, Packs); 1]>;

/// Work that a peer will get as soon as it has the inputs.
#[derive(Debug, Default)]
pub struct Earmarks {
    /// Each group of tasks with the packs that it waits for.
    groups: Vec<(Packs, Vec<TaskId>)>,
    /// Those of them that go only where the task before them has gone.
    steps: BTreeSet<TaskId>,
    /// With the urgency of the first task that waits for each, and how many do.
    packs: BTreeMap<PackId, (Urgency, u32)>,
    /// In order, what the peer may not have heard of yet.
    handed: Vec<Handoff>,
    /// All the work that was handed over in this session.
    total: Millis,
    sold: Sold,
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

    /// At least so many tasks are for the peer, and not yet in its load.
    fn on_their_way(&self) -> usize {
        self.handed.len() + self.groups.iter().map(|(_, tasks)| tasks.len()).sum::<usize>()
    }

    fn add(&mut self, mut chain: Chain, urgency: Urgency) {
        if let Some(((_, first), rest @ [_, ..])) = chain.split_first_mut() {
            self.steps.extend(rest.iter().map(|&(task, _)| task));
            first.extend(rest.iter().take(LEAST_STEPS - 1).flat_map(|(_, packs)| packs).copied());
            first.sort_unstable();
            first.dedup();
        }
        // Later steps wait for a step's packs too, so those of the first cross first.
        let waiting = (1..=chain.len() as u32).rev();
        for ((task, packs), waiting) in chain.into_iter().zip(waiting) {
            for &pack in &packs {
                let (_, tasks) = self.packs.entry(pack).or_insert((urgency, 0));
                *tasks = tasks.saturating_add(waiting);
            }
            match self.groups.last_mut() {
                Some((last, tasks)) if *last == packs => tasks.push(task),
                _ => self.groups.push((packs, vec![task])),
            }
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
        let Some(peer) = self.neighbours.peers.get(&to) else { return };
        let mut earmarks = self.work.earmarks.remove(&to).unwrap_or_default();
        let load = earmarks.corrected(peer.load.clone().unwrap_or_default(), taken);
        (earmarks.groups, earmarks.steps, earmarks.packs) = Default::default();

        if load.slots > 0 {
            let fits =
                |bytes, offered_by| offered_by == Some(to) || bytes <= load.result_room_bytes;
            let misfits = self.misfits_for(to);
            self.earmark(&mut earmarks, to, misfits.into_iter(), Millis::MAX);
            let blocked = self.requests.blocked_tasks(self.plans, self.agenda, fits).into_iter();
            self.earmark(&mut earmarks, to, self.sifted(blocked, State::Short, to), Millis::MAX);
        }
        self.earmark_left_behind(&mut earmarks, to);
        if (load.slots > 0 || self.is_dealer(to)) && self.agenda.has_ready() {
            self.sort_groups();
            let lading = self.lading(to);
            let grants = self.cx.policy.borrow_mut().share(
                &self.summary().view(),
                to,
                &load,
                &lading.freight(),
            );
            let (sold, must_sell) = (std::mem::take(&mut earmarks.sold), self.must_sell(&load));
            let is_for_sale = |&task: &TaskId| must_sell || !sold.has(task, self.cx.now);
            for (lane, work) in grants {
                let is_head = |&task: &TaskId| self.agenda.chains.is_head(task);
                // A chain that is split waits for a result to come back, so plain tasks go first.
                let tasks =
                    || self.sifted(lading.tasks(lane).filter(is_for_sale), State::Ready, to);
                let tasks = tasks().filter(|it| !is_head(it)).chain(tasks().filter(is_head));
                self.earmark(&mut earmarks, to, tasks, work);
            }
            earmarks.sold = sold;
        }
        self.leave_for(to, &earmarks);
        self.work.earmarks.insert(to, earmarks);
        self.cx.signal(Signal::Earmarked(to));
    }

    /// Earmarks a misfit for the first peer that may have it and could begin it at once.
    pub(super) fn earmark_for_idle_peer(&mut self, task: TaskId) -> Option<NodeId> {
        self.agenda.get(task).filter(|duty| duty.state == State::Misfit)?;
        let has_free_slot = |(node, earmarks): &(&NodeId, &Earmarks)| {
            let load = self.neighbours.peers.get(node).and_then(|peer| peer.load.as_ref());
            load.is_some_and(|load| {
                load.running as usize + earmarks.on_their_way() < load.slots as usize
                    && load.lanes.iter().all(|lane| lane.ready == 0)
            })
        };
        let idle = self.work.earmarks.iter().filter(has_free_slot);
        let to = idle
            .map(|(&node, _)| node)
            .find(|&to| self.may_hand(task, State::Misfit, to, &mut 0))?;
        let mut earmarks = self.work.earmarks.remove(&to)?;
        self.earmark(&mut earmarks, to, [task].into_iter(), Millis::MAX);
        self.work.earmarks.insert(to, earmarks);
        self.cx.signal(Signal::Earmarked(to));
        Some(to)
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
            let Some(duty) = self.agenda.get(task) else { continue };
            let Some(left) = work.checked_sub(duty.work).filter(|_| inputs < ROUND_INPUTS) else {
                return;
            };
            if self.may_go(task, duty.state, to, &mut probes)
                && let Some(packs) = self.input_packs(task, &mut inputs)
            {
                // Half a chain is rounded up.
                let behind = self.work_behind(task, duty.lane(), &mut inputs);
                if left < behind / 2 {
                    return;
                }
                let mut chain = self.reach(self.agenda.chains.after(task), to, &mut inputs);
                chain.insert(0, (task, packs));
                earmarks.add(chain, duty.urgency);
                work = left.saturating_sub(behind);
            }
        }
    }

    /// The packs with those of the task's inputs that are here, if all of them are closed.
    fn input_packs(&self, task: TaskId, looked_up: &mut u32) -> Option<Packs> {
        let inputs = self.plans[&task.plan].plan.block(task.index).input_count;
        *looked_up += inputs;
        self.work.wide_packs.get_or((task, inputs), self.cx.now, || self.look_up_packs(task))
    }

    fn look_up_packs(&self, task: TaskId) -> Option<Packs> {
        let mut packs = Packs::new();
        for (name, _) in self.plans[&task.plan].real_inputs(task.index) {
            let Ok(place) = self.lookup().input_copy(task.plan, &name) else { continue };
            let stored = self.storage.shelf().pack_at(place);
            packs.push((!stored.open).then_some(stored.manifest.id)?);
        }
        packs.sort_unstable();
        packs.dedup();
        Some(packs)
    }

    fn peer_has(&self, to: NodeId, pack: PackId) -> bool {
        self.neighbours.peers.get(&to).is_some_and(|peer| peer.send_queue.known_to_have(pack))
            || self.cx.ledger.pack(pack).is_some_and(|cell| cell.kept_by(to))
    }

    fn may_go(&self, task: TaskId, state: State, to: NodeId, probes: &mut u32) -> bool {
        if !self.is_dealer(to) {
            return self.may_hand(task, state, to, probes);
        }
        let block = self.plans[&task.plan].plan.block(task.index);
        self.cx.ledger.task(task).is_some_and(|cell| self.suits_a_relay(block, cell))
    }

    /// Takes the tasks that can go now out of their groups.
    fn take_due(&self, groups: &mut Vec<(Packs, Vec<TaskId>)>, to: NodeId) -> Vec<(TaskId, Duty)> {
        let agenda = &self.agenda;
        let (mut duties, mut going) = (Vec::new(), BTreeSet::new());
        for (packs, tasks) in groups.iter_mut() {
            if !packs.iter().all(|&pack| self.peer_has(to, pack)) {
                continue;
            }
            for task in std::mem::take(tasks) {
                let Some(duty) = agenda.get(task) else { continue };
                let is_there = |before| {
                    going.contains(&before)
                        || self.cx.ledger.task(before).is_some_and(|it| it.holder() == Some(to))
                };
                let step = agenda.chains.step(task);
                let is_ordered = self.work.earmarks[&to].steps.contains(&task);
                let may_go = match duty.state {
                    State::Ready | State::Misfit | State::Short => true,
                    State::Waiting => step.is_some(),
                    State::PutOff | State::Running => false,
                };
                if is_ordered && step.is_some_and(|step| !is_there(step.before)) {
                    tasks.push(task);
                } else if may_go && going.insert(task) {
                    duties.push((task, duty));
                }
            }
        }
        groups.retain(|(_, tasks)| !tasks.is_empty());
        duties
    }

    /// Hands over the earmarked tasks whose inputs the peer now has. Gives their work, if there are any.
    pub fn hand_over_earmarked(&mut self, to: NodeId) -> Option<Millis> {
        let mut groups = std::mem::take(&mut self.work.earmarks.get_mut(&to)?.groups);
        let mut duties = self.take_due(&mut groups, to);
        let earmarks = self.work.earmarks.get_mut(&to)?;
        earmarks.groups = groups;
        if duties.is_empty() {
            return None;
        }
        let work = earmarks.record(duties.iter().map(|&(_, duty)| duty));
        for (task, duty) in duties.clone() {
            duties.extend(self.companions(task, duty).into_iter().map(|other| (other, duty)));
        }
        duties.sort_unstable_by_key(|&(task, _)| task);
        duties.dedup_by_key(|&mut (task, _)| task);
        let due = duties.iter().map(|(_, duty)| duty.urgency.due).min()?;
        let until = self.cx.now.saturating_add(self.time_to_run(to, work, due));
        for span in duties.chunk_by(|(task, _), (next, _)| next.follows(*task)) {
            let (first, duty) = span[0];
            let tasks = first.index..first.index + span.len() as u32;
            let sold = &mut self.work.earmarks.get_mut(&to)?.sold;
            sold.note(TaskId::range(first.plan, tasks.clone()), self.cx.now, until);
            self.agenda.note_handoff(duty.lane(), self.cx.mission_time());
            self.cx.hand_off(first.plan, tasks, to);
        }
        Some(work)
    }
}
