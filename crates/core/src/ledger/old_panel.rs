//! How disk formats up to 1.3 recorded the witnesses that were catching up. It is read only to be
//! deleted.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::runs::Runs;
use super::task::TaskCell;
use super::{BatchId, Header};
use crate::ids::{NodeId, PlanId, StartId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OldPanel(BTreeMap<StartId, Seat>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Seat {
    CatchingUp(BTreeMap<NodeId, Answer>),
    Done,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Answer(Vec<(PlanId, Header)>, Vec<(BatchId, Runs<TaskCell>)>);
