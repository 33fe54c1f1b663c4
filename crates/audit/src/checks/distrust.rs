//! A `distrust` has its node's later results flagged if they are wrong, and harms no earlier one.

use std::collections::{BTreeMap, BTreeSet};

use corvid_core::ids::{NodeId, TaskId};
use corvid_core::ledger::trust::Ruling;
use corvid_core::time::{HOUR, MINUTE, Millis};
use rustc_hash::FxHashSet;

use crate::auditor::Auditor;
use crate::findings::Promise;
use crate::tasks::Task;

/// Wall clocks that differ by this much are left alone.
const SKEW: Millis = 5 * MINUTE;
/// No result is flagged sooner for being in doubt.
const PATIENCE: Millis = 12 * HOUR;

#[derive(Default)]
pub struct DistrustCheck {
    /// By the node that they concern, oldest first.
    rulings: BTreeMap<NodeId, Vec<Given>>,
    /// The nodes whose wall clocks a fault has stepped.
    pub jumped: BTreeSet<NodeId>,
    /// The tasks that a node has checked which computes wrongly.
    pub badly_checked: FxHashSet<Task>,
}

struct Given {
    at: Millis,
    by: NodeId,
    ruling: Ruling,
}

impl DistrustCheck {
    pub fn ruled(&mut self, at: Millis, by: NodeId, node: NodeId, ruling: Ruling) {
        self.rulings.entry(node).or_default().push(Given { at, by, ruling });
    }

    /// None if a wrong clock may have changed their order or times.
    fn rulings(&self, node: NodeId) -> &[Given] {
        let all = self.rulings.get(&node).map_or(&[][..], Vec::as_slice);
        if all.iter().any(|it| self.jumped.contains(&it.by)) { &[] } else { all }
    }
}

impl Auditor {
    /// Since when the node is distrusted, by orders that no fault can have taken with a disk.
    fn distrusted_since(&self, node: NodeId) -> Option<Millis> {
        let all = self.distrust.rulings(node).iter().rev();
        let lifted = all.clone().find(|it| it.ruling != Ruling::Distrusted).map(|it| it.at + SKEW);
        let lasts =
            |it: &&Given| !self.disk_losses.iter().any(|&(by, at)| by == it.by && at >= it.at);
        all.take_while(|it| Some(it.at) > lifted).filter(lasts).map(|it| it.at).min()
    }

    /// The accepted results, as of the last [review](Self::review), that are wrong and unflagged, though
    /// only distrusted nodes gave them. A fleet that has long been linked must have none.
    pub fn escaped_results(&self) -> Vec<(TaskId, String)> {
        let has_escaped = |&task: &Task| {
            let hash = self.accepted.accepted(task);
            let mut makers = self.accepted.outputs(task).filter(|it| Some(it.1) == hash);
            let is_later = |node| {
                let Some(since) = self.distrusted_since(node).map(|it| it + SKEW) else {
                    return false;
                };
                // Only its plan dates the work of a cut-off node whose clock is wrong.
                let mut runs = self.progress.journeys[task].runs.iter();
                self.tasks.plans[task.plan].at > since
                    || !self.distrust.jumped.contains(&node)
                        && runs.all(|it| it.node != node || it.ended > since)
            };
            self.answers.is_wrong(task)
                && !self.accepted.is_flagged(task)
                && makers.all(|(run, ..)| is_later(run.start.node))
        };
        let named = |task: Task| {
            let plan = self.tasks.ids_of(task.plan).next()?;
            Some((TaskId { plan, index: task.index }, self.tasks.name(task)))
        };
        self.tasks.all().filter(has_escaped).filter_map(named).collect()
    }

    /// Call when a task is first flagged.
    pub(crate) fn check_flag(&mut self, at: Millis, task: Task) {
        let [run] = self.progress.journeys[task].runs[..] else { return };
        let mut rulings = self.distrust.rulings(run.node).iter();
        let Some(first) = rulings.find(|it| it.ruling == Ruling::Distrusted) else { return };
        let (name, block) = (self.tasks.name(task), self.tasks.block(task));
        let is_older = run.ended + SKEW < first.at
            && first.at + PATIENCE <= at + SKEW
            && !self.blame.blamed.contains_key(&run.node)
            && !self.distrust.jumped.contains(&run.node)
            && !self.distrust.jumped.contains(&self.tasks.plans[task.plan].home);
        let is_right = self.blame.steady.contains(&block.kind)
            && !self.answers.is_suspect(task)
            && !self.distrust.badly_checked.contains(&task);
        let is_stored = |pack| self.holders(pack).len() > 1 && !self.is_released(pack);
        if is_older && is_right && self.accepted.packs(task, None).any(is_stored) {
            self.findings.broke(Promise::RightAnswer, |_| {
                format!("flagged {name}, which is right, stored, and older than the distrust")
            });
        }
    }
}
