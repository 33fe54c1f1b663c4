//! What the plans share that are made from some tasks of another: redos, editions and revisions.

use std::collections::BTreeSet;

use super::template::{escape_argument, escape_name};
use super::{BlockDef, BlockKey, MAX_NAME_BYTES, Plan, PlanError};
use crate::fleet::Fleet;
use crate::ids::Hash;

/// Such a plan is spelled out task by task, so this bounds its tasks and inputs together.
pub(super) const MOST_NAMES: u64 = 2_000_000;
const TAG_DIGITS: usize = 8;
/// The longest name that can take a [`tag`].
pub(super) const MOST_PLAIN_BYTES: usize = MAX_NAME_BYTES - 1 - TAG_DIGITS;

/// What follows the names of a derived plan's outputs. `content` must determine that whole plan, so
/// that two nodes which cannot talk make either the same plan or other names.
pub(super) fn tag(content: &impl serde::Serialize) -> String {
    format!("@{}", &Hash::of(&super::keys::encode(content)).to_string()[..TAG_DIGITS])
}

/// The plans that are derived from one in turn. Their names are numbered, so they can be looked up.
#[derive(Clone, Copy, Debug)]
pub enum Series {
    Editions,
    Revisions,
}

impl Series {
    /// False only if no revision has this name.
    pub fn may_be_revision(name: &str) -> bool {
        name.contains("@r")
    }

    pub fn name(self, source: &str, number: u32) -> String {
        let ending = match self {
            Self::Editions => format!("@e{number}"),
            Self::Revisions => format!("@r{number}"),
        };
        [&source[..source.floor_char_boundary(MAX_NAME_BYTES - ending.len())], &ending].concat()
    }
}

pub(super) fn check_names(count: u64) -> Result<(), PlanError> {
    if count > MOST_NAMES {
        return Err(PlanError::of_plan(format!(
            "that comes to more than {MOST_NAMES} tasks and inputs; submit a plan instead"
        )));
    }
    Ok(())
}

impl Plan {
    /// A block of just this task under another name, with the version that the fleet has now. `inputs`
    /// has what it reads in place of each of its own, or `None` to leave that out.
    pub(super) fn spell_out(
        &self,
        task: u32,
        name: &str,
        inputs: &[Option<String>],
        fleet: &Fleet,
    ) -> BlockDef {
        let old = self.block(task);
        let (mut args, mut keys) = (self.args_and_files(task), old.keys.clone());
        if inputs.contains(&None) {
            let kept =
                Vec::from_iter((0..old.input_count).filter(|&at| inputs[at as usize].is_some()));
            let moved = |position: u32| kept.partition_point(|&at| at < position) as u32;
            let paths = args.split_off(args.len().saturating_sub(old.file_groups().len()));
            let mut groups = Vec::new();
            for (&[first, last], path) in old.file_groups().iter().zip(paths) {
                if moved(first) < moved(last + 1) {
                    groups.push([moved(first), moved(last + 1) - 1]);
                    args.push(path);
                }
            }
            keys.retain(|key| !matches!(key, BlockKey::Files(_)));
            if !groups.is_empty() {
                keys.insert(BlockKey::Files(groups));
            }
        }
        let version = fleet.kinds.get(&old.kind).map_or(&old.kind_version, |kind| &kind.version);
        let node_name = |node| escape_name(&fleet.node(node).name);
        BlockDef {
            name: escape_name(name),
            each: Vec::new(),
            kind: old.kind.clone(),
            kind_version: version.clone(),
            inputs: inputs.iter().flatten().map(|input| escape_name(input)).collect(),
            args: args.iter().map(|arg| escape_argument(arg)).collect(),
            runtime: old.runtime,
            output_bytes: old.output_bytes,
            deadline: old.deadline,
            priority: old.priority,
            near: self.near(task).map(node_name),
            deliver: self.deliver(task).into_iter().map(node_name).collect(),
            verify: old.verify,
            gather: old.gather,
            keys,
        }
    }

    pub(super) fn with_dependents(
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
                check_names(names)?;
                self.consumers(&self.name(task), |users, _| open.extend(users));
            }
        }
        Ok(found)
    }

    /// These tasks, each after those of them that it reads.
    pub(super) fn makers_first(&self, mut tasks: BTreeSet<u32>) -> Vec<u32> {
        let mut order = Vec::with_capacity(tasks.len());
        // Depth first, with each task's next input to follow.
        let mut path = Vec::new();
        while let Some((task, position)) = path.pop().or_else(|| Some((tasks.pop_first()?, 0))) {
            if position == self.block(task).input_count {
                order.push(task);
                continue;
            }
            path.push((task, position + 1));
            if let Some(maker) = self.producer(&self.input(task, position))
                && tasks.remove(&maker)
            {
                path.push((maker, 0));
            }
        }
        order
    }
}
