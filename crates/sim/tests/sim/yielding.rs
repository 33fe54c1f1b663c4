//! A full archive asks for more than the room that it keeps for requests.

use corvid_core::io::Command;
use corvid_core::time::{HOUR, MINUTE};
use corvid_sim::{Script, Simulation};

use crate::{FAST, MB, Outcome, audited};

const BY_RELAY: [[&str; 2]; 3] =
    [["lander-1", "relay-1"], ["lander-2", "relay-1"], ["relay-1", "archive-1"]];

fn fetch(megabytes: u64, links: &[[&str; 2]]) -> Outcome {
    let script = Script::new().nodes("lander", 2, "storage = '1500 MB'\nslots = 1");
    let script = script.nodes("relay", 1, "storage = '1 GB'");
    let mut world = script.nodes("archive", 1, "storage = '1 GB'").start();
    let [lander, other, archive] = world.ids(["lander-1", "lander-2", "archive-1"]);
    let has = |world: &Simulation, name: &str| {
        let mut packs = world.audit().packs_of(name).into_iter();
        packs.any(|pack| world.audit().holders(pack).contains(&archive))
    };
    world.connect(lander, other, FAST);
    for &link in links {
        let [a, b] = world.ids(link);
        world.connect(a, b, FAST);
    }
    world.put_now(lander, "raw/0", 10 * MB)?;
    for item in 1..90 {
        world.run_for(10 * MINUTE)?;
        world.put_now(lander, &format!("raw/{item}"), 10 * MB)?;
    }
    world.run_for(6 * HOUR)?;
    let drained = (0..90).filter(|item| has(&world, &format!("raw/{item}"))).count() as u64;
    assert!(10 * drained + megabytes > 1000, "the archive took only {drained}");
    world.put_now(lander, "map", megabytes * MB)?;
    world.run_for(6 * HOUR)?;
    world.command(archive, Command::FetchAt(9, vec!["map".into()]))?;
    assert!(world.wait_for(16 * HOUR, |world| has(world, "map"))?, "the map did not come");
    audited(world);
    Ok(())
}

#[test]
fn an_archive_makes_room_by_way_of_a_relay() -> Outcome {
    fetch(400, &BY_RELAY)
}

#[test]
fn an_archive_makes_room_on_the_two_landers_that_it_meets() -> Outcome {
    fetch(400, &[["lander-1", "archive-1"], ["lander-2", "archive-1"]])
}

#[test]
#[should_panic(expected = "the map did not come")]
fn known_issue_an_archive_that_meets_only_one_lander_makes_room() {
    fetch(400, &[["lander-1", "archive-1"]]).unwrap();
}

#[test]
#[should_panic(expected = "the map did not come")]
fn known_issue_an_archive_clears_over_half_of_its_disk() {
    fetch(520, &[["lander-1", "archive-1"], ["lander-2", "archive-1"]]).unwrap();
}
