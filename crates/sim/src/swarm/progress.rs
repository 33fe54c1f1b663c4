//! What a fleet that is left in peace must get done.

use corvid_audit::Derived;
use corvid_core::Node;
use corvid_core::fleet::Role;
use corvid_core::ids::{Hash, NameKey, NodeId, PackId, PlanId, RunId, TaskId};
use corvid_core::ledger::task::{Motion, TaskCell};
use corvid_core::node::inspect::{Dataset, Stage, Unreadable};
use corvid_core::time::Millis;
use corvid_core::time::SOL;
use corvid_formats::scenario::{Fault, FaultKind, RawItem, Submission};

use super::fleet::{BROKEN, FLAKY};
use super::record::Record;
use crate::Simulation;

const LARGEST_PACK_BYTES: u64 = 80_000_000;

/// Every saved pack is on two disks again.
pub fn check_repair(world: &Simulation) -> Result<(), String> {
    let Some(&pack) = world.audit().unrepaired().first() else { return Ok(()) };
    let holders = names(world, world.audit().holders(pack));
    Err(format!("after the calm, saved pack {pack} is on {holders:?} only"))
}

/// No disk is over its size, and raw data is gone only if it was released, or a fault hit its
/// producer before it was saved. The audit cannot see this, because such data may never have been in a whole pack.
pub fn check_disks(world: &Simulation, record: &Record) -> Result<(), String> {
    let scenario = world.scenario();
    for id in scenario.fleet.ids() {
        let spec = scenario.fleet.node(id);
        if world.disk(id).used_bytes() > spec.storage_bytes {
            return Err(format!("{} wrote {} bytes", spec.name, world.disk(id).used_bytes()));
        }
        // A whim can put a name early, on a node that does not live to put it on time.
        let put_at =
            |item: &RawItem| record.last_put(&item.name, id).unwrap_or(item.at).min(item.at);
        let is_lost = |item: &RawItem| {
            world.audit().was_produced(&item.name)
                && !is_kept(world, &item.name)
                && !world.audit().was_released(&item.name)
                && !lost_data_since(world, id, put_at(item))
        };
        if let Some(RawItem { name, .. }) = scenario.production.items(id).find(is_lost) {
            return Err(format!("{name} is on no node"));
        }
    }
    Ok(())
}

/// Each wrong result that a node made after it was distrusted is flagged, withdrawn or still in doubt.
pub fn check_distrusts(world: &Simulation, nodes: &[NodeId]) -> Result<(), String> {
    for (task, name) in world.audit().escaped_results() {
        let is_marked = |node: &Node| {
            node.inspect(0).is_in_doubt(task)
                || node.ledger().task(task).is_some_and(|it| it.withdrawn().is_some())
        };
        if !nodes.iter().filter_map(|&id| world.node(id)).any(is_marked) {
            return Err(format!("{name} is wrong, and neither flagged nor in doubt"));
        }
    }
    Ok(())
}

/// Whether a running node finds the dataset, or it is on the disk of one that is switched off.
pub fn is_kept(world: &Simulation, name: &str) -> bool {
    world.scenario().fleet.ids().any(|id| match world.node(id) {
        Some(node) => node.locate(name).is_some(),
        None => world.disk(id).has_item(name),
    })
}

/// Whether two of the nodes could each keep one more pack for others. Released data counts as free,
/// so disks that are jammed with it are no excuse.
pub fn has_room(world: &Simulation, nodes: &[NodeId]) -> bool {
    let is_roomy = |&&id: &&NodeId| {
        let spec = world.scenario().fleet.node(id);
        let released = world.node(id).map_or(0, |node| node.inspect(0).reclaimable_bytes());
        let daily = match spec.produces_bytes {
            0 if spec.role == Role::Rover => spec.storage_bytes / 8,
            declared => declared,
        };
        // The manual has a node keep this free for its instrument and its results.
        let reserve = 2 * daily + spec.storage_bytes / 20;
        world.disk(id).used_bytes() + reserve + LARGEST_PACK_BYTES <= spec.storage_bytes + released
    };
    nodes.iter().filter(is_roomy).count() >= 2
}

pub fn lost_data_since(world: &Simulation, id: NodeId, since: Millis) -> bool {
    use FaultKind::{Destroy, Rollback, Rot, Wipe};
    let mut faults = world.scenario().faults.iter().filter(|it| it.node == id && it.at >= since);
    faults.any(|fault| matches!(fault.kind, Destroy | Wipe { .. } | Rollback { .. } | Rot { .. }))
}

/// The group has saved its raw data, and has run, saved and delivered all that it has the inputs
/// for. With a quorum, the results are accepted too. The nodes have long been linked.
pub fn check_progress(
    world: &Simulation,
    nodes: &[NodeId],
    has_quorum: bool,
) -> Result<(), String> {
    let group = Group { world, nodes, has_quorum };
    group.check().map_err(|stuck| format!("{stuck}; the group is {:?}", names(world, nodes)))
}

struct Group<'a> {
    world: &'a Simulation,
    nodes: &'a [NodeId],
    has_quorum: bool,
}

impl Group<'_> {
    fn check(&self) -> Result<(), String> {
        let scenario = self.world.scenario();
        for item in scenario.fleet.ids().flat_map(|node| scenario.production.items(node)) {
            if self.has(&item.name) && !self.is_saved(&item.name) {
                return Err(format!("{} is not saved", item.name));
            }
        }
        for (giver, on, name) in self.world.audit().standing_pins(self.world.now()) {
            let is_here = [giver, on].iter().all(|node| self.nodes.contains(node));
            let lacks = self.world.node(on).is_some_and(|node| node.locate(name).is_none());
            if is_here && lacks && self.has(name) {
                return Err(format!(
                    "{name} is not on {:?}, though pinned",
                    names(self.world, &[on])
                ));
            }
        }
        for (place, submission) in scenario.submissions.iter().enumerate() {
            let Some((id, informed)) = self.informed_of(place) else {
                if self.should_have_made(place) {
                    return Err(format!("no node made {}", submission.plan.def().name));
                }
                continue;
            };
            let home = self.world.audit().home_of(place);
            // The results of an old plan stay where they are until a planner asks.
            let is_recent = |fault: &Fault| {
                fault.node == self.world.audit().last_home_of(place)
                    && fault.kind == FaultKind::Destroy
                    && fault.at < submission.at + 2 * SOL
            };
            if home.is_none() && self.has_quorum && scenario.faults.iter().any(is_recent) {
                return Err(format!("no node took over {}", submission.plan.def().name));
            }
            self.check_plan(submission, id, informed, home)?;
        }
        for Derived { place, id, plan, node, at } in self.world.audit().derived_plans() {
            let Some(informed) = self.members().find(|node| knows(node, id)) else { continue };
            let submission =
                Submission { at, handed_in: at, node, plan, ..scenario.submissions[0].clone() };
            self.check_plan(&submission, id, informed, self.world.audit().home_of(place))?;
        }
        Ok(())
    }

    fn check_plan(
        &self,
        submission: &Submission,
        id: PlanId,
        informed: &Node,
        home: Option<NodeId>,
    ) -> Result<(), String> {
        for index in 0..submission.plan.task_count() {
            let cell = informed.ledger().task(TaskId { plan: id, index }).map(|cell| &**cell);
            if cell.is_some_and(TaskCell::skipped) && self.is_void(&submission.plan.name(index)) {
                continue;
            }
            // Votes to give a task up bind, also if a late run ends well. It must then say so.
            let stage = || Some(informed.inspect(0).task(TaskId { plan: id, index })?.stage);
            if submission.plan.block(index).kind == FLAKY
                && cell.is_some_and(|cell| cell.is_given_up() || has_votes_to_give_up(cell))
                && matches!(stage(), Some(Stage::Failed | Stage::Disputed))
            {
                continue;
            }
            let task = TaskId { plan: id, index };
            if let Err(stuck) = self.check_task(submission, task, home) {
                let waits = Vec::from_iter(self.members().map(|it| it.inspect(0).wait(task)));
                return Err(format!("{stuck}; it waits for {waits:?}; its state is {cell:?}"));
            }
        }
        Ok(())
    }

    /// A submission's id, and a member that has its definition.
    fn informed_of(&self, place: usize) -> Option<(PlanId, &Node)> {
        let id = plan_id(self.world, self.nodes, place)?;
        Some((id, self.members().find(|node| knows(node, id))?))
    }

    /// Whether it is a later repeat of a standing plan that the group knows. A group that may be
    /// the one cut off does not take a plan over, and a repeat that is cancelled whole is not made.
    fn should_have_made(&self, place: usize) -> bool {
        let submission = &self.world.scenario().submissions[place];
        let plan = &submission.plan;
        let Some(repeat) = plan.def().repeat() else { return false };
        let is_called_off_at = |at| {
            let mut names = (0..plan.task_count()).map(|task| plan.name(task));
            names.all(|name| self.world.audit().may_be_cancelled(&name, self.nodes, at))
        };
        let first = place - (repeat.number - repeat.first) as usize;
        // A retry must come within the repeat's period, and stand until a home has heard of it.
        !is_called_off_at(submission.at + repeat.period)
            && !is_called_off_at(self.world.now())
            && (first..place).any(|earlier| self.informed_of(earlier).is_some())
            && (self.has_quorum || self.nodes.contains(&submission.home()))
    }

    fn check_task(
        &self,
        submission: &Submission,
        id: TaskId,
        home: Option<NodeId>,
    ) -> Result<(), String> {
        let (plan, task) = (&submission.plan, id.index);
        let (name, block, audit) = (plan.name(task), plan.block(task), self.world.audit());
        let runners = audit.runners(&name);
        let may_fail = block.kind == BROKEN || block.kind == FLAKY;
        let mut inputs = plan.inputs(task);
        if block.gather && !inputs.iter().all(|input| self.is_left_out(input)) {
            inputs.retain(|input| !self.is_left_out(input));
        }
        let demand = block.demand(&self.world.scenario().fleet);
        let hosts = Vec::from_iter(self.nodes.iter().copied().filter(|&node| demand.fits(node)));
        // A cancel does not keep a result that the group knows as accepted from its home.
        let is_accepted = |node: &Node| node.ledger().task(id).is_some_and(|cell| cell.closed);
        let is_stopped = audit.may_be_cancelled(&name, self.nodes, self.world.now())
            && !self.members().any(is_accepted);
        if is_stopped
            || (may_fail && !runners.is_empty() && !self.has(&name))
            || !inputs.iter().all(|input| self.has(input))
            || hosts.is_empty()
        {
            return Ok(());
        }
        let stuck =
            |what: &str| Err(format!("{name} {what}; it ran on {:?}", names(self.world, &runners)));
        if !self.is_saved(&name) {
            return stuck("has its inputs, but no saved result");
        }
        // A flagged input excuses no second run that a member could still give.
        let finishers = audit.finishers(&name);
        let has_spare_host = hosts.iter().any(|host| !finishers.contains(host));
        let waits = |node: &NodeId| {
            self.nodes.contains(node)
                && !audit.was_delivered(&name, *node)
                && !self.world.node(*node).is_some_and(|it| {
                    holds_only_unconfirmed(it, &name, block.verify, has_spare_host)
                })
        };
        if self.has(&name)
            && let Some(node) = plan.deliver(task).iter().copied().find(waits)
        {
            let refusal =
                self.world.node(node).and_then(|it| it.inspect(0).choose(&name, None).err());
            let node = &self.world.scenario().fleet.node(node).name;
            return stuck(&format!("was not delivered to {node}, where it reads as {refusal:?}"));
        }
        let is_settled = |input: &String| audit.producer(input).is_none() || audit.is_final(input);
        // A node that takes over, or has lost its disk, cannot gather what a planner has had deleted.
        let is_new_home = home != Some(submission.home())
            || lost_data_since(self.world, submission.home(), submission.at);
        let is_gone = is_new_home && audit.was_deleted_on_release(&name);
        // Votes are never reopened, so a flagged task may stay split until a planner steps in.
        let may_be_accepted = self.has_quorum
            && home.is_some_and(|home| self.nodes.contains(&home))
            && !is_gone
            && inputs.iter().all(is_settled)
            && !(may_fail && block.verify)
            && (!block.verify || self.can_confirm(&name, &hosts))
            && !audit.was_flagged(&name);
        // A cancelled task holds nothing back from a release, so its home may have only the verdict.
        let is_final = audit.is_final(&name)
            || audit.was_purged_while_cancelled(&name)
                && !self.has(&name)
                && home.and_then(|home| self.world.node(home)).is_some_and(is_accepted);
        if may_be_accepted && !is_final {
            return stuck("is saved, but not accepted and readable at its home");
        }
        let home = home.filter(|it| self.has_quorum && self.nodes.contains(it));
        if home.and_then(|it| self.world.node(it)).is_some_and(|it| it.inspect(0).is_in_doubt(id)) {
            return stuck("stays in doubt at its home");
        }
        Ok(())
    }

    /// Whether two nodes can have, or have had, a say in a `verify` task.
    fn can_confirm(&self, name: &str, hosts: &[NodeId]) -> bool {
        let audit = self.world.audit();
        let mut results = audit.held_results(name);
        results.retain(|&(.., pack)| audit.was_pack_saved(pack));
        let have_agreed = |(run, hash, _): &(RunId, Hash, PackId)| {
            results
                .iter()
                .any(|(other, theirs, _)| other.start.node != run.start.node && theirs == hash)
        };
        let has_yet_to_run = |host: &NodeId| !audit.finishers(name).contains(host);
        hosts.len() >= 2
            || results.iter().any(have_agreed)
            || !results.is_empty() && hosts.iter().any(has_yet_to_run)
    }

    /// Whether the manual has a seal rule this name out: it is raw data that a seal leaves out and
    /// the group lacks, or a task that is built on such, and was not accepted first.
    fn is_void(&self, name: &str) -> bool {
        let audit = self.world.audit();
        let Some((plan, task)) = audit.producer(name) else {
            return !self.has(name) && self.members().any(|node| leaves_out(node, name));
        };
        let mut voids = plan.inputs(task).into_iter().map(|input| self.is_void(&input)).peekable();
        !audit.was_accepted(name)
            && match plan.block(task).gather {
                true => voids.peek().is_some() && voids.all(|is_void| is_void),
                false => voids.any(|is_void| is_void),
            }
    }

    /// Whether a gathering task must do without it. It waits for raw data that proves to exist.
    fn is_left_out(&self, name: &str) -> bool {
        self.is_void(name) && self.rests_on_nothing(name)
    }

    /// Whether it is raw data that was never put, or a task whose first input is such a name.
    fn rests_on_nothing(&self, name: &str) -> bool {
        let Some((plan, task)) = self.world.audit().producer(name) else {
            return !self.world.audit().was_produced(name);
        };
        let inputs = plan.inputs(task);
        inputs.first().is_some_and(|input| self.rests_on_nothing(input))
    }

    fn members(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter_map(|&id| self.world.node(id))
    }

    fn has(&self, name: &str) -> bool {
        // A copy that is marked as released is about to go, and no other node will take it.
        // The mark is the node's own word, so it counts only if a planner asked for it.
        let audit = self.world.audit();
        let has_live_copy = |node: &Node| {
            let is_marked = |pack| node.ledger().pack(pack).is_some_and(|it| it.released);
            node.locate(name)
                .is_some_and(|(_, at)| !(is_marked(at.pack) && audit.is_released(at.pack)))
        };
        self.members().any(has_live_copy)
    }

    /// It is on two disks, or it was when the group last had word of it, or until a release.
    fn is_saved(&self, name: &str) -> bool {
        let audit = self.world.audit();
        let held =
            |least| audit.packs_of(name).iter().any(|&pack| audit.holders(pack).len() >= least);
        held(2) || audit.was_saved(name) && (!self.has(name) || audit.was_released(name))
    }
}

/// The id of a submission. No client submits a later repeat, so these nodes are asked for that.
pub fn plan_id(world: &Simulation, nodes: &[NodeId], place: usize) -> Option<PlanId> {
    let plan = &world.scenario().submissions[place].plan;
    let named = |&id: &NodeId| world.node(id)?.inspect(0).plans_named(&plan.def().name).pop();
    let found = || nodes.iter().find_map(named);
    world.plan_id(place).or_else(|| plan.def().repeat().and_then(|_| found()))
}

fn has_votes_to_give_up(cell: &TaskCell) -> bool {
    cell.binding_votes().any(|vote| matches!(Motion::from(vote.run), Motion::GiveUp(_)))
}

/// Whether the node knows a seal over the name whose list lacks it.
fn leaves_out(node: &Node, name: &str) -> bool {
    let list = |(at, _)| node.ledger().seal(NameKey::of(&name[..=at]))?.names();
    name.match_indices('/').filter_map(list).any(|list| list.iter().all(|listed| listed != name))
}

/// Whether the node has the plan's definition.
fn knows(node: &Node, plan: PlanId) -> bool {
    node.ledger().header(plan).is_some() && node.ledger().definitions(plan).next().is_some()
}

fn names<'a>(world: &'a Simulation, nodes: &[NodeId]) -> Vec<&'a str> {
    nodes.iter().map(|&node| world.scenario().fleet.node(node).name.as_str()).collect()
}

/// Whether the result has reached this node, and only the lack of an equal run keeps it from readers.
/// It [must not](super::announcements) be announced then.
fn holds_only_unconfirmed(node: &Node, name: &str, verify: bool, has_spare_host: bool) -> bool {
    let view = node.inspect(0);
    let live = Vec::from_iter(view.copies(name).into_iter().filter(|it| !it.refused));
    let is_unconfirmed = |copy: &Dataset| {
        let Some(made) = copy.item.lineage().filter(|_| copy.provisional()) else { return false };
        let confirms = |other: &Dataset| {
            let is_other = |run: RunId| match verify || copy.flagged {
                true => run.start.node != made.run.start.node,
                false => run != made.run,
            };
            let same =
                other.item.lineage().filter(|it| it.task == made.task && it.inputs == made.inputs);
            other.item.blob == copy.item.blob && same.is_some_and(|it| is_other(it.run))
        };
        (verify || made.run.is_unsure()) && !live.iter().any(confirms) && view.is_unconfirmed(made)
    };
    match view.choose(name, None) {
        Ok(chosen) => is_unconfirmed(&chosen),
        Err(Unreadable::BuiltOnFlagged) if has_spare_host => false,
        // Its runs differ, or those of an input do, and none of those here has an equal yet.
        Err(Unreadable::Ambiguous | Unreadable::BuiltOnFlagged) => {
            !live.is_empty() && live.iter().all(is_unconfirmed)
        }
        Err(_) => false,
    }
}
