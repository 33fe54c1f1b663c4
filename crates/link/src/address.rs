//! Connecting to a `host:port`, whatever its name server does.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::time::timeout;

type Found = io::Result<Vec<SocketAddr>>;

pub struct Address {
    text: String,
    resolve: fn(&str) -> Found,
    /// From the last look-up that found any. A name server is often out of reach when a peer is not.
    known: Vec<SocketAddr>,
    lookup: Option<oneshot::Receiver<Found>>,
    has_warned: bool,
}

impl Address {
    pub fn new(text: String) -> Self {
        let resolve = |text: &str| Ok(text.to_socket_addrs()?.collect());
        Self { text, resolve, known: Vec::new(), lookup: None, has_warned: false }
    }

    /// Safe to cancel.
    pub async fn connect(&mut self, limit: Duration) -> io::Result<TcpStream> {
        self.reach(limit, TcpStream::connect).await
    }

    /// Tries all of the name's addresses at once, so that a silent one hides no other.
    pub(crate) async fn reach<T, F: Future<Output = io::Result<T>>>(
        &mut self,
        limit: Duration,
        connect: impl Fn(SocketAddr) -> F,
    ) -> io::Result<T> {
        let mut calls = FuturesUnordered::new();
        for address in self.resolve().await? {
            // The kernel doubles its wait between tries, and would sleep through a contact.
            calls.push(timeout(limit, connect(address)));
        }
        let mut failure = io::Error::new(io::ErrorKind::NotFound, "its host name has no address");
        while let Some(call) = calls.next().await {
            match call.unwrap_or_else(|_| Err(io::ErrorKind::TimedOut.into())) {
                Ok(socket) => return Ok(socket),
                Err(cause) => failure = cause,
            }
        }
        Err(failure)
    }

    /// Waits for the name server only while no address is known.
    pub async fn resolve(&mut self) -> Found {
        if let Ok(address) = self.text.parse() {
            return Ok(vec![address]);
        }
        let lookup = match &mut self.lookup {
            Some(lookup) => lookup,
            none => none.insert(look_up(self.text.clone(), self.resolve)?),
        };
        if !self.known.is_empty() && lookup.is_empty() {
            return Ok(self.known.clone());
        }
        let found = lookup.await.map_err(io::Error::other);
        self.lookup = None;
        match found? {
            Ok(found) => (self.known, self.has_warned) = (found, false),
            Err(cause) if !std::mem::replace(&mut self.has_warned, true) => {
                tracing::warn!("cannot look up {}, and will keep trying: {cause}", self.text);
            }
            Err(_) => {}
        }
        Ok(self.known.clone())
    }
}

/// A look-up cannot be cancelled, so it gets a thread that nothing else needs and nobody joins.
fn look_up(text: String, resolve: fn(&str) -> Found) -> io::Result<oneshot::Receiver<Found>> {
    let (answer, lookup) = oneshot::channel();
    std::thread::Builder::new().name("lookup".into()).spawn(move || answer.send(resolve(&text)))?;
    Ok(lookup)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use tokio::net::TcpListener;

    use super::*;

    #[test]
    fn a_name_server_that_falls_silent_holds_up_no_call_no_disk_work_and_no_stop() {
        static LOOKUPS: AtomicUsize = AtomicUsize::new(0);
        fn answer_once(text: &str) -> Found {
            while LOOKUPS.fetch_add(1, SeqCst) > 0 {
                std::thread::park();
            }
            let port = text.strip_prefix("peer:").unwrap().parse().unwrap();
            // Nothing listens at the first.
            Ok(vec![([127, 0, 0, 2], port).into(), ([127, 0, 0, 1], port).into()])
        }
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.max_blocking_threads(1).enable_all().build().unwrap().block_on(async {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let text = format!("peer:{}", listener.local_addr().unwrap().port());
            let mut address = Address { resolve: answer_once, ..Address::new(text) };
            let limit = Duration::from_secs(30);
            for _ in 0..20 {
                timeout(limit, address.connect(limit)).await.unwrap().unwrap();
                timeout(limit, tokio::task::spawn_blocking(|| ())).await.unwrap().unwrap();
            }
        });
        assert!(LOOKUPS.load(SeqCst) <= 2);
    }
}
