//! Which tasks stand when plans that read each other are revised, also on nodes that cannot talk.

use corvid_core::io::Sealing;
use corvid_core::time::SOL;

use corvid_core::plan::{BlockKey, Output};

use super::*;
use crate::known_issues::on;

fn meshes(word: &str) -> PlanDef {
    small("p", &[("mesh", word, &[])])
}

fn stands_for(bench: &Bench, name: &str) -> Result<String, String> {
    bench.hosts[0].node.inspect(0).latest(name).map_err(|fork| fork.to_string())
}

#[test]
fn a_dropped_task_stays_dropped_when_its_input_is_revised() {
    for node in [0, 1] {
        let mut bench = Bench::new();
        let p = bench.submit(0, &meshes("1"));
        let q = bench.submit(1, &small("q", &[("hazard", "", &["mesh"])]));
        meet(&mut bench);
        revise(&mut bench, node, q, small("q", &[("route", "", &[])])).unwrap();
        for word in ["2", "3"] {
            assert_eq!(revise(&mut bench, 0, p, meshes(word)).unwrap()[1], 1 + node as u32);
        }
        meet(&mut bench);
        assert!(stands_for(&bench, "hazard").unwrap_err().contains("was dropped"));
        assert_eq!(latest(&bench, q).len(), 1);
        assert_eq!(revise(&mut bench, 0, p, meshes("4")), Ok([0, 1, 0]));
    }
}

#[test]
fn a_fork_that_holds_a_correction_is_left_to_its_own_plan() {
    let mut bench = Bench::new();
    let maps = |word| small("q", &[("map", word, &["mesh"]), ("route", "", &["map", "mesh"])]);
    let (p, q) = (bench.submit(0, &meshes("1")), bench.submit(1, &maps("wrong")));
    meet(&mut bench);
    revise(&mut bench, 1, q, maps("right")).unwrap();
    revise(&mut bench, 1, p, meshes("2")).unwrap();
    revise(&mut bench, 0, p, meshes("3")).unwrap();
    meet(&mut bench);
    assert_eq!(revise(&mut bench, 0, p, meshes("4")), Ok([0, 1, 0]));
    assert!(stands_for(&bench, "map").unwrap_err().contains("could not talk"));
    assert_eq!(revise(&mut bench, 0, q, maps("right")), Ok([0, 2, 0]));
    bench.link_all();
    finish(&mut bench, [p, q]);
}

#[test]
fn a_name_that_two_nodes_add_is_a_fork_until_one_more_revision() {
    let file = |word| small("p", &[("mesh", "1", &[]), ("map", word, &["mesh"])]);
    for words in [&["right"][..], &["near", "right"]] {
        let mut bench = Bench::new();
        let p = bench.submit(0, &meshes("1"));
        meet(&mut bench);
        revise(&mut bench, 1, p, file("wrong")).unwrap();
        for word in words {
            revise(&mut bench, 0, p, file(word)).unwrap();
        }
        meet(&mut bench);
        assert!(stands_for(&bench, "map").unwrap_err().contains("could not talk"));
        assert_eq!(revise(&mut bench, 0, p, file("right")), Ok([1, 1, 0]));
        assert!(stands_for(&bench, "map").unwrap().starts_with("map@"));
    }
}

#[test]
fn a_reader_is_taken_along_however_long_before_its_input_it_was_submitted() {
    let mut bench = Bench::new();
    let q = bench.submit(0, &small("q", &[("mosaic", "", &["mesh"])]));
    bench.wait(8 * SOL);
    bench.link_all();
    let p = bench.submit(0, &meshes("1"));
    finish(&mut bench, [p, q]);
    bench.wait(HOUR);
    assert_eq!(revise(&mut bench, 0, p, meshes("2")), Ok([0, 2, 0]));
}

fn release_and_delete(bench: &mut Bench, name: &str) {
    bench.command(0, Command::Release { prefixes: Vec::new(), names: vec![name.into()] }).unwrap();
    assert!(bench.run_until(|it| it.hosts.iter().all(|host| host.node.locate(name).is_none())));
}

#[test]
fn a_followers_input_that_was_released_and_deleted_is_made_again() {
    let mut bench = Bench::new();
    bench.link_all();
    let p = bench.submit(0, &meshes("1"));
    let q = bench.submit(0, &small("q", &[("mask", "", &[]), ("map", "", &["mesh", "mask"])]));
    finish(&mut bench, [p, q]);
    release_and_delete(&mut bench, "mask");
    assert_eq!(revise(&mut bench, 0, p, meshes("2")), Ok([0, 3, 0]));
    finish(&mut bench, [p, q]);
}

/// A mask of a frame that is then deleted, and a map that reads the mask and `mesh`.
fn maps(word: &str) -> PlanDef {
    let file = small("q", &[("mask", "", &["raw/frame"]), ("map", word, &["mask", "mesh"])]);
    PlanDef { blocks: file.blocks.iter().map(|it| on(0, it.clone())).collect(), ..file }
}

/// Node 5 has no copy of the mask, and hears that it is released.
fn release_the_mask_and_delete_its_frame(bench: &mut Bench) {
    bench.link_all();
    let release = Command::Release { prefixes: Vec::new(), names: vec!["mask".into()] };
    bench.command(0, release).unwrap();
    release_and_delete(bench, "raw/frame");
    let has_mask = |node: usize| bench.hosts[node].node.locate("mask").is_some();
    assert_eq!([0, 5].map(has_mask), [true, false]);
}

#[test]
fn a_revision_keeps_a_released_result_that_a_waiting_task_holds() {
    for is_own in [false, true] {
        let mut bench = Bench::new();
        bench.link_among(0..5);
        bench.put(0, "raw/frame", "frame");
        let meshes = |word| small("p", &[("mesh", word, &["raw/go"])]);
        let (p, q) = (bench.submit(0, &meshes("1")), bench.submit(0, &maps("1")));
        assert!(bench.run_until(|it| !it.finals.is_empty()));
        release_the_mask_and_delete_its_frame(&mut bench);
        let (plan, file) = if is_own { (q, maps("2")) } else { (p, meshes("2")) };
        revise(&mut bench, 5, plan, file).unwrap();
        let is_gone = |it: &Bench| it.hosts.iter().all(|host| host.node.locate("mask").is_none());
        assert!(!bench.run_until(is_gone), "the mask is deleted, by its own plan: {is_own}");
        bench.put(0, "raw/go", "go");
        finish(&mut bench, [p, q]);
    }
}

#[test]
fn a_revision_keeps_a_released_result_that_cannot_be_made_again() {
    for is_own in [false, true] {
        let mut bench = Bench::new();
        bench.link_among(0..5);
        bench.put(0, "raw/frame", "frame");
        let (p, q) = (bench.submit(0, &meshes("1")), bench.submit(0, &maps("1")));
        finish(&mut bench, [p, q]);
        let pin = Command::Pin { node: NodeId(0), names: vec!["mask".into()], keep: true };
        bench.command(0, pin).unwrap();
        release_the_mask_and_delete_its_frame(&mut bench);
        let (plan, file) = if is_own { (q, maps("2")) } else { (p, meshes("2")) };
        revise(&mut bench, 5, plan, file).unwrap();
        finish(&mut bench, [p, q]);
        assert!(stands_for(&bench, "map").unwrap().starts_with("map@"));
    }
}

#[test]
fn a_skipped_task_that_is_cancelled_is_not_taken_along() {
    let mut bench = Bench::new();
    bench.put(0, "raw/frame", "frame");
    let meshes = |input| small("p", &[("mesh", "", &[input])]);
    let p = bench.submit(0, &meshes("raw/farme"));
    let q = bench.submit(0, &small("q", &[("map", "", &["mesh"])]));
    let sealing = Sealing { prefix: "raw/".into(), empty: false, partial: true };
    bench.command(0, Command::Seal(sealing)).unwrap();
    bench.link_all();
    assert!(bench.run_until(|it| latest(it, q)[0].stage == Stage::Skipped));
    order(&mut bench, 0, q, Order::Cancel);
    assert_eq!(revise(&mut bench, 0, p, meshes("raw/frame")), Ok([0, 1, 0]));
}

#[test]
fn a_followers_deleted_input_from_a_third_plan_is_made_again() {
    let mut bench = Bench::new();
    bench.link_all();
    let p = bench.submit(0, &meshes("1"));
    bench.submit(0, &small("r", &[("mask", "", &[])]));
    let q = bench.submit(0, &small("q", &[("map", "", &["mesh", "mask"])]));
    let is_done = |bench: &Bench| latest(bench, q).iter().all(|it| it.stage == Stage::Accepted);
    assert!(bench.run_until(is_done));
    release_and_delete(&mut bench, "mask");
    revise(&mut bench, 0, p, meshes("2")).unwrap();
    assert!(!is_done(&bench));
    assert!(bench.run_until(is_done), "the follower waits for the deleted result");
}

/// Revises the mesh, after the mask and the frame from which `rocks` was made are deleted.
fn revise_beside_a_result_that_cannot_be_made_again() -> (Bench, PlanId) {
    let mut bench = Bench::new();
    bench.link_all();
    bench.put(0, "raw/frame", "frame");
    let p = bench.submit(0, &meshes("1"));
    let file = small(
        "q",
        &[("mask", "", &[]), ("rocks", "", &["raw/frame", "mask"]), ("map", "", &["mesh", "mask"])],
    );
    let q = bench.submit(0, &file);
    finish(&mut bench, [p, q]);
    release_and_delete(&mut bench, "raw/frame");
    release_and_delete(&mut bench, "mask");
    revise(&mut bench, 0, p, meshes("2")).unwrap();
    (bench, q)
}

#[test]
fn a_followers_input_is_not_made_again_at_the_cost_of_an_accepted_result() {
    let (bench, _) = revise_beside_a_result_that_cannot_be_made_again();
    assert_eq!(stands_for(&bench, "rocks").unwrap(), "rocks");
}

#[test]
fn that_follower_is_stuck_so_that_nobody_waits_for_it() {
    let (mut bench, q) = revise_beside_a_result_that_cannot_be_made_again();
    let map = latest(&bench, q).into_iter().find(|it| it.stage != Stage::Accepted).unwrap().task;
    let is_stuck = |bench: &Bench| {
        let view = bench.hosts[0].node.inspect(0);
        view.with_suppliers(view.plan_state(map.plan).unwrap()).obstacle(map.index).is_some()
    };
    assert!(bench.run_until(is_stuck));
}

#[test]
#[should_panic(expected = "the map waits for the mask")]
fn a_follower_runs_though_its_deleted_input_has_a_reader_that_cannot() {
    let (mut bench, q) = revise_beside_a_result_that_cannot_be_made_again();
    let is_done = |bench: &Bench| latest(bench, q).iter().all(|it| it.stage == Stage::Accepted);
    assert!(bench.run_until(is_done), "the map waits for the mask");
}

#[test]
fn a_node_that_took_a_plan_over_leads_its_revision() {
    let mut bench = Bench::new();
    bench.link_all();
    let p = bench.submit(0, &meshes("1"));
    finish(&mut bench, [p, p]);
    bench.command(1, Command::TakeOver(p)).unwrap();
    revise(&mut bench, 1, p, meshes("2")).unwrap();
    let node = bench.hosts[1].node.inspect(0);
    let revision = node.plan_state(node.plans_named("p@r1")[0]).unwrap();
    assert_eq!(revision.homes, [NodeId(1), NodeId(0)]);
}

#[test]
fn a_follower_is_delivered_to_every_home_of_its_plan() {
    let mut bench = Bench::new();
    bench.link_all();
    let routes = |word| small("q", &[("route", word, &["mesh"])]);
    let (p, q) = (bench.submit(0, &meshes("1")), bench.submit(5, &routes("1")));
    for (plan, file) in [(q, routes("2")), (p, meshes("2"))] {
        finish(&mut bench, [p, q]);
        revise(&mut bench, 0, plan, file).unwrap();
    }
    let (node, task) = (bench.hosts[0].node.inspect(0), latest(&bench, q)[0].task);
    assert!(node.plan(task.plan).unwrap().deliver(task.index).contains(&NodeId(5)));
}

#[test]
fn a_plans_own_input_is_not_made_again_at_the_cost_of_an_accepted_result() {
    let mut bench = Bench::new();
    bench.link_all();
    for name in ["raw/frame", "raw/other"] {
        bench.put(0, name, name);
        meet(&mut bench);
        bench.link_all();
    }
    let file = |frame, word, mask| {
        let mut tasks = vec![("mask", "", &[][..]), (mask, "", &[])];
        tasks.dedup();
        let readers = [("rocks", "", &[frame, "mask"][..]), ("map", word, &[mask])];
        small("q", &[&tasks[..], &readers].concat())
    };
    let q = bench.submit(0, &file("raw/frame", "1", "mask"));
    finish(&mut bench, [q, q]);
    release_and_delete(&mut bench, "raw/frame");
    release_and_delete(&mut bench, "mask");
    let refusal = revise(&mut bench, 0, q, file("raw/frame", "2", "mask")).unwrap_err();
    assert!(refusal.contains("would replace the accepted rocks"), "{refusal}");
    assert_eq!(revise(&mut bench, 0, q, file("raw/frame", "2", "copy")), Ok([2, 2, 0]));
    assert!(bench.run_until(|it| latest(it, q).iter().all(|it| it.stage == Stage::Accepted)));
    assert_eq!(stands_for(&bench, "rocks").unwrap(), "rocks");
    assert_eq!(revise(&mut bench, 0, q, file("raw/other", "2", "copy")), Ok([2, 2, 0]));
}

#[test]
fn a_result_that_cannot_be_made_again_is_kept_if_the_file_names_the_version_that_it_read() {
    let mut bench = Bench::new();
    bench.link_all();
    bench.put(0, "raw/frame", "frame");
    let file = |mesh: &str| small("q", &[("figure", "", &["raw/frame", mesh])]);
    let (p, q) = (bench.submit(0, &meshes("1")), bench.submit(0, &file("mesh")));
    revise(&mut bench, 0, p, meshes("2")).unwrap();
    finish(&mut bench, [p, q]);
    release_and_delete(&mut bench, "raw/frame");
    let named = file(&stands_for(&bench, "mesh").unwrap());
    assert_eq!(revise(&mut bench, 0, q, named), Ok([1, 0, 0]));
}

/// Adds a second output to the mesh. The map reads the first, and a frame.
fn add_an_output(deletes_frame: bool) -> [u32; 3] {
    let mut bench = Bench::new();
    bench.link_all();
    bench.put(0, "raw/frame", "frame");
    let file = |names: &[&str]| {
        let mut file = small("p", &[("map", "", &["raw/frame", "mesh/coarse"])]);
        for (own, &name) in (0..).zip(names) {
            let names = names.iter().map(|&it| it.into()).collect();
            let output = Output { names, own, file: name.into(), on_request: false };
            let (name, keys) = (format!("mesh/{name}"), [BlockKey::Output(output)].into());
            file.blocks.push(BlockDef { name, keys, ..block("", 1, &[], false) });
        }
        file
    };
    let p = bench.submit(0, &file(&["coarse"]));
    finish(&mut bench, [p, p]);
    if deletes_frame {
        release_and_delete(&mut bench, "raw/frame");
    }
    revise(&mut bench, 0, p, file(&["coarse", "fine"])).unwrap()
}

#[test]
fn an_added_output_takes_the_others_along_unless_that_strands_an_accepted_result() {
    assert_eq!([false, true].map(add_an_output), [[0, 3, 0], [2, 1, 0]]);
}

#[test]
#[should_panic(expected = "the new output runs alone")]
fn an_added_output_is_checked_against_one_that_must_stay() {
    assert!(add_an_output(true)[1] > 1, "the new output runs alone");
}

#[test]
fn a_revised_plans_result_is_not_made_again_at_the_cost_of_an_old_reader() {
    let mut bench = Bench::new();
    bench.link_all();
    bench.put(0, "raw/frame", "frame");
    let masks = |word| small("r", &[("mask", "", &[]), ("slope", word, &[])]);
    let r = bench.submit(0, &masks("1"));
    let s = bench.submit(0, &small("s", &[("rocks", "", &["raw/frame", "mask"])]));
    revise(&mut bench, 0, r, masks("2")).unwrap();
    finish(&mut bench, [r, s]);
    release_and_delete(&mut bench, "raw/frame");
    for _ in 0..40 {
        bench.wait(SOL);
        bench.drain();
    }
    let slope = stands_for(&bench, "slope").unwrap();
    let maps = |word| small("p", &[("map", word, &["mask", &slope])]);
    let p = bench.submit(0, &maps("1"));
    finish(&mut bench, [p, r]);
    release_and_delete(&mut bench, "mask");
    revise(&mut bench, 0, p, maps("2")).unwrap();
    let rocks = TaskId { plan: s, index: 0 };
    assert_eq!(bench.hosts[0].node.inspect(0).taint().validity(rocks).outdated, None);
    assert_eq!(stands_for(&bench, "rocks").unwrap(), "rocks");
}

#[test]
fn a_drop_that_crossed_a_revision_is_settled_by_the_file_that_dropped_it() {
    let mut bench = Bench::new();
    let without = small("p", &[("mesh", "2", &[])]);
    let with = |word| small("p", &[("mesh", "1", &[]), ("map", word, &["mesh"])]);
    let p = bench.submit(0, &with("1"));
    meet(&mut bench);
    revise(&mut bench, 0, p, without.clone()).unwrap();
    revise(&mut bench, 1, p, with("2")).unwrap();
    meet(&mut bench);
    let map = latest(&bench, p)[1].task;
    assert!(bench.hosts[0].node.inspect(0).taint().validity(map).outdated.is_some());
    assert_eq!(revise(&mut bench, 0, p, without.clone()), Ok([1, 0, 1]));
    for _ in 0..5 {
        meet(&mut bench);
        bench.wait(SOL);
        bench.restart(0, bench.hosts[0].disk.clone());
    }
    for node in [0, 1] {
        assert!(
            bench.hosts[node].node.inspect(0).latest("map").is_err_and(|it| it.names.is_empty())
        );
        assert_eq!(revise(&mut bench, node, p, without.clone()), Ok([1, 0, 0]));
    }
}

#[test]
fn a_withdrawal_by_node_finds_every_version_that_a_task_has_had() {
    let mut bench = Bench::new();
    bench.link_all();
    let routes = |word| small("q", &[("route", word, &["mesh"])]);
    let (p, q) = (bench.submit(0, &meshes("1")), bench.submit(0, &routes("1")));
    let mut versions = vec![latest(&bench, q)[0].task];
    for (plan, file) in [(q, routes("2")), (p, meshes("2")), (q, routes("3"))] {
        revise(&mut bench, 0, plan, file).unwrap();
        versions.push(latest(&bench, q)[0].task);
    }
    let parts = bench.hosts[0].node.inspect(0).kin(q, None).unwrap().parts_ever(q);
    let revised = versions[1..].iter().map(|it| (it.plan, vec![it.alone()]));
    assert_eq!(parts, revised.collect());
}
