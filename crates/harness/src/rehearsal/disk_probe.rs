//! Measures the host's disk from outside the nodes.
//!
//! A node's own slow commit proves nothing about the host, since the node may have given it too
//! much to do. A sync of one block of an otherwise idle file does.

use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use corvid_core::time::{Millis, SECOND};

use super::notes::Note;
use super::stage::Stage;
use crate::error::{At, Result};

/// Between syncs, and within these real times. More of them would take a slow disk from its nodes.
const GAP: Millis = 2 * SECOND;
const REAL_GAP: (Duration, Duration) = (Duration::from_millis(10), Duration::from_millis(100));
const SHORTEST_STALL: Duration = Duration::from_millis(25);

/// Notes each slow sync, until it is cancelled.
pub async fn watch(stage: Arc<Stage>) -> Result<()> {
    let dir = stage.fleet.nodes()[0].dir();
    let gap = Duration::from_nanos(stage.clock.real_ns(GAP)).clamp(REAL_GAP.0, REAL_GAP.1);
    let file = Arc::new(tempfile::tempfile_in(dir).at(dir)?);
    loop {
        let (file, clock) = (file.clone(), stage.clock);
        let sync = tokio::task::spawn_blocking(move || {
            let from = clock.now();
            file.write_all_at(&from.to_le_bytes(), 0)?;
            file.sync_data().map(|()| from..clock.now())
        });
        let took = sync.await.expect("a sync neither panics nor is cancelled").at(dir)?;
        if took.end - took.start >= clock.span(SHORTEST_STALL.as_nanos() as u64) {
            stage.note(Note::DiskStall(took));
        }
        tokio::time::sleep(gap).await;
    }
}
