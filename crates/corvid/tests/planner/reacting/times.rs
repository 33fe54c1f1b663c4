//! When each dataset was made.

use super::{JOIN, block, fleet};
use crate::support::Basin;

#[test]
fn a_dataset_keeps_its_own_time_through_a_restart_and_on_other_nodes() {
    let basin = Basin::with(&fleet(1, 2));
    basin.hand_out("p", &block("joined", JOIN, "inputs = ['raw/r1/a', 'raw/r1/b', 'raw/l1/c']"));
    let list = |node, words: &str| basin.run(node, &format!("ls {words} --stale --json"));
    let now = || list("r1", "raw/").json()["as_of"]["mission_s"].as_f64().unwrap().floor();
    let tick = || {
        let last = now();
        basin.until("r1", "ls --stale", |_| now() > last);
        now()
    };
    // Out of contact both puts share a pack, which the restart makes anew.
    basin.isolate("r1");
    let first = tick();
    basin.put("r1", "raw/r1/a", "a");
    let second = tick();
    basin.put("r1", "raw/r1/b", "b");
    let third = tick();
    basin.restart("r1");
    basin.fleet.rejoin("r1");
    basin.put("l1", "raw/l1/c", "c");
    for (name, span) in
        [("raw/r1/a", first..second), ("raw/r1/b", second..third), ("joined", third..f64::MAX)]
    {
        basin.run("l1", &format!("get {name} --timeout 1m")).exits(0);
        let made = list("l1", name).json()["answer"][0]["made_s"].as_f64().unwrap();
        assert!(span.contains(&made), "{name} was made at {made}, and not in {span:?}");
    }
    let span = format!("--since sol0+{second}s --before sol0+{third}s");
    assert_eq!(list("l1", &span).names(), ["raw/r1/b"]);
    basin.run("l1", "lineage joined").says("sol 0 ");
    basin.run("l1", "ls raw/").says("sol 0 ");
    basin.run("l1", "ls --since noon").exits(2).says("is not a mission time");
}
