//! What a planner's orders promise: cancels, retries, amendments, withdrawals and redos.

use std::collections::BTreeMap;

use corvid_api::{Code, TaskState};

use super::history::row;
use super::{History, Verdict};
use crate::record::*;
use crate::work::Job;

/// If every node that follows a task had it as cancelled before its input existed, it does not run
/// until it is retried.
pub fn cancel(history: &History, verdict: &mut Verdict) {
    for (_, call, name) in history.orders(Order::Cancel) {
        let Some((task, _)) = history.tasks.get(&**name) else { continue };
        let Some((_, put)) = task.inputs.first().and_then(|input| history.puts.get(&**input))
        else {
            continue;
        };
        let Some(followers) = history.tokens.get(name) else { continue };
        let heard = |&node| {
            let token = history
                .poll_by(node, put.sent)
                .and_then(|poll| row(&history.tokens, name, node, poll));
            token.is_some_and(|token| token.state == TaskState::Cancelled)
        };
        if followers.keys().all(heard) && !history.under_repair(call.sent, put.got) {
            let copies = history.items(&task.name).flat_map(|item| &history.copies[item]);
            let listed = copies.map(|(&node, series)| history.polls[node][series[0].0.start].0.got);
            verdict.case(listed.min().is_none_or(|at| at >= history.retried_at(name)), || {
                format!("{name} ran after every node had it as cancelled")
            });
        }
    }
}

/// A node that took a retry no longer lists the task as cancelled. `agreement` has the others follow
/// it, and `finishes` has the task run.
pub fn retry(history: &History, verdict: &mut Verdict) {
    for (node, call, name) in history.orders(Order::Retry) {
        stands(history, verdict, (node, call, name), NEVER, |token| {
            token.state != TaskState::Cancelled
        });
    }
}

/// A node lists the priority that it was given, until another is given anywhere.
pub fn amended(history: &History, verdict: &mut Verdict) {
    let mut overruled = BTreeMap::new();
    for &(order, node, call, name) in history.orders.iter().rev() {
        let Order::Priority(priority) = order else { continue };
        let until = overruled.insert(name, call.sent).unwrap_or(NEVER);
        stands(history, verdict, (node, call, name), until, |token| {
            token.priority == priority || token.state == TaskState::Accepted
        });
    }
}

/// Each listing of a node that acknowledged an order shows it.
fn stands(
    history: &History,
    verdict: &mut Verdict,
    (node, call, name): (usize, &Call, &String),
    until: Ms,
    shows: impl Fn(&Token) -> bool,
) {
    if call.is_done() {
        let polls = history.polls_since(node, call).take_while(|&(_, at)| at < until);
        let mut rows =
            polls.filter_map(|(poll, at)| Some((row(&history.tokens, name, node, poll)?, at)));
        verdict.refute(rows.find(|(token, _)| !shows(token)).map(|(token, at)| {
            let (said, at) = (history.time(call.got), history.time(at));
            format!(
                "{} took an order for {name} at {said}, and at {at} listed {token:?}",
                call.node
            )
        }));
    }
}

/// A redo makes no task but the chosen one and those built on it. `durable`, `finishes` and
/// `answers` hold it to those, as they do any plan.
pub fn redo(history: &History, verdict: &mut Verdict) {
    for (_, call) in history.calls.iter().filter(|(_, call)| call.is_done()) {
        let Exchange::Submit { job: job @ Job { redo: true, .. }, .. } = &call.exchange else {
            continue;
        };
        let prefix = format!("{}/", job.name);
        let mut listed = history.tokens.keys().filter(|name| name.starts_with(&prefix));
        let stray = listed.find(|name| !history.tasks.contains_key(name.as_str()));
        verdict.refute(stray.map(|name| format!("{name} is not built on what was redone")));
    }
}

/// A node that knows of a withdrawal refuses a plain read of the result, and of what is built on it.
pub fn withdrawn(history: &History, verdict: &mut Verdict) {
    for &(node, call) in &history.calls {
        let Exchange::Read { name, plain: true, outcome } = &call.exchange else { continue };
        let Some((task, _)) = history.tasks.get(&**name) else { continue };
        let Some(poll) = history.poll_by(node, call.sent) else { continue };
        let is_withdrawn = |name: &&String| {
            row(&history.tokens, *name, node, poll).is_some_and(|token| token.withdrawn)
        };
        let Some(cause) = task.inputs.iter().chain([name]).find(is_withdrawn) else { continue };
        if matches!(outcome, Outcome::Done(_) | Outcome::Refused(Code::Withdrawn))
            && !history.lost_data(node, history.polls[node][poll].0.sent, call.got)
        {
            verdict.case(outcome.done().is_none(), || {
                let at = history.time(call.got);
                format!("{} served {name} at {at}, knowing that {cause} is withdrawn", call.node)
            });
        }
    }
}
