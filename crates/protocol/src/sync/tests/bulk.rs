//! However much else there is to send, messages stay short, and what work needs goes first.

use super::*;
use crate::ids::Hash;
use crate::ledger::Header;
use crate::ledger::rolls::Stems;
use crate::ledger::values::Latest;

const PARCEL_BYTES: usize = SizeLimits::REAL.parcel_bytes;

pub fn noise(seed: u32, bytes: usize) -> Vec<u8> {
    let block = |k: usize| Hash::of(format!("{seed} {k}").as_bytes()).0;
    (0..bytes.div_ceil(32)).flat_map(block).collect()
}

/// It takes about 6 kB.
pub fn ballast(number: u16) -> (ShardKey, Shard) {
    let stem = |k| Hash::of(format!("{number} {k}").as_bytes()).to_string().into();
    (
        ShardKey::Stems(NodeId(number)),
        Shard::Stems(Shared::new(Stems((0..100).map(stem).collect()))),
    )
}

fn has(world: &World, key: ShardKey) -> bool {
    world.replicas[1].ledger.shard(key).is_some()
}

#[test]
fn a_token_waits_behind_one_window_of_any_backlog_and_what_comes_last_waits_for_all() {
    for (shards, is_linked_first) in [(200, true), (200, false), (2_000, true), (2_000, false)] {
        let mut world = World::new();
        if is_linked_first {
            world.link(0, 1);
            world.settle();
        }
        world
            .change(0, |ledger| (0..shards).map(ballast).for_each(|(key, it)| ledger.add(key, it)));
        if !is_linked_first {
            world.link(0, 1);
        }
        world.push(0);
        while world.digests(1).is_empty() {
            assert!(world.deliver(1, 0).or_else(|| world.deliver(0, 1)).is_some());
        }
        let last = ShardKey::HoldsTold(NodeId(0));
        world.change(0, |ledger| {
            ledger.add(last, Shard::LastHold(Shared::new(Latest { revision: 1, value: () })));
            ledger.add_to_tasks(PLAN, 0..1, TaskCell::acceptance(run(0, 0)));
        });
        world.push(0);
        let ahead: usize = world.lanes[&(0, 1)].iter().map(Vec::len).sum();
        assert!(ahead < 2 * PARCEL_BYTES, "{ahead} bytes of {shards} shards go before a token");
        while world.deliver(0, 1).is_some() {}
        assert!(has(&world, ShardKey::Tasks(crate::ledger::BatchId { plan: PLAN, number: 0 })));
        while world.digests(1).len() <= shards.into() {
            assert!(!has(&world, last) && world.replicas[1].sync.caught_up() == is_linked_first);
            assert!(world.deliver(1, 0).or_else(|| world.deliver(0, 1)).is_some());
        }
        world.settle();
        assert!(world.digests(0) == world.digests(1) && world.replicas[1].sync.caught_up());
    }
}

#[test]
fn so_it_does_if_the_peer_has_other_versions_of_that_backlog() {
    for (sender, reader) in [(0, 1), (1, 0)] {
        let mut world = World::new();
        for (node, number) in (0..2).flat_map(|node| (0..1_000).map(move |it| (node, it))) {
            let ((key, _), (_, shard)) = (ballast(number), ballast(1_000 * node + number));
            world.change(node, |ledger| ledger.add(key, shard));
        }
        world.link(0, 1);
        for _ in 0..1_000 {
            let ahead: usize = world.lanes[&(sender, reader)].iter().map(Vec::len).sum();
            assert!(ahead < 4 * PARCEL_BYTES, "{ahead} bytes would go before a token");
            world.deliver(reader, sender).or_else(|| world.deliver(sender, reader));
        }
        assert!(world.digests(0) == world.digests(1));
    }
}

#[test]
fn a_delta_is_cut_by_the_real_sizes_of_parts_and_cells() {
    let mut ledger = Ledger::default();
    for number in 0..40 {
        ledger.add(part_key(PLAN, number), Shard::Part(Shared::new(Part(noise(number, 64_000)))));
    }
    for seq in 0..3_000 {
        let mut cell = PackCell::default();
        for life in 0..60 {
            let id = PackId { start: start(0, life), seq: digest_of(&(seq, life)) as u32 };
            crate::ledger::runs::Lattice::join(&mut cell, &PackCell::renew(id, 0));
        }
        ledger.add_to_pack(PackId { start: start(0, 0), seq }, cell);
    }
    let (messages, _) = Sync::new(start(0, 0)).facts_since(&ledger, &Mark::default(), None);
    for message in messages {
        let bytes = Message::Sync(message).encode().len();
        assert!(bytes < 4 * PARCEL_BYTES, "a message has {bytes} bytes");
    }
}

#[test]
fn the_files_of_open_plans_come_before_those_of_finished_ones() {
    let mut world = World::new();
    let plan = |number: u32| PlanId([number as u8; 8]);
    world.change(0, |ledger| {
        // The last three are open, and two of those fit beside their tokens.
        for number in 0..40 {
            let (name, witnesses, homes) = ("p".into(), Vec::new(), [NodeId(0)][..].into());
            let header =
                Header { name, witnesses, tasks: 1, submitted: 0, homes, leases: SmallVec::new() };
            ledger.add(ShardKey::Header(plan(number)), Shard::Header(Shared::new(header)));
            let part = Part(noise(number, if number < 37 { 9_000 } else { 12_000 }));
            ledger.add(part_key(plan(number), 0), Shard::Part(Shared::new(part)));
            if number < 37 {
                ledger.add_to_tasks(plan(number), 0..1, TaskCell::acceptance(run(0, 0)));
            }
        }
    });
    world.link(0, 1);
    let count = |world: &World, plans: Range<u32>| {
        plans.filter(|&number| has(world, part_key(plan(number), 0))).count()
    };
    while count(&world, 37..40) < 3 {
        assert_eq!(count(&world, 0..37), 0);
        assert!(world.deliver(1, 0).or_else(|| world.deliver(0, 1)).is_some());
    }
}
