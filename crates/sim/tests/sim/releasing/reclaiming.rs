//! Released data while a dead node stops every sweep, and sweeps in a large fleet.

use std::error::Error;

use corvid_core::ids::NodeId;
use corvid_core::io::Command;
use corvid_core::node::inspect::Inspector;
use corvid_core::time::{HOUR, MINUTE, SOL};
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Script, Simulation};

use crate::{FAST, MB, Outcome, audited};

fn look(world: &Simulation, node: NodeId) -> Inspector<'_> {
    world.node(node).expect("it is up").inspect(0)
}

fn has(world: &Simulation, node: NodeId, name: &str) -> bool {
    world.node(node).is_some_and(|node| node.locate(name).is_some())
}

fn release(at_h: u64, prefix: &str) -> String {
    format!("[[release]]\nat = '{at_h}h'\nnode = 'lander-1'\nprefix = '{prefix}'\n")
}

/// Each day's data is released a day later, and the landers hold five days' worth. The days' names
/// and packs are in another order than their releases.
#[test]
fn a_long_mission_with_a_dead_rover_refuses_nothing_and_deletes_the_oldest_release_first() -> Outcome
{
    const DAYS: u64 = 16;
    let folder = |day: u64| format!("raw/{}/", day * 7 % DAYS);
    let releases = String::from_iter((0..DAYS).map(|day| release(24 * day + 47, &folder(day))));
    let script =
        Script::new().rovers(4, "2 GB").nodes("lander", 2, "storage = '2600 MB'\nslots = 0");
    let mut world = script.with(&releases).start();
    let [one, other, wanderer, _dead, near, far] =
        world.ids(["rover-1", "rover-2", "rover-3", "rover-4", "lander-1", "lander-2"]);
    world.connect_all(&[one, other, near, far], FAST);
    let name = |day, hour| format!("{}{hour}", folder(day));
    let pinned = name(10, 3);
    for day in 0..DAYS {
        for hour in 0..24 {
            world.put_now([one, other][day as usize % 2], &name(day, hour), 20 * MB)?;
            world.run_until((24 * day + hour + 1) * HOUR)?;
        }
        match day {
            8 => world.inject(far, FaultKind::Crash { lasting: MINUTE }),
            // The pin comes two days after its release, and before the room is needed.
            10 => {
                let names = vec![pinned.clone()];
                world.command(wanderer, Command::Pin { node: wanderer, names, keep: true })?;
            }
            13 => world.connect(wanderer, one, FAST),
            _ => {}
        }
        for lander in [near, far].into_iter().filter(|_| day != 8) {
            let count = |day| {
                (0..24)
                    .filter(|&it| name(day, it) != pinned && has(&world, lander, &name(day, it)))
                    .count()
            };
            let counts = Vec::from_iter((0..=day).map(count));
            let first = counts.iter().position(|&count| count > 0).unwrap();
            assert!(counts[first + 1..].iter().all(|&count| count >= 23), "day {day}: {counts:?}");
            assert!(counts.iter().sum::<usize>() >= 110.min(24 * (day as usize + 1)), "{counts:?}");
            assert!(look(&world, lander).items_in_memory() < 8, "day {day}");
        }
    }
    assert!([wanderer, near, far].iter().all(|&node| has(&world, node, &pinned)));
    let raw = audited(world).raw;
    assert_eq!((raw.items, raw.refused), (24 * DAYS, 0));
    Ok(())
}

/// How often a lander that is full of so many stowed, released packs reads its index, in a day in
/// which ten of them make way.
fn reads_of_a_day(packs: u64) -> Result<u64, Box<dyn Error>> {
    let lander = format!("storage = '{} MB'\nslots = 0", 11 * packs);
    let script = Script::new().rovers(1, "1 GB").nodes("lander", 2, &lander);
    let mut world = script.with(&release(24, "raw/")).start();
    let [near, far] = world.ids(["lander-1", "lander-2"]);
    world.connect(near, far, FAST);
    for k in 0..packs {
        world.put_now(near, &format!("raw/{k}"), 10 * MB)?;
        world.command(near, Command::Flush)?;
    }
    world.run_until(30 * HOUR)?;
    assert_eq!(look(&world, near).reclaimable_bytes(), packs * 10 * MB);
    let free = look(&world, near).room_to_put("new/filler", u64::MAX) - packs * 10 * MB;
    world.put_now(near, "new/filler", free)?;
    world.run_for(6 * HOUR)?;
    let (reads, before) = (world.index_reads(near), look(&world, near).reclaimable_bytes());
    for k in 0..10 {
        world.put_now(near, &format!("new/{k}"), 10 * MB)?;
        world.run_for(SOL / 10)?;
    }
    let deleted = (before - look(&world, near).reclaimable_bytes()) / (10 * MB);
    assert!((9..=11).contains(&deleted), "{deleted} packs went");
    Ok(world.index_reads(near) - reads)
}

#[test]
fn the_cost_of_room_does_not_follow_the_amount_that_is_reclaimable() -> Outcome {
    let (few, many) = (reads_of_a_day(100)?, reads_of_a_day(2_000)?);
    println!("{few} reads beside 100 packs, and {many} beside 2,000");
    assert!(few > 0 && many < 2 * few, "{many} reads against {few}");
    Ok(())
}

/// A chain of basins, each a lander and its rovers. Every lander has something to delete, and the
/// last rover has been away since it pinned the first lander's. Gives the metadata of two hours.
fn sweep_a_chain(basins: usize, rovers: usize, releases: bool) -> Result<u64, Box<dyn Error>> {
    let script = Script::new().rovers((basins * rovers) as u32, "64 GB").landers(basins as u32);
    let mut world = script.with(&release(if releases { 2 } else { 99 }, "old/")).start();
    let nodes: Vec<_> = world.scenario().fleet.ids().collect();
    let (all_rovers, landers) = nodes.split_at(basins * rovers);
    let (away, mut names) = (all_rovers[all_rovers.len() - 1], Vec::new());
    for pair in landers.windows(2) {
        world.connect(pair[0], pair[1], FAST);
    }
    for (&lander, team) in landers.iter().zip(all_rovers.chunks(rovers)) {
        for &it in team.iter().filter(|&&it| it != away) {
            world.connect(lander, it, FAST);
        }
        names.push(format!("old/{}", lander.0));
        world.put_now(lander, &names[names.len() - 1], MB)?;
    }
    world
        .command(away, Command::Pin { node: landers[0], names: names[..1].to_vec(), keep: true })?;
    world.run_until(2 * HOUR - MINUTE)?;
    let before = world.metadata_bytes();
    // A lander knows only the packs of its own region.
    for &lander in landers.iter().filter(|_| releases) {
        world.command(lander, Command::Release { prefixes: vec!["old/".into()], names: vec![] })?;
    }
    world.run_until(3 * HOUR)?;
    let left = |world: &Simulation| {
        let is_kept = |name: &&String| landers.iter().any(|&lander| has(world, lander, name));
        Vec::from_iter(names.iter().filter(is_kept).cloned())
    };
    assert_eq!(left(&world), names);
    world.connect(away, landers[basins - 1], FAST);
    world.run_until(4 * HOUR)?;
    assert_eq!(left(&world), names[..if releases { 1 } else { basins }]);
    let bytes = world.metadata_bytes() - before;
    audited(world);
    Ok(bytes)
}

#[test]
fn sweeps_cross_a_fleet_whose_nodes_take_only_their_own_basins_state() -> Outcome {
    let (basins, rovers) =
        if std::env::var_os("CORVID_DEEP").is_some() { (48, 20) } else { (9, 14) };
    let (with, without) =
        (sweep_a_chain(basins, rovers, true)?, sweep_a_chain(basins, rovers, false)?);
    let each = with.saturating_sub(without) / (basins * (rovers + 1) * basins) as u64;
    println!("{with} bytes against {without}: {each} for each node and lander");
    assert!(each < 2_000, "{each} bytes for each node and lander");
    Ok(())
}

#[test]
fn released_raw_data_is_deleted_only_on_current_acknowledgments() {
    corvid_sim::swarm::Case::new(2_002_100_629).run().unwrap();
}

/// The lander that deletes first has not heard of the pins. Its mark reaches each of the others alone.
#[test]
#[should_panic(expected = "packs of it")]
fn known_issue_data_that_two_nodes_rescue_is_stored_once_on_each() {
    const NAME: &str = "raw/frame";
    let mut world = Script::new().rovers(1, "2 GB").landers(2).with(&release(1, "raw/")).start();
    let all @ [rover, near, far] = world.ids(["rover-1", "lander-1", "lander-2"]);
    world.connect_all(&all, FAST);
    world.put_now(rover, NAME, 40 * MB).unwrap();
    world.run_until(HOUR).unwrap();
    assert!(world.wait_for(HOUR, |it| all.iter().any(|&node| !has(it, node, NAME))).unwrap());
    world.cut_all(&all);
    let (first, second) = if has(&world, near, NAME) { (far, near) } else { (near, far) };
    for node in [rover, second] {
        world.command(node, Command::Pin { node, names: vec![NAME.into()], keep: true }).unwrap();
    }
    for node in [rover, second] {
        world.connect(node, first, FAST / 1_000);
        world.run_for(MINUTE).unwrap();
        world.cut(node, first);
    }
    world.connect_all(&all, FAST);
    world.run_for(SOL).unwrap();
    let count = |node| {
        let packs = world.disk(node).good_packs();
        packs.iter().filter(|pack| pack.items.iter().any(|it| &*it.name == NAME)).count()
    };
    assert!(all.iter().all(|&node| count(node) > 0));
    assert_eq!([near, far].map(count), [1, 1], "packs of it");
}

/// As in seed 3035060262. One relay deletes the frame, and the rover takes a token before it hears of that.
#[test]
#[should_panic(expected = "the rover keeps it")]
fn known_issue_released_data_that_a_rover_rescues_goes_though_one_relay_is_full() {
    // It is a race, which two seeds in three show.
    (0..6).for_each(rescued_data_goes_though_one_relay_is_full);
}

fn rescued_data_goes_though_one_relay_is_full(seed: u64) {
    const NAME: &str = "raw/frame";
    let script = Script::new().seed(seed).rovers(1, "2 GB").nodes("relay", 2, "storage = '400 MB'");
    let mut world = script.with(&release(1, "raw/").replace("lander-1", "relay-1")).start();
    let all @ [rover, near, far] = world.ids(["rover-1", "relay-1", "relay-2"]);
    world.connect_all(&all, FAST);
    world.put_now(rover, NAME, 40 * MB).unwrap();
    world.run_until(HOUR).unwrap();
    assert!(world.wait_for(HOUR, |it| all.iter().any(|&node| !has(it, node, NAME))).unwrap());
    world.cut_all(&all);
    let (first, second) = if has(&world, near, NAME) { (far, near) } else { (near, far) };
    world.inject(second, FaultKind::Wipe { lasting: MINUTE });
    world.connect(rover, second, FAST);
    for i in 0..6 {
        world.put_now(rover, &format!("kept/{i}"), 40 * MB).unwrap();
    }
    world.run_for(HOUR).unwrap();
    world.cut(rover, second);
    world.connect(rover, first, FAST);
    world.run_for(HOUR).unwrap();
    world.connect_all(&all, FAST);
    world.run_for(7 * SOL).unwrap();
    assert!(world.audit().was_purged(NAME));
    assert_eq!(world.audit().packs_of(NAME).len(), 2);
    let stays = has(&world, rover, NAME);
    audited(world);
    assert!(!stays, "the rover keeps it");
}
