//! The tasks that this node should run, queued by urgency.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rangemap::{RangeMap, RangeSet};

use super::arrears::Arrears;
use super::chains::Step;
use super::chains::{Chains, Front};
use super::groups::Groups;
use super::missing::{ShortChange, rank};
use super::task_set::{TaskSet, each, only};
use crate::ids::{NodeId, PlanId, TaskId};
use crate::node::context::BUSY_TASKS;
use crate::node::directory::Directory;
use crate::policy::{Lane, LaneId, Urgency};
use crate::time::Millis;

#[derive(Debug, Default)]
pub struct Agenda {
    /// By range, because a backlog is mostly whole lots that wait for their inputs.
    duties: RangeMap<TaskId, Duty>,
    count: usize,
    lanes: BTreeMap<LaneId, Queue>,
    pub groups: Groups,
    pub chains: Chains,
    pub short: TaskSet,
    /// Since the last step.
    pub short_changes: Vec<ShortChange>,
    pub misfits: TaskSet,
    /// Where the search among those goes on for each peer, and since when it has stood there.
    pub misfits_from: BTreeMap<NodeId, (TaskId, Millis)>,
    pub put_off: TaskSet,
    pub arrears: Arrears,
    pub reviews: Reviews,
    pub ride_ends: RideEnds,
}

/// A task whose token this node holds, and that has yet to be run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Duty {
    pub urgency: Urgency,
    /// At least 1, so that a lane of instant tasks does not look empty.
    pub work: Millis,
    /// How many slots it takes here. Its work is that many times its runtime.
    pub width: u16,
    pub is_tied: bool,
    /// This node is a relay, and sells it as ready work once its inputs are here.
    pub is_relayed: bool,
    /// The run of another duty will make it too.
    pub rides: bool,
    pub state: State,
}

impl Duty {
    fn is_on_sale(&self) -> bool {
        self.is_relayed && self.state == State::Misfit && !self.rides
    }

    /// The state by which it is listed and counted.
    pub fn filed_as(&self) -> State {
        match self.state {
            _ if self.is_on_sale() => State::Ready,
            // It needs no slot of its own, and the steps behind it are as good as queued.
            State::Ready if self.rides => State::Running,
            state => state,
        }
    }

    pub fn lane(&self) -> LaneId {
        let Self { urgency, work, width, is_tied, .. } = *self;
        LaneId { width, is_tied, ..LaneId::new(urgency, work / u64::from(width)) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// Its lead input has not appeared.
    Waiting,
    /// Some inputs must be fetched.
    Short,
    Ready,
    /// Its inputs are here, but another node must run it.
    Misfit,
    /// It is in its retrial, and waits for this node to stay up.
    PutOff,
    Running,
}

#[derive(Debug, Default)]
struct Queue {
    ready: TaskSet,
    ready_work: Millis,
    waiting_work: Millis,
    waiting_tasks: u64,
    fed: Millis,
    fed_since: Millis,
    /// When a relay last handed some of it on, or got some while it had none.
    moved_at: Millis,
}

impl Agenda {
    pub fn get(&self, task: TaskId) -> Option<Duty> {
        self.duties.get(&task).copied()
    }

    pub fn len(&self) -> usize {
        self.count
    }

    pub fn plans(&self) -> impl Iterator<Item = PlanId> {
        let end = TaskId { plan: PlanId([u8::MAX; 8]), index: u32::MAX };
        let first = self.duties.first_range_value().map(|(tasks, _)| tasks.start.plan);
        std::iter::successors(first, move |&plan| {
            let mut later = self.duties.overlapping(TaskId { plan, index: u32::MAX }..end);
            later.next().map(|(tasks, _)| tasks.start.plan)
        })
    }

    pub fn within(&self, plan: PlanId, tasks: Range<u32>) -> impl Iterator<Item = (TaskId, Duty)> {
        self.runs(plan, tasks).flat_map(|(run, duty)| each(&run).map(move |task| (task, duty)))
    }

    pub fn runs(
        &self,
        plan: PlanId,
        tasks: Range<u32>,
    ) -> impl Iterator<Item = (Range<TaskId>, Duty)> {
        let all @ Range { start, end } = TaskId::range(plan, tasks);
        let runs = self.duties.overlapping(all);
        runs.map(move |(run, &duty)| (run.start.max(start)..run.end.min(end), duty))
    }

    /// Takes one of the [`Self::runs`] off.
    pub fn end(&mut self, run: Range<TaskId>, duty: Duty) {
        self.duties.remove(run.clone());
        self.count -= (run.end.index - run.start.index) as usize;
        self.file(run, duty, false);
    }

    /// Only tasks that could start now count as ready.
    pub fn bare_lanes(&self) -> impl Iterator<Item = Lane> {
        let lane = |(&id, queue): (&LaneId, &Queue)| Lane {
            id,
            runtime: (queue.ready_work + queue.waiting_work)
                / (queue.ready.len() as u64 + queue.waiting_tasks)
                / u64::from(id.width),
            ready: queue.ready_work,
            waiting: queue.waiting_work,
            fed: queue.fed,
            fed_since: queue.fed_since,
        };
        self.lanes.iter().map(lane)
    }

    /// Queued steps count as ready too, in a lane that has a task to start.
    pub fn lanes(&self) -> impl Iterator<Item = Lane> {
        self.bare_lanes().map(|lane| {
            let queued = self.queued_work(lane.id);
            Lane { ready: lane.ready + queued, waiting: lane.waiting - queued, ..lane }
        })
    }

    fn queued_work(&self, lane: LaneId) -> Millis {
        match self.chains.queued_work(lane) {
            0 => 0,
            // The chains may not have been told of the latest duties.
            work => (self.lanes.get(&lane).filter(|queue| queue.ready_work > 0))
                .map_or(0, |queue| work.min(queue.waiting_work)),
        }
    }

    /// How many times its own work a ready task of the lane takes along, on average.
    pub fn depth(&self, lane: LaneId) -> f64 {
        match self.queued_work(lane) {
            0 => 1.0,
            work => 1.0 + work as f64 / self.lanes[&lane].ready_work as f64,
        }
    }

    pub fn file_step(&mut self, task: TaskId, step: Option<Step>) {
        let front = |duty: &Duty| match duty.filed_as() {
            State::Ready => Front::Ready(duty.lane()),
            State::Running => Front::Running,
            _ => Front::Blocked,
        };
        self.chains.file(task, step, |it| self.duties.get(&it).map(front));
    }

    pub fn note_handoff(&mut self, lane: LaneId, now: Millis) {
        self.lanes.entry(lane).and_modify(|queue| queue.moved_at = now);
    }

    /// For how long the lane has had ready work, of which no peer has taken any.
    pub fn unsold_for(&self, lane: LaneId, now: Millis) -> Millis {
        let queue = self.lanes.get(&lane).filter(|queue| !queue.ready.is_empty());
        queue.map_or(0, |queue| now.abs_diff(queue.moved_at))
    }

    pub fn has_ready(&self) -> bool {
        self.lanes.values().any(|queue| !queue.ready.is_empty())
    }

    pub fn ready(&self, lane: LaneId) -> Option<&TaskSet> {
        self.lanes.get(&lane).map(|queue| &queue.ready)
    }

    /// `now` is in mission time.
    pub fn set(&mut self, task: TaskId, duty: Option<Duty>, now: Millis) {
        let before = self.get(task);
        if before == duty {
            return;
        }
        let range = only(task);
        match duty {
            Some(duty) => self.duties.insert(range, duty),
            None => self.duties.remove(range),
        }
        self.count = self.count + usize::from(duty.is_some()) - usize::from(before.is_some());
        if let Some(duty) = before {
            self.file(only(task), duty, false);
        }
        if let Some(duty) = duty {
            self.file(only(task), duty, true);
        }
        if let Some(duty) = duty.filter(|it| it.is_on_sale())
            && let Some(queue) = self.lanes.get_mut(&duty.lane()).filter(|it| it.ready.len() == 1)
        {
            queue.moved_at = now;
        }
        if let (Some(Duty { state: State::Waiting, .. }), Some(duty)) = (before, duty)
            && (duty.state != State::Waiting && !duty.rides)
            && let Some(queue) = self.lanes.get_mut(&duty.lane())
        {
            if queue.fed == 0 {
                queue.fed_since = now;
            }
            queue.fed += duty.work;
        }
    }

    /// Enters like duties in their lane and list, or takes them out again if they are no longer `present`.
    fn file(&mut self, run: Range<TaskId>, duty: Duty, present: bool) {
        if duty.rides {
            return;
        }
        let list = |set: &mut TaskSet| set.turn(run.clone(), present);
        let tasks = u64::from(run.end.index - run.start.index);
        let count = |sum: &mut u64, by: u64| {
            *sum = if present { *sum + by * tasks } else { *sum - by * tasks }
        };
        let queue = self.lanes.entry(duty.lane()).or_default();
        match duty.filed_as() {
            State::Waiting | State::Short => {
                count(&mut queue.waiting_work, duty.work);
                count(&mut queue.waiting_tasks, 1);
                if duty.state == State::Short {
                    list(&mut self.short);
                    let rank = rank(run.start.plan, duty.urgency);
                    let change = |task| ShortChange { task, rank, is_short: present };
                    self.short_changes.extend(each(&run).map(change));
                }
            }
            State::Ready => {
                count(&mut queue.ready_work, duty.work);
                list(&mut queue.ready);
                let file = if present { Groups::add } else { Groups::remove };
                file(&mut self.groups, run, duty.lane(), duty.work);
            }
            State::Misfit => list(&mut self.misfits),
            State::PutOff => list(&mut self.put_off),
            State::Running => {}
        }
        if queue.ready_work + queue.waiting_work == 0 {
            self.lanes.remove(&duty.lane());
        }
    }

    /// Whether it has enough work in hand for a pause in its chatter to go unnoticed.
    pub fn is_busy(&self) -> bool {
        self.len() > BUSY_TASKS
    }

    pub fn is_input_of_duty(&self, plans: &Directory, name: &str) -> bool {
        let mut uses = plans.uses_of(name, None).into_iter();
        uses.any(|(plan, tasks, _)| self.within(plan, tasks).next().is_some())
    }
}

/// By mission time.
#[derive(Debug, Default)]
pub struct Reviews(pub BTreeMap<Millis, RangeSet<TaskId>>);

impl Reviews {
    pub fn add(&mut self, at: Millis, tasks: Range<TaskId>) {
        self.0.entry(at).or_default().insert(tasks);
    }
}

/// When, in mission time, riders of a plan lose an output that they ride on, since it is then late.
pub type RideEnds = BTreeSet<(Millis, PlanId)>;
