//! Recounting what a node keeps counted and indexed, so that a slip shows where it is made.

use std::collections::{BTreeMap, BTreeSet};

use crate::ids::{NameKey, TaskId};
use crate::node::Node;
use crate::node::agenda::{Duty, State};
use crate::node::known::{Inputs, Known};
use crate::node::shelf::Stored;
use crate::recount::{Outcome, agrees};

impl Node {
    /// Describes a counter or an index that is out of line with what it stands for. Call it after
    /// [`Self::poll`]. It goes through all that is in memory, so it is for tests.
    pub fn check_invariants(&self) -> Outcome {
        if !self.signals.is_empty() || self.shelf.has_name_changes() {
            return Err(format!("ended a step with signals undelivered: {:?}", self.signals));
        }
        self.ledger.check_invariants()?;
        self.shelf.check_invariants()?;
        self.check_custody()?;
        let tasks = |(&plan, known): (_, &Known)| self.agenda.within(plan, 0..known.header.tasks);
        let duties: Vec<_> = self.plans.iter().flat_map(tasks).collect();
        self.check_lanes(&duties)?;
        duties.iter().try_for_each(|&(task, duty)| self.check_duty(task, duty))
    }

    fn check_custody(&self) -> Outcome {
        let bytes = |counts: fn(&Stored) -> bool| -> u64 {
            self.shelf.packs().filter(|it| counts(it)).map(|it| it.usage.bytes).sum()
        };
        let custody = &self.custody;
        agrees("its spare bytes", custody.spare_bytes, bytes(|it| it.spare))?;
        agrees("its undrained bytes", custody.undrained_bytes, bytes(|it| it.undrained))?;
        agrees("its stuck results", custody.stuck_result_bytes, bytes(|it| it.stuck_result))?;
        if let Some(pack) = custody.outbound.iter().find(|&&it| self.shelf.in_memory(it).is_none())
        {
            return Err(format!("means to send pack {pack}, which is not in its memory"));
        }
        // Deleting on a stale flag is how the last copies would go.
        let is_wrongly_spare = |stored: &&Stored| {
            let cell = self.ledger.pack(stored.manifest.id);
            stored.spare && cell.is_none_or(|cell| cell.releases(self.me, |_| false).is_none())
        };
        match self.shelf.packs().find(is_wrongly_spare) {
            Some(it) => Err(format!("takes pack {} for spare, against its tokens", it.manifest.id)),
            None => Ok(()),
        }
    }

    fn check_lanes(&self, duties: &[(TaskId, Duty)]) -> Outcome {
        let agenda = &self.agenda;
        agrees("its number of duties", agenda.len(), duties.len())?;
        let those = |state| -> BTreeSet<_> {
            duties.iter().filter(|(_, duty)| duty.state == state).map(|&(task, _)| task).collect()
        };
        agrees("the tasks that lack inputs", &agenda.short, &those(State::Short))?;
        agrees("the tasks that it cannot run", &agenda.misfits, &those(State::Misfit))?;
        let ready = agenda.lanes().filter_map(|lane| agenda.ready(lane.id)).flatten();
        agrees("the tasks that are ready", ready.copied().collect(), those(State::Ready))?;
        let mut work = BTreeMap::<_, [_; 2]>::new();
        for (_, duty) in duties {
            match duty.state {
                State::Ready => work.entry(duty.lane()).or_default()[0] += duty.work,
                State::Waiting | State::Short => {
                    work.entry(duty.lane()).or_default()[1] += duty.work
                }
                _ => {}
            }
        }
        let lanes = agenda.lanes().map(|lane| (lane.id, [lane.ready, lane.waiting]));
        agrees("the work of its lanes", lanes.collect(), work)
    }

    fn check_duty(&self, task: TaskId, duty: Duty) -> Outcome {
        let known = &self.plans[&task.plan];
        // Waking the plan would change what the node does next.
        let Some(plan) = known.plan.awake().filter(|_| duty.state != State::Running) else {
            return Ok(());
        };
        let is_counted = known.inputs(task.index, plan.block(task.index)) == Inputs::All;
        let mut names = known.real_inputs(task.index);
        let is_here = names.all(|(name, _)| self.shelf.holds(NameKey::of(&name)))
            && !known.held_back.contains(&task.index);
        agrees(&format!("the presence of all inputs of {task:?}"), is_counted, is_here)?;
        if duty.state == State::Ready && !is_here {
            return Err(format!("takes {task:?} for ready without its inputs"));
        }
        Ok(())
    }
}
