//! Which inputs follow revisions. A plain name does, and a version that a planner wrote with its tag does not.

use super::{Version, Versions};
use crate::ids::{PlanId, TaskId};
use crate::plan::{Plan, PlanKey};

impl<'p> Versions<'p> {
    /// The task's inputs, without the tags that revisions and redos have added.
    pub(super) fn inputs_as_written(&self, task: TaskId, plan: &'p Plan) -> Vec<String> {
        let (mut inputs, written) =
            (plan.inputs(task.index), self.written(&Version::of(task, plan)));
        for (position, input) in (0..).zip(&mut inputs) {
            let plain = self.plain(input).len();
            if plain < input.len() && !self.has_written(&written, position, input) {
                input.truncate(plain);
            }
        }
        inputs
    }

    /// The tasks that stand, and read the dataset as the latest of its name.
    pub(super) fn readers(&self, dataset: &str) -> Vec<(TaskId, &'p Plan)> {
        let (mut readers, is_plain) = (Vec::new(), self.plain(dataset) == dataset);
        for (id, plan) in self.at(self.finder.readers(dataset)) {
            plan.consumers(dataset, |tasks, position| {
                for task in tasks.map(|index| TaskId { plan: id, index }) {
                    if self.stands(task, plan)
                        && (is_plain || !self.names(task, plan, position, dataset))
                    {
                        readers.push((task, plan));
                    }
                }
            });
        }
        readers
    }

    /// The tasks of the revision `id` that were given a version of the plain name in that round of a repeat,
    /// or in that correction of it. They are its tasks, or copies of those.
    pub fn readers_after(&self, text: PlanId, plain: &str, id: PlanId) -> Vec<TaskId> {
        let (mut readers, Some(plan)) = (Vec::new(), self.plan(id)) else { return Vec::new() };
        for tag in plan.tags().iter().map(String::as_str).chain([""]) {
            let input = [plain, tag].concat();
            plan.consumers(&input, |tasks, position| {
                readers.extend(tasks.map(|index| TaskId { plan: id, index }).filter(|&task| {
                    let written = self.written(&Version::of(task, plan));
                    let is_named = written.plan.def.revision().is_some()
                        && written.plan.is_named(written.task.index, position).is_some();
                    written.task.plan == text && written.written_for().is_some() && !is_named
                }));
            });
        }
        readers
    }

    /// Whether a planner wrote just this version as the task's input at that position.
    pub fn names(&self, task: TaskId, plan: &'p Plan, position: u32, input: &str) -> bool {
        self.has_written(&self.written(&Version::of(task, plan)), position, input)
    }

    fn has_written(&self, written: &Version<'p>, position: u32, input: &str) -> bool {
        written.names(position, input)
            && self.redone_by(written).is_none_or(|it| self.written(&it).names(position, input))
    }

    /// The redos of release 0.5.0 do not record which tags a revision gave to their inputs. One of a
    /// revision's task has that task's tag in its name, so the original can tell.
    fn redone_by(&self, redo: &Version<'p>) -> Option<Version<'p>> {
        let name = redo.name.strip_prefix(&redo.plan.def.name)?.strip_prefix('/')?;
        self.at(self.finder.taggers(name)).find_map(|(id, plan)| {
            Some(Version::of(TaskId { plan: id, index: plan.producer(name)? }, plan))
        })
    }

    /// The plain name of which this is a version.
    pub(super) fn plain<'n>(&self, name: &'n str) -> &'n str {
        let maker = self.at(self.finder.taggers(name)).find(|it| it.1.producer(name).is_some());
        &name[..name.len() - maker.map_or(0, |it| it.1.revision_tag().len())]
    }
}

impl Version<'_> {
    /// Whether its planner wrote just this as its input at that position.
    fn names(&self, position: u32, input: &str) -> bool {
        let (plan, task) = (self.plan, self.task.index);
        position < plan.block(task).input_count
            && plan.input(task, position) == input
            && plan
                .is_named(task, position)
                .unwrap_or_else(|| !plan.tags().iter().any(|tag| input.ends_with(tag)))
    }
}

impl Plan {
    /// Whether its own file has a task of this plain name.
    pub fn has_own(&self, plain: &str) -> bool {
        self.version_of(plain).is_some_and(|it| !self.is_follower(it))
    }

    /// Whether it reads a version of the plain name, or has been given a redo of that.
    pub fn reads_for(&self, plain: &str) -> bool {
        let mut is_read =
            self.def.substituted().is_some_and(|it| it.substitutes.contains_key(plain));
        for tag in self.tags().iter().map(String::as_str).chain([""]) {
            self.consumers(&[plain, tag].concat(), |_, _| is_read = true);
        }
        is_read
    }

    /// Whether a planner wrote the input's tag. `None` where the plan's [tags](Self::tags) tell that.
    pub(in crate::plan) fn is_named(&self, task: u32, position: u32) -> Option<bool> {
        let is_among = |inputs: &[[u32; 2]]| inputs.binary_search(&[task, position]).is_ok();
        self.def.keys.iter().find_map(|key| match key {
            PlanKey::Named(inputs) if is_among(inputs) => Some(true),
            PlanKey::Tagged(inputs) if is_among(inputs) => Some(false),
            PlanKey::Renewal(it) => {
                Some(!it.substitutes.contains_key(&self.written_input(task, position)))
            }
            _ => None,
        })
    }
}
