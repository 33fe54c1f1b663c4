//! A simulated fleet whose nodes serve the real API.

use std::collections::BTreeMap;
use std::sync::mpsc::{TryRecvError, channel};

use bytes::Bytes;
use corvid_api::{Code, Problem};
use corvid_core::Node;
use corvid_core::fleet::Kind;
use corvid_core::ids::{NodeId, StartId};
use corvid_core::io::SizeLimits;
use corvid_core::time::{HOUR, MINUTE, Millis, SECOND};
use corvid_daemon::simulated::{Answer, Driver, Hall, Server};
use corvid_sim::{Options, Script, Simulation, Stamp};
use http::{Method, Request, Response};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde::de::DeserializeOwned;

/// Longer than any outage, and than the leases that one can leave.
const PATIENCE: Millis = 72 * HOUR;

/// A result whose name begins so follows from that name, so a redo gives other bytes.
pub const STAMPED: &str = "table";
/// Every run of this kind fails.
pub const BROKEN_KIND: &str = "probe";

pub type Told<T> = Result<T, Problem>;
pub type Query<'a> = &'a [(&'a str, &'a str)];

pub struct Site {
    pub world: Simulation,
    pub dice: SmallRng,
    /// Those that have not been destroyed.
    pub nodes: Vec<NodeId>,
    pub lines: Vec<String>,
    /// Whether the last call had to be repeated, and so may have taken effect twice.
    pub was_repeated: bool,
    servers: BTreeMap<NodeId, (StartId, Server)>,
    hall: Hall,
    _scratch: tempfile::TempDir,
}

impl Site {
    pub fn new(seed: u64, usual: SizeLimits) -> Self {
        let mut dice = SmallRng::seed_from_u64(seed);
        let mut pick = |choices: &[u64]| *choices.choose(&mut dice).expect("there is a choice");
        let options = Options {
            serves_api: true,
            hash_steps: true,
            aim_crashes: true,
            stamps: vec![(STAMPED.into(), Stamp::Date(100_000 * HOUR))],
            failing: [(BROKEN_KIND.into(), 1.0)].into(),
            fsync: pick(&[5, 50, 500]),
            gather: pick(&[0, 10, 200]),
            limits: SizeLimits { filed_after: pick(&[MINUTE, usual.filed_after]), ..usual },
            ..Options::default()
        };
        let script = Script::new().seed(seed).silence("6h").lasting("400d");
        let world = script.landers(2).rovers(dice.random_range(1..=3), "64 GB").start_with(options);
        let scratch = tempfile::tempdir().expect("there is a folder for scratch");
        Self {
            nodes: world.scenario().fleet.ids().collect(),
            world,
            dice,
            lines: Vec::new(),
            was_repeated: false,
            servers: BTreeMap::new(),
            hall: Hall::open(scratch.path()).expect("a new store opens"),
            _scratch: scratch,
        }
    }

    pub fn tell(&mut self, line: impl std::fmt::Display) {
        self.lines.push(format!("{:9.1} {line}", self.world.now() as f64 / SECOND as f64));
    }

    pub fn name(&self, node: NodeId) -> String {
        self.world.scenario().fleet.node(node).name.clone()
    }

    pub fn anyone(&mut self) -> NodeId {
        *self.nodes.choose(&mut self.dice).expect("there are nodes")
    }

    /// They hold until a node's next start.
    pub fn give_kinds(&mut self, nodes: &[NodeId], kinds: &BTreeMap<String, Kind>) {
        for node in nodes {
            self.world.change_kinds(*node, kinds.clone());
            self.servers.remove(node);
        }
    }

    pub fn pass(&mut self, span: Millis) {
        self.world.run_for(span).unwrap_or_else(|breach| panic!("{breach}"));
    }

    /// Looks again and again, at growing gaps, until the look finds no flaw.
    pub fn eventually<T>(&mut self, mut look: impl FnMut(&mut Self) -> Result<T, String>) -> T {
        let began = self.world.now();
        loop {
            let waited = self.world.now() - began;
            match look(self) {
                Ok(found) => return found,
                Err(flaw) if waited > PATIENCE => panic!("for good: {flaw}"),
                Err(_) => self.pass(waited.clamp(20 * SECOND, 12 * HOUR)),
            }
        }
    }

    /// As a client should, it repeats the call while the node is down or catching up.
    pub fn call(
        &mut self,
        node: NodeId,
        method: Method,
        path: &str,
        query: Query,
        body: &str,
    ) -> Told<Response<Bytes>> {
        let uri = format!("/v1/{path}?{}", serde_urlencoded::to_string(query).expect("it is text"));
        self.was_repeated = false;
        self.eventually(|site| {
            let request = Request::builder().method(&method).uri(&uri).body(body.into());
            let response = site.serve(node, request.expect("it is well formed"))?;
            if response.status().is_success() {
                return Ok(Ok(response));
            }
            let problem: Problem = parse(response.body());
            site.was_repeated |= problem.code == Code::Unavailable;
            match problem.code {
                Code::Unavailable | Code::CatchingUp => Err(format!("{uri}: {problem}")),
                _ => Ok(Err(problem)),
            }
        })
    }

    fn serve(
        &mut self,
        node: NodeId,
        request: Request<Vec<u8>>,
    ) -> Result<Response<Bytes>, String> {
        let start = self.world.start_of(node).ok_or("the node is down")?;
        let is_new = self.servers.get(&node).is_none_or(|it| it.0 != start);
        if is_new {
            let fleet = self.world.node(node).expect("it is up").inspect(0).fleet().clone().into();
            self.servers.insert(node, (start, self.hall.server(fleet, start)));
        }
        let (server, engine) = (&self.servers[&node].1, &mut Engine(&mut self.world, start));
        if is_new {
            self.hall.do_chores(server, engine);
        }
        Ok(self.hall.call(server, request, engine))
    }
}

pub fn parse<T: DeserializeOwned>(body: &[u8]) -> T {
    serde_json::from_slice(body).unwrap_or_else(|error| panic!("{error}: {body:?}"))
}

/// One start of a node. The whole fleet moves on while a handler waits for it.
struct Engine<'a>(&'a mut Simulation, StartId);

impl Engine<'_> {
    /// `ask` must pass its answer through the function that it is given.
    fn wait_for(&mut self, ask: impl FnOnce(&mut Simulation, &dyn Fn(Answer) -> Answer)) {
        let Self(world, start) = self;
        let has_ended = |world: &Simulation| world.start_of(start.node) != Some(*start);
        let woke = world.wait_for(PATIENCE, |it| it.is_awake(start.node) || has_ended(it));
        assert!(woke.unwrap_or_else(|breach| panic!("{breach}")), "a node stays frozen");
        if has_ended(world) {
            return;
        }
        let (pending, over) = channel::<()>();
        ask(world, &|answer| {
            let pending = pending.clone();
            Box::new(move || (answer(), drop(pending)).0)
        });
        drop(pending);
        let ended = world.wait_for(PATIENCE, |_| over.try_recv() != Err(TryRecvError::Empty));
        assert!(ended.unwrap_or_else(|breach| panic!("{breach}")), "a node never answers");
    }
}

impl Driver for Engine<'_> {
    fn change(&mut self, change: impl FnOnce(&mut Node, Millis) -> Answer) {
        let id = self.1.node;
        self.wait_for(|world, watched| world.change(id, |node, now| watched(change(node, now))));
    }

    fn query(&mut self, query: impl FnOnce(&Node, Millis) -> Answer) {
        let id = self.1.node;
        self.wait_for(|world, watched| world.query(id, |node, now| watched(query(node, now))));
    }
}
