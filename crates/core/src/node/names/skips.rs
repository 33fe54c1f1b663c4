//! The name of a skipped task can have another source, which its readers have done without.
//!
//! If that is another plan's task, the name is [late](super::revival) once that task has a result.
//! Before then it may yet be skipped too, and a flag cannot be taken back. If it is raw data, the
//! skipped task is flagged.

use std::ops::Range;

use super::{Names, NamesMut};
use crate::ids::{NameKey, PlanId, TaskId};

impl Names {
    /// Those of these tasks that make the name of a skipped one, and had no result when last seen.
    pub fn stand_ins(&self, plan: PlanId, tasks: Range<u32>) -> Vec<Range<u32>> {
        self.stand_ins.range(TaskId::range(plan, tasks)).map(|task| task.alone()).collect()
    }
}

impl NamesMut<'_> {
    /// Takes tasks whose cells have changed.
    pub(super) fn review_other_sources(&mut self, plan: PlanId, tasks: Range<u32>) {
        self.find_other_sources(plan, tasks.clone());
        let range = TaskId::range(plan, tasks);
        let made = self.names.stand_ins.extract_if(range, |&task| self.cx.has_result(task));
        for task in made {
            self.names.seals.late.add_output(self.plans[&plan].plan.name(task.index));
        }
    }

    /// Takes a new plan, which may make what others have skipped.
    pub(super) fn review_skips_around(&mut self, plan: PlanId) {
        let rivals = self.plans.makers_under(self.plans[&plan].plan.outputs_outline().prefixes());
        for rival in rivals.into_iter().filter(|&rival| rival != plan) {
            self.find_other_sources(rival, 0..u32::MAX);
        }
    }

    fn find_other_sources(&mut self, plan: PlanId, tasks: Range<u32>) {
        let Some(known) = self.plans.get(&plan) else { return };
        let cells = self.cx.ledger.tasks(plan, tasks.start..tasks.end.min(known.plan.task_count()));
        let skipped = cells.filter(|(_, cell)| cell.skipped()).map(|(tasks, _)| tasks);
        for index in Vec::from_iter(skipped).into_iter().flatten() {
            let name = known.plan.name(index);
            if self.names.rolls.bindings(NameKey::of(&name)).next().is_some() {
                self.cx.flag(TaskId { plan, index });
            }
            for other in self.plans.producers(&name).filter(|other| other.plan != plan) {
                match self.cx.has_result(other) {
                    true => self.names.seals.late.add_output(name.clone()),
                    false => _ = self.names.stand_ins.insert(other),
                }
            }
        }
    }
}
