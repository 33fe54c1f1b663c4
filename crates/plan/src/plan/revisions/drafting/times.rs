//! A block's times are spans from when its plan begins, so they change as it moves to a revision.

use super::Drafting;
use crate::ids::TaskId;
use crate::plan::revisions::Version;
use crate::plan::{BlockDef, BlockKey};
use crate::time::Millis;

impl Drafting<'_> {
    /// The revision's `start`. That of a repeat which is under way is now, and it says so only to keep the
    /// times of editions exact, since two nodes then cannot make the same plan.
    pub(super) fn start(&self) -> Option<Millis> {
        let start = self.file.def.start()?;
        if self.file.def.repeat().is_none() || start > self.now {
            return Some(start);
        }
        self.file.blocks().iter().any(|it| it.editions().is_some()).then_some(self.now)
    }

    /// Keeps the times of a follower's editions, in a revision that `begins` then. Its deadline gets no
    /// earlier, and stays put if that is a mission time which has yet to come.
    pub(super) fn keep_times(&self, task: TaskId, block: &mut BlockDef, begins: Millis) {
        let relative = self.relatives[&task.plan];
        shift_editions(block, relative.begins, begins);
        let due = relative.begins.saturating_add(block.deadline);
        let is_fixed =
            self.versions.written(&Version::of(task, &relative.plan)).plan.def.is_timed();
        block.deadline = match due.saturating_sub(begins) {
            left if is_fixed && due > begins.max(self.now) => left,
            left => left.max(block.deadline),
        };
    }
}

/// Lets them count from another beginning. One that is over by then is due at once.
pub(super) fn shift_editions(block: &mut BlockDef, from: Millis, to: Millis) {
    let shift = |mut key| {
        if let BlockKey::Editions(editions) = &mut key {
            for at in &mut editions.at {
                *at = from.saturating_add(*at).saturating_sub(to).max(1);
            }
            editions.at.dedup();
        }
        key
    };
    if from != to {
        block.keys = std::mem::take(&mut block.keys).into_iter().map(shift).collect();
    }
}
