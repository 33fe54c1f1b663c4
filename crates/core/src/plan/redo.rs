//! A new plan that does some of a plan's tasks again. Names are bound for good and votes are never
//! reopened, so this is how a withdrawn result or a disputed task is replaced.

use std::collections::BTreeSet;

use super::template::{escape_argument, escape_name};
use super::{BlockDef, Draft, Plan, PlanError, PlanKey};
use crate::fleet::Fleet;
use crate::ids::NodeId;

/// A redo is spelled out task by task, so this bounds its tasks and inputs together.
const MOST_NAMES: u64 = 2_000_000;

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
            Some(maker) if tasks.contains(&maker) => escape_name(&format!("{name}/{dataset}")),
            _ => {
                let remade = earlier.iter().find_map(|redo| redo.name_of_redone(&dataset));
                escape_name(&remade.unwrap_or(dataset))
            }
        };
        let node_name = |node| escape_name(&fleet.node(node).name);
        let block = |&task: &u32| {
            let old = self.block(task);
            let version =
                fleet.kinds.get(&old.kind).map_or(&old.kind_version, |kind| &kind.version);
            BlockDef {
                name: renamed(self.name(task)),
                each: Vec::new(),
                kind: old.kind.clone(),
                kind_version: version.clone(),
                inputs: self.inputs(task).into_iter().map(renamed).collect(),
                args: self.args_and_files(task).iter().map(|arg| escape_argument(arg)).collect(),
                runtime: old.runtime,
                output_bytes: old.output_bytes,
                deadline: old.deadline,
                priority: old.priority,
                near: self.near(task).map(node_name),
                deliver: self.deliver(task).into_iter().map(node_name).collect(),
                verify: old.verify,
                gather: old.gather,
                keys: old.keys.clone(),
            }
        };
        let draft: Draft = tasks.iter().map(block).collect();
        let keys = self.def().home().map(PlanKey::Home).into_iter().collect();
        draft.with_keys(keys).into_compact(name.into(), witnesses, fleet)
    }

    /// The output that stands for this dataset, if this plan is a redo of the task that makes it.
    pub fn name_of_redone(&self, dataset: &str) -> Option<String> {
        Some(format!("{}/{dataset}", self.def().name)).filter(|it| self.producer(it).is_some())
    }

    fn with_dependents(
        &self,
        tasks: impl Iterator<Item = u32>,
    ) -> Result<BTreeSet<u32>, PlanError> {
        let (mut found, mut names) = (BTreeSet::new(), 0);
        let mut open = Vec::new();
        for first in tasks {
            open.push(first);
            while let Some(task) = open.pop() {
                if !found.insert(task) {
                    continue;
                }
                names += 1 + u64::from(self.block(task).input_count);
                if names > MOST_NAMES {
                    return Err(PlanError::of_plan(format!(
                        "the redo has more than {MOST_NAMES} tasks and inputs; submit a plan instead"
                    )));
                }
                self.consumers(&self.name(task), |users, _| open.extend(users));
            }
        }
        Ok(found)
    }
}
