//! The epilogue: a lander that keeps much of the fleet's data, and is a plan's home, is retired
//! while it still runs.
//!
//! A retirement moves copies and tokens, and so could mend what the faults left broken. It
//! therefore comes after the last reads, and is judged apart.

use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::task::JoinSet;

use super::session::Session;
use super::user::User;
use super::watch::{Poller, follow_feed};
use crate::record::{Entry, Fault, FaultKind, NEVER, Order};
use crate::work::{Job, Kind};
use crate::{Error, check};

/// Mission seconds for its leases to end, and for its copies to be made again.
const PATIENCE_S: f64 = 2_400.0;
/// Of promise 5, in which the news spreads.
const MINUTE_S: f64 = 60.0;

pub async fn record(session: &Arc<Session>) -> Result<(), Error> {
    session.begin_epilogue();
    let pollers = Poller::for_each_node(session);
    let mut polls: JoinSet<_> = pollers.iter().cloned().map(Poller::keep_polling).collect();
    let user = User::new(session, &mut StdRng::seed_from_u64(0), "end");
    let landers = session.layout.landers(user.basin);
    let (home, operator, retired) = (landers.start, landers.start + 1, landers.start + 2);
    // Three of these are left even if a rover was destroyed.
    let witnesses = [home, operator].into_iter().chain(session.layout.rovers(user.basin).take(2));
    let witnesses: Vec<_> = witnesses.map(|node| session.name(node).to_owned()).collect();
    let job = |name| {
        let tasks = vec![user.task(name, Kind::Join, &["late"], retired)];
        Job { witnesses: witnesses.clone(), ..Job::new(&user.part(name), tasks) }
    };

    for node in session.ids() {
        polls.spawn(follow_feed(session.clone(), node));
    }
    let tasks = [("done", "early"), ("undone", "late")];
    let tasks = tasks.map(|(name, input)| user.task(name, Kind::Join, &[input], home));
    user.put(home, &user.part("early"), 16).await;
    user.submit(retired, &Job { tasks: tasks.into(), ..job("orphan") }).await;
    user.submit(home, &job("before")).await;
    session.sleep(MINUTE_S).await;
    let (name, from) = (session.name(retired).to_owned(), session.now());
    if user.order(operator, Order::Retire, name.clone()).await {
        let (nodes, doubt_ms) = ([name].into(), session.header.real(MINUTE_S));
        session.write(Entry::Fault(Fault {
            kind: FaultKind::Cut,
            nodes,
            from,
            to: NEVER,
            doubt_ms,
        }));
    }
    session.sleep(2.0 * MINUTE_S).await;
    user.submit(home, &job("after")).await;
    user.put(home, &user.part("late"), 16).await;
    session.sleep(MINUTE_S).await;
    session.wait_until(PATIENCE_S, check::is_retired).await?;
    // A poll can list a task as accepted, and its node's datasets from before the result was made.
    polls.shutdown().await;
    Poller::poll_all(&pollers).await;
    Ok(())
}
