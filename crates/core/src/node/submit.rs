//! Taking a plan from a planner.

mod deeds;
mod editions;

use std::collections::BTreeSet;
use std::sync::Arc;

use smallvec::smallvec;

use super::Node;
use super::acceptance::Choice;
use crate::ids::{NodeId, PlanId};
use crate::io::{Refusal, Reply};
use crate::ledger::Header;
use crate::plan::{Draft, Plan, PlanDef, Repeat, lies_inside};
use crate::time::{Millis, SOL};

/// A standing plan with more repeats in the past has a mistyped `start`.
const MOST_MISSED: u64 = 1000;
const SAMPLED_INPUTS: usize = 256;
const SAMPLED_OF_TASK: u32 = 16;

/// A plan from [`Draft::into_compact`] with the node's fleet, and the costly part of taking it.
/// That can last a second, which a driver can spend on another thread.
pub struct Submission {
    plan: Plan,
    bytes: Vec<u8>,
    /// Plans with which it is known to share no output.
    apart: BTreeSet<PlanId>,
}

impl Submission {
    pub fn new(plan: Plan) -> Self {
        plan.likeness();
        Self { apart: BTreeSet::new(), bytes: plan.to_bytes(), plan }
    }

    /// Spares the node's thread the comparison with these plans.
    pub fn compared_with(mut self, known: &[(PlanId, Arc<Plan>)]) -> Self {
        let apart = known.iter().filter(|(_, other)| self.plan.shared_output(other).is_none());
        self.apart.extend(apart.map(|&(id, _)| id));
        self
    }

    pub fn into_plan(self) -> Plan {
        self.plan
    }
}

impl Node {
    pub(super) fn submit(&mut self, def: PlanDef) -> Result<Reply, Refusal> {
        self.submit_checked(self.cx.now, Submission::new(self.compact(def)?))
    }

    /// Submits what a corrected file changes in the plan, for a driver that has no other thread.
    pub fn revise(&mut self, now: Millis, plan: PlanId, file: PlanDef) -> Result<Reply, Refusal> {
        self.cx.now = self.cx.now.max(now);
        let file = self.compact(file)?;
        let kin =
            self.inspect(self.cx.now).kin(plan, Some(&file)).ok_or(Refusal::UnknownPlan(plan))?;
        match kin.revise(&file).map_err(|error| Refusal::Invalid(error.cause))?.plan {
            Some(revision) => self.submit_checked(self.cx.now, Submission::new(revision)),
            None => Ok(Reply::Done),
        }
    }

    fn compact(&self, def: PlanDef) -> Result<Plan, Refusal> {
        let plan = Draft::from_iter(def.blocks).with_keys(def.keys).into_compact(
            def.name,
            def.witnesses,
            &self.cx.fleet,
        );
        plan.map_err(|error| Refusal::Invalid(error.to_string()))
    }

    /// The id under which this node knows the plan. The first repeat stands for a standing plan.
    pub fn find_plan(&self, plan: &Plan) -> Option<PlanId> {
        if let Some(repeat) = plan.def().repeat()
            && let Some(chain) = self.plans.standing.chain(repeat.standing)
        {
            let (_, id) = chain.plans(repeat.first..=repeat.first).next()?;
            return Some(self.plans.outvoted_by(id).unwrap_or(id));
        }
        let known = self.plans.of_same_file(plan, &self.cx.fleet);
        let known = known.filter(|&id| !self.plans.is_outvoted(id));
        known.min_by_key(|id| programs(&self.plans[id].plan) != programs(plan))
    }

    /// [`Command::Submit`](crate::io::Command), for a driver that has prepared it.
    pub fn submit_checked(
        &mut self,
        now: Millis,
        submission: Submission,
    ) -> Result<Reply, Refusal> {
        let Submission { plan, bytes, apart } = submission;
        self.cx.now = self.cx.now.max(now);
        let tasks = plan.task_count();
        let home = plan.def().home().unwrap_or(self.cx.me);
        if let Some(id) = self.find_plan(&plan) {
            let known = &self.plans[&id].plan;
            let chain = known.def().repeat().and_then(|it| self.plans.standing.chain(it.standing));
            let current = chain.map_or(id, |chain| self.plans.current_repeat(&self.cx, chain));
            let warnings = Vec::from_iter((programs(known) != programs(&plan)).then(|| {
                "the plan was submitted with other versions of its programs; to run it with this \
                 node's, submit the file with `--revises`"
                    .into()
            }));
            // The planner expects the same, whether or not this node heard of it first.
            self.plans_mut().note_submitted(current, home);
            self.cx.push_soon();
            self.settle();
            return Ok(Reply::Submitted { plan: id, tasks, known_before: true, warnings });
        }
        let findings = &mut Default::default();
        let plan = self.plans.brought_up_to_date(&self.cx, plan, None, findings);
        let bytes = if plan.def().renewal().is_some() { plan.to_bytes() } else { bytes };
        let Choice { witnesses, mut warnings } = self.weigh(&plan, &apart)?;

        let id = PlanId::of(plan.content_hash(), &witnesses);
        // A header can outlive the only disk that had the rest, so what is missing is written anew.
        let known_before = self.cx.ledger.header(id).is_some();
        let (now, repeat) = (self.cx.mission_time(), plan.def().repeat().cloned());
        // Every repeat would be early by as much as the clock is behind the disk.
        let now = if repeat.is_some() { now.max(self.cx.undoubted_time()) } else { now };
        let header = Header {
            name: plan.def().name.clone(),
            witnesses,
            tasks,
            submitted: plan.def().begins(now),
            homes: self.first_homes(&plan, home).into_iter().collect(),
            leases: smallvec![],
        };
        for (old, tasks) in plan.def().revision().into_iter().flat_map(|it| it.replaced()) {
            self.plans_mut().replace(old, tasks);
        }
        let keeps_the_lead = header.homes.contains(&self.cx.me)
            && plan.def().revision().is_some_and(|it| self.was_moved_here(it.of));
        self.plans_mut().launch(id, plan, &bytes, header);
        self.plans_mut().note_submitted(id, home);
        if keeps_the_lead {
            self.plans_mut().take_over(id)?;
        }
        if let Some(repeat) = repeat {
            warnings.extend(self.plans_mut().note_date(&repeat));
            self.plans_mut().make_repeats(repeat.standing, findings);
        }
        self.cx.push_soon();
        self.settle();
        Ok(Reply::Submitted { plan: id, tasks, known_before, warnings })
    }

    /// Whether this node leads the plan by a planner's order.
    fn was_moved_here(&self, plan: PlanId) -> bool {
        self.cx.ledger.takeovers(plan).of(self.cx.me).is_some_and(|it| it.ordered)
            && self.plans.homes_of(&self.cx, plan).first() == Some(&self.cx.me)
    }

    /// A revision also has the homes of the plan that it corrects, unless it changes `home`, and those
    /// of the other plans whose gathers it takes along. The results that it keeps are there, and editions
    /// are made of those.
    fn first_homes(&self, plan: &Plan, home: NodeId) -> BTreeSet<NodeId> {
        let mut homes = BTreeSet::from([home]);
        let Some(revision) = plan.def().revision() else { return homes };
        for (id, tasks) in revision.replaced().chain([(revision.of, 0..0)]) {
            let Some(old) = self.plans.get(&id) else { continue };
            let is_inherited = match self.plans.first_of(id) == revision.of {
                true => old.plan.def().home() == plan.def().home(),
                false => old.plan.by_block(tasks).any(|(_, block)| block.gather),
            };
            homes.extend(
                old.header.homes.iter().filter(|&&it| is_inherited && !self.cx.is_retired(it)),
            );
        }
        homes
    }

    /// The warnings that submitting the plan would give, or `None` if this node knows it already.
    pub fn check_submission(&self, new: &Submission) -> Result<Option<Vec<String>>, Refusal> {
        if self.find_plan(&new.plan).is_some() {
            return Ok(None);
        }
        Ok(Some(self.weigh(&new.plan, &new.apart)?.warnings))
    }

    fn check_memory(&self, plan: &Plan) -> Result<(), Refusal> {
        let Some(limit) = self.plans.limit_passed_by_new(&self.cx, plan.memory_bytes()) else {
            return Ok(());
        };
        Err(Refusal::Invalid(format!(
            "with the other large plans it would take over {} MiB of every node's memory; submit a \
             file that uses `each`, or wait until those have ended and are two sols old",
            limit >> 20
        )))
    }

    fn weigh(&self, plan: &Plan, apart: &BTreeSet<PlanId>) -> Result<Choice, Refusal> {
        self.lookup().check_names(plan, apart)?;
        self.check_inputs_outside(plan)?;
        self.check_memory(plan)?;
        if let Some(home) = plan.def().home().filter(|&home| self.cx.is_retired(home)) {
            let name = &self.cx.fleet.node(home).name;
            return Err(Refusal::Invalid(format!("home: {name} is retired; name another node")));
        }
        let Choice { witnesses, mut warnings } = match self.witnesses_in_header(plan) {
            Some(witnesses) => Choice { witnesses, warnings: Vec::new() },
            None => self.selection().choose_witnesses(plan)?,
        };
        warnings.extend(self.storage.releases().warning(plan));
        warnings
            .extend(self.cx.fleet.warn_of_absent(plan.blocks().iter().map(|block| &*block.kind)));
        warnings.extend(self.warn_of_replaced(plan));
        warnings.extend(self.warn_of_corrected_repeats(plan));
        let soonest = plan.blocks().iter().map(|block| block.deadline).min();
        let dated = plan.def().repeat().filter(|it| it.start.is_some_and(|at| at.is_once()));
        let missed =
            |it: &Repeat| self.cx.undoubted_time().saturating_sub(it.begins(0)) / it.period.max(1);
        if let Some(missed) = dated.map(missed).filter(|&it| it > MOST_MISSED) {
            let cause = format!(
                "`start` is {missed} periods ago, and at most {MOST_MISSED} repeats are made up for"
            );
            return Err(Refusal::Invalid(cause));
        }
        if let (Some(start), Some(soonest)) =
            (plan.def().start().or(dated.map(|it| it.begins(0))), soonest)
            && start.saturating_add(soonest) < self.cx.mission_time()
        {
            let sol = self.cx.mission_time() / SOL;
            warnings.push(format!("a deadline has passed already, since they count from `start` and it is now sol {sol}"));
        }
        Ok(Choice { witnesses, warnings })
    }

    /// The first witnesses of a plan of which only the header is here. They need not be the fleet's
    /// default panel, if the plan was stored under disk format 1.4 or before nodes were added.
    fn witnesses_in_header(&self, plan: &Plan) -> Option<Vec<NodeId>> {
        let undefined =
            self.plans.named(&plan.def().name).filter(|id| !self.plans.contains_key(id));
        let mut headers = undefined.filter_map(|id| Some((id, self.cx.ledger.header(id)?)));
        let (_, header) =
            headers.find(|(id, it)| PlanId::of(plan.content_hash(), &it.witnesses) == *id)?;
        Some(header.witnesses.clone())
    }

    /// Refuses an input that names another plan's task with several outputs.
    fn check_input_single(&self, plan: &Plan, input: &str) -> Result<(), Refusal> {
        if plan.producer(input).is_some() || self.plans.producer_of(input).is_some() {
            return Ok(());
        }
        let makers = self.plans.makers_under([format!("{input}/").as_bytes()]);
        let cause = makers.iter().find_map(|id| self.plans.get(id)?.plan.explain_several(input));
        match cause.filter(|_| self.lookup().locate(input).is_none()) {
            Some(cause) => Err(Refusal::Invalid(cause)),
            None => Ok(()),
        }
    }

    fn warn_of_replaced(&self, plan: &Plan) -> Option<String> {
        let node = self.inspect(self.cx.now);
        // Repeats read the latest by themselves.
        sampled_inputs(plan).filter(|_| plan.def().repeat().is_none()).find_map(|input| {
            let latest = node.successor(&input)?;
            Some(format!(
                "the input {input} has been revised as {latest}; to read the latest of every input, \
                 submit this file again with `--revises`"
            ))
        })
    }

    /// A correction of a coming repeat has its inputs spelled out, so it does not follow a redo by itself.
    fn warn_of_corrected_repeats(&self, redo: &Plan) -> Option<String> {
        redo.def().redone()?;
        let corrected = self.plans.standing.next_to_begin().filter_map(|id| {
            let repeat = self.plans.revision(id).and(self.plans.get(&self.plans.first_of(id)))?;
            let is_redone = |input: String| {
                self.plans.stands_for(&input).iter().any(|it| redo.name_of_redone(it.0).is_some())
            };
            repeat.plan.def().repeat()?;
            sampled_inputs(&self.plans[&id].plan).any(is_redone).then_some(&*repeat.header.name)
        });
        let names = Vec::from_iter(BTreeSet::from_iter(corrected)).join(", ");
        (!names.is_empty()).then(|| {
            format!("the corrected tasks of {names} still read the old results; revise each again with its file")
        })
    }

    /// Refuses an input inside the output of another plan's task.
    fn check_inputs_outside(&self, plan: &Plan) -> Result<(), Refusal> {
        for input in sampled_inputs(plan) {
            self.check_input_single(plan, &input)?;
            let mut cuts = input.rmatch_indices('/').map(|(at, _)| at);
            let enclosing = cuts.find_map(|at| Some((at, self.plans.producer_of(&input[..at])?)));
            let Some((at, maker)) = enclosing else { continue };
            let can_exist = plan.producer(&input).is_some()
                || self.plans.producer_of(&input).is_some()
                || self.lookup().locate(&input).is_some()
                || self.plans[&maker.plan].plan.input_under(&input[..=at]).is_some();
            if !can_exist {
                return Err(Refusal::Invalid(lies_inside(&input, &input[..at])));
            }
        }
        Ok(())
    }
}

/// Each kind that it runs, with its version.
fn programs(plan: &Plan) -> BTreeSet<(&str, &str)> {
    plan.blocks().iter().map(|block| (&*block.kind, &*block.kind_version)).collect()
}

/// For checks on the node's thread. A block's first and last task stand for the rest, which come from
/// the same templates.
fn sampled_inputs(plan: &Plan) -> impl Iterator<Item = String> {
    let inputs = plan.blocks().iter().flat_map(move |block| {
        let positions = 0..block.input_count.min(SAMPLED_OF_TASK);
        let tasks = [block.tasks.start, block.tasks.end - 1];
        positions.flat_map(move |position| tasks.map(|task| plan.input(task, position)))
    });
    inputs.take(SAMPLED_INPUTS)
}
