//! A full archive asks for more than the room that it keeps for requests.

use corvid_core::io::Command;
use corvid_core::time::{HOUR, MINUTE};
use corvid_sim::{Script, Simulation};

use crate::{FAST, MB, Outcome, audited};

const BY_RELAY: [[&str; 2]; 3] =
    [["lander-1", "relay-1"], ["lander-2", "relay-1"], ["relay-1", "archive-1"]];

/// The landers get `later` more frames before the archive asks.
fn fetch(later: u32, links: &[[&str; 2]]) -> Outcome {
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
    let drained = (0..90).filter(|item| has(&world, &format!("raw/{item}"))).count();
    assert!(drained > 60, "the archive took only {drained}");
    world.put_now(lander, "map", 400 * MB)?;
    world.run_for(6 * HOUR)?;
    for item in 0..later {
        // A full lander may refuse the last ones.
        _ = world.put_now(lander, &format!("later/{item}"), 10 * MB);
        world.run_for(10 * MINUTE)?;
    }
    world.command(archive, Command::FetchAt(9, vec!["map".into()]))?;
    assert!(world.wait_for(16 * HOUR, |world| has(world, "map"))?, "the map did not come");
    audited(world);
    Ok(())
}

#[test]
fn an_archive_gets_a_large_map_while_the_landers_have_room() -> Outcome {
    fetch(0, &BY_RELAY)?;
    fetch(0, &[["lander-1", "archive-1"], ["lander-2", "archive-1"]])
}

#[test]
#[should_panic(expected = "the map did not come")]
fn known_issue_an_archive_gets_a_large_map_from_nearly_full_landers() {
    fetch(68, &BY_RELAY).unwrap();
}

#[test]
fn an_archive_gets_a_large_map_from_the_only_lander_that_it_meets() -> Outcome {
    fetch(0, &[["lander-1", "archive-1"]])
}
