use corvid_api::{Code, Failure, GetQuery, GoodRun, NameQuery, View};
use corvid_core::time::Millis;
use serde::Serialize;

use crate::exit::{Exit, Outcome};
use crate::planner::output::{Table, age};
use crate::planner::{self, Connection, Freshness, download};

/// Show how a task's runs failed: each exit status, and the end of each log
///
/// If none did, or for a plan, it shows what one good run of each kind has logged. Once a task is
/// accepted, `corvid ls .log/` lists the logs of its failed runs.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  corvid tasks sol-3 --state failed
  corvid logs mesh/sol-3/rover-7/0/4
  corvid logs sol-3")]
pub struct Args {
    /// The name of a task, or else of a plan
    task: String,
    /// How long to wait for each log that is on another node
    #[arg(long, default_value = "10s", value_parser = planner::duration)]
    timeout: Millis,
    #[command(flatten)]
    freshness: Freshness,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Serialize)]
struct Log {
    #[serde(flatten)]
    failure: Failure,
    /// Absent if the log has not reached this node.
    text: Option<String>,
}

#[derive(Serialize)]
struct GoodLog {
    #[serde(flatten)]
    run: GoodRun,
    text: Option<String>,
}

/// In JSON, `answer` has only the failed runs.
#[derive(Serialize)]
struct Logs {
    #[serde(flatten)]
    failed: View<Vec<Log>>,
    good: Vec<GoodLog>,
}

pub fn run(args: Args) -> Outcome {
    let stale = args.freshness.stale;
    args.connection.within(Some(args.timeout)).run(async |client, output| {
        let read = async |log: &str| {
            let query = GetQuery { stale, ..GetQuery::named(log) };
            anyhow::Ok(match download::open(client, &query, args.timeout, None).await {
                Err(error) if error.code() == Some(Code::NotHere) => None,
                log => Some(String::from_utf8_lossy(&log?.bytes().await?).into_owned()),
            })
        };
        let query = NameQuery { name: args.task.clone(), stale };
        let (is_plan, as_of, failures, runs) = match client.failures(&query).await {
            Ok(View { as_of, answer }) if !answer.is_empty() => (false, as_of, answer, Vec::new()),
            Ok(View { as_of, .. }) => {
                (false, as_of, Vec::new(), client.good_runs(&query).await?.answer)
            }
            Err(error) if error.code() == Some(Code::Unknown) => {
                let View { as_of, answer } = client.good_runs(&query).await?;
                (true, as_of, Vec::new(), answer)
            }
            Err(error) => return Err(error.into()),
        };
        let mut logs = Logs { failed: View { as_of, answer: Vec::new() }, good: Vec::new() };
        for failure in failures {
            let text = match failure.reason.clone() {
                None => read(&failure.log).await?,
                reason => reason,
            };
            logs.failed.answer.push(Log { failure, text });
        }
        for run in runs {
            logs.good.push(GoodLog { text: read(&run.log).await?, run });
        }
        let Logs { failed, good } = &logs;
        output.show(&logs, |table| {
            if is_plan && good.is_empty() {
                table.line(format!(
                    "No good run of {} is known to have logged anything.",
                    args.task
                ));
            } else if !is_plan && failed.answer.is_empty() {
                table.line(format!("No run of {} is known to have failed.", args.task));
            }
            for Log { failure, text } in &failed.answer {
                let excused = if failure.excused { ", not held against the task" } else { "" };
                show(table, format!("run {} on {}{excused}", failure.run, failure.node), text);
            }
            for GoodLog { run: GoodRun { kind, task, node, .. }, text } in good {
                show(table, format!("a good run of kind {kind}: {task} on {node}"), text);
            }
        })?;
        output.note(age(&failed.as_of));
        Ok(if failed.answer.iter().all(|log| log.text.is_some()) {
            Exit::Done
        } else {
            Exit::NotYet
        })
    })
}

fn show(table: &mut Table, title: String, log: &Option<String>) {
    table.line(format!("== {title}"));
    for line in log.as_deref().unwrap_or("(its log has not reached this node yet)").lines() {
        table.line(line.replace('\t', "    "));
    }
}
