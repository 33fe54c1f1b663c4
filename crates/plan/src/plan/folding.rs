//! Keeping the templates of a block whose tasks are all copied into a redo or a revision.
//!
//! The templates are guessed from the first copy, and kept only if they give every copy exactly.

use std::collections::BTreeSet;

use super::template::escape_name;
use super::{BlockDef, Draft, Plan, PlanDef, PlanError};
use crate::fleet::Fleet;
use crate::ids::TaskId;

/// Copies of fewer tasks and inputs are small when spelled out, and so have the ids that they always had.
const FEWEST_NAMES: u64 = 50_000;
/// A block with fewer saves too little to be worth comparing.
const FEWEST_OF_BLOCK: u64 = 16;

impl Draft {
    /// The copies of these tasks, in their order. `spell` gives that of the task at a position.
    pub(super) fn of_copies(
        tasks: &[(TaskId, &Plan)],
        fleet: &Fleet,
        mut spell: impl FnMut(usize) -> Result<BlockDef, PlanError>,
    ) -> Result<Self, PlanError> {
        let is_large = names_in(tasks) >= FEWEST_NAMES;
        let (mut draft, mut first) = (Self::default(), 0);
        let share_a_block = |(a, plan): &(TaskId, &Plan), (b, other): &(TaskId, &Plan)| {
            std::ptr::eq(*plan, *other)
                && b.follows(*a)
                && plan.block(a.index).tasks.contains(&b.index)
        };
        for run in tasks.chunk_by(share_a_block) {
            let (task, plan) = run[0];
            let is_whole = plan.table.is_none() && plan.block(task.index).tasks.len() == run.len();
            let folded = match is_large && is_whole && names_in(run) >= FEWEST_OF_BLOCK {
                true => plan.fold(task.index, fleet, |offset| spell(first + offset as usize))?,
                false => None,
            };
            if let Some(block) = folded {
                draft.push(&block);
            } else {
                for position in first..first + run.len() {
                    draft.push(&spell(position)?);
                    draft.check_size()?;
                }
            }
            first += run.len();
        }
        Ok(draft)
    }
}

fn names_in(tasks: &[(TaskId, &Plan)]) -> u64 {
    tasks.iter().map(|(task, plan)| 1 + u64::from(plan.block(task.index).input_count)).sum()
}

impl Plan {
    /// One block for the copies of all the tasks of the block that begins at `first`.
    fn fold(
        &self,
        first: u32,
        fleet: &Fleet,
        mut spell: impl FnMut(u32) -> Result<BlockDef, PlanError>,
    ) -> Result<Option<BlockDef>, PlanError> {
        let Some(guess) = self.guess_templates(first, spell(0)?) else { return Ok(None) };
        let def = PlanDef { blocks: vec![guess], ..PlanDef::default() };
        let count = self.block(first).tasks.len() as u32;
        let Some(folded) = Self::new(def, fleet).ok().filter(|it| it.task_count() == count) else {
            return Ok(None);
        };
        let sorted = |block: BlockDef| {
            let deliver = BTreeSet::from_iter(block.deliver).into_iter().collect();
            BlockDef { deliver, ..block }
        };
        for task in 0..count {
            let inputs = Vec::from_iter(folded.inputs(task).into_iter().map(Some));
            let given = folded.spell_out(task, &folded.name(task), &inputs, fleet);
            if sorted(given) != sorted(spell(task)?) {
                return Ok(None);
            }
        }
        Ok(folded.into_def().blocks.pop())
    }

    /// The block's templates, with what the `copy` of its first task has before and after each name.
    fn guess_templates(&self, first: u32, copy: BlockDef) -> Option<BlockDef> {
        let block = self.block_index(first);
        let old = &self.def.blocks[block];
        let renamed = |template: &str, name: String, new: &str| {
            let (before, after) = new.rsplit_once(&escape_name(&name))?;
            Some([before, template, after].concat())
        };
        let inputs = old.inputs.iter().zip(&self.templates[block].inputs);
        let inputs = inputs.map(|(template, &(position, _))| {
            renamed(template, self.input(first, position), copy.inputs.get(position as usize)?)
        });
        let added = copy.deliver.iter().skip(self.deliver(first).len());
        Some(BlockDef {
            name: renamed(&old.name, self.name(first), &copy.name)?,
            each: old.each.clone(),
            inputs: inputs.collect::<Option<_>>()?,
            args: old.args.clone(),
            near: old.near.clone(),
            deliver: old.deliver.iter().chain(added).cloned().collect(),
            ..copy
        })
    }
}
