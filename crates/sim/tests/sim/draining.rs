//! What becomes of raw data when the links out are short.

use std::error::Error;

use corvid_core::ids::NodeId;
use corvid_core::io::Command;
use corvid_core::time::{HOUR, MINUTE, SECOND};
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Script, Simulation};

use crate::{FAST, MB, Outcome, SLOW, audited};

#[test]
fn a_backlog_begins_with_the_pack_whose_other_keeper_is_worse_placed() -> Outcome {
    for favoured_first in [true, false] {
        let mut world = Script::new().rovers(3, "1 GB").landers(2).start();
        let [maker, favoured, remote, lander] =
            world.ids(["rover-1", "rover-2", "rover-3", "lander-1"]);
        world.connect(favoured, lander, FAST);
        world.connect(maker, lander, FAST);
        world.run_for(10 * HOUR)?;
        world.cut_all(&[maker, favoured, lander]);
        world.run_for(MINUTE)?;

        let mut copies = [("raw/favoured", favoured), ("raw/remote", remote)];
        copies.rotate_left(usize::from(!favoured_first));
        for (name, keeper) in copies {
            world.put_now(maker, name, 100 * MB)?;
            world.connect(maker, keeper, FAST);
            assert!(world.wait_for(HOUR, |world| has(world, keeper, name))?);
            world.run_for(SECOND)?;
            world.cut(maker, keeper);
            world.run_for(MINUTE)?;
        }

        world.connect(maker, lander, FAST);
        world.run_for(30 * SECOND)?;
        let landed = ["raw/favoured", "raw/remote"].map(|name| has(&world, lander, name));
        assert_eq!(landed, [false, true]);
        audited(world);
    }
    Ok(())
}

fn has(world: &Simulation, node: NodeId, name: &str) -> bool {
    world.node(node).unwrap().locate(name).is_some()
}

#[test]
fn the_report_says_which_node_refused_raw_data_and_when() -> Outcome {
    let mut world = Script::new().rovers(2, "100 MB").start();
    let [full, other] = world.ids(["rover-1", "rover-2"]);
    world.put_now(other, "raw/fits", MB)?;
    for _ in 0..3 {
        world.run_for(HOUR)?;
        assert!(world.put_now(full, "raw/large", 200 * MB).is_err());
    }
    let raw = audited(world).raw;
    let refusals = raw.refused_by.iter().map(|(node, r)| (&**node, r.items, r.first_s, r.last_s));
    assert_eq!(refusals.collect::<Vec<_>>(), [("rover-1", 3, 3600, 10_800)]);
    assert_eq!((raw.items, raw.refused), (4, 3));
    Ok(())
}

/// A rover whose disk is 90% cache, at the start of a cut.
fn cut_off_with_cache(produces: &str) -> Result<(Simulation, NodeId), Box<dyn Error>> {
    let spec = format!("storage = '1 GB'\nslots = 0\nproduces = '{produces}'");
    let mut world = Script::new().nodes("rover", 1, &spec).landers(2).start();
    let all @ [rover, near, far] = world.ids(["rover-1", "lander-1", "lander-2"]);
    world.connect(rover, near, FAST);
    world.connect(near, far, FAST);
    for index in 0..18 {
        world.put_now(rover, &format!("raw/old/{index}"), 50 * MB)?;
        world.run_for(10 * MINUTE)?;
    }
    world.cut_all(&all);
    Ok((world, rover))
}

fn cached(world: &Simulation, rover: NodeId) -> usize {
    (0..18).filter(|index| has(world, rover, &format!("raw/old/{index}"))).count()
}

#[test]
fn a_cut_of_any_length_leaves_the_room_of_cache_to_the_instrument() -> Outcome {
    let outages =
        [FaultKind::Crash { lasting: 60 * HOUR }, FaultKind::Pause { lasting: 60 * HOUR }];
    for (produces, outage) in ["100 MB", "0 B"].into_iter().zip(outages) {
        let (mut world, rover) = cut_off_with_cache(produces)?;
        for quarter_day in 0..38 {
            world.put_now(rover, &format!("raw/new/{quarter_day}"), 25 * MB)?;
            world.run_for(6 * HOUR)?;
            if quarter_day == 21 {
                assert!(cached(&world, rover) >= 7, "more cache went than the room called for");
            }
            if quarter_day % 12 == 0 {
                world.inject(rover, outage);
                world.run_for(61 * HOUR)?;
            }
        }
        assert_eq!(cached(&world, rover), 0);
        audited(world);
    }
    Ok(())
}

#[test]
fn a_cut_off_rover_takes_on_no_duty_for_what_other_rovers_keep() -> Outcome {
    let mut world = Script::new().rovers(2, "1 GB").landers(1).start();
    let all @ [rover, other, lander] = world.ids(["rover-1", "rover-2", "lander-1"]);
    world.connect(other, lander, FAST);
    world.put_now(other, "map", 400 * MB)?;
    world.run_for(HOUR)?;
    world.connect(rover, lander, FAST);
    world.command(rover, Command::Fetch(vec!["map".into()]))?;
    world.run_for(HOUR)?;
    assert!(has(&world, rover, "map"));
    world.cut_all(&all);
    world.run_for(100 * HOUR)?;
    world.put_now(rover, "raw/new", 900 * MB)?;
    audited(world);
    Ok(())
}

#[test]
fn a_rover_that_knows_a_keeper_to_be_gone_keeps_the_second_copy() -> Outcome {
    let (mut world, rover) = cut_off_with_cache("400 MB")?;
    let [near, far] = world.ids(["lander-1", "lander-2"]);
    world.connect_all(&[rover, near, far], FAST);
    world.run_for(HOUR)?;
    world.inject(far, FaultKind::Destroy);
    world.run_for(50 * HOUR)?;
    world.cut(rover, near);
    world.inject(rover, FaultKind::Crash { lasting: MINUTE });
    world.run_for(MINUTE)?;
    assert!(world.put_now(rover, "raw/new", 200 * MB).is_err());
    assert_eq!(cached(&world, rover), 18);
    audited(world);
    Ok(())
}

#[test]
fn guests_leave_room_on_a_rover_that_does_not_say_what_it_produces() -> Outcome {
    let mut world = Script::new().rovers(2, "1 GB").landers(1).start();
    let [rover, lander] = world.ids(["rover-1", "lander-1"]);
    world.connect(rover, lander, FAST);
    (0..30).try_for_each(|i| world.put_now(lander, &format!("map/{i}"), 40 * MB))?;
    world.run_for(HOUR)?;
    assert!(world.disk(rover).used_bytes() > 600 * MB);
    world.put_now(rover, "raw/new", 250 * MB)?;
    audited(world);
    Ok(())
}

#[test]
fn a_pack_arrives_in_pieces_however_far_apart_the_contacts_are() -> Outcome {
    for gap in [3 * HOUR, 70 * HOUR] {
        let mut world = Script::new().rovers(1, "1 GB").landers(1).start();
        let [rover, lander] = world.ids(["rover-1", "lander-1"]);
        world.put_now(rover, "raw/0", 7 * MB)?;
        for _ in 0..3 {
            assert!(!world.audit().was_saved("raw/0"));
            world.run_for(gap)?;
            world.connect(rover, lander, SLOW);
            world.run_for(90 * SECOND)?;
            world.cut(rover, lander);
        }
        assert!(world.audit().was_saved("raw/0"), "{} h apart", gap / HOUR);
        audited(world);
    }
    Ok(())
}

#[test]
fn cache_outlasts_its_keepers_silence_where_there_is_room() -> Outcome {
    let (mut world, rover) = cut_off_with_cache("10 MB")?;
    world.run_for(60 * HOUR)?;
    assert_eq!(cached(&world, rover), 18);
    audited(world);
    Ok(())
}

#[test]
fn a_shared_input_is_not_fetched_in_circles_while_a_keeper_fades() -> Outcome {
    let tasks = "[[tasks]]\nname = 'out/{i}'\nkind = 'work'\neach = { i = '1..200' }\n";
    let sizes = "runtime = '1m'\noutput_size = '1 kB'\ndeadline = '9d'";
    let tasks = format!("{tasks}inputs = ['never/{{i}}', 'map']\n{sizes}\n");
    let spec = "storage = '1 GB'\nslots = 0\nproduces = '300 MB'";
    let script = Script::new().nodes("rover", 1, spec).landers(2).submit("lander-1", &tasks);
    let mut world = script.start();
    let all @ [rover, near, far] = world.ids(["rover-1", "lander-1", "lander-2"]);
    world.connect_all(&all, FAST);
    world.put_now(near, "map", 10 * MB)?;
    world.run_for(HOUR)?;
    assert!(has(&world, rover, "map"));
    world.cut(far, near);
    world.cut(far, rover);
    let before = world.payload_bytes();
    world.run_for(60 * HOUR)?;
    let sent = (world.payload_bytes() - before) / (10 * MB);
    assert!(sent <= 1, "the map was sent {sent} more times");
    audited(world);
    Ok(())
}

#[test]
fn a_fetched_copy_stays_to_be_read_while_a_keeper_fades() -> Outcome {
    let spec = "storage = '1 GB'\nslots = 0\nproduces = '300 MB'";
    let mut world = Script::new().nodes("rover", 1, spec).landers(2).start();
    let all @ [rover, near, far] = world.ids(["rover-1", "lander-1", "lander-2"]);
    world.connect_all(&all, FAST);
    world.put_now(near, "map", 10 * MB)?;
    world.run_for(HOUR)?;
    world.cut(far, near);
    world.cut(far, rover);
    world.run_for(43 * HOUR + 5 * MINUTE)?;
    world.command(rover, Command::Fetch(vec!["map".into()]))?;
    assert!(world.wait_for(HOUR, |world| has(world, rover, "map"))?);
    assert!(!world.wait_for(10 * MINUTE, |world| !has(world, rover, "map"))?);
    audited(world);
    Ok(())
}

/// Two rovers of 1 GB make about 1.75 GB more than their short contacts with a lander carry away.
#[test]
fn a_team_that_is_short_of_links_gives_the_room_of_second_copies_to_new_data() -> Outcome {
    let mut world = Script::new().rovers(2, "1 GB").landers(2).start();
    let all @ [one, other, near, far] = world.ids(["rover-1", "rover-2", "lander-1", "lander-2"]);
    world.connect(one, other, FAST);
    world.connect(near, far, FAST);
    let mut refused = 0;
    for round in 0..220 {
        for (side, rover) in [one, other].into_iter().enumerate() {
            for k in 0..4 {
                let name = format!("raw/{round}/{side}/{k}");
                refused += usize::from(world.put_now(rover, &name, 5 * MB).is_err());
                world.run_for(15 * MINUTE)?;
            }
            world.connect(rover, near, 1_000_000);
            world.run_for(130 * SECOND)?;
            world.cut(rover, near);
        }
    }
    assert_eq!(refused, 0);
    assert!(!has(&world, other, "raw/219/0/3"), "the team was never short of room");
    world.connect_all(&all, FAST);
    world.run_for(2 * HOUR)?;
    let raw = audited(world).raw;
    assert_eq!((raw.items, raw.saved), (1760, 1760));
    Ok(())
}

/// The rover meets two landers in turn. Each contact carries almost two packs, and it makes one and a half.
#[test]
fn a_backlog_loses_no_part_of_a_pack_to_the_end_of_a_contact() -> Outcome {
    let mut world = Script::new().rovers(1, "1 GB").landers(2).start();
    let all @ [rover, near, far] = world.ids(["rover-1", "lander-1", "lander-2"]);
    world.connect(near, far, FAST);
    let mut refused = 0;
    for round in 0..60 {
        for k in 0..3 {
            let name = format!("raw/{round}/{k}");
            refused += usize::from(world.put_now(rover, &name, 32 * MB).is_err());
        }
        for lander in [near, far] {
            world.run_for(HOUR)?;
            world.connect(rover, lander, FAST / 10);
            world.run_for(120 * SECOND)?;
            world.cut(rover, lander);
        }
    }
    assert_eq!(refused, 0);
    world.connect_all(&all, FAST);
    world.run_for(HOUR)?;
    let raw = audited(world).raw;
    assert_eq!((raw.items, raw.saved), (180, 180));
    Ok(())
}

/// Each saved pack has a lander and a rover as its keepers, and must reach the other lander to go.
/// The oldest names are `pinned`. Gives how many of the others are left after the release.
fn left_on_landers_that_filled_up_apart(
    pinned: usize,
    with_own_data: bool,
) -> Result<usize, Box<dyn Error>> {
    let script = Script::new().rovers(2, "2 GB").nodes("lander", 2, "storage = '1 GB'\nslots = 0");
    // Only its own node can release what has yet to be saved.
    let release = |node| format!("[[release]]\nat = '22h'\nnode = '{node}'\nprefix = 'raw/'\n");
    let nodes = ["rover-1", "rover-2", "lander-1", "lander-2"];
    let mut world = script.with(&nodes.map(release).concat()).start();
    let all @ [one, other, near, far] = world.ids(nodes);
    world.connect(one, near, FAST);
    world.connect(other, far, FAST);
    let names = Vec::from_iter((0..120).map(|k| format!("raw/{k}")));
    for (k, (name, (rover, node))) in
        names.iter().zip([(one, near), (other, far)].into_iter().cycle()).enumerate()
    {
        if k < pinned {
            world.command(rover, Command::Pin { node, names: vec![name.clone()], keep: true })?;
        }
        world.put_now(rover, name, 20 * MB)?;
        world.run_for(10 * MINUTE)?;
    }
    for lander in [near, far].into_iter().filter(|_| with_own_data) {
        fill(&mut world, lander, &format!("raw/own-{}", lander.0));
    }
    world.run_for(10 * MINUTE)?;
    world.cut_all(&all);
    world.connect_all(&all, FAST);
    world.run_for(12 * HOUR)?;
    let is_left = |name: &&String| all.iter().any(|&node| has(&world, node, name));
    let left = names[pinned..].iter().filter(is_left).count();
    audited(world);
    Ok(left)
}

/// Gives how many items of 5 MB the node takes.
fn fill(world: &mut Simulation, node: NodeId, prefix: &str) -> usize {
    (0..).take_while(|k| world.put_now(node, &format!("{prefix}/{k}"), 5 * MB).is_ok()).count()
}

#[test]
fn landers_that_filled_up_apart_let_go_of_released_data() -> Outcome {
    assert_eq!(left_on_landers_that_filled_up_apart(0, false)?, 0);
    Ok(())
}

#[test]
fn pinned_data_does_not_stand_in_its_way() -> Outcome {
    assert_eq!(left_on_landers_that_filled_up_apart(20, false)?, 0);
    Ok(())
}

#[test]
fn nor_does_data_that_was_put_on_the_landers() {
    let left = left_on_landers_that_filled_up_apart(0, true).unwrap();
    assert_eq!(left, 0, "the landers wait for each other");
}

#[test]
fn released_data_that_is_still_held_takes_none_of_a_full_landers_room_for_raw_data() -> Outcome {
    let taken = |is_released| -> Result<usize, Box<dyn Error>> {
        let small = "storage = '1 GB'\nslots = 0\nproduces = '100 MB'";
        let script = Script::new().rovers(1, "4 GB").landers(1).nodes("archive", 1, small);
        let release = "[[release]]\nat = '16h'\nnode = 'rover-1'\nprefix = 'raw/'\n";
        let mut world = script.with(if is_released { release } else { "" }).start();
        let all @ [rover, node, archive] = world.ids(["rover-1", "lander-1", "archive-1"]);
        world.connect_all(&all, FAST);
        let names = Vec::from_iter((0..80).map(|k| format!("raw/{k}")));
        world.command(rover, Command::Pin { node, names: names.clone(), keep: true })?;
        for name in &names {
            world.put_now(rover, name, 20 * MB)?;
            world.run_for(10 * MINUTE)?;
        }
        world.run_for(10 * HOUR)?;
        Ok(fill(&mut world, archive, "own"))
    };
    assert_eq!(taken(true)?, taken(false)?);
    Ok(())
}
