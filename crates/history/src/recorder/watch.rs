//! Keeps asking each node for all that it knows.

use std::collections::BTreeMap;
use std::sync::Arc;

use corvid_api::{
    Client, Dataset, DatasetsQuery, Error, FeedKind, FeedQuery, FlagsQuery, Health, Page, Task,
    TaskState, TasksQuery, View, ViewQuery, limits,
};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::sync::Mutex;
use tokio::task::JoinSet;

use super::session::Session;
use crate::record::*;

const POLL_S: f64 = 10.0;
/// For all the calls of a poll, once the node has answered. A slow poll still shows what the node
/// has, while a node with no poll seems to have nothing.
const POLL_PATIENCE_S: f64 = 600.0;
/// Each answer waits for a commit. On a slow disk, a poll that asked for one plan after another would
/// take so long that it said little.
const PLANS_AT_ONCE: usize = 16;
/// With thousands of plans, it asks for more at once.
const MOST_ROUNDS: usize = 32;
/// A lease's end is worked out from a call's time, so it wavers. Less than this is no change.
pub const LEASE_WAVER_MS: Ms = 500;

#[derive(Default)]
struct Listings {
    start: String,
    caught_up: bool,
    used: Option<f64>,
    copies: BTreeMap<Item, Copy>,
    packs: BTreeMap<String, Pack>,
    tokens: BTreeMap<String, Token>,
    flags: BTreeMap<String, ()>,
}

/// Polls one node. Its clones share the last answer, against which the next is recorded.
#[derive(Clone)]
pub struct Poller {
    session: Arc<Session>,
    node: usize,
    old: Arc<Mutex<Listings>>,
}

impl Poller {
    pub fn for_each_node(session: &Arc<Session>) -> Vec<Self> {
        let poller = |node| Self { session: session.clone(), node, old: Arc::default() };
        session.ids().map(poller).collect()
    }

    pub async fn poll_all(pollers: &[Self]) {
        JoinSet::from_iter(pollers.iter().cloned().map(Self::poll)).join_all().await;
    }

    pub async fn keep_polling(self) {
        loop {
            self.clone().poll().await;
            self.session.sleep(POLL_S).await;
        }
    }

    pub async fn poll(self) {
        let (session, node, mut old) = (&self.session, self.node, self.old.lock().await);
        let greeting = session.call(node, async |client: Client| client.health().await).await;
        let (sent, Outcome::Done(health)) = greeting else { return };
        let listing = |client| list(session, node, client, health, &old);
        if let (_, Outcome::Done(Some(new))) =
            session.call_within(POLL_PATIENCE_S, node, listing).await
        {
            let poll = Poll {
                start: new.start.clone(),
                caught_up: new.caught_up,
                used: new.used,
                copies: Changes::between(&old.copies, &new.copies),
                packs: Changes::between(&old.packs, &new.packs),
                tokens: Changes::between(&old.tokens, &new.tokens),
                flags: Changes::between(&old.flags, &new.flags),
            };
            session.write_call(node, sent, Exchange::Poll(poll.into()));
            *old = new;
        }
    }
}

/// `None` if the node restarted meanwhile.
async fn list(
    session: &Arc<Session>,
    node: usize,
    client: Client,
    health: Health,
    old: &Listings,
) -> Result<Option<Listings>, Error> {
    let mut new =
        Listings { start: health.start, caught_up: health.caught_up, ..Listings::default() };
    let datasets = datasets(client.clone()).await?;
    let is_news = |row: &&Dataset| {
        let copy = old.copies.get(&Item::new(&row.name, &row.hash));
        copy.is_none_or(|copy| row.keepers.iter().any(|peer| !copy.keepers.contains(&peer.node)))
    };
    session.ask_keepers(node, datasets.iter().filter(is_news));
    for dataset in datasets {
        let keepers = dataset.keepers.into_iter().map(|peer| peer.node).collect();
        let item = Item::new(&dataset.name, &dataset.hash);
        // Two runs that agree are two rows. The safer one speaks for the bytes.
        if new.copies.get(&item).is_none_or(|copy| copy.state < dataset.state) {
            let packs = dataset.packs.iter().map(|pack| pack.pack.clone()).collect();
            new.copies.insert(item, Copy { state: dataset.state, keepers, packs });
        }
        for pack in dataset.packs {
            let tokens = pack.tokens.into_iter().map(|token| CopyToken {
                node: session.numbers.get(&token.keeper.node).copied().unwrap_or(usize::MAX),
                number: token.number,
                retracted: token.retracted,
            });
            new.packs.insert(pack.pack, Pack { tokens: tokens.collect(), released: pack.released });
        }
    }
    if session.header.nodes[node].rover
        && old.copies.keys().any(|item| !new.copies.contains_key(item))
    {
        let nodes = client.nodes(&ViewQuery { stale: true }).await?.answer;
        let own = nodes.iter().find(|row| row.node == session.name(node));
        new.used = own.and_then(|row| {
            Some((row.used_bytes? + row.record_bytes?) as f64 / row.storage_bytes as f64)
        });
    }
    let plans = client.plans(&ViewQuery { stale: true }).await?.answer;
    let known = plans.into_iter().filter(|status| status.counts.unknown < status.tasks);
    let asking: Vec<_> = known.map(|status| tasks(session, &client, status.plan)).collect();
    let at_once = PLANS_AT_ONCE.max(asking.len() / MOST_ROUNDS);
    let mut answers = stream::iter(asking).buffered(at_once);
    while let Some((asked, tasks)) = answers.try_next().await? {
        for task in tasks.into_iter().filter(|task| task.state != TaskState::Unknown) {
            let before = old.tokens.get(&task.name).and_then(|token| token.lease_ends);
            let ends = |left_s: f64| {
                let ends = asked + session.header.real(left_s);
                let same =
                    |&old: &Ms| old.abs_diff(ends) < LEASE_WAVER_MS || old.max(ends) <= asked;
                before.filter(same).unwrap_or(ends)
            };
            let token = Token {
                state: task.state,
                holder: task.holder.map(|peer| peer.node),
                lease_ends: task.lease_left_s.map(ends),
                revision: task.revision,
                priority: task.priority,
                flagged: task.flagged,
                withdrawn: task.withdrawn,
            };
            new.tokens.insert(task.name, token);
        }
    }
    let page = |after| {
        let client = &client;
        async move { client.flags(&FlagsQuery { after, limit: None, stale: true }).await }
    };
    new.flags = pages(page).await?.into_iter().map(|flag| (flag.name, ())).collect();
    Ok((client.health().await?.start == new.start).then_some(new))
}

/// Records what fills a node that has just refused a put of that name.
pub async fn measure_disk(session: Arc<Session>, node: usize, name: String) {
    let call = session.call(node, |client| usage(&session, node, client)).await;
    if let (sent, Outcome::Done(Some(usage))) = call {
        session.write_call(node, sent, Exchange::Disk { name, usage });
    }
}

async fn usage(session: &Session, node: usize, client: Client) -> Result<Option<Usage>, Error> {
    let records = session.gauge(node, "corvid_metadata_bytes");
    let (records, datasets) = tokio::join!(records, datasets(client.clone()));
    let (name, nodes) =
        (session.name(node), client.nodes(&ViewQuery { stale: true }).await?.answer);
    let storage = nodes.iter().find(|row| row.node == name).map(|row| row.storage_bytes);
    let is_duty =
        |row: &&Dataset| row.keepers.iter().filter(|keeper| keeper.node != name).count() < 2;
    let duty = datasets?.iter().filter(is_duty).map(|row| row.size).sum();
    Ok(storage.zip(records).map(|(storage, records)| Usage { storage, records, duty }))
}

/// Also gives when they were asked for.
async fn tasks(session: &Session, client: &Client, plan: String) -> Result<(Ms, Vec<Task>), Error> {
    let (asked, query) = (session.now(), TasksQuery { plan, stale: true, ..TasksQuery::default() });
    let page = |after| {
        let query = TasksQuery { after, ..query.clone() };
        async move { client.tasks(&query).await }
    };
    Ok((asked, pages(page).await?))
}

/// Leaves out the logs of failed runs.
pub async fn datasets(client: Client) -> Result<Vec<Dataset>, Error> {
    let page = |after| {
        let (client, limit) = (&client, Some(limits::ITEMS));
        let query = DatasetsQuery { after, limit, stale: true, ..DatasetsQuery::default() };
        async move { client.datasets(&query).await }
    };
    Ok(pages(page).await?.into_iter().filter(|dataset| !dataset.name.starts_with('.')).collect())
}

async fn pages<T, F>(page: impl Fn(Option<String>) -> F) -> Result<Vec<T>, Error>
where
    F: Future<Output = Result<View<Page<T>>, Error>>,
{
    let (mut rows, mut after) = (Vec::new(), None);
    loop {
        let page = page(after).await?.answer;
        rows.extend(page.rows);
        after = page.next;
        if after.is_none() {
            return Ok(rows);
        }
    }
}

/// Reads each result as soon as it is announced, as a planner would.
pub async fn follow_feed(session: Arc<Session>, node: usize) {
    let (mut cursor, mut unread) = (None, BTreeMap::<String, String>::new());
    let mut since = session.now();
    loop {
        // A node that was down or catching up may have evicted it since, so fetch as `get` does.
        for (name, hash) in std::mem::take(&mut unread) {
            if !session.read(node, &name, Some(hash.clone())).await {
                session.fetch(node, &name).await;
                unread.insert(name, hash);
            }
        }
        let query = FeedQuery { cursor: cursor.clone(), wait_ms: 2_000, stale: false };
        let call = session.call(node, |client| async move { client.feed(&query).await }).await;
        let (sent, Outcome::Done(feed)) = call else {
            session.sleep(POLL_S).await;
            continue;
        };
        if !feed.events.is_empty() {
            session.write_call(node, sent, Exchange::Feed { since });
        }
        for event in feed.events.iter().filter(|event| event.kind == FeedKind::Final) {
            session.write_call(node, sent, Exchange::Final(Item::new(&event.name, &event.hash)));
            if !session.read(node, &event.name, None).await {
                unread.insert(event.name.clone(), event.hash.clone());
            }
        }
        (cursor, since) = (Some(feed.cursor), sent);
    }
}
