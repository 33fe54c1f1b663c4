//! Packs that are partly in the post, and partly in their reader's spool.

use corvid_core::io::Command;
use corvid_core::time::{HOUR, MINUTE, SECOND};
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Mishaps, Options, Script, Simulation};

use super::{DAY, LIGHT_TIME, Sky, ends, has};
use crate::{MB, Outcome, audited};

fn lossy() -> Options {
    Options { mishaps: Mishaps { lost: 0.2, ..Mishaps::default() }, ..Options::default() }
}

/// Two landers of 1 GB keep 400 MB that is released, and that a rover out of reach has pinned.
fn keepers_of_released_data(sky: Sky) -> Result<Simulation, Box<dyn std::error::Error>> {
    let sky = sky.row((0, 2 * HOUR), ["lander-1", "lander-2"], [20_000_000; 2], 0);
    let script = Script::new().rovers(3, "64 GB").nodes("lander", 2, "storage = '1 GB'\nslots = 0");
    let script = script.with("[[release]]\nat = '1h'\nnode = 'lander-1'\nprefix = 'old/'");
    let mut world = script.file("contacts.csv", &sky.file()).start_with(lossy());
    let [keeper, away] = world.ids(["lander-1", "rover-3"]);
    let names = Vec::from_iter((0..10).map(|item| format!("old/{item}")));
    names.iter().try_for_each(|name| world.put_now(keeper, name, 40 * MB))?;
    world.command(away, Command::Pin { node: keeper, names, keep: true })?;
    Ok(world)
}

fn count(world: &Simulation, node: &str, folder: &str) -> usize {
    let [node] = world.ids([node]);
    (0..5_000).filter(|item| has(world, node, &format!("{folder}/{item}"))).count()
}

#[test]
fn packs_that_are_never_whole_cost_no_released_data_that_an_unheard_pin_holds() -> Outcome {
    // Each rover hears of the room once, and never of its losses.
    let sky = ["rover-1", "rover-2"].into_iter().fold(Sky::default(), |sky, rover| {
        sky.row((2 * HOUR, 3 * HOUR), ["lander-1", rover], [4_000_000, 0], LIGHT_TIME).row(
            (4 * HOUR, DAY),
            [rover, "lander-1"],
            [4_000_000, 0],
            LIGHT_TIME,
        )
    });
    let mut world = keepers_of_released_data(sky)?;
    for (rover, item) in world.ids(["rover-1", "rover-2"]).into_iter().cycle().zip(0..24) {
        world.put_now(rover, &format!("new/{item}"), 40 * MB)?;
    }
    world.run_until(DAY)?;
    assert!(world.payload_bytes() > 1_200 * MB, "{}", world.payload_bytes());
    assert_eq!(count(&world, "lander-1", "old"), 10);
    audited(world);
    Ok(())
}

#[test]
fn a_large_pack_takes_released_room_only_as_its_letters_come() -> Outcome {
    let ends = ["rover-1", "lander-1"];
    let sky = Sky::default().row((3 * HOUR, 3 * HOUR + 8 * MINUTE), ends, [4_000_000; 2], MINUTE);
    let mut world =
        keepers_of_released_data(sky.row((9 * HOUR, DAY), ends, [4_000_000; 2], MINUTE))?;
    world.put_now(world.ids(ends)[0], "new/0", 800 * MB)?;
    world.run_until(8 * HOUR)?;
    assert_eq!(["old", "new"].map(|it| count(&world, "lander-1", it)), [10, 0]);
    world.run_until(DAY)?;
    assert_eq!(["old", "new"].map(|it| count(&world, "lander-1", it)), [4, 1]);
    audited(world);
    Ok(())
}

#[test]
fn a_keeper_that_is_full_of_released_data_still_takes_packs_from_a_lossy_post() -> Outcome {
    let sky = Sky::default().row((2 * HOUR, DAY), ["rover-1", "lander-1"], [4_000_000; 2], MINUTE);
    let mut world = keepers_of_released_data(sky)?;
    let [rover] = world.ids(["rover-1"]);
    (0..20).try_for_each(|item| world.put_now(rover, &format!("new/{item}"), 40 * MB))?;
    world.run_until(DAY)?;
    assert_eq!(count(&world, "lander-1", "new"), 20);
    audited(world);
    Ok(())
}

#[test]
fn a_pack_lands_in_the_next_pass_wherever_the_last_was_cut() -> Outcome {
    for megabytes in 30..=34 {
        for (seconds, fsync) in [(60, 10), (61, 10), (60, 400), (61, 400), (62, 400), (63, 400)] {
            let sky = Sky::default().down(HOUR, HOUR + seconds * SECOND);
            let script = sky.down(2 * HOUR, 2 * HOUR + MINUTE).script().seed(megabytes);
            let mut world = script.start_with(Options { fsync, gather: 200, ..Options::default() });
            let [mars, earth] = ends(&world);
            world.put_now(mars, "raw/0", megabytes * MB)?;
            world.run_until(3 * HOUR)?;
            assert!(has(&world, earth, "raw/0"), "{megabytes} MB, {seconds} s, {fsync} ms");
        }
    }
    Ok(())
}

#[test]
fn losses_in_the_first_part_of_a_cut_pack_are_made_good_with_its_second() -> Outcome {
    let sky = Sky::default().down(HOUR, HOUR + 5 * MINUTE).up(2 * HOUR, 2 * HOUR + MINUTE);
    let mut world = sky.down(3 * HOUR, 3 * HOUR + 5 * MINUTE).script().start();
    let [mars, earth] = ends(&world);
    world.put_now(mars, "raw/0", 200 * MB)?;
    world.run_until(HOUR + LIGHT_TIME + MINUTE)?;
    world.inject(earth, FaultKind::Crash { lasting: 20 * SECOND });
    world.run_until(4 * HOUR)?;
    assert!(has(&world, earth, "raw/0"));
    audited(world);
    Ok(())
}

#[test]
fn letters_that_come_last_first_bring_every_pack() -> Outcome {
    let options = Options { reversed_post: Some(2 * HOUR), ..Options::default() };
    // At this rate, most letters have no consignment.
    let sky = Sky::default().row((0, HOUR), ["lander-1", "archive-1"], [128_000, 0], LIGHT_TIME);
    let mut world = sky.script().start_exactly(options);
    let [mars, _] = ends(&world);
    (0..4_000).try_for_each(|item| world.put_now(mars, &format!("raw/{item}"), 5_000))?;
    world.run_until(5 * HOUR)?;
    assert_eq!(count(&world, "archive-1", "raw"), 4_000);
    audited(world);
    Ok(())
}

#[test]
fn a_pack_that_cannot_be_spooled_is_sent_ever_more_rarely_until_it_can() -> Outcome {
    let options = Options { spools_fail_until: 2 * DAY, ..Options::default() };
    let mut world = Sky::default().both(0, 3 * DAY).script().start_with(options);
    let [mars, earth] = ends(&world);
    world.put_now(mars, "raw/0", 3 * MB)?;
    world.run_until(2 * DAY)?;
    let tries = world.payload_bytes() / (3 * MB);
    assert!((3..=10).contains(&tries) && !has(&world, earth, "raw/0"), "{tries} in 60 round trips");
    world.run_until(2 * DAY + 14 * HOUR)?;
    assert!(has(&world, earth, "raw/0"));
    audited(world);
    Ok(())
}

#[test]
fn a_backlog_crosses_a_small_relay_as_fast_as_its_room_comes_back() -> Outcome {
    let sky = Sky::default().near("lander-1", "lander-2").near("lander-1", "relay-1");
    let sky = sky.near("lander-2", "relay-1");
    let sky = sky.row((0, DAY), ["relay-1", "archive-1"], [20_000_000; 2], 30 * SECOND);
    let script = Script::new().landers(2).nodes("relay", 1, "storage = '40 MB'");
    let script = script.nodes("archive", 1, "storage = '1 GB'\nslots = 0");
    let mut world = script.file("contacts.csv", &sky.file()).start();
    let [mars, _] = ends(&world);
    for item in 0..40 {
        world.put_now(mars, &format!("raw/{item}"), 5 * MB)?;
        world.command(mars, Command::Flush)?;
    }
    // Three packs fit at a time, and the relay tells of its room every two minutes.
    world.run_until(30 * MINUTE)?;
    assert_eq!(count(&world, "archive-1", "raw"), 40);
    audited(world);
    Ok(())
}

/// As in seed 4100000036. A session and a pass each bring most of a pack, in either order.
#[test]
fn a_pack_that_comes_both_ways_leaves_the_disk_its_margin() -> Outcome {
    let ends = ["rover-1", "lander-1"];
    let orders = [(HOUR, 3 * HOUR), (3 * HOUR, HOUR)];
    for ((session, pass), restarts) in orders.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let sky = Sky::default()
            .row((session, session + 10 * MINUTE), ends, [8_000_000; 2], 0)
            .row((pass, pass + 20 * MINUTE), ends, [4_000_000; 2], MINUTE)
            .row((5 * HOUR, 8 * HOUR), ends, [4_000_000; 2], MINUTE);
        let script =
            Script::new().rovers(1, "64 GB").nodes("lander", 1, "storage = '1 GB'\nslots = 0");
        let mut world = script.file("contacts.csv", &sky.file()).start();
        let [rover, lander] = world.ids(ends);
        world.put_now(rover, "raw/0", 700 * MB)?;
        world.run_until(2 * HOUR)?;
        assert!((400 * MB..700 * MB).contains(&world.disk(lander).used_bytes()), "a part has come");
        if restarts {
            world.inject(lander, FaultKind::Crash { lasting: MINUTE });
        }
        while world.step(8 * HOUR)? {
            let used = world.disk(lander).used_bytes();
            assert!(used < 999 * MB, "{used} bytes, session at {session}, restart: {restarts}");
        }
        assert!(has(&world, lander, "raw/0"));
        audited(world);
    }
    Ok(())
}

/// Contacts and passes take turns, and each brings three quarters of a pack that leaves no room for both.
fn comes_in_turns(contacts: u64, passes: u64, restarts: bool) -> Outcome {
    let (ends, mut sky) = (["rover-1", "lander-1"], Sky::default());
    for turn in 0..passes {
        let (session, pass) = ((4 * turn + 1) * HOUR, (4 * turn + 3) * HOUR);
        if turn < contacts {
            sky = sky.row((session, session + 10 * MINUTE), ends, [8_000_000; 2], 0);
        }
        sky = sky.row((pass, pass + 20 * MINUTE), ends, [4_000_000; 2], MINUTE);
    }
    let script = Script::new().rovers(1, "64 GB").nodes("lander", 1, "storage = '1 GB'\nslots = 0");
    let mut world = script.file("contacts.csv", &sky.file()).start();
    let [rover, lander] = world.ids(ends);
    world.put_now(rover, "raw/0", 800 * MB)?;
    for turn in (0..passes).filter(|_| restarts) {
        world.run_until((4 * turn + 2) * HOUR)?;
        world.inject(lander, FaultKind::Crash { lasting: MINUTE });
    }
    world.run_until(4 * passes * HOUR)?;
    assert!(has(&world, lander, "raw/0"), "it has not come in {contacts} contacts");
    audited(world);
    Ok(())
}

#[test]
fn a_contact_and_a_pass_do_not_undo_each_other() -> Outcome {
    comes_in_turns(4, 4, false)?;
    // If the contacts end, the passes must be let finish it.
    comes_in_turns(2, 20, false)
}

#[test]
#[should_panic(expected = "it has not come")]
fn known_issue_nor_do_they_if_the_node_restarts_between_them() {
    comes_in_turns(4, 4, true).unwrap();
}
