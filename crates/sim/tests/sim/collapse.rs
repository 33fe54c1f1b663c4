//! Old state shrinks, and nothing that depends on it changes.

mod ageing;

use std::collections::BTreeSet;

use corvid_core::ids::{NodeId, TaskId};
use corvid_core::io::{Command, Order};
use corvid_core::ledger::task::TaskCell;
use corvid_core::ledger::{Shard, ShardKey};
use corvid_core::node::inspect::{Firmness, Inspector, Stage};
use corvid_core::record::Record;
use corvid_core::time::{HOUR, MINUTE, SOL};
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Script, Simulation};

use crate::{FAST, MB, Outcome, SLOW, audited};

const TASKS: u32 = 40;
const STAYING: [&str; 7] =
    ["rover-1", "rover-2", "lander-1", "lander-2", "lander-3", "archive-1", "archive-2"];

/// Rovers 1 and 3 each take 20 frames and run a task on each. Rover 2 only looks on.
fn mission(blocks: &str) -> Result<Simulation, Box<dyn std::error::Error>> {
    let block = |rover| {
        format!(
            "[[tasks]]\nname = 'mesh/{rover}/{{i}}'\neach = {{ i = '0..19' }}\nkind = 'work'\n\
             inputs = ['raw/{rover}/{{i}}']\nnear = 'rover-{rover}'\nruntime = '60s'\n\
             output_size = '1 kB'\ndeadline = '10h'\n"
        )
    };
    let witnesses = "witnesses = ['lander-1', 'lander-2', 'lander-3', 'archive-1']\n";
    let mut world = (Script::new().rovers(3, "64 GB").landers(3))
        .nodes("archive", 2, "storage = '1 PB'\nslots = 0")
        .submit("lander-1", &format!("{witnesses}{}{}", block(1), block(3)))
        .with(blocks)
        .start();
    let [first, second, third] = world.ids(["rover-1", "rover-2", "rover-3"]);
    world.stand_still(second, 30 * SOL)?;
    for (node, rover) in [(first, 1), (third, 3)] {
        (0..20).try_for_each(|i| world.put_now(node, &format!("raw/{rover}/{i}"), 40 * MB))?;
    }
    Ok(world)
}

/// Links the landers and archives, and each of two rovers to a lander.
fn link(world: &mut Simulation) {
    let [first, second, a, b, c, near, far] = world.ids(STAYING);
    world.connect_all(&[a, b, c, near, far], FAST);
    world.connect(first, a, FAST);
    world.connect(second, b, FAST);
}

fn look(world: &Simulation, node: NodeId) -> Inspector<'_> {
    world.node(node).expect("it is up").inspect(0)
}

fn task(world: &Simulation, name: &str) -> TaskId {
    look(world, world.ids(["lander-1"])[0]).producer(name).expect("the home knows the plan")
}

fn cell<'w>(world: &'w Simulation, node: NodeId, name: &str) -> &'w TaskCell {
    world.node(node).expect("it is up").ledger().task(task(world, name)).expect("it is known")
}

fn accepted(world: &Simulation, node: NodeId) -> u32 {
    let node = look(world, node);
    node.plan_states()
        .iter()
        .filter_map(|plan| plan.progress().counts.remove(&Stage::Accepted))
        .sum()
}

fn is_final_on(world: &Simulation, node: NodeId, name: &str) -> bool {
    look(world, node).choose(name, None).is_ok_and(|copy| copy.firmness == Firmness::Accepted)
}

/// How many of the node's batches, series, headers and definitions have a record of their own.
fn loose_shards(world: &Simulation, node: NodeId) -> usize {
    let is_loose = |record: &&Record| {
        matches!(
            record,
            Record::Shard(_, Shard::Tasks(_) | Shard::Packs(_) | Shard::Header(_) | Shard::Part(_))
        )
    };
    world.disk(node).records().filter(is_loose).count()
}

fn has_filed(world: &Simulation, node: NodeId) -> bool {
    let header = ShardKey::Header(task(world, "mesh/1/0").plan);
    world.node(node).expect("it is up").ledger().is_filed(header)
}

/// The plan is done, and four sols have passed.
fn aged() -> Result<Simulation, Box<dyn std::error::Error>> {
    let mut world = mission("")?;
    let [third, lander] = world.ids(["rover-3", "lander-3"]);
    link(&mut world);
    world.connect(third, lander, FAST);
    world.run_until(4 * SOL)?;
    Ok(world)
}

#[test]
fn old_state_leaves_memory_and_stays_out_over_a_restart() -> Outcome {
    let mut world = aged()?;
    let [maker, onlooker, lander] = world.ids(["rover-1", "rover-2", "lander-2"]);
    world.inject(onlooker, FaultKind::Crash { lasting: MINUTE });
    world.run_for(HOUR)?;
    let tokens = world.node(onlooker).expect("it is up").tokens();
    for (key, shard) in &tokens.shards {
        if let Shard::Packs(runs) = shard {
            assert_eq!(runs.len(), 1, "{key:?}: {runs:?}");
        }
    }
    for node in world.ids(STAYING) {
        assert_eq!(loose_shards(&world, node), 0, "all are folded or filed");
        assert!(look(&world, node).unfiled_states().is_empty());
        assert!(world.node(node).expect("it is up").tokens() == tokens);
    }
    assert_eq!(accepted(&world, onlooker), TASKS);
    assert!(!cell(&world, lander, "mesh/1/0").accepted.is_empty());
    assert!(is_final_on(&world, maker, "mesh/1/0"));
    audited(world);
    Ok(())
}

#[test]
fn a_filed_plan_is_listed_and_its_tasks_are_counted() -> Outcome {
    let world = aged()?;
    let home = look(&world, world.ids(["lander-1"])[0]);
    assert_eq!(home.bare_states()[0].progress().counts[&Stage::Accepted], TASKS);
    assert_eq!(home.plans_awake(), 0);
    assert!(home.plan_states()[0].definition.is_some());
    Ok(())
}

#[test]
fn an_old_plan_of_one_row_a_task_dozes_too() -> Outcome {
    let row = |i| {
        format!(
            "[[tasks]]\nname = 'mesh/sol-0/{i}'\nkind = 'work'\nruntime = '1s'\n\
             output_size = '1 kB'\ndeadline = '10h'\n"
        )
    };
    let rows = String::from_iter((0..600).map(row));
    let mut world = Script::new().rovers(1, "64 GB").landers(2).submit("lander-1", &rows).start();
    let all = world.ids(["rover-1", "lander-1", "lander-2"]);
    world.connect_all(&all, FAST);
    world.run_until(3 * SOL)?;
    world.put_now(all[0], "raw/sol-3/0", MB)?;
    world.run_for(HOUR)?;
    assert_eq!(all.map(|node| look(&world, node).plans_awake()), [0; 3]);
    assert!(is_final_on(&world, all[1], "mesh/sol-0/7"));
    audited(world);
    Ok(())
}

#[test]
fn an_old_result_that_is_fetched_is_final_and_a_late_withdrawal_arrives() -> Outcome {
    let mut world = aged()?;
    let [onlooker, home] = world.ids(["rover-2", "lander-1"]);
    assert!(has_filed(&world, onlooker));
    world.command(onlooker, Command::Fetch(vec!["mesh/3/7".into()]))?;
    assert!(world.wait_for(HOUR, |world| is_final_on(world, onlooker, "mesh/3/7"))?);

    let TaskId { plan, index } = task(&world, "mesh/1/0");
    let order = Order::Withdraw { reason: "a smudge".into(), successor: None };
    let tasks = std::iter::once(index..index + 1).collect();
    world.command(home, Command::Order { plan, tasks, order })?;
    world.run_for(MINUTE)?;
    assert!(cell(&world, onlooker, "mesh/1/0").withdrawn().is_some());
    // Its volume must not bring the old cell back.
    world.cut(onlooker, world.ids(["lander-2"])[0]);
    world.inject(onlooker, FaultKind::Crash { lasting: MINUTE });
    world.run_for(SOL)?;
    assert!(!has_filed(&world, onlooker));
    assert!(look(&world, onlooker).withdrawal(task(&world, "mesh/1/0")).is_some());
    audited(world);
    Ok(())
}

#[test]
fn a_rover_back_after_20_sols_brings_nothing_back_and_its_wrong_results_are_flagged() -> Outcome {
    let mut world = mission("[[release]]\nat = '10 sol'\nnode = 'lander-1'\nprefix = 'raw/3/'")?;
    let [absent, onlooker, lander, home] =
        world.ids(["rover-3", "rover-2", "lander-3", "lander-1"]);
    link(&mut world);
    // Its frames get out, but it is cut off before it can run on them, and then runs wrongly.
    world.stand_still(absent, HOUR)?;
    world.connect(absent, lander, FAST);
    let drained =
        |world: &Simulation| (0..20).all(|i| world.audit().was_saved(&format!("raw/3/{i}")));
    assert!(world.wait_for(HOUR, drained)?);
    world.cut(absent, lander);
    world.inject(absent, FaultKind::WrongResults { lasting: 20 * SOL, share: 1.0 });
    world.put_now(absent, "raw/unseen", 40 * MB)?;
    world.run_for(11 * SOL)?;
    world.squeeze(&world.ids(STAYING))?;
    world.run_for(9 * SOL)?;
    let frames: BTreeSet<_> =
        (0..20).flat_map(|i| world.audit().packs_of(&format!("raw/3/{i}"))).collect();
    let holders = |world: &Simulation| -> BTreeSet<_> {
        frames.iter().flat_map(|&pack| world.audit().holders(pack)).copied().collect()
    };
    assert_eq!(holders(&world), [absent].into(), "the fleet has released its frames");
    assert_eq!(accepted(&world, home), TASKS);
    let names: Vec<_> = (0..20).map(|i| format!("mesh/3/{i}")).collect();
    let rival = |name: &&String| !cell(&world, absent, name).runs.is_empty();
    let rivals: Vec<_> = names.iter().filter(rival).collect();
    assert!(!rivals.is_empty() && has_filed(&world, onlooker));
    let runs = |world: &Simulation| -> usize {
        names.iter().map(|name| world.audit().runners(name).len()).sum()
    };
    let runs_before = runs(&world);

    // Its only way back is through a rover that has filed the plan.
    world.connect(absent, onlooker, SLOW);
    world.run_for(MINUTE)?;
    assert_eq!(accepted(&world, absent), TASKS);
    let spreads = |world: &Simulation| {
        holders(world).iter().any(|&node| node != absent)
            || STAYING.iter().any(|&node| accepted(world, world.ids([node])[0]) < TASKS)
    };
    assert!(!spreads(&world) && !world.wait_for(SOL, spreads)?);
    assert_eq!((runs(&world), holders(&world)), (runs_before, [].into()));
    for name in rivals {
        assert!(world.audit().was_flagged(name) && cell(&world, absent, name).flagged(), "{name}");
        assert!(is_final_on(&world, home, name) && !is_final_on(&world, absent, name), "{name}");
    }
    assert!(world.audit().was_saved("raw/unseen"));
    audited(world);
    Ok(())
}

#[test]
fn a_wiped_archive_and_a_wiped_home_are_repaired_after_the_collapse() -> Outcome {
    let mut world = aged()?;
    let [home, archive] = world.ids(["lander-1", "archive-2"]);
    for node in [home, archive] {
        world.inject(node, FaultKind::Wipe { lasting: MINUTE });
    }
    world.run_for(SOL)?;
    assert!(is_final_on(&world, home, "mesh/3/7"));
    for pack in world.audit().packs_of("raw/1/0") {
        assert!(world.audit().holders(pack).contains(&archive));
    }
    world.declare_repaired();
    audited(world);
    Ok(())
}

#[test]
fn a_rover_that_is_never_up_for_long_files_and_folds_and_its_old_clocks_go() -> Outcome {
    let mut world = mission("")?;
    let [onlooker, third, lander] = world.ids(["rover-2", "rover-3", "lander-3"]);
    link(&mut world);
    world.connect(third, lander, FAST);
    let mut starts = Vec::new();
    while world.now() < 6 * SOL {
        world.run_for(5 * HOUR)?;
        starts.push(world.node(onlooker).ok_or("down")?.start_id());
        world.inject(onlooker, FaultKind::Crash { lasting: HOUR });
    }
    assert_eq!(loose_shards(&world, onlooker), 0);
    let clocks = world.disk(onlooker).records().find_map(|record| match record {
        Record::Clocks(beacons) => Some(BTreeSet::from_iter(beacons.iter().map(|it| it.start))),
        _ => None,
    });
    let clocks = clocks.ok_or("no clocks are saved")?;
    assert!(starts[..starts.len() / 3].iter().all(|start| !clocks.contains(start)));
    Ok(())
}

#[test]
fn a_plan_whose_input_never_comes_is_not_woken_by_chores() -> Outcome {
    let plan = "[[tasks]]\nname = 'mesh/sol-0/{i}'\neach = { i = '0..1' }\nkind = 'work'\n\
                inputs = ['raw/sol-0/{i}']\nruntime = '60s'\noutput_size = '1 kB'\ndeadline = '10h'\n";
    let mut world = Script::new().rovers(1, "64 GB").landers(3).submit("lander-1", plan).start();
    let all = world.ids(["rover-1", "lander-1", "lander-2", "lander-3"]);
    world.connect_all(&all, FAST);
    world.put_now(all[0], "raw/sol-0/0", MB)?;
    world.run_until(3 * SOL)?;
    for _ in 0..24 {
        world.run_for(HOUR)?;
        assert_eq!(all.map(|node| look(&world, node).plans_awake()), [0; 4]);
    }
    world.put_now(all[0], "raw/sol-0/1", MB)?;
    assert!(world.wait_for(HOUR, |world| is_final_on(world, all[1], "mesh/sol-0/1"))?);
    audited(world);
    Ok(())
}
