//! Tasks of several plans that need each other's results. Each plan is checked for cycles by itself, but
//! nodes that cannot talk can each take a part of one.

use std::collections::BTreeMap;
use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::{Bar, Fate, Spot, Trace};

/// The tasks of which one must run for an input to come.
type Makers = SmallVec<[Spot; 1]>;

/// Tasks of the plan in that place, with how many inputs each waits for, and the maker of one.
type Readers = FxHashMap<(usize, Range<u32>), (u32, Spot)>;

impl Trace<'_> {
    pub(super) fn end_cycles(&mut self) {
        let waits = self.endless_waits();
        for &first in waits.keys() {
            let (mut path, mut spot) = (FxHashSet::default(), first);
            while self.fate(spot) == Fate::Hopeful && path.insert(spot) {
                spot = waits[&spot];
            }
            let cause = match self.fate(spot) {
                Fate::Stuck => self.cause(spot),
                _ => self.list(self.as_obstacle(spot, Bar::Cycle)),
            };
            spot = first;
            while self.fate(spot) == Fate::Hopeful {
                self.stick(spot, cause);
                spot = waits[&spot];
            }
        }
    }

    /// The tasks that no order of runs gets to, each with such a one that it waits for. It goes from makers
    /// to ranges of readers, so that no task's inputs are spelt out.
    fn endless_waits(&self) -> BTreeMap<Spot, Spot> {
        let plans = self.plans_in_cycles();
        let tasks = plans.iter().flat_map(|&at| self.states[at].all().map(move |task| (at, task)));
        let mut left = Vec::from_iter(tasks.filter(|&it| self.is_unrun(it)));
        let mut lacking = FxHashMap::from_iter(left.iter().map(|&it| (it, 0)));
        for ((at, tasks), (count, _)) in self.readers_of(&left, &lacking) {
            for task in tasks {
                lacking.entry((at, task)).and_modify(|it| *it += count);
            }
        }
        let mut free = Vec::from_iter(left.iter().copied().filter(|it| lacking[it] == 0));
        while !free.is_empty() {
            let mut supplied = Readers::default();
            for maker in free.drain(..) {
                self.add_readers(maker, &lacking, |_| true, &mut supplied);
                lacking.remove(&maker);
            }
            for ((at, tasks), (count, _)) in supplied {
                for reader in tasks.map(|task| (at, task)) {
                    let Some(inputs) = lacking.get_mut(&reader) else { continue };
                    *inputs -= count;
                    free.extend((*inputs == 0).then_some(reader));
                }
            }
        }
        left.retain(|it| lacking.contains_key(it));
        let mut waits = BTreeMap::new();
        for ((at, tasks), (_, maker)) in self.readers_of(&left, &lacking) {
            for reader in tasks.map(|task| (at, task)).filter(|it| lacking.contains_key(it)) {
                waits
                    .entry(reader)
                    .and_modify(|it: &mut Spot| *it = maker.min(*it))
                    .or_insert(maker);
            }
        }
        waits
    }

    /// Each input counts once, whatever the number of its makers.
    fn readers_of(&self, makers: &[Spot], unmade: &FxHashMap<Spot, u32>) -> Readers {
        let mut readers = Readers::default();
        for &maker in makers {
            self.add_readers(maker, unmade, |all| all[0] == maker, &mut readers);
        }
        readers
    }

    /// Adds those that wait for this task's result, if all its makers are `unmade` and pass the test.
    fn add_readers(
        &self,
        maker: Spot,
        unmade: &FxHashMap<Spot, u32>,
        test: impl Fn(&Makers) -> bool,
        readers: &mut Readers,
    ) {
        let name = self.plans[maker.0].name(maker.1);
        let counts = |all: Makers| {
            all.contains(&maker) && all.iter().all(|it| unmade.contains_key(it)) && test(&all)
        };
        for at in self.places.readers(&name) {
            if self.awaited(at, &name).is_some_and(counts) {
                self.plans[at].consumers(&name, |tasks, _| {
                    readers.entry((at, tasks)).or_insert((0, maker)).0 += 1;
                });
            }
        }
    }

    fn is_unrun(&self, spot: Spot) -> bool {
        self.fate(spot) == Fate::Hopeful && !self.states[spot.0].has_result(spot.1)
    }

    /// `None` if that plan's input can come without any run.
    fn awaited(&self, at: usize, name: &str) -> Option<Makers> {
        let mut makers = match self.plans[at].producer(name) {
            Some(own) => Makers::from([(at, own)]),
            None if self.is_raw(name) => return None,
            None => self.makers(name).collect(),
        };
        makers.retain(|it| !self.fate(*it).has_ended() || self.states[it.0].has_result(it.1));
        (!makers.is_empty() && makers.iter().all(|&it| self.is_unrun(it))).then_some(makers)
    }

    /// Mostly there are none, and then no task is looked at.
    fn plans_in_cycles(&self) -> Vec<usize> {
        let is_open = Vec::from_iter(self.fates.iter().map(|it| it.contains(&Fate::Hopeful)));
        self.places.in_cycles(&self.plans, |reader, maker| {
            is_open[reader] && is_open[maker] && self.plans[reader].may_read_from(self.plans[maker])
        })
    }
}
