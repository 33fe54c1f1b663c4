//! Whether a plan will come in, and what to do if not.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use corvid_api::{
    self as model, BlockOutlook, Code, Expected, LatestQuery, Loss, OrderPreview, OtherPlan,
    PlanQuery, PriorityOutlook, Supposed, View, words,
};
use corvid_core::ids::PlanId;
use corvid_core::io::Order;
use corvid_core::ledger::runs::ranges_of;
use corvid_core::node::inspect::{Expectation, Inquiry, Inspector, Outlook, PlanState, Stage};
use corvid_core::plan::{Block, Plan};
use corvid_core::policy::Limit;

use super::extract::{Posted, Query};
use super::parts::{Part, is_among};
use super::refusal::{Refused, Result, invalid, refuse};
use super::view::{self, Answer, Peers};
use super::{Api, orders, repeats};

const BLOCKS_LISTED: usize = 100;
const NODES_LISTED: usize = 5;
const OTHERS_LISTED: usize = 10;
/// A change of less than this share of a plan's tasks is not told.
const NOISE: f64 = 0.005;
const MOST_ACTIONS: usize = 8;

/// Tell how many of a plan's tasks are expected on time, and what limits that
#[utoipa::path(get, path = "/v1/outlook", params(LatestQuery), responses((status = 200, body = View<model::Outlook>)))]
pub async fn outlook(
    State(api): State<Api>,
    Query(query): Query<LatestQuery>,
) -> Answer<model::Outlook> {
    api.outlook_of(query).await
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
    let asked = plan.clone();
    let find = move |node: &Inspector| {
        let unmade =
            || refuse(Code::NotHere, format!("{plan} has not been made yet, so it has no outlook"));
        let id = match repeats::find(node, &plan)? {
            Some(repeats) => *repeats.made.first().ok_or_else(unmade)?,
            None => view::find_plan(node, &plan)?.id,
        };
        Ok(id.to_string())
    };
    let id = api.view(stale, find).await?.0.answer;
    let tasks = api.aim(tasks, &orders[0]).await?;
    // It refuses what the order would refuse.
    api.choose_repeats(&asked, &tasks, &orders[0]).await?;
    let shares = api.shares(&id, tasks, &orders[0]).await?;
    let scope = api.scope(LatestQuery { plan: id.clone(), latest: true, stale }).await?;
    let take = move |node: &Inspector| scope.supplied(node);
    let supposed = api.study(stale, take, move |parts, _| {
        let (mut count, mut states) = (0, Vec::new());
        for Part { plan: before, tasks: standing } in &parts {
            let (mut after, id) = (before.clone(), before.id.to_string());
            for (_, tasks) in shares.iter().filter(|(plan, _)| *plan == id) {
                let tasks = orders::select(definition(before), tasks)?;
                let tasks = tasks.into_iter().flatten().filter(|&it| is_among(standing, it));
                let tasks = ranges_of(tasks);
                let open = before
                    .with_heirs(&tasks)
                    .count(&tasks)
                    .into_iter()
                    .filter(|it| it.0 != Stage::Accepted);
                count += match &orders[..] {
                    [order @ (Order::Cancel | Order::Retry)] => before.changes(&tasks, order).0,
                    _ => open.map(|(_, count)| count).sum(),
                };
                for order in &orders {
                    after.suppose(&tasks, order);
                }
            }
            states.push([before.clone(), after].map(with_stuck));
        }
        Result::Ok((count, states, parts))
    });
    let (tasks, states, parts) = supposed.await?.answer?;
    let take = move |node: &Inspector| {
        let supposed = Vec::from_iter(states.iter().map(|[_, after]| &after.0));
        let inquiries = states
            .iter()
            .zip(&parts)
            .map(|(pair, part)| node.preview_orders(pair, &part.tasks, &supposed));
        Ok((inquiries.collect::<Option<Vec<_>>>().ok_or_else(absent)?, parts, Peers::of(node)))
    };
    let preview = api.study(stale, take, move |(inquiries, parts, peers), _| {
        let pairs = Vec::from_iter(inquiries.into_iter().map(|pair| pair.map(Inquiry::answer)));
        let [before, outlook] =
            [0, 1].map(|side| describe_sum(&peers, &parts, pairs.iter().map(|it| &it[side])));
        let (name, others) = (parts[0].plan.header.name.clone(), others(&pairs, &parts));
        OrderPreview { plan: id, name, tasks, before, outlook, others }
    });
    Ok(Json(preview.await?))
}

impl Api {
    pub async fn outlook(&self, plan: String, stale: bool) -> Answer<model::Outlook> {
        self.outlook_of(LatestQuery { plan, latest: false, stale }).await
    }

    async fn outlook_of(&self, query: LatestQuery) -> Answer<model::Outlook> {
        let (stale, scope) = (query.stale, self.scope(query).await?);
        let take = move |node: &Inspector| scope.supplied(node);
        let found = self.study(stale, take, |parts, _| {
            (Vec::from_iter(parts.iter().map(|it| with_stuck(it.plan.clone()))), parts)
        });
        let (mut states, parts) = found.await?.answer;
        for (state, stuck) in &mut states {
            let plan = state.definition.clone().expect("a supplied plan is defined");
            if !state.count(&[state.all()]).contains_key(&Stage::Waiting) {
                continue;
            }
            let (_, misspelt) = self.misspellings_among(plan, Vec::new()).await?;
            // A result shows that the name exists somewhere.
            let has_run = |tasks: &[Range<u32>]| {
                let mut stages = state.count(tasks).into_keys();
                stages.any(|it| matches!(it, Stage::Local | Stage::Saved | Stage::Accepted))
            };
            for it in misspelt.iter().filter(|it| !has_run(&it.waiting)) {
                *stuck = union(stuck, &it.waiting);
            }
        }
        let take = move |node: &Inspector| {
            let inquiries = states
                .iter()
                .zip(&parts)
                .map(|((state, stuck), part)| node.inquire(state, &part.tasks, stuck));
            Ok((inquiries.collect::<Option<Vec<_>>>().ok_or_else(absent)?, parts, Peers::of(node)))
        };
        let outlook = self.study(stale, take, move |(inquiries, parts, peers), _| {
            let answers = inquiries.into_iter().map(Inquiry::answer);
            describe_sum(&peers, &parts, Vec::from_iter(answers).iter())
        });
        Ok(Json(outlook.await?))
    }

    /// The tasks of a new plan that would wait behind a stopped one of another, or for a misspelt input.
    pub async fn stuck_if_submitted(&self, plan: Arc<Plan>) -> Result<Vec<Range<u32>>> {
        let (plan, misspelt) = self.misspellings(plan).await?;
        let take = move |node: &Inspector| Ok(node.state_if_submitted(plan));
        let stuck = self.study(true, take, |state, _| with_stuck(state).1).await?.answer;
        Ok(misspelt.iter().fold(stuck, |stuck, it| union(&stuck, &it.waiting)))
    }

    pub async fn preview_plan(&self, plan: Plan) -> Result<(model::Outlook, Vec<OtherPlan>)> {
        let plan = Arc::new(plan);
        let stuck = self.stuck_if_submitted(plan.clone()).await?;
        let take = move |node: &Inspector| PlanPreview::of(node, plan, &stuck).ok_or_else(absent);
        Ok(self.study(true, take, |preview, _| preview.answer()).await?.answer)
    }
}

fn union(a: &[Range<u32>], b: &[Range<u32>]) -> Vec<Range<u32>> {
    ranges_of(BTreeSet::from_iter(a.iter().chain(b).cloned().flatten()))
}

/// What a node knows that bears on a plan which it has not been given.
pub struct PlanPreview {
    plan: Arc<Plan>,
    inquiries: [Inquiry; 3],
    peers: Peers,
}

impl PlanPreview {
    pub fn of(node: &Inspector, plan: Arc<Plan>, stuck: &[Range<u32>]) -> Option<Self> {
        Some(Self {
            inquiries: node.preview_plan(plan.clone(), stuck)?,
            peers: Peers::of(node),
            plan,
        })
    }

    pub fn answer(self) -> (model::Outlook, Vec<OtherPlan>) {
        let [without, with, ahead] = self.inquiries.map(Inquiry::answer);
        let outlook = describe(&self.peers, &Lineup(vec![(0, &self.plan)]), &with);
        let gain = ahead.all.on_time - with.all.on_time;
        let more_if_ahead = if gain > with.all.tasks * NOISE { whole(gain) } else { 0 };
        // Nobody has looked for its inputs yet.
        let outlook = model::Outlook { awaiting_inputs: 0, more_if_ahead, ..outlook };
        (outlook, others(&[[without, with]], &[]))
    }
}

fn definition(state: &PlanState) -> &Plan {
    state.definition.as_ref().expect("a supplied plan is defined")
}

/// Plans whose tasks are numbered in one row, each after the number of its first.
struct Lineup<'p>(Vec<(u32, &'p Plan)>);

impl Lineup<'_> {
    fn find(&self, task: u32) -> (&Plan, u32) {
        let (first, plan) = self.0[self.0.partition_point(|it| it.0 <= task) - 1];
        (plan, task - first)
    }

    fn name(&self, task: u32) -> String {
        let (plan, index) = self.find(task);
        plan.name(index)
    }

    fn block(&self, task: u32) -> &Block {
        let (plan, index) = self.find(task);
        plan.block(index)
    }
}

/// Takes an outlook for each part.
fn describe_sum<'o>(
    peers: &Peers,
    parts: &[Part],
    outlooks: impl Iterator<Item = &'o Outlook>,
) -> model::Outlook {
    let (mut sum, mut plans, mut first) = (Outlook::default(), Vec::new(), 0);
    for (part, outlook) in parts.iter().zip(outlooks) {
        sum.append(first, outlook);
        plans.push((first, definition(&part.plan)));
        first += part.plan.header.tasks;
    }
    describe(peers, &Lineup(plans), &sum)
}

fn with_stuck(state: PlanState) -> (PlanState, Vec<Range<u32>>) {
    let stuck = ranges_of(state.hopeless_tasks());
    (state, stuck)
}

fn absent() -> Refused {
    refuse(Code::NotHere, "this node does not have all of the plan's tasks")
}

/// Takes each part's outlook before and after a change.
fn others(pairs: &[[Outlook; 2]], parts: &[Part]) -> Vec<OtherPlan> {
    let mut shifts = BTreeMap::new();
    for [before, after] in pairs {
        for (id, (name, expected)) in &after.rivals {
            if let Some((_, before)) = before.rivals.get(id) {
                shifts.entry(*id).or_insert((name, *before, 0.0)).2 += expected - before;
            }
        }
    }
    shifts.retain(|id, _| parts.iter().all(|part| part.plan.id != *id));
    let other = |(id, (name, before, shift)): (PlanId, (&String, f64, f64))| {
        // The shifts of two answers differ a little, and so do their figures.
        let change = Some(shift).filter(|it| it.abs() > (before * NOISE).max(0.5))?.round() as i32;
        let noun = if change < 0 { "fewer task" } else { "more task" };
        let text = format!("{name} would have {} on time", words::count(change.abs(), noun));
        Some(OtherPlan { plan: id.to_string(), name: name.clone(), change, text })
    };
    let mut others = Vec::from_iter(shifts.into_iter().filter_map(other));
    others.sort_by_key(|it| Reverse(it.change.abs()));
    others.truncate(OTHERS_LISTED);
    others
}

fn describe(peers: &Peers, plan: &Lineup, outlook: &Outlook) -> model::Outlook {
    let priority = |(&priority, it)| PriorityOutlook { priority, expected: expected(it) };
    let by_priority: Vec<_> = outlook.by_priority.iter().rev().map(priority).collect();
    let mut blocks = Vec::from_iter(outlook.by_block.iter().map(|(&at, it)| (at, expected(it))));
    blocks.sort_by_key(|(_, it)| Reverse(it.tasks - it.on_time));
    let block = |(at, expected)| BlockOutlook { first_task: plan.name(at), expected };
    let loss = |(&limit, &tasks)| loss(peers, plan, outlook, &by_priority, limit, whole(tasks));
    let [limits, doubts] = [false, true].map(|is_doubt| {
        let losses = outlook.all.losses.iter().filter(|(_, tasks)| whole(**tasks) > 0);
        let mut losses = Vec::from_iter(losses.filter(|it| it.0.is_doubt() == is_doubt).map(loss));
        losses.sort_by_key(|loss| Reverse(loss.tasks));
        losses
    });
    model::Outlook {
        total: expected(&outlook.all),
        by_priority,
        by_block: blocks.into_iter().take(BLOCKS_LISTED).map(block).collect(),
        limits,
        doubts,
        awaiting_inputs: outlook.awaiting_inputs,
        more_if_ahead: 0,
    }
}

fn whole(tasks: f64) -> u32 {
    tasks.round() as u32
}

fn expected(it: &Expectation) -> Expected {
    let [tasks, on_time, low, high] = [it.tasks, it.on_time, it.low, it.high].map(whole);
    let without_slot = it.losses.get(&Limit::Slots).copied().map_or(0, whole);
    let unknown = whole(it.losses.iter().filter(|it| it.0.is_doubt()).map(|it| it.1).sum());
    Expected { tasks, on_time, low, high, unknown, without_slot }
}

fn loss(
    peers: &Peers,
    plan: &Lineup,
    outlook: &Outlook,
    priorities: &[PriorityOutlook],
    limit: Limit,
    tasks: u32,
) -> Loss {
    let is_local = matches!(
        limit,
        Limit::SilentHolder
            | Limit::Unaware
            | Limit::NoWayHome
            | Limit::Links
            | Limit::Runway
            | Limit::Restarts
            | Limit::UnseenInputs
            | Limit::UnseenCopies
            | Limit::RetiredHolder
            | Limit::UntracedInputs
    );
    let places = outlook.by_node.iter().filter(|((it, _), _)| is_local && *it == limit);
    let mut places = Vec::from_iter(places.map(|(&(_, id), &tasks)| (tasks, id)));
    places.sort_by(|a, b| b.0.total_cmp(&a.0));
    // Every node has some chance of a loss, so those with a tenth of the worst are left out.
    let worst = places.iter().take(NODES_LISTED).filter(|it| it.0 > places[0].0 / 10.0);
    let nodes: Vec<_> = worst.map(|&(_, id)| peers.peer(id)).collect();
    let more = places.iter().skip(NODES_LISTED).filter(|it| it.0 > places[0].0 / 10.0).count();
    let more = (more > 0).then(|| words::count(more, "more node"));
    let named = words::list(nodes.iter().map(ToString::to_string).chain(more));
    let (limit, why) = match limit {
        Limit::Slots => {
            let short = priorities.iter().rev().filter(|it| it.expected.without_slot > 0);
            let part = |it: &PriorityOutlook| {
                format!("{} of priority {}", it.expected.without_slot, it.priority)
            };
            let parts = Some(words::list(short.map(part))).filter(|parts| !parts.is_empty());
            let parts = parts.unwrap_or_else(|| tasks.to_string());
            let short = |it: &Expectation| it.losses.get(&Limit::Slots).copied().map_or(0, whole);
            let worst = outlook.by_block.iter().max_by_key(|(_, it)| short(it));
            let worst = worst.filter(|_| outlook.by_block.len() > 1);
            let block = worst.map(|(&task, it)| {
                format!(", among them {} of the block from {}", short(it), plan.name(task))
            });
            (
                model::Limit::Slots,
                format!("too few slots; drop or postpone {parts}{}", block.unwrap_or_default()),
            )
        }
        Limit::Runtime => {
            (model::Limit::Runtime, "one run takes longer than the time that is left".into())
        }
        Limit::SilentHolder => (model::Limit::SilentHolder, format!("silent holders: {named}")),
        Limit::Unaware => {
            (model::Limit::Unaware, format!("holders that may not have heard of the plan: {named}"))
        }
        Limit::Links => (
            model::Limit::Links,
            format!("the links cannot carry the inputs or results of {named}"),
        ),
        Limit::Runway => (
            model::Limit::Runway,
            format!("put off, below priority 9, by rovers that are short of links: {named}"),
        ),
        Limit::NoWayHome => (model::Limit::NoWayHome, format!("no way home in time from {named}")),
        Limit::MissingInputs => (model::Limit::MissingInputs, "missing inputs".into()),
        Limit::UnforeseenCuts => {
            (model::Limit::UnforeseenCuts, "the usual risk of cuts that nobody foresees".into())
        }
        Limit::FullDisk => (model::Limit::FullDisk, "too little room on this node's disk".into()),
        Limit::Stopped => (model::Limit::Stopped, "failed or cancelled".into()),
        Limit::NoProgram => {
            let blocks = outlook.by_block.iter().filter(|(_, it)| it.losses.contains_key(&limit));
            let kinds = BTreeSet::from_iter(blocks.map(|(&task, _)| &plan.block(task).kind));
            let kinds = words::list(kinds);
            let why = format!("the nodes that may run them lack the program of kind {kinds}");
            (model::Limit::NoProgram, why + ", or have yet to unpack it; see `corvid nodes`")
        }
        Limit::Restarts => (
            model::Limit::Restarts,
            format!(
                "each run is cut short by a shutdown of {named}; split them, or keep a checkpoint"
            ),
        ),
        Limit::Uplink => (
            model::Limit::Uplink,
            "the forecast's passes cannot carry the plan to a node with slots in time".into(),
        ),
        Limit::BeyondForecast => (
            model::Limit::BeyondForecast,
            "the forecast does not say when a node with slots will have the plan".into(),
        ),
        Limit::Gates => (
            model::Limit::Gates,
            "too few slots, links or room, if their findings let all of them run".into(),
        ),
        Limit::UnseenInputs => (
            model::Limit::UnseenInputs,
            format!("late unless their holder already has their inputs from {named}"),
        ),
        Limit::UnseenCopies => (
            model::Limit::UnseenCopies,
            format!("late unless other nodes have their inputs, and take them over from {named}"),
        ),
        Limit::RetiredHolder => (
            model::Limit::RetiredHolder,
            format!("late unless their inputs turn up, which may have been lost with {named}"),
        ),
        Limit::AbsentWitnesses => (
            model::Limit::AbsentWitnesses,
            "late unless more of the plan's witnesses come into reach; `why` names them".into(),
        ),
        Limit::UntracedInputs => {
            let away = if named.is_empty() { "a node that is cut off" } else { &named };
            (
                model::Limit::UntracedInputs,
                format!("too many inputs to trace; late if they need any from {away}"),
            )
        }
        Limit::Overdue => (model::Limit::Overdue, "past their deadline already".into()),
    };
    Loss { limit, tasks, nodes, text: format!("{}: {why}", words::count(tasks, "task")) }
}
