//! Noticing a node that has stopped answering, though its sockets are open.
//!
//! A limit on each call could not tell that from a large put or a slow link. So calls may take any
//! time, while a connection of its own keeps asking whether the node is there.

use std::time::Duration;

use corvid_api::{Client, Error};
use corvid_core::time::Millis;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

const PERIOD: Duration = Duration::from_secs(1);
/// How long a node may be silent: until the command's time is up, within these bounds.
const LEAST: Duration = Duration::from_secs(10);
const MOST: Duration = Duration::from_secs(60);

/// Returns once the node is silent, and tells for how long. It asks on a thread of its own, since a
/// command can block the caller's while it writes.
pub async fn watch(client: Client, patience: Option<Millis>) -> anyhow::Result<Duration> {
    let (began, patience) = (Instant::now(), patience.map_or(Duration::MAX, Duration::from_millis));
    let (report, silence) = oneshot::channel();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let asking = async move {
        loop {
            sleep(PERIOD).await;
            let limit = patience.saturating_sub(began.elapsed()).clamp(LEAST, MOST);
            let answer = async {
                while let Err(Error::Unreachable(_)) = client.health().await {
                    sleep(PERIOD).await;
                }
            };
            if timeout(limit, answer).await.is_err() {
                return limit;
            }
        }
    };
    std::thread::Builder::new().spawn(move || _ = report.send(runtime.block_on(asking)))?;
    Ok(silence.await?)
}
