//! What the players share: this machine's nodes, who is up, and the notebook.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::time::Duration;

use corvid_api::{Client, Code, Problem};
use corvid_audit::evidence::Evidence;
use corvid_core::ids::{NodeId, TaskId};
use corvid_core::time::Millis;
use corvid_daemon::clock::host_ns;
use corvid_formats::Scenario;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{SetOnce, watch};

use super::Progress;
use super::notes::{Done, Folder, Note, Notebook, Sighting};
use super::serving::Remote;
use crate::clock::MissionClock;
use crate::error;
use crate::fleet::LocalFleet;
use crate::node::LocalNode;

pub const RETRY_AFTER: Duration = Duration::from_millis(20);

pub type Presence = watch::Receiver<Option<(Client, Stint)>>;

pub struct Stage {
    pub scenario: Scenario,
    /// The nodes that are on this machine.
    pub fleet: LocalFleet,
    /// The machine of each other node.
    pub elsewhere: HashMap<NodeId, Remote>,
    pub clock: MissionClock,
    /// What is not to be played again.
    pub done: Done,
    /// For each submission made here, the id that its node gave the plan.
    pub plan_ids: Vec<SetOnce<String>>,
    pub notebook: Notebook,
    pub counts: Mutex<Counts>,
    /// Set once all evidence is in its files.
    pub over: SetOnce<()>,
    /// For each node, a client while it is running here. Only the node's faults change it.
    presence: Vec<watch::Sender<Option<(Client, Stint)>>>,
}

/// Names a time in which a node ran without a fault: the harness's start, and the host's clock then.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stint(pub usize, pub u64);

#[derive(Default)]
pub struct Counts {
    pub unread_results: u64,
    pub missed_feed_events: u64,
    /// How many of the emulator's stalls have been noted.
    pub link_stalls: usize,
    pub destroyed: HashSet<NodeId>,
    /// The tasks whose final result has been read on any node here.
    pub accepted: HashSet<TaskId>,
    pub progress: Progress,
}

impl Stage {
    pub fn new(
        scenario: Scenario,
        fleet: LocalFleet,
        folder: &Folder,
        elsewhere: HashMap<NodeId, Remote>,
        done: Done,
    ) -> error::Result<Self> {
        let (clock, notebook) = (fleet.clock(), Notebook::create(folder.notes())?);
        notebook.note(Note::Began { origin_ns: clock.origin_ns, host_ns: host_ns() });
        let plan_id = |place| SetOnce::new_with(done.plans.get(&place).map(|id| hex::encode(id.0)));
        Ok(Self {
            presence: scenario.fleet.ids().map(|_| watch::Sender::new(None)).collect(),
            plan_ids: (0..scenario.submissions.len()).map(plan_id).collect(),
            counts: Mutex::default(),
            over: SetOnce::new(),
            scenario,
            fleet,
            elsewhere,
            clock,
            done,
            notebook,
        })
    }

    pub fn is_here(&self, node: NodeId) -> bool {
        self.fleet.find(node).is_some()
    }

    pub fn node(&self, node: NodeId) -> &LocalNode {
        self.fleet.find(node).expect("players are given only this machine's nodes")
    }

    pub fn name(&self, node: NodeId) -> &str {
        &self.scenario.fleet.node(node).name
    }

    pub fn outages(&self, node: NodeId) -> Vec<Range<Millis>> {
        self.scenario.outages(node).collect()
    }

    pub fn note(&self, note: Note) {
        self.notebook.note(note);
    }

    pub fn saw(&self, host_ns: u64, node: NodeId, evidence: Evidence) {
        self.note(Note::Saw(Sighting { host_ns, node, evidence }));
    }

    pub fn mishap(&self, node: NodeId, what: impl std::fmt::Display) {
        let (name, at) = (self.name(node), self.clock.now() / 1_000);
        self.note(Note::Mishap(format!("at {at} s, {name} {what}")));
    }

    pub fn progress(&self) -> Progress {
        let nodes_up = self.presence.iter().filter(|node| node.borrow().is_some()).count();
        Progress { now: self.clock.now(), nodes_up, ..self.counts.lock().progress }
    }

    /// Says that the node has begun a new stint, or with `None` that its stint is over.
    pub fn announce(&self, node: NodeId, client: Option<Client>) {
        let stint = Stint(self.done.starts, host_ns());
        self.presence[node.index()].send_replace(client.map(|client| (client, stint)));
    }

    /// `None` unless the node is running here.
    pub fn presence(&self, node: NodeId) -> Option<(Client, Stint)> {
        self.presence.get(node.index())?.borrow().clone()
    }

    /// Waits until the node is running, which for a destroyed one is never. The receiver tells
    /// whether it has been running ever since.
    pub async fn running(&self, node: NodeId) -> (Client, Presence) {
        let mut presence = self.presence[node.index()].subscribe();
        loop {
            let present = presence.borrow_and_update().clone();
            match present {
                Some((client, _)) => return (client, presence),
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
