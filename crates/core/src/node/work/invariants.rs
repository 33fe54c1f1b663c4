//! Recounting what the agenda keeps counted and indexed.

use std::collections::{BTreeMap, BTreeSet};

use super::Work;
use super::agenda::{Duty, State};
use crate::ids::{NameKey, TaskId};
use crate::node::plans::{Inputs, Plans};
use crate::node::storage::Storage;
use crate::recount::{Outcome, agrees};

impl Work {
    pub fn check_lanes(&self, duties: &[(TaskId, Duty)]) -> Outcome {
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

    pub fn check_duty(
        &self,
        storage: &Storage,
        plans: &Plans,
        task: TaskId,
        duty: Duty,
    ) -> Outcome {
        let known = &plans[&task.plan];
        // Waking the plan would change what the node does next.
        let Some(plan) = known.plan.awake().filter(|_| duty.state != State::Running) else {
            return Ok(());
        };
        let is_counted = known.inputs(task.index, plan.block(task.index)) == Inputs::All;
        let mut names = known.real_inputs(task.index);
        let is_here = names.all(|(name, _)| storage.shelf().holds(NameKey::of(&name)))
            && !known.held_back.contains(&task.index);
        agrees(&format!("the presence of all inputs of {task:?}"), is_counted, is_here)?;
        if duty.state == State::Ready && !is_here {
            return Err(format!("takes {task:?} for ready without its inputs"));
        }
        Ok(())
    }
}
