//! Work that concerns every stowed pack is done with few of them in memory.

use std::error::Error;

use corvid_core::ids::{Hash, NodeId};
use corvid_core::io::{Command, Reply, SizeLimits, Staged};
use corvid_core::node::inspect::{Filter, Inspector};
use corvid_core::pack::Blob;
use corvid_core::time::{HOUR, MINUTE, Millis, SECOND, SOL};
use corvid_formats::scenario::{FaultKind, RawItem};
use corvid_sim::{Options, Script, Simulation};

use crate::{FAST, Outcome, audited};

const ITEMS: usize = 100_000;
const NODES: [&str; 4] = ["lander-1", "rover-1", "archive-1", "archive-2"];
const RELEASE: &str = "[[release]]\nat = '1 sol'\nnode = 'lander-1'\nprefix = 'raw/'";

fn look(world: &Simulation, node: NodeId) -> Inspector<'_> {
    world.node(node).expect("it is up").inspect(0)
}

fn stored(world: &Simulation, node: NodeId) -> usize {
    look(world, node).catalog().names(&Filter::default(), "", usize::MAX).len()
}

/// Runs on, and gives the most items that each node had in memory meanwhile.
fn peaks(world: &mut Simulation, span: Millis) -> Result<[usize; 4], Box<dyn Error>> {
    let mut peaks = [0; 4];
    for _ in 0..span / (2 * SECOND) {
        world.run_for(2 * SECOND)?;
        for (peak, node) in peaks.iter_mut().zip(world.ids(NODES)) {
            let in_memory = world.node(node).map_or(0, |node| node.inspect(0).items_in_memory());
            *peak = in_memory.max(*peak);
        }
    }
    Ok(peaks)
}

/// The lander's data has drained to the archives, and all three have stowed it. The rover is away,
/// and has room only for the last pack, which is a third of the size of the others.
fn archived(script: Script) -> Result<Simulation, Box<dyn Error>> {
    let script = script.rovers(1, "8 MB").landers(1);
    let script = script.nodes("archive", 2, "storage = '1 PB'\nslots = 0");
    let mut world = script.start();
    let [maker, _, near, far] = world.ids(NODES);
    (0..ITEMS).try_for_each(|i| world.put_now(maker, &format!("raw/{i}"), 20_000))?;
    world.connect_all(&[maker, near, far], FAST);
    world.run_until(SOL - HOUR)?;
    assert_eq!([maker, near, far].map(|node| stored(&world, node)), [ITEMS; 3]);
    assert_eq!(peaks(&mut world, MINUTE)?, [0; 4]);
    Ok(world)
}

#[test]
fn a_release_wakes_nothing_while_it_waits_for_the_keepers_or_for_a_pin() -> Outcome {
    let mut world = archived(Script::new().with(RELEASE))?;
    let all @ [maker, rover, near, far] = world.ids(NODES);
    let pin = |keep| Command::Pin { node: maker, names: vec!["raw/7".into()], keep };
    world.command(maker, pin(true))?;
    world.run_for(MINUTE)?;
    world.cut_all(&all);
    assert_eq!(peaks(&mut world, 3 * HOUR)?, [0; 4]);
    assert_eq!(stored(&world, maker), ITEMS);

    world.connect_all(&[maker, near, far], FAST);
    assert_eq!(peaks(&mut world, HOUR)?, [0; 4]);
    assert_eq!(stored(&world, near), ITEMS);
    world.connect(rover, maker, FAST);
    assert_eq!(peaks(&mut world, HOUR)?, [0; 4]);
    let pinned = stored(&world, near);
    assert!((1..=512).contains(&pinned) && stored(&world, maker) == pinned, "{pinned}");
    world.command(maker, pin(false))?;
    world.run_for(HOUR)?;
    assert_eq!(all.map(|node| stored(&world, node)), [0; 4]);
    audited(world);
    Ok(())
}

#[test]
fn a_wiped_archive_is_filled_again_with_a_part_in_memory_at_a_time() -> Outcome {
    let mut world = archived(Script::new())?;
    let [_, _, wiped, _] = world.ids(NODES);
    world.inject(wiped, FaultKind::Wipe { lasting: MINUTE });
    let [maker, _, taker, keeper] = peaks(&mut world, HOUR)?;
    assert!(keeper < 25_000 && maker.max(taker) < 75_000, "{maker} {taker} {keeper}");
    assert_eq!(stored(&world, wiped), ITEMS);
    world.declare_repaired();
    audited(world);
    Ok(())
}

#[test]
fn packs_that_no_peer_takes_make_way_for_those_that_one_does() -> Outcome {
    let mut world = archived(Script::new())?;
    let all @ [_, rover, dead, keeper] = world.ids(NODES);
    world.cut_all(&all);
    world.command(keeper, Command::Retire(dead))?;
    let alone = peaks(&mut world, HOUR)?[3];
    assert!((1..25_000).contains(&alone), "{alone}");

    world.connect(keeper, rover, FAST);
    assert!(peaks(&mut world, HOUR)?[3] < 25_000);
    assert_eq!(stored(&world, rover), ITEMS % 512);
    audited(world);
    Ok(())
}

#[test]
fn a_plan_that_reads_every_stowed_item_wakes_none_when_it_comes_or_at_a_start() -> Outcome {
    let plan = "name = 'survey'\n[[tasks]]\nname = 'map'\nkind = 'work'\nruntime = '60s'\n\
                inputs = ['raw/{0..99999}', 'late']\noutput_size = '1 kB'\ndeadline = '10h'";
    let submit = "[[submit]]\nat = '1 sol'\nnode = 'lander-1'\nplan = 'survey.toml'";
    let mut world = archived(Script::new().file("survey.toml", plan).with(submit))?;
    let [home, _, archive, _] = world.ids(NODES);
    assert_eq!(peaks(&mut world, 2 * HOUR)?, [0; 4]);
    for node in [home, archive] {
        world.inject(node, FaultKind::Crash { lasting: MINUTE });
    }
    assert_eq!(peaks(&mut world, 10 * MINUTE)?, [0; 4]);
    world.put_now(home, "late", 1)?;
    world.run_for(HOUR)?;
    assert!(world.audit().is_final("map"));
    audited(world);
    Ok(())
}

/// A rover that has met nobody, with four times the items that it keeps in memory.
fn overflowing() -> Result<Simulation, Box<dyn Error>> {
    let mut world = Script::new().rovers(2, "64 GB").landers(2).start();
    let [rover] = world.ids(["rover-1"]);
    for thousand in 0..2 * ITEMS / 1000 {
        (0..1000).try_for_each(|i| world.put_now(rover, &format!("raw/{thousand}/{i}"), 20_000))?;
        world.run_for(10 * SECOND)?;
        assert!(look(&world, rover).items_in_memory() < 60_000);
    }
    assert_eq!(stored(&world, rover), 2 * ITEMS);
    Ok(world)
}

/// Runs on, and gives the most items that any of these nodes had in memory meanwhile.
fn peak(world: &mut Simulation, nodes: &[NodeId], span: Millis) -> Result<usize, Box<dyn Error>> {
    let mut peak = 0;
    for _ in 0..span / (2 * SECOND) {
        world.run_for(2 * SECOND)?;
        let up = nodes.iter().filter_map(|&node| world.node(node));
        peak = up.map(|node| node.inspect(0).items_in_memory()).fold(peak, usize::max);
    }
    Ok(peak)
}

#[test]
fn a_rovers_small_items_are_saved_and_drained_with_a_part_in_memory_at_a_time() -> Outcome {
    let mut world = overflowing()?;
    let [rover, mate, near, far] = world.ids(["rover-1", "rover-2", "lander-1", "lander-2"]);
    let unsaved = |world: &Simulation| look(world, rover).catalog().unsaved().0;
    assert_eq!(unsaved(&world), 2 * ITEMS as u64);
    world.inject(rover, FaultKind::Crash { lasting: MINUTE });
    assert!(peak(&mut world, &[rover], 10 * MINUTE)? < 60_000);

    world.connect(rover, mate, FAST);
    assert!(peak(&mut world, &[rover, mate], 30 * MINUTE)? < 100_000);
    assert_eq!((unsaved(&world), stored(&world, mate)), (0, 2 * ITEMS));

    world.connect_all(&[rover, mate, near, far], FAST);
    assert!(peak(&mut world, &[rover, mate], 30 * MINUTE)? < 150_000);
    assert_eq!([near, far].map(|node| stored(&world, node)), [2 * ITEMS; 2]);
    assert!(stored(&world, rover).max(stored(&world, mate)) <= 30_000);
    audited(world);
    Ok(())
}

#[test]
fn a_rovers_stowed_data_leaves_by_priority() -> Outcome {
    const EACH: usize = 60_000;
    for is_saved in [false, true] {
        let mut world = Script::new().rovers(2, "64 GB").landers(1).start();
        let [rover, mate, lander] = world.ids(["rover-1", "rover-2", "lander-1"]);
        for priority in [2, 5, 9] {
            for i in 0..EACH {
                let (at, name) = (world.now(), format!("raw/{priority}/{i}"));
                world.put(RawItem { at, node: rover, name, size: 20_000, priority })?;
                if i % 1000 == 999 {
                    world.run_for(10 * SECOND)?;
                }
            }
        }
        world.inject(rover, FaultKind::Crash { lasting: MINUTE });
        world.run_for(10 * MINUTE)?;
        if is_saved {
            world.connect(rover, mate, FAST);
            world.run_for(HOUR)?;
            assert_eq!(look(&world, rover).catalog().unsaved().0, 0);
        }

        world.connect(rover, lander, FAST);
        let mut counts = [0; 3];
        for _ in 0..60 {
            assert!(peak(&mut world, &[rover], 20 * SECOND)? < 100_000);
            let usage = look(&world, lander).catalog().usage("raw/");
            counts = [9, 5, 2].map(|it| usage.get(&format!("raw/{it}/")).map_or(0, |it| it.0));
            let is_in_turn = |pair: &[u64]| pair[0] == EACH as u64 || pair[1] == 0;
            assert!(counts.windows(2).all(is_in_turn), "saved before: {is_saved}, {counts:?}");
        }
        assert_eq!(counts, [EACH as u64; 3]);
        audited(world);
    }
    Ok(())
}

#[test]
#[should_panic(expected = "less urgent data goes first")]
fn known_issue_so_it_does_on_a_link_that_carries_thousands_of_items_a_second() {
    const EACH: u64 = 60_000;
    let mut world = Script::new().rovers(1, "64 GB").landers(1).start();
    let [rover, lander] = world.ids(["rover-1", "lander-1"]);
    for (priority, i) in [9, 2].into_iter().flat_map(|it| (0..EACH).map(move |i| (it, i))) {
        let (at, name) = (world.now(), format!("raw/{priority}/{i}"));
        world.put(RawItem { at, node: rover, name, size: 100, priority }).unwrap();
        if i % 1000 == 999 {
            world.run_for(10 * SECOND).unwrap();
        }
    }
    world.connect(rover, lander, FAST);
    for _ in 0..120 {
        world.run_for(SECOND).unwrap();
        let usage = look(&world, lander).catalog().usage("raw/");
        let [urgent, other] =
            [9, 2].map(|it| usage.get(&format!("raw/{it}/")).map_or(0, |it| it.0));
        assert!(urgent == EACH || other == 0, "less urgent data goes first");
    }
}

#[test]
fn a_rover_answers_a_seal_of_its_backlog_with_a_part_in_memory_at_a_time() {
    let mut world = overflowing().unwrap();
    let [rover] = world.ids(["rover-1"]);
    let seal = Command::SealCounted { prefix: "raw/".into(), count: 2 * ITEMS as u32 };
    let reads = world.index_reads(rover);
    world.command(rover, seal).expect_err("no seal has so many names");
    assert!(world.index_reads(rover) - reads < 2_000, "it reads more than a seal can list");
    let most = peak(&mut world, &[rover], 10 * MINUTE).unwrap();
    assert!(most < 150_000, "all of the prefix is in memory");
}

#[test]
fn seals_list_what_is_stowed_and_leave_it_there() -> Outcome {
    let mut world = overflowing()?;
    let [rover] = world.ids(["rover-1"]);
    // The second round finds them sealed.
    for thousand in (0..2 * ITEMS / 1000).step_by(4).chain([0, 100]) {
        let prefix = format!("raw/{thousand}/");
        let mut names = Vec::from_iter((0..1000).map(|i| format!("{prefix}{i}")));
        names.sort();
        let seal = Command::SealCounted { prefix, count: 1000 };
        assert!(matches!(world.command(rover, seal)?, Reply::Sealed(listed) if listed == names));
        assert!(look(&world, rover).items_in_memory() < 60_000);
    }
    Ok(())
}

const RELEASED_AT: Millis = 10 * MINUTE;

/// Two linked landers, whose turns and memory are tiny.
fn small_landers(fsync: Millis) -> (Simulation, [NodeId; 2]) {
    let limits = SizeLimits { crowd_items: 10, turn_items: 2, turn_names: 5, ..SizeLimits::REAL };
    let options = Options { fsync, limits, ..Options::default() };
    let release =
        format!("[[release]]\nat = '{RELEASED_AT}ms'\nnode = 'lander-1'\nprefix = 'old/'");
    let mut world = Script::new().landers(2).with(&release).start_with(options);
    let landers = world.ids(["lander-1", "lander-2"]);
    world.connect_all(&landers, FAST);
    (world, landers)
}

/// An urgent item has a pack to itself.
fn put_alone(world: &mut Simulation, node: NodeId, name: String) -> Outcome {
    Ok(world.put(RawItem { at: world.now(), node, name, size: 100, priority: 9 })?)
}

#[test]
fn a_steady_intake_keeps_a_landers_memory_level_even_on_a_slow_disk() -> Outcome {
    const A_SECOND: usize = 5;
    for fsync in [10, 2 * SECOND] {
        let (mut world, landers) = small_landers(fsync);
        for second in 0..20 * 60 {
            for i in 0..A_SECOND {
                put_alone(&mut world, landers[0], format!("raw/{second}/{i}"))?;
            }
            world.run_for(SECOND)?;
            let most = landers.map(|it| look(&world, it).items_in_memory()).into_iter().max();
            assert!(most < Some(150 * A_SECOND), "{most:?} after {second} s, fsync {fsync} ms");
        }
        world.run_for(MINUTE)?;
        assert_eq!(landers.map(|it| stored(&world, it)), [20 * 60 * A_SECOND; 2]);
        audited(world);
    }
    Ok(())
}

#[test]
fn items_with_long_labels_leave_memory_sooner() -> Outcome {
    let most_in_memory = |padding: usize,
                          is_rover: bool|
     -> Result<usize, Box<dyn std::error::Error>> {
        let limits =
            SizeLimits { crowd_items: 100, awake_items: 10, turn_items: 10, ..SizeLimits::REAL };
        let script = Script::new().landers(2).nodes("rover", 1, "storage = '500 GB'\nslots = 0");
        let mut world =
            script.start_with(Options { limits, serves_api: true, ..Options::default() });
        let [lander, other, rover] = world.ids(["lander-1", "lander-2", "rover-1"]);
        world.connect(lander, other, FAST);
        let (node, mut most) = (if is_rover { rover } else { lander }, 0);
        for second in 0..200 {
            for i in 0..5 {
                let (name, attributes) =
                    (format!("raw/{second}/{i}"), vec![("note".into(), "x".repeat(padding))]);
                let blob = Blob { hash: Hash::of(name.as_bytes()), size: 100, tree: false };
                world.command(
                    node,
                    Command::Put { name, bytes: Staged(0), blob, priority: 5, attributes },
                )?;
            }
            world.command(node, Command::Flush)?;
            world.run_for(SECOND)?;
            most = most.max(look(&world, node).items_in_memory());
        }
        Ok(most)
    };
    for is_rover in [false, true] {
        let (short, long) = (most_in_memory(0, is_rover)?, most_in_memory(2_000, is_rover)?);
        assert!(3 * long < 2 * short, "{long} long labels, and {short} short ones");
    }
    Ok(())
}

/// Gives both landers so many items under `old/`, and one in five more under `new/`.
fn burst(items: usize) -> Result<(Simulation, [NodeId; 2]), Box<dyn Error>> {
    let (mut world, landers) = small_landers(10);
    world.run_for(MINUTE)?;
    for i in 0..items {
        put_alone(&mut world, landers[0], format!("old/{i}"))?;
        if i % 5 == 0 {
            put_alone(&mut world, landers[0], format!("new/{i}"))?;
        }
    }
    world.run_for(5 * SECOND)?;
    Ok((world, landers))
}

#[test]
fn a_burst_is_stowed_and_deleted_at_the_pace_of_the_disk() -> Outcome {
    for items in [100, 1_000] {
        let (mut world, landers) = burst(items)?;
        // Turns that did not hurry would take a second an item to stow, and more to delete.
        let span = MINUTE + items as Millis * SECOND / 10;
        world.run_for(span)?;
        assert!(landers.iter().all(|&it| look(&world, it).items_in_memory() <= 10), "{items}");
        world.run_until(RELEASED_AT + span)?;
        assert_eq!(landers.map(|it| stored(&world, it)), [items / 5; 2]);
        audited(world);
    }
    Ok(())
}

#[test]
fn a_power_cut_amid_hurried_turns_loses_no_item_and_no_name() -> Outcome {
    const OLD: usize = 30;
    for (is_deleting, delay) in (0..40).flat_map(|k| [(false, k * 19), (true, k * 19)]) {
        let (mut world, landers @ [_, other]) = burst(OLD)?;
        let pin = Command::Pin { node: other, names: vec!["old/7".into()], keep: true };
        world.command(other, pin)?;
        if is_deleting {
            world.run_until(RELEASED_AT)?;
        }
        let left = |world: &Simulation, node| match is_deleting {
            true => stored(world, node),
            false => look(world, node).items_in_memory(),
        };
        while landers.iter().all(|&it| left(&world, it) == OLD + OLD / 5) {
            assert!(world.step(HOUR)?, "no turn came");
        }
        world.run_for(delay)?;
        for lander in landers {
            world.inject(lander, FaultKind::Crash { lasting: SECOND });
        }
        world.run_for(2 * MINUTE)?;
        if !is_deleting {
            assert_eq!(landers.map(|it| stored(&world, it)), [OLD + OLD / 5; 2], "{delay} ms");
        }
        world.run_for(HOUR)?;
        for lander in landers {
            assert_eq!(stored(&world, lander), OLD / 5 + 1, "{is_deleting}, {delay} ms");
            assert!((0..OLD).all(|i| world.put_rival(lander, &format!("old/{i}"), 7).is_err()));
        }
        audited(world);
    }
    Ok(())
}
