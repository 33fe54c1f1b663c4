//! Which of the traced plans a name may concern, so that no question goes through all of them.

use std::collections::BTreeMap;

use super::loops::after_cycles;
use crate::ids::PlanId;
use crate::plan::{Plan, Prefixes};

/// Every answer is sorted, and has no repeats.
#[derive(Default)]
pub(super) struct Places {
    by_id: BTreeMap<PlanId, usize>,
    outputs: Prefixes,
    inputs: Prefixes,
}

impl Places {
    pub fn new<'p>(plans: impl Iterator<Item = (PlanId, &'p Plan)>) -> Self {
        let mut places = Self::default();
        for (at, (id, plan)) in plans.enumerate() {
            places.by_id.insert(id, at);
            places.outputs.insert(plan.outputs_outline(), id);
            places.inputs.insert(plan.inputs_outline(), id);
        }
        places
    }

    pub fn of(&self, id: PlanId) -> Option<usize> {
        self.by_id.get(&id).copied()
    }

    pub fn makers(&self, name: &str) -> Vec<usize> {
        self.sorted(self.outputs.above(name.as_bytes()))
    }

    /// The plans that may make a name which starts so.
    pub fn makers_under(&self, prefix: &str) -> Vec<usize> {
        self.sorted(self.outputs.around(prefix.as_bytes()))
    }

    pub fn readers(&self, name: &str) -> Vec<usize> {
        self.sorted(self.inputs.above(name.as_bytes()))
    }

    fn sorted(&self, ids: impl Iterator<Item = PlanId>) -> Vec<usize> {
        let mut places = Vec::from_iter(ids.map(|id| self.by_id[&id]));
        places.sort_unstable();
        places.dedup();
        places
    }

    /// The plans that lie on a cycle or read from one. `reads` tells whether one reads from another.
    pub fn in_cycles(
        &self,
        plans: &[&Plan],
        mut reads: impl FnMut(usize, usize) -> bool,
    ) -> Vec<usize> {
        let mut needs = Vec::new();
        for (reader, plan) in plans.iter().enumerate() {
            let near = plan.inputs_outline().prefixes().flat_map(|it| self.outputs.around(it));
            let makers =
                self.sorted(near).into_iter().filter(|&it| it != reader && reads(reader, it));
            needs.extend(makers.map(|maker| [maker, reader]));
        }
        let is_left = after_cycles(plans.len(), needs);
        (0..plans.len()).filter(|&at| is_left[at]).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fleet::Fleet;
    use crate::plan::{BlockDef, PlanDef};

    #[test]
    fn a_chain_of_plans_takes_one_question_for_each() {
        let fleet = Fleet {
            name: String::new(),
            max_drift_ppm: 0,
            silence: 1,
            nodes: Vec::new(),
            founders: 0,
            escrow: Default::default(),
            relays: Default::default(),
            power: Default::default(),
            scrub: 0,
            third_copies: true,
            kinds: Default::default(),
        };
        for (count, first_reads, in_cycles) in [(50, 0, 0), (500, 0, 0), (500, 7, 500)] {
            let link = |k: u64| {
                let input =
                    format!("map/{}/{{1..20}}.png", if k == 1 { first_reads } else { k - 1 });
                let (name, inputs) = (format!("map/{k}/{{1..20}}.png"), vec![input]);
                let blocks = vec![BlockDef { name, inputs, ..BlockDef::default() }];
                Plan::new(PlanDef { blocks, ..PlanDef::default() }, &fleet).unwrap()
            };
            let plans = Vec::from_iter((1..=count).map(link));
            let places = Places::new((0..count).map(|k| PlanId(k.to_be_bytes())).zip(&plans));
            let mut questions = 0;
            let found = places.in_cycles(&Vec::from_iter(&plans), |reader, maker| {
                questions += 1;
                plans[reader].may_read_from(&plans[maker])
            });
            assert!(questions <= count, "{questions} questions of {count} plans");
            assert_eq!(found.len(), in_cycles);
            assert_eq!([places.makers("map/9/3.png"), places.readers("map/9/3.png")], [[8], [9]]);
        }
    }
}
