//! How many of a plan's tasks were accepted after their deadline.
//!
//! Token state holds no times, so the plan's home counts them as they come, and tells the others.

use serde::{Deserialize, Serialize};

use super::runs::{Lattice, Shared};
use super::{Ledger, Shard, ShardKey};
use crate::ids::PlanId;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Late(u32);

impl Lattice for Late {
    fn join(&mut self, other: &Self) {
        self.0 = self.0.max(other.0);
    }
}

impl Ledger {
    pub fn late_tasks(&self, plan: PlanId) -> u32 {
        match self.unfolded(ShardKey::Late(plan)) {
            Some(Shard::Late(late)) => late.0,
            _ => 0,
        }
    }

    pub fn add_late_tasks(&mut self, plan: PlanId, count: u32) {
        let late = Late(self.late_tasks(plan).saturating_add(count));
        self.add(ShardKey::Late(plan), Shard::Late(Shared::new(late)));
    }
}
