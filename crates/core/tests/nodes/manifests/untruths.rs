//! Well-formed facts that are false, as fuzzing makes them. They must neither stop a node, nor have
//! it run a task for ever.

use std::sync::Arc;

use corvid_core::ids::{Hash, NodeId, TaskId};
use corvid_core::io::Event;
use corvid_core::ledger::sites::Site;
use corvid_core::ledger::task::TaskCell;
use corvid_core::ledger::{BatchId, Ledger, ShardKey};
use corvid_core::pack::{Item, Origin};
use corvid_core::plan::BlockDef;
use corvid_core::record::Record;
use corvid_core::sync::{Parcel, SyncMessage};
use corvid_core::time::MINUTE;
use corvid_core::wire::Message;

use crate::bench::Bench;
use crate::{block, plan};

const FORGER: usize = 5;

/// A rover holds the tasks `map`, and a result `mesh/1` whose manifest has been changed.
fn check_work_on(forge: impl Fn(&mut Item)) {
    let mut bench = Bench::new();
    let on_rover = |block| BlockDef { near: Some(format!("node-{FORGER}")), ..block };
    let blocks = [block("mesh", 2, &["raw"], false), block("map", 2, &["mesh/{i}", "dem"], false)];
    bench.link_all();
    bench.submit(0, &plan(0..4, blocks.map(on_rover).into()));
    bench.drain();
    bench.put(FORGER, "raw", "frame");
    assert!(bench.run_until(|bench| bench.finals.len() == 2));
    let mut disk = bench.hosts[FORGER].disk.clone();
    let packs = disk.values_mut().filter_map(|record| match record {
        Record::Pack(manifest) => Some(Arc::make_mut(manifest)),
        _ => None,
    });
    let mut items = packs.flat_map(|manifest| &mut manifest.items);
    let item = items.find(|item| &*item.name == "mesh/1").unwrap();
    item.blob.hash = Hash::of(b"forged");
    forge(item);
    bench.restart(FORGER, disk);
    bench.put(FORGER, "dem", "heights");
    bench.wait(MINUTE);
    while bench.finish(FORGER, false) {}

    // The bench itself refuses a task that is run again and again.
    bench.link_all();
    assert!(bench.run_until(|bench| bench.accepted.len() == 4));
    let read_forgery = |(_, hash): &(String, Hash)| *hash == Hash::of(b"forged");
    assert!(!bench.accepted.values().flat_map(|run| &run.inputs).any(read_forgery));
}

#[test]
fn work_ends_though_an_input_names_a_run_that_never_happened() {
    for index in [0, 1] {
        check_work_on(|item| {
            let Origin::Result(lineage) = &mut item.origin else { unreachable!() };
            (lineage.task.index, lineage.run.attempt) = (index, 7);
        });
    }
}

#[test]
fn a_bid_for_a_task_past_the_end_of_its_plan_is_ignored() {
    let mut bench = Bench::new();
    bench.link_all();
    let id = bench.submit(0, &plan(0..4, vec![block("t", 1, &["raw", "dem"], false)]));
    bench.drain();
    let [real, phantom] = [0, 1].map(|index| TaskId { plan: id, index });
    let token = bench.hosts[0].node.ledger().task(real).unwrap().token;
    let bid = TaskCell { token, ..TaskCell::of_site(Site::bid(1 << 20, NodeId(1))) };
    let (mut ledger, key) = (Ledger::default(), ShardKey::Tasks(BatchId::of(phantom)));
    ledger.add_to_task(phantom, bid);
    for parcel in Parcel::cut(vec![(key, ledger.shard(key).unwrap().into_owned())]) {
        let facts = Message::Sync(SyncMessage::Facts { parcel, level: None });
        bench.handle(0, Event::Received(NodeId(1), facts));
    }
    for name in ["raw", "dem"] {
        bench.put(0, name, name);
    }
    assert!(bench.run_until(|bench| bench.finals.contains(&real)));
}
