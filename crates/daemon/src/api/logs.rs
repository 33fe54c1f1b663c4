//! What runs that ended well have logged.

use axum::Json;
use axum::extract::State;
use corvid_api::{Code, GoodRun, NameQuery, View};
use corvid_core::ids::PlanId;
use corvid_core::node::inspect::{Filter, Inspector};
use corvid_core::pack::{GOOD_LOG, Origin};

use super::Api;
use super::extract::Query;
use super::refusal::{Result, refuse};
use super::view::{self, Answer};

/// A plan, and the only kind that is asked about.
type Subject = (PlanId, Option<String>);

/// Name the log of one good run for each kind of a plan, or for the kind of a task in its plan
///
/// A kind is left out if no run that logged anything has reached this node.
#[utoipa::path(get, path = "/v1/logs", params(NameQuery), responses((status = 200, body = View<Vec<GoodRun>>)))]
pub async fn logs(State(api): State<Api>, Query(query): Query<NameQuery>) -> Answer<Vec<GoodRun>> {
    let NameQuery { name, stale } = query;
    let asked = name.clone();
    let take = move |node: &Inspector| Ok((subject(node, &asked)?, node.catalog()));
    let found = api.study(stale, take, |(subject, catalog), _| {
        let filter = Filter { prefix: ".log/".into(), ..Filter::default() };
        let names = catalog.names(&filter, "", usize::MAX).into_iter();
        Vec::from_iter(names.filter(|it| it.ends_with(GOOD_LOG)).map(|it| (subject.clone(), it)))
    });
    let mut runs = api.rows(stale, found.await?.answer, good_run).await?;
    runs.answer.sort_by_key(|it| (it.kind.clone(), it.task != name));
    runs.answer.dedup_by(|one, other| one.kind == other.kind);
    Ok(Json(runs))
}

fn subject(node: &Inspector, name: &str) -> Result<Subject> {
    let task = node.producer(name).or_else(|| node.producer(node.outputs(name).first()?));
    match task.and_then(|it| node.task(it)) {
        Some(task) => Ok((task.id.plan, Some(task.kind))),
        None => {
            let unknown = format!("this node knows no task or plan {name:?}");
            let is_ambiguous = node.plans_named(name).len() > 1;
            let or_unknown = |it| if is_ambiguous { it } else { refuse(Code::Unknown, unknown) };
            Ok((view::find_plan(node, name).map_err(or_unknown)?.id, None))
        }
    }
}

fn good_run(node: &Inspector, ((plan, kind), log): (Subject, String)) -> Option<GoodRun> {
    let (task, run) = node.datasets(&log).iter().find_map(|it| match it.item.origin {
        Origin::Log { task, run } if task.plan == plan => Some((task, run)),
        _ => None,
    })?;
    let task = node.task(task).filter(|it| kind.is_none_or(|kind| kind == it.kind))?;
    Some(GoodRun {
        kind: task.kind,
        task: task.name,
        node: view::node_name(node, run.start.node),
        log,
    })
}
