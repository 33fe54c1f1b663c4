//! Which tasks could lie on a cycle at all, decided on plans and then on blocks.

use std::ops::Range;

use rustc_hash::FxHashSet;

use super::{Fate, Trace};
use crate::plan::{Makers, Reads};

/// So many names in all are looked up where templates cannot tell which block makes them.
const MOST_NAMES: u64 = 100_000;
/// With more needs among blocks than this, all tasks are searched instead.
const MOST_NEEDS: usize = 1_000_000;

/// For each of so many nodes, whether it lies on a cycle of these edges or can be reached from one.
pub(super) fn after_cycles(count: usize, mut edges: Vec<[usize; 2]>) -> Vec<bool> {
    edges.sort_unstable();
    let mut incoming = vec![0_u32; count];
    for &[_, to] in &edges {
        incoming[to] += 1;
    }
    let mut free = Vec::from_iter((0..count).filter(|&it| incoming[it] == 0));
    while let Some(from) = free.pop() {
        let first = edges.partition_point(|it| it[0] < from);
        for &[_, to] in edges[first..].iter().take_while(|it| it[0] == from) {
            incoming[to] -= 1;
            free.extend((incoming[to] == 0).then_some(to));
        }
    }
    incoming.iter().map(|&it| it > 0).collect()
}

impl Trace<'_> {
    /// The blocks on and between cycles, by their plans' places and in order. Mostly there are none.
    pub(super) fn looping_blocks(&self) -> Vec<(usize, Range<u32>)> {
        let of_plan =
            |at: usize| self.plans[at].blocks().iter().map(move |it| (at, it.tasks.clone()));
        let blocks = Vec::from_iter(self.plans_in_cycles().into_iter().flat_map(of_plan));
        let Some(needs) = self.needs_among(&blocks) else { return blocks };
        let leads_to = after_cycles(blocks.len(), needs.iter().map(|&[a, b]| [b, a]).collect());
        let follows = after_cycles(blocks.len(), needs);
        blocks
            .into_iter()
            .enumerate()
            .filter(|it| leads_to[it.0] && follows[it.0])
            .map(|it| it.1)
            .collect()
    }

    fn plans_in_cycles(&self) -> Vec<usize> {
        let is_open = Vec::from_iter(self.fates.iter().map(|it| it.contains(&Fate::Hopeful)));
        self.places.in_cycles(&self.plans, |reader, maker| {
            is_open[reader] && is_open[maker] && self.plans[reader].may_read_from(self.plans[maker])
        })
    }

    /// Pairs of a block and one that may read from it. No true pair is missing.
    fn needs_among(&self, blocks: &[(usize, Range<u32>)]) -> Option<Vec<[usize; 2]>> {
        let (mut needs, mut names_left) = (Vec::new(), MOST_NAMES);
        for (reader, (at, tasks)) in blocks.iter().enumerate() {
            let mut makers = FxHashSet::default();
            for reads in self.plans[*at].reads(tasks.clone()) {
                self.visit_makers(&reads, &mut names_left, |at, task| {
                    let place = blocks.partition_point(|it| (it.0, it.1.end) <= (at, task));
                    makers.extend(blocks.get(place).filter(|it| it.0 == at).map(|_| place));
                });
            }
            needs.extend(makers.into_iter().map(|maker| [maker, reader]));
            if needs.len() > MOST_NEEDS {
                return None;
            }
        }
        Some(needs)
    }

    /// Visits a task of each block that may make any of the names.
    fn visit_makers(&self, reads: &Reads, names_left: &mut u64, mut visit: impl FnMut(usize, u32)) {
        let near = self.places.makers_under(reads.prefix());
        let blocks: usize = near.iter().map(|&at| self.plans[at].blocks().len()).sum();
        if reads.count() > blocks as u64 {
            let found = Vec::from_iter(
                near.iter().map(|&at| (at, reads.makers_in(self.plans[at], |_| true))),
            );
            let is_exact = found.iter().all(|it| matches!(it.1, Makers::Exactly(_)));
            if is_exact || reads.count() > *names_left {
                for (at, Makers::Exactly(all) | Makers::Among(all)) in found {
                    for tasks in all {
                        visit(at, tasks.start);
                    }
                }
                return;
            }
            *names_left -= reads.count();
        }
        reads.for_each(|name| self.makers(name).for_each(|(at, task)| visit(at, task)));
    }
}
