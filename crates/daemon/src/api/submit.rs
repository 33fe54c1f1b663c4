//! Taking a plan.

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use corvid_api::{Checked, SubmitQuery, Submitted, limits, words};
use corvid_core::io::{Refusal, Reply};
use corvid_core::node::inspect::Inspector;
use corvid_core::node::{Node, Shortage, Submission};
use corvid_core::plan::Plan;
use corvid_core::time::SECOND;
use corvid_formats::values::show_size;
use corvid_formats::{Source, explain_output, parse_compact_plan};
use tokio::sync::OwnedSemaphorePermit;

use super::Api;
use super::authors::Author;
use super::extract::Query;
use super::refusal::{Refused, Result, invalid};

const SMALL_PLAN_BYTES: usize = 16 << 10;
/// Preparing a task takes about as long as writing this much.
const BYTES_A_TASK: u64 = 1 << 10;
const NODES_NAMED: usize = 3;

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
    author: Author,
    Query(SubmitQuery { file }): Query<SubmitQuery>,
    body: Body,
) -> Result<Json<Submitted>> {
    let (plan, source, _turn) = api.read_plan(file, body).await?;
    api.submit_from(plan, Some(source), author).await
}

/// Check a plan without submitting it
///
/// It is refused, or warned of, as a submission would be. The answer has the outlook that it would have.
#[utoipa::path(
    post, path = "/v1/plans/check", params(SubmitQuery),
    request_body(content = String, content_type = "text/plain"),
    responses((status = 200, body = Checked)),
)]
pub async fn check(
    State(api): State<Api>,
    Query(SubmitQuery { file }): Query<SubmitQuery>,
    body: Body,
) -> Result<Json<Checked>> {
    let (plan, source, _turn) = api.read_plan(file, body).await?;
    let (name, tasks) = (plan.def().name.clone(), plan.task_count());
    let (plan, cautions) = api.cautions(plan).await?;
    let submission = api.prepare(plan).await?;
    let weigh = move |node: &Node, now| {
        let warnings = node.check_submission(&submission);
        let plan = submission.into_plan();
        warnings.map(|warnings| {
            let mut warnings = warnings.unwrap_or_default();
            warnings.extend(cost_of_second_runs(&node.inspect(now), &plan));
            (warnings, node.find_plan(&plan), plan)
        })
    };
    let (mut warnings, known, plan) = match api.handle.query(weigh).await? {
        Ok(weighed) => weighed,
        Err(refusal) => return Err(api.explain(refusal, Some(source)).await),
    };
    warnings.extend(cautions);
    let (outlook, others) = match known {
        Some(id) => {
            (api.outlook(id.to_string(), true).await.ok().map(|it| it.0.answer), Vec::new())
        }
        None => api.preview_plan(plan).await.map(|(outlook, others)| (Some(outlook), others))?,
    };
    Ok(Json(Checked { name, tasks, known_before: known.is_some(), warnings, outlook, others }))
}

impl Api {
    /// With the turn in which to work on it.
    pub async fn read_plan(
        &self,
        file: String,
        body: Body,
    ) -> Result<(Plan, Source, OwnedSemaphorePermit)> {
        let text = self.turns.other_bodies.collect(body, limits::PLAN_BYTES).await?;
        let turn = match text.len() {
            ..=SMALL_PLAN_BYTES => self.turns.small_plans.turn().await,
            _ => self.bulk_turn().await,
        };
        let fleet = self.handle.fleet().clone();
        // A few lines can stand for millions of tasks, so even a small plan is checked off the runtime.
        let parsed = self.turns.plan_threads.run(u64::MAX, move || {
            let source = Source::from_bytes(file, &text)?;
            drop(text);
            parse_compact_plan(&source, &fleet).map(|plan| (plan, source, turn))
        });
        parsed.await.map_err(invalid)
    }

    /// Gives the plan back, with the warnings of missing programs and misspelt inputs.
    async fn cautions(&self, plan: Plan) -> Result<(Plan, Vec<String>)> {
        let mut warnings = self.absences(&plan);
        let (plan, misspelt) = self.misspellings(plan).await?;
        warnings.extend(misspelt.iter().map(ToString::to_string));
        Ok((plan, warnings))
    }

    fn absences(&self, plan: &Plan) -> Vec<String> {
        let programs = self.handle.kinds().programs;
        let is_used = |kind: &&String| plan.blocks().iter().any(|block| block.kind == **kind);
        programs
            .absent_kinds()
            .iter()
            .filter(is_used)
            .filter_map(|it| programs.explain_absence(it))
            .collect()
    }

    /// Adds the line of the plan's file that the refusal is about.
    async fn explain(&self, refusal: Refusal, source: Option<Source>) -> Refused {
        let (Refusal::OutputTaken { name, .. }, Some(source)) = (&refusal, source) else {
            return refusal.into();
        };
        let (fleet, name, cause) = (self.handle.fleet().clone(), name.clone(), refusal.to_string());
        invalid(
            self.turns
                .plan_threads
                .run(u64::MAX, move || explain_output(&source, &fleet, &name, cause))
                .await,
        )
    }

    async fn prepare(&self, plan: Plan) -> Result<Submission> {
        if plan.def().witnesses.is_empty() && !self.handle.0.knows_first_witnesses {
            return Err(invalid(
                "this node's unsigned fleet file does not tell the fleet's first witnesses, so one \
                 file could become two plans; copy the signed fleet file here and restart the node, \
                 or submit the plan on another node",
            ));
        }
        let work = u64::from(plan.task_count()) * BYTES_A_TASK;
        let (outputs, plan) =
            self.turns.plan_threads.run(work, move || (plan.outputs_outline().clone(), plan)).await;
        let rivals = move |node: &Node, now| node.inspect(now).plans_within(&outputs);
        let mut rivals = self.handle.peek(rivals).await?;
        let mut submission = self.turns.plan_threads.run(work, || Submission::new(plan)).await;
        while !rivals.is_empty() {
            let take = move |node: &Node, now| {
                let node = node.inspect(now);
                let ids = node.take_turn_of(&mut rivals).into_iter();
                (Vec::from_iter(ids.filter_map(|id| Some((id, node.plan(id)?.clone())))), rivals)
            };
            let some;
            (some, rivals) = self.handle.peek(take).await?;
            let compare = move || submission.compared_with(&some);
            submission = self.turns.plan_threads.run(u64::MAX, compare).await;
        }
        Ok(submission)
    }

    /// The plan must be checked and compact.
    pub async fn submit(&self, plan: Plan, author: Author) -> Result<Json<Submitted>> {
        self.submit_from(plan, None, author).await
    }

    async fn submit_from(
        &self,
        plan: Plan,
        source: Option<Source>,
        author: Author,
    ) -> Result<Json<Submitted>> {
        let name = plan.def().name.clone();
        let (plan, cautions) = self.cautions(plan).await?;
        let submission = self.prepare(plan).await?;
        let submit = move |node: &mut Node, now| {
            let mut reply = node.submit_checked(now, submission)?;
            if let Reply::Submitted { plan, warnings, .. } = &mut reply {
                let node = node.inspect(now);
                warnings.extend(node.plan(*plan).and_then(|it| cost_of_second_runs(&node, it)));
            }
            author.sign_new_plan(node, &reply);
            Ok((reply, node.shortage_ahead()))
        };
        let (reply, shortage) = match self.handle.change(submit).await? {
            Ok(taken) => taken,
            Err(refusal) => return Err(self.explain(refusal, source).await),
        };
        let Reply::Submitted { plan, tasks, known_before, mut warnings } = reply else {
            unreachable!("a submission is answered with its plan");
        };
        warnings.extend(cautions);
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

fn cost_of_second_runs(node: &Inspector, plan: &Plan) -> Option<String> {
    let added = Some(node.second_runs(plan)).filter(|&it| it > 0)?;
    let unsure = node.unsure_nodes();
    let (named, others) = unsure.nodes().split_at(unsure.nodes().len().min(NODES_NAMED));
    let others = (!others.is_empty()).then(|| format!("{} more", others.len()));
    let nodes = named.iter().map(|&id| node.fleet().node(id).name.clone()).chain(others);
    Some(format!(
        "{} cannot make sure runs, so second runs add about {} of slot time to this plan; \
         to end that, run such nodes {}",
        words::list(nodes),
        words::span(added as f64 / SECOND as f64),
        words::HOW_TO_BE_SURE
    ))
}
