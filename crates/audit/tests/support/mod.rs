//! Evidence written by hand.

use std::sync::Arc;

use corvid_audit::evidence::{Evidence, Question, Totals};
use corvid_audit::report::Violations;
use corvid_audit::{Auditor, Report};
use corvid_core::ids::{Hash, NodeId, PackId, PlanId, RunId, StartId, TaskId};
use corvid_core::io::{Lease, Notice};
use corvid_core::pack::{Blob, Item, Label, Lineage, Manifest, Origin, SharedManifest};
use corvid_core::time::{Millis, SECOND};
use corvid_formats::Scenario;

pub const PLAN: PlanId = PlanId([7; 8]);
pub const TASK: TaskId = TaskId { plan: PLAN, index: 0 };
pub const CLEAN: Violations =
    Violations { saved: 0, raw: 0, accepted: 0, lease: 0, agreement: 0, wrong_answer: 0 };

/// A time, a node's number, and what happened there.
pub type Entry = (Millis, u16, Evidence);

/// What a scenario adds to three rovers, of which the first submits one task.
pub struct Setting<'a> {
    pub blocks: &'a str,
    pub nodes: &'a str,
    /// The name and inputs of the task, which takes ten minutes and is due in an hour.
    pub task: &'a str,
}

pub fn scenario_of(Setting { blocks, nodes, task }: &Setting) -> Scenario {
    let scenario = format!(
        "fleet = 'fleet.toml'\ncontacts = 'contacts.csv'\nduration = '1d'\n\
         [[submit]]\nat = '0s'\nnode = 'rover-1'\nplan = 'plan.toml'\n{blocks}"
    );
    let fleet = format!(
        "name = 'f'\nmax_drift_ppm = 200\n[kind.work]\nsynthetic = true\n\
         [[node]]\nname = 'rover-{{1..3}}'\nrole = 'rover'\nstorage = '1 GB'\nslots = 1\n{nodes}"
    );
    let plan = format!(
        "name = 'p'\n[[tasks]]\n{task}\nkind = 'work'\nruntime = '10m'\n\
         output_size = '1 kB'\ndeadline = '1h'"
    );
    Scenario::from_files(&[
        ("scenario.toml", &*scenario),
        ("fleet.toml", &fleet),
        ("contacts.csv", "start,end,a,b,rate\n"),
        ("plan.toml", &plan),
    ])
    .unwrap()
}

pub fn audit_of(setting: &Setting, entries: impl IntoIterator<Item = Entry>) -> Report {
    auditor_after(setting, entries).finish(Totals::default())
}

pub fn auditor_after(setting: &Setting, entries: impl IntoIterator<Item = Entry>) -> Auditor {
    let scenario = scenario_of(setting);
    let answer = Box::new(|Question { name, inputs, .. }: Question<'_>| {
        Some(Hash::of(format!("{name}{}", "+".repeat(inputs.len())).as_bytes()))
    });
    let mut auditor =
        Auditor::new(&scenario, answer, 0).with_steady_kinds(vec!["work".into()], |_| 0);
    for node in 0..3 {
        auditor.observe(0, NodeId(node), Evidence::Started(start(node)));
    }
    auditor.observe(0, NodeId(0), Evidence::Submitted { submission: 0, plan: PLAN });
    for (at, node, evidence) in entries {
        auditor.observe(at, NodeId(node), evidence);
    }
    auditor
}

pub fn start(node: u16) -> StartId {
    StartId { node: NodeId(node), nonce: [0; 6] }
}

pub fn pack(maker: u16, name: &str, bytes: &str, origin: Origin) -> SharedManifest {
    let blob = Blob { hash: Hash::of(bytes.as_bytes()), size: 1, tree: false };
    Arc::new(Manifest {
        id: PackId { start: start(maker), seq: 0 },
        label: Label { to: Vec::new(), priority: 5, due: None },
        items: vec![Item::new(name, blob, origin)],
    })
}

/// The right bytes are the name, and a `+` for each input.
pub fn named_result(maker: u16, name: &str, bytes: &str) -> SharedManifest {
    let run = RunId { start: start(maker), attempt: 0 };
    let lineage =
        Lineage { task: TASK, run, inputs: [].into(), provisional: [].into(), runtime: None };
    pack(maker, name, bytes, Origin::Result(lineage))
}

pub fn stored(node: u16, pack: SharedManifest) -> Entry {
    (0, node, Evidence::Stored(pack))
}

pub fn told(at: Millis, node: u16, notice: Notice) -> Entry {
    (at, node, Evidence::Told(notice))
}

pub fn is_final(at: Millis, node: u16, bytes: &str) -> Entry {
    told(at, node, Notice::Final { task: TASK, hash: Hash::of(bytes.as_bytes()) })
}

pub fn leased(at_s: u32, node: u16, epoch: u32, length_s: u32) -> Entry {
    let (now, holder) = (Millis::from(at_s) * SECOND, NodeId(node));
    let lease = Lease { clock: start(node), end_s: at_s + length_s };
    told(now, node, Notice::Leased { plan: PLAN, tasks: 0..1, epoch, holder, lease, now })
}
