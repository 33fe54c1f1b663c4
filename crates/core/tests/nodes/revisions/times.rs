//! What a revision makes of starts, deadlines and the times of editions.

use corvid_core::plan::{BlockKey, Draft, Editions, Health, Rating, Relative, Repeat};
use corvid_core::time::{Millis, SECOND, SOL};

use super::*;

fn gather(name: &str, inputs: &[&str], at: Millis) -> BlockDef {
    let keys = [BlockKey::Editions(Editions { at: vec![at], least_percent: 0 })].into();
    BlockDef { name: name.into(), gather: true, keys, ..block("", 1, inputs, false) }
}

/// The time of the first edition of what now stands for the name.
fn first_edition(bench: &mut Bench, name: &str) -> Millis {
    let name = bench.hosts[0].node.inspect(0).latest(name).unwrap();
    let reports = |it: &Bench| it.hosts[0].node.inspect(0).edition_list(&name).reports();
    assert!(bench.run_until(|it| !reports(it).is_empty()), "{name} has no edition");
    bench.now
}

#[test]
fn an_unfinished_task_follows_a_new_start_or_home() {
    for key in [PlanKey::Start(3 * SOL), PlanKey::Start(HOUR), PlanKey::Home(NodeId(1))] {
        let mut bench = Bench::new();
        let mut file = small("p", &[("mesh", "", &["raw/none"])]);
        if matches!(key, PlanKey::Start(_)) {
            file.keys.insert(PlanKey::Start(SOL));
        }
        let p = bench.submit(0, &file);
        assert_eq!(revise(&mut bench, 0, p, file.clone()), Ok([1, 0, 0]));
        file.keys = [key].into();
        assert_eq!(revise(&mut bench, 0, p, file.clone()), Ok([0, 1, 0]));
        assert_eq!(revise(&mut bench, 0, p, file), Ok([1, 0, 0]));
    }
}

#[test]
fn another_plans_edition_keeps_its_time() {
    let mut bench = Bench::new();
    bench.link_all();
    bench.drain();
    bench.put(0, "raw/1", "frame");
    let meshes = |word| small("p", &[("mesh", word, &["raw/none"])]);
    let p = bench.submit(0, &meshes("1"));
    let maps = plan(0..4, vec![gather("map", &["mesh", "raw/1"], 3 * HOUR)]);
    let q = bench.submit(0, &maps);
    for word in ["2", "3"] {
        bench.wait(HOUR);
        revise(&mut bench, 0, p, meshes(word)).unwrap();
    }
    assert_eq!(revise(&mut bench, 0, q, maps), Ok([1, 0, 0]));
    assert_eq!(first_edition(&mut bench, "map") / HOUR, 3);
}

#[test]
fn a_revised_reader_of_a_gather_still_has_its_editions() {
    let mut bench = Bench::new();
    bench.link_all();
    bench.drain();
    bench.put(0, "raw/1", "frame");
    let file = |word| {
        let mut file = small("p", &[("slope", "", &["map"]), ("route", word, &["slope"])]);
        file.blocks.push(gather("map", &["raw/1", "raw/2"], 3 * HOUR));
        file
    };
    let p = bench.submit(0, &file("wrong"));
    bench.wait(2 * HOUR);
    revise(&mut bench, 0, p, file("right")).unwrap();
    assert_eq!(revise(&mut bench, 0, p, file("right")), Ok([3, 0, 0]));
    assert_eq!(first_edition(&mut bench, "route") / HOUR, 3);
}

#[test]
fn a_revised_repeat_is_due_from_now_and_keeps_the_times_of_its_editions() {
    let mut bench = Bench::new();
    bench.link_all();
    bench.drain();
    bench.put(0, "raw/1", "frame");
    let fleet = bench.fleet.clone();
    let daily = |input| {
        let repeat = Repeat { variable: "sol".into(), period: SOL, ..Repeat::default() };
        let blocks = [gather("map/{sol}", &["raw/1", input], 6 * HOUR)];
        let plan = Draft::from_iter(blocks).into_standing("p".into(), vec![], repeat, &fleet);
        plan.unwrap().def().clone()
    };
    let p = bench.submit(0, &daily("raw/wrong"));
    bench.wait(4 * HOUR);
    assert_eq!(revise(&mut bench, 0, p, daily("raw/wrong")), Ok([1, 0, 0]));
    assert_eq!(revise(&mut bench, 0, p, daily("raw/2")), Ok([0, 1, 0]));
    assert_eq!(first_edition(&mut bench, "map/0") / HOUR, 6);
    assert_eq!(revise(&mut bench, 0, p, daily("raw/2")), Ok([1, 0, 0]));
    bench.put(0, "raw/2", "frame");
    finish(&mut bench, [p, p]);
    let cell = bench.hosts[0].node.ledger().task(latest(&bench, p)[0].task).unwrap();
    assert_eq!(cell.timing, corvid_core::ledger::timing::Timing::OnTime);
}

fn ahead(word: &str) -> PlanDef {
    PlanDef { keys: [PlanKey::Start(SOL)].into(), ..small("p", &[("targets", word, &[])]) }
}

#[test]
fn each_revision_of_a_plan_that_is_ahead_takes_its_readers_along() {
    let mut bench = Bench::new();
    let p = bench.submit(0, &ahead("1"));
    let q = bench.submit(0, &small("q", &[("route", "", &["targets"])]));
    for word in ["2", "3"] {
        assert_eq!(revise(&mut bench, 0, p, ahead(word)), Ok([0, 2, 0]));
    }
    bench.wait(SOL);
    bench.link_all();
    finish(&mut bench, [p, q]);
}

/// A gather that lacks an input, and a task that reads it and `targets`.
fn routes(word: &str) -> PlanDef {
    let mut file = small("q", &[("route", "", &["map", "targets"])]);
    let map = gather("map", &["raw/1", "raw/2"], 3 * HOUR);
    file.blocks.push(BlockDef { args: vec![word.into()], ..map });
    file
}

#[test]
fn a_revision_that_is_ahead_holds_back_no_gather_of_another_plan() {
    let mut bench = Bench::new();
    bench.link_all();
    bench.drain();
    bench.put(0, "raw/1", "frame");
    let p = bench.submit(0, &ahead("1"));
    bench.submit(0, &routes(""));
    revise(&mut bench, 0, p, ahead("2")).unwrap();
    assert_eq!(first_edition(&mut bench, "map") / HOUR, 3);
}

#[test]
fn a_home_still_makes_its_editions_after_a_revision_on_another_node() {
    for is_own in [false, true] {
        let mut bench = Bench::new();
        let targets = |word| small("p", &[("targets", word, &[])]);
        let (p, q) = (bench.submit(5, &targets("1")), bench.submit(0, &routes("1")));
        meet(&mut bench);
        let (plan, file) = if is_own { (q, routes("2")) } else { (p, targets("2")) };
        revise(&mut bench, 5, plan, file).unwrap();
        meet(&mut bench);
        bench.link_all();
        bench.drain();
        bench.put(0, "raw/1", "frame");
        assert_eq!(first_edition(&mut bench, "map") / HOUR, 3);
        assert!(bench.hosts[5].node.locate("raw/1").is_none());
    }
}

#[test]
fn a_redo_keeps_a_start_that_is_ahead() {
    let mut bench = Bench::new();
    let p = bench.submit(0, &ahead("1"));
    for start in [Some(SOL), None] {
        let kin = bench.hosts[0].node.inspect(bench.now).kin_to_redo(p, &[]).unwrap();
        assert_eq!(kin.redo((p, 0..1), "b", &[], Vec::new()).unwrap().def().start(), start);
        bench.wait(SOL + HOUR);
    }
}

#[test]
fn a_repeat_that_is_made_after_a_revision_reads_its_result() {
    let mut bench = Bench::new();
    bench.link_all();
    let library = |word| small("p", &[("library", word, &[])]);
    let p = bench.submit(0, &library("wrong"));
    let repeat = Repeat { variable: "sol".into(), period: SOL, ..Repeat::default() };
    let draft = Draft::from_iter(small("", &[("map/{sol}", "", &["library"])]).blocks);
    let daily = draft.into_standing("daily".into(), vec![], repeat, &bench.fleet).unwrap();
    bench.submit(0, daily.def());
    revise(&mut bench, 0, p, library("right")).unwrap();
    let maker = |it: &Bench, name: &str| it.hosts[0].node.inspect(0).producer(name);
    let name = (0..99).map(|sol| format!("map/{sol}")).find(|it| maker(&bench, it).is_none());
    for _ in 0..48 {
        bench.wait(HOUR);
        bench.drain();
    }
    let (task, node) = (maker(&bench, &name.unwrap()).unwrap(), bench.hosts[0].node.inspect(0));
    let inputs = node.plan(task.plan).unwrap().inputs(task.index);
    assert_eq!(inputs, [node.latest("library").unwrap()], "a new repeat reads the replaced result");
}

/// A revised gather and the time of its edition. The home has two inputs, and the revising node has one.
fn revised_elsewhere() -> (Bench, Millis) {
    let mut bench = Bench::new();
    let maps = |last| plan(0..4, vec![gather("map", &["raw/1", "raw/2", "raw/3", last], 3 * HOUR)]);
    let q = bench.submit(0, &maps("raw/wrong"));
    meet(&mut bench);
    let due = bench.now + 3 * HOUR;
    revise(&mut bench, 5, q, maps("raw/4")).unwrap();
    meet(&mut bench);
    for (node, name) in [(0, "raw/1"), (0, "raw/2"), (5, "raw/3")] {
        bench.put(node, name, name);
    }
    bench.wait(MINUTE);
    bench.drain();
    (bench, due)
}

fn pass(bench: &mut Bench, due: Millis) {
    while bench.now < due + MINUTE {
        bench.wait(if bench.now + 2 * MINUTE < due { MINUTE } else { SECOND });
        bench.drain();
    }
}

fn most_inputs(bench: &Bench) -> u32 {
    let node = bench.hosts[0].node.inspect(0);
    node.edition_list(&node.latest("map").unwrap()).reports()[0].has
}

#[test]
fn a_short_edition_of_the_revising_node_does_not_keep_the_home_from_making_its_own() {
    let (mut bench, due) = revised_elsewhere();
    bench.restart_with_wall(0, bench.hosts[0].disk.clone(), bench.now - 3 * SECOND);
    bench.link_all();
    pass(&mut bench, due);
    assert!(most_inputs(&bench) >= 2);
}

#[test]
fn a_home_that_is_late_for_an_edition_makes_its_own_too() {
    let (mut bench, due) = revised_elsewhere();
    let disk = bench.hosts[0].disk.clone();
    bench.link_among(1..NODES);
    pass(&mut bench, due);
    bench.restart(0, disk);
    bench.link_all();
    pass(&mut bench, due + HOUR);
    assert!(most_inputs(&bench) >= 2, "only the short edition is made");
}

#[test]
fn an_edition_of_a_redo_is_outdated_unless_it_names_the_version_that_is_replaced() {
    for is_named in [false, true] {
        let mut bench = Bench::new();
        bench.link_all();
        let meshes = |word| small("p", &[("mesh", word, &[])]);
        let p = bench.submit(0, &meshes("1"));
        revise(&mut bench, 0, p, meshes("2")).unwrap();
        finish(&mut bench, [p, p]);
        let mesh = if is_named { latest(&bench, p).remove(0).name } else { "mesh".into() };
        let q = bench.submit(0, &plan(0..4, vec![gather("map", &["raw/none", &mesh], HOUR)]));
        named::redo(&mut bench, q, "b");
        first_edition(&mut bench, "b/map");
        let node = bench.hosts[0].node.inspect(0);
        let edition = node.plan(node.plans_named("b@e1")[0]).unwrap().name(0);
        assert!(named::is_current(&bench, &edition));
        revise(&mut bench, 0, p, meshes("3")).unwrap();
        assert_eq!(named::is_current(&bench, &edition), is_named);
    }
}

#[test]
fn an_accepted_task_is_kept_though_the_bounds_of_its_priority_change() {
    let mut bench = Bench::new();
    let file = |most| {
        let mut file = small("p", &[("class", "", &[]), ("mesh", "", &["class"])]);
        let rating = Rating { field: "worth".into(), least: 0, most };
        file.blocks[1].keys.insert(BlockKey::PriorityFrom(rating));
        file
    };
    let p = bench.submit(0, &file(9));
    let [old, new] = [9, 7].map(|most| Plan::new(file(most), &bench.fleet).unwrap());
    let (health, amended) = ([(0..2, Health::Done)].into_iter().collect(), Default::default());
    let old = Relative { id: p, plan: old.into(), homes: vec![], begins: 0, health, amended };
    assert_eq!(new.revise((p, 1), &[old], vec![], 0, &bench.fleet).unwrap().to_run, 0);
}
