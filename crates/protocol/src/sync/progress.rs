//! A rough measure of how much a shard knows.
//!
//! Of two versions of a shard, the one with more progress is sent, as it more likely contains the
//! other. A wrong guess costs bytes, never facts.

use crate::ledger::Shard;
use crate::ledger::copies::PackCell;
use crate::ledger::task::TaskCell;

/// Small enough that a whole batch's sum fits the measure.
const ACCEPTED: u32 = 31;

pub fn of(shard: &Shard) -> u16 {
    let sum = |sum: u32, (length, each): (usize, u32)| sum + length as u32 * each;
    let progress = match shard {
        Shard::Tasks(runs) => runs.iter().map(|(r, cell)| (r.len(), of_task(cell))).fold(0, sum),
        Shard::Packs(runs) => runs.iter().map(|(r, cell)| (r.len(), of_pack(cell))).fold(0, sum),
        _ => 0,
    };
    progress as u16
}

fn of_task(cell: &TaskCell) -> u32 {
    if cell.closed {
        return ACCEPTED;
    }
    let moves = cell.token.map_or(0, |token| 1 + 4 * token.epoch.min(4) + token.hop.min(3));
    let runs: u32 = cell.runs.iter().map(|run| 1 + run.marks.count()).sum();
    (moves + runs + cell.votes.len() as u32).min(ACCEPTED - 1)
}

fn of_pack(cell: &PackCell) -> u32 {
    let moves = cell.top.iter().map(|token| 1 + token.number.min(100)).sum::<u32>();
    moves + (cell.arrivals.len() + cell.renewals.len()).min(200) as u32
}
