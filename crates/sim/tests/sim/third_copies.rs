//! What rests on two landers or archives is also cached on a third, while that costs nothing.

mod ladder;
mod stories;
mod words;

use corvid_core::figures::ThirdsHindrance;
use corvid_core::fleet::Role;
use corvid_core::ids::NodeId;
use corvid_core::io::Command;
use corvid_core::node::inspect::Inspector;
use corvid_core::time::{HOUR, MINUTE, SOL};
use corvid_formats::scenario::FaultKind;
use corvid_sim::swarm::Case;
use corvid_sim::{Script, Simulation};

use crate::{FAST, MB, Outcome, audited};

const FRAMES: usize = 20;
const MESHES: &str = "[[tasks]]\nname = 'mesh/{i}'\neach = { i = '0..19' }\nkind = 'work'\n\
    inputs = ['raw/{i}']\nruntime = '60s'\noutput_size = '1 MB'\ndeadline = '10h'\n";

fn look(world: &Simulation, node: NodeId) -> Inspector<'_> {
    world.node(node).expect("it is up").inspect(0)
}

fn stations(world: &Simulation) -> Vec<NodeId> {
    let fleet = &world.scenario().fleet;
    fleet.ids().filter(|&it| fleet.role(it) > Role::Rover).collect()
}

fn names(prefix: &str) -> impl Iterator<Item = String> {
    (0..FRAMES).map(move |i| format!("{prefix}/{i}"))
}

/// The landers and archives that have the dataset.
fn holders(world: &Simulation, name: &str) -> Vec<NodeId> {
    let packs = world.audit().packs_of(name);
    let has = |node: &NodeId| packs.iter().any(|&it| world.audit().holders(it).contains(node));
    stations(world).into_iter().filter(has).collect()
}

fn all_have(world: &Simulation, prefix: &str, copies: usize) -> bool {
    names(prefix).all(|name| holders(world, &name).len() == copies)
}

/// What the node would tell a planner: the bytes without a third copy, and the gravest reason.
fn told(world: &Simulation, node: NodeId) -> (Option<u64>, Option<ThirdsHindrance>) {
    let all = look(world, node).bare_data();
    (all.iter().map(|it| it.bytes).sum(), all.iter().filter_map(|it| it.hindrance).max())
}

/// A rover puts its frames, and meets only the first lander.
fn with_frames(script: Script) -> Result<Simulation, Box<dyn std::error::Error>> {
    let mut world = script.start();
    let [rover, first] = world.ids(["rover-1", "lander-1"]);
    world.connect(rover, first, FAST);
    names("raw").try_for_each(|name| world.put_now(rover, &name, 40 * MB))?;
    Ok(world)
}

/// The same, with all landers and archives in touch for long enough to have stowed everything.
fn at_rest(script: Script) -> Result<Simulation, Box<dyn std::error::Error>> {
    let mut world = with_frames(script)?;
    world.connect_all(&stations(&world), FAST);
    world.run_for(SOL / 2)?;
    Ok(world)
}

fn landers(count: u32) -> Script {
    Script::new().rovers(1, "64 GB").landers(count)
}

#[test]
fn raw_data_and_results_outlive_any_two_landers_and_their_rover() -> Outcome {
    for survivor in 0..3 {
        let mut world = at_rest(landers(3).submit("lander-1", MESHES))?;
        let survivor = stations(&world)[survivor];
        assert_eq!(told(&world, survivor), (Some(0), None));
        for node in world.scenario().fleet.ids().filter(|&it| it != survivor) {
            world.inject(node, FaultKind::Destroy);
        }
        world.run_for(3 * SOL)?;
        for name in names("raw").chain(names("mesh")) {
            assert!(look(&world, survivor).choose(&name, None).is_ok(), "{name}");
        }
        audited(world);
    }
    Ok(())
}

#[test]
fn two_wiped_landers_get_everything_back_from_the_third() -> Outcome {
    for survivor in 0..3 {
        let mut world = at_rest(landers(3))?;
        let ([rover, first], mut lost) = (world.ids(["rover-1", "lander-1"]), stations(&world));
        world.cut(rover, first);
        lost.remove(survivor);
        for node in lost {
            world.inject(node, FaultKind::Wipe { lasting: MINUTE });
        }
        assert!(all_have(&world, "raw", 1));
        assert!(world.wait_for(HOUR, |world| all_have(world, "raw", 3))?);
        audited(world);
    }
    Ok(())
}

#[test]
fn a_third_copy_that_is_wiped_or_rots_is_made_again() -> Outcome {
    for fault in [FaultKind::Wipe { lasting: MINUTE }, FaultKind::Rot { share: 1.0 }] {
        let mut world = with_frames(landers(3))?;
        let [first, second, third] = world.ids(["lander-1", "lander-2", "lander-3"]);
        world.connect(first, second, FAST);
        world.run_for(HOUR)?;
        // The first keeper knows of the third copies only from the second.
        world.connect(second, third, FAST);
        world.run_for(SOL / 2)?;
        assert!(all_have(&world, "raw", 3));
        assert_eq!(told(&world, first), (Some(0), None));
        world.inject(third, fault);
        assert!(all_have(&world, "raw", 2));
        assert!(world.wait_for(7 * HOUR, |world| all_have(world, "raw", 3))?, "{fault:?}");
        audited(world);
    }
    Ok(())
}

#[test]
fn no_pack_gets_a_fourth_copy_even_after_restarts() -> Outcome {
    for script in [landers(5), landers(3).nodes("archive", 1, "storage = '1 PB'\nslots = 0")] {
        let mut world = script.start();
        let ([rover, first, second], all) =
            (world.ids(["rover-1", "lander-1", "lander-2"]), stations(&world));
        world.connect_all(&all, FAST);
        world.run_for(SOL / 2)?;
        world.cut_all(&all);
        world.connect_all(&[rover, first, second], FAST);
        names("raw").try_for_each(|name| world.put_now(rover, &name, 40 * MB))?;
        assert!(world.wait_for(HOUR, |world| all_have(world, "raw", 2))?);
        world.cut_all(&[rover, first, second]);
        world.run_for(MINUTE)?;
        world.connect_all(&all, FAST);
        world.run_for(SOL / 2)?;
        assert!(all_have(&world, "raw", 3));
        let payload = world.payload_bytes();
        for node in stations(&world) {
            world.inject(node, FaultKind::Crash { lasting: MINUTE });
        }
        world.run_for(2 * SOL)?;
        assert_eq!(world.payload_bytes(), payload);
        audited(world);
    }
    Ok(())
}

#[test]
fn a_release_deletes_the_third_copy_too() -> Outcome {
    let release = "[[release]]\nat = '1 sol'\nnode = 'lander-1'\nprefix = 'raw/'";
    let mut world = at_rest(landers(3).with(release))?;
    assert!(all_have(&world, "raw", 3));
    world.run_until(SOL + 3 * HOUR)?;
    assert!(all_have(&world, "raw", 0));
    assert_eq!(told(&world, stations(&world)[0]), (Some(0), None));
    audited(world);
    Ok(())
}

#[test]
fn a_planner_is_told_how_much_has_no_third_copy_and_why() -> Outcome {
    let mut world = with_frames(landers(3))?;
    let [rover, first, second, third] = world.ids(["rover-1", "lander-1", "lander-2", "lander-3"]);
    let all = Some(FRAMES as u64 * 40 * MB);
    world.connect(first, second, FAST);
    world.run_for(4 * HOUR)?;
    assert_eq!(told(&world, rover).1, Some(ThirdsHindrance::Nodes));
    // The rover has not heard of the third lander at all.
    assert_eq!(look(&world, rover).bare_data()[0].bytes, all);
    // One frame in nine hours.
    world.connect(second, third, 10_000);
    world.run_for(SOL + HOUR)?;
    let (bytes, hindrance) = told(&world, first);
    assert!(bytes > Some(0) && bytes < all, "{bytes:?}");
    assert_eq!(hindrance, Some(ThirdsHindrance::Links));
    world.connect(first, third, FAST);
    assert!(world.wait_for(4 * HOUR, |world| told(world, rover) == (Some(0), None))?);
    audited(world);
    Ok(())
}

/// Gives a frame every ten minutes to a rover that meets the three landers in turn, until it refuses one.
fn fill(settings: &str) -> Result<(Simulation, usize), Box<dyn std::error::Error>> {
    let script = Script::new().settings(settings).rovers(1, "400 MB");
    let mut world = script.nodes("lander", 3, "storage = '4 GB'\nslots = 0").start();
    let ([rover], all) = (world.ids(["rover-1"]), stations(&world));
    world.connect_all(&all, FAST);
    let mut taken = 0;
    while world.put_now(rover, &format!("raw/{taken}"), 40 * MB).is_ok() {
        world.connect(rover, all[taken % 3], FAST);
        world.run_for(9 * MINUTE)?;
        world.cut(rover, all[taken % 3]);
        world.run_for(MINUTE)?;
        taken += 1;
        if taken == 70 {
            let copies = (0..taken - 2).map(|i| holders(&world, &format!("raw/{i}")).len());
            assert_eq!(copies.min(), Some(if settings.is_empty() { 3 } else { 2 }));
        }
    }
    Ok((world, taken))
}

#[test]
fn third_copies_give_way_to_every_frame_and_the_planner_is_warned() -> Outcome {
    let ((with, taken), (without, usual)) = (fill("")?, fill("third_copies = false")?);
    assert!(taken >= usual && usual > 130, "{taken} against {usual}");
    assert_eq!(told(&with, stations(&with)[0]).1, Some(ThirdsHindrance::Room));
    // No copy is made only to be deleted for the next.
    let most = without.payload_bytes() + 3 * 4_000 * MB / 3;
    assert!(with.payload_bytes() < most, "{}", with.payload_bytes());
    audited(with);
    Ok(())
}

/// The third lander has 2 GB of third copies, which are stowed, and no other data.
fn with_stowed_thirds(script: Script) -> Result<Simulation, Box<dyn std::error::Error>> {
    let script = script.rovers(1, "64 GB").nodes("lander", 3, "storage = '4 GB'\nslots = 1");
    let mut world = with_frames(script)?;
    let [rover, first, second] = world.ids(["rover-1", "lander-1", "lander-2"]);
    (0..30).try_for_each(|i| world.put_now(rover, &format!("more/{i}"), 40 * MB))?;
    world.connect(first, second, FAST);
    world.run_for(2 * HOUR)?;
    world.connect_all(&stations(&world), FAST);
    world.run_for(SOL / 2)?;
    assert!(all_have(&world, "raw", 3));
    assert_eq!(look(&world, stations(&world)[2]).items_in_memory(), 0);
    Ok(world)
}

#[test]
fn stowed_third_copies_count_as_room_also_after_a_restart() -> Outcome {
    let mut world = with_stowed_thirds(Script::new())?;
    let [rover, first, third] = world.ids(["rover-1", "lander-1", "lander-3"]);
    world.inject(third, FaultKind::Crash { lasting: MINUTE });
    world.run_for(10 * MINUTE)?;
    // It fits only in their place, and a rover sends nothing to a lander that tells of too little room.
    world.cut(rover, first);
    world.put_now(rover, "large", 3_000 * MB)?;
    world.connect(rover, third, FAST);
    assert!(world.wait_for(HOUR, |world| world.audit().was_saved("large"))?);
    audited(world);
    Ok(())
}

#[test]
fn third_copies_of_results_go_before_those_of_raw_data() -> Outcome {
    let meshes = MESHES.replace("'1 MB'", "'20 MB'\nnodes = ['lander-1', 'lander-2']");
    let mut world = with_stowed_thirds(Script::new().submit("lander-2", &meshes))?;
    let [third] = world.ids(["lander-3"]);
    let left = |world: &Simulation, prefix| {
        names(prefix).filter(|name| holders(world, name).contains(&third)).count()
    };
    assert_eq!(left(&world, "mesh"), FRAMES);
    world.cut_all(&stations(&world));
    for i in 0.. {
        world.put_now(third, &format!("own/{i}"), 40 * MB)?;
        world.run_for(15 * MINUTE)?;
        if left(&world, "mesh") < FRAMES / 2 {
            break;
        }
        assert_eq!(left(&world, "raw"), FRAMES);
    }
    audited(world);
    Ok(())
}

#[test]
fn a_rover_deletes_last_what_has_two_overdue_keepers() -> Outcome {
    let script = Script::new().settings("third_copies = false").rovers(4, "1 GB").landers(3);
    let mut world = script.start();
    let all = Vec::from_iter(world.scenario().fleet.ids());
    let [rover, first, second, third] = world.ids(["rover-1", "lander-1", "lander-2", "lander-3"]);
    for (name, other) in [("older", second), ("newer", third)] {
        world.put_now(rover, name, 300 * MB)?;
        world.connect_all(&[rover, first, other], FAST);
        world.run_for(10 * MINUTE)?;
        world.cut_all(&all);
    }
    world.connect_all(&all, FAST);
    world.run_for(2 * SOL)?;
    for lander in [first, second] {
        world.inject(lander, FaultKind::Destroy);
    }
    // These links carry news, and no pack in the time.
    world.cut_all(&all);
    world.connect_all(&all[..4], 10_000);
    world.connect(all[3], third, 10_000);
    world.run_for(6 * HOUR)?;
    world.put_now(rover, "large", 600 * MB)?;
    world.run_for(MINUTE)?;
    let has = |name| world.disk(rover).has_item(name);
    assert_eq!([has("older"), has("newer")], [true, false]);
    Ok(())
}

#[test]
fn the_swarm_fails_a_fleet_that_makes_no_third_copies() {
    let is_caught = |seed| {
        let mut case = Case::new(seed);
        let fleet = case.files.iter_mut().find(|(name, _)| name == "fleet.toml");
        fleet.expect("it has one").1.insert_str(0, "third_copies = false\n");
        case.run().is_err_and(|failure| failure.to_string().ends_with("lacks a third copy"))
    };
    // Each has three roomy landers or archives.
    assert!([12, 17, 18, 34, 41, 46].into_iter().any(is_caught));
}

#[test]
fn what_a_lander_and_its_own_relay_keep_comes_to_rest() -> Outcome {
    // It is stowed in the longer time, if it may be.
    for (apart, has_archive) in [(HOUR, false), (SOL / 2, false), (SOL / 2, true)] {
        let script = landers(3).nodes("relay", 1, "storage = '64 GB'");
        let mut world = match has_archive {
            true => script.nodes("archive", 1, "storage = '1 PB'").start(),
            false => script.start(),
        };
        let [first, relay] = world.ids(["lander-1", "relay-1"]);
        world.connect(first, relay, FAST);
        world.put_now(first, "raw", MB)?;
        world.run_for(apart)?;
        assert!(world.audit().was_saved("raw"));
        assert_eq!(look(&world, first).unsettled_packs(), 1);
        let all = Vec::from_iter(stations(&world).into_iter().filter(|&it| it != relay));
        world.connect_all(&all[..3], FAST);
        world.connect_all(&all[1..], FAST);
        let has_three = |world: &Simulation| world.audit().short_of_copies(&all, 3).is_empty();
        assert!(world.wait_for(SOL, has_three)?, "{apart} {has_archive}");
        assert_eq!(look(&world, first).unsettled_packs(), 0);
        audited(world);
    }
    Ok(())
}

#[test]
fn a_planner_hears_of_new_bare_data_within_a_minute() -> Outcome {
    let mut world = landers(3).start();
    let [rover, first, second, third] = world.ids(["rover-1", "lander-1", "lander-2", "lander-3"]);
    // Packs of many starts make a review rest for minutes.
    world.connect_all(&[first, second, third], FAST);
    world.connect(rover, second, FAST);
    for i in 0..200 {
        world.put_now(rover, &format!("old/{i}"), MB)?;
        world.run_for(2 * MINUTE)?;
        world.inject(rover, FaultKind::Crash { lasting: MINUTE });
        world.run_for(2 * MINUTE)?;
    }
    world.run_for(SOL / 2)?;
    // A new session brings a review.
    world.cut(first, third);
    world.run_for(MINUTE)?;
    world.connect(first, third, FAST);
    world.run_for(MINUTE / 4)?;
    world.cut(first, third);
    world.cut(second, third);
    // The rover meets only the keeper that does not count.
    assert_eq!(told(&world, rover), (Some(0), None));
    world.put_now(first, "new", 40 * MB)?;
    assert!(world.wait_for(HOUR, |world| world.audit().was_saved("new"))?);
    world.run_for(MINUTE)?;
    assert_eq!([rover, first, second].map(|it| told(&world, it).0), [Some(40 * MB); 3]);
    Ok(())
}

#[test]
fn what_two_lost_landers_kept_does_not_pass_for_protected() -> Outcome {
    // No frame fits on the small one.
    let mut world = with_small_landers(1, 2, 5_000 * MB)?;
    let [first, second, small] = world.ids(["lander-1", "lander-2", "small-1"]);
    world.connect_all(&Vec::from_iter(world.scenario().fleet.ids()), FAST);
    world.run_for(SOL)?;
    assert_eq!(told(&world, small).0, Some(10_000 * MB));
    assert_eq!(look(&world, small).unsettled_packs(), 0);
    for lander in [first, second] {
        world.inject(lander, FaultKind::Destroy);
    }
    for _ in 0..72 {
        world.run_for(HOUR)?;
        let is_counted = told(&world, small).0 == Some(10_000 * MB);
        assert!(is_counted || look(&world, small).unsettled_packs() == 2);
    }
    assert_eq!(told(&world, small).0, Some(0));
    Ok(())
}

/// Two large landers keep the frames, and have not met the small ones.
fn with_small_landers(
    count: u32,
    frames: usize,
    bytes: u64,
) -> Result<Simulation, Box<dyn std::error::Error>> {
    let keys = format!(
        "storage = '8 TB'\nslots = 1\n[[node]]\nname = 'small-{{1..{count}}}'\nrole = 'lander'\nstorage = '4 GB'\nslots = 0"
    );
    let mut world =
        Script::new().lasting("20d").rovers(4, "1 GB").nodes("lander", 2, &keys).start();
    let [first, second] = world.ids(["lander-1", "lander-2"]);
    world.connect(first, second, FAST);
    (0..frames).try_for_each(|i| world.put_now(first, &format!("raw/{i}"), bytes))?;
    world.run_for(SOL / 2)?;
    Ok(world)
}

#[test]
fn a_lander_refuses_third_copies_that_were_chosen_while_it_had_room() -> Outcome {
    let mut world = with_small_landers(1, 6, 500 * MB)?;
    let [first, small] = world.ids(["lander-1", "small-1"]);
    let copies = |world: &Simulation| {
        (0..6).filter(|i| holders(world, &format!("raw/{i}")).contains(&small)).count()
    };
    world.connect(first, small, 2_000_000);
    assert!(world.wait_for(HOUR, |world| copies(world) > 0)?);
    world.put_now(small, "own", 600 * MB)?;
    // A sixth would fit, and be deleted once it is stowed.
    assert!(!world.wait_for(SOL, |world| copies(world) > 5)?);
    assert_eq!(copies(&world), 5);
    audited(world);
    Ok(())
}

#[test]
fn fourth_copies_make_way_for_third_ones() -> Outcome {
    let mut world = with_small_landers(2, 100, 40 * MB)?;
    let [first, one, other] = world.ids(["lander-1", "small-1", "small-2"]);
    let with = |world: &Simulation, copies| {
        (0..100).filter(|i| holders(world, &format!("raw/{i}")).len() == copies).count()
    };
    // Each fills up while the other is missed.
    for small in [one, other] {
        world.connect(first, small, FAST);
        world.run_for(2 * SOL)?;
        world.cut(first, small);
        world.run_for(3 * SOL)?;
    }
    assert!(
        with(&world, 4) > 50 && with(&world, 2) > 0,
        "{:?}",
        [2, 3, 4].map(|it| with(&world, it))
    );
    world.connect_all(&stations(&world), FAST);
    assert!(world.wait_for(SOL, |world| with(world, 2) == 0)?);
    let payload = world.payload_bytes();
    world.run_for(2 * SOL)?;
    assert!(with(&world, 2) == 0 && world.payload_bytes() == payload);
    audited(world);
    Ok(())
}

/// As in seed 3035060313. The relay then meets only a rover, which meets a lander.
#[test]
fn what_an_archive_and_a_relay_keep_comes_to_rest() {
    let script = landers(2).nodes("archive", 1, "storage = '1 PB'");
    let mut world = script.nodes("relay", 1, "storage = '64 GB'").start();
    let [rover, relay] = world.ids(["rover-1", "relay-1"]);
    let all @ [first, _, archive] = world.ids(["lander-1", "lander-2", "archive-1"]);
    world.connect(archive, relay, FAST);
    world.put_now(archive, "raw", MB).unwrap();
    assert!(world.wait_for(HOUR, |world| world.audit().was_saved("raw")).unwrap());
    world.cut(archive, relay);
    world.connect_all(&all, FAST);
    world.connect(relay, rover, FAST);
    world.connect(rover, first, FAST);
    let has_three = |world: &Simulation| world.audit().short_of_copies(&all, 3).is_empty();
    let has_come_to_rest = world.wait_for(7 * SOL, has_three).unwrap();
    // A planner is told, and one contact mends it.
    assert_eq!(look(&world, archive).unsettled_packs(), u32::from(!has_come_to_rest));
    world.connect(relay, first, FAST);
    assert!(world.wait_for(HOUR, has_three).unwrap());
    assert!(has_come_to_rest, "no lander gets it");
}

/// As in seed 3045120056. For some hours, the relay still seems to meet a lander.
#[test]
fn it_does_so_if_the_relay_has_only_just_left_the_landers() {
    let script = landers(2).nodes("archive", 1, "storage = '1 PB'");
    let mut world = script.nodes("relay", 1, "storage = '64 GB'").start();
    let [rover, relay] = world.ids(["rover-1", "relay-1"]);
    let all @ [first, _, archive] = world.ids(["lander-1", "lander-2", "archive-1"]);
    world.connect(relay, first, FAST);
    world.run_for(12 * HOUR).unwrap();
    world.cut(relay, first);
    world.connect(archive, relay, FAST);
    world.put_now(archive, "raw", MB).unwrap();
    assert!(world.wait_for(HOUR, |world| world.audit().was_saved("raw")).unwrap());
    world.cut(archive, relay);
    world.connect_all(&all, FAST);
    world.connect(relay, rover, FAST);
    world.connect(rover, first, FAST);
    let has_three = |world: &Simulation| world.audit().short_of_copies(&all, 3).is_empty();
    assert!(world.wait_for(7 * SOL, has_three).unwrap(), "no lander gets it");
}

/// As in seed 2345060043, but with the real limits.
#[test]
fn the_last_lander_repairs_onto_rovers_as_fast_before_a_retirement_as_after() {
    let [before, after] = [false, true].map(|retires| minutes_of_repair(retires).unwrap());
    assert!(before <= 2 * after, "the repair pauses: it takes {before} minutes, and not {after}");
}

/// Two of three landers are destroyed. Gives the time from the first new copy to the last.
fn minutes_of_repair(retires: bool) -> Result<u64, Box<dyn std::error::Error>> {
    const PACKS: usize = 3_500;
    let mut world = Script::new().lasting("30d").rovers(4, "64 GB").landers(3).start();
    let all @ [last, ..] = world.ids(["lander-1", "lander-2", "lander-3"]);
    let left = world.ids(["rover-1", "rover-2", "rover-3", "rover-4", "lander-1"]);
    world.connect_all(&all, FAST);
    for i in 0..PACKS {
        world.put_now(last, &format!("raw/{i}"), 1_000)?;
        world.run_for(5 * MINUTE)?;
    }
    world.connect_all(&Vec::from_iter(world.scenario().fleet.ids()), FAST);
    world.run_for(SOL)?;
    assert!(world.audit().short_of_copies(&all, 3).is_empty());
    for &node in &all[1..] {
        world.inject(node, FaultKind::Destroy);
        if retires {
            world.command(last, Command::Retire(node))?;
        }
    }
    let lacking = |world: &Simulation| world.audit().short_of_copies(&left, 2).len();
    assert_eq!(lacking(&world), PACKS);
    let (mut minutes, end) = (0, world.now() + 3 * SOL);
    while lacking(&world) > 0 {
        assert!(world.now() < end, "the repair never ends");
        // A planner is told of all that waits.
        assert!(minutes == 0 || look(&world, last).unsettled_packs() as usize >= lacking(&world));
        world.run_for(MINUTE)?;
        minutes += u64::from(lacking(&world) < PACKS);
    }
    audited(world);
    Ok(minutes)
}

/// The rover meets only the one that is left, so the lost landers were most of each other's neighbours.
#[test]
fn two_lost_landers_do_not_count_though_only_the_third_met_them() {
    let mut world = at_rest(landers(3)).unwrap();
    let [last, second, third] = world.ids(["lander-1", "lander-2", "lander-3"]);
    for node in [second, third] {
        world.inject(node, FaultKind::Destroy);
    }
    world.run_for(SOL).unwrap();
    assert!(all_have(&world, "raw", 1));
    assert!(look(&world, last).shortfalls().away.contains_key(&second));
    let shown = (told(&world, last), look(&world, last).unsettled_packs());
    assert_ne!(shown, ((Some(0), None), 0), "one copy passes for three");
}

/// As in seed 2035060510. The lost landers pass for a cut, so they are silent and never overdue.
#[test]
fn a_third_copy_is_copied_once_both_keepers_are_silent() {
    let mut world = landers(3).start();
    let [rover, first, second, last] = world.ids(["rover-1", "lander-1", "lander-2", "lander-3"]);
    world.connect(first, second, FAST);
    world.put_now(first, "raw", MB).unwrap();
    world.run_for(HOUR).unwrap();
    world.connect_all(&[first, second, last], FAST);
    world.connect(rover, last, FAST);
    world.run_for(SOL).unwrap();
    for node in [first, second] {
        world.inject(node, FaultKind::Destroy);
    }
    assert_eq!(holders(&world, "raw"), [last]);
    let is_copied = |world: &Simulation| world.disk(rover).has_item("raw");
    let was_copied = world.wait_for(7 * SOL, is_copied).unwrap();
    let shown = (told(&world, last), look(&world, last).unsettled_packs());
    for node in [first, second] {
        world.command(last, Command::Retire(node)).unwrap();
    }
    assert!(world.wait_for(10 * MINUTE, is_copied).unwrap());
    assert!(was_copied, "it stays the only copy, and a planner is told {shown:?}");
}

/// As in seed 3035060011. The relay was the way to the archive, which has gone dark.
#[test]
fn what_a_relay_keeps_for_an_absent_archive_gets_a_third_copy() {
    let script = landers(3).nodes("archive", 1, "storage = '1 PB'");
    let mut world = script.nodes("relay", 1, "storage = '64 GB'").start();
    let [relay, archive] = world.ids(["relay-1", "archive-1"]);
    let all @ [first, ..] = world.ids(["lander-1", "lander-2", "lander-3"]);
    world.connect(first, relay, FAST);
    world.connect(relay, archive, FAST);
    world.run_for(SOL).unwrap();
    world.cut(relay, archive);
    world.put_now(first, "raw", MB).unwrap();
    assert!(world.wait_for(HOUR, |world| world.audit().was_saved("raw")).unwrap());
    world.connect_all(&all, FAST);
    let has_three = |world: &Simulation| world.audit().short_of_copies(&all, 3).is_empty();
    let has_third = world.wait_for(7 * SOL, has_three).unwrap();
    assert_eq!(look(&world, first).unsettled_packs(), u32::from(!has_third));
    assert!(has_third, "it waits on the relay");
}

#[test]
fn third_copies_are_repaired_in_groups_that_take_two_losses_for_a_cut() {
    for seed in [2_035_060_205, 2_035_060_510] {
        Case::new(seed).run().unwrap();
    }
}
