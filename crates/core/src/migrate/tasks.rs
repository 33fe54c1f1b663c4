//! Tasks' cells, and the orders for them.

use super::frozen;
use crate::ids::{NodeId, StartId};
use crate::ledger::late::Timing;
use crate::ledger::runs::{Runs, Shared};
use crate::ledger::standing::{Setting, StandingOrder, StandingOrders};
use crate::ledger::task::{Closing, MarksByte, Orders, Run, Skip, TaskCell, Withdrawal};
use crate::ledger::undoing::OrderId;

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
        closing: Closing { abridged: old.closing & 1 == 1, timing },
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
            Some(Withdrawal { revision: 0, reason, successor })
        }
        frozen::Withdrawn::Dated { revision, reason, successor } => {
            Some(Withdrawal { revision, reason, successor })
        }
    };
    Orders {
        stops: old.cancelled.map(|(at, is)| stop(at, is).stops()).unwrap_or_default(),
        priority: old.priority,
        deadline: old.deadline,
        withdrawn,
        skip: (0..old.skip).fold(Skip::NEVER, |skip, _| skip.reversed()),
    }
}

pub fn standing(old: Vec<frozen::StandingOrder>) -> StandingOrders {
    let order = |frozen::StandingOrder { revision, repeats, tasks, setting }| {
        let setting = match setting {
            frozen::Setting::Cancelled(cancels) => stop(revision, cancels),
            frozen::Setting::Priority(priority) => Setting::Priority(priority),
            frozen::Setting::Deadline(deadline) => Setting::Deadline(deadline),
        };
        StandingOrder { revision, repeats, tasks, setting }
    };
    StandingOrders(old.into_iter().map(order).collect())
}

/// Old cancels and retries keep the order that their revisions gave them, as if one start had given
/// them all. Of two with one revision, the cancel held.
fn stop(revision: u32, cancels: bool) -> Setting {
    let start = StartId { node: NodeId(0), nonce: [0; 6] };
    let id = OrderId { start, number: revision.saturating_add(1) };
    match cancels {
        true => Setting::Cancel { id, retries: vec![id] },
        false => Setting::Retry { id, cancels: vec![OrderId { start, number: revision }] },
    }
}
