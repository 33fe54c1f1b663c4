//! A scenario reduced to what a bound with capacities needs. tools/roofline.py and
//! tools/flow_bound.py read it as JSON.
//!
//! Sizes are in bytes, and times in seconds from the start of the run.

use std::collections::BTreeMap;

use corvid_core::fleet::{Contact, Role};
use corvid_core::ids::{NameKey, NodeId};
use corvid_core::time::{Millis, SECOND};
use corvid_formats::Scenario;
use rustc_hash::FxHashMap;
use serde::Serialize;

use super::Ceiling;
use super::capacity::{homeward_bytes, slot_time};
use crate::chronicle::usable_contacts;

/// Inputs that appear within this time of each other are taken to appear at its start.
const GRAIN: Millis = 60 * SECOND;

#[derive(Debug, Serialize)]
pub struct Workload {
    end_s: f64,
    nodes: Vec<Machine>,
    /// Start, end, the two nodes, and bytes a second each way, while both nodes are up.
    contacts: Vec<(f64, f64, NodeId, NodeId, f64, f64)>,
    /// The one-way delays of the far contacts, by their positions.
    delays_s: BTreeMap<usize, f64>,
    classes: Vec<Class>,
    /// In the order of `nodes`.
    disks: Vec<Disk>,
}

#[derive(Debug, Serialize)]
struct Disk {
    is_rover: bool,
    storage_bytes: u64,
    /// When so many bytes of raw data appear on it.
    arrivals: Vec<(f64, u64)>,
}

#[derive(Debug, Serialize)]
struct Machine {
    /// Slots times speed.
    power: f64,
    radio_bytes_s: Option<f64>,
    down: Vec<[f64; 2]>,
    /// It cannot make sure runs.
    unsure: bool,
}

/// Tasks that the bound does not tell apart.
#[derive(Debug, Serialize)]
struct Class {
    home: NodeId,
    /// Where and when the plan is submitted, if not at its home as it begins.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    told: Vec<(NodeId, f64)>,
    submitted_s: f64,
    due_s: f64,
    runtime_s: f64,
    second_run: SecondRun,
    output_bytes: u64,
    /// How many of them the ceiling allows to be on time.
    possible: u32,
    /// The least that one of them must fetch: its part of a raw lead input that others may read too.
    input_bytes: f64,
    /// Where and when the raw lead inputs of so many tasks appear.
    arrivals: Vec<(NodeId, f64, u32)>,
    /// Those that have no such input, and are taken to be ready everywhere.
    unbound: u32,
    /// Shared by the classes that are alike in what a run costs and gives. A reader may take the runs of any.
    family: usize,
    /// By family, the fewest of its runs that each of these tasks takes.
    needs: BTreeMap<usize, f64>,
}

/// When a task's first run must be followed by another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum SecondRun {
    Never,
    IfUnsure,
    Always,
}

fn seconds(at: Millis) -> f64 {
    at as f64 / SECOND as f64
}

impl Workload {
    pub fn of(scenario: &Scenario, ceiling: &Ceiling) -> Self {
        let machine = |node| {
            let spec = scenario.fleet.node(node);
            Machine {
                power: f64::from(spec.slots) * spec.speed,
                radio_bytes_s: spec.radio_bps.map(|bps| bps as f64 / 8.0),
                down: scenario.outages(node).map(|it| [it.start, it.end].map(seconds)).collect(),
                unsure: scenario.unsure.contains(node),
            }
        };
        let usable = usable_contacts(scenario, scenario.duration);
        let far = usable.iter().enumerate().filter(|(_, it)| it.delay > Contact::NEAR);
        let contacts = usable.iter().map(|it| {
            let [out, back] = [it.a_to_b_bps, it.b_to_a_bps].map(|bps| bps as f64 / 8.0);
            (seconds(it.start), seconds(it.end), it.a, it.b, out, back)
        });
        Self {
            end_s: seconds(scenario.duration),
            nodes: scenario.fleet.ids().map(machine).collect(),
            contacts: contacts.collect(),
            delays_s: far.map(|(position, it)| (position, seconds(it.delay))).collect(),
            classes: classes(scenario, ceiling),
            disks: scenario.fleet.ids().map(|node| disk(scenario, node)).collect(),
        }
    }
}

fn disk(scenario: &Scenario, node: NodeId) -> Disk {
    let outages: Vec<_> = scenario.outages(node).collect();
    let mut arrivals = BTreeMap::<_, u64>::new();
    for item in scenario.production.items(node) {
        if item.at < scenario.duration && !outages.iter().any(|it| it.contains(&item.at)) {
            *arrivals.entry(item.at / GRAIN * GRAIN).or_default() += item.size;
        }
    }
    Disk {
        is_rover: scenario.fleet.role(node) == Role::Rover,
        storage_bytes: scenario.fleet.node(node).storage_bytes,
        arrivals: arrivals.into_iter().map(|(at, bytes)| (seconds(at), bytes)).collect(),
    }
}

/// Every task that leaves out what a seal rules out, or has several copies of its lead input to
/// choose from, is relaxed to need nothing.
fn classes(scenario: &Scenario, ceiling: &Ceiling) -> Vec<Class> {
    let (all, raw) = (scenario.all_tasks(), super::raw_items(scenario));
    let items = scenario.fleet.ids().flat_map(|node| scenario.production.items(node));
    let sizes: FxHashMap<_, _> = items.map(|item| (NameKey::of(&item.name), item.size)).collect();
    let readers = |name: &str| {
        let mut count = 0;
        all.consumers(name, |tasks, _| count += tasks.len());
        count as f64
    };
    let tellings = super::tellings(scenario);
    let (mut classes, mut positions) = (Vec::<Class>::new(), BTreeMap::new());
    let mut families = BTreeMap::new();
    let (mut class_of, mut arrivals) = (Vec::new(), BTreeMap::<_, u32>::new());
    for (k, submission) in scenario.submissions.iter().enumerate() {
        let home = ceiling.submissions[k].home;
        let is_plain = tellings[k] == [(home, submission.at)];
        let told = tellings[k].iter().filter(|_| !is_plain);
        let told = Vec::from_iter(told.map(|&(node, at)| (node, seconds(at))));
        for task in 0..submission.plan.task_count() {
            let block = submission.plan.block(task);
            let lead = (block.input_count > 0 && !block.gather)
                .then(|| submission.plan.input(task, block.lead));
            let origin = lead.as_ref().and_then(|lead| match raw.get(&NameKey::of(lead))?[..] {
                [only] => Some((only, *sizes.get(&NameKey::of(lead))? as f64 / readers(lead))),
                _ => None,
            });
            let (due, bytes) = (submission.at + block.deadline, origin.map_or(0.0, |it| it.1));
            let (runtime, output_bytes) = (slot_time(block), homeward_bytes(block));
            let second_run = match block.repeats_if_unsure(&scenario.fleet) {
                _ if block.verify => SecondRun::Always,
                true => SecondRun::IfUnsure,
                false => SecondRun::Never,
            };
            let counts = !ceiling.only_delivered || submission.plan.deliver(task).contains(&home);
            let key = (k, due, runtime, second_run, output_bytes);
            let family = *families.entry(key).or_insert(classes.len());
            // Tasks whose inputs are within a factor of two share a class, at the least of them.
            let key = (family, counts, (bytes as u64).checked_ilog2());
            let position = *positions.entry(key).or_insert(classes.len());
            if position == classes.len() {
                classes.push(Class {
                    home,
                    told: told.clone(),
                    submitted_s: seconds(submission.at),
                    due_s: seconds(due.min(scenario.duration)),
                    runtime_s: seconds(runtime) * scenario.bias.runtime,
                    second_run,
                    output_bytes: scenario.bias.output_bytes(output_bytes),
                    possible: 0,
                    input_bytes: bytes,
                    arrivals: Vec::new(),
                    unbound: 0,
                    family,
                    needs: BTreeMap::new(),
                });
            }
            let class = &mut classes[position];
            class.possible += u32::from(ceiling.allows(k, task));
            class.input_bytes = class.input_bytes.min(bytes);
            let can_run = ceiling.earliest(k, task).is_some();
            match origin {
                Some(((node, at), _)) => {
                    *arrivals.entry((position, node, at / GRAIN)).or_default() += 1
                }
                None => class.unbound += u32::from(can_run),
            }
            class_of.push(can_run.then_some(position));
        }
    }
    for ((position, node, grain), tasks) in arrivals {
        classes[position].arrivals.push((node, seconds(grain * GRAIN), tasks));
    }
    let mut is_first = vec![true; classes.len()];
    for (task, &position) in (0..).zip(&class_of) {
        let Some(position) = position else { continue };
        let mut needs = BTreeMap::<_, f64>::new();
        for input in all.inputs(task) {
            // A gather does without what can never be made.
            if let Some(maker) = all.producer(&input).and_then(|it| class_of[it as usize]) {
                *needs.entry(classes[maker].family).or_default() += 1.0 / readers(&input);
            }
        }
        let least = &mut classes[position].needs;
        if std::mem::take(&mut is_first[position]) {
            *least = needs;
        } else {
            least
                .retain(|family, runs| needs.get(family).map(|it| *runs = runs.min(*it)).is_some());
        }
    }
    classes
}
