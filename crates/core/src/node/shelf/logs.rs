//! The names under which the logs of runs are stored.

use crate::ids::RunId;

pub const LOGS: &str = ".log/";

/// The dataset that tells how a run failed.
pub fn log_name(task: &str, run: RunId) -> String {
    format!("{LOGS}{task}/{run}")
}

/// The task that a [`log_name`] is for.
pub fn logged_task(name: &str) -> Option<&str> {
    Some(name.strip_prefix(LOGS)?.rsplit_once('/')?.0)
}
