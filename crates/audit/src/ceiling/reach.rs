//! How soon news can travel over a list of contacts, in steps of 30 seconds. A link counts for
//! every step that it touches, and within a step everything crosses a connected group at once.

use std::collections::BTreeMap;
use std::ops::Range;

use corvid_core::fleet::Contact;
use corvid_core::ids::NodeId;
use corvid_core::time::{Millis, SECOND};
use petgraph::unionfind::UnionFind;

const STEP: Millis = 30 * SECOND;

/// Who is connected to whom, over time.
#[derive(Debug)]
pub(super) struct Groups {
    nodes: usize,
    last_step: u32,
    eras: Vec<Era>,
}

/// Steps in which no link changes.
#[derive(Debug)]
struct Era {
    steps: Range<u32>,
    /// Each linked node after a label for its group, sorted.
    members: Vec<(u16, u16)>,
}

enum Change {
    Link((u16, u16), i32),
    Outage(NodeId, i32),
}

impl Groups {
    pub fn new(
        nodes: usize,
        contacts: &[Contact],
        outages: impl Iterator<Item = (NodeId, Range<Millis>)>,
        end: Millis,
    ) -> Self {
        let last_step = step_of(end);
        let mut changes = Vec::new();
        let mut span = |steps: Range<u32>, change: &dyn Fn(i32) -> Change| {
            let end = steps.end.min(last_step + 1);
            if steps.start < end {
                changes.extend([(steps.start, change(1)), (end, change(-1))]);
            }
        };
        for &Contact { start, end, a, b, .. } in contacts {
            span(step_of(start)..step_of(end) + 1, &|by| Change::Link((a.0, b.0), by));
        }
        for (node, Range { start, end }) in outages {
            span(step_of(start + STEP - 1)..step_of(end), &|by| Change::Outage(node, by));
        }
        changes.sort_by_key(|&(step, _)| step);

        let mut links: BTreeMap<(u16, u16), i32> = BTreeMap::new();
        let mut down = vec![0; nodes];
        let mut eras = Vec::new();
        for (&(step, ref change), &(next, _)) in changes.iter().zip(changes.iter().skip(1)) {
            match *change {
                Change::Outage(node, by) => down[node.index()] += by,
                Change::Link(pair, by) => {
                    if *links.entry(pair).and_modify(|count| *count += by).or_insert(by) == 0 {
                        links.remove(&pair);
                    }
                }
            }
            if step < next {
                let up = |node: u16| down[usize::from(node)] == 0;
                let live = links.keys().copied().filter(|&(a, b)| up(a) && up(b));
                eras.push(Era { steps: step..next, members: members(nodes, live) });
            }
        }
        Self { nodes, last_step, eras }
    }

    /// Works backwards from the end: what a group has in one era arrives as soon as what its
    /// best member has in the next.
    pub fn arrivals(&self, target: NodeId) -> Arrivals {
        let mut by_node: Vec<Vec<Leg>> = vec![Vec::new(); self.nodes];
        by_node[target.index()].push(Leg { leave_by: self.last_step, arrive: 0 });
        for Era { steps, members } in self.eras.iter().rev() {
            for group in members.chunk_by(|a, b| a.0 == b.0) {
                let nodes = || group.iter().map(|&(_, node)| usize::from(node));
                let best =
                    nodes().filter_map(|node| by_node[node].last()).map(|leg| leg.arrive).min();
                let Some(arrive) = best.map(|best| best.max(steps.start)) else { continue };
                for node in nodes() {
                    if by_node[node].last().is_none_or(|later| arrive < later.arrive) {
                        by_node[node].push(Leg { leave_by: steps.end - 1, arrive });
                    }
                }
            }
        }
        Arrivals { by_node }
    }

    /// For each node, when it can first have what `source` has at that time.
    pub fn spread(&self, source: NodeId, at: Millis) -> Vec<Option<Millis>> {
        let mut heard = vec![None; self.nodes];
        heard[source.index()] = Some(at);
        let first = self.eras.partition_point(|era| era.steps.end <= step_of(at));
        for Era { steps, members } in &self.eras[first..] {
            let now = at.max(Millis::from(steps.start) * STEP);
            for group in members.chunk_by(|a, b| a.0 == b.0) {
                let nodes = || group.iter().map(|&(_, node)| usize::from(node));
                if nodes().any(|node| heard[node].is_some()) {
                    nodes().for_each(|node| _ = heard[node].get_or_insert(now));
                }
            }
        }
        heard
    }
}

fn members(nodes: usize, links: impl Iterator<Item = (u16, u16)>) -> Vec<(u16, u16)> {
    let mut sets = UnionFind::<u16>::new(nodes);
    let mut linked = vec![false; nodes];
    for (a, b) in links {
        sets.union(a, b);
        (linked[usize::from(a)], linked[usize::from(b)]) = (true, true);
    }
    let labelled = sets.into_labeling().into_iter().zip(0..);
    let mut members: Vec<_> = labelled.filter(|&(_, node)| linked[usize::from(node)]).collect();
    members.sort_unstable();
    members
}

/// What a node has by one step can be at the target in another, or at once if that is past.
#[derive(Clone, Copy, Debug)]
struct Leg {
    leave_by: u32,
    arrive: u32,
}

/// The earliest arrivals at one node from all others.
#[derive(Debug)]
pub(super) struct Arrivals {
    /// Latest first.
    by_node: Vec<Vec<Leg>>,
}

impl Arrivals {
    /// The last moment at which something can leave `from`, and be at the target by that time.
    pub fn latest(&self, from: NodeId, by: Millis) -> Option<Millis> {
        let leg = self.by_node[from.index()].iter().find(|leg| leg.arrive <= step_of(by))?;
        Some(by.min(Millis::from(leg.leave_by + 1) * STEP))
    }

    pub fn earliest(&self, from: NodeId, at: Millis) -> Option<Millis> {
        let legs = &self.by_node[from.index()];
        let in_time = &legs[..legs.partition_point(|leg| leg.leave_by >= step_of(at))];
        Some(at.max(Millis::from(in_time.last()?.arrive) * STEP))
    }
}

fn step_of(at: Millis) -> u32 {
    (at / STEP).min(Millis::from(u32::MAX / 2)) as u32
}
