//! Packs that have left a node's memory serve every purpose that they served before.

use corvid_core::ids::NodeId;
use corvid_core::io::{Command, Refusal};
use corvid_core::node::inspect::{Filter, Firmness, Inspector};
use corvid_core::time::{HOUR, MINUTE, SOL};
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Script, Simulation};

use crate::{FAST, MB, Outcome, audited};

const FRAMES: usize = 40;

fn tasks(output: &str, inputs: &str) -> String {
    format!(
        "[[tasks]]\nname = '{output}/{{i}}'\neach = {{ i = '0..39' }}\nkind = 'work'\n\
         inputs = [{inputs}]\nruntime = '60s'\noutput_size = '1 kB'\ndeadline = '10h'\n"
    )
}

/// A rover's frames have been meshed and archived, and half a sol has passed.
fn at_rest(script: Script) -> Result<Simulation, Box<dyn std::error::Error>> {
    let mut world = (script.rovers(2, "64 GB"))
        .nodes("archive", 2, "storage = '1 PB'\nslots = 0")
        .submit("lander-1", &tasks("mesh", "'raw/{i}'"))
        .start();
    let [rover, others @ ..] =
        world.ids(["rover-1", "lander-1", "lander-2", "archive-1", "archive-2"]);
    world.connect_all(&others, FAST);
    world.connect(rover, others[0], FAST);
    (0..FRAMES).try_for_each(|i| world.put_now(rover, &format!("raw/{i}"), 10 * MB))?;
    world.run_until(SOL / 2)?;
    for &archive in &others[2..] {
        assert_eq!(in_memory(&world, archive), 0);
    }
    Ok(world)
}

fn look(world: &Simulation, node: NodeId) -> Inspector<'_> {
    world.node(node).expect("it is up").inspect(0)
}

fn in_memory(world: &Simulation, node: NodeId) -> usize {
    look(world, node).items_in_memory()
}

fn list(world: &Simulation, node: NodeId, prefix: &str) -> Vec<String> {
    let filter = Filter { prefix: prefix.into(), ..Filter::default() };
    look(world, node).catalog().names(&filter, "", usize::MAX)
}

#[test]
fn stowed_items_are_read_listed_fetched_and_stay_bound_after_a_restart() -> Outcome {
    let mut world = at_rest(Script::new().landers(2))?;
    let [home, archive, rover] = world.ids(["lander-1", "archive-1", "rover-2"]);
    let used = look(&world, home).report(home).used_bytes;
    world.inject(home, FaultKind::Crash { lasting: MINUTE });
    world.run_for(10 * MINUTE)?;
    assert_eq!((in_memory(&world, home), look(&world, home).report(home).used_bytes), (0, used));
    let mesh = look(&world, home).choose("mesh/7", None);
    assert!(mesh.is_ok_and(|copy| copy.firmness == Firmness::Accepted));
    assert_eq!(list(&world, home, "mesh/").len(), FRAMES);
    assert!(matches!(world.put_now(archive, "raw/3", MB), Err(Refusal::NameTaken(_))));

    // A page runs across what is stowed and what is not.
    world.put_now(archive, "raw/10a", MB)?;
    let page = look(&world, archive).catalog().names(&Filter::default(), "raw/1", 3);
    assert_eq!(page, ["raw/10", "raw/10a", "raw/11"]);
    let made_in = |span| {
        let filter = Filter { made: Some(span), ..Filter::default() };
        look(&world, archive).catalog().names(&filter, "", usize::MAX).len()
    };
    assert_eq!([0..SOL / 2, SOL / 2..SOL].map(made_in), [2 * FRAMES, 1]);

    let [maker] = world.ids(["rover-1"]);
    world.cut(maker, home);
    world.connect(rover, home, FAST);
    world.command(rover, Command::Fetch(vec!["mesh/7".into()]))?;
    let has_it = |world: &Simulation| look(world, rover).choose("mesh/7", None).is_ok();
    assert!(world.wait_for(HOUR, has_it)?);
    audited(world);
    Ok(())
}

#[test]
fn a_later_plan_runs_on_stowed_inputs() -> Outcome {
    // The first has fewer inputs than there are stowed names, and the second has more.
    for inputs in ["'mesh/{i}'", "'mesh/{0..39}'"] {
        let script = (Script::new().landers(2))
            .file("later.toml", &format!("name = 'later'\n{}", tasks("map", inputs)))
            .with("[[submit]]\nat = '0.6 sol'\nnode = 'lander-1'\nplan = 'later.toml'");
        let mut world = at_rest(script)?;
        let [rover, home] = world.ids(["rover-1", "lander-1"]);
        assert_eq!(in_memory(&world, home), 0);
        world.cut(rover, home);
        world.run_until(SOL)?;
        assert!((0..FRAMES).all(|i| world.audit().is_final(&format!("map/{i}"))), "{inputs}");
        audited(world);
    }
    Ok(())
}

#[test]
fn stowed_packs_repair_a_wiped_archive_and_go_when_released() -> Outcome {
    let release = "[[release]]\nat = '1 sol'\nnode = 'lander-1'\nprefix = 'raw/'";
    let mut world = at_rest(Script::new().landers(2).with(release))?;
    let [home, wiped, other] = world.ids(["lander-1", "archive-1", "archive-2"]);
    world.inject(wiped, FaultKind::Wipe { lasting: MINUTE });
    world.run_until(SOL - MINUTE)?;
    world.declare_repaired();
    let [away] = world.ids(["rover-2"]);
    world.connect(away, home, FAST);
    assert_eq!((list(&world, wiped, "").len(), in_memory(&world, wiped)), (2 * FRAMES, 0));

    world.run_for(10 * MINUTE)?;
    for node in [home, wiped, other] {
        assert_eq!(list(&world, node, "raw/"), [""; 0]);
        assert_eq!(list(&world, node, "mesh/").len(), FRAMES);
    }
    audited(world);
    Ok(())
}

#[test]
fn other_bytes_for_a_stowed_name_are_seen_to_clash() -> Outcome {
    let mut world = at_rest(Script::new().landers(2))?;
    let [rover, archive] = world.ids(["rover-2", "archive-1"]);
    // This rover has never heard of the plan that makes the name.
    world.put_now(rover, "mesh/3", MB)?;
    world.connect(rover, archive, FAST);
    world.run_for(SOL / 2)?;
    assert_eq!(look(&world, archive).catalog().clashes(), ["mesh/3"]);
    Ok(())
}

#[test]
fn a_lander_gives_up_stowed_cache_for_new_data() -> Outcome {
    let mut world = at_rest(Script::new().nodes("lander", 2, "storage = '1 GB'\nslots = 1"))?;
    let [home] = world.ids(["lander-1"]);
    assert_eq!((list(&world, home, "raw/").len(), in_memory(&world, home)), (FRAMES, 0));
    world.put_now(home, "raw/large", 900 * MB)?;
    assert_eq!(list(&world, home, "mesh/").len(), FRAMES);
    audited(world);
    Ok(())
}

#[test]
fn results_drain_through_the_one_lander_that_reaches_the_archives() -> Outcome {
    let mut world = (Script::new().rovers(1, "64 GB").landers(3))
        .nodes("archive", 2, "storage = '1 PB'\nslots = 0")
        .submit("lander-1", &tasks("mesh", "'raw/{i}'"))
        .start();
    let [home, second, gateway, near, far] =
        world.ids(["lander-1", "lander-2", "lander-3", "archive-1", "archive-2"]);
    world.connect_all(&[home, second, gateway], FAST);
    (0..FRAMES).try_for_each(|i| world.put_now(home, &format!("raw/{i}"), MB))?;
    world.run_for(4 * HOUR)?;
    world.connect_all(&[gateway, near, far], FAST);
    world.run_for(SOL)?;
    for archive in [near, far] {
        assert_eq!(list(&world, archive, "mesh/").len(), FRAMES);
    }
    audited(world);
    Ok(())
}

#[test]
fn a_backlog_waits_for_the_archives_out_of_memory_and_then_drains_at_the_links_rate() -> Outcome {
    const PACKS: usize = 1_000;
    let mut world =
        Script::new().landers(2).nodes("archive", 2, "storage = '1 PB'\nslots = 0").start();
    let all @ [first, second, near, far] =
        world.ids(["lander-1", "lander-2", "archive-1", "archive-2"]);
    world.connect_all(&all, FAST);
    world.run_for(HOUR)?;
    world.cut_all(&all);
    world.connect(first, second, FAST);
    (0..PACKS).try_for_each(|i| world.put_now(first, &format!("raw/{i}"), 40 * MB))?;
    world.run_for(SOL / 2)?;
    assert_eq!([first, second].map(|lander| in_memory(&world, lander)), [0, 0]);

    world.inject(first, FaultKind::Crash { lasting: MINUTE });
    world.run_for(HOUR)?;
    for archive in [near, far] {
        world.connect(first, archive, FAST);
        // A pack takes 8 s.
        world.run_for(PACKS as u64 * 8_000 + 5 * MINUTE)?;
        assert_eq!(list(&world, archive, "").len(), PACKS);
        world.cut(first, archive);
    }
    audited(world);
    Ok(())
}

#[test]
fn a_lander_that_stays_full_of_cache_still_stows_it() -> Outcome {
    let mut world = at_rest(Script::new().nodes("lander", 2, "storage = '1 GB'\nslots = 1"))?;
    let [home] = world.ids(["lander-1"]);
    for i in 0..200 {
        world.put_now(home, &format!("more/{i}"), 10 * MB)?;
        world.run_for(HOUR)?;
    }
    world.run_for(4 * HOUR)?;
    assert_eq!((in_memory(&world, home), list(&world, home, "mesh/").len()), (0, FRAMES));
    audited(world);
    Ok(())
}
