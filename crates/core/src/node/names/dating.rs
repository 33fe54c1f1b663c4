//! Whether a result is in doubt. Counts, lists, checks and flags all go by this one answer.

use super::Lookup;
use crate::ids::{NameKey, RunId, TaskId};
use crate::ledger::posts::Post;
use crate::ledger::task::TaskCell;
use crate::ledger::timing::Timing;
use crate::ledger::trust::Fault;
use crate::pack::Item;
use crate::time::Millis;

/// A result that only faulty nodes have given.
#[derive(Clone, Copy, Debug)]
pub struct Unvouched {
    pub run: RunId,
    pub fault: Fault,
    pub age: Age,
    pub is_stored: bool,
    /// When it was made, if only its bytes tell, which other nodes may lack.
    pub untold: Option<Millis>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Age {
    /// It was made before the fault.
    Older,
    /// It was made at this mission time.
    Later(Millis),
    Undated,
}

impl<'a> Lookup<'a> {
    /// `None` if the task's result is sound, older than the fault, flagged or withdrawn.
    pub fn doubt(self, task: TaskId) -> Option<Unvouched> {
        self.unvouched(task).filter(|it| it.age != Age::Older)
    }

    pub fn unvouched(self, task: TaskId) -> Option<Unvouched> {
        let (ledger, cell) = (&self.cx.ledger, self.cx.ledger.task(task)?);
        let runs = cell.unvouched_runs(|node| ledger.fault(node).is_some());
        let dated = runs.into_iter().filter_map(|run| self.date(task, cell, run));
        dated.min_by_key(|it| (it.age, !it.is_stored))
    }

    fn date(self, task: TaskId, cell: &TaskCell, run: RunId) -> Option<Unvouched> {
        let (fault, known) = (self.cx.ledger.fault(run.start.node)?, self.plans.get(&task.plan)?);
        let (posted, item) = (self.cx.ledger.posted_time(task, run), self.result_of(task, run));
        let made = posted.or_else(|| self.time_of(item?));
        let due = known.header.submitted.saturating_add(known.plan.block(task.index).deadline);
        let was_due_before = due < fault.since
            && cell.closed
            && cell.timing != Timing::Late
            && cell.orders.as_ref().is_none_or(|it| it.deadline.is_none());
        let age = match made {
            Some(made) if made >= fault.since => Age::Later(made),
            None if !was_due_before && !self.plans.filed.was_before(task.plan, fault.since) => {
                Age::Undated
            }
            _ => Age::Older,
        };
        let is_plain = posted.is_some() || was_due_before && age == Age::Older;
        let untold = made.filter(|_| !is_plain);
        Some(Unvouched { run, fault, age, is_stored: item.is_some(), untold })
    }

    pub fn result_of(self, task: TaskId, run: RunId) -> Option<&'a Item> {
        let (shelf, name) = (self.shelf, self.plans.get(&task.plan)?.plan.name(task.index));
        let mut items = shelf.copies(NameKey::of(&name)).iter().map(|&it| shelf.item(it));
        items.find(|it| it.lineage().is_some_and(|it| (it.task, it.run) == (task, run)))
    }

    /// When a result was made, by its maker's clock. No task runs before its plan begins.
    pub fn time_of(self, result: &Item) -> Option<Millis> {
        let begun = self.cx.ledger.header(result.lineage()?.task.plan)?.submitted;
        Some(result.made?.time().max(begun))
    }
}

impl Unvouched {
    pub fn post(self) -> Option<Post> {
        Some(Post::Made(self.run, self.untold?))
    }
}
