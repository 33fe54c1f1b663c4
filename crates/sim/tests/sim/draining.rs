//! What becomes of raw data when the links out are short.

use corvid_core::ids::NodeId;
use corvid_core::time::{HOUR, MINUTE, SECOND};
use corvid_sim::{Script, Simulation};

use crate::{FAST, MB, Outcome, audited};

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
