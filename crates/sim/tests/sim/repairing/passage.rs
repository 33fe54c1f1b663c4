//! The last copy of saved data is on a rover whose only peer is a rover with no room to keep it.

use super::*;

const ROVER: &str = "storage = '1 GB'\nslots = 1\nproduces = '200 MB'";

/// A row of a rover, so many full ones, and a node with this role. The rover has saved five items on a
/// lander, which is then destroyed. Gives the row, which is yet to be linked, and the lander.
fn row(full: u32, role: &str) -> Result<(Simulation, Vec<NodeId>, NodeId), Box<dyn Error>> {
    let script = Script::new().nodes("rover", 1 + full, ROVER).nodes(role, 1, "storage = '2 GB'");
    let mut world = script.landers(1).start();
    let mut row = Vec::from_iter(world.scenario().fleet.ids());
    let (far, lander) = (row[0], row.pop().ok_or("no lander")?);
    world.connect(far, lander, FAST);
    put(&mut world, far, "saved", 5)?;
    assert!(world.audit().was_saved("saved/4"));
    world.cut(far, lander);
    for &middle in &row[1..row.len() - 1] {
        put(&mut world, middle, &format!("middle/{}", middle.0), 28)?;
    }
    world.inject(lander, FaultKind::Destroy);
    Ok((world, row, lander))
}

/// The last node is given `filler` items of 20 MB, which no other node has room to keep.
fn repair_across(full: u32, role: &str, filler: usize, is_retired: bool) -> Outcome {
    let (mut world, row, lander) = row(full, role)?;
    let (far, onward) = (row[0], row[row.len() - 1]);
    // The first rover is left with no room to keep the others' frames.
    put(&mut world, far, "far", 25)?;
    put(&mut world, onward, "onward", filler)?;
    if is_retired {
        world.command(far, Command::Retire(lander))?;
    } else {
        world.run_for(60 * HOUR)?;
    }
    row.windows(2).for_each(|pair| world.connect(pair[0], pair[1], FAST));
    world.run_for(12 * HOUR)?;
    assert_eq!([far, onward].map(|node| count(&world, node, "saved")), [5, 5]);
    audited(world);
    Ok(())
}

#[test]
fn a_lost_copy_is_repaired_across_a_full_rover() -> Outcome {
    repair_across(1, "archive", 0, true)
}

#[test]
fn it_is_also_repaired_on_a_relay_that_has_room_only_for_repairs() -> Outcome {
    repair_across(1, "relay", 52, true)
}

#[test]
fn it_is_repaired_across_any_number_of_full_rovers() -> Outcome {
    repair_across(2, "archive", 0, true)?;
    repair_across(5, "archive", 0, true)
}

#[test]
fn it_is_repaired_though_its_other_keeper_is_only_silent() -> Outcome {
    repair_across(1, "archive", 0, false)
}

/// The full rovers hear of the keeper's room from each other, too.
#[test]
fn no_repair_sets_out_towards_the_room_of_its_own_keeper() -> Outcome {
    let (mut world, row, lander) = row(3, "archive")?;
    world.command(row[0], Command::Retire(lander))?;
    // On so thin a link, the keeper does not fill up with its neighbour's frames.
    world.connect(row[0], row[1], 50_000);
    row[1..4].windows(2).for_each(|pair| world.connect(pair[0], pair[1], FAST));
    world.run_for(8 * HOUR)?;
    assert_eq!(row[1..4].iter().map(|&node| count(&world, node, "saved")).sum::<usize>(), 0);
    audited(world);
    Ok(())
}

#[test]
#[should_panic(expected = "100 MB stay unsaved")]
fn known_issue_a_pack_that_does_not_fit_beside_the_two_days_crosses_a_full_rover() {
    for megabytes in [30, 100] {
        let (mut world, row, _) = row(1, "archive").unwrap();
        world.put_now(row[0], "filler", 500 * MB).unwrap();
        world.put_now(row[0], "large", megabytes * MB).unwrap();
        row.windows(2).for_each(|pair| world.connect(pair[0], pair[1], FAST));
        let is_saved = world.wait_for(96 * HOUR, |it| it.audit().was_saved("large")).unwrap();
        assert!(is_saved, "{megabytes} MB stay unsaved");
    }
}
