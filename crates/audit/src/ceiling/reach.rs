//! How soon news can travel over a list of contacts, in steps of 30 seconds. A link counts for
//! every step that it touches, and within a step everything crosses a connected group at once.
//! A contact that is one-way or far joins no group. It is a *pass*, with a direction and a delay.

use std::collections::BTreeMap;
use std::ops::Range;

use corvid_core::fleet::Contact;
use corvid_core::ids::NodeId;
use corvid_core::time::{Millis, SECOND};
use petgraph::unionfind::UnionFind;

const STEP: Millis = 30 * SECOND;
/// An era with a pass is gone through in at most this many strides, which are steps for 22 days.
const MOST_STRIDES: usize = 1 << 16;

/// Who is connected to whom, over time.
#[derive(Debug)]
pub(super) struct Groups {
    nodes: usize,
    last_step: u32,
    eras: Vec<Era>,
    outages: Vec<(NodeId, Range<Millis>)>,
}

/// Steps in which no link changes.
#[derive(Debug)]
struct Era {
    steps: Range<u32>,
    /// Each linked node after a label for its group, sorted.
    members: Vec<(u16, u16)>,
    passes: Vec<Pass>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Pass {
    from: NodeId,
    to: NodeId,
    delay: Millis,
}

impl Era {
    fn groups(&self) -> impl Iterator<Item = impl Iterator<Item = usize> + Clone> {
        let groups = self.members.chunk_by(|a, b| a.0 == b.0);
        groups.map(|group| group.iter().map(|&(_, node)| usize::from(node)))
    }
}

fn count<K: Ord + Copy>(counts: &mut BTreeMap<K, i32>, key: K, by: i32) {
    if *counts.entry(key).and_modify(|count| *count += by).or_insert(by) == 0 {
        counts.remove(&key);
    }
}

enum Change {
    Link((u16, u16), i32),
    Pass(Pass, i32),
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
        for contact @ &Contact { start, end, a, b, delay, .. } in contacts {
            let steps = step_of(start)..step_of(end) + 1;
            if contact.is_interactive() {
                span(steps, &|by| Change::Link((a.0, b.0), by));
                continue;
            }
            for (from, to, _) in contact.directions() {
                span(steps.clone(), &|by| Change::Pass(Pass { from, to, delay }, by));
            }
        }
        let outages = Vec::from_iter(outages);
        for &(node, Range { start, end }) in &outages {
            span(step_of(start + STEP - 1)..step_of(end), &|by| Change::Outage(node, by));
        }
        changes.sort_by_key(|&(step, _)| step);

        let (mut links, mut passes) = (BTreeMap::new(), BTreeMap::new());
        let mut down = vec![0; nodes];
        let mut eras = Vec::new();
        for (&(step, ref change), &(next, _)) in changes.iter().zip(changes.iter().skip(1)) {
            match *change {
                Change::Outage(node, by) => down[node.index()] += by,
                Change::Link(pair, by) => count(&mut links, pair, by),
                Change::Pass(pass, by) => count(&mut passes, pass, by),
            }
            if step < next {
                let up = |node: u16| down[usize::from(node)] == 0;
                let live = links.keys().copied().filter(|&(a, b)| up(a) && up(b));
                // A far receiver may be up again by the time that it hears.
                let is_heard =
                    |it: &Pass| up(it.from.0) && (up(it.to.0) || it.delay > Contact::NEAR);
                let passes = passes.keys().copied().filter(is_heard).collect();
                eras.push(Era { steps: step..next, members: members(nodes, live), passes });
            }
        }
        Self { nodes, last_step, eras, outages }
    }

    /// For each node that is up, one of its group, which is the same for all of them.
    pub fn at(&self, at: Millis) -> Vec<Option<usize>> {
        let mut labels = Vec::from_iter((0..self.nodes).map(Some));
        let later = &self.eras[self.eras.partition_point(|era| era.steps.end <= step_of(at))..];
        if let Some(era) = later.first().filter(|era| era.steps.contains(&step_of(at))) {
            for group in era.groups() {
                let first = group.clone().next();
                group.for_each(|node| labels[node] = first);
            }
        }
        for (node, _) in self.outages.iter().filter(|(_, outage)| outage.contains(&at)) {
            labels[node.index()] = None;
        }
        labels
    }

    /// Works backwards from the end: what a group has in one era arrives as soon as what its
    /// best member has in the next.
    pub fn arrivals(&self, target: NodeId) -> Arrivals {
        let mut by_node: Vec<Vec<Leg>> = vec![Vec::new(); self.nodes];
        by_node[target.index()].push(Leg { leave_by: self.last_step, arrive: 0 });
        let mut arrivals = Arrivals { by_node };
        for era @ Era { steps, passes, .. } in self.eras.iter().rev() {
            let stride = steps.len().div_ceil(if passes.is_empty() { 1 } else { MOST_STRIDES });
            for first in steps.clone().step_by(stride).rev() {
                arrivals.go_back(era, first..steps.end.min(first + stride as u32));
            }
        }
        arrivals
    }

    /// For each node, when it can first have what `source` has at that time.
    pub fn spread(&self, source: NodeId, at: Millis) -> Vec<Option<Millis>> {
        let mut heard = vec![None; self.nodes];
        heard[source.index()] = Some(at);
        let first = self.eras.partition_point(|era| era.steps.end <= step_of(at));
        for era in &self.eras[first..] {
            let began = Millis::from(era.steps.start) * STEP;
            let tells = |heard: Option<Millis>| {
                Some(heard.filter(|&at| step_of(at) < era.steps.end)?.max(began))
            };
            let mut has_crossed = true;
            while std::mem::take(&mut has_crossed) {
                for group in era.groups() {
                    if let Some(at) = group.clone().filter_map(|node| tells(heard[node])).min() {
                        for node in group {
                            heard[node] = Some(heard[node].unwrap_or(at).min(at));
                        }
                    }
                }
                for &Pass { from, to, delay } in &era.passes {
                    if let Some(at) = tells(heard[from.index()]).map(|at| at + delay)
                        && heard[to.index()].is_none_or(|known| at < known)
                    {
                        (heard[to.index()], has_crossed) = (Some(at), true);
                    }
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
    /// Adds these steps of an era, which come before all so far. What a node has by the last of them
    /// may leave in the first.
    fn go_back(&mut self, era: &Era, steps: Range<u32>) {
        let leg = |arrive: u32| Leg { leave_by: steps.end - 1, arrive: arrive.max(steps.start) };
        let mut has_crossed = true;
        while std::mem::take(&mut has_crossed) {
            for group in era.groups() {
                let onward = group.clone().filter_map(|node| self.by_node[node].last());
                if let Some(best) = onward.map(|leg| leg.arrive).min() {
                    for node in group {
                        self.improve(node, leg(best));
                    }
                }
            }
            for &Pass { from, to, delay } in &era.passes {
                if let Some(at) = self.earliest(to, Millis::from(steps.start) * STEP + delay) {
                    has_crossed |= self.improve(from.index(), leg(step_of(at)));
                }
            }
        }
    }

    fn improve(&mut self, node: usize, leg: Leg) -> bool {
        let is_sooner = self.by_node[node].last().is_none_or(|later| leg.arrive < later.arrive);
        if is_sooner {
            self.by_node[node].push(leg);
        }
        is_sooner
    }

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

#[cfg(test)]
mod tests {
    use corvid_core::ids::Hash;

    use super::*;

    const NODES: usize = 5;

    /// Tries every contact until none helps.
    fn naive(contacts: &[Contact], from: NodeId, at: Millis) -> Vec<Option<Millis>> {
        let mut heard = vec![None; NODES];
        heard[from.index()] = Some(at);
        for contact in (0..NODES).flat_map(|_| contacts) {
            for (from, to, _) in contact.directions() {
                let leaves = heard[from.index()].filter(|&at| at <= contact.end);
                let lands = leaves.map(|at| at.max(contact.start) + contact.delay);
                heard[to.index()] = lands.into_iter().chain(heard[to.index()]).min();
            }
        }
        heard
    }

    #[test]
    fn times_in_whole_steps_are_exact_with_any_direction_and_delay() {
        for seed in 0..60 {
            let contact = |k: u8| {
                let dice = Hash::of(&[seed, k]).0.map(u64::from);
                let [a, b] = [dice[0], dice[0] + 1 + dice[1] % 4].map(|it| NodeId(it as u16 % 5));
                let (start, delay) = (dice[2] % 40 * STEP, dice[3] % 3 * 4 * STEP);
                let (end, b_to_a_bps) = (start + (1 + dice[4] % 12) * STEP, dice[5] % 3);
                Contact { start, end, a, b, a_to_b_bps: 1, b_to_a_bps, delay, loss: 0.0 }
            };
            let contacts = Vec::from_iter((0..12).map(contact));
            let groups = Groups::new(NODES, &contacts, [].into_iter(), 100 * STEP);
            let arrivals = Vec::from_iter((0..5).map(|to| groups.arrivals(NodeId(to))));
            for at in (0..50).map(|step| step * STEP) {
                let expected = naive(&contacts, NodeId(0), at);
                assert_eq!(groups.spread(NodeId(0), at), expected, "seed {seed}");
                let backwards = arrivals.iter().map(|it| it.earliest(NodeId(0), at));
                assert_eq!(Vec::from_iter(backwards), expected, "seed {seed}");
            }
        }
    }
}
