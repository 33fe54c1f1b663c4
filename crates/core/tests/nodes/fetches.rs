//! How long a request for a dataset stands.

use corvid_core::io::Command;
use corvid_core::time::HOUR;

use crate::bench::Bench;

#[test]
fn a_fetch_that_is_asked_for_again_stands_a_day_from_then_over_a_restart() {
    let mut bench = Bench::new();
    bench.link_among(0..3);
    bench.put(0, "raw/1", "one");
    bench.run_until(|_| false);
    for hours in [20, 8] {
        bench.command(5, Command::Fetch(vec!["raw/1".into()])).unwrap();
        bench.restart(5, bench.hosts[5].disk.clone());
        bench.wait(hours * HOUR);
    }
    bench.link(0, 5);
    assert!(bench.run_until(|bench| bench.hosts[5].node.locate("raw/1").is_some()));
}
