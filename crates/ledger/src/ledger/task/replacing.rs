//! What becomes of a task's orders when another task takes its place.

use super::{Orders, TaskCell};
use crate::ledger::undoing::UNTOLD_ORDERS;

impl TaskCell {
    pub fn of_orders(orders: Orders) -> Self {
        Self { orders: Some(Box::new(orders)), ..Self::default() }
    }

    /// Whether it is cancelled for good.
    pub fn is_replaced(&self) -> bool {
        self.orders.as_ref().is_some_and(|orders| orders.stops.replaced_at().is_some())
    }

    pub fn takes_orders(&self) -> bool {
        !self.closed && self.orders.as_ref().is_none_or(|orders| !orders.stops.is_beyond_orders())
    }

    /// The fact that replaces it, unless that is no news. An accepted task gets it too, since an order may
    /// yet come from a node that has heard of neither.
    pub fn replacement(&self) -> Option<Self> {
        let Orders { stops, priority, deadline, .. } =
            self.orders.as_deref().cloned().unwrap_or_default();
        let amended = priority.map(|it| it.0).max(deadline.map(|it| it.0)).unwrap_or(0);
        let stops = stops.replacement(amended.saturating_add(1));
        (!self.is_replaced()).then(|| Self::of_orders(Orders { stops, ..Orders::default() }))
    }

    /// The fact that replaces its namesake in a rival, which may have copies of its orders. There is none
    /// until its own replacement has come, and tells which of those the revision had heard of.
    pub fn replacement_of_namesake(&self) -> Option<Self> {
        let Orders { stops, priority, deadline, .. } =
            self.orders.as_deref().cloned().unwrap_or_default();
        if let Some(stops) = stops.settlement() {
            return Some(Self::of_orders(Orders { stops, ..Orders::default() }));
        }
        let has_orders =
            stops.standing_cancels().next().is_some() || priority.is_some() || deadline.is_some();
        let may_get_none = stops.standing_cancels().any(|it| it.number <= UNTOLD_ORDERS);
        Self::default().replacement().filter(|_| !has_orders || may_get_none)
    }

    /// If it has given way to a revision or a rival, how the task in its place begins.
    pub fn heir(&self) -> Option<Self> {
        if self.is_replaced() {
            return Some(self.bequest().unwrap_or_default());
        }
        let orders = self.orders.as_ref().filter(|it| !self.closed && it.stops.is_outvoted())?;
        let Orders { ref stops, priority, deadline, .. } = **orders;
        let stops = stops.of_planners();
        Some(Self::of_orders(Orders { stops, priority, deadline, ..Orders::default() }))
    }

    /// The orders that its successor should get, if it is replaced and has any.
    pub fn bequest(&self) -> Option<Self> {
        let orders = self.orders.as_ref()?;
        let since = orders.stops.replaced_at()?;
        let left = Orders {
            stops: orders.stops.without_untold().of_planners(),
            priority: orders.priority.filter(|it| it.0 >= since),
            deadline: orders.deadline.filter(|it| it.0 >= since),
            ..Orders::default()
        };
        (left != Orders::default()).then(|| Self::of_orders(left))
    }
}
