//! A new plan that does some of a plan's tasks again. Names are bound for good and votes are never
//! reopened, so this is how a withdrawn result or a disputed task is replaced.

use super::{Draft, Plan, PlanError, PlanKey};
use crate::fleet::Fleet;
use crate::ids::NodeId;

impl Plan {
    /// The checked plan `name`, which repeats these tasks and all in this plan that are built on
    /// them. Their outputs go under `name/`, and each runs the version that the fleet has now.
    /// An input that one of the `earlier` redos has made again is read from the first such.
    pub fn redo(
        &self,
        tasks: impl Iterator<Item = u32>,
        name: &str,
        earlier: &[&Self],
        witnesses: Vec<NodeId>,
        fleet: &Fleet,
    ) -> Result<Self, PlanError> {
        let tasks = self.with_dependents(tasks)?;
        let renamed = |dataset: String| match self.producer(&dataset) {
            Some(maker) if tasks.contains(&maker) => format!("{name}/{dataset}"),
            _ => {
                let remade = earlier.iter().find_map(|redo| redo.name_of_redone(&dataset));
                remade.unwrap_or(dataset)
            }
        };
        let block = |&task: &u32| {
            let inputs = Vec::from_iter(self.inputs(task).into_iter().map(renamed).map(Some));
            self.spell_out(task, &renamed(self.name(task)), &inputs, fleet)
        };
        let draft: Draft = tasks.iter().map(block).collect();
        let keys = self.def().home().map(PlanKey::Home).into_iter().collect();
        draft.with_keys(keys).into_compact(name.into(), witnesses, fleet)
    }

    /// The output that stands for this dataset, if this plan is a redo of the task that makes it.
    pub fn name_of_redone(&self, dataset: &str) -> Option<String> {
        Some(format!("{}/{dataset}", self.def().name)).filter(|it| self.producer(it).is_some())
    }
}
