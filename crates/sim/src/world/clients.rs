//! Instruments and planners.

use std::ops::Range;

use corvid_audit::evidence::{Evidence, Hold};
use corvid_core::fleet::WITNESSES;
use corvid_core::ids::{Hash, NodeId, PlanId};
use corvid_core::io::{Command, Refusal, Reply, Sealing};
use corvid_core::ledger::decrees::Seal;
use corvid_core::plan::DEFAULT_PRIORITY;
use corvid_formats::scenario::{Ask, RawItem, Scenario};

use super::{Happening, Setting, World};
use crate::Options;
use crate::agenda::micros;
use crate::bytes::{answer, blob};
use corvid_core::time::{MINUTE, Millis};

/// A planner whose node has not heard of the plan yet tries again after this long.
const RETRY: Millis = MINUTE;

/// A planner's command. It waits until the node is up, and is repeated if a crash swallows it.
#[derive(Clone, Debug)]
pub struct Request {
    pub command: Command,
    /// The plan that it submits or gives an order for, whose id is known only once it is taken.
    pub submission: Option<usize>,
    /// It is a [`Whim`], which is given up on at this time.
    whim_until: Option<Millis>,
}

/// A command that is not the scenario's, and that its node may refuse.
#[derive(Clone, Debug)]
pub struct Whim {
    /// It is given at the start, and again until the end if its node has not heard of its plan.
    pub during: Range<Millis>,
    pub node: NodeId,
    pub command: Command,
    /// The plan whose id goes into the command, by its place in the scenario.
    pub submission: Option<usize>,
}

pub type Answer = Box<dyn FnOnce() + Send>;

/// An answer that a client gets once the step behind it is durable.
pub enum Receipt {
    /// To one of the API's handlers.
    Call(Answer),
    Put {
        name: String,
        hash: Hash,
    },
    /// With what the answer tells the audit.
    Request(Box<Request>, Vec<Evidence>),
}

/// The prefixes and names that it releases.
pub fn released_by(command: &Command) -> Vec<String> {
    match command {
        Command::Release { prefixes, names } => [&prefixes[..], names].concat(),
        _ => Vec::new(),
    }
}

impl Setting {
    pub fn new(scenario: Scenario, options: Options, whims: &[Whim]) -> Self {
        let planned = scenario.requests.iter().flat_map(|it| match &it.ask {
            Ask::Release { prefixes } => prefixes.clone(),
            _ => Vec::new(),
        });
        let all = planned.chain(whims.iter().flat_map(|it| released_by(&it.command)));
        let releases = options.thorough.then(|| all.collect());
        Self { scenario, options, releases }
    }
}

impl Request {
    pub fn new(scenario: &Scenario, node: NodeId, ask: &Ask) -> Self {
        let (command, submission) = match *ask {
            Ask::Submit(place) => {
                (Command::Submit(scenario.submissions[place].plan.def().clone()), Some(place))
            }
            Ask::Pin(ref names) => (Command::Pin { node, names: names.to_vec(), keep: true }, None),
            Ask::Order { submission, ref repeats, ref tasks, ref order } => {
                let (plan, tasks, order) = (PlanId([0; 8]), tasks.clone(), order.clone());
                let command = match repeats.clone() {
                    Some(numbers) => {
                        Command::OrderRepeats { plan, numbers, tasks, orders: vec![order] }
                    }
                    None => Command::Order { plan, tasks, order },
                };
                (command, Some(submission))
            }
            Ask::Throttle { slots, lasting } => {
                (Command::Throttle { node, slots, after: 0, lasting }, None)
            }
            Ask::Release { ref prefixes } => {
                (Command::Release { prefixes: prefixes.clone(), names: Vec::new() }, None)
            }
            Ask::Publish(ref forecast) => (Command::Publish(forecast.clone()), None),
            Ask::Seal { ref prefix } => (
                Command::Seal(Sealing { prefix: prefix.clone(), empty: true, partial: true }),
                None,
            ),
            Ask::Retire(lost) => (Command::RetireDestroyed(lost), None),
        };
        Self { command, submission, whim_until: None }
    }
}

impl World {
    /// Puts the instrument's next item on the agenda.
    pub(super) fn plan_item(&mut self, id: NodeId) {
        if let Some(item) = self.hosts[id].items.next() {
            self.schedule(micros(item.at), Happening::Produce(item));
        }
    }

    /// An item that comes while its node is down, or that the node refuses, never appears.
    pub(super) fn produce(&mut self, item: RawItem) {
        self.plan_item(item.node);
        if self.is_awake(item.node) {
            let _ = self.put(item);
        }
    }

    pub fn command(&mut self, id: NodeId, command: Command) -> Result<Reply, Refusal> {
        assert!(self.is_awake(id), "only a node that is awake takes commands");
        self.trace(id, "<-", &command);
        for hold in self.lifted_by(id, &command) {
            if let Hold::Tasks { submission, tasks } = hold.clone()
                && !matches!(command, Command::BeginOrder { .. })
            {
                let order = self.process(id).node.next_order();
                self.observe(id, Evidence::Cancelling { id: order, submission, tasks });
            }
            self.observe(id, Evidence::Lifting(hold));
        }
        if let Command::Rule { node, ruling } = command {
            self.observe(id, Evidence::Ruled(node, ruling));
        }
        let now = self.now();
        let process = self.process(id);
        let reply = process.node.command(process.clock.read(now), command);
        self.poll_soon(id);
        reply
    }

    pub fn put(&mut self, item: RawItem) -> Result<(), Refusal> {
        let hash = answer(&item.name, []);
        self.put_as(item, hash)
    }

    pub fn put_as(&mut self, item: RawItem, hash: Hash) -> Result<(), Refusal> {
        let RawItem { node: id, name, size, priority, .. } = item;
        // The daemon reads the copy that a put repeats.
        if let Some((_, extent)) = self.process(id).node.locate(&name)
            && self.hosts[id].disk.is_rotten(extent.pack)
            && !self.hosts[id].disk.can_read(&extent, false)
        {
            self.report_rot(id, extent.pack);
        }
        let put = Command::Put {
            name: name.clone(),
            bytes: self.stage(id),
            blob: blob(hash, size),
            priority,
            attributes: Vec::new(),
        };
        match self.command(id, put) {
            Ok(_) => self.process(id).receipts.push(Receipt::Put { name, hash }),
            Err(refusal) => {
                self.observe(id, Evidence::Refused);
                return Err(refusal);
            }
        }
        Ok(())
    }

    pub(super) fn plan_requests(&mut self, scenario: &Scenario, whims: &[Whim]) {
        let mut requests = Vec::new();
        for asked in &scenario.requests {
            requests.push((asked.at, asked.node, Request::new(scenario, asked.node, &asked.ask)));
        }
        for Whim { during, node, command, submission } in whims.iter().cloned() {
            let whim_until = Some(during.end);
            let request = Request { command, submission, whim_until };
            requests.push((during.start, node, request));
        }
        for (at, node, request) in requests {
            self.schedule(micros(at), Happening::Request(node, Box::new(request)));
        }
    }

    fn names_retired_home(&self, command: &Command) -> bool {
        let Command::Submit(def) = command else { return false };
        let mut past = self.setting.scenario.requests.iter().take_while(|it| it.at <= self.now());
        self.setting.options.may_name_retired_homes
            && past.any(|it| matches!(it.ask, Ask::Retire(lost) if def.home() == Some(lost)))
    }

    /// Two of three witnesses refuse new plans until the third's disk is vouched gone. This gives that third.
    fn unvouched_witness(&self, id: NodeId) -> Option<NodeId> {
        let (fleet, ledger) = (&self.setting.scenario.fleet, self.node(id)?.ledger());
        let are_few = fleet.ids().filter(|&it| !fleet.is_relay(it)).count() < WITNESSES;
        let mut retired = ledger.retired().map(|(lost, _)| lost);
        retired.find(|&lost| are_few && !fleet.is_relay(lost) && !ledger.is_destroyed(lost))
    }

    pub(super) fn request(&mut self, id: NodeId, mut request: Request) {
        if !self.is_awake(id) {
            return self.hosts[id].waiting.push(request);
        }
        match &mut request.command {
            Command::Order { plan, .. }
            | Command::BeginOrder { plan, .. }
            | Command::OrderRepeats { plan, .. }
            | Command::TakeOver(plan) => {
                let submissions = &self.setting.scenario.submissions;
                let find = |place: usize| self.node(id)?.find_plan(&submissions[place].plan);
                *plan = request.submission.and_then(find).unwrap_or(*plan);
            }
            Command::Put { name, blob, priority, .. } => {
                let (at, name, priority) = (self.now(), name.clone(), *priority);
                let item = RawItem { at, node: id, name, size: blob.size, priority };
                return drop(self.put_as(item, blob.hash));
            }
            _ => {}
        }
        let mut evidence = self.holds_of(id, &request);
        if let Command::Release { .. } = request.command {
            self.observe(id, Evidence::ReleaseAsked(released_by(&request.command)));
            evidence.push(Evidence::ReleaseAnswered);
        }
        match (self.command(id, request.command.clone()), request.whim_until) {
            (Ok(Reply::Submitted { plan, .. }), _) => {
                let submitted = |submission| Evidence::Submitted { submission, plan };
                evidence.extend(request.submission.map(submitted));
            }
            (Ok(Reply::Sealed(names)), _) => {
                let (Command::Seal(Sealing { prefix, .. }) | Command::SealCounted { prefix, .. }) =
                    &request.command
                else {
                    unreachable!()
                };
                let (name, size) = (Seal::list_name(prefix), Seal::list_text(&names).len() as u64);
                let (at, priority) = (self.now(), DEFAULT_PRIORITY);
                let _ = self.put(RawItem { at, node: id, name, size, priority });
            }
            (Ok(_), _) => {}
            (Err(Refusal::UnknownPlan(_)), until) => {
                // An order that was begun later could miss its end, which waits for no plan.
                let may_wait = !matches!(request.command, Command::BeginOrder { .. });
                if may_wait && until.is_none_or(|until| self.now() + RETRY < until) {
                    let again = self.time + micros(RETRY);
                    self.schedule(again, Happening::Request(id, Box::new(request)));
                }
                return;
            }
            (Err(_), Some(_)) => return,
            (Err(Refusal::Invalid(why)), None)
                if why.starts_with("home:") && self.names_retired_home(&request.command) =>
            {
                return;
            }
            (Err(refusal), None) => {
                if refusal.to_string().contains("first witnesses are retired")
                    && let Some(lost) = self.unvouched_witness(id)
                    && self.command(id, Command::RetireDestroyed(lost)).is_ok()
                {
                    return self.request(id, request);
                }
                return self.breach(id, format!("refused the scenario: {refusal}"));
            }
        }
        self.process(id).receipts.push(Receipt::Request(Box::new(request), evidence));
    }

    pub fn hold_answer(&mut self, id: NodeId, answer: Answer) {
        self.process(id).receipts.push(Receipt::Call(answer));
    }

    pub(super) fn answer(&mut self, id: NodeId, receipt: Receipt) {
        match receipt {
            Receipt::Call(answer) => answer(),
            Receipt::Put { name, hash } => self.observe(id, Evidence::Produced { name, hash }),
            Receipt::Request(_, evidence) => {
                for evidence in evidence {
                    self.observe(id, evidence);
                }
            }
        }
    }
}
