//! Measured runtimes and output sizes, beside the planner's estimates.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use corvid_api::{Figures, Measured, PlanQuery, View};
use corvid_core::ids::{PlanId, TaskId};
use corvid_core::node::inspect::{Inspector, Sample};
use corvid_core::plan::Plan;

use super::Api;
use super::extract::Query;
use super::refusal::Result;
use super::view::{self, Answer};

/// Each may have its pack's manifest read from disk, on the node's thread.
const RESULTS_A_TURN: usize = 32;

/// Set what a plan's tasks took and gave beside their estimates
///
/// The figures come from the results on this node, so the plan's home has the most to tell.
#[utoipa::path(get, path = "/v1/measured", params(PlanQuery), responses((status = 200, body = View<Vec<Measured>>)))]
pub async fn measured(
    State(api): State<Api>,
    Query(query): Query<PlanQuery>,
) -> Answer<Vec<Measured>> {
    let take = move |node: &Inspector| view::defined_plan(node, &query.plan);
    let found = api.study(query.stale, take, |(state, plan), _| (state.id, plan, state.samples()));
    let View { as_of, answer: (id, plan, samples) } = found.await?;
    let mut answer = Vec::new();
    for sample in samples {
        answer.extend(api.measure(id, &plan, sample).await?);
    }
    Ok(Json(View { as_of, answer }))
}

impl Api {
    async fn measure(
        &self,
        id: PlanId,
        plan: &Arc<Plan>,
        sample: Sample,
    ) -> Result<Option<Measured>> {
        let mut runs = Vec::new();
        for tasks in sample.tasks.chunks(RESULTS_A_TURN) {
            let (tasks, plan) = (tasks.to_vec(), plan.clone());
            let read = self.inspect(move |node| {
                let run = |index| {
                    Some((index, node.measured(TaskId { plan: id, index }, &plan.name(index))?))
                };
                Vec::from_iter(tasks.into_iter().filter_map(run))
            });
            runs.extend(read.await?);
        }
        let runtimes = runs.iter().map(|&(task, run)| [plan.block(task).runtime, run.runtime]);
        let sizes =
            runs.iter().map(|&(task, run)| [plan.block(task).output_bytes, run.output_bytes]);
        Ok(runs.first().map(|&(task, _)| Measured {
            kind: plan.block(task).kind.clone(),
            example: plan.name(task),
            accepted: sample.accepted,
            sampled: runs.len() as u32,
            runtime_s: figures(runtimes.map(|pair| pair.map(view::seconds)).collect()),
            output_bytes: figures(sizes.map(|pair| pair.map(|bytes| bytes as f64)).collect()),
        }))
    }
}

/// Each pair is an estimate and a measurement.
fn figures(pairs: Vec<[f64; 2]>) -> Figures {
    let [estimated, mean] =
        [0, 1].map(|k| pairs.iter().map(|pair| pair[k]).sum::<f64>() / pairs.len() as f64);
    Figures { estimated, mean, most: pairs.iter().map(|pair| pair[1]).fold(0.0, f64::max) }
}
