//! How far behind each other the nodes' tokens are.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use corvid_api::Client;
use corvid_audit::comparisons::is_behind;
use corvid_core::node::TokenSnapshot;
use futures_util::future::try_join_all;

use crate::timeline::{Measure, Timeline};

const PERIOD: Duration = Duration::from_secs(10);
/// Enough to see twice the 60 s that promise 5 allows.
const KEPT_SAMPLES: usize = 12;

/// A sample counts from when it was asked for until its answers came, so a node that is slow to
/// answer counts as behind.
pub async fn watch(nodes: Vec<Client>, timeline: Arc<Timeline>) {
    let mut earlier: VecDeque<(Instant, Vec<TokenSnapshot>)> = VecDeque::new();
    loop {
        let asked = Instant::now();
        match try_join_all(nodes.iter().map(tokens)).await {
            Ok(now) => {
                let answered = Instant::now();
                let lacked = |then: &[_]| now.iter().any(|own| then.iter().any(|t| lacks(own, t)));
                let oldest =
                    tokio::task::block_in_place(|| earlier.iter().find(|(_, t)| lacked(t)));
                let behind = answered - oldest.map_or(asked, |&(at, _)| at);
                timeline.add(Measure::Behind, asked, behind);
                earlier.push_back((asked, now));
                earlier.drain(..earlier.len().saturating_sub(KEPT_SAMPLES));
            }
            Err(error) => timeline.note_error(&format!("no tokens: {error}")),
        }
        tokio::time::sleep_until((asked + PERIOD).into()).await;
    }
}

async fn tokens(node: &Client) -> Result<TokenSnapshot> {
    Ok(postcard::from_bytes(&node.tokens().await?)?)
}

/// Stricter than the promise: in a fleet that shares everything, a missing shard counts too.
fn lacks(own: &TokenSnapshot, theirs: &TokenSnapshot) -> bool {
    let lacks = |(key, theirs): &_| own.get(*key).is_none_or(|own| is_behind(own, theirs));
    theirs.shards.iter().any(lacks)
}
