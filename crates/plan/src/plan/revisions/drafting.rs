//! Comparing a corrected file with its plan as that now stands.

mod following;
mod sparing;
mod times;

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::{FxHashMap, FxHashSet};

use self::times::shift_editions;
use super::{Health, Relative, Revision, Version, Versions};
use crate::fleet::Fleet;
use crate::ids::{NodeId, PlanId, TaskId, ranges_of};
use crate::plan::deriving::{MOST_NAMES, check_names, tag};
use crate::plan::template::escape_name;
use crate::plan::{BlockDef, BlockKey, Draft, Output, Plan, PlanError, PlanKey, Series};
use crate::time::Millis;

/// What a corrected file comes to.
#[derive(Debug)]
pub struct Revised {
    /// `None` if there is nothing to run or to drop.
    pub plan: Option<Plan>,
    /// The tasks that stay as they are, in the file and in the other plans that are touched.
    pub kept: u32,
    pub to_run: u32,
    /// The tasks that the file no longer has.
    pub dropped: u32,
    /// The other plans, each with how many of the tasks to run are its.
    pub followers: Vec<(String, u32)>,
    pub warnings: Vec<String>,
}

struct Drafting<'p> {
    file: &'p Plan,
    fleet: &'p Fleet,
    /// In mission time.
    now: Millis,
    relatives: BTreeMap<PlanId, &'p Relative>,
    versions: Versions<'p>,
    /// The plan as it was first submitted, and the plain names that later files have added to it.
    original: &'p Plan,
    added: &'p BTreeSet<String>,
    /// How many tasks and inputs are made again. Past the limit, no more are noted.
    names: u64,
    /// The plain names that are made again, and those of them whose readers have yet to be.
    fresh: FxHashSet<String>,
    unfollowed: Vec<String>,
    /// Those whose inputs and fellow outputs have yet to be looked at.
    unsupplied: Vec<String>,
    /// The plain names on which an unchanged, irreplaceable result is built, each with one such.
    relied_on: OnceCell<FxHashMap<String, TaskId>>,
    /// A warning of the first task that stays as it is for the sake of such a result.
    spared: Option<String>,
    own: BTreeSet<u32>,
    followers: BTreeSet<TaskId>,
    replaced: BTreeSet<TaskId>,
    left_behind: BTreeSet<&'p str>,
    /// The plans whose withdrawn tasks it does not take along.
    left_withdrawn: BTreeSet<&'p str>,
    /// The file's tasks that are withdrawn, and that it does not change.
    revived: Vec<u32>,
    /// The tasks that get editions, in the file and in each plan that has been asked about.
    with_editions: BTreeMap<Option<PlanId>, BTreeSet<u32>>,
}

/// What a result depends on. The rest of a block only bears on when and where it runs.
pub(super) fn work_of(block: &BlockDef) -> impl PartialEq {
    let keys = block.keys.iter().filter_map(|key| match key {
        BlockKey::Cores(_) | BlockKey::Memory(_) | BlockKey::Nodes(_) | BlockKey::Editions(_) => {
            None
        }
        BlockKey::Output(Output { file, .. }) => Some(Err(Some(file))),
        // It only matters that the program does not see that input.
        BlockKey::PriorityFrom(_) => Some(Err(None)),
        other => Some(Ok(other)),
    });
    let BlockDef { kind, kind_version, inputs, args, verify, gather, .. } = block;
    (kind, kind_version, inputs, args, verify, gather, Vec::from_iter(keys))
}

impl Plan {
    /// The revision of that `number` which turns the plan `first` into this one. The `relatives` are that
    /// plan, those that read from it or share its names, and the revisions of all that they make or read.
    pub fn revise(
        &self,
        (first, number): (PlanId, u32),
        relatives: &[Relative],
        witnesses: Vec<NodeId>,
        now: Millis,
        fleet: &Fleet,
    ) -> Result<Revised, PlanError> {
        let versions = Versions::new(relatives.iter().map(|it| (it.id, &*it.plan)).collect());
        let unknown = || PlanError::of_plan("this node does not have the plan".into());
        let original = versions.plan(first).ok_or_else(unknown)?;
        let added = versions.names_added(first, original);
        let former =
            || (0..original.task_count()).map(|it| original.name(it)).chain(added.iter().cloned());
        let mut drafting = Drafting {
            file: self,
            fleet,
            now,
            relatives: relatives.iter().map(|it| (it.id, it)).collect(),
            versions,
            original,
            added: &added,
            names: 0,
            fresh: FxHashSet::default(),
            unfollowed: Vec::new(),
            unsupplied: Vec::new(),
            relied_on: OnceCell::new(),
            spared: None,
            own: BTreeSet::new(),
            followers: BTreeSet::new(),
            replaced: BTreeSet::new(),
            left_behind: BTreeSet::new(),
            left_withdrawn: BTreeSet::new(),
            revived: Vec::new(),
            with_editions: BTreeMap::new(),
        };
        let name = &drafting.relatives[&first].plan.def.name;
        if *name != self.def.name && former().all(|it| self.producer(&it).is_none()) {
            let cause =
                format!("the file has neither the name of plan {name} nor any of its tasks");
            return Err(PlanError::of_plan(cause));
        }
        let mut dropped = 0;
        for name in former().filter(|name| self.producer(name).is_none()) {
            dropped += u32::from(drafting.drop_task(&name)?);
            check_names(dropped.into())?;
        }
        for task in 0..self.task_count() {
            drafting.compare(task)?;
            check_names(drafting.names)?;
        }
        drafting.follow_fresh();
        drafting.remake_lost();
        while let Some(name) = drafting.unsupplied.pop() {
            check_names(drafting.names)?;
            drafting.restore_inputs(&name)?;
            drafting.join_outputs(&name);
            drafting.follow_fresh();
        }
        check_names(drafting.names)?;
        drafting.finish((first, number), dropped, witnesses)
    }
}

impl<'p> Drafting<'p> {
    fn health(&self, task: TaskId) -> Option<Health> {
        self.relatives[&task.plan].health.get(&task.index).copied()
    }

    /// Whether an earlier file has had the plain name.
    fn is_former(&self, plain: &str) -> bool {
        self.original.producer(plain).is_some() || self.added.contains(plain)
    }

    /// Tells whether the plan still had the task.
    fn drop_task(&mut self, plain: &str) -> Result<bool, PlanError> {
        let live = self.versions.live(plain);
        let mut reader = None;
        self.file.consumers(plain, |tasks, _| reader = Some(self.file.name(tasks.start)));
        let mut others = live.iter().flat_map(|version| self.readers(&version.name));
        if let Some(reader) =
            reader.or_else(|| others.next().map(|(task, plan)| plan.name(task.index)))
        {
            return Err(PlanError::of_plan(format!(
                "{reader} reads {plain}, which the file no longer makes; a revision takes the whole plan"
            )));
        }
        self.replaced.extend(live.iter().map(|version| version.task));
        Ok(!live.is_empty())
    }

    fn compare(&mut self, task: u32) -> Result<(), PlanError> {
        let plain = self.file.name(task);
        let versions = self.versions.all(&plain);
        if let Some(other) = versions.first().filter(|_| !self.is_former(&plain)) {
            let plan = &other.plan.def.name;
            return Err(PlanError::of_plan(format!(
                "{plain} is made by plan {plan}; revise that one"
            )));
        }
        match &self.versions.live(&plain)[..] {
            [only] if self.is_kept(task, only)? => {
                // A reader of an older version may have been unknown when that was replaced.
                for older in versions.iter().filter(|it| it.name != only.name) {
                    self.follow(&older.name);
                }
            }
            _ => self.remake_own(task),
        }
        Ok(())
    }

    fn is_kept(&mut self, task: u32, old: &Version<'p>) -> Result<bool, PlanError> {
        let Some(health) = self.health(old.task) else {
            let cause = format!("this node does not follow {}; ask the plan's home", old.name);
            return Err(PlanError::of_plan(cause));
        };
        // A name and its latest version are the same data, but only the name follows revisions.
        let as_written = self.file.inputs(task);
        let before = self.versions.inputs_as_written(old.task, old.plan);
        let only_adds_tags =
            || as_written.iter().zip(&before).all(|(new, old)| new.starts_with(old));
        if as_written != before && !(health == Health::Irreplaceable && only_adds_tags()) {
            return Ok(false);
        }
        let mut inputs = Vec::new();
        for input in as_written {
            let Ok(latest) = self.versions.current(&input) else { return Ok(false) };
            inputs.push(Some(latest));
        }
        let mut new = self.file.spell_out(task, "", &inputs, self.fleet);
        let block_of = |Version { plan, task, .. }: &Version| {
            let inputs = Vec::from_iter(plan.inputs(task.index).into_iter().map(Some));
            let kind_version = plan.block(task.index).kind_version.clone();
            BlockDef { kind_version, ..plan.spell_out(task.index, "", &inputs, self.fleet) }
        };
        let block = block_of(old);
        let is_same_work = work_of(&new) == work_of(&block);
        Ok(is_same_work
            && match health {
                // A follower's times and homes have been fitted to its revision.
                Health::Open => {
                    let (written, file) = (self.versions.written(old), &self.file.def);
                    let start_of_repeat = file.repeat().and(file.start());
                    if let Some(start) = start_of_repeat {
                        shift_editions(&mut new, start, self.relatives[&written.task.plan].begins);
                    }
                    let BlockDef { inputs, kind_version, .. } = block;
                    (start_of_repeat.is_some() || file.start() == written.plan.def.start())
                        && file.home() == written.plan.def.home()
                        && new == BlockDef { inputs, kind_version, ..block_of(&written) }
                }
                Health::Done | Health::Irreplaceable | Health::Halted => true,
                Health::Gone | Health::Lost => true,
                Health::Broken | Health::Cancelled => false,
                Health::Withdrawn => {
                    self.revived.push(task);
                    false
                }
            })
    }

    /// Tells whether that is news.
    fn remake(&mut self, plan: &Plan, task: u32) -> bool {
        let plain = plan.plain_name(task);
        if self.names > MOST_NAMES || !self.fresh.insert(plain.clone()) {
            return false;
        }
        self.names += 1 + u64::from(plan.block(task).input_count);
        let versions = self.versions.all(&plain).into_iter().map(|version| version.task);
        self.replaced.extend(versions.filter(|task| !self.versions.replaced.contains(task)));
        self.unfollowed.push(plain);
        true
    }

    fn remake_own(&mut self, task: u32) {
        if self.names <= MOST_NAMES && self.own.insert(task) {
            self.remake(self.file, task);
        }
    }

    /// The plan as it was first submitted that has this task's plain name.
    fn origin(&self, task: TaskId) -> &'p Plan {
        let plan = &*self.relatives[&task.plan].plan;
        let plain = plan.plain_name(task.index);
        self.versions.all(&plain).iter().find(|it| it.name == plain).map_or(plan, |it| it.plan)
    }

    /// A name that no task has had is bound as in any plan, which keeps others from taking it.
    fn fresh_name(&self, plain: &str, tag: &str) -> String {
        [plain, if self.versions.all(plain).is_empty() { "" } else { tag }].concat()
    }

    fn spell_out(
        &self,
        plan: &Plan,
        task: u32,
        written: &[String],
        tag: &str,
        input_tags: &mut BTreeSet<String>,
    ) -> Result<BlockDef, PlanError> {
        let mut inputs = Vec::new();
        for plain in written {
            if self.fresh.contains(plain) {
                inputs.push(Some(self.fresh_name(plain, tag)));
                continue;
            }
            let name = self.versions.current(plain)?;
            if name != *plain {
                input_tags.insert(name[plain.len()..].to_owned());
            }
            inputs.push(Some(name));
        }
        Ok(plan.spell_out(task, &self.fresh_name(&plan.plain_name(task), tag), &inputs, self.fleet))
    }

    /// With the tags that it has given to inputs.
    fn draft(&self, tag: &str) -> Result<(Draft, BTreeSet<String>), PlanError> {
        // The file is no plan yet, so its tasks have only their indices.
        let own = self.own.iter().map(|&index| (TaskId { plan: PlanId([0; 8]), index }, self.file));
        let followers = self.followers.iter().map(|&it| (it, &*self.relatives[&it.plan].plan));
        let (tasks, mut input_tags) = (Vec::from_iter(own.chain(followers)), BTreeSet::new());
        let begins = self.start().unwrap_or(self.now);
        let draft = Draft::of_copies(&tasks, self.fleet, |position| {
            let (TaskId { plan: id, index: task }, plan) = tasks[position];
            let relative = (position >= self.own.len()).then(|| self.relatives[&id]);
            let written = match relative {
                Some(it) => {
                    self.versions.inputs_as_written(TaskId { plan: it.id, index: task }, plan)
                }
                None => plan.inputs(task),
            };
            let mut block = self.spell_out(plan, task, &written, tag, &mut input_tags)?;
            let Some(Relative { id, homes, amended, .. }) = relative else {
                shift_editions(&mut block, self.file.def.start().unwrap_or(self.now), begins);
                return Ok(block);
            };
            if let Some((priority, deadline)) = amended.get(&task) {
                block.priority = priority.unwrap_or(block.priority);
                block.deadline = deadline.unwrap_or(block.deadline);
            }
            self.keep_times(TaskId { plan: *id, index: task }, &mut block, begins);
            // Another plan's planner looks for its results at that plan's homes.
            if !plan.block(task).is_on_request() {
                block
                    .deliver
                    .extend(homes.iter().map(|&it| escape_name(&self.fleet.node(it).name)));
            }
            Ok(block)
        })?;
        Ok((draft, input_tags))
    }

    /// The inputs that have one of these tags in the file itself, or that it names though they are substitutes.
    fn named_among(&self, tags: &BTreeSet<String>) -> impl Iterator<Item = PlanKey> + use<> {
        let (mut named, mut tagged) = (Vec::new(), Vec::new());
        let may_have_any = !tags.is_empty() || self.file.def.renewal().is_some();
        for (index, &task) in (0..).zip(&self.own).take_while(|_| may_have_any) {
            for (position, input) in (0..).zip(self.file.inputs(task)) {
                let names_substitute = self.file.written_as(&input).any(|it| it != input)
                    && self.file.written_input(task, position) == input;
                // One that gets a tag must go on following revisions.
                if names_substitute && !self.versions.current(&input).is_ok_and(|it| it == input) {
                    tagged.push([index, position]);
                } else if names_substitute
                    || tags.iter().any(|tag| input.ends_with(tag))
                        && self.versions.all(&input).is_empty()
                {
                    named.push([index, position]);
                }
            }
        }
        let tagged = (!tagged.is_empty()).then_some(PlanKey::Tagged(tagged));
        (!named.is_empty()).then_some(PlanKey::Named(named)).into_iter().chain(tagged)
    }

    fn finish(
        mut self,
        (first, number): (PlanId, u32),
        dropped: u32,
        witnesses: Vec<NodeId>,
    ) -> Result<Revised, PlanError> {
        let forked = self.leave_forks();
        let in_file =
            |it: &TaskId| self.file.producer(&self.relatives[&it.plan].plan.plain_name(it.index));
        self.followers.retain(|task| in_file(task).is_none_or(|it| !self.own.contains(&it)));
        let (own, mut touched) = (self.own.len() as u32, BTreeMap::new());
        let others = self.followers.iter().filter(|task| in_file(task).is_none());
        for plan in others.map(|&task| self.origin(task)) {
            touched.entry(&plan.def.name).or_insert((plan.task_count(), 0)).1 += 1;
        }
        let to_run = own + self.followers.len() as u32;
        let all = self.file.task_count() + touched.values().map(|(all, _)| all).sum::<u32>();
        let warn = |plan| {
            format!(
                "plan {plan} has not begun or is not followed here, so it still reads the old results; \
                 revise it too"
            )
        };
        let warn_of_fork = |plan| {
            format!(
                "plan {plan}, or what it reads, was revised on nodes that could not talk, so it still \
                 reads the old results; revise it too"
            )
        };
        let warn_of_withdrawn = |plan| {
            format!(
                "plan {plan} has withdrawn tasks that read the old results, and those do not run \
                 again; correct and revise it too"
            )
        };
        let is_unchanged =
            |&&task: &&u32| !self.file.inputs(task).iter().any(|it| self.fresh.contains(it));
        let revived = self.revived.iter().find(is_unchanged).map(|&task| {
            let name = self.file.name(task);
            format!(
                "{name} is withdrawn, and runs again with the same program, arguments and inputs"
            )
        });
        let mut revised = Revised {
            plan: None,
            kept: all.saturating_sub(to_run),
            to_run,
            dropped,
            followers: touched
                .into_iter()
                .map(|(name, (_, count))| (name.clone(), count))
                .collect(),
            warnings: self
                .left_behind
                .iter()
                .map(warn)
                .chain(forked.iter().map(warn_of_fork))
                .chain(self.left_withdrawn.iter().map(warn_of_withdrawn))
                .chain(revived)
                .chain(self.spared.take())
                .collect(),
        };
        if to_run == 0 && dropped == 0 {
            return Ok(revised);
        }
        let replaced = Vec::from_iter(self.replaced.iter().copied());
        let mut replaces = Vec::new();
        for tasks in replaced.chunk_by(|a, b| a.plan == b.plan) {
            let runs = ranges_of(tasks.iter().map(|task| task.index)).into_iter();
            replaces.push((tasks[0].plan, Vec::from_iter(runs.map(|run| [run.start, run.end]))));
        }
        let mut keys = self.file.def.keys.clone();
        keys.retain(|key| matches!(key, PlanKey::Home(_)));
        keys.extend(self.start().map(PlanKey::Start));
        if let Some(mut given) = self.file.def.renewal().cloned() {
            given.substitutes.retain(|written, _| self.file.is_written_input(written));
            keys.insert(PlanKey::Substituted(given));
        }
        let name = Series::Revisions.name(&self.relatives[&first].plan.def.name, number);
        let (digest, input_tags) = self.draft("@").map(|(draft, tags)| (draft.digest(), tags))?;
        keys.extend(self.named_among(&input_tags));
        let tag = tag(&(first, &name, &witnesses, &keys, &replaces, digest));
        let (draft, _) = self.draft(&tag)?;
        keys.insert(PlanKey::Revision(Revision { of: first, tag, input_tags, own, replaces }));
        let fleet = self.fleet;
        drop(self);
        revised.plan = Some(draft.with_keys(keys).into_compact(name, witnesses, fleet)?);
        Ok(revised)
    }
}
