//! A planner's word that a result is wrong.

use serde::{Deserialize, Serialize};

/// The higher revision wins.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Withdrawal {
    pub revision: u32,
    pub reason: String,
    pub successor: Option<String>,
}

/// Seconds of mission time leave this bit of a revision free for 68 years. Later withdrawals keep it.
const FOR_COPIES: u32 = 1 << 31;

impl Withdrawal {
    /// As it is given where the task is known neither to be replaced nor to have a rival.
    pub fn for_copies(&self) -> Self {
        Self { revision: self.revision | FOR_COPIES, ..self.clone() }
    }

    /// Whether it holds for the task's namesakes in rival plans, and for the copies that revisions take along.
    pub fn is_for_copies(&self) -> bool {
        self.revision & FOR_COPIES != 0
    }
}
