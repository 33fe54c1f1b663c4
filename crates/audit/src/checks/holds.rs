//! A release takes neither a keeper's copy nor the last one of what a pin, plan or retry holds.
//!
//! Editions and revisions are plans too.
//! A hold counts if its node had not heard of the release when it took it. A keeper that lacks room
//! cannot wait for word of such a hold, and is excused.

use std::ops::Range;

use corvid_core::fleet::Fleet;
use corvid_core::ids::{NodeId, PackId};
use corvid_core::io::Order;
use corvid_core::time::Millis;
use corvid_formats::Scenario;
use corvid_formats::scenario::Ask;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::auditor::Auditor;
use crate::evidence::Hold;
use crate::findings::Promise;
use crate::tasks::{PerTask, Source, Task};

/// A disk lacks room once this share of it is taken by whole packs and one more. The rest is for
/// records, and for packs that are open or arriving, which the audit does not see.
const FULL: f64 = 0.95;

#[derive(Debug, Default)]
pub struct HoldCheck {
    holds: Vec<Given>,
    /// The retries that have passed on to a task's successor. They undo cancels, and hold no data.
    inherited: Vec<Given>,
    /// When each unpin and cancel was asked for. It may have counted from then on.
    lifts: Vec<(Millis, Hold)>,
    /// When each node was first known to be retired.
    retired: FxHashMap<NodeId, Millis>,
    /// At these times every node had heard all that the others knew.
    repairs: Vec<Millis>,
    packs: FxHashMap<PackId, Deletions>,
}

#[derive(Debug)]
struct Given {
    hold: Hold,
    node: NodeId,
    asked: Millis,
    answered: Millis,
    heard: Option<Vec<String>>,
}

/// What became of a pack that was deleted on release, or lost.
#[derive(Debug, Default)]
struct Deletions {
    /// Some node deleted it for room.
    for_room: bool,
    /// When nodes that kept it deleted it with room to spare.
    at_leisure: SmallVec<[Millis; 2]>,
    /// The spans in which no disk had it, each with whether a release began it.
    voids: SmallVec<[(Range<Millis>, bool); 1]>,
}

impl Hold {
    fn covers(&self, task: Task) -> bool {
        match self {
            Self::Pins { .. } => false,
            Self::Plan(submission) => *submission == task.plan,
            Self::Tasks { submission, tasks } => {
                *submission == task.plan && tasks.iter().any(|it| it.contains(&task.index))
            }
        }
    }

    fn pins(&self, node: NodeId, name: &str) -> bool {
        matches!(self, Self::Pins { on, names } if *on == node && names.iter().any(|it| it == name))
    }
}

impl HoldCheck {
    pub fn of(scenario: &Scenario) -> Self {
        let mut check = Self::default();
        for request in &scenario.requests {
            if let Ask::Order { submission, repeats, tasks, order: Order::Cancel } = &request.ask {
                for submission in scenario.repeats(*submission, repeats.clone().unwrap_or(0..=0)) {
                    check.lift(request.at, Hold::Tasks { submission, tasks: tasks.clone() });
                }
            }
        }
        check
    }

    pub fn give(
        &mut self,
        node: NodeId,
        during: Range<Millis>,
        hold: Hold,
        heard: Option<Vec<String>>,
    ) {
        self.holds.push(Given { hold, node, asked: during.start, answered: during.end, heard });
    }

    pub fn inherit(&mut self, node: NodeId, during: Range<Millis>, hold: Hold) {
        let (asked, answered) = (during.start, during.end);
        self.inherited.push(Given { hold, node, asked, answered, heard: None });
    }

    fn lift(&mut self, at: Millis, hold: Hold) {
        self.lifts.push((at, hold));
    }

    pub fn retire(&mut self, at: Millis, node: NodeId) {
        self.retired.entry(node).or_insert(at);
    }

    pub fn repaired(&mut self, at: Millis) {
        self.repairs.push(at);
    }

    /// A node deleted a released pack, with `taken` bytes of its disk in use or about to be.
    pub fn deleted(
        &mut self,
        at: Millis,
        fleet: &Fleet,
        node: NodeId,
        pack: PackId,
        taken: u64,
        kept: bool,
    ) {
        let (spec, deletions) = (fleet.node(node), self.packs.entry(pack).or_default());
        let is_full = taken as f64 >= FULL * spec.storage_bytes as f64;
        deletions.for_room |= is_full;
        deletions.at_leisure.extend((!is_full && kept).then_some(at));
    }

    pub fn last_copy_gone(&mut self, at: Millis, pack: PackId, on_release: bool) {
        self.packs.entry(pack).or_default().voids.push((at..Millis::MAX, on_release));
    }

    pub fn stored(&mut self, at: Millis, pack: PackId) {
        if let Some((void, _)) = self.packs.get_mut(&pack).and_then(|it| it.voids.last_mut()) {
            void.end = void.end.min(at);
        }
    }

    /// Whether a release has ever left no copy of the pack.
    pub fn was_purged(&self, pack: PackId) -> bool {
        self.packs.get(&pack).is_some_and(|it| it.voids.iter().any(|&(_, on_release)| on_release))
    }

    pub fn is_retired(&self, node: NodeId, by: Millis) -> bool {
        self.retired.get(&node).is_some_and(|&at| at <= by)
    }

    /// Whether a lift that `matches` may have ended the hold by then.
    fn is_lifted(&self, given: &Given, by: Millis, matches: impl Fn(&Hold) -> bool) -> bool {
        // A plan that is submitted again undoes no cancel.
        let since = if matches!(given.hold, Hold::Plan(_)) { 0 } else { given.asked };
        self.lifts.iter().any(|(at, lifted)| (since..=by).contains(at) && matches(lifted))
    }
}

impl Auditor {
    pub(crate) fn lift(&mut self, at: Millis, hold: Hold) {
        if let Hold::Tasks { submission: plan, ref tasks } = hold {
            let tasks = tasks.iter().cloned().flatten();
            self.tasks.cancelled.extend(tasks.map(|index| Task { plan, index }));
        }
        self.holds.lift(at, hold);
    }

    pub(crate) fn check_holds(&mut self) {
        self.check_repeated_puts();
        if self.holds.packs.is_empty() {
            return;
        }
        let mut broken = self.lost_pins();
        broken.extend(self.lost_inputs());
        for words in broken {
            self.findings.broke(Promise::Saved, |_| words);
        }
    }

    fn lost_pins(&self) -> Vec<String> {
        let mut broken = Vec::new();
        for given in &self.holds.holds {
            let Hold::Pins { on, names } = &given.hold else { continue };
            for name in names {
                let stands = |&at: &Millis| {
                    self.pin_stands(given, *on, name, at) && self.binds(given, name, at)
                };
                if let Some(at) = self.purges(name).into_iter().find(stands) {
                    broken.push(self.describe_purge(name, at, "a pin", given));
                }
            }
        }
        broken
    }

    fn lost_inputs(&self) -> Vec<String> {
        let (mut broken, skippable) = (Vec::new(), self.skippable_tasks());
        for task in self.tasks.with_derived().filter(|&task| !skippable[task]) {
            // A repeat that was never made holds nothing once its period is over.
            let accepted_at = self.progress.journeys[task].accepted_at;
            let is_dated = accepted_at.is_some() || self.accepted.accepted(task).is_none();
            if !is_dated || !self.tasks.was_made(task.plan) {
                continue;
            }
            for name in self.tasks.plans[task.plan].plan.inputs(task.index) {
                let is_open = |at: &Millis| accepted_at.is_none_or(|then| then > at + self.slack);
                for at in self.purges(&name).into_iter().filter(is_open) {
                    let mut holds = self.holds_of(task, at);
                    if let Some(given) = holds.find(|given| self.binds(given, &name, at)) {
                        let reader = format!("the task {}", self.tasks.name(task));
                        broken.push(self.describe_purge(&name, at, &reader, given));
                    }
                }
            }
        }
        broken
    }

    /// The tasks that a seal may have had skipped, which then hold nothing.
    fn skippable_tasks(&self) -> PerTask<bool> {
        let mut skippable = PerTask::new(&self.tasks);
        if self.tasks.seals.is_empty() {
            return skippable;
        }
        self.tasks.with_all_behind(self.tasks.with_derived(), |task, inputs| {
            let plan = &self.tasks.plans[task.plan].plan;
            let mut voids = inputs.iter().zip(0..).map(|(input, position)| match *input {
                Source::Raw(raw) => {
                    raw.seal.is_some_and(|it| it.may_leave_out(raw.node, raw.at, &self.disk_losses))
                }
                Source::Task(input) => skippable[input],
                Source::Missing => {
                    self.tasks.seals.over(&plan.input(task.index, position)).is_some()
                }
            });
            let gathers = self.tasks.block(task).gather;
            skippable[task] = if gathers { voids.all(|it| it) } else { voids.any(|it| it) };
        });
        skippable
    }

    /// The times at which a release took a copy of the name from a keeper that had room, or left none though
    /// no node was full. Another pack with the name excuses either.
    fn purges(&self, name: &str) -> SmallVec<[Millis; 1]> {
        let packs = match self.tasks.named(name) {
            Some(task) => self.accepted.packs(task, self.accepted.accepted(task)).collect(),
            None => self.packs_of(name),
        };
        let is_gone = |&pack: &PackId, at: Millis| {
            let mut voids = self.holds.packs.get(&pack).into_iter().flat_map(|it| &it.voids);
            self.copies.of(pack).is_none_or(|it| it.first_stored > at)
                || voids.any(|(void, _)| void.contains(&at))
        };
        let mut times = SmallVec::<[Millis; 1]>::new();
        for (pack, deletions) in packs.iter().filter_map(|it| self.holds.packs.get_key_value(it)) {
            let is_only_pack =
                |at: &Millis| packs.iter().all(|it| it == pack || is_gone(it, at + self.slack));
            times.extend(deletions.at_leisure.iter().copied().filter(is_only_pack));
            let had_room = !deletions.for_room || !deletions.at_leisure.is_empty();
            for &(Range { start, .. }, on_release) in &deletions.voids {
                if on_release && had_room && packs.iter().all(|it| is_gone(it, start + self.slack))
                {
                    times.push(start);
                }
            }
        }
        times.sort_unstable();
        times.dedup();
        times
    }

    /// Whether the hold had been answered by then, and cannot have gone with its node's disk.
    fn survives(&self, given: &Given, until: Millis) -> bool {
        let spread = self.holds.repairs.iter().find(|&&at| at > given.answered);
        let alone = given.asked..=spread.map_or(until, |&at| until.min(at - 1)) + self.slack;
        given.answered + self.slack < until
            && !self.holds.is_retired(given.node, *alone.end())
            && !self.disk_losses.iter().any(|(node, at)| *node == given.node && alone.contains(at))
    }

    fn pin_stands(&self, given: &Given, on: NodeId, name: &str, at: Millis) -> bool {
        let by = at + self.slack;
        self.survives(given, at) && !self.holds.is_lifted(given, by, |lifted| lifted.pins(on, name))
    }

    /// The submissions and retries of the task that no cancel can have ended by then.
    fn holds_of(&self, task: Task, at: Millis) -> impl Iterator<Item = &Given> {
        self.holds.holds.iter().filter(move |given| self.stands_for(given, task, at))
    }

    fn stands_for(&self, given: &Given, task: Task, at: Millis) -> bool {
        given.hold.covers(task)
            && self.survives(given, at)
            && !self.holds.is_lifted(given, at + self.slack, |lifted| lifted.covers(task))
    }

    /// Whether the hold's node had never heard of a release that can have taken the name by then.
    fn binds(&self, given: &Given, name: &str, at: Millis) -> bool {
        let stored = self.packs_of(name).into_iter().filter_map(|pack| self.copies.of(pack));
        let since = stored.map(|it| it.first_stored).min().unwrap_or(at).saturating_sub(self.slack);
        let mut releases = self.releases.of_name(name);
        !releases.any(|(prefix, during)| {
            let forgot = |&(node, then): &(NodeId, Millis)| {
                node == given.node && (during.start..=given.asked).contains(&then)
            };
            let is_known =
                given.heard.as_ref().is_none_or(|heard| heard.iter().any(|it| it == prefix));
            during.end >= since
                && during.start <= given.answered + self.slack
                && (is_known || self.disk_losses.iter().any(forgot))
        })
    }

    fn describe_purge(&self, name: &str, at: Millis, holder: &str, given: &Given) -> String {
        format!(
            "a release had taken a keeper's or the last copy of {name} at {:.3} s, though {holder} held it, \
             by the word of {} at {:.3} s",
            at as f64 / 1e3,
            self.fleet.node(given.node).name,
            given.asked as f64 / 1e3,
        )
    }

    /// The pins that still stand: where each was given, the node that it is on, and the name.
    pub fn standing_pins(&self, now: Millis) -> Vec<(NodeId, NodeId, &str)> {
        let mut pins = Vec::new();
        for given in &self.holds.holds {
            let Hold::Pins { on, names } = &given.hold else { continue };
            let names = names.iter().filter(|name| self.pin_stands(given, *on, name, now));
            pins.extend(names.map(|name| (given.node, *on, name.as_str())));
        }
        pins
    }

    /// Whether a release took the last copy of a result of the task while a cancel stood.
    pub fn was_purged_while_cancelled(&self, name: &str) -> bool {
        let Some(task) = self.tasks.named(name) else { return false };
        let was_cancelled = |at: Millis| {
            self.holds.lifts.iter().any(|(asked, lifted)| *asked <= at && lifted.covers(task))
                && !self.holds_of(task, at).any(|given| self.binds(given, name, at))
        };
        let packs = self.packs_of(name).into_iter().filter_map(|pack| self.holds.packs.get(&pack));
        let mut voids = packs.flat_map(|deletions| &deletions.voids);
        voids.any(|(void, on_release)| *on_release && was_cancelled(void.start))
    }

    /// Whether the task has had a cancel, and no later retry at one of these nodes that still stands.
    pub fn may_be_cancelled(&self, name: &str, nodes: &[NodeId], now: Millis) -> bool {
        self.tasks.named(name).is_some_and(|task| {
            self.tasks.cancelled.contains(&task)
                && !self.holds.holds.iter().chain(&self.holds.inherited).any(|given| {
                    matches!(given.hold, Hold::Tasks { .. })
                        && nodes.contains(&given.node)
                        && self.stands_for(given, task, now)
                })
        })
    }
}
