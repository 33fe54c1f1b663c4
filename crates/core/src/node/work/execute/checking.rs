//! The jobs of [checks](crate::node::work::checks): when one gets a slot, and what it is compared with.

use std::collections::BTreeMap;

use super::Sources;
use crate::ids::{Hash, JobId, NameKey, RunId, TaskId};
use crate::io::{Effect, Yield};
use crate::ledger::posts::Print;
use crate::node::demand::Running;
use crate::node::work::WorkMut;
use crate::node::work::checks::{Check, Expected, Purpose};
use crate::pack::{Label, Lineage};
use crate::policy::Urgency;

/// A check that has waited in vain for an idle slot still gives way to work that is due within so
/// many of its runtimes.
const NEAR_RUNTIMES: u64 = 64;

impl WorkMut<'_> {
    /// Gives a free slot to a check. Unless the slot `is_idle`, only one at a time takes it from
    /// other work, and only from work that is no more urgent than the task was.
    pub(super) fn start_check(&mut self, is_idle: bool) -> bool {
        let (checks, room) = (&self.work.checks, self.room_for_jobs());
        if checks.due.is_empty()
            || self.slots.running() >= room.cores
            || !is_idle && !checks.running.is_empty()
        {
            return false;
        }
        let may_start = |check: &Check| {
            !self.plans.contains_key(&check.task.plan)
                || (is_idle
                    || check.patient_until <= self.cx.now && !self.has_urgent_work(check.task))
                    && self.slots.occupancy.fits(self.share_of(check.task), room)
                    && self.can_finish_check(check.task)
                    && (check.purpose == Purpose::Routine || self.has_budget_to_spare())
        };
        let place = checks.due.iter().position(may_start);
        let Some(check) = place.and_then(|place| self.work.checks.due.remove(place)) else {
            return false;
        };
        self.launch_check(check);
        true
    }

    /// A check is never suspended, and a restart ends it.
    fn can_finish_check(&self, task: TaskId) -> bool {
        let block = self.plans[&task.plan].plan.block(task.index);
        self.slots.curfew_of_run(self.cx, block, || false).is_none()
    }

    fn has_urgent_work(&self, task: TaskId) -> bool {
        let (block, now) = (self.plans[&task.plan].plan.block(task.index), self.cx.mission_time());
        let near = self.local_runtime(self.cx.ledger.expected(block).runtime) * NEAR_RUNTIMES;
        let mut ready = self.agenda.lanes().filter(|it| it.ready > 0).map(|it| it.id.urgency);
        ready.any(|it| it.due > now && (it.priority > block.priority || it.due - now < near))
    }

    /// A faulty node has little else to spend it on.
    fn has_budget_to_spare(&self) -> bool {
        let whole = self.cx.fleet.power.of(self.cx.me).budget;
        self.work.checks.is_faulty(self.cx.me)
            || whole.zip(self.slots.budget_left(self.cx)).is_none_or(|(all, left)| left >= all / 2)
    }

    pub(in crate::node::work) fn can_check(&self, task: TaskId, run: RunId) -> bool {
        self.sources_of_check(task, run).is_some()
    }

    /// The inputs that the run had, if this node has them all and can run the task in one go.
    fn sources_of_check(&self, task: TaskId, run: RunId) -> Option<(Sources, Lineage)> {
        let known = self.plans.get(&task.plan)?;
        let block = known.plan.block(task.index);
        let cores = block.demand(&self.cx.fleet).cores();
        let longest = self.cx.fleet.power.of(self.cx.me).longest_run(cores);
        let runtime = self.local_runtime(self.cx.ledger.expected(block).runtime);
        if !self.slots.is_able(self.cx, block) || longest.is_some_and(|it| it < runtime) {
            return None;
        }
        let mut hashes = vec![Hash::VOID; block.input_count as usize].into_boxed_slice();
        let (mut inputs, mut files) = (Vec::new(), BTreeMap::new());
        let mut wanted_files = known.plan.files(task.index);
        for (name, position) in known.real_inputs(task.index) {
            let place = self.lookup().input_copy(task.plan, &name).ok()?;
            let (_, extent) = self.storage.shelf().open(place);
            hashes[position as usize] = extent.blob.hash;
            files.extend(wanted_files.remove(&position).map(|file| (inputs.len(), file)));
            inputs.push((name, extent));
        }
        let own = RunId::of_check(self.cx.start);
        let made =
            Lineage { task, run: own, inputs: hashes, provisional: [].into(), runtime: None };
        self.expected(task, run, &made)?;
        Some((Sources { inputs, files }, made))
    }

    /// What the run's start gave this task on the inputs of `again`.
    fn expected(&self, task: TaskId, run: RunId, again: &Lineage) -> Option<Expected> {
        let key = NameKey::of(&self.plans[&task.plan].plan.name(task.index));
        let stored = self.lookup().result_of(task, run).and_then(|item| {
            Some((Print::of(item.blob.hash, item.lineage()?), self.lookup().time_of(item)))
        });
        let remembered = || {
            self.cx.ledger.task(task).filter(|it| it.accepts(run))?;
            Some((self.lookup().accepted_print(key, task)?, self.cx.ledger.posted_time(task, run)))
        };
        let (print, made) = stored.or_else(remembered)?;
        let had_these_inputs = print.inputs == Print::of(Hash::VOID, again).inputs;
        had_these_inputs.then_some(Expected { task, run, print, made })
    }

    fn launch_check(&mut self, mut check: Check) -> Option<()> {
        let Check { task, run, .. } = check;
        let (sources, lineage) = self.sources_of_check(task, run)?;
        let outputs = Some(self.outputs_with(task)).filter(|it| !it.is_empty());
        let outputs = outputs.unwrap_or_else(|| vec![task]);
        if check.purpose == Purpose::Doubt {
            outputs.iter().find_map(|&it| self.lookup().doubt(it))?;
        }
        // An unsure run may stand for one output, though another was cut.
        let may_be_cut = |it| {
            let cell = self.cx.ledger.task(it);
            let stands = cell.is_some_and(|it| it.accepts(run) || it.equals_of(run).len() > 1);
            run.is_unsure() && !stands
        };
        let counts = |it| check.purpose == Purpose::Doubt || it == task || !may_be_cut(it);
        let expected = |it| self.expected(it, run, &lineage).filter(|_| counts(it));
        check.expected = outputs.into_iter().map(expected).collect();
        let (known, packs) = (&self.plans[&task.plan], sources.packs());
        let (name, block) = (known.plan.name(task.index), known.plan.block(task.index));
        self.make_room_beside(&packs, self.cx.ledger.expected(block).output_bytes)?;
        let running = Running {
            name,
            outputs: Vec::new(),
            lineage,
            label: Label { to: Vec::new(), priority: 0, due: None },
            epoch: 0,
            packs,
            handed_over: self.cx.now,
            ahead: false,
            stopping: false,
            listed: false,
            alone: false,
            keeps_checkpoints: false,
            has_progressed: false,
            exited: false,
            ran: 0,
        };
        // As work that is late already, it gives way to any that is not.
        let urgency = Urgency { due: 0, priority: 0, home: self.cx.me };
        let id = self.launch(running, sources, urgency, false);
        self.work.checks.running.insert(id, check);
        Some(())
    }

    /// Tells whether the job was a check. One that fails shows nothing.
    pub(super) fn check_ended(&mut self, id: JobId, yields: &[Yield], unsure: bool) -> bool {
        let Some(check) = self.work.checks.running.remove(&id) else { return false };
        self.slots.occupancy.leave(id, self.cx.now);
        let was_stopped = self.slots.jobs.remove(&id).is_some_and(|it| it.stopping);
        self.cx.step.effects.extend(yields.iter().map(|it| Effect::Discard(it.bytes)));
        if !yields.is_empty() && yields.iter().all(|it| !it.failed) {
            self.check_ran(check, yields.iter().map(|it| it.blob.hash).collect(), !unsure);
        } else if was_stopped {
            self.work.checks.due.push_back(check.put_off(self.cx.now));
        }
        true
    }
}
