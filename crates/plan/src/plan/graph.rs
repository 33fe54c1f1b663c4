//! Which blocks need which, and the urgency that flows along those needs.

use std::cmp::Reverse;

use super::index::ByHead;
use super::overlap::may_overlap;
use super::template::Template;
use super::{MAX_COMPARISONS, Plan, PlanError};

/// Counts comparisons of templates, so that no plan can make their number quadratic.
pub(super) struct Budget(u32);

impl Budget {
    pub fn new() -> Self {
        Self(MAX_COMPARISONS)
    }

    pub fn may_overlap(&mut self, a: &Template, b: &Template) -> Result<bool, PlanError> {
        self.0 = self.0.checked_sub(1).ok_or_else(|| {
            PlanError::of_plan(format!(
                "telling the blocks apart takes more than {MAX_COMPARISONS} comparisons; \
                 merge similar blocks with `each`, or start their names differently"
            ))
        })?;
        Ok(may_overlap(a, b))
    }
}

/// Pairs of a block and a block whose outputs it may need. No true need is missing.
#[derive(Debug, Default)]
pub(super) struct Needs(Vec<(u32, u32)>);

impl Needs {
    pub fn find(plan: &Plan) -> Result<Self, PlanError> {
        let mut pairs = Vec::new();
        let mut budget = Budget::new();
        let mut consider = |user: u32, input: &Template, maker: u32| {
            if budget.may_overlap(input, &plan.templates[maker as usize].name)? {
                pairs.push([user, maker]);
            }
            Ok::<(), PlanError>(())
        };
        let names = ByHead::new(plan.templates.iter().map(|block| &block.name));
        for (k, block) in (0..).zip(&plan.templates) {
            for (_, input) in &block.inputs {
                if input.holes.is_empty() {
                    plan.names.candidates(&input.head).try_for_each(|m| consider(k, input, m))?;
                } else {
                    names.candidates(&input.head).try_for_each(|(_, m)| consider(k, input, m))?;
                }
            }
            if block.name.holes.is_empty() {
                for (user, slot) in plan.inputs.candidates(&block.name.head) {
                    let (_, input) = &plan.templates[user as usize].inputs[slot as usize];
                    if !input.holes.is_empty() {
                        consider(user, input, k)?;
                    }
                }
            }
        }
        Ok(Self::among(pairs.into_iter()))
    }

    pub fn among(pairs: impl Iterator<Item = [u32; 2]>) -> Self {
        let mut pairs: Vec<_> = pairs.map(|[user, maker]| (user, maker)).collect();
        pairs.sort_unstable();
        pairs.dedup();
        pairs.shrink_to_fit();
        Self(pairs)
    }

    fn of(&self, block: usize) -> impl Iterator<Item = usize> {
        let first = self.0.partition_point(|&(user, _)| (user as usize) < block);
        let own = self.0[first..].iter().take_while(move |&&(user, _)| user as usize == block);
        own.map(|&(_, maker)| maker as usize)
    }

    /// For each block, the least of the values of itself and of all the blocks that need it.
    pub fn least_downstream<T: Ord + Copy>(&self, values: impl Iterator<Item = T>) -> Vec<T> {
        let mut least: Vec<T> = values.collect();
        let mut open: Vec<usize> = self.0.iter().map(|&(user, _)| user as usize).collect();
        open.dedup();
        // With the least values spreading first, each block changes at most once.
        open.sort_unstable_by_key(|&block| Reverse(least[block]));
        while let Some(user) = open.pop() {
            for maker in self.of(user) {
                if least[user] < least[maker] {
                    least[maker] = least[user];
                    open.push(maker);
                }
            }
        }
        least
    }

    /// The blocks that lie on a loop of needs, or that a loop needs.
    pub fn looping(&self, blocks: usize) -> Vec<bool> {
        let mut users = vec![0u32; blocks];
        for &(_, maker) in &self.0 {
            users[maker as usize] += 1;
        }
        let mut unneeded: Vec<usize> = (0..blocks).filter(|&block| users[block] == 0).collect();
        while let Some(user) = unneeded.pop() {
            for maker in self.of(user) {
                users[maker] -= 1;
                if users[maker] == 0 {
                    unneeded.push(maker);
                }
            }
        }
        users.iter().map(|&count| count > 0).collect()
    }
}

impl Plan {
    /// `false` if it is certain that no so many tasks each need the next.
    pub fn may_have_chain_of(&self, length: u32) -> bool {
        // A table keeps no needs among blocks, but can tell those among its tasks in one pass.
        let of_tasks = self.table.as_ref().map(|table| Needs::among(table.needs()));
        let (needs, count) = match &of_tasks {
            Some(needs) => (needs, self.task_count() as usize),
            None => (&self.needs, self.blocks.len()),
        };
        let mut needed: Vec<usize> = (0..count).collect();
        for _ in 1..length {
            needed = needed.iter().flat_map(|&block| needs.of(block)).collect();
            needed.sort_unstable();
            needed.dedup();
        }
        !needed.is_empty()
    }

    /// Whether the task's result is an input in more places than this. A table is not read further.
    pub fn has_more_readers(&self, task: u32, than: usize) -> bool {
        let (name, mut readers) = (self.name(task), 0);
        if let Some(table) = &self.table {
            return table.has_more_readers(&name, than);
        }
        self.consumers(&name, |tasks, _| readers += tasks.len());
        readers > than
    }

    pub(super) fn spread_urgency(&mut self) {
        let deadlines = self.needs.least_downstream(self.blocks.iter().map(|b| b.deadline));
        let ranks = self.needs.least_downstream(self.blocks.iter().map(|b| Reverse(b.priority)));
        for ((block, deadline), rank) in self.blocks.iter_mut().zip(deadlines).zip(ranks) {
            (block.urgent_deadline, block.urgent_priority) = (deadline, rank.0);
        }
    }
}
