//! Runs that end with no verdict: the node went down, or could not carry them out.
//!
//! That happens to sound tasks too, so a lost run is excused until its task has a record of them. The
//! task then runs alone, so that no neighbour can share the blame. Even that is no proof while nodes
//! go down often, so some hours later, when they stay up, any node gives the task one more round of attempts.
//! A node that has just gone down puts those off, so that one bad hour does not use them all up. If it
//! also goes down with no task to blame, it marks its losses as *by chance*, and they earn another round.
//!
//! To know at a start what was running, a node keeps a list on its disk. Jobs do not wait for that
//! list to be durable, so one that takes the node down at once is missed. But the node then knows
//! that it did not stop cleanly, and for a while its jobs do wait. The list begins with the first
//! job, so a node that goes down before that suspects none.

use std::collections::BTreeSet;

use super::WorkMut;
use crate::ids::{NodeId, RunId, StartId, TaskId};
use crate::io::Write;
use crate::ledger::task::{Cause, Failure, TaskCell};
use crate::node::context::{lost_runs, retrial};
use crate::record::{Record, RecordKey};
use crate::time::{HOUR, Millis};

/// A task that has lost this many runs is under suspicion.
const INNOCENT_LOSSES: usize = 2;
/// So many jobs wait for the disk after a crash. Their results are durable by the next crash, so
/// the task that causes it is among them sooner or later.
const CAREFUL_JOBS: u32 = 1024;

/// A task is retried once its losses have stood from one look to the next, or the starts that wrote
/// them down have been gone for as long. Looks are forgotten at a restart, and clocks are not.
const LOOKING_GAP: Millis = 3 * HOUR;
/// The nodes that lost it must have stayed up, or away, for at least this long, or it would be lost again.
const STEADY: Millis = HOUR;
/// Some never do, so they are waited for no longer than this.
const LONGEST_WAIT: Millis = 24 * HOUR;

/// The tasks with lost runs that count, and how many, as of the last look.
#[derive(Debug, Default)]
struct LastLook {
    tasks: BTreeSet<(TaskId, usize)>,
    next: Millis,
}

/// The list on disk.
#[derive(Debug, Default)]
pub struct Roster {
    /// `None` if there is no record, because no job has started since the last clean stop.
    written: Option<Vec<TaskId>>,
    /// The last start did not stop cleanly.
    follows_crash: bool,
    /// The tasks that it was running and that have not finished since. `None` once all have.
    suspects: Option<Vec<TaskId>>,
    careful_jobs: u32,
    closed: bool,
    last_look: LastLook,
}

impl Roster {
    /// Whether the next job must wait until the list names it. The first always does, or a crash
    /// could leave no sign that the node had started.
    pub fn must_wait(&mut self, cell: &TaskCell) -> bool {
        let careful = self.careful_jobs > 0;
        self.careful_jobs -= u32::from(careful);
        careful || losses(cell).next().is_some()
    }

    /// For as long as a power cut would be no task's doing.
    pub fn put_away(&mut self) -> Option<Write> {
        self.written.take().map(|_| Write::Delete(RecordKey::Running))
    }

    pub fn update(&mut self, tasks: impl Iterator<Item = TaskId> + Clone) -> Option<Write> {
        if self.closed || self.written.iter().flatten().copied().eq(tasks.clone()) {
            return None;
        }
        Some(Write::Put(Record::Running(self.written.insert(tasks.collect()).clone())))
    }
}

fn losses(cell: &TaskCell) -> impl Iterator<Item = NodeId> {
    lost_runs(cell).map(|(run, _)| run.id.start.node)
}

/// The starts whose clocks time the wait for a steady node. They lost the rounds that were given back or,
/// after a planner's retry, runs since then.
fn wait_began_in(cell: &TaskCell) -> impl Iterator<Item = StartId> {
    let has_had_round = lost_runs(cell).any(|(_, loss)| loss.retried);
    let times = move |loss: Failure| match cell.is_retried() {
        true => has_had_round && loss.counts(),
        false => loss.retried,
    };
    lost_runs(cell).filter(move |&(_, loss)| times(loss)).map(|(run, _)| run.id.start)
}

pub fn must_run_alone(cell: &TaskCell) -> bool {
    losses(cell).count() >= INNOCENT_LOSSES
}

impl WorkMut<'_> {
    pub(super) fn retry_lost_tasks(&mut self) {
        if self.cx.now < self.work.roster.last_look.next {
            return;
        }
        let mut found = Vec::new();
        for (plan, known) in self.plans.open() {
            for (tasks, cell) in self.cx.ledger.tasks(plan, 0..known.plan.task_count()) {
                let Some(fact) = retrial(cell, self.cx.attempts()) else { continue };
                found.extend(tasks.map(|index| (TaskId { plan, index }, fact.clone())));
            }
        }
        let tasks = found.iter().map(|(task, fact)| (*task, fact.runs.len())).collect();
        let earlier = std::mem::replace(
            &mut self.work.roster.last_look,
            LastLook { tasks, next: self.cx.now + LOOKING_GAP },
        );
        for run in found.iter().flat_map(|(_, fact)| &fact.runs) {
            self.cx.clocks.notice(run.id.start, self.cx.now);
        }
        let (clocks, now) = (&self.cx.clocks, self.cx.now);
        let uptime = |start| clocks.bound(start, now) - clocks.unheard_for(start, now);
        let is_ripe = |(task, fact): &(TaskId, TaskCell), start: StartId| {
            let (age, latest) =
                (clocks.unheard_for(start, now), clocks.last_heard(start.node, now));
            let has_stood = earlier.tasks.contains(&(*task, fact.runs.len())) || age >= LOOKING_GAP;
            let is_steady = latest.is_none_or(|(latest, silence)| {
                // To stay up for no longer than it did with the task shows nothing.
                let starts = fact.runs.iter().map(|run| run.id.start);
                let ended = starts.filter(|&it| it.node == latest.node && it != latest);
                let enough = (2 * ended.map(uptime).min().unwrap_or(0)).clamp(STEADY, LONGEST_WAIT);
                silence.max(uptime(latest)) >= enough
            });
            has_stood && is_steady || age >= LONGEST_WAIT
        };
        found.retain(|it| it.1.runs.iter().all(|run| is_ripe(it, run.id.start)));
        for (task, fact) in found {
            self.cx.ledger.add_to_task(task, fact);
        }
    }

    /// Whether the task has been given lost runs back, and this node has yet to stay up. The first run
    /// after a planner's retry does not wait, nor does the run after one that was excused, which settles
    /// whether the task is to blame.
    pub(super) fn must_put_off(&self, cell: &TaskCell) -> bool {
        if !self.work.roster.follows_crash || self.cx.now >= STEADY {
            return false;
        }
        // A clock is unknown once it is old, but also if its start was too short to store it.
        let known = wait_began_in(cell).filter(|&start| self.cx.clocks.knows(start));
        let ages = known.map(|start| self.cx.clocks.bound(start, self.cx.now));
        let waited = if cell.is_retried() { ages.max() } else { ages.min() };
        wait_began_in(cell).next().is_some()
            && waited.is_none_or(|span| span < LONGEST_WAIT)
            && !lost_runs(cell).any(|(run, loss)| loss.excused && run.id.start == self.cx.start)
    }

    /// Their wait ends once this node has stayed up, or a peer's clocks show that it has been too long.
    pub(super) fn take_up_put_off_tasks(&mut self) {
        if self.agenda.put_off.is_empty() {
            return;
        }
        self.cx.wake_at(STEADY);
        for task in Vec::from_iter(self.agenda.put_off.iter()) {
            let Some(cell) = self.cx.ledger.task(task).filter(|it| self.must_put_off(it)) else {
                self.review_duties(task.plan, task.alone());
                continue;
            };
            if !wait_began_in(cell).any(|start| self.cx.clocks.knows(start))
                && let Some(start) = wait_began_in(cell).next()
            {
                self.cx.clocks.notice(start, self.cx.now);
            }
        }
    }

    pub(super) fn run_lost(&mut self, task: TaskId, run: RunId, alone: bool) {
        let Some(cell) = self.cx.ledger.task(task).filter(|cell| !cell.closed) else { return };
        // Any node can go down once, whatever it runs.
        let counts = alone && must_run_alone(cell) && losses(cell).any(|node| node == self.cx.me);
        self.run_failed(task, run, Failure { excused: !counts, ..Failure::of(Cause::Lost) }, 0);
    }

    /// Marks this node's losses as by chance, once all that the last start took with it has finished.
    /// A task that takes its nodes down never does, so several of those do not clear each other.
    pub(super) fn weigh_last_crash(&mut self) {
        let Some(suspects) = &mut self.work.roster.suspects else { return };
        let has_finished = |task: &mut TaskId| {
            let known = self.plans.get(&task.plan).zip(self.cx.ledger.task(*task));
            known.is_some_and(|(known, cell)| {
                cell.closed || !cell.lacks_result(known.plan.block(task.index).verify)
            })
        };
        while suspects.pop_if(has_finished).is_some() {}
        if self.work.roster.suspects.take_if(|it| it.is_empty()).is_none() {
            return;
        }
        let mut facts = Vec::new();
        for (plan, known) in self.plans.open() {
            let cells = self.cx.ledger.tasks(plan, 0..known.plan.task_count());
            for (tasks, cell) in cells.filter(|(_, cell)| !cell.is_given_up()) {
                let own = lost_runs(cell).filter(|(run, loss)| {
                    run.id.start.node == self.cx.me && !loss.excused && !loss.by_chance
                });
                for (run, loss) in own {
                    let marks = Failure { by_chance: true, ..loss }.into();
                    facts.push((plan, tasks.clone(), TaskCell::run(run.id, 0, marks)));
                }
            }
        }
        for (plan, tasks, fact) in facts {
            self.cx.ledger.add_to_tasks(plan, tasks, fact);
        }
    }

    /// Writes down the runs that the last start took with it.
    pub fn count_lost_runs(&mut self) {
        self.work.roster.careful_jobs = self.work.roster.careful_jobs.max(self.cx.spec().slots);
        let tasks = self.work.roster.written.clone().unwrap_or_default();
        for &task in &tasks {
            // Under this start's name: if the disk is old, the run itself may have given a result.
            self.run_lost(task, RunId { start: self.cx.start, attempt: 0 }, tasks.len() == 1);
        }
    }

    /// Takes the list that a start left which did not stop cleanly.
    pub fn load_roster(&mut self, tasks: Vec<TaskId>) {
        self.work.roster.suspects = Some(tasks.clone());
        (self.work.roster.written, self.work.roster.careful_jobs) = (Some(tasks), CAREFUL_JOBS);
        self.work.roster.follows_crash = true;
    }

    pub fn close_roster(&mut self) {
        self.work.roster.closed = true;
        let cut = Some(self.overlong_tasks()).filter(|it| !it.is_empty() && self.is_bedtime());
        let list = cut.map(|tasks| Write::Put(Record::Running(tasks)));
        self.work.roster.written = None;
        self.cx.write(list.unwrap_or(Write::Delete(RecordKey::Running)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::runs::Lattice;

    #[test]
    fn stray_losses_are_given_back_until_they_make_a_round() {
        let mut cell = TaskCell::default();
        let lose_and_retry = |attempt| {
            let run = RunId { start: Default::default(), attempt };
            cell.join(&TaskCell::run(run, 0, Failure::of(Cause::Lost).into()));
            retrial(&cell, 3).inspect(|fact| cell.join(fact));
            cell.failures().count()
        };
        assert_eq!([0, 1, 2, 3, 4].map(lose_and_retry), [0, 0, 0, 1, 2]);
    }
}
