//! Which of a plan's tasks were accepted after their deadline.
//!
//! Token state holds no times, so a node that counts a majority notes in the cell how its clock stood.

use serde::{Deserialize, Serialize};

use super::runs::Lattice;
use super::{Ledger, Shard, ShardKey};
use crate::ids::PlanId;

/// Several nodes can accept one task. The earliest counts, so the greater of two timings holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Timing {
    /// It is open, or was accepted in disk format 1.4 or earlier.
    #[default]
    Unknown,
    Late,
    OnTime,
}

/// Up to disk format 1.4 a plan's home counted the late tasks instead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Late(u32);

impl Lattice for Late {
    fn join(&mut self, other: &Self) {
        self.0 = self.0.max(other.0);
    }
}

impl Ledger {
    pub fn late_tasks(&self, plan: PlanId) -> u32 {
        let all = self.tasks(plan, 0..self.header(plan).map_or(0, |it| it.tasks));
        let late = all.filter(|(_, cell)| cell.timing == Timing::Late);
        late.map(|(tasks, _)| tasks.len() as u32).sum::<u32>() + self.untimed_late_tasks(plan)
    }

    /// How many of the tasks of [`Timing::Unknown`] were late.
    pub fn untimed_late_tasks(&self, plan: PlanId) -> u32 {
        match self.unfolded(ShardKey::Late(plan)) {
            Some(Shard::Late(late)) => late.0,
            _ => 0,
        }
    }
}
