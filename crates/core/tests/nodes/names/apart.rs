//! Raw data that is put twice in a fleet of few landers, and rests on nodes that have none in common.

use std::sync::Arc;

use corvid_core::fleet::{Fleet, Role};
use corvid_core::ids::NodeId;
use corvid_core::io::Command;
use corvid_core::ledger::ShardKey;
use corvid_core::node::inspect::Unreadable;
use corvid_core::time::MINUTE;

use super::{MAP, pass, read};
use crate::bench::{Bench, NODES};

fn link_in_a_row(bench: &mut Bench, nodes: &[usize]) {
    for pair in nodes.windows(2) {
        bench.link(pair[0], pair[1]);
    }
}

/// Puts the name on each of the two, and gives the packs time to come to rest.
fn put_twice(bench: &mut Bench, makers: [usize; 2]) {
    bench.put(makers[0], MAP, "first");
    bench.put(makers[1], MAP, "other");
    pass(bench, 1);
}

/// Only messages pass meanwhile. A pack that moved on could meet the other by luck.
fn talk(bench: &mut Bench, hours: u64) {
    let pairs = || (0..NODES).flat_map(|from| (0..NODES).map(move |to| (from, to)));
    for _ in 0..hours * 12 {
        bench.wait(5 * MINUTE);
        while pairs().any(|(from, to)| bench.deliver(from, to)) {}
    }
}

fn assert_flagged(bench: &mut Bench, readers: [usize; 2]) {
    talk(bench, 5);
    assert_eq!(readers.map(|node| read(bench, node, MAP)), [Err(Unreadable::Ambiguous); 2]);
}

fn count(bench: &Bench, pick: fn(ShardKey) -> bool) -> usize {
    bench.hosts[0].node.ledger().shards().filter(|&(key, _)| pick(key)).count()
}

#[test]
fn landers_that_meet_only_through_rovers_compare_their_data() {
    let mut bench = Bench::new();
    link_in_a_row(&mut bench, &[0, 2, 3, 4, 5, 1]);
    put_twice(&mut bench, [2, 5]);
    assert_flagged(&mut bench, [0, 1]);
}

#[test]
fn data_that_cannot_drain_is_compared_with_data_that_has() {
    let mut bench = Bench::new();
    let mut fleet = Fleet::clone(&bench.fleet);
    fleet.nodes[2].role = Role::Lander;
    bench.fleet = Arc::new(fleet);
    for node in 0..NODES {
        bench.restart(node, bench.hosts[node].disk.clone());
    }
    link_in_a_row(&mut bench, &[0, 1, 3, 4, 5, 2]);
    put_twice(&mut bench, [0, 5]);
    assert_flagged(&mut bench, [0, 2]);
}

#[test]
fn rovers_compare_their_data_once_every_lander_is_retired() {
    let mut bench = Bench::new();
    link_in_a_row(&mut bench, &[2, 3]);
    link_in_a_row(&mut bench, &[4, 5]);
    put_twice(&mut bench, [2, 5]);
    bench.link(3, 4);
    for lander in 0..2 {
        bench.command(2, Command::Retire(NodeId(lander))).unwrap();
    }
    assert_flagged(&mut bench, [2, 5]);
}

#[test]
fn data_that_never_reaches_a_lander_is_compared_too() {
    for rival in [0, 2] {
        let mut bench = Bench::new();
        for pair in [0, 2, 4] {
            bench.link(pair, pair + 1);
        }
        put_twice(&mut bench, [rival, 5]);
        link_in_a_row(&mut bench, &[1, 2, 3, 4]);
        talk(&mut bench, 48);
        assert_flagged(&mut bench, [rival, 5]);
    }
}

#[test]
fn so_is_data_whose_only_lander_has_gone_silent() {
    let mut bench = Bench::new();
    bench.link(0, 5);
    bench.link(1, 2);
    put_twice(&mut bench, [2, 5]);
    bench.cut(0, 5);
    link_in_a_row(&mut bench, &[2, 3, 4, 5]);
    talk(&mut bench, 96);
    assert_flagged(&mut bench, [2, 5]);
}

#[test]
fn data_that_drains_costs_no_stem_and_names_that_tell_their_rover_no_roll() {
    let mut bench = Bench::new();
    link_in_a_row(&mut bench, &[0, 2, 3, 4, 5, 1, 0]);
    for is_cut in [false, true] {
        if is_cut {
            bench.cut(0, 1);
        }
        for rover in [2, 5] {
            bench.put(rover, &format!("raw/node-{rover}/{is_cut}"), "frame");
        }
        pass(&mut bench, 6);
        let stems = count(&bench, |key| matches!(key, ShardKey::Stems(_)));
        assert_eq!(stems, if is_cut { 2 } else { 0 });
        assert_eq!(count(&bench, |key| matches!(key, ShardKey::Roll(..))), 0);
    }
}
