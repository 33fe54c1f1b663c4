//! Running tasks, and turning their outputs into results.

mod checking;
mod hosts;
mod logs;
mod measuring;
mod outputs;
mod power;
mod starting;
mod stopping;

use std::collections::BTreeMap;

pub use self::measuring::Measurements;
pub use self::starting::Waiting;
use super::WorkMut;
use super::lost_runs::must_run_alone;
use crate::ids::{Hash, JobId, NodeId, PackId, TaskId};
use crate::io::{Effect, Job, Staged, Write, Yield};
use crate::ledger::estimates::Factor;
use crate::ledger::runs::digest_of;
use crate::ledger::task::{Cause, Failure, Marks, Run, TaskCell};
use crate::node::demand::Running;
use crate::node::shelf::{Place, log_name};
use crate::node::signals::Signal;
use crate::node::storage::Tenant;
use crate::pack::{Blob, Extent, Item, Label, Lineage, Origin, Provisional};
use crate::policy::{LaneId, Occupant, Urgency};
use crate::record::{Record, RecordKey};
use crate::time::{Millis, SECOND};

/// A job needs room for its estimated output, up to one part in this many of the disk. The
/// estimate may be far too high.
const OUTPUT_SHARE: u64 = 100;
/// When flooding, a node starts this many neighbouring tasks before it jumps to another place.
const FLOOD_STRIDE: u64 = 32;
/// While jobs are brief, the driver gets this many for each slot.
const BRIEF_JOBS_A_SLOT: u32 = 4;

/// How a job's program ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    Finished { unsure: bool },
    Failed,
}

/// A job's inputs, as in [`Job`].
struct Sources {
    inputs: Vec<(String, Extent)>,
    files: BTreeMap<usize, String>,
}

impl Sources {
    /// Sorted.
    fn packs(&self) -> Vec<PackId> {
        let mut packs = Vec::from_iter(self.inputs.iter().map(|(_, extent)| extent.pack));
        packs.sort_unstable();
        packs.dedup();
        packs
    }
}

impl WorkMut<'_> {
    pub(super) fn throttle(&mut self, slots: u32, lasting: Millis) {
        self.slots.throttle = Some((slots, self.cx.now.saturating_add(lasting)));
        let until = self.cx.mission_time().saturating_add(lasting);
        self.cx.write(Write::Put(Record::Throttle(slots, until)));
        self.cx.pace.status_wanted = true;
        self.cx.signal(Signal::SlotsChanged);
    }

    pub fn resume_throttle(&mut self, slots: u32, until: Millis) {
        // The wall clock may have been set back, but no more can be left than the whole length.
        let known = self.cx.ledger.throttles(self.cx.me).into_iter().flat_map(|known| &known.0);
        let began = known.filter(|it| it.until == until).map(|it| it.from).min().unwrap_or(0);
        let left = until.saturating_sub(self.cx.mission_time().max(began));
        self.slots.throttle = Some((slots, left));
    }

    /// Brings the slots and the agenda up to date, before jobs are started.
    pub fn prepare_jobs(&mut self) {
        if self.slots.throttle.is_some_and(|(_, until)| self.cx.is_due(until)) {
            self.cx.write(Write::Delete(RecordKey::Throttle));
            self.slots.throttle = None;
        }

        self.read_meter();
        self.shed_jobs();
        self.work_off_arrears();
        self.ask_for_ratings();
        self.review_chains();
        self.review_checks();
    }

    fn next_in_lane(&self, lane: LaneId) -> Option<TaskId> {
        let others = self.agenda.ready(lane)?.iter();
        let mut tasks = self.first_in_lane(lane).into_iter().chain(others);
        tasks.find(|&task| !self.is_left_for_a_peer(task))
    }

    fn first_in_lane(&self, lane: LaneId) -> Option<TaskId> {
        let ready = self.agenda.ready(lane)?;
        // While the head of a chain waits, so does every step behind it.
        if let Some(head) = self.agenda.chains.heads(lane).find(|it| ready.contains(it)) {
            return Some(head);
        }
        let (first, last) = (ready.first()?, ready.last()?);
        if !self.cx.habits.flood || first.plan != last.plan {
            return self.costliest_to_move(ready);
        }
        // With no tokens to keep them apart, nodes must at least not all start at the same end.
        let offset = digest_of(&(self.cx.start, self.slots.started / FLOOD_STRIDE)) as u32;
        let index = first.index + offset % (last.index - first.index + 1);
        ready.from(TaskId { index, ..first }).next()
    }

    fn rest(&mut self) {
        self.slots.resting_until = self.cx.now + self.cx.pace.tempo().max(SECOND);
        self.slots.setbacks = self.slots.setbacks.saturating_add(1);
    }

    /// The size of those of a job's inputs that may be deleted at other times.
    fn spare_bytes_of(&self, packs: &[PackId]) -> u64 {
        let inputs = packs.iter().filter_map(|&pack| self.storage.shelf().get(pack));
        inputs.filter(|it| it.spare).map(|it| it.usage.bytes).sum()
    }

    /// Makes room for the output of a job that is about to read these packs. If only they are in the
    /// way, it starts with what room there is, and the size of its output decides.
    fn make_room_beside(&mut self, packs: &[PackId], bytes: u64) -> Option<()> {
        let room = self.storage.room_for(self.cx, Tenant::Output);
        let beside = room.saturating_sub(self.spare_bytes_of(packs));
        let bytes = if bytes <= room { bytes.min(beside) } else { bytes };
        self.slots.opening.extend(packs);
        let outcome = self.storage_mut().make_room_to_announce(bytes, Tenant::Output);
        self.slots.opening.clear();
        outcome.ok()
    }

    /// Gives `None` if no job can start now.
    fn start_job(&mut self, task: TaskId, urgency: Urgency) -> Option<()> {
        let plan = self.plans[&task.plan].plan.clone();
        let block = plan.block(task.index);
        let share = self.cx.spec().storage_bytes / OUTPUT_SHARE;
        let expected = self.cx.ledger.expected(block);
        let lacked_room = |run: &Run| run.cause().is_some_and(Cause::is_lack_of_room);
        let may_lack_room = expected.output_bytes > share
            && self.cx.ledger.task(task)?.runs.iter().any(lacked_room);

        let needs_final_inputs = self.cx.ledger.task(task)?.needs_final_inputs(self.cx.attempts());
        let (mut inputs, mut provisional) = (Vec::new(), Vec::new());
        let (mut wanted_files, mut files) = (plan.files(task.index), BTreeMap::new());
        let mut hashes = vec![Hash::VOID; block.input_count as usize].into_boxed_slice();
        for (name, position) in self.plans[&task.plan].real_inputs(task.index).collect::<Vec<_>>() {
            let is_fit = |&place: &Place| {
                let source = self.storage.shelf().item(place).lineage();
                !needs_final_inputs || source.is_none_or(|source| self.cx.is_accepted(source))
            };
            let Some(place) = self.lookup().input_copy(task.plan, &name).ok().filter(is_fit) else {
                self.plans.hold_back(task);
                self.cx.signal(Signal::HeldBack(task, name));
                self.review_duties(task.plan, task.alone());
                return Some(());
            };
            let (item, extent) = self.storage.shelf().open(place);
            if let Some(source) = item.lineage().filter(|source| !self.cx.is_accepted(source)) {
                provisional.push(Provisional { position, task: source.task, run: source.run });
            }
            hashes[position as usize] = extent.blob.hash;
            files.extend(wanted_files.remove(&position).map(|file| (inputs.len(), file)));
            inputs.push((name, extent));
        }
        let sources = Sources { inputs, files };
        let packs = sources.packs();
        self.make_room_beside(&packs, expected.output_bytes.min(share))?;
        for &pack in &packs {
            self.storage.note_read(self.cx, pack);
        }

        let cell = self.cx.ledger.task(task)?;
        let run = self.next_run(task);
        let ahead = self.slots.running() >= self.slots.slot_count(self.cx);
        let after_sync = self.work.roster.must_wait(cell);
        let running = Running {
            name: plan.name(task.index),
            lineage: Lineage {
                task,
                run,
                inputs: hashes,
                provisional: provisional.into(),
                runtime: None,
            },
            label: self.label(task, cell),
            outputs: self.outputs_with(task),
            epoch: cell.epoch(),
            packs,
            handed_over: self.cx.now,
            ahead,
            stopping: false,
            listed: after_sync || !self.slots.last_was_brief,
            alone: must_run_alone(cell),
            keeps_checkpoints: self.cx.keeps_checkpoints(block),
            has_progressed: false,
            exited: false,
            ran: 0,
        };
        self.launch(running, sources, urgency, after_sync);
        if may_lack_room {
            // This time the estimate is believed as far as it can be, now that the inputs are in use.
            // It is still no proof of a shortage.
            _ = self.storage_mut().evict_for(expected.output_bytes, Tenant::Output);
        }
        self.review_process(task);
        Some(())
    }

    fn launch(
        &mut self,
        job: Running,
        sources: Sources,
        urgency: Urgency,
        after_sync: bool,
    ) -> JobId {
        let (Lineage { task, run, .. }, Sources { inputs, files }) = (&job.lineage, sources);
        let (task, run, name, ahead) = (*task, *run, job.name.clone(), job.ahead);
        let plan = self.plans[&task.plan].plan.clone();
        let (block, share) = (plan.block(task.index), self.share_of(task));
        let (id, expected) = (JobId(self.slots.started), self.cx.ledger.expected(block));
        self.slots.started += 1;
        self.slots.jobs.insert(id, job);
        let (width, left) = (share.width(self.cx.spec()), self.local_runtime(expected.runtime));
        let kind = block.kind_in(&self.cx.fleet).to_owned();
        let suspendable =
            !run.is_check() && self.cx.fleet.kinds.get(&kind).is_some_and(|it| it.suspendable);
        self.slots.occupancy.occupy(
            id,
            share,
            Occupant { urgency, width, ran: 0, left, suspendable },
            self.cx.now,
        );
        let job = Job {
            id,
            task,
            run,
            name,
            outputs: [].into(),
            kind,
            args: plan.args(task.index),
            inputs,
            files,
            runtime: block.runtime,
            output_bytes: block.output_bytes,
            learned: expected,
            verify: block.verify,
            share: block.demand(&self.cx.fleet).share_of(self.cx.me),
            ahead,
            after_sync,
            screen: None,
        };
        self.cx.effect(Effect::Run(self.for_all_outputs(self.screened(job, block))));
        id
    }

    fn review_process(&mut self, task: TaskId) {
        self.review_duties(task.plan, task.alone());
        for other in self.outputs_with(task).into_iter().filter(|&other| other != task) {
            self.review_duties(other.plan, other.alone());
        }
    }

    fn label(&self, task: TaskId, cell: &TaskCell) -> Label {
        let Urgency { due, priority, .. } = self.plans[&task.plan].homeward(task.index, cell);
        Label { to: self.destinations(task), priority, due: Some(due) }
    }

    /// The nodes that a result of this task must reach. Leaving out this node, unless it is a
    /// home, lets results that it delivers to itself share a pack with the rest.
    fn destinations(&self, task: TaskId) -> Vec<NodeId> {
        let known = &self.plans[&task.plan];
        let mut to = known.plan.deliver(task.index);
        to.retain(|&node| node != self.cx.me);
        to.extend(&known.header.homes);
        to.sort_unstable();
        to.dedup();
        to
    }

    pub fn job_exited(&mut self, id: JobId) {
        self.slots.vacate(id, self.cx.now);
    }

    pub fn job_aborted(&mut self, id: JobId) {
        self.check_ended(id, &[], false);
        let Some(job) = self.slots.jobs.remove(&id) else { return };
        self.slots.occupancy.leave(id, self.cx.now);
        self.slots.last_was_brief = false;
        if !job.stopping && !job.ahead {
            self.rest();
        }
        self.review_process(job.lineage.task);
    }

    /// Ends a job that left nothing to store, or `bytes` that there is no room for.
    pub fn job_lost(&mut self, id: JobId, bytes: Option<u64>) {
        self.check_ended(id, &[], false);
        if let Some(job) = self.slots.jobs.get(&id).filter(|job| !job.stopping) {
            let (task, run, alone) = (job.lineage.task, job.lineage.run, job.alone);
            // The output needs room beside the inputs, though they may be deleted at other times.
            let beside = self.spare_bytes_of(&job.packs);
            let most = self.storage.most_for_an_output(self.cx);
            match bytes.map(|bytes| bytes.saturating_add(beside)) {
                Some(needed) if needed > most => {
                    self.run_failed(task, run, Failure::of(Cause::TooLarge), needed)
                }
                Some(needed) => self.run_failed(task, run, Failure::of(Cause::NoRoom), needed),
                None => self.run_lost(task, run, alone),
            }
        }
        self.job_aborted(id);
    }

    /// Stores a run's output, or its log if it failed.
    pub fn job_ended(&mut self, id: JobId, bytes: Staged, blob: Blob, end: End) {
        let (failed, unsure) = (end == End::Failed, end == End::Finished { unsure: true });
        if self.check_ended(id, &[Yield { bytes, blob, failed }], unsure) {
            return;
        }
        let wanted = self.slots.jobs.get(&id).is_some_and(|job| !(failed && job.stopping));
        let size = self.cx.full_size(blob.size);
        if !wanted || self.storage_mut().make_room(size, Tenant::Output).is_err() {
            self.cx.effect(Effect::Discard(bytes));
            return self.job_lost(id, Some(size));
        }
        self.slots.vacate(id, self.cx.now);
        let Some(Running { name, lineage, mut label, epoch, ran, keeps_checkpoints, .. }) =
            self.slots.jobs.remove(&id)
        else {
            return;
        };
        self.slots.setbacks = 0;
        let block = self.plans.get(&lineage.task.plan).map(|it| it.plan.block(lineage.task.index));
        let is_computed = !failed && !blob.is_empty_result();
        let is_distrusted = self.work.checks.is_faulty(self.cx.me)
            && block.is_some_and(|it| !self.work.checks.varies(it));
        let unsure = unsure || is_computed && is_distrusted;
        let is_sampled = is_computed && block.is_some_and(|it| !it.verify && !it.rides());
        let (task, run) = (lineage.task, lineage.run.of_result(unsure));
        let is_grounded = lineage.provisional.is_empty();
        // A run that went on from an earlier one, or started no program, says nothing of the task's time.
        let is_typical = !keeps_checkpoints && !blob.is_empty_result();
        let (name, origin) = if failed {
            let cause = if is_grounded { Cause::Program } else { Cause::ProgramOrInput };
            self.run_failed(task, run, Failure::of(cause), 0);
            (log_name(&name, run), Origin::Log { task, run })
        } else {
            let marks = if is_grounded { Marks::GROUNDED } else { Marks::NONE };
            self.cx.ledger.add_to_task(task, TaskCell::run(run, epoch, marks));
            self.run_finished(task);
            if self
                .plans
                .get(&task.plan)
                .is_some_and(|it| it.plan.block(task.index).is_on_request())
            {
                label.to.clear();
            }
            if unsure {
                self.offer_repeat(task, ran);
            }
            if is_sampled {
                self.note_made(task, run);
            }
            let runtime = Some(Factor::near(ran.max(1) as f64 * self.cx.spec().speed));
            let runtime = runtime.filter(|_| is_typical);
            (name, Origin::Result(Lineage { run, runtime, ..lineage }))
        };
        let item = Item { made: self.stamp_of_result(), ..Item::new(name, blob, origin) };
        self.storage_mut().append(item, label, bytes);
        self.review_duties(task.plan, task.alone());
        if !failed && is_typical {
            self.measure_run(task, ran, size);
        }
    }
}
