//! A planner may name one version of a result, with its tag.

use super::*;

fn survey(map: &str, library: &str) -> PlanDef {
    small("p", &[("map", map, &[]), ("library", library, &[])])
}

fn current(bench: &Bench, name: &str) -> String {
    bench.hosts[0].node.inspect(0).latest(name).unwrap()
}

/// Those of the task that now stands for the name.
fn inputs(bench: &Bench, name: &str) -> Vec<String> {
    let node = bench.hosts[0].node.inspect(0);
    let task = node.producer(&current(bench, name)).unwrap();
    node.plan(task.plan).unwrap().inputs(task.index)
}

pub(super) fn is_current(bench: &Bench, name: &str) -> bool {
    let node = bench.hosts[0].node.inspect(0);
    let task = node.producer(name).unwrap();
    node.ancestry([task.plan].into_iter()).check([task].into_iter()).is_ok()
}

pub(super) fn redo(bench: &mut Bench, plan: PlanId, name: &str) {
    let kin = bench.hosts[0].node.inspect(0).kin_to_redo(plan, &[]).unwrap();
    bench.submit(0, kin.redo((plan, 0..1), name, &[], Vec::new()).unwrap().def());
}

#[test]
fn a_task_keeps_the_versions_that_it_names_and_so_does_its_redo() {
    let mut bench = Bench::new();
    let p = bench.submit(0, &survey("1", "old"));
    let [second, third] = ["2", "3"].map(|word| {
        revise(&mut bench, 0, p, survey(word, "old")).unwrap();
        current(&bench, "map")
    });
    let file = small("q", &[("difference", "", &[&second, &third, "library"])]);
    let q = bench.submit(0, &file);
    redo(&mut bench, q, "b");
    for (map, library, to_run) in [("3", "old", 0), ("3", "new", 3), ("4", "new", 1), ("5", "", 4)]
    {
        assert_eq!(revise(&mut bench, 0, p, survey(map, library)).unwrap()[1], to_run);
        for name in ["difference", "b/difference"] {
            assert_eq!(inputs(&bench, name), [&*second, &third, &current(&bench, "library")]);
        }
        assert_eq!(revise(&mut bench, 0, q, file.clone()), Ok([1, 0, 0]));
    }
}

#[test]
fn a_redo_follows_an_input_whose_tag_no_planner_wrote() {
    let mut bench = Bench::new();
    let p = bench.submit(0, &survey("1", "old"));
    revise(&mut bench, 0, p, survey("2", "old")).unwrap();
    let q = bench.submit(0, &small("q", &[("goal", "", &[]), ("route", "", &["map", "goal"])]));
    redo(&mut bench, q, "b");
    for word in ["3", "4"] {
        revise(&mut bench, 0, p, survey(word, "old")).unwrap();
        assert_eq!(inputs(&bench, "b/route"), [&current(&bench, "map"), "b/goal"]);
    }
}

#[test]
fn a_corrected_file_keeps_a_named_version_whose_tag_another_input_is_given() {
    let mut bench = Bench::new();
    let p = bench.submit(0, &survey("1", "old"));
    revise(&mut bench, 0, p, survey("2", "new")).unwrap();
    let (q, second) = (bench.submit(0, &small("q", &[("route", "", &[])])), current(&bench, "map"));
    revise(&mut bench, 0, q, small("q", &[("route", "", &[&second, "library"])])).unwrap();
    revise(&mut bench, 0, p, survey("3", "new")).unwrap();
    assert_eq!(inputs(&bench, "route")[0], second, "the named version is swapped");
}

/// `b/route` names a version of the map, and `route` has no argument.
fn revise_under_a_namesake(argument: &str) {
    let mut bench = Bench::new();
    let file = |word| small("p", &[("map", word, &[]), ("route", "", &["map"])]);
    let p = bench.submit(0, &file("1"));
    revise(&mut bench, 0, p, file("2")).unwrap();
    let second = current(&bench, "map");
    bench.submit(0, &small("b", &[("b/route", argument, &[&second])]));
    revise(&mut bench, 0, p, file("3")).unwrap();
    assert_eq!(inputs(&bench, "b/route"), [second], "the named version is swapped");
    assert!(is_current(&bench, "b/route"));
}

#[test]
fn a_task_that_is_only_named_like_a_redo_keeps_its_version() {
    revise_under_a_namesake("other");
}

#[test]
fn a_task_that_is_written_just_like_a_redo_keeps_its_version() {
    revise_under_a_namesake("");
}

#[test]
fn a_redo_that_crosses_a_second_revision_of_its_input_is_outdated() {
    let mut bench = Bench::new();
    bench.link_all();
    let p = bench.submit(0, &survey("1", "old"));
    revise(&mut bench, 0, p, survey("2", "old")).unwrap();
    finish(&mut bench, [p, p]);
    let file = Plan::new(survey("3", "old"), &bench.fleet).unwrap();
    let crossing = bench.hosts[0].node.inspect(0).kin(p, Some(&file)).unwrap().revise(&file);
    let q = bench.submit(0, &small("q", &[("route", "", &["map"])]));
    redo(&mut bench, q, "b");
    assert!(is_current(&bench, "b/route"));
    bench.submit(0, crossing.unwrap().plan.unwrap().def());
    assert!(!is_current(&bench, "b/route"), "it passes for the latest");
}

#[test]
fn an_unchanged_task_that_names_a_version_is_kept_beside_a_reader_of_the_plain_name() {
    let mut bench = Bench::new();
    let p = bench.submit(0, &survey("1", "old"));
    revise(&mut bench, 0, p, survey("2", "old")).unwrap();
    let second = current(&bench, "map");
    let file = |word| {
        small("q", &[("title", "", &[]), ("route", word, &["map"]), ("figure", word, &[&second])])
    };
    let q = bench.submit(0, &file("grey"));
    assert_eq!(revise(&mut bench, 0, q, file("colour")), Ok([1, 2, 0]));
    assert_eq!(revise(&mut bench, 0, q, file("colour")), Ok([3, 0, 0]));
}

#[test]
fn a_redo_reads_as_it_did_though_its_original_gains_or_loses_a_tag() {
    for was_named in [false, true] {
        let mut bench = Bench::new();
        let p = bench.submit(0, &survey("1", "old"));
        revise(&mut bench, 0, p, survey("2", "old")).unwrap();
        let second = current(&bench, "map");
        let file = |names| small("q", &[("route", "", &[if names { &second } else { "map" }])]);
        let q = bench.submit(0, &file(was_named));
        redo(&mut bench, q, "b");
        revise(&mut bench, 0, q, file(!was_named)).unwrap();
        revise(&mut bench, 0, p, survey("3", "old")).unwrap();
        let wanted = if was_named { second } else { current(&bench, "map") };
        assert_eq!(inputs(&bench, "b/route"), [wanted]);
    }
}

#[test]
fn a_redo_that_release_0_5_made_of_a_revisions_task_follows_its_input() {
    let mut bench = Bench::new();
    let p = bench.submit(0, &survey("1", "old"));
    bench.submit(0, &small("q", &[("route", "", &["map"])]));
    revise(&mut bench, 0, p, survey("2", "old")).unwrap();
    let redone = format!("again/{}", current(&bench, "route"));
    bench.submit(0, &small("again", &[(&redone, "", &[&current(&bench, "map")])]));
    revise(&mut bench, 0, p, survey("3", "old")).unwrap();
    assert_eq!(inputs(&bench, &redone), [current(&bench, "map")]);
}
