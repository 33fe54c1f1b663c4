//! A plan outlives its home.

use std::collections::{BTreeMap, BTreeSet};

use super::{History, Verdict, progress};
use crate::record::*;

/// Exactly one other node takes over what was submitted at the retired node. It announces and serves
/// every result, also those that the retired node had announced. It is judged on the epilogue.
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

/// With no operator, a living node announces and serves the results of a plan whose only home was
/// destroyed, if any living node has heard of the plan.
pub fn inherited(history: &History, verdict: &mut Verdict) {
    let is_destroyed = |node| {
        history.any_fault(0, NEVER, |f| f.kind == FaultKind::Destroy && f.hits(history.name(node)))
    };
    let given = progress::given(history);
    for (task, home) in progress::feasible(history) {
        let is_orphan = history.tasks[&*task.name].1.iter().all(|&(node, _)| is_destroyed(node));
        let knows = |node| history.last(&history.tokens, &task.name, node).is_some();
        let informed =
            Vec::from_iter(history.ids().filter(|&node| !is_destroyed(node) && knows(node)));
        if is_orphan && !informed.is_empty() {
            let is_heir = |&node: &usize| given.contains(&(&*task.name, node));
            verdict.case(informed.iter().any(is_heir), || {
                let (home, token) =
                    (history.name(home), history.last(&history.tokens, &task.name, informed[0]));
                format!(
                    "{home} was destroyed, and no other node gave {}, which is {token:?}",
                    task.name
                )
            });
        }
    }
}
