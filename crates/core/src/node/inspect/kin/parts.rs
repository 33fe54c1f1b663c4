//! The tasks that count when a planner asks about a plan as it now stands.

use std::collections::BTreeMap;
use std::ops::Range;

use super::Kin;
use crate::ids::{PlanId, TaskId, ranges_of};
use crate::plan::Versions;

type Parts = BTreeMap<PlanId, Vec<Range<u32>>>;

impl Kin {
    /// As sorted ranges of each plan, with every side of a fork. `plan` is the one that the snapshot was
    /// made for. If that is a revision, they are those of its own tasks that still stand.
    pub fn parts(&self, plan: PlanId) -> Parts {
        self.parts_among(&self.versions(), plan)
    }

    /// The same for each of its revisions, whose own snapshots would have the same plans.
    pub fn parts_of_revisions(&self) -> Vec<(PlanId, Parts)> {
        let versions = self.versions();
        self.revisions.iter().map(|&id| (id, self.parts_among(&versions, id))).collect()
    }

    fn parts_among(&self, versions: &Versions, plan: PlanId) -> Parts {
        let tasks = match versions.plan(plan) {
            Some(revision) if plan != self.first => {
                let tasks = versions.unreplaced(plan).into_iter();
                let live = tasks.flat_map(|index| versions.live(&revision.plain_name(index)));
                Vec::from_iter(live.map(|it| it.task).filter(|task| task.plan == plan))
            }
            _ => match versions.standing(self.first) {
                Ok(parts) => return parts,
                Err(_) => self.live().into_iter().map(|it| it.task).collect(),
            },
        };
        by_plan(tasks)
    }

    /// As [`parts`](Self::parts), with the tasks of revisions that once stood for the plan's, and have been replaced.
    pub fn parts_ever(&self, plan: PlanId) -> Parts {
        let mut parts = self.parts(plan);
        if plan == self.first {
            let names = self.versions().names_of(plan);
            for (state, revision) in self.plans().filter(|it| it.1.def().revision().is_some()) {
                let versions = names.iter().filter_map(|name| revision.version_of(name));
                parts.extend(by_plan(
                    versions.map(|index| TaskId { plan: state.id, index }).collect(),
                ));
            }
        }
        parts
    }
}

fn by_plan(mut tasks: Vec<TaskId>) -> Parts {
    tasks.sort_unstable();
    let part = |of: &[TaskId]| (of[0].plan, ranges_of(of.iter().map(|task| task.index)));
    tasks.chunk_by(|a, b| a.plan == b.plan).map(part).collect()
}
