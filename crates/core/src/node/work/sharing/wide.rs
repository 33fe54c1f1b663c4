//! The packs that hold the inputs of wide tasks.
//!
//! Each status of each peer begins a round of sharing, and to look 200,000 inputs up takes longer than the
//! gap between two. A list that is out of date can only send a token too early or too late.

use std::cell::RefCell;
use std::collections::BTreeMap;

use super::Packs;
use crate::ids::TaskId;
use crate::time::Millis;

/// A task with fewer is looked up each time.
const FEWEST_INPUTS: u32 = 4_096;

/// Each is kept until a time on the local clock: a millisecond for each input.
#[derive(Default)]
pub struct WidePacks(RefCell<BTreeMap<TaskId, (Millis, Packs)>>);

impl WidePacks {
    pub(super) fn get_or(
        &self,
        (task, inputs): (TaskId, u32),
        now: Millis,
        look_up: impl FnOnce() -> Option<Packs>,
    ) -> Option<Packs> {
        if inputs < FEWEST_INPUTS {
            return look_up();
        }
        let mut known = self.0.borrow_mut();
        known.retain(|_, (until, _)| now < *until);
        if let Some((_, packs)) = known.get(&task) {
            return Some(packs.clone());
        }
        let packs = look_up()?;
        known.insert(task, (now + Millis::from(inputs), packs.clone()));
        Some(packs)
    }
}
