//! Telling that two plans were made of one file.

use std::collections::BTreeSet;

use super::{BlockDef, Plan, PlanKey, Repeat};
use crate::fleet::Fleet;

impl Plan {
    /// Whether both have the same tasks, if not the same indices, versions or substitutes. Tools that save a plan may
    /// reorder the keys of `each`, and the versions are those of the node that took the file.
    pub fn is_same_file(&self, other: &Self, fleet: &Fleet) -> bool {
        // A large redo keeps templates, which release 0.7.0 spelled out.
        let are_redos = self.def.redone().is_some() && other.def.redone().is_some();
        let as_written = |plan: &Self| {
            let mut def = plan.def.clone();
            def.blocks.retain(|_| !are_redos);
            for block in &mut def.blocks {
                block.each.sort_by(|a, b| a.0.cmp(&b.0));
                block.kind_version.clear();
            }
            def.keys.retain(|key| !matches!(key, PlanKey::Renewal(_) | PlanKey::Redo(_)));
            if let Some(repeat) = def.repeat().cloned() {
                def.keys.remove(&PlanKey::Repeat(repeat.clone()));
                def.keys.insert(PlanKey::Repeat(Repeat { standing: [0; 8], ..repeat }));
            }
            def
        };
        let row = |plan: &Self, task| {
            let inputs = Vec::from_iter(plan.inputs(task).into_iter().map(Some));
            let block = plan.spell_out(task, &plan.name(task), &inputs, fleet);
            let deliver = BTreeSet::from_iter(block.deliver).into_iter().collect();
            BlockDef { kind_version: String::new(), deliver, ..block }
        };
        // A table no longer knows its variables, so its rows must be in the same order.
        let have_same_rows = || (0..self.task_count()).all(|it| row(self, it) == row(other, it));
        std::ptr::eq(self, other)
            || self.content_hash() == other.content_hash()
            || self.task_count() == other.task_count()
                && as_written(self) == as_written(other)
                && (!are_redos && self.table.is_none() && other.table.is_none() || have_same_rows())
    }
}
