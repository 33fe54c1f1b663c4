//! A few names that any node may put, with either of two contents, and that any plan may make.

use std::collections::{BTreeMap, BTreeSet};

use corvid_audit::evidence::Evidence;
use corvid_core::fleet::Fleet;
use corvid_core::ids::{Hash, NodeId, PackId, RunId, TaskId};
use corvid_core::io::Notice;
use corvid_core::pack::Blob;
use corvid_core::plan::PlanDef;
use corvid_formats::{Source, parse_plan};

use super::case::Dice;
use super::fleet::STEADY;
use crate::Simulation;
use crate::bytes::{answer, blob};

pub const FOLDER: &str = "pool/";
pub const SEALED: &str = "pool/in/";
const NAMES: [&str; 4] = ["pool/in/1", "pool/in/2", "pool/out/1", "pool/out/2"];
const BYTES: u64 = 1_000;

pub fn name(dice: &mut Dice) -> String {
    dice.pick(&NAMES).into()
}

/// The first of the two contents is what a task without inputs makes.
pub fn content(name: &str, is_other: bool) -> Blob {
    blob(answer(name, is_other.then(|| Hash::of(b"other"))), BYTES)
}

/// Plans with the same inputs make equal results, and the others do not.
pub fn plan(dice: &mut Dice, fleet: &Fleet) -> PlanDef {
    let inputs = dice.pick(&["", "", "'pool/in/{i}'", "'map/0'"]);
    let text = format!(
        "name = 'pool-{}'\n[[tasks]]\nname = 'pool/out/{{i}}'\neach = {{ i = '1..2' }}\n\
         inputs = [{inputs}]\nkind = '{STEADY}'\nruntime = '1m'\noutput_size = '{BYTES} B'\n\
         deadline = '6h'\n",
        dice.between(1, 3),
    );
    let plan = parse_plan(&Source::new("pool.toml", &text), fleet).expect("the plan is valid");
    plan.def().clone()
}

/// What the disks have held under these names, and which results were accepted.
#[derive(Default)]
pub struct Contents {
    raw: BTreeSet<(String, Hash, PackId)>,
    results: BTreeMap<(TaskId, RunId), (String, Hash)>,
    accepted: BTreeSet<(TaskId, RunId)>,
}

impl Contents {
    pub fn observe(&mut self, evidence: &Evidence) {
        match evidence {
            Evidence::Stored(pack) => {
                for item in pack.items.iter().filter(|item| item.name.starts_with(FOLDER)) {
                    let (name, hash) = (item.name.to_string(), item.blob.hash);
                    match item.lineage() {
                        Some(made) => _ = self.results.insert((made.task, made.run), (name, hash)),
                        None => _ = self.raw.insert((name, hash, pack.id)),
                    }
                }
            }
            Evidence::Told(Notice::Accepted { plan, tasks, run }) => {
                let runs = tasks.clone().map(|index| (TaskId { plan: *plan, index }, *run));
                self.accepted.extend(runs.filter(|run| self.results.contains_key(run)));
            }
            _ => {}
        }
    }

    /// A name with two contents, each saved or accepted, is flagged: on some node, and on all that
    /// have a copy. The `nodes` are all that are left, and have long been linked.
    pub fn check_flags(&self, world: &Simulation, nodes: &[NodeId]) -> Result<(), String> {
        let mut contents: BTreeMap<&str, BTreeSet<Hash>> = BTreeMap::new();
        for (name, hash, pack) in &self.raw {
            if world.audit().was_pack_saved(*pack) {
                contents.entry(name).or_default().insert(*hash);
            }
        }
        for (name, hash) in self.accepted.iter().map(|run| &self.results[run]) {
            contents.entry(name).or_default().insert(*hash);
        }
        for (name, hashes) in contents.into_iter().filter(|(_, hashes)| hashes.len() > 1) {
            let mut is_flagged = false;
            for (id, node) in nodes.iter().filter_map(|&id| Some((id, world.node(id)?))) {
                let inspector = node.inspect(0);
                is_flagged |= inspector.has_flag(name);
                if !inspector.has_flag(name) && node.locate(name).is_some() {
                    let holder = &world.scenario().fleet.node(id).name;
                    return Err(format!("{name} has been {hashes:?}, and is sound on {holder}"));
                }
            }
            if !is_flagged {
                return Err(format!("{name} has been {hashes:?}, and no node flags it"));
            }
        }
        Ok(())
    }
}
