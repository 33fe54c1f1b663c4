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

pub async fn sweep(handle: Handle, runner: Arc<Runner>) {
    handle.0.kept_inputs.runner.get_or_init(|| Arc::downgrade(&runner));
    loop {
        handle.0.lull.rest(LOOKING_GAP).await;
        handle.keep_inputs_to_their_share().await;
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
