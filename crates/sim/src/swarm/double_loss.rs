//! The loss of two landers or archives at once, which ends each case that has three with ample room.
//!
//! It comes after all else, and has dice of its own, so it changes nothing that a seed drew before.

use corvid_core::ids::{NodeId, PackId};
use corvid_core::time::{MINUTE, Millis};
use corvid_formats::scenario::FaultKind;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::case::Dice;
use super::{Failure, run_safely};
use crate::Simulation;

const BPS: u64 = 20_000_000;
const LOOK_EVERY: Millis = 10 * MINUTE;
/// No case has a tenth as much data.
const AMPLE_BYTES: u64 = 64_000_000_000;

/// The `group` has finished its work. Its landers and archives meet, and then any two of them may be lost.
pub fn strike(world: &mut Simulation, group: &[NodeId]) -> Result<(), Failure> {
    let fleet = world.scenario().fleet.clone();
    let is_roomy = |&node: &NodeId| fleet.node(node).storage_bytes >= AMPLE_BYTES;
    let mut stations = Vec::from_iter(group.iter().copied().filter(|&it| fleet.is_station(it)));
    // A keeper that has gone dark must be missed first.
    let patience = 3 * fleet.silence;
    if stations.len() < 3
        || !stations.iter().all(is_roomy)
        || world.now() + 2 * patience > world.scenario().duration
    {
        return Ok(());
    }
    world.connect_all(&stations, BPS);
    mend(world, patience, "a third copy", |world| world.audit().short_of_copies(&stations, 3))?;

    let dice = &mut Dice(SmallRng::seed_from_u64(world.scenario().seed.rotate_left(16)));
    let lost = [(); 2].map(|()| stations.remove(dice.index(stations.len())));
    // What was released needs no third copy, and rot must be found before it is mended.
    if world.audit().have_last_copies(&lost) {
        return Ok(());
    }
    for node in lost {
        world.inject(node, FaultKind::Destroy);
    }
    let left = Vec::from_iter(group.iter().copied().filter(|it| !lost.contains(it)));
    for &node in left.iter().filter(|it| !stations.contains(it)) {
        world.connect(stations[0], node, BPS);
    }
    // Nodes delete on the word of the dead until they miss them.
    run_safely(world, world.now() + fleet.silence)?;
    if left.iter().filter(|&it| is_roomy(it) && !fleet.is_relay(*it)).count() < 2 {
        return Ok(());
    }
    mend(world, patience - fleet.silence, "its second copy after two losses", |world| {
        let kept = world.audit().short_of_copies(&stations, 2).into_iter();
        kept.filter(|&pack| world.audit().holders(pack).len() < 2).collect()
    })
}

fn mend(
    world: &mut Simulation,
    patience: Millis,
    lack: &str,
    lacking: impl Fn(&Simulation) -> Vec<PackId>,
) -> Result<(), Failure> {
    let (end, mut misled) = (world.now() + patience, None);
    while let Some(&pack) = lacking(world).first() {
        // News of a loss is allowed a `silence`.
        let claimant = calls_all_protected(world).filter(|_| world.audit().holders(pack).len() < 3);
        let since = misled.filter(|&(known, _)| known == pack).map_or(world.now(), |(_, it)| it);
        misled = claimant.map(|_| (pack, since));
        if let Some(node) =
            claimant.filter(|_| world.now() > since + world.scenario().fleet.silence)
        {
            return Err(Failure::Disks(format!("{node:?} says that pack {pack} has a third copy")));
        }
        if world.now() >= end {
            let holders = world.audit().holders(pack);
            return Err(Failure::Unrepaired(format!(
                "saved pack {pack} on {holders:?} lacks {lack}"
            )));
        }
        run_safely(world, world.now() + LOOK_EVERY)?;
    }
    Ok(())
}

/// A lander or archive whose `status` says that all data at rest has a third copy.
fn calls_all_protected(world: &Simulation) -> Option<NodeId> {
    let fleet = &world.scenario().fleet;
    fleet.ids().filter(|&it| fleet.is_station(it)).find(|&it| {
        world.node(it).map(|node| node.inspect(0)).is_some_and(|node| {
            let counts = node.bare_data();
            !counts.is_empty()
                && counts.iter().all(|it| it.bytes == Some(0))
                && node.unsettled_packs() == 0
        })
    })
}
