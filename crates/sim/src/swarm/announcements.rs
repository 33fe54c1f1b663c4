//! No node announces a result that needs a second run and has had none.

use std::collections::{BTreeMap, BTreeSet};

use corvid_audit::evidence::{Evidence, Run};
use corvid_core::ids::{Hash, NodeId, RunId, TaskId};
use corvid_core::io::Notice;

/// A result's manifest can come after its announcement, so the judgement waits.
#[derive(Default)]
pub struct Announcements {
    /// The nodes of the runs that gave these bytes, in order, each with its name.
    runs: BTreeMap<Hash, Vec<(String, NodeId)>>,
    stored: BTreeMap<(TaskId, Hash), (String, BTreeSet<RunId>)>,
    /// The first of each result, with how many of those runs had ended.
    told: BTreeMap<(TaskId, Hash), usize>,
}

impl Announcements {
    pub fn observe(&mut self, node: NodeId, evidence: &Evidence) {
        match evidence {
            Evidence::Ran(Run { name, output: Some(hash), .. }) => {
                self.runs.entry(*hash).or_default().push((name.clone(), node));
            }
            Evidence::Stored(pack) => {
                for (item, made) in pack.items.iter().filter_map(|it| Some((it, it.lineage()?))) {
                    let new = || (item.name.to_string(), BTreeSet::new());
                    self.stored
                        .entry((made.task, item.blob.hash))
                        .or_insert_with(new)
                        .1
                        .insert(made.run);
                }
            }
            Evidence::Told(Notice::Delivered { task, hash } | Notice::Final { task, hash }) => {
                self.told.entry((*task, *hash)).or_insert(self.runs.get(hash).map_or(0, Vec::len));
            }
            _ => {}
        }
    }

    pub fn check(&self, has_verify: impl Fn(&str) -> bool) -> Result<(), String> {
        for (result @ (_, hash), &ended) in &self.told {
            let Some((name, stored)) = self.stored.get(result) else { continue };
            let runs = self.runs.get(hash).into_iter().flatten().take(ended);
            let nodes = Vec::from_iter(runs.filter(|it| it.0 == *name).map(|it| it.1));
            let is_unsure = |node| {
                let own = stored.iter().filter(|run| run.start.node == node);
                own.map(|run| run.is_unsure()).min() == Some(true)
            };
            if has_verify(name) && BTreeSet::from_iter(&nodes).len() < 2
                || matches!(nodes[..], [node] if is_unsure(node))
            {
                return Err(format!("{name} was announced when only {nodes:?} had made it"));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use corvid_core::ids::{PackId, PlanId, StartId};
    use corvid_core::pack::{Item, Label, Lineage, Manifest, Origin};

    use super::*;
    use crate::bytes::blob;

    /// These nodes run the task, and it is announced. The first then stores its result, and a third runs it.
    fn passes(runners: &[u16], is_unsure: bool, verify: bool) -> bool {
        let (task, hash) = (TaskId { plan: PlanId([0; 8]), index: 0 }, Hash::of(b"t"));
        let (start, mut seen) = (StartId::default(), Announcements::default());
        let ran = Evidence::Ran(Run { name: "t".into(), began: 0, output: Some(hash) });
        for &node in runners {
            seen.observe(NodeId(node), &ran);
        }
        seen.observe(start.node, &Evidence::Told(Notice::Delivered { task, hash }));
        let run = RunId { start, attempt: 0 }.of_result(is_unsure);
        let made = Lineage { task, run, inputs: [].into(), provisional: [].into(), runtime: None };
        let pack = Manifest {
            id: PackId { start, seq: 0 },
            label: Label { to: Vec::new(), priority: 5, due: None },
            items: vec![Item::new("t", blob(hash, 1), Origin::Result(made))],
        };
        seen.observe(start.node, &Evidence::Stored(pack.into()));
        seen.observe(NodeId(2), &ran);
        seen.check(|_| verify).is_ok()
    }

    #[test]
    fn an_unsure_run_needs_a_second_and_verify_a_second_node() {
        let runners: [&[u16]; 3] = [&[0], &[0, 0], &[0, 1]];
        assert_eq!(runners.map(|it| passes(it, false, false)), [true, true, true]);
        assert_eq!(runners.map(|it| passes(it, true, false)), [false, true, true]);
        assert_eq!(runners.map(|it| passes(it, false, true)), [false, false, true]);
    }
}
