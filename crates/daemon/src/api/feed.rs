//! The results that became readable here, for clients that follow them with a cursor.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{ConnectInfo, State};
use corvid_api::{self as model, FeedEvent, FeedKind, FeedQuery, limits};
use corvid_core::ids::{Hash, PlanId, StartId, TaskId};
use corvid_core::io::Notice;
use corvid_core::node::inspect::Inspector;
use corvid_core::pack::Blob;
use corvid_core::vault::{PackSet, Vault};
use parking_lot::Mutex;
use tokio::sync::broadcast::error::RecvError;
use tokio::sync::{OnceCell, broadcast, watch};

use super::Api;
use super::caller::Caller;
use super::extract::Query;
use super::refusal::{Result, invalid};

/// More than two sols of the reference fleet's results, in 24 MB at most.
const KEPT: usize = 1 << 19;

const CATCH_UP_POLL: Duration = Duration::from_millis(200);

type Entry = (FeedKind, TaskId, Hash);

pub struct Feed {
    /// Cursors name it, so that one from before a restart skips nothing.
    start: StartId,
    recent: watch::Sender<Recent>,
    /// The packs that were stowed at the start. No result in them is announced again.
    stowed: PackSet,
    has_stowed_results: OnceCell<bool>,
    /// Entries that a reader was not told of, by the plan that they wait for. They then come again.
    held: Mutex<BTreeMap<PlanId, BTreeSet<Entry>>>,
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
    pub fn new(start: StartId, stowed: PackSet) -> Self {
        let (recent, has_stowed_results, held) = Default::default();
        Self { start, recent, stowed, has_stowed_results, held }
    }

    fn cursor(&self, position: u64) -> String {
        format!("{}.{position}", self.start)
    }

    pub async fn follow(&self, mut notices: broadcast::Receiver<Arc<[Notice]>>) {
        loop {
            match notices.recv().await {
                Ok(notices) => {
                    _ = self.recent.send_if_modified(|recent| {
                        let end = recent.end();
                        for entry in notices.iter().filter_map(entry) {
                            recent.push(entry);
                        }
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

    /// `None` for a cursor of another start. That start's later events are on no disk, and this one
    /// repeats only those whose results are still here, so its reader may have missed any number.
    fn position(&self, cursor: Option<&str>) -> Result<Option<u64>> {
        let Some(cursor) = cursor else { return Ok(Some(0)) };
        let mut parts = cursor.split('.');
        let (Some(start), Some(Ok(position))) = (parts.next(), parts.next().map(str::parse)) else {
            return Err(invalid("the cursor is not one of the feed's"));
        };
        Ok((start == self.start.to_string()).then_some(position))
    }
}

/// Only its manifest tells a pack of results from raw data, so it is not looked at until a reader asks.
async fn has_stowed_results(api: &Api) -> bool {
    let own = api.clone();
    let search = move || {
        let mut packs = own.feed.stowed.iter().filter_map(|it| own.handle.store().manifest(it));
        packs.any(|it| it.label.is_results())
    };
    let searching = async || tokio::task::spawn_blocking(search).await.unwrap_or(true);
    *api.feed.has_stowed_results.get_or_init(searching).await
}

/// An old disk may not know that a result is withdrawn, and no read of it would be answered.
async fn may_tell(api: &Api, query: &FeedQuery) -> bool {
    query.stale || matches!(api.inspect(|node| node.caught_up()).await, Ok(true))
}

/// The plan without which the node cannot tell whether this result is withdrawn, and so answers no read.
fn awaited_plan(node: &Inspector, &(_, task, hash): &Entry) -> Option<PlanId> {
    let plan = node.plan(task.plan)?;
    node.unread_plan_behind(task, None)?;
    let dataset = node.choose(&plan.name(task.index), Some(&hash.to_string())).ok();
    node.unread_plan_behind(task, dataset.and_then(|it| it.item.made))
}

/// Has those come again whose plan is no longer awaited. Tells whether any are left.
async fn release_held(api: &Api) -> bool {
    let first = |(&plan, entries): (&PlanId, &BTreeSet<Entry>)| Some((plan, *entries.first()?));
    let mut firsts = Vec::from_iter(api.feed.held.lock().iter().filter_map(first));
    if firsts.is_empty() {
        return false;
    }
    let freed = api.inspect(move |node| {
        firsts.retain(|(plan, entry)| awaited_plan(node, entry) != Some(*plan));
        firsts
    });
    let freed = freed.await.unwrap_or_default();
    let mut held = api.feed.held.lock();
    for entry in freed.iter().filter_map(|(plan, _)| held.remove(plan)).flatten() {
        api.feed.recent.send_modify(|recent| recent.push(entry));
    }
    !held.is_empty()
}

/// The names of the entries' tasks, and the entries that await a plan. It wakes a few plans at a time.
async fn look_up(
    api: &Api,
    entries: &[Entry],
    stale: bool,
) -> Result<(BTreeMap<TaskId, String>, BTreeMap<Entry, PlanId>)> {
    let mut rest = Vec::from_iter(BTreeSet::from_iter(entries.iter().map(|it| it.1.plan)));
    let (mut names, mut held) = (BTreeMap::new(), BTreeMap::new());
    while !rest.is_empty() {
        let judged = if stale { Vec::new() } else { entries.to_vec() };
        let turn = api.inspect(move |node| {
            let ids = node.take_turn_of(&mut rest).into_iter();
            let plans =
                BTreeMap::from_iter(ids.filter_map(|id| Some((id, node.plan(id)?.clone()))));
            let judged = judged.into_iter().filter(|it| plans.contains_key(&it.1.plan));
            let held = Vec::from_iter(judged.filter_map(|it| Some((it, awaited_plan(node, &it)?))));
            (plans, held, rest)
        });
        let (plans, more, left) = turn.await?;
        // They are spelt out here, to spare the node's thread.
        let named = |&(_, task, _): &Entry| Some((task, plans.get(&task.plan)?.name(task.index)));
        names.extend(entries.iter().filter_map(named));
        held.extend(more);
        rest = left;
    }
    Ok((names, held))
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
    ConnectInfo(caller): ConnectInfo<Caller>,
    Query(query): Query<FeedQuery>,
) -> Result<Json<model::Feed>> {
    if query.wait_ms > limits::WAIT_MS {
        return Err(invalid(format!("wait_ms must be at most {}", limits::WAIT_MS)));
    }
    let position = api.feed.position(query.cursor.as_deref())?;
    let asked = position.unwrap_or(0);
    let has_gap = position.is_none() || query.cursor.is_none() && has_stowed_results(&api).await;
    let mut recent = api.feed.recent.subscribe();
    let news = async {
        while !has_gap && !may_tell(&api, &query).await {
            tokio::time::sleep(CATCH_UP_POLL).await;
        }
        let is_news = |recent: &Recent| has_gap || recent.end() > asked;
        while release_held(&api).await && !is_news(&recent.borrow()) {
            drop(tokio::time::timeout(CATCH_UP_POLL, recent.changed()).await);
        }
        drop(recent.wait_for(is_news).await);
    };
    release_held(&api).await;
    let pacing = caller.let_pace();
    drop(tokio::time::timeout(Duration::from_millis(query.wait_ms), news).await);
    drop(pacing);

    let (from, mut entries) = recent.borrow().since(asked);
    if !may_tell(&api, &query).await {
        entries.clear();
    }
    let cursor = api.feed.cursor(from + entries.len() as u64);
    let (names, held) = look_up(&api, &entries, query.stale).await?;
    let results: Vec<_> = entries.iter().map(|&(_, task, hash)| (task, hash)).collect();
    let marks = api.inspect(move |node| {
        let flagged = results.iter().map(|it| it.0).filter(|&task| node.is_flagged(task));
        let withdrawn = results.iter().copied().filter(|it| node.is_result_withdrawn(it.0, it.1));
        (BTreeSet::from_iter(flagged), BTreeSet::from_iter(withdrawn), node.taint().clone())
    });
    let (flagged, withdrawn, taint) = marks.await?;
    entries.retain(|entry| !held.contains_key(entry));
    for (entry, plan) in held {
        api.feed.held.lock().entry(plan).or_default().insert(entry);
    }
    let empty = Blob::empty_result().hash;
    let event = |&(kind, task, hash): &Entry| {
        let validity = taint.validity(task);
        Some(FeedEvent {
            kind,
            plan: task.plan.to_string(),
            index: task.index,
            name: names.get(&task)?.clone(),
            hash: hash.to_string(),
            empty: hash == empty,
            flagged: flagged.contains(&task),
            withdrawn: withdrawn.contains(&(task, hash)),
            revised: validity.replaced || validity.forked,
            outdated: validity.outdated.is_some(),
        })
    };
    let events: Vec<_> = entries.iter().filter_map(event).collect();
    let missed = from.saturating_sub(asked) + (entries.len() - events.len()) as u64;
    Ok(Json(model::Feed { events, cursor, missed: missed.max(has_gap.into()) }))
}

#[cfg(test)]
mod tests {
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
    fn a_cursor_from_another_start_has_no_position() {
        let feed = Feed::new(StartId::default(), PackSet::default());
        let other = StartId { nonce: [1; 6], ..StartId::default() };
        assert_eq!(feed.position(Some(&feed.cursor(9))).unwrap(), Some(9));
        assert_eq!(feed.position(Some(&format!("{other}.9.1800000000"))).unwrap(), None);
        assert!(feed.position(Some("9")).is_err());
    }
}
