//! What a node makes of news from afar, or of its lack.

use corvid_core::ids::NodeId;
use corvid_core::io::Command;
use corvid_core::plan::{BlockDef, PlanDef};
use corvid_core::time::{HOUR, MINUTE};
use corvid_sim::Script;

use crate::{FAST, MB};

#[test]
fn a_cut_off_node_takes_a_plan_though_all_members_that_it_knows_are_retired() {
    let mut world = Script::new().landers(4).rovers(9, "64 GB").start();
    let [home, rover] = world.ids(["rover-8", "rover-9"]);
    let all = Vec::from_iter(world.scenario().fleet.ids());
    // The rover hears only of a term among the landers.
    world.connect(rover, all[0], FAST);
    for places in [0..4, 4..12] {
        for place in places {
            all[..place].iter().for_each(|&peer| world.connect(all[place], peer, FAST));
        }
        world.run_for(3 * HOUR).unwrap();
        world.cut(rover, all[0]);
    }
    for &gone in &all[..4] {
        all.iter().filter(|&&it| it != gone).for_each(|&peer| world.cut(gone, peer));
        for node in [home, rover] {
            world.command(node, Command::Retire(gone)).unwrap();
        }
        world.run_for(3 * HOUR).unwrap();
    }
    let (name, kind) = ("t".into(), "work".into());
    let (runtime, output_bytes, deadline) = (MINUTE, 1000, HOUR);
    let task = BlockDef { name, kind, runtime, output_bytes, deadline, ..BlockDef::default() };
    let plan = PlanDef { name: "p".into(), blocks: vec![task], ..PlanDef::default() };
    world.command(home, Command::Submit(plan.clone())).unwrap();
    world.run_for(HOUR).unwrap();
    assert!(!world.node(home).unwrap().inspect(0).choose("t", None).unwrap().provisional());
    world.command(rover, Command::Submit(plan)).expect("the cut-off node refuses a sound plan");
}

#[test]
fn a_large_fleet_counts_the_losses_of_a_distant_basin() {
    let mut world = Script::new().landers(9).rovers(121, "64 GB").start();
    let [near, far, maker, keeper] = world.ids(["lander-1", "lander-9", "rover-1", "rover-2"]);
    (0..8).for_each(|lander| world.connect(NodeId(lander), NodeId(lander + 1), FAST));
    world.connect(maker, near, FAST);
    world.connect(keeper, near, FAST);
    world.run_for(HOUR).unwrap();
    world.cut(near, NodeId(1));
    world.put_now(maker, "raw", MB).unwrap();
    world.run_for(HOUR).unwrap();
    world.cut(keeper, near);
    world.connect(keeper, NodeId(1), FAST);
    for gone in [maker, near] {
        world.command(keeper, Command::Retire(gone)).unwrap();
    }
    world.run_for(3 * HOUR).unwrap();
    let [here, afar] = [keeper, far].map(|node| world.node(node).unwrap().inspect(0));
    assert!(afar.is_retired(near) && here.shortfalls().lost.len() == 1);
    assert!(afar.shortfalls().lost == here.shortfalls().lost, "the distant loss is not counted");
}
