//! Listing and making the editions of a result.

use std::collections::{BTreeSet, HashSet};

use axum::Json;
use axum::extract::State;
use corvid_api::{Code, Edition, Editions, GetQuery, NameQuery, View, words};
use corvid_core::io::Reply;
use corvid_core::node::inspect::{EditionReport, Inspector, Stage, TaskReport};

use super::authors::Author;
use super::extract::{self, Query};
use super::refusal::{Result, invalid, refuse};
use super::view::{self, Answer};
use super::{Api, read};

const LACKS_LISTED: usize = 1000;
const LACKS_NAMED: usize = 6;

/// List a result's editions, and tell which to read
#[utoipa::path(get, path = "/v1/editions", params(NameQuery), responses((status = 200, body = View<Editions>)))]
pub async fn editions(State(api): State<Api>, Query(query): Query<NameQuery>) -> Answer<Editions> {
    api.editions(query).await
}

/// Make an edition of a gather now, from the final inputs on this node
///
/// If a known edition has as much, the answer is that one.
#[utoipa::path(post, path = "/v1/editions", params(NameQuery), responses((status = 200, body = Edition)))]
pub async fn make_edition(
    State(api): State<Api>,
    author: Author,
    Query(NameQuery { name, .. }): Query<NameQuery>,
) -> Result<Json<Edition>> {
    let name = api.inspect(move |node| node.latest(&name)).await??;
    let query = NameQuery { name: name.clone(), stale: true };
    let task = api.inspect(move |node| {
        let unknown = || refuse(Code::Unknown, format!("this node knows no task {name:?}"));
        node.producer(&name).ok_or_else(unknown)
    });
    let task = task.await??;
    let tasks = Vec::from_iter(std::iter::once(task.index..task.index + 1));
    let made = api
        .handle
        .change(move |node, now| {
            node.make_edition(now, task.plan, &tasks)
                .inspect(|reply| author.sign_new_plan(node, reply))
        })
        .await??;
    let Reply::Submitted { plan, .. } = made else {
        unreachable!("an edition is answered with its plan");
    };
    let editions = api.editions(query).await?.0.answer.editions;
    let edition = editions.into_iter().find(|edition| edition.plan == plan.to_string());
    // The gathers that it reads may have had enough for editions of their own.
    edition.map(Json).ok_or_else(|| invalid("too few of the task's inputs are on this node"))
}

impl Api {
    async fn editions(&self, NameQuery { name, stale }: NameQuery) -> Answer<Editions> {
        extract::check_names(std::slice::from_ref(&name))?;
        let full = name.clone();
        let take = move |node: &Inspector| Ok(node.edition_list(&full));
        let mut reports = self.study(stale, take, |list, _| list.reports()).await?.answer;
        let lacked = BTreeSet::from_iter(reports.iter().flat_map(|report| &report.lacks));
        let if_void = |node: &Inspector, name: String| node.is_void(&name).then_some(name);
        let voids = self.rows(stale, lacked.into_iter().cloned().collect(), if_void).await?;
        let voids: HashSet<String> = voids.answer.into_iter().collect();
        for report in &mut reports {
            report.lacks.retain(|name| !voids.contains(name));
        }
        self.view(stale, move |node| {
            let is_withdrawn =
                node.producer(&name).is_some_and(|it| node.taint().validity(it).withdrawn_itself);
            let (best, best_here) = choose(node, &name, &reports, is_withdrawn);
            let next_in_s = node.next_edition(&name).map(|at| view::seconds_until(node, at));
            let is_all_withdrawn =
                best.is_none() && reports.iter().any(|it| node.withdrawal(it.task).is_some());
            let editions = reports.into_iter().map(|report| describe(node, report)).collect();
            // A task that has not run is built on nothing, and its later editions leave withdrawn inputs out.
            let withdrawn = node.producer(&name).and_then(|task| {
                node.withdrawal(task)
                    .filter(|_| is_withdrawn || is_all_withdrawn || node.best_run(task).is_some())
            });
            let withdrawn = withdrawn.map(|found| view::withdrawal(node, found));
            Ok(Editions { editions, next_in_s, best, best_here, withdrawn })
        })
        .await
    }
}

/// The best dataset for the name, and the best that is here. If its task is `withdrawn`, so are all.
fn choose(
    node: &Inspector,
    name: &str,
    reports: &[EditionReport],
    withdrawn: bool,
) -> (Option<String>, Option<String>) {
    let refusal = |name: &str| {
        let query = GetQuery { withdrawn, stale: true, ..GetQuery::named(name) };
        read::admit(node, &query).err().map(|refused| refused.0.code)
    };
    // A reader of a withdrawn or flagged result must be told so, and not be given an older one.
    if refusal(name) != Some(Code::NotHere) {
        return (Some(name.into()), Some(name.into()));
    }
    let is_made = node.producer(name).is_some_and(|task| node.best_run(task).is_some());
    let mut best = is_made.then(|| name.to_owned());
    for EditionReport { name, task, stage, .. } in reports {
        let may_come = (stage.is_on_its_way() || *stage == Stage::Accepted)
            && (withdrawn || node.withdrawal(*task).is_none());
        match refusal(name) {
            None => return (best.or(Some(name.clone())), Some(name.clone())),
            Some(Code::NotHere) if may_come && best.is_none() => best = Some(name.clone()),
            Some(_) => {}
        }
    }
    (best, None)
}

fn describe(node: &Inspector, report: EditionReport) -> Edition {
    let EditionReport { name, task, as_of, stage, has, mut lacks } = report;
    let (lacking, age) = (lacks.len() as u32, words::span(view::seconds_until(node, as_of)));
    let mut text = format!("{has} of {}, as of {age} ago", words::count(has + lacking, "input"));
    if lacking > 0 {
        text += &format!("; it lacks {}", words::some_of(lacks.iter(), LACKS_NAMED));
    }
    lacks.truncate(LACKS_LISTED);
    let (plan, state) = (task.plan.to_string(), view::task_state(stage));
    let validity = node.taint().validity(task);
    Edition {
        name,
        plan,
        state,
        withdrawn: validity.withdrawn,
        outdated: validity.outdated.is_some(),
        as_of_s: view::seconds(as_of),
        has,
        lacking,
        lacks,
        text,
    }
}

/// The name of the full result, if this task is of an edition.
pub fn full_name(node: &Inspector, task: &TaskReport) -> Option<String> {
    let tag = &node.plan(task.id.plan)?.def().edition()?.tag;
    task.name.strip_suffix(tag).map(Into::into)
}

/// A sentence for `why`, after a space, if the task reads an edition.
pub fn partial_input(node: &Inspector, task: &TaskReport) -> Option<String> {
    node.plan(task.id.plan)?;
    node.inputs(task.id).filter(|(_, name)| name.contains('@')).find_map(|(_, name)| {
        let full = full_name(node, &node.task(node.producer(&name)?)?)?;
        Some(format!(" It reads {name}, which is only an edition of {full}."))
    })
}

/// What `why` adds for a task that has no result yet.
pub fn remark(node: &Inspector, name: &str) -> String {
    let mut text = String::new();
    if let count @ 1.. = node.edition_list(name).count() {
        text += &format!("; it has {}, for `get --best`", words::count(count, "edition"));
    }
    if let Some(at) = node.next_edition(name) {
        text += &format!("; its next edition is in {}", words::span(view::seconds_until(node, at)));
    }
    text
}
