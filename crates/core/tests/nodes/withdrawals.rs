//! A withdrawal reaches no result that only a losing run made equal to it.

use corvid_core::ids::TaskId;
use corvid_core::io::{Command, Order};
use corvid_core::plan::{BlockDef, PlanDef};
use corvid_core::time::MINUTE;

use crate::bench::Bench;
use crate::{block, plan};

#[test]
fn a_result_is_not_withdrawn_with_a_twin_that_only_its_outvoted_run_equalled() {
    let mut bench = Bench::new();
    bench.slow_jobs = true;
    let on = |node, block| BlockDef { near: Some(format!("node-{node}")), ..block };
    let blocks = vec![on(0, block("mesh", 1, &[], true)), block("map", 1, &["mesh/1"], false)];
    let right = bench.submit(0, &plan(0..4, blocks));
    let twin =
        PlanDef { name: "q".into(), ..plan(4..6, vec![on(5, block("mesh", 1, &[], false))]) };
    let wrong = bench.submit(5, &twin);
    // Both first runs give the same wrong bytes.
    for node in [0, 5] {
        bench.hosts[node].jobs[0].args.push("wrong".into());
        assert!(bench.finish(node, false));
    }
    bench.link(4, 5);
    assert!(bench.run_until(|bench| bench.finals.contains(&TaskId { plan: wrong, index: 0 })));
    bench.link_all();
    for _ in 0..5 {
        bench.wait(MINUTE);
        bench.drain();
    }
    let [mesh, twin] = [right, wrong].map(|plan| TaskId { plan, index: 0 });
    assert!(bench.hosts[0].node.ledger().are_alike(mesh, twin));
    bench.slow_jobs = false;
    bench.run_until(|_| false);
    let order = Order::Withdraw { reason: "wrong bytes".into(), successor: None };
    bench.command(0, Command::Order { plan: wrong, tasks: vec![twin.alone()], order }).unwrap();
    let view = bench.hosts[0].node.inspect(bench.now);
    let result = view.choose("mesh/1", Some(&bench.accepted[&mesh].hash.to_string())).unwrap();
    assert!(view.withdrawal_of(&result).is_none());
    assert!(view.withdrawal(TaskId { index: 1, ..mesh }).is_none());
}
