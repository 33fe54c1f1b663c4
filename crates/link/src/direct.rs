//! Calls over an ordinary network: a listener, and a dialler for each listed peer.

use std::collections::HashMap;
use std::sync::Arc;

use corvid_core::ids::NodeId;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::address::Address;
use crate::handshake::Secured;
use crate::links::{Call, Exchange};

/// Callers that have not yet proved who they are. Further ones wait in the kernel's backlog.
const MAX_HANDSHAKES: usize = 256;

pub async fn listen(exchange: Arc<Exchange>, listener: TcpListener) {
    let timing = exchange.timing;
    let (mut handshakes, mut sessions) = (JoinSet::new(), JoinSet::new());
    // A call's first channel waits here for its second.
    let mut waiting: HashMap<NodeId, (Instant, Secured)> = HashMap::new();
    loop {
        tokio::select! {
            accepted = listener.accept(), if handshakes.len() < MAX_HANDSHAKES => match accepted {
                Ok((socket, _)) => {
                    let exchange = exchange.clone();
                    handshakes.spawn(async move {
                        exchange.attempt(None, timing, exchange.handshaker.answer(socket)).await
                    });
                }
                Err(cause) => {
                    tracing::warn!("cannot accept a peer's call: {cause}");
                    sleep(timing.beat).await;
                }
            },
            Some(answered) = handshakes.join_next() => {
                let Ok(Some(channel)) = answered else { continue };
                match waiting.remove(&channel.theirs.node) {
                    Some((_, first)) if first.theirs.call == channel.theirs.call => {
                        let Ok(call) = Call::answered(first, channel) else { continue };
                        let exchange = exchange.clone();
                        sessions.spawn(async move { exchange.serve(call, timing).await });
                    }
                    _ => drop(waiting.insert(channel.theirs.node, (Instant::now(), channel))),
                }
            }
            Some(_) = sessions.join_next() => {}
            () = sleep(timing.beat), if !waiting.is_empty() => {
                waiting.retain(|_, (since, _)| since.elapsed() < timing.handshake_limit());
            }
        }
    }
}

pub async fn dial(exchange: Arc<Exchange>, peer: NodeId, address: String) {
    let (timing, mut address) = (exchange.timing, Address::new(address));
    loop {
        if !exchange.is_linked(peer) {
            let call = async {
                let both = |to| async move {
                    tokio::try_join!(TcpStream::connect(to), TcpStream::connect(to))
                };
                let channels = address.reach(2 * timing.beat, both).await?;
                // If the peer's own call gets through meanwhile, this one must not take its place.
                exchange.call(peer, channels, || !exchange.is_linked(peer)).await
            };
            if let Some(call) = exchange.attempt(Some(peer), timing, call).await {
                exchange.serve(call, timing).await;
            }
        }
        sleep(timing.beat.mul_f64(rand::random_range(0.25..0.75))).await;
    }
}
