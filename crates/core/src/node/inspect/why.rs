//! What a task waits for, and what keeps a copy on this node.

mod coverage;

use std::collections::BTreeMap;

use super::{Dataset, Inspector, Unreadable};
use crate::ids::{NameKey, NodeId, PlanId, TaskId};
use crate::ledger::task::{Marks, TaskCell};
use crate::ledger::terms::majority;
use crate::node::Node;
use crate::node::context::{DeadEnd, Stage, abandoned_runs, live_runs};
use crate::node::demand::{Curfew, State};
use crate::node::directory::{due, pieces};
use crate::plan::Plan;
use crate::policy::{Urgency, may_be_put_off};
use crate::time::Millis;

/// The most inputs of a task that are searched for one that is missing.
pub(super) const SEARCHED_INPUTS: u32 = 10_000;

/// The next thing that must happen for a task to be accepted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Wait {
    /// Nothing: it is accepted, cancelled, or unknown here.
    Nothing,
    /// A planner's retry, after it failed on these nodes.
    Retry(Vec<NodeId>),
    /// That, or a second copy of the result that the first node made.
    AbsentResult(NodeId, Vec<NodeId>),
    /// A planner's retry, since its witnesses voted to give up on it before the cause went away.
    Reprieve,
    /// The further round of attempts that the fleet gives it by itself, hours after runs were lost.
    Retrial,
    /// The verdict on this input. It failed on provisional results, and runs once more on final ones.
    Verdict(String),
    /// Room for its output, on a node where that did not fit.
    OutputRoom,
    /// A new task in its place, since a retry would not help.
    Replacement(DeadEnd),
    /// Nothing: it is skipped, for lack of this input if this node can tell.
    Never(Option<String>),
    /// The task that makes this input, which is at that stage.
    Producer(String, Stage),
    /// This input, to reach this node.
    Input(String),
    /// A new task in its place, since this input is bound to different bytes.
    Flagged(String),
    /// The beginning of its plan, this long from now.
    Start(Millis),
    /// Word from its holder, which is another node.
    Holder,
    Slot,
    /// This node's next wake, since it would not end in this one.
    Wake,
    /// This node's budget for the next sol.
    Budget,
    /// A slot on this node, which a throttle has left fewer of.
    Throttle,
    /// Slots for its run on this node, which stands still.
    Resumption,
    /// Room on this node's disk, or a node to hand it to.
    Room,
    /// A longer runway on this rover, which may be another node, or a node that takes it over.
    Runway(NodeId),
    /// The end of a cut that this rover's disk may not outlast.
    EndOfCut,
    /// A larger node: its inputs alone take more than any that may run it holds.
    LargerNode {
        needed_bytes: u64,
        most_bytes: u64,
    },
    /// Its program, on one of these nodes. No others may run it, or too few.
    Program(Vec<NodeId>),
    /// The end of its run, on this node or on its holder.
    Run,
    /// A node that has the program and has not had its turn.
    OtherNode,
    /// A second copy of the result that this node made.
    SecondCopy(NodeId),
    /// A run on another node that gives the same bytes.
    SecondRun,
    /// A run on any node that gives the same bytes, since this node's was unsure.
    Confirmation(NodeId),
    /// The acceptance of the results that it was built on.
    FinalInputs,
    /// Answers from enough of these nodes for a new term to open.
    Term(Vec<NodeId>),
    /// Word that no other plan of its file was accepted, from these nodes if this one can tell.
    Rival(Vec<NodeId>),
    /// The definition of this plan, which may be of the same file.
    UnreadRival(PlanId),
    /// A node that has both of two runs that got votes, and finds them the same.
    Comparison,
    /// This many more votes, from among these members of the open term.
    Votes(usize, Vec<NodeId>),
    /// A second node that knows of its majority, such as one of these. No later run can change that.
    Decided(Vec<NodeId>),
}

/// Why this node's copy of a dataset may not be deleted, if it may not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hold {
    /// No two nodes are known to have it.
    Unsaved,
    /// This node is one of its two keepers.
    Keeper,
    /// This keeper has been unheard of for too long to count.
    Silent(NodeId),
    Pinned,
    /// A task that this node holds needs it.
    Input,
    None,
}

impl Inspector<'_> {
    pub fn wait(&self, task: TaskId) -> Wait {
        let (Some(known), Some(cell)) = (self.node.plans.get(&task.plan), self.cell(task)) else {
            return Wait::Nothing;
        };
        let block = known.plan.block(task.index);
        let lacks_attempts = self.chances.lacks_attempts(cell, block.verify);
        let failed_on = || cell.failures().map(|run| run.id.start.node).collect();
        match self.stage(task) {
            Stage::Unknown | Stage::Cancelled | Stage::Accepted => Wait::Nothing,
            Stage::Skipped => Wait::Never(self.void_input(task, &known.plan)),
            Stage::Failing | Stage::Disputed | Stage::Failed => {
                match self.chances.dead_end(self.case(task), cell) {
                    Some(DeadEnd::Attempts) => Wait::Retry(failed_on()),
                    Some(DeadEnd::GivenUp) => {
                        let earlier =
                            self.in_all_rounds(task).skip(1).filter_map(|it| self.cell(it));
                        let runs = earlier.flat_map(|cell| cell.failures());
                        match Vec::from_iter(runs.map(|run| run.id.start.node)) {
                            nodes if nodes.is_empty() => Wait::Reprieve,
                            nodes => Wait::Retry(nodes),
                        }
                    }
                    other => other.map_or(Wait::Nothing, Wait::Replacement),
                }
            }
            Stage::Waiting if self.node.plans.standing.is_pending(task.plan) => {
                Wait::Start(known.header.submitted.saturating_sub(self.node.cx.sure_time()))
            }
            _ if lacks_attempts && self.chances.awaits_retrial(cell) => Wait::Retrial,
            _ if lacks_attempts && self.chances.awaits_room(cell) => Wait::OutputRoom,
            _ if lacks_attempts && let Some(run) = abandoned_runs(cell).next() => {
                Wait::AbsentResult(run.id.start.node, failed_on())
            }
            _ if let Some(input) = self.doubted_input(task, cell) => Wait::Verdict(input),
            Stage::Waiting => match self.wait_to_run(task) {
                Wait::Holder if self.is_running(task) => Wait::Run,
                Wait::Holder | Wait::OtherNode | Wait::Input(_)
                    if let Some(hosts) = self.hosts_without_program(block) =>
                {
                    Wait::Program(hosts)
                }
                Wait::Slot if self.puts_off(self.node.cx.me, task) => Wait::Runway(self.node.cx.me),
                Wait::Slot if self.waits_out_cut(task) => Wait::EndOfCut,
                Wait::Holder
                    if let Some(holder) = cell.holder().filter(|&it| self.puts_off(it, task)) =>
                {
                    self.outgrows_hosts(task).unwrap_or(Wait::Runway(holder))
                }
                wait @ (Wait::Holder | Wait::Room | Wait::Input(_) | Wait::OtherNode) => {
                    self.outgrows_hosts(task).unwrap_or(wait)
                }
                wait => wait,
            },
            Stage::Local => live_runs(cell)
                .next()
                .map_or(Wait::Nothing, |run| Wait::SecondCopy(run.id.start.node)),
            Stage::Saved => self.wait_to_accept(task, cell, block.verify),
        }
    }

    /// An input that is not yet accepted, if the task's failures or differing runs may be its fault.
    fn doubted_input(&self, task: TaskId, cell: &TaskCell) -> Option<String> {
        let verify = self.node.plans[&task.plan].plan.block(task.index).verify;
        let is_at_odds =
            cell.flagged() && cell.lacks_confirmation(verify) && !cell.lacks_result(verify);
        if !is_at_odds && !self.chances.needs_final_inputs(cell) {
            return None;
        }
        let is_open = |maker| !self.node.cx.is_closed(maker);
        let mut inputs = self.inputs(task).map(|(_, name)| name);
        inputs.find(|name| self.supplier(task.plan, name).is_some_and(is_open))
    }

    /// Counts only the inputs whose size this node knows, and not the output, whose size is a guess.
    /// A pack is stored whole or not at all.
    fn outgrows_hosts(&self, task: TaskId) -> Option<Wait> {
        let Node { cx, storage, requests, plans, .. } = self.node;
        let pack_of = |(_, name): (_, String)| match self.node.lookup().input_copy(task.plan, &name)
        {
            Ok(place) => {
                Some(storage.shelf().pack_at(place)).map(|it| (it.manifest.id, it.usage.bytes))
            }
            Err(_) => requests.last_seen_in(NameKey::of(&name)),
        };
        let packs = BTreeMap::from_iter(self.inputs(task).filter_map(pack_of));
        let block = plans[&task.plan].plan.block(task.index);
        let needed_bytes = packs.values().sum();
        let holds = |host| match host == cx.me {
            true => storage.most_for_an_output(cx),
            false => cx.fleet.node(host).storage_bytes,
        };
        let most_bytes = cx.hosts(block.demand(&cx.fleet)).map(holds).max()?;
        (needed_bytes > most_bytes).then_some(Wait::LargerNode { needed_bytes, most_bytes })
    }

    fn void_input(&self, task: TaskId, plan: &Plan) -> Option<String> {
        let count = plan.block(task.index).telling_inputs().min(SEARCHED_INPUTS);
        let mut inputs = (0..count).map(|position| plan.input(task.index, position));
        inputs.find(|name| self.is_void(name))
    }

    fn wait_to_run(&self, task: TaskId) -> Wait {
        let inputs = self.inputs(task).map(|(_, name)| name);
        let lack = |name: &String| self.node.lookup().input_copy(task.plan, name).err();
        let absent = inputs.filter(|name| lack(name).is_some());
        if let Some(name) = absent.clone().find(|name| lack(name) == Some(Unreadable::Ambiguous)) {
            return Wait::Flagged(name);
        }
        let unmade = absent.clone().filter_map(|name| {
            let stage = self.stage(self.supplier(task.plan, &name)?);
            (stage == Stage::Waiting || stage.is_ailing()).then_some((name, stage))
        });
        // An input that is stuck matters more than one that is merely on its way.
        if let Some((name, stage)) = unmade.min_by_key(|&(_, stage)| !stage.is_stopped()) {
            return Wait::Producer(name, stage);
        }
        let block = self.node.plans[&task.plan].plan.block(task.index);
        let curfew = self.node.slots.curfew(&self.node.cx, block);
        match self.node.agenda.get(task).map(|duty| duty.state) {
            None => Wait::Holder,
            Some(State::Short)
                if self
                    .node
                    .requests
                    .blocked_tasks(&self.node.plans, &self.node.agenda, |_, _| true)
                    .contains(&task) =>
            {
                Wait::Room
            }
            Some(State::Waiting | State::Short) => {
                { absent }.next().map_or(Wait::Holder, Wait::Input)
            }
            Some(State::Ready) if curfew == Some(Curfew::Sleep) => Wait::Wake,
            Some(State::Ready) if curfew == Some(Curfew::Budget) => Wait::Budget,
            Some(State::Ready) if self.node.summary().is_stalled() => Wait::Room,
            Some(State::Ready)
                if self.node.slots.slot_count(&self.node.cx) < self.node.cx.spec().slots =>
            {
                Wait::Throttle
            }
            Some(State::Ready) => Wait::Slot,
            Some(State::Running) if self.node.slots.is_suspended(task) => Wait::Resumption,
            Some(State::Running) => Wait::Run,
            Some(State::Misfit) => Wait::OtherNode,
            Some(State::PutOff) => Wait::Retrial,
        }
    }

    /// Whether that node leaves the task to others, by what it last told of its runway.
    fn puts_off(&self, node: NodeId, task: TaskId) -> bool {
        let cx = &self.node.cx;
        let is_tied = cx.is_tied(self.node.plans[&task.plan].plan.block(task.index));
        cx.fleet.contains(node)
            && self.report(node).is_short_of_links
            && may_be_put_off(&cx.fleet, self.mission_time(), self.urgency_of(task), is_tied)
    }

    fn waits_out_cut(&self, task: TaskId) -> bool {
        let policy = self.node.cx.policy.borrow();
        policy.waits_out_cut(&self.node.summary().view(), self.urgency_of(task))
    }

    fn urgency_of(&self, task: TaskId) -> Urgency {
        let known = &self.node.plans[&task.plan];
        let block = known.plan.block(task.index);
        let lent = pieces(&known.loans, task.index..task.index + 1).next().and_then(|it| it.1);
        let priority = self.cell(task).and_then(|cell| cell.orders.as_ref()?.priority);
        let priority = priority.map_or(block.priority, |(_, priority)| priority);
        Urgency {
            due: due(&known.header, block, self.cell(task)),
            priority: lent.map_or(priority, |lent| lent.priority.max(priority)),
            home: known.home,
        }
    }

    pub fn hold(&self, dataset: &Dataset) -> Hold {
        let name = &dataset.item.name;
        if dataset.keepers.len() < 2 && !dataset.released {
            Hold::Unsaved
        } else if dataset.keepers.contains(&self.node.cx.me) {
            Hold::Keeper
        } else if let Some(&silent) =
            dataset.keepers.iter().find(|&&k| self.node.cx.suspects.is_silent(k))
        {
            Hold::Silent(silent)
        } else if self.node.requests.is_pinned(NameKey::of(name)) {
            Hold::Pinned
        } else if self.node.agenda.is_input_of_duty(&self.node.plans, name) {
            Hold::Input
        } else {
            Hold::None
        }
    }
}

impl Inspector<'_> {
    fn wait_to_accept(&self, task: TaskId, cell: &TaskCell, verify: bool) -> Wait {
        if cell.is_decided() {
            let mut others = self.node.cx.ledger.voters(task.plan);
            others.retain(|&node| node != self.node.cx.me);
            return Wait::Decided(others);
        }
        if !cell.results().any(|run| cell.is_trusted(run.id, verify)) {
            match cell.results().next() {
                _ if verify || cell.flagged() => return Wait::SecondRun,
                Some(run) => return Wait::Confirmation(run.id.start.node),
                None => {}
            }
        }
        if !cell.results().any(|run| run.marks.has(Marks::GROUNDED)) {
            return Wait::FinalInputs;
        }
        let (ledger, mut voters) = (&self.node.cx.ledger, self.node.cx.ledger.voters(task.plan));
        let Some(terms) = ledger.terms_of(task.plan) else { return Wait::Term(voters) };
        let Some(base) = terms.base.as_ref().filter(|_| terms.proposed.is_empty()) else {
            return Wait::Term(terms.parties().into_iter().collect());
        };
        let Node { cx, plans, acceptance, .. } = self.node;
        if let Some(plan) = acceptance.rivalry(cx, plans).unread_rival(task.plan) {
            return Wait::UnreadRival(plan);
        } else if let Some(nodes) = acceptance.rivalry(cx, plans).awaited(task.plan) {
            return Wait::Rival(nodes);
        }
        let votes = || cell.binding_votes().filter(|vote| vote.term == base.term.id);
        let has_voted = |node| votes().any(|vote| vote.voter == node);
        let cast = base.term.seats.iter().filter(|seat| has_voted(seat.node)).count();
        let needed = majority(base.term.seats.len()).saturating_sub(cast);
        let finding = base.findings.of_task(task);
        let may_pass = |run| cell.respects(run, finding.filter(|it| !it.closed));
        if needed == 0 || !cell.results().any(|run| may_pass(run.id)) {
            return Wait::Comparison;
        }
        voters.retain(|&node| !has_voted(node));
        Wait::Votes(needed, voters)
    }
}
