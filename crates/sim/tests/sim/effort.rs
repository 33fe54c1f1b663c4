//! A node's searches follow what happens, and not how much is waiting.

use std::error::Error;

use corvid_audit::timing::Phase;
use corvid_core::ids::NodeId;
use corvid_core::io::{Command, SizeLimits};
use corvid_core::time::{HOUR, MINUTE, SECOND};
use corvid_sim::{Options, Script, Simulation};

use crate::hauling::has;
use crate::{Outcome, audited};

/// Each fills a pack.
const RESULTS: u64 = 1_000;
const AMPLE: u64 = 10_000_000_000;

fn meet(world: &mut Simulation, a: NodeId, b: NodeId) -> Outcome {
    world.connect(a, b, AMPLE);
    world.run_for(MINUTE)?;
    world.cut(a, b);
    Ok(world.run_for(MINUTE)?)
}

fn results_on(world: &Simulation, node: NodeId) -> u64 {
    (1..=RESULTS).filter(|i| has(world, node, &format!("out/{i}"))).count() as u64
}

/// Two landers keep all the results, and the link from the first to their home carries one an hour.
fn jam() -> Result<(Simulation, [NodeId; 3]), Box<dyn Error>> {
    let plan = format!(
        "[[tasks]]\nname = 'out/{{1..{RESULTS}}}'\nkind = 'work'\nruntime = '1s'\n\
         output_size = '6 MB'\ndeadline = '1h'\nnear = 'lander-1'"
    );
    let limits = SizeLimits { crowd_items: 100, ..SizeLimits::REAL };
    let mut world = Script::new()
        .nodes("rover", 1, "storage = '500 GB'\nslots = 0")
        .landers(2)
        .nodes("archive", 1, "storage = '8 TB'\nslots = 0")
        .submit("archive-1", &plan)
        .start_exactly(Options { limits, ..Options::default() });
    let [rover, lander, other, home] = world.ids(["rover-1", "lander-1", "lander-2", "archive-1"]);
    world.connect(lander, other, AMPLE);
    world.connect(lander, home, 15_000);
    meet(&mut world, rover, lander)?;
    world.run_for(3 * HOUR)?;
    meet(&mut world, rover, lander)?;
    assert_eq!(results_on(&world, lander), RESULTS);
    Ok((world, [rover, lander, home]))
}

#[test]
fn contacts_weigh_a_jam_again_only_once_they_can_move_it() -> Outcome {
    let (mut world, [rover, lander, home]) = jam()?;
    let weighed = |world: &Simulation| world.node(lander).unwrap().effort().weighed_packs;
    let mut packs = 0;
    for _ in 0..10 {
        let before = weighed(&world);
        world.connect(rover, lander, AMPLE);
        world.run_for(MINUTE)?;
        packs += weighed(&world) - before;
        world.cut(rover, lander);
        world.run_for(MINUTE)?;
    }
    let each = packs / 10;
    assert!(each < RESULTS / 2, "{each} packs for each contact");

    world.cut(lander, home);
    let mut trips = 0;
    while results_on(&world, rover) < 20 && trips < 200 {
        meet(&mut world, rover, home)?;
        meet(&mut world, rover, lander)?;
        trips += 1;
    }
    meet(&mut world, rover, home)?;
    assert_eq!(results_on(&world, home), RESULTS, "after {trips} trips");
    audited(world);
    Ok(())
}

#[test]
fn a_jam_that_crowds_memory_is_not_searched_in_haste() -> Outcome {
    let (mut world, [_, lander, _]) = jam()?;
    let searched = |world: &Simulation| world.node(lander).unwrap().effort().searched_packs;
    let before = searched(&world);
    world.run_for(HOUR)?;
    let packs = searched(&world) - before;
    assert!((RESULTS..40 * RESULTS).contains(&packs), "{packs} packs in an hour");
    audited(world);
    Ok(())
}

/// A rover works through short tasks in a cut. Every other input is missing, so no two lie in one run.
fn runs_reviewed_in_an_hour(tasks: u32) -> Result<u64, Box<dyn Error>> {
    let plan = format!(
        "[[tasks]]\nname = 'out/{{i}}'\neach = {{ i = '1..{tasks}' }}\nkind = 'work'\n\
         inputs = ['raw/{{i}}']\nruntime = '50ms'\noutput_size = '100 B'\ndeadline = '1d'\nnear = 'rover-1'"
    );
    let script = Script::new().rovers(1, "64 GB").landers(3).submit("rover-1", &plan);
    let mut world = script.start_exactly(Options::default());
    let [rover] = world.ids(["rover-1"]);
    (1..=tasks).step_by(2).try_for_each(|i| world.put_now(rover, &format!("raw/{i}"), 10))?;
    world.run_for(HOUR)?;
    let reviewed = |world: &Simulation| world.node(rover).unwrap().effort().reviewed_runs;
    let before = reviewed(&world);
    world.run_for(HOUR)?;
    Ok(reviewed(&world) - before)
}

#[test]
fn chores_cost_no_more_for_four_times_the_unaccepted_results() -> Outcome {
    let (few, many) = (runs_reviewed_in_an_hour(500)?, runs_reviewed_in_an_hour(2_000)?);
    assert!(few > 500 && many < few * 3 / 2, "{many} runs against {few}");
    Ok(())
}

#[test]
fn results_that_wait_on_landers_for_a_pass_do_not_spread_to_rovers() -> Outcome {
    let plan = "[[tasks]]\nname = 'out/{1..20}'\nkind = 'work'\ninputs = ['raw/go']\n\
                runtime = '1s'\noutput_size = '6 MB'\ndeadline = '60h'\nnear = 'lander-1'";
    let mut world = Script::new()
        .nodes("rover", 1, "storage = '500 GB'\nslots = 0")
        .landers(2)
        .nodes("archive", 1, "storage = '8 TB'\nslots = 0")
        .submit("archive-1", plan)
        .start_exactly(Options::default());
    let [rover, lander, other, home] = world.ids(["rover-1", "lander-1", "lander-2", "archive-1"]);
    world.connect(lander, other, AMPLE);
    for hour in 0..=48 {
        world.run_until(hour * HOUR)?;
        if hour % 12 == 0 {
            meet(&mut world, lander, home)?;
        }
        if hour == 36 {
            world.put_now(lander, "raw/go", 10)?;
        }
        world.run_for(20 * MINUTE)?;
        meet(&mut world, rover, lander)?;
        assert_eq!(results_on(&world, rover), 0, "in hour {hour}");
    }
    assert_eq!(results_on(&world, home), 20);
    audited(world);
    Ok(())
}

const SPOKES: u64 = 20;

/// Each rover is linked only to lander-2, and has `each` tasks for the `home`.
fn star(home: &str, each: u64, keys: &str) -> Result<(Simulation, [NodeId; 2]), Box<dyn Error>> {
    let plan = format!(
        "witnesses = ['lander-1', 'lander-2']\n[[tasks]]\nname = 'out/{{r}}/{{i}}'\nkind = 'work'\n\
         each = {{ r = '1..{SPOKES}', i = '1..{each}' }}\nnear = 'rover-{{r}}'\n{keys}"
    );
    let script = Script::new().rovers(SPOKES as u32, "64 GB").nodes(
        "lander",
        2,
        "storage = '1 TB'\nslots = 0",
    );
    let mut world = script.submit(home, &plan).start_exactly(Options::default());
    let [home, hub] = world.ids([home, "lander-2"]);
    for node in world.scenario().fleet.ids().filter(|&it| it != hub).collect::<Vec<_>>() {
        world.connect(hub, node, AMPLE);
    }
    Ok((world, [home, hub]))
}

fn has_last_results(world: &Simulation, node: NodeId, each: u64) -> bool {
    (1..=SPOKES).all(|rover| has(world, node, &format!("out/{rover}/{each}")))
}

#[test]
fn a_hub_does_not_weigh_each_passing_pack_for_each_rover() -> Outcome {
    let (mut world, [home, hub]) =
        star("lander-1", 10, "runtime = '30s'\noutput_size = '6 MB'\ndeadline = '1d'")?;
    world.run_for(15 * MINUTE)?;
    assert!(has_last_results(&world, home, 10));
    let each = world.node(hub).unwrap().effort().weighed_packs / (10 * SPOKES);
    assert!(each < SPOKES / 2, "each pack was weighed {each} times");
    audited(world);
    Ok(())
}

#[test]
fn bystanders_get_a_flood_of_changes_in_batches() -> Outcome {
    let (mut world, [home, _]) =
        star("lander-1", 500, "runtime = '20ms'\noutput_size = '100 B'\ndeadline = '10m'")?;
    world.run_for(20 * SECOND)?;
    assert!(has_last_results(&world, home, 500));
    let each = audited(world).metadata_by_kind["facts"] / (500 * SPOKES);
    assert!(each < 150, "{each} bytes of facts for each task");
    Ok(())
}

/// A rover fetches items from beyond its hub, each once the last has come.
fn fetch_in_turn(count: u32) -> Outcome {
    let (mut world, [home, _]) =
        star("lander-1", 1, "runtime = '30s'\noutput_size = '1 kB'\ndeadline = '1d'")?;
    let [rover] = world.ids(["rover-1"]);
    world.run_for(10 * MINUTE)?;
    for name in &Vec::from_iter((1..=count).map(|it| format!("raw/{it}"))) {
        world.put_now(home, name, 1000)?;
        world.command(rover, Command::Fetch(vec![name.into()]))?;
        assert!(world.wait_for(SECOND, |world| has(world, rover, name))?, "{name} is late");
    }
    audited(world);
    Ok(())
}

#[test]
fn a_rover_waits_for_no_round_of_its_hub_for_what_it_asks_for() -> Outcome {
    fetch_in_turn(3)
}

#[test]
fn a_home_that_is_a_rover_waits_for_no_round_of_its_hub() -> Outcome {
    let (mut world, [home, hub]) =
        star("rover-1", 1, "runtime = '31s'\noutput_size = '1 kB'\ndeadline = '1d'")?;
    assert!(world.wait_for(MINUTE, |world| has(world, hub, "out/2/1"))?);
    assert!(world.wait_for(SECOND, |world| has_last_results(world, home, 1))?);
    audited(world);
    Ok(())
}

#[test]
fn rovers_without_a_lander_pass_votes_on_at_once_in_a_flood() -> Outcome {
    let plan = "witnesses = ['rover-1', 'rover-5', 'rover-8']\n[[tasks]]\nname = 'out/{i}/{r}'\nkind = 'work'\n\
        each = { i = '1..2000', r = '1..8' }\nnear = 'rover-{r}'\nruntime = '15ms'\noutput_size = '100 B'\ndeadline = '10m'";
    let script = Script::new().nodes("rover", 8, "storage = '64 GB'\nslots = 16");
    let mut world = script.submit("rover-1", plan).start_exactly(Options::default());
    for pair in Vec::from_iter(world.scenario().fleet.ids()).windows(2) {
        world.connect(pair[0], pair[1], AMPLE);
    }
    world.run_for(20 * SECOND)?;
    let report = audited(world);
    assert_eq!(report.accepted, report.tasks);
    let wait = report.timing.each_task_s[&Phase::Votes].p95;
    assert!(wait < 0.5, "votes took {wait} s");
    Ok(())
}

#[test]
fn a_rover_asks_at_once_for_each_of_twenty_names_in_turn() -> Outcome {
    fetch_in_turn(20)
}
