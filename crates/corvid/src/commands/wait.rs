use std::time::{Duration, Instant};

use anyhow::anyhow;
use corvid_api::{
    Client, Code, Counts, Error, LatestQuery, PlanQuery, PlanStatus, Stuck, Unread, View,
};
use corvid_core::time::Millis;
use serde::Serialize;

use crate::exit::{Exit, Outcome};
use crate::planner::patience::{Patience, is_early};
use crate::planner::{self, Connection, output};

const RESTART: Duration = Duration::from_secs(5);
/// How long the next folder may take to arrive, whose files are to be compared with the plan's ranges.
const ARRIVAL: Duration = Duration::from_secs(20);

/// Wait until a plan is finished
///
/// Exits 0 when every task has its result or is skipped, and 3 when time is up. Exits 1 when the
/// only tasks left are failed, disputed or cancelled, or depend on one that is, or have lost their
/// witnesses. It goes on while a task is only failing. It also exits 1 if the plan is finished, but
/// sealed names or the files of a folder lie outside its ranges, and no other plan reads them.
/// Without --timeout, it waits for ever for raw data that never appears.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  corvid wait sol-3 && corvid get --plan sol-3 -o results/
  corvid wait sol-3 --until saved --timeout 2h")]
pub struct Args {
    /// The plan's name or id
    plan: String,
    /// How far each result must have come
    #[arg(long, default_value = "accepted")]
    until: Goal,
    /// Wait for the tasks that revisions have put in place of the plan's
    #[arg(long)]
    latest: bool,
    /// Exit 0 although the plan's ranges leave data out
    #[arg(long)]
    allow_unread: bool,
    /// Give up after this long [default: never]
    #[arg(long, value_parser = planner::duration)]
    timeout: Option<Millis>,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Serialize)]
struct Report<'a> {
    #[serde(flatten)]
    status: &'a PlanStatus,
    /// Absent if it was not looked for.
    unread: Option<&'a Unread>,
}

/// The failure of another plan's task changes no count of this one.
const RECOUNT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, clap::ValueEnum)]
enum Goal {
    /// Fsynced on two nodes
    Saved,
    /// Final
    Accepted,
}

impl Goal {
    fn reached(self, counts: Counts) -> u32 {
        counts.accepted
            + counts.skipped
            + if matches!(self, Self::Saved) { counts.saved } else { 0 }
    }

    /// How many of the stuck tasks will never come this far.
    fn barred(self, stuck: Stuck) -> u32 {
        stuck.stuck + if matches!(self, Self::Accepted) { stuck.local + stuck.saved } else { 0 }
    }
}

pub fn run(args: Args) -> Outcome {
    args.connection.within(args.timeout).run(async |client, output| {
        let query = PlanQuery { plan: args.plan, stale: false };
        let mut patience = Patience::new(args.timeout);
        let mut stuck = Stuck { stuck: 0, local: 0, saved: 0, counts: Counts::default() };
        let bar = output::count_bar(0);
        let (mut answered, mut counted) = (None, Instant::now());
        let (mut unread, mut arriving) = (Unread::default(), None);
        let (view, exit) = loop {
            let view = match status(client, &query, args.latest).await {
                Err(error) if is_restart(&error, answered) && patience.pause().await => continue,
                Err(error) if is_early(&error) && patience.pause().await => {
                    answered = Some(Instant::now());
                    bar.set_message(error.to_string());
                    continue;
                }
                Err(error) if error.code() == Some(Code::CatchingUp) => {
                    return Err(Exit::NotYet.because(anyhow!("{error}")));
                }
                answer => answer?,
            };
            answered = Some(Instant::now());
            let PlanStatus { tasks, counts, .. } = view.answer;
            let reached = args.until.reached(counts);
            bar.set_length(tasks.into());
            bar.set_position(reached.into());
            bar.set_message(counts.to_string());
            if reached == tasks && args.allow_unread {
                break (view, Exit::Done);
            } else if reached == tasks {
                let (plan, latest) = (query.plan.clone(), args.latest);
                unread = match client.unread(&LatestQuery { plan, latest, stale: false }).await {
                    Err(error) if is_restart(&error, answered) && patience.pause().await => continue,
                    Err(error) if is_early(&error) && patience.pause().await => continue,
                    unread => unread?.answer,
                };
                let (least, since) = arriving.get_or_insert((u32::MAX, Instant::now()));
                if unread.coming < *least {
                    (*least, *since) = (unread.coming, Instant::now());
                }
                let may_grow = unread.coming > 0 && since.elapsed() < ARRIVAL;
                if may_grow && unread.count() == 0 && patience.pause().await {
                    continue;
                }
                break (view, Exit::Done);
            }
            // Counting the stuck tasks is costly, so an old count serves for a while.
            let hopeless =
                |stuck: Stuck| reached + stopped(counts) + args.until.barred(stuck) >= tasks;
            let is_old = counted.elapsed() > RECOUNT && counts.unknown == 0;
            if stopped(counts) != stopped(stuck.counts) || hopeless(stuck) || is_old {
                counted = Instant::now();
                stuck = match count_stuck(client, &query, args.latest).await {
                    Err(error) if is_restart(&error, answered) && patience.pause().await => continue,
                    Err(error) if is_early(&error) && patience.pause().await => continue,
                    stuck => stuck?,
                };
                if stuck.counts == counts && hopeless(stuck) {
                    break (view, Exit::Failed);
                }
            }
            if !patience.pause().await {
                break (view, Exit::NotYet);
            }
        };
        drop(bar);
        let answer = Report { status: &view.answer, unread: arriving.map(|_| &unread) };
        output.view(&View { as_of: view.as_of.clone(), answer }, |text, report| {
            super::status::describe(text, report.status)
        })?;
        if let Some(caveat) = unread.caveat() {
            output.note(format!("warning: {caveat}"));
        }
        if let Some(warning) = unread.warning() {
            output.note(format!("The plan is finished, but {warning}, or pass --allow-unread."));
            return Ok(Exit::Failed);
        }
        let is_revised = async || {
            client.revisions(&query).await.is_ok_and(|view| !view.answer.names().is_empty())
        };
        match exit {
            Exit::Done | Exit::Failed if !args.latest && is_revised().await => {
                output.note("Revisions have replaced some of these tasks; --latest waits for those.")
            }
            Exit::Failed if view.answer.counts.disputed > 0 => output
                .note("The plan cannot finish as things are. A disputed task may yet be settled; see `corvid why`."),
            Exit::Failed if stopped(view.answer.counts) == 0 => output
                .note("The plan cannot finish as things are; see `corvid tasks PLAN --stuck` and `corvid why`."),
            Exit::Failed => output
                .note("The plan cannot finish unless its failed or cancelled tasks are retried or revised."),
            Exit::NotYet => output.note("The time is up, and the plan is not finished."),
            _ => {}
        }
        Ok(exit)
    })
}

async fn status(
    client: &Client,
    query: &PlanQuery,
    latest: bool,
) -> Result<View<PlanStatus>, Error> {
    let mut view = client.status(query).await?;
    if latest {
        let revisions = client.revisions(query).await?.answer;
        view.answer = super::status::as_revised(client, view.answer, &revisions).await?;
    }
    Ok(view)
}

async fn count_stuck(client: &Client, query: &PlanQuery, latest: bool) -> Result<Stuck, Error> {
    Ok(match latest {
        true => client.revisions(query).await?.answer.progress,
        false => client.stuck(query).await?.answer,
    })
}

/// A node starts again by itself when its fleet file or a program changes.
fn is_restart(error: &Error, answered: Option<Instant>) -> bool {
    (matches!(error, Error::Unreachable(_)) || error.code() == Some(Code::Unavailable))
        && answered.is_some_and(|at| at.elapsed() < RESTART)
}

fn stopped(counts: Counts) -> u32 {
    counts.failed + counts.disputed + counts.cancelled
}
