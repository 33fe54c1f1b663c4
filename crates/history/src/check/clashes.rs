//! Different bytes, put under one name on two nodes.

use std::collections::BTreeSet;

use itertools::Itertools;

use super::history::row;
use super::{History, Verdict};
use crate::record::*;

pub fn clash(history: &History, verdict: &mut Verdict) {
    let rivals = history.rivals.iter().filter_map(|(_, put)| match &put.exchange {
        Exchange::Put { item, .. } => Some(&item.0),
        _ => None,
    });
    let rivals: BTreeSet<_> = rivals.collect();
    for name in &rivals {
        holders_flag(history, verdict, name);
    }
    all_flag(history, verdict);
    readers_are_refused(history, verdict);

    let rebinds = history.calls.iter().filter_map(|(_, call)| match &call.exchange {
        Exchange::Rebind { item, outcome: Outcome::Done(()) | Outcome::Silence } => Some(&item.0),
        _ => None,
    });
    let put_twice: BTreeSet<_> = rivals.into_iter().chain(rebinds).collect();
    for name in history.flags.keys().filter(|name| history.puts.contains_key(name.as_str())) {
        verdict.case(put_twice.contains(name), || format!("{name} was put once, and is flagged"));
    }
}

/// Whether the node had two sides of the name in both polls.
fn has_both(history: &History, name: &str, node: usize, polls: [usize; 2]) -> bool {
    let has = |item| polls.iter().all(|&poll| row(&history.copies, item, node, poll).is_some());
    let [from, to] = polls.map(|poll| history.polls[node][poll].0);
    history.items(name).filter(|&item| has(item)).count() > 1
        && !history.lost_data(node, from.sent, to.got)
}

/// A node that has both sides flags the name.
fn holders_flag(history: &History, verdict: &mut Verdict, name: &String) {
    for &node in history.items(name).flat_map(|item| history.copies[item].keys()).duplicates() {
        // A poll lists the flags after the datasets, so both must still be there in the next.
        let polls = (0..history.polls[node].len()).tuple_windows();
        let mut polls = polls.filter(|&(poll, next)| has_both(history, name, node, [poll, next]));
        let unflagged = polls.find(|&(poll, _)| row(&history.flags, name, node, poll).is_none());
        verdict.refute(unflagged.map(|(poll, _)| {
            let (call, _) = history.polls[node][poll];
            format!(
                "{} had both sides of {name} at {}, and no flag",
                call.node,
                history.time(call.got)
            )
        }));
    }
}

/// If both sides were saved, in the end every node flags the name.
pub fn all_flag(history: &History, verdict: &mut Verdict) {
    let names = history.saved.keys().map(|item| &item.0).duplicates();
    for name in names.filter(|name| history.puts.contains_key(name.as_str())) {
        for node in history.ids().filter(|&node| history.is_alive(node)) {
            verdict.case(history.last(&history.flags, name, node).is_some(), || {
                format!("in the end {} does not flag {name}", history.name(node))
            });
        }
    }
}

/// A node that has both sides, or flags the name, gives a reader neither.
fn readers_are_refused(history: &History, verdict: &mut Verdict) {
    for &(node, call) in &history.calls {
        let Exchange::Read { name, plain: true, outcome } = &call.exchange else { continue };
        let polls = history.poll_by(node, call.sent).zip(history.poll_after(node, call.got));
        let Some((before, after)) = polls.filter(|_| history.puts.contains_key(&**name)) else {
            continue;
        };
        let flags = row(&history.flags, name, node, before).is_some()
            && !history.lost_data(node, history.polls[node][before].0.sent, call.got);
        if flags || has_both(history, name, node, [before, after]) {
            verdict.case(outcome.done().is_none(), || {
                let at = history.time(call.got);
                format!("{} chose one side of {name} for a reader at {at}", call.node)
            });
        }
    }
}
