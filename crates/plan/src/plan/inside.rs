//! Inputs that name a file inside another task's output. A folder is one dataset, so no such name
//! is ever bound, and the task would wait for ever. [`files`](super::files) has the way to say it.

use rustc_hash::FxHashSet;

use super::check::Written;
use super::overlap::may_overlap;
use super::template::Template;
use super::{INTO_FOLDER, MAX_NAME_BYTES, Plan, PlanError};

/// The most inputs that are followed to see what tasks gather. Past that, the plan is let through.
const MOST_FOLLOWED: usize = 2_000_000;

pub fn lies_inside(input: &str, folder: &str) -> String {
    format!(
        "the input {input:?} lies inside the output of the task {folder:?}, so it can never exist; \
         to read one file of that folder, write {:?}",
        [folder, &input[folder.len() + 1..]].join(INTO_FOLDER)
    )
}

impl Plan {
    /// Refuses an input that no task makes, and that lies under the name of a task. A task `site` that
    /// is itself built on `site/0` shows that such names are data of their own.
    pub(super) fn check_inputs_outside(&self, written: &impl Written) -> Result<(), PlanError> {
        self.check_inputs_single(written)?;
        if self.table.is_some() && !self.inputs_outline().meets(self.outputs_outline()) {
            return Ok(());
        }
        let mut search = Search::new(self);
        let mut check = |task: u32, input: &str| match search.enclosing(input) {
            None => Ok(()),
            Some(folder) => {
                let cause = lies_inside(input, folder);
                Err(PlanError::of_key("inputs", cause).in_block(written.block_of(task)))
            }
        };
        if let Some(table) = &self.table {
            let mut tasks = 0..self.task_count();
            return tasks
                .try_for_each(|task| table.inputs(task).try_for_each(|it| check(task, it)));
        }
        for (block, templates) in self.blocks.iter().zip(&self.templates) {
            for (_, input) in templates.inputs.iter().filter(|(_, it)| self.may_enclose(it)) {
                input.all().try_for_each(|input| check(block.tasks.start, &input))?;
            }
        }
        Ok(())
    }

    /// False only if no task is named as a folder of any of the input's names.
    fn may_enclose(&self, input: &Template) -> bool {
        let names = || self.templates.iter().map(|block| &block.name);
        // Whichever is fewer: the input's names to look up, or templates to compare it with.
        input.count() <= self.templates.len() as u64
            || input.holes.iter().any(|hole| hole.axis.uses(b'/'))
            || input.folders().any(|folder| names().any(|name| may_overlap(&folder, name)))
    }
}

impl Template {
    /// The template cut short at each `/` of its literal text. They serve only for comparing.
    fn folders(&self) -> impl Iterator<Item = Self> {
        let texts = [&self.head].into_iter().chain(self.holes.iter().map(|hole| &hole.tail));
        let cuts = texts
            .enumerate()
            .flat_map(|(k, text)| text.match_indices('/').map(move |it| (k, it.0)));
        cuts.map(|(holes, at)| {
            let mut folder = self.clone();
            folder.holes.truncate(holes);
            folder.end().truncate(at);
            folder
        })
    }
}

struct Search<'p> {
    plan: &'p Plan,
    /// Whether a task's name can have each length, which spares most look-ups in a table.
    lengths: [bool; MAX_NAME_BYTES + 1],
    /// Tasks that are built on names under their own.
    gatherers: FxHashSet<u32>,
    followed: usize,
}

impl<'p> Search<'p> {
    fn new(plan: &'p Plan) -> Self {
        let mut lengths = [plan.table.is_none(); MAX_NAME_BYTES + 1];
        if let Some(table) = &plan.table {
            for task in 0..plan.task_count() {
                lengths[table.name(task).len()] = true;
            }
        }
        Self { plan, lengths, gatherers: FxHashSet::default(), followed: 0 }
    }

    /// The name of the task in whose output the input would lie.
    fn enclosing<'i>(&mut self, input: &'i str) -> Option<&'i str> {
        let mut cuts = input
            .rmatch_indices('/')
            .filter(|&(at, _)| self.lengths[at] && !self.plan.is_table_without(&input[..at]));
        let (at, task) = cuts.find_map(|(at, _)| Some((at, self.plan.producer(&input[..at])?)))?;
        let can_exist = self.plan.producer(input).is_some() || self.gathers(task, &input[..=at]);
        (!can_exist).then(|| &input[..at])
    }

    /// Whether the task is built, however indirectly, on a name that starts with `prefix`.
    fn gathers(&mut self, task: u32, prefix: &str) -> bool {
        if self.gatherers.contains(&task) {
            return true;
        }
        let (mut pending, mut seen) = (vec![task], FxHashSet::default());
        while let Some(next) = pending.pop() {
            for position in 0..self.plan.block(next).input_count {
                let input = self.plan.input(next, position);
                self.followed += 1;
                if input.starts_with(prefix) || self.followed > MOST_FOLLOWED {
                    self.gatherers.insert(task);
                    return true;
                }
                pending.extend(self.plan.producer(&input).filter(|&maker| seen.insert(maker)));
            }
        }
        false
    }
}
