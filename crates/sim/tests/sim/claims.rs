//! A connected group takes over what it can finish, and gives no token to a node that is away.

use corvid_core::fleet::Role;
use corvid_core::ids::NodeId;
use corvid_core::io::{Command, Sealing};
use corvid_core::time::{HOUR, MINUTE, SECOND};
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Script, Simulation};

use crate::{FAST, MB, Outcome, audited};

fn task(keys: &str) -> String {
    format!("[[tasks]]\nname = 't'\nkind = 'work'\noutput_size = '1 kB'\n{keys}\n")
}

fn is_final(world: &Simulation) -> bool {
    world.audit().is_final("t")
}

fn connect_fleet(world: &mut Simulation) -> Vec<NodeId> {
    let all = Vec::from_iter(world.scenario().fleet.ids());
    world.connect_all(&all, FAST);
    all
}

/// The token is minted for the maker of the input, or follows the input there.
#[test]
fn a_task_is_claimed_though_only_nodes_without_slots_have_its_input() -> Outcome {
    for (near, archives) in [("rover-3", false), ("rover-1", false), ("rover-3", true)] {
        let keys = format!(
            "runtime = '10s'\ndeadline = '2h'\ninputs = ['raw/1', 'gain']\nnear = '{near}'"
        );
        let relay = "storage = '8 TB'\nslots = 0";
        let script = Script::new().rovers(3, "64 GB").nodes("lander", 2, relay);
        let script = if archives { script.nodes("archive", 2, relay) } else { script };
        let mut world = script.submit("lander-1", &task(&keys)).start();
        let [lost, home, other] = world.ids(["rover-3", "lander-1", "lander-2"]);
        for node in Vec::from_iter(world.scenario().fleet.ids()) {
            for it in [home, other].into_iter().filter(|&it| it != node) {
                world.connect(node, it, FAST);
            }
        }
        world.stand_still(lost, HOUR)?;
        world.run_for(MINUTE)?;
        world.put_now(lost, "raw/1", MB)?;
        world.run_for(10 * MINUTE)?;
        assert!(world.audit().was_saved("raw/1") && world.audit().runners("t").is_empty());
        world.inject(lost, FaultKind::Destroy);
        // With all its inputs, the task would have left over a relay.
        world.put_now(home, "gain", 100)?;
        assert!(world.wait_for(2 * HOUR, is_final)?, "near {near}, archives {archives}");
        assert!(audited(world).leases.claimed > 0);
    }
    Ok(())
}

/// The others hear of the result, and wait for the node that made it.
#[test]
fn a_node_without_slots_claims_the_task_whose_unsaved_result_it_has_lost() -> Outcome {
    let keys = "runtime = '10s'\ndeadline = '2h'\ninputs = ['raw/1']\nnear = 'rover-1'";
    let plan = task(keys).replace("1 kB", "2 GB");
    let mut world = Script::new().rovers(2, "64 GB").landers(2).submit("lander-1", &plan).start();
    let (all, [maker]) = (connect_fleet(&mut world), world.ids(["rover-1"]));
    world.run_for(MINUTE)?;
    world.put_now(maker, "raw/1", MB)?;
    world.run_for(20 * SECOND)?;
    assert!(world.audit().was_saved("raw/1") && !world.audit().was_saved("t"));
    assert_eq!(world.audit().runners("t").len(), 1);
    world.cut_all(&all);
    world.inject(maker, FaultKind::Wipe { lasting: SECOND });
    world.run_for(MINUTE)?;
    world.command(
        maker,
        Command::Throttle { node: maker, slots: 0, after: 0, lasting: 48 * HOUR },
    )?;
    connect_fleet(&mut world);
    assert!(world.wait_for(HOUR, is_final)?, "the task waits");
    audited(world);
    Ok(())
}

#[test]
fn a_cut_off_team_claims_in_time_what_is_to_be_delivered_to_it() -> Outcome {
    let keys = "runtime = '10s'\ndeadline = '6h'\ninputs = ['frame', 'gain']\nnear = 'rover-7'\n\
        deliver = ['rover-1']";
    let script = Script::new().rovers(7, "64 GB").landers(2);
    let mut world = script.submit("lander-1", &task(keys)).start();
    let all = connect_fleet(&mut world);
    let ([holder], team) = (world.ids(["rover-7"]), world.ids(["rover-1", "rover-2", "rover-3"]));
    world.run_for(MINUTE)?;
    world.put_now(holder, "frame", MB)?;
    world.command(team[0], Command::Fetch(vec!["frame".into()]))?;
    world.run_for(10 * MINUTE)?;
    world.inject(holder, FaultKind::Destroy);
    world.cut_all(&all);
    world.connect_all(&team, FAST);
    world.put_now(team[0], "gain", MB)?;
    world.run_for(3 * HOUR)?;
    assert!(world.audit().runners("t").is_empty(), "the cut could still have ended in time");
    world.run_for(2 * HOUR + 30 * MINUTE)?;
    assert!(world.node(team[0]).unwrap().locate("t").is_some());
    assert_eq!(world.audit().runners("t").len(), 1);
    Ok(())
}

#[test]
fn a_gather_is_claimed_though_its_first_input_is_sealed_out() -> Outcome {
    let keys = "runtime = '2h'\ndeadline = '12h'\ninputs = ['raw/rover-3/{0..9}']\ngather = true";
    let script = Script::new().rovers(3, "64 GB").landers(2);
    let mut world = script.submit("lander-1", &task(keys)).start();
    connect_fleet(&mut world);
    let [lost] = world.ids(["rover-3"]);
    world.run_for(MINUTE)?;
    (1..=3).try_for_each(|frame| world.put_now(lost, &format!("raw/rover-3/{frame}"), MB))?;
    let prefix = "raw/rover-3/".into();
    world.command(lost, Command::Seal(Sealing { prefix, empty: false, partial: false }))?;
    world.run_for(10 * MINUTE)?;
    world.inject(lost, FaultKind::Destroy);
    assert!(world.wait_for(12 * HOUR, is_final)?);
    assert_eq!(world.audit().runners("t").iter().filter(|&&node| node != lost).count(), 1);
    audited(world);
    Ok(())
}

#[test]
fn a_second_run_goes_to_a_host_that_is_in_reach() -> Outcome {
    let keys = "runtime = '10s'\ndeadline = '24h'\ninputs = ['raw/rover-1/0']\nverify = true\n\
                nodes = ['rover-{1..3}']";
    for is_linked in [true, false] {
        let script = Script::new().rovers(4, "64 GB").landers(2);
        let mut world = script.submit("lander-1", &task(keys)).start();
        let all = connect_fleet(&mut world);
        let [first, absent, third] = world.ids(["rover-1", "rover-2", "rover-3"]);
        world.run_for(MINUTE)?;
        for &node in all.iter().filter(|&&node| node != absent) {
            world.cut(node, absent);
        }
        if !is_linked {
            world.cut(first, third);
        }
        world.run_for(HOUR)?;
        world.put_now(first, "raw/rover-1/0", MB)?;
        assert!(world.wait_for(30 * MINUTE, is_final)?, "linked: {is_linked}");
        audited(world);
    }
    Ok(())
}

/// Every node meets only landers without slots. The holder has made the first run, or has no slots.
#[test]
fn a_token_leaves_a_holder_that_cannot_run_it_and_meets_no_node_that_can() -> Outcome {
    for (maker, verify) in [("rover-1", true), ("archive-1", false)] {
        let keys =
            format!("runtime = '10s'\ndeadline = '2h'\ninputs = ['raw/1']\nverify = {verify}");
        let relay = "storage = '8 TB'\nslots = 0";
        let script = Script::new().rovers(3, "64 GB").nodes("lander", 2, relay);
        let mut world = script.nodes("archive", 1, relay).submit("lander-1", &task(&keys)).start();
        let [maker, relays @ ..] = world.ids([maker, "lander-1", "lander-2"]);
        for node in Vec::from_iter(world.scenario().fleet.ids()) {
            for it in relays.into_iter().filter(|&it| it != node) {
                world.connect(node, it, FAST);
            }
        }
        world.run_for(MINUTE)?;
        world.put_now(maker, "raw/1", MB)?;
        assert!(world.wait_for(HOUR, is_final)?, "verify: {verify}");
        audited(world);
    }
    Ok(())
}

#[test]
fn two_runs_are_compared_without_the_home() -> Outcome {
    let plan = "[[tasks]]\nname = 't/{r}/{i}'\neach = { r = '1..7', i = '1..6' }\nkind = 'work'\n\
                inputs = ['raw/rover-{r}/{i}']\nruntime = '10s'\noutput_size = '1 MB'\n\
                deadline = '24h'\nverify = true";
    let mut world = Script::new().rovers(8, "64 GB").submit("rover-8", plan).start();
    let all = connect_fleet(&mut world);
    world.run_for(5 * MINUTE)?;
    for &node in &all[..7] {
        world.cut(node, all[7]);
    }
    let tasks = || (1..=6).flat_map(|i| (1..=7).map(move |r| (r, i)));
    for (r, i) in tasks() {
        world.put_now(all[r - 1], &format!("raw/rover-{r}/{i}"), 100)?;
        world.run_for(3 * SECOND)?;
    }
    world.run_for(30 * MINUTE)?;
    assert_eq!(tasks().find(|(r, i)| !world.audit().was_accepted(&format!("t/{r}/{i}"))), None);
    Ok(())
}

/// Rovers meet only landers. After two hours, rover-1 gets the token of a task that is due in four.
fn star(script: Script, maker: &str) -> Result<Simulation, Box<dyn std::error::Error>> {
    let plan = task("runtime = '10s'\ndeadline = '4h'\ninputs = ['frame']\nnear = 'rover-1'");
    let script = script.file("p.toml", &format!("name = 'p'\n{plan}"));
    let mut world =
        script.with("[[submit]]\nat = '2h'\nnode = 'lander-1'\nplan = 'p.toml'").start();
    let fleet = world.scenario().fleet.clone();
    for lander in fleet.ids().filter(|&it| fleet.role(it) == Role::Lander) {
        for it in fleet.ids().filter(|&it| it != lander) {
            world.connect(lander, it, FAST);
        }
    }
    let [maker] = world.ids([maker]);
    world.put_now(maker, "frame", MB)?;
    world.run_for(HOUR)?;
    Ok(world)
}

#[test]
fn a_task_is_claimed_in_time_though_the_keeper_with_slots_is_away_or_throttled() -> Outcome {
    for is_throttled in [false, true] {
        let script = Script::new().rovers(4, "64 GB");
        let mut world = star(script.nodes("lander", 1, "storage = '8 TB'\nslots = 0"), "rover-2")?;
        let [home, holder, keeper] = world.ids(["lander-1", "rover-1", "rover-2"]);
        match is_throttled {
            true => world.stand_still(keeper, 40 * HOUR)?,
            false => world.cut(home, keeper),
        }
        world.cut(home, holder);
        assert!(world.wait_for(5 * HOUR, is_final)?, "throttled: {is_throttled}");
        assert_eq!(world.audit().runners("t").len(), 1);
    }
    Ok(())
}

/// The holder falls silent before the plan, or after it. The home would be the first heir.
#[test]
fn a_task_is_claimed_in_time_though_the_keepers_of_its_input_are_throttled() -> Outcome {
    for (throttled, cut_after) in [(2, 0), (2, HOUR + MINUTE), (1, HOUR + MINUTE)] {
        let mut world = star(Script::new().rovers(3, "64 GB").landers(2), "rover-1")?;
        let [holder, landers @ ..] = world.ids(["rover-1", "lander-1", "lander-2"]);
        world.stand_still(holder, 40 * HOUR)?;
        landers[..throttled].iter().try_for_each(|&it| world.stand_still(it, 40 * HOUR))?;
        world.cut(holder, landers[1]);
        world.run_for(cut_after)?;
        world.cut(holder, landers[0]);
        let case = format!("{throttled} throttled, cut after {cut_after} ms");
        assert!(world.wait_for(5 * HOUR - cut_after, is_final)?, "{case}");
        assert_eq!(world.audit().runners("t").len(), 1, "{case}");
    }
    Ok(())
}

/// Only the node that made the first run, and the absent holder of the second, have the input.
#[test]
fn a_second_run_is_claimed_though_the_keeper_in_reach_made_the_first() {
    let keys = "runtime = '10m'\ndeadline = '8h'\ninputs = ['raw/rover-1/0']\nverify = true";
    let mut world = Script::new().rovers(4, "64 GB").submit("rover-1", &task(keys)).start();
    let all = connect_fleet(&mut world);
    world.run_for(MINUTE).unwrap();
    for &far in &all[2..] {
        for &near in &all[..2] {
            world.cut(near, far);
        }
    }
    world.put_now(all[0], "raw/rover-1/0", MB).unwrap();
    world.run_for(15 * MINUTE).unwrap();
    world.inject(all[1], FaultKind::Destroy);
    for &node in &all[2..] {
        world.connect(all[0], node, FAST);
    }
    assert!(
        world.wait_for(8 * HOUR, is_final).unwrap(),
        "the second run waits for the lost holder"
    );
}
