//! Deletes the checkpoints of tasks that will not run again, and kept inputs whose room is wanted.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use corvid_core::ids::TaskId;
use corvid_core::node::inspect::Stage;
use corvid_runner::Runner;
use tokio::task::spawn_blocking;

use crate::handle::Handle;

const LOOKING_GAP: Duration = Duration::from_secs(5);
/// Kept inputs take at most one part in this many of the room that raw data could have.
const KEPT_INPUT_SHARE: u64 = 4;

pub async fn sweep(handle: Handle, runner: Arc<Runner>) {
    loop {
        handle.0.lull.rest(LOOKING_GAP).await;
        let kept = corvid_runner::kept_input_bytes(&handle.settings().work_folder());
        if kept > 0 {
            let wanted = kept * (KEPT_INPUT_SHARE - 1);
            let room = handle.peek(move |node, now| node.inspect(now).room_to_put("", wanted));
            let Ok(room) = room.await else { return };
            runner.trim_kept_inputs(room.saturating_add(kept) / KEPT_INPUT_SHARE);
        }
        let mut files = corvid_runner::checkpoint_files(&handle.settings().work_folder());
        if files.is_empty() {
            continue;
        }
        let stale = handle.peek(move |node, now| {
            let view = node.inspect(now);
            files.retain(|&(_, task)| {
                let plan = view.task(task).and(view.plan(task.plan));
                let mut outputs = plan.into_iter().flat_map(|it| it.outputs_with(task.index));
                outputs.all(|index| {
                    view.task(TaskId { index, ..task }).is_none_or(|it| is_over(it.stage))
                })
            });
            files
        });
        let Ok(stale) = stale.await else { return };
        for (path, _) in stale {
            // One that stays is found by the next look.
            let _ = spawn_blocking(|| fs::remove_file(path)).await;
        }
    }
}

fn is_over(stage: Stage) -> bool {
    stage.is_stopped() || matches!(stage, Stage::Skipped | Stage::Accepted)
}
