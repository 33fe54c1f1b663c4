//! Ends the audit: the last checks, and the figures of the report.

use std::collections::BTreeMap;

use corvid_core::time::Millis;

use crate::auditor::Auditor;
use crate::checks::answers::AnswerCheck;
use crate::costs::{max_rss_by_role, mean_by_role};
use crate::evidence::{Answer, Totals};
use crate::findings::Findings;
use crate::report::{Bound, Cause, LateBlock, Percentiles, PlanTally, RawData, Report, Tally};
use crate::tasks::{PerTask, Source, Task};

impl Auditor {
    pub fn finish(mut self, totals: Totals) -> Report {
        self.review(self.end);
        let (deliveries, deliveries_by_node) = self.deliveries();
        let mut report = Report {
            nodes: self.fleet.nodes.len(),
            ceiling: Bound {
                on_time: self.ceiling.on_time,
                accepted: self.ceiling.accepted,
                least_wait_s: self.ceiling.least_wait_s,
            },
            failures: self.describe_failures(),
            by_month: self.months(),
            deliveries,
            deliveries_by_node,
            raw: self.raw_data(),
            leases: self.lease.totals,
            payload_bytes: totals.payload_bytes,
            metadata_bytes: totals.metadata_bytes,
            metadata_by_kind: totals.metadata_by_kind,
            max_rss_bytes: max_rss_by_role(&self.fleet, &totals.costs),
            by_role: mean_by_role(&self.fleet, &totals.costs),
            worst_rejoin: self.agreement.worst_rejoin.clone(),
            rejoins_by_sol: self.agreement.rejoins_by_sol.clone(),
            violations: self.findings.counts,
            first_violations: self.findings.first.clone(),
            undetected: self.answers.undetected,
            flagged_too_late: self.answers.flagged_too_late,
            wrong_unflagged: self.answers.undetected - self.answers.flagged_too_late,
            found_faulty_s: (self.blame.blamed.iter())
                .map(|(&node, at)| (self.fleet.node(node).name.clone(), at / 1_000))
                .collect(),
            varying_kinds: self.blame.varying.iter().cloned().collect(),
            answers_recomputed: self.answers.recomputed,
            contacts_checked: self.agreement.contacts,
            late_agreements: self.agreement.excused,
            unrepaired_packs: self.unrepaired().len(),
            repaired_packs: self.copies.repair_times.len(),
            repaired_after_s: Percentiles::of(self.copies.repair_times.clone()),
            ..Report::default()
        };
        self.count_tasks(&mut report);
        self.count_runs(&mut report);
        let earliest_ends = self.earliest_ends();
        self.count_waits(&mut report, &earliest_ends);
        report.timing = self.timing(&earliest_ends);
        report
    }

    /// Puts to `answer` the questions that [`Self::finish`] will ask, each after those about its inputs.
    pub fn ask_ahead(&mut self, answer: Answer) {
        self.note_rotted_names();
        let Self { tasks, accepted, disk_losses, .. } = self;
        let mut answers = AnswerCheck::new(tasks, answer, self.slack);
        let mut unheeded = Findings::new(self.fleet.clone());
        tasks.with_all_behind(tasks.with_derived(), |task, inputs| {
            answers.judge(task, inputs, tasks, disk_losses, accepted, &mut unheeded);
        });
    }

    /// The checks that need the whole story. Make them also before a fault that would excuse the past.
    pub fn review(&mut self, end: Millis) {
        self.note_rotted_names();
        let Self { tasks, copies, accepted, answers, findings, disk_losses, .. } = self;
        findings.scene = (end, None);
        (answers.recomputed, answers.undetected, answers.flagged_too_late) = (0, 0, 0);
        self.agreement.finish(findings);
        tasks.with_all_behind(tasks.with_derived(), |task, inputs| {
            accepted.finish(task, end, copies, tasks, findings);
            answers.judge(task, inputs, tasks, disk_losses, accepted, findings);
            if tasks.seals.is_empty() || !answers.may_lack_an_input(task) {
                accepted.check_release(task, copies, tasks, findings);
            }
        });
        self.check_holds();
    }

    pub(crate) fn is_on_time(&self, task: Task) -> bool {
        self.progress.journeys[task].counted_at().is_some_and(|at| at <= self.tasks.due(task))
    }

    pub(crate) fn tally_of(&self, task: Task) -> Tally {
        let accepted = u64::from(self.progress.journeys[task].counted_at().is_some());
        Tally { tasks: 1, on_time: u64::from(self.is_on_time(task)), accepted }
    }

    fn count_tasks(&self, report: &mut Report) {
        let mut all = Tally::default();
        for (place, submitted) in self.tasks.plans.iter().enumerate() {
            let plan = &submitted.plan;
            let home = self.homes.finished_at[place].or(self.home_of(place));
            let home = home.map(|home| self.fleet.node(home).name.clone());
            let mut of_plan = Tally::default();
            for task in (0..plan.task_count()).map(|index| Task { plan: place, index }) {
                let tally = self.tally_of(task);
                of_plan += tally;
                report.by_priority.entry(self.tasks.priority(task)).or_default().tally += tally;
                report.flagged += u64::from(self.accepted.is_flagged(task));
            }
            if place < self.tasks.scenario_plans() {
                all += of_plan;
            }
            let mut key = plan.def().name.clone();
            for number in 2.. {
                if !report.by_plan.contains_key(&key) {
                    break;
                }
                key = format!("{} ({number})", plan.def().name);
            }
            let outlook = self.outlooks.get(&place).cloned();
            report.by_plan.insert(key, PlanTally { tally: of_plan, home, outlook });
        }
        Tally { tasks: report.tasks, on_time: report.on_time, accepted: report.accepted } = all;
    }

    fn count_runs(&self, report: &mut Report) {
        let (mut spent, mut wasted) = (0, 0);
        for task in self.tasks.all().filter(|&task| !self.tasks.block(task).rides()) {
            let journey = &self.progress.journeys[task];
            let (time, repeated) = journey.slot_time(self.tasks.block(task).verify);
            spent += time;
            wasted += repeated;
            report.most_runs = report.most_runs.max(journey.runs.len());
            *report.tasks_by_runs.entry(journey.runs.len()).or_default() += 1;
        }
        report.slot_s = (spent + self.progress.checking) as f64 / 1e3;
        report.check_slot_s = self.progress.checking as f64 / 1e3;
        report.wasted_slot_s = wasted as f64 / 1e3;
        report.duplicate_share = wasted as f64 / spent.max(1) as f64;
    }

    /// Visits each task with the time when it and all the raw data behind it existed, and with its
    /// cause if it was late.
    pub(crate) fn review_tasks(&self, mut visit: impl FnMut(Task, Option<Millis>, Option<Cause>)) {
        let mut data_at = PerTask::<Option<Millis>>::new(&self.tasks);
        self.tasks.in_dependency_order(|task, inputs| {
            data_at[task] = inputs.iter().try_fold(0, |latest, input| match *input {
                Source::Raw(raw) => Some(raw.at.max(latest)),
                Source::Task(input) => Some(data_at[input]?.max(latest)),
                Source::Missing => None,
            });
            // A repeat may read a revision's result, which counts towards no total.
            if task.plan >= self.tasks.scenario_plans() {
                return;
            }
            let ready = data_at[task].map(|at| at.max(self.tasks.plans[task.plan].at));
            visit(
                task,
                ready,
                (!self.is_on_time(task)).then(|| self.why_late(task, inputs, ready)),
            );
        });
    }

    /// When each task would end if it started as soon as its inputs existed, anywhere.
    fn earliest_ends(&self) -> PerTask<Millis> {
        let mut ends = PerTask::<Millis>::new(&self.tasks);
        self.tasks.in_dependency_order(|task, inputs| {
            let exists = |input: &Source| match *input {
                Source::Raw(raw) => raw.at,
                Source::Task(input) => ends[input],
                Source::Missing => 0,
            };
            let start = inputs.iter().map(exists).fold(self.tasks.plans[task.plan].at, Millis::max);
            ends[task] = start.saturating_add(self.tasks.block(task).runtime);
        });
        ends
    }

    /// How long the accepted tasks waited, and why the late ones were late.
    fn count_waits(&self, report: &mut Report, done_at: &PerTask<Millis>) {
        let mut waits = BTreeMap::<u8, (Vec<_>, Vec<_>)>::new();
        let mut late = BTreeMap::<_, BTreeMap<Cause, u64>>::new();
        self.review_tasks(|task, ready, cause| {
            if let (Some(ready), Some(at)) = (ready, self.progress.journeys[task].counted_at()) {
                let (actual, least) = waits.entry(self.tasks.priority(task)).or_default();
                let home_at = self.ceiling.earliest(task.plan, task.index).unwrap_or(0);
                actual.push(at.saturating_sub(ready));
                least.push(home_at.max(done_at[task]).min(at).saturating_sub(ready));
            }
            if let Some(cause) = cause {
                let block = (task.plan, self.tasks.plans[task.plan].plan.block_index(task.index));
                *late.entry(block).or_default().entry(cause).or_default() += 1;
                *report.late.entry(cause).or_default() += 1;
            }
        });
        report.wait_s = Percentiles::of(waits.values().flat_map(|(all, _)| all).copied().collect());
        for (priority, (actual, least)) in waits {
            let tally = report.by_priority.entry(priority).or_default();
            (tally.wait_s, tally.least_wait_s) = (Percentiles::of(actual), Percentiles::of(least));
        }
        let describe = |((place, block), late): ((usize, usize), _)| {
            let plan = &self.tasks.plans[place].plan;
            let tasks = &plan.blocks()[block].tasks;
            let (first_task, tasks) = (plan.name(tasks.start), tasks.len() as u64);
            LateBlock { plan: plan.def().name.clone(), first_task, tasks, late }
        };
        report.late_by_block = late.into_iter().map(describe).collect();
    }

    fn raw_data(&self) -> RawData {
        let (mut saved, mut released, mut saved_after) = (0, 0, Vec::new());
        for (name, raw) in &self.tasks.raw {
            let packs = self.raw_packs.get(name).into_iter().flatten();
            let copies = packs.filter_map(|&pack| self.copies.of(pack));
            let holders = copies.clone().map(|copies| copies.keepers());
            saved += u64::from(holders.clone().any(|holders| holders.count() >= 2));
            let mut others = holders.map(|all| all.filter(|&node| node != raw.node).count());
            released += u64::from(others.any(|count| count >= 2));
            let doubled_at = copies.filter_map(|copies| copies.doubled_at).min();
            saved_after.extend(doubled_at.map(|at| at.saturating_sub(raw.at)));
        }
        let refused = self.refusals.values().map(|refusals| refusals.items).sum();
        let named = |(&node, &refusals)| (self.fleet.node(node).name.clone(), refusals);
        RawData {
            items: self.tasks.raw.len() as u64 + refused,
            refused,
            refused_by: self.refusals.iter().map(named).collect(),
            saved,
            released,
            saved_after_s: Percentiles::of(saved_after),
        }
    }
}
