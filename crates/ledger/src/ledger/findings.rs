//! What earlier terms may have accepted, and so what a new term must not contradict.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::runs::{Lattice, Runs, Shared, join_sorted};
use super::task::{Motion, TaskCell};
use super::{Ledger, ShardKey};
use crate::ids::{PlanId, RunId, TaskId};

/// What is found of one task.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Finding {
    /// It has an accepted result.
    pub closed: bool,
    /// The runs that got a vote, giving up among them. Any may have been carried on a node that has forgotten.
    pub suspects: SmallVec<[RunId; 1]>,
}

impl Lattice for Finding {
    fn join(&mut self, other: &Self) {
        self.closed |= other.closed;
        join_sorted(&mut self.suspects, &other.suspects, |run| *run, |_, _| ());
        if self.closed {
            self.suspects.clear();
        }
    }
}

impl Finding {
    pub fn of(cell: &TaskCell) -> Self {
        let mut suspects: SmallVec<_> = cell.votes.iter().map(|vote| vote.run).collect();
        suspects.retain(|run| !cell.closed && !matches!(Motion::from(*run), Motion::SeeDeadEnd(_)));
        suspects.sort_unstable();
        suspects.dedup();
        Self { closed: cell.closed, suspects }
    }
}

/// The findings for the plans of a panel. They are self-contained, so no carrier can bring a part
/// of them. A plan that is accepted whole takes one run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Findings(pub BTreeMap<PlanId, Runs<Finding>>);

impl Lattice for Findings {
    fn join(&mut self, other: &Self) {
        for (plan, theirs) in &other.0 {
            let mine = self.0.entry(*plan).or_default();
            mine.overlay(&mine.news_in(theirs));
        }
    }
}

impl Findings {
    /// What this ledger knows of these plans, each with its number of tasks.
    pub fn of(ledger: &Ledger, plans: impl Iterator<Item = (PlanId, u32)>) -> Self {
        let closed = Shared::new(Finding { closed: true, ..Finding::default() });
        let of_plan = |(plan, count)| {
            let mut runs = Runs::with_capacity(1);
            if ledger.is_filed(ShardKey::Header(plan))
                && ledger.cabinet().unfinished(plan).is_empty()
            {
                runs.push(0..count, closed.clone());
                return Some((plan, runs));
            }
            for (tasks, cell) in ledger.tasks(plan, 0..count) {
                if cell.closed {
                    runs.push(tasks, closed.clone());
                } else if !cell.votes.is_empty() {
                    runs.push(tasks, Shared::new(Finding::of(cell)));
                }
            }
            (!runs.is_empty()).then_some((plan, runs))
        };
        Self(plans.filter_map(of_plan).collect())
    }

    /// The same for the proposer of a term, whom others have `told` what they know. An acceptance that
    /// none of them knows is given as a vote for its run, which can then be accepted again if this
    /// ledger is lost.
    pub fn of_proposer(
        ledger: &Ledger,
        plans: impl Iterator<Item = (PlanId, u32)>,
        told: &Self,
    ) -> Self {
        let mut own = Self::of(ledger, plans);
        for (&plan, found) in &mut own.0 {
            let mut named = Runs::default();
            for (tasks, finding) in found.within(0..u32::MAX) {
                for (tasks, theirs) in told.pieces(plan, tasks) {
                    if !finding.closed || theirs.is_some_and(|it| it.closed) {
                        named.push(tasks, finding.clone());
                        continue;
                    }
                    for (tasks, cell) in ledger.tasks(plan, tasks) {
                        let suspects = SmallVec::from_iter(cell.accepted.first().copied());
                        // A cell that a rover wrote in disk format 1.5 may name no run.
                        named.push(
                            tasks,
                            Shared::new(Finding { closed: suspects.is_empty(), suspects }),
                        );
                    }
                }
            }
            *found = named;
        }
        own
    }

    /// Leaves out the plans that this ledger has filed. That is safe only where findings never get ahead
    /// of the tasks of any plan: whoever has them then has every fact that they would have repeated.
    pub fn without_filed(&self, ledger: &Ledger) -> Shared<Self> {
        let is_implied = |plan, runs| {
            // While a fleet outgrows one basin, findings can tell of progress that this node lacks.
            let own =
                || Self::of(ledger, ledger.header(plan).map(|it| (plan, it.tasks)).into_iter());
            ledger.is_filed(ShardKey::Header(plan))
                && (ledger.cabinet().unfinished(plan).is_empty()
                    || own().0.remove(&plan).unwrap_or_default().news_in(runs).is_empty())
        };
        let open = self.0.iter().filter(|&(&plan, runs)| !is_implied(plan, runs));
        Shared::new(Self(open.map(|(&plan, runs)| (plan, runs.clone())).collect()))
    }

    /// The tasks that are found to be accepted.
    pub fn closed(&self) -> impl Iterator<Item = (PlanId, Range<u32>)> {
        self.0.iter().flat_map(|(&plan, found)| {
            let closed = found.within(0..u32::MAX).filter(|(_, finding)| finding.closed);
            closed.map(move |(tasks, _)| (plan, tasks))
        })
    }

    pub fn of_task(&self, task: TaskId) -> Option<&Finding> {
        self.0.get(&task.plan)?.get(task.index).map(|finding| &**finding)
    }

    /// Cuts tasks into pieces that each have one finding, or none.
    pub fn pieces(
        &self,
        plan: PlanId,
        tasks: Range<u32>,
    ) -> SmallVec<[(Range<u32>, Option<&Finding>); 2]> {
        let (mut pieces, mut at) = (SmallVec::new(), tasks.start);
        let found = self.0.get(&plan).into_iter().flat_map(|runs| runs.within(tasks.clone()));
        for (range, finding) in found {
            if at < range.start {
                pieces.push((at..range.start, None));
            }
            at = range.end;
            pieces.push((range, Some(&**finding)));
        }
        if at < tasks.end {
            pieces.push((at..tasks.end, None));
        }
        pieces
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::NodeId;
    use crate::ledger::dossier::DossierId;
    use crate::ledger::sites::Site;
    use crate::ledger::{Header, Shard};

    #[test]
    fn those_of_a_stalled_plan_stay_if_they_say_more_than_its_volume() {
        let (mut ledger, plan) = (Ledger::default(), PlanId([1; 8]));
        let header = Header { tasks: 2, homes: [NodeId(0)][..].into(), ..Header::default() };
        ledger.add(ShardKey::Header(plan), Shard::Header(Shared::new(header)));
        ledger.add_to_tasks(
            plan,
            0..1,
            TaskCell::acceptance(RunId { start: Default::default(), attempt: 0 }),
        );
        ledger.add_to_tasks(plan, 1..2, TaskCell::of_site(Site::anchor(NodeId(0))));
        ledger.file(&[(DossierId::of_plan(plan), Vec::new())]);
        let left_of = |closed| {
            let runs = Runs::single(0..closed, Finding { closed: true, ..Finding::default() });
            Findings([(plan, runs)].into()).without_filed(&ledger).0.len()
        };
        assert_eq!([1, 2].map(left_of), [0, 1]);
    }
}
