//! Following a withdrawal or a flag from its task to all that is derived from that.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use super::reach::Reach;
use super::{AllTwins, Marked, alone};
use crate::ids::{PlanId, TaskId};
use crate::ledger::BatchId;
use crate::plan::{Plan, Prefixes};
use crate::time::{Millis, SECOND};

pub(super) struct Graph<'a> {
    plans: &'a BTreeMap<PlanId, Arc<Plan>>,
    marked: &'a BTreeMap<BatchId, Marked>,
    /// What these read reaches no other plan, since their names mean a rival's results.
    outvoted: &'a BTreeSet<PlanId>,
    readers: Prefixes,
    makers: Prefixes,
    /// For each plan, its editions and the revisions that replace any of its tasks.
    derived: BTreeMap<PlanId, Vec<PlanId>>,
}

/// The plans of whose tasks this edition or revision may have copies.
pub(super) fn originals(plan: &Plan) -> impl Iterator<Item = PlanId> {
    let replaced = plan.def().revision().into_iter().flat_map(|it| &it.replaces);
    replaced.map(|it| it.0).chain(plan.def().edition().map(|it| it.of))
}

impl<'a> Graph<'a> {
    pub fn new(
        plans: &'a BTreeMap<PlanId, Arc<Plan>>,
        marked: &'a BTreeMap<BatchId, Marked>,
        outvoted: &'a BTreeSet<PlanId>,
    ) -> Self {
        let (mut readers, mut makers) = (Prefixes::default(), Prefixes::default());
        let mut derived = BTreeMap::<_, Vec<_>>::new();
        for (&id, plan) in plans {
            readers.insert(plan.inputs_outline(), id);
            makers.insert(plan.outputs_outline(), id);
            for source in originals(plan) {
                derived.entry(source).or_default().push(id);
            }
        }
        Self { plans, marked, outvoted, readers, makers, derived }
    }

    pub fn is(&self, task: TaskId, those: fn(&Marked) -> &Vec<Range<u32>>) -> bool {
        let marks = self.marked.get(&BatchId::of(task));
        marks.is_some_and(|it| those(it).iter().any(|tasks| tasks.contains(&task.index)))
    }

    /// The other tasks that do the work of this withdrawn one, and for which its withdrawal holds.
    pub fn copies(
        &self,
        named: TaskId,
        rivals: &BTreeSet<(PlanId, PlanId)>,
        submitted: &BTreeMap<PlanId, Millis>,
    ) -> BTreeSet<TaskId> {
        let from = self.marked[&BatchId::of(named)].copies_from.get(&named.index);
        let is_meant = |plan| {
            submitted.get(&plan).zip(from).is_some_and(|(at, &from)| at / SECOND >= from.into())
        };
        let (mut found, mut open) = (BTreeSet::new(), vec![named]);
        while let Some(task) = open.pop() {
            let source = &self.plans[&task.plan];
            let derived = self.derived.get(&task.plan).into_iter().flatten().filter_map(|&id| {
                let plan = &self.plans[&id];
                let index = match plan.def().edition() {
                    Some(edition) => plan.producer(&(source.name(task.index) + &edition.tag)),
                    None => plan.copy_of(task, source).filter(|_| is_meant(id)),
                };
                Some(TaskId { plan: id, index: index? })
            });
            let rivals = rivals.range((task.plan, PlanId([0; 8]))..=(task.plan, PlanId([255; 8])));
            let namesakes = rivals.filter(|it| is_meant(it.1)).filter_map(|&(_, plan)| {
                let index = self.plans.get(&plan)?.producer(&source.name(task.index))?;
                Some(TaskId { plan, index })
            });
            open.extend(derived.chain(namesakes).filter(|&it| it != named && found.insert(it)));
        }
        found
    }

    /// Gives `cause` to every task that has none, and is one of the `twins` of that task, or stands on
    /// this name as either made it.
    pub fn spread<C>(
        &self,
        twins: &AllTwins,
        (mut maker, mut name): (Option<TaskId>, String),
        cause: C,
        reached: &mut impl Reach<C>,
    ) {
        let mut unfollowed: Vec<Range<TaskId>> = Vec::new();
        let is_filed = |a: TaskId, b: TaskId| {
            twins.get(&(BatchId::of(a), b.plan)).is_some_and(|it| it.has(a.index))
        };
        // Two that were only alike are flagged once both have accepted, unless they are twins too.
        let is_decided = |task| self.is(task, |it| &it.decided);
        let are_equal = |a: TaskId, b: TaskId| {
            let are_alike = is_filed(a.max(b), a.min(b)) && !(is_decided(a) && is_decided(b));
            a == b || is_filed(a.min(b), a.max(b)) || are_alike
        };
        let (mut is_skipped, mut within) = (false, None);
        loop {
            let mut reach = |tasks| unfollowed.extend(reached.reach(tasks, &cause));
            let own = |plan| Some(TaskId { plan, index: self.plans.get(&plan)?.producer(&name)? });
            // Nothing stands on a task that was skipped.
            if !is_skipped {
                let readers = self.readers.above(name.as_bytes());
                for plan in BTreeSet::from_iter(readers.filter(|&it| within.unwrap_or(it) == it)) {
                    self.plans[&plan].consumers(&name, |readers, _| {
                        // A plan that makes the name too reads its own result.
                        if own(plan).is_none_or(|own| maker.is_some_and(|it| are_equal(it, own))) {
                            reach(TaskId::range(plan, readers));
                        }
                    });
                }
                if let Some(task) = maker.filter(|_| !twins.is_empty() && within.is_none()) {
                    let others = BTreeSet::from_iter(self.makers.above(name.as_bytes()));
                    let others = others.into_iter().filter(|&it| it != task.plan).filter_map(own);
                    others.filter(|&it| are_equal(task, it)).for_each(|it| reach(alone(it)));
                }
            }
            let Some(mut tasks) = unfollowed.pop() else { return };
            let task = tasks.start;
            tasks.start.index += 1;
            if !tasks.is_empty() {
                unfollowed.push(tasks);
            }
            is_skipped = self.is(task, |it| &it.skipped);
            within = self.outvoted.get(&task.plan).copied();
            (maker, name) = (Some(task), self.plans[&task.plan].name(task.index));
        }
    }
}
