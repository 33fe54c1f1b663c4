//! Telling that two plans were made of one file.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::keys::encode;
use super::{BlockDef, Plan, PlanDef, PlanKey, Repeat};
use crate::fleet::Fleet;

/// A digest of a plan's file. It is stored, so a change to what it covers needs a new variant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Likeness {
    OfTemplates(u64),
    OfRows(u64),
}

impl Likeness {
    /// True only if their plans are of different files.
    pub fn rules_out(self, other: Self) -> bool {
        std::mem::discriminant(&self) == std::mem::discriminant(&other) && self != other
    }
}

impl Plan {
    /// Whether both have the same tasks, if not the same indices, versions or substitutes. Tools that save a plan may
    /// reorder the keys of `each`, and the versions are those of the node that took the file.
    pub fn is_same_file(&self, other: &Self, fleet: &Fleet) -> bool {
        // A large redo keeps templates, which release 0.7.0 spelled out.
        let are_redos = self.def.redone().is_some() && other.def.redone().is_some();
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
                && self.as_written(are_redos) == other.as_written(are_redos)
                && (!are_redos && self.table.is_none() && other.table.is_none() || have_same_rows())
    }

    fn as_written(&self, without_blocks: bool) -> PlanDef {
        let mut def = self.def.clone();
        def.blocks.retain(|_| !without_blocks);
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
    }

    /// It covers only what [`Self::is_same_file`] compares, and nothing that depends on the fleet file.
    pub fn likeness(&self) -> Likeness {
        *self.likeness.get_or_init(|| {
            if self.table.is_none() && self.def.redone().is_none() {
                return Likeness::OfTemplates(xxh3_64(&self.as_written(false).encode()));
            }
            let mut rows = Xxh3::new();
            for (task, it) in
                self.blocks.iter().flat_map(|it| it.tasks.clone().map(move |task| (task, it)))
            {
                let strings =
                    (self.name(task), self.inputs(task), self.args_and_files(task), &it.kind);
                let terms = (it.runtime, it.output_bytes, it.deadline, it.priority);
                rows.update(&encode(&(strings, terms, it.verify, it.gather, &it.keys)));
            }
            Likeness::OfRows(rows.digest())
        })
    }
}
