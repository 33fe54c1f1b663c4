//! What some tasks read, and which tasks of a plan make it, decided on the templates where it can be.

use std::ops::Range;

use super::axis::Axis;
use super::overlap::may_overlap;
use super::template::{Hole, Source, Template};
use super::{Block, Plan};

/// Comparing more pairs of blocks than this would cost more than it could save.
const MOST_PAIRS: usize = 1_000_000;

/// The names that neighbouring tasks of one block read through one entry of `inputs`, or through all
/// of them if the plan is a table or has substitutes.
pub struct Reads<'p> {
    plan: &'p Plan,
    tasks: Range<u32>,
    template: Option<&'p Template>,
}

/// The tasks of a plan that make any of some names.
pub enum Makers {
    Exactly(Vec<Range<u32>>),
    /// Only the names themselves can tell which of these.
    Among(Vec<Range<u32>>),
}

impl Plan {
    /// Whether both are tables, and this reads nothing that the other makes. Tables have no
    /// templates to compare, and one pass over their indexes is far quicker than a search a name.
    pub fn is_table_apart_from(&self, maker: &Self) -> bool {
        self.table.as_ref().zip(maker.table.as_ref()).is_some_and(|(own, it)| !own.reads_from(it))
    }

    /// Whether it may read what the other makes. `false` is certain.
    pub fn may_read_from(&self, maker: &Self) -> bool {
        let blocks = self.blocks.iter().filter(|block| block.input_count > 0);
        let has_maker = |reads: Reads| {
            let (Makers::Exactly(all) | Makers::Among(all)) = reads.makers_in(maker, |_| true);
            !all.is_empty()
        };
        self.inputs_outline().meets(maker.outputs_outline())
            && !self.is_table_apart_from(maker)
            && (self.blocks.len() * maker.blocks.len() > MOST_PAIRS
                || blocks.flat_map(|block| self.reads(block.tasks.clone())).any(has_maker))
    }

    /// The tasks must be of one block.
    pub fn reads(&self, tasks: Range<u32>) -> Vec<Reads<'_>> {
        let reads = |template| Reads { plan: self, tasks: tasks.clone(), template };
        if self.table.is_some() || !self.substitutes.is_empty() {
            return vec![reads(None)];
        }
        self.locate(tasks.start).0.inputs.iter().map(|(_, it)| reads(Some(it))).collect()
    }
}

impl Reads<'_> {
    fn is_whole_block(&self) -> bool {
        self.plan.block(self.tasks.start).tasks == self.tasks
    }

    /// Those that give different strings, unless all do.
    fn combinations(&self, template: &Template) -> Range<u32> {
        let [first, last] = [self.tasks.start, self.tasks.end - 1].map(|t| self.plan.locate(t).1);
        first..1 + if template.varies() { last } else { first }
    }

    /// What all the names start with.
    pub fn prefix(&self) -> &str {
        self.template.map_or("", |template| &template.head)
    }

    /// At most how many names [`Self::for_each`] gives.
    pub fn count(&self) -> u64 {
        let (tasks, each) = match self.template {
            Some(template) => (self.combinations(template).len(), template.variants()),
            None => (self.tasks.len(), self.plan.block(self.tasks.start).input_count),
        };
        tasks as u64 * u64::from(each)
    }

    pub fn for_each(&self, mut visit: impl FnMut(&str)) {
        match (self.template, &self.plan.table) {
            (Some(template), _) if self.is_whole_block() => {
                for it in template.all() {
                    visit(&it);
                }
            }
            (Some(template), _) => {
                let names = self.combinations(template).flat_map(|it| template.expand(it));
                for name in names {
                    visit(&name);
                }
            }
            (None, Some(table)) => {
                self.tasks.clone().flat_map(|task| table.inputs(task)).for_each(visit);
            }
            (None, None) => {
                for name in self.tasks.clone().flat_map(|task| self.plan.inputs(task)) {
                    visit(&name);
                }
            }
        }
    }

    /// Looks only at the blocks that `matter`.
    pub fn makers_in(&self, plan: &Plan, matters: impl Fn(&Block) -> bool) -> Makers {
        let (mut makers, mut exact) = (Vec::new(), true);
        for (k, block) in plan.blocks.iter().enumerate().filter(|(_, block)| matters(block)) {
            match self.template.zip(plan.templates.get(k)) {
                Some((input, output)) if !may_overlap(input, &output.name) => continue,
                Some((input, output)) => {
                    exact &= self.is_whole_block() && covers(input, &output.name)
                }
                None => exact = false,
            }
            makers.push(block.tasks.clone());
        }
        if exact { Makers::Exactly(makers) } else { Makers::Among(makers) }
    }
}

/// Whether it is certain that `input` gives every string that `output` does.
fn covers(input: &Template, output: &Template) -> bool {
    let includes = |(own, other): (&Hole, &Hole)| {
        let has_values = match (&own.axis, &other.axis) {
            (
                &Axis::Numbers { first, last, width },
                &Axis::Numbers { first: from, last: to, width: padding },
            ) => first <= from && to <= last && width == padding,
            (axis, Axis::Words(words)) => words.list.iter().all(|it| axis.contains(it.as_bytes())),
            (Axis::Words(_), Axis::Numbers { .. }) => false,
        };
        own.source != Source::Repeat && own.tail == other.tail && has_values
    };
    input.head == output.head
        && input.holes.len() == output.holes.len()
        && input.holes.iter().zip(&output.holes).all(includes)
}
