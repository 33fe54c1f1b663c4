//! Raw data pours onto a node that is cut off, until it refuses. What it then deletes is held against its disk.

use std::collections::BTreeSet;

use corvid_core::ids::{NameKey, NodeId};
use corvid_core::io::Command;
use corvid_core::pack::{Manifest, SharedManifest};
use corvid_core::time::{MINUTE, SECOND};

use super::case::Dice;
use super::{Failure, run_safely, wait_until_awake};
use crate::Simulation;

/// Puts shrink by halves, from this share of the disk down to the least size.
const FIRST_SHARE: u64 = 8;
const LEAST_BYTES: u64 = 2_000_000;

/// The `group` has finished its work. Nothing is refused, and nothing pinned goes, while a copy that
/// nobody needs could make the room.
pub fn pour(world: &mut Simulation, dice: &mut Dice, group: &[NodeId]) -> Result<(), Failure> {
    let fleet = world.scenario().fleet.clone();
    let takers = Vec::from_iter(group.iter().copied().filter(|&it| !fleet.is_relay(it)));
    if takers.is_empty() {
        return Ok(());
    }
    let node = dice.pick(&takers);
    let name = &fleet.node(node).name;
    fill_cache(world, dice, node)?;
    for &other in group.iter().filter(|&&it| it != node) {
        world.cut(node, other);
    }

    wait_until_awake(world, &[node])?;
    let (needed, pinned) = (inputs_of_open_tasks(world), pins_on(world, node));
    let has = |pack: &Manifest, names: &BTreeSet<String>| {
        pack.items.iter().any(|item| names.contains(&*item.name))
    };
    let is_idle = |pack: &SharedManifest| !has(pack, &needed) && !has(pack, &pinned);
    let (mut size, mut number) = (fleet.node(node).storage_bytes / FIRST_SHARE, 0);
    while size >= LEAST_BYTES {
        wait_until_awake(world, &[node])?;
        let before = spare_packs(world, group, node);
        number += 1;
        let is_refused = world.put_now(node, &format!("flood/{number}"), size).is_err();
        run_safely(world, world.now() + 5 * SECOND)?;
        let (left, gone): (Vec<_>, Vec<_>) =
            before.into_iter().partition(|pack| world.disk(node).has_whole(pack.id));
        let spare_bytes: u64 = left.iter().map(|pack| pack.size()).sum();
        if is_refused && spare_bytes > size + LEAST_BYTES {
            return Err(Failure::Ladder(format!(
                "{name} refused {size} bytes, and has {spare_bytes} that two others keep"
            )));
        } else if let Some(dear) = gone.iter().find(|pack| has(pack, &pinned))
            && let Some(idle) = left.iter().find(|pack| is_idle(pack))
        {
            return Err(Failure::Ladder(format!(
                "{name} deleted the pinned pack {}, and kept the idle {}",
                dear.id, idle.id
            )));
        }
        size /= if is_refused { 2 } else { 1 };
    }
    Ok(())
}

/// Has the node fetch all raw data, and pin some.
fn fill_cache(world: &mut Simulation, dice: &mut Dice, node: NodeId) -> Result<(), Failure> {
    let scenario = world.scenario();
    let items = scenario.fleet.ids().flat_map(|id| scenario.production.items(id));
    let names = Vec::from_iter(items.map(|item| item.name));
    let some = names.iter().filter(|_| dice.chance(0.1)).cloned().collect();
    wait_until_awake(world, &[node])?;
    for command in [Command::Fetch(names), Command::Pin { node, names: some, keep: true }] {
        world.command(node, command).map_err(|it| Failure::Ladder(it.to_string()))?;
    }
    run_safely(world, world.now() + 30 * MINUTE)
}

/// The packs of raw data that it has, and that it knows two other members to keep, as they do.
fn spare_packs(world: &Simulation, group: &[NodeId], node: NodeId) -> Vec<SharedManifest> {
    let ledger = world.node(node).expect("it is awake").ledger();
    let is_spare = |pack: &SharedManifest| {
        let keeps = |it| group.contains(&it) && world.audit().holders(pack.id).contains(&it);
        pack.items.iter().all(|item| item.is_raw())
            && ledger.pack(pack.id).is_some_and(|cell| {
                !cell.released && cell.was_acknowledged_to(node) && cell.keepers().all(keeps)
            })
    };
    world.disk(node).good_packs().into_iter().filter(is_spare).collect()
}

fn pins_on(world: &Simulation, node: NodeId) -> BTreeSet<String> {
    let ledger = world.node(node).map(|it| it.ledger());
    let packs = world.disk(node).good_packs();
    let names = packs.iter().flat_map(|pack| &pack.items).map(|item| item.name.to_string());
    let is_pinned = |name: &String| ledger.is_some_and(|it| it.is_pinned(node, NameKey::of(name)));
    names.filter(is_pinned).collect()
}

fn inputs_of_open_tasks(world: &Simulation) -> BTreeSet<String> {
    let (audit, derived) = (world.audit(), world.audit().derived_plans());
    let submitted = world.scenario().submissions.iter().map(|submission| &submission.plan);
    // A plan of the pool may read this.
    let mut inputs = BTreeSet::from(["map/0".to_owned()]);
    for plan in submitted.chain(derived.iter().map(|it| &it.plan)) {
        let open = (0..plan.task_count()).filter(|&it| !audit.was_accepted(&plan.name(it)));
        inputs.extend(open.flat_map(|task| plan.inputs(task)));
    }
    inputs
}
