//! What planners want: the last file of each plan, and the last orders. It follows the manual, and uses
//! nothing of the product. It knows no revision, tag or successor.

use std::collections::{BTreeMap, BTreeSet};

use corvid_core::ids::Hash;
use corvid_sim::answer;

/// Its result follows from its label and the results of its inputs.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Task {
    pub label: String,
    pub inputs: Vec<String>,
    /// If it has several. No task reads those.
    pub outputs: Vec<String>,
}

impl Task {
    /// The names of its results.
    pub fn products(&self, name: &str) -> Vec<String> {
        let outputs = Vec::from_iter(self.outputs.iter().map(|it| format!("{name}/{it}")));
        if outputs.is_empty() { vec![name.into()] } else { outputs }
    }
}

pub type File = BTreeMap<String, Task>;

/// As one node knows them.
#[derive(Clone, Debug, Default)]
pub struct Wishes {
    /// Each plan reads only itself and those before it.
    pub files: BTreeMap<String, File>,
    orders: BTreeSet<Order>,
    undone: BTreeSet<Order>,
    /// The plans whose files were given since all nodes last agreed.
    pub given: BTreeSet<String>,
    /// The fleet has cause to refuse a plan as forked or out of date.
    pub may_be_refused: bool,
    /// The raw data `gate/N` has been put for each `N` below this. A task that reads a later one cannot run.
    pub gates: u32,
    /// The tasks that are surely accepted.
    pub done: BTreeSet<String>,
    /// The priorities that were given since all nodes last agreed. `None` where the manual allows several.
    pub amended: BTreeMap<String, Option<u8>>,
    /// The results that planners have named by their versions.
    pub versions: BTreeMap<String, Hash>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Order {
    task: String,
    cancels: bool,
    number: u32,
}

/// The plans of which two sides had files that cannot both hold.
#[derive(Default)]
pub struct Conflicts {
    /// Each changed or added one task in its own way. The fleet must say so.
    pub forked: BTreeSet<String>,
    /// One dropped a task that the other's file has. The manual leaves open which holds.
    pub undecided: BTreeSet<String>,
}

impl Wishes {
    pub fn task(&self, name: &str) -> Option<&Task> {
        self.files.values().find_map(|file| file.get(name))
    }

    fn standing(&self, task: &str, cancels: bool) -> Vec<Order> {
        let orders = self.orders.difference(&self.undone);
        orders.filter(|it| it.task == task && it.cancels == cancels).cloned().collect()
    }

    /// Of a cancel and a retry that were given apart, the retry holds.
    pub fn is_cancelled(&self, task: &str) -> bool {
        !self.standing(task, true).is_empty() && self.standing(task, false).is_empty()
    }

    /// Whether the task, or one that it is built on, passes the test.
    pub fn rests_on(&self, name: &str, test: &impl Fn(&str) -> bool) -> bool {
        let mut inputs = self.task(name).into_iter().flat_map(|task| &task.inputs);
        test(name) || inputs.any(|input| self.rests_on(input, test))
    }

    pub fn closed_gate(&self) -> String {
        format!("gate/{}", self.gates)
    }

    /// Whether it is to have a result.
    pub fn runs(&self, name: &str) -> bool {
        !self.rests_on(name, &|it| self.is_cancelled(it) || it == self.closed_gate())
    }

    /// Whether an order for it can race with no run.
    pub fn is_at_rest(&self, name: &str) -> bool {
        let waits = |task: &Task| task.inputs.contains(&self.closed_gate());
        self.done.contains(name) || self.task(name).is_some_and(waits)
    }

    /// Raw data holds its own name. `output` is the place of one among several, or else empty.
    pub fn result(&self, name: &str, output: &str) -> Hash {
        let Some(Task { label, inputs, .. }) = self.task(name) else {
            return self.versions.get(name).copied().unwrap_or(Hash::of(name.as_bytes()));
        };
        answer(&format!("{label}{output}"), inputs.iter().map(|input| self.result(input, "")))
    }

    /// A cancel that came too late counts no more.
    pub fn finish(&mut self, task: &str) {
        self.undone.extend(self.standing(task, true));
        self.done.insert(task.into());
    }

    /// Tells whether that changes the task's state.
    pub fn order(&mut self, task: &str, cancels: bool, number: u32) -> bool {
        if self.done.contains(task) {
            return false;
        }
        let changes = self.is_cancelled(task) != cancels;
        self.undone.extend(self.standing(task, !cancels));
        self.orders.insert(Order { task: task.into(), cancels, number });
        changes
    }

    /// It runs the plan's cancelled tasks again, and leaves those of other plans behind.
    pub fn revise(&mut self, plan: &str, file: File) {
        for task in self.files[plan].keys().chain(file.keys()) {
            self.undone.extend(self.standing(task, true));
        }
        let readers = self.files.values().flat_map(|it| it.keys());
        let mut readers = readers.filter(|it| self.rests_on(it, &|name| file.contains_key(name)));
        self.may_be_refused |= readers.any(|task| self.is_cancelled(task));
        self.done.clear();
        for (_, priority) in self.amended.iter_mut().filter(|it| file.contains_key(it.0)) {
            *priority = None;
        }
        self.give(plan, file);
    }

    /// A redo is a plan like any other, with copies of the task and of its readers in the same plan.
    pub fn redo(&mut self, plan: &str, task: &str, new: &str) {
        let old = &self.files[plan];
        let is_redone =
            |name: &str| old.contains_key(name) && self.rests_on(name, &|it| it == task);
        let rename =
            |name: &String| if is_redone(name) { format!("{new}/{name}") } else { name.clone() };
        let copies = old.iter().filter(|(name, _)| is_redone(name)).map(|(name, task)| {
            (
                rename(name),
                Task { inputs: task.inputs.iter().map(rename).collect(), ..task.clone() },
            )
        });
        self.give(new, copies.collect());
    }

    pub fn give(&mut self, plan: &str, file: File) {
        self.files.insert(plan.into(), file);
        self.given.insert(plan.into());
    }

    /// Takes in what another node has done since both had `base`.
    pub fn meet(&mut self, base: &Self, other: Self) -> Conflicts {
        let mut conflicts = Conflicts::default();
        for plan in &other.given {
            let (theirs, ours) = (&other.files[plan], self.files.entry(plan.clone()).or_default());
            let before = base.files.get(plan).cloned().unwrap_or_default();
            for name in BTreeSet::from_iter(before.keys().chain(theirs.keys())) {
                let [old, our, their] = [&before, ours, theirs].map(|file| file.get(name).cloned());
                if self.given.contains(plan) && old.is_some() && our.is_some() != their.is_some() {
                    conflicts.undecided.insert(plan.clone());
                } else if our == old {
                    ours.remove(name);
                    ours.extend(their.map(|task| (name.clone(), task)));
                } else if their != old && their != our {
                    conflicts.forked.insert(plan.clone());
                }
            }
        }
        self.may_be_refused |=
            other.may_be_refused || !self.given.is_empty() && !other.given.is_empty();
        self.gates = self.gates.max(other.gates);
        self.done.retain(|it| other.done.contains(it));
        for (task, priority) in other.amended {
            self.amended.entry(task).and_modify(|it| *it = None).or_insert(priority);
        }
        self.given.extend(other.given.iter().cloned());
        self.versions.extend(other.versions);
        self.orders.extend(other.orders);
        self.undone.extend(other.undone);
        conflicts
    }
}
