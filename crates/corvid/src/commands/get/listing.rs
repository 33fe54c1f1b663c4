//! Finding the datasets that a prefix or a plan stands for.

use anyhow::anyhow;
use corvid_api::{
    Client, Code, DatasetsQuery, Error, Origin, Page, Part, PlanQuery, State, Task, TaskState,
    TasksQuery, limits,
};

use super::Args;
use crate::exit::Exit;
use crate::planner::output::Output;
use crate::planner::patience::Patience;

pub(super) struct Row {
    pub name: String,
    pub state: TaskState,
    /// It is on other nodes, and stays there unless it is asked for.
    pub needs_request: bool,
    /// A revision has replaced or dropped it.
    pub is_replaced: bool,
    pub is_doubted: bool,
}

impl Row {
    fn of(task: Task, part: Option<&Part>) -> Self {
        Self {
            needs_request: task.on_request && !task.here,
            is_replaced: part.is_some_and(|part| !part.has(&task)),
            is_doubted: task.withdrawn || task.flagged,
            state: task.state,
            name: task.name,
        }
    }
}

/// Where a result goes can depend on any other name, so all are listed first.
pub(super) async fn list_all(
    client: &Client,
    args: &Args,
    parts: &[Part],
) -> anyhow::Result<Vec<Vec<Row>>> {
    let mut pages = Vec::new();
    for part in parts.iter().map(Some).chain(parts.is_empty().then_some(None)) {
        let mut after = None;
        loop {
            let Page { rows, next } = list(client, args, part, after).await?;
            pages.push(rows);
            after = next;
            if after.is_none() {
                break;
            }
        }
    }
    Ok(pages)
}

/// The plans that have the latest tasks, if those are asked for.
pub(super) async fn parts(
    client: &Client,
    output: Output,
    args: &Args,
) -> anyhow::Result<Vec<Part>> {
    let Some(plan) = args.plan.clone() else {
        let flaw = || Exit::BadInput.because(anyhow!("--latest needs a name or --plan"));
        return if args.latest { Err(flaw()) } else { Ok(Vec::new()) };
    };
    await_plan(client, args, &plan).await?;
    let revisions = client.revisions(&PlanQuery { plan, stale: args.freshness.stale }).await;
    if args.latest {
        return Ok(revisions?.answer.parts);
    } else if let Err(fork) = &revisions
        && fork.code() == Some(Code::Ambiguous)
    {
        output.note(format!("warning: {fork}"));
    } else if revisions.is_ok_and(|view| !view.answer.names().is_empty()) {
        output.note("Revisions have replaced some of these results; --latest writes those.");
    }
    Ok(Vec::new())
}

/// The tasks of the part or the plan, or else the datasets on the node. Raw data is as final as an
/// accepted result.
async fn list(
    client: &Client,
    args: &Args,
    part: Option<&Part>,
    after: Option<String>,
) -> anyhow::Result<Page<Row>> {
    let (prefix, limit) = (args.prefix.clone().unwrap_or_default(), Some(limits::ITEMS));
    let stale = args.freshness.stale;
    if let Some(plan) = part.map(|part| &part.plan).or(args.plan.as_ref()).cloned() {
        let query = TasksQuery { plan, prefix, after, limit, stale, ..TasksQuery::default() };
        let Page { mut rows, next } = client.tasks(&query).await?.answer;
        // A revision has tasks of other plans too.
        rows.retain(|task| part.is_none_or(|part| part.tag.is_empty() || part.has(task)));
        return Ok(Page { rows: rows.into_iter().map(|task| Row::of(task, part)).collect(), next });
    }
    let query = DatasetsQuery { prefix, after, limit, stale, ..DatasetsQuery::default() };
    let Page { rows, next } = client.datasets(&query).await?.answer;
    // A flagged name has a row for each of its sides.
    let names = rows.chunk_by(|a, b| a.name == b.name).map(|sides| {
        let is_final =
            sides.iter().any(|it| it.origin != Origin::Result || it.state == State::Accepted);
        let state = if is_final { TaskState::Accepted } else { TaskState::Local };
        Row {
            name: sides[0].name.clone(),
            state,
            needs_request: false,
            is_replaced: false,
            is_doubted: false,
        }
    });
    Ok(Page { rows: names.collect(), next })
}

/// A node cannot tell a mistyped plan from one that is on its way, so that is waited for as data is.
async fn await_plan(client: &Client, args: &Args, plan: &str) -> anyhow::Result<()> {
    let (plan, stale) = (plan.to_owned(), args.freshness.stale);
    let query = TasksQuery { plan, limit: Some(1), stale, ..TasksQuery::default() };
    let mut patience = Patience::new(Some(args.timeout));
    loop {
        match client.tasks(&query).await {
            Err(Error::Refused(mut problem))
                if matches!(problem.code, Code::Unknown | Code::NotHere) =>
            {
                if !patience.pause().await {
                    problem.code = Code::NotHere;
                    return Err(problem.into());
                }
            }
            answer => return Ok(answer.map(drop)?),
        }
    }
}
