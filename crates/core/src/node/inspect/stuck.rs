//! Finding the tasks that wait behind one that has stopped.

use super::{PlanState, Stage};
use crate::ids::{NameKey, TaskId};
use crate::plan::Plan;

/// What becomes of a task, as far as has been traced.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    /// It is finished, or not followed here.
    Other,
    Hopeful,
    Stopped,
    Stuck,
    /// It is saved, and too few of its witnesses are left to accept it.
    Unwitnessed,
}

impl PlanState {
    /// The unfinished tasks that depend, however indirectly, on a failed or cancelled one or on lost data,
    /// and the saved results that have lost their witnesses, with what other plans built on them. Sorted.
    pub fn stuck_tasks(&self) -> Vec<u32> {
        self.tasks_behind(Stage::is_stopped)
    }

    /// Those, and the tasks behind a failure that still awaits its votes.
    pub fn hopeless_tasks(&self) -> Vec<u32> {
        self.tasks_behind(Stage::is_ailing)
    }

    fn tasks_behind(&self, has_stopped: fn(Stage) -> bool) -> Vec<u32> {
        let states = Vec::from_iter([self].into_iter().chain(&self.suppliers));
        let Some(plans): Option<Vec<&Plan>> =
            states.iter().map(|state| state.definition.as_deref()).collect()
        else {
            return Vec::new();
        };
        let mut fates = Vec::from_iter(states.iter().map(|state| state.fates(has_stopped)));
        let mut ended = Vec::new();
        for (at, fates) in fates.iter().enumerate() {
            let stopped = (0..)
                .zip(fates)
                .filter(|&(_, fate)| matches!(fate, Fate::Stopped | Fate::Unwitnessed));
            ended.extend(stopped.map(|(task, _)| (at, task)));
        }
        for (at, plan) in plans.iter().enumerate() {
            for name in &self.lost_names {
                plan.consumers(name, |readers, _| {
                    for reader in readers.filter(|&reader| !states[at].has_result(reader)) {
                        if fates[at][reader as usize] == Fate::Hopeful {
                            fates[at][reader as usize] = Fate::Stuck;
                            ended.push((at, reader));
                        }
                    }
                });
            }
        }
        while let Some((maker, task)) = ended.pop() {
            let id = TaskId { plan: states[maker].id, index: task };
            for (at, state) in states.iter().enumerate() {
                for &reader in state.tied.get(&id).into_iter().flatten() {
                    if fates[at][reader as usize] == Fate::Hopeful {
                        fates[at][reader as usize] = Fate::Stuck;
                        ended.push((at, reader));
                    }
                }
            }
            let name = plans[maker].name(task);
            let makers = Vec::from_iter(plans.iter().map(|plan| plan.producer(&name)));
            let none_will = makers.iter().zip(&fates).all(|(task, fates)| {
                task.is_none_or(|task| {
                    matches!(fates[task as usize], Fate::Stopped | Fate::Stuck | Fate::Unwitnessed)
                })
            });
            let none_will = none_will && self.raw_names.binary_search(&NameKey::of(&name)).is_err();
            let mut made = makers.iter().zip(&states);
            let is_readable =
                plans.len() > 1 && made.any(|(task, it)| task.is_some_and(|at| it.has_result(at)));
            let is_saved = fates[maker][task as usize] == Fate::Unwitnessed;
            // A task reads its own plan's result, and without one any other plan's.
            for at in
                (0..plans.len()).filter(|&at| at == maker || none_will && makers[at].is_none())
            {
                plans[at].consumers(&name, |readers, _| {
                    for reader in readers {
                        let has_run =
                            states[at].has_result(reader) || states[at].needs_final_inputs(reader);
                        let may_run = if at == maker { is_saved } else { is_readable && !has_run };
                        if fates[at][reader as usize] == Fate::Hopeful && !may_run {
                            fates[at][reader as usize] = Fate::Stuck;
                            ended.push((at, reader));
                        }
                    }
                });
            }
        }
        (0..)
            .zip(&fates[0])
            .filter(|&(_, fate)| matches!(fate, Fate::Stuck | Fate::Unwitnessed))
            .map(|(task, _)| task)
            .collect()
    }

    fn fates(&self, has_stopped: fn(Stage) -> bool) -> Vec<Fate> {
        let mut fates = Vec::new();
        for (tasks, stage) in self.stages(self.all()) {
            let fate = match stage {
                Stage::Saved if self.has_lost_witnesses => Fate::Unwitnessed,
                _ if stage.is_on_its_way() => Fate::Hopeful,
                _ if has_stopped(stage) => Fate::Stopped,
                _ => Fate::Other,
            };
            fates.resize(tasks.end as usize, fate);
        }
        fates
    }
}
