//! Follows one node's feed, and reads back every result that it announces.
//!
//! A result counts only once its bytes have been read, and under the hash of those bytes.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use corvid_api::{
    Client, Code, FeedEvent, FeedKind, FeedQuery, FlagsQuery, GetQuery, ReadOutcome, ReadRequest,
};
use corvid_audit::evidence::Evidence;
use corvid_core::ids::{Hash, NodeId, PlanId, TaskId};
use corvid_core::io::Notice;
use corvid_daemon::clock::host_ns;

use super::stage::Stage;
use crate::error::Result;

const IDLE_WAIT_MS: u64 = 30_000;
/// How often results that could not be read are tried again.
const REREAD_PERIOD: Duration = Duration::from_secs(1);
const NAMES_A_READ: usize = 1_000;

pub fn from_hex<const N: usize>(text: &str) -> Option<[u8; N]> {
    let mut bytes = [0; N];
    hex::decode_to_slice(text, &mut bytes).ok().map(|()| bytes)
}

/// What a node's feed said.
#[derive(Clone, Debug)]
struct Announced {
    task: TaskId,
    name: String,
    hash: Hash,
    is_final: bool,
}

impl Announced {
    fn parse(event: FeedEvent) -> Option<Self> {
        Some(Self {
            task: TaskId { plan: PlanId(from_hex(&event.plan)?), index: event.index },
            name: event.name,
            hash: Hash(from_hex(&event.hash)?),
            is_final: event.kind == FeedKind::Final,
        })
    }

    fn notice(&self, hash: Hash) -> Notice {
        let task = self.task;
        if self.is_final { Notice::Final { task, hash } } else { Notice::Delivered { task, hash } }
    }
}

pub async fn follow(stage: Arc<Stage>, node: NodeId) -> Result<()> {
    let mut cursor = None;
    // A node announces its results again after a restart.
    let mut heard = HashSet::new();
    let (mut unread, mut last_reread) = (Vec::new(), Instant::now());
    loop {
        let wait_ms =
            if unread.is_empty() { IDLE_WAIT_MS } else { REREAD_PERIOD.as_millis() as u64 };
        let query = &FeedQuery { cursor: cursor.take(), wait_ms, stale: false };
        let feed = stage.ask(node, |client| async move { client.feed(query).await }).await;
        let feed = feed.map_err(|problem| stage.node(node).error(format!("feed: {problem}")))?;
        stage.counts.lock().missed_feed_events += feed.missed;
        cursor = Some(feed.cursor);

        let news: Option<Vec<_>> = feed.events.into_iter().map(Announced::parse).collect();
        let mut news = news.ok_or_else(|| stage.node(node).error("its feed is garbled"))?;
        news.retain(|result| heard.insert((result.task, result.hash, result.is_final)));
        stage.counts.lock().unread_results += news.len() as u64;
        if last_reread.elapsed() >= REREAD_PERIOD {
            news.append(&mut unread);
            last_reread = Instant::now();
        }
        for batch in news.chunks(NAMES_A_READ) {
            let client = stage.running(node).await.0;
            let asked_ns = host_ns();
            for (result, read) in batch.iter().zip(read_back(&client, batch).await) {
                match read {
                    Some(hash) => note(&stage, node, asked_ns, result, hash),
                    None => unread.push(result.clone()),
                }
            }
        }
    }
}

/// Asks a node which tasks are flagged. A kill between a commit and its log entry hides a flag from
/// the log, and it is not announced again.
pub async fn ask_for_flags(stage: &Stage, node: NodeId) -> Option<()> {
    let client = stage.presence(node)?.0;
    let mut query = FlagsQuery { stale: true, ..FlagsQuery::default() };
    loop {
        let page = client.flags(&query).await.ok()?.answer;
        let task = |flag: corvid_api::Flag| {
            let (_, index) = stage.scenario.producer(&flag.name)?;
            Some(TaskId { plan: PlanId(from_hex(&flag.plan?)?), index })
        };
        for task in page.rows.into_iter().filter_map(task) {
            stage.saw(host_ns(), node, Evidence::Told(Notice::Flagged(task)));
        }
        query.after = Some(page.next?);
    }
}

fn note(stage: &Stage, node: NodeId, host_ns: u64, result: &Announced, read: Hash) {
    stage.saw(host_ns, node, Evidence::Told(result.notice(read)));
    if read != result.hash {
        // The client was told two things, and the audit must hear both.
        stage.saw(host_ns, node, Evidence::Told(result.notice(result.hash)));
    }
    let mut counts = stage.counts.lock();
    counts.unread_results -= 1;
    let is_new = result.is_final && counts.accepted.insert(result.task);
    counts.progress.results += u64::from(is_new);
}

/// The hash of the bytes that the node serves for each result, if it serves any.
async fn read_back(client: &Client, results: &[Announced]) -> Vec<Option<Hash>> {
    let names = results.iter().map(|result| result.name.clone()).collect();
    let request = ReadRequest { names, provisional: false, withdrawn: true, stale: true };
    let mut answers = client.read_batch(&request).await.unwrap_or_default().into_iter();
    let mut hashes = Vec::new();
    for result in results {
        hashes.push(match answers.next() {
            Some((ReadOutcome::Read(_), bytes)) => match Hash::of(&bytes) {
                // Until a result is final, its name may stand for other bytes too.
                hash if hash != result.hash && !result.is_final => read_one(client, result).await,
                hash => Some(hash),
            },
            Some((ReadOutcome::Refused(problem), _))
                if matches!(problem.code, Code::TooLarge | Code::Ambiguous) =>
            {
                read_one(client, result).await
            }
            _ => None,
        });
    }
    hashes
}

async fn read_one(client: &Client, result: &Announced) -> Option<Hash> {
    let hash = (!result.is_final).then(|| result.hash.to_string());
    let query = GetQuery { hash, withdrawn: true, stale: true, ..GetQuery::named(&result.name) };
    let mut download = client.get(&query).await.ok()?;
    let mut hasher = blake3::Hasher::new();
    while let Some(chunk) = download.chunk().await.ok()? {
        hasher.update(&chunk);
    }
    Some(hasher.finalize().into())
}
