//! Each check is given the least evidence that breaks it, and the nearest evidence that does not.

mod support;

use corvid_audit::Report;
use corvid_audit::evidence::{Evidence, Run};
use corvid_audit::report::Violations;
use corvid_core::ids::{Hash, NodeId, RunId};
use corvid_core::io::{Lease, Notice};
use corvid_core::pack::{Origin, SharedManifest};
use corvid_core::time::MINUTE;
use corvid_formats::scenario::FaultKind;

use support::*;

/// Three rovers, of which the first submits the ten-minute task `t`, due in an hour.
fn audit(entries: impl IntoIterator<Item = Entry>) -> Report {
    audit_of(&Setting { blocks: "", nodes: "", task: "name = 't'\ninputs = []" }, entries)
}

fn raw() -> SharedManifest {
    pack(0, "raw", "raw", Origin::Raw { attributes: [].into() })
}

/// The right bytes are `t`.
fn result(maker: u16, bytes: &str) -> SharedManifest {
    named_result(maker, "t", bytes)
}

/// The first `copies` rovers store the raw pack, and the first says that it is saved.
fn saved_on(copies: u16, then: impl IntoIterator<Item = (u16, Evidence)>) -> Violations {
    let before =
        (0..copies).map(|node| stored(node, raw())).chain([told(0, 0, Notice::Saved(raw()))]);
    audit(before.chain(then.into_iter().map(|(node, evidence)| (0, node, evidence)))).violations
}

#[test]
fn saved_needs_two_disks() {
    assert_eq!(saved_on(2, []), CLEAN);
    assert_eq!(saved_on(1, []), Violations { saved: 1, ..CLEAN });
}

#[test]
fn a_deletion_must_leave_two_copies() {
    for deletion in [Evidence::Dropped(raw().id), Evidence::Inspected(Vec::new())] {
        assert_eq!(saved_on(3, [(0, deletion.clone())]), CLEAN);
        assert_eq!(saved_on(2, [(0, deletion)]), Violations { saved: 1, raw: 1, ..CLEAN });
    }
}

#[test]
fn one_lost_copy_is_excused_until_the_repair() {
    let (wipe, drop) = (|| Evidence::DiskReplaced(Vec::new()), || Evidence::Dropped(raw().id));
    let keeps = |number| Evidence::Told(Notice::Keeps { pack: raw().id, number });
    let drop_after = |then: &[(u16, Evidence)]| {
        let fault = [(0, keeps(0)), (1, keeps(1)), (2, keeps(2)), (1, wipe())];
        saved_on(3, [&fault, then, &[(0, drop())]].concat())
    };
    assert_eq!(drop_after(&[]), CLEAN);
    assert_eq!(drop_after(&[(2, keeps(3))]), CLEAN);
    for repair in [keeps(3), Evidence::Repaired] {
        assert_eq!(drop_after(&[(0, repair)]), Violations { saved: 1, raw: 1, ..CLEAN });
    }
    assert_eq!(saved_on(2, [(0, wipe()), (1, wipe())]), Violations { saved: 1, ..CLEAN });
}

#[test]
fn a_result_is_on_time_up_to_its_deadline() {
    let counts = |at| {
        let report = audit([stored(0, result(1, "t")), is_final(at, 0, "t")]);
        (report.on_time, report.accepted, report.violations)
    };
    assert_eq!(counts(60 * MINUTE), (1, 1, CLEAN));
    assert_eq!(counts(60 * MINUTE + 1), (0, 1, CLEAN));
}

/// A second task, which never runs, keeps the plan from finishing.
const UNFINISHED: Setting = Setting {
    blocks: "",
    nodes: "",
    task: "name = 't'\nkind = 'work'\nruntime = '10m'\noutput_size = '1 kB'\ndeadline = '1h'\n\
           [[tasks]]\nname = 'u'",
};

#[test]
fn a_plan_whose_home_is_destroyed_counts_at_the_first_survivor_that_took_over() {
    let counted = |then: &[Entry]| {
        let copies = [0, 1, 2].map(|node| stored(node, result(1, "t")));
        let entries = copies.into_iter().chain([is_final(0, 0, "t")]).chain(then.to_vec());
        let report = audit_of(&UNFINISHED, entries);
        (report.by_plan["p"].home.clone(), report.on_time, report.accepted)
    };
    let destroy = |node| (MINUTE, node, Evidence::Fault(FaultKind::Destroy));
    let takes = |node| told(MINUTE, node, Notice::TookOver(PLAN));
    let at = |name: &str| Some(name.to_owned());
    assert_eq!(counted(&[takes(1)]), (at("rover-1"), 1, 1));
    assert_eq!(counted(&[destroy(0)]), (None, 0, 0));
    assert_eq!(counted(&[destroy(0), takes(1)]), (at("rover-2"), 0, 0));
    let (early, late) = (is_final(MINUTE, 2, "t"), is_final(61 * MINUTE, 1, "t"));
    let both = [takes(1), takes(2), early, destroy(0)];
    assert_eq!(counted(&[&both[..], &[late]].concat()), (at("rover-2"), 0, 1));
    assert_eq!(counted(&[&both[..], &[destroy(1)]].concat()), (at("rover-3"), 1, 1));
}

#[test]
fn a_result_counts_only_if_the_node_has_its_bytes() {
    let report = audit([stored(1, result(1, "t")), is_final(0, 0, "t")]);
    assert_eq!((report.accepted, report.violations), (0, Violations { accepted: 1, ..CLEAN }));
}

#[test]
fn two_accepted_results_must_be_equal() {
    let second = |bytes| {
        let results = [stored(0, result(0, "t")), stored(1, result(1, bytes))];
        audit(results.into_iter().chain([is_final(0, 0, "t"), is_final(0, 1, bytes)])).violations
    };
    assert_eq!(second("t"), CLEAN);
    assert_eq!(second("other"), Violations { accepted: 1, ..CLEAN });
}

#[test]
fn a_mismatch_must_be_flagged() {
    let rivals = || [stored(0, result(0, "t")), stored(0, result(1, "other"))].into_iter();
    assert_eq!(audit(rivals().chain([told(0, 0, Notice::Flagged(TASK))])).violations, CLEAN);
    assert_eq!(audit(rivals()).violations, Violations { accepted: 1, ..CLEAN });
}

#[test]
fn a_review_finds_a_mismatch_that_the_loss_of_the_home_would_hide() {
    for is_reviewed in [false, true] {
        let rivals = [stored(0, result(0, "t")), stored(0, result(1, "other"))];
        let mut auditor =
            auditor_after(&Setting { blocks: "", nodes: "", task: "name = 't'" }, rivals);
        if is_reviewed {
            auditor.review(20 * MINUTE);
        }
        auditor.observe(20 * MINUTE, NodeId(0), Evidence::DiskReplaced(Vec::new()));
        let found = auditor.finish(Default::default()).violations;
        assert_eq!(found, Violations { accepted: is_reviewed.into(), ..CLEAN });
    }
}

#[test]
fn wrong_bytes_are_excused_only_by_a_fault_on_the_node_that_made_them() {
    let with_fault_on = |faulty| {
        let run = Run { name: "t".into(), began: 0, output: Some(Hash::of(b"wrong")) };
        let report = audit([
            (0, faulty, Evidence::WrongResults { lasting: MINUTE }),
            (0, 1, Evidence::Ran(run)),
            stored(0, result(1, "wrong")),
            is_final(0, 0, "wrong"),
        ]);
        (report.undetected, report.violations)
    };
    assert_eq!(with_fault_on(1), (1, CLEAN));
    assert_eq!(with_fault_on(2), (0, Violations { wrong_answer: 1, ..CLEAN }));
}

#[test]
fn a_node_may_be_found_faulty_only_after_a_fault_of_its_own() {
    let fault = |node| (0, node, Evidence::WrongResults { lasting: MINUTE });
    let blame = || told(0, 0, Notice::Faulty(NodeId(1)));
    let report = audit([fault(1), blame()]);
    assert_eq!((report.violations, report.found_faulty_s), (CLEAN, [("rover-2".into(), 0)].into()));
    for entries in [[fault(0), blame()], [blame(), fault(1)]] {
        assert_eq!(audit(entries).violations, Violations { wrong_answer: 1, ..CLEAN });
    }
}

#[test]
fn a_steady_kind_may_not_be_found_to_vary() {
    let broken = |kind: &str| audit([told(0, 0, Notice::Varies(kind.into()))]).violations;
    assert_eq!(["work", "work@2", "other"].map(|it| broken(it).wrong_answer), [1, 1, 0]);
    let after = |spoilt, retired| {
        let faults = (0..spoilt).map(|it| (0, it, Evidence::WrongResults { lasting: MINUTE }));
        let gone = (0..retired).map(|it| told(0, 0, Notice::Retired(NodeId(2 - it))));
        let story = faults.chain(gone).chain([told(0, 0, Notice::Varies("work".into()))]);
        audit(story).violations.wrong_answer
    };
    assert_eq!([after(1, 0), after(2, 0), after(1, 1), after(1, 2), after(0, 2)], [1, 0, 1, 0, 1]);
}

#[test]
fn nor_do_faults_on_half_of_like_nodes_excuse_that() {
    let nodes = "[[node]]\nname = 'rover-{4..6}'\nrole = 'rover'\nstorage = '1 GB'\nslots = 1";
    let after = |spoilt| {
        let faults = (0..spoilt).map(|it| (0, it, Evidence::WrongResults { lasting: MINUTE }));
        let story = faults.chain([told(0, 0, Notice::Varies("work".into()))]);
        let setting = Setting { blocks: "", nodes, task: "name = 't'\ninputs = []" };
        audit_of(&setting, story).violations.wrong_answer
    };
    assert_eq!([2, 3, 4].map(after), [1, 1, 0]);
}

#[test]
fn a_node_checks_one_task_only_so_often() {
    let broken = |first: Option<Entry>, count, gap| {
        let check =
            |at| (at, 1, Evidence::Checked(Run { name: "t".into(), began: at, output: None }));
        audit(first.into_iter().chain((0..count).map(|i| check(i * gap)))).violations.wrong_answer
    };
    assert_eq!([8, 9].map(|count| broken(None, count, 60 * MINUTE)), [0, 1]);
    // The verdict counts as one.
    let blame = || Some(told(0, 0, Notice::Faulty(NodeId(1))));
    assert_eq!([broken(blame(), 20, 60 * MINUTE), broken(blame(), 9, MINUTE)], [1, 2]);
}

#[test]
fn a_claim_waits_for_an_added_lease_that_its_node_wrote_or_had_heard_of() {
    let lease = Lease { clock: start(2), end_s: 2_000 };
    let broken = |claimant, leases: &[Lease], at_s| {
        let (now, leases, clock) = (u64::from(at_s) * 1_000, leases.to_vec(), start(claimant));
        let added = told(600_000, 2, Notice::Renewed { task: TASK, lease });
        let heard = told(now, claimant, Notice::Outwaited { first: TASK, leases, clock, now });
        audit([leased(0, 0, 0, 600), added, heard, leased(at_s, claimant, 1, 600)]).violations.lease
    };
    assert_eq!([broken(1, &[], 1_999), broken(2, &[], 1_999), broken(2, &[], 2_000)], [0, 1, 0]);
    assert_eq!([broken(1, &[lease], 1_999), broken(1, &[lease], 2_000)], [1, 0]);
}

#[test]
fn a_wrong_result_is_a_wrong_answer_if_its_acceptor_had_flagged_it() {
    let after = |notices: [Notice; 2]| {
        let run = Run { name: "t".into(), began: 0, output: Some(Hash::of(b"wrong")) };
        let fault = (0, 1, Evidence::WrongResults { lasting: MINUTE });
        let wrong = [fault, (0, 1, Evidence::Ran(run)), stored(0, result(1, "wrong"))];
        let report = audit(wrong.into_iter().chain(notices.map(|notice| told(0, 0, notice))));
        (report.undetected, report.flagged_too_late, report.violations)
    };
    let run = RunId { start: start(1), attempt: 0 };
    let (accept, flag) = (Notice::Accepted { plan: PLAN, tasks: 0..1, run }, Notice::Flagged(TASK));
    assert_eq!(after([accept.clone(), flag.clone()]), (1, 1, CLEAN));
    assert_eq!(after([flag, accept]), (0, 0, Violations { wrong_answer: 1, ..CLEAN }));
}

#[test]
fn a_claim_waits_for_the_lease_as_its_writer_times_it() {
    let claim_at = |at_s, ppm| {
        let drift = (0, 0, Evidence::Drift { ppm });
        audit([drift, leased(0, 0, 0, 10_000), leased(at_s, 1, 1, 600)]).violations.lease
    };
    assert_eq!([claim_at(9_999, 0.0), claim_at(10_000, 0.0)], [1, 0]);
    assert_eq!([claim_at(10_001, -200.0), claim_at(10_003, -200.0)], [1, 0]);
}

#[test]
fn a_lease_covers_its_lot_or_reaches_the_deadline() {
    let violations = |at_s, length_s| audit([leased(at_s, 0, 0, length_s)]).violations.lease;
    assert_eq!([violations(0, 600), violations(0, 590)], [0, 1]);
    assert_eq!([violations(3_500, 100), violations(3_500, 90)], [0, 1]);
}

#[test]
fn only_later_runs_count_as_duplicates() {
    let ran = |node, began, ended| {
        (ended, node, Evidence::Ran(Run { name: "t".into(), began, output: None }))
    };
    let report = audit([ran(1, 10_000, 30_000), ran(0, 0, 80_000)]);
    assert_eq!((report.duplicate_share, report.wasted_slot_s, report.most_runs), (0.2, 20.0, 2));
}

#[test]
fn a_delivery_has_a_path_only_if_the_plan_can_reach_its_node() {
    let task = "name = 't'\ninputs = []\ndeliver = ['rover-1', 'rover-2']";
    let it = audit_of(&Setting { blocks: "", nodes: "", task }, []).deliveries;
    assert_eq!((it.wanted, it.with_path, it.on_time), (2, 1, 0));
}

fn causes(report: &Report) -> Vec<String> {
    report.late.keys().map(ToString::to_string).collect()
}

#[test]
fn the_loss_of_a_home_is_not_blamed_on_anything_else() {
    let destroy = |at| (at, 0, Evidence::Fault(FaultKind::Destroy));
    let copies = || [0, 1, 2].map(|node| stored(node, result(1, "t"))).into_iter();
    let finished = audit(copies().chain([is_final(0, 0, "t"), destroy(MINUTE)]));
    assert_eq!((finished.on_time, finished.accepted, causes(&finished).len()), (1, 1, 0));
    let halfway = audit_of(&UNFINISHED, copies().chain([is_final(0, 0, "t"), destroy(MINUTE)]));
    assert_eq!(causes(&halfway), ["on time at a lost home", "home lost"]);
    assert!(!finished.to_string().contains("late  "), "{finished}");
    assert_eq!(causes(&audit(copies().chain([destroy(MINUTE)]))), ["home lost"]);
    assert_eq!(causes(&audit(copies().chain([destroy(61 * MINUTE)]))), ["votes"]);
}

#[test]
fn a_report_goes_by_amended_priorities_and_deadlines() {
    let setting = Setting {
        blocks: "[[produce]]\nnode = 'rover-1'\nname = 'raw'\nsize = '1 B'\nfrom = '2h'\nto = '2h'\n\
                 [[amend]]\nat = '1m'\nnode = 'rover-1'\nplan = 'p'\npriority = 9\ndeadline = '5h'",
        nodes: "",
        task: "name = 't'\ninputs = ['raw']",
    };
    let report = audit_of(&setting, []);
    assert_eq!((report.by_priority.keys().next(), report.ceiling.on_time), (Some(&9), 1));
    assert!(!report.to_string().contains("median"), "{report}");
}
