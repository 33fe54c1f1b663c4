//! Tasks' cells.

use super::frozen;
use crate::ledger::late::Timing;
use crate::ledger::runs::{Runs, Shared};
use crate::ledger::task::{Closing, MarksByte, Orders, Run, Skip, TaskCell, Withdrawal};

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
        cancelled: old.cancelled,
        priority: old.priority,
        deadline: old.deadline,
        withdrawn,
        skip: (0..old.skip).fold(Skip::NEVER, |skip, _| skip.reversed()),
    }
}
