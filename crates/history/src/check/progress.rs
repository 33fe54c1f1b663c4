//! Work gets done: in a group without the absent nodes (promise 4), and everywhere in the end.

use std::collections::{BTreeMap, BTreeSet};

use corvid_api::{Code, TaskState};

use super::history::row;
use super::results::has_saved;
use super::room::crowded_by_a_put;
use super::{History, Verdict};
use crate::record::*;
use crate::work::{Kind, Task};

/// Mission seconds in which a group must save what it is given. The manual allows a pack two
/// minutes before it leaves, once for the input and once for the result, and agreement one.
pub const PATIENCE_S: f64 = 300.0;
/// Mission seconds for which a result stays on a node that announced it.
const READABLE_S: f64 = 600.0;

/// While others are out of reach, a group saves its puts, and runs and saves the tasks for them.
pub fn group(history: &History, verdict: &mut Verdict) {
    for (node, put) in history.all_puts() {
        let Exchange::Put { item, outcome: Outcome::Done(()), .. } = &put.exchange else {
            continue;
        };
        // What is released can be saved and deleted between two polls.
        let group = steady_group(history, node, put);
        if let Some((_, due)) = group.filter(|(_, due)| due.got < history.kept_until(item)) {
            let saved = history.saved.get(item).is_some_and(|call| call.sent <= due.got);
            verdict.case(saved, || {
                format!(
                    "{} took {item} at {}, and it was not saved by {}",
                    put.node,
                    history.time(put.got),
                    history.time(due.got)
                )
            });
        }
    }
    for Simple { task, node, submit, producer } in simple_tasks(history) {
        let Some((group, due)) = steady_group(history, node, submit) else { continue };
        if group.contains(&producer) {
            let poll = history.poll_by(node, due.got).unwrap_or_default();
            verdict.case(has_saved(history, &task.name, node, poll), || {
                format!(
                    "{} took {} at {}, and had no saved result by {}",
                    submit.node,
                    task.name,
                    history.time(submit.got),
                    history.time(due.got)
                )
            });
        }
    }
}

/// Acceptance goes on with no operator, after any faults, and while two rovers are absent. Those
/// must have left a fleet that was whole, since a term that is changing needs more of its witnesses.
pub fn resumes(history: &History, verdict: &mut Verdict) {
    for Simple { task, node, submit, producer } in simple_tasks(history) {
        let patience = history.header.real(PATIENCE_S);
        let Some(poll) = history.poll_after(node, submit.got + patience) else { continue };
        let (from, due) =
            (submit.sent.saturating_sub(history.minute()), history.polls[node][poll].0);
        let lasting = Vec::from_iter(history.faults.iter().filter(|f| f.overlaps(from, due.got)));
        let calm =
            lasting.iter().map(|f| f.from.saturating_sub(history.minute())).fold(from, Ms::min);
        let is_absence = |f: &Fault| matches!(f.kind, FaultKind::Cut | FaultKind::Destroy);
        let unsteady = |f: &Fault| !is_absence(f) || !f.spans(from, due.got);
        let group = history.group(node, from, due.got);
        let absent = Vec::from_iter(history.ids().filter(|other| !group.contains(other)));
        let can_do_without = absent.len() <= (history.ids().len() / 3).min(2)
            && absent.iter().all(|&other| history.header.nodes[other].rover && other != producer);
        if can_do_without && task.kind == Kind::Join && !history.any_fault(calm, due.got, unsteady)
        {
            let token = row(&history.tokens, &task.name, node, poll);
            verdict.case(token.is_some_and(|token| token.state == TaskState::Accepted), || {
                let [took, at] = [submit.got, due.got].map(|at| history.time(at));
                format!(
                    "{} took {} at {took}, and at {at} has it as {token:?}",
                    due.node, task.name
                )
            });
        }
    }
}

/// A task that was submitted once, needs one run, and is near its one input, which was put before.
struct Simple<'a> {
    task: &'a Task,
    node: usize,
    submit: &'a Call,
    producer: usize,
}

fn simple_tasks<'a>(history: &History<'a>) -> impl Iterator<Item = Simple<'a>> {
    let stopped = stopped(history);
    history.tasks.values().filter_map(move |&(task, ref submits)| {
        let (&[(node, submit)], [input]) = (&submits[..], &task.inputs[..]) else { return None };
        let &(producer, put) = history.puts.get(&**input)?;
        let is_plain = !task.verify && !stopped.contains(&task.name);
        let is_fed = put.got <= submit.sent && put.is_done() && submit.is_done();
        (is_plain && is_fed && history.name(producer) == task.near).then_some(Simple {
            task,
            node,
            submit,
            producer,
        })
    })
}

/// The node's group, and its first poll once patience has run out. `None` unless some node is
/// absent, no fault began or ended from a minute before the call, and two landers give it room.
fn steady_group<'a>(
    history: &History<'a>,
    node: usize,
    call: &Call,
) -> Option<(BTreeSet<usize>, &'a Call)> {
    let poll = history.poll_after(node, call.got + history.header.real(PATIENCE_S))?;
    let (from, due) = (call.sent.saturating_sub(history.minute()), history.polls[node][poll].0);
    let unsteady = |f: &Fault| f.kind == FaultKind::FullDisk || !f.spans(from, due.got);
    if history.any_fault(from, due.got, unsteady) || !history.any_fault(from, due.got, |_| true) {
        return None;
    }
    let group = history.group(node, from, due.got);
    let landers = group.iter().filter(|&&other| !history.header.nodes[other].rover).count();
    (landers >= 2 && group.len() < history.ids().len()).then_some((group, due))
}

/// The tasks that a planner no longer wants, or whose retry a lost disk may have taken.
fn stopped<'a>(history: &History<'a>) -> BTreeSet<&'a String> {
    let mut stopped: BTreeSet<_> = history.orders(Order::Cancel).map(|(.., task)| task).collect();
    for (node, retry, task) in history.orders(Order::Retry) {
        let cancelled = |node| {
            let token = history.last(&history.tokens, task, node);
            token.is_some_and(|token| token.state == TaskState::Cancelled)
        };
        let lost = history.lost_data(node, retry.sent, NEVER) && history.ids().any(cancelled);
        if retry.is_done() && !lost {
            stopped.remove(task);
        }
    }
    stopped.extend(history.orders(Order::Withdraw).map(|(.., task)| task));
    stopped
}

/// The tasks that must end accepted, each with a node where it was submitted.
fn owed<'a>(history: &History<'a>) -> Vec<(&'a Task, usize)> {
    let mut owed = feasible(history);
    // A plan that only a lost disk knew is gone, and `durable` judges other losses.
    owed.retain(|&(task, node)| history.last(&history.tokens, &task.name, node).is_some());
    owed
}

/// The tasks that can be accepted, each with a node where it was submitted.
pub fn feasible<'a>(history: &History<'a>) -> Vec<(&'a Task, usize)> {
    let stopped = stopped(history);
    let exists = |name| history.items(name).any(|item| history.last_copies(item) > 0);
    let (mut feasible, mut possible) = (Vec::new(), BTreeSet::new());
    // What was submitted at a retired node is owed by the one that takes over.
    let serves = |call: &Call| history.orders(Order::Retire).all(|(.., lost)| *lost != call.node);
    for &(node, call) in history.calls.iter().filter(|(_, call)| call.is_done() && serves(call)) {
        let Exchange::Submit { job, .. } = &call.exchange else { continue };
        for task in &job.tasks {
            let fed = |input: &'a String| {
                possible.contains(input) || (history.puts.contains_key(&**input) && exists(input))
            };
            let may_fail = task.kind == Kind::Broken || (task.verify && task.kind != Kind::Join);
            if !may_fail && !stopped.contains(&task.name) && task.inputs.iter().all(fed) {
                possible.insert(&task.name);
                feasible.push((task, node));
            }
        }
    }
    feasible
}

/// Every task whose inputs exist is accepted where it was submitted.
pub fn accepts(history: &History, verdict: &mut Verdict) {
    for (task, node) in owed(history) {
        let token = history.last(&history.tokens, &task.name, node);
        verdict.case(token.is_some_and(|token| token.state == TaskState::Accepted), || {
            format!("in the end {} has {} as {token:?}", history.name(node), task.name)
        });
    }
}

/// A task that any node has called failed is not accepted before a retry of it is sent.
pub fn stays_failed(history: &History, verdict: &mut Verdict) {
    for (name, nodes) in &history.tokens {
        let first = |state| {
            let said = nodes.iter().filter_map(|(&node, series)| {
                let (polls, _) = series.iter().find(|(_, token)| token.state == state)?;
                Some(history.polls[node][polls.start].0)
            });
            said.min_by_key(|call| call.got)
        };
        let Some(failed) = first(TaskState::Failed) else { continue };
        let accepted = first(TaskState::Accepted).filter(|it| it.got < history.retried_at(name));
        verdict.refute(accepted.map(|accepted| {
            format!("{} called {name} failed, and {} accepted", failed.node, accepted.node)
        }));
    }
}

/// A task whose program always fails has no result, and ends failed where it was submitted.
pub fn failed(history: &History, verdict: &mut Verdict) {
    for (task, submits) in history.tasks.values().filter(|(task, _)| task.kind == Kind::Broken) {
        let result = history.items(&task.name).next();
        verdict.refute(result.map(|item| format!("{item} is the result of a run that failed")));
        for &(node, submit) in submits {
            let Some(token) = history.last(&history.tokens, &task.name, node) else { continue };
            verdict.case(token.state == TaskState::Failed, || {
                format!("in the end {} has {} as {token:?}", submit.node, task.name)
            });
        }
    }
}

/// The feeds there and at its `deliver` nodes have also announced it, and its bytes were there to
/// be read.
pub fn finishes(history: &History, verdict: &mut Verdict) {
    accepts(history, verdict);
    announcements_hold(history, verdict);
    let given = given(history);
    for (task, home) in owed(history) {
        // A disk that was lost may have been the only one to know of this node's submission.
        let forgot = |(at, submit): &(usize, &Call)| {
            *at == home && history.lost_data(home, submit.sent, NEVER)
        };
        let twins = &history.tasks[&*task.name].1;
        let home = (twins.len() == 1 || !twins.iter().any(forgot)).then_some(home);
        let others = task.deliver.iter().filter_map(|name| history.number(name).ok());
        for node in others.filter(|&node| history.is_alive(node)).chain(home) {
            verdict.case(given.contains(&(&*task.name, node)), || {
                format!("{} never announced and gave {}", history.name(node), task.name)
            });
        }
    }
}

/// Each result with each node that has announced it and given its bytes.
pub fn given<'a>(history: &History<'a>) -> BTreeSet<(&'a str, usize)> {
    let (mut announced, mut read) = (BTreeSet::new(), BTreeSet::new());
    for &(node, call) in &history.calls {
        match &call.exchange {
            Exchange::Final(item) => announced.insert((item.name(), node)),
            Exchange::Read { name, outcome: Outcome::Done(_), .. } => read.insert((&**name, node)),
            _ => continue,
        };
    }
    &announced & &read
}

/// A read that follows an announcement at once finds the result, unless the node stopped between.
/// New raw data may take its room, but then a fetch must bring it back.
fn announcements_hold(history: &History, verdict: &mut Verdict) {
    let (mut unread, mut awaited) = (BTreeMap::new(), BTreeMap::new());
    // For each node, the earliest that the events of its feed's last answer can have arisen.
    let mut arose = vec![NEVER; history.ids().len()];
    let evidence = |name: &str, feed: &Call, read: &Call| {
        let [said, at] = [feed.got, read.got].map(|at| history.time(at));
        format!("{} announced {name} at {said}, and lacked it at {at}", read.node)
    };
    for &(node, call) in &history.calls {
        match &call.exchange {
            Exchange::Feed { since } => arose[node] = *since,
            Exchange::Final(item) => drop(unread.insert((item.name(), node), call)),
            Exchange::Read { name, outcome, .. } => {
                let key = (&**name, node);
                if outcome.done().is_some() {
                    awaited.remove(&key);
                }
                let Some(feed) = unread.remove(&key) else { continue };
                let stops = |f: &Fault| f.kind.stops_the_node() && f.hits(&call.node);
                if !history.any_fault(feed.sent, call.got, stops) {
                    let gone = *outcome == Outcome::Refused(Code::NotHere);
                    let crowded = gone
                        && crowded_by_a_put(history, node, arose[node].min(feed.sent), call.got);
                    verdict.case(!gone || crowded, || evidence(name, feed, call));
                    if crowded {
                        awaited.insert(key, (feed, call));
                    }
                }
            }
            _ => {}
        }
    }
    for ((name, node), (feed, read)) in awaited {
        verdict.case(!history.is_alive(node), || evidence(name, feed, read) + ", and ever since");
    }
}

/// A node lists a result for 10 minutes after it announced it, unless new raw data takes its room.
pub fn readable(history: &History, verdict: &mut Verdict) {
    let mut arose = vec![0; history.ids().len()];
    for &(node, call) in &history.calls {
        let item = match &call.exchange {
            Exchange::Feed { since } => {
                arose[node] = *since;
                continue;
            }
            Exchange::Final(item) => item,
            _ => continue,
        };
        let (mut had, ends) = (arose[node], arose[node] + history.header.real(READABLE_S));
        let restarts = |f: &Fault| f.kind == FaultKind::Crash && f.hits(&call.node);
        let due = |&(_, at): &(usize, Ms)| at < ends && !history.any_fault(call.sent, at, restarts);
        let mut evidence = None;
        for (poll, at) in history.polls_since(node, call).take_while(due) {
            if row(&history.copies, item, node, poll).is_none() {
                evidence = (!crowded_by_a_put(history, node, had, at)).then(|| {
                    let [said, at] = [call.got, at].map(|at| history.time(at));
                    format!("{} announced {item} at {said}, and had dropped it by {at}", call.node)
                });
                break;
            }
            had = history.polls[node][poll].0.sent;
        }
        verdict.refute(evidence);
    }
}
