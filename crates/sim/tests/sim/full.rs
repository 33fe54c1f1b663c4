//! A node with no room neither keeps tasks from the nodes that have some, nor fetches in circles.

mod resting;

use corvid_core::ids::NodeId;
use corvid_core::io::Command;
use corvid_core::time::{HOUR, MINUTE, Millis, SECOND};
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Options, Script, Simulation};

use crate::hauling::has;
use crate::{FAST, MB, Outcome, SLOW, audited};

const TASKS: u32 = 20;

/// Two small rovers and three landers, all linked. The first rover has the tokens and their frames.
fn fleet_with(inputs: &str, output_size: &str) -> Result<(Simulation, Vec<NodeId>), String> {
    let plan = format!(
        "[[tasks]]\nname = \"t/{{i}}\"\neach = {{ i = \"1..{TASKS}\" }}\nkind = \"work\"\n\
         inputs = {inputs}\nruntime = \"10s\"\noutput_size = \"{output_size}\"\n\
         deadline = \"1d\"\nnear = \"rover-1\"\n"
    );
    let mut world = Script::new().rovers(2, "200 MB").landers(3).submit("lander-1", &plan).start();
    let nodes: Vec<_> = world.scenario().fleet.ids().collect();
    world.connect_all(&nodes, 10 * FAST);
    world.run_for(MINUTE).map_err(|error| error.to_string())?;
    for i in 1..=TASKS {
        world.put_now(nodes[0], &format!("raw/{i}"), MB).map_err(|error| error.to_string())?;
    }
    Ok((world, nodes))
}

fn all_final(world: &Simulation) -> bool {
    (1..=TASKS).all(|i| world.audit().is_final(&format!("t/{i}")))
}

/// The leases last three hours, so only the holder can have moved the tokens.
fn finishes_by_handoff(mut world: Simulation) -> Outcome {
    assert!(world.wait_for(HOUR, all_final)?);
    assert_eq!(audited(world).leases.claimed, 0);
    Ok(())
}

#[test]
fn a_task_whose_input_does_not_fit_goes_to_a_node_with_room() -> Outcome {
    let (mut world, nodes) = fleet_with(r#"["raw/{i}", "map"]"#, "10 kB")?;
    world.put_now(nodes[2], "map", 300 * MB)?;
    finishes_by_handoff(world)
}

#[test]
fn a_task_whose_output_does_not_fit_goes_to_a_node_with_room() -> Outcome {
    let (world, _) = fleet_with(r#"["raw/{i}"]"#, "300 MB")?;
    finishes_by_handoff(world)
}

/// A small rover with no slots, whose plan has more results than its disk can hold.
fn small_home(head: &str, count: u32, verify: bool) -> (Simulation, Vec<NodeId>) {
    let plan = format!(
        "{head}[[tasks]]\nname = \"t/{{i}}\"\neach = {{ i = \"1..{count}\" }}\nkind = \"work\"\n\
         verify = {verify}\nruntime = \"10m\"\noutput_size = \"20 MB\"\ndeadline = \"1d\"\n"
    );
    let script = Script::new().nodes("rover", 3, "storage = \"200 MB\"\nslots = 0").landers(3);
    let world = script.submit("rover-1", &plan).start();
    let nodes = world.ids(["rover-1", "lander-1", "lander-2", "lander-3", "rover-2", "rover-3"]);
    (world, nodes.into())
}

fn comes_to_rest(world: &mut Simulation) -> Outcome {
    world.run_for(12 * HOUR)?;
    let moved = world.payload_bytes();
    world.run_for(2 * HOUR)?;
    assert_eq!(world.payload_bytes(), moved);
    Ok(())
}

#[test]
fn a_home_does_not_keep_fetching_results_that_can_never_be_accepted() -> Outcome {
    let (mut world, nodes) = small_home("", 10, true);
    for &lander in &nodes[1..4] {
        world.inject(lander, FaultKind::WrongResults { share: 1.0, lasting: 100 * HOUR });
    }
    world.connect_all(&nodes[..4], FAST);
    comes_to_rest(&mut world)?;
    assert!((1..=10).all(|i| world.audit().was_flagged(&format!("t/{i}"))));
    audited(world);
    Ok(())
}

#[test]
fn results_that_only_wait_for_votes_come_back_when_they_have_them() -> Outcome {
    let witnesses = "witnesses = [\"rover-{1..3}\", \"lander-1\"]\n";
    let (mut world, nodes) = small_home(witnesses, TASKS, false);
    world.connect_all(&nodes[..4], FAST);
    comes_to_rest(&mut world)?;
    assert!((1..=TASKS).all(|i| world.audit().was_saved(&format!("t/{i}"))));
    assert!(!world.audit().is_final("t/1"));
    world.connect_all(&nodes, FAST);
    assert!(world.wait_for(2 * HOUR, all_final)?);
    audited(world);
    Ok(())
}

#[test]
fn a_pin_does_not_make_way_for_a_result_that_would_still_not_fit() -> Outcome {
    let plan = "[[tasks]]\nname = \"t/{i}\"\neach = { i = \"1..2\" }\nkind = \"work\"\n\
                runtime = \"10m\"\noutput_size = \"120 MB\"\ndeadline = \"1d\"\n";
    let script = Script::new().nodes("rover", 1, "storage = \"200 MB\"\nslots = 0").landers(3);
    let mut world = script.submit("rover-1", plan).start();
    let nodes: Vec<_> = world.scenario().fleet.ids().collect();
    let home = nodes[0];
    world.connect_all(&nodes, 10 * FAST);
    world.put_now(nodes[1], "map", MB)?;
    world.command(home, Command::Pin { node: home, names: vec!["map".into()], keep: true })?;
    let has_pin = |world: &Simulation| world.node(home).is_some_and(|n| n.locate("map").is_some());
    assert!(world.wait_for(5 * MINUTE, has_pin)?);
    // The second result has to wait until the first has been readable for ten minutes.
    assert!(!world.wait_for(2 * HOUR, |world| !has_pin(world))?);
    assert!(world.audit().is_final("t/1") && world.audit().is_final("t/2"));
    audited(world);
    Ok(())
}

#[test]
fn results_that_a_start_announces_again_make_way_for_raw_data_at_once() -> Outcome {
    let (mut world, nodes) = small_home("", 9, false);
    world.connect_all(&nodes[..4], FAST);
    world.run_for(12 * HOUR)?;
    world.inject(nodes[0], FaultKind::Crash { lasting: MINUTE });
    world.run_for(MINUTE + SECOND)?;
    world.put_now(nodes[0], "raw/1", 50 * MB)?;
    world.run_for(MINUTE)?;
    audited(world);
    Ok(())
}

#[test]
fn cache_that_is_still_arriving_leaves_room_for_raw_data() -> Outcome {
    let flood = Options { policy: "flood".into(), ..Options::default() };
    let mut world = Script::new().rovers(1, "70 MB").landers(2).start_with(flood);
    let nodes @ [rover, first, second] = world.ids(["rover-1", "lander-1", "lander-2"]);
    world.connect(first, second, FAST);
    for i in 0..20 {
        world.put_now(first, &format!("map/{i}"), 10 * MB)?;
        world.run_for(5 * MINUTE)?;
    }
    world.cut(first, second);
    world.connect_all(&nodes, SLOW);
    world.run_for(MINUTE)?;
    assert!(world.disk(rover).used_bytes() > MB);
    world.put_now(rover, "raw/1", 30 * MB)?;
    audited(world);
    Ok(())
}

/// A rover has made 100 MB of results while it was cut off. Gives how many frames of 10 MB it then takes.
fn frames_beside_results(meanwhile: impl Fn(&mut Simulation, [NodeId; 2])) -> usize {
    let plan = "[[tasks]]\nname = 't/{i}'\neach = { i = '1..10' }\nkind = 'work'\ninputs = ['raw/0']\n\
                runtime = '10s'\noutput_size = '10 MB'\ndeadline = '1d'\nnear = 'rover-1'\n";
    let mut world = Script::new().rovers(1, "400 MB").landers(3).submit("lander-1", plan).start();
    let (all, pair) = (Vec::from_iter(world.scenario().fleet.ids()), ["rover-1", "lander-1"]);
    let pair @ [rover, _] = world.ids(pair);
    world.connect_all(&all, FAST);
    world.run_for(MINUTE).unwrap();
    world.cut_all(&all);
    world.run_for(MINUTE).unwrap();
    world.put_now(rover, "raw/0", 1).unwrap();
    world.run_for(HOUR).unwrap();
    assert_eq!(world.audit().runners("t/10").len(), 1);
    meanwhile(&mut world, pair);
    let mut frames = 0;
    while world.put_now(rover, &format!("frame/{frames}"), 10 * MB).is_ok() {
        world.run_for(MINUTE).unwrap();
        frames += 1;
    }
    world.connect_all(&all, FAST);
    world.run_for(24 * HOUR).unwrap();
    assert_eq!(audited(world).accepted, 10, "a result that made way is not made again");
    frames
}

#[test]
fn results_that_no_peer_was_offered_cost_no_frame_and_are_made_again() {
    assert_eq!(frames_beside_results(|_, _| ()), 39);
    let after_a_restart = frames_beside_results(|world, [rover, _]| {
        world.inject(rover, FaultKind::Crash { lasting: MINUTE });
        world.run_for(HOUR).unwrap();
    });
    assert_eq!(after_a_restart, 39);
}

/// The lander may have stored them, and the rover not have heard of that.
#[test]
fn results_that_a_peer_may_count_on_stay_even_over_a_restart_or_a_restore() {
    stay_after(FaultKind::Crash { lasting: MINUTE });
    stay_after(FaultKind::Rollback { lasting: MINUTE, age: 30 * MINUTE });
}

fn stay_after(fault: FaultKind) {
    let frames = frames_beside_results(|world, [rover, lander]| {
        let kept = world.now();
        world.keep_disk(rover);
        world.connect(rover, lander, FAST);
        assert!(
            world
                .wait_for(HOUR, |it| (1..=10).any(|i| has(it, lander, &format!("t/{i}"))))
                .unwrap()
        );
        world.cut(rover, lander);
        world.run_until(kept + 30 * MINUTE).unwrap();
        world.inject(rover, fault);
        world.run_for(HOUR).unwrap();
    });
    assert!(frames < 39, "{frames}");
}

#[test]
fn cache_takes_no_reserve_when_one_of_its_keepers_is_overdue() -> Outcome {
    let large = "[[node]]\nname = 'large-{1..2}'\nrole = 'rover'\nstorage = '64 GB'\nslots = 1";
    let keys = format!("storage = '1 GB'\nslots = 1\nproduces = '400 MB'\n{large}");
    let mut world = Script::new().nodes("rover", 1, &keys).start();
    let all @ [rover, maker, keeper] = world.ids(["rover-1", "large-1", "large-2"]);
    let names = Vec::from_iter((0..15).map(|i| format!("map/{i}")));
    world.connect(maker, keeper, FAST);
    for name in &names {
        world.put_now(maker, name, 40 * MB)?;
    }
    world.run_for(HOUR)?;
    world.connect_all(&all, FAST);
    world.command(rover, Command::Fetch(names.clone()))?;
    world.run_for(24 * HOUR)?;
    assert!(names.iter().all(|name| has(&world, rover, name)));
    world.cut(keeper, rover);
    world.cut(keeper, maker);
    world.run_for(40 * HOUR)?;
    world.cut(maker, rover);
    let frames = (0..20).filter(|i| world.put_now(rover, &format!("raw/{i}"), 40 * MB).is_ok());
    assert_eq!(frames.count(), 20, "cache has taken the reserve");
    audited(world);
    Ok(())
}

#[test]
fn jammed_rovers_do_not_fill_a_lander_s_reserve() -> Outcome {
    let lander = "storage = \"400 MB\"\nslots = 1\nproduces = \"100 MB\"";
    let mut world = Script::new().rovers(2, "400 MB").nodes("lander", 1, lander).start();
    let nodes = world.ids(["rover-1", "rover-2", "lander-1"]);
    world.connect_all(&nodes, FAST);
    let mut taken = 0;
    while world.put_now(nodes[taken % 2], &format!("raw/{taken}"), 10 * MB).is_ok() {
        world.run_for(10 * MINUTE)?;
        taken += 1;
    }
    world.run_for(6 * HOUR)?;
    world.put_now(nodes[2], "map", 200 * MB)?;
    audited(world);
    Ok(())
}

#[test]
fn a_jam_with_a_poor_way_out_is_not_sent_round_and_round() -> Outcome {
    let rover = "storage = \"1 GB\"\nslots = 1\nproduces = \"100 MB\"";
    let mut world = Script::new().nodes("rover", 3, rover).landers(2).start();
    let chain = world.ids(["rover-1", "rover-2", "rover-3", "lander-1", "lander-2"]);
    for pair in chain.windows(2) {
        world.connect(pair[0], pair[1], FAST);
    }
    world.run_for(4 * HOUR)?;
    world.cut(chain[2], chain[3]);
    for i in 0..115 {
        world.put_now(chain[i % 3], &format!("raw/{i}"), 10 * MB)?;
        world.run_for(MINUTE / 2)?;
    }
    let before = world.payload_bytes();
    for _ in 0..12 {
        world.connect(chain[2], chain[3], SLOW);
        world.run_for(MINUTE / 2)?;
        world.cut(chain[2], chain[3]);
        world.run_for(HOUR)?;
    }
    // Sending the jam again at every chore moves 16 GB.
    let moved = world.payload_bytes() - before;
    assert!(moved < 4_000 * MB, "{moved}");
    audited(world);
    Ok(())
}

#[test]
fn a_home_keeps_room_for_the_results_that_it_waits_for() -> Outcome {
    let plan = "[[tasks]]\nname = 't/{i}'\neach = { i = '1..40' }\nkind = 'work'\ninputs = ['go']\n\
                near = 'rover-1'\nruntime = '1s'\noutput_size = '10 MB'\ndeadline = '1d'\n";
    let script = Script::new().rovers(3, "64 GB").nodes("lander", 1, "storage = '1 GB'\nslots = 0");
    let mut world = script.submit("lander-1", plan).start();
    let nodes: Vec<_> = world.scenario().fleet.ids().collect();
    world.connect_all(&nodes, FAST);
    world.run_for(HOUR)?;
    (0..50).try_for_each(|i| world.put_now(nodes[0], &format!("raw/{i}"), 40 * MB))?;
    world.run_for(HOUR)?;
    assert!(world.disk(nodes[3]).used_bytes() > 400 * MB);
    world.put_now(nodes[0], "go", 1)?;
    let all_home = |world: &Simulation| (1..=40).all(|i| world.audit().is_final(&format!("t/{i}")));
    assert!(world.wait_for(HOUR, all_home)?);
    audited(world);
    Ok(())
}

#[test]
fn a_lander_that_is_full_of_raw_data_hands_it_back_to_get_its_results() -> Outcome {
    let plan = "name = 'p'\n[[tasks]]\nname = 't/{i}'\neach = { i = '1..60' }\nkind = 'work'\n\
                runtime = '10s'\noutput_size = '10 MB'\ndeadline = '1d'\n";
    for archives in [0, 1] {
        let script =
            Script::new().rovers(3, "64 GB").nodes("lander", 1, "storage = '400 MB'\nslots = 1");
        let script = (0..archives)
            .fold(script, |it, _| it.nodes("archive", 1, "storage = '8 TB'\nslots = 0"));
        let submit = "[[submit]]\nat = '12h'\nnode = 'lander-1'\nplan = 'p.toml'";
        let mut world = script.file("p.toml", plan).with(submit).start();
        let nodes: Vec<_> = world.scenario().fleet.ids().collect();
        world.connect_all(&nodes, FAST);
        (0..30).try_for_each(|i| world.put_now(nodes[0], &format!("raw/{i}"), 40 * MB))?;
        world.run_for(11 * HOUR)?;
        assert!(world.disk(nodes[3]).used_bytes() > 350 * MB);
        let all_home =
            |world: &Simulation| (1..=60).all(|i| world.audit().is_final(&format!("t/{i}")));
        assert!(world.wait_for(5 * HOUR, all_home)?, "{archives} archives");
        comes_to_rest(&mut world)?;
        audited(world);
    }
    Ok(())
}

/// One of two keepers is lost this long after it took its copy, and the other meets only a home.
fn is_repaired_on_a_home(lost_after: Millis) -> Outcome {
    let plan = "[[tasks]]\nname = 't/{i}'\neach = { i = '1..50' }\nkind = 'work'\n\
                inputs = ['never/{i}']\nruntime = '1s'\noutput_size = '20 MB'\ndeadline = '1d'\n";
    let mut world = Script::new().rovers(1, "800 MB").landers(3).submit("rover-1", plan).start();
    let [home, keeper, lost] = world.ids(["rover-1", "lander-1", "lander-2"]);
    world.connect(keeper, lost, 10 * FAST);
    world.put_now(keeper, "raw", 300 * MB)?;
    assert!(world.wait_for(HOUR, |world| world.audit().was_saved("raw"))?);
    world.run_for(lost_after)?;
    world.connect(keeper, home, 10 * FAST);
    world.inject(lost, FaultKind::Destroy);
    let is_repaired =
        |world: &Simulation| world.node(home).is_some_and(|it| it.locate("raw").is_some());
    assert!(world.wait_for(60 * HOUR, is_repaired)?);
    audited(world);
    Ok(())
}

#[test]
fn the_room_that_a_home_keeps_for_results_does_not_hold_up_a_repair() -> Outcome {
    is_repaired_on_a_home(MINUTE)
}

#[test]
fn a_pack_is_repaired_though_its_lost_keeper_never_sent_a_receipt() -> Outcome {
    is_repaired_on_a_home(0)
}

#[test]
fn a_flood_does_not_keep_sending_what_a_peer_has_no_room_to_keep() -> Outcome {
    let options = Options { policy: "flood".into(), ..Options::default() };
    let mut world = Script::new().rovers(1, "200 MB").landers(3).start_with(options);
    let [rover, first, second] = world.ids(["rover-1", "lander-1", "lander-2"]);
    world.connect(first, second, 10 * FAST);
    (1..=10).try_for_each(|i| world.put_now(first, &format!("raw/{i}"), 40 * MB))?;
    world.run_for(30 * MINUTE)?;
    let before = world.payload_bytes();
    world.connect(first, rover, 10 * FAST);
    world.run_for(90 * MINUTE)?;
    let sent = world.payload_bytes() - before;
    assert!((200 * MB..=400 * MB).contains(&sent), "{sent} bytes");
    audited(world);
    Ok(())
}

#[test]
fn a_pack_that_is_still_arriving_makes_way_for_raw_data_and_comes_later() -> Outcome {
    let mut world = Script::new().rovers(1, "100 MB").landers(2).start();
    let [rover, first, second] = world.ids(["rover-1", "lander-1", "lander-2"]);
    world.connect(first, second, 10 * FAST);
    world.put_now(first, "map", 80 * MB)?;
    world.command(rover, Command::Pin { node: rover, names: vec!["map".into()], keep: true })?;
    world.connect(rover, first, FAST);
    assert!(world.wait_for(HOUR, |world| world.disk(rover).used_bytes() > 60 * MB)?);
    assert!(!has(&world, rover, "map"));
    world.put_now(rover, "raw", 60 * MB)?;
    world.run_for(2 * SECOND)?;
    assert!(world.disk(rover).used_bytes() < 61 * MB);
    assert!(world.wait_for(HOUR, |world| has(world, rover, "map"))?);
    assert!(world.audit().was_saved("raw"));
    audited(world);
    Ok(())
}

#[test]
fn the_input_of_a_running_task_makes_way_for_raw_data() -> Outcome {
    let plan = "[[tasks]]\nname = 't'\nkind = 'work'\ninputs = ['map']\nnodes = ['rover-1']\n\
                runtime = '1h'\noutput_size = '1 kB'\ndeadline = '1d'\n";
    let mut world = Script::new().rovers(1, "100 MB").landers(3).submit("lander-1", plan).start();
    let nodes: Vec<_> = world.scenario().fleet.ids().collect();
    world.connect_all(&nodes, 10 * FAST);
    world.put_now(nodes[1], "map", 80 * MB)?;
    assert!(world.wait_for(HOUR, |world| has(world, nodes[0], "map"))?);
    world.run_for(30 * MINUTE)?;
    world.put_now(nodes[0], "raw", 60 * MB)?;
    assert!(world.wait_for(35 * MINUTE, |world| world.audit().is_final("t"))?);
    assert_eq!(world.audit().runners("t").len(), 1);
    audited(world);
    Ok(())
}

/// A rover gives up its copy of a result for raw data while the votes for it are missing.
fn is_delivered_again_when_accepted(maker: &str) -> Outcome {
    let plan = format!(
        "witnesses = ['lander-{{1..4}}']\n[[tasks]]\nname = 't'\nkind = 'work'\nnodes = ['{maker}']\n\
         deliver = ['rover-1']\nruntime = '1m'\noutput_size = '60 MB'\ndeadline = '1d'\n"
    );
    let mut world = Script::new().rovers(1, "100 MB").landers(4).submit("lander-1", &plan).start();
    let nodes: Vec<_> = world.scenario().fleet.ids().collect();
    let rover = nodes[0];
    world.connect_all(&nodes[..3], 10 * FAST);
    assert!(world.wait_for(6 * HOUR, |world| has(world, rover, "t"))?);
    world.run_for(HOUR)?;
    world.cut_all(&nodes[..3]);
    world.put_now(rover, "raw", 60 * MB)?;
    world.run_for(MINUTE)?;
    world.inject(rover, FaultKind::Crash { lasting: MINUTE });
    world.run_for(2 * MINUTE)?;
    assert!(!has(&world, rover, "t") && !world.audit().is_final("t"));
    world.connect_all(&nodes[1..], 10 * FAST);
    assert!(world.wait_for(6 * HOUR, |world| world.audit().is_final("t"))?);
    world.connect_all(&nodes, 10 * FAST);
    assert!(world.wait_for(HOUR, |world| has(world, rover, "t"))?);
    comes_to_rest(&mut world)?;
    audited(world);
    Ok(())
}

#[test]
fn a_delivered_result_that_was_evicted_before_its_acceptance_comes_back() -> Outcome {
    is_delivered_again_when_accepted("lander-2")
}

#[test]
fn so_does_one_that_its_maker_delivered_to_itself() -> Outcome {
    is_delivered_again_when_accepted("rover-1")
}

#[test]
fn a_result_that_is_asked_for_comes_out_of_turn_and_is_announced_in_its_own() -> Outcome {
    let plan = "[[tasks]]\nname = 't/{1..30}'\nkind = 'work'\nruntime = '1s'\n\
                output_size = '20 MB'\ndeadline = '1d'\n";
    let script = Script::new().nodes("rover", 1, "storage = '200 MB'\nslots = 0").landers(3);
    let mut world = script.submit("rover-1", plan).start();
    let nodes: Vec<_> = world.scenario().fleet.ids().collect();
    let (home, names) = (nodes[0], Vec::from_iter((1..=30).map(|i| format!("t/{i}"))));
    world.connect_all(&nodes, 10 * FAST);
    world.run_for(5 * MINUTE)?;
    let (here, away): (Vec<_>, Vec<_>) = names.iter().partition(|name| has(&world, home, name));
    assert!(here.len() >= 8 && here.iter().all(|name| world.audit().is_final(name)));
    world.command(home, Command::Fetch(vec![away[0].clone()]))?;
    assert!(world.wait_for(10 * SECOND, |world| has(world, home, away[0]))?);
    world.run_for(MINUTE)?;
    assert!(here.iter().all(|name| has(&world, home, name)) && !world.audit().is_final(away[0]));
    // Nobody reads it here, so the loan runs out.
    assert!(world.wait_for(3 * HOUR, |world| names.iter().all(|it| world.audit().is_final(it)))?);
    comes_to_rest(&mut world)?;
    audited(world);
    Ok(())
}

/// A lander that keeps half of its 1 GB for results that never come.
fn home_that_waits(rovers: u32, storage: &str) -> (Simulation, Vec<NodeId>) {
    let plan = "[[tasks]]\nname = 't/{1..50}'\nkind = 'work'\ninputs = ['never']\n\
                runtime = '1s'\noutput_size = '20 MB'\ndeadline = '9d'\n";
    let script = Script::new().rovers(rovers, storage);
    let script = script.nodes("lander", 1, "storage = '1 GB'\nslots = 1");
    let mut world = script.submit("lander-1", plan).start();
    let nodes: Vec<_> = world.scenario().fleet.ids().collect();
    world.connect_all(&nodes, 10 * FAST);
    (world, nodes)
}

#[test]
fn the_room_that_a_home_keeps_for_results_does_not_leave_raw_data_unsaved() -> Outcome {
    let (mut world, nodes) = home_that_waits(1, "64 GB");
    world.run_for(HOUR)?;
    (0..20).try_for_each(|i| world.put_now(nodes[0], &format!("raw/{i}"), 40 * MB))?;
    let all_saved = |it: &Simulation| (0..20).all(|i| it.audit().was_saved(&format!("raw/{i}")));
    assert!(world.wait_for(3 * HOUR, all_saved)?);
    comes_to_rest(&mut world)?;
    audited(world);
    Ok(())
}

#[test]
fn nor_does_it_make_rovers_refuse_new_data() -> Outcome {
    let (mut world, nodes) = home_that_waits(2, "600 MB");
    // Two copies of each fit in the fleet only if the lander takes over three quarters of them.
    for i in 0..42 {
        world.run_for(20 * MINUTE)?;
        world.put_now(nodes[i % 2], &format!("raw/{i}"), 20 * MB)?;
    }
    comes_to_rest(&mut world)?;
    assert!((0..42).all(|i| world.audit().was_saved(&format!("raw/{i}"))));
    audited(world);
    Ok(())
}

#[test]
fn a_maker_that_loses_its_disk_gets_back_what_it_delivered_to_itself() -> Outcome {
    let plan = "[[tasks]]\nname = 't'\nkind = 'work'\nnodes = ['rover-1']\ndeliver = ['rover-1']\n\
                runtime = '1m'\noutput_size = '1 MB'\ndeadline = '1d'\n";
    let mut world = Script::new().rovers(1, "64 GB").landers(3).submit("lander-1", plan).start();
    let nodes: Vec<_> = world.scenario().fleet.ids().collect();
    world.connect_all(&nodes, FAST);
    assert!(world.wait_for(HOUR, |world| world.audit().is_final("t"))?);
    world.run_for(10 * MINUTE)?;
    world.inject(nodes[0], FaultKind::Wipe { lasting: SECOND });
    assert!(!has(&world, nodes[0], "t"));
    assert!(world.wait_for(10 * MINUTE, |world| has(world, nodes[0], "t"))?);
    assert_eq!(world.audit().runners("t").len(), 1);
    audited(world);
    Ok(())
}
