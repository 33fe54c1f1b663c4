//! Finding the tasks that cannot finish until somebody acts, and why. Every answer about those comes
//! from [`PlanState::trace`].

mod barred;
mod cycles;
mod loops;
mod places;

use std::collections::BTreeMap;
use std::ops::Range;

use self::places::Places;
use super::PlanState;
use crate::ids::{NameKey, TaskId, ranges_of};
use crate::node::context::Stage;
use crate::plan::Plan;

/// A name on which a task depends, however indirectly, and why that does not come.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Obstacle {
    pub name: String,
    pub bar: Bar,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bar {
    /// Its task is at this stage.
    Stopped(Stage),
    /// Its task is saved, and too few witnesses are left to accept it.
    Unwitnessed,
    /// It is raw data that no node has any more.
    Lost,
    /// It is a released result that no node has any more.
    Deleted,
    /// The same, but no release is known to have covered it.
    Gone,
    /// It is flagged, so that no task may read it.
    Refused,
    /// The repeat that would make it was called off or left out.
    Unmade,
    /// Its task needs its own result, through other plans.
    Cycle,
    /// Its task is skipped, so the run that was read will not be confirmed.
    Skipped,
}

/// A task, by the place of its plan among those that are traced.
type Spot = (usize, u32);

/// What becomes of a task, as far as has been traced.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    /// It is finished, or not followed here.
    Other,
    Hopeful,
    Stopped(Stage),
    Unwitnessed,
    Stuck,
}

/// Stands for an obstacle, of which a plan can have millions. It is the number of a task that is one,
/// counted through all the plans, or past those a place among the listed ones.
type Cause = u32;

impl Fate {
    fn has_ended(self) -> bool {
        !matches!(self, Self::Other | Self::Hopeful)
    }
}

/// The plan that is asked about comes first, and then its suppliers.
struct Trace<'a> {
    states: Vec<&'a PlanState>,
    plans: Vec<&'a Plan>,
    places: Places,
    /// The tasks that are tied to each.
    tied: BTreeMap<TaskId, Vec<Spot>>,
    fates: Vec<Vec<Fate>>,
    /// The number of each plan's first task, and then that of the first listed obstacle.
    firsts: Vec<Cause>,
    /// For the stuck tasks of each plan that has any.
    causes: Vec<Vec<Cause>>,
    listed: Vec<Obstacle>,
    /// The tasks whose readers have yet to be looked at, by their plans' places.
    ended: Vec<(usize, Range<u32>)>,
}

impl PlanState {
    /// The unfinished tasks that have an [`Obstacle`]. Sorted.
    pub fn stuck_tasks(&self) -> Vec<u32> {
        self.trace(Stage::is_stopped).map_or_else(Vec::new, Trace::into_stuck)
    }

    /// Those, and the tasks behind a failure that still awaits its votes.
    pub fn hopeless_tasks(&self) -> Vec<u32> {
        self.trace(Stage::is_ailing).map_or_else(Vec::new, Trace::into_stuck)
    }

    /// Why the task is among the [stuck ones](Self::stuck_tasks), if it is.
    pub fn obstacle(&self, task: u32) -> Option<Obstacle> {
        self.trace(Stage::is_stopped)?.obstacle((0, task))
    }

    /// The first of those, with its obstacle.
    pub fn first_stuck(&self) -> Option<(u32, Obstacle)> {
        let trace = self.trace(Stage::is_stopped)?;
        self.all().find_map(|task| Some((task, trace.obstacle((0, task))?)))
    }

    fn trace(&self, has_stopped: fn(Stage) -> bool) -> Option<Trace<'_>> {
        let states = Vec::from_iter([self].into_iter().chain(&self.suppliers));
        let plans: Vec<_> =
            states.iter().map(|it| it.definition.as_deref()).collect::<Option<_>>()?;
        let places = Places::new(states.iter().map(|it| it.id).zip(plans.iter().copied()));
        let mut tied = BTreeMap::<_, Vec<_>>::new();
        for (at, state) in states.iter().enumerate() {
            for (&input, readers) in &state.tied {
                tied.entry(input).or_default().extend(readers.iter().map(|&reader| (at, reader)));
            }
        }
        let fates = Vec::from_iter(states.iter().map(|state| state.fates(has_stopped)));
        let (mut ended, mut firsts) = (Vec::new(), vec![0]);
        for (at, fates) in fates.iter().enumerate() {
            let tasks = (0..).zip(fates).filter(|it| it.1.has_ended()).map(|it| it.0);
            ended.extend(ranges_of(tasks).into_iter().map(|tasks| (at, tasks)));
            firsts.push(firsts[at] + fates.len() as u32);
        }
        let (causes, listed) = (vec![Vec::new(); fates.len()], Vec::new());
        let mut trace = Trace { states, plans, places, tied, fates, firsts, causes, listed, ended };
        for obstacle in &self.barred {
            let cause = trace.list(obstacle.clone());
            trace.bar_readers(obstacle, cause);
        }
        trace.bar_ties_to_skipped();
        trace.spread();
        trace.end_cycles();
        trace.spread();
        Some(trace)
    }

    fn fates(&self, has_stopped: fn(Stage) -> bool) -> Vec<Fate> {
        let mut fates = Vec::new();
        for (tasks, stage) in self.stages(self.all()) {
            let fate = match stage {
                Stage::Saved if self.has_lost_witnesses => Fate::Unwitnessed,
                _ if stage.is_on_its_way() => Fate::Hopeful,
                _ if has_stopped(stage) => Fate::Stopped(stage),
                _ => Fate::Other,
            };
            fates.resize(tasks.end as usize, fate);
        }
        fates
    }
}

impl Trace<'_> {
    fn fate(&self, (at, task): Spot) -> Fate {
        self.fates[at][task as usize]
    }

    fn into_stuck(self) -> Vec<u32> {
        let is_stuck =
            |&task: &u32| matches!(self.fate((0, task)), Fate::Stuck | Fate::Unwitnessed);
        self.states[0].all().filter(is_stuck).collect()
    }

    /// That which its readers get, if it has ended.
    fn cause(&self, (at, task): Spot) -> Cause {
        match self.fate((at, task)) {
            Fate::Stuck => self.causes[at][task as usize],
            _ => self.number((at, task)),
        }
    }

    /// The task with that number, counted through all the plans.
    fn spot(&self, number: u32) -> Spot {
        let at = self.firsts.partition_point(|&first| first <= number) - 1;
        (at, number - self.firsts[at])
    }

    fn number(&self, (at, task): Spot) -> u32 {
        self.firsts[at] + task
    }

    fn list(&mut self, obstacle: Obstacle) -> Cause {
        self.listed.push(obstacle);
        self.firsts[self.plans.len()] + self.listed.len() as u32 - 1
    }

    fn obstacle(&self, spot: Spot) -> Option<Obstacle> {
        let cause =
            matches!(self.fate(spot), Fate::Stuck | Fate::Unwitnessed).then(|| self.cause(spot))?;
        let (at, index) = self.spot(cause);
        Some(match self.fates.get(at).map(|fates| fates[index as usize]) {
            None => self.listed[index as usize].clone(),
            Some(Fate::Stopped(stage)) => self.as_obstacle((at, index), Bar::Stopped(stage)),
            Some(_) => self.as_obstacle((at, index), Bar::Unwitnessed),
        })
    }

    fn as_obstacle(&self, (at, task): Spot, bar: Bar) -> Obstacle {
        Obstacle { name: self.plans[at].name(task), bar }
    }

    fn stick(&mut self, (at, task): Spot, cause: Cause) {
        if self.fate((at, task)) != Fate::Hopeful {
            return;
        }
        self.fates[at][task as usize] = Fate::Stuck;
        self.causes[at].resize(self.fates[at].len(), 0);
        self.causes[at][task as usize] = cause;
        match self.ended.last_mut() {
            Some((same, tasks)) if (*same, tasks.end) == (at, task) => tasks.end += 1,
            _ => self.ended.push((at, task..task + 1)),
        }
    }

    fn is_raw(&self, name: &str) -> bool {
        self.states[0].raw_names.binary_search(&NameKey::of(name)).is_ok()
    }

    fn bar_readers(&mut self, Obstacle { name, bar }: &Obstacle, cause: Cause) {
        for at in self.places.readers(name) {
            let (plan, state) = (self.plans[at], self.states[at]);
            // A task reads its own plan's result, whatever else has the name.
            if matches!(bar, Bar::Deleted | Bar::Gone) || plan.producer(name).is_none() {
                plan.consumers(name, |readers, _| {
                    let unrun = readers.filter(|&it| state.lacks_run(it, plan.block(it).verify));
                    unrun.for_each(|reader| self.stick((at, reader), cause));
                });
            }
        }
    }

    fn bar_ties_to_skipped(&mut self) {
        for (at, state) in self.states.clone().into_iter().enumerate() {
            for (input, readers) in &state.tied {
                let has_skipped = |&at: &usize| {
                    self.states[at].stages(input.alone()).all(|it| it.1 == Stage::Skipped)
                };
                let Some(maker) = self.places.of(input.plan).filter(has_skipped) else { continue };
                let cause = self.list(self.as_obstacle((maker, input.index), Bar::Skipped));
                for &reader in readers {
                    self.stick((at, reader), cause);
                }
            }
        }
    }

    fn spread(&mut self) {
        while let Some((at, mut tasks)) = self.ended.pop() {
            let Some(task) = tasks.next_back() else { continue };
            self.ended.extend((!tasks.is_empty()).then_some((at, tasks)));
            self.stick_readers((at, task), self.cause((at, task)));
        }
    }

    fn stick_readers(&mut self, (maker, task): Spot, cause: Cause) {
        let id = TaskId { plan: self.states[maker].id, index: task };
        let name = self.plans[maker].name(task);
        let makers = Vec::from_iter(self.makers(&name));
        let none_will = makers.iter().all(|&it| self.fate(it).has_ended()) && !self.is_raw(&name);
        let is_readable =
            self.plans.len() > 1 && makers.iter().any(|&(at, it)| self.states[at].has_result(it));
        let is_saved = self.fate((maker, task)) == Fate::Unwitnessed;
        // Readers that are not tied to it do without it.
        let is_skipped = self.states[maker].has_skip(task);
        for reader in self.tied.remove(&id).into_iter().flatten() {
            self.stick(reader, cause);
        }
        for at in self.places.readers(&name) {
            let (plan, state) = (self.plans[at], self.states[at]);
            // A task reads its own plan's result, and without one any other plan's.
            if !is_skipped && (at == maker || none_will && makers.iter().all(|it| it.0 != at)) {
                plan.consumers(&name, |readers, _| {
                    for reader in readers {
                        if self.fate((at, reader)) != Fate::Hopeful {
                            continue;
                        }
                        let has_run = state.has_result(reader) || state.needs_final_inputs(reader);
                        let may_run = if at == maker { is_saved } else { is_readable && !has_run };
                        if !may_run {
                            self.stick((at, reader), cause);
                        }
                    }
                });
            }
        }
    }

    fn makers(&self, name: &str) -> impl Iterator<Item = Spot> {
        let places = self.places.makers(name).into_iter();
        places.filter_map(|at| Some((at, self.plans[at].producer(name)?)))
    }
}
