//! Which inputs follow revisions. A plain name does, and a version that a planner wrote with its tag does not.

use super::{Version, Versions};
use crate::ids::TaskId;
use crate::plan::Plan;

impl<'p> Versions<'p> {
    /// The task's inputs, without the tags that revisions and redos have added.
    pub(super) fn inputs_as_written(&self, task: TaskId, plan: &'p Plan) -> Vec<String> {
        let (mut inputs, origins) = (plan.inputs(task.index), self.origins(task, plan));
        for (position, input) in (0..).zip(&mut inputs) {
            let plain = self.plain(input).len();
            if plain < input.len() && !all_name(&origins, position, input) {
                input.truncate(plain);
            }
        }
        inputs
    }

    /// The tasks that stand, and read the dataset as the latest of its name.
    pub(super) fn readers(&self, dataset: &str) -> Vec<(TaskId, &'p Plan)> {
        let (mut readers, is_plain) = (Vec::new(), self.plain(dataset) == dataset);
        for &(id, plan) in &self.plans {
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

    /// Whether the task's planner wrote just this as its input at that position.
    fn names(&self, task: TaskId, plan: &'p Plan, position: u32, input: &str) -> bool {
        all_name(&self.origins(task, plan), position, input)
    }

    /// The task as it was [written](Self::written), then the one of which that is a redo, and so on.
    fn origins(&self, task: TaskId, plan: &'p Plan) -> Vec<Version<'p>> {
        let redone = |Version { task, plan, .. }: &Version<'p>| {
            let name = plan.plain_name(task.index);
            let old = plan.name_before_redo(&name)?;
            let plain_inputs = |plan: &Plan, task| {
                Vec::from_iter(plan.inputs(task).iter().map(|it| self.plain(it).to_owned()))
            };
            // Only its name, its work and its inputs, which may be redone too, show that a task is a redo.
            let inputs = plain_inputs(plan, task.index);
            let reads_alike = |old: &Version| {
                let its = plain_inputs(old.plan, old.task.index);
                its.len() == inputs.len()
                    && old.plan.block(old.task.index).kind == plan.block(task.index).kind
                    && old.plan.args_and_files(old.task.index) == plan.args_and_files(task.index)
                    && inputs.iter().zip(&its).all(|(new, old)| new.ends_with(old))
            };
            let mut versions = self.live(old).into_iter().chain(self.all(old));
            Some(self.written(&versions.find(reads_alike)?))
        };
        std::iter::successors(Some(self.written(&Version::of(task, plan))), redone).collect()
    }

    /// The plain name of which this is a version.
    fn plain<'n>(&self, name: &'n str) -> &'n str {
        let mut revisions = self.plans.iter().filter_map(|it| Some((it.1, it.1.def.revision()?)));
        let plain = revisions.find_map(|(plan, revision)| {
            name.strip_suffix(&revision.tag).filter(|_| plan.producer(name).is_some())
        });
        plain.unwrap_or(name)
    }
}

impl Plan {
    /// What this output of it stands for, if the plan is a redo.
    pub fn name_before_redo<'n>(&self, output: &'n str) -> Option<&'n str> {
        output.strip_prefix(&self.def.name)?.strip_prefix('/')
    }
}

fn all_name(origins: &[Version], position: u32, input: &str) -> bool {
    origins.iter().all(|Version { task, plan, .. }| {
        position < plan.block(task.index).input_count
            && plan.input(task.index, position) == input
            && !plan.tags().iter().any(|tag| input.ends_with(tag))
    })
}
