//! Choosing between a task and its redos, each as it now stands.
//!
//! The one that a planner wrote last is meant. A revision that only takes a task along writes nothing, and
//! a redo of what has been corrected is out of date, even if its node heard of the correction too late.

use rustc_hash::FxHashMap;

use super::drafting::work_of;
use super::{Fork, Version, Versions};
use crate::fleet::Fleet;
use crate::ids::{PlanId, TaskId};
use crate::plan::BlockDef;
use crate::time::Millis;

/// What planners have done with some plans, which their definitions do not tell.
pub trait Doings {
    /// When it was submitted, which need not be when it begins.
    fn date(&self, plan: PlanId) -> Option<Millis>;
    /// Whether it is withdrawn or cancelled.
    fn is_taken_back(&self, task: TaskId) -> bool;
    fn is_any_taken_back(&self) -> bool;
    /// Whether one that is taken back is skipped, so that nothing is built on it or waits for it.
    fn is_left_out(&self, task: TaskId) -> bool;
}

/// Worst first. A redo is no fitter than those that it is built on.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fitness {
    /// Taken back, which is nothing to its readers.
    LeftOut,
    TakenBack,
    Outdated,
    Fit,
}

/// How fit redos' tasks are, by their plain names. One name can be built on a whole redo, so all choices
/// among the same versions and doings should share these.
#[derive(Default)]
pub struct Verdicts(FxHashMap<String, Fitness>);

pub struct Chooser<'a, 'p, D> {
    versions: &'a Versions<'p>,
    doings: &'a D,
    fleet: &'a Fleet,
    known: &'a mut FxHashMap<String, Fitness>,
    has_revisions: bool,
}

impl<'a, 'p, D: Doings> Chooser<'a, 'p, D> {
    pub fn new(
        versions: &'a Versions<'p>,
        doings: &'a D,
        fleet: &'a Fleet,
        Verdicts(known): &'a mut Verdicts,
    ) -> Self {
        let has_revisions = versions.plans.iter().any(|it| it.1.def.revision().is_some());
        Self { versions, doings, fleet, known, has_revisions }
    }

    /// The task to read for the plain name `written`, which the `redos` make again under these plain names.
    pub fn choose(&mut self, written: &str, redos: &[String]) -> Result<Option<Version<'p>>, Fork> {
        let own = self.versions.latest(written)?;
        let mut ranked = Vec::new();
        for plain in redos {
            let fitness = self.fitness(plain)?;
            let redo = self.versions.latest(plain)?.filter(|_| fitness > Fitness::TakenBack);
            ranked.extend(redo.map(|it| (fitness, true, it)));
        }
        if ranked.is_empty() {
            return Ok(own);
        }
        if let Some(own) = own {
            let is_outdated =
                self.has_revisions && self.reads_replaced(&own, &self.written_inputs(&own));
            let fitness = if is_outdated { Fitness::Outdated } else { Fitness::Fit };
            ranked.push((fitness, !self.doings.is_taken_back(own.task), own));
        }
        let rank = |(fitness, is_wanted, it): &(Fitness, bool, Version<'p>)| {
            (*fitness, *is_wanted, self.doings.date(self.writing(it).task.plan), it.name.clone())
        };
        Ok(ranked.into_iter().max_by_key(rank).map(|it| it.2))
    }

    /// The plain name of which this one is a redo.
    fn redone<'n>(&self, plain: &'n str) -> Option<&'n str> {
        self.versions.plans.iter().find_map(|(_, plan)| {
            let old = plain.strip_prefix(&plan.def.name)?.strip_prefix('/')?;
            plan.def.redone().and(plan.producer(plain)).map(|_| old)
        })
    }

    /// Depth first, since a redo's chains can be longer than the stack.
    fn fitness(&mut self, plain: &str) -> Result<Fitness, Fork> {
        if !self.has_revisions && !self.doings.is_any_taken_back() {
            return Ok(Fitness::Fit);
        }
        // Each redo with its inputs that have yet to be judged.
        let mut path: Vec<(String, Vec<String>)> = Vec::new();
        let mut name = plain.to_owned();
        loop {
            if !self.known.contains_key(&name) {
                let (own, inputs) = self.judge(&name).inspect_err(|_| {
                    // Their verdicts leave out the inputs that were still to be judged.
                    for (reader, _) in &path {
                        self.known.remove(reader);
                    }
                })?;
                self.known.insert(name.clone(), own);
                path.push((name, inputs));
            } else if let Some((reader, _)) = path.last() {
                if self.known[&name] != Fitness::LeftOut {
                    self.known.insert(reader.clone(), self.known[reader].min(self.known[&name]));
                }
            } else {
                return Ok(self.known[&name]);
            }
            let input = path.last_mut().and_then(|(_, inputs)| inputs.pop());
            name = input.or_else(|| path.pop().map(|it| it.0)).expect("the path is not empty");
        }
    }

    /// How fit a redo's task is by itself, and its inputs that redos make.
    fn judge(&self, plain: &str) -> Result<(Fitness, Vec<String>), Fork> {
        let Some(redo) = self.versions.latest(plain)? else {
            return Ok((Fitness::TakenBack, Vec::new()));
        };
        let tasks = [redo.task, self.versions.written(&redo).task];
        if let Some(task) = tasks.into_iter().find(|&it| self.doings.is_taken_back(it)) {
            let is_left_out = self.doings.is_left_out(task);
            return Ok((
                if is_left_out { Fitness::LeftOut } else { Fitness::TakenBack },
                Vec::new(),
            ));
        }
        let mut inputs = self.written_inputs(&redo);
        let is_outdated = self.has_revisions
            && (self.reads_replaced(&redo, &inputs) || self.is_overtaken(plain, &redo)?);
        inputs.retain(|it| self.redone(it).is_some());
        Ok((if is_outdated { Fitness::Outdated } else { Fitness::Fit }, inputs))
    }

    fn reads_replaced(&self, Version { task, plan, .. }: &Version<'p>, written: &[String]) -> bool {
        let mut inputs = written.iter().zip(plan.inputs(task.index));
        inputs.any(|(written, read)| self.versions.current(written).is_ok_and(|it| it != read))
    }

    /// Whether a revision that the redo had not heard of has written again what that redoes.
    fn is_overtaken(&self, mut plain: &str, redo: &Version<'p>) -> Result<bool, Fork> {
        let is_revised = |it: &Version| it.plan.def.revision().is_some();
        let mut source = self.writing(redo);
        let date = self.doings.date(source.task.plan);
        while let Some(old) = self.redone(plain) {
            plain = old;
            let Some(latest) = self.versions.latest(old)? else { continue };
            let writing = self.writing(&latest);
            if !is_revised(&writing) {
                continue;
            }
            let is_later = self.doings.date(writing.task.plan) > date;
            let overtakes = match self.has_text_of(&source, &writing) {
                true => is_later && !self.doings.is_taken_back(latest.task),
                false => is_later || !is_revised(&source),
            };
            if overtakes {
                return Ok(true);
            }
            source = writing;
        }
        Ok(false)
    }

    /// The last version up to this one that a planner asked for by itself, and not for its inputs' sake.
    fn writing(&self, version: &Version<'p>) -> Version<'p> {
        let all = self.versions.all(&version.plan.plain_name(version.task.index));
        let program = |it: &Version<'p>| &it.plan.block(it.task.index).kind_version;
        let inputs = |it: &Version| it.plan.inputs(it.task.index);
        let mut version = self.versions.written(version);
        while let Some(revision) = version.plan.def.revision()
            && let [old] = Vec::from_iter(all.iter().filter(|it| revision.replaces(it.task)))[..]
            && program(old) == program(&version)
            && inputs(old) != inputs(&version)
            && self.written_inputs(old) == self.written_inputs(&version)
            && self.have_same_work(old, &version)
        {
            version = self.versions.written(old);
        }
        version
    }

    fn written_inputs(&self, it: &Version<'p>) -> Vec<String> {
        self.versions.inputs_as_written(it.task, it.plan)
    }

    /// Whether a redo's task has the arguments of the other, and reads its inputs or redos of those.
    fn has_text_of(&self, redo: &Version<'p>, other: &Version<'p>) -> bool {
        let stands_for = |(read, written): (&String, &String)| {
            read.strip_suffix(written).is_some_and(|it| it.is_empty() || it.ends_with('/'))
        };
        self.have_same_work(redo, other)
            && self.written_inputs(redo).iter().zip(&self.written_inputs(other)).all(stands_for)
    }

    /// Whatever their inputs are named, and whichever version of the program they run.
    fn have_same_work(&self, one: &Version<'p>, other: &Version<'p>) -> bool {
        let [one, other] = [one, other].map(|Version { task, plan, .. }| {
            let inputs = vec![Some(String::new()); plan.block(task.index).input_count as usize];
            BlockDef {
                kind_version: String::new(),
                ..plan.spell_out(task.index, "", &inputs, self.fleet)
            }
        });
        work_of(&one) == work_of(&other)
    }
}
