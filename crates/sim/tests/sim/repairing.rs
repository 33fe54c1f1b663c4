//! Saved data that has lost a copy goes before data that was never saved.

mod passage;
mod topologies;

use std::error::Error;

use corvid_core::ids::NodeId;
use corvid_core::io::Command;
use corvid_core::time::{HOUR, MINUTE, Millis, SECOND};
use corvid_formats::scenario::FaultKind;
use corvid_sim::swarm::Case;
use corvid_sim::{Script, Simulation};

use crate::{FAST, MB, Outcome, audited};

fn count(world: &Simulation, node: NodeId, prefix: &str) -> usize {
    let node = world.node(node).unwrap();
    (0..100).filter(|k| node.locate(&format!("{prefix}/{k}")).is_some()).count()
}

fn put(world: &mut Simulation, node: NodeId, prefix: &str, items: usize) -> Outcome {
    for k in 0..items {
        world.put_now(node, &format!("{prefix}/{k}"), 20 * MB)?;
        world.run_for(10 * MINUTE)?;
    }
    Ok(())
}

/// Two landers of 1 GB keep 600 MB, and the second is wiped. It then meets only a rover that has
/// heard of that data, and has 800 MB of its own.
fn wiped_beside_a_backlog() -> Result<(Simulation, [NodeId; 3]), Box<dyn Error>> {
    let small = "storage = '1 GB'\nslots = 0";
    let mut world = Script::new().rovers(1, "1 GB").nodes("lander", 2, small).start();
    let all @ [rover, keeper, wiped] = world.ids(["rover-1", "lander-1", "lander-2"]);
    world.connect(keeper, wiped, FAST);
    put(&mut world, keeper, "old", 30)?;
    world.run_for(4 * HOUR)?;
    world.connect(rover, keeper, FAST);
    world.run_for(10 * MINUTE)?;
    world.cut_all(&all);
    put(&mut world, rover, "new", 40)?;
    world.inject(wiped, FaultKind::Wipe { lasting: MINUTE });
    world.connect(rover, wiped, FAST);
    world.run_for(3 * HOUR)?;
    Ok((world, all))
}

#[test]
fn a_wiped_lander_holds_room_for_what_it_lost_and_gives_the_rest_to_new_data() -> Outcome {
    let (mut world, [_, keeper, wiped]) = wiped_beside_a_backlog()?;
    let early = count(&world, wiped, "new");
    world.inject(wiped, FaultKind::Crash { lasting: MINUTE });
    world.run_for(HOUR)?;
    world.connect(keeper, wiped, FAST);
    world.run_for(3 * HOUR)?;
    assert_eq!(count(&world, wiped, "old"), 30);
    assert!(early >= 15, "only {early} new items were saved before the repair");
    audited(world);
    Ok(())
}

/// The put stands for a real node's records, which take no room in the simulator.
#[test]
fn the_held_room_suffices_though_the_node_itself_uses_a_little_more() -> Outcome {
    let (mut world, [_, keeper, wiped]) = wiped_beside_a_backlog()?;
    put(&mut world, wiped, "own", 1)?;
    world.connect(keeper, wiped, FAST);
    world.run_for(3 * HOUR)?;
    assert_eq!(count(&world, wiped, "old"), 30);
    audited(world);
    Ok(())
}

#[test]
fn it_holds_none_once_the_other_keeper_is_silent() -> Outcome {
    let (mut world, [_, keeper, wiped]) = wiped_beside_a_backlog()?;
    assert!(count(&world, wiped, "new") < 20);
    world.inject(keeper, FaultKind::Pause { lasting: 100 * HOUR });
    world.run_for(60 * HOUR)?;
    assert_eq!(count(&world, wiped, "new"), 40);
    audited(world);
    Ok(())
}

#[test]
fn a_short_contact_carries_a_repair_before_a_first_save() -> Outcome {
    let mut world = Script::new().rovers(2, "2 GB").start();
    let [maker, other] = world.ids(["rover-1", "rover-2"]);
    world.connect(maker, other, FAST);
    put(&mut world, other, "old", 5)?;
    world.cut(maker, other);
    put(&mut world, maker, "new", 20)?;
    world.inject(other, FaultKind::Wipe { lasting: MINUTE });
    world.run_for(HOUR)?;
    world.connect(maker, other, FAST / 10);
    world.run_for(350 * SECOND)?;
    assert_eq!(count(&world, other, "old"), 5);
    assert!(count(&world, other, "new") < 5);
    audited(world);
    Ok(())
}

#[test]
fn a_wiped_lander_holds_room_though_it_first_meets_a_rover_that_knows_nothing() -> Outcome {
    let small = "storage = '1 GB'\nslots = 0";
    let mut world = Script::new().rovers(1, "1 GB").nodes("lander", 2, small).start();
    let [rover, keeper, wiped] = world.ids(["rover-1", "lander-1", "lander-2"]);
    world.connect(keeper, wiped, FAST);
    put(&mut world, keeper, "old", 35)?;
    put(&mut world, rover, "new", 40)?;
    world.cut(keeper, wiped);
    world.inject(wiped, FaultKind::Wipe { lasting: MINUTE });
    world.connect(rover, wiped, FAST);
    world.run_for(HOUR)?;
    assert!(count(&world, wiped, "new") > 0);
    world.connect(keeper, wiped, FAST);
    world.run_for(HOUR)?;
    assert_eq!(count(&world, wiped, "old"), 35);
    audited(world);
    Ok(())
}

/// How many of 20 items a new lander takes in this time, while the fleet's other one has yet to start.
fn saved_by_a_new_lander(within: Millis) -> usize {
    let mut world =
        Script::new().rovers(1, "1 GB").nodes("lander", 2, "storage = '1 GB'\nslots = 0").start();
    let [rover, lander] = world.ids(["rover-1", "lander-1"]);
    world.connect(rover, lander, FAST);
    for k in 0..20 {
        world.put_now(rover, &format!("new/{k}"), 20 * MB).unwrap();
    }
    world.run_for(within).unwrap();
    count(&world, lander, "new")
}

#[test]
fn a_new_lander_gives_all_its_room_at_once() {
    assert_eq!(saved_by_a_new_lander(15 * MINUTE), 20, "it holds its room back");
}

/// The last lander has far more to repair than fits in its memory.
#[test]
fn packs_that_a_rover_has_taken_make_way_for_those_with_one_copy() {
    Case::new(2_001_000_859).run().unwrap();
}

/// Data that stays on rovers is never deleted on release, nor compared with its namesakes.
#[test]
fn raw_data_drains_along_rovers_once_the_links_to_landers_have_changed() {
    for seed in [2_000_100_654, 2_001_000_202, 2_001_000_390] {
        Case::new(seed).run().unwrap_or_else(|failure| panic!("{seed}: {failure}"));
    }
}

#[test]
fn a_relay_that_waits_hours_for_the_landers_carries_all_of_an_archives_data_to_them() -> Outcome {
    let script = Script::new().landers(2).nodes("archive", 1, "storage = '1 TB'");
    let mut world = script.nodes("relay", 1, "storage = '480 MB'").start();
    let [archive, relay, lander, other] =
        world.ids(["archive-1", "relay-1", "lander-1", "lander-2"]);
    world.connect(lander, other, FAST);
    put(&mut world, archive, "earth", 30)?;
    for _ in 0..6 {
        for (peer, span) in [(archive, 210 * MINUTE), (lander, 30 * MINUTE)] {
            world.connect(relay, peer, FAST);
            world.run_for(span)?;
            world.cut(relay, peer);
        }
    }
    assert_eq!(count(&world, lander, "earth"), 30);
    audited(world);
    Ok(())
}

#[test]
fn a_wiped_keeper_in_a_large_fleet_hears_what_it_kept_for_a_distant_maker() -> Outcome {
    let mut world = Script::new().rovers(126, "64 GB").landers(3).start();
    let chain @ [maker, keeper, _, wiped] =
        world.ids(["rover-1", "lander-1", "rover-2", "lander-2"]);
    for pair in chain.windows(2) {
        world.connect(pair[0], pair[1], FAST);
    }
    put(&mut world, maker, "raw", 1)?;
    world.run_for(6 * HOUR)?;
    assert_eq!([keeper, wiped].map(|it| count(&world, it, "raw")), [1, 1]);
    world.inject(maker, FaultKind::Destroy);
    // The second time, the tokens have been folded.
    for _ in 0..2 {
        world.inject(wiped, FaultKind::Wipe { lasting: MINUTE });
        world.run_for(2 * HOUR)?;
        assert_eq!(count(&world, wiped, "raw"), 1);
        world.run_for(100 * HOUR)?;
    }
    audited(world);
    Ok(())
}

#[test]
fn landers_that_filled_in_a_cut_pass_their_packs_on_to_those_with_room() -> Outcome {
    let small = "storage = '480 MB'\nslots = 0\n\
        [[node]]\nname = 'large-{1..2}'\nrole = 'lander'\nstorage = '20 GB'\nslots = 0";
    let mut world = Script::new().rovers(1, "640 MB").nodes("lander", 2, small).start();
    let all @ [rover, .., large] =
        world.ids(["rover-1", "lander-1", "lander-2", "large-1", "large-2"]);
    world.connect_all(&all[..3], FAST);
    put(&mut world, rover, "early", 27)?;
    world.run_for(5 * HOUR)?;
    world.cut(all[1], all[2]);
    world.connect_all(&all[1..], FAST);
    world.run_for(HOUR)?;
    put(&mut world, rover, "late", 60)?;
    world.run_for(6 * HOUR)?;
    assert!((0..60).all(|k| world.audit().was_saved(&format!("late/{k}"))));
    assert!(count(&world, large, "early") > 0);
    // Nothing goes back and forth.
    let sent = world.payload_bytes();
    world.run_for(24 * HOUR)?;
    assert_eq!(world.payload_bytes(), sent);
    audited(world);
    Ok(())
}

#[test]
fn full_landers_get_the_room_of_one_that_is_two_hops_away() -> Outcome {
    // Tokens that tie go by the nodes' numbers.
    for sizes in [["480 MB", "20 GB"], ["20 GB", "480 MB"]] {
        let [first, second] = sizes.map(|size| format!("storage = '{size}'\nslots = 0\n"));
        let landers = first + "[[node]]\nname = 'lander-{3..4}'\nrole = 'lander'\n" + &second;
        let mut world = Script::new().rovers(1, "640 MB").nodes("lander", 2, &landers).start();
        let mut all = world.ids(["rover-1", "lander-1", "lander-2", "lander-3", "lander-4"]);
        if sizes[0] == "20 GB" {
            all[1..].reverse();
        }
        world.connect_all(&all[..3], FAST);
        world.connect(all[1], all[3], FAST);
        world.connect(all[3], all[4], FAST);
        for k in 0..75 {
            put(&mut world, all[0], &format!("raw/{k}"), 1)?;
            world.run_for(20 * MINUTE)?;
        }
        world.run_for(6 * HOUR)?;
        assert!((0..75).all(|k| world.audit().was_saved(&format!("raw/{k}/0"))));
        let sent = world.payload_bytes();
        world.run_for(24 * HOUR)?;
        assert_eq!(world.payload_bytes(), sent, "packs go back and forth");
        audited(world);
    }
    Ok(())
}

#[test]
fn a_stowed_backlog_goes_another_way_once_the_archive_that_it_waited_for_is_retired() -> Outcome {
    let mut world = Script::new().landers(3).nodes("archive", 2, "storage = '1 TB'").start();
    let chain @ [lost, keeper, other, nearer, archive] =
        world.ids(["archive-1", "lander-1", "lander-2", "lander-3", "archive-2"]);
    world.connect_all(&chain[..3], FAST);
    world.connect(nearer, archive, FAST);
    world.run_for(HOUR)?;
    world.inject(lost, FaultKind::Destroy);
    put(&mut world, keeper, "raw", 3)?;
    world.run_for(6 * HOUR)?;
    world.connect(other, nearer, FAST);
    world.command(keeper, Command::Retire(lost))?;
    world.run_for(50 * HOUR)?;
    assert_eq!(count(&world, archive, "raw"), 3);
    audited(world);
    Ok(())
}

#[test]
fn a_lander_with_no_sign_of_earlier_use_holds_room_in_a_fleet_that_is_older() -> Outcome {
    repair_after_meeting_only_a_rover_for(&[HOUR])
}

#[test]
fn it_holds_that_room_through_the_longest_cut_and_over_restarts() -> Outcome {
    repair_after_meeting_only_a_rover_for(&[6 * HOUR])?;
    repair_after_meeting_only_a_rover_for(&[HOUR / 2, HOUR])?;
    repair_after_meeting_only_a_rover_for(&[15 * HOUR; 3])
}

#[test]
#[should_panic(expected = "it gave its room away")]
fn it_holds_that_room_however_long_it_meets_only_rovers() {
    repair_after_meeting_only_a_rover_for(&[20 * HOUR; 3]).unwrap();
}

/// The lander restarts between the spans.
fn repair_after_meeting_only_a_rover_for(spans: &[Millis]) -> Outcome {
    let small = "storage = '1 GB'\nslots = 0";
    let mut world = Script::new().rovers(1, "1 GB").nodes("lander", 3, small).start();
    let [rover, keeper, lost, fresh] = world.ids(["rover-1", "lander-1", "lander-2", "lander-3"]);
    world.connect(keeper, lost, FAST);
    put(&mut world, keeper, "old", 35)?;
    put(&mut world, rover, "new", 40)?;
    world.inject(lost, FaultKind::Destroy);
    world.inject(fresh, FaultKind::Wipe { lasting: MINUTE });
    world.connect(rover, fresh, FAST);
    world.run_for(spans[0])?;
    for &span in &spans[1..] {
        world.inject(fresh, FaultKind::Crash { lasting: MINUTE });
        world.run_for(span)?;
    }
    world.command(keeper, Command::Retire(lost))?;
    world.cut(rover, fresh);
    world.connect(keeper, fresh, FAST);
    world.run_for(HOUR)?;
    assert_eq!(count(&world, fresh, "old"), 35, "it gave its room away");
    audited(world);
    Ok(())
}

#[test]
fn a_repair_crosses_a_relay_that_is_full_of_packs_for_a_full_archive() -> Outcome {
    repair_across_a_full_relay(Script::new().settings("third_copies = false"), 30)
}

#[test]
fn so_it_does_with_third_copies() -> Outcome {
    repair_across_a_full_relay(Script::new(), 45)
}

/// The second lander has `fewer_than` so many of the 45 items when the first is wiped.
fn repair_across_a_full_relay(script: Script, fewer_than: usize) -> Outcome {
    let script = script.landers(2).nodes("archive", 1, "storage = '800 MB'");
    let mut world = script.nodes("relay", 1, "storage = '480 MB'").start();
    let all @ [archive, relay, wiped, other] =
        world.ids(["archive-1", "relay-1", "lander-1", "lander-2"]);
    world.connect(archive, relay, FAST);
    world.connect(relay, wiped, FAST);
    put(&mut world, wiped, "raw", 45)?;
    world.connect_all(&all[1..], FAST);
    world.run_for(3 * HOUR)?;
    assert!(count(&world, other, "raw") < fewer_than);
    world.inject(wiped, FaultKind::Wipe { lasting: MINUTE });
    assert!(!world.audit().unrepaired().is_empty());
    world.run_for(6 * HOUR)?;
    assert_eq!(world.audit().unrepaired().len(), 0);
    audited(world);
    Ok(())
}

#[test]
fn packs_come_to_rest_on_a_relay_once_the_second_lander_is_retired() -> Outcome {
    let mut world = Script::new().landers(2).nodes("relay", 1, "storage = '1 GB'").start();
    let [lander, lost, relay] = world.ids(["lander-1", "lander-2", "relay-1"]);
    world.inject(lost, FaultKind::Destroy);
    world.command(lander, Command::Retire(lost))?;
    world.connect(lander, relay, FAST);
    put(&mut world, lander, "raw", 3)?;
    world.run_for(12 * HOUR)?;
    assert_eq!(count(&world, relay, "raw"), 3);
    assert_eq!(world.node(relay).unwrap().inspect(0).items_in_memory(), 0);
    audited(world);
    Ok(())
}

#[test]
fn a_wiped_lander_that_a_rover_has_repaired_saves_new_data() -> Outcome {
    for restarts in [false, true] {
        let small = "storage = '1 GB'\nslots = 0";
        let mut world = Script::new().rovers(1, "1 GB").nodes("lander", 2, small).start();
        let [rover, wiped] = world.ids(["rover-1", "lander-1"]);
        world.connect(rover, wiped, FAST);
        put(&mut world, rover, "old", 10)?;
        world.inject(wiped, FaultKind::Wipe { lasting: MINUTE });
        world.run_for(HOUR)?;
        assert_eq!(count(&world, wiped, "old"), 10);
        if restarts {
            world.inject(wiped, FaultKind::Crash { lasting: MINUTE });
        }
        put(&mut world, rover, "new", 1)?;
        world.run_for(2 * HOUR)?;
        assert_eq!(count(&world, wiped, "new"), 1, "restarts: {restarts}");
        audited(world);
    }
    Ok(())
}

#[test]
fn a_wiped_relay_or_archive_that_meets_only_a_rover_saves_some_of_its_data() -> Outcome {
    for name in ["relay-1", "archive-1"] {
        let (script, small) = (Script::new().rovers(1, "2 GB").landers(2), "storage = '1 GB'");
        let mut world = script.nodes("relay", 1, small).nodes("archive", 1, small).start();
        let [rover, wiped] = world.ids(["rover-1", name]);
        world.connect(rover, wiped, FAST);
        put(&mut world, rover, "old", 1)?;
        world.inject(wiped, FaultKind::Wipe { lasting: MINUTE });
        put(&mut world, rover, "new", 8)?;
        let saved = count(&world, wiped, "new");
        assert!((1..8).contains(&saved), "{name} saved {saved}");
        audited(world);
    }
    Ok(())
}

#[test]
fn a_relay_that_has_passed_everything_on_holds_no_room_after_a_restart() -> Outcome {
    let (script, small) = (Script::new().rovers(1, "2 GB").landers(2), "storage = '1 GB'");
    let script = script.with("[[release]]\nat = '2h'\nnode = 'lander-1'\nprefix = 'old/'");
    let mut world = script.nodes("relay", 1, small).nodes("archive", 1, small).start();
    let [rover, relay, lander] = world.ids(["rover-1", "relay-1", "lander-1"]);
    let all = Vec::from_iter(world.scenario().fleet.ids());
    world.connect(rover, relay, FAST);
    put(&mut world, rover, "old", 1)?;
    world.cut(rover, relay);
    world.connect_all(&all, FAST);
    world.run_for(5 * HOUR)?;
    assert_eq!([relay, lander].map(|it| count(&world, it, "old")), [0, 0]);
    world.cut_all(&all);
    world.inject(relay, FaultKind::Crash { lasting: MINUTE });
    world.connect(rover, relay, FAST);
    put(&mut world, rover, "new", 8)?;
    assert_eq!(count(&world, relay, "new"), 8);
    audited(world);
    Ok(())
}
