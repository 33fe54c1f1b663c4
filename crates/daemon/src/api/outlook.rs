//! Whether a plan will come in, and what to do if not.

use std::cmp::Reverse;
use std::sync::Arc;

use axum::extract::State;
use corvid_api::{
    self as model, BlockOutlook, Code, Expected, Loss, OrderPreview, OtherPlan, PlanQuery,
    PriorityOutlook, Supposed, View, words,
};
use corvid_core::ids::PlanId;
use corvid_core::ledger::runs::ranges_of;
use corvid_core::node::inspect::{Expectation, Inspector, Outlook, Preview, Stage};
use corvid_core::plan::Plan;
use corvid_core::policy::Limit;

use super::extract::{Posted, Query};
use super::refusal::{Refused, Result, invalid, refuse};
use super::view::{self, Answer};
use super::{Api, orders};

const BLOCKS_LISTED: usize = 100;
const NODES_LISTED: usize = 5;
const OTHERS_LISTED: usize = 10;
const MOST_ACTIONS: usize = 8;

/// Tell how many of a plan's tasks are expected on time, and what limits that
#[utoipa::path(get, path = "/v1/outlook", params(PlanQuery), responses((status = 200, body = View<model::Outlook>)))]
pub async fn outlook(
    State(api): State<Api>,
    Query(query): Query<PlanQuery>,
) -> Answer<model::Outlook> {
    api.outlook(query.plan, query.stale).await
}

/// Tell what orders would do to a plan's outlook, without giving them
///
/// Of a standing plan, `plan` can name repeats as an order does. The first of them is asked about.
#[utoipa::path(
    post, path = "/v1/orders/preview", params(PlanQuery), request_body = Supposed,
    responses((status = 200, body = View<OrderPreview>)),
)]
pub async fn preview_orders(
    State(api): State<Api>,
    Query(PlanQuery { plan, stale }): Query<PlanQuery>,
    Posted(Supposed { tasks, actions }): Posted<Supposed>,
) -> Answer<OrderPreview> {
    if !(1..=MOST_ACTIONS).contains(&actions.len()) {
        return Err(invalid(format!("give 1 to {MOST_ACTIONS} actions")));
    }
    let orders = actions.into_iter().map(orders::check).collect::<Result<Vec<_>>>()?;
    let take = move |node: &Inspector| {
        let Some(repeats) = view::find_repeats(node, &plan) else {
            return view::defined_plan(node, &plan);
        };
        let unmade =
            || refuse(Code::NotHere, format!("{plan} has not been made yet, so it has no outlook"));
        view::defined_plan(node, &repeats.made.first().ok_or_else(unmade)?.to_string())
    };
    let supposed = api.study(stale, take, move |(mut state, plan), _| {
        let tasks = orders::select(&plan, &tasks)?;
        let open = state.count(&tasks).into_iter().filter(|&(stage, _)| stage != Stage::Accepted);
        let (count, stuck) = (open.map(|(_, count)| count).sum(), ranges_of(state.stuck_tasks()));
        orders.iter().for_each(|order| state.suppose(&tasks, order));
        Result::Ok((count, [stuck, ranges_of(state.stuck_tasks())], state, plan))
    });
    let (tasks, [before, after], state, plan) = supposed.await?.answer?;
    api.view(stale, move |node| {
        let (before, after) = node.preview_orders(&state, [&before, &after]).ok_or_else(absent)?;
        Ok(OrderPreview {
            plan: state.id.to_string(),
            name: state.header.name.clone(),
            tasks,
            before: describe(node, &plan, &before),
            outlook: describe(node, &plan, &after.outlook),
            others: others(node, &after),
        })
    })
    .await
}

impl Api {
    pub async fn outlook(&self, plan: String, stale: bool) -> Answer<model::Outlook> {
        let take = move |node: &Inspector| view::defined_plan(node, &plan);
        let found = self.study(stale, take, |(state, plan), _| {
            (state.id, plan, ranges_of(state.stuck_tasks()))
        });
        let (id, plan, stuck) = found.await?.answer;
        self.view(stale, move |node| {
            Ok(describe(node, &plan, &node.outlook(id, &stuck).ok_or_else(absent)?))
        })
        .await
    }

    pub async fn preview_plan(
        &self,
        plan: Plan,
    ) -> Result<(Option<model::Outlook>, Vec<OtherPlan>)> {
        let plan = Arc::new(plan);
        self.inspect(move |node| match node.preview_plan(plan.clone()) {
            Some(it) => (Some(describe(node, &plan, &it.outlook)), others(node, &it)),
            None => (None, Vec::new()),
        })
        .await
    }
}

fn absent() -> Refused {
    refuse(Code::NotHere, "this node does not have all of the plan's tasks")
}

fn others(node: &Inspector, preview: &Preview) -> Vec<OtherPlan> {
    let changes = preview.others.iter().map(|&(id, change)| (id, change.round() as i32));
    let mut changes = Vec::from_iter(changes.filter(|&(_, change)| change != 0));
    changes.sort_by_key(|&(_, change)| Reverse(change.abs()));
    let other = |(id, change): (PlanId, i32)| {
        let name = node.plan_state(id)?.header.name.clone();
        let noun = if change < 0 { "fewer task" } else { "more task" };
        let text = format!("{name} would have {} on time", words::count(change.abs(), noun));
        Some(OtherPlan { plan: id.to_string(), name, change, text })
    };
    changes.into_iter().take(OTHERS_LISTED).filter_map(other).collect()
}

pub fn describe(node: &Inspector, plan: &Plan, outlook: &Outlook) -> model::Outlook {
    let priority = |(&priority, it)| PriorityOutlook { priority, expected: expected(it) };
    let by_priority: Vec<_> = outlook.by_priority.iter().rev().map(priority).collect();
    let mut blocks = Vec::from_iter(outlook.by_block.iter().map(|(&at, it)| (at, expected(it))));
    blocks.sort_by_key(|(_, it)| Reverse(it.tasks - it.on_time));
    let block = |(at, expected)| BlockOutlook { first_task: plan.name(at), expected };
    let losses = outlook.all.losses.iter().filter(|(_, tasks)| whole(**tasks) > 0);
    let loss = |(&limit, &tasks)| loss(node, outlook, &by_priority, limit, whole(tasks));
    let mut limits: Vec<_> = losses.map(loss).collect();
    limits.sort_by_key(|loss| Reverse(loss.tasks));
    model::Outlook {
        total: expected(&outlook.all),
        by_priority,
        by_block: blocks.into_iter().take(BLOCKS_LISTED).map(block).collect(),
        limits,
        awaiting_inputs: outlook.awaiting_inputs,
    }
}

fn whole(tasks: f64) -> u32 {
    tasks.round() as u32
}

fn expected(it: &Expectation) -> Expected {
    let [tasks, on_time, low, high] = [it.tasks, it.on_time, it.low, it.high].map(whole);
    let without_slot = it.losses.get(&Limit::Slots).copied().map_or(0, whole);
    Expected { tasks, on_time, low, high, without_slot }
}

fn loss(
    node: &Inspector,
    outlook: &Outlook,
    priorities: &[PriorityOutlook],
    limit: Limit,
    tasks: u32,
) -> Loss {
    let is_local = matches!(limit, Limit::SilentHolder | Limit::NoWayHome);
    let places = outlook.by_node.iter().filter(|((it, _), _)| is_local && *it == limit);
    let mut places = Vec::from_iter(places.map(|(&(_, id), &tasks)| (tasks, id)));
    places.sort_by(|a, b| b.0.total_cmp(&a.0));
    // Every node has some chance of a loss, so those with a tenth of the worst are left out.
    let worst = places.iter().take(NODES_LISTED).filter(|it| it.0 > places[0].0 / 10.0);
    let nodes: Vec<_> = worst.map(|&(_, id)| view::peer(node, id)).collect();
    let named = words::list(&nodes);
    let (limit, why) = match limit {
        Limit::Slots => {
            let short = priorities.iter().rev().filter(|it| it.expected.without_slot > 0);
            let part = |it: &PriorityOutlook| {
                format!("{} of priority {}", it.expected.without_slot, it.priority)
            };
            let parts = Some(words::list(short.map(part))).filter(|parts| !parts.is_empty());
            let parts = parts.unwrap_or_else(|| tasks.to_string());
            (model::Limit::Slots, format!("too few slots; drop or postpone {parts}"))
        }
        Limit::SilentHolder => (model::Limit::SilentHolder, format!("silent holders: {named}")),
        Limit::NoWayHome => (model::Limit::NoWayHome, format!("no way home in time from {named}")),
        Limit::MissingInputs => (model::Limit::MissingInputs, "missing inputs".into()),
        Limit::UnforeseenCuts => {
            (model::Limit::UnforeseenCuts, "the usual risk of cuts that nobody foresees".into())
        }
        Limit::FullDisk => (model::Limit::FullDisk, "too little room on this node's disk".into()),
        Limit::Stopped => (model::Limit::Stopped, "failed or cancelled".into()),
        Limit::Overdue => (model::Limit::Overdue, "past their deadline already".into()),
    };
    Loss { limit, tasks, nodes, text: format!("{}: {why}", words::count(tasks, "task")) }
}
