//! Which bytes cross a link first, and that none wait for a chosen peer.

use corvid_core::ids::NodeId;
use corvid_core::io::Command;
use corvid_core::time::{HOUR, MINUTE, Millis, SECOND};
use corvid_formats::scenario::{FaultKind, RawItem};
use corvid_sim::{Script, Simulation};

use crate::{FAST, MB, Outcome, SLOW, audited};

/// Tasks `NAME/1` and so on, each of which reads `raw/NAME/1` and so on, on `rover-1`.
fn block(name: &str, count: u32, output: &str, deadline: &str, priority: u8) -> String {
    format!(
        "[[tasks]]\nname = '{name}/{{i}}'\neach = {{ i = '1..{count}' }}\nkind = 'work'\n\
         inputs = ['raw/{name}/{{i}}']\nruntime = '1s'\noutput_size = '{output}'\n\
         deadline = '{deadline}'\npriority = {priority}\nnear = 'rover-1'\n"
    )
}

/// The same, each of which also reads `lib/NAME`.
fn reading(name: &str, count: u32) -> String {
    block(name, count, "1 kB", "1d", 5).replace("']\nrun", &format!("', 'lib/{name}']\nrun"))
}

fn feed(world: &mut Simulation, name: &str, count: u32) -> Outcome {
    let [rover] = world.ids(["rover-1"]);
    Ok((1..=count).try_for_each(|i| world.put_now(rover, &format!("raw/{name}/{i}"), 100))?)
}

fn count_on(world: &Simulation, node: NodeId, name: &str, count: u32) -> usize {
    (1..=count).filter(|i| has(world, node, &format!("{name}/{i}"))).count()
}

pub fn has(world: &Simulation, node: NodeId, name: &str) -> bool {
    world.node(node).is_some_and(|node| node.locate(name).is_some())
}

/// A rover that has heard of the plan and is now cut off, and the plan's home.
fn briefed(plan: &str) -> Result<(Simulation, [NodeId; 2]), corvid_sim::Error> {
    let mut world = Script::new().rovers(1, "64 GB").landers(3).submit("lander-1", plan).start();
    let [rover, landers @ ..] = world.ids(["rover-1", "lander-1", "lander-2", "lander-3"]);
    world.connect_all(&landers, FAST);
    meet(&mut world, [rover, landers[0]], FAST, MINUTE)?;
    Ok((world, [rover, landers[0]]))
}

fn meet(
    world: &mut Simulation,
    [a, b]: [NodeId; 2],
    bps: u64,
    length: Millis,
) -> Result<(), corvid_sim::Error> {
    world.connect(a, b, bps);
    world.run_for(length)?;
    world.cut(a, b);
    world.run_for(MINUTE)
}

#[test]
fn a_short_contact_takes_the_higher_priority_though_it_is_due_later() -> Outcome {
    let plan = block("low", 300, "100 kB", "9h", 0) + &block("high", 60, "300 kB", "10h", 9);
    let (mut world, pair @ [_, home]) = briefed(&plan)?;
    feed(&mut world, "low", 300)?;
    feed(&mut world, "high", 60)?;
    world.run_for(HOUR)?;
    meet(&mut world, pair, 2_000_000, 90 * SECOND)?;
    assert_eq!(count_on(&world, home, "high", 60), 60);
    audited(world);
    Ok(())
}

#[test]
fn a_result_that_is_late_does_not_demote_those_in_its_pack() -> Outcome {
    let plan = block("late", 1, "100 kB", "290m", 5)
        + &block("mates", 40, "100 kB", "310m", 5)
        + &block("bulky", 40, "1 MB", "20h", 5);
    let (mut world, pair @ [_, home]) = briefed(&plan)?;
    [("late", 1), ("mates", 40), ("bulky", 40)]
        .into_iter()
        .try_for_each(|(name, count)| feed(&mut world, name, count))?;
    world.run_until(5 * HOUR)?;
    meet(&mut world, pair, 1_000_000, 90 * SECOND)?;
    assert_eq!(count_on(&world, home, "mates", 40), 40);
    audited(world);
    Ok(())
}

#[test]
fn raw_data_with_one_copy_goes_before_results_that_are_late() -> Outcome {
    let (mut world, pair @ [rover, _]) = briefed(&block("late", 100, "1 MB", "1h", 9))?;
    feed(&mut world, "late", 100)?;
    world.run_for(3 * HOUR)?;
    world.put_now(rover, "raw/only", 15 * MB)?;
    meet(&mut world, pair, 2_000_000, 90 * SECOND)?;
    assert!(world.audit().was_saved("raw/only"));
    audited(world);
    Ok(())
}

#[test]
fn raw_data_with_one_copy_goes_before_results_that_have_no_way_home() -> Outcome {
    let plan = block("stranded", 100, "1 MB", "8h", 9);
    let mut world = Script::new().rovers(2, "64 GB").landers(1).submit("lander-1", &plan).start();
    let [rover, mate, home] = world.ids(["rover-1", "rover-2", "lander-1"]);
    meet(&mut world, [rover, home], FAST, MINUTE)?;
    world.run_for(7 * HOUR)?;
    feed(&mut world, "stranded", 100)?;
    world.put_now(rover, "raw/only", 15 * MB)?;
    world.run_for(10 * MINUTE)?;
    meet(&mut world, [rover, mate], 2_000_000, 90 * SECOND)?;
    assert!(world.audit().was_saved("raw/only"));
    audited(world);
    Ok(())
}

#[test]
fn urgent_results_overtake_a_large_item_and_it_loses_nothing_by_that() -> Outcome {
    let (mut world, [rover, home]) = briefed(&block("urgent", 10, "100 kB", "1h", 9))?;
    let (at, name) = (world.now(), "raw/large".into());
    world.put(RawItem { at, node: rover, name, size: 160 * MB, priority: 0 })?;
    world.connect(rover, home, SLOW);
    world.run_for(10 * MINUTE)?;
    feed(&mut world, "urgent", 10)?;
    assert!(world.wait_for(2 * MINUTE, |world| count_on(world, home, "urgent", 10) == 10)?);
    // Its bytes alone take 85 minutes.
    assert!(world.wait_for(77 * MINUTE, |world| world.audit().was_saved("raw/large"))?);
    audited(world);
    Ok(())
}

#[test]
fn a_second_copy_does_not_wait_for_a_frozen_peer() -> Outcome {
    for frozen in 1..4 {
        let mut world = Script::new().rovers(3, "64 GB").landers(1).start();
        let nodes = world.ids(["rover-1", "rover-2", "rover-3", "lander-1"]);
        world.connect_all(&nodes, FAST);
        world.run_for(MINUTE)?;
        world.inject(nodes[frozen], FaultKind::Pause { lasting: HOUR });
        world.put_now(nodes[0], "raw/frame", 1000)?;
        assert!(world.wait_for(3 * SECOND, |world| world.audit().was_saved("raw/frame"))?);
        audited(world);
    }
    Ok(())
}

#[test]
fn a_second_copy_does_not_wait_for_a_slow_lander() -> Outcome {
    let mut world = Script::new().rovers(2, "64 GB").landers(1).start();
    let [maker, mate, lander] = world.ids(["rover-1", "rover-2", "lander-1"]);
    world.connect(maker, lander, SLOW);
    world.connect(maker, mate, FAST);
    world.run_for(MINUTE)?;
    // The lander would need 320 s.
    world.put_now(maker, "raw/frame", 10 * MB)?;
    assert!(world.wait_for(MINUTE, |world| world.audit().was_saved("raw/frame"))?);
    audited(world);
    Ok(())
}

#[test]
fn a_quick_peer_takes_over_a_fetch_from_a_slow_one_where_that_stopped() -> Outcome {
    let mut world = Script::new().rovers(2, "64 GB").landers(1).start();
    let [slow, quick, lander] = world.ids(["rover-1", "rover-2", "lander-1"]);
    world.put_now(slow, "raw/large", 100 * MB)?;
    meet(&mut world, [slow, quick], FAST, MINUTE)?;
    world.connect(slow, lander, SLOW);
    world.run_for(10 * MINUTE)?;
    world.connect(quick, lander, FAST);
    assert!(world.wait_for(MINUTE, |world| has(world, lander, "raw/large"))?);
    assert!(audited(world).payload_bytes < 201 * MB);
    Ok(())
}

#[test]
fn a_restart_keeps_the_neighbours_that_a_node_has_published() -> Outcome {
    let mut world = Script::new().rovers(2, "64 GB").landers(1).start();
    let [rover, mate, lander] = world.ids(["rover-1", "rover-2", "lander-1"]);
    for _ in 0..12 {
        meet(&mut world, [rover, lander], FAST, 4 * MINUTE)?;
        meet(&mut world, [rover, mate], FAST, 4 * MINUTE)?;
        world.run_for(50 * MINUTE)?;
    }
    world.inject(rover, FaultKind::Crash { lasting: MINUTE });
    world.run_for(20 * MINUTE)?;
    meet(&mut world, [rover, mate], FAST, MINUTE)?;
    let profile = world.node(mate).and_then(|node| node.ledger().profile(rover)).unwrap();
    assert!(u64::from(profile.value.written_min) * MINUTE > 12 * HOUR);
    let wait = profile.value.neighbours.iter().find(|(node, _)| *node == lander);
    assert!(wait.is_some_and(|(_, minutes)| (20..35).contains(minutes)), "{profile:?}");
    audited(world);
    Ok(())
}

#[test]
fn the_shared_input_that_most_of_a_rovers_tasks_read_reaches_it_first() -> Outcome {
    let (mut world, pair @ [rover, home]) = briefed(&(reading("few", 70) + &reading("many", 700)))?;
    world.put_now(home, "lib/few", 35 * MB)?;
    world.put_now(home, "lib/many", 40 * MB)?;
    feed(&mut world, "few", 70)?;
    feed(&mut world, "many", 700)?;
    world.run_for(HOUR)?;
    meet(&mut world, pair, 2_000_000, 3 * MINUTE)?;
    assert_eq!(["lib/few", "lib/many"].map(|name| has(&world, rover, name)), [false, true]);
    audited(world);
    Ok(())
}

#[test]
fn a_rover_ferries_results_between_landers_that_do_not_meet_in_time() -> Outcome {
    let contacts = "start,end,a,b,rate\n0,600,lander-1,lander-2,100000000\n\
                    0,600,rover-1,lander-1,10000000\n3000,3300,rover-1,lander-2,10000000\n\
                    5000,5300,rover-2,lander-2,10000000\n7000,7300,rover-2,lander-1,10000000\n\
                    20000,40000,lander-1,lander-2,100000000\n";
    let script = Script::new().with("forecast = \"contacts.csv\"\n").file("contacts.csv", contacts);
    let plan = block("t", 5, "100 kB", "3h", 5);
    let mut world = script.rovers(2, "64 GB").landers(2).submit("lander-1", &plan).start();
    let [home] = world.ids(["lander-1"]);
    world.run_for(20 * MINUTE)?;
    feed(&mut world, "t", 5)?;
    world.run_until(3 * HOUR)?;
    assert_eq!(count_on(&world, home, "t", 5), 5);
    audited(world);
    Ok(())
}

#[test]
fn a_home_in_reach_takes_the_second_copy_of_a_result_though_another_peer_is_quicker() -> Outcome {
    let plan = block("t", 1, "100 kB", "10h", 5);
    let mut world = Script::new().rovers(9, "64 GB").landers(3).submit("rover-2", &plan).start();
    let [maker, home, other] = world.ids(["rover-1", "rover-2", "rover-3"]);
    world.connect(maker, other, 10 * FAST);
    // This shows the maker how quick that link is.
    world.put_now(maker, "raw/first", 20 * MB)?;
    world.run_for(10 * MINUTE)?;
    world.connect(maker, home, FAST);
    world.run_for(10 * MINUTE)?;
    feed(&mut world, "t", 1)?;
    world.run_for(10 * MINUTE)?;
    assert!(world.audit().was_saved("t/1"));
    assert_eq!([home, other].map(|node| has(&world, node, "t/1")), [true, false]);
    audited(world);
    Ok(())
}

#[test]
fn a_tiny_result_with_no_way_home_is_saved_before_a_huge_raw_item() -> Outcome {
    let plan = block("tiny", 1, "1 kB", "8h", 9);
    let mut world = Script::new().rovers(2, "64 GB").landers(1).submit("lander-1", &plan).start();
    let [rover, mate, home] = world.ids(["rover-1", "rover-2", "lander-1"]);
    meet(&mut world, [rover, home], FAST, MINUTE)?;
    world.run_for(7 * HOUR)?;
    world.put_now(rover, "raw/huge", 4000 * MB)?;
    feed(&mut world, "tiny", 1)?;
    world.run_for(10 * MINUTE)?;
    meet(&mut world, [rover, mate], SLOW, 90 * SECOND)?;
    assert!(world.audit().was_saved("tiny/1"));
    audited(world);
    Ok(())
}

#[test]
fn a_shared_input_goes_first_to_the_neighbour_of_its_readers_though_nobody_has_asked() -> Outcome {
    let plan = reading("near", 70).replace("rover-1", "rover-2")
        + &reading("far", 700).replace("rover-1", "rover-3");
    let mut world = Script::new().rovers(3, "64 GB").landers(1).submit("lander-1", &plan).start();
    let [rover, mate, home] = world.ids(["rover-1", "rover-2", "lander-1"]);
    world.connect(rover, mate, FAST);
    world.run_for(HOUR)?;
    meet(&mut world, [rover, home], FAST, MINUTE)?;
    world.put_now(home, "lib/near", 40 * MB)?;
    world.put_now(home, "lib/far", 40 * MB)?;
    world.run_for(HOUR)?;
    meet(&mut world, [rover, home], 2_000_000, 3 * MINUTE)?;
    assert_eq!(["lib/near", "lib/far"].map(|name| has(&world, mate, name)), [true, false]);
    audited(world);
    Ok(())
}

#[test]
fn in_a_cut_a_saved_pack_does_not_move_to_a_rover_that_used_to_be_better_placed() -> Outcome {
    let mut world = Script::new().rovers(3, "64 GB").landers(1).start();
    let [maker, mate, placed, lander] = world.ids(["rover-1", "rover-2", "rover-3", "lander-1"]);
    meet(&mut world, [maker, lander], FAST, MINUTE)?;
    meet(&mut world, [placed, lander], FAST, 40 * HOUR)?;
    world.run_for(3 * HOUR)?;
    // This is over a third of the disk, so the maker would pass it to any better keeper.
    (1..=22).try_for_each(|i| world.put_now(maker, &format!("raw/{i}"), 1000 * MB))?;
    world.connect(maker, mate, 10 * FAST);
    world.run_for(HOUR)?;
    assert_eq!(count_on(&world, mate, "raw", 22), 22);
    world.connect(maker, placed, 10 * FAST);
    world.run_for(8 * HOUR)?;
    assert_eq!(count_on(&world, placed, "raw", 22), 0);
    // After twelve hours a third copy is made all the same.
    world.run_for(6 * HOUR)?;
    assert_eq!(count_on(&world, placed, "raw", 22), 22);
    audited(world);
    Ok(())
}

#[test]
fn a_rover_runs_its_bulky_work_first_and_keeps_what_a_link_could_carry() -> Outcome {
    let plan = block("light", 8, "1 kB", "10h", 5) + &block("bulky", 8, "1 kB", "10h", 5);
    let plan = plan.replace("'1s'", "'10m'");
    let script =
        Script::new().rovers(1, "64 GB").nodes("archive", 1, "storage = '8 TB'\nslots = 0");
    let mut world = script.submit("archive-1", &plan).start();
    let pair @ [rover, _] = world.ids(["rover-1", "archive-1"]);
    feed(&mut world, "light", 8)?;
    (1..=8).try_for_each(|i| world.put_now(rover, &format!("raw/bulky/{i}"), MB))?;
    meet(&mut world, pair, FAST, MINUTE)?;
    world.run_for(30 * MINUTE)?;
    assert!(count_on(&world, rover, "bulky", 8) >= 2);
    assert_eq!(count_on(&world, rover, "light", 8), 0);
    audited(world);
    Ok(())
}

/// The carrier has room for two packs, and gets them far faster than it can pass them on.
#[test]
fn pinned_packs_do_not_drive_each_other_off_a_small_carrier() -> Outcome {
    let mut world = Script::new().rovers(1, "100 MB").landers(3).start();
    let [carrier, near, far, asker] = world.ids(["rover-1", "lander-1", "lander-2", "lander-3"]);
    let names = Vec::from_iter((0..8).map(|k| format!("raw/{k}")));
    world.connect(near, far, FAST);
    for name in &names {
        world.put_now(near, name, 40 * MB)?;
    }
    world.run_for(MINUTE)?;
    world.connect(near, carrier, FAST);
    world.connect(carrier, asker, SLOW);
    world.command(asker, Command::Pin { node: asker, names: names.clone(), keep: true })?;
    // The slow link takes 171 minutes for them.
    world.run_for(4 * HOUR)?;
    assert_eq!(names.iter().filter(|name| world.disk(asker).has_item(name)).count(), 8);
    let payload = audited(world).payload_bytes;
    // Each crosses three links, and a request that is out of date can bring one again.
    assert!(payload <= (3 * 8 + 2) * 40 * MB, "{payload} bytes");
    Ok(())
}

#[test]
fn a_partial_pack_keeps_no_result_from_its_home() -> Outcome {
    let plan = "[[tasks]]\nname = 't/{i}'\neach = { i = '1..20' }\nkind = 'work'\nargs = ['{i}']\n\
                inputs = ['go']\nruntime = '1s'\noutput_size = '5 MB'\ndeadline = '1d'\nnear = 'rover-1'\n";
    let script =
        Script::new().rovers(3, "64 GB").nodes("lander", 1, "storage = '200 MB'\nslots = 0");
    let mut world = script.submit("lander-1", plan).start();
    let [runner, other, passer, home] = world.ids(["rover-1", "rover-2", "rover-3", "lander-1"]);
    world.connect_all(&[runner, other, home], FAST);
    world.put_now(passer, "raw/large", 160 * MB)?;
    world
        .command(home, Command::Pin { node: home, names: vec!["raw/large".into()], keep: true })?;
    world.connect(passer, home, SLOW);
    world.run_for(MINUTE)?;
    world.cut(passer, home);
    world.put_now(runner, "go", 1)?;
    world.run_for(5 * MINUTE)?;
    assert_eq!((1..=20).filter(|k| has(&world, home, &format!("t/{k}"))).count(), 20);
    audited(world);
    Ok(())
}
