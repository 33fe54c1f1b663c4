//! The tasks whose programs failed, by the logs that are left on the disks.

use std::collections::{BTreeSet, HashSet};

use corvid_audit::evidence::Evidence;
use corvid_core::ids::{NodeId, TaskId};
use corvid_core::io::Notice;
use corvid_core::pack::{GOOD_LOG, Item, Origin};
use corvid_formats::Scenario;
use serde::{Deserialize, Serialize};

use super::stage::Stage;
use crate::disk;
use crate::error::Result;
use crate::node::LocalNode;

/// What one disk tells.
#[derive(Serialize, Deserialize)]
pub struct Logged {
    tasks: BTreeSet<TaskId>,
    /// That of the earliest run of a task whose result nobody on this machine has read.
    first: Option<Log>,
}

#[derive(Serialize, Deserialize)]
struct Log {
    at_ms: Option<u64>,
    task: TaskId,
    name: String,
    node: NodeId,
    text: String,
}

/// The crate's README gives each field's meaning.
#[derive(Clone, Debug, Default, Serialize)]
pub struct FailedTasks {
    pub without_result: usize,
    pub with_result: usize,
    pub first: Option<FailedRun>,
}

#[derive(Clone, Debug, Serialize)]
pub struct FailedRun {
    pub task: String,
    pub node: String,
    pub log: String,
}

fn failed_run(item: &Item) -> Option<(TaskId, NodeId)> {
    match item.origin {
        Origin::Log { task, run } if !item.name.ends_with(GOOD_LOG) => Some((task, run.start.node)),
        _ => None,
    }
}

/// Reads the disk of a node that is dead.
pub fn read(stage: &Stage, node: &LocalNode) -> Result<Option<Logged>> {
    let Some(store) = disk::inspect(&node.settings().data)? else { return Ok(None) };
    let logs = store.items().filter_map(|(item, extent)| Some((failed_run(item)?, item, extent)));
    let mut logs = Vec::from_iter(logs);
    let tasks = BTreeSet::from_iter(logs.iter().map(|&((task, _), ..)| task));
    {
        let accepted = &stage.counts.lock().accepted;
        logs.retain(|((task, _), ..)| !accepted.contains(task));
    }
    let at_ms = |item: &Item| item.made.map(|stamp| stamp.time());
    logs.sort_by_key(|(_, item, _)| at_ms(item));
    let first = logs.into_iter().find_map(|((task, node), item, extent)| {
        let text = String::from_utf8_lossy(&store.read(extent).ok()?).into_owned();
        let name = corvid_core::node::logged_task(&item.name)?.to_owned();
        Some(Log { at_ms: at_ms(item), task, name, node, text })
    });
    Ok((!tasks.is_empty()).then_some(Logged { tasks, first }))
}

impl FailedTasks {
    pub(super) fn of<'a>(
        scenario: &Scenario,
        disks: &[&Logged],
        evidence: impl Iterator<Item = &'a Evidence>,
    ) -> Self {
        let mut failed = HashSet::<_>::from_iter(disks.iter().flat_map(|disk| &disk.tasks));
        let all = failed.len();
        for evidence in evidence.take_while(|_| all > 0) {
            if let &Evidence::Told(Notice::Accepted { plan, ref tasks, .. }) = evidence {
                for index in tasks.clone() {
                    failed.remove(&TaskId { plan, index });
                }
            }
        }
        let logs = disks.iter().flat_map(|disk| &disk.first);
        let first = logs.filter(|log| failed.contains(&log.task)).min_by_key(|log| log.at_ms);
        let first = first.map(|log| FailedRun {
            task: log.name.clone(),
            node: scenario.fleet.node(log.node).name.clone(),
            log: log.text.clone(),
        });
        Self { without_result: failed.len(), with_result: all - failed.len(), first }
    }
}
