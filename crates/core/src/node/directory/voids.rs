//! The inputs that a plan's tasks do without, since they will never exist.

use std::collections::BTreeSet;
use std::ops::Range;

use rangemap::RangeSet;
use rustc_hash::FxHashMap;

use crate::ids::PlanId;
use crate::ledger::BatchId;
use crate::ledger::shard::BATCH_TASKS;

/// An input that many tasks share is noted once, so memory follows the tasks and the names, and not their product.
#[derive(Debug, Default)]
pub struct Voids {
    /// By position, and then by task.
    places: RangeSet<u64>,
    /// By batch, and up to its last task that has any: how many a task has, and how many of those it would gather.
    counts: FxHashMap<u32, Vec<[u32; 2]>>,
    /// The tasks that are left with nothing to gather.
    pub emptied: BTreeSet<u32>,
}

fn place(task: u32, position: u32) -> u64 {
    u64::from(position) << 32 | u64::from(task)
}

impl Voids {
    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    pub fn has(&self, task: u32, position: u32) -> bool {
        !self.is_empty() && self.places.contains(&place(task, position))
    }

    pub fn count(&self, task: u32) -> u32 {
        let counts = self.counts.get(&(task / BATCH_TASKS));
        counts.and_then(|it| it.get((task % BATCH_TASKS) as usize)).map_or(0, |it| it[0])
    }

    /// These tasks gather their first `gathered` inputs.
    pub fn add(&mut self, tasks: Range<u32>, position: u32, gathered: u32) {
        let places = place(tasks.start, position)..place(tasks.end, position);
        let new = self.places.gaps(&places).map(|it| it.start as u32..it.end as u32);
        for (batch, tasks) in new.flat_map(|tasks| BatchId::covering(PlanId([0; 8]), tasks)) {
            let counts = self.counts.entry(batch.number).or_default();
            let first = (tasks.start % BATCH_TASKS) as usize;
            counts.resize(counts.len().max(first + tasks.len()), [0; 2]);
            for (task, [all, ungathered]) in tasks.zip(&mut counts[first..]) {
                *all += 1;
                *ungathered += u32::from(position < gathered);
                if position < gathered && *ungathered == gathered {
                    self.emptied.insert(task);
                }
            }
        }
        if !places.is_empty() {
            self.places.insert(places);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn it_agrees_with_a_set_of_every_task_and_position() {
        let (mut rng, all) = (StdRng::seed_from_u64(1), BATCH_TASKS - 20..BATCH_TASKS + 20);
        for gathered in (0..=4).cycle().take(50) {
            let (mut voids, mut naive) = (Voids::default(), BTreeSet::new());
            for _ in 0..12 {
                let (first, position) = (rng.random_range(all.clone()), rng.random_range(0..4));
                let tasks = first..rng.random_range(first..=all.end);
                voids.add(tasks.clone(), position, gathered);
                naive.extend(tasks.map(|task| (task, position)));
                for task in all.clone() {
                    let has = |&position: &u32| naive.contains(&(task, position));
                    assert!((0..4).all(|it| voids.has(task, it) == has(&it)));
                    assert_eq!(voids.count(task) as usize, (0..4).filter(has).count());
                    let is_emptied = gathered > 0 && (0..gathered).all(|it| has(&it));
                    assert_eq!(voids.emptied.contains(&task), is_emptied);
                }
            }
        }
    }
}
