//! Accelerators, for which `/dev/zero` stands in: no other task may write to it.

use crate::support::Basin;

/// `r1` has no device, `r2` has lost a file of its own, and `r3` has four slots.
const FLEET: &str = "
[[node]]
name = 'r1'
role = 'rover'
storage = '200 MB'
slots = 2
[[node]]
name = 'r2'
role = 'rover'
storage = '200 MB'
slots = 2
devices.gpu.paths = ['/dev/zero', '/dev/no-such-gpu']
[[node]]
name = 'r3'
role = 'rover'
storage = '200 MB'
slots = 4
devices.gpu.paths = ['/dev/zero']
[kind.infer]
command = ['sh', '-ec', ': > /dev/zero; date +%s%N; sleep 0.2; date +%s%N']
device = 'gpu'
checks_writes = true
[kind.hold]
command = ['sleep', '600']
device = 'gpu'";

#[test]
fn tasks_take_turns_on_the_only_node_whose_device_is_there() {
    let basin = Basin::with(FLEET);
    basin.submit("r1", "p", &[("t/{1..5}", "infer", "")]).exits(0);
    basin.run("r1", "wait p --timeout 2m").exits(0);
    let span = |k| {
        let times = basin.run("r1", &format!("get t/{k}")).exits(0).out;
        Vec::from_iter(times.lines().map(|it| it.parse::<u64>().unwrap()))
    };
    let mut spans = Vec::from_iter((1..=5).map(span));
    spans.sort();
    assert!(spans.concat().is_sorted(), "{spans:?}");
    basin.submit("r2", "w", &[("w", "infer", "nodes = ['r2']")]).exits(0);
    basin.until("r2", "why w", |ran| ran.mentions("/dev/no-such-gpu cannot be opened"));
    basin.until("r1", "nodes", |ran| ran.mentions("r2 lacks the program"));
    basin.run("r1", "nodes").says("device gpu, for 1 task at a time: r2 and r3");

    basin.submit("r1", "q", &[("u", "infer", "nodes = ['r1']")]).exits(2).says("the device");
    basin.submit("r3", "r", &[("v/{1..2}", "hold", "nodes = ['r3']")]).exits(0);
    basin.until("r3", "why v/1", |ran| {
        [ran, &basin.run("r3", "why v/2")]
            .iter()
            .any(|it| it.mentions("its turn on the device gpu"))
    });
}
