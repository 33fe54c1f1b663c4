//! Which results are checked while none is in doubt.

use std::collections::{BTreeMap, BTreeSet};

use super::{Check, Purpose};
use crate::ids::{NodeId, RunId, TaskId};
use crate::ledger::checks::{ENOUGH, Makers, Wanted, kind_of};
use crate::ledger::runs::digest_of;
use crate::ledger::trust::Ruling;
use crate::node::shelf::Place;
use crate::node::work::WorkMut;
use crate::pack::Item;
use crate::time::{HOUR, MINUTE, Millis, SECOND, SOL};

/// A node checks one in so many of its own runs of each kind, and fewer if the kind varies.
const OWN_SHARE: u8 = 50;
const VARYING_SHARE: u8 = 200;
/// For one in so many of another node's results that come here, it checks one of that node's.
const OTHERS_SHARE: u64 = 600;
/// How long a routine check waits for an idle slot, and one that another node's difference calls for.
const ROUTINE_PATIENCE: Millis = 30 * MINUTE;
pub(super) const HELPING_PATIENCE: Millis = 5 * MINUTE;
const MOST_DUE: usize = 64;
/// One look through the shelf gives so many checks for each want.
const A_LOOK: usize = 16;
/// It seeks the inputs of at most so many results for each check.
const MOST_TRIES: usize = 64;
/// It is followed by this much rest for each result that it went through.
const REST_A_RESULT: Millis = 10;
const LONGEST_REST: Millis = HOUR;
/// A faulty node spends little on earning trust back, and takes at least most of a sol.
const PROBATION_REST: Millis = HOUR;
const MOST_REMEMBERED: usize = 8192;

#[derive(Debug, Default)]
pub struct Picking {
    /// The nodes of which a routine check is due.
    owed: BTreeSet<NodeId>,
    /// A second check of one process would be no further evidence. Each goes by its first output.
    checked: BTreeSet<TaskId>,
    /// The shelf is not gone through before the first time, nor for the same wants before the second.
    rests_until: Millis,
    in_vain_until: Millis,
    looks_in_vain: u32,
}

impl Picking {
    pub(super) fn look_soon(&mut self) {
        (self.in_vain_until, self.looks_in_vain) = (0, 0);
    }
}

impl WorkMut<'_> {
    /// Takes a result of this node's that no other node need confirm.
    pub(in crate::node::work) fn note_made(&mut self, task: TaskId, run: RunId) {
        let Some(kind) = self.kind_of(task) else { return };
        let checks = &mut self.work.checks;
        let share = if checks.varies_here(&kind) { VARYING_SHARE } else { OWN_SHARE };
        (checks.is_card_stale, checks.is_unsaved) = (true, true);
        if !checks.card.draws(kind, share, self.cx.mission_time()) {
            return;
        }
        // An unsure run is repeated anyway.
        if !run.is_unsure() {
            self.add_check((task, run), Purpose::Routine, ROUTINE_PATIENCE);
        }
        // Others check its results once they have its card.
        if self.cx.ledger.card(self.cx.me).is_none() {
            self.publish_card();
        }
    }

    pub fn note_arrival(&mut self, place: Place) {
        let Some(made) = self.storage.shelf().item(place).lineage() else { return };
        let (me, maker, task) = (self.cx.me, made.run.start.node, made.task);
        if self.work.checks.is_faulty(maker) {
            self.redoubt(task.plan, task.alone());
        }
        if maker != me
            && digest_of(&(me, task)).is_multiple_of(OTHERS_SHARE)
            && self.cx.has_recovered()
        {
            self.work.checks.picking.owed.insert(maker);
        }
    }

    fn add_check(&mut self, result: (TaskId, RunId), purpose: Purpose, patience: Millis) {
        let (process, checks) = (self.process_of(result.0), &mut self.work.checks);
        if checks.picking.checked.len() >= MOST_REMEMBERED {
            checks.picking.checked.clear();
        }
        if purpose != Purpose::Routine || checks.due.len() < MOST_DUE {
            checks.picking.checked.insert(process);
            checks.due.push_back(Check::new(result, purpose, self.cx.now + patience));
        }
    }

    fn process_of(&self, task: TaskId) -> TaskId {
        self.outputs_with(task).first().copied().unwrap_or(task)
    }

    pub(super) fn pick_checks(&mut self) {
        let (checks, me) = (&self.work.checks, self.cx.me);
        let is_on_probation =
            checks.card.is_faulty && self.cx.ledger.trust(me).ruling() == Ruling::Judged;
        let has_wants = is_on_probation || !checks.wanted.is_empty();
        let mut under_way = checks.due.iter().chain(checks.running.values());
        let inquires = has_wants
            && under_way.all(|it| it.purpose == Purpose::Routine)
            && self.cx.is_due(checks.picking.in_vain_until);
        let has_record = |&it: &NodeId| self.record_began(it).is_some();
        let owed = Vec::from_iter(checks.picking.owed.iter().copied().filter(has_record));
        if !inquires && owed.is_empty() || !self.cx.is_due(checks.picking.rests_until) {
            return;
        }
        let mut effort = 0;
        for maker in owed {
            self.work.checks.picking.owed.remove(&maker);
            if !self.work.checks.is_faulty(maker) {
                for it in self.pick(|it| it == maker, None, 1, &mut effort) {
                    self.add_check(it, Purpose::Routine, ROUTINE_PATIENCE);
                }
            }
        }
        if inquires {
            let before = self.work.checks.due.len();
            match is_on_probation {
                true => self.pick_for_probation(&mut effort),
                false => self.pick_wanted(&mut effort),
            }
            let (checks, now) = (&mut self.work.checks, self.cx.now);
            let picking = &mut checks.picking;
            picking.looks_in_vain =
                if checks.due.len() > before { 0 } else { picking.looks_in_vain + 1 };
            picking.in_vain_until = now
                + match picking.looks_in_vain {
                    _ if is_on_probation => PROBATION_REST,
                    0 => 0,
                    looks => (SECOND << looks.min(16)).min(LONGEST_REST),
                };
            self.cx.wake_at(picking.in_vain_until);
        }
        self.work.checks.picking.rests_until = self.cx.now + effort * REST_A_RESULT;
    }

    fn pick_wanted(&mut self, effort: &mut u64) {
        let (me, wanted) = (self.cx.me, self.work.checks.wanted.clone());
        let before = self.work.checks.due.len();
        for &Wanted { ref kind, makers, .. } in &wanted {
            let checks = &self.work.checks;
            let is_suspect = |node| {
                let tally = checks.card.kinds.get(kind).and_then(|it| it.tallies.get(&node));
                checks.is_faulty(node)
                    || node != me
                        && (wanted.iter().any(|it| it.makers == Makers::Only(node))
                            || tally.is_some_and(|it| it.differed() >= ENOUGH))
            };
            let processor = |node| self.cx.ledger.card(node).map(|it| it.value.processor);
            let suits = |node| match makers {
                Makers::Only(it) => it == node,
                Makers::Any => !is_suspect(node),
                Makers::Like(it) => {
                    node != me && !is_suspect(node) && processor(node) == processor(it)
                }
            };
            let patience = if makers == Makers::Only(me) { 0 } else { HELPING_PATIENCE };
            for it in self.pick(suits, Some(kind), A_LOOK, effort) {
                self.add_check(it, Purpose::Inquiry, patience);
            }
        }
        // A passing fault of this node must hit a suspect's results and their controls alike.
        self.work.checks.due.make_contiguous()[before..].sort_by_key(|it| digest_of(&it.task));
    }

    fn pick_for_probation(&mut self, effort: &mut u64) {
        let me = self.cx.me;
        let wavers = self.cx.ledger.fault(me).is_some_and(|it| it.wavers);
        if wavers {
            self.work.checks.picking.checked.clear();
        }
        let suits = |node| if node == me { wavers } else { !self.work.checks.is_faulty(node) };
        for it in self.pick(suits, None, A_LOOK, effort) {
            self.add_check(it, Purpose::Inquiry, HELPING_PATIENCE);
        }
    }

    /// Draws results that can be checked here, those of the last sol first.
    fn pick(
        &self,
        by: impl Fn(NodeId) -> bool,
        kind: Option<&str>,
        count: usize,
        effort: &mut u64,
    ) -> Vec<(TaskId, RunId)> {
        let (checks, now) = (&self.work.checks, self.cx.mission_time());
        let packs = self.storage.shelf().packs().map(|it| &it.manifest);
        let packs = packs.filter(|it| it.label.is_results() && by(it.id.start.node));
        let mut began = BTreeMap::new();
        let lot = |item: &Item| {
            let made = item.lineage().filter(|it| by(it.run.start.node))?;
            let is_old = item.made.is_none_or(|it| it.time() + SOL < now);
            let lot = digest_of(&(self.cx.me, now, made.task));
            let is_new =
                !item.blob.is_empty_result() && !checks.picking.checked.contains(&made.task);
            let maker = made.run.start.node;
            let began = (*began.entry(maker).or_insert_with(|| self.record_began(maker)))?;
            let is_of_record = item.made.is_none_or(|it| began <= it.time());
            (is_new && is_of_record).then_some((is_old, lot, made.task, made.run))
        };
        let mut lots = Vec::from_iter(packs.flat_map(|it| &it.items).filter_map(lot));
        *effort += lots.len() as u64;
        lots.sort_unstable();
        let is_of_kind = |&(task, _): &(TaskId, RunId)| {
            self.plans.get(&task.plan).map(|it| it.plan.block(task.index)).is_some_and(|block| {
                // An unsure run shows no fault, and serves only as a control.
                (kind.is_some() || !self.cx.is_unsure || block.checks_itself(&self.cx.fleet))
                    && kind.map_or_else(|| !checks.varies(block), |kind| kind == kind_of(block))
            })
        };
        let drawn = lots.into_iter().map(|(.., task, run)| (task, run)).filter(is_of_kind);
        // One that has lost, or is in dispute, would differ whoever checked it. But a node whose runs are
        // unsure is mostly found out that way, so there it takes only that it has repeated itself.
        let stands = |task, run: RunId| {
            let cell = self.cx.ledger.task(task).filter(|it| it.withdrawn().is_none());
            cell.is_some_and(|it| {
                !it.flagged() && (it.accepts(run) || it.is_trusted(run, false))
                    || run.is_unsure() && it.equals_of(run).len() > 1
            })
        };
        let mut processes = BTreeSet::new();
        let is_new = |&(task, _): &(TaskId, RunId)| {
            let process = self.process_of(task);
            !checks.picking.checked.contains(&process) && processes.insert(process)
        };
        let tells = |&(task, run): &(TaskId, RunId)| {
            let made = || self.lookup().time_of(self.lookup().result_of(task, run)?);
            stands(task, run) && self.is_evidence(task, run, made()) && self.can_check(task, run)
        };
        drawn.filter(is_new).take(count * MOST_TRIES).filter(tells).take(count).collect()
    }
}
