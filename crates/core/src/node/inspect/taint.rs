//! Whether a result was built, at any depth, on one that is withdrawn, replaced or in doubt, or on a name that is flagged.
//!
//! Only the causes carry a mark. What was built on them is found by following the plans from there.
//! That can reach millions of tasks, so it is done away from the node's thread, and again only when
//! a cause, a plan or a pair of twins comes.

mod graph;
mod outdating;
mod reach;
mod survey;
mod unread;
mod validity;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use rangemap::{RangeMap, RangeSet};
use rustc_hash::FxHashMap;

use self::graph::Graph;
use self::outdating::{NewPlans, Outdating};
use self::reach::ByTasks;
pub use self::survey::Survey;
use super::{Inspector, Stage};
use crate::ids::{Hash, NameKey, PlanId, TaskId};
use crate::ledger::runs::{Runs, Shared, ranges_of};
use crate::ledger::task::{TaskCell, Withdrawal};
use crate::ledger::twins::Twins;
use crate::ledger::{BatchId, Shard, ShardKey};
use crate::plan::Plan;
use crate::time::Millis;

type AllTwins = BTreeMap<(BatchId, PlanId), Shared<Twins>>;

/// How far the withdrawals, flags and revisions that one start of a node knows of reach.
#[derive(Default)]
pub struct Taint {
    marked: BTreeMap<BatchId, Marked>,
    twins: AllTwins,
    /// The tasks that a withdrawal names, with their editions and copies.
    named: Arc<RangeSet<TaskId>>,
    /// For those editions and copies, and each task that was built on a withdrawn one, one that was named.
    on_withdrawn: Arc<ByTasks>,
    /// For each task that was built on a flagged name, such a name.
    on_flagged: Arc<RangeMap<TaskId, Arc<str>>>,
    /// For each other task that was built on a result in doubt, such a result.
    on_doubted: ByTasks,
    /// The node's own steps never ask for it.
    outdating: OnceLock<Arc<Outdating>>,
    /// How many plans and disputes over raw data it covers. A start only ever learns of more.
    plans: usize,
    disputes: usize,
    /// The same for the turns of rivalry.
    turns: usize,
    /// And for the changes of the results in doubt.
    doubts: u64,
    has_causes: bool,
    /// The ledger's version up to which it is known to hold.
    checked: AtomicU64,
}

/// The tasks of one batch that are causes themselves, or that end a cause's reach.
#[derive(Clone, Default, PartialEq)]
struct Marked {
    withdrawn: Vec<Range<u32>>,
    /// The same, each with its [`Withdrawal::copies_from`].
    copies_from: RangeMap<u32, u32>,
    flagged: Vec<Range<u32>>,
    /// Those of the flagged that are accepted, and those of these that are short.
    decided: Vec<Range<u32>>,
    short: Vec<Range<u32>>,
    /// Nothing stands on these, so they pass no cause on.
    skipped: Vec<Range<u32>>,
}

/// All that a [`Taint`] is worked out from. Cheap to take.
pub struct Untraced {
    earlier: Arc<Taint>,
    /// The batches whose marks differ from the earlier ones.
    batches: Vec<(BatchId, Arc<Runs<TaskCell>>)>,
    /// Those that have changed.
    twins: AllTwins,
    disputed: Vec<String>,
    /// The names under which raw data is known to have been put, sorted.
    bound: Box<[NameKey]>,
    disputes: usize,
    plans: BTreeMap<PlanId, Arc<Plan>>,
    submitted: BTreeMap<PlanId, Millis>,
    /// Each plan with those that stand for the same file.
    rivals: BTreeSet<(PlanId, PlanId)>,
    outvoted: BTreeSet<PlanId>,
    turns: usize,
    doubted: Vec<TaskId>,
    doubts: u64,
    new_plans: Option<NewPlans>,
    version: u64,
}

impl Marked {
    fn of(batch: BatchId, runs: &Runs<TaskCell>) -> Self {
        let those = |test: fn(&TaskCell) -> bool| {
            let marked = runs.within(batch.tasks()).filter(|(_, cell)| test(cell));
            ranges_of(marked.flat_map(|(tasks, _)| tasks))
        };
        fn made_nothing(cell: &TaskCell) -> bool {
            cell.skipped() && cell.results().next().is_none()
        }
        Self {
            withdrawn: those(|c| c.withdrawn().is_some()),
            copies_from: runs
                .within(batch.tasks())
                .filter_map(|(tasks, cell)| Some((tasks, cell.withdrawn()?.copies_from)))
                .collect(),
            flagged: those(TaskCell::flagged),
            decided: those(|c| c.flagged() && c.closed),
            short: those(TaskCell::is_short),
            skipped: those(made_nothing),
        }
    }

    fn has_causes(&self) -> bool {
        !self.withdrawn.is_empty() || !self.flagged.is_empty()
    }
}

impl Taint {
    /// Whether it knows all that the node did when it took this snapshot.
    pub fn covers(&self, asked: &Untraced) -> bool {
        self.checked.load(Relaxed) >= asked.version
            && self.disputes >= asked.disputes
            && self.turns >= asked.turns
            && self.doubts >= asked.doubts
            && self.plans >= asked.plans.len()
            && asked.new_plans.as_ref().is_none_or(|new| new.are_in(self.outdating()))
    }

    fn outdating(&self) -> &Arc<Outdating> {
        self.outdating.get_or_init(Arc::default)
    }

    pub(super) fn has_flags(&self) -> bool {
        !self.on_flagged.is_empty()
    }

    pub(super) fn built_on_flagged(
        &self,
        plan: PlanId,
        tasks: Range<u32>,
    ) -> impl Iterator<Item = Range<u32>> {
        reached_among(&self.on_flagged, plan, tasks)
    }

    pub(super) fn built_on_doubted(
        &self,
        plan: PlanId,
        tasks: Range<u32>,
    ) -> impl Iterator<Item = Range<u32>> {
        reached_among(&self.on_doubted.tasks, plan, tasks)
    }
}

fn reached_among<C>(
    reached: &RangeMap<TaskId, C>,
    plan: PlanId,
    tasks: Range<u32>,
) -> impl Iterator<Item = Range<u32>> {
    let reached = reached.overlapping(TaskId::range(plan, tasks.clone()));
    reached.map(move |(run, _)| run.start.index.max(tasks.start)..run.end.index.min(tasks.end))
}

impl<'a> Inspector<'a> {
    /// What would have to be traced for `taint` to be up to date, if anything.
    pub fn outdates(&self, taint: &Arc<Taint>) -> Option<Untraced> {
        self.untraced(taint, self.new_plans(taint.outdating(), taint.checked.load(Relaxed)))
    }

    fn untraced(&self, taint: &Arc<Taint>, new_plans: Option<NewPlans>) -> Option<Untraced> {
        let (node, ledger) = (self.node, &self.node.cx.ledger);
        let differs = |key, shard: &Shard| match (key, shard) {
            (ShardKey::Tasks(batch), Shard::Tasks(runs)) => {
                Marked::of(batch, runs) != *taint.marked.get(&batch).unwrap_or(&Marked::default())
            }
            (ShardKey::Twins(batch, other), Shard::Twins(twins)) => {
                taint.twins.get(&(batch, other)) != Some(twins)
            }
            _ => false,
        };
        let checked = taint.checked.load(Relaxed);
        let changed =
            (checked != ledger.version()).then(|| ledger.changed_in_memory(checked, differs));
        let (mut batches, mut twins) = (Vec::new(), AllTwins::new());
        for (key, _) in changed.into_iter().flatten() {
            match (key, ledger.shard(key).as_deref()) {
                (ShardKey::Tasks(batch), Some(Shard::Tasks(runs))) => {
                    batches.push((batch, runs.clone()))
                }
                (ShardKey::Twins(batch, other), Some(Shard::Twins(pairs))) => {
                    twins.insert((batch, other), pairs.clone());
                }
                _ => {}
            }
        }
        let disputes = node.names.rolls().clashes.len() + node.names.seals().late.count();
        let (checks, doubts) = (node.work.checks(), node.work.checks().changes_of_doubt());
        let has_causes = disputes > 0
            || checks.results_in_doubt().next().is_some()
            || taint.has_causes
            || batches.iter().any(|(batch, runs)| Marked::of(*batch, runs).has_causes());
        let turns = node.plans.turns_of_rivalry();
        let new_plan = has_causes && (node.plans.len(), turns) != (taint.plans, taint.turns)
            || new_plans.is_some();
        let has_news = (disputes, doubts) != (taint.disputes, taint.doubts) || new_plan;
        if batches.is_empty() && twins.is_empty() && !has_news {
            taint.checked.store(ledger.version(), Relaxed);
            return None;
        }
        // Skips alone are no reason to wake the plans that doze.
        let plans = BTreeMap::from_iter(if has_causes { self.definitions() } else { Vec::new() });
        Some(Untraced {
            earlier: taint.clone(),
            batches,
            twins,
            disputed: self.disputed_names(),
            bound: node.names.rolls().bound_names().take_while(|_| has_causes).collect(),
            disputes,
            rivals: self.rivals_of(plans.keys().copied()),
            outvoted: node.plans.outvoted_rivals(),
            turns,
            doubted: checks.results_in_doubt().map(|it| it.0).collect(),
            doubts,
            submitted: plans.keys().map(|id| (*id, node.plans[id].header.submitted)).collect(),
            plans,
            new_plans,
            version: ledger.version(),
        })
    }

    fn rivals_of(&self, ids: impl Iterator<Item = PlanId>) -> BTreeSet<(PlanId, PlanId)> {
        let plans = &self.node.plans;
        let pairs = |id| plans.rivals(id).chain(plans.outvoted_by(id)).map(move |it| (id, it));
        ids.flat_map(pairs).collect()
    }

    /// Spares this inspection the tracing.
    pub fn with_taint(self, taint: Arc<Taint>) -> Self {
        Self { taint: taint.into(), ..self }
    }

    pub fn taint(&self) -> &Arc<Taint> {
        self.marks().outdating.get_or_init(|| {
            let none = Arc::default();
            self.new_plans(&none, 0).map_or_else(Arc::default, |new| Arc::new(new.trace(&none)))
        });
        self.marks()
    }

    /// The same, perhaps without the reach of revisions.
    pub(super) fn marks(&self) -> &Arc<Taint> {
        self.taint.get_or_init(|| {
            let none = Arc::default();
            self.untraced(&none, None).map_or(none, |untraced| Arc::new(untraced.trace()))
        })
    }

    /// The withdrawn task that this one is or stands on, with the reason.
    pub fn withdrawal(&self, task: TaskId) -> Option<(TaskId, &'a Withdrawal)> {
        let marked = |task| Some((task, self.cell(task)?.withdrawn()?));
        marked(task).or_else(|| marked(self.marks().on_withdrawn.cause_of(task)?))
    }

    /// Whether the task is withdrawn, or a read of these bytes of it is refused for an equal result that is.
    pub fn is_result_withdrawn(&self, task: TaskId, hash: Hash) -> bool {
        let is_refused = |plan: &Arc<Plan>| {
            let copies = self.datasets(&plan.name(task.index));
            copies.iter().any(|it| it.item.blob.hash == hash && self.withdrawal_of(it).is_some())
        };
        self.withdrawal(task).is_some()
            || self.marks().has_causes && self.plan(task.plan).is_some_and(is_refused)
    }

    /// A flagged name that the task stands on.
    pub fn flagged_input(&self, task: TaskId) -> Option<&str> {
        self.marks().on_flagged.get(&task).map(|name| &**name)
    }

    /// A result in doubt that this accepted one stands on.
    pub fn input_in_doubt(&self, task: TaskId) -> Option<TaskId> {
        self.marks().on_doubted.cause_of(task).filter(|_| self.stage(task) == Stage::Accepted)
    }
}

impl Untraced {
    pub fn trace(&self) -> Taint {
        let mut marked = self.earlier.marked.clone();
        marked.extend(self.batches.iter().map(|(batch, runs)| (*batch, Marked::of(*batch, runs))));
        let mut twins = self.earlier.twins.clone();
        twins.extend(self.twins.clone());
        let (earlier, graph) = (&self.earlier, Graph::new(&self.plans, &marked, &self.outvoted));
        // Doubts come and go many times a second, and a withdrawal can reach millions of tasks.
        let are_as_before = self.batches.is_empty()
            && self.twins.is_empty()
            && (self.plans.len(), self.disputes, self.turns)
                == (earlier.plans, earlier.disputes, earlier.turns);
        let (named, on_withdrawn, on_flagged) = if are_as_before {
            (earlier.named.clone(), earlier.on_withdrawn.clone(), earlier.on_flagged.clone())
        } else {
            let (named, on_withdrawn, on_flagged) = self.trace_marks(&graph, &marked, &twins);
            (named.into(), on_withdrawn.into(), on_flagged.into())
        };
        let on_doubted = self.trace_doubts(&graph);
        let (plans, disputes, checked) = (self.plans.len(), self.disputes, self.version.into());
        let has_causes = marked.values().any(Marked::has_causes);
        let outdating = match &self.new_plans {
            Some(new) => Arc::new(new.trace(self.earlier.outdating())).into(),
            None => self.earlier.outdating.clone(),
        };
        Taint {
            marked,
            twins,
            named,
            on_withdrawn,
            on_flagged,
            on_doubted,
            outdating,
            plans,
            disputes,
            turns: self.turns,
            doubts: self.doubts,
            has_causes,
            checked,
        }
    }

    fn trace_marks(
        &self,
        graph: &Graph,
        marked: &BTreeMap<BatchId, Marked>,
        twins: &AllTwins,
    ) -> (RangeSet<TaskId>, ByTasks, RangeMap<TaskId, Arc<str>>) {
        let (mut on_withdrawn, mut on_flagged) =
            (ByTasks::default(), RangeMap::<_, Arc<str>>::new());
        let named = |those: fn(&Marked) -> &Vec<Range<u32>>| {
            marked.iter().flat_map(move |(&BatchId { plan, .. }, marks)| {
                let indices = those(marks).iter().cloned().flatten();
                indices.filter_map(move |index| {
                    let definition = self.plans.get(&plan).filter(|it| index < it.task_count())?;
                    Some((TaskId { plan, index }, definition.name(index)))
                })
            })
        };
        let ranges = marked.iter().flat_map(|(batch, marks)| {
            marks.withdrawn.iter().map(|tasks| TaskId::range(batch.plan, tasks.clone()))
        });
        let (mut withdrawn, mut copies) = (RangeSet::from_iter(ranges), Vec::new());
        for (task, name) in named(|it| &it.withdrawn) {
            if !graph.is(task, |it| &it.skipped) {
                graph.spread(twins, (Some(task), name), task, &mut on_withdrawn);
            }
            copies.extend(
                graph.copies(task, &self.rivals, &self.submitted).into_iter().map(|it| (it, task)),
            );
        }
        for (copy, task) in copies {
            withdrawn.insert(alone(copy));
            on_withdrawn.set(alone(copy), task);
            if !graph.is(copy, |it| &it.skipped) {
                let name = self.plans[&copy.plan].name(copy.index);
                graph.spread(twins, (Some(copy), name), task, &mut on_withdrawn);
            }
        }
        // The first cause found is the one kept, so the names that readers are refused go first.
        let mut acceptances = FxHashMap::<_, u32>::default();
        for (_, name) in named(|it| &it.decided) {
            *acceptances.entry(name).or_default() += 1;
        }
        let has_two_sources = |name: &String| {
            acceptances.get(name) > Some(&1) || self.bound.binary_search(&NameKey::of(name)).is_ok()
        };
        let contested = named(|it| &it.flagged).filter(|(_, name)| has_two_sources(name));
        let open = named(|it| &it.flagged).filter(|(_, name)| !acceptances.contains_key(name));
        let flagged = named(|it| &it.short).chain(contested).chain(open);
        let flagged = flagged.chain(named(|it| &it.flagged));
        let disputed = self.disputed.iter().map(|name| (None, name.clone()));
        let none = AllTwins::new();
        for source in disputed.chain(flagged.map(|(task, name)| (Some(task), name))) {
            let cause = Arc::from(&*source.1);
            graph.spread(&none, source, cause, &mut on_flagged);
        }
        (withdrawn, on_withdrawn, on_flagged)
    }

    fn trace_doubts(&self, graph: &Graph) -> ByTasks {
        let (mut reached, none) = (ByTasks::default(), AllTwins::new());
        for &task in &self.doubted {
            if let Some(plan) = self.plans.get(&task.plan) {
                graph.spread(&none, (Some(task), plan.name(task.index)), task, &mut reached);
            }
        }
        for &task in &self.doubted {
            reached.tasks.remove(alone(task));
        }
        reached
    }
}

fn alone(task: TaskId) -> Range<TaskId> {
    TaskId::range(task.plan, task.alone())
}
