//! Why a task was late, as far as the evidence tells.

use corvid_core::ids::{NodeId, PackId};
use corvid_core::time::Millis;

use crate::auditor::Auditor;
use crate::progress::Attempt;
use crate::report::Cause;
use crate::tasks::{Source, Task};

/// A node that used this share of its slots had none to spare.
const BUSY: f64 = 0.85;

impl Auditor {
    /// `ready` is when the plan and all the raw data behind the task existed.
    pub(crate) fn why_late(&self, task: Task, inputs: &[Source], ready: Option<Millis>) -> Cause {
        let due = self.tasks.due(task);
        let journey = &self.progress.journeys[task];
        let made = journey.first_output().filter(|run| run.ended <= due);
        if let Some(fate) = journey.at_lost_home.filter(|&fate| fate != Cause::HomeLost) {
            fate
        } else if self.tasks.cancelled.contains(&task) {
            Cause::Cancelled
        } else if due > self.end {
            Cause::NotDue
        } else if ready.is_none_or(|ready| ready > due) {
            Cause::NoInput
        } else if journey.at_lost_home.is_some()
            && (made.is_some() || self.home_of(task.plan).is_none())
        {
            Cause::HomeLost
        } else if !self.ceiling.allows(task.plan, task.index) {
            Cause::NoPath
        } else if journey.home_at.is_some_and(|at| at <= due) {
            Cause::Votes
        } else if let Some(run) = made {
            self.why_not_home(task, run, due)
        } else {
            self.why_not_run(task, inputs, due)
        }
    }

    fn why_not_home(&self, task: Task, run: &Attempt, due: Millis) -> Cause {
        if run.node == self.tasks.home(task) {
            return Cause::Votes;
        }
        let copied = |pack| self.copies.of(pack).is_some_and(|c| c.doubled_at.is_some());
        let lost = |&(node, at)| node == run.node && (run.ended..=due).contains(&at);
        if self.disk_losses.iter().any(lost) && !self.accepted.packs(task, None).take(1).any(copied)
        {
            return Cause::ResultLost;
        }
        match self.ceiling.arrival(run.node, run.ended, self.tasks.home(task)) {
            Some(arrival) if arrival <= due => Cause::LinkFull,
            _ => Cause::MissedContact,
        }
    }

    /// Where and when it first existed.
    fn made(&self, input: &Source) -> Option<(NodeId, Millis)> {
        match *input {
            Source::Raw(raw) => Some((raw.node, raw.at)),
            Source::Task(input) => {
                self.progress.journeys[input].first_output().map(|run| (run.node, run.ended))
            }
            Source::Missing => None,
        }
    }

    /// When the plan and every input existed, anywhere.
    pub(crate) fn inputs_made_at(&self, task: Task, inputs: &[Source]) -> Option<Millis> {
        let submitted = self.tasks.plans[task.plan].at;
        inputs.iter().try_fold(submitted, |since, input| Some(since.max(self.made(input)?.1)))
    }

    pub(crate) fn lead_made_on(&self, task: Task, inputs: &[Source]) -> Option<NodeId> {
        Some(self.made(inputs.get(self.tasks.block(task).lead as usize)?)?.0)
    }

    fn why_not_run(&self, task: Task, inputs: &[Source], due: Millis) -> Cause {
        let submitted = self.tasks.plans[task.plan].at;
        let since = self.inputs_made_at(task, inputs);
        let runtime = self.tasks.block(task).runtime;
        let Some(since) = since.filter(|&since| since + runtime <= due) else {
            let needs_tasks = inputs.iter().any(|input| matches!(input, Source::Task(_)));
            let fits_at_all = submitted + runtime <= due;
            return if needs_tasks && fits_at_all { Cause::Upstream } else { Cause::TooLong };
        };

        let lost_disk = |node| self.disk_losses.iter().any(|&(lost, at)| lost == node && at <= due);
        if self.lease.grants_of(task).any(|grant| grant.epoch == 0 && lost_disk(grant.holder)) {
            return Cause::LeaseWait;
        }
        // A run that its node stopped at the deadline, or at the scenario's end, has not failed.
        if self.progress.journeys[task].runs.iter().any(|run| run.ended < due) {
            return Cause::Failed;
        }
        let first_holder = || self.lease.grants_of(task).next().map(|grant| grant.holder);
        let home = self.tasks.home(task);
        let node = self.lead_made_on(task, inputs).or_else(first_holder).unwrap_or(home);

        // That node could have run it from when it knew of the plan until its last way home.
        let last = self.ceiling.departure(node, due, home).unwrap_or(due).max(since);
        let heard = self.ceiling.heard(task.plan, (home, submitted), node).unwrap_or(Millis::MAX);
        if heard > since + (last - since) / 2 {
            return Cause::PlanUnheard;
        }
        let slots = f64::from(self.fleet.node(node).slots);
        if self.progress.slots_in_use(node, since.max(heard), last) >= BUSY * slots {
            Cause::NoSlot
        } else if self.lease.grants_of(task).any(|grant| grant.epoch > 0) {
            Cause::LeaseWait
        } else if self.lacked_an_input(task, node, last.saturating_sub(runtime)) {
            Cause::InputElsewhere
        } else {
            Cause::TokenElsewhere
        }
    }

    /// Whether an input that another node made was not on this one by then. A copy that has been
    /// deleted since counts as one that never came.
    fn lacked_an_input(&self, task: Task, node: NodeId, by: Millis) -> bool {
        let names = self.tasks.plans[task.plan].plan.inputs(task.index);
        let was_here = |pack: PackId| {
            pack.start.node == node || self.copies.held_since(node, pack).is_some_and(|at| at <= by)
        };
        names.iter().any(|name| !self.packs_of(name).into_iter().any(was_here))
    }
}
