//! A planner's word that a result is wrong.

use serde::{Deserialize, Serialize};

/// The higher revision wins.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Withdrawal {
    pub revision: u32,
    pub reason: String,
    pub successor: Option<String>,
}
