//! Orders for the repeats of a standing plan, also for those that have yet to be made.

use std::collections::BTreeSet;
use std::mem::discriminant;
use std::ops::Range;

use rangemap::{RangeInclusiveSet, RangeSet};
use serde::{Deserialize, Serialize};

use super::runs::Lattice;
use super::task::{Orders, TaskCell};
use super::{Ledger, Shard, ShardKey};
use crate::plan::StandingId;

/// All that planners have said of one standing plan, earliest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StandingOrders(pub BTreeSet<StandingOrder>);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StandingOrder {
    /// As in a task's [`Orders`]. Being fixed here, it gives every node the same fact.
    pub revision: u32,
    /// The numbers of the first and last repeat that it concerns.
    pub repeats: (u32, u32),
    /// The start and end of each range of tasks. A task has the same index in every repeat.
    pub tasks: Vec<(u32, u32)>,
    pub setting: Setting,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Setting {
    Cancelled(bool),
    Priority(u8),
    Deadline(crate::time::Millis),
}

impl Lattice for StandingOrders {
    fn join(&mut self, other: &Self) {
        self.0.extend(other.0.iter().cloned());
    }
}

impl StandingOrder {
    pub fn ranges(&self) -> impl Iterator<Item = Range<u32>> {
        self.tasks.iter().map(|&(start, end)| start..end)
    }

    /// What it says of each of its tasks.
    pub fn fact(&self) -> TaskCell {
        let mut orders = Orders::default();
        match self.setting {
            Setting::Cancelled(cancelled) => orders.cancelled = Some((self.revision, cancelled)),
            Setting::Priority(priority) => orders.priority = Some((self.revision, priority)),
            Setting::Deadline(deadline) => orders.deadline = Some((self.revision, deadline)),
        }
        TaskCell { orders: Some(Box::new(orders)), ..TaskCell::default() }
    }
}

impl StandingOrders {
    pub fn of(&self, number: u32) -> impl DoubleEndedIterator<Item = &StandingOrder> {
        self.0.iter().filter(move |order| (order.repeats.0..=order.repeats.1).contains(&number))
    }

    /// The revision of the last order that says otherwise, or the same, of any of the same tasks.
    pub fn last_against(&self, order: &StandingOrder) -> Option<u32> {
        let tasks: RangeSet<u32> = order.ranges().filter(|tasks| !tasks.is_empty()).collect();
        let meets = |other: &&StandingOrder| {
            discriminant(&other.setting) == discriminant(&order.setting)
                && other.repeats.0.max(order.repeats.0) <= other.repeats.1.min(order.repeats.1)
                && other.ranges().any(|theirs| tasks.overlaps(&theirs))
        };
        self.0.iter().rfind(meets).map(|other| other.revision)
    }

    pub fn range_count(&self) -> usize {
        self.0.iter().map(|order| order.tasks.len()).sum()
    }

    /// The repeats of which all the `tasks` are cancelled at one stroke, so that they need not be made.
    pub fn called_off(&self, tasks: u32) -> RangeInclusiveSet<u32> {
        let mut numbers = RangeInclusiveSet::new();
        for order in self.0.iter().filter(|order| order.repeats.0 <= order.repeats.1) {
            let repeats = order.repeats.0..=order.repeats.1;
            match order.setting {
                Setting::Cancelled(false) => numbers.remove(repeats),
                Setting::Cancelled(true) if order.tasks == [(0, tasks)] => numbers.insert(repeats),
                _ => {}
            }
        }
        numbers
    }

    /// The first repeat from `number` on that is not called off.
    pub fn next_wanted(&self, number: u32, tasks: u32) -> Option<u32> {
        self.called_off(tasks).get(&number).map_or(Some(number), |off| off.end().checked_add(1))
    }
}

impl Ledger {
    pub fn standing_orders(&self, standing: StandingId) -> &StandingOrders {
        static NONE: StandingOrders = StandingOrders(BTreeSet::new());
        match self.unfolded(ShardKey::StandingOrders(standing)) {
            Some(Shard::StandingOrders(orders)) => orders,
            _ => &NONE,
        }
    }
}
