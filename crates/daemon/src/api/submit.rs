//! Taking a plan.

use axum::Json;
use axum::body::{Body, HttpBody};
use axum::extract::State;
use corvid_api::{SubmitQuery, Submitted, limits};
use corvid_core::io::Reply;
use corvid_core::node::{Node, Shortage, Submission};
use corvid_core::plan::Plan;
use corvid_formats::values::show_size;
use corvid_formats::{Source, parse_compact_plan};

use super::Api;
use super::extract::{self, Query};
use super::refusal::{Result, invalid};
use crate::handle::on_disk;

const SMALL_PLAN_BYTES: u64 = 16 << 10;
/// Preparing a task takes about as long as writing this much.
const BYTES_A_TASK: u64 = 1 << 10;

/// Submit a plan
///
/// The body is the plan's file: TOML, JSON or CSV. Answers once it is fsynced on this node.
#[utoipa::path(
    post, path = "/v1/plans", params(SubmitQuery),
    request_body(content = String, content_type = "text/plain"),
    responses((status = 200, body = Submitted)),
)]
pub async fn submit(
    State(api): State<Api>,
    Query(SubmitQuery { file }): Query<SubmitQuery>,
    body: Body,
) -> Result<Json<Submitted>> {
    let _turn = match body.size_hint().upper() {
        Some(..=SMALL_PLAN_BYTES) => api.small_plans.acquire().await.expect("it is never closed"),
        _ => api.bulk_turn().await,
    };
    let text = extract::collect(body, limits::PLAN_BYTES).await?;
    let fleet = api.handle.fleet().clone();
    // A few lines can stand for millions of tasks, so even a small plan is checked off the runtime.
    let parsed = on_disk(u64::MAX, move || {
        let source = Source::from_bytes(file, &text)?;
        drop(text);
        parse_compact_plan(&source, &fleet)
    });
    api.submit(parsed.await.map_err(invalid)?).await
}

impl Api {
    /// The plan must be checked and compact.
    pub async fn submit(&self, plan: Plan) -> Result<Json<Submitted>> {
        let name = plan.def().name.clone();
        let work = u64::from(plan.task_count()) * BYTES_A_TASK;
        let (outputs, plan) = on_disk(work, move || (plan.outputs_outline().clone(), plan)).await;
        let rivals = move |node: &Node, now| node.inspect(now).definitions_within(&outputs);
        let rivals = self.handle.peek(rivals).await?;
        let work = if rivals.is_empty() { work } else { u64::MAX };
        let submission = on_disk(work, move || Submission::new(plan, &rivals)).await;
        let submit = |node: &mut Node, now| {
            node.submit_checked(now, submission).map(|reply| (reply, node.shortage_ahead()))
        };
        let (Reply::Submitted { plan, tasks, known_before, mut warnings }, shortage) =
            self.handle.change(submit).await??
        else {
            unreachable!("a submission is answered with its plan");
        };
        warnings.extend(shortage.map(|Shortage { needed_bytes, free_bytes }| {
            format!(
                "this node's disk will be full: results of {} are to come, and it has room for {}; \
                 read them as they arrive, or submit at a node with more room",
                show_size(needed_bytes),
                show_size(free_bytes)
            )
        }));
        Ok(Json(Submitted { plan: plan.to_string(), name, tasks, known_before, warnings }))
    }
}
