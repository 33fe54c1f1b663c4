//! Handing a chain on with its head. A step that stayed would wait for a result to come back.
//!
//! A contact may be too short for all of a chain's inputs. The steps that are left behind then follow
//! in later contacts, unless the result that they wait for comes first.

use std::collections::{BTreeSet, VecDeque};

use super::{Chain, Earmarks, ROUND_INPUTS};
use crate::ids::{NodeId, TaskId};
use crate::node::demand::{State, Step};
use crate::node::directory::Inputs;
use crate::node::work::WorkMut;
use crate::policy::{LaneId, Links};
use crate::time::Millis;

/// A round earmarks a chain only as far as this many packs that the peer lacks.
const PACKS_AHEAD: usize = 12;
/// And only as far as this many steps.
const MOST_STEPS: usize = 4096;

impl WorkMut<'_> {
    /// Files the tasks whose duties have changed, and asks for another step if they are too many.
    pub(in crate::node::work) fn review_chains(&mut self) {
        for _ in 0..self.cx.limits.step_tasks {
            let Some(task) = self.agenda.chains.next_stale() else { return };
            let step = self.as_step(task);
            self.agenda.file_step(task, step);
        }
        self.cx.wake_at(self.cx.now + 1);
    }

    fn as_step(&self, task: TaskId) -> Option<Step> {
        let duty = self.agenda.get(task)?;
        let known = &self.plans[&task.plan];
        if !matches!(duty.state, State::Waiting | State::Short) || duty.rides {
            return None;
        }
        let (index, position) = known.step_before(task.index)?;
        let block = known.plan.block(task.index);
        // Without its lead input, a token goes back to any site that has been named.
        let is_free = known.inputs(task.index, block) != Inputs::NoLead
            || position == block.lead && self.cx.ledger.task(task)?.sites.named().is_none();
        is_free.then(|| Step {
            before: TaskId { index, ..task },
            lane: duty.lane(),
            work: duty.work,
        })
    }

    /// Earmarks the rest of the chains whose earlier steps the peer has been given, or has claimed.
    pub(super) fn earmark_left_behind(&self, earmarks: &mut Earmarks, to: NodeId) {
        let chains = &self.agenda.chains;
        let mut inputs = 0;
        for &task in chains.left_behind.iter().take(ROUND_INPUTS as usize) {
            if let Some(step) = chains.step(task).filter(|_| inputs < ROUND_INPUTS)
                && let Some(token) = self.cx.ledger.task(step.before).and_then(|cell| cell.token)
                && token.holder == to
                && (token.epoch, token.hop) != (0, 0)
            {
                earmarks.add(self.reach([task], to, &mut inputs), step.lane.urgency);
            }
        }
    }

    /// The lane's work among the steps behind a task. Each counts as an input that was looked up.
    pub(super) fn work_behind(&self, head: TaskId, lane: LaneId, inputs: &mut u32) -> Millis {
        let chains = &self.agenda.chains;
        let (mut open, mut work) = (Vec::from_iter(chains.after(head)), 0);
        for _ in 0..MOST_STEPS {
            let Some(task) = open.pop() else { break };
            work += chains.step(task).filter(|step| step.lane == lane).map_or(0, |step| step.work);
            *inputs += 1;
            open.extend(chains.after(task));
        }
        work
    }

    /// These steps and those behind them, as far as they can go now.
    pub(super) fn reach(
        &self,
        first: impl IntoIterator<Item = TaskId>,
        to: NodeId,
        inputs: &mut u32,
    ) -> Chain {
        let (chains, mut open) = (&self.agenda.chains, VecDeque::from_iter(first));
        let (mut steps, mut lacking) = (Chain::new(), BTreeSet::new());
        while let Some(task) = open.pop_front().filter(|_| steps.len() < MOST_STEPS) {
            // A step is never the probe of a peer that is in trouble.
            let may_go = self.may_go(task, State::Ready, to, &mut 1);
            let Some(packs) = self.input_packs(task, inputs).filter(|_| may_go) else { continue };
            let mut bytes = 0;
            for &pack in &packs {
                // A shared input spreads anyway.
                let is_shared = self.storage.custody().popular.contains(&pack);
                if !is_shared
                    && pack.start.node != to
                    && !self.peer_has(to, pack)
                    && lacking.insert(pack)
                {
                    let stored = self.storage.shelf().get(pack);
                    bytes += stored
                        .map_or(0, |it| it.usage.bytes / it.manifest.items.len().max(1) as u64);
                }
            }
            if lacking.len() > PACKS_AHEAD {
                break;
            }
            // No price was put on a step's own input, so it must cross faster than the step runs.
            let crossing = || self.summary().link(to).map(|link| link.time_for(bytes));
            if bytes == 0 || crossing() <= chains.step(task).map(|step| step.work) {
                steps.push((task, packs));
                open.extend(chains.after(task));
            }
        }
        steps
    }
}
