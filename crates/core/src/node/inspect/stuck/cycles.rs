//! Tasks of several plans that need each other's results. Each plan is checked for cycles by itself, but
//! nodes that cannot talk can each take a part of one.

use std::ops::Range;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::{Bar, Fate, Spot, Trace};

/// The tasks of which one must run for an input to come.
type Makers = SmallVec<[Spot; 1]>;

/// Tasks of the plan in that place, with how many inputs each waits for, and the maker of one.
type Readers = FxHashMap<(usize, Range<u32>), (u32, Spot)>;

/// A number for each task that is searched, by the task's own number, and [`OUT`] for the others.
type Marks = Vec<u32>;

const OUT: u32 = u32::MAX;
/// Equal ranges of readers are gone through once for this many makers.
const LOT: usize = 8_192;

impl Trace<'_> {
    pub(super) fn end_cycles(&mut self) {
        let waits = self.endless_waits();
        let mut is_seen = vec![false; waits.len()];
        for first in (0..waits.len()).filter(|&it| waits[it] != OUT) {
            let mut number = first;
            while self.fate(self.spot(number as u32)) == Fate::Hopeful && !is_seen[number] {
                is_seen[number] = true;
                number = waits[number] as usize;
            }
            let mut spot = self.spot(number as u32);
            let cause = match self.fate(spot) {
                Fate::Stuck => self.cause(spot),
                _ => self.list(self.as_obstacle(spot, Bar::Cycle)),
            };
            spot = self.spot(first as u32);
            while self.fate(spot) == Fate::Hopeful {
                self.stick(spot, cause);
                spot = self.spot(waits[self.number(spot) as usize]);
            }
        }
    }

    /// Marks the tasks of looping blocks that no order of runs gets to, each with such a one that it waits
    /// for. It goes from makers to ranges of readers, so that no task's inputs are spelt out.
    fn endless_waits(&self) -> Marks {
        let blocks = self.looping_blocks();
        if blocks.is_empty() {
            return Marks::new();
        }
        // How many inputs each task still lacks.
        let mut lacking = vec![OUT; self.firsts[self.plans.len()] as usize];
        let tasks = blocks.into_iter().flat_map(|(at, tasks)| tasks.map(move |task| (at, task)));
        tasks.filter(|&it| self.is_unrun(it)).for_each(|it| lacking[self.number(it) as usize] = 0);
        self.visit_readers(&mut lacking, |inputs, count, _| *inputs += count);
        let mut free = Vec::from_iter((0..).zip(&lacking).filter(|it| *it.1 == 0).map(|it| it.0));
        while !free.is_empty() {
            let mut supplied = Readers::default();
            for maker in free.drain(free.len().saturating_sub(LOT)..) {
                self.add_readers(self.spot(maker), &lacking, |_| true, &mut supplied);
                lacking[maker as usize] = OUT;
            }
            for ((at, tasks), (count, _)) in supplied {
                for reader in tasks.map(|task| self.number((at, task))) {
                    let inputs = &mut lacking[reader as usize];
                    if *inputs != OUT {
                        *inputs -= count;
                        free.extend((*inputs == 0).then_some(reader));
                    }
                }
            }
        }
        let mut waits = lacking;
        for it in &mut waits {
            *it = (OUT - 1).max(*it);
        }
        self.visit_readers(&mut waits, |awaited, _, maker| {
            *awaited = self.number(maker).min(*awaited)
        });
        waits
    }

    /// Visits the marks of the tasks that wait for marked ones, with a count of such inputs and the maker of
    /// one. Each input counts once, whatever the number of its makers.
    fn visit_readers(&self, marks: &mut Marks, visit: impl Fn(&mut u32, u32, Spot)) {
        for first in (0..marks.len()).step_by(LOT) {
            let mut readers = Readers::default();
            for number in (first..marks.len()).take(LOT).filter(|&it| marks[it] != OUT) {
                let maker = self.spot(number as u32);
                self.add_readers(maker, marks, |all| all[0] == maker, &mut readers);
            }
            for ((at, tasks), (count, maker)) in readers {
                let own = &mut marks[self.firsts[at] as usize..]
                    [tasks.start as usize..tasks.end as usize];
                own.iter_mut().filter(|it| **it != OUT).for_each(|it| visit(it, count, maker));
            }
        }
    }

    /// Adds those that wait for this task's result, if all its makers are `unmade` and pass the test.
    fn add_readers(
        &self,
        maker: Spot,
        unmade: &Marks,
        test: impl Fn(&Makers) -> bool,
        readers: &mut Readers,
    ) {
        let name = self.plans[maker.0].name(maker.1);
        let counts = |all: Makers| {
            all.contains(&maker)
                && all.iter().all(|&it| unmade[self.number(it) as usize] != OUT)
                && test(&all)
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
}
