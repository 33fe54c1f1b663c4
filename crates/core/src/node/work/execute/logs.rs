//! The log of a run that ended well. It travels and is released with its task's result.

use crate::ids::JobId;
use crate::io::{Effect, Staged};
use crate::node::shelf::LOGS;
use crate::node::storage::Tenant;
use crate::node::work::WorkMut;
use crate::pack::{Blob, GOOD_LOG, Item, Origin};

impl WorkMut<'_> {
    pub fn job_logged(&mut self, id: JobId, bytes: Staged, blob: Blob) {
        let size = self.cx.full_size(blob.size);
        let has_room = self.storage_mut().make_room(size, Tenant::Output).is_ok();
        let job = self.slots.jobs.get(&id).filter(|it| it.task().is_some());
        let Some(job) = job.filter(|it| has_room && !it.stopping) else {
            return self.cx.effect(Effect::Discard(bytes));
        };
        let (task, run, label) = (job.lineage.task, job.lineage.run, job.label.clone());
        let name = format!("{LOGS}{}/{run}{GOOD_LOG}", job.name);
        let item = Item::new(name, blob, Origin::Log { task, run });
        let item = Item { made: self.cx.wall.stamp(self.cx.now), ..item };
        self.storage_mut().append(item, label, bytes);
    }
}
