//! A lander has no room for a map that a rover behind it asks for.

use std::error::Error;

use corvid_core::ids::NodeId;
use corvid_core::io::Command;
use corvid_core::time::{HOUR, MINUTE};
use corvid_sim::{Script, Simulation};

use crate::hauling::has;
use crate::{FAST, MB, Outcome, audited};

/// The lander keeps 600 of its 1,000 MB. Gives the rover that has the map, and the one that has pinned it.
fn blocked(map: u64, is_asker_linked: bool) -> Result<(Simulation, [NodeId; 2]), Box<dyn Error>> {
    let script = Script::new().rovers(2, "5 GB").nodes("lander", 1, "storage = '1 GB'\nslots = 1");
    let mut world = script.start();
    let [maker, asker, lander] = world.ids(["rover-1", "rover-2", "lander-1"]);
    world.connect(maker, lander, FAST);
    for item in 0..12 {
        world.put_now(maker, &format!("old/{item}"), 50 * MB)?;
    }
    world.run_for(HOUR)?;
    world.connect(asker, lander, FAST);
    world.command(asker, Command::Pin { node: asker, names: vec!["map".into()], keep: true })?;
    world.run_for(10 * MINUTE)?;
    if !is_asker_linked {
        world.cut(asker, lander);
    }
    world.put_now(maker, "map", map)?;
    world.run_for(HOUR)?;
    Ok((world, [maker, asker]))
}

#[test]
fn new_data_is_saved_in_the_room_that_is_kept_for_the_map() -> Outcome {
    let (mut world, [maker, _]) = blocked(400 * MB, false)?;
    for (name, bytes) in [("frame", MB), ("panorama", 200 * MB), ("spectrum", MB)] {
        world.put_now(maker, name, bytes)?;
        assert!(world.wait_for(20 * MINUTE, |it| it.audit().was_saved(name))?, "{name} is unsaved");
    }
    audited(world);
    Ok(())
}

#[test]
fn no_room_is_cleared_for_a_map_that_would_still_not_fit() -> Outcome {
    let (mut world, [_, asker]) = blocked(700 * MB, true)?;
    world.run_for(3 * HOUR)?;
    let moved = (0..12).filter(|item| has(&world, asker, &format!("old/{item}"))).count();
    assert_eq!(moved, 0, "packs were moved in vain");
    audited(world);
    Ok(())
}
