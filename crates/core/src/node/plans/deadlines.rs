//! When a task is due.

use crate::ledger::Header;
use crate::ledger::task::TaskCell;
use crate::plan::Block;
use crate::time::Millis;

/// The deadline that the planner set, which can be later than the one that the scheduler works to.
pub fn due(header: &Header, block: &Block, cell: Option<&TaskCell>) -> Millis {
    let amended = cell.and_then(|cell| cell.orders.as_ref()?.deadline);
    header.submitted.saturating_add(amended.map_or(block.deadline, |(_, span)| span))
}
