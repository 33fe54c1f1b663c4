//! Promise 3: a task has at most one accepted result, over all nodes and all time, and a mismatch
//! is flagged.

use corvid_core::ids::{Hash, NodeId, PackId, RunId};
use corvid_core::pack::Lineage;
use corvid_core::time::{MINUTE, Millis};
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use crate::copies::Copies;
use crate::findings::{Findings, Promise};
use crate::tasks::{PerTask, Task, Tasks};

/// How long a node may hold two results that differ before it must have flagged them.
const FLAG_TIME: Millis = 10 * MINUTE;

#[derive(Debug)]
pub struct AcceptedCheck {
    tasks: PerTask<Results>,
    /// The flags that each node has raised on its present disk.
    flags: FxHashSet<(NodeId, Task)>,
    /// The inputs of each run of a gathering task.
    gathered: FxHashMap<(Task, RunId), Box<[Hash]>>,
}

#[derive(Clone, Debug, Default)]
struct Results {
    stored: SmallVec<[Stored; 1]>,
    /// Its place in `stored`.
    accepted: Option<u16>,
    flagged: bool,
    /// A node that had flagged the task accepted a result of it afterwards.
    forewarned: bool,
}

/// One run's output, as its manifest describes it.
#[derive(Clone, Debug)]
struct Stored {
    run: RunId,
    hash: Hash,
    pack: PackId,
    /// A digest of its inputs' hashes.
    inputs: u64,
}

impl AcceptedCheck {
    pub fn new(tasks: &Tasks) -> Self {
        Self {
            tasks: PerTask::new(tasks),
            flags: FxHashSet::default(),
            gathered: FxHashMap::default(),
        }
    }

    pub fn grow(&mut self, tasks: &Tasks) {
        self.tasks.grow(tasks);
    }

    pub fn learn(&mut self, task: Task, lineage: &Lineage, hash: Hash, pack: PackId) {
        let inputs = std::hash::BuildHasher::hash_one(&rustc_hash::FxBuildHasher, &lineage.inputs);
        self.tasks[task].stored.push(Stored { run: lineage.run, hash, pack, inputs });
    }

    pub fn learn_gathered(&mut self, task: Task, lineage: &Lineage) {
        self.gathered.insert((task, lineage.run), lineage.inputs.clone());
    }

    /// What the accepted result of a gathering task was made from.
    pub fn accepted_inputs(&self, task: Task) -> &[Hash] {
        let results = &self.tasks[task];
        let run = results.accepted.map(|place| results.stored[usize::from(place)].run);
        run.and_then(|run| self.gathered.get(&(task, run))).map_or(&[], |inputs| inputs)
    }

    pub fn accepted_run(
        &mut self,
        node: NodeId,
        task: Task,
        run: RunId,
        tasks: &Tasks,
        findings: &mut Findings,
    ) {
        self.tasks[task].forewarned |= self.flags.contains(&(node, task));
        let place = self.tasks[task].stored.iter().position(|stored| stored.run == run);
        self.accept(task, place, tasks, findings);
    }

    pub fn accepted_hash(
        &mut self,
        task: Task,
        hash: Hash,
        tasks: &Tasks,
        findings: &mut Findings,
    ) {
        let place = self.tasks[task].stored.iter().position(|stored| stored.hash == hash);
        self.accept(task, place, tasks, findings);
    }

    fn accept(&mut self, task: Task, place: Option<usize>, tasks: &Tasks, findings: &mut Findings) {
        let results = &mut self.tasks[task];
        let Some(place) = place else {
            return findings.broke(Promise::Accepted, |_| {
                format!("accepted a result of {} that no disk ever held", tasks.name(task))
            });
        };
        let first = &results.stored[usize::from(*results.accepted.get_or_insert(place as u16))];
        let second = &results.stored[place];
        if first.hash != second.hash {
            findings.broke(Promise::Accepted, |_| {
                format!(
                    "accepted {:?} from run {} for {}, after {:?} from run {} was accepted",
                    second.hash,
                    second.run,
                    tasks.name(task),
                    first.hash,
                    first.run
                )
            });
        }
    }

    pub fn flag(&mut self, node: NodeId, task: Task) {
        self.tasks[task].flagged = true;
        self.flags.insert((node, task));
    }

    pub fn disk_replaced(&mut self, node: NodeId) {
        self.flags.retain(|&(flagger, _)| flagger != node);
    }

    pub fn was_forewarned(&self, task: Task) -> bool {
        self.tasks[task].forewarned
    }

    pub fn is_flagged(&self, task: Task) -> bool {
        self.tasks[task].flagged
    }

    pub fn accepted(&self, task: Task) -> Option<Hash> {
        let results = &self.tasks[task];
        results.accepted.map(|place| results.stored[usize::from(place)].hash)
    }

    pub fn outputs(&self, task: Task) -> impl Iterator<Item = (RunId, Hash, PackId)> {
        self.tasks[task].stored.iter().map(|stored| (stored.run, stored.hash, stored.pack))
    }

    /// The packs that hold a result of the task with this hash, or with any.
    pub fn packs(&self, task: Task, hash: Option<Hash>) -> impl Iterator<Item = PackId> {
        let stored = self.tasks[task].stored.iter();
        stored.filter(move |stored| hash.is_none_or(|hash| hash == stored.hash)).map(|s| s.pack)
    }

    /// A release lets a result go only once its task is accepted, cancelled or skipped.
    pub fn check_release(
        &self,
        task: Task,
        copies: &Copies,
        tasks: &Tasks,
        findings: &mut Findings,
    ) {
        let is_open = self.tasks[task].accepted.is_none() && !tasks.cancelled.contains(&task);
        let let_go = |pack| {
            copies.of(pack).is_some_and(|it| it.holders.is_empty() && !it.discharged.is_empty())
        };
        if is_open && self.packs(task, None).any(let_go) {
            findings.broke(Promise::Saved, |_| {
                format!("a release deleted a result of {} that was not accepted", tasks.name(task))
            });
        }
    }

    /// Requires a flag if the submitting node has long held two results that differ on the same inputs.
    pub fn finish(
        &self,
        task: Task,
        end: Millis,
        copies: &Copies,
        tasks: &Tasks,
        findings: &mut Findings,
    ) {
        let results = &self.tasks[task];
        if results.flagged || results.stored.len() < 2 {
            return;
        }
        let home = tasks.home(task);
        let settled = |pack| copies.held_since(home, pack).is_some_and(|at| at + FLAG_TIME < end);
        let held = results.stored.iter().filter(|stored| settled(stored.pack));
        let differ = |a: &Stored| held.clone().any(|b| a.inputs == b.inputs && a.hash != b.hash);
        if held.clone().any(differ) {
            findings.broke(Promise::Accepted, |fleet| {
                let (node, name) = (&fleet.node(home).name, tasks.name(task));
                format!("{node} held two results of {name} that differ, and nobody had flagged it")
            });
        }
    }
}
