//! A repeat is judged by the substitutes that it reads, and only a revision's result may be one.

#[allow(dead_code)]
mod support;

use corvid_audit::Auditor;
use corvid_audit::evidence::{Evidence, Question, Totals};
use corvid_core::ids::{Hash, NodeId, PlanId, TaskId};
use corvid_core::io::Notice;
use corvid_core::pack::{Manifest, Origin};
use corvid_core::plan::{Plan, PlanKey, Renewal, Revision};
use corvid_formats::Scenario;
use support::{named_result, start};

const KEYS: &str = "kind = 'work'\nruntime = '10m'\noutput_size = '1 kB'\ndeadline = '1h'";
const TABLES: PlanId = PlanId([1; 8]);
const REVISION: PlanId = PlanId([2; 8]);
const WRITTEN: PlanId = PlanId([3; 8]);
const RENEWED: PlanId = PlanId([4; 8]);

fn scenario() -> Scenario {
    let submit = |file| format!("[[submit]]\nat = '0s'\nnode = 'rover-1'\nplan = '{file}'\n");
    let head = "fleet = 'fleet.toml'\ncontacts = 'contacts.csv'\nduration = '1d'\n";
    let fleet = "name = 'f'\nmax_drift_ppm = 200\n[kind.work]\nsynthetic = true\n\
                 [[node]]\nname = 'rover-{1..3}'\nrole = 'rover'\nstorage = '1 GB'\nslots = 1";
    let task = |name| format!("[[tasks]]\nname = '{name}'\n{KEYS}\n");
    let repeat = "name = 'daily'\nrepeat = { every = '1 sol', first = 1, last = 1 }";
    Scenario::from_files(&[
        ("scenario.toml", &*format!("{head}{}{}", submit("t.toml"), submit("d.toml"))),
        ("fleet.toml", fleet),
        ("contacts.csv", "start,end,a,b,rate\n"),
        ("t.toml", &format!("name = 't'\n{}{}", task("table"), task("other"))),
        ("d.toml", &format!("{repeat}\n{}inputs = ['table']", task("map/{sol}"))),
    ])
    .unwrap()
}

/// The right bytes of a task are its name and the hashes of its inputs.
fn bytes(name: &str, inputs: &[Hash]) -> String {
    format!("{name}{inputs:?}")
}

/// The table is revised, and the repeat is made again to read the `substitute`. Then one of its plans
/// has a result accepted that was made from the dataset `read`.
fn wrong_answers(substitute: &str, plan: PlanId, read: &str) -> u64 {
    let scenario = scenario();
    let [tables, daily] = [0, 1].map(|it| &scenario.submissions[it].plan);
    let mut revision = tables.def().clone();
    revision.blocks.truncate(1);
    (revision.name, revision.blocks[0].name) = ("t@r1".into(), "table@0000000a".into());
    let (tag, replaces) = ("@0000000a".into(), vec![(TABLES, vec![[0, 1]])]);
    let key = Revision { of: TABLES, tag, input_tags: [].into(), own: 1, replaces };
    revision.keys.insert(PlanKey::Revision(key));
    let revision = Plan::new(revision, &scenario.fleet).unwrap();
    let substitutes = [("table".into(), substitute.into())].into();
    let renewal = Renewal { round: 1, substitutes, ..Renewal::default() };
    let renewed = daily.renewed(renewal, &scenario.fleet).unwrap();

    let answer = |it: Question<'_>| Some(Hash::of(bytes(it.name, it.inputs).as_bytes()));
    let mut auditor = Auditor::new(&scenario, Box::new(answer), 0);
    let mut show = |evidence| auditor.observe(0, NodeId(0), evidence);
    show(Evidence::Started(start(0)));
    show(Evidence::Submitted { submission: 0, plan: TABLES });
    show(Evidence::Submitted { submission: 1, plan: WRITTEN });
    for (plan, it) in [(REVISION, revision), (RENEWED, renewed)] {
        show(Evidence::Derived { plan, bytes: it.to_bytes(), heard: Default::default() });
    }
    let made = bytes("map/1", &[Hash::of(bytes(read, &[]).as_bytes())]);
    let (task, mut result) =
        (TaskId { plan, index: 0 }, Manifest::clone(&named_result(0, "map/1", &made)));
    let Origin::Result(lineage) = &mut result.items[0].origin else { unreachable!() };
    lineage.task = task;
    let run = lineage.run;
    show(Evidence::Stored(result.into()));
    show(Evidence::Told(Notice::Accepted { plan, tasks: 0..1, run }));
    show(Evidence::Told(Notice::Final { task, hash: Hash::of(made.as_bytes()) }));
    auditor.finish(Totals::default()).violations.wrong_answer
}

#[test]
fn a_result_must_be_made_from_what_its_own_plan_reads() {
    let revised = "table@0000000a";
    assert_eq!(wrong_answers(revised, RENEWED, revised), 0);
    assert_eq!(wrong_answers(revised, WRITTEN, "table"), 0);
    assert_eq!(wrong_answers(revised, RENEWED, "table"), 1);
    assert_eq!(wrong_answers(revised, WRITTEN, revised), 1);
}

#[test]
fn another_dataset_is_no_substitute() {
    assert_eq!(wrong_answers("other", RENEWED, "other"), 1);
    assert_ne!(wrong_answers("table@0000000b", RENEWED, "table@0000000b"), 0);
}
