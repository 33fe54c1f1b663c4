//! A task as a job that no node has made.

use std::collections::BTreeMap;

use corvid_protocol::fleet::Fleet;
use corvid_protocol::ids::{JobId, PackId, PlanId, RunId, StartId, TaskId};
use corvid_protocol::io::Job;
use corvid_protocol::ledger::estimates::Estimate;
use corvid_protocol::pack::{Blob, Extent};
use corvid_protocol::plan::Plan;

/// With the memory that the first node which may run the task would give it. The inputs go by their
/// positions among the task's.
pub fn trial_job(plan: &Plan, task: u32, fleet: &Fleet, inputs: &BTreeMap<u32, Blob>) -> Job {
    let (block, start) = (plan.block(task), StartId::default());
    let (mut paths, demand) = (plan.files(task), block.demand(fleet));
    let (mut extents, mut files) = (Vec::new(), BTreeMap::new());
    for (&position, &blob) in inputs {
        files.extend(paths.remove(&position).map(|path| (extents.len(), path)));
        let extent = Extent { pack: PackId { start, seq: 0 }, offset: 0, blob };
        extents.push((plan.input(task, position), extent));
    }
    let output_bytes = plan.outputs_with(task).iter().map(|&it| plan.block(it).output_bytes).sum();
    let mut name = plan.name(task);
    if block.output().is_some() {
        name.truncate(name.rfind('/').unwrap_or(name.len()));
    }
    let mut job = Job {
        id: JobId(0),
        task: TaskId { plan: PlanId([0; 8]), index: task },
        run: RunId { start, attempt: 0 },
        name,
        kind: block.kind.clone(),
        args: plan.args(task),
        inputs: extents,
        files,
        outputs: [].into(),
        runtime: block.runtime,
        output_bytes,
        learned: Estimate { runtime: block.runtime, output_bytes },
        verify: false,
        share: demand.hosts().next().map(|host| demand.share_of(host)).unwrap_or_default(),
        ahead: false,
        after_sync: false,
        screen: None,
    };
    job.take_off(&plan.tags());
    job
}
