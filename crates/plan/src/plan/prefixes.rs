//! Finding, among many plans, those whose [`Outline`] may concern a name.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use super::Outline;
use crate::ids::PlanId;

#[derive(Clone, Debug, Default)]
pub struct Prefixes(BTreeMap<Box<[u8]>, BTreeSet<PlanId>>);

impl Prefixes {
    pub fn insert(&mut self, outline: &Outline, plan: PlanId) {
        for prefix in outline.prefixes() {
            self.0.entry(prefix.into()).or_default().insert(plan);
        }
    }

    pub fn remove(&mut self, outline: &Outline, plan: PlanId) {
        for prefix in outline.prefixes() {
            if self.0.get_mut(prefix).is_some_and(|plans| plans.remove(&plan) && plans.is_empty()) {
                self.0.remove(prefix);
            }
        }
    }

    /// The plans with a prefix that the text starts with.
    pub fn above(&self, text: &[u8]) -> impl Iterator<Item = PlanId> {
        let mut rest = Some(text);
        let next = move || {
            // The last key before the text is either its longest prefix, or shows how short that is.
            loop {
                let text = rest?;
                let before = (Bound::Unbounded, Bound::Included(text));
                let (key, plans) = self.0.range::<[u8], _>(before).next_back()?;
                let shared = key.iter().zip(text).take_while(|(a, b)| a == b).count();
                if shared == key.len() {
                    rest = shared.checked_sub(1).map(|shorter| &text[..shorter]);
                    return Some(plans);
                }
                rest = Some(&text[..shared]);
            }
        };
        std::iter::from_fn(next).flatten().copied()
    }

    /// Those, and the plans with a prefix that starts with the text.
    pub fn around(&self, text: &[u8]) -> impl Iterator<Item = PlanId> {
        let after = self.0.range::<[u8], _>((Bound::Excluded(text), Bound::Unbounded));
        let below = after.take_while(move |(key, _)| key.starts_with(text));
        self.above(text).chain(below.flat_map(|(_, plans)| plans).copied())
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::{Config, RngSeed};

    use super::*;

    proptest! {
        #![proptest_config(Config {
            rng_seed: RngSeed::Fixed(1),
            failure_persistence: None,
            ..Config::default()
        })]

        #[test]
        fn the_index_finds_what_a_scan_finds(keys in vec("[ab/]{0,5}", 0..40), text in "[ab/]{0,7}") {
            let keys: Vec<_> = keys.iter().zip((0..).map(|k| PlanId([k; 8]))).collect();
            let (mut index, mut register) = (Prefixes::default(), crate::plan::Register::default());
            for &(key, plan) in &keys {
                index.0.entry(key.as_bytes().into()).or_default().insert(plan);
                register.add(key.as_bytes(), plan);
            }
            register.sort();
            let scan = |fits: &dyn Fn(&str) -> bool| {
                BTreeSet::from_iter(keys.iter().filter(|(key, _)| fits(key)).map(|&(_, plan)| plan))
            };
            let above = |key: &str| text.starts_with(key);
            prop_assert_eq!(BTreeSet::from_iter(index.above(text.as_bytes())), scan(&above));
            let around = |key: &str| above(key) || key.starts_with(&text);
            prop_assert_eq!(BTreeSet::from_iter(index.around(text.as_bytes())), scan(&around));
            prop_assert_eq!(BTreeSet::from_iter(register.above(text.as_bytes())), scan(&above));
            prop_assert_eq!(BTreeSet::from_iter(register.around(text.as_bytes())), scan(&around));
            prop_assert_eq!(BTreeSet::from_iter(register.equal(text.as_bytes())), scan(&|it| it == text));
        }
    }
}
