//! Keeping a chain of tasks on one node, when its raw inputs would have it cross links again and again.
//!
//! Each step of a chain waits for the last, so every crossing adds the wait for a contact. Raw data
//! waits for nothing, and can all be fetched ahead.

use rustc_hash::FxHashMap;

use super::known::STEP_INPUTS;
use crate::ids::NodeId;
use crate::plan::Plan;

/// A chain stays where it is once this many of its last 64 steps would have crossed.
const MOST_CROSSINGS: u32 = 4;

#[derive(Clone, Copy, Default)]
struct Chained {
    /// Where its raw data will appear, or else that of the step before.
    data: Option<NodeId>,
    site: Option<NodeId>,
    /// A bit for each of the last steps that had its data elsewhere than the one before.
    crossings: u64,
}

/// The tasks that should stay with the step before them, and where that is. `home_of` tells where
/// raw data of a name is expected.
pub fn anchors(plan: &Plan, home_of: impl Fn(&str) -> Option<NodeId>) -> FxHashMap<u32, NodeId> {
    let mut anchors = FxHashMap::default();
    if !plan.may_have_chain_of(MOST_CROSSINGS + 1) {
        return anchors;
    }
    let mut steps: Vec<Option<Chained>> = vec![None; plan.task_count() as usize];
    for root in 0..plan.task_count() {
        let mut path = vec![root];
        while let Some(task) = path.pop() {
            if steps[task as usize].is_some() {
                continue;
            }
            let is_step = plan.block(task).input_count <= STEP_INPUTS;
            let inputs = if is_step { plan.inputs(task) } else { Vec::new() };
            let makers: Vec<_> = inputs.iter().map(|name| plan.producer(name)).collect();
            if let Some(&unseen) = makers.iter().flatten().find(|&&it| steps[it as usize].is_none())
            {
                path.extend([task, unseen]);
                continue;
            }
            let earlier = makers.iter().flatten().filter_map(|&maker| steps[maker as usize]);
            let last = earlier.max_by_key(|step| step.crossings.count_ones()).unwrap_or_default();
            let mut raw = inputs.iter().zip(&makers).filter(|(_, maker)| maker.is_none());
            let hint = plan.near(task);
            let data = hint.or_else(|| raw.find_map(|(name, _)| home_of(name))).or(last.data);
            let crossings =
                last.crossings << 1 | u64::from(last.data.is_some() && data != last.data);
            // A planner's hint is always followed.
            let anchor =
                last.site.filter(|_| crossings.count_ones() >= MOST_CROSSINGS && hint.is_none());
            anchors.extend(anchor.map(|node| (task, node)));
            steps[task as usize] = Some(Chained { data, site: anchor.or(data), crossings });
        }
    }
    anchors
}
