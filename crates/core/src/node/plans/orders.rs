//! What planners say about tasks after submitting them.

use std::ops::Range;

use crate::ids::PlanId;
use crate::io::{Order, Refusal, Write};
use crate::ledger::cards::dated_revision;
use crate::ledger::task::{Orders, Run, TaskCell, Withdrawal};
use crate::node::access::PlansMut;
use crate::plan::MAX_PRIORITY;
use crate::record::{Record, RecordKey};
use crate::time::Millis;

impl PlansMut<'_> {
    pub fn order(
        &mut self,
        plan: PlanId,
        tasks: &[Range<u32>],
        order: &Order,
    ) -> Result<(), Refusal> {
        self.check_order(plan, tasks, order)?;
        self.give(plan, tasks, order, self.cx.mission_time());
        self.cx.push_soon();
        Ok(())
    }

    pub fn begin_order(
        &mut self,
        plan: PlanId,
        tasks: Vec<Range<u32>>,
        order: Order,
    ) -> Result<(), Refusal> {
        self.check_order(plan, &tasks, &order)?;
        self.cx.write(Write::Put(Record::Order(plan, tasks, order, self.cx.mission_time())));
        Ok(())
    }

    pub fn end_order(&mut self) {
        self.cx.write(Write::Delete(RecordKey::Order));
    }

    /// Gives an order that an earlier start began. It keeps its time, so that one which was given
    /// elsewhere since then still outranks it.
    pub fn finish_order(&mut self, plan: PlanId, tasks: &[Range<u32>], order: &Order, at: Millis) {
        self.give(plan, tasks, order, at);
        self.end_order();
    }

    pub(super) fn check_order(
        &self,
        plan: PlanId,
        tasks: &[Range<u32>],
        order: &Order,
    ) -> Result<(), Refusal> {
        let count = self.cx.ledger.header(plan).ok_or(Refusal::UnknownPlan(plan))?.tasks;
        if let Some(range) = tasks.iter().find(|range| range.end > count) {
            return Err(Refusal::Invalid(format!("the plan has {count} tasks, not {}", range.end)));
        }
        if let Order::Priority(priority) = *order { check_priority(priority) } else { Ok(()) }
    }

    pub(super) fn give(&mut self, plan: PlanId, tasks: &[Range<u32>], order: &Order, at: Millis) {
        for tasks in tasks {
            self.cx.ledger.apply(plan, tasks.clone(), |_, cell| fact_of(order, cell, at));
        }
    }
}

pub fn check_priority(priority: u8) -> Result<(), Refusal> {
    let cause = || format!("priority {priority} is not from 0 to {MAX_PRIORITY}");
    if priority <= MAX_PRIORITY { Ok(()) } else { Err(Refusal::Invalid(cause())) }
}

/// An order outranks those that this node knows of. Among orders given apart, the later wins.
pub fn fact_of(order: &Order, cell: &TaskCell, at: Millis) -> Option<TaskCell> {
    fn next<T>(known: Option<(u32, T)>, at: Millis, value: T) -> Option<(u32, T)> {
        Some((dated_revision(known.map(|(revision, _)| revision), at), value))
    }
    let known = cell.orders.as_deref().cloned().unwrap_or_default();
    let (mut orders, mut fact) = (Orders::default(), TaskCell::default());
    match order {
        Order::Withdraw { reason, successor } => {
            let revision = dated_revision(known.withdrawn.map(|it| it.revision), at);
            let (reason, successor) = (reason.clone(), successor.clone());
            orders.withdrawn = Some(Withdrawal { revision, reason, successor });
        }
        _ if cell.closed => return None,
        Order::Cancel => orders.cancelled = next(known.cancelled, at, true),
        Order::Retry => {
            orders.cancelled = next(known.cancelled, at, false);
            fact.runs = cell.failures().filter_map(Run::retried).collect();
        }
        Order::Priority(priority) => orders.priority = next(known.priority, at, *priority),
        Order::Deadline(deadline) => orders.deadline = next(known.deadline, at, *deadline),
    }
    Some(TaskCell { orders: Some(Box::new(orders)), ..fact })
}
