//! Promises 1 and 2: how many nodes have each item.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use corvid_api::TaskState;

use super::history::{Series, row};
use super::{History, Verdict};
use crate::record::*;

/// When each node may have had an item: from the poll before an answer that shows it there, until
/// the poll after. A released item can come and go unseen, so any node may have it from the last
/// time that it was asked before the release.
fn tenures(history: &History, item: &Item) -> Vec<(usize, Range<Ms>)> {
    let until = |node: usize, poll: usize| {
        let destroys = |f: &&&Fault| f.kind == FaultKind::Destroy && f.hits(history.name(node));
        let death = || history.faults.iter().find(destroys).map_or(NEVER, |f| f.from + f.doubt_ms);
        history.polls[node].get(poll).map_or_else(death, |(call, _)| call.got)
    };
    let mut tenures = Vec::new();
    for (&node, series) in history.copies.get(item).into_iter().flatten() {
        for (shown, _) in series {
            let from =
                shown.start.checked_sub(1).map_or(0, |poll| history.polls[node][poll].0.sent);
            tenures.push((node, from..until(node, shown.end)));
        }
    }
    for &(node, call) in history.glimpses.get(item).into_iter().flatten() {
        let next = history.poll_after(node, call.got).unwrap_or(usize::MAX);
        tenures.push((node, history.last_seen(node, call.sent)..until(node, next)));
    }
    let released = history.kept_until(item);
    if released < NEVER {
        let asked = |node| {
            let look = history.looks.get(&(item.name(), node)).copied();
            history.last_seen(node, released).max(look.unwrap_or(0))
        };
        tenures.extend(history.ids().map(|node| (node, asked(node)..NEVER)));
    }
    tenures
}

/// The nodes that may have had it at some moment from `from` to `to`.
fn holders<'a>(
    history: &History<'a>,
    tenures: &[(usize, Range<Ms>)],
    from: Ms,
    to: Ms,
) -> BTreeSet<&'a str> {
    let then = tenures.iter().filter(|(_, span)| span.start <= to && from < span.end);
    then.map(|(node, _)| history.name(*node)).collect()
}

/// Between a loss and its repair, one of the two copies may be the one that was lost.
fn needed(history: &History, from: Ms, to: Ms) -> usize {
    if history.under_repair(from, to) { 1 } else { 2 }
}

/// From the first time that any node calls an item saved, two nodes have it, until it is released.
pub fn saved(history: &History, verdict: &mut Verdict) {
    for (item, call) in &history.saved {
        let tenures = tenures(history, item);
        let ends = tenures.iter().map(|(_, span)| span.end);
        let due = call.got..history.kept_until(item);
        let moments = ends.filter(|&at| at < history.end).chain([call.got]);
        let mut moments = moments.filter(|at| due.contains(at));
        let short =
            moments.find(|&at| holders(history, &tenures, at, at).len() < needed(history, at, at));
        verdict.case(short.is_none(), || {
            let at = short.unwrap_or_default();
            let (said, then) = (history.time(call.got), history.time(at));
            let holders = holders(history, &tenures, at, at);
            format!(
                "{} called {item} saved at {said}, but at {then} only {holders:?} had it",
                call.node
            )
        });
    }
    for (name, nodes) in &history.tokens {
        let first_saved = |(&node, series): (&usize, &Series<Token>)| {
            let is_saved =
                |token: &Token| matches!(token.state, TaskState::Saved | TaskState::Accepted);
            let (polls, _) = series.iter().find(|(_, token)| is_saved(token))?;
            Some(history.polls[node][polls.start].0)
        };
        let Some(call) = nodes.iter().filter_map(first_saved).min_by_key(|call| call.got) else {
            continue;
        };
        let count = |item| holders(history, &tenures(history, item), call.sent, call.got).len();
        let most = history.items(name).map(count).max().unwrap_or(0);
        verdict.case(most >= needed(history, call.sent, call.got), || {
            format!(
                "{} called task {name} saved at {}, with {most} copies",
                call.node,
                history.time(call.got)
            )
        });
    }
}

/// In the end every loss is repaired, and two nodes give the bytes of all that was ever saved
/// and not released.
pub fn survives(history: &History, verdict: &mut Verdict) {
    for (fault, span) in &history.losses {
        verdict.case(span.end < NEVER, || {
            format!(
                "{:?} of {:?} at {} was never repaired",
                fault.kind,
                fault.nodes,
                history.time(fault.from)
            )
        });
    }
    let mut readers = BTreeMap::<_, BTreeSet<_>>::new();
    for (_, call) in history.calls.iter().filter(|(_, call)| Some(call.sent) >= history.settled) {
        if let Exchange::Read { outcome: Outcome::Done(read), .. } = &call.exchange {
            readers.entry(&read.received).or_default().insert(&call.node);
        }
    }
    for item in history.saved.keys().filter(|item| history.kept_until(item) == NEVER) {
        let readers = readers.remove(item).unwrap_or_default();
        verdict.case(readers.len() >= 2, || {
            format!("{item} was saved, but in the end only {readers:?} gave it")
        });
    }
}

/// In the end, the duty to keep raw data lies with the landers, which have room for it all.
pub fn drains(history: &History, verdict: &mut Verdict) {
    let is_lander =
        |name: &String| history.number(name).is_ok_and(|node| !history.header.nodes[node].rover);
    let is_kept =
        |item: &&&Item| history.puts.contains_key(item.name()) && history.kept_until(item) == NEVER;
    for &item in history.saved.keys().filter(is_kept) {
        let copies = history.ids().filter_map(|node| history.last(&history.copies, item, node));
        let keepers = BTreeSet::from_iter(copies.flat_map(|copy| &copy.keepers));
        verdict.case(keepers.iter().filter(|name| is_lander(name)).count() >= 2, || {
            format!("in the end {item} is kept by {keepers:?}")
        });
    }
}

/// Everything that any node lists, or ever called saved, is listed by two.
pub fn listed_twice(history: &History, verdict: &mut Verdict) {
    for item in history.copies.keys().filter(|item| history.kept_until(item) == NEVER) {
        let count = history.last_copies(item);
        let lost_unsaved = count == 0 && !history.saved.contains_key(item);
        verdict.case(count >= 2 || lost_unsaved, || format!("{item} is on {count} nodes"));
    }
}

/// Raw data that a rover acknowledged or listed leaves it only when two other nodes have it.
/// Once it is released they may delete theirs first, but none can have had it across a cut.
pub fn raw(history: &History, verdict: &mut Verdict) {
    for (producer, put) in history.all_puts() {
        let Exchange::Put { item, outcome, .. } = &put.exchange else { continue };
        let tenures = tenures(history, item);
        let mut deleted = |node: usize, had: Ms, missing: usize| {
            let (call, _) = history.polls[node][missing];
            let gone = row(&history.copies, item, node, missing).is_none();
            if gone && history.header.nodes[node].rover && !history.lost_data(node, had, call.got) {
                let mut others = holders(history, &tenures, had, call.got);
                let throughout =
                    |f: &&&Fault| f.kind == FaultKind::Cut && f.spans(put.sent, call.got);
                for cut in history.faults.iter().filter(throughout) {
                    others.retain(|other| !cut.separates(other, &put.node));
                }
                others.remove(history.name(node));
                verdict.case(others.len() >= needed(history, had, call.got), || {
                    let (from, to) = (history.time(had), history.time(call.got));
                    format!(
                        "{} dropped {item} between {from} and {to}, when only {others:?} had it",
                        call.node
                    )
                });
            }
        };
        if let Some(poll) =
            history.poll_after(producer, put.got).filter(|_| outcome.done().is_some())
        {
            deleted(producer, put.sent, poll);
        }
        for (&node, series) in history.copies.get(item).into_iter().flatten() {
            for (polls, _) in series.iter().filter(|(polls, _)| polls.end < usize::MAX) {
                deleted(node, history.polls[node][polls.end - 1].0.sent, polls.end);
            }
        }
    }
}
