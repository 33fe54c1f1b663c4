//! The memory that an indexed plan takes. Every node keeps every plan, so it is counted before it is taken.

use super::{Block, BlockDef, BlockKeys, MAX_PLAN_MEMORY, Plan, PlanError, Values};

/// A block and its templates, apart from their strings.
const TEMPLATE_BLOCK_BYTES: usize = 600;
/// A string is kept as it was written, as a template, and in an index.
const TEMPLATE_STRING_BYTES: usize = 200;
const TABLE_BLOCK_BYTES: usize = 256;
/// Its start, and its place in an index.
pub(super) const TABLE_STRING_BYTES: usize = 12;
const KEY_SET_BYTES: usize = 1024;

fn bytes_of_keys(keys: &BlockKeys) -> usize {
    if keys.is_empty() { 0 } else { KEY_SET_BYTES }
}

impl BlockDef {
    pub(super) fn bytes_as_templates(&self) -> usize {
        let words = self.each.iter().flat_map(|(_, values)| match values {
            Values::List(words) => &words[..],
            Values::Range { .. } => &[],
        });
        let lists = [&self.inputs, &self.args, &self.deliver].into_iter().flatten();
        let strings = lists.chain([&self.name]).chain(&self.near).chain(words);
        let text: usize = strings.map(|it| TEMPLATE_STRING_BYTES + 2 * it.len()).sum();
        TEMPLATE_BLOCK_BYTES + 2 * bytes_of_keys(&self.keys) + text
    }
}

impl Block {
    pub(super) fn bytes_in_table(&self) -> usize {
        TABLE_BLOCK_BYTES + bytes_of_keys(&self.keys)
    }
}

impl Plan {
    /// An estimate, which is the same on every node.
    pub fn memory_bytes(&self) -> usize {
        match &self.table {
            Some(table) => {
                table.bytes() + self.blocks.iter().map(Block::bytes_in_table).sum::<usize>()
            }
            None => self.def.blocks.iter().map(BlockDef::bytes_as_templates).sum(),
        }
    }
}

pub(super) fn check_memory(bytes: usize) -> Result<(), PlanError> {
    if bytes > MAX_PLAN_MEMORY {
        return Err(PlanError::of_plan(format!(
            "the plan would take over {} MiB of every node's memory; submit a file that uses `each`, \
             or split it",
            MAX_PLAN_MEMORY >> 20
        )));
    }
    Ok(())
}
