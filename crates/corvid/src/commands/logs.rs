use corvid_api::{Code, Failure, GetQuery, NameQuery, View};
use corvid_core::time::Millis;
use serde::Serialize;

use crate::exit::{Exit, Outcome};
use crate::planner::{self, Connection, Freshness, download};

/// Show how a task's runs failed: each exit status, and the end of each log
#[derive(clap::Args)]
#[command(after_help = "Examples:
  corvid tasks sol-3 --state failed
  corvid logs mesh/sol-3/rover-7/0/4")]
pub struct Args {
    /// The task's name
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

pub fn run(args: Args) -> Outcome {
    let stale = args.freshness.stale;
    args.connection.within(Some(args.timeout)).run(async |client, output| {
        let failures = client.failures(&NameQuery { name: args.task.clone(), stale }).await?;
        let mut logs = Vec::new();
        for failure in failures.answer {
            if let Some(reason) = failure.reason.clone() {
                logs.push(Log { failure, text: Some(reason) });
                continue;
            }
            let query = GetQuery { stale, ..GetQuery::named(&failure.log) };
            let text = match download::open(client, &query, args.timeout, None).await {
                Err(error) if error.code() == Some(Code::NotHere) => None,
                log => Some(String::from_utf8_lossy(&log?.bytes().await?).into_owned()),
            };
            logs.push(Log { failure, text });
        }
        let complete = logs.iter().all(|log| log.text.is_some());
        output.view(&View { as_of: failures.as_of, answer: logs }, |text, logs| {
            if logs.is_empty() {
                text.line(format!("No run of {} is known to have failed.", args.task));
            }
            for Log { failure, text: log } in logs {
                let excused = if failure.excused { ", not held against the task" } else { "" };
                text.line(format!("== run {} on {}{excused}", failure.run, failure.node));
                let log = log.as_deref().unwrap_or("(its log has not reached this node yet)");
                for line in log.lines() {
                    text.line(line.replace('\t', "    "));
                }
            }
        })?;
        Ok(if complete { Exit::Done } else { Exit::NotYet })
    })
}
