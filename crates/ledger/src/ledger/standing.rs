//! Orders for the repeats of a standing plan, also for those that have yet to be made.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;
use std::ops::{Range, RangeInclusive};

use rangemap::{RangeInclusiveSet, RangeSet};
use serde::{Deserialize, Serialize};

use super::runs::Lattice;
use super::task::{Orders, TaskCell};
use super::undoing::{OrderId, Stops};
use super::values::next_revision;
use super::{Ledger, Shard, ShardKey};
use crate::ids::StartId;
use crate::plan::StandingId;

/// All that planners have said of one standing plan, earliest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StandingOrders(pub BTreeSet<StandingOrder>);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StandingOrder {
    /// Its date in seconds of mission time, or just above that of a known order of its kind.
    pub revision: u32,
    /// The numbers of the first and last repeat that it concerns.
    pub repeats: (u32, u32),
    /// The start and end of each range of tasks. A task has the same index in every repeat.
    pub tasks: Vec<(u32, u32)>,
    pub setting: Setting,
}

/// It names all that it undoes, so that it gives every node the same fact.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Setting {
    Cancel { id: OrderId, retries: Vec<OrderId> },
    Retry { id: OrderId, cancels: Vec<OrderId> },
    Priority(u8),
    Deadline(crate::time::Millis),
}

impl Setting {
    pub fn stops(&self) -> Stops {
        match self {
            Self::Cancel { id, retries } => Stops::cancel(*id, retries.iter().copied()),
            Self::Retry { id, cancels } => Stops::retry(*id, cancels.iter().copied()),
            Self::Priority(_) | Self::Deadline(_) => Stops::default(),
        }
    }

    /// The id of a cancel or retry, and the orders that it undoes.
    fn undoing(&self) -> Option<(OrderId, &[OrderId])> {
        match self {
            Self::Cancel { id, retries: undone } | Self::Retry { id, cancels: undone } => {
                Some((*id, undone))
            }
            Self::Priority(_) | Self::Deadline(_) => None,
        }
    }
}

impl Lattice for StandingOrders {
    fn join(&mut self, other: &Self) {
        self.0.extend(other.0.iter().cloned());
    }
}

impl StandingOrder {
    pub fn numbers(&self) -> RangeInclusive<u32> {
        self.repeats.0..=self.repeats.1
    }

    pub fn is_retry(&self) -> bool {
        matches!(self.setting, Setting::Retry { .. })
    }

    fn is_like(&self, other: &Self) -> bool {
        discriminant(&self.setting) == discriminant(&other.setting)
    }

    pub fn ranges(&self) -> impl Iterator<Item = Range<u32>> {
        self.tasks.iter().map(|&(start, end)| start..end)
    }

    /// What it says of each of its tasks.
    pub fn fact(&self) -> TaskCell {
        let mut orders = Orders::default();
        match self.setting {
            Setting::Cancel { .. } | Setting::Retry { .. } => orders.stops = self.setting.stops(),
            Setting::Priority(priority) => orders.priority = Some((self.revision, priority)),
            Setting::Deadline(deadline) => orders.deadline = Some((self.revision, deadline)),
        }
        TaskCell::of_orders(orders)
    }
}

impl StandingOrders {
    pub fn of(&self, number: u32) -> impl DoubleEndedIterator<Item = &StandingOrder> {
        self.0.iter().filter(move |order| order.numbers().contains(&number))
    }

    /// Those that concern any of the same tasks.
    fn meeting(&self, order: &StandingOrder) -> impl DoubleEndedIterator<Item = &StandingOrder> {
        let tasks: RangeSet<u32> = order.ranges().filter(|tasks| !tasks.is_empty()).collect();
        self.0.iter().filter(move |other| {
            other.repeats.0.max(order.repeats.0) <= other.repeats.1.min(order.repeats.1)
                && other.ranges().any(|theirs| !theirs.is_empty() && tasks.overlaps(&theirs))
        })
    }

    /// A new order, as it must be to override all of these. Its revision is its date.
    pub fn overriding(&self, mut order: StandingOrder) -> StandingOrder {
        crate::cover!("repeats get an order");
        let last = self.meeting(&order).rfind(|other| other.is_like(&order));
        order.revision = next_revision(last.map(|it| it.revision)).max(order.revision);
        let undone = self.undone_by(&order);
        if let Setting::Cancel { retries: ids, .. } | Setting::Retry { cancels: ids, .. } =
            &mut order.setting
        {
            *ids = undone;
        }
        order
    }

    /// What a new cancel or retry must name. It leaves out what a like order has undone for all the
    /// same tasks, or each pause of a standing plan would list all earlier ones.
    fn undone_by(&self, order: &StandingOrder) -> Vec<OrderId> {
        let (mut to_undo, mut undone) = (BTreeMap::new(), BTreeMap::new());
        let note = |last: &mut BTreeMap<StartId, u32>, id: OrderId| {
            let number = last.entry(id.start).or_default();
            *number = id.number.max(*number);
        };
        for other in self.meeting(order) {
            let Some((id, ids)) = other.setting.undoing() else { continue };
            let covers = other.repeats.0 <= order.repeats.0 && order.repeats.1 <= other.repeats.1;
            if !other.is_like(order) {
                note(&mut to_undo, id);
            } else if covers && other.tasks == order.tasks {
                for &id in ids {
                    note(&mut undone, id);
                }
            }
        }
        to_undo.retain(|start, number| undone.get(start) < Some(number));
        to_undo.into_iter().map(|(start, number)| OrderId { start, number }).collect()
    }

    /// A measure of their size.
    pub fn range_count(&self) -> usize {
        let ids = |order: &StandingOrder| order.setting.undoing().map_or(0, |(_, ids)| ids.len());
        self.0.iter().map(|order| order.tasks.len().max(ids(order))).sum()
    }

    /// The repeats of which all the `tasks` are cancelled at one stroke, so that they need not be made.
    pub fn called_off(&self, tasks: u32) -> RangeInclusiveSet<u32> {
        let mut numbers = RangeInclusiveSet::new();
        // The retries, and the cancels by the retries that they name.
        let mut turns = Vec::new();
        for order in self.0.iter().filter(|order| !order.numbers().is_empty()) {
            match &order.setting {
                Setting::Retry { id, .. } => turns.push((Reverse(*id), true, order)),
                Setting::Cancel { retries, .. } if order.tasks == [(0, tasks)] => {
                    numbers.insert(order.numbers());
                    turns.extend(retries.iter().map(|&id| (Reverse(id), false, order)));
                }
                _ => {}
            }
        }
        // From a start's last retry to its first, each is undone wherever a later one is.
        turns.sort_by_key(|&(id, is_retry, _)| (id, is_retry));
        for turns in turns.chunk_by(|a, b| a.0.0.start == b.0.0.start) {
            let mut undone = RangeInclusiveSet::new();
            for &(_, is_retry, order) in turns {
                if is_retry {
                    for wanted in undone.gaps(&order.numbers()) {
                        numbers.remove(wanted);
                    }
                } else {
                    undone.insert(order.numbers());
                }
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
