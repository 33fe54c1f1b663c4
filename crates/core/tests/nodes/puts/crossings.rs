//! Repeated puts, releases, cuts and full disks, in any order.

use std::collections::BTreeSet;

use corvid_core::io::Event;
use corvid_core::time::{HOUR, MINUTE, SECOND};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::renewals::{has, is_saved, packs, pass, squeeze};
use super::{ROVER, is_kept_in_the_end, put_again, release_on};
use crate::bench::{Bench, NODES};
use crate::known_issues::isolate;

fn holders(bench: &Bench) -> usize {
    (0..NODES).filter(|&node| has(bench, node)).count()
}

/// Only these nodes are in touch, for a while.
pub fn meet(bench: &mut Bench, nodes: &[usize], span: u64) {
    (0..NODES).for_each(|node| isolate(bench, node));
    for (&a, &b) in nodes.iter().flat_map(|a| nodes.iter().map(move |b| (a, b))) {
        bench.link(a, b);
    }
    for _ in 0..3 {
        bench.drain();
        bench.wait(span / 3);
    }
    bench.drain();
}

fn act(bench: &mut Bench, rng: &mut StdRng) -> String {
    let [a, b] = [0; 2].map(|_| rng.random_range(0..NODES));
    match rng.random_range(0..10) {
        0..3 => {
            let nodes = BTreeSet::from_iter([a, b, rng.random_range(0..NODES)]);
            let span = [SECOND, MINUTE, HOUR][rng.random_range(0..3)];
            meet(bench, &Vec::from_iter(nodes.clone()), span);
            format!("{nodes:?} meet for {span}")
        }
        3..6 if a != b => {
            (0..NODES).for_each(|node| isolate(bench, node));
            bench.messages_of_a_meeting(a, b);
            let is_sent = bench.transfer(a, b) | bench.transfer(b, a);
            bench.cut(a, b);
            format!("{a} and {b} talk, and send: {is_sent}")
        }
        6 => {
            bench.restart(a, bench.hosts[a].disk.clone());
            format!("{a} restarts")
        }
        7 => {
            meet(bench, &[0, 1, 2, 3, 4], HOUR);
            "all others meet".into()
        }
        _ => {
            squeeze(bench, a);
            format!("{a} is full")
        }
    }
}

fn play(seed: u64) {
    let (mut bench, rng, mut story) = (Bench::new(), &mut StdRng::seed_from_u64(seed), vec![]);
    put_again(&mut bench);
    for _ in 0..rng.random_range(1..3) {
        for _ in 0..rng.random_range(0..12) {
            story.push(act(&mut bench, rng));
        }
        let node = rng.random_range(0..NODES);
        release_on(&mut bench, node);
        story.push(format!("{node} releases"));
        for _ in 0..rng.random_range(0..4) {
            story.push(act(&mut bench, rng));
        }
        put_again(&mut bench);
        story.push("put".into());
        let mut was_saved = false;
        for _ in 0..rng.random_range(0..20) {
            was_saved |= is_saved(&bench);
            story.push(act(&mut bench, rng));
            let disks = Vec::from_iter((0..NODES).filter(|&node| has(&bench, node)));
            assert!(disks.len() > usize::from(was_saved), "seed {seed}: {disks:?} {story:?}");
        }
    }
    bench.link_all();
    (0..4).for_each(|_| pass(&mut bench));
    (0..NODES).for_each(|node| squeeze(&mut bench, node));
    pass(&mut bench);
    assert!(holders(&bench) >= 2, "seed {seed} loses it: {story:?}");
    assert!(is_saved(&bench), "seed {seed} never saves it: {story:?}");
    release_on(&mut bench, rng.random_range(0..NODES));
    assert!(bench.run_until(|it| packs(it).is_empty()), "seed {seed} never frees it: {story:?}");
    assert!(bench.hosts[ROVER].node.inspect(0).is_released("raw/1"), "seed {seed}: {story:?}");
}

#[test]
fn a_put_outlives_every_earlier_release_and_no_later_one() {
    // In the last three a mark crosses a repeat.
    (0..40).chain([132, 734, 1696]).for_each(play);
}

/// Once the repeat reads as saved, any one node loses its disk, or gets an old one back.
fn play_with_a_loss(seed: u64) {
    let (mut bench, rng, mut story) = (Bench::new(), &mut StdRng::seed_from_u64(seed), vec![]);
    put_again(&mut bench);
    story.extend((0..rng.random_range(4..16)).map(|_| act(&mut bench, rng)));
    release_on(&mut bench, rng.random_range(0..NODES));
    story.extend((0..rng.random_range(0..4)).map(|_| act(&mut bench, rng)));
    let victim = rng.random_range(0..NODES);
    let disk = if rng.random() { bench.hosts[victim].disk.clone() } else { Default::default() };
    put_again(&mut bench);
    story.push("put".into());
    while !is_saved(&bench) {
        story.push(act(&mut bench, rng));
    }
    bench.restart(victim, disk);
    story.push(format!("{victim} loses its disk"));
    story.extend((0..rng.random_range(0..12)).map(|_| act(&mut bench, rng)));
    assert!(is_kept_in_the_end(&mut bench), "seed {seed} loses it: {story:?}");
}

#[test]
fn a_saved_repeat_outlives_the_loss_of_any_disk() {
    (0..10).for_each(play_with_a_loss);
}

/// Two rovers confirm the repeat, unaware that the landers have taken their place, and released it.
#[test]
fn a_repeat_outlives_the_keepers_that_confirmed_it() {
    for hears_early in [false, true] {
        let mut bench = Bench::new();
        put_again(&mut bench);
        meet(&mut bench, &[2, ROVER], HOUR);
        bench.handle(ROVER, Event::Disk { metadata_bytes: 0, free_bytes: 0 });
        meet(&mut bench, &[2, 3, ROVER], HOUR);
        squeeze(&mut bench, ROVER);
        assert_eq!([2, 3, ROVER].map(|node| has(&bench, node)), [true, true, false]);
        for (rover, lander) in [(2, 0), (3, 1)] {
            (0..NODES).for_each(|node| isolate(&mut bench, node));
            bench.messages_of_a_meeting(rover, lander);
            assert!(bench.transfer(rover, lander));
            bench.cut(rover, lander);
        }
        meet(&mut bench, &[0, 1], HOUR);
        release_on(&mut bench, 0);
        if hears_early {
            meet(&mut bench, &[0, 1, 4], HOUR);
        }
        (0..2).for_each(|lander| squeeze(&mut bench, lander));
        put_again(&mut bench);
        meet(&mut bench, &[2, 3, ROVER], HOUR);
        squeeze(&mut bench, ROVER);
        assert!(is_saved(&bench));
        if hears_early {
            meet(&mut bench, &[2, 3, 4], HOUR);
            (2..5).for_each(|rover| squeeze(&mut bench, rover));
        }
        assert!(is_kept_in_the_end(&mut bench), "hears early: {hears_early}");
    }
}
