//! Tasks that one process makes together.
//!
//! Each output of a written task is an ordinary task in a block of its own, with its own token and
//! votes. Any of them can be made alone, by running the whole program and keeping one file.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::check::Written;
use super::{Block, BlockKey, Plan, PlanError};

/// The most outputs of one process.
pub const MAX_OUTPUTS: usize = 16;

/// What makes a block's tasks one output of several.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Output {
    /// The names of all outputs of the process, the most urgent first.
    pub names: Vec<String>,
    /// The place of this one among them. The last part of each task's name starts with that name.
    pub own: u8,
    /// Its path in the folder that the program writes.
    pub file: String,
    /// It is saved as raw data is, and goes home only when it is asked for.
    pub on_request: bool,
}

impl Output {
    /// What stands before and after `/` and this output's name in the name of a task.
    fn split<'n>(&self, name: &'n str) -> Option<(&'n str, &'n str)> {
        let (process, last) = name.rsplit_once('/')?;
        Some((process, last.strip_prefix(self.names.get(usize::from(self.own))?)?))
    }
}

impl Block {
    pub fn output(&self) -> Option<&Output> {
        self.keys.iter().find_map(|key| match key {
            BlockKey::Output(output) => Some(output),
            _ => None,
        })
    }

    pub fn is_on_request(&self) -> bool {
        self.output().is_some_and(|output| output.on_request)
    }

    /// Whether its tasks are usually made by the run of a more urgent output.
    pub fn rides(&self) -> bool {
        self.output().is_some_and(|output| output.own > 0)
    }
}

impl Plan {
    /// The tasks that the same process makes, this one included, the most urgent first.
    pub fn outputs_with(&self, task: u32) -> Vec<u32> {
        let Some(output) = self.block(task).output() else { return vec![task] };
        let (block, own) = (self.block_index(task), usize::from(output.own));
        if self.aligned.get_or_init(|| self.find_aligned())[block] {
            let offset = task - self.blocks[block].tasks.start;
            let blocks = &self.blocks[block - own..][..output.names.len()];
            return blocks.iter().map(|it| it.tasks.start + offset).collect();
        }
        let name = self.name(task);
        let Some((process, suffix)) = output.split(&name) else { return vec![task] };
        // A revision gives no tag to an output that it adds.
        let suffix = suffix.strip_suffix(self.revision_tag()).unwrap_or(suffix);
        let find = |(place, other): (u8, &String)| {
            if place == output.own {
                return Some(task);
            }
            let sibling = self.version_of(&format!("{process}/{other}{suffix}"))?;
            let its = self.block(sibling).output()?;
            (its.own == place && its.names == output.names).then_some(sibling)
        };
        (0..=u8::MAX).zip(&output.names).filter_map(find).collect()
    }

    /// For each block, whether it is among neighbours that are all the outputs of the same processes, and
    /// number them alike. So they are as a planner wrote them, and no name need be looked up.
    fn find_aligned(&self) -> Box<[bool]> {
        let is_group = |first: usize, names: &[String]| {
            let numbering =
                |(place, name): (usize, &String)| {
                    let (def, output) = (
                        self.def.blocks.get(first + place)?,
                        self.blocks.get(first + place)?.output()?,
                    );
                    let (process, last) = def.name.rsplit_once('/')?;
                    let is_plain = last == name && !name.contains(['{', '}', '*']);
                    (is_plain && usize::from(output.own) == place && output.names == names)
                        .then_some((process, &def.each, &def.near, &def.inputs))
                };
            let all = Vec::from_iter(names.iter().enumerate().map(numbering));
            all.iter().all(|it| it.is_some() && *it == all[0])
        };
        let mut aligned = Box::<[bool]>::from(vec![false; self.blocks.len()]);
        for (first, block) in
            self.blocks.iter().enumerate().filter(|_| self.def.revision().is_none())
        {
            if let Some(Output { names, own: 0, .. }) = block.output()
                && is_group(first, names)
            {
                aligned[first..first + names.len()].fill(true);
            }
        }
        aligned
    }

    pub(super) fn output_names(&self) -> &BTreeSet<String> {
        self.output_names.get_or_init(|| {
            let outputs = self.blocks.iter().filter_map(Block::output);
            outputs.filter_map(|it| it.names.get(usize::from(it.own)).cloned()).collect()
        })
    }

    /// The outputs of the task that was written with this name. Empty if there is none with several.
    pub fn outputs_of(&self, process: &str) -> Vec<u32> {
        let names = self.output_names();
        let mut tasks = names.iter().filter_map(|name| self.producer(&format!("{process}/{name}")));
        let first = tasks.find(|&task| self.block(task).output().is_some());
        first.map_or_else(Vec::new, |task| self.outputs_with(task))
    }

    /// Why nothing can read this name, if it stands for several outputs.
    pub fn explain_several(&self, input: &str) -> Option<String> {
        let first = *self.outputs_of(input).first().filter(|_| self.producer(input).is_none())?;
        Some(format!(
            "the input {input:?} is a task with `outputs`, so it can never exist; read one of them, \
             such as {:?}",
            self.name(first)
        ))
    }

    /// Refuses such an input. In a block of templates, the first and last task stand for the rest.
    pub(super) fn check_inputs_single(&self, written: &impl Written) -> Result<(), PlanError> {
        if self.blocks.iter().all(|block| block.output().is_none()) {
            return Ok(());
        }
        for block in &self.blocks {
            let stride = if self.table.is_some() { 1 } else { (block.tasks.len() - 1).max(1) };
            for task in block.tasks.clone().step_by(stride) {
                if let Some(cause) =
                    self.inputs(task).iter().find_map(|it| self.explain_several(it))
                {
                    return Err(PlanError::of_key("inputs", cause).in_block(written.block_of(task)));
                }
            }
        }
        Ok(())
    }
}
