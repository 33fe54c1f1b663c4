//! Whether a plan will come in, and what to do if not.

use std::cmp::Reverse;

use axum::extract::State;
use corvid_api::{
    self as model, BlockOutlook, Code, Expected, Loss, PlanQuery, PriorityOutlook, View, words,
};
use corvid_core::ledger::runs::ranges_of;
use corvid_core::node::inspect::{Expectation, Inspector, Outlook};
use corvid_core::plan::Plan;
use corvid_core::policy::Limit;

use super::Api;
use super::extract::Query;
use super::refusal::refuse;
use super::view::{self, Answer};

const BLOCKS_LISTED: usize = 100;
const NODES_LISTED: usize = 5;

/// Tell how many of a plan's tasks are expected on time, and what limits that
#[utoipa::path(get, path = "/v1/outlook", params(PlanQuery), responses((status = 200, body = View<model::Outlook>)))]
pub async fn outlook(
    State(api): State<Api>,
    Query(query): Query<PlanQuery>,
) -> Answer<model::Outlook> {
    let take = move |node: &Inspector| view::defined_plan(node, &query.plan);
    let found = api.study(query.stale, take, |(state, plan), _| {
        (state.id, plan, ranges_of(state.stuck_tasks()))
    });
    let (id, plan, stuck) = found.await?.answer;
    api.view(query.stale, move |node| {
        let absent = || refuse(Code::NotHere, "this node does not have all of the plan's tasks");
        Ok(describe(node, &plan, &node.outlook(id, &stuck).ok_or_else(absent)?))
    })
    .await
}

fn describe(node: &Inspector, plan: &Plan, outlook: &Outlook) -> model::Outlook {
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
