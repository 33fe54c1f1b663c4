//! A plan's tasks spelled out, as they are stored and sent. [`Table`](super::table) indexes them.

use std::iter;

use serde::{Deserialize, Serialize};

use super::keys::Tail;
use super::{Block, MAX_PLAN_BYTES, NodesByName, PlanDef, Templates, same_version};
use crate::ids::{Hash, NodeId};
use crate::time::Millis;

/// Ends each string. No name or argument can hold it.
pub(super) const END: char = '\0';
const MOST_BLOCKS: usize = MAX_PLAN_BYTES / 512;

/// An urgent deadline and priority.
pub(super) type Urgency = (Millis, u8);

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Rows {
    pub name: String,
    pub witnesses: Vec<NodeId>,
    /// That of the definition that it was made from.
    pub content_hash: Hash,
    /// One for each block.
    pub shares: Vec<Share>,
    /// For each task its name, its inputs and its arguments.
    pub text: String,
}

/// What the tasks of a block share besides the [`Block`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Share {
    pub args: u32,
    pub near: Option<NodeId>,
    pub deliver: Vec<NodeId>,
}

impl Rows {
    pub fn new(def: &PlanDef, content_hash: Hash) -> Self {
        let (name, witnesses) = (def.name.clone(), def.witnesses.clone());
        Self { name, witnesses, content_hash, shares: Vec::new(), text: String::new() }
    }

    /// Adds a block's tasks, which join the last of `blocks` if they share all but their strings.
    /// Says whether the rows are still within their limits.
    pub fn spell_out(
        &mut self,
        block: &Block,
        templates: &Templates,
        nodes: &NodesByName,
        blocks: &mut Vec<Block>,
        most_text: usize,
    ) -> bool {
        let variants = templates.name.variants();
        for (task, offset) in block.tasks.clone().zip(0..) {
            let combination = offset / variants;
            let inputs = templates
                .inputs
                .iter()
                .flat_map(|(_, input)| (0..input.variants()).map(move |variant| (input, variant)));
            let args = templates.args.iter().map(|arg| (arg, 0));
            let name = (&templates.name, offset % variants);
            for (template, variant) in iter::once(name).chain(inputs).chain(args) {
                template.write(combination, variant, &mut self.text);
                self.text.push(END);
                if self.text.len() > most_text.min(MAX_PLAN_BYTES) {
                    return false;
                }
            }
            if blocks.len() > MOST_BLOCKS {
                return false;
            }
            let share = Share {
                args: templates.args.len() as u32,
                near: templates.near(combination, nodes),
                deliver: templates.deliver(combination, nodes),
            };
            match blocks.last_mut() {
                Some(last) if last.is_like(block) && self.shares.last() == Some(&share) => {
                    last.tasks.end += 1;
                }
                _ => {
                    blocks.push(Block { tasks: task..task + 1, ..block.clone() });
                    self.shares.push(share);
                }
            }
        }
        true
    }

    /// Cuts the blocks wherever the urgency changes. `changes` gives, in order from task 0, tasks
    /// and the urgency from each on.
    pub fn cut_by_urgency(
        &mut self,
        blocks: Vec<Block>,
        changes: impl Iterator<Item = (u32, Urgency)>,
    ) -> Vec<Block> {
        let (mut changes, mut urgency) = (changes.peekable(), Urgency::default());
        let mut cut = Vec::with_capacity(blocks.len());
        for (block, share) in blocks.into_iter().zip(std::mem::take(&mut self.shares)) {
            let mut start = block.tasks.start;
            while start < block.tasks.end {
                urgency = changes.next_if(|change| change.0 == start).map_or(urgency, |c| c.1);
                while changes.next_if(|change| change.1 == urgency).is_some() {}
                let end = changes.peek().map_or(u32::MAX, |change| change.0).min(block.tasks.end);
                let (urgent_deadline, urgent_priority) = urgency;
                cut.push(Block {
                    tasks: start..end,
                    urgent_deadline,
                    urgent_priority,
                    ..block.clone()
                });
                self.shares.push(share.clone());
                start = end;
            }
        }
        cut
    }

    /// Whether another node will take these rows and blocks.
    pub fn fit_with(&self, blocks: &[Block], tail: &Tail) -> bool {
        let size = postcard::experimental::serialized_size(&(self, blocks, tail));
        blocks.len() <= MOST_BLOCKS && size.is_ok_and(|size| size <= MAX_PLAN_BYTES)
    }
}

impl Block {
    fn is_like(&self, other: &Self) -> bool {
        let traits = |b: &Self| {
            let urgency = (b.deadline, b.priority);
            (b.runtime, b.output_bytes, urgency, b.verify, b.gather, b.input_count, b.lead)
        };
        self.kind == other.kind
            && same_version(&self.kind_version, &other.kind_version)
            && traits(self) == traits(other)
            && self.keys == other.keys
    }
}
