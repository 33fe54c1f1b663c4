//! The file's tasks that run again though nothing is wrong with them. All that is built on one is replaced
//! too, so none runs at the cost of an accepted result that cannot be made again.

use rustc_hash::FxHashMap;

use super::Drafting;
use crate::ids::TaskId;
use crate::plan::PlanError;
use crate::plan::revisions::Health;

impl Drafting<'_> {
    /// Makes a deleted input of a fresh task again.
    pub(super) fn restore(&mut self, task: u32, reader: &str) -> Result<(), PlanError> {
        self.rerun(task).map_err(|cause| {
            let input = self.file.name(task);
            PlanError::of_plan(format!(
                "{reader} reads the deleted {input}, and {cause}; add a copy of that task under a \
                 new name, and read that"
            ))
        })
    }

    pub(super) fn remake_lost(&mut self) {
        for (_, plain) in self.with_health(Health::Lost) {
            if let Some(Err(cause)) = self.file.producer(&plain).map(|task| self.rerun(task)) {
                self.spared.get_or_insert_with(|| format!("{plain} stays deleted, since {cause}"));
            }
        }
        self.follow_fresh();
    }

    /// Runs are compared only within a plan, so the outputs of one process move together.
    pub(super) fn join_outputs(&mut self, plain: &str) {
        let file = self.file;
        for task in file.producer(plain).into_iter().flat_map(|it| file.outputs_with(it)) {
            if let Err(cause) = self.rerun(task) {
                self.spared.get_or_insert_with(|| {
                    format!(
                        "{plain} is not of the same run as its task's other outputs, since {cause}"
                    )
                });
            }
        }
    }

    /// Or else tells why not.
    fn rerun(&mut self, task: u32) -> Result<(), String> {
        let plain = self.file.name(task);
        if self.fresh.contains(&plain) {
            return Ok(());
        }
        if let Some(result) = self.relied_on.get_or_init(|| self.find_relied_on()).get(&plain) {
            let result = self.relatives[&result.plan].plan.plain_name(result.index);
            return Err(format!(
                "a new run of {plain} would replace the accepted {result}, which cannot be made again"
            ));
        }
        self.remake_own(task);
        Ok(())
    }

    /// Call it only when all is fresh that the file's changes replace.
    fn find_relied_on(&self) -> FxHashMap<String, TaskId> {
        let (mut open, mut found) = (self.with_health(Health::Irreplaceable), FxHashMap::default());
        while let Some((result, plain)) = open.pop() {
            if self.fresh.contains(&plain) || found.contains_key(&plain) {
                continue;
            }
            for version in self.versions.live(&plain) {
                let inputs = self.versions.inputs_as_written(version.task, version.plan);
                open.extend(inputs.into_iter().map(|input| (result, input)));
            }
            found.insert(plain, result);
        }
        found
    }

    /// Those that stand, with their plain names.
    fn with_health(&self, health: Health) -> Vec<(TaskId, String)> {
        let mut found = Vec::new();
        for (&id, relative) in &self.relatives {
            let tasks = relative.health.iter().filter(|it| *it.1 == health);
            for task in tasks.flat_map(|it| it.0.clone()).map(|index| TaskId { plan: id, index }) {
                if self.versions.stands(task, &relative.plan) {
                    found.push((task, relative.plan.plain_name(task.index)));
                }
            }
        }
        found
    }
}
