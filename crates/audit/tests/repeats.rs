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

/// A revision with this digit in its tag, which replaces the table of the plan `of`.
fn revision(scenario: &Scenario, digit: char, of: PlanId) -> Plan {
    let (mut revision, tag) =
        (scenario.submissions[0].plan.def().clone(), format!("@0000000{digit}"));
    revision.blocks.truncate(1);
    (revision.name, revision.blocks[0].name) = (format!("t@r{digit}"), format!("table{tag}"));
    let replaces = vec![(of, vec![[0, 1]])];
    let key = Revision { of, tag, input_tags: [].into(), own: 1, replaces };
    revision.keys.insert(PlanKey::Revision(key));
    Plan::new(revision, &scenario.fleet).unwrap()
}

fn reading(scenario: &Scenario, substitute: &str) -> Plan {
    let substitutes = [("table".into(), substitute.into())].into();
    let renewal = Renewal { round: 1, substitutes, ..Renewal::default() };
    scenario.submissions[1].plan.renewed(renewal, &scenario.fleet).unwrap()
}

fn derived(plan: PlanId, it: &Plan) -> Evidence {
    Evidence::Derived { plan, bytes: it.to_bytes(), heard: Some(Vec::new()) }
}

/// The first rover has both plans, and has revised the table.
fn revised(scenario: &Scenario) -> Auditor {
    let answer = |it: Question<'_>| Some(Hash::of(bytes(it.name, it.inputs).as_bytes()));
    let mut auditor = Auditor::new(scenario, Box::new(answer), 0);
    let mut show = |evidence| auditor.observe(0, NodeId(0), evidence);
    show(Evidence::Started(start(0)));
    show(Evidence::Submitted { submission: 0, plan: TABLES });
    show(Evidence::Submitted { submission: 1, plan: WRITTEN });
    show(derived(REVISION, &revision(scenario, 'a', TABLES)));
    auditor
}

/// The repeat is made again to read the `substitute`. Then one of its plans has a result accepted that
/// was made from the dataset `read`.
fn wrong_answers(substitute: &str, plan: PlanId, read: &str) -> u64 {
    let scenario = scenario();
    let mut auditor = revised(&scenario);
    let mut show = |evidence| auditor.observe(0, NodeId(0), evidence);
    show(derived(RENEWED, &reading(&scenario, substitute)));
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

#[test]
fn a_repeat_reads_the_last_revision_that_its_maker_knew_unless_those_fork() {
    let (scenario, second) = (scenario(), PlanId([5; 8]));
    let flaws = |of, known: &[PlanId], read| {
        let mut auditor = revised(&scenario);
        auditor.observe(0, NodeId(0), derived(second, &revision(&scenario, 'b', of)));
        let (bytes, known) = (reading(&scenario, read).to_bytes(), known.to_vec());
        auditor.observe(0, NodeId(0), Evidence::MadeRepeat { plan: RENEWED, bytes, known });
        auditor.violations().len()
    };
    let versions = ["table", "table@0000000a", "table@0000000b"];
    assert_eq!(versions.map(|it| flaws(REVISION, &[], it)), [0, 0, 0]);
    assert_eq!(versions.map(|it| flaws(REVISION, &[REVISION], it)), [1, 0, 0]);
    assert_eq!(versions.map(|it| flaws(REVISION, &[REVISION, second], it)), [1, 1, 0]);
    assert_eq!(versions.map(|it| flaws(TABLES, &[REVISION, second], it)), [0, 0, 0]);
}

#[test]
fn a_renewed_repeat_holds_its_substitute_against_a_release_that_its_maker_had_not_heard_of() {
    let (scenario, name) = (scenario(), "table@0000000a");
    let broken = |is_renewed: bool| {
        let mut auditor = revised(&scenario);
        auditor.expect_releases(&[name.into()]);
        let mut result = Manifest::clone(&named_result(0, name, &bytes(name, &[])));
        let Origin::Result(lineage) = &mut result.items[0].origin else { unreachable!() };
        lineage.task = TaskId { plan: REVISION, index: 0 };
        let (pack, run) = (result.id, lineage.run);
        let accepted = Evidence::Told(Notice::Accepted { plan: REVISION, tasks: 0..1, run });
        let renewal = is_renewed.then(|| derived(RENEWED, &reading(&scenario, name)));
        let release = [Evidence::ReleaseAsked(vec![name.into()]), Evidence::ReleaseAnswered];
        let story = [Evidence::Stored(result.into()), accepted].into_iter().chain(renewal);
        for (at, evidence) in (1..).zip(story.chain(release).chain([Evidence::Dropped(pack)])) {
            auditor.observe(at, NodeId(0), evidence);
        }
        auditor.finish(Totals::default()).violations.saved
    };
    assert_eq!([broken(false), broken(true)], [0, 1]);
}
