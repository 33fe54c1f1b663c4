//! How many of a plan's tasks must be late because slots or links cannot carry them all.
//!
//! Each figure is a lower bound: it takes the best order, and everything else as free.

use std::collections::{BTreeMap, BTreeSet};

use corvid_core::fleet::{Fleet, Forecast, NodeSpec};
use corvid_core::ids::NodeId;
use corvid_core::plan::Block;
use corvid_core::time::Millis;

/// How many tasks of each block are in question, or can be on time.
pub(super) type Counts = Vec<u32>;

/// The least time that a task takes of a slot. The first output of a process pays for all.
pub(super) fn slot_time(block: &Block) -> Millis {
    if block.rides() || block.may_be_empty() { 0 } else { block.runtime }
}

pub(super) fn homeward_bytes(block: &Block) -> u64 {
    if block.is_on_request() || block.may_be_empty() { 0 } else { block.output_bytes }
}

/// The most of these tasks that the fleet's slots can run by their deadlines.
pub(super) fn on_slots(blocks: &[Block], tasks: &Counts, fleet: &Fleet) -> Counts {
    let runs = |block: &Block| if block.verify { 2.0 } else { 1.0 };
    // A node cannot finish a part of a task, which matters where it has time or room for only a few.
    let whole = |(block, &count): (&Block, &u32)| {
        // A plan of one block a task would ask every node about every task, and gain nothing by it.
        if count < 2 || block.runtime == 0 || block.may_be_empty() {
            return count;
        }
        let demand = block.demand(fleet);
        let on = |node| {
            let (spec, share) = (fleet.node(node), demand.share_of(node));
            let by_memory =
                spec.memory_bytes.zip(share.memory_bytes).map(|(has, it)| has / it.max(1));
            let by_device = share.most_on_device(spec).unwrap_or(u32::MAX);
            let together = u64::from(by_device.min(spec.slots / share.cores))
                .min(by_memory.unwrap_or(u64::MAX));
            together as f64 * (block.deadline as f64 * spec.speed / block.runtime as f64).floor()
        };
        count.min((demand.hosts().map(on).sum::<f64>() / runs(block)) as u32)
    };
    let cost = |b: &Block| slot_time(b) as f64 * runs(b) * f64::from(b.demand(fleet).cores());
    let mut tasks: Counts = blocks.iter().zip(tasks).map(whole).collect();
    // Blocks that are kept to the same nodes compete for those, and then all blocks for the fleet.
    let mut pools = BTreeMap::<Vec<_>, Vec<usize>>::new();
    for (k, block) in blocks.iter().enumerate().filter(|(_, b)| b.demand(fleet).is_choosy()) {
        pools.entry(block.demand(fleet).hosts().collect()).or_default().push(k);
    }
    pools.insert(fleet.ids().collect(), (0..blocks.len()).collect());
    let mut pools = Vec::from_iter(pools);
    pools.sort_by_key(|(hosts, _)| hosts.len());
    for (hosts, members) in pools {
        let power = power(hosts.iter().map(|&host| fleet.node(host)));
        tasks = fitting(blocks, members, tasks, cost, |by| power * by as f64);
    }
    tasks
}

/// The most of these tasks whose results can be on `home` by their deadlines, counted from `at`.
/// Each either runs there, or its output crosses one of that node's links.
pub(super) fn at_home(
    blocks: &[Block],
    tasks: &Counts,
    fleet: &Fleet,
    (forecast, home, at): (&Forecast, NodeId, Millis),
) -> Counts {
    let inbound = forecast.contacts.iter().filter_map(|contact| match home {
        _ if contact.a == home => Some((contact, contact.b_to_a_bps)),
        _ if contact.b == home => Some((contact, contact.a_to_b_bps)),
        _ => None,
    });
    let inbound: Vec<_> = inbound.collect();
    let bytes_by = |deadline: Millis| {
        let bytes = |millis: Millis, bps: u64| millis as f64 * bps as f64 / 8e3;
        let on_links = inbound.iter().map(|&(contact, bps)| {
            let delay = if contact.is_interactive() { 0 } else { contact.delay };
            let last = contact.end.min((at + deadline).saturating_sub(delay));
            bytes(last.saturating_sub(contact.start.max(at)), bps)
        });
        let radio = fleet.node(home).radio_bps.map_or(f64::INFINITY, |bps| bytes(deadline, bps));
        radio.min(on_links.sum())
    };
    let all = || (0..blocks.len()).collect();
    let carried =
        fitting(blocks, all(), tasks.clone(), |block| homeward_bytes(block) as f64, bytes_by);
    // Counting each way by itself keeps the sum a bound, whichever tasks take which way.
    let speed = fleet.node(home).speed * f64::from(fleet.node(home).slots);
    let run =
        fitting(blocks, all(), tasks.clone(), |b| slot_time(b) as f64, |by| speed * by as f64);
    let mut spare: u32 = run.iter().sum();
    let add = |(carried, &count): (u32, &u32)| {
        let more = spare.min(count - carried);
        spare -= more;
        carried + more
    };
    carried.into_iter().zip(tasks).map(add).collect()
}

/// The slots of these nodes, weighted by speed.
pub(super) fn power<'f>(nodes: impl IntoIterator<Item = &'f NodeSpec>) -> f64 {
    nodes.into_iter().map(|node| f64::from(node.slots) * node.speed).sum()
}

/// The largest set of tasks whose costs fit the `supply` up to each deadline, by the rule of Moore
/// and Hodgson: take them in order of deadline, and drop the dearest whenever they do not fit.
/// Only the blocks in `order` take part.
fn fitting(
    blocks: &[Block],
    mut order: Vec<usize>,
    mut tasks: Counts,
    cost: impl Fn(&Block) -> f64,
    supply: impl Fn(Millis) -> f64,
) -> Counts {
    order.sort_by_key(|&k| blocks[k].deadline);
    let (mut taken, mut used) = (BTreeSet::new(), 0.0);
    for due in order.chunk_by(|&a, &b| blocks[a].deadline == blocks[b].deadline) {
        for &k in due.iter().filter(|&&k| tasks[k] > 0 && cost(&blocks[k]) > 0.0) {
            used += cost(&blocks[k]) * f64::from(tasks[k]);
            // The bits of positive numbers are ordered as the numbers are.
            taken.insert((cost(&blocks[k]).to_bits(), k));
        }
        let supply = supply(blocks[due[0]].deadline);
        while let Some(&(bits, k)) = taken.last().filter(|_| used > supply) {
            let each = f64::from_bits(bits);
            let dropped = (((used - supply) / each).ceil() as u32).clamp(1, tasks[k]);
            tasks[k] -= dropped;
            used -= each * f64::from(dropped);
            if tasks[k] == 0 {
                taken.pop_last();
            }
        }
    }
    tasks
}
