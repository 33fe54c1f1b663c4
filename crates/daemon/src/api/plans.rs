//! How plans and their tasks stand.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::Response;
use corvid_api::{
    AsOf, Code, Counts, Failure, Flag, FlagsQuery, Holding, LatestQuery, NameQuery, Page,
    PlanStatus, PlansQuery, Selected, Selection, Side, Stuck, Switch, Task, TasksQuery, Varying,
    View,
};
use corvid_core::ids::{NodeId, PlanId, TaskId};
use corvid_core::io::Order;
use corvid_core::ledger::checks::kind_of;
use corvid_core::ledger::runs::ranges_of;
use corvid_core::node::inspect::{
    Inspector, PlanState, Progress, Stage, Taint, TaskFilter, flagged_names,
};

use super::Api;
use super::extract::{self, Query};
use super::parts::{Part, Scope, is_among};
use super::refusal::{Result, invalid, refuse};
use super::view::{self, Answer, Peers};

/// List the plans that this node has heard of, oldest first
#[utoipa::path(get, path = "/v1/plans", params(PlansQuery), responses((status = 200, body = View<Vec<PlanStatus>>)))]
pub async fn plans(
    State(api): State<Api>,
    Query(PlansQuery { latest, stale }): Query<PlansQuery>,
) -> Answer<Vec<PlanStatus>> {
    let take = move |node: &Inspector, mut plans: Vec<PlanState>| {
        plans.retain(|plan| !(latest && is_made_again(node, plan)));
        (plans, Facts::of(node))
    };
    let work = |(plans, facts): (Vec<PlanState>, Facts), as_of: &AsOf| {
        let touched = Vec::from_iter(plans.iter().map(touched_by));
        statuses(plans, &facts, as_of).into_iter().zip(touched).collect()
    };
    let View { as_of, answer: (found, ()) } =
        api.study_plans(stale, |node| (node.all_plans(), ()), take, work).await?;
    let (mut plans, touched): (Vec<_>, Vec<_>) = found.into_iter().unzip();
    let touched = HashSet::<_>::from_iter(touched.into_iter().flatten().filter(|_| latest));
    // They go by name, as a plan that is outvoted stands for its rival.
    let revised = plans.iter().filter(|it| touched.contains(&it.plan)).map(|it| it.name.clone());
    let revised = HashSet::<_>::from_iter(revised);
    // A snapshot for each of many revisions would have all the others.
    let mut scopes = HashMap::new();
    for status in plans.iter_mut().filter(|it| revised.contains(&it.name)) {
        let scope = match scopes.remove(&status.plan) {
            Some(scope) => scope,
            None => api.scope(LatestQuery { plan: status.plan.clone(), latest, stale }).await?,
        };
        scopes.extend(api.scopes_of_history(&scope, stale).await?);
        *status = api.status(scope, stale, Some(as_of.clone())).await?.answer;
    }
    Ok(Json(View { as_of, answer: plans }))
}

/// Whether it is a repeat for which another plan of its name now stands.
fn is_made_again(node: &Inspector, plan: &PlanState) -> bool {
    plan.definition.as_ref().is_some_and(|it| it.def().repeat().is_some())
        && !node.plans_named(&plan.header.name).contains(&plan.id)
}

/// The ids of the plans that it touches as a revision, with its own.
fn touched_by(plan: &PlanState) -> Vec<String> {
    let Some(revision) = plan.definition.as_ref().and_then(|it| it.def().revision()) else {
        return Vec::new();
    };
    let ids = revision.replaces.iter().map(|it| it.0).chain([revision.of, plan.id]);
    ids.map(|id| id.to_string()).collect()
}

/// Tell how far a plan has come
#[utoipa::path(get, path = "/v1/status", params(LatestQuery), responses((status = 200, body = View<PlanStatus>)))]
pub async fn status(
    State(api): State<Api>,
    Query(query): Query<LatestQuery>,
) -> Answer<PlanStatus> {
    let (stale, scope) = (query.stale, api.scope(query).await?);
    Ok(Json(api.status(scope, stale, None).await?))
}

impl Api {
    /// Its times count from `then`, if it is to be part of an earlier answer.
    async fn status(
        &self,
        scope: Scope,
        stale: bool,
        then: Option<AsOf>,
    ) -> Result<View<PlanStatus>> {
        let take =
            move |node: &Inspector| Ok((scope.history(node), scope.parts(node)?, Facts::of(node)));
        self.study(stale, take, move |(history, parts, facts), now| {
            plan_status(&parts, &history, &facts, then.as_ref().unwrap_or(now))
        })
        .await
    }

    /// All but filed plans that are not among the `latest`, and the number of accepted tasks in those.
    pub async fn recent_plans(&self, latest: usize) -> Result<(Vec<PlanStatus>, [u64; 2])> {
        let view = self.study_plans(
            true,
            move |node| node.recent_plans(latest),
            |node, plans| (plans, Facts::of(node)),
            |(plans, facts), as_of| statuses(plans, &facts, as_of),
        );
        Ok(view.await?.answer)
    }
}

/// What a plan's status needs from the node besides the plan.
struct Facts {
    peers: Peers,
    /// Whether each node is away, and whether it is relayed.
    reach: Vec<(bool, bool)>,
    taint: Arc<Taint>,
    in_doubt: BTreeMap<PlanId, u32>,
    varying: Vec<Varying>,
}

impl Facts {
    fn of(node: &Inspector) -> Self {
        let reach = node.fleet().ids().map(|id| (node.is_away(id), node.is_relayed(id))).collect();
        let (in_doubt, varying) = (node.plans_in_doubt(), super::trust::varying(node));
        Self { peers: Peers::of(node), reach, taint: node.taint().clone(), in_doubt, varying }
    }
}

fn statuses(plans: Vec<PlanState>, facts: &Facts, as_of: &AsOf) -> Vec<PlanStatus> {
    plans.into_iter().map(|plan| plan_status(&[Part::whole(plan)], &[], facts, as_of)).collect()
}

/// `history` has the revisions that belong in its record, whether or not any of their tasks stands.
fn plan_status(
    parts: &[Part],
    history: &[PlanState],
    Facts { peers, reach, taint, in_doubt, varying }: &Facts,
    as_of: &AsOf,
) -> PlanStatus {
    let (plan, mut progress) = (&parts[0].plan, Progress::default());
    let header = &plan.header;
    let invalid = taint
        .count(parts.iter().flat_map(|it| it.tasks.iter().map(|run| (it.plan.id, run.clone()))));
    for Part { plan, tasks } in parts {
        plan.add_progress(tasks, &mut progress);
        progress.flagged += plan.built_on_flagged(tasks, taint);
    }
    let most_first = |tasks: &BTreeMap<NodeId, u32>| {
        let holding = |(&holder, &tasks): (&NodeId, _)| {
            let (away, relayed) = reach.get(holder.index()).copied().unwrap_or((true, false));
            Holding { holder: peers.peer(holder), tasks, away, relayed }
        };
        let mut holders = Vec::from_iter(tasks.iter().map(holding));
        holders.sort_by_key(|holding| Reverse(holding.tasks));
        holders
    };
    let doubted = |Part { plan, tasks }: &Part| {
        in_doubt.get(&plan.id).unwrap_or(&0) + plan.built_on_doubted(tasks, taint)
    };
    let is_used = |it: &&Varying| {
        let plans = parts.iter().filter_map(|part| part.plan.definition.as_ref());
        plans.flat_map(|plan| plan.blocks()).any(|block| kind_of(block) == it.kind)
    };
    PlanStatus {
        plan: plan.id.to_string(),
        name: header.name.clone(),
        deeds: super::authors::record(parts, history, peers, as_of.mission_s),
        submitters: plan.submitters.iter().map(|&node| peers.peer(node).node).collect(),
        homes: plan.homes.iter().map(|&home| peers.peer(home)).collect(),
        submitted_s: view::seconds(header.submitted),
        begins_in_s: Some(view::seconds(header.submitted) - as_of.mission_s).filter(|&wait| {
            wait > 0.0 && plan.definition.as_ref().is_some_and(|it| it.def().is_timed())
        }),
        repeat: plan.definition.as_ref().and_then(|plan| plan.def().repeat()).map(repeat),
        revises: plan.definition.as_ref().and_then(|it| Some(it.def().revision()?.of.to_string())),
        edition_of: plan
            .definition
            .as_ref()
            .and_then(|it| Some(it.def().edition()?.of.to_string())),
        revised: parts.len() > 1 || !parts[0].is_whole(),
        tasks: parts.iter().map(Part::count).sum(),
        counts: counts(&progress),
        flagged: progress.flagged,
        in_doubt: parts.iter().map(doubted).sum(),
        varying: varying.iter().filter(is_used).cloned().collect(),
        withdrawn: invalid.withdrawn,
        replaced: invalid.replaced,
        outdated: invalid.outdated,
        marked: progress.marked,
        overridden: progress.overridden,
        late: progress.late.min(counts(&progress).accepted),
        due_in_s: progress.due.map(|due| view::seconds(due) - as_of.mission_s),
        witnesses: plan.voters.iter().map(|&witness| peers.peer(witness)).collect(),
        holders: most_first(&progress.holders),
        local_on: most_first(&progress.makers),
    }
}

fn repeat(repeat: &corvid_core::plan::Repeat) -> corvid_api::Repeat {
    let (of, every_s) = (repeat.name.clone(), view::seconds(repeat.period));
    corvid_api::Repeat { of, number: repeat.number, last: repeat.last, every_s }
}

pub fn counts(progress: &Progress) -> Counts {
    let count = |stage| progress.counts.get(&stage).copied().unwrap_or(0);
    Counts {
        waiting: count(Stage::Waiting),
        local: count(Stage::Local),
        saved: count(Stage::Saved),
        accepted: count(Stage::Accepted),
        failing: count(Stage::Failing),
        disputed: count(Stage::Disputed),
        failed: count(Stage::Failed),
        cancelled: count(Stage::Cancelled),
        skipped: count(Stage::Skipped),
        unknown: count(Stage::Unknown),
    }
}

/// Count the tasks that depend on a failed or cancelled task
///
/// Unlike the status, this takes time for each such task.
#[utoipa::path(get, path = "/v1/stuck", params(LatestQuery), responses((status = 200, body = View<Stuck>)))]
pub async fn stuck(State(api): State<Api>, Query(query): Query<LatestQuery>) -> Answer<Stuck> {
    let (stale, scope) = (query.stale, api.scope(query).await?);
    let stuck = api.study(stale, move |node| scope.supplied(node), |parts, _| count_stuck(&parts));
    Ok(Json(stuck.await?))
}

pub fn count_stuck(parts: &[Part]) -> Stuck {
    let (mut all, mut stuck) = (Progress::default(), Progress::default());
    for Part { plan, tasks } in parts {
        let behind = ranges_of(plan.stuck_tasks().into_iter().filter(|&it| is_among(tasks, it)));
        for (sum, tasks) in [(&mut all, tasks), (&mut stuck, &behind)] {
            for (stage, count) in plan.count(tasks) {
                *sum.counts.entry(stage).or_default() += count;
            }
        }
    }
    let Counts { waiting, local, saved, .. } = counts(&stuck);
    Stuck { stuck: waiting, local, saved, counts: counts(&all) }
}

/// List a plan's tasks
#[utoipa::path(get, path = "/v1/tasks", params(TasksQuery), responses((status = 200, body = View<Page<Task>>)))]
pub async fn tasks(
    State(api): State<Api>,
    dialect: extract::Dialect,
    Query(query): Query<TasksQuery>,
) -> Result<Response> {
    let limit = extract::page_size(query.limit)?;
    api.turns.listing(limit, page_of_tasks(&api, dialect, query, limit)).await
}

async fn page_of_tasks(
    api: &Api,
    dialect: extract::Dialect,
    query: TasksQuery,
    limit: usize,
) -> Result<View<Page<Task>>> {
    let after = query.after.as_deref().unwrap_or("0");
    let (revision, from) = after.split_once(':').map_or((None, after), |(id, it)| (Some(id), it));
    let flawed = || invalid("after must be the `next` of an earlier page");
    let revision = revision.map(|id| PlanId::parse(id).ok_or_else(flawed)).transpose()?;
    let from: u32 = from.parse().map_err(|_| flawed())?;
    let filter = task_filter(api, &query)?;
    let (TaskFilter { stage, holder, stuck, .. }, TasksQuery { plan, latest, stale, .. }) =
        (filter.clone(), query);
    let scope = api.scope(LatestQuery { plan, latest, stale }).await?;
    let take = move |node: &Inspector| {
        let parts = if stuck.is_some() { scope.supplied(node)? } else { scope.defined(node)? };
        Ok((node.replaced(parts[0].plan.id), parts))
    };
    let found = api.study(stale, take, move |(replaced, parts), _| {
        let mut tasks = Vec::new();
        for (place, part) in parts.iter().enumerate() {
            let (plan, key) = (part.plan.id, (place > 0).then_some(part.plan.id));
            if key >= revision && tasks.len() <= limit {
                let indices = part.search(if key == revision { from } else { 0 }, &filter);
                let row = |index| (TaskId { plan, index }, place == 0 && replaced.contains(&index));
                tasks.extend(indices.take(limit + 1 - tasks.len()).map(row));
            }
        }
        let next =
            tasks.get(limit).map(|(TaskId { plan, index }, _)| match *plan == parts[0].plan.id {
                true => index.to_string(),
                false => format!("{plan}:{index}"),
            });
        tasks.truncate(limit);
        (tasks, next)
    });
    let (tasks, next) = found.await?.answer;
    // A task may have moved on since the search.
    let row = move |node: &Inspector, (task, replaced)| {
        let filter = TaskFilter { stage, holder, ..TaskFilter::default() };
        let task = node.task(task).filter(|task| filter.admits(task.stage, task.holder));
        task.map(|task| dialect.task(view::task(node, task, replaced)))
    };
    Ok(api.rows(stale, tasks, row).await?.into_page(next))
}

/// Count the tasks that a listing would give on all its pages, and name them for an order
///
/// It leaves out replaced tasks, since an order for one of those is for its successor.
#[utoipa::path(get, path = "/v1/selection", params(TasksQuery), responses((status = 200, body = View<Selected>)))]
pub async fn selection(
    State(api): State<Api>,
    Query(query): Query<TasksQuery>,
) -> Answer<Selected> {
    if query.after.is_some() || query.limit.is_some() {
        return Err(invalid("a selection has no pages, so leave out `after` and `limit`"));
    }
    let filter = task_filter(&api, &query)?;
    let TasksQuery { plan, latest, stale, .. } = query;
    let scope = api.scope(LatestQuery { plan, latest: true, stale }).await?;
    let take = move |node: &Inspector| scope.defined(node);
    let selected = api.study(stale, take, move |parts, _| {
        let (mut progress, mut chosen) = (Progress::default(), BTreeMap::new());
        let (mut changed, mut marked) = (0, 0);
        for part in if latest { &parts[..] } else { &parts[..1] } {
            let (plan, tasks) = (&part.plan, ranges_of(part.search(0, &filter)));
            plan.add_progress(&tasks, &mut progress);
            let more = filter.open_to.as_ref().map_or((0, 0), |it| plan.changes(&tasks, it));
            (changed, marked) = (changed + more.0, marked + more.1);
            let ranges = Vec::from_iter(tasks.iter().map(|tasks| [tasks.start, tasks.end]));
            chosen.extend((!ranges.is_empty()).then(|| (plan.id.to_string(), ranges)));
        }
        let own = parts[0].plan.id.to_string();
        let ranges = chosen.get(&own).cloned().unwrap_or_default();
        let tasks = match chosen.keys().all(|plan| *plan == own) {
            true => Selection::Ranges(ranges.clone()),
            false => Selection::Parts(chosen),
        };
        Selected { counts: counts(&progress), tasks, ranges, changed, marked }
    });
    Ok(Json(selected.await?))
}

fn task_filter(api: &Api, query: &TasksQuery) -> Result<TaskFilter> {
    let holder = query.holder.as_ref().map(|name| api.node_named(name)).transpose()?;
    let ran_on = query.ran_on.as_ref().map(|name| api.node_named(name)).transpose()?;
    let stage = query.state.map(view::stage);
    let open_to = query.open_to.map(|order| match order {
        Switch::Cancel => Order::Cancel,
        Switch::Retry => Order::Retry,
    });
    let (prefix, name) = (query.prefix.clone(), query.name.clone());
    Ok(TaskFilter { prefix, name, stage, holder, ran_on, stuck: query.stuck, open_to })
}

/// List a task's failed runs
///
/// Runs have no times. Those since the last retry come last, and each node's are in their order.
#[utoipa::path(get, path = "/v1/failures", params(NameQuery), responses((status = 200, body = View<Vec<Failure>>)))]
pub async fn failures(
    State(api): State<Api>,
    Query(query): Query<NameQuery>,
) -> Answer<Vec<Failure>> {
    api.view(query.stale, move |node| {
        let unknown = || refuse(Code::Unknown, format!("this node knows no task {:?}", query.name));
        let names = match node.producer(&query.name) {
            Some(_) => vec![query.name.clone()],
            None => node.outputs(&query.name),
        };
        names.first().ok_or_else(unknown)?;
        let mut failures = Vec::new();
        for name in &names {
            failures.extend(
                node.producers(name).into_iter().flat_map(|task| node.failures(task, name)),
            );
        }
        let mut seen = HashSet::new();
        failures.retain(|(_, log)| seen.insert(log.clone()));
        failures.sort_by_key(|(run, _)| {
            (run.failure().is_some_and(|it| !it.retried), run.epoch, run.id.attempt)
        });
        let failures = failures.into_iter().map(|(run, log)| Failure {
            node: view::node_name(node, run.id.start.node),
            run: run.id.to_string(),
            log,
            reason: run.cause().and_then(view::cause_of_failure).map(Into::into),
            excused: run.failure().is_some_and(|failure| failure.excused),
        });
        Ok(failures.collect())
    })
    .await
}

/// List the names for which different bytes were found, with each side
#[utoipa::path(get, path = "/v1/flags", params(FlagsQuery), responses((status = 200, body = View<Page<Flag>>)))]
pub async fn flags(State(api): State<Api>, Query(query): Query<FlagsQuery>) -> Answer<Page<Flag>> {
    let limit = extract::page_size(query.limit)?;
    let _turn = api.bulk_turn().await;
    let take = |node: &Inspector| Ok((node.flagged_states(), node.catalog()));
    let found = api.study(query.stale, take, move |(plans, catalog), _| {
        flagged_names(&plans, &catalog, &query.after.unwrap_or_default(), limit)
    });
    let names = found.await?.answer;
    let next = names.get(limit - 1).cloned();
    let row = |node: &Inspector, name: String| node.has_flag(&name).then(|| flag(node, name));
    Ok(Json(api.rows(query.stale, names, row).await?.into_page(next)))
}

fn flag(node: &Inspector, name: String) -> Flag {
    let sides = node.sides(&name).into_iter().map(|side| Side {
        node: view::node_name(node, side.node),
        plan: side.plan.map(|plan| plan.to_string()),
        run: side.run.map(|run| run.to_string()),
        hash: side.hash.map(|hash| hash.to_string()),
        state: view::state(side.firmness),
        refused: side.refused,
    });
    Flag {
        plan: node.producer(&name).map(|task| task.plan.to_string()),
        sides: sides.collect(),
        name,
    }
}
