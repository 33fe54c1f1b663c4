//! A plan with its revisions, and with the plans that are built on it.

mod ancestry;
mod gone;
mod makers;
mod parts;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use rangemap::{RangeMap, RangeSet};

pub use self::ancestry::Ancestry;
use self::makers::Makers;
use super::{Inspector, PlanState, Taint};
use crate::fleet::Fleet;
use crate::ids::{NodeId, PlanId, TaskId};
use crate::io::Refusal;
use crate::node::context::Stage;
use crate::node::directory::KinWalk;
use crate::plan::{
    Fork, Health, Outline, Plan, PlanError, PlanKey, Relative, Renewal, Revised, Series, Version,
    Versions,
};
use crate::time::{Millis, SOL};

/// How far apart two nodes' wall clocks are taken to be at worst, in the search for readers.
const CLOCK_SLACK: Millis = 7 * SOL;

/// A snapshot, to be asked away from the node's thread.
pub struct Kin {
    /// The plan as it was first submitted.
    pub first: PlanId,
    /// Oldest first.
    pub revisions: Vec<PlanId>,
    next_number: u32,
    /// In the order of their ids.
    states: Vec<PlanState>,
    gone: gone::Search,
    /// If the snapshot is for a revision.
    taint: Option<Arc<Taint>>,
    /// If it is for that of a repeat, the redos that it is meant to read, and the tasks that a redo left behind.
    meant: Option<Renewal>,
    left_behind: RangeSet<TaskId>,
    witnesses: Vec<NodeId>,
    /// The one that the plan names, unless that is retired.
    home: Option<NodeId>,
    fleet: Arc<Fleet>,
    now: Millis,
    /// Whether `now` is beyond doubt.
    clock: Result<(), Refusal>,
}

/// The search for the [`Kin`] that a revision needs, for a driver that lets the node go on between turns.
pub struct KinSearch {
    plan: PlanId,
    makers: Makers,
    /// It has yet to learn which results are deleted.
    kin: Option<Kin>,
}

impl KinSearch {
    pub fn new(plan: PlanId) -> Self {
        Self { plan, makers: Makers::default(), kin: None }
    }

    /// Every turn takes the same file. It ends as [`Inspector::kin`] does.
    pub fn take_turn(&mut self, node: &Inspector, file: &Plan) -> ControlFlow<Option<Kin>> {
        if self.kin.is_none() {
            self.makers.take_turn(node, file);
            if self.makers.is_over() {
                self.kin = node.search_kin(self.plan, &[], Some((file, &mut self.makers)), true);
            }
        }
        match self.makers.is_over()
            && self.kin.as_mut().is_none_or(|it| it.gone.take_turn(node, file))
        {
            true => ControlFlow::Break(self.kin.take()),
            false => ControlFlow::Continue(()),
        }
    }
}

/// The task that now stands for a name in a plan's file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Latest {
    pub plain: String,
    pub name: String,
    pub task: TaskId,
    pub stage: Stage,
    is_output: bool,
}

impl Latest {
    /// The name of the task that was written with this among its `outputs`.
    pub fn process(&self) -> Option<&str> {
        Some(self.plain.rsplit_once('/').filter(|_| self.is_output)?.0)
    }
}

impl Inspector<'_> {
    /// The dataset that has replaced this one, or else its own name.
    pub fn latest(&self, name: &str) -> Result<String, Fork> {
        self.versions_of(name).map_or_else(|| Ok(name.into()), |it| self.latest_among(it))
    }

    /// The one dataset that has replaced this one. It need not search for revisions that only drop it.
    pub fn successor(&self, name: &str) -> Option<String> {
        let versions = self.versions_of(name).filter(|(_, revisions)| !revisions.is_empty())?;
        self.latest_among(versions).ok().filter(|latest| latest != name)
    }

    /// A result's plain name, and the revisions that may make a version of it with a tag.
    fn versions_of(&self, name: &str) -> Option<(String, Vec<PlanId>)> {
        let plans = &self.node.plans;
        let task = plans.has_revisions().then(|| plans.producer_of(name))??;
        let plain = plans[&task.plan].plan.plain_name(task.index);
        let revisions = plans.revisions_under([format!("{plain}@").as_bytes()]);
        Some((plain, revisions))
    }

    fn latest_among(&self, (plain, revisions): (String, Vec<PlanId>)) -> Result<String, Fork> {
        let (plans, mut ids) = (&self.node.plans, BTreeSet::from_iter(revisions));
        ids.extend(plans.producers(&plain).map(|task| task.plan));
        // A revision that drops the task makes no such name.
        let mut walk = KinWalk::default();
        ids.extend(Vec::from_iter(ids.iter().flat_map(|&id| walk.revisions_beside(plans, id))));
        let in_effect = |id| Some((id, plans.in_effect(id, &self.node.cx.fleet)?));
        let found = Vec::from_iter(ids.into_iter().filter_map(in_effect));
        Versions::new(found.iter().map(|(id, plan)| (*id, &**plan)).collect()).current(&plain)
    }

    /// `plan` may be a revision. With a corrected `file`, it has all that is needed to revise the plan.
    pub fn kin(&self, plan: PlanId, file: Option<&Plan>) -> Option<Kin> {
        let Some(file) = file else { return self.search_kin(plan, &[], None, false) };
        let mut search = KinSearch::new(plan);
        loop {
            if let ControlFlow::Break(kin) = search.take_turn(self, file) {
                return kin;
            }
        }
    }

    /// It has all that is needed to redo tasks of the plan, reading from the `earlier` redos.
    pub fn kin_to_redo(&self, plan: PlanId, earlier: &[PlanId]) -> Option<Kin> {
        self.search_kin(plan, earlier, None, true)
    }

    /// `None` too while the search for a revision's `Makers` needs more turns.
    fn search_kin(
        &self,
        plan: PlanId,
        also: &[PlanId],
        mut revising: Option<(&Plan, &mut Makers)>,
        with_inputs: bool,
    ) -> Option<Kin> {
        let file = revising.as_ref().map(|it| it.0);
        let plans = &self.node.plans;
        let first = self.plan(plan).map(|_| plans.first_of(plan))?;
        let (revisions, next_number) = plans.series(first, Series::Revisions);
        let witnesses = self.witnesses_of_redo(self.plan(first)?);
        let mut open = [&revisions[..], &[first, plan], also].concat();
        let mut others = Vec::new();
        let meant = file.and_then(|file| self.meant_for(first, file));
        if let Some(file) = file {
            let redone = meant.iter().flat_map(|it| it.substitutes.values());
            open.extend(plans.revisions_under(redone.map(String::as_bytes)));
            open.extend(plans.revisions_under(file.inputs_outline().prefixes()));
            open.extend(plans.makers_under(file.outputs_outline().prefixes()));
            others = self.possible_readers(first);
        }
        let (mut found, mut walk) = (BTreeSet::new(), KinWalk::default());
        // Those whose inputs a revision may have to make again.
        let mut unsupplied = Vec::from_iter(file.map(|_| None));
        // Those that may have to make them, and the oldest plan whose readers have been among the `others`.
        let (mut makers, mut oldest) = (BTreeSet::from([first]), first);
        loop {
            let Some(id) = open.pop() else {
                if let Some((reader, (file, search))) = unsupplied.pop().zip(revising.as_mut()) {
                    open.extend(search.of(self, file, reader, &makers));
                    makers.extend(&open);
                    continue;
                }
                let begun = |id: &PlanId| plans[id].header.submitted;
                let older = makers.iter().copied().filter(|it| begun(it) < begun(&oldest));
                let Some(older) = older.min_by_key(begun) else { break };
                (oldest, others) = (older, self.possible_readers(older));
                others.retain(|(id, _)| !found.contains(id));
                for plan in found.iter().filter_map(|&id| self.plan(id)) {
                    open.extend(take_readers(&mut others, plan));
                }
                continue;
            };
            let plan = self
                .plan(id)
                .filter(|it| id == first || it.def().edition().is_none() && !plans.is_outvoted(id));
            let Some(plan) = plan.filter(|_| found.insert(id)) else { continue };
            unsupplied.extend(file.map(|_| Some(id)));
            open.extend(walk.next_of_kin(plans, id));
            if with_inputs {
                open.extend(walk.revisions_under(plans, plan.inputs_outline()));
            }
            open.extend(take_readers(&mut others, plan));
        }
        if revising.is_some_and(|(_, search)| !search.is_over()) {
            return None;
        }
        let defined = |id| {
            let mut state = self.plan_state(id)?;
            state.definition = match plans.is_outvoted(first) {
                true => self.plan(id).cloned(),
                false => plans.in_effect(id, &self.node.cx.fleet),
            };
            if file.is_some() {
                // A revision delivers the tasks that it takes along to these.
                state.homes.retain(|&home| !self.is_retired(home));
            }
            Some(state)
        };
        let gone = file.map(|_| gone::Search::new(self, found.iter().copied())).unwrap_or_default();
        // That spares all other revisions the trace.
        let has_missed = meant.as_ref().is_some_and(|meant| {
            revisions.iter().any(|&it| !plans.inputs_not_meant(it, meant).is_empty())
        });
        Some(Kin {
            meant,
            left_behind: if has_missed {
                self.taint().left_behind().clone()
            } else {
                RangeSet::new()
            },
            first,
            revisions,
            next_number,
            states: found.into_iter().filter_map(defined).collect(),
            gone,
            taint: file.map(|_| self.marks().clone()),
            witnesses,
            home: self.plan(plan)?.def().home().filter(|&home| !self.is_retired(home)),
            fleet: self.node.cx.fleet.clone(),
            now: self.mission_time(),
            clock: self.node.cx.check_clock("revise the repeat on another node"),
        })
    }

    /// The redos that this correction of a repeat is to read, if any came in time.
    fn meant_for(&self, repeat: PlanId, file: &Plan) -> Option<Renewal> {
        let (cx, plans) = (&self.node.cx, &self.node.plans);
        plans.standing.redos.first_key_value()?;
        let its = file.repeated(self.plan(repeat)?.def().repeat()?.number, &cx.fleet);
        let file = Some(its.as_ref().and_then(|it| it.as_ref().ok()).unwrap_or(file));
        let in_time = plans.in_time(cx, repeat, file)?;
        plans.meant_inputs(cx, (repeat, file), &in_time, &mut Default::default())
    }

    /// The tasks of the plan that revisions have replaced or dropped.
    pub fn replaced(&self, id: PlanId) -> RangeSet<u32> {
        self.node.plans.replaced(id)
    }

    /// Each with the outline of its inputs. None had finished before the plan was submitted.
    fn possible_readers(&self, of: PlanId) -> Vec<(PlanId, &Outline)> {
        let plans = &self.node.plans;
        let since =
            plans[&of].header.submitted.min(self.mission_time()).saturating_sub(CLOCK_SLACK);
        let filed = plans.filed.since(since).chain(plans.filed.stalled());
        let ids = BTreeSet::from_iter(plans.in_memory().map(|(&id, _)| id).chain(filed));
        ids.into_iter().filter_map(|id| Some((id, self.plan(id)?.inputs_outline()))).collect()
    }
}

fn take_readers(others: &mut Vec<(PlanId, &Outline)>, plan: &Plan) -> Vec<PlanId> {
    let readers = others.extract_if(.., |(_, inputs)| inputs.meets(plan.outputs_outline()));
    readers.map(|(id, _)| id).collect()
}

fn live_of(
    versions: &Versions,
    names: impl IntoIterator<Item = String>,
    stage: impl Fn(TaskId) -> Option<Stage>,
) -> Vec<Latest> {
    let mut tasks = Vec::new();
    for plain in names {
        for Version { name, task, plan } in versions.live(&plain) {
            let stage = stage(task).unwrap_or(Stage::Unknown);
            let is_output = plan.block(task.index).output().is_some();
            tasks.push(Latest { plain: plain.clone(), name, task, stage, is_output });
        }
    }
    tasks
}

fn amendments(state: &PlanState) -> RangeMap<u32, (Option<u8>, Option<Millis>)> {
    let mut amended = RangeMap::new();
    for (tasks, cell) in state.cells() {
        if let Some(orders) = &cell.orders {
            // Revision 0 is a finding's, which is read again.
            let priority = orders.priority.filter(|&(revision, _)| revision > 0);
            amended.insert(tasks, (priority.map(|it| it.1), orders.deadline.map(|it| it.1)));
        }
    }
    amended
}

fn health(
    state: &PlanState,
    gone: &[(TaskId, Health)],
    left_behind: &RangeSet<TaskId>,
    taint: Option<&Taint>,
) -> RangeMap<u32, Health> {
    let mut health = RangeMap::new();
    for (tasks, stage) in state.stages(state.all()) {
        match stage {
            Stage::Unknown => {}
            Stage::Waiting => health.insert(tasks, Health::Open),
            Stage::Cancelled => health.insert(tasks, Health::Cancelled),
            Stage::Failing | Stage::Disputed | Stage::Failed => {
                health.insert(tasks, Health::Broken)
            }
            Stage::Skipped | Stage::Local | Stage::Saved | Stage::Accepted => {
                health.insert(tasks, Health::Done)
            }
        }
    }
    // One that names its input looks the same, so only doing it again ends the mark.
    for run in left_behind.overlapping(TaskId::range(state.id, state.all())) {
        let run = run.start.index..run.end.index;
        let stages =
            state.stages(run).filter(|it| it.1 != Stage::Unknown && it.1 != Stage::Cancelled);
        health.extend(stages.map(|(tasks, _)| (tasks, Health::Broken)));
    }
    for &(task, its) in gone.iter().filter(|it| it.0.plan == state.id) {
        if state.stages(task.alone()).any(|(_, stage)| stage == Stage::Accepted) {
            health.insert(task.alone(), its);
        }
    }
    for (tasks, cell) in state.cells() {
        if cell.cancelled() {
            let is_halted = |stage| matches!(stage, Stage::Skipped | Stage::Local | Stage::Saved);
            let halted = state.stages(tasks.clone()).filter(|it| is_halted(it.1));
            health.extend(halted.map(|(tasks, _)| (tasks, Health::Halted)));
        }
        if cell.cancelled() && !cell.closed {
            continue;
        } else if cell.flagged() {
            health.insert(tasks.clone(), Health::Broken);
        }
        let ids = TaskId::range(state.id, tasks.clone());
        for run in taint.into_iter().flat_map(|it| it.named().overlapping(&ids)) {
            let run = run.start.index.max(tasks.start)..run.end.index.min(tasks.end);
            health.insert(run, Health::Withdrawn);
        }
    }
    health
}

impl Kin {
    fn plans(&self) -> impl Iterator<Item = (&PlanState, &Arc<Plan>)> {
        self.states.iter().filter_map(|state| Some((state, state.definition.as_ref()?)))
    }

    fn versions(&self) -> Versions<'_> {
        Versions::new(self.plans().map(|(state, plan)| (state.id, &**plan)).collect())
    }

    /// False only if no revision of any plan has touched this one.
    pub fn has_revisions(&self) -> bool {
        self.states.len() > 1
    }

    /// Every task of the plan's latest file.
    pub fn latest(&self) -> Result<Vec<Latest>, Fork> {
        self.latest_by_plan().map(|_| self.live())
    }

    /// Those of them that these names may mean, in a time that does not follow the size of the plan.
    pub fn latest_meant(&self, names: &[String]) -> Result<Vec<Latest>, Fork> {
        let versions = self.versions();
        versions.standing(self.first)?;
        let stage = |task: TaskId| {
            let place = self.states.binary_search_by_key(&task.plan, |it| it.id).ok()?;
            Some(self.states[place].stages(task.alone()).next()?.1)
        };
        Ok(live_of(&versions, versions.names_meant(self.first, names), stage))
    }

    /// As [`latest`](Self::latest), with every side of a fork.
    pub fn live(&self) -> Vec<Latest> {
        let versions = self.versions();
        let mut stages = RangeMap::new();
        for state in &self.states {
            let runs = state.stages(state.all());
            stages.extend(runs.map(|(tasks, stage)| (TaskId::range(state.id, tasks), stage)));
        }
        live_of(&versions, versions.names_of(self.first), |task| stages.get(&task).copied())
    }

    /// The latest tasks, as the sorted ranges that they are of each plan.
    pub fn latest_by_plan(&self) -> Result<BTreeMap<PlanId, Vec<Range<u32>>>, Fork> {
        self.versions().standing(self.first)
    }

    /// See [`Versions::redo`]. It begins no earlier than the plan.
    pub fn redo(
        &self,
        tasks: (PlanId, impl Iterator<Item = u32>),
        name: &str,
        earlier: &[&Plan],
        witnesses: Vec<NodeId>,
    ) -> Result<Plan, PlanError> {
        let timed = self.plans().find(|(state, plan)| state.id == tasks.0 && plan.def().is_timed());
        let start = timed.map(|(state, _)| state.header.submitted).filter(|&at| at > self.now);
        let keys = self.home.map(PlanKey::Home).into_iter().chain(start.map(PlanKey::Start));
        self.versions().redo(tasks, name, earlier, (witnesses, keys.collect()), &self.fleet)
    }

    /// Takes the file that the snapshot was made for.
    pub fn revise(&self, file: &Plan) -> Result<Revised, PlanError> {
        let gone = self.gone.findings();
        let relative = |(state, plan): (&PlanState, &Arc<Plan>)| Relative {
            id: state.id,
            plan: plan.clone(),
            homes: state.homes.iter().copied().filter(|&it| self.fleet.contains(it)).collect(),
            begins: state.header.submitted,
            health: health(state, &gone, &self.left_behind, self.taint.as_deref()),
            amended: amendments(state),
        };
        let repeat = self.repeat_of(file)?;
        let named = &file.def().witnesses;
        let mut revised = repeat.as_ref().unwrap_or(file).revise(
            (self.first, self.next_number),
            &Vec::from_iter(self.plans().map(relative)),
            if named.is_empty() { &self.witnesses } else { named }.clone(),
            self.now,
            &self.fleet,
        )?;
        if repeat.is_some() {
            revised.warnings.push("the other repeats of the standing plan stay as they are".into());
        }
        Ok(revised)
    }

    /// If the file is a standing plan's or is to read redos, what it makes of the repeat that is revised.
    fn repeat_of(&self, file: &Plan) -> Result<Option<Plan>, PlanError> {
        let refusal = |cause: &str| PlanError { block: None, key: None, cause: cause.into() };
        let Some((state, first)) = self.plans().find(|(state, _)| state.id == self.first) else {
            return Err(refusal("this node does not have the plan"));
        };
        if first.def().edition().is_some() {
            return Err(refusal("that is an edition; revise the plan that it was made from"));
        } else if file.def().repeat().is_none() {
            let Some(meant) = self.meant.clone() else { return Ok(None) };
            let mut def = Plan::from_bytes(&file.to_bytes(), &self.fleet)?.into_def();
            def.keys.insert(PlanKey::Renewal(meant));
            return Plan::new(def, &self.fleet).map(Some);
        }
        let repeat = first.def().repeat().and_then(|it| file.repeated(it.number, &self.fleet));
        let repeat = repeat.ok_or_else(|| refusal("the plan is none of the file's repeats"))??;
        // The time decides for good when the revision starts.
        self.clock.as_ref().map_err(|doubt| refusal(&doubt.to_string()))?;
        let mut def = repeat.into_def();
        def.keys.insert(PlanKey::Start(state.header.submitted));
        // Its file does not name the redos that it reads.
        def.keys.extend(self.meant.clone().map(PlanKey::Renewal));
        Plan::new(def, &self.fleet).map(Some)
    }
}
