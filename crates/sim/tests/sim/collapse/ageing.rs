//! A mission with a rover that is lost and never retired costs no more as it gets older.

use std::collections::BTreeSet;

use corvid_core::ids::NodeId;
use corvid_core::io::{Command, Order, Sealing};
use corvid_core::ledger::terms::PanelId;
use corvid_core::ledger::{Shard, ShardKey};
use corvid_core::node::inspect::Stage;
use corvid_core::record::Record;
use corvid_core::time::{HOUR, SOL};
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Script, Simulation};

use super::{is_final_on, look};
use crate::{FAST, MB, Outcome, audited};

const PRESENT: [&str; 4] = ["rover-1", "lander-1", "lander-2", "lander-3"];
const SOLS: u64 = 16;

/// Rover 2 is out of reach from the start. Each sol's tasks read a frame of each of these `rovers`, and
/// the sol is released during the next.
fn mission(rovers: &str) -> Simulation {
    mission_with(rovers, "")
}

fn mission_with(rovers: &str, more_tasks: &str) -> Simulation {
    let plan = format!(
        "repeat = {{ every = '1 sol', first = 0, last = {} }}\n\
         [[tasks]]\nname = 'mesh/sol-{{sol}}/{{r}}'\neach = {{ r = '{rovers}' }}\nkind = 'work'\n\
         inputs = ['raw/sol-{{sol}}/{{r}}']\nnear = 'rover-{{r}}'\nruntime = '600s'\n\
         output_size = '1 kB'\ndeadline = '10h'\n{more_tasks}",
        SOLS - 1
    );
    let script = Script::new().silence("6h").rovers(2, "64 GB").landers(3);
    let mut script = script.submit("lander-1", &plan);
    for sol in 0..SOLS {
        for kind in ["raw", "mesh"] {
            let prefix = format!("prefix = '{kind}/sol-{sol}/'");
            script = script.with(&format!(
                "[[release]]\nat = '{}.1 sol'\nnode = 'lander-2'\n{prefix}",
                sol + 1
            ));
        }
    }
    let mut world = script.start();
    world.connect_all(&world.ids(PRESENT), FAST);
    world
}

/// Rover 1 takes a frame each morning, and is off each night.
fn live_until(world: &mut Simulation, end: u64) -> Outcome {
    let [rover] = world.ids(["rover-1"]);
    for sol in world.now() / SOL..end {
        world.run_until(sol * SOL + HOUR)?;
        world.put_now(rover, &format!("raw/sol-{sol}/1"), MB)?;
        world.run_for(10 * HOUR)?;
        world.inject(rover, FaultKind::Crash { lasting: 10 * HOUR });
        world.run_until((sol + 1) * SOL)?;
    }
    Ok(())
}

/// How many shards and folds a start would load.
fn loaded(world: &Simulation, node: NodeId) -> usize {
    let records = world.disk(node).records();
    records
        .filter(|it| matches!(it, Record::Shard(..) | Record::Fold(..) | Record::ReleaseRank(..)))
        .count()
}

fn holders(world: &Simulation, name: &str) -> usize {
    world.audit().packs_of(name).into_iter().map(|pack| world.audit().holders(pack).len()).sum()
}

fn assert_level(mut world: Simulation) -> Outcome {
    let nodes = world.ids(PRESENT);
    live_until(&mut world, 7)?;
    let earlier = nodes.map(|node| loaded(&world, node));
    live_until(&mut world, 14)?;
    let later = nodes.map(|node| loaded(&world, node));
    assert!(later.iter().zip(earlier).all(|(&now, then)| now <= then + 3), "{earlier:?} {later:?}");
    audited(world);
    Ok(())
}

#[test]
fn what_a_start_loads_is_level() -> Outcome {
    let mut world = mission("1..1");
    world.connect_all(&world.ids(["rover-2", "lander-3"]), FAST);
    assert_level(world)
}

#[test]
fn terms_name_only_the_plans_that_are_not_filed() -> Outcome {
    let mut world = mission("1..1");
    live_until(&mut world, 12)?;
    let ledger = world.node(world.ids(["lander-1"])[0]).ok_or("down")?.ledger();
    let named = ledger.shards().filter_map(|shard| match shard {
        (ShardKey::Terms(_), Shard::Terms(terms)) => Some(terms.base.as_ref()?.findings.0.len()),
        _ => None,
    });
    let most = named.max();
    assert!(most.is_some_and(|plans| (1..=4).contains(&plans)), "{most:?}");
    Ok(())
}

#[test]
fn a_rover_that_was_long_gone_still_gets_what_it_pinned_before_it_heard_of_the_release() -> Outcome
{
    let mut world = mission("1..1");
    let [lost, lander] = world.ids(["rover-2", "lander-3"]);
    let names = vec!["raw/sol-1/1".to_owned()];
    world.command(lost, Command::Pin { node: lost, names, keep: true })?;
    live_until(&mut world, 8)?;
    for keeper in world.ids(["lander-1", "lander-2", "lander-3"]) {
        world.inject(keeper, FaultKind::Crash { lasting: HOUR / 60 });
        world.run_for(HOUR)?;
    }
    assert_eq!(["raw/sol-1/1", "raw/sol-2/1"].map(|name| holders(&world, name)), [2, 2]);

    world.connect(lost, lander, FAST);
    world.run_for(6 * HOUR)?;
    assert!(world.node(lost).ok_or("down")?.locate("raw/sol-1/1").is_some());
    assert_eq!(holders(&world, "raw/sol-2/1"), 0);
    audited(world);
    Ok(())
}

#[test]
fn a_filed_release_deletes_what_an_unpin_lets_go_after_a_restart() -> Outcome {
    let mut world = mission("1..1");
    let nodes @ [_, lander, ..] = world.ids(PRESENT);
    world.connect(world.ids(["rover-2"])[0], lander, FAST);
    let names = vec!["raw/sol-1/1".to_owned()];
    world.command(lander, Command::Pin { node: lander, names: names.clone(), keep: true })?;
    live_until(&mut world, 6)?;
    for node in nodes {
        world.inject(node, FaultKind::Crash { lasting: HOUR / 60 });
        world.run_for(HOUR)?;
    }
    assert!(holders(&world, "raw/sol-1/1") >= 2);
    world.command(lander, Command::Pin { node: lander, names, keep: false })?;
    world.run_for(6 * HOUR)?;
    assert_eq!(holders(&world, "raw/sol-1/1"), 0);
    audited(world);
    Ok(())
}

#[test]
fn new_repeats_keep_no_results_for_a_home_that_is_long_gone() -> Outcome {
    let mut world = mission("1..1");
    let [home, next] = world.ids(["lander-1", "lander-2"]);
    live_until(&mut world, 2)?;
    world.inject(home, FaultKind::Destroy);
    live_until(&mut world, 7)?;
    let latest = look(&world, next).bare_states().pop().ok_or("no plan")?;
    assert_eq!(latest.header.homes[..], [next]);
    audited(world);
    Ok(())
}

#[test]
fn released_data_that_waits_for_a_lost_rover_is_repaired() -> Outcome {
    for fault in [FaultKind::Destroy, FaultKind::Wipe { lasting: HOUR }] {
        let mut world = mission("1..1");
        live_until(&mut world, 8)?;
        let pack = world.audit().packs_of("raw/sol-2/1")[0];
        let [_, keeper] = *world.audit().holders(pack) else { panic!("a further copy is left") };
        world.inject(keeper, fault);
        world.run_for(SOL)?;
        assert_eq!(holders(&world, "raw/sol-2/1"), 2, "{fault:?}");
    }
    Ok(())
}

#[test]
fn what_a_start_loads_is_level_though_every_plan_waits_for_the_lost_rover() -> Outcome {
    assert_level(mission("1..2"))
}

/// Each sol's map lacks one mesh for good, and so holds the other.
fn mission_with_holes() -> Simulation {
    let map = "[[tasks]]\nname = 'map/sol-{sol}'\ninputs = ['mesh/sol-{sol}/{1..2}']\nkind = 'work'\n\
               runtime = '600s'\noutput_size = '1 kB'\ndeadline = '10h'\n";
    mission_with("1..2", map)
}

#[test]
fn it_is_level_though_every_sol_leaves_a_result_that_is_held_for_good() -> Outcome {
    assert_level(mission_with_holes())
}

#[test]
fn such_a_result_is_repaired_and_read_when_the_missing_frame_comes() -> Outcome {
    let mut world = mission_with_holes();
    let [rover, home, ..] = world.ids(PRESENT);
    live_until(&mut world, 10)?;
    let pack = world.audit().packs_of("mesh/sol-2/1")[0];
    let cell = world.node(home).ok_or("down")?.ledger().pack(pack).ok_or("no tokens")?;
    assert!(cell.spent);
    let keeper = cell.keepers().find(|&it| it != home).ok_or("no keeper")?;
    world.inject(keeper, FaultKind::Destroy);
    world.run_for(SOL)?;
    assert!(holders(&world, "mesh/sol-2/1") >= 2);
    world.put_now(rover, "raw/sol-2/2", MB)?;
    assert!(world.wait_for(SOL, |world| is_final_on(world, home, "map/sol-2"))?);
    audited(world);
    Ok(())
}

/// The gather has one of its two inputs, and that is released. The frame for the other was never taken.
fn unfinished(more: &str) -> Result<Simulation, Box<dyn std::error::Error>> {
    let keys = "kind = 'work'\nruntime = '600s'\noutput_size = '1 kB'\ndeadline = '2 sol'\n";
    let plan = format!(
        "[[tasks]]\nname = 'mesh/sol-0/{{r}}'\neach = {{ r = '1..2' }}\ninputs = ['raw/sol-0/{{r}}']\n\
         near = 'rover-{{r}}'\n{keys}[[tasks]]\nname = 'map/sol-0'\ninputs = ['mesh/sol-0/{{1..2}}']\n{keys}{more}"
    );
    let script = Script::new().rovers(2, "64 GB").landers(3).submit("lander-1", &plan);
    let mut world =
        script.with("[[release]]\nat = '5 sol'\nnode = 'lander-1'\nprefix = 'mesh/'").start();
    let all = world.ids(["rover-1", "rover-2", "lander-1", "lander-2", "lander-3"]);
    world.connect_all(&all, FAST);
    world.put_now(all[0], "raw/sol-0/1", MB)?;
    world.run_until(4 * SOL)?;
    for node in all {
        world.inject(node, FaultKind::Crash { lasting: HOUR / 60 });
        world.run_for(HOUR)?;
    }
    world.run_until(8 * SOL)?;
    Ok(world)
}

#[test]
fn late_tasks_still_count_once_their_plan_is_filed() -> Outcome {
    let plan = "[[tasks]]\nname = 't/{1..5}'\nkind = 'work'\nruntime = '10m'\n\
                output_size = '1 kB'\ndeadline = '1m'";
    let mut world = Script::new().landers(3).submit("lander-1", plan).start();
    let all @ [lander, ..] = world.ids(["lander-1", "lander-2", "lander-3"]);
    world.connect_all(&all, FAST);
    world.run_until(4 * SOL)?;
    for _ in 0..2 {
        let (states, left_out) = look(&world, lander).recent_plans(0);
        assert_eq!((states.len(), left_out), (0, [5, 5]));
        assert_eq!(look(&world, lander).recent_plans(1).1, [0, 0]);
        world.inject(lander, FaultKind::Crash { lasting: HOUR / 60 });
        world.run_for(HOUR)?;
    }
    Ok(())
}

fn stalled() -> Result<Simulation, Box<dyn std::error::Error>> {
    let world = unfinished("")?;
    for node in world.scenario().fleet.ids() {
        assert!(look(&world, node).unfiled_states().is_empty());
        assert_eq!(look(&world, node).recent_plans(0).0.len(), 1, "it does not count as finished");
    }
    Ok(world)
}

#[test]
fn a_filed_plan_keeps_its_inputs_and_finishes_when_the_last_one_comes() -> Outcome {
    for (site, is_holder_lost) in [("rover-2", false), ("rover-1", false), ("rover-1", true)] {
        let mut world = stalled()?;
        let [site, holder, home] = world.ids([site, "rover-2", "lander-1"]);
        if is_holder_lost {
            world.inject(holder, FaultKind::Destroy);
            world.run_for(SOL)?;
        }
        world.put_now(site, "raw/sol-0/2", MB)?;
        assert!(world.wait_for(2 * HOUR, |world| is_final_on(world, home, "map/sol-0"))?);
        audited(world);
    }
    Ok(())
}

#[test]
fn a_cancelled_plan_is_filed_and_a_retry_takes_it_back() -> Outcome {
    let mut world = mission("1..1");
    let [rover, home, ..] = world.ids(PRESENT);
    world.run_for(HOUR)?;
    let plan = look(&world, home).producer("mesh/sol-0/1").ok_or("no task")?.plan;
    let order = |order| Command::Order { plan, tasks: Vec::from_iter(Some(0..1)), order };
    world.command(home, order(Order::Cancel))?;
    world.run_until(2 * SOL)?;
    world.put_now(rover, "raw/sol-0/1", MB)?;
    world.run_until(4 * SOL)?;
    assert!(world.node(rover).ok_or("down")?.ledger().is_filed(ShardKey::Header(plan)));
    world.command(home, order(Order::Retry))?;
    assert!(world.wait_for(HOUR, |world| is_final_on(world, home, "mesh/sol-0/1"))?);
    audited(world);
    Ok(())
}

#[test]
fn a_seal_skips_the_tasks_of_a_filed_plan() -> Outcome {
    let mut world = stalled()?;
    let [rover, home] = world.ids(["rover-1", "lander-1"]);
    world.command(
        rover,
        Command::Seal(Sealing { prefix: "raw/sol-0/".into(), empty: false, partial: false }),
    )?;
    world.run_for(HOUR)?;
    assert_eq!(look(&world, home).plan_states()[0].progress().counts[&Stage::Skipped], 2);
    assert_eq!(holders(&world, "mesh/sol-0/1"), 0);
    Ok(())
}

#[test]
fn a_term_outlasts_the_nights_of_a_fleet_with_four_nodes_that_never_sleep() -> Outcome {
    let rover = "storage = '64 GB'\nslots = 2\nawake = '00:00-12:00'";
    let mut world = Script::new().landers(4).nodes("rover", 2, rover).start();
    let all = world.ids(["rover-1", "rover-2", "lander-1", "lander-2", "lander-3", "lander-4"]);
    world.connect_all(&all, FAST);
    let panel = PanelId::of(&world.scenario().fleet.first_witnesses());
    let mut terms = BTreeSet::new();
    for sol in 0..3 {
        world.run_until(sol * SOL + SOL / 2)?;
        let known = world.node(all[2]).and_then(|node| node.ledger().terms(panel)?.opened());
        terms.insert(known.ok_or("no term is open")?.id);
        for &it in &all[..2] {
            world.inject(it, FaultKind::Crash { lasting: SOL / 2 });
        }
    }
    assert_eq!(terms.len(), 1);
    Ok(())
}

#[test]
fn a_plan_is_not_filed_before_its_last_edition() -> Outcome {
    let mut world = unfinished("gather = true\neditions = { at = ['9 sol'] }")?;
    let [home] = world.ids(["lander-1"]);
    for node in world.ids(PRESENT) {
        world.inject(node, FaultKind::Crash { lasting: HOUR / 60 });
        world.run_for(HOUR)?;
    }
    world.run_until(10 * SOL)?;
    assert_eq!(look(&world, home).bare_states().len(), 2, "an edition is a plan");
    Ok(())
}

#[test]
fn a_spent_pack_counts_as_lost_once_both_its_keepers_are_retired() -> Outcome {
    let mut world = mission("1..1");
    live_until(&mut world, 1)?;
    world.run_until(6 * SOL)?;
    let (pack, [rover]) = (world.audit().packs_of("raw/sol-0/1")[0], world.ids(["rover-1"]));
    let keepers = world.audit().holders(pack).to_vec();
    for &keeper in &keepers {
        world.inject(keeper, FaultKind::Destroy);
    }
    for node in keepers {
        world.command(rover, Command::Retire(node))?;
    }
    assert!(!look(&world, rover).lost_packs().is_empty());
    Ok(())
}

#[test]
fn the_task_of_a_filed_plan_fails_when_running_nodes_get_a_new_version() -> Outcome {
    let mut world = stalled()?;
    let [home] = world.ids(["lander-1"]);
    let mut kinds = world.scenario().fleet.kinds.clone();
    for kind in kinds.values_mut() {
        kind.version = "2".into();
    }
    for node in Vec::from_iter(world.scenario().fleet.ids()) {
        world.change_kinds(node, kinds.clone());
    }
    let task = look(&world, home).producer("mesh/sol-0/2").ok_or("no task")?;
    assert!(world.wait_for(4 * HOUR, |world| look(world, home).stage(task) == Stage::Failed)?);
    Ok(())
}
