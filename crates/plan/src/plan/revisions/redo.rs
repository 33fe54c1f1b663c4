//! A new plan that does some of a plan's tasks again. Names are bound for good and votes are never
//! reopened, so this is how a withdrawn result or a disputed task is replaced.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashSet;

use super::{Version, Versions};
use crate::fleet::Fleet;
use crate::ids::{NodeId, PlanId, TaskId};
use crate::plan::deriving::check_names;
use crate::plan::{Draft, Plan, PlanDef, PlanError, PlanKey, PlanKeys};

impl<'p> Versions<'p> {
    /// The checked plan `name`, which repeats these tasks and all in their plan that are built on
    /// them, as they now stand. Their outputs go under `name/`, and each runs the version that the fleet
    /// has now. An input that one of the `earlier` redos has made again is read from the first such.
    pub fn redo(
        &self,
        (id, tasks): (PlanId, impl Iterator<Item = u32>),
        name: &str,
        earlier: &[&Plan],
        (witnesses, mut keys): (Vec<NodeId>, PlanKeys),
        fleet: &Fleet,
    ) -> Result<Plan, PlanError> {
        let unknown = || PlanError::of_plan("this node does not have the plan".into());
        let old = self.plan(id).ok_or_else(unknown)?;
        let first = old.def.revision().map_or(id, |revision| revision.of);
        let is_its = |it: &Version| it.task.plan == id || it.written_for() == Some(first);
        let (tasks, names) = self.with_dependents(tasks.map(|it| old.plain_name(it)), is_its)?;
        let (tasks, mut tagged) = (Vec::from_iter(tasks), BTreeSet::new());
        let draft = Draft::of_copies(&tasks, fleet, |index| {
            let ((task, plan), mut inputs) = (tasks[index], Vec::new());
            for (input, plain) in
                plan.inputs(task.index).into_iter().zip(&self.inputs_as_written(task, plan))
            {
                let remade = |it: &&Plan| it.name_of_redone(plain).or(it.name_of_redone(&input));
                if names.contains(plain) {
                    inputs.push(Some(format!("{name}/{plain}")));
                    continue;
                }
                let read = earlier.iter().find_map(remade).unwrap_or_else(|| plain.clone());
                let version = self.current(&read)?;
                if version != read {
                    tagged.insert([index as u32, inputs.len() as u32]);
                }
                inputs.push(Some(version));
            }
            let output = format!("{name}/{}", plan.plain_name(task.index));
            Ok(plan.spell_out(task.index, &output, &inputs, fleet))
        })?;
        drop((tasks, names));
        keys.extend((!tagged.is_empty()).then(|| PlanKey::Tagged(Vec::from_iter(tagged))));
        keys.insert(PlanKey::Redo(first));
        draft.with_keys(keys).into_compact(name.into(), witnesses, fleet)
    }

    /// The tasks that stand for these plain names and for those built on them, and all those names. A name
    /// counts if any of its versions `is_wanted`.
    fn with_dependents(
        &self,
        mut chosen: impl Iterator<Item = String>,
        is_wanted: impl Fn(&Version) -> bool,
    ) -> Result<(BTreeMap<TaskId, &'p Plan>, FxHashSet<String>), PlanError> {
        let (mut tasks, mut names, mut size) = (BTreeMap::new(), FxHashSet::default(), 0);
        let mut open = Vec::new();
        while let Some(plain) = open.pop().or_else(|| chosen.next()) {
            let versions = if names.contains(&plain) { Vec::new() } else { self.all(&plain) };
            if !versions.iter().any(&is_wanted) {
                continue;
            }
            let Some(Version { task, plan, .. }) = self.latest(&plain)? else { continue };
            size += 1 + u64::from(plan.block(task.index).input_count);
            check_names(size)?;
            tasks.insert(task, plan);
            names.insert(plain);
            let readers = versions.iter().flat_map(|version| self.readers(&version.name));
            open.extend(readers.map(|(task, plan)| plan.plain_name(task.index)));
        }
        if tasks.is_empty() {
            return Err(PlanError::of_plan("revisions have dropped all of these tasks".into()));
        }
        Ok((tasks, names))
    }
}

impl PlanDef {
    /// The plan of which it is a redo, as that was first submitted.
    pub fn redone(&self) -> Option<PlanId> {
        self.keys.iter().find_map(|key| match *key {
            PlanKey::Redo(plan) => Some(plan),
            _ => None,
        })
    }
}

impl Plan {
    /// The output that stands for this dataset, if this plan is a redo of the task that makes it.
    pub fn name_of_redone(&self, dataset: &str) -> Option<String> {
        Some(format!("{}/{dataset}", self.def().name)).filter(|it| self.producer(it).is_some())
    }
}
