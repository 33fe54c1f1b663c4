//! Correcting a plan, and following its corrections.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::{ControlFlow, Range};

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use corvid_api::{
    Code, Follower, NameQuery, Part, PlanQuery, ReviseQuery, Revised, Revisions, Selection, View,
    words,
};
use corvid_core::ids::{PlanId, TaskId};
use corvid_core::ledger::runs::ranges_of;
use corvid_core::node::inspect::{Inspector, Kin, KinSearch, Latest};
use corvid_core::plan::{self, Fork, Plan};

use super::authors::Author;
use super::extract::{self, Query};
use super::refusal::{Refused, Result, invalid, refuse};
use super::view::{self, Answer};
use super::{Api, orders, plans};

/// Correct a plan
///
/// The body is its corrected file. The tasks that differ or have failed run as a new plan, with all that
/// is built on them. Those that they replace are cancelled.
#[utoipa::path(
    post, path = "/v1/revisions", params(ReviseQuery),
    request_body(content = String, content_type = "text/plain"),
    responses((status = 200, body = Revised)),
)]
pub async fn revise(
    State(api): State<Api>,
    author: Author,
    Query(query): Query<ReviseQuery>,
    body: Body,
) -> Result<Json<Revised>> {
    take_file(api, query, body, Some(author)).await
}

/// Tell what a corrected file would run, and change nothing
#[utoipa::path(
    post, path = "/v1/revisions/preview", params(ReviseQuery),
    request_body(content = String, content_type = "text/plain"),
    responses((status = 200, body = Revised)),
)]
pub async fn preview_revision(
    State(api): State<Api>,
    Query(query): Query<ReviseQuery>,
    body: Body,
) -> Result<Json<Revised>> {
    take_file(api, query, body, None).await
}

/// Without an author, it submits nothing.
async fn take_file(
    api: Api,
    ReviseQuery { plan, file }: ReviseQuery,
    body: Body,
    author: Option<Author>,
) -> Result<Json<Revised>> {
    let (file, _, _room) = api.read_plan(file, body).await?;
    // Two revisions that were drafted from one state would be a fork.
    let _turn = api.revising.lock().await;
    let (kin, file) = api.kin_to_revise(plan, file).await?;
    let drafted = api.study(false, |_| Ok(()), move |(), _| kin.revise(&file)).await?.answer;
    let plan::Revised { plan, kept, to_run, dropped, followers, mut warnings } =
        drafted.map_err(invalid)?;
    if let Some(revision) = plan.as_ref().and_then(|it| it.def().revision()) {
        api.check_runs_after(revision.replaces.clone()).await?;
    }
    let mut revision = None;
    if let Some((plan, author)) = plan.zip(author) {
        warnings.append(&mut revision.insert(api.submit(plan, author).await?.0).warnings);
    }
    let mut text = format!("{kept} kept, {to_run} to run");
    if !followers.is_empty() {
        let shares = followers.iter().map(|(name, tasks)| format!("{tasks} of plan {name}"));
        text += &format!(" ({})", words::list(shares));
    }
    if dropped > 0 {
        text += &format!(", {dropped} dropped");
    }
    let followers = followers.into_iter().map(|(name, tasks)| Follower { name, tasks }).collect();
    Ok(Json(Revised { revision, kept, to_run, dropped, followers, warnings, text }))
}

/// Tell which tasks now stand for a plan's, and how far they have come
#[utoipa::path(get, path = "/v1/revisions", params(PlanQuery), responses((status = 200, body = View<Revisions>)))]
pub async fn revisions(
    State(api): State<Api>,
    Query(PlanQuery { plan, stale }): Query<PlanQuery>,
) -> Answer<Revisions> {
    let take = move |node: &Inspector| kin(node, &plan);
    let find = |kin: Kin, _: &_| (kin.first, kin.latest_by_plan(), kin.revisions);
    let (first, latest, revisions) = api.study(stale, take, find).await?.answer;
    let mut latest = latest?;
    latest.entry(first).or_default();
    api.check_up_to_date(latest.clone(), stale).await?;
    let take = move |node: &Inspector| {
        let (mut parts, mut states) = (Vec::new(), Vec::new());
        let taint = node.taint().clone();
        for (id, tasks) in latest {
            let (state, plan) = view::supplied_plan(node, &id.to_string())?;
            parts.push(part(id, &plan, &tasks));
            states.push(super::parts::Part { plan: state, tasks });
        }
        let history = revisions.into_iter().filter_map(|id| {
            let plan = node.plan(id)?;
            let own = 0..plan.def().revision()?.own;
            Some(part(id, plan, &[own]))
        });
        Ok((parts, history.collect(), states, taint))
    };
    let counted = api.study(stale, take, |(parts, history, states, taint), _| {
        let tasks = parts.iter().flat_map(|part| &part.ranges).map(|[from, to]| to - from).sum();
        let invalid = taint.count(
            states.iter().flat_map(|it| it.tasks.iter().map(|run| (it.plan.id, run.clone()))),
        );
        let (withdrawn, outdated) = (invalid.withdrawn, invalid.outdated);
        Revisions {
            parts,
            history,
            tasks,
            withdrawn,
            outdated,
            progress: plans::count_stuck(&states),
        }
    });
    Ok(Json(counted.await?))
}

fn part(id: PlanId, plan: &Plan, tasks: &[Range<u32>]) -> Part {
    let replaces = plan.def().revision().into_iter().flat_map(|it| &it.replaces);
    Part {
        plan: id.to_string(),
        name: plan.def().name.clone(),
        tag: plan.def().revision().map_or(String::new(), |it| it.tag.clone()),
        ranges: tasks.iter().map(|tasks| [tasks.start, tasks.end]).collect(),
        replaces: replaces.map(|(plan, runs)| (plan.to_string(), runs.clone())).collect(),
    }
}

/// Name the dataset that has replaced this one, or else itself
#[utoipa::path(get, path = "/v1/latest", params(NameQuery), responses((status = 200, body = View<String>)))]
pub async fn latest(State(api): State<Api>, Query(query): Query<NameQuery>) -> Answer<String> {
    extract::check_names(std::slice::from_ref(&query.name))?;
    let find = move |node: &Inspector| {
        let latest = node.latest(&query.name)?;
        Ok((node.producer(&latest), latest))
    };
    let View { as_of, answer: (task, latest) } = api.view(query.stale, find).await?.0;
    api.check_up_to_date(task.iter().map(|it| (it.plan, vec![it.alone()])).collect(), query.stale)
        .await?;
    Ok(Json(View { as_of, answer: latest }))
}

impl Api {
    /// A revision cancels what it replaces, so it has the limit of an order.
    async fn check_runs_after(&self, replaces: Vec<(PlanId, Vec<[u32; 2]>)>) -> Result<()> {
        let take = move |node: &Inspector| {
            let states =
                replaces.into_iter().filter_map(|(id, runs)| Some((node.plan_state(id)?, runs)));
            Ok((Vec::from_iter(states), node.task_runs()))
        };
        let checked = self.study(true, take, |(states, runs), _| {
            let cuts = states.into_iter().map(|(state, runs)| {
                state.cuts_by(&Vec::from_iter(runs.into_iter().map(|[from, to]| from..to)))
            });
            let advice = "change fewer, or their neighbours too";
            orders::check_runs(runs, cuts.sum(), advice)
        });
        checked.await?.answer
    }

    /// The node goes on between the turns of the search. The file is given back.
    async fn kin_to_revise(&self, plan: String, file: Plan) -> Result<(Kin, Plan)> {
        // A table goes through all its names when it is first outlined.
        let outline = move || {
            file.inputs_outline();
            file
        };
        let (mut file, asked) =
            (self.turns.plan_threads.run(u64::MAX, outline).await, plan.clone());
        let begin =
            move |node: &Inspector| Ok(KinSearch::new(view::defined_plan(node, &asked)?.0.id));
        let mut search = self.view(false, begin).await?.0.answer;
        loop {
            let turn = move |node: &Inspector| (search.take_turn(node, &file), search, file);
            let found;
            (found, search, file) = self.inspect(turn).await?;
            if let ControlFlow::Break(kin) = found {
                return Ok((kin.ok_or_else(|| absent(&plan))?, file));
            }
        }
    }

    /// Refuses tasks that nothing is known to replace, and that are out of date all the same.
    async fn check_up_to_date(
        &self,
        tasks: BTreeMap<PlanId, Vec<Range<u32>>>,
        stale: bool,
    ) -> Result<()> {
        let take = move |node: &Inspector| {
            if !stale && tasks.iter().any(|(&plan, tasks)| node.is_any_replaced(plan, tasks)) {
                let message = "a revision of these tasks has not all reached this node";
                return Err(refuse(Code::NotHere, message));
            }
            Ok((node.ancestry(tasks.keys().copied()), tasks))
        };
        let checked = self.study(stale, take, move |(ancestry, tasks), _| {
            if let Some(revision) = ancestry.awaited.as_ref().filter(|_| !stale) {
                return Err(refuse(
                    Code::NotHere,
                    format!("the revision {revision} has not all reached this node"),
                ));
            }
            let ids = tasks.into_iter().flat_map(|(plan, runs)| {
                runs.into_iter().flatten().map(move |index| TaskId { plan, index })
            });
            Ok(ancestry.check(ids))
        });
        let Err((task, cause)) = checked.await?.answer? else { return Ok(()) };
        let message = self.inspect(move |node| {
            format!("{} {}", view::task_name(node, task), view::outdated(node, task, cause).text)
        });
        Err(refuse(Code::Ambiguous, message.await?))
    }

    /// The tasks that now stand for these, by the ids of their plans. `None` unless the plan was revised.
    pub async fn successors(
        &self,
        plan: &str,
        tasks: &Selection,
    ) -> Result<Option<Vec<(String, Selection)>>> {
        let (plan, selection) = (plan.to_owned(), tasks.clone());
        let take = move |node: &Inspector| {
            let (state, first) = view::defined_plan(node, &plan)?;
            let kin = node.kin(state.id, None).filter(|kin| kin.first == state.id);
            Ok(kin.zip(Some(first)))
        };
        let found = self.study(true, take, move |revised, _| {
            let Some((kin, first)) = revised else { return Ok(None) };
            let (parts, all) = (kin.latest_by_plan()?, 0..first.task_count());
            if parts == BTreeMap::from([(kin.first, vec![all])]) {
                return Ok(None);
            }
            select_latest(&kin, &first, &selection).map(Some)
        });
        found.await?.answer
    }
}

fn select_latest(
    kin: &Kin,
    first: &Plan,
    selection: &Selection,
) -> Result<Vec<(String, Selection)>> {
    let none = |what: &str| {
        refuse(Code::Unknown, format!("as revised, plan {} has {what}", first.def().name))
    };
    let mut latest = match selection {
        Selection::Names(names) => kin.latest_meant(names)?,
        _ => kin.latest()?,
    };
    match selection {
        Selection::All => {}
        Selection::Prefix(prefix) => latest.retain(|it| it.plain.starts_with(prefix)),
        Selection::Ranges(_) | Selection::Parts(_) | Selection::RanOn(_) => {
            let indices: HashSet<u32> =
                orders::select(first, selection)?.into_iter().flatten().collect();
            latest.retain(|it| {
                first.producer(&it.plain).is_some_and(|index| indices.contains(&index))
            });
        }
        Selection::Names(names) => {
            let wanted = BTreeSet::from_iter(names.iter().map(String::as_str));
            let mut unknown = wanted.clone();
            latest.retain(|it| {
                let known_as = [&*it.plain, &it.name].into_iter().chain(it.process());
                let named = known_as.filter(|name| wanted.contains(name));
                named.inspect(|&name| _ = unknown.remove(name)).count() > 0
            });
            if let Some(name) = unknown.first() {
                return Err(none(&format!("no task {name:?}")));
            }
        }
    }
    if latest.is_empty() {
        return Err(none("none of those tasks"));
    }
    Ok(shares(latest))
}

/// These tasks by the ids of their plans.
pub fn shares(mut latest: Vec<Latest>) -> Vec<(String, Selection)> {
    latest.sort_unstable_by_key(|it| it.task);
    let share = |tasks: &[Latest]| {
        let ranges = ranges_of(tasks.iter().map(|it| it.task.index));
        let ranges = ranges.iter().map(|it| [it.start, it.end]).collect();
        (tasks[0].task.plan.to_string(), Selection::Ranges(ranges))
    };
    latest.chunk_by(|a, b| a.task.plan == b.task.plan).map(share).collect()
}

fn kin(node: &Inspector, plan: &str) -> Result<Kin> {
    node.kin(view::defined_plan(node, plan)?.0.id, None).ok_or_else(|| absent(plan))
}

pub fn absent(plan: &str) -> Refused {
    refuse(Code::NotHere, format!("what {plan} revises has not reached this node"))
}

impl From<Fork> for Refused {
    fn from(fork: Fork) -> Self {
        refuse(Code::Ambiguous, fork)
    }
}
