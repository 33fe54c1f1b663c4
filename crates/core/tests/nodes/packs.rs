//! Packs that are left open, that arrive garbled, or that meet a full disk.

mod loans;

use std::sync::Arc;

use corvid_core::ids::{Hash, NodeId, TaskId};
use corvid_core::io::{Command, Effect, Event, Notice, Staged};
use corvid_core::ledger::copies::{CopyToken, PackCell};
use corvid_core::pack::{Blob, Label, Origin, SharedManifest};
use corvid_core::plan::BlockDef;
use corvid_core::record::Record;
use corvid_core::time::{HOUR, MINUTE, SECOND};
use corvid_core::wire::{Message, Outcome};

use crate::bench::{Bench, Disk};
use crate::{block, plan};

fn packs(disk: &mut Disk) -> impl Iterator<Item = &mut SharedManifest> {
    disk.values_mut().filter_map(|record| match record {
        Record::Pack(manifest) => Some(manifest),
        _ => None,
    })
}

fn at_node_0(block: BlockDef) -> BlockDef {
    BlockDef { near: Some("node-0".into()), ..block }
}

#[test]
fn a_pack_that_was_left_open_is_as_urgent_as_its_most_urgent_item() {
    let mut bench = Bench::new();
    let with = |name, input: &str, deadline| {
        at_node_0(BlockDef { priority: 7, deadline, ..block(name, 1, &[input], false) })
    };
    let blocks = vec![
        with("a", "raw/a", 9 * HOUR),
        with("b", "raw/b", 9 * HOUR - 2 * MINUTE),
        with("c", "raw/c", 9 * HOUR - MINUTE),
    ];
    bench.submit(0, &plan(0..4, blocks));
    for name in ["raw/a", "raw/b", "raw/c"] {
        bench.put(0, name, name);
        assert!(bench.finish(0, false));
    }
    assert_eq!(packs(&mut bench.hosts[0].disk).count(), 0);
    bench.restart(0, bench.hosts[0].disk.clone());
    let results = packs(&mut bench.hosts[0].disk).find(|pack| pack.label.is_results()).unwrap();
    let due = Some(9 * HOUR - 2 * MINUTE);
    assert_eq!(results.items.len(), 3);
    assert_eq!(results.label, Label { to: vec![NodeId(0)], priority: 7, due });
}

#[test]
fn a_result_that_names_another_s_task_is_not_built_on() {
    let mut bench = Bench::new();
    let blocks = vec![block("a", 2, &[], false), block("b", 1, &["a/2", "raw"], false)];
    let id = bench.submit(0, &plan(0..4, blocks.into_iter().map(at_node_0).collect()));
    bench.link_all();
    assert!(bench.run_until(|bench| bench.finals.len() == 2));

    // A copy of a/2 that passes for an unaccepted run of a/1.
    let mut disk = bench.hosts[0].disk.clone();
    for item in packs(&mut disk).flat_map(|pack| &mut Arc::make_mut(pack).items) {
        if let (Origin::Result(lineage), "a/2") = (&mut item.origin, &*item.name) {
            (lineage.task.index, lineage.run.attempt) = (0, 9);
            item.blob.hash = Hash::of(b"garbled");
        }
    }
    bench.restart(0, disk);
    assert!(bench.hosts[0].node.locate("a/2").is_none());
    bench.put(0, "raw", "raw");
    bench.link_all();
    bench.run_until(|_| false);
    let b = TaskId { plan: id, index: 2 };
    let inputs =
        bench.runs.iter().filter(|((task, _), _)| *task == b).flat_map(|(_, run)| &run.inputs);
    assert!(inputs.into_iter().all(|(_, hash)| *hash != Hash::of(b"garbled")));
}

#[test]
fn a_result_is_not_evicted_in_the_step_that_announces_it() {
    let mut bench = Bench::new();
    bench.submit(5, &plan(0..4, vec![at_node_0(block("a", 1, &[], false))]));
    bench.link_all();
    let is_spare = |bench: &Bench| {
        let home = &bench.hosts[5].node;
        home.locate("a/1").is_some_and(|(_, at)| home.keepers(at.pack).iter().all(|k| k.0 < 2))
    };
    assert!(bench.run_until(|bench| bench.finals.len() == 1 && is_spare(bench)));

    // A start announces it again. Here the same step finds that the disk is full.
    let mut home = bench.start(5, &bench.hosts[5].disk.clone());
    let mut step_on_full_disk = |now| {
        home.handle(now, Event::Disk { metadata_bytes: 0, free_bytes: 0 });
        let effects = home.poll(now).effects;
        let is_final = |effect: &Effect| matches!(effect, Effect::Notice(Notice::Final { .. }));
        (effects.iter().any(is_final), home.locate("a/1").is_some())
    };
    assert_eq!(step_on_full_disk(0), (true, true));
    assert_eq!(step_on_full_disk(MINUTE), (false, false));
}

#[test]
fn a_node_whose_disk_is_full_of_records_gives_its_tasks_away() {
    let mut bench = Bench::new();
    let at_node_5 = |block| BlockDef { near: Some("node-5".into()), deadline: 40 * HOUR, ..block };
    let blocks = [block("ready", 4, &[], false), block("short", 4, &["own", "far"], false)];
    bench.put(5, "own", "own");
    bench.put(0, "far", "far");
    bench.submit(0, &plan(0..4, blocks.map(at_node_5).into()));
    let metadata_bytes = bench.fleet.node(NodeId(5)).storage_bytes;
    bench.handle(5, Event::Disk { metadata_bytes, free_bytes: u64::MAX / 2 });
    bench.link_all();
    assert!(bench.run_until(|bench| bench.finals.len() == 8));
    assert!(bench.now <= HOUR, "the leases last five hours, and it took {} ms", bench.now);
}

#[test]
fn a_pin_is_the_last_copy_to_make_way_for_records() {
    let mut bench = Bench::new();
    bench.link_all();
    let mut fetch = |name: &str, command| {
        bench.put(0, name, name);
        bench.command(5, command).unwrap();
        assert!(bench.run_until(|bench| bench.hosts[5].node.locate(name).is_some()));
    };
    fetch("pinned", Command::Pin { node: NodeId(5), names: vec!["pinned".into()], keep: true });
    fetch("cached", Command::Fetch(vec!["cached".into()]));
    bench.wait(5 * MINUTE);
    bench.drain();

    let storage = bench.fleet.node(NodeId(5)).storage_bytes;
    let size = bench.hosts[5].node.locate("pinned").unwrap().0.blob.size;
    let mut kept_with_room_for = |bytes: u64| {
        let metadata_bytes = storage - storage / 200 - bytes;
        bench.handle(5, Event::Disk { metadata_bytes, free_bytes: u64::MAX / 2 });
        bench.wait(HOUR);
        ["pinned", "cached"].map(|name| bench.hosts[5].node.locate(name).is_some())
    };
    assert_eq!(kept_with_room_for(2 * size), [true, true]);
    assert_eq!(kept_with_room_for(size), [true, false]);
    assert_eq!(kept_with_room_for(0), [false, false]);
}

#[test]
fn a_result_whose_notice_has_yet_to_leave_makes_way_for_raw_data_and_is_not_announced() {
    let mut bench = Bench::new();
    bench.submit(5, &plan(0..4, vec![at_node_0(block("a", 1, &[], false))]));
    bench.link_all();
    bench.run_until(|_| false);
    let (disk, storage) = (bench.hosts[5].disk.clone(), bench.fleet.nodes[5].storage_bytes);
    for (size, is_kept) in [(1, true), (storage - storage / 200, false)] {
        let mut home = bench.start(5, &disk);
        let blob = Blob { hash: Hash::of(b"raw"), size, tree: false };
        let (name, attributes) = ("raw".into(), Vec::new());
        let put = Command::Put { name, bytes: Staged(0), blob, priority: 5, attributes };
        home.command(0, put).unwrap();
        let is_final = |effect: &Effect| matches!(effect, Effect::Notice(Notice::Final { .. }));
        assert_eq!(home.poll(0).effects.iter().any(is_final), is_kept);
        assert_eq!(home.locate("a/1").is_some(), is_kept);
    }
}

#[test]
fn a_node_that_is_entrusted_with_a_pack_takes_a_token_only_if_it_has_the_bytes() {
    let mut bench = Bench::new();
    bench.put(0, "raw/a", "a");
    bench.link(0, 1);
    assert!(bench.run_until(|bench| bench.hosts[1].node.locate("raw/a").is_some()));
    let pack = packs(&mut bench.hosts[1].disk).next().unwrap().id;
    // The duty has since passed to two others.
    let token = |number, node| CopyToken { number, node: NodeId(node), retracted: false };
    let cell = PackCell { top: [token(1001, 0), token(1000, 3)].into(), ..PackCell::default() };
    bench.link(0, 2);
    for (index, has_bytes) in [(1, true), (2, false)] {
        let (now, node) = (bench.now, &mut bench.hosts[index].node);
        let entrust = Message::Entrust {
            pack,
            cell: cell.clone(),
            custody: true,
            repair: false,
            rank: 0,
            holders: Vec::new(),
        };
        node.handle(now, Event::Received(NodeId(0), entrust));
        let stored = node.poll(now).effects.into_iter().find_map(|effect| match effect {
            Effect::Send(_, Message::Receipt { outcome, .. }) => {
                Some(matches!(outcome, Outcome::Stored { .. }))
            }
            _ => None,
        });
        assert_eq!(stored, Some(has_bytes));
        assert_eq!(node.keepers(pack).contains(&NodeId(index as u16)), has_bytes);
    }
}

/// Whether a pack has its second copy five minutes after the peer, which was full, has room again.
fn is_copied_soon(full_for_s: u64) -> bool {
    let mut bench = Bench::new();
    let disk = |free_bytes| Event::Disk { metadata_bytes: 0, free_bytes };
    let pass = |bench: &mut Bench, seconds| {
        for _ in 0..seconds {
            bench.wait(SECOND);
            bench.drain();
        }
    };
    bench.link(2, 0);
    pass(&mut bench, 30);
    bench.handle(0, disk(0));
    pass(&mut bench, full_for_s - 2);
    bench.put(2, "raw/a", "a");
    pass(&mut bench, 2);
    bench.handle(0, disk(10_000_000_000));
    pass(&mut bench, 300);
    packs(&mut bench.hosts[0].disk).next().is_some()
}

#[test]
fn a_pack_is_offered_again_soon_after_a_full_peer_has_room() {
    assert!(is_copied_soon(2));
}

#[test]
fn a_pack_is_offered_soon_after_a_peer_that_said_it_was_full_has_room() {
    assert!(is_copied_soon(1200));
}
