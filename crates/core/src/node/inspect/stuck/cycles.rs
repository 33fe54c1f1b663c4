//! Tasks of several plans that need each other's results. Each plan is checked for cycles by itself, but
//! nodes that cannot talk can each take a part of one.

use std::collections::BTreeMap;

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::{Bar, Fate, Spot, Trace};

/// The search spells out each input for each question, so with more it would hold up the node.
const MOST_INPUTS: usize = 100_000;

/// The tasks of which one must run for an input to come.
type Makers = SmallVec<[Spot; 1]>;

impl Trace<'_> {
    pub(super) fn end_cycles(&mut self) {
        let waits = self.endless_waits();
        for &first in waits.keys() {
            let (mut path, mut spot) = (FxHashSet::default(), first);
            while self.fate(spot) == Fate::Hopeful && path.insert(spot) {
                spot = waits[&spot];
            }
            let place = if let Fate::Stuck(place) = self.fate(spot) {
                place
            } else {
                self.obstacles.push(self.as_obstacle(spot, Bar::Cycle));
                self.obstacles.len() as u32 - 1
            };
            spot = first;
            while self.fate(spot) == Fate::Hopeful {
                self.stick(spot, place);
                spot = waits[&spot];
            }
        }
    }

    /// The tasks that no order of runs gets to, each with such a one that it waits for.
    fn endless_waits(&self) -> BTreeMap<Spot, Spot> {
        let (mut inputs, mut lacking) = (Vec::new(), FxHashMap::<Spot, usize>::default());
        let mut supplies = FxHashMap::<Spot, SmallVec<[usize; 2]>>::default();
        let mut budget = 0..MOST_INPUTS;
        for at in self.plans_in_cycles() {
            for reader in
                self.states[at].all().map(|task| (at, task)).filter(|&it| self.is_unrun(it))
            {
                for name in self.plans[at].inputs(reader.1) {
                    if budget.next().is_none() {
                        return BTreeMap::new();
                    }
                    let Some(makers) = self.awaited(at, &name) else { continue };
                    makers
                        .iter()
                        .for_each(|&it| supplies.entry(it).or_default().push(inputs.len()));
                    *lacking.entry(reader).or_default() += 1;
                    inputs.push(Some((reader, makers[0])));
                }
            }
        }
        let mut free =
            Vec::from_iter(supplies.keys().copied().filter(|it| !lacking.contains_key(it)));
        while let Some(maker) = free.pop() {
            for input in supplies.remove(&maker).into_iter().flatten() {
                let Some((reader, _)) = inputs[input].take() else { continue };
                let left = lacking.entry(reader).or_default();
                *left -= 1;
                free.extend((*left == 0).then_some(reader));
            }
        }
        inputs.into_iter().flatten().collect()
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
