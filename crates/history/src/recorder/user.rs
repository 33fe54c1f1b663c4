//! The calls that a client makes, each of which it writes to the record.

use std::fmt::Display;
use std::sync::Arc;

use corvid_api::{
    Action, Client, Code, GetQuery, Lookup, NewDataset, Pin, Redo, Release, Retire, Seal,
    Selection, State, TasksQuery,
};
use futures_util::future::join_all;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::session::Session;
use super::watch;
use crate::record::{Exchange, Item, Order, Outcome};
use crate::work::{Job, Kind, Task, raw_bytes};

/// Mission seconds before a release, so that polls see the copies.
const KEPT_S: f64 = 20.0;
/// The last of those, in which the nodes are asked whether they have it.
const LOOK_S: f64 = 2.0;
/// In a wide fleet, how often a user turns to a node of another basin.
const FAR_SHARE: f64 = 0.125;
/// How often a client asks again, and how many mission seconds apart.
pub const TRIES: usize = 20;
pub const RETRY_S: f64 = 3.0;

pub struct User {
    pub session: Arc<Session>,
    pub rng: StdRng,
    /// Of its plan, and the start of its datasets' names.
    pub name: String,
    pub basin: usize,
}

impl User {
    pub fn new(session: &Arc<Session>, rng: &mut StdRng, label: impl Display) -> Self {
        // The time keeps names apart when one fleet is driven twice.
        let name = format!("h{}-{label}", session.header.began / 1000 % 1_000_000);
        let basin = rng.random_range(0..session.layout.basins);
        Self { session: session.clone(), rng: StdRng::from_rng(rng), name, basin }
    }

    pub fn any_node(&mut self) -> usize {
        let layout = self.session.layout;
        let nodes = match self.rng.random_range(0..4) {
            _ if layout.basins == 1 || self.rng.random_bool(FAR_SHARE) => self.session.ids(),
            0 => layout.landers(self.basin),
            1 => layout.rovers(self.basin),
            _ => layout.busy(self.basin),
        };
        self.rng.random_range(nodes)
    }

    pub fn part(&self, part: &str) -> String {
        format!("{}/{part}", self.name)
    }

    pub fn task(&self, name: &str, kind: Kind, inputs: &[&str], near: usize) -> Task {
        Task {
            name: self.part(name),
            kind,
            inputs: inputs.iter().map(|input| self.part(input)).collect(),
            near: self.session.name(near).into(),
            verify: false,
            deliver: Vec::new(),
        }
    }

    pub async fn put(&self, node: usize, name: &str, size: usize) -> bool {
        let bytes = raw_bytes(name, size);
        let item = Item::of(name, &bytes);
        let (sent, outcome) = self.session.call(node, |client| upload(client, name, bytes)).await;
        let stored = outcome.done().is_some();
        if outcome == Outcome::Refused(Code::Full) {
            tokio::spawn(watch::measure_disk(self.session.clone(), node, name.to_owned()));
        }
        self.session.write_call(node, sent, Exchange::Put { item, size, outcome });
        stored
    }

    /// Tries to put other bytes under a name that the node has taken.
    pub async fn rebind(&self, node: usize, name: &str, size: usize) {
        let bytes = raw_bytes(name, size);
        let item = Item::of(name, &bytes);
        let (sent, outcome) = self.session.call(node, |client| upload(client, name, bytes)).await;
        self.session.write_call(node, sent, Exchange::Rebind { item, outcome });
    }

    pub async fn wait_until_saved(&self, node: usize, name: &str) {
        self.session.call(node, |client| async move { client.flush().await }).await;
        let lookup = Lookup { names: vec![name.into()], stale: false };
        for _ in 0..TRIES {
            let (sent, outcome) =
                self.session.call(node, async |client| client.lookup(&lookup).await).await;
            let rows = outcome.done().into_iter().flat_map(|view| &view.answer);
            if let Some(row) = rows.flat_map(|b| &b.datasets).find(|row| row.state >= State::Saved)
            {
                self.session.ask_keepers(node, [row].into_iter());
                return self.session.write_call(
                    node,
                    sent,
                    Exchange::Saved(Item::new(name, &row.hash)),
                );
            }
            self.session.sleep(RETRY_S).await;
        }
    }

    pub async fn get(&self, node: usize, name: &str) {
        self.session.fetch(node, name).await;
        for _ in 0..TRIES {
            if self.session.read(node, name, None).await {
                return;
            }
            self.session.sleep(RETRY_S).await;
        }
    }

    /// A released copy may be gone before the next poll, so first the nodes in reach are asked
    /// whether they have one. Those that are slow to answer do not hold the release up.
    pub async fn release(&self, node: usize, name: String) {
        self.session.sleep(KEPT_S - LOOK_S).await;
        let look = |&node| self.session.look(node, vec![name.clone()]);
        let looks = async {
            join_all(self.session.header.nodes[node].peers.iter().chain([&node]).map(look)).await;
            std::future::pending().await
        };
        tokio::select! {
            () = self.session.sleep(LOOK_S) => {}
            () = looks => {}
        }
        self.order(node, Order::Release, name).await;
    }

    /// Returns whether the node acknowledged it.
    pub async fn order(&self, node: usize, order: Order, name: String) -> bool {
        let (sent, outcome) =
            self.session.call(node, |client| self.give(client, order, &name)).await;
        let done = outcome.done().is_some();
        self.session.write_call(node, sent, Exchange::Order { order, name, outcome });
        done
    }

    async fn give(
        &self,
        client: Client,
        order: Order,
        name: &str,
    ) -> Result<(), corvid_api::Error> {
        let names = || vec![name.to_owned()];
        let act = async |action| {
            let order = corvid_api::Order { tasks: Selection::Names(names()), action };
            client.order(&self.name, &order).await.map(drop)
        };
        let pin =
            async |node, keep| client.pin(&Pin { names: names(), node, keep }).await.map(drop);
        match order {
            Order::Cancel => act(Action::Cancel).await,
            Order::Retry => act(Action::Retry).await,
            Order::Priority(priority) => act(Action::Priority(priority)).await,
            Order::Withdraw => {
                act(Action::Withdraw { reason: "a drill".into(), successor: None }).await
            }
            Order::Pin => pin(None, true).await,
            Order::PinOn(node) => pin(Some(self.session.name(node).into()), true).await,
            Order::Unpin => pin(None, false).await,
            Order::Release => {
                client.release(&Release { names: names(), prefixes: Vec::new() }).await.map(drop)
            }
            Order::Seal => {
                let seal = Seal { prefix: name.into(), empty: false, partial: false, count: None };
                client.seal(&seal).await.map(drop)
            }
            Order::Retire => client
                .retire(&Retire { node: name.into(), linked: true, destroyed: false })
                .await
                .map(drop),
        }
    }

    /// Seals a prefix, and reads the list of its names. Returns whether the node acknowledged it.
    pub async fn seal(&self, node: usize, prefix: String) -> bool {
        if !self.order(node, Order::Seal, prefix.clone()).await {
            return false;
        }
        let query = GetQuery::named(format!("{prefix}.sealed"));
        let read = async |client: Client| client.get(&query).await?.bytes().await;
        if let (sent, Outcome::Done(list)) = self.session.call(node, read).await {
            let names = String::from_utf8_lossy(&list).lines().map(str::to_owned).collect();
            self.session.write_call(node, sent, Exchange::Sealed { prefix, names });
        }
        true
    }

    pub async fn submit(&self, node: usize, job: &Job) {
        let submit =
            async |client: Client| client.submit("plan.json", job.plan_file()).await.map(drop);
        let (sent, outcome) = self.session.call(node, submit).await;
        self.session.write_call(node, sent, Exchange::Submit { job: job.clone(), outcome });
    }

    pub async fn redo(&self, node: usize, old: &Job, task: String) {
        let job = old.redone(&task, &format!("{}-again", old.name));
        let redo = Redo {
            tasks: Selection::Names(vec![task]),
            name: job.name.clone(),
            reading: Vec::new(),
        };
        let ask = async |client: Client| client.redo(&old.name, &redo).await.map(drop);
        let (sent, outcome) = self.session.call(node, ask).await;
        self.session.write_call(node, sent, Exchange::Submit { job, outcome });
    }

    /// Whether the node lists a task of this user's plan in that way.
    pub async fn lists(
        &self,
        node: usize,
        name: &str,
        test: fn(&corvid_api::Task) -> bool,
    ) -> bool {
        let query = TasksQuery { plan: self.name.clone(), ..TasksQuery::default() };
        let ask = async |client: Client| Ok(client.tasks(&query).await?.answer.rows);
        let (_, rows) = self.session.call(node, ask).await;
        rows.done().into_iter().flatten().any(|task| task.name == name && test(task))
    }
}

async fn upload(client: Client, name: &str, bytes: Vec<u8>) -> Result<(), corvid_api::Error> {
    client.put(&NewDataset::named(name), false, bytes).await.map(drop)
}
