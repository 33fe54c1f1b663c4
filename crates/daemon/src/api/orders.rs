//! Cancelling, amending, retrying, withdrawing and redoing tasks.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use corvid_api::{
    self as model, Action, Code, OrderQuery, Ordered, Redo, Selection, Submitted, limits, words,
};
use corvid_core::ids::PlanId;
use corvid_core::io::{Command, Order, Reply};
use corvid_core::ledger::BatchId;
use corvid_core::ledger::deeds::Deed;
use corvid_core::ledger::runs::ranges_of;
use corvid_core::node::inspect::{Bar, Inspector, Stage};
use corvid_core::plan::{MAX_PRIORITY, Plan, check_name};

use super::authors::Author;
use super::extract::{self, Posted, Query};
use super::ran_on::Replaced;
use super::refusal::{Result, invalid, refuse};
use super::{Api, revisions, view};
use crate::handle::Stopped;

/// An order for millions of tasks is given in parts, so that the node's loop goes on in between.
const BATCHES_A_TURN: u32 = 32;
/// Each run of alike tasks takes up to 200 bytes on every node.
const MOST_RUNS: usize = 1_000_000;
/// An order that adds no more than this is always taken.
const FEW_RUNS: usize = 2_000;

/// Cancel, amend, retry or withdraw tasks
///
/// Answers once the order is fsynced on this node. It reaches the others with the tokens. Of a
/// standing plan `survey`, `plan` can name `survey-3`, `survey-3..5`, `survey-3..` or, for the repeat
/// that is under way and all later ones, `survey`.
#[utoipa::path(
    post, path = "/v1/orders", params(OrderQuery), request_body = model::Order,
    responses((status = 200, body = Ordered)),
)]
pub async fn order(
    State(api): State<Api>,
    author: Author,
    Query(query): Query<OrderQuery>,
    Posted(mut request): Posted<model::Order>,
) -> Result<Json<Ordered>> {
    let orders = match request.action {
        Action::Amend { priority, deadline_s } => {
            vec![check(Action::DeadlineS(deadline_s))?, check(Action::Priority(priority))?]
        }
        action => vec![check(action)?],
    };
    request.tasks = api.aim(request.tasks, &orders[0]).await?;
    // On a task of its own, so that a client which hangs up leaves no half of an order.
    let giving = tokio::spawn(async move {
        let (mut commands, mut deeds, mut chosen) = (Vec::new(), Vec::new(), Vec::new());
        let repeats = api.choose_repeats(&query.plan, &request.tasks, &orders[0]).await?;
        let shares = match &repeats {
            Some(repeats) => repeats.revised.clone(),
            None => api.shares(&query.plan, request.tasks, &orders[0]).await?,
        };
        let repeats = repeats.filter(|it| it.reaches_the_file());
        if let Some(repeats) = &repeats {
            commands.push(repeats.command(&orders));
            deeds.extend(repeats.deeds(&orders, &author));
        }
        for (plan, tasks) in shares {
            let (plan, tasks, ordered) = choose(&api, plan, tasks, &orders[0]).await?;
            for mut deed in author.of_orders(&orders, &tasks) {
                deed.unchanged = deed.count.saturating_sub(ordered.tasks);
                deeds.extend((ordered.tasks + ordered.marked > 0).then_some((plan, deed)));
            }
            let command = |order| Command::Order { plan, tasks: tasks.clone(), order };
            commands.extend(orders.iter().cloned().map(command));
            chosen.push(ordered);
        }
        let reply = give(&api, commands, deeds).await?;
        let sum = chosen.into_iter().reduce(|sum, more| Ordered {
            tasks: sum.tasks + more.tasks,
            marked: sum.marked + more.marked,
            too_late: sum.too_late + more.too_late,
            ..sum
        });
        let of_repeats = repeats.map(|repeats| repeats.ordered(query.plan, reply));
        Ok(Json(of_repeats.or(sum).expect("a selection is never empty")))
    });
    giving.await.map_err(|_| Stopped)?
}

impl Api {
    /// Any order but a withdrawal follows the tasks of `parts` into later revisions.
    pub async fn aim(&self, tasks: Selection, order: &Order) -> Result<Selection> {
        match order {
            Order::Withdraw { .. } => Ok(tasks),
            _ => self.spell_out(tasks).await,
        }
    }

    /// The tasks that an order for these reaches, by their plans.
    pub async fn shares(
        &self,
        plan: &str,
        tasks: Selection,
        order: &Order,
    ) -> Result<Vec<(String, Selection)>> {
        let successors = match (order, &tasks) {
            (_, Selection::Parts(parts)) => Some(self.exact_shares(plan, parts).await?),
            (Order::Withdraw { .. }, Selection::RanOn(on)) => {
                Some(self.ran_on(plan, on, Replaced::Taken).await?)
            }
            // A withdrawal is for good, and may be meant for just the results that were replaced.
            (Order::Withdraw { .. }, _) => None,
            _ => self.successors(plan, &tasks).await?,
        };
        Ok(successors.unwrap_or_else(|| vec![(plan.into(), tasks)]))
    }
}

/// The tasks of one plan that an order is for, and what it will do to them.
pub async fn choose(
    api: &Api,
    plan: String,
    selection: Selection,
    order: &Order,
) -> Result<(PlanId, Vec<Range<u32>>, Ordered)> {
    let withdraws = matches!(order, Order::Withdraw { .. });
    let take = move |node: &Inspector| {
        let (state, definition) = view::defined_plan(node, &plan)?;
        Ok((node.replaced(state.id), state, definition, node.task_runs()))
    };
    let stopping = matches!(order, Order::Cancel | Order::Retry).then(|| order.clone());
    let chosen = api.study(true, take, move |(replaced, mut plan, definition, runs), _| {
        let mut tasks = select(&definition, &selection)?;
        check_runs(
            runs,
            plan.cuts_by(&tasks),
            "give the order for fewer, or for their neighbours too",
        )?;
        if !withdraws {
            // They would pass the order on to successors that the planner could have named.
            tasks = tasks.iter().flat_map(|it| replaced.gaps(it)).collect();
            plan = plan.with_heirs(&tasks);
        }
        let counts = plan.count(&tasks);
        let count = |stage| counts.get(&stage).copied().unwrap_or(0);
        check_followed(&counts)?;
        let too_late = if withdraws { 0 } else { count(Stage::Accepted) };
        let (changed, marked) = match stopping {
            Some(order) => plan.changes(&tasks, &order),
            None => (counts.values().sum::<u32>() - too_late, 0),
        };
        let (id, left_out) = (plan.id.to_string(), Vec::new());
        let ordered = Ordered { plan: id, tasks: changed, marked, too_late, left_out };
        Ok((plan.id, tasks, ordered))
    });
    chosen.await?.answer
}

pub fn check_runs(runs: usize, added: usize, advice: &str) -> Result<()> {
    if added > FEW_RUNS && runs + added > MOST_RUNS {
        return Err(invalid(format!(
            "these tasks lie among others, and would cut the open plans into over {MOST_RUNS} runs of \
             alike tasks; {advice}"
        )));
    }
    Ok(())
}

/// An order is a fact about tokens, so it would silently miss those that are not here.
pub fn check_followed(counts: &BTreeMap<Stage, u32>) -> Result<()> {
    let Some(&unknown @ 1..) = counts.get(&Stage::Unknown) else { return Ok(()) };
    let tasks = words::count(unknown, "task");
    let message = format!("this node does not follow {tasks} of these; ask the submitting node");
    Err(refuse(Code::NotHere, message))
}

/// A start can finish only one command that was begun, so an order of several is one commit.
async fn give(api: &Api, commands: Vec<Command>, deeds: Vec<(PlanId, Deed)>) -> Result<Reply> {
    let _turn = api.ordering.lock().await;
    if let [Command::Order { plan, ref tasks, ref order }] = commands[..]
        && let parts = slices(plan, tasks.clone())
        && parts.len() > 1
    {
        let begin = Command::BeginOrder { plan, tasks: tasks.clone(), order: order.clone() };
        api.all_on_record(vec![begin], deeds).await?;
        let parts =
            parts.into_iter().map(|tasks| Command::Order { plan, tasks, order: order.clone() });
        for command in Vec::from_iter(parts.chain([Command::EndOrder])) {
            api.all_on_record(vec![command], Vec::new()).await?;
        }
        return Ok(Reply::Done);
    }
    api.all_on_record(commands, deeds).await
}

/// Run tasks again as a new plan
///
/// The new plan also has the tasks that were built on them, and uses this node's program versions.
/// It is refused if it would be stuck behind a stopped task that it does not redo.
#[utoipa::path(
    post, path = "/v1/redo", params(OrderQuery), request_body = Redo,
    responses((status = 200, body = Submitted)),
)]
pub async fn redo(
    State(api): State<Api>,
    author: Author,
    Query(query): Query<OrderQuery>,
    Posted(Redo { tasks, name, reading }): Posted<Redo>,
) -> Result<Json<Submitted>> {
    check_name(&name)?;
    let asked = query.plan.clone();
    let id = api.inspect(move |node| view::find_plan(node, &asked)).await??.id.to_string();
    let (tasks, left_out) = api.choose_to_redo(&id, tasks).await?;
    // A draft can take a few hundred megabytes, so there is one at a time.
    let _turns = (api.bulk_turn().await, api.revising.lock().await);
    let take = move |node: &Inspector| {
        let (state, old) = view::defined_plan(node, &query.plan)?;
        let earlier =
            reading.iter().map(|redo| view::defined_plan(node, redo).map(|it| (it.0.id, it.1)));
        let (ids, earlier) = earlier.collect::<Result<(Vec<_>, Vec<_>)>>()?;
        let kin = node.kin_to_redo(state.id, &ids).ok_or_else(|| revisions::absent(&query.plan))?;
        Ok((node.witnesses_of_redo(&old), (state.id, old, kin), earlier))
    };
    let new = api.study(true, take, move |(witnesses, (id, old, kin), earlier), _| {
        let tasks = select(&old, &tasks)?.into_iter().flatten();
        let earlier = Vec::from_iter(earlier.iter().map(|redo| &**redo));
        let new = kin.redo((id, tasks), &name, &earlier, witnesses).map_err(invalid)?;
        let reads = |redo: &Plan| {
            let prefix = format!("{}/", redo.def().name);
            (0..new.task_count())
                .flat_map(|task| new.inputs(task))
                .any(|it| it.starts_with(&prefix))
        };
        match earlier.into_iter().find(|redo| !reads(redo)) {
            Some(idle) => {
                Err(invalid(format!("plan {} redoes no input of these tasks", idle.def().name)))
            }
            None => Ok(Arc::new(new)),
        }
    });
    let new = new.await?.answer?;
    let draft = new.clone();
    let take = move |node: &Inspector| Ok(node.state_if_submitted(draft));
    if let Some((task, obstacle)) = api.study(true, take, |it, _| it.first_stuck()).await?.answer {
        let stuck = match obstacle.bar {
            Bar::Stopped(_) => {
                "stuck behind a failed, disputed or cancelled task that is not redone; retry that, \
                 or redo it too; if it is in another plan, name its redo with `--reading`"
            }
            _ => &super::why::stuck(&obstacle),
        };
        return Err(invalid(format!("{} would be {stuck}", new.name(task))));
    }
    let new = Arc::into_inner(new).expect("the study has dropped its state");
    let mut submitted = api.submit(new, author).await?;
    submitted.warnings.extend(left_out);
    Ok(submitted)
}

impl Api {
    /// The tasks of the plan with this id, and a warning for each revision whose tasks are left out.
    async fn choose_to_redo(&self, id: &str, tasks: Selection) -> Result<(Selection, Vec<String>)> {
        if let Selection::RanOn(on) = &tasks {
            let shares = self.ran_on(id, on, Replaced::Left).await?.into_iter();
            let (mut own, others): (Vec<_>, Vec<_>) = shares.partition(|(plan, _)| plan == id);
            let advice = |(plan, _)| {
                format!("the revision {plan} has results of {}; redo those by that id", on.node)
            };
            let advice = Vec::from_iter(others.into_iter().map(advice));
            return Ok((own.pop().ok_or_else(|| invalid(advice.join("; ")))?.1, advice));
        }
        let tasks = self.spell_out(tasks).await?;
        if self.successors(id, &tasks).await?.iter().flatten().any(|(plan, _)| plan != id) {
            return Err(invalid(
                "revisions have replaced some of these tasks; revise the plan again instead",
            ));
        }
        Ok((tasks, Vec::new()))
    }
}

/// Cuts sorted ranges into groups that each lie within [`BATCHES_A_TURN`] batches.
fn slices(plan: PlanId, tasks: Vec<Range<u32>>) -> Vec<Vec<Range<u32>>> {
    let pieces = Vec::from_iter(tasks.into_iter().flat_map(|tasks| BatchId::covering(plan, tasks)));
    let turn = |batch: BatchId| batch.number / BATCHES_A_TURN;
    let groups = pieces.chunk_by(|(a, _), (b, _)| turn(*a) == turn(*b));
    groups.map(|group| group.iter().map(|(_, tasks)| tasks.clone()).collect()).collect()
}

pub fn check(action: Action) -> Result<Order> {
    Ok(match action {
        Action::Cancel => Order::Cancel,
        Action::Retry => Order::Retry,
        Action::Priority(priority @ ..=MAX_PRIORITY) => Order::Priority(priority),
        Action::Priority(priority) => {
            return Err(invalid(format!("priority {priority} is not from 0 to {MAX_PRIORITY}")));
        }
        Action::DeadlineS(seconds) => Order::Deadline(extract::millis("the deadline", seconds)?),
        Action::Amend { .. } => {
            return Err(invalid("give the priority and the deadline as two actions"));
        }
        Action::Withdraw { reason, successor } => {
            if reason.trim().is_empty() || reason.len() > limits::REASON_BYTES {
                return Err(invalid(format!(
                    "a reason must have 1 to {} bytes",
                    limits::REASON_BYTES
                )));
            }
            successor.as_deref().map(check_name).transpose()?;
            Order::Withdraw { reason, successor }
        }
    })
}

/// Sorted, disjoint and not empty.
pub fn select(plan: &Plan, selection: &Selection) -> Result<Vec<Range<u32>>> {
    let all = 0..plan.task_count();
    let none = |what: String| {
        refuse(Code::Unknown, format!("plan {} has no task {what}", plan.def().name))
    };
    match selection {
        Selection::All => Ok(vec![all]),
        Selection::Prefix(prefix) => {
            let tasks = ranges_of(plan.named_under(prefix, all));
            if tasks.is_empty() {
                Err(none(format!("that starts with {prefix:?}")))
            } else {
                Ok(tasks)
            }
        }
        Selection::Ranges(pairs) => {
            let rise = pairs.as_flattened().is_sorted() && pairs.iter().all(|[from, to]| from < to);
            match pairs.last() {
                Some(&[_, end]) if rise && end <= all.end => {
                    Ok(pairs.iter().map(|&[from, to]| from..to).collect())
                }
                _ => Err(invalid(format!("give one range or more, rising from 0 to {}", all.end))),
            }
        }
        Selection::Parts(_) => Err(invalid("this call takes no `parts`")),
        Selection::RanOn(_) => Err(invalid("only a withdrawal and a redo take `ran_on`")),
        Selection::Names(names) if names.is_empty() => Err(invalid("the order names no task")),
        Selection::Names(names) => {
            let mut indices = Vec::new();
            let tag = plan.def().revision().map(|revision| &revision.tag);
            for name in names {
                let task =
                    plan.producer(name).or_else(|| plan.producer(&format!("{name}{}", tag?)));
                let named = task.map_or_else(|| plan.outputs_of(name), |it| vec![it]);
                if named.is_empty() {
                    return Err(none(format!("{name:?}")));
                }
                indices.extend(named);
            }
            indices.sort_unstable();
            indices.dedup();
            Ok(ranges_of(indices))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slices_are_short_and_cover_just_the_tasks_that_were_named() {
        let named = vec![3..5, 60_000..200_000, 2_999_999..3_000_000];
        let slices = slices(PlanId([0; 8]), named.clone());
        assert!(slices.iter().all(|slice| slice[slice.len() - 1].end - slice[0].start <= 65_536));
        assert_eq!(ranges_of(slices.into_iter().flatten().flatten()), named);
    }
}
