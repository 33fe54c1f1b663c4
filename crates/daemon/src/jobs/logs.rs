//! Keeps the log of one good run for each kind and plan, since libraries warn there.

use std::collections::HashSet;

use corvid_core::ids::PlanId;
use corvid_core::io::{Event, Job};
use parking_lot::Mutex;

use crate::handle::Handle;

/// Each node sends its own home.
const MOST_BYTES: usize = 4_000;

/// The plans and kinds of which this start has kept one.
#[derive(Default)]
pub struct GoodLogs(Mutex<HashSet<(PlanId, String)>>);

impl GoodLogs {
    /// It is no loss if that fails.
    pub async fn offer(&self, handle: &Handle, job: &Job, log: &str) {
        let is_of_no_use = job.is_check() || log.trim().is_empty();
        if is_of_no_use || !self.0.lock().insert((job.task.plan, job.kind.clone())) {
            return;
        }
        let end = &log[log.ceil_char_boundary(log.len().saturating_sub(MOST_BYTES))..];
        let text = if end.len() < log.len() { format!("[log cut]\n{end}") } else { log.into() };
        if let Ok(bytes) = handle.store().stage(text.as_bytes(), false)
            && handle.synced([bytes.written()]).await.is_ok()
        {
            let blob = bytes.blob;
            handle.tell(Event::Logged { job: job.id, blob, log: handle.store().hold(bytes) });
        }
    }
}
