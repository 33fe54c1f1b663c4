//! Seals by a client that knows how many frames it has put.

use std::collections::BTreeSet;

use super::*;

fn seal_counted(bench: &mut Bench, prefix: &str, count: u32) -> Result<Reply, Refusal> {
    bench.command(ROVER, Command::SealCounted { prefix: prefix.into(), count })
}

fn sealed(names: &[&str]) -> Result<Reply, Refusal> {
    Ok(Reply::Sealed(names.iter().map(|&name| name.into()).collect()))
}

fn must_wait(outcome: Result<Reply, Refusal>) -> bool {
    matches!(outcome, Err(Refusal::Incomplete { .. }))
}

#[test]
fn a_new_disk_waits_for_no_absent_node_once_it_has_all_its_names() {
    let mut bench = Bench::new();
    bench.link_among(0..4);
    bench.link(0, ROVER);
    bench.put(ROVER, "raw/1", "one");
    rest(&mut bench);
    bench.restart(ROVER, Disk::new());
    bench.link(0, ROVER);
    bench.put(ROVER, "raw/2", "two");
    rest(&mut bench);
    assert!(matches!(seal(&mut bench), Err(Refusal::Incomplete { .. })), "node 4 is away");
    assert_eq!(seal_counted(&mut bench, "raw/", 2), sealed(&["raw/1", "raw/2"]));
}

#[test]
fn a_loss_that_no_node_in_reach_knows_of_makes_no_seal_short() {
    for is_snapshot in [false, true] {
        let mut bench = Bench::new();
        bench.put(ROVER, "other", "text");
        let old = if is_snapshot { bench.hosts[ROVER].disk.clone() } else { Disk::new() };
        bench.put(ROVER, "raw/1", "one");
        bench.link(4, ROVER);
        rest(&mut bench);
        bench.restart(ROVER, old);
        bench.link_among(0..4);
        bench.link(0, ROVER);
        bench.put(ROVER, "raw/2", "two");
        for _ in 0..2 {
            rest(&mut bench);
            assert!(must_wait(seal_counted(&mut bench, "raw/", 2)));
        }
        bench.link(4, 0);
        rest(&mut bench);
        // The first try after the news asks for the names.
        let _ = seal_counted(&mut bench, "raw/", 2);
        rest(&mut bench);
        assert_eq!(seal_counted(&mut bench, "raw/", 2), sealed(&["raw/1", "raw/2"]));
    }
}

#[test]
fn neither_the_data_of_another_node_nor_an_inner_list_makes_up_the_count() {
    let mut bench = Bench::new();
    bench.link(4, ROVER);
    bench.put(4, "raw/theirs", "theirs");
    bench.put(ROVER, "raw/a/1", "one");
    rest(&mut bench);
    seal_counted(&mut bench, "raw/a/", 1).unwrap();
    bench.put(ROVER, "raw/a/.sealed", "raw/a/1");
    assert!(must_wait(seal_counted(&mut bench, "raw/", 2)));
    let all = sealed(&["raw/a/.sealed", "raw/a/1", "raw/theirs"]);
    assert_eq!(seal_counted(&mut bench, "raw/", 1), all);
}

#[test]
fn a_short_seal_that_stands_is_not_confirmed() {
    let mut bench = lose_a_frame_unnoticed();
    seal(&mut bench).unwrap();
    let refusal = seal_counted(&mut bench, "raw/", 2).unwrap_err().to_string();
    assert!(refusal.contains("sealed already, with 1 of the 2"), "{refusal}");
    assert_eq!(seal_counted(&mut bench, "raw/", 1), sealed(&["raw/2"]));
}

#[test]
fn nor_is_one_whose_list_is_long_enough_by_the_data_of_another_node() {
    let mut bench = Bench::new();
    bench.put(ROVER, "raw/1", "one");
    bench.put(4, "raw/theirs", "theirs");
    bench.command(4, Command::SealCounted { prefix: "raw/".into(), count: 1 }).unwrap();
    bench.link_all();
    rest(&mut bench);
    let refusal = seal_counted(&mut bench, "raw/", 1).unwrap_err().to_string();
    assert!(refusal.contains("sealed already, with 0 of the 1"), "{refusal}");
}

#[test]
fn a_wrong_count_is_refused_though_the_prefix_is_sealed() {
    let mut bench = Bench::new();
    bench.link_all();
    bench.put(4, "raw/theirs", "theirs");
    bench.put(ROVER, "raw/1", "one");
    bench.put(ROVER, "raw/2", "two");
    rest(&mut bench);
    let all = seal_counted(&mut bench, "raw/", 2);
    assert!(seal_counted(&mut bench, "raw/", 1).is_err());
    assert!(seal_counted(&mut bench, "raw/", 3).is_err());
    assert_eq!(seal_counted(&mut bench, "raw/", 2), all);
}

/// A rover or lander goes through puts, repeats, releases and one loss at a time.
#[test]
fn a_true_count_is_met_in_the_end_and_never_by_a_short_list() {
    let pass = |bench: &mut Bench, hours: u64| {
        let end = bench.now + hours * HOUR;
        bench.run_until(|it| it.now >= end);
    };
    for seed in 0..8 {
        let (mut bench, mut rng) = (Bench::new(), StdRng::seed_from_u64(seed));
        let me = if seed % 3 == 0 { 1 } else { ROVER };
        let (mut own, mut backup) = (BTreeSet::new(), Disk::new());
        for _ in 0..14 {
            for (a, b) in Vec::from_iter(bench.lanes.keys().copied()) {
                bench.cut(a, b);
            }
            for _ in 0..6 {
                bench.link(rng.random_range(0..NODES), rng.random_range(0..NODES));
            }
            let name = format!("raw/{}", rng.random_range(0..6));
            match rng.random_range(0..8) {
                0..=2 => {
                    bench.put(me, &name, &name);
                    own.insert(name);
                }
                3 => bench.put(4, &name, &name),
                4 | 5 => {
                    _ = bench.command(0, Command::Release { prefixes: vec![], names: vec![name] })
                }
                6 => backup = bench.hosts[me].disk.clone(),
                _ => {
                    bench.link_all();
                    pass(&mut bench, 8);
                    bench.restart(me, backup.clone());
                }
            }
            pass(&mut bench, 1);
        }
        let sealed = (0..5).find_map(|_| {
            let count = own.len() as u32;
            let outcome = bench.command(me, Command::SealCounted { prefix: "raw/".into(), count });
            bench.link_all();
            pass(&mut bench, 12);
            outcome.ok()
        });
        let Some(Reply::Sealed(names)) = sealed else { panic!("seed {seed} is never sealed") };
        assert!(own.iter().all(|it| names.contains(it)), "seed {seed}: {names:?}");
    }
}
