//! The last copy of saved data is on a rover whose only peer is a rover with no room to keep it.

use super::*;

const ROVER: &str = "storage = '1 GB'\nslots = 1\nproduces = '200 MB'";

/// The third node is given `filler` items of 20 MB, which no other node has room to keep.
fn repair_across_a_full_rover(role: &str, filler: usize) -> Outcome {
    let script = Script::new().nodes("rover", 2, ROVER).landers(1);
    let mut world = script.nodes(role, 1, "storage = '2 GB'").start();
    let all = Vec::from_iter(world.scenario().fleet.ids());
    let [far, middle, lander, onward] = all[..] else { panic!("{all:?}") };
    world.connect(far, lander, FAST);
    put(&mut world, far, "saved", 5)?;
    assert!(world.audit().was_saved("saved/4"));
    // The first rover is left with no room to keep the second one's frames.
    world.cut_all(&all);
    put(&mut world, far, "far", 25)?;
    put(&mut world, middle, "middle", 28)?;
    put(&mut world, onward, "onward", filler)?;
    world.inject(lander, FaultKind::Destroy);
    world.command(far, Command::Retire(lander))?;
    world.connect(far, middle, FAST);
    world.connect(middle, onward, FAST);
    world.run_for(12 * HOUR)?;
    assert_eq!([far, onward].map(|node| count(&world, node, "saved")), [5, 5]);
    audited(world);
    Ok(())
}

#[test]
fn a_lost_copy_is_repaired_across_a_full_rover() -> Outcome {
    repair_across_a_full_rover("archive", 0)
}

#[test]
fn it_is_also_repaired_on_a_relay_that_has_room_only_for_repairs() -> Outcome {
    repair_across_a_full_rover("relay", 52)
}
