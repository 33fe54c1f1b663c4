//! The running jobs, and what this node can take on beside them.

use std::collections::BTreeMap;
use std::ops::Range;

use super::failures::Failures;
use super::occupancy::Occupancy;
use crate::ids::{JobId, NodeId, PackId, TaskId};
use crate::io::Effect;
use crate::ledger::values::Appetite;
use crate::node::context::{Context, LEEWAY};
use crate::pack::{Label, Lineage};
use crate::plan::Block;
use crate::power::Spending;
use crate::time::{MINUTE, Millis};

/// While jobs end this soon after they are handed over, a slot that waited for this node's next
/// step would be idle for much of its time.
const BRIEF_JOB: Millis = 10;
/// After this many jobs in a row that it could not start or store, a node is stalled for so many beats.
const STALL_SETBACKS: u32 = 3;
const STALL_BEATS: u64 = 90;
/// Word of a shorter run would mostly be out of date, since a load is told every two minutes.
const LONG_RUN: Millis = 5 * MINUTE;

#[derive(Debug, Default)]
pub struct Slots {
    pub jobs: BTreeMap<JobId, Running>,
    /// The inputs of the job that is being started, sorted.
    pub opening: Vec<PackId>,
    pub occupancy: Occupancy,
    /// The running time that stopping has cost each task since its last checkpoint.
    pub lost_to_stops: BTreeMap<TaskId, Millis>,
    pub meter: Meter,
    pub started: u64,
    /// No job starts before this, because the last could not read or write.
    pub resting_until: Millis,
    /// The rests since a run was last stored.
    pub setbacks: u32,
    /// A lower number of slots, and when it ends.
    pub throttle: Option<(u32, Millis)>,
    pub last_was_brief: bool,
    pub failures: Failures,
    /// While this node is faulty, the sound nodes that it has lately had word of.
    pub stand_ins: Vec<NodeId>,
}

#[derive(Clone, Debug)]
pub struct Running {
    pub name: String,
    /// All that its process makes, if that is more than the one task.
    pub outputs: Vec<TaskId>,
    pub lineage: Lineage,
    pub label: Label,
    pub epoch: u32,
    pub packs: Vec<PackId>,
    pub handed_over: Millis,
    pub ahead: bool,
    pub stopping: bool,
    /// It is on the list of running jobs on disk, which is spared the coming and going of brief jobs.
    pub listed: bool,
    /// No other job may run beside it.
    pub alone: bool,
    pub keeps_checkpoints: bool,
    /// This run has made one.
    pub has_progressed: bool,
    /// Its slot is free, and its output is on its way to the disk.
    pub exited: bool,
    /// How long its program ran, once it has exited.
    pub ran: Millis,
}

impl Running {
    /// `None` for a check.
    pub fn task(&self) -> Option<TaskId> {
        (!self.lineage.run.is_check()).then_some(self.lineage.task)
    }
}

impl Slots {
    /// Frees the slot of a job whose program has ended.
    pub fn vacate(&mut self, id: JobId, now: Millis) {
        if let Some(job) = self.jobs.get_mut(&id).filter(|job| !job.exited) {
            job.exited = true;
            job.ran = self.occupancy.leave(id, now);
            self.last_was_brief = now - job.handed_over <= BRIEF_JOB;
        }
    }

    /// The slots in use.
    pub fn running(&self) -> u32 {
        self.occupancy.used().cores
    }

    pub fn runs(&self, task: TaskId) -> bool {
        self.jobs.values().any(|job| job.task() == Some(task) || job.outputs.contains(&task))
    }

    pub fn listed(&self) -> impl Iterator<Item = TaskId> + Clone {
        self.jobs.values().filter(|job| job.listed && !job.stopping).map(|job| job.lineage.task)
    }

    pub fn reads(&self, pack: PackId) -> bool {
        let mut read = self.jobs.values().map(|job| &job.packs).chain([&self.opening]);
        read.any(|packs| packs.binary_search(&pack).is_ok())
    }

    pub fn stop(&mut self, task: TaskId, effects: &mut Vec<Effect>) {
        for (&id, job) in &mut self.jobs {
            if job.task() == Some(task) && !std::mem::replace(&mut job.stopping, true) {
                self.occupancy.stop(id);
                effects.push(Effect::Stop(id));
            }
        }
    }

    pub fn runs_any(&self, tasks: &Range<TaskId>) -> bool {
        self.jobs.values().filter_map(|job| job.task()).any(|task| tasks.contains(&task))
    }

    pub fn can_run(&self, cx: &Context, block: &Block) -> bool {
        self.is_able(cx, block) && self.stand_ins_for(cx, block).next().is_none()
    }

    /// The nodes that could run the block's tasks in place of this one, if it is faulty.
    pub fn stand_ins_for(&self, cx: &Context, block: &Block) -> impl Iterator<Item = NodeId> {
        let is_willing = move |node| {
            let mut troubles = cx.ledger.troubles(node).into_iter().flat_map(|it| &it.value);
            !troubles
                .any(|it| it.kind == block.kind_in(&cx.fleet) && it.appetite == Appetite::Nothing)
        };
        let nodes = self.stand_ins.iter().copied();
        nodes.filter(move |&it| block.demand(&cx.fleet).fits(it) && is_willing(it))
    }

    pub fn is_able(&self, cx: &Context, block: &Block) -> bool {
        let key = block.kind_in(&cx.fleet);
        let kind = cx.fleet.kinds.get(key).filter(|kind| !kind.absent);
        // Most versions are empty, and `==` passes their dangling pointers to `memcmp`, whose masked
        // loads then take hundreds of cycles.
        kind.is_some_and(|kind| kind.version.bytes().eq(block.kind_version.bytes()))
            && block.demand(&cx.fleet).fits(cx.me)
            && !self.failures.is_resting(key)
    }

    pub fn slot_count(&self, cx: &Context) -> u32 {
        let throttle = self.throttle.filter(|&(_, until)| cx.now < until);
        throttle.map_or(u32::MAX, |(slots, _)| slots).min(cx.spec().slots)
    }

    /// Whether this node's own disk or budget keeps it from running tasks. It then offers peers no slots,
    /// so that its queue goes to them, and goes on trying with whatever is left.
    pub fn is_stalled(&self, cx: &Context, output_room: u64) -> bool {
        let until = self.resting_until + STALL_BEATS * cx.pace.tempo();
        self.setbacks >= STALL_SETBACKS && cx.now < until || output_room == 0 || self.is_tired(cx)
    }

    pub fn long_runs(&self, cx: &Context) -> Vec<TaskId> {
        let jobs = self.occupancy.occupants(cx.now);
        let long = jobs.filter(|(_, job)| job.ran + job.left >= LONG_RUN);
        long.filter_map(|(id, _)| self.jobs.get(&id)?.task()).collect()
    }

    /// The work at speed 1 that is left of the running jobs.
    pub fn committed_work(&self, cx: &Context) -> Millis {
        let left = self.occupancy.occupants(cx.now).map(|(_, it)| it.left * u64::from(it.width));
        (left.sum::<Millis>() as f64 * cx.spec().speed) as Millis
    }

    /// The slot time that is left of this sol's budget, if there is one.
    pub fn budget_left(&self, cx: &Context) -> Option<Millis> {
        Some(cx.fleet.power.of(cx.me).budget?.saturating_sub(self.meter.spending.used))
    }

    pub(super) fn is_tired(&self, cx: &Context) -> bool {
        self.meter.is_short || self.budget_left(cx) == Some(0)
    }

    pub fn is_suspended(&self, task: TaskId) -> bool {
        let mut jobs = self.jobs.iter();
        jobs.any(|(&id, job)| job.lineage.task == task && self.occupancy.is_suspended(id))
    }

    /// What would cut a task of the block short if it started now.
    pub fn curfew(&self, cx: &Context, block: &Block) -> Option<Curfew> {
        self.curfew_of_run(cx, block, || cx.keeps_checkpoints(block))
    }

    pub fn curfew_of_run(
        &self,
        cx: &Context,
        block: &Block,
        can_go_on_later: impl FnOnce() -> bool,
    ) -> Option<Curfew> {
        let rhythm = cx.fleet.power.of(cx.me);
        rhythm.longest_run(1)?;
        let cores = block.demand(&cx.fleet).cores();
        let runtime = (cx.ledger.expected(block).runtime as f64 / cx.spec().speed) as Millis;
        // Whatever has been learned of its runtime, a host must try it when it has the most to give.
        let longest = rhythm.longest_run(cores)?;
        let most = longest - LEEWAY.min(longest / 2);
        let needed = if can_go_on_later() { 1 } else { runtime.min(most).max(1) };
        let promised = self.occupancy.occupants(cx.now);
        let promised = promised.filter(|(id, _)| !self.jobs[id].keeps_checkpoints);
        let promised: Millis = promised.map(|(_, job)| job.left * u64::from(job.width)).sum();
        if self.budget_left(cx).is_some_and(|left| left < promised + needed * u64::from(cores)) {
            return Some(Curfew::Budget);
        }
        cx.bedtime().filter(|&bedtime| bedtime < cx.now + needed).map(|_| Curfew::Sleep)
    }
}

#[derive(Debug, Default)]
pub struct Meter {
    pub spending: Spending,
    /// On the local clock.
    pub read_at: Millis,
    pub saved_at: Millis,
    /// The cores in use since it was read.
    pub cores: u32,
    /// What is left of the budget pays for none of the tasks that were ready.
    pub is_short: bool,
}

/// Why a task does not start now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Curfew {
    Sleep,
    Budget,
}
