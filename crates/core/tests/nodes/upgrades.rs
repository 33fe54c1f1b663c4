//! What the first start on an old disk does.

use corvid_core::ledger::{Shard, ShardKey};
use corvid_core::migrate::frozen;
use corvid_core::record::Record;

use crate::bench::Bench;
use crate::{block, plan};

#[test]
fn an_upgrade_reads_the_parts_of_a_plan_and_does_not_write_them_again() {
    let mut bench = Bench::new();
    let id = bench.submit(0, &plan(0..4, vec![block("t", 1, &["raw"], false)]));
    let of_format_1_5 = |record: &Record| match record {
        Record::Shard(ShardKey::Part(definition, number), Shard::Part(part)) => {
            let key = frozen::ShardKey::Part(*definition, *number);
            Record::OldShard(key, frozen::Shard::Part(part.clone()).into())
        }
        other => other.clone(),
    };
    let records = bench.hosts[0].disk.values().map(of_format_1_5);
    bench.hosts[0].disk = records.map(|record| (record.key(), record)).collect();
    for _ in 0..2 {
        bench.restart(0, bench.hosts[0].disk.clone());
        bench.drain();
        assert_eq!(bench.hosts[0].node.ledger().definitions(id).count(), 1);
        let mut records = bench.hosts[0].disk.values();
        assert!(!records.any(|record| matches!(record, Record::Shard(_, Shard::Part(_)))));
    }
}
