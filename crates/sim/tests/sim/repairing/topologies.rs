//! Small disks on random trees of links, with fetches, evictions and two losses in turn.

use corvid_core::ids::Hash;

use super::*;

const ITEMS: usize = 40;

/// Gives the saved datasets that end on one disk.
fn short_of_copies(seed: u64) -> Result<Vec<String>, Box<dyn Error>> {
    let mut draws = 0;
    let mut below = |bound: usize| {
        draws += 1;
        usize::from(Hash::of(format!("{seed} {draws}").as_bytes()).0[0]) % bound
    };
    let script = Script::new().rovers(5, "240 MB");
    let script = script.nodes("lander", 1 + below(2) as u32, "storage = '700 MB'\nslots = 0");
    let mut world = script.nodes("relay", 2, "storage = '300 MB'").start();
    let mut nodes = Vec::from_iter(world.scenario().fleet.ids());
    let names = Vec::from_iter((0..ITEMS).map(|item| format!("raw/{item}")));
    let has =
        |world: &Simulation, node, name: &str| world.node(node).unwrap().locate(name).is_some();
    for round in 0..3 {
        world.cut_all(&nodes);
        if round > 0 {
            let lander = nodes.iter().position(|&it| [it] == world.ids(["lander-1"]));
            let lost = nodes.remove(lander.unwrap_or(0));
            world.inject(lost, FaultKind::Destroy);
            world.command(nodes[0], Command::Retire(lost))?;
        }
        nodes.sort_by_cached_key(|_| below(256));
        for place in 1..nodes.len() {
            world.connect(nodes[place], nodes[below(place)], FAST);
        }
        for (item, name) in names.iter().enumerate().filter(|_| round == 0) {
            // A full rover may refuse it.
            _ = world.put_now(NodeId(below(5) as u16), name, 10 * MB);
            for &node in &nodes {
                _ = world.command(node, Command::Fetch(vec![names[below(item + 1)].clone()]));
            }
            world.run_for(10 * MINUTE)?;
        }
        world.run_for(60 * HOUR)?;
    }
    let copies = |name| nodes.iter().filter(|&&node| has(&world, node, name)).count();
    let saved = Vec::from_iter(names.iter().filter(|name| world.audit().was_saved(name)));
    assert!(saved.len() > ITEMS / 2, "seed {seed} saved only {}", saved.len());
    assert_eq!(world.audit().violations(), [""; 0], "seed {seed}");
    Ok(saved.into_iter().filter(|name| copies(name) < 2).cloned().collect())
}

#[test]
fn saved_data_ends_on_two_disks_though_the_last_lander_is_retired() -> Outcome {
    let seeds = if std::env::var_os("CORVID_DEEP").is_some() { 300 } else { 8 };
    // In the last two, a relay fills up.
    for seed in (0..seeds).chain([29, 87]) {
        assert_eq!(short_of_copies(seed)?, [""; 0], "seed {seed}");
    }
    Ok(())
}
