//! Finding the tasks that a peer may have, among any number that it may not.

use std::ops::Range;

use crate::ids::{NodeId, TaskId};
use crate::node::demand::{State, TURN_BEATS};
use crate::node::work::WorkMut;

/// A round asks about this many runs of alike tasks for each task that it may earmark.
const LOOKS_A_TASK: usize = 4;
/// One answer holds for up to this many neighbours.
const ALIKE_TASKS: u32 = 64;

impl WorkMut<'_> {
    /// Tells of each task whether it may go to the peer, until a round has looked enough. All are in
    /// that `state`.
    fn sift(
        &self,
        tasks: impl Iterator<Item = TaskId>,
        state: State,
        to: NodeId,
    ) -> impl Iterator<Item = (TaskId, bool)> {
        let mut looks = 0..LOOKS_A_TASK * self.cx.limits.round_tasks;
        let mut last = None::<(Range<TaskId>, bool)>;
        tasks.map_while(move |task| {
            if last.as_ref().is_none_or(|(alike, _)| !alike.contains(&task)) {
                looks.next()?;
                last = Some((self.alike(task), self.may_go(task, state, to, &mut 0)));
            }
            Some((task, last.as_ref()?.1))
        })
    }

    /// Those of the tasks that may go to the peer, as many as one round earmarks.
    pub(super) fn sifted(
        &self,
        tasks: impl Iterator<Item = TaskId>,
        state: State,
        to: NodeId,
    ) -> impl Iterator<Item = TaskId> {
        let sifted = self.sift(tasks, state, to).filter(|&(_, may_go)| may_go);
        sifted.map(|(task, _)| task).take(self.cx.limits.round_tasks)
    }

    /// Neighbours of the task that a peer may have just if it may have that.
    fn alike(&self, task: TaskId) -> Range<TaskId> {
        let block = &self.plans[&task.plan].plan.block(task.index).tasks;
        let first = task.index - task.index % ALIKE_TASKS;
        let near = first.max(block.start)..(first + ALIKE_TASKS).min(block.end);
        let mut runs = self.cx.ledger.tasks(task.plan, near).map(|(tasks, _)| tasks);
        // The room that an output has been seen to need is not in its cell.
        let run =
            runs.find(|it| it.contains(&task.index) && self.slots.failures.cramped.is_empty());
        TaskId::range(task.plan, run.unwrap_or(task.alone()))
    }

    /// The misfits that may go to the peer. If a round cannot look at all, the next goes on from the first
    /// that it found, or from where it stopped if it found none or that one has stayed for a whole turn.
    pub(super) fn misfits_for(&mut self, to: NodeId) -> Vec<TaskId> {
        let (misfits, now) = (&self.agenda.misfits, self.cx.now);
        let Some(first) = misfits.first() else { return Vec::new() };
        let (from, since) = self.agenda.misfits_from.get(&to).copied().unwrap_or((first, now));
        let all = misfits.from(from).chain(misfits.iter().take_while(|&it| it < from));
        let (mut found, mut stop, mut seen) = (Vec::new(), from, 0);
        for (task, may_go) in self.sift(all, State::Misfit, to) {
            (stop, seen) = (task, seen + 1);
            found.extend(may_go.then_some(task));
            if found.len() == self.cx.limits.round_tasks {
                break;
            }
        }
        let is_over = since + TURN_BEATS * self.cx.pace.tempo() <= now;
        let next = match found.first() {
            _ if seen == misfits.len() => None,
            Some(&task) if task != from => Some((task, now)),
            Some(_) if !is_over => Some((from, since)),
            _ => Some((TaskId { index: stop.index + 1, ..stop }, now)),
        };
        self.agenda.misfits_from.remove(&to);
        self.agenda.misfits_from.extend(next.map(|next| (to, next)));
        found
    }
}
