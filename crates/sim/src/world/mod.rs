//! Some hosts with all the links between them, and the loop that moves them on.

mod clients;
mod deltas;
mod deriving;
mod faults;
mod findings;
mod holds;
mod host;
mod jobs;
mod links;
mod mail;
mod minute;
mod outlooks;
mod process;
mod sessions;
mod squeezing;
mod transfers;
mod watch;

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::sync::Arc;

use corvid_audit::evidence::Evidence;
use corvid_core::Node;
use corvid_core::fleet::Contact;
use corvid_core::ids::{NodeId, StartId};
use corvid_core::io::Notice;
use corvid_core::record::Record;
use corvid_core::time::Millis;
use corvid_core::wire::Message;
use corvid_formats::scenario::{Fault, FaultKind, RawItem, Scenario};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use self::clients::Request;
pub use self::clients::{Answer, Whim, released_by};
pub use self::host::Host;
use self::host::Hosts;
use self::mail::{Pass, Posted};
use self::process::Stimulus;
use self::sessions::Session;
use self::transfers::Slice;
use crate::agenda::{Due, Micros, Turn, micros, millis};
use crate::network::{Direction, LinkId};
use crate::options::Options;

/// A traced line is cut after this many characters.
const TRACE_WIDTH: usize = 600;

const POLLS_A_RECOUNT: u64 = 32;

/// What never changes.
pub struct Setting {
    pub scenario: Scenario,
    pub options: Options,
    /// Every prefix and name that is ever released. A large scenario has too many to ask a node about each.
    pub releases: Option<Vec<String>>,
}

/// The whole fleet, or a part that is out of touch with the rest for as long as it is played.
pub struct World {
    pub setting: Arc<Setting>,
    pub time: Micros,
    pub hosts: Hosts,
    /// The head of each host's agenda.
    heads: BTreeSet<(Due, NodeId)>,
    pub log: Log,
}

/// What has come out of a world.
#[derive(Default)]
pub struct Log {
    pub evidence: Vec<(Micros, NodeId, Evidence)>,
    /// The first thing that a node asked of its driver against their contract.
    pub breach: Option<(Micros, NodeId, String)>,
}

#[derive(Debug)]
enum Happening {
    /// It lapses if that start has ended.
    Stimulus(StartId, Stimulus),
    Produce(RawItem),
    Request(NodeId, Box<Request>),
    ContactBegins(Contact),
    ContactEnds(LinkId),
    Connected(Session),
    Arrives {
        session: Session,
        direction: Direction,
        message: Message,
        bytes: u64,
    },
    Slice(Slice),
    LetterWanted(Direction, Pass),
    LetterLeft(Direction, Pass, Arc<Posted>),
    LetterArrives(NodeId, Arc<Posted>),
    Look(LinkId, u64),
    Fault(Fault),
    /// About the scenario's submission with this index.
    AskOutlook(NodeId, usize),
    KeepDisk(NodeId),
    AimEnds(NodeId),
    PeersGiveUp(NodeId),
    Returns(NodeId),
}

impl Happening {
    /// Whose agenda it is on. It may touch that host, and those that it is in contact with.
    fn owner(&self) -> NodeId {
        match self {
            Self::Stimulus(start, _) => start.node,
            Self::Produce(item) => item.node,
            Self::Fault(fault) => fault.node,
            Self::ContactBegins(contact) => LinkId::between(contact.a, contact.b).owner(),
            Self::ContactEnds(link) | Self::Look(link, _) => link.owner(),
            Self::Connected(session) | Self::Arrives { session, .. } => session.link.owner(),
            Self::Slice(slice) => slice.direction.link.owner(),
            Self::LetterWanted(way, _) | Self::LetterLeft(way, ..) => way.link.owner(),
            Self::Request(id, _)
            | Self::LetterArrives(id, _)
            | Self::AskOutlook(id, _)
            | Self::KeepDisk(id)
            | Self::AimEnds(id)
            | Self::PeersGiveUp(id)
            | Self::Returns(id) => *id,
        }
    }

    fn turn(&self) -> Turn {
        match self {
            Self::ContactBegins(_) => Turn::Contact,
            Self::Fault(_) | Self::KeepDisk(_) | Self::Returns(_) => Turn::Fault,
            _ => Turn::Other,
        }
    }
}

impl World {
    /// The whole fleet, with every node started at time 0.
    pub fn start(setting: Arc<Setting>, whims: &[Whim]) -> Self {
        let Scenario { fleet, seed, .. } = &setting.scenario;
        let mut seeds = SmallRng::seed_from_u64(*seed);
        let host = |id| Box::new(Host::new(id, &setting, SmallRng::seed_from_u64(seeds.random())));
        let mut world = Self::of(setting.clone(), 0, fleet.ids().map(host));
        for id in fleet.ids() {
            let ppm = world.hosts[id].rng.random_range(-1.0..=1.0) * f64::from(fleet.max_drift_ppm);
            world.drift(id, ppm);
            world.boot(id);
        }
        world.plan(&setting.scenario, whims);
        world
    }

    /// Brings together hosts that have been played up to `time`.
    pub fn of(setting: Arc<Setting>, time: Micros, hosts: impl Iterator<Item = Box<Host>>) -> Self {
        let mut world =
            Self { setting, time, hosts: Hosts::default(), heads: [].into(), log: Log::default() };
        for host in hosts {
            world.heads.extend(host.agenda.next_due().map(|due| (due, host.id)));
            world.hosts.add(host);
        }
        world
    }

    fn plan(&mut self, scenario: &Scenario, whims: &[Whim]) {
        for &fault in &scenario.faults {
            if let FaultKind::Rollback { age, .. } = fault.kind
                && let Some(then) = fault.at.checked_sub(age)
            {
                self.schedule(micros(then), Happening::KeepDisk(fault.node));
            }
            self.schedule(micros(fault.at), Happening::Fault(fault));
            if let Some(outage) = fault.outage() {
                self.schedule(micros(outage.end), Happening::Returns(fault.node));
            }
        }
        self.plan_requests(scenario, whims);
        self.plan_outlooks(scenario);
        for &contact in &scenario.contacts {
            let owner = LinkId::between(contact.a, contact.b).owner();
            self.hosts[owner].future_contacts.push_back(contact);
        }
        for id in scenario.fleet.ids() {
            self.plan_contact(id);
            self.plan_item(id);
        }
    }

    fn schedule(&mut self, at: Micros, happening: Happening) {
        let (id, due) = (happening.owner(), (at.max(self.time), happening.turn()));
        let agenda = &mut self.hosts[id].agenda;
        let head = agenda.next_due();
        agenda.add(due, happening);
        if head.is_none_or(|head| due < head) {
            if let Some(head) = head {
                self.heads.remove(&(head, id));
            }
            self.heads.insert((due, id));
        }
    }

    /// Does the next thing that happens before `end`, and tells whether there was one.
    pub fn step(&mut self, end: Micros) -> bool {
        let Some(&((at, _), id)) = self.heads.first().filter(|((at, _), _)| *at < end) else {
            return false;
        };
        self.heads.pop_first();
        let agenda = &mut self.hosts[id].agenda;
        let happening = agenda.pop().expect("an agenda with a head is not empty");
        self.heads.extend(agenda.next_due().map(|due| (due, id)));
        self.time = at;
        self.happen(happening);
        true
    }

    /// Does all that happens before `end`, unless a breach comes first.
    pub fn play(&mut self, end: Micros) {
        let was_halted = self.hosts.iter().any(|host| host.is_halted);
        while !was_halted && self.log.breach.is_none() && self.step(end) {}
        if was_halted || self.log.breach.is_some() {
            let ids: Vec<_> = self.hosts.iter().map(|host| host.id).collect();
            for id in ids {
                self.hosts[id].is_halted = true;
            }
        }
    }

    fn happen(&mut self, happening: Happening) {
        let owner = happening.owner();
        match happening {
            Happening::Stimulus(start, stimulus) => {
                if self.hosts[owner].process.as_ref().is_some_and(|p| p.start == start) {
                    let polls = matches!(stimulus, Stimulus::Poll);
                    self.stimulate(owner, stimulus);
                    if polls && self.setting.options.thorough {
                        self.check_invariants(owner);
                    }
                }
            }
            Happening::Produce(item) => self.produce(item),
            Happening::Request(id, request) => self.request(id, *request),
            Happening::ContactBegins(contact) => {
                self.plan_contact(owner);
                self.begin_contact(contact);
            }
            Happening::ContactEnds(link) => self.end_contact(link, self.time),
            Happening::Connected(session) => self.connected(session),
            Happening::Arrives { session, direction, message, bytes } => {
                self.arrive(session, direction, message, bytes);
            }
            Happening::Slice(slice) => self.deliver_slice(slice),
            Happening::LetterWanted(direction, pass) => self.ask_for_letter(direction, pass),
            Happening::LetterLeft(direction, pass, posted) => {
                self.letter_left(direction, pass, &posted)
            }
            Happening::LetterArrives(id, posted) => self.stimulate(id, Stimulus::Letter(posted)),
            Happening::Look(link, number) => self.look(link, number),
            Happening::Fault(fault) => self.inject(fault.node, fault.kind),
            Happening::AskOutlook(id, submission) => self.ask_outlook(id, submission),
            Happening::KeepDisk(id) => self.keep_disk(id),
            Happening::AimEnds(id) => self.end_aim(id),
            Happening::PeersGiveUp(id) => self.give_up_on(id),
            Happening::Returns(id) => self.bring_back(id),
        }
    }

    /// A counter that has slipped stays wrong, so a look after every few steps finds it.
    fn check_invariants(&mut self, id: NodeId) {
        self.hosts[id].polls += 1;
        let is_due = self.hosts[id].polls.is_multiple_of(POLLS_A_RECOUNT) && self.is_awake(id);
        if let Some(Err(cause)) = self.node(id).filter(|_| is_due).map(Node::check_invariants) {
            self.breach(id, cause);
        }
    }

    /// Ends every session and job, so that they are counted.
    pub fn stop(&mut self) {
        for (link, _) in self.contacts() {
            self.disconnect(link, 0);
        }
        for id in self.setting.clone().scenario.fleet.ids() {
            if self.node(id).is_some() {
                self.kill_jobs(id);
            }
        }
        self.show_open_items();
    }

    pub fn show_open_items(&mut self) {
        for id in self.setting.clone().scenario.fleet.ids() {
            let open = self.hosts[id].disk.records().filter_map(|record| match record {
                Record::OpenItem { item, .. } => Some(item.blob.hash),
                _ => None,
            });
            for hash in Vec::from_iter(open) {
                self.observe(id, Evidence::HoldsOpen(hash));
            }
        }
    }

    pub fn now(&self) -> Millis {
        millis(self.time)
    }

    pub fn node(&self, id: NodeId) -> Option<&Node> {
        self.hosts[id].process.as_ref().map(|process| &process.node)
    }

    pub fn is_awake(&self, id: NodeId) -> bool {
        self.hosts[id].process.as_ref().is_some_and(|process| process.backlog.is_none())
    }

    pub fn observe(&mut self, id: NodeId, evidence: Evidence) {
        if let Evidence::Told(Notice::Leased { plan, ref tasks, epoch: 0, .. }) = evidence
            && tasks.start == 0
        {
            self.reveal_derived(id, plan);
        } else if let Evidence::Started(start) = evidence {
            self.note_begun_cancel(start);
        }
        self.log.evidence.push((self.time, id, evidence));
    }

    fn breach(&mut self, id: NodeId, cause: String) {
        self.log.breach.get_or_insert((self.time, id, cause));
    }

    fn trace(&self, id: NodeId, verb: &str, what: &impl Debug) {
        if self.hosts[id].is_traced {
            let (at_s, name) = (self.time as f64 / 1e6, &self.setting.scenario.fleet.node(id).name);
            eprintln!("{at_s:.3} {name} {verb} {:.TRACE_WIDTH$}", format!("{what:?}"));
        }
    }
}
