//! Writing a plan's results as they come.

use std::path::Path;
use std::time::{Duration, Instant};

use corvid_api::{Client, Counts, Lookup, PlanQuery, Stuck, limits};

use super::listing::{self, Sources};
use super::writing::Earlier;
use super::{Args, Report, write_many};
use crate::planner;
use crate::planner::patience::{Patience, is_early};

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
    let (mut report, mut earlier) = (Report::default(), Earlier::default());
    let (mut followed, mut seen, mut has_hope) = (Sources::default(), None, true);
    let mut still_since = Instant::now();
    let mut has_ended = async || {
        let (progress, sources) = match args.latest {
            true => {
                client.revisions(&query).await.map(|it| (it.answer.progress, it.answer.into()))?
            }
            false => (client.stuck(&query).await?.answer, Sources::default()),
        };
        if sources != followed {
            (followed, seen) = (sources, None);
        }
        if report.elsewhere > 0 || seen != Some(progress) {
            // This comes first, so that the pass has every result that was still hoped for.
            has_hope = may_give_more(progress)
                && (args.prefix.is_none() || listing::has_hope(client, args, &followed).await?);
            let next = write_many(client, args, &followed, folder, &mut earlier).await?;
            if next.absent != report.absent {
                still_since = Instant::now();
            }
            (report, seen) = (next, Some(progress));
        }
        if report.unfinished > 0 && has_hope {
            return Ok(false);
        }
        if still_since.elapsed() >= Duration::from_millis(args.timeout)
            && may_all_be_gone(client, &report.absent, query.stale).await?
        {
            report.gone = std::mem::take(&mut report.elsewhere);
        }
        // A revision that came during this pass has stopped tasks whose successors it did not list.
        let stands = async || anyhow::Ok(followed == client.revisions(&query).await?.answer.into());
        anyhow::Ok(report.elsewhere == 0 && (!args.latest || stands().await?))
    };
    let (mut patience, mut down_since) = (Patience::new(None), None);
    loop {
        let began = Instant::now();
        match has_ended().await {
            Ok(true) => return Ok(report),
            Ok(false) => down_since = None,
            Err(error) if error.downcast_ref().is_some_and(is_early) => {}
            Err(error)
                if planner::is_outage(&error)
                    && down_since.get_or_insert(began).elapsed() < RESTART => {}
            Err(error) => return Err(error),
        }
        tokio::time::sleep((began.elapsed() * REST_FACTOR).min(LONGEST_REST)).await;
        patience.pause().await;
    }
}

/// Whether each of these results may have been released, or had its last known copy on a retired node,
/// and none is arriving.
async fn may_all_be_gone(client: &Client, names: &[String], stale: bool) -> anyhow::Result<bool> {
    for names in names.chunks(limits::ITEMS) {
        let found = client.lookup(&Lookup { names: names.to_vec(), stale }).await?.answer;
        let mut trails = found.into_iter().map(|binding| binding.elsewhere);
        if !trails.all(|it| {
            it.is_some_and(|it| (it.may_be_gone || it.lost_with.is_some()) && !it.still_arriving)
        }) {
            return Ok(false);
        }
    }
    Ok(true)
}

fn may_give_more(stuck: Stuck) -> bool {
    let Counts { waiting, local, saved, failing, unknown, .. } = stuck.counts;
    waiting + local + saved + failing + unknown > stuck.stuck + stuck.local + stuck.saved
}
