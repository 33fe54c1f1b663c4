//! Orders that undo each other: pin and unpin, cancel and retry.
//!
//! An undoing ends only the orders that its node has heard of, and names them. No clock has a part.
//! Each start numbers its own orders, and a restart, wipe or restore makes a new start, so nothing
//! can name an order that is yet to be given. Every race keeps the data, or runs the task.

use serde::{Deserialize, Serialize};
use thin_vec::ThinVec;

use super::runs::{Lattice, join_sorted};
use crate::ids::{NodeId, StartId};

/// No node has this start. A cancel in its name says that the task is replaced, and nothing undoes it.
const REPLACER: StartId = StartId { node: NodeId(u16::MAX), nonce: [0; 6] };

/// A cancel in this one's name says that the task's plan is outvoted. No planner can undo it.
const OUTVOTER: StartId = StartId { nonce: [1; 6], ..REPLACER };
const OUTVOTING: OrderId = OrderId { start: OUTVOTER, number: 1 };

/// The same for a repeat that gives way to a later round. It is undone if that comes too late.
const SUPERSEDING: OrderId = OrderId { start: StartId { nonce: [2; 6], ..REPLACER }, number: 1 };

/// One order. A later one of the same start has a higher number, and none has 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OrderId {
    pub start: StartId,
    pub number: u32,
}

/// An order in the name of a start of this node is for one of several rival plans alone.
const CHOOSER: NodeId = NodeId(u16::MAX - 1);

impl OrderId {
    /// The id under which it is not passed on to the plan's rivals.
    pub fn for_one_rival(self) -> Self {
        Self { start: StartId { node: CHOOSER, ..self.start }, ..self }
    }

    /// Whether it is passed on to the plan's rivals.
    fn is_for_file(self) -> bool {
        self.start.node < CHOOSER && self.number > UNTOLD_ORDERS
    }

    /// The id under which it undoes the `other`. An order for one rival leaves that standing in the rest.
    fn name_for(self, other: Self) -> Self {
        let is_narrower = self.start.node == CHOOSER && other.is_for_file();
        if is_narrower { other.for_one_rival() } else { other }
    }
}

/// Orders are numbered from above this. A cancel with a lower number is from before disk format 1.7, when
/// a revision gave one just like a planner's.
pub const UNTOLD_ORDERS: u32 = 1 << 20;

/// The cancels and retries of releases up to 0.4.0 count as given by these two starts. Their numbers
/// follow their dates, by which those releases put them in order.
pub const OF_TASKS: StartId = StartId { node: NodeId(0), nonce: [0; 6] };
pub const OF_REPEATS: StartId = StartId { node: NodeId(1), nonce: [0; 6] };

/// What became of one start's orders of one kind, for one name or task.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    /// The number of the last.
    pub given: u32,
    /// Those up to this number are undone.
    pub undone: u32,
}

impl Tally {
    pub fn stands(self) -> bool {
        self.given > self.undone
    }

    pub fn undoing(self) -> Self {
        Self { undone: self.given, ..self }
    }
}

impl Lattice for Tally {
    fn join(&mut self, other: &Self) {
        self.given = self.given.max(other.given);
        self.undone = self.undone.max(other.undone);
    }
}

/// Sorted by start.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Tallies(ThinVec<(StartId, Tally)>);

impl Tallies {
    fn given(order: OrderId) -> Self {
        Self([(order.start, Tally { given: order.number, undone: 0 })].into())
    }

    fn undone(orders: impl IntoIterator<Item = OrderId>) -> Self {
        let mut all = Self::default();
        for OrderId { start, number } in orders {
            all.join(&Self([(start, Tally { given: 0, undone: number })].into()));
        }
        all
    }

    fn standing(&self) -> impl Iterator<Item = OrderId> {
        let standing = self.0.iter().filter(|(_, tally)| tally.stands());
        let ids = standing.map(|&(start, tally)| OrderId { start, number: tally.given });
        ids.filter(|id| !(id.is_for_file() && self.has_undone(id.for_one_rival())))
    }

    fn has_undone(&self, id: OrderId) -> bool {
        self.0.iter().any(|(start, it)| *start == id.start && it.undone >= id.number)
    }

    fn any_stands(&self) -> bool {
        self.standing().next().is_some()
    }
}

impl Lattice for Tallies {
    fn join(&mut self, other: &Self) {
        join_sorted(&mut self.0, &other.0, |(start, _)| *start, |a, b| a.1.join(&b.1));
    }
}

/// A task's cancels and retries.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stops {
    cancels: Tallies,
    retries: Tallies,
}

impl Stops {
    /// A cancel that undoes these retries, and the earlier ones of their starts.
    pub fn cancel(id: OrderId, retries: impl IntoIterator<Item = OrderId>) -> Self {
        let retries = retries.into_iter().map(|it| id.name_for(it));
        Self { cancels: Tallies::given(id), retries: Tallies::undone(retries) }
    }

    pub fn retry(id: OrderId, cancels: impl IntoIterator<Item = OrderId>) -> Self {
        let cancels = cancels.into_iter().map(|it| id.name_for(it));
        Self { cancels: Tallies::undone(cancels), retries: Tallies::given(id) }
    }

    /// What replaces a task with these stops. It settles their cancels, so one that stands beside it has
    /// crossed it. `at` is above 0, and above the revisions of the task's amendments.
    pub fn replacement(&self, at: u32) -> Self {
        let mut cancels = Tallies::undone(self.standing_cancels());
        cancels.join(&Tallies::given(OrderId { start: REPLACER, number: at }));
        Self { cancels, retries: Tallies::default() }
    }

    /// Their replacement, if any, with the planners' cancels that are settled.
    pub fn settlement(&self) -> Option<Self> {
        let undone = self.cancels.0.iter().map(|&(start, it)| OrderId { start, number: it.undone });
        let settled = undone.filter(|id| id.number > 0 && id.start.node != REPLACER.node);
        let mut stops = Self::default().replacement(self.replaced_at()?);
        stops.cancels.join(&Tallies::undone(settled));
        Some(stops)
    }

    pub fn replaced_at(&self) -> Option<u32> {
        self.cancels.0.iter().find(|it| it.0 == REPLACER).map(|it| it.1.given)
    }

    pub fn outvoting() -> Self {
        Self::cancel(OUTVOTING, [])
    }

    /// What ends an outvoting for good, if one stands.
    pub fn reinstatement(&self) -> Option<Self> {
        self.ending(OUTVOTING)
    }

    pub fn superseding() -> Self {
        Self::cancel(SUPERSEDING, [])
    }

    /// The same for a superseding.
    pub fn resumption(&self) -> Option<Self> {
        self.ending(SUPERSEDING)
    }

    fn ending(&self, cancel: OrderId) -> Option<Self> {
        let stands = self.cancels.standing().any(|it| it == cancel);
        stands.then(|| Self { cancels: Tallies::undone([cancel]), ..Self::default() })
    }

    /// Whether its plan has given way to a rival, so that no witness votes for a result.
    pub fn is_outvoted(&self) -> bool {
        self.cancels.standing().any(|it| it == OUTVOTING || it == SUPERSEDING)
    }

    /// Whether the task is replaced, or its plan outvoted.
    pub fn is_beyond_orders(&self) -> bool {
        self.cancels.standing().any(|it| it.start.node == REPLACER.node)
    }

    /// Whether this cancel has been heard of, even if it is undone.
    pub fn has_cancel(&self, id: OrderId) -> bool {
        self.cancels
            .0
            .iter()
            .any(|(start, it)| *start == id.start && it.given.max(it.undone) >= id.number)
    }

    /// Without a replacement, and empty unless an order stands.
    pub fn of_planners(&self) -> Self {
        let mut stops = self.clone();
        stops.cancels.0.retain(|it| it.0.node != REPLACER.node);
        if stops.cancels.any_stands() || stops.is_retried() { stops } else { Self::default() }
    }

    /// The planners' orders that are meant for the plan's file, whichever id that has. Those of the
    /// releases that knew no rivals are not.
    pub fn of_file(&self) -> Self {
        // A replacement settles cancels that must stand in a rival until that is replaced too.
        let mut stops = if self.replaced_at().is_some() { Self::default() } else { self.clone() };
        for Tallies(tallies) in [&mut stops.cancels, &mut stops.retries] {
            tallies.retain(|&(start, it)| {
                OrderId { start, number: it.given.max(it.undone) }.is_for_file()
            });
        }
        stops
    }

    /// Without the cancels that a revision [may have given](UNTOLD_ORDERS).
    pub fn without_untold(&self) -> Self {
        let mut stops = self.clone();
        stops.cancels.0.retain(|(_, it)| !it.stands() || it.given > UNTOLD_ORDERS);
        stops
    }

    /// The planners' that nothing has undone, the last of each start.
    pub fn standing_cancels(&self) -> impl Iterator<Item = OrderId> {
        self.cancels.standing().filter(|id| id.start.node != REPLACER.node)
    }

    pub fn standing_retries(&self) -> impl Iterator<Item = OrderId> {
        let is_dated = |start| [OF_TASKS, OF_REPEATS].contains(&start);
        self.retries.standing().filter(move |retry| {
            let mut cancels = self.cancels.0.iter().filter(|(start, _)| is_dated(*start));
            !is_dated(retry.start) || cancels.all(|(_, cancel)| cancel.given <= retry.number)
        })
    }

    pub fn is_cancelled(&self) -> bool {
        self.cancels.any_stands() && !self.is_retried()
    }

    pub fn is_retried(&self) -> bool {
        self.standing_retries().next().is_some() && !self.is_beyond_orders()
    }

    /// Whether a cancel and a retry were given apart, so that the cancel has no effect.
    pub fn is_overridden(&self) -> bool {
        self.cancels.any_stands() && self.is_retried()
    }
}

impl Lattice for Stops {
    fn join(&mut self, other: &Self) {
        self.cancels.join(&other.cancels);
        self.retries.join(&other.retries);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(node: u8, number: u32) -> OrderId {
        let start = StartId { node: NodeId(node.into()), nonce: [node; 6] };
        OrderId { start, number: UNTOLD_ORDERS + number }
    }

    #[test]
    fn a_retry_for_one_rival_leaves_the_other_cancelled() {
        for node in [2, 3] {
            let mut other = Stops::cancel(id(2, 1), []);
            let mut chosen = other.of_file();
            chosen.join(&Stops::retry(id(node, 2).for_one_rival(), chosen.standing_cancels()));
            other.join(&chosen.of_file());
            chosen.join(&other.of_file());
            assert!(other.is_cancelled());
            assert!(!chosen.is_cancelled() && !chosen.is_overridden());
            chosen.join(&Stops::cancel(id(2, 3), chosen.standing_retries()));
            assert!(chosen.is_cancelled());
        }
    }

    #[test]
    fn a_cancel_for_one_rival_leaves_the_other_retried() {
        let mut other = Stops::cancel(id(2, 1), []);
        other.join(&Stops::retry(id(3, 1), []));
        let mut chosen = other.of_file();
        chosen.join(&Stops::cancel(id(2, 2).for_one_rival(), chosen.standing_retries()));
        other.join(&chosen.of_file());
        chosen.join(&other.of_file());
        assert!(chosen.is_cancelled() && !other.is_cancelled());
    }
}
