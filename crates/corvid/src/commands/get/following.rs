//! Writing a plan's results as they come.

use std::collections::HashMap;
use std::path::Path;
use std::time::{Duration, Instant};

use corvid_api::{Client, Code, Counts, Error, PlanQuery, Stuck};

use super::{Args, Report, write_many};
use crate::planner;
use crate::planner::patience::Patience;

/// A pass lists every task, so the node gets a rest of so many times its length, up to a limit.
const REST_FACTOR: u32 = 10;
const LONGEST_REST: Duration = Duration::from_secs(30);
/// How long a node may take to start again.
const RESTART: Duration = Duration::from_secs(60);

pub async fn follow(
    client: &Client,
    args: &Args,
    plan: &str,
    folder: &Path,
) -> anyhow::Result<Report> {
    let query = PlanQuery { plan: plan.to_owned(), stale: args.freshness.stale };
    let (mut report, mut done, mut seen) = (Report::default(), HashMap::new(), None);
    let mut has_ended = async || {
        let (parts, progress) = match args.latest {
            true => {
                client.revisions(&query).await.map(|it| (it.answer.parts, it.answer.progress))?
            }
            false => (Vec::new(), client.stuck(&query).await?.answer),
        };
        if report.elsewhere > 0 || seen != Some(progress) {
            report = write_many(client, args, &parts, folder, &mut done).await?;
            seen = Some(progress);
        }
        anyhow::Ok(report.elsewhere == 0 && (report.unfinished == 0 || !may_give_more(progress)))
    };
    let (mut patience, mut down_since) = (Patience::new(None), None);
    loop {
        let began = Instant::now();
        match has_ended().await {
            Ok(true) => return Ok(report),
            Ok(false) => down_since = None,
            Err(error) if error.downcast_ref().and_then(Error::code) == Some(Code::CatchingUp) => {}
            Err(error)
                if planner::is_outage(&error)
                    && down_since.get_or_insert(began).elapsed() < RESTART => {}
            Err(error) => return Err(error),
        }
        tokio::time::sleep((began.elapsed() * REST_FACTOR).min(LONGEST_REST)).await;
        patience.pause().await;
    }
}

fn may_give_more(stuck: Stuck) -> bool {
    let Counts { waiting, local, saved, failing, unknown, .. } = stuck.counts;
    waiting + local + saved + failing + unknown > stuck.stuck + stuck.local + stuck.saved
}
