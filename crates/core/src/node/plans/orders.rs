//! What planners say about tasks after submitting them.

use std::ops::Range;

use super::PlansMut;
use crate::ids::PlanId;
use crate::io::{Order, Refusal, Write};
use crate::ledger::task::{Orders, Run, TaskCell, Withdrawal};
use crate::ledger::undoing::{OrderId, Stops};
use crate::ledger::values::hybrid_timestamp;
use crate::ledger::{Shard, ShardKey};
use crate::node::context::check_priority;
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
        let id = self.next_order_id();
        let id = if self.plans.is_contested(self.plans.as_remade(plan)) {
            id.for_one_rival()
        } else {
            id
        };
        self.give(plan, tasks, order, id, self.cx.mission_time());
        self.extend_to_copies(plan, tasks, order);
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

    /// Gives an order that an earlier start began. An amendment keeps its time, so that one which
    /// was given elsewhere since then still outranks it.
    pub fn finish_order(&mut self, plan: PlanId, tasks: &[Range<u32>], order: &Order, at: Millis) {
        // No plan has been taken up yet, so a rival is known only by its name.
        let name = self.cx.ledger.header(plan).map(|header| &header.name);
        let is_contested = self.cx.ledger.shards().any(|(key, shard)| {
            key != ShardKey::Header(plan)
                && matches!(shard, Shard::Header(it) if Some(&it.name) == name)
        });
        let id = self.next_order_id();
        self.give(plan, tasks, order, if is_contested { id.for_one_rival() } else { id }, at);
        self.end_order();
    }

    pub fn check_order(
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

    pub(super) fn next_order_id(&mut self) -> OrderId {
        let id = self.plans.next_order(self.cx.start);
        self.plans.orders_given = id.number;
        id
    }

    pub(super) fn give(
        &mut self,
        plan: PlanId,
        tasks: &[Range<u32>],
        order: &Order,
        id: OrderId,
        at: Millis,
    ) {
        if *order == Order::Retry {
            self.confirm_replacements(plan);
        }
        if self.plans.has_lost(plan) && !matches!(order, Order::Withdraw { .. }) {
            return;
        }
        self.cx
            .ledger
            .apply_to_all(plan, tasks.iter().cloned(), |_, cell| fact_of(order, cell, id, at));
    }

    /// A planner who can see a task's rival or successor may mean to withdraw just the one that is named.
    /// Any other means the work itself, whatever plans other nodes have made of it.
    pub fn extend_to_copies(&mut self, plan: PlanId, tasks: &[Range<u32>], order: &Order) {
        if !matches!(order, Order::Withdraw { .. }) || self.plans.is_contested(plan) {
            return;
        }
        let replaced = self.plans.replaced(plan);
        let standing = tasks.iter().flat_map(|tasks| replaced.gaps(tasks));
        self.cx.ledger.apply_to_all(plan, standing, |_, cell| {
            let withdrawn = Some(Withdrawal {
                copies_from: Withdrawal::ALL_COPIES,
                ..cell.withdrawn()?.clone()
            });
            Some(TaskCell::of_orders(Orders { withdrawn, ..Orders::default() }))
        });
    }
}

/// An order outranks those that this node knows of. Of a cancel and a retry that are given apart, the
/// retry holds. Of two other orders, the later does.
///
/// A task that has given way keeps the order for its [heir](TaskCell::heir), whose plan may come much later.
pub fn fact_of(order: &Order, cell: &TaskCell, id: OrderId, at: Millis) -> Option<TaskCell> {
    fn next<T>(known: Option<(u32, T)>, cell: &TaskCell, at: Millis, value: T) -> Option<(u32, T)> {
        let replaced = cell.orders.as_ref().and_then(|it| it.stops.replaced_at());
        Some((hybrid_timestamp(known.map(|(revision, _)| revision).max(replaced), at), value))
    }
    let known = cell.orders.as_deref().cloned().unwrap_or_default();
    let (mut orders, mut fact) = (Orders::default(), TaskCell::default());
    match order {
        Order::Withdraw { reason, successor } => {
            let revision = hybrid_timestamp(known.withdrawn.map(|it| it.revision), at);
            let (reason, successor) = (reason.clone(), successor.clone());
            let copies_from = Withdrawal::NO_COPIES;
            orders.withdrawn = Some(Withdrawal { revision, reason, successor, copies_from });
        }
        _ if cell.closed && !cell.is_replaced() => return None,
        Order::Cancel => orders.stops = Stops::cancel(id, known.stops.standing_retries()),
        Order::Retry => {
            orders.stops = Stops::retry(id, known.stops.standing_cancels());
            // A repeat's next round has the failure too.
            if cell.takes_orders() || cell.is_given_up() && !cell.is_replaced() {
                orders.round = cell.round().retried_at(at);
                fact.runs = cell.failures().filter_map(Run::retried).collect();
            }
        }
        Order::Priority(priority) => orders.priority = next(known.priority, cell, at, *priority),
        Order::Deadline(deadline) => orders.deadline = next(known.deadline, cell, at, *deadline),
    }
    Some(TaskCell { orders: Some(Box::new(orders)), ..fact })
}
