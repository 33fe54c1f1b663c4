//! The plans that could make a reader's deleted inputs again. The search goes in turns of bounded work.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use rustc_hash::FxHashMap;

use crate::ids::PlanId;
use crate::node::inspect::Inspector;
use crate::plan::Plan;

/// A plan, or else the corrected file.
pub(super) type Reader = Option<PlanId>;

#[derive(Default)]
pub(super) struct Makers {
    /// Whole for the readers that have no pass left.
    found: BTreeMap<Reader, BTreeSet<PlanId>>,
    passes: Vec<Pass>,
    /// Whether each name is not deleted, or can be made of such.
    can_be_had: FxHashMap<String, bool>,
    steps_left: usize,
}

/// It goes through one reader's inputs.
#[derive(Default)]
struct Pass {
    reader: Reader,
    plan: Option<Arc<Plan>>,
    /// The next task, and the positions that are left of the one before.
    next: u32,
    positions: Vec<Range<u32>>,
    /// The maker of a deleted input, and the names that it is made of, in depth, each with its inputs left.
    maker: Option<PlanId>,
    path: Vec<(String, Vec<String>)>,
}

impl Makers {
    pub fn take_turn(&mut self, node: &Inspector, file: &Plan) {
        self.steps_left = node.node.cx.limits.turn_items;
        self.work(node, file);
    }

    /// Whether all answers so far were whole.
    pub fn is_over(&self) -> bool {
        self.passes.is_empty()
    }

    /// Those beyond the `known` ones, as far as this turn can tell.
    pub fn of(
        &mut self,
        node: &Inspector,
        file: &Plan,
        reader: Reader,
        known: &BTreeSet<PlanId>,
    ) -> Vec<PlanId> {
        let plan = reader.and_then(|id| node.plan(id)).cloned();
        let inputs = plan.as_deref().unwrap_or(file).inputs_outline();
        let others = || node.node.plans.makers_under(inputs.prefixes());
        if !node.may_any_be_gone() || others().iter().all(|id| known.contains(id)) {
            return Vec::new();
        }
        self.found.entry(reader).or_insert_with(|| {
            self.passes.push(Pass { reader, plan, ..Pass::default() });
            BTreeSet::new()
        });
        self.work(node, file);
        self.found[&reader].difference(known).copied().collect()
    }

    fn work(&mut self, node: &Inspector, file: &Plan) {
        while let Some(pass) = self.passes.last_mut().filter(|_| self.steps_left > 0) {
            self.steps_left -= 1;
            let (found, plan) =
                (self.found.entry(pass.reader).or_default(), pass.plan.as_deref().unwrap_or(file));
            if !pass.path.is_empty() {
                pass.descend(node, &mut self.can_be_had);
            } else if let Some(maker) = pass.maker.take() {
                found.insert(maker);
            } else if let Some(position) = pass.positions.last_mut().and_then(Iterator::next) {
                let input = plan.input(pass.next - 1, position);
                pass.positions.pop_if(|it| Range::is_empty(it));
                let maker = node.node.plans.producer_of(&input).map(|it| it.plan);
                if maker.is_some_and(|it| !found.contains(&it))
                    && node.is_deleted(&input, Inspector::is_taken_for_released)
                {
                    (pass.maker, pass.path) = (maker, vec![(input.clone(), vec![input])]);
                }
            } else if pass.next < plan.task_count() {
                let is_first = plan.block(pass.next).tasks.start == pass.next;
                let runs = plan.input_runs(pass.next).into_iter().filter(|it| is_first || !it.1);
                pass.positions = runs.map(|(positions, _)| positions).collect();
                pass.next += 1;
            } else {
                self.passes.pop();
            }
        }
    }
}

impl Pass {
    /// Looks at the next name of the path, and gives the maker up if that cannot be had.
    fn descend(&mut self, node: &Inspector, known: &mut FxHashMap<String, bool>) {
        let Some(input) = self.path.last_mut().and_then(|(_, inputs)| inputs.pop()) else {
            self.path.pop();
            return;
        };
        let is_there =
            || !node.is_deleted(&input, Inspector::may_be_released) || node.is_void(&input);
        let maker = node.node.plans.producer_of(&input).filter(|_| !known.contains_key(&input));
        if known.get(&input).copied().unwrap_or_else(is_there) {
            known.insert(input, true);
        } else if let Some((task, plan)) = maker.and_then(|it| Some((it, node.plan(it.plan)?))) {
            known.insert(input.clone(), true);
            self.path.push((input, plan.inputs(task.index)));
        } else {
            known.extend(self.path.drain(..).map(|(name, _)| (name, false)));
            self.maker = None;
        }
    }
}
