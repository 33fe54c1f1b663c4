//! No sound node is found faulty, no steady kind is found to vary, and no check repeats without end.

use std::collections::{BTreeMap, BTreeSet};

use corvid_core::ids::NodeId;
use corvid_core::time::{HOUR, Millis, SOL};
use rustc_hash::FxHashMap;

use crate::findings::{Findings, Promise, names};
use crate::tasks::Task;

/// Of one task by one start in a sol: two as routine, two in an inquiry, and four if it is in doubt.
const MOST_CHECKS: u32 = 8;

#[derive(Default)]
pub struct BlameCheck {
    /// The nodes that a fault has made compute wrongly.
    pub spoilt: BTreeSet<NodeId>,
    /// When each node was first found faulty.
    pub blamed: BTreeMap<NodeId, Millis>,
    pub steady: BTreeSet<String>,
    /// Of each node with slots.
    pub processors: BTreeMap<NodeId, u32>,
    pub retired: BTreeSet<NodeId>,
    pub varying: BTreeSet<String>,
    /// How often each node's present start has checked a task, and since when.
    checks: BTreeMap<NodeId, FxHashMap<Task, (u32, Millis)>>,
}

impl BlameCheck {
    pub fn blame(&mut self, at: Millis, node: NodeId, findings: &mut Findings) {
        self.blamed.entry(node).or_insert(at);
        if !self.spoilt.contains(&node) {
            findings.broke(Promise::RightAnswer, |fleet| {
                format!("found {} faulty, which is sound", names(fleet, &[node]))
            });
        }
    }

    pub fn call_varying(&mut self, kind: String, findings: &mut Findings) {
        let likes = |node| {
            let own = self.processors.get(node);
            let others = self.processors.iter().filter(|it| !self.retired.contains(it.0));
            others.filter(|&(other, theirs)| other != node && Some(theirs) == own).count()
        };
        // No check tells a kind that varies from a fault of a node that has no like, or from two
        // faults that are most of like nodes.
        let faults = self.spoilt.len();
        let may_seem_to =
            self.spoilt.iter().map(likes).any(|it| it == 0 || faults > 1.max(it.div_ceil(2)));
        if self.steady.contains(kind.split('@').next().unwrap_or_default()) && !may_seem_to {
            findings.broke(Promise::RightAnswer, |_| {
                format!("found that {kind} varies, which is steady")
            });
        }
        self.varying.insert(kind);
    }

    pub fn started(&mut self, node: NodeId) {
        self.checks.remove(&node);
    }

    pub fn checked(
        &mut self,
        at: Millis,
        node: NodeId,
        task: Task,
        name: &str,
        findings: &mut Findings,
    ) {
        // To earn trust back, a node may go through the same results every hour.
        let span = if self.blamed.contains_key(&node) { HOUR } else { SOL };
        let (count, since) = self.checks.entry(node).or_default().entry(task).or_insert((0, at));
        if *since + span <= at {
            (*count, *since) = (0, at);
        }
        *count += 1;
        if *count == MOST_CHECKS + 1 {
            findings.broke(Promise::RightAnswer, |_| format!("checks {name} again and again"));
        }
    }
}
