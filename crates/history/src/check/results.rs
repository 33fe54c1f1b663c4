//! Promise 3, and that the bytes are right.

use std::collections::{BTreeMap, BTreeSet};

use corvid_api::TaskState;

use super::history::{row, row_of};
use super::{History, Verdict};
use crate::record::*;
use crate::work::{Kind, raw_bytes};

/// Over all nodes and all time, a task has one accepted hash.
pub fn accepted(history: &History, verdict: &mut Verdict) {
    let mut first = BTreeMap::new();
    for (item, call) in &history.accepted {
        let (other, by) = *first.entry(item.name()).or_insert((item, call));
        verdict.case(other == item, || {
            format!("{} accepted {other}, and {} {item}", by.node, call.node)
        });
    }
}

/// A node that called a task accepted never calls it anything else, unless its disk is old and it
/// says so, or has yet to relearn it. Nor does it stop listing the task, unless it has lost its disk.
pub fn never_taken_back(history: &History, verdict: &mut Verdict) {
    for (name, nodes) in &history.tokens {
        for (&node, series) in nodes {
            let is_accepted = |token: &Token| token.state == TaskState::Accepted;
            let Some(first) = series.iter().position(|(_, token)| is_accepted(token)) else {
                continue;
            };
            let said = history.polls[node][series[first].0.start].0;
            let others = series[first..].iter().filter(|(_, token)| !is_accepted(token));
            let mut polls = others.flat_map(|(polls, _)| history.span(node, polls));
            let undone = polls.find(|(call, poll)| {
                poll.caught_up || !history.lost_data(node, said.sent, call.got)
            });
            let next_polls = series[first..].iter().map(|(polls, _)| polls.end);
            let unlisted = next_polls.filter(|&poll| row_of(series, poll).is_none());
            let forgotten = unlisted
                .filter_map(|poll| history.polls[node].get(poll))
                .find(|(call, _)| !history.lost_data(node, said.sent, call.got));
            let undone = undone.or(forgotten);
            verdict.case(undone.is_none(), || {
                let [from, to] =
                    [said.got, undone.map_or(0, |(call, _)| call.got)].map(|at| history.time(at));
                format!("{} called {name} accepted at {from}, but not at {to}", said.node)
            });
        }
    }
}

/// Two saved results that differ end up flagged where the plan was submitted. If they differ
/// because an input did, the flag may be on that input. Runs that cannot differ are never flagged.
pub fn flagged(history: &History, verdict: &mut Verdict) {
    for (name, (task, submits)) in &history.tasks {
        let sides = history.items(name).filter(|item| history.saved.contains_key(item)).count();
        for &(node, _) in submits.iter().filter(|_| sides > 1) {
            if history.last(&history.tokens, &task.name, node).is_none() {
                continue;
            }
            let is_flagged = |name| {
                history.last(&history.tokens, name, node).is_some_and(|token| token.flagged)
                    && history.last(&history.flags, name, node).is_some()
            };
            let mut disputed = task.inputs.iter().filter(|input| history.items(input).count() > 1);
            verdict.case(is_flagged(&task.name) || disputed.any(is_flagged), || {
                format!(
                    "{name} has {sides} results that differ, and {} does not flag it",
                    history.name(node)
                )
            });
        }
        if cannot_differ(history, name) {
            let flagged = history.flags.contains_key(&task.name);
            verdict.case(!flagged, || format!("{name} was flagged, though its runs cannot differ"));
        }
    }
}

/// Whether it is a task that only joins raw data, none of which was put with two contents.
pub fn cannot_differ(history: &History, name: &str) -> bool {
    history.tasks.get(name).is_some_and(|(task, _)| {
        task.kind == Kind::Join
            && task.inputs.iter().all(|input| {
                history.puts.contains_key(&**input) && history.items(input).count() < 2
            })
    })
}

/// A `verify` task whose runs never match is never accepted.
pub fn verify(history: &History, verdict: &mut Verdict) {
    for (task, _) in
        history.tasks.values().filter(|(task, _)| task.verify && task.kind == Kind::Noise)
    {
        let mut tokens = history.rows(&history.tokens, &task.name);
        let accepted = tokens.any(|token| token.state == TaskState::Accepted)
            || history.accepted.keys().any(|item| item.name() == task.name);
        verdict.case(!accepted, || format!("{} was accepted, though no two runs match", task.name));
    }
}

/// Every byte read has the hash claimed for it. Every hash is one that was put, or that the task
/// can give. An accepted result is built on accepted inputs.
pub fn answers(history: &History, verdict: &mut Verdict) {
    let mut seen: BTreeSet<&Item> =
        history.copies.keys().chain(history.saved.keys()).copied().collect();
    let mut sent = BTreeSet::new();
    for (_, call) in &history.calls {
        match &call.exchange {
            Exchange::Read {
                outcome: Outcome::Done(Reading { claimed, received, .. }), ..
            } => {
                verdict.case(claimed == received, || {
                    format!("{} sent {received} as {claimed}", call.node)
                });
                seen.insert(claimed);
            }
            Exchange::Put { item, outcome, .. } | Exchange::Rebind { item, outcome } => {
                if matches!(
                    outcome,
                    Outcome::Done(())
                        | Outcome::Silence
                        | Outcome::Refused(corvid_api::Code::Unavailable)
                ) {
                    sent.insert(item.clone());
                }
            }
            _ => {}
        }
    }

    let mut grounded = BTreeSet::new();
    for (_, call) in &history.calls {
        let Exchange::Submit { job, .. } = &call.exchange else { continue };
        // For each name: the bytes that any run could have read, and that a final one could.
        let (mut any, mut sound) = (BTreeMap::new(), BTreeMap::new());
        for input in job.tasks.iter().flat_map(|task| &task.inputs) {
            if let Some((_, Call { exchange: Exchange::Put { size, .. }, .. })) =
                history.puts.get(&**input)
            {
                any.insert(&**input, vec![raw_bytes(input, *size)]);
            }
        }
        sound.clone_from(&any);
        for task in &job.tasks {
            let item = |bytes: &Vec<u8>| Item::of(&task.name, bytes);
            let outputs = task.outputs(|input| any.get(input).map_or(&[], Vec::as_slice));
            sent.extend(outputs.iter().map(item));
            any.insert(&task.name, outputs);
            let mut outputs = task.outputs(|input| sound.get(input).map_or(&[], Vec::as_slice));
            grounded.extend(outputs.iter().map(item));
            outputs.retain(|bytes| history.accepted.contains_key(&item(bytes)));
            sound.insert(&task.name, outputs);
        }
    }

    // A fleet that was driven before has names of which this record knows nothing.
    let ours: BTreeSet<_> = sent.iter().map(Item::name).collect();
    let is_noise = |name| history.tasks.get(name).is_some_and(|(task, _)| task.kind == Kind::Noise);
    let ours = |name| (ours.contains(name) || history.tasks.contains_key(name)) && !is_noise(name);
    for item in seen.into_iter().filter(|item| ours(item.name())) {
        verdict.case(sent.contains(item), || {
            format!("{item} is not what was put, or what its task gives")
        });
        if history.accepted.contains_key(item) && sent.contains(item) {
            verdict.case(grounded.contains(item), || {
                format!("{item} is accepted, but an input of it is not")
            });
        }
    }
}

/// Whether the node listed a result for the task in this poll, on two nodes or final.
pub fn has_saved(history: &History, task: &String, node: usize, poll: usize) -> bool {
    let token = row(&history.tokens, task, node, poll);
    token.is_some_and(|token| matches!(token.state, TaskState::Saved | TaskState::Accepted))
}
