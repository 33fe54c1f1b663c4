//! Judging the results on this node's shelf: comparing duplicates, checking what each was built
//! on, and telling clients when one is final.
//!
//! Token state names runs and holds no hashes. Whoever has two runs' manifests compares them and
//! publishes the outcome. All results flow to their plan's home and drain to the landers, which keep
//! a fingerprint of what they delete, so some node always does. A result that is sent on request has no
//! home to look after it, so every node that has it does.

use std::collections::BTreeMap;
use std::ops::Range;

use smallvec::SmallVec;

use super::{Acceptance, AcceptanceMut};
use crate::fleet::Role;
use crate::ids::{Hash, NameKey, PlanId, RunId, TaskId};
use crate::io::Notice;
use crate::ledger::BatchId;
use crate::ledger::posts::{Post, Print};
use crate::ledger::rolls::Fingerprint;
use crate::ledger::task::{Marks, TaskCell};
use crate::node::context::Context;
use crate::node::directory::Directory;
use crate::node::names::{REQUEST_LIFE, Unreadable, maker};
use crate::node::shelf::Place;
use crate::node::signals::Signal;
use crate::pack::{Item, Lineage, Manifest, Provisional};
use crate::time::{Millis, SOL};

/// How long another plan's result is asked for. Its holders have been cut off before.
const RIVAL_PATIENCE: Millis = 10 * SOL;

/// For each task, the local results to judge again when it is accepted.
#[derive(Debug, Default)]
pub struct Watch(BTreeMap<TaskId, SmallVec<[NameKey; 1]>>);

impl Watch {
    pub fn add(&mut self, task: TaskId, name: NameKey) {
        let names = self.0.entry(task).or_default();
        if names.last() != Some(&name) {
            names.push(name);
        }
    }

    pub fn has(&self, task: TaskId) -> bool {
        self.0.contains_key(&task)
    }

    pub fn tasks(&self) -> impl Iterator<Item = TaskId> {
        self.0.keys().copied()
    }
}

impl Acceptance {
    /// Whether this node has told its clients that the task's result in this pack is delivered.
    pub fn has_delivered(
        &self,
        cx: &Context,
        plans: &Directory,
        task: TaskId,
        pack: &Manifest,
    ) -> bool {
        plans.plan_of(task).is_some()
            && plans.is_delivered_here(cx, task, pack)
            && !self.undelivered.contains(&task)
    }
}

impl AcceptanceMut<'_> {
    /// Takes note of a dataset that has just been stored, if it is a result or a rival of one.
    pub fn file_result(&mut self, name: NameKey, place: Place) {
        let item = self.storage.shelf().item(place);
        let Some(task) = maker(item) else {
            return self.judge_if_contested(name);
        };
        let Some(known) = self.plans.get(&task.plan) else {
            return self.cx.signal(Signal::EarlyResult(
                task.plan,
                self.storage.shelf().pack_at(place).manifest.id,
            ));
        };
        // No verdict on the task would ever reach it, and work built on it would be redone for ever.
        if known.plan.producer(&item.name) != Some(task.index) {
            return self.storage.put_aside(name, place);
        }
        if item.lineage().is_some_and(|lineage| lineage.inputs.contains(&Hash::VOID)) {
            self.cx.signal(Signal::DidWithoutInput);
        }
        if self.lookup().contradicts(&item.name, item.blob) {
            self.cx.flag(task);
        }
        if self.is_first_delivery(name, place, task) {
            self.acceptance.undelivered.insert(task);
        }
        let told = self.was_called_final(name, place, task).then_some(task);
        self.compare(name, task);
        self.judge_and_tell(name, told.into_iter().collect());
        self.review_posts(task.plan, task.alone());
        // Results built on this task may have waited to learn its accepted hash.
        if self.cx.is_closed(task) {
            self.wake_watchers(task.plan, task.alone());
        }
    }

    /// Whether this copy is delivered here, and no earlier one was with the same bytes.
    fn is_first_delivery(&self, name: NameKey, place: Place, task: TaskId) -> bool {
        let shelf = self.storage.shelf();
        let pack = |place| &shelf.pack_at(place).manifest;
        let is_delivered = |place| self.plans.is_delivered_here(self.cx, task, pack(place));
        let is_twin = |other| {
            maker(shelf.item(other)) == Some(task)
                && shelf.item(other).blob == shelf.item(place).blob
                && is_delivered(other)
                && !self.storage.loans().is_lent(pack(other).id)
        };
        is_delivered(place) && !shelf.usable(name).take_while(|&it| it != place).any(is_twin)
    }

    /// Whether clients were told that an earlier copy is final. Until then the task is watched.
    fn was_called_final(&self, name: NameKey, place: Place, task: TaskId) -> bool {
        let shelf = self.storage.shelf();
        let was_told = |other| {
            let made = shelf.item(other).lineage();
            made.is_some_and(|it| it.task == task && self.cx.is_accepted(it))
                && shelf.pack_at(other).announced.is_some()
        };
        !self.acceptance.watch.has(task)
            && shelf.usable(name).take_while(|&it| it != place).any(was_told)
    }

    pub(super) fn output_of(&self, task: TaskId) -> Option<NameKey> {
        Some(NameKey::of(&self.plans.plan_of(task)?.plan.name(task.index)))
    }

    /// Flags each task whose result differs from what another plan, or an instrument, gave the
    /// name. If it is not accepted yet, it then needs two nodes to agree, like any flagged task.
    fn compare_sources(&mut self, places: &[Place]) {
        // A result whose inputs may yet be refused proves nothing.
        let is_firm = |item: &&Item| {
            item.lineage().is_none_or(|l| l.provisional.is_empty() || self.cx.is_accepted(l))
        };
        let firm = places.iter().map(|&place| self.storage.shelf().item(place)).filter(is_firm);
        let firm: Vec<_> = firm.map(|item| (maker(item), item.blob.hash)).collect();
        for &(source, hash) in &firm {
            // Votes choose between plans that were made of one file.
            let are_rivals = |other: Option<TaskId>| {
                source
                    .zip(other)
                    .is_some_and(|(a, b)| self.plans.may_be_rivals(self.cx, a.plan, b.plan))
            };
            let differs = firm
                .iter()
                .any(|&(other, theirs)| other != source && theirs != hash && !are_rivals(other));
            if let Some(task) = source.filter(|&task| differs && self.plans.plan_of(task).is_some())
            {
                self.cx.flag(task);
            }
        }
    }

    /// Results flow to their own plan's homes, so those of two plans may never meet unasked. Homes
    /// ask for them, and so do the nodes that know every plan, since a home may not.
    fn call_for_rivals(&mut self, name: NameKey, place: Place, task: TaskId) {
        let producers = self.plans.producers(&self.storage.shelf().item(place).name);
        for rival in producers.filter(|&rival| rival != task).collect::<SmallVec<[_; 1]>>() {
            if !self.cx.is_closed(rival) {
                self.acceptance.watch.add(rival, name);
                continue;
            }
            if !self.compare_twins(name, task, rival) {
                // A withdrawal of this task must reach equal bytes, though it may never be accepted.
                let own = Fingerprint::of(self.storage.shelf().item(place).blob.hash);
                if self.lookup().accepted_print(name, rival).is_some_and(|it| it.bytes.matches(own))
                {
                    self.cx.ledger.add_alike(task, rival);
                }
                // This task may yet be accepted, or another node be the first to compare them.
                for it in [task, rival] {
                    self.acceptance.watch.add(it, name);
                }
                self.cx.signal(Signal::Wanted(name, RIVAL_PATIENCE));
            }
        }
    }

    fn judge_if_contested(&mut self, name: NameKey) {
        if self.storage.shelf().copies(name).len() > 1 {
            self.judge(name);
        }
    }

    /// Draws every conclusion about a name's results that the ledger allows, and watches for the
    /// acceptances that would allow more.
    fn judge(&mut self, name: NameKey) {
        self.judge_and_tell(name, SmallVec::new());
    }

    /// Clients have been `told` that these tasks are final.
    fn judge_and_tell(&mut self, name: NameKey, mut told: SmallVec<[TaskId; 1]>) {
        let places: SmallVec<[Place; 2]> = self.storage.shelf().usable(name).collect();
        for &place in &places {
            let item = self.storage.shelf().item(place);
            let Some(lineage) = item.lineage() else { continue };
            let (task, run, hash) = (lineage.task, lineage.run, item.blob.hash);
            if self.plans.plan_of(task).is_none() {
                continue;
            }
            let awaited_here = self.plans.is_awaited_here(
                self.cx,
                task,
                &self.storage.shelf().pack_at(place).manifest,
            );
            if self.plans.len() > 1 && (awaited_here || self.cx.spec().role > Role::Rover) {
                self.call_for_rivals(name, place, task);
            }
            let Some(lineage) = self.storage.shelf().item(place).lineage().cloned() else {
                continue;
            };
            let accepted = self.lookup().accepted_print(name, task);
            if let Some(accepted) = accepted {
                let own = Print::of(hash, &lineage);
                self.compare_with_accepted(task, accepted, (run, own));
                if own.inputs != accepted.inputs {
                    self.compare_inputs(&lineage);
                }
            }
            let cell = self.cx.ledger.task(task);
            let is_wrong = accepted.is_some_and(|it| !it.bytes.matches(Fingerprint::of(hash)));
            if is_wrong || cell.is_some_and(|cell| cell.marked(run, Marks::REFUSED)) {
                self.refuse(name, place, task, run);
                continue;
            }
            let settled = cell.is_some_and(|cell| cell.closed || cell.marked(run, Marks::GROUNDED));
            if awaited_here
                && !told.contains(&task)
                && self.tell_of(place, task, accepted.is_some())
            {
                told.push(task);
            }
            if accepted.is_none() {
                let is_tended =
                    awaited_here || self.storage.shelf().pack_at(place).manifest.is_on_request();
                if !settled {
                    self.ground(name, lineage, is_tended);
                }
                if is_tended || places.len() > 1 {
                    self.acceptance.watch.add(task, name);
                }
                if is_tended {
                    self.ask_about_delivery(task, place);
                }
            }
        }
        if places.len() > 1 {
            self.compare_sources(&self.storage.shelf().usable(name).collect::<Vec<_>>());
        }
        if let Some(&place) = places.first().filter(|_| self.plans.has_held_back) {
            self.cx.signal(Signal::NameJudged(self.storage.shelf().item(place).name.clone()));
        }
    }

    /// Takes a result that is not known to be the accepted one. If another run is, this one cannot be
    /// read until they are compared, and a fingerprint crosses in contacts that the bytes do not.
    fn ask_about_delivery(&mut self, task: TaskId, place: Place) {
        let (ledger, pack) = (&self.cx.ledger, &self.storage.shelf().pack_at(place).manifest);
        if ledger.task(task).is_some_and(|cell| !cell.accepted.is_empty())
            && !ledger.is_print_asked_for(task)
            && (pack.is_on_request() || self.plans.is_delivered_here(self.cx, task, pack))
        {
            self.acceptance.unposted.insert((task, Post::Asked));
        }
    }

    /// Tells clients of a result once a read of its name would give it, or say why not. Returns
    /// whether it has told them that the result is final.
    fn tell_of(&mut self, place: Place, task: TaskId, is_decided: bool) -> bool {
        let item = self.storage.shelf().item(place);
        let hash = item.blob.hash;
        let is_accepted = is_decided && item.lineage().is_some_and(|it| self.cx.is_accepted(it));
        let can_be_read = match self.lookup().decider(&item.name) {
            Ok(None) => true,
            Ok(Some(_)) | Err(Unreadable::Ambiguous) => is_accepted,
            Err(_) => false,
        };
        let verify = || self.plans[&task.plan].plan.block(task.index).verify;
        let is_unconfirmed = (self.cx.ledger.task(task).zip(item.lineage()))
            .is_some_and(|(cell, made)| cell.awaits_second_run(made.run, verify()));
        if can_be_read && !is_unconfirmed && self.acceptance.undelivered.remove(&task) {
            self.storage.announce(self.cx, place, Notice::Delivered { task, hash });
        }
        if can_be_read && is_accepted {
            self.storage.announce(self.cx, place, Notice::Final { task, hash });
        }
        can_be_read && is_accepted
    }

    pub fn twins_changed(&mut self, batch: BatchId, other: PlanId) {
        for tasks in self.cx.ledger.twins(batch, other).to_vec() {
            self.wake_watchers(batch.plan, tasks);
        }
    }

    fn mark(&mut self, task: TaskId, run: RunId, marks: Marks) {
        self.cx.ledger.add_to_task(task, TaskCell::run(run, 0, marks));
    }

    fn refuse(&mut self, name: NameKey, place: Place, task: TaskId, run: RunId) {
        self.mark(task, run, Marks::REFUSED);
        self.storage.put_aside(name, place);
    }

    /// Marks a result as grounded once its inputs are accepted, or as refused if one of them lost.
    fn ground(&mut self, name: NameKey, lineage: Lineage, may_fetch: bool) {
        // Inputs are mostly accepted in order, so once the last is, there is no more to wait for.
        for &Provisional { position, task, run } in lineage.provisional.iter().rev() {
            // A decision will do, or each link of a chain would take a round trip.
            let cell = self.cx.ledger.task(task);
            if cell.is_some_and(|cell| cell.is_decided_for(run)) {
                continue;
            }
            let cell = cell.filter(|cell| !cell.accepted.is_empty());
            // Another run of the input was accepted, and may have made the same bytes.
            let input = cell.and_then(|_| self.output_of(task));
            let read = lineage.inputs.get(position as usize).copied().map(Fingerprint::of);
            match input.and_then(|input| self.lookup().accepted_print(input, task)) {
                Some(accepted) if read.is_some_and(|it| it.matches(accepted.bytes)) => {}
                Some(_) => {
                    self.compare_inputs(&lineage);
                    self.mark(task, run, Marks::REFUSED);
                    return self.mark(lineage.task, lineage.run, Marks::REFUSED);
                }
                None => {
                    if let Some(input) = input.filter(|_| may_fetch) {
                        self.cx.signal(Signal::Wanted(input, REQUEST_LIFE));
                    }
                    if input.is_none() && task.plan != lineage.task.plan {
                        self.look_for_twins(name, &lineage, task, read, may_fetch);
                    }
                    // One at a time, or a task with many inputs would be judged once for each.
                    return self.acceptance.watch.add(task, name);
                }
            }
        }
        self.mark(lineage.task, lineage.run, Marks::GROUNDED);
    }

    /// Has a result made again if another plan has accepted the bytes that it `read` of an undecided
    /// `input`, which may never be decided. It cannot be grounded on those: elsewhere it may be
    /// refused for the input's own verdict, and its votes would then go to a second result. An input of an
    /// outvoted plan is never accepted, so what read other bytes of it is refused.
    fn look_for_twins(
        &mut self,
        name: NameKey,
        made: &Lineage,
        input: TaskId,
        read: Option<Fingerprint>,
        may_fetch: bool,
    ) {
        let known = self.plans.plan_of(input).filter(|_| !self.cx.is_closed(input));
        let Some(input_name) = known.map(|known| known.plan.name(input.index)) else { return };
        let key = NameKey::of(&input_name);
        for twin in self.plans.producers(&input_name).filter(|&twin| twin != input) {
            match self.lookup().accepted_print(key, twin) {
                Some(it) if read.is_some_and(|read| read.matches(it.bytes)) => {
                    self.mark(made.task, made.run, Marks::PASSED_OVER)
                }
                Some(_) if self.plans.outvoted_by(input.plan) == Some(twin.plan) => {
                    self.mark(made.task, made.run, Marks::REFUSED)
                }
                Some(_) => {}
                None => {
                    if may_fetch && self.cx.is_closed(twin) {
                        self.cx.signal(Signal::Wanted(key, REQUEST_LIFE));
                    }
                    self.acceptance.watch.add(twin, name);
                }
            }
        }
    }

    pub fn review_results(&mut self, plan: PlanId, tasks: Range<u32>) {
        let (mut accepted, mut refused): (SmallVec<[_; 2]>, Vec<_>) = Default::default();
        let (mut made_before, mut rivals) = (Vec::new(), Vec::new());
        let is_earlier = |run: &RunId| run.start.node == self.cx.me && run.start != self.cx.start;
        for (tasks, cell) in self.cx.ledger.tasks(plan, tasks) {
            if cell.accepted.iter().any(is_earlier) && self.cx.has_recovered() {
                made_before.push(tasks.clone());
            }
            if cell.runs.iter().any(|run| run.marks.has(Marks::REFUSED)) {
                refused.push(tasks.clone());
            }
            let is_mine = |run: RunId| run.start.node == self.cx.me;
            if cell.runs.len() > 1 && cell.unconfirmed_runs().any(is_mine) {
                rivals.push(tasks.clone());
            } else if cell.runs.len() > 1 && !cell.closed {
                rivals.extend(self.unsent_to_this_home(plan, tasks.clone()));
            }
            // A second run may have confirmed a result that waits to be announced.
            let may_deliver = cell.runs.len() > 1
                && self
                    .acceptance
                    .undelivered
                    .range(TaskId::range(plan, tasks.clone()))
                    .next()
                    .is_some();
            if (may_deliver || cell.is_decided()) && !self.acceptance.watch.0.is_empty() {
                accepted.push(tasks);
            }
        }
        for index in refused.into_iter().flatten() {
            if let Some(name) = self.output_of(TaskId { plan, index }) {
                self.judge(name);
            }
        }
        for tasks in accepted {
            self.wake_watchers(plan, tasks);
        }
        for index in made_before.into_iter().flatten() {
            self.ask_for_own_delivery(TaskId { plan, index });
        }
        // Only the way home would bring the runs together, and the home may be away.
        for task in rivals.into_iter().flatten().map(|index| TaskId { plan, index }) {
            let name =
                self.output_of(task).filter(|_| !self.lookup().runs_to_compare(task).is_empty());
            if let Some(name) = name {
                self.cx.signal(Signal::Wanted(name, REQUEST_LIFE));
            }
        }
    }

    /// Those of these tasks whose results come only on request, if this node is their home.
    fn unsent_to_this_home(&self, plan: PlanId, tasks: Range<u32>) -> Vec<Range<u32>> {
        let known = self.plans.get(&plan).filter(|it| it.header.homes.contains(&self.cx.me));
        let blocks = known.into_iter().flat_map(|known| known.plan.by_block(tasks.clone()));
        blocks.filter(|(_, block)| block.is_on_request()).map(|(tasks, _)| tasks).collect()
    }

    /// Takes an accepted result that an earlier start made. If it is delivered here and was lost with
    /// the disk, nobody sends it unasked, since a label leaves out a maker that delivers to itself.
    fn ask_for_own_delivery(&mut self, task: TaskId) {
        let known = self.plans.plan_of(task);
        if known.is_some_and(|known| known.plan.deliver(task.index).contains(&self.cx.me))
            && let Some(name) = self.output_of(task).filter(|&it| !self.storage.shelf().holds(it))
        {
            self.cx.signal(Signal::Wanted(name, REQUEST_LIFE));
        }
    }

    pub(super) fn wake_watchers(&mut self, plan: PlanId, tasks: Range<u32>) {
        let woken = self.acceptance.watch.0.extract_if(TaskId::range(plan, tasks), |_, _| true);
        let names: Vec<NameKey> = woken.flat_map(|(_, names)| names).collect();
        for name in names {
            self.judge(name);
        }
    }

    /// Takes a new plan, which may make the names of tasks that are watched, or of deleted results.
    pub fn wake_watchers_of_twins(&mut self, id: PlanId) {
        // Those that a start finds on its disk were posted before it.
        if self.cx.has_recovered() {
            self.cx.ledger.post(self.lookup().prints_of_twins(id));
            self.search_later(id);
        }
        let plan = &self.plans[&id].plan;
        let rivals = self.plans.makers_under(plan.outputs_outline().prefixes());
        for rival in rivals.into_iter().filter(|&rival| rival != id) {
            let other = &self.plans[&rival].plan;
            let watched =
                self.acceptance.watch.0.range(TaskId::range(rival, 0..other.task_count()));
            let twins =
                watched.filter(|(task, _)| plan.producer(&other.name(task.index)).is_some());
            for task in Vec::from_iter(twins.map(|(&task, _)| task)) {
                self.wake_watchers(rival, task.alone());
            }
        }
    }

    /// Files the copies of a name that were here before a plan that makes it.
    pub fn file_copies(&mut self, name: NameKey) {
        let places: SmallVec<[Place; 2]> = self.storage.shelf().usable(name).collect();
        for place in places {
            self.file_result(name, place);
        }
    }

    /// Has the name judged again once any task that makes it is accepted.
    pub fn watch_name(&mut self, name: &str) {
        for producer in self.plans.producers(name).collect::<Vec<_>>() {
            self.acceptance.watch.add(producer, NameKey::of(name));
        }
    }
}
