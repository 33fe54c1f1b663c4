//! A repeat of a saved put costs a record, and is as safe as a new copy.

use std::collections::BTreeSet;

use corvid_core::ids::{Hash, NodeId, PackId};
use corvid_core::io::{Command, Event, Refusal, Staged};
use corvid_core::pack::Blob;
use corvid_core::time::MINUTE;

use super::{ROVER, is_kept_in_the_end, is_unsaved, put_again, release_on};
use crate::bench::{Bench, NODES};
use crate::known_issues::isolate;

pub fn pass(bench: &mut Bench) {
    for _ in 0..24 {
        bench.wait(5 * MINUTE);
        bench.drain();
    }
}

pub fn squeeze(bench: &mut Bench, node: usize) {
    for free_bytes in [0, 10_000_000_000] {
        bench.handle(node, Event::Disk { metadata_bytes: 0, free_bytes });
    }
}

pub fn has(bench: &Bench, node: usize) -> bool {
    bench.hosts[node].node.locate("raw/1").is_some()
}

pub fn packs(bench: &Bench) -> BTreeSet<PackId> {
    let copies = bench.hosts.iter().flat_map(|host| host.node.inspect(0).copies("raw/1"));
    copies.map(|copy| copy.extent.pack).collect()
}

/// The landers keep `raw/1`, and the rover has it in its cache or not at all.
pub fn drained(is_cached: bool) -> Bench {
    let mut bench = Bench::new();
    bench.link_all();
    put_again(&mut bench);
    pass(&mut bench);
    for rover in (2..NODES).filter(|&it| it != ROVER || !is_cached) {
        squeeze(&mut bench, rover);
    }
    assert_eq!(has(&bench, ROVER), is_cached);
    bench
}

pub fn is_saved(bench: &Bench) -> bool {
    match has(bench, ROVER) {
        true => !is_unsaved(bench),
        false => bench.hosts[ROVER].node.inspect(0).saved_elsewhere("raw/1").is_some(),
    }
}

fn put_with(bench: &mut Bench, priority: u8, site: Option<&str>) -> Result<(), Refusal> {
    let blob = Blob { hash: Hash::of(b"one"), size: 1000, tree: false };
    let attributes = Vec::from_iter(site.map(|site| ("site".into(), site.into())));
    let put = Command::Put { name: "raw/1".into(), bytes: Staged(0), blob, priority, attributes };
    bench.command(ROVER, put)?;
    bench.command(ROVER, Command::Flush).map(drop)
}

#[test]
fn a_saved_put_is_repeated_without_a_copy_and_is_saved_once_a_keeper_confirms() {
    for is_cached in [true, false] {
        let mut bench = drained(is_cached);
        let first = packs(&bench);
        for round in 0..4 {
            isolate(&mut bench, ROVER);
            if round == 2 {
                bench.restart(ROVER, bench.hosts[ROVER].disk.clone());
            }
            (0..3).for_each(|_| put_again(&mut bench));
            assert!(!is_saved(&bench));
            bench.link_all();
            pass(&mut bench);
            assert!(is_saved(&bench));
            assert_eq!(packs(&bench), first, "cached: {is_cached}, round {round}");
        }
    }
}

#[test]
fn a_repeat_outlives_a_release_that_had_not_heard_of_it_but_not_the_next() {
    for case in 0..16 {
        let [is_cached, are_full, restarts, is_second] = [1, 2, 4, 8].map(|bit| case & bit != 0);
        let mut bench = drained(is_cached);
        if is_second {
            put_again(&mut bench);
            pass(&mut bench);
        }
        isolate(&mut bench, ROVER);
        release_on(&mut bench, 0);
        pass(&mut bench);
        if are_full {
            (0..2).for_each(|lander| squeeze(&mut bench, lander));
            assert!(!has(&bench, 0) && !has(&bench, 1));
        }
        put_again(&mut bench);
        squeeze(&mut bench, ROVER);
        if restarts {
            bench.restart(ROVER, bench.hosts[ROVER].disk.clone());
        }
        assert!(is_kept_in_the_end(&mut bench) && is_saved(&bench), "case {case}");
        assert!(bench.hosts.iter().all(|it| !it.node.inspect(0).is_released("raw/1")));
        release_on(&mut bench, 1);
        assert!(bench.run_until(|it| packs(it).is_empty()), "case {case}");
    }
}

#[test]
fn a_repeat_keeps_its_bytes_until_the_keepers_have_read_theirs() {
    for found in [Some(false), None] {
        let mut bench = drained(false);
        bench.is_sound = found;
        put_again(&mut bench);
        pass(&mut bench);
        assert!(has(&bench, ROVER) && !is_saved(&bench));
        bench.is_sound = Some(true);
        for lander in (0..2).filter(|_| found.is_none()) {
            bench.restart(lander, bench.hosts[lander].disk.clone());
        }
        bench.link_all();
        pass(&mut bench);
        assert!(!has(&bench, ROVER) && is_saved(&bench), "{found:?}");
    }
}

#[test]
fn a_release_covers_a_repeat_that_it_has_heard_of() {
    let mut bench = drained(true);
    put_again(&mut bench);
    bench.drain();
    release_on(&mut bench, 3);
    assert!(bench.run_until(|it| packs(it).is_empty()));
}

#[test]
fn a_repeat_does_not_undo_the_release_of_other_data_in_its_pack() {
    let mut bench = Bench::new();
    bench.put(ROVER, "raw/2", "two");
    put_again(&mut bench);
    bench.link_all();
    pass(&mut bench);
    bench.command(0, Command::Release { prefixes: vec![], names: vec!["raw/2".into()] }).unwrap();
    for _ in 0..3 {
        pass(&mut bench);
        put_again(&mut bench);
    }
    pass(&mut bench);
    assert!(bench.hosts[0].node.inspect(0).is_released("raw/2"));
    assert_eq!(packs(&bench).len(), 2);
}

#[test]
fn a_repeat_repairs_data_whose_copies_are_gone_whether_or_not_its_node_knows() {
    let faults: [fn(&mut Bench, usize); 3] = [
        |bench, lander| bench.restart(lander, Default::default()),
        |bench, lander| bench.handle(lander, Event::Rotten(packs(bench).pop_first().unwrap())),
        |bench, lander| _ = bench.command(2, Command::Retire(NodeId(lander as u16))).unwrap(),
    ];
    for (number, fault) in faults.into_iter().enumerate() {
        for is_known in [false, true] {
            let mut bench = drained(false);
            (0..NODES).for_each(|node| isolate(&mut bench, node));
            (0..2).for_each(|lander| fault(&mut bench, lander));
            let alive = if number == 2 { 2..NODES } else { 0..NODES };
            if is_known {
                bench.link_among(alive.clone());
                pass(&mut bench);
            }
            put_again(&mut bench);
            bench.link_among(alive.clone());
            pass(&mut bench);
            let holders = alive.filter(|&node| has(&bench, node)).count();
            assert!(holders >= 2 && is_saved(&bench), "fault {number}, known: {is_known}");
        }
    }
}

#[test]
fn a_repeat_with_a_higher_priority_has_it_and_one_with_none_keeps_it() {
    for is_saved in [false, true] {
        let mut bench = Bench::new();
        put_with(&mut bench, 1, None).unwrap();
        if is_saved {
            bench.link_all();
            pass(&mut bench);
        }
        (0..2).for_each(|_| put_with(&mut bench, 9, None).unwrap());
        let view = bench.hosts[ROVER].node.inspect(0);
        assert_eq!((view.datasets("raw/1")[0].priority, packs(&bench).len()), (9, 2));
        let blob = view.datasets("raw/1")[0].item.blob;
        assert_eq!(view.priority_of_put("raw/1", blob, None), Ok(9));
        let refusal = Refusal::HigherPriority("raw/1".into(), 9);
        assert_eq!(view.priority_of_put("raw/1", blob, Some(4)), Err(refusal));
    }
}

#[test]
fn what_a_repeat_adds_to_data_that_has_left_takes_effect() {
    for (priority, site, copies) in [(3, "ridge", 1), (9, "ridge", 2), (3, "crater", 2)] {
        let mut bench = Bench::new();
        bench.link_all();
        put_with(&mut bench, 3, Some("ridge")).unwrap();
        pass(&mut bench);
        squeeze(&mut bench, ROVER);
        put_with(&mut bench, priority, Some(site)).unwrap();
        pass(&mut bench);
        assert_eq!(packs(&bench).len(), copies, "{priority} {site}");
    }
}
