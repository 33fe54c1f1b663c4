//! What the manual promises of single calls.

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

/// A node refuses other bytes under a name that it took, even if it has deleted its copy.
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
