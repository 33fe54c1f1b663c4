//! What the players share: the fleet, who is up, and their notes.

use std::collections::HashSet;
use std::ops::Range;
use std::time::Duration;

use corvid_api::{Client, Code, Problem};
use corvid_audit::evidence::Evidence;
use corvid_core::ids::{NodeId, TaskId};
use corvid_core::time::Millis;
use corvid_formats::Scenario;
use parking_lot::Mutex;
use tokio::sync::{SetOnce, watch};

use super::Progress;
use super::agreement::Disagreement;
use crate::clock::MissionClock;
use crate::disk::Rotted;
use crate::fleet::LocalFleet;
use crate::node::LocalNode;

pub const RETRY_AFTER: Duration = Duration::from_millis(20);

pub struct Stage {
    pub scenario: Scenario,
    pub fleet: LocalFleet,
    pub clock: MissionClock,
    /// For each node, a client while it is running. Only the node's faults change it.
    pub presence: Vec<watch::Sender<Option<Client>>>,
    /// For each submission, the id that its node gave the plan.
    pub plan_ids: Vec<SetOnce<String>>,
    pub notes: Mutex<Notes>,
}

/// Evidence with the host's clock, which orders what falls into one mission millisecond.
pub struct Sighting {
    pub host_ns: u64,
    pub node: NodeId,
    pub evidence: Evidence,
}

#[derive(Default)]
pub struct Notes {
    pub sightings: Vec<Sighting>,
    pub disagreements: Vec<Disagreement>,
    /// The harness's own syncs that were slow.
    pub disk_stalls: Vec<Range<Millis>>,
    /// When each node's process died, on the host's clock.
    pub deaths: Vec<(NodeId, u64)>,
    /// Rot in packs that were still being filled.
    pub open_rot: Vec<(NodeId, Rotted)>,
    /// When the last node to do so first answered.
    pub all_up_at: Millis,
    pub put_lags: Vec<Millis>,
    pub snapshot_lags: Vec<Millis>,
    pub unread_results: u64,
    pub missed_feed_events: u64,
    pub mishaps: Vec<String>,
    /// The tasks whose final result has been read on any node.
    pub accepted: HashSet<TaskId>,
    pub progress: Progress,
}

impl Stage {
    pub fn new(scenario: Scenario, fleet: LocalFleet) -> Self {
        Self {
            clock: fleet.clock(),
            presence: fleet.nodes().iter().map(|_| watch::Sender::new(None)).collect(),
            plan_ids: scenario.submissions.iter().map(|_| SetOnce::new()).collect(),
            notes: Mutex::default(),
            scenario,
            fleet,
        }
    }

    pub fn node(&self, node: NodeId) -> &LocalNode {
        &self.fleet.nodes()[node.index()]
    }

    pub fn outages(&self, node: NodeId) -> Vec<Range<Millis>> {
        self.scenario.outages(node).collect()
    }

    pub fn saw(&self, host_ns: u64, node: NodeId, evidence: Evidence) {
        self.notes.lock().sightings.push(Sighting { host_ns, node, evidence });
    }

    pub fn mishap(&self, node: NodeId, what: impl std::fmt::Display) {
        let (name, at) = (self.node(node).name(), self.clock.now() / 1_000);
        self.notes.lock().mishaps.push(format!("at {at} s, {name} {what}"));
    }

    pub fn progress(&self) -> Progress {
        let nodes_up = self.presence.iter().filter(|node| node.borrow().is_some()).count();
        Progress { now: self.clock.now(), nodes_up, ..self.notes.lock().progress }
    }

    /// Waits until the node is running, which for a destroyed one is never. The receiver tells
    /// whether it has been running ever since.
    pub async fn running(&self, node: NodeId) -> (Client, watch::Receiver<Option<Client>>) {
        let mut presence = self.presence[node.index()].subscribe();
        loop {
            let client = presence.borrow_and_update().clone();
            match client {
                Some(client) => return (client, presence),
                None => presence.changed().await.expect("the stage keeps the sender"),
            }
        }
    }

    /// Repeats a call, over crashes and pauses, until the node gives a verdict on it.
    pub async fn ask<T, F>(&self, node: NodeId, call: impl Fn(Client) -> F) -> Result<T, Problem>
    where
        F: Future<Output = Result<T, corvid_api::Error>>,
    {
        loop {
            match call(self.running(node).await.0).await {
                Ok(answer) => return Ok(answer),
                Err(corvid_api::Error::Refused(problem))
                    if !matches!(problem.code, Code::CatchingUp | Code::Unavailable) =>
                {
                    return Err(problem);
                }
                Err(_) => tokio::time::sleep(RETRY_AFTER).await,
            }
        }
    }
}
