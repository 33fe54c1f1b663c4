//! From a dataset's name, or a prefix, to the tasks that make or read it.

use std::collections::BTreeSet;
use std::ops::{ControlFlow, Range};

use super::{Block, overlap};
use super::{Plan, Templates};

impl Plan {
    /// The task whose output has this name.
    pub fn producer(&self, name: &str) -> Option<u32> {
        let mut first = None;
        self.producers(name, |task| first = Some(task.min(first.unwrap_or(task))));
        first
    }

    /// A name that both plans give to an output, if there is one.
    pub fn shared_output(&self, other: &Self) -> Option<String> {
        if let (Some(own), Some(other)) = (&self.table, &other.table) {
            return own.shared_name(other).map(Into::into);
        }
        let mut pairs = [(self, other), (other, self)];
        pairs.sort_by_key(|(plan, _)| plan.task_count());
        if let Some((table, plan, other)) =
            pairs.iter().find_map(|(plan, other)| Some((plan.table.as_ref()?, plan, other)))
        {
            let mut names = (0..plan.task_count()).map(|task| table.name(task));
            return names.find(|name| other.producer(name).is_some()).map(Into::into);
        }
        let suspect = |(block, templates): &(&Block, &Templates)| {
            // Whichever is fewer: the block's names to look up, or templates to compare it with.
            block.tasks.len() <= other.templates.len()
                || other.templates.iter().any(|o| overlap::may_overlap(&templates.name, &o.name))
        };
        let tasks = self.blocks.iter().zip(&self.templates).filter(suspect);
        let mut names = tasks.flat_map(|(block, _)| block.tasks.clone()).map(|t| self.name(t));
        names.find(|name| other.producer(name).is_some())
    }

    /// Calls `found(tasks, position)` for every place where the name is an input.
    pub fn consumers(&self, name: &str, mut found: impl FnMut(Range<u32>, u32)) {
        self.written_as(name).for_each(|written| self.written_consumers(written, &mut found));
    }

    pub(super) fn written_consumers(&self, name: &str, mut found: impl FnMut(Range<u32>, u32)) {
        if let Some(table) = &self.table {
            return table.consumers(name, found);
        }
        for (block, slot) in self.inputs.candidates(name) {
            let templates = &self.templates[block as usize];
            let (first, input) = &templates.inputs[slot as usize];
            input.matches(name, |combinations, variant| {
                let task = |combination| self.task(block, combination, 0);
                found(task(combinations.start)..task(combinations.end), first + variant);
            });
        }
    }

    /// The tasks whose names may be in a set. `has_under` tells whether any of the set starts with a
    /// prefix, which rules out a new sol's blocks without a look at each name.
    pub fn tasks_among(&self, has_under: impl Fn(&str) -> bool) -> Vec<Range<u32>> {
        let may_be =
            |&k: &usize| self.table.is_some() || self.templates[k].name.may_be_among(&has_under);
        (0..self.blocks.len()).filter(may_be).map(|k| self.blocks[k].tasks.clone()).collect()
    }

    /// The same for the positions of the inputs of this task's block.
    pub fn inputs_among(&self, task: u32, has_under: impl Fn(&str) -> bool) -> Vec<u32> {
        if self.table.is_some() || !self.substitutes.is_empty() {
            return (0..self.block(task).input_count).collect();
        }
        let inputs = self.locate(task).0.inputs.iter();
        let inputs = inputs.filter(|(_, input)| input.may_be_among(&has_under));
        inputs.flat_map(|(first, input)| *first..first + input.variants()).collect()
    }

    /// The name of some task that starts with this.
    pub fn output_under(&self, prefix: &str) -> Option<String> {
        if let Some(table) = &self.table {
            return table.names().under(prefix).next();
        }
        self.templates.iter().find_map(|block| block.name.first_under(prefix))
    }

    /// Those of these tasks whose names start with `prefix`.
    pub fn named_under(&self, prefix: &str, tasks: Range<u32>) -> impl Iterator<Item = u32> {
        let mut text = String::new();
        tasks.filter(move |&task| {
            if let Some(table) = &self.table {
                return table.name(task).starts_with(prefix);
            }
            let (Templates { name, .. }, combination, variant) = self.locate(task);
            name.head.starts_with(prefix)
                || prefix.starts_with(&name.head) && {
                    text.clear();
                    name.write(combination, variant, &mut text);
                    text.starts_with(prefix)
                }
        })
    }

    /// The name of some input that starts with this.
    pub fn input_under(&self, prefix: &str) -> Option<String> {
        if let Some(table) = &self.table {
            return table.input_texts().under(prefix).next();
        }
        self.input_templates().find_map(|input| input.first_under(prefix))
    }

    /// The names of all inputs that start with this.
    pub fn inputs_under(&self, prefix: &str) -> BTreeSet<String> {
        if let Some(table) = &self.table {
            return table.input_texts().under(prefix).collect();
        }
        let mut names = BTreeSet::new();
        for input in self.input_templates() {
            let _ = input.starting_with(prefix, &mut |name| {
                names.insert(name.to_owned());
                ControlFlow::<()>::Continue(())
            });
        }
        names
    }

    /// Gives the tasks with this name, which are one at most in a plan that passed its check.
    pub(super) fn producers(&self, name: &str, mut found: impl FnMut(u32)) {
        if let Some(table) = &self.table {
            return table.producers(name).for_each(found);
        }
        for block in self.names.candidates(name) {
            self.templates[block as usize].name.matches(name, |combinations, variant| {
                // Two of a run are enough to show that the name is used twice.
                for c in combinations.take(2) {
                    found(self.task(block, c, variant));
                }
            });
        }
    }
}
