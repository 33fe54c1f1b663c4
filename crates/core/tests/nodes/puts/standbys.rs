//! The bytes of a repeated put whose pack has left are a copy like any other.

use corvid_core::ids::NodeId;
use corvid_core::io::{Command, Event};
use corvid_core::record::Record;
use corvid_core::time::{HOUR, MINUTE};

use super::crossings::meet;
use super::renewals::{drained, has, is_saved, packs, pass, squeeze};
use super::{ROVER, put_again, release_on};
use crate::bench::Bench;
use crate::known_issues::isolate;

fn repeated_in_a_cut() -> Bench {
    let mut bench = drained(false);
    isolate(&mut bench, ROVER);
    put_again(&mut bench);
    bench
}

#[test]
fn a_repeat_sends_no_second_copy_however_often_its_node_restarts() {
    let mut bench = drained(false);
    let first = packs(&bench);
    isolate(&mut bench, ROVER);
    for _ in 0..3 {
        put_again(&mut bench);
        bench.restart(ROVER, bench.hosts[ROVER].disk.clone());
        assert!(has(&bench, ROVER) && !is_saved(&bench));
    }
    bench.link_all();
    pass(&mut bench);
    assert!(is_saved(&bench));
    assert_eq!(packs(&bench), first);
    let is_left = |it: &Record| matches!(it, Record::OpenItem { .. } | Record::Standby { .. });
    assert!(!bench.hosts[ROVER].disk.values().any(is_left));
}

#[test]
fn a_pinned_repeat_stays_until_it_is_unpinned_or_raw_data_needs_its_room() {
    for is_unpinned in [true, false] {
        let mut bench = repeated_in_a_cut();
        let pin = |keep| Command::Pin { node: NodeId(5), names: vec!["raw/1".into()], keep };
        bench.command(ROVER, pin(true)).unwrap();
        // No pack crosses in these contacts.
        for lander in [0, 1, 0] {
            bench.messages_of_a_meeting(ROVER, lander);
            bench.cut(ROVER, lander);
        }
        bench.wait(HOUR);
        assert!(has(&bench, ROVER) && is_saved(&bench));
        if is_unpinned {
            bench.command(ROVER, pin(false)).unwrap();
            pass(&mut bench);
        } else {
            bench.limit_room(ROVER, 1_500);
            bench.put(ROVER, "raw/2", "two");
        }
        assert!(!has(&bench, ROVER));
    }
}

#[test]
fn a_pinned_repeat_goes_with_a_release_that_came_after_it() {
    for restarts in [false, true] {
        let mut bench = repeated_in_a_cut();
        let pin = |keep| Command::Pin { node: NodeId(5), names: vec!["raw/1".into()], keep };
        bench.command(ROVER, pin(true)).unwrap();
        for lander in [0, 1, 0] {
            bench.messages_of_a_meeting(ROVER, lander);
            bench.cut(ROVER, lander);
        }
        assert!(has(&bench, ROVER) && is_saved(&bench));
        release_on(&mut bench, 0);
        bench.command(0, pin(false)).unwrap();
        pass(&mut bench);
        (0..2).for_each(|lander| squeeze(&mut bench, lander));
        assert!(!has(&bench, 0) && !has(&bench, 1));
        if restarts {
            bench.restart(ROVER, bench.hosts[ROVER].disk.clone());
        }
        bench.link_all();
        assert!(bench.run_until(|it| packs(it).is_empty()), "restarts: {restarts}");
    }
}

#[test]
fn a_team_mate_can_fetch_a_repeat_in_a_cut() {
    let mut bench = repeated_in_a_cut();
    isolate(&mut bench, 4);
    bench.link(4, ROVER);
    pass(&mut bench);
    assert!(!has(&bench, 4), "nobody has asked for it");
    bench.command(4, Command::Fetch(vec!["raw/1".into()])).unwrap();
    pass(&mut bench);
    assert!(has(&bench, 4));
}

#[test]
fn a_repeat_that_one_keeper_cannot_confirm_travels_once_its_room_is_needed() {
    let mut bench = repeated_in_a_cut();
    isolate(&mut bench, 1);
    bench.link(0, ROVER);
    isolate(&mut bench, 4);
    bench.link(4, ROVER);
    let mut has_travelled = |room| {
        bench.limit_room(ROVER, room);
        for _ in 0..6 {
            bench.wait(5 * MINUTE);
            bench.drain();
        }
        bench.hosts[0].node.inspect(0).copies("raw/1").len() == 2
    };
    assert!(!has_travelled(9_000_000_000));
    assert!(has_travelled(1_500));
    bench.put(ROVER, "raw/2", "two");
}

/// Rover 2 has never had the pack which the second repeat renewed.
#[test]
fn a_second_repeat_outlives_the_releases_before_it() {
    for rots in [false, true] {
        let mut bench = Bench::new();
        put_again(&mut bench);
        for _ in 0..2 {
            meet(&mut bench, &[0, 1, ROVER], 2 * HOUR);
            meet(&mut bench, &[0, 1], HOUR);
            release_on(&mut bench, 0);
            pass(&mut bench);
            (0..2).for_each(|lander| squeeze(&mut bench, lander));
            assert!(!has(&bench, 0) && !has(&bench, 1));
            put_again(&mut bench);
        }
        if rots {
            let pack = packs(&bench).pop_first().unwrap();
            let bytes = corvid_core::io::Staged(0);
            bench.handle(ROVER, Event::Salvaged { pack, index: 0, bytes });
            bench.handle(ROVER, Event::Rotten(pack));
            bench.restart(ROVER, bench.hosts[ROVER].disk.clone());
        }
        bench.messages_of_a_meeting(ROVER, 0);
        bench.wait(HOUR);
        bench.messages_of_a_meeting(ROVER, 0);
        meet(&mut bench, &[2, ROVER], 4 * HOUR);
        assert!(has(&bench, 2));
        assert!(!bench.hosts[2].node.inspect(0).is_released("raw/1"), "rots: {rots}");
        assert!(super::is_kept_in_the_end(&mut bench));
    }
}

#[test]
fn repeats_in_many_starts_leave_few_renewals_and_the_last_outlives_a_release_of_the_rest() {
    for is_cached in [true, false] {
        let mut bench = drained(is_cached);
        let first = packs(&bench).pop_first().unwrap();
        for round in 0..12 {
            // The wall clock is set back at every start.
            bench.restart_with_wall(ROVER, bench.hosts[ROVER].disk.clone(), 0);
            if round == 11 {
                release_on(&mut bench, 0);
            }
            put_again(&mut bench);
            meet(&mut bench, &[0, 1, ROVER], HOUR);
        }
        assert!(bench.hosts[0].node.ledger().pack(first).unwrap().renewals.len() <= 4);
        assert!(super::is_kept_in_the_end(&mut bench));
    }
}
