//! Work finds its data and an idle slot, and waits for nobody who is absent.

mod chains;
mod prices;
mod relaying;
mod tails;
mod urgent;

use corvid_core::ids::{NodeId, TaskId};
use corvid_core::ledger::ShardKey;
use corvid_core::ledger::task::Phase;
use corvid_core::time::{HOUR, MINUTE, SECOND};
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Script, Simulation};

use crate::{FAST, MB, Outcome, audited};

/// Tasks `t/1` and so on, each of which takes a minute and reads the frame of its number.
fn frames(count: u32, near: &str, deadline: &str) -> String {
    format!(
        "[[tasks]]\nname = \"t/{{i}}\"\neach = {{ i = \"1..{count}\" }}\nkind = \"work\"\n\
         inputs = [\"raw/{{i}}\"]\nruntime = \"60s\"\noutput_size = \"10 kB\"\n\
         deadline = \"{deadline}\"\nnear = \"{near}\"\n"
    )
}

fn take_frames(world: &mut Simulation, node: NodeId, count: u32, size: u64) -> Outcome {
    for i in 1..=count {
        world.put_now(node, &format!("raw/{i}"), size)?;
        world.run_for(SECOND)?;
    }
    Ok(())
}

fn all_final(count: u32) -> impl Fn(&Simulation) -> bool {
    move |world| (1..=count).rev().all(|i| world.audit().is_final(&format!("t/{i}")))
}

fn everyone(world: &Simulation) -> Vec<NodeId> {
    world.scenario().fleet.ids().collect()
}

#[test]
fn one_rovers_backlog_spreads_along_a_chain() -> Outcome {
    let mut world =
        Script::new().rovers(5, "64 GB").submit("rover-1", &frames(600, "rover-1", "1d")).start();
    let nodes = everyone(&world);
    for pair in nodes.windows(2) {
        world.connect(pair[0], pair[1], FAST);
    }
    take_frames(&mut world, nodes[0], 600, MB)?;
    // Alone it would need ten hours, and all five together two.
    assert!(world.wait_for(4 * HOUR, all_final(600))?);
    assert!((1..=600).any(|i| world.audit().runners(&format!("t/{i}")) == [nodes[4]]));
    assert!(audited(world).duplicate_share < 0.01);
    Ok(())
}

#[test]
fn tokens_with_a_wrong_hint_go_to_the_data() -> Outcome {
    let plan = frames(20, "rover-2", "1d");
    let mut world = Script::new().rovers(2, "64 GB").landers(3).submit("lander-1", &plan).start();
    let nodes = everyone(&world);
    world.connect_all(&nodes, FAST);
    world.run_for(MINUTE)?;
    take_frames(&mut world, nodes[0], 20, MB)?;
    assert!(world.wait_for(HOUR, all_final(20))?);
    assert_eq!(audited(world).leases.claimed, 0);
    Ok(())
}

#[test]
fn a_hint_for_a_rover_that_has_evicted_the_data_does_not_stall() -> Outcome {
    let plan = "[[submit]]\nat = \"2h\"\nnode = \"lander-1\"\nplan = \"late.toml\"";
    let mut world = Script::new()
        .rovers(1, "200 MB")
        .landers(3)
        .with(plan)
        .file("late.toml", &format!("name = \"late\"\n{}", frames(5, "rover-1", "1d")))
        .start();
    let nodes = everyone(&world);
    world.connect_all(&nodes, FAST);
    for i in 1..=40 {
        world.put_now(nodes[0], &format!("raw/{i}"), 20 * MB)?;
        world.run_for(2 * MINUTE)?;
    }
    assert!(world.node(nodes[0]).is_some_and(|rover| rover.locate("raw/5").is_none()));
    assert!(world.wait_for(HOUR + 10 * MINUTE, all_final(5))?);
    audited(world);
    Ok(())
}

#[test]
fn a_cut_off_team_of_three_accepts_its_own_plan() -> Outcome {
    let plan = frames(10, "rover-2", "6h");
    let mut world = Script::new()
        .rovers(3, "64 GB")
        .landers(3)
        .with("[[submit]]\nat = \"8h\"\nnode = \"rover-1\"\nplan = \"team.toml\"")
        .file(
            "team.toml",
            &format!("name = 'team'\nwitnesses = ['rover-{{1..3}}', 'lander-1']\n{plan}"),
        )
        .start();
    let nodes = everyone(&world);
    world.connect_all(&nodes[..3], FAST);
    take_frames(&mut world, nodes[1], 10, MB)?;
    assert!(world.wait_for(9 * HOUR, all_final(10))?);
    audited(world);
    Ok(())
}

#[test]
fn a_lost_holders_tasks_are_claimed_in_time_and_a_returning_ones_are_not() -> Outcome {
    for lost in [true, false] {
        let plan = frames(50, "rover-1", "1d");
        let fleet = Script::new().rovers(1, "64 GB").landers(3);
        let fleet = fleet.nodes("archive", 1, "storage = \"8 TB\"\nslots = 0");
        let mut world = fleet.submit("lander-1", &plan).start();
        let nodes = everyone(&world);
        world.connect_all(&nodes[1..4], FAST);
        world.connect(nodes[1], nodes[4], FAST);
        world.connect(nodes[0], nodes[1], FAST);
        world.run_for(MINUTE)?;
        world.cut(nodes[0], nodes[1]);
        // A lander gets copies of the frames, so it could run every task once the lease ends.
        take_frames(&mut world, nodes[0], 50, MB)?;
        take_frames(&mut world, nodes[4], 50, MB)?;
        if lost {
            world.inject(nodes[0], FaultKind::Destroy);
        }
        world.run_for(15 * HOUR)?;
        world.connect(nodes[0], nodes[1], FAST);
        assert!(world.wait_for(9 * HOUR, all_final(50))?);
        let report = audited(world);
        assert_eq!((report.on_time, report.leases.claimed), (50, if lost { 50 } else { 0 }));
    }
    Ok(())
}

#[test]
fn a_node_that_made_the_inputs_claims_from_a_silent_holder_when_the_lease_ends() -> Outcome {
    let plan = frames(50, "rover-1", "1d");
    let mut world = Script::new().rovers(1, "64 GB").landers(3).submit("lander-1", &plan).start();
    let nodes = everyone(&world);
    world.connect_all(&nodes[1..], FAST);
    world.connect(nodes[0], nodes[1], FAST);
    world.run_for(MINUTE)?;
    world.cut(nodes[0], nodes[1]);
    // The lander cannot know that the rover was given the same frames, so all of it runs twice.
    take_frames(&mut world, nodes[0], 50, MB)?;
    take_frames(&mut world, nodes[1], 50, MB)?;
    assert!(world.wait_for(5 * HOUR, all_final(50))?);
    world.connect(nodes[0], nodes[1], FAST);
    world.run_for(HOUR)?;
    let report = audited(world);
    assert_eq!((report.on_time, report.leases.claimed, report.flagged), (50, 50, 0));
    Ok(())
}

#[test]
fn tokens_minted_for_a_rover_that_was_already_lost_do_not_wait_for_the_deadline() -> Outcome {
    let mut world = Script::new()
        .rovers(1, "64 GB")
        .landers(3)
        .with("[[submit]]\nat = \"2h\"\nnode = \"lander-1\"\nplan = \"late.toml\"")
        .file("late.toml", &format!("name = \"late\"\n{}", frames(5, "rover-1", "1d")))
        .start();
    let nodes = everyone(&world);
    world.connect_all(&nodes, FAST);
    take_frames(&mut world, nodes[0], 5, MB)?;
    world.run_for(30 * MINUTE)?;
    world.inject(nodes[0], FaultKind::Destroy);
    // The lease lasts three hours.
    assert!(world.wait_for(6 * HOUR, all_final(5))?);
    audited(world);
    Ok(())
}

#[test]
fn a_plan_given_to_two_nodes_that_are_apart_is_one_plan() -> Outcome {
    let submit = |node| format!("[[submit]]\nat = \"0s\"\nnode = \"{node}\"\nplan = \"p.toml\"\n");
    let mut world = Script::new()
        .rovers(2, "64 GB")
        .landers(3)
        .with(&(submit("rover-2") + &submit("lander-3")))
        .file("p.toml", &format!("name = \"p\"\n{}", frames(5, "rover-2", "1d")))
        .start();
    let homes = world.ids(["rover-2", "lander-3"]);
    take_frames(&mut world, homes[0], 5, MB)?;
    world.run_for(HOUR)?;
    world.connect_all(&everyone(&world), FAST);
    let has_all = |world: &Simulation, home| {
        let node = world.node(home).expect("it is up");
        (1..=5).all(|i| node.locate(&format!("t/{i}")).is_some())
    };
    assert!(world.wait_for(HOUR, |world| homes.iter().all(|&home| has_all(world, home)))?);
    assert!(world.wait_for(HOUR, all_final(5))?);
    let shards = world.node(homes[0]).expect("it is up").ledger().shards();
    assert_eq!(shards.filter(|(key, _)| matches!(key, ShardKey::Header(_))).count(), 1);
    audited(world);
    Ok(())
}

#[test]
fn a_plan_submitted_again_elsewhere_brings_its_results_there_and_runs_nothing_twice() -> Outcome {
    let submit =
        |at, node| format!("[[submit]]\nat = \"{at}\"\nnode = \"{node}\"\nplan = \"p.toml\"\n");
    let mut world = Script::new()
        .rovers(2, "64 GB")
        .landers(3)
        .with(&(submit("0s", "lander-1") + &submit("1h", "rover-2")))
        .file("p.toml", &format!("name = \"p\"\n{}", frames(5, "rover-1", "1d")))
        .start();
    let nodes = everyone(&world);
    world.connect_all(&[nodes[0], nodes[2], nodes[3], nodes[4]], FAST);
    take_frames(&mut world, nodes[0], 5, MB)?;
    assert!(world.wait_for(30 * MINUTE, all_final(5))?);
    world.connect(nodes[1], nodes[2], FAST);
    let here = |world: &Simulation| {
        let node = world.node(nodes[1]).expect("it is up");
        (1..=5).filter(|i| node.locate(&format!("t/{i}")).is_some()).count()
    };
    world.run_until(HOUR - MINUTE)?;
    assert_eq!(here(&world), 0);
    assert!(world.wait_for(10 * MINUTE, |world| here(world) == 5)?);
    assert_eq!(audited(world).most_runs, 1);
    Ok(())
}

#[test]
fn a_result_that_was_wiped_before_it_was_saved_is_made_again_in_time() -> Outcome {
    let plan = frames(1, "rover-1", "1d");
    let mut world = Script::new().rovers(1, "64 GB").landers(3).submit("lander-1", &plan).start();
    let nodes = everyone(&world);
    world.connect_all(&nodes[1..], FAST);
    // Over this link the news of the run crosses long before its result could.
    world.connect(nodes[0], nodes[1], 8_000);
    world.run_for(2 * MINUTE)?;
    take_frames(&mut world, nodes[0], 1, 1_000)?;
    let task = TaskId { plan: world.plan_id(0).ok_or("the plan was not taken")?, index: 0 };
    let is_local = |world: &Simulation| {
        let cell = world.node(nodes[1]).and_then(|home| home.ledger().task(task));
        cell.is_some_and(|cell| cell.phase() == Phase::Local)
    };
    assert!(world.wait_for(HOUR, is_local)?);
    world.inject(nodes[0], FaultKind::Wipe { lasting: MINUTE });
    // The lease lasts three hours.
    assert!(world.wait_for(4 * HOUR, all_final(1))?);
    assert_eq!(world.audit().runners("t/1").len(), 2);
    audited(world);
    Ok(())
}

#[test]
fn a_result_takes_a_detour_when_the_forecast_closes_its_usual_way() -> Outcome {
    // `rover-1` loses the lander before it has the result, and `rover-3` takes the second copy.
    let contacts = "start,end,a,b,rate\n0,7200,rover-1,lander-1,10000000\n0,9000,rover-1,rover-3,10000000\n\
                    0,3600,rover-1,rover-2,10000000\n9300,9600,rover-1,rover-2,10000000\n\
                    36000,86400,rover-2,lander-1,10000000\n";
    for (forecast, arrives) in [("forecast = \"contacts.csv\"\n", true), ("", false)] {
        let script = Script::new().with(forecast).file("contacts.csv", contacts);
        let plan = frames(1, "rover-1", "20h");
        let mut world = script.rovers(3, "64 GB").landers(1).submit("lander-1", &plan).start();
        let [maker] = world.ids(["rover-1"]);
        world.run_until(2 * HOUR + 10 * MINUTE)?;
        take_frames(&mut world, maker, 1, MB)?;
        assert_eq!(world.wait_for(10 * HOUR, all_final(1))?, arrives, "{forecast}");
        audited(world);
    }
    Ok(())
}

#[test]
fn a_brief_return_brings_home_all_the_small_results() -> Outcome {
    let small = frames(60, "rover-1", "1d");
    let large = small.replace("t/", "large/").replace("10 kB", "1 MB");
    let script = Script::new().rovers(1, "64 GB").landers(3);
    let mut world = script.submit("lander-1", &(small + &large)).start();
    let nodes = everyone(&world);
    world.connect_all(&nodes, FAST);
    world.run_for(MINUTE)?;
    for &lander in &nodes[1..] {
        world.cut(nodes[0], lander);
    }
    world.run_for(3 * HOUR)?;
    for i in 1..=60 {
        world.put_now(nodes[0], &format!("raw/{i}"), MB)?;
        world.run_for(3 * MINUTE)?;
    }
    // The contact carries 5 of the 60 MB.
    world.connect(nodes[0], nodes[1], FAST / 60);
    world.run_for(MINUTE)?;
    world.cut(nodes[0], nodes[1]);
    assert!(world.wait_for(10 * MINUTE, all_final(60))?);
    audited(world);
    Ok(())
}

#[test]
fn late_work_waits_on_a_lander_and_not_on_a_rover_that_may_be_cut_off() -> Outcome {
    let plan = frames(900, "rover-1", "10h");
    let mut world = Script::new().rovers(1, "64 GB").landers(1).submit("lander-1", &plan).start();
    let [rover, lander] = world.ids(["rover-1", "lander-1"]);
    take_frames(&mut world, rover, 900, MB / 10)?;
    world.run_for(10 * HOUR)?;
    world.connect(rover, lander, FAST);
    world.run_for(10 * MINUTE)?;
    world.cut(rover, lander);
    world.run_for(9 * HOUR)?;
    let kept = (1..=900).filter(|i| world.audit().runners(&format!("t/{i}")).contains(&rover));
    let kept = kept.count();
    // An even split would leave it half.
    assert!(kept < 200, "the rover kept {kept} tasks");
    Ok(())
}
