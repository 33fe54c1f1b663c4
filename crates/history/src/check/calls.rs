//! What the manual promises of single calls.

use std::collections::BTreeMap;

use corvid_api::{Code, TaskState};

use super::history::row;
use super::{History, Verdict};
use crate::record::*;

/// An acknowledged put, plan, cancel or withdrawal stays on its node through anything but a loss of its disk.
pub fn durable(history: &History, verdict: &mut Verdict) {
    for &(node, call) in history.calls.iter().filter(|(_, call)| call.is_done()) {
        let mut polls = history.polls_since(node, call);
        let (name, missing) = match &call.exchange {
            // A rover may evict it, which `raw` judges. Landers have room for everything.
            Exchange::Put { item, .. } if !history.header.nodes[node].rover => {
                // A full file system makes even a lander evict.
                let full = |f: &Fault| f.kind == FaultKind::FullDisk && f.hits(&call.node);
                let due = |&(_, at): &(usize, Ms)| {
                    at < history.kept_until(item) && !history.any_fault(call.sent, at, full)
                };
                let mut polls = polls.take_while(due);
                (
                    item.name(),
                    polls.find(|&(poll, _)| row(&history.copies, item, node, poll).is_none()),
                )
            }
            Exchange::Submit { job, .. } => {
                let lacks = |poll, task| row(&history.tokens, task, node, poll).is_none();
                (
                    &*job.name,
                    polls.find(|&(poll, _)| job.tasks.iter().any(|task| lacks(poll, &task.name))),
                )
            }
            Exchange::Order { order: order @ (Order::Cancel | Order::Withdraw), name, .. } => {
                let undone = |token: &Token| match order {
                    Order::Cancel => token.state == TaskState::Waiting,
                    _ => !token.withdrawn,
                };
                let lacks = |&(poll, at): &(usize, Ms)| {
                    at < history.retried_at(name)
                        && row(&history.tokens, name, node, poll).is_none_or(undone)
                };
                (&**name, polls.find(lacks))
            }
            _ => continue,
        };
        verdict.refute(missing.map(|(_, at)| {
            let (said, at) = (history.time(call.got), history.time(at));
            format!(
                "{} acknowledged a change to {name} at {said}, and lacked it at {at}",
                call.node
            )
        }));
    }
}

/// A node refuses other bytes under a name that it has just stored.
pub fn names(history: &History, verdict: &mut Verdict) {
    for &(node, call) in &history.calls {
        let Exchange::Rebind { item, outcome } = &call.exchange else { continue };
        let bound = history.puts.get(item.name()).map_or(call.sent, |(_, put)| put.sent);
        if matches!(outcome, Outcome::Done(()) | Outcome::Refused(Code::NameTaken))
            && !history.lost_data(node, bound, call.got)
        {
            verdict.case(outcome.done().is_none(), || {
                format!("{} bound a name again, to {item}", call.node)
            });
        }
    }
}

/// A node that has two nodes' different bytes under one name flags it, and gives a reader neither.
/// Raw data that was put once is never flagged.
pub fn clash(history: &History, verdict: &mut Verdict) {
    let has_both = |name, node, polls: [usize; 2]| {
        let has = |item| polls.iter().all(|&poll| row(&history.copies, item, node, poll).is_some());
        let [from, to] = polls.map(|poll| history.polls[node][poll].0);
        history.items(name).filter(|&item| has(item)).count() > 1
            && !history.lost_data(node, from.sent, to.got)
    };
    for (_, put) in &history.rivals {
        let Exchange::Put { item, .. } = &put.exchange else { continue };
        for &node in history.copies.get(item).into_iter().flat_map(BTreeMap::keys) {
            // A poll lists the flags after the datasets, so both must still be there in the next.
            let mut polls = (1..history.polls[node].len())
                .filter(|&next| has_both(item.name(), node, [next - 1, next]))
                .peekable();
            if polls.peek().is_some() {
                let unflagged =
                    polls.find(|next| row(&history.flags, &item.0, node, next - 1).is_none());
                verdict.refute(unflagged.map(|next| {
                    let (call, _) = history.polls[node][next - 1];
                    let at = history.time(call.got);
                    format!("{} had both sides of {} at {at}, and no flag", call.node, item.name())
                }));
            }
        }
    }
    for &(node, call) in &history.calls {
        let Exchange::Read { name, plain: true, outcome } = &call.exchange else { continue };
        let polls = history.poll_by(node, call.sent).zip(history.poll_after(node, call.got));
        if history.puts.contains_key(&**name)
            && polls.is_some_and(|polls| has_both(name, node, polls.into()))
        {
            verdict.case(outcome.done().is_none(), || {
                let at = history.time(call.got);
                format!("{} chose one side of {name} for a reader at {at}", call.node)
            });
        }
    }
    for name in history.flags.keys().filter(|name| history.puts.contains_key(name.as_str())) {
        verdict
            .case(history.items(name).count() > 1, || format!("{name} is flagged, with one hash"));
    }
}

/// A node that has not synced since it started says so, and serves no result.
pub fn catch_up(history: &History, verdict: &mut Verdict) {
    for &(node, call) in &history.calls {
        let Exchange::Read { name, outcome, .. } = &call.exchange else { continue };
        let polls = history.poll_by(node, call.sent).zip(history.poll_after(node, call.got));
        let Some((before, after)) = polls else { continue };
        let [(_, before), (_, after)] = [before, after].map(|poll| history.polls[node][poll]);
        if before.start == after.start && !after.caught_up && history.tasks.contains_key(&**name) {
            verdict.case(outcome.done().is_none(), || {
                let at = history.time(call.got);
                format!("{} served {name} at {at}, before it had caught up", call.node)
            });
        }
    }
    for cut in history.faults.iter().filter(|f| f.kind == FaultKind::Cut && f.nodes.len() == 1) {
        let Some(node) = cut.nodes.first().and_then(|name| history.number(name).ok()) else {
            continue;
        };
        let mut alone =
            history.polls[node].iter().filter(|(call, _)| cut.spans(call.sent, call.got));
        let Some((_, first)) = alone.next() else { continue };
        for (call, poll) in alone.filter(|(_, poll)| poll.start != first.start) {
            verdict.case(!poll.caught_up, || {
                let at = history.time(call.got);
                format!("{} had been alone since it started, yet was caught up at {at}", call.node)
            });
        }
    }
}

/// A node neither ends nor restarts by itself, and answers in the end.
pub fn stays_up(history: &History, verdict: &mut Verdict) {
    for (node, at, status) in &history.exits {
        verdict.case(false, || format!("{node} ended at {} with {status}", history.time(*at)));
    }
    for (node, polls) in history.polls.iter().enumerate() {
        let name = history.name(node);
        for pair in polls.windows(2).filter(|pair| pair[0].1.start != pair[1].1.start) {
            // After a commit that fails for lack of room, a node starts again from its disk.
            let restarts = |f: &Fault| {
                f.hits(name) && (f.kind.stops_the_node() || f.kind == FaultKind::FullDisk)
            };
            verdict.case(history.any_fault(pair[0].0.sent, pair[1].0.got, restarts), || {
                format!("{name} restarted by itself before {}", history.time(pair[1].0.got))
            });
        }
        let destroyed =
            history.any_fault(0, NEVER, |f| f.kind == FaultKind::Destroy && f.hits(name));
        verdict.case(destroyed || history.is_alive(node), || {
            format!("{name} did not answer in the end")
        });
    }
}
