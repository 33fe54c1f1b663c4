//! What trades rest on: work is not handed back and forth, and a way home that is lost is forgotten.

use std::sync::Arc;

use corvid_core::ids::TaskId;
use corvid_core::io::Effect;
use corvid_core::plan::BlockDef;
use corvid_core::policy::Figure;
use corvid_core::time::{HOUR, MINUTE, SECOND};
use corvid_core::wire::Message;

use crate::bench::{Bench, Disk};
use crate::{block, plan};

/// The nodes are linked in a ring, and each one's fleet file says that the next is far the fastest.
/// Gives the most handoffs of any task in the first half hour.
fn most_handoffs(ring: &[usize], count: u32) -> u32 {
    let mut bench = Bench::new();
    let pairs = || ring.iter().copied().zip(ring.iter().copied().cycle().skip(1));
    for (node, next) in pairs() {
        for (index, spec) in Arc::make_mut(&mut bench.fleet).nodes.iter_mut().enumerate() {
            spec.speed = if index == next { 1.0 } else { 0.1 };
        }
        bench.restart(node, Disk::new());
    }
    pairs().for_each(|(node, next)| bench.link(node, next));
    let near = Some(format!("node-{}", ring[0]));
    let tasks = block("t", count.into(), &[], false);
    let tasks = BlockDef { near, runtime: 5 * MINUTE, deadline: 100 * HOUR, ..tasks };
    let id = bench.submit(ring[0], &plan(0..4, vec![tasks]));
    bench.slow_jobs = true;
    for _ in 0..90 {
        bench.wait(20 * SECOND);
        bench.drain();
    }
    let ledger = bench.hosts[ring[0]].node.ledger();
    let hops =
        (0..count).map(|index| ledger.task(TaskId { plan: id, index }).unwrap().token.unwrap().hop);
    let most = hops.max().unwrap();

    bench.slow_jobs = false;
    bench.link_all();
    assert!(bench.run_until(|bench| bench.finals.len() == count as usize));
    most
}

#[test]
fn nodes_that_each_think_the_next_faster_pass_a_task_round_only_once() {
    for ring in [&[2, 3][..], &[2, 3, 4]] {
        for count in [60, 240] {
            let most = most_handoffs(ring, count) as usize;
            // Once round shows that the nodes do disagree.
            assert!((ring.len()..=2 * ring.len()).contains(&most), "{ring:?}, {count}: {most}");
        }
    }
}

#[test]
fn a_team_that_is_cut_off_soon_stops_telling_itself_of_a_way_home() {
    for is_cut in [false, true] {
        let mut bench = Bench::new();
        bench.link(0, 1);
        bench.link(1, 2);
        bench.link_among(2..5);
        let waits = BlockDef { deadline: 100 * HOUR, ..block("t", 1, &["never"], false) };
        bench.submit(0, &plan(0..4, vec![waits]));
        for minute in 0..200 {
            if is_cut && minute == 180 {
                bench.cut(1, 2);
            }
            bench.wait(MINUTE);
            bench.drain();
        }
        let effects = bench.hosts[4].node.poll(bench.now + 2 * MINUTE).effects;
        let ways = effects.iter().find_map(|effect| match effect {
            Effect::Send(_, Message::Status { load, .. }) => {
                Some(load.figures.all(Figure::OpenWay).count())
            }
            _ => None,
        });
        assert_eq!(ways, Some(usize::from(!is_cut)));
    }
}
