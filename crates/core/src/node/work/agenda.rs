//! The tasks that this node should run, queued by urgency.

mod groups;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rangemap::RangeMap;

pub use self::groups::Group;
use self::groups::Groups;
use crate::ids::{PlanId, TaskId};
use crate::policy::{Lane, LaneId, Urgency};
use crate::time::Millis;

#[derive(Debug, Default)]
pub struct Agenda {
    /// By range, because a backlog is mostly whole lots that wait for their inputs.
    duties: RangeMap<TaskId, Duty>,
    count: usize,
    lanes: BTreeMap<LaneId, Queue>,
    pub groups: Groups,
    pub short: BTreeSet<TaskId>,
    pub misfits: BTreeSet<TaskId>,
    pub put_off: BTreeSet<TaskId>,
    pub arrears: super::duties::Arrears,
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
    pub state: State,
}

impl Duty {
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
    ready: BTreeSet<TaskId>,
    ready_work: Millis,
    waiting_work: Millis,
    waiting_tasks: u64,
    fed: Millis,
    fed_since: Millis,
}

impl Agenda {
    pub fn get(&self, task: TaskId) -> Option<Duty> {
        self.duties.get(&task).copied()
    }

    pub fn len(&self) -> usize {
        self.count
    }

    pub fn within(&self, plan: PlanId, tasks: Range<u32>) -> impl Iterator<Item = (TaskId, Duty)> {
        self.duties.overlapping(TaskId::range(plan, tasks.clone())).flat_map(
            move |(range, &duty)| {
                let indices = range.start.index.max(tasks.start)..range.end.index.min(tasks.end);
                indices.map(move |index| (TaskId { plan, index }, duty))
            },
        )
    }

    pub fn lanes(&self) -> impl Iterator<Item = Lane> {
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

    pub fn has_ready(&self) -> bool {
        self.lanes.values().any(|queue| !queue.ready.is_empty())
    }

    pub fn ready(&self, lane: LaneId) -> Option<&BTreeSet<TaskId>> {
        self.lanes.get(&lane).map(|queue| &queue.ready)
    }

    /// `now` is in mission time.
    pub fn set(&mut self, task: TaskId, duty: Option<Duty>, now: Millis) {
        let before = self.get(task);
        if before == duty {
            return;
        }
        let range = TaskId::range(task.plan, task.alone());
        match duty {
            Some(duty) => self.duties.insert(range, duty),
            None => self.duties.remove(range),
        }
        self.count = self.count + usize::from(duty.is_some()) - usize::from(before.is_some());
        before.into_iter().for_each(|duty| self.file(task, duty, false));
        duty.into_iter().for_each(|duty| self.file(task, duty, true));
        if let (Some(Duty { state: State::Waiting, .. }), Some(duty)) = (before, duty)
            && duty.state != State::Waiting
            && let Some(queue) = self.lanes.get_mut(&duty.lane())
        {
            if queue.fed == 0 {
                queue.fed_since = now;
            }
            queue.fed += duty.work;
        }
    }

    /// Enters a duty in its lane and list, or takes it out again if it is no longer `present`.
    fn file(&mut self, task: TaskId, duty: Duty, present: bool) {
        let list = |set: &mut BTreeSet<TaskId>| {
            _ = if present { set.insert(task) } else { set.remove(&task) }
        };
        let count = |sum: &mut u64, by| *sum = if present { *sum + by } else { *sum - by };
        let queue = self.lanes.entry(duty.lane()).or_default();
        match duty.state {
            State::Waiting | State::Short => {
                count(&mut queue.waiting_work, duty.work);
                count(&mut queue.waiting_tasks, 1);
                if duty.state == State::Short {
                    list(&mut self.short);
                }
            }
            State::Ready => {
                count(&mut queue.ready_work, duty.work);
                list(&mut queue.ready);
                let file = if present { Groups::add } else { Groups::remove };
                file(&mut self.groups, task, duty.lane(), duty.work);
            }
            State::Misfit => list(&mut self.misfits),
            State::PutOff => list(&mut self.put_off),
            State::Running => {}
        }
        if queue.ready_work + queue.waiting_work == 0 {
            self.lanes.remove(&duty.lane());
        }
    }
}
