//! The results that became readable here, for clients that follow them with a cursor.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::Json;
use axum::extract::State;
use corvid_api::{self as model, FeedEvent, FeedKind, FeedQuery, limits};
use corvid_core::ids::{Hash, StartId, TaskId};
use corvid_core::io::Notice;
use corvid_core::vault::STOWED_AFTER;
use tokio::sync::broadcast::error::RecvError;
use tokio::sync::{broadcast, watch};

use super::Api;
use super::extract::Query;
use super::refusal::{Result, invalid};

/// More than two sols of the reference fleet's results, in 24 MB at most.
const KEPT: usize = 1 << 19;

type Entry = (FeedKind, TaskId, Hash);

pub struct Feed {
    /// Cursors name it, so that one from before a restart skips nothing.
    start: StartId,
    /// Stowed results are not announced again. They take the positions below this.
    stowed: u64,
    /// In Unix seconds. All of those were announced before it.
    stowed_before: u64,
    recent: watch::Sender<Recent>,
}

/// The newest entries of an endless sequence.
#[derive(Default)]
struct Recent {
    /// The position of the first entry.
    first: u64,
    entries: VecDeque<Entry>,
}

impl Recent {
    fn end(&self) -> u64 {
        self.first + self.entries.len() as u64
    }

    fn push(&mut self, entry: Entry) {
        if self.entries.len() == KEPT {
            self.entries.pop_front();
            self.first += 1;
        }
        self.entries.push_back(entry);
    }

    /// The position of the first entry returned, which is later than `from` if some are gone.
    fn since(&self, from: u64) -> (u64, Vec<Entry>) {
        let from = from.clamp(self.first, self.end());
        let entries = self.entries.range((from - self.first) as usize..);
        (from, entries.take(limits::ITEMS).copied().collect())
    }
}

impl Feed {
    pub fn new(start: StartId, stowed: u64, time_scale: f64) -> Self {
        let idle = Duration::from_millis(STOWED_AFTER).div_f64(time_scale);
        let recent = watch::Sender::new(Recent { first: stowed, entries: VecDeque::new() });
        Self { start, stowed, stowed_before: unix_seconds().saturating_sub(idle.as_secs()), recent }
    }

    /// It also says when its reader last had every event, or 0.
    fn cursor(&self, position: u64, current: bool) -> String {
        format!("{}.{position}.{}", self.start, if current { unix_seconds() } else { 0 })
    }

    pub async fn follow(&self, mut notices: broadcast::Receiver<Arc<[Notice]>>) {
        loop {
            match notices.recv().await {
                Ok(notices) => {
                    _ = self.recent.send_if_modified(|recent| {
                        let end = recent.end();
                        notices.iter().filter_map(entry).for_each(|entry| recent.push(entry));
                        recent.end() > end
                    })
                }
                // A gap can only be shown at the front, where every reader counts it as missed.
                Err(RecvError::Lagged(commits)) => self.recent.send_modify(|recent| {
                    *recent = Recent { first: recent.end() + commits, entries: VecDeque::new() };
                }),
                Err(RecvError::Closed) => return,
            }
        }
    }

    fn position(&self, cursor: Option<&str>) -> Result<u64> {
        let Some(cursor) = cursor else { return Ok(0) };
        let mut parts = cursor.split('.');
        let start = parts.next().unwrap_or_default();
        let (Some(Ok(position)), Ok(current_at)) =
            (parts.next().map(str::parse), parts.next().map_or(Ok(0), str::parse::<u64>))
        else {
            return Err(invalid("the cursor is not one of the feed's"));
        };
        let first_unseen = if current_at > self.stowed_before { self.stowed } else { 0 };
        Ok(if start == self.start.to_string() { position } else { first_unseen })
    }
}

fn unix_seconds() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs())
}

fn entry(notice: &Notice) -> Option<Entry> {
    match *notice {
        Notice::Final { task, hash } => Some((FeedKind::Final, task, hash)),
        Notice::Delivered { task, hash } => Some((FeedKind::Delivered, task, hash)),
        _ => None,
    }
}

/// Follow the results that become readable on this node
#[utoipa::path(get, path = "/v1/feed", params(FeedQuery), responses((status = 200, body = model::Feed)))]
pub async fn feed(
    State(api): State<Api>,
    Query(query): Query<FeedQuery>,
) -> Result<Json<model::Feed>> {
    if query.wait_ms > limits::WAIT_MS {
        return Err(invalid(format!("wait_ms must be at most {}", limits::WAIT_MS)));
    }
    let asked = api.feed.position(query.cursor.as_deref())?;
    let mut recent = api.feed.recent.subscribe();
    let news = recent.wait_for(|recent| recent.end() > asked);
    drop(tokio::time::timeout(Duration::from_millis(query.wait_ms), news).await);

    let (from, entries) = recent.borrow().since(asked);
    let cursor = api.feed.cursor(from + entries.len() as u64, entries.len() < limits::ITEMS);
    let mut plans: Vec<_> = entries.iter().map(|(_, task, _)| task.plan).collect();
    plans.sort_unstable();
    plans.dedup();
    let tasks: Vec<_> = entries.iter().map(|&(_, task, _)| task).collect();
    // Only plans and flags are fetched on the node's thread. The names are spelt out on this one.
    let known = api.inspect(|node| {
        let plans = plans.into_iter().filter_map(|id| Some((id, node.plan(id)?.clone())));
        let flagged = tasks.into_iter().filter(|&task| node.is_flagged(task));
        (BTreeMap::from_iter(plans), BTreeSet::from_iter(flagged))
    });
    let (plans, flagged) = known.await?;
    let event = |&(kind, task, hash): &Entry| {
        Some(FeedEvent {
            kind,
            plan: task.plan.to_string(),
            index: task.index,
            name: plans.get(&task.plan)?.name(task.index),
            hash: hash.to_string(),
            flagged: flagged.contains(&task),
        })
    };
    let events: Vec<_> = entries.iter().filter_map(event).collect();
    let missed = from.saturating_sub(asked) + (entries.len() - events.len()) as u64;
    Ok(Json(model::Feed { events, cursor, missed }))
}

#[cfg(test)]
mod tests {
    use corvid_core::ids::PlanId;

    use super::*;

    #[test]
    fn a_reader_that_falls_behind_resumes_at_the_oldest_entry_kept() {
        let mut recent = Recent::default();
        for index in 0..KEPT as u32 + 7 {
            recent.push((FeedKind::Final, TaskId { plan: PlanId([0; 8]), index }, Hash([0; 32])));
        }
        let (from, entries) = recent.since(3);
        assert_eq!((from, entries[0].1.index, entries.len()), (7, 7, limits::ITEMS));
        assert_eq!(recent.since(u64::MAX), (recent.end(), Vec::new()));
    }

    #[test]
    fn a_cursor_from_another_start_begins_again() {
        let feed = Feed::new(StartId::default(), 0, 1.0);
        let other = StartId { nonce: [1; 6], ..StartId::default() };
        assert_eq!(feed.position(Some(&format!("{}.9", feed.start))).unwrap(), 9);
        assert_eq!(feed.position(Some(&format!("{other}.9"))).unwrap(), 0);
        assert!(feed.position(Some("9")).is_err());
    }

    #[test]
    fn only_a_reader_that_was_behind_misses_the_stowed_results() {
        let before = Feed::new(StartId { nonce: [1; 6], ..StartId::default() }, 0, 1.0);
        let feed = Feed::new(StartId::default(), 40, 1.0);
        let missed = |cursor: String| {
            let asked = feed.position(Some(&cursor)).unwrap();
            feed.recent.borrow().since(asked).0 - asked
        };
        assert_eq!(missed(before.cursor(9, true)), 0);
        assert_eq!(missed(before.cursor(9, false)), 40);
        assert_eq!(missed(format!("{}.9.{}", before.start, unix_seconds() - 3 * 3_600)), 40);
    }
}
