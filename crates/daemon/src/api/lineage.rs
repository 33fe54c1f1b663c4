//! Which inputs, program and node made a result.

use axum::extract::State;
use corvid_api::{Code, Input, Lineage, LineageQuery, View};
use corvid_core::ids::{Hash, RunId, TaskId};
use corvid_core::node::inspect::{Dataset, Firmness, Inspector, Unreadable};

use super::extract::Query;
use super::refusal::{Result, invalid, refuse};
use super::view::{self, Answer};
use super::{Api, read};

/// Tell which inputs, program and node made a result
#[utoipa::path(get, path = "/v1/lineage", params(LineageQuery), responses((status = 200, body = View<Lineage>)))]
pub async fn lineage(State(api): State<Api>, Query(query): Query<LineageQuery>) -> Answer<Lineage> {
    api.view(query.stale, move |node| {
        let name = &query.name;
        // The lineage of such a result is how a planner learns what is wrong with its inputs.
        let refused = node.choose(name, None).err();
        let for_inputs = matches!(refused, Some(Unreadable::Short | Unreadable::BuiltOnFlagged));
        let hash = for_inputs.then(|| node.datasets(name)[0].item.blob.hash.to_string());
        match read::choose(node, name, hash.as_deref()) {
            Ok(dataset) => from_manifest(node, &dataset),
            Err(absent) if query.elsewhere && node.datasets(name).is_empty() => {
                let found = node.producer(name).and_then(|task| Some((task, node.best_run(task)?)));
                let (task, (run, firmness)) = found.ok_or(absent)?;
                let mut lineage = from_plan(node, name, task, run, firmness)?;
                lineage.inputs.retain(|input| !node.is_void(&input.name));
                Ok(lineage)
            }
            Err(refused) => Err(refused),
        }
    })
    .await
}

fn from_manifest(node: &Inspector, dataset: &Dataset) -> Result<Lineage> {
    let name = &dataset.item.name;
    let made = dataset.item.lineage().ok_or_else(|| invalid(format!("no task made {name}")))?;
    let planned = from_plan(node, name, made.task, made.run, dataset.firmness)?;
    let read =
        planned.inputs.into_iter().zip(&made.inputs).filter(|(_, hash)| **hash != Hash::VOID);
    Ok(Lineage {
        dataset: Some(view::dataset(node, dataset)),
        inputs: read.map(|(input, hash)| Input { hash: Some(hash.to_string()), ..input }).collect(),
        ..planned
    })
}

/// With every input that the plan names, void ones too.
fn from_plan(
    node: &Inspector,
    name: &str,
    task: TaskId,
    run: RunId,
    firmness: Firmness,
) -> Result<Lineage> {
    let index = task.index;
    let plan = node.plan(task.plan).filter(|plan| index < plan.task_count());
    let plan =
        plan.ok_or_else(|| refuse(Code::NotHere, format!("this node lacks the plan of {name}")))?;
    Ok(Lineage {
        dataset: None,
        state: view::state(firmness),
        plan: task.plan.to_string(),
        kind: plan.block(index).kind.clone(),
        kind_version: plan.block(index).kind_version.clone(),
        args: plan.args(index),
        node: view::node_name(node, run.start.node),
        run: run.to_string(),
        inputs: plan.inputs(index).into_iter().map(|name| Input { name, hash: None }).collect(),
    })
}
