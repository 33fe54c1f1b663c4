//! Finding the datasets that a prefix or a plan stands for.

use std::collections::HashSet;

use anyhow::anyhow;
use corvid_api::{
    Client, Code, DatasetsQuery, Error, Origin, Page, Part, PlanQuery, Revisions, State, Task,
    TaskState, TasksQuery, limits,
};

use super::Args;
use super::layout::folders;
use crate::exit::Exit;
use crate::planner::output::Output;
use crate::planner::patience::Patience;

pub(super) struct Row {
    pub name: String,
    /// The id of its task's plan, unless datasets were listed.
    pub plan: Option<String>,
    pub state: TaskState,
    /// It is on other nodes, and stays there unless it is asked for.
    pub needs_request: bool,
    /// A revision has replaced or dropped it.
    pub is_replaced: bool,
    /// Its task's place in its plan.
    index: u32,
    /// The first version of the plan that has it. The plan as first submitted is 0.
    pub since: usize,
    /// The first that no longer has it, unless another plan's revision replaced it.
    pub until: Option<usize>,
    pub is_doubted: bool,
    /// These are its task's marks, for a result that is not read again.
    pub is_revised: bool,
    pub is_outdated: bool,
    pub is_in_doubt: bool,
    /// It is skipped, or accepted and known to be empty.
    pub is_fileless: bool,
}

impl Row {
    fn of(task: Task, part: Option<&Part>) -> Self {
        Self {
            needs_request: task.on_request && !task.here,
            is_replaced: part.is_some_and(|part| !part.has(&task)),
            index: task.index,
            since: 0,
            until: None,
            is_doubted: task.withdrawn || task.flagged,
            is_revised: task.replaced,
            is_outdated: task.outdated.is_some(),
            is_in_doubt: task.in_doubt,
            is_fileless: matches!(
                (task.state, task.empty),
                (TaskState::Skipped, _) | (TaskState::Accepted, Some(true))
            ),
            state: task.state,
            name: task.name,
            plan: Some(task.plan),
        }
    }
}

/// The parts and the history of [`Revisions`]. Both are empty unless the latest tasks are asked for.
#[derive(Default, PartialEq)]
pub(super) struct Sources {
    parts: Vec<Part>,
    history: Vec<Part>,
}

impl From<Revisions> for Sources {
    fn from(Revisions { parts, history, .. }: Revisions) -> Self {
        Self { parts, history }
    }
}

impl Sources {
    fn parts(&self) -> impl Iterator<Item = Option<&Part>> {
        self.parts.iter().map(Some).chain(self.parts.is_empty().then_some(None))
    }

    /// Tells a part's rows which versions of the plan had them.
    fn date(&self, part: &Part, rows: &mut [Row]) {
        let versions = || self.history.iter().zip(1..);
        let own = versions().find(|(it, _)| it.plan == part.plan).map(|(_, version)| version);
        let since = own.unwrap_or(if part.tag.is_empty() { 0 } else { self.history.len() + 1 });
        let losses = versions().filter_map(|(it, version)| Some((it.replaced_of(part)?, version)));
        let losses = Vec::from_iter(losses);
        for row in rows {
            let loss = losses.iter().find(|(lost, _)| lost.has_index(row.index));
            (row.since, row.until) = (since, loss.map(|(_, version)| *version));
        }
    }
}

pub(super) struct Listing {
    pub rows: Vec<Row>,
    pub prefix: String,
    /// A revised plan's tasks that lack the prefix, but start as its outermost folder does.
    pub around: Vec<Row>,
    /// The endings of revisions' names.
    pub tags: Vec<String>,
}

impl Listing {
    pub(super) fn standing(&self) -> impl Iterator<Item = &Row> {
        self.rows.iter().filter(|row| !row.is_replaced)
    }
}

/// Where a result goes can depend on any other name, so all are listed first.
pub(super) async fn list_all(
    client: &Client,
    args: &Args,
    sources: &Sources,
) -> anyhow::Result<Listing> {
    let prefix = args.prefix.clone().unwrap_or_default();
    // A folder of the prefix may once have been a result.
    let wider = folders(&prefix).next().filter(|_| !sources.history.is_empty()).unwrap_or(&prefix);
    let dated = async |part: Option<&Part>| {
        let mut rows = list(client, args, wider, part, None).await?;
        if let Some(part) = part {
            sources.date(part, &mut rows);
        }
        anyhow::Ok(rows.into_iter())
    };
    let mut rows = Vec::new();
    for part in sources.parts() {
        // A revision has tasks of other plans too.
        rows.extend(dated(part).await?.filter(|row| row.since == 0 || !row.is_replaced));
    }
    let mut added = Vec::new();
    for part in &sources.history {
        added.extend(dated(Some(part)).await?.filter(|row| !row.is_replaced));
    }
    let known: HashSet<_> = rows.iter().map(|row| &row.name).collect();
    added.retain(|row| !known.contains(&row.name));
    rows.extend(added.into_iter().map(|row| Row { is_replaced: true, ..row }));
    let tags = sources.parts.iter().chain(&sources.history).map(|part| part.tag.clone());
    let (rows, around) = rows.into_iter().partition(|row| row.name.starts_with(&prefix));
    Ok(Listing { rows, prefix, around, tags: tags.filter(|tag| !tag.is_empty()).collect() })
}

/// Whether any of the tasks that stand may yet get an accepted result.
pub(super) async fn has_hope(
    client: &Client,
    args: &Args,
    sources: &Sources,
) -> anyhow::Result<bool> {
    use TaskState::{Failing, Local, Saved, Unknown, Waiting};
    let is_hopeful = |row: &Row| {
        !row.is_replaced && matches!(row.state, Waiting | Local | Saved | Failing | Unknown)
    };
    let prefix = args.prefix.as_deref().unwrap_or_default();
    for part in sources.parts() {
        if list(client, args, prefix, part, Some(false)).await?.iter().any(is_hopeful) {
            return Ok(true);
        }
    }
    Ok(false)
}

pub(super) async fn sources(
    client: &Client,
    output: Output,
    args: &Args,
) -> anyhow::Result<Sources> {
    let Some(plan) = args.plan.clone() else {
        let flaw = || Exit::BadInput.because(anyhow!("--latest needs a name or --plan"));
        return if args.latest { Err(flaw()) } else { Ok(Sources::default()) };
    };
    await_plan(client, args, &plan).await?;
    let query = PlanQuery { plan, stale: args.freshness.stale };
    if args.latest && args.follow {
        // Each pass asks for itself, and waits without a limit.
        return Ok(Sources::default());
    } else if args.latest {
        let revisions =
            Patience::new(Some(args.timeout)).ask(async || client.revisions(&query).await);
        return Ok(revisions.await?.answer.into());
    }
    let revisions = client.revisions(&query).await;
    if let Err(fork) = &revisions
        && fork.code() == Some(Code::Ambiguous)
    {
        output.note(format!("warning: {fork}"));
    } else if revisions.is_ok_and(|view| !view.answer.names().is_empty()) {
        output.note("Revisions have replaced some of these results; --latest writes those.");
    }
    Ok(Sources::default())
}

async fn list(
    client: &Client,
    args: &Args,
    prefix: &str,
    part: Option<&Part>,
    stuck: Option<bool>,
) -> anyhow::Result<Vec<Row>> {
    let Page { mut rows, mut next } = page(client, args, prefix, part, stuck, None).await?;
    while next.is_some() {
        let more = page(client, args, prefix, part, stuck, next).await?;
        rows.extend(more.rows);
        next = more.next;
    }
    Ok(rows)
}

/// The tasks of the part or the plan, or else the datasets on the node. Raw data is as final as an
/// accepted result.
async fn page(
    client: &Client,
    args: &Args,
    prefix: &str,
    part: Option<&Part>,
    stuck: Option<bool>,
    after: Option<String>,
) -> anyhow::Result<Page<Row>> {
    let (prefix, limit) = (prefix.to_owned(), Some(limits::ITEMS));
    let stale = args.freshness.stale;
    if let Some(plan) = part.map(|part| &part.plan).or(args.plan.as_ref()).cloned() {
        let query =
            TasksQuery { plan, prefix, stuck, after, limit, stale, ..TasksQuery::default() };
        let Page { rows, next } = client.tasks(&query).await?.answer;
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
            plan: None,
            state,
            needs_request: false,
            is_replaced: false,
            index: 0,
            since: 0,
            until: None,
            is_doubted: false,
            is_revised: false,
            is_outdated: false,
            is_in_doubt: false,
            is_fileless: false,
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
