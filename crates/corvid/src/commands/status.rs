use corvid_api::{Code, Outlook, PlanQuery, PlanStatus, Repeat, View, ViewQuery, words};
use serde::Serialize;

use crate::exit::Outcome;
use crate::planner::output::{self, Table};
use crate::planner::{Connection, Freshness};

const HOLDERS_SHOWN: usize = 5;
const BLOCKS_SHOWN: usize = 3;

/// Show how far one plan, or every plan, has come
#[derive(clap::Args)]
#[command(after_help = "Examples:
  corvid status
  corvid status sol-3 --json | jq .answer.counts")]
pub struct Args {
    /// The plan's name or id
    plan: Option<String>,
    #[command(flatten)]
    freshness: Freshness,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    status: PlanStatus,
    outlook: Option<Outlook>,
}

pub fn run(args: Args) -> Outcome {
    let stale = args.freshness.stale;
    args.connection.run(async |client, output| match args.plan {
        Some(plan) => {
            let View { as_of, answer: status } = client.status(&PlanQuery { plan, stale }).await?;
            let outlook =
                match client.outlook(&PlanQuery { plan: status.plan.clone(), stale }).await {
                    Err(error) if error.code() == Some(Code::NotHere) => None,
                    outlook => Some(outlook?.answer),
                };
            output.view(&View { as_of, answer: Report { status, outlook } }, |text, report| {
                describe(text, &report.status);
                let lines = report.outlook.iter().flat_map(outlook_lines);
                lines.for_each(|(label, line)| text.field(&label, line));
            })
        }
        None => output.view(&client.plans(&ViewQuery { stale }).await?, |text, plans| {
            text.row(["PLAN", "ID", "TASKS", "DUE", "PROGRESS"]);
            for plan in plans {
                let due = plan.due_in_s.map_or("-".to_owned(), output::due);
                text.row([&plan.name, &plan.plan, &plan.tasks.to_string(), &due, &progress(plan)]);
            }
        }),
    })
}

/// The counts, with whatever would make "accepted" misleading by itself.
fn progress(plan: &PlanStatus) -> String {
    let caveats = [(plan.late, "late"), (plan.withdrawn, "withdrawn"), (plan.flagged, "flagged")];
    let caveats = caveats.into_iter().filter(|&(count, _)| count > 0);
    caveats.fold(plan.counts.to_string(), |text, (count, word)| format!("{text}; {count} {word}"))
}

/// Each with its label.
pub fn outlook_lines(outlook: &Outlook) -> Vec<(String, String)> {
    let mut lines = vec![("outlook".into(), outlook.total.to_string())];
    for it in outlook.by_priority.iter().filter(|_| outlook.by_priority.len() > 1) {
        lines.push((format!("priority {}", it.priority), it.expected.to_string()));
    }
    let losing = outlook.by_block.iter().filter(|it| it.expected.on_time < it.expected.tasks);
    for it in losing.take(BLOCKS_SHOWN).filter(|_| outlook.by_block.len() > 1) {
        lines.push(("block".into(), format!("from {}: {}", it.first_task, it.expected)));
    }
    lines.extend(outlook.limits.iter().map(|loss| ("will miss".into(), loss.text.clone())));
    if outlook.awaiting_inputs > 0 {
        lines.push(("lack inputs".into(), words::count(outlook.awaiting_inputs, "task")));
    }
    lines
}

pub fn describe(text: &mut Table, status: &PlanStatus) {
    text.field(
        "plan",
        format!("{} ({}), from {}", status.name, status.plan, words::list(&status.submitters)),
    );
    if let Some(Repeat { of, number, every_s, .. }) = &status.repeat {
        text.field(
            "repeat",
            format!("{number} of {of}, which repeats every {}", words::span(*every_s)),
        );
    }
    text.field("tasks", status.tasks);
    let counts = status.counts;
    let lines = [
        (true, "accepted", counts.accepted, "final"),
        (true, "saved", counts.saved, "on two nodes, not yet final"),
        (true, "local", counts.local, "on one node"),
        (true, "waiting", counts.waiting, "no result heard of"),
        (false, "failed", counts.failed, "see `corvid tasks PLAN --state failed`"),
        (false, "cancelled", counts.cancelled, "`corvid retry` undoes it"),
        (false, "skipped", counts.skipped, "an input will never exist"),
        (false, "unknown", counts.unknown, "this node does not follow them"),
        (false, "flagged", status.flagged, "see `corvid flags`"),
        (false, "late", status.late, "accepted after their deadline"),
        (false, "withdrawn", status.withdrawn, "not to be used"),
    ];
    let width = status.tasks.to_string().len();
    for (always, label, count, meaning) in lines {
        if always || count > 0 {
            text.field(label, format!("{count:width$}  {meaning}"));
        }
    }
    if let Some(due_in_s) = status.due_in_s {
        text.field("next due", output::due(due_in_s));
    }
    text.field("results go to", words::list(&status.homes));
    text.field("witnesses", words::list(&status.witnesses));
    for holding in status.holders.iter().take(HOLDERS_SHOWN) {
        text.field(
            "held by",
            format!("{}: {}", holding.holder, words::count(holding.tasks, "task")),
        );
    }
    if let Some(more @ 1..) = status.holders.len().checked_sub(HOLDERS_SHOWN) {
        text.field("held by", words::count(more, "more node"));
    }
}
