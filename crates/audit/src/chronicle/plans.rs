//! Each plan's progress over time, and a sample of its late tasks.

use std::collections::BTreeMap;

use corvid_api::{Counts, History, Milestone, PlanStatus, Sample, TaskState};
use corvid_core::time::Millis;

use super::{LateTask, PlanRecord, seconds};
use crate::auditor::Auditor;
use crate::progress::Attempt;
use crate::report::Cause;
use crate::tasks::Task;

/// How many late tasks are kept for each block and cause, and for all plans together.
const LATE_EXAMPLES: usize = 20;
const MOST_LATE_EXAMPLES: usize = 10_000;
const SAMPLES: usize = 200;

impl Auditor {
    pub(super) fn plan_records(&self) -> Vec<PlanRecord> {
        let plans = self.tasks.scenario_plans();
        let record = |plan| PlanRecord {
            status: self.status(plan),
            on_time: self.tasks_of(plan).filter(|&task| self.is_on_time(task)).count(),
            history: self.history(plan),
            late: Vec::new(),
        };
        let mut records: Vec<_> = (0..plans).map(record).collect();
        let mut kept = BTreeMap::<_, usize>::new();
        self.review_tasks(|task, _, cause| {
            let Some(cause) = cause else { return };
            let block = self.tasks.plans[task.plan].plan.block_index(task.index);
            let (kept, late) =
                (kept.entry((task.plan, block, cause)).or_default(), &mut records[task.plan].late);
            if *kept < LATE_EXAMPLES && late.len() < MOST_LATE_EXAMPLES.div_ceil(plans) {
                *kept += 1;
                let runs = self.progress.journeys[task].runs.iter();
                let ran_on = runs.map(|run| self.node_name(run.node)).collect();
                late.push(LateTask { task: self.task_at_the_end(task), cause, ran_on });
            }
        });
        records
    }

    fn tasks_of(&self, plan: usize) -> impl Iterator<Item = Task> {
        (0..self.tasks.plans[plan].plan.task_count()).map(move |index| Task { plan, index })
    }

    /// When the task first had a result, a saved one, and one accepted on the submitting node.
    /// A result that was lost with its only disk does not count.
    fn milestones(&self, task: Task) -> [Option<Millis>; 3] {
        let earlier = |a: Option<Millis>, b| a.into_iter().chain(b).min();
        let journey = &self.progress.journeys[task];
        let doubled = |pack| self.copies.of(pack)?.doubled_at;
        let saved = self.accepted.packs(task, None).filter_map(doubled).min();
        let saved = earlier(saved, journey.final_at);
        let lost = |run: &Attempt| {
            self.disk_losses.iter().any(|&(node, at)| node == run.node && at >= run.ended)
        };
        let outputs =
            journey.runs.iter().filter(|run| run.gave_output && (saved.is_some() || !lost(run)));
        [earlier(outputs.map(|run| run.ended).min(), saved), saved, journey.final_at]
    }

    fn state(&self, task: Task) -> TaskState {
        match self.milestones(task) {
            [_, _, Some(_)] => TaskState::Accepted,
            _ if self.tasks.cancelled.contains(&task) => TaskState::Cancelled,
            [_, Some(_), _] => TaskState::Saved,
            [Some(_), _, _] => TaskState::Local,
            _ => TaskState::Waiting,
        }
    }

    fn due_in_s(&self, task: Task) -> f64 {
        seconds(self.tasks.due(task)) - seconds(self.end)
    }

    fn status(&self, plan: usize) -> PlanStatus {
        let submitted = &self.tasks.plans[plan];
        let (mut counts, mut flagged, mut due_in_s) = (Counts::default(), 0, None::<f64>);
        for task in self.tasks_of(plan) {
            let state = self.state(task);
            *match state {
                TaskState::Accepted => &mut counts.accepted,
                TaskState::Cancelled => &mut counts.cancelled,
                TaskState::Saved => &mut counts.saved,
                TaskState::Local => &mut counts.local,
                _ => &mut counts.waiting,
            } += 1;
            flagged += u32::from(self.accepted.is_flagged(task));
            if !matches!(state, TaskState::Accepted | TaskState::Cancelled) {
                due_in_s = Some(self.due_in_s(task).min(due_in_s.unwrap_or(f64::MAX)));
            }
        }
        let is_late = |&task: &Task| {
            let journey = &self.progress.journeys[task];
            journey.final_at.is_some_and(|at| at > self.tasks.due(task))
                && journey.at_lost_home != Some(Cause::OnTimeAtLostHome)
        };
        PlanStatus {
            plan: plan.to_string(),
            name: submitted.plan.def().name.clone(),
            deeds: Vec::new(),
            submitters: vec![self.node_name(submitted.submitter)],
            submitted_s: seconds(submitted.at),
            tasks: submitted.plan.task_count(),
            counts,
            flagged,
            late: self.tasks_of(plan).filter(is_late).count() as u32,
            due_in_s,
            ..PlanStatus::default()
        }
    }

    fn history(&self, plan: usize) -> History {
        let from = self.tasks.plans[plan].at.min(self.end);
        let step = (self.end - from).div_ceil(SAMPLES as Millis).max(1);
        // How many tasks reached each milestone in each step, and how many could have come home.
        let mut reached = vec![[0; 4]; SAMPLES + 1];
        let mut deadlines = BTreeMap::new();
        for task in self.tasks_of(plan) {
            let [local, saved, accepted] = self.milestones(task);
            let times = [local, saved, accepted, self.ceiling.earliest(plan, task.index)];
            for (milestone, at) in times.into_iter().enumerate() {
                let place = at.map(|at| at.saturating_sub(from).div_ceil(step) as usize);
                if let Some(counts) = place.and_then(|place| reached.get_mut(place)) {
                    counts[milestone] += 1;
                }
            }
            if !self.tasks.cancelled.contains(&task) {
                *deadlines.entry(self.tasks.due(task)).or_default() += 1;
            }
        }
        let at = |place: usize| (from + place as Millis * step).min(self.end);
        let mut totals = [0; 4];
        let samples = reached.iter().enumerate().map(|(place, more)| {
            totals = std::array::from_fn(|milestone| totals[milestone] + more[milestone]);
            let [made, saved, accepted, _] = totals;
            Sample {
                at_s: seconds(at(place)),
                local: made - saved,
                saved: saved - accepted,
                accepted,
            }
        });
        let possible = reached.iter().enumerate().map(|(place, more)| (at(place), more[3]));
        History {
            samples: samples.collect(),
            deadlines: Milestone::totals(deadlines.into_iter()),
            ceiling: Some(Milestone::totals(possible)),
        }
    }

    fn task_at_the_end(&self, task: Task) -> corvid_api::Task {
        let block = self.tasks.block(task);
        corvid_api::Task {
            plan: task.plan.to_string(),
            index: task.index,
            name: self.tasks.name(task),
            kind: block.kind.clone(),
            state: self.state(task),
            priority: self.tasks.priority(task),
            due_in_s: self.due_in_s(task),
            flagged: self.accepted.is_flagged(task),
            ..corvid_api::Task::default()
        }
    }
}
