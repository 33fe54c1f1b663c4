//! Commands that planners give on a whim, besides those of the scenario.
//!
//! They aim at a few names and tasks, so that they cross each other, and a node may refuse any.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use corvid_core::fleet::Forecast;
use corvid_core::ids::{NodeId, PlanId};
use corvid_core::io::{Command, Order, Sealing, Staged};
use corvid_core::ledger::decrees::FileKind;
use corvid_core::ledger::trust::Ruling;
use corvid_core::pack::Blob;
use corvid_core::plan::DEFAULT_PRIORITY;
use corvid_core::time::{HOUR, MINUTE, Millis, SECOND};
use corvid_formats::Scenario;
use corvid_formats::scenario::{FaultKind, RawItem};

use super::case::{Dice, Twists};
use super::pool;
use super::verbs::Verb;
use crate::Whim;
use crate::bytes::{answer, blob};

/// The node that takes the command puts in the plan's id.
const ANY_PLAN: PlanId = PlanId([0; 8]);
/// So many names, and so many runs of tasks, are added to the targets in each storm.
const TARGETS_A_STORM: usize = 2;

/// Draws the whims of each storm. All fall within it, but for those of a purge.
/// Each storm comes with the node that stays cut off for a while after it, if there is one.
pub fn draw(
    dice: &mut Dice,
    scenario: &Scenario,
    storms: &[(Range<Millis>, Option<NodeId>)],
    twists: Twists,
) -> Vec<Whim> {
    let share = dice.pick(&[0.3, 0.6, 0.9]);
    let is_drawn = |&verb: &Verb| match verb {
        Verb::SealCounted => twists.counted_seals,
        Verb::Rule => twists.bad_nodes && dice.chance(share),
        _ => dice.chance(share),
    };
    let mut verbs = Vec::from_iter(Verb::ALL.iter().copied().filter(is_drawn));
    // Only these can lose data, and only where several of them meet.
    if dice.chance(0.4) {
        verbs.extend([Verb::Release, Verb::Release, Verb::Pin, Verb::Pin]);
    }
    if dice.chance(0.4) || twists.purges {
        verbs.extend([Verb::Put, Verb::Put, Verb::Put, Verb::Submit]);
    }
    let mut planners = Planners {
        dice,
        scenario,
        raw: scenario.fleet.ids().flat_map(|node| scenario.production.items(node)).collect(),
        names: Vec::new(),
        tasks: Vec::new(),
        storm: 0..0,
        whims: Vec::new(),
    };
    for (number, (storm, exile)) in storms.iter().enumerate().filter(|_| !verbs.is_empty()) {
        planners.storm = storm.clone();
        planners.add_targets();
        for _ in 0..planners.dice.pick(&[5, 15, 40]) {
            let verb = planners.dice.pick(&verbs);
            planners.add(verb);
        }
        if twists.purges {
            planners.purge(number + 1 == storms.len(), *exile);
        }
    }
    planners.whims
}

/// The node that takes it stages the bytes.
pub fn put(name: String, blob: Blob, priority: u8) -> Command {
    Command::Put { name, bytes: Staged(0), blob, priority, attributes: Vec::new() }
}

struct Planners<'a> {
    dice: &'a mut Dice,
    scenario: &'a Scenario,
    raw: Vec<RawItem>,
    /// The names that whims aim at, besides those of the [`pool`].
    names: Vec<String>,
    /// The same for tasks, each with its submission.
    tasks: Vec<(usize, Range<u32>)>,
    storm: Range<Millis>,
    whims: Vec<Whim>,
}

impl Planners<'_> {
    /// Picks tasks, and names that they make or read.
    fn add_targets(&mut self) {
        let plans = self.submissions(false);
        for _ in 0..TARGETS_A_STORM {
            let place = self.dice.pick(&plans);
            let plan = &self.scenario.submissions[place].plan;
            let block = &plan.blocks()[self.dice.index(plan.blocks().len())].tasks;
            let first = block.start + self.dice.index(block.len()) as u32;
            let tasks = if self.dice.chance(0.5) { block.clone() } else { first..first + 1 };
            self.tasks.push((place, tasks));
            self.names.push(plan.name(first));
            self.names.extend(plan.inputs(first).into_iter().take(1));
        }
        let made = Vec::from_iter(self.raw.iter().filter(|item| item.at < self.storm.end));
        self.names.push(self.dice.pick(&made).name.clone());
    }

    /// Those up to the end of this storm: the first repeats of standing plans, or else the others.
    fn submissions(&self, standing: bool) -> Vec<usize> {
        let mut places = Vec::new();
        for (place, submission) in self.scenario.submissions.iter().enumerate() {
            let is_first = submission.plan.def().repeat().map(|it| it.number == it.first);
            if submission.handed_in < self.storm.end && is_first == standing.then_some(true) {
                places.push(place);
            }
        }
        places
    }

    fn add(&mut self, verb: Verb) {
        let (mut at, mut node) = (self.dice.moment(&self.storm), self.node());
        let (place, tasks) = self.tasks[self.dice.index(self.tasks.len())].clone();
        let (plan, tasks, mut submission) = (ANY_PLAN, vec![tasks], Some(place));
        let command = match verb {
            Verb::Put => {
                let item = self.raw_target().filter(|_| self.dice.chance(0.4));
                let (name, blob) = match item {
                    Some(RawItem { at: first, node: maker, name, size, .. }) => {
                        // A seal speaks only for what its own node has had.
                        if !name.starts_with("map/") || self.dice.chance(0.5) {
                            node = maker;
                        }
                        let soon = first + self.dice.span(SECOND, 10 * MINUTE);
                        if self.storm.contains(&soon) && self.dice.chance(0.5) {
                            at = soon;
                        }
                        (name.clone(), blob(answer(&name, []), size))
                    }
                    None => {
                        let name = pool::name(self.dice);
                        (name.clone(), pool::content(&name, self.dice.chance(0.5)))
                    }
                };
                put(name, blob, self.dice.pick(&[0, 5, 5, 9]))
            }
            Verb::ExpectPuts => Command::ExpectPuts(self.dice.pick(&[1_000, 40_000_000])),
            Verb::Flush => Command::Flush,
            Verb::Submit => {
                submission = None;
                Command::Submit(pool::plan(self.dice, &self.scenario.fleet))
            }
            Verb::Pin | Verb::Unpin => {
                let (on, names) = self.pins(node);
                Command::Pin { node: on, names, keep: verb == Verb::Pin }
            }
            Verb::Fetch => match self.name() {
                name if name.len() % 2 == 0 => Command::Fetch(vec![name]),
                name => Command::FetchAt((name.len() % 10) as u8, vec![name]),
            },
            Verb::Cancel | Verb::Retry | Verb::Priority | Verb::Deadline | Verb::Withdraw => {
                Command::Order { plan, tasks, order: self.order(verb) }
            }
            Verb::OrderInParts => {
                let order = self.any_order();
                let end = self.dice.moment(&(at..self.storm.end.min(at + 5 * MINUTE)));
                let begin =
                    Command::BeginOrder { plan, tasks: tasks.clone(), order: order.clone() };
                self.push(at, node, begin, submission);
                self.push(end, node, Command::Order { plan, tasks, order }, submission);
                return self.push(end, node, Command::EndOrder, None);
            }
            Verb::OrderRepeats => {
                let standing = self.submissions(true);
                if standing.is_empty() {
                    return;
                }
                let place = self.dice.pick(&standing);
                let first = self.dice.between(1, 4) as u32;
                let numbers = first..=self.dice.pick(&[first, first + 1, u32::MAX]);
                let all = 0..self.scenario.submissions[place].plan.task_count();
                let tasks = if self.dice.chance(0.5) { all } else { 0..1 };
                submission = Some(place);
                let orders = vec![self.any_order()];
                Command::OrderRepeats { plan, numbers, tasks: vec![tasks], orders }
            }
            Verb::Throttle => Command::Throttle {
                node: self.node(),
                slots: self.dice.between(0, 1) as u32,
                after: self.dice.pick(&[0, 10 * MINUTE]),
                lasting: self.dice.span(MINUTE, 3 * HOUR),
            },
            Verb::Release => self.release(),
            Verb::Seal => {
                let (empty, partial) = (self.dice.chance(0.5), self.dice.chance(0.5));
                Command::Seal(Sealing { prefix: pool::SEALED.into(), empty, partial })
            }
            Verb::SealCounted => {
                let prefix = format!("{}counted/{}/", pool::FOLDER, self.whims.len());
                let puts = self.dice.between(1, 3) as u32;
                for name in (0..puts).map(|it| format!("{prefix}{it}")) {
                    let (at, blob) = (self.storm.start..at + SECOND, pool::content(&name, false));
                    let at = self.dice.moment(&at);
                    self.push(at, node, put(name, blob, DEFAULT_PRIORITY), None);
                }
                submission = None;
                let count = self.dice.pick(&[puts - 1, puts, puts, puts, puts + 1]);
                Command::SealCounted { prefix, count }
            }
            Verb::Publish => {
                let all = self.scenario.contacts.iter().copied();
                let contacts = all.filter(|_| self.dice.chance(0.5)).collect();
                Command::Publish(Arc::new(Forecast { contacts }))
            }
            Verb::Spread => {
                let length = self.dice.pick(&[1, 100_000]);
                let bytes = (0..length).map(|_| self.dice.between(0, 255) as u8).collect();
                Command::Spread(self.dice.pick(&[FileKind::Charter, FileKind::Program]), bytes)
            }
            Verb::Retire => {
                // The promises cover no living node that is retired.
                let mut faults = self.scenario.faults.iter();
                let Some(fault) = faults.rfind(|it| it.kind == FaultKind::Destroy && it.at < at)
                else {
                    return;
                };
                match self.dice.pick(&[false, true]) {
                    true => Command::RetireDestroyed(fault.node),
                    false => Command::Retire(fault.node),
                }
            }
            Verb::TakeOver => Command::TakeOver(plan),
            Verb::Rule => Command::Rule {
                node: self.node(),
                ruling: self.dice.pick(&[Ruling::Judged, Ruling::Trusted, Ruling::Distrusted]),
            },
        };
        assert_eq!(Verb::of(&command), verb);
        self.push(at, node, command, submission);
    }

    /// Once the fleet is linked after the storm, retires what was destroyed, and may release all.
    /// The `exile` meanwhile asks for data that the others think nobody needs.
    fn purge(&mut self, is_last: bool, exile: Option<NodeId>) {
        let at = self.storm.end + 20 * MINUTE;
        let faults = self.scenario.faults.iter();
        let lost = faults.filter(|it| it.kind == FaultKind::Destroy && it.at < at);
        let lost = Vec::from_iter(lost.map(|fault| fault.node));
        let alive = Vec::from_iter(self.scenario.fleet.ids().filter(|it| !lost.contains(it)));
        let node = self.dice.pick(&alive);
        if let Some(exile) = exile {
            // Most targets are inputs, which the others keep anyway.
            let mut names = vec![self.name()];
            let raw = self.raw.iter().filter(|item| item.at < at && self.dice.chance(0.1));
            names.extend(raw.map(|item| item.name.clone()));
            self.push(at, exile, Command::Pin { node: exile, names, keep: true }, None);
            let (place, tasks) = self.tasks[self.dice.index(self.tasks.len())].clone();
            let order =
                |order| Command::Order { plan: ANY_PLAN, tasks: vec![tasks.clone()], order };
            self.push(at, node, order(Order::Cancel), Some(place));
            self.push(at + MINUTE, exile, order(Order::Retry), Some(place));
        }
        for lost in lost {
            self.push(at, node, Command::RetireDestroyed(lost), None);
        }
        // One name is put before the release, and again once that may have been deleted.
        let name = format!("{}again/{at}", pool::FOLDER);
        for (at, is_other) in [(at - 10 * MINUTE, false), (at + 30 * MINUTE, true)] {
            let (node, blob) = (self.dice.pick(&alive), pool::content(&name, is_other));
            self.push(at, node, put(name.clone(), blob, DEFAULT_PRIORITY), None);
        }
        if is_last || self.dice.chance(0.5) {
            let mut prefixes = BTreeSet::from(["raw/", "map/", pool::FOLDER].map(str::to_owned));
            for plan in self.scenario.submissions.iter().map(|submission| &submission.plan) {
                for name in plan.blocks().iter().map(|block| plan.name(block.tasks.start)) {
                    prefixes.extend(name.split_inclusive('/').next().map(str::to_owned));
                }
            }
            let prefixes = prefixes.into_iter().collect();
            self.push(at, node, Command::Release { prefixes, names: Vec::new() }, None);
        }
    }

    fn push(&mut self, at: Millis, node: NodeId, command: Command, submission: Option<usize>) {
        self.whims.push(Whim { during: at..self.storm.end, node, command, submission });
    }

    fn node(&mut self) -> NodeId {
        NodeId(self.dice.index(self.scenario.fleet.nodes.len()) as u16)
    }

    fn name(&mut self) -> String {
        if self.dice.chance(0.15) {
            return pool::name(self.dice);
        }
        self.names[self.dice.index(self.names.len())].clone()
    }

    fn raw_target(&mut self) -> Option<RawItem> {
        let name = self.name();
        self.raw.iter().find(|item| item.name == name).cloned()
    }

    /// Often those of an earlier pin or unpin, so that the two cross.
    fn pins(&mut self, node: NodeId) -> (NodeId, Vec<String>) {
        let mut earlier = Vec::new();
        for whim in &self.whims {
            if let Command::Pin { node, names, .. } = &whim.command {
                earlier.push((*node, names));
            }
        }
        if !earlier.is_empty() && self.dice.chance(0.5) {
            let (node, names) = self.dice.pick(&earlier);
            return (node, names.clone());
        }
        let on = if self.dice.chance(0.6) { node } else { self.node() };
        (on, vec![self.name()])
    }

    fn any_order(&mut self) -> Order {
        let verb = self.dice.pick(&[Verb::Cancel, Verb::Retry, Verb::Priority, Verb::Deadline]);
        self.order(verb)
    }

    fn order(&mut self, verb: Verb) -> Order {
        match verb {
            Verb::Cancel => Order::Cancel,
            Verb::Retry => Order::Retry,
            Verb::Priority => Order::Priority(self.dice.between(0, 9) as u8),
            Verb::Deadline => Order::Deadline(self.dice.span(SECOND, 24 * HOUR)),
            _ => Order::Withdraw { reason: "a whim".into(), successor: None },
        }
    }

    /// A pack goes only once all of it is released, so most releases are wide.
    fn release(&mut self) -> Command {
        let name = if self.dice.chance(0.2) { pool::name(self.dice) } else { self.name() };
        let folders = Vec::from_iter(name.match_indices('/').map(|(at, _)| &name[..=at]));
        let (prefixes, names) = match self.dice.between(0, 5) {
            0 => (Vec::new(), vec![name.clone()]),
            1 => (vec![self.dice.pick(&folders).to_owned()], Vec::new()),
            2 | 3 => (vec![folders[0].to_owned()], Vec::new()),
            _ => ([folders[0], "raw/", "map/", pool::FOLDER].map(str::to_owned).into(), Vec::new()),
        };
        Command::Release { prefixes, names }
    }
}
