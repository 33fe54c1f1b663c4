//! Tasks' cells, and the orders for them.

use super::frozen;
use crate::ids::StartId;
use crate::ledger::runs::{Runs, Shared};
use crate::ledger::standing::{Setting, StandingOrder, StandingOrders};
use crate::ledger::task::{MarksByte, Orders, Round, Run, Skip, TaskCell, Withdrawal};
use crate::ledger::timing::Timing;
use crate::ledger::undoing::{OF_REPEATS, OF_TASKS, OrderId};

pub fn runs(old: frozen::Tasks) -> Runs<TaskCell> {
    let cells = Vec::from_iter(old.cells.into_iter().map(|old| Shared::new(cell(old))));
    let (mut runs, mut end) = (Runs::default(), 0);
    for (gap, length, place) in old.runs {
        let start = end + gap;
        end = start + length;
        runs.push(start..end, cells[place as usize].clone());
    }
    runs
}

fn cell(old: frozen::TaskCell) -> TaskCell {
    let timing = match old.closing >> 1 {
        1 => Timing::Late,
        2 => Timing::OnTime,
        _ => Timing::Unknown,
    };
    TaskCell {
        accepted: old.accepted.into(),
        closed: old.closed,
        timing,
        token: old.token,
        leases: old.leases.into(),
        sites: old.sites,
        runs: old.runs.into_iter().map(run).collect(),
        same: old.same.into(),
        mismatches: old.mismatches,
        votes: old.votes.into(),
        orders: old.orders.map(|old| Box::new(orders(old))),
    }
}

fn run(old: frozen::Run) -> Run {
    Run { id: old.id, epoch: old.epoch, marks: MarksByte(old.marks).into() }
}

fn orders(old: frozen::Orders) -> Orders {
    let withdrawn = match old.withdrawn {
        frozen::Withdrawn::No => None,
        frozen::Withdrawn::Undated { reason, successor } => {
            Some(Withdrawal::dated(0, reason, successor))
        }
        frozen::Withdrawn::Dated { revision, reason, successor } => {
            Some(Withdrawal::dated(revision, reason, successor))
        }
    };
    Orders {
        stops: old.cancelled.map(|(at, is)| stop(OF_TASKS, at, is).stops()).unwrap_or_default(),
        priority: old.priority,
        deadline: old.deadline,
        withdrawn,
        skip: (0..old.skip).fold(Skip::NEVER, |skip, _| skip.reversed()),
        round: Round::default(),
    }
}

pub fn standing(old: Vec<frozen::StandingOrder>) -> StandingOrders {
    let order = |frozen::StandingOrder { revision, repeats, tasks, setting }| {
        let setting = match setting {
            frozen::Setting::Cancelled(cancels) => stop(OF_REPEATS, revision, cancels),
            frozen::Setting::Priority(priority) => Setting::Priority(priority),
            frozen::Setting::Deadline(deadline) => Setting::Deadline(deadline),
        };
        StandingOrder { revision, repeats, tasks, setting }
    };
    StandingOrders(old.into_iter().map(order).collect())
}

/// A cell kept only its last order, so a cancel there names no retry of the task. Those with earlier
/// dates [do not stand](crate::ledger::undoing::Stops::standing_retries) beside it all the same.
fn stop(start: StartId, revision: u32, cancels: bool) -> Setting {
    let id = OrderId { start, number: revision.saturating_add(1) };
    if cancels {
        return Setting::Cancel { id, retries: vec![OrderId { start: OF_REPEATS, ..id }] };
    }
    let earlier = [OF_TASKS, OF_REPEATS].map(|start| OrderId { start, number: revision });
    Setting::Retry { id, cancels: earlier.into() }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::runs::Lattice;

    /// Whether a task is cancelled once these have met, and whether a cancel is overridden.
    fn outcome(orders: [(StartId, u32, bool); 2]) -> (bool, bool) {
        let [mut stops, other] =
            orders.map(|(start, at, cancels)| stop(start, at, cancels).stops());
        stops.join(&other);
        (stops.is_cancelled(), stops.is_overridden())
    }

    #[test]
    fn old_orders_keep_their_order() {
        for start in [OF_TASKS, OF_REPEATS] {
            assert_eq!(outcome([(OF_REPEATS, 5, false), (start, 5, true)]), (true, false));
            assert_eq!(outcome([(OF_REPEATS, 6, false), (start, 5, true)]), (false, false));
            assert_eq!(outcome([(OF_TASKS, 6, false), (start, 5, true)]), (false, false));
            assert_eq!(outcome([(OF_TASKS, 4, false), (start, 5, true)]), (true, false));
            assert_eq!(outcome([(OF_TASKS, 5, false), (start, 5, true)]), (false, true));
        }
    }
}
