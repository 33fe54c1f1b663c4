//! A task whose raw input is lost is stuck, on every node and in every plan.

use corvid_core::ids::{NodeId, PlanId};
use corvid_core::io::{Command, Event, Sealing};
use corvid_core::node::inspect::{Bar, Stage};
use corvid_core::plan::{BlockDef, PlanDef};

use super::{near, pass, stage, task};
use crate::bench::{Bench, NODES};
use crate::known_issues::isolate;
use crate::{block, plan};

const ROVER: usize = 5;
const WITNESSES: std::ops::Range<u16> = 0..4;

fn rot(bench: &mut Bench) {
    let pack = bench.hosts[ROVER].node.locate("raw/1").unwrap().1.pack;
    bench.handle(ROVER, Event::Rotten(pack));
}

/// A gather of the frame, and another plan that reads its result.
fn submit_readers(bench: &mut Bench) -> [PlanId; 2] {
    let map = BlockDef { gather: true, ..block("map", 1, &["raw/{1..2}"], false) };
    [("p", map), ("q", block("route", 1, &["map/1"], false))].map(|(name, block)| {
        bench.submit(0, &PlanDef { name: name.into(), ..plan(WITNESSES, vec![block]) })
    })
}

#[track_caller]
fn assert_stuck(bench: &Bench, plans: [PlanId; 2], expected: bool) {
    let view = bench.hosts[0].node.inspect(bench.now);
    for plan in plans {
        let state = view.with_suppliers(view.plan_state(plan).unwrap());
        assert_eq!(state.stuck_tasks() == [0], expected);
        let cause = state.obstacle(0).filter(|it| it.bar == Bar::Lost).map(|it| it.name);
        assert_eq!(cause.as_deref(), expected.then_some("raw/1"));
    }
}

#[test]
fn the_readers_of_a_sealed_frame_that_rotted_are_stuck_until_it_is_put_again() {
    for put_again_on in [ROVER, 1] {
        let mut bench = Bench::new();
        bench.put(ROVER, "raw/1", "one");
        bench.command(ROVER, Command::Flush).unwrap();
        bench.messages_of_a_meeting(ROVER, 0);
        bench.cut(ROVER, 0);
        bench.put(ROVER, "raw/2", "two");
        let seal = Sealing { prefix: "raw/".into(), empty: false, partial: false };
        bench.command(ROVER, Command::Seal(seal)).unwrap();
        rot(&mut bench);
        bench.drain();
        bench.restart(ROVER, bench.hosts[ROVER].disk.clone());
        let plans = submit_readers(&mut bench);
        bench.link_all();
        pass(&mut bench, 2);
        assert_stuck(&bench, plans, true);
        bench.restart(0, bench.hosts[0].disk.clone());
        assert_stuck(&bench, plans, true);

        for peer in 1..NODES {
            bench.link(0, peer);
        }
        bench.put(put_again_on, "raw/1", "one");
        assert!(bench.run_until(|it| it.accepted.len() == 2));
        let later = PlanDef {
            name: "r".into(),
            ..plan(WITNESSES, vec![block("r", 1, &["raw/1", "never"], false)])
        };
        let later = bench.submit(0, &later);
        assert_stuck(&bench, [later; 2], false);
    }
}

#[test]
fn nothing_is_lost_while_an_absent_node_may_have_it() {
    const ABSENT: usize = 4;
    for has_crossed in [true, false] {
        let mut bench = Bench::new();
        bench.put(ROVER, "raw/1", "one");
        bench.command(ROVER, Command::Flush).unwrap();
        bench.messages_of_a_meeting(ROVER, ABSENT);
        assert!(!has_crossed || bench.transfer(ROVER, ABSENT));
        bench.cut(ROVER, ABSENT);
        rot(&mut bench);
        let plans = submit_readers(&mut bench);
        for peer in [1, 2, 3, ROVER] {
            bench.link(0, peer);
        }
        pass(&mut bench, 2);
        assert_stuck(&bench, plans, false);
        bench.link(0, ABSENT);
        pass(&mut bench, 2);
        assert_stuck(&bench, plans, !has_crossed);
    }
}

fn assert_stuck_after_retirement(was_heard_of: bool) {
    let mut bench = Bench::new();
    bench.put(ROVER, "raw/1", "one");
    bench.command(ROVER, Command::Flush).unwrap();
    if was_heard_of {
        bench.messages_of_a_meeting(ROVER, 0);
        bench.cut(ROVER, 0);
    }
    let plan = bench.submit(0, &plan(WITNESSES, vec![block("t", 1, &["raw/1"], false)]));
    bench.command(0, Command::Retire(NodeId(ROVER as u16))).unwrap();
    bench.link_among(0..ROVER);
    bench.run_until(|_| false);
    let view = bench.hosts[0].node.inspect(bench.now);
    let lost = was_heard_of.then_some((NodeId(ROVER as u16), 1));
    assert_eq!(view.lost_packs(), lost.into_iter().collect());
    let stuck = view.with_suppliers(view.plan_state(plan).unwrap()).stuck_tasks();
    assert!(stuck == [0], "its reader still counts as on its way");
}

#[test]
fn the_reader_of_a_frame_that_went_with_a_retired_rover_is_stuck() {
    assert_stuck_after_retirement(true);
}

#[test]
#[should_panic(expected = "its reader still counts as on its way")]
fn known_issue_so_is_the_reader_of_one_that_no_survivor_heard_of() {
    assert_stuck_after_retirement(false);
}

/// A busy node tells of a run at once, and of its pack only once that is closed.
#[test]
fn a_result_in_another_nodes_open_pack_counts_as_a_sole_copy_and_then_as_lost() {
    let (mut bench, rover) = (Bench::new(), NodeId(ROVER as u16));
    let plan = bench.submit(ROVER, &plan(WITNESSES, vec![block("t", 400, &[], false)]));
    bench.slow_jobs = true;
    bench.link(ROVER, 0);
    let has_local = |bench: &Bench| {
        let state = bench.hosts[0].node.inspect(bench.now).plan_state(plan);
        state.is_some_and(|it| it.progress().counts.contains_key(&Stage::Local))
    };
    while !has_local(&bench) {
        assert!(bench.finish(ROVER, false));
        bench.drain();
    }
    bench.cut(ROVER, 0);
    assert_eq!(bench.hosts[0].node.inspect(bench.now).shortfalls().sole, [(rover, 1)].into());
    bench.command(0, Command::Retire(rover)).unwrap();
    let found = bench.hosts[0].node.inspect(bench.now).shortfalls();
    assert_eq!((found.sole, found.lost), ([].into(), [(rover, 1)].into()));
}

/// The rover gives the first of a task's two runs while it is cut off.
fn run_once(bench: &mut Bench) -> PlanId {
    bench.put(ROVER, "raw/1", "one");
    let mesh = near(ROVER, block("mesh", 1, &["raw/1"], true));
    let plan = bench.submit(ROVER, &plan(WITNESSES, vec![mesh]));
    assert!(bench.run_until(|it| !it.hosts[ROVER].jobs.is_empty()) && bench.finish(ROVER, false));
    plan
}

#[test]
fn a_task_whose_frame_rots_between_its_two_runs_is_stuck() {
    let mut bench = Bench::new();
    let plan = run_once(&mut bench);
    rot(&mut bench);
    bench.link_all();
    pass(&mut bench, 2);
    assert_stuck(&bench, [plan; 2], true);
    bench.put(1, "raw/1", "one");
    assert!(bench.run_until(|it| it.accepted.len() == 1));
}

#[test]
fn so_is_one_whose_frame_goes_with_a_retired_rover_between_them() {
    let mut bench = Bench::new();
    bench.link_all();
    // Only the result fits on another node.
    (0..ROVER).for_each(|node| bench.limit_room(node, 100_000_000));
    bench.put_sized(ROVER, "raw/1", "one", 1_000_000_000).unwrap();
    let mesh = near(ROVER, block("mesh", 1, &["raw/1"], true));
    let plan = bench.submit(0, &plan(WITNESSES, vec![mesh]));
    pass(&mut bench, 2);
    let seal = Sealing { prefix: "raw/".into(), empty: false, partial: false };
    bench.command(ROVER, Command::Seal(seal)).unwrap();
    pass(&mut bench, 1);
    assert_eq!(stage(&bench, task(plan, 0)), Stage::Saved);
    assert_stuck(&bench, [plan; 2], false);
    isolate(&mut bench, ROVER);
    bench.command(0, Command::Retire(NodeId(ROVER as u16))).unwrap();
    pass(&mut bench, 8);
    assert_stuck(&bench, [plan; 2], true);
}

/// Both keepers of a frame are retired, and only the rover that took it knows its name.
fn is_reader_stuck_with_home(home: usize) -> bool {
    let mut bench = Bench::new();
    bench.link_all();
    bench.put(ROVER, "raw/1", "one");
    pass(&mut bench, 2);
    for free_bytes in [0, 10_000_000_000] {
        bench.handle(ROVER, Event::Disk { metadata_bytes: 0, free_bytes });
    }
    assert!(bench.hosts[2..].iter().all(|host| host.node.locate("raw/1").is_none()));
    for lander in 0..2 {
        isolate(&mut bench, lander);
        bench.command(2, Command::Retire(NodeId(lander as u16))).unwrap();
    }
    pass(&mut bench, 1);
    let plan = bench.submit(home, &plan(2..5, vec![block("t", 1, &["raw/1"], false)]));
    bench.run_until(|bench| {
        let view = bench.hosts[home].node.inspect(0);
        view.with_suppliers(view.plan_state(plan).unwrap()).stuck_tasks() == [0]
    })
}

#[test]
fn an_unsealed_frame_is_called_lost_though_the_home_never_had_it() {
    assert!(is_reader_stuck_with_home(ROVER));
    assert!(is_reader_stuck_with_home(2), "only the home looks for it");
}

#[test]
fn a_pack_no_longer_counts_as_lost_once_its_results_are_made_again() {
    let (mut bench, rover) = (Bench::new(), NodeId(ROVER as u16));
    bench.submit(ROVER, &plan(WITNESSES, vec![near(ROVER, block("t", 1, &[], false))]));
    assert!(bench.finish(ROVER, false));
    bench.command(ROVER, Command::Flush).unwrap();
    bench.messages_of_a_meeting(ROVER, 0);
    bench.cut(ROVER, 0);
    bench.command(0, Command::Retire(rover)).unwrap();
    let lost = |bench: &Bench| bench.hosts[0].node.inspect(0).lost_packs();
    assert_eq!(lost(&bench), [(rover, 1)].into());
    bench.link_among(0..ROVER);
    assert!(bench.run_until(|it| it.accepted.len() == 1));
    assert!(bench.run_until(|it| lost(it).is_empty()), "it counts for good");
}

#[test]
fn nor_does_one_whose_raw_data_is_put_again() {
    let mut bench = Bench::new();
    bench.put(ROVER, "raw/1", "one");
    bench.command(ROVER, Command::Flush).unwrap();
    bench.messages_of_a_meeting(ROVER, 0);
    bench.cut(ROVER, 0);
    bench.command(0, Command::Retire(NodeId(ROVER as u16))).unwrap();
    bench.link_among(0..ROVER);
    let is_whole = |bench: &Bench| bench.hosts[0].node.inspect(0).lost_packs().is_empty();
    assert!(!bench.run_until(is_whole));
    bench.put(0, "raw/1", "one");
    assert!(bench.run_until(is_whole), "it counts for good");
}

#[test]
fn a_saved_pack_counts_as_lost_until_the_last_of_its_names_is_put_again() {
    let mut bench = Bench::new();
    let names = ["raw/1", "raw/2"];
    for name in names {
        bench.put(ROVER, name, name);
    }
    bench.link_all();
    pass(&mut bench, 2);
    for free_bytes in [0, 10_000_000_000] {
        bench.handle(ROVER, Event::Disk { metadata_bytes: 0, free_bytes });
    }
    for lander in 0..2 {
        isolate(&mut bench, lander);
        bench.command(2, Command::Retire(NodeId(lander as u16))).unwrap();
    }
    let counts = |bench: &mut Bench| {
        pass(bench, 2);
        [2, ROVER].map(|node| bench.hosts[node].node.inspect(0).lost_packs().len())
    };
    for name in names {
        assert_eq!(counts(&mut bench), [1, 1]);
        bench.put(ROVER, name, name);
    }
    assert_eq!(counts(&mut bench), [0, 0]);
}
