//! Work crosses a lander that has no slots.

use corvid_core::ids::NodeId;
use corvid_core::time::{HOUR, MINUTE};
use corvid_sim::{Script, Simulation};

use super::{all_final, frames, take_frames};
use crate::{FAST, MB, Outcome, audited};

const NO_SLOTS: &str = "storage = '1 TB'\nslots = 0";

/// The relay sees each rover in turn, and none of them at once. It takes an hour.
fn orbit(world: &mut Simulation, relay: NodeId, rovers: &[NodeId]) -> Outcome {
    for &rover in rovers {
        world.connect(rover, relay, FAST);
        world.run_for(5 * MINUTE)?;
        world.cut(rover, relay);
    }
    Ok(world.run_for(HOUR - 5 * MINUTE * rovers.len() as u64)?)
}

#[test]
fn a_backlog_reaches_rovers_that_meet_only_a_relay() -> Outcome {
    let script = Script::new().rovers(4, "64 GB").nodes("lander", 1, NO_SLOTS);
    let mut world = script.submit("rover-1", &frames(900, "rover-1", "10h")).start();
    let [relay, rovers @ ..] = world.ids(["lander-1", "rover-1", "rover-2", "rover-3", "rover-4"]);
    take_frames(&mut world, rovers[0], 900, MB / 10)?;
    for _ in 0..14 {
        orbit(&mut world, relay, &rovers)?;
    }
    let ran =
        |node| (1..=900).filter(|i| world.audit().runners(&format!("t/{i}")) == [node]).count();
    assert!(ran(rovers[0]) < 600, "the rovers ran {:?}", rovers.map(ran));
    assert!(all_final(900)(&world));
    assert!(audited(world).duplicate_share < 0.01);
    Ok(())
}

#[test]
fn what_a_relay_cannot_sell_goes_to_a_node_further_away() -> Outcome {
    let script = Script::new().rovers(3, "64 GB").nodes("lander", 1, NO_SLOTS);
    let script = script.nodes("archive", 1, NO_SLOTS);
    let mut world = script.submit("lander-1", &frames(20, "lander-1", "8h")).start();
    let nodes = world.ids(["lander-1", "archive-1", "rover-1", "rover-2", "rover-3"]);
    world.connect(nodes[0], nodes[1], FAST);
    world.connect_all(&nodes[1..], FAST);
    take_frames(&mut world, nodes[0], 20, MB)?;
    assert!(world.wait_for(4 * HOUR, all_final(20))?);
    audited(world);
    Ok(())
}

/// The wait for a link that is gone grows faster than any sale ages.
#[test]
fn a_sale_ends_though_the_only_rover_that_came_by_has_left() -> Outcome {
    let script = Script::new().rovers(2, "64 GB").nodes("lander", 1, NO_SLOTS);
    let script = script.nodes("archive", 1, NO_SLOTS);
    let mut world = script.submit("lander-1", &frames(20, "lander-1", "16h")).start();
    let [relay, between, leaving, far] = world.ids(["lander-1", "archive-1", "rover-1", "rover-2"]);
    world.connect(relay, between, FAST);
    world.connect(between, far, FAST);
    for _ in 0..4 {
        orbit(&mut world, relay, &[leaving])?;
    }
    world.run_for(4 * HOUR)?;
    take_frames(&mut world, relay, 20, MB)?;
    let have_run =
        |world: &Simulation| (1..=20).all(|i| !world.audit().runners(&format!("t/{i}")).is_empty());
    assert!(world.wait_for(6 * HOUR, have_run)?, "the sale does not end");
    audited(world);
    Ok(())
}
