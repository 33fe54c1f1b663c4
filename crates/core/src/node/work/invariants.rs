//! Recounting what the agenda keeps counted and indexed.

use std::collections::{BTreeMap, BTreeSet};

use super::Work;
use crate::ids::{NameKey, TaskId};
use crate::node::demand::{Agenda, Duty, State};
use crate::node::directory::{Inputs, Known};
use crate::node::storage::{Storage, Summary};
use crate::recount::{Outcome, agrees};

impl Work {
    pub fn check_invariants(&self, node: Summary<'_>) -> Outcome {
        let Summary { cx, storage, plans, agenda, slots, neighbours } = node;
        if let Some(peer) = self.earmarks.keys().find(|it| !neighbours.peers.contains_key(it)) {
            return Err(format!("keeps work for {peer:?}, to which it has no link"));
        }
        let tasks = |(&plan, known): (_, &Known)| agenda.within(plan, 0..known.header.tasks);
        let duties: Vec<_> = plans.iter().flat_map(tasks).collect();
        check_lanes(agenda, &duties)?;
        if !agenda.chains.is_stale() {
            check_chains(agenda)?;
        }
        for (task, duty) in duties {
            if !cx.habits.flood && cx.ledger.task(task).and_then(|it| it.holder()) != Some(cx.me) {
                return Err(format!("means to run {task:?} without its token"));
            } else if (duty.state == State::Running) != slots.runs(task) {
                return Err(format!("takes {task:?} for {:?}, against its jobs", duty.state));
            }
            if agenda.arrears.is_empty() {
                check_inputs(
                    storage,
                    &plans[&task.plan],
                    task,
                    duty,
                    self.ratings.is_pending(task),
                )?;
            }
        }
        Ok(())
    }
}

fn check_chains(agenda: &Agenda) -> Outcome {
    let chains = &agenda.chains;
    let (mut queued, mut heads, mut left) = (BTreeMap::new(), BTreeSet::new(), BTreeSet::new());
    for (task, step) in chains.steps() {
        let waits = |duty: &Duty| matches!(duty.state, State::Waiting | State::Short);
        let duty = agenda.get(task).filter(waits).map(|duty| (duty.lane(), duty.work));
        agrees(&format!("the duty of the step {task:?}"), Some((step.lane, step.work)), duty)?;
        let before = agenda.get(step.before).map(|duty| duty.filed_as());
        let is_queued =
            matches!(before, Some(State::Ready | State::Running)) || chains.is_queued(step.before);
        agrees(&format!("whether {task:?} is queued"), chains.is_queued(task), is_queued)?;
        *queued.entry(step.lane).or_default() += if is_queued { step.work } else { 0 };
        if before == Some(State::Ready) {
            heads.insert(step.before);
        }
        if before.is_none() {
            left.insert(task);
        }
    }
    let in_line = agenda.lanes().flat_map(|lane| chains.heads(lane.id));
    agrees("the heads of its chains", in_line.collect(), heads)?;
    agrees("the steps that were left behind", &chains.left_behind, &left)?;
    agenda.lanes().try_for_each(|lane| {
        let work = queued.get(&lane.id).copied().unwrap_or(0);
        agrees("the queued work of a lane", chains.queued_work(lane.id), work)
    })
}

fn check_lanes(agenda: &Agenda, duties: &[(TaskId, Duty)]) -> Outcome {
    agrees("its number of duties", agenda.len(), duties.len())?;
    let duties = &Vec::from_iter(duties.iter().copied().filter(|(_, duty)| !duty.rides));
    let those = |state| -> BTreeSet<_> {
        duties.iter().filter(|(_, duty)| duty.filed_as() == state).map(|&(task, _)| task).collect()
    };
    agrees("the tasks that lack inputs", agenda.short.iter().collect(), those(State::Short))?;
    agrees("the tasks that it cannot run", agenda.misfits.iter().collect(), those(State::Misfit))?;
    agrees("the tasks that it puts off", agenda.put_off.iter().collect(), those(State::PutOff))?;
    let ready = agenda.lanes().filter_map(|lane| agenda.ready(lane.id)).flat_map(|it| it.iter());
    agrees("the tasks that are ready", ready.collect(), those(State::Ready))?;
    agrees(
        "the tasks that it could hand on",
        agenda.groups.tasks().collect(),
        those(State::Ready),
    )?;
    let mut work = BTreeMap::<_, [_; 2]>::new();
    for (_, duty) in duties {
        match duty.filed_as() {
            State::Ready => work.entry(duty.lane()).or_default()[0] += duty.work,
            State::Waiting | State::Short => work.entry(duty.lane()).or_default()[1] += duty.work,
            _ => {}
        }
    }
    let lanes = agenda.bare_lanes().map(|lane| (lane.id, [lane.ready, lane.waiting]));
    agrees("the work of its lanes", lanes.collect(), work)
}

fn check_inputs(
    storage: &Storage,
    known: &Known,
    task: TaskId,
    duty: Duty,
    is_being_rated: bool,
) -> Outcome {
    // Waking the plan would change what the node does next.
    let Some(plan) = known.plan.awake().filter(|_| duty.state != State::Running) else {
        return Ok(());
    };
    let block = plan.block(task.index);
    let is_counted = known.inputs(task.index, block) == Inputs::All;
    let mut names = known.real_inputs(task.index);
    let is_here = names.all(|(name, _)| storage.shelf().holds(NameKey::of(&name)));
    let is_held_back = known.held_back.contains(&task.index);
    // The arrival of the input would not let the task go on.
    if is_held_back && !is_here {
        return Err(format!("holds {task:?} back, though it lacks an input"));
    } else if duty.state == State::Ready && !is_counted {
        return Err(format!("takes {task:?} for ready without its inputs"));
    } else if matches!(duty.state, State::Waiting | State::Short) && is_counted && !is_being_rated {
        return Err(format!("has {task:?} wait, though its inputs are here"));
    }
    // A gather needs one input that is not void.
    let mut gathered = 0..block.needed_inputs().start;
    let has_none = !gathered.is_empty() && gathered.all(|at| known.is_void(task.index, at));
    let has_all = is_here && !is_held_back && !has_none;
    agrees(&format!("the presence of all inputs of {task:?}"), is_counted, has_all)
}
