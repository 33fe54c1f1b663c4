//! A plan outlives its home. It is judged on a record's epilogue.

use std::collections::{BTreeMap, BTreeSet};

use super::{History, Verdict};
use crate::record::*;

/// Exactly one other node takes over what was submitted at the retired node. It announces and serves
/// every result, also those that the retired node had announced.
pub fn taken_over(history: &History, verdict: &mut Verdict) {
    let Some((_, _, retired)) = history.orders(Order::Retire).next() else { return };
    let submitted_there = |(_, call): &(usize, &Call)| call.node == *retired && call.is_done();
    let orphans = history.tasks.iter().filter(|(_, (_, calls))| calls.iter().all(submitted_there));
    let orphans: BTreeSet<&str> = orphans.map(|(&name, _)| name).collect();
    let (mut announced, mut served) = (BTreeMap::<_, BTreeSet<_>>::new(), BTreeSet::new());
    for (_, call) in history.calls.iter().filter(|(_, call)| call.node != *retired) {
        match &call.exchange {
            Exchange::Final(item) if orphans.contains(item.name()) => {
                announced.entry(&call.node).or_default().insert(item.name());
            }
            Exchange::Read { name, outcome: Outcome::Done(_), .. } => {
                served.insert((&call.node, &**name));
            }
            _ => {}
        }
    }
    let heirs = Vec::from_iter(announced.keys());
    for task in orphans {
        let gives = |heir| announced[heir].contains(task) && served.contains(&(heir, task));
        verdict.case(matches!(heirs[..], [&heir] if gives(heir)), || {
            format!(
                "{heirs:?} took over from {retired}, but one node must announce and give {task}"
            )
        });
    }
}
