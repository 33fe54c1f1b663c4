//! Room on a file system that is smaller than the node's `storage`.

use corvid_core::io::{Command, Event};

use crate::bench::Bench;

#[test]
fn a_keeper_that_has_taken_all_it_can_still_fetches_what_it_asks_for() {
    let mut bench = Bench::new();
    bench.handle(0, Event::Disk { metadata_bytes: 0, free_bytes: 200_000 });
    let names = Vec::from_iter((0..200).map(|k| format!("raw/{k}")));
    for name in &names {
        bench.put(5, name, name);
        bench.command(5, Command::Flush).unwrap();
    }
    bench.link(0, 5);
    bench.run_until(|_| false);
    let lacked = Vec::from_iter(names.iter().filter(|it| bench.hosts[0].node.locate(it).is_none()));
    assert!((1..30).contains(&lacked.len()), "it has left {} packs", lacked.len());
    bench.command(0, Command::Fetch(vec![lacked[0].clone()])).unwrap();
    assert!(bench.run_until(|bench| bench.hosts[0].node.locate(lacked[0]).is_some()));
}
