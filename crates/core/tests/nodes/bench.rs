//! Real nodes whose every message, transfer and task waits for the test's word.
//!
//! Datasets are only hashes here. A node has a pack if its disk has the pack's record.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use corvid_core::Node;
use corvid_core::fleet::{Fleet, Kind, NodeSpec, Role};
use corvid_core::ids::{Hash, NodeId, PackId, PlanId, RunId, StartId, TaskId};
use corvid_core::io::{
    Boot, Command, Effect, Event, Job, Notice, Refusal, Reply, SizeLimits, Staged, Write,
};
use corvid_core::pack::Blob;
use corvid_core::plan::PlanDef;
use corvid_core::record::{Record, RecordKey};
use corvid_core::time::{HOUR, MINUTE, Millis};
use corvid_core::wire::Message;

pub const NODES: usize = 6;
pub const KIND: &str = "step";

pub type Disk = BTreeMap<RecordKey, Record>;

pub struct Host {
    pub node: Node,
    pub disk: Disk,
    pub jobs: Vec<Job>,
    pub born: Millis,
}

/// What is on its way in one direction of a link.
#[derive(Default)]
pub struct Lane {
    messages: VecDeque<Vec<u8>>,
    packs: VecDeque<PackId>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Outcome {
    pub hash: Hash,
    pub inputs: Vec<(String, Hash)>,
    pub wrong: bool,
}

pub struct Bench {
    pub fleet: Arc<Fleet>,
    pub now: Millis,
    pub hosts: Vec<Host>,
    pub lanes: BTreeMap<(usize, usize), Lane>,
    pub runs: BTreeMap<(TaskId, RunId), Outcome>,
    pub accepted: BTreeMap<TaskId, Outcome>,
    pub finals: BTreeSet<TaskId>,
    pub delivered: Vec<TaskId>,
    /// How often a node has called any task final.
    pub final_notices: usize,
    /// `drain` leaves jobs running.
    pub slow_jobs: bool,
    /// What every reading of a pack finds. With `None` it never ends.
    pub is_sound: Option<bool>,
    /// The nodes whose runs are unsure.
    pub unsure: BTreeSet<usize>,
    /// For the nodes that start from now on.
    pub limits: SizeLimits,
    starts: u8,
    /// How often each node has checked each task.
    checks: BTreeMap<(usize, TaskId), u32>,
}

fn id(index: usize) -> NodeId {
    NodeId(index as u16)
}

impl Bench {
    pub fn new() -> Self {
        Self::founded_by(NODES)
    }

    /// The other nodes were added to the fleet file later.
    pub fn founded_by(founders: usize) -> Self {
        let spec = |index| NodeSpec {
            name: format!("node-{index}"),
            role: if index < 2 { Role::Lander } else { Role::Rover },
            storage_bytes: 10_000_000_000,
            slots: 2,
            speed: 1.0,
            memory_bytes: None,
            radio_bps: None,
            produces_bytes: 0,
            devices: Vec::new(),
        };
        let fleet = Arc::new(Fleet {
            name: "bench".into(),
            max_drift_ppm: 100,
            silence: 48 * HOUR,
            nodes: (0..NODES).map(spec).collect(),
            founders,
            escrow: Default::default(),
            relays: Default::default(),
            power: Default::default(),
            scrub: 0,
            third_copies: true,
            kinds: [(KIND.into(), Kind::default())].into(),
        });
        let (hosts, lanes, runs, accepted, finals, slow_jobs, unsure) = Default::default();
        let mut bench = Self {
            fleet,
            now: 0,
            hosts,
            lanes,
            runs,
            accepted,
            finals,
            delivered: Vec::new(),
            final_notices: 0,
            is_sound: Some(true),
            slow_jobs,
            unsure,
            limits: SizeLimits::REAL,
            starts: 0,
            checks: BTreeMap::new(),
        };
        bench.hosts = (0..NODES).map(|index| bench.boot(index, Disk::new(), 0)).collect();
        for index in 0..NODES {
            bench.poll(index);
        }
        bench
    }

    /// So large that each node takes only the state that concerns it. The other nodes, of which one
    /// is a lander, are never heard of.
    pub fn in_a_large_fleet() -> Self {
        let mut bench = Self::new();
        let specs = &mut Arc::make_mut(&mut bench.fleet).nodes;
        for k in NODES..130 {
            let like = specs[if k == NODES { 0 } else { 2 }].clone();
            specs.push(NodeSpec { name: format!("node-{k}"), slots: 0, ..like });
        }
        for node in 0..NODES {
            bench.restart(node, Disk::new());
        }
        bench
    }

    fn boot(&mut self, index: usize, disk: Disk, wall: Millis) -> Host {
        Host { node: self.start_at(index, &disk, wall), disk, jobs: Vec::new(), born: self.now }
    }

    /// A node that has not been polled yet, and that the bench does not drive.
    pub fn start(&mut self, index: usize, disk: &Disk) -> Node {
        self.start_at(index, disk, self.now)
    }

    fn start_at(&mut self, index: usize, disk: &Disk, wall: Millis) -> Node {
        self.starts += 1;
        let boot = Boot {
            fleet: self.fleet.clone(),
            forecast: Arc::default(),
            // Multiplying keeps the order of starts from following their age.
            start: StartId { node: id(index), nonce: [self.starts.wrapping_mul(167); 6] },
            wall,
            data_scale: 1,
            vault: Arc::new(corvid_core::vault::NoVault),
            limits: self.limits,
        };
        let policy = corvid_policy::by_name(corvid_policy::DEFAULT).unwrap();
        Node::start(boot, policy, disk.values().cloned().collect())
    }

    pub fn restart(&mut self, index: usize, disk: Disk) {
        self.restart_with_wall(index, disk, self.now);
    }

    pub fn restart_with_wall(&mut self, index: usize, disk: Disk, wall: Millis) {
        for peer in 0..NODES {
            self.cut(index, peer);
        }
        self.hosts[index] = self.boot(index, disk, wall);
        self.poll(index);
    }

    pub fn submit(&mut self, index: usize, plan: &PlanDef) -> PlanId {
        let reply = self.command(index, Command::Submit(plan.clone()));
        let Ok(Reply::Submitted { plan, .. }) = reply else { panic!("{reply:?}") };
        plan
    }

    pub fn put(&mut self, index: usize, name: &str, text: &str) {
        self.try_put(index, name, text).unwrap();
    }

    pub fn try_put(&mut self, index: usize, name: &str, text: &str) -> Result<Reply, Refusal> {
        self.put_sized(index, name, text, 1000)
    }

    pub fn put_sized(
        &mut self,
        index: usize,
        name: &str,
        text: &str,
        size: u64,
    ) -> Result<Reply, Refusal> {
        let blob = Blob { hash: Hash::of(text.as_bytes()), size, tree: false };
        let (name, attributes) = (name.into(), Vec::new());
        let put = Command::Put { name, bytes: Staged(0), blob, priority: 5, attributes };
        self.command(index, put)
    }

    pub fn command(&mut self, index: usize, command: Command) -> Result<Reply, Refusal> {
        let host = &mut self.hosts[index];
        let reply = host.node.command(self.now - host.born, command);
        self.poll(index);
        reply
    }

    pub fn link(&mut self, a: usize, b: usize) {
        if a != b && !self.lanes.contains_key(&(a, b)) {
            self.lanes.extend([((a, b), Lane::default()), ((b, a), Lane::default())]);
            self.handle(a, Event::LinkUp(id(b)));
            self.handle(b, Event::LinkUp(id(a)));
        }
    }

    pub fn link_among(&mut self, nodes: Range<usize>) {
        for a in nodes.clone() {
            for b in nodes.start..a {
                self.link(a, b);
            }
        }
    }

    pub fn link_all(&mut self) {
        self.link_among(0..NODES);
    }

    pub fn cut(&mut self, a: usize, b: usize) {
        if self.lanes.remove(&(a, b)).and(self.lanes.remove(&(b, a))).is_some() {
            self.handle(a, Event::LinkDown(id(b)));
            self.handle(b, Event::LinkDown(id(a)));
        }
    }

    /// Tells whether there was a message to deliver.
    pub fn deliver(&mut self, from: usize, to: usize) -> bool {
        let lane = self.lanes.get_mut(&(from, to));
        let Some(bytes) = lane.and_then(|lane| lane.messages.pop_front()) else { return false };
        self.handle(to, Event::Received(id(from), Message::decode(&bytes).unwrap()));
        true
    }

    /// How many messages and packs are on their way.
    pub fn underway(&self, from: usize, to: usize) -> (usize, usize) {
        let Lane { messages, packs } = &self.lanes[&(from, to)];
        (messages.len(), packs.len())
    }

    pub fn next_length(&self, from: usize, to: usize) -> Option<usize> {
        self.lanes[&(from, to)].messages.front().map(Vec::len)
    }

    /// Links two nodes, and lets them talk but move no pack. Gives the length of each message of the first.
    pub fn messages_of_a_meeting(&mut self, from: usize, to: usize) -> Vec<usize> {
        self.link(from, to);
        let mut lengths = Vec::new();
        loop {
            lengths.extend(self.next_length(from, to));
            if !(self.deliver(from, to) | self.deliver(to, from)) {
                return lengths;
            }
        }
    }

    /// Tells whether there was a transfer to end.
    pub fn transfer(&mut self, from: usize, to: usize) -> bool {
        let lane = self.lanes.get_mut(&(from, to));
        let Some(pack) = lane.and_then(|lane| lane.packs.pop_front()) else { return false };
        let outcome = match self.hosts[from].disk.get(&RecordKey::Pack(pack)) {
            Some(Record::Pack(manifest)) => Event::Fetched(id(from), manifest.clone()),
            _ => Event::FetchFailed(id(from), pack),
        };
        self.handle(to, outcome);
        true
    }

    /// Ends the node's oldest job, if it has one. No two wrong outputs are alike.
    pub fn finish(&mut self, index: usize, wrong: bool) -> bool {
        if self.hosts[index].jobs.is_empty() {
            return false;
        }
        let job = self.hosts[index].jobs.remove(0);
        let inputs: Vec<_> = job.inputs.iter().map(|(n, at)| (n.clone(), at.blob.hash)).collect();
        let recipe = (&job.name, &job.args, &inputs, wrong.then_some(self.runs.len()));
        let hash = Hash::of(&postcard::to_stdvec(&recipe).unwrap());
        let unsure = self.unsure.contains(&index);
        let run = job.run.of_result(unsure);
        let blob = Blob { hash, size: 1000, tree: false };
        let finished = Event::Finished { job: job.id, output: Staged(0), blob, unsure };
        if job.is_check() {
            let checked = self.checks.entry((index, job.task)).or_default();
            *checked += 1;
            assert!(*checked <= 8, "{} is checked again and again", job.name);
            self.handle(index, finished);
            return true;
        }
        let earlier = self.runs.insert((job.task, run), Outcome { hash, inputs, wrong });
        assert!(job.run.attempt < 20, "{} is run again and again", job.name);
        assert_eq!(earlier, None, "two runs of {} share an id", job.name);
        self.handle(index, finished);
        true
    }

    pub fn wait(&mut self, span: Millis) {
        self.now += span;
        for index in 0..NODES {
            self.poll(index);
        }
    }

    /// Lets everything that waits go ahead, until nothing does.
    pub fn drain(&mut self) {
        for _ in 0..10_000 {
            let mut busy = false;
            for (from, to) in self.lanes.keys().copied().collect::<Vec<_>>() {
                busy |= self.deliver(from, to) | self.transfer(from, to);
                busy |= !self.slow_jobs && self.finish(to, false);
            }
            if !busy {
                return;
            }
        }
        panic!("the nodes never come to rest");
    }

    /// Runs without faults for up to two days, and tells whether `done` came to hold.
    pub fn run_until(&mut self, done: impl Fn(&Self) -> bool) -> bool {
        let end = self.now + 48 * HOUR;
        while !done(self) && self.now < end {
            self.wait(5 * MINUTE);
            self.drain();
        }
        done(self)
    }

    pub fn handle(&mut self, index: usize, event: Event) {
        let host = &mut self.hosts[index];
        host.node.handle(self.now - host.born, event);
        self.poll(index);
    }

    fn poll(&mut self, index: usize) {
        let host = &mut self.hosts[index];
        let step = host.node.poll(self.now - host.born);
        for write in step.writes {
            match write {
                Write::Put(record) => _ = host.disk.insert(record.key(), record),
                Write::Delete(key) => _ = host.disk.remove(&key),
                _ => {}
            }
        }
        let is_reading = step.effects.iter().any(|it| matches!(it, Effect::Check(_)));
        for effect in step.effects {
            match effect {
                Effect::Send(to, message) => {
                    if let Some(lane) = self.lanes.get_mut(&(index, to.index())) {
                        lane.messages.push_back(message.encode());
                    }
                }
                Effect::Fetch(from, manifest, _) => {
                    if let Some(lane) = self.lanes.get_mut(&(from.index(), index)) {
                        lane.packs.push_back(manifest.id);
                    }
                }
                Effect::Run(job) => self.hosts[index].jobs.push(job),
                Effect::Notice(notice) => self.check(notice),
                // A job that is told to stop may finish first, and here it always does.
                _ => {}
            }
        }
        if let Some(is_sound) = self.is_sound.filter(|_| is_reading) {
            self.handle(index, Event::Checked { is_sound });
        }
    }

    fn check(&mut self, notice: Notice) {
        match notice {
            Notice::Accepted { plan, tasks, run } => {
                for task in tasks.map(|index| TaskId { plan, index }) {
                    let outcome = &self.runs[&(task, run)];
                    let first = self.accepted.entry(task).or_insert_with(|| outcome.clone());
                    assert_eq!(first, outcome, "{task:?} has two accepted results");
                }
            }
            Notice::Delivered { task, .. } => self.delivered.push(task),
            Notice::Final { task, hash } => {
                let accepted = self.accepted.get(&task).map(|outcome| outcome.hash);
                assert_eq!(accepted, Some(hash), "{task:?} is called final, but is not accepted");
                self.finals.insert(task);
                self.final_notices += 1;
            }
            _ => {}
        }
    }
}
