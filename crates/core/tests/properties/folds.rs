//! A ledger that folds and restarts, against one that does neither.

use std::collections::BTreeMap;

use corvid_core::ids::{NodeId, PackId, StartId};
use corvid_core::io::Write;
use corvid_core::ledger::copies::{CopyToken, PackCell};
use corvid_core::ledger::{Edit, Ledger};
use corvid_core::record::{Record, RecordKey};
use proptest::collection::vec;
use proptest::prelude::*;

#[derive(Clone, Debug)]
enum Step {
    Learn(PackId, PackCell),
    Fold,
    Restart,
}

/// Packs on both sides of the ends of series, whose tokens mostly say that they are saved.
fn step() -> impl Strategy<Value = Step> {
    let fact = (0..2u16, 1..4u32, 0..4u32, 0..3u32, prop::bool::weighted(0.1));
    let learn = fact.prop_map(|(maker, series, place, number, retracted)| {
        let start = StartId { node: NodeId(maker), nonce: [0; 6] };
        let top = [1, 0].map(|node| CopyToken { number, node: NodeId(node), retracted }).into();
        let pack = PackId { start, seq: series * 128 + place - 2 };
        Step::Learn(pack, PackCell { top, ..PackCell::default() })
    });
    prop_oneof![6 => learn, 2 => Just(Step::Fold), 1 => Just(Step::Restart)]
}

fn restart(disk: &BTreeMap<RecordKey, Record>) -> Ledger {
    let mut ledger = Ledger::default();
    for record in disk.values().cloned() {
        match record {
            Record::Shard(key, shard) => ledger.load(key, &shard),
            Record::Fold(key, runs) => ledger.load_fold(key, runs),
            Record::News(number, news) => ledger.load_news(number, &news),
            other => panic!("a ledger wrote {other:?}"),
        }
    }
    ledger
}

#[test]
fn folding_hides_nothing_from_the_node_or_its_peers() {
    proptest!(crate::seeded(), |(steps in vec(step(), 0..40))| {
        let (mut plain, mut folding) = (Ledger::default(), Ledger::default());
        let mut earlier = Ledger::default();
        let (mut disk, mut cursors) = (BTreeMap::new(), vec![(0, 0)]);
        for step in steps {
            let mut writes = Vec::new();
            match step {
                Step::Learn(pack, fact) => {
                    plain.add_to_pack(pack, fact.clone());
                    folding.add_to_pack(pack, fact);
                    prop_assert_eq!(plain.pack(pack), folding.pack(pack));
                }
                Step::Fold => writes = folding.fold(folding.version()),
                Step::Restart => {
                    earlier = std::mem::replace(&mut folding, restart(&disk));
                    cursors = vec![(0, 0)];
                }
            }
            folding.write_changes(&mut writes);
            apply(writes, &mut disk);
            prop_assert_eq!(plain.tokens(), folding.tokens());
            let beyond: Vec<_> = folding.tokens_beyond(&earlier).collect();
            for (key, shard) in folding.tokens().shards {
                prop_assert!(beyond.contains(&key) || earlier.shard(key).as_deref() == Some(&shard));
            }
            for &(then, folding_then) in &cursors {
                let listed = folding.changed_since(folding_then);
                prop_assert!(plain.changed_since(then).iter().all(|shard| listed.contains(shard)));
            }
            prop_assert_eq!(folding.changed_since(folding.version()), []);
            cursors.push((plain.version(), folding.version()));
        }
    });
}

#[test]
fn what_is_written_follows_what_changes_and_a_restart_finds_it_all() {
    let start = StartId { node: NodeId(0), nonce: [0; 6] };
    let (mut ledger, mut disk) = (Ledger::default(), BTreeMap::new());
    let (changes, mut runs_written, mut most_records) = (5_000, 0, 0);
    for number in 0..changes {
        let top = [CopyToken { number, node: NodeId(0), retracted: false }].into_iter().collect();
        let pack = PackId { start, seq: number * 37 % 512 };
        ledger.add_to_pack(pack, PackCell { top, ..PackCell::default() });
        let mut writes = Vec::new();
        ledger.write_changes(&mut writes);
        runs_written += apply(writes, &mut disk);
        most_records = most_records.max(disk.len());
        if number % 701 == 700 {
            let restarted = restart(&disk);
            assert_eq!(restarted.tokens(), ledger.tokens());
            ledger = restarted;
        }
    }
    // Each of the four series comes to have 128 runs.
    assert!(runs_written < 5 * changes as usize, "{runs_written} runs");
    assert!(most_records < 300, "{most_records} records");
}

/// Gives the number of runs that were written.
fn apply(writes: Vec<Edit>, disk: &mut BTreeMap<RecordKey, Record>) -> usize {
    let mut runs = 0;
    for write in writes {
        match write.into() {
            Write::Put(record) => {
                runs += match &record {
                    Record::Shard(_, shard) | Record::Fold(_, shard) => shard.run_count(),
                    Record::News(_, news) => news.iter().map(|(_, shard)| shard.run_count()).sum(),
                    other => panic!("a ledger wrote {other:?}"),
                };
                disk.insert(record.key(), record)
            }
            Write::Delete(key) => disk.remove(&key),
            other => panic!("a ledger wrote {other:?}"),
        };
    }
    runs
}
