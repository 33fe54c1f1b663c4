//! Loads a fleet, and writes down what its clients see. It judges nothing.

mod faults;
mod load;
mod rarities;
mod retirement;
mod session;
mod user;
mod watch;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use corvid_api::Client;
use corvid_formats::{Source, TraceOptions, parse_fleet, parse_trace};
use corvid_harness::{Links, LocalFleet, Options};
use futures_util::future::join_all;
use tokio::task::JoinSet;

use crate::check::{self, History};
use crate::layout::Layout;
use crate::record::{Entry, Member};
use crate::{Error, read_lines};
use session::{Nodes, Remote, Session};
pub(crate) use watch::LEASE_WAVER_MS;
use watch::Poller;

/// Mission seconds for a healed fleet to finish its work: two leases of half an hour, and a bit.
const SETTLE_S: f64 = 4_200.0;
/// Over all the copies of a fleet that will not come to rest.
const MOST_PASSES: usize = 10;

#[derive(Clone, Copy, Debug)]
pub struct Load {
    /// Real time for which clients send new work.
    pub duration: Duration,
    pub time_scale: f64,
    pub seed: u64,
    /// Plans of one task, which are submitted on top of the usual load.
    pub small_plans: u32,
}

impl Load {
    /// Whether the run has time for the parts that wait for a lease to end.
    fn is_long(self) -> bool {
        self.duration.as_secs_f64() * self.time_scale > faults::EXILE_S * 1.5
    }
}

/// Starts a fleet of processes of `program` in `dir`, and records it under faults.
pub async fn run(
    program: &Path,
    dir: &Path,
    layout: Layout,
    load: Load,
    record: &Path,
) -> Result<(), Error> {
    let fleet_file = layout.fleet_file();
    let trace = parse_trace(
        &Source::new("contacts.csv", &layout.contacts_file()),
        &parse_fleet(&Source::new("fleet.toml", &fleet_file))?,
        &TraceOptions::default(),
    )?;
    let (links, Load { time_scale, seed, .. }) = (Links::Trace(trace.contacts), load);
    let options = Options { links, time_scale, seed, ..Options::new(program) };
    let fleet = Arc::new(LocalFleet::start(dir, &fleet_file, options).await?);
    let session = Session::new(Nodes::Local(fleet.clone()), layout, time_scale, record)?;
    record_with(&session, load, faults::make(&session, &fleet, load)).await
}

/// Records a fleet of a [`Layout`] that is already running, while someone else makes the faults.
///
/// Each line of `list` has a node's name, its API's address, and its credential's file.
pub async fn drive(list: &Path, load: Load, record: &Path) -> Result<(), Error> {
    let folder = list.parent().unwrap_or(list);
    let clients = read_lines(list, |line| {
        let [name, address, file] = line.split_whitespace().collect::<Vec<_>>()[..] else {
            return Err("expected a name, an address and a credential's file".to_owned());
        };
        let credential =
            fs::read_to_string(folder.join(file)).map_err(|e| format!("{file}: {e}"))?;
        let client = Client::new(address, &credential).map_err(|e| e.to_string())?;
        Ok((name.to_owned(), Remote { client, address: address.into(), credential }))
    })?;
    let clients = BTreeMap::from_iter(clients);
    let layout = Layout::new(clients.len().max(*Layout::NODES.start() as usize));
    let client_of = |member: Member| {
        let cause = format!("it is in the fleet, but not in {}", list.display());
        clients.get(&member.name).cloned().ok_or(Error::Node { node: member.name, cause })
    };
    let clients: Vec<_> = layout.members().into_iter().map(client_of).collect::<Result<_, _>>()?;
    for answer in join_all(clients.iter().zip(layout.members()).map(greet)).await {
        answer?;
    }
    let session = Session::new(Nodes::Remote(clients), layout, load.time_scale, record)?;
    record_with(&session, load, async { Ok(()) }).await
}

/// A wrong line in the list would otherwise show only after the whole run.
async fn greet((remote, member): (&Remote, Member)) -> Result<(), Error> {
    let cause = match remote.client.health().await {
        Ok(health) if health.node == member.name => return Ok(()),
        Ok(health) => format!("{} answers at its address", health.node),
        Err(error) => error.to_string(),
    };
    Err(Error::Node { node: member.name, cause })
}

async fn record_with(
    session: &Arc<Session>,
    load: Load,
    faults: impl Future<Output = Result<(), Error>>,
) -> Result<(), Error> {
    let (pollers, mut watchers) = (Poller::for_each_node(session), JoinSet::new());
    for node in session.ids() {
        watchers.spawn(pollers[node].clone().keep_polling());
        watchers.spawn(watch::follow_feed(session.clone(), node));
    }
    let small_plans = load::send_small_plans(session, load);
    tokio::join!(faults, load::send(session, load), rarities::send(session, load), small_plans).0?;
    session.wait_until(SETTLE_S, check::is_settled).await?;
    // What the last task changed gets its minute to spread, and a minute to be seen to hold.
    session.sleep(150.0).await;
    session.write(Entry::Settled(session.now()));
    watchers.shutdown().await;
    session.read_every_copy(&pollers).await;
    if load.is_long() {
        retirement::record(session).await?;
    }
    session.finish()
}

impl Session {
    /// A read can be the first to call an item saved, after its other copy was passed over. So this
    /// goes on until a whole pass finds nothing new.
    ///
    /// Copies are counted from listings, and a result can be made after the regular polls have
    /// ended. So a poll of every node follows each pass that found something.
    async fn read_every_copy(&self, pollers: &[Poller]) {
        let mut done = vec![BTreeSet::new(); self.ids().len()];
        let count = |done: &[BTreeSet<_>]| done.iter().map(BTreeSet::len).sum::<usize>();
        for _ in 0..MOST_PASSES {
            let before = count(&done);
            join_all(done.iter_mut().zip(0..).map(|(done, node)| self.read_all(node, done))).await;
            if count(&done) == before {
                break;
            }
            Poller::poll_all(pollers).await;
        }
    }

    /// Running out of patience is no error here. The check of the record says what was missing.
    async fn wait_until(
        &self,
        patience_s: f64,
        done: impl Fn(&History) -> bool,
    ) -> Result<(), Error> {
        let deadline = self.now() + self.header.real(patience_s);
        while self.now() < deadline && !done(&History::new(self.entries().iter().map(Arc::as_ref))?)
        {
            self.sleep(20.0).await;
        }
        Ok(())
    }
}
