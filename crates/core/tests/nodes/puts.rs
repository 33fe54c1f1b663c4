//! Putting the same bytes again, beside releases that the node may not have heard of.

mod crossings;
mod renewals;
mod standbys;

use corvid_core::ids::TaskId;
use corvid_core::io::{Command, Event, Refusal, Staged};
use corvid_core::pack::Blob;
use corvid_core::plan::BlockDef;
use corvid_core::record::{Record, RecordKey};
use corvid_core::time::{MINUTE, SECOND};

use crate::bench::Bench;
use crate::{block, plan};

const ROVER: usize = 5;

fn put_again(bench: &mut Bench) {
    bench.put(ROVER, "raw/1", "one");
    bench.command(ROVER, Command::Flush).unwrap();
}

fn release_on(bench: &mut Bench, node: usize) {
    bench.command(node, Command::Release { prefixes: vec!["raw/".into()], names: vec![] }).unwrap();
}

fn is_kept_in_the_end(bench: &mut Bench) -> bool {
    bench.link_all();
    bench.run_until(|_| false);
    bench.hosts.iter().filter(|host| host.node.locate("raw/1").is_some()).count() >= 2
}

fn copies(bench: &Bench) -> usize {
    bench.hosts[ROVER].disk.values().filter(|record| matches!(record, Record::Pack(_))).count()
}

#[test]
fn a_put_that_is_repeated_while_its_copy_is_on_its_way_stores_nothing() {
    let mut bench = Bench::new();
    for _ in 0..5 {
        put_again(&mut bench);
        bench.messages_of_a_meeting(ROVER, 0);
    }
    assert_eq!(copies(&bench), 1);
}

#[test]
fn a_put_that_is_repeated_in_every_cut_stores_nothing() {
    let mut bench = Bench::new();
    for _ in 0..5 {
        put_again(&mut bench);
        bench.messages_of_a_meeting(ROVER, 0);
        bench.cut(ROVER, 0);
    }
    assert_eq!(copies(&bench), 1);
}

#[test]
fn a_put_that_stores_nothing_is_not_undone_by_an_earlier_release() {
    let mut bench = Bench::new();
    put_again(&mut bench);
    bench.messages_of_a_meeting(ROVER, 0);
    release_on(&mut bench, 0);
    put_again(&mut bench);
    assert!(is_kept_in_the_end(&mut bench));
}

#[test]
fn a_put_outlives_the_release_of_a_copy_whose_acknowledgment_was_lost() {
    let mut bench = Bench::new();
    put_again(&mut bench);
    bench.messages_of_a_meeting(ROVER, 0);
    assert!(bench.transfer(ROVER, 0));
    bench.cut(ROVER, 0);
    release_on(&mut bench, 0);
    put_again(&mut bench);
    assert!(is_kept_in_the_end(&mut bench));
}

#[test]
fn the_bytes_of_a_result_cannot_be_put_under_its_name() {
    let mut bench = Bench::new();
    bench.link_all();
    let near = Some("node-0".into());
    let id = bench.submit(0, &plan(0..4, vec![BlockDef { near, ..block("t", 1, &[], false) }]));
    let task = TaskId { plan: id, index: 0 };
    assert!(bench.run_until(|bench| bench.finals.contains(&task)));
    let blob = Blob { hash: bench.accepted[&task].hash, size: 1000, tree: false };
    let put = Command::Put {
        name: "t/1".into(),
        bytes: Staged(0),
        blob,
        priority: 5,
        attributes: vec![],
    };
    assert!(matches!(bench.command(0, put), Err(Refusal::NameTaken(_))));
}

/// The rover's first pack is unreadable, so it stays there. `raw/1` is moved out of it, and saved.
fn saved_beside_a_bad_sector() -> Bench {
    let mut bench = Bench::new();
    put_again(&mut bench);
    let pack = bench.hosts[ROVER].node.locate("raw/1").unwrap().1.pack;
    bench.handle(ROVER, Event::Salvaged { pack, index: 0, bytes: Staged(0) });
    assert!(is_unsaved(&bench));
    bench.hosts[ROVER].disk.remove(&RecordKey::Pack(pack));
    bench.command(ROVER, Command::Flush).unwrap();
    bench.messages_of_a_meeting(ROVER, 0);
    for _ in 0..2 {
        assert!(bench.transfer(ROVER, 0));
    }
    while bench.deliver(0, ROVER) {}
    assert_eq!(bench.hosts[0].node.inspect(0).copies("raw/1").len(), 1);
    bench
}

fn is_unsaved(bench: &Bench) -> bool {
    bench.hosts[ROVER].node.inspect(0).datasets("raw/1")[0].unsaved
}

#[test]
fn what_is_moved_out_of_an_unreadable_pack_is_saved_with_its_new_one() {
    assert!(!is_unsaved(&saved_beside_a_bad_sector()));
}

#[test]
fn a_put_is_not_saved_on_the_word_of_a_copy_that_was_moved_before_it() {
    let mut bench = saved_beside_a_bad_sector();
    put_again(&mut bench);
    assert!(is_unsaved(&bench));
    bench.drain();
    assert!(!is_unsaved(&bench));
    assert_eq!(bench.hosts[ROVER].node.inspect(0).copies("raw/1").len(), 2);
}

/// The lander stores the first copy, and releases it. The rover has heard of neither.
fn repeated_after_an_unheard_release(times: usize) -> Bench {
    let mut bench = Bench::new();
    put_again(&mut bench);
    bench.messages_of_a_meeting(ROVER, 0);
    for _ in 1..times {
        put_again(&mut bench);
        while bench.deliver(ROVER, 0) {}
    }
    assert!(bench.transfer(ROVER, 0));
    release_on(&mut bench, 0);
    put_again(&mut bench);
    bench
}

#[test]
fn a_put_outlives_a_release_while_a_dead_link_has_yet_to_time_out() {
    let mut bench = repeated_after_an_unheard_release(1);
    bench.cut(ROVER, 0);
    assert!(is_kept_in_the_end(&mut bench), "the second put is lost");
}

#[test]
fn a_put_outlives_a_release_whose_news_is_on_its_way() {
    // The answers that were given for earlier puts say nothing of the last.
    for times in 1..4 {
        assert!(is_kept_in_the_end(&mut repeated_after_an_unheard_release(times)), "{times}");
    }
}

#[test]
fn a_put_outlives_an_unheard_release_and_a_restart() {
    let mut bench = repeated_after_an_unheard_release(1);
    bench.restart(ROVER, bench.hosts[ROVER].disk.clone());
    assert!(is_kept_in_the_end(&mut bench));
}

#[test]
fn a_repeated_put_is_saved_with_the_copy_that_was_on_its_way() {
    let mut bench = Bench::new();
    for _ in 0..3 {
        put_again(&mut bench);
        bench.messages_of_a_meeting(ROVER, 0);
    }
    assert!(bench.transfer(ROVER, 0));
    while bench.deliver(0, ROVER) {}
    assert!(!is_unsaved(&bench));
    let is_left = |it: &Record| matches!(it, Record::OpenItem { .. } | Record::Page(..));
    assert!(!bench.hosts[ROVER].disk.values().any(is_left));
}

#[test]
fn a_loop_of_puts_ends_on_a_steady_link_however_long_a_copy_takes() {
    // In steps of the link's delay.
    const TIMEOUT: usize = 5;
    let phases = |steps| (0..TIMEOUT).map(move |phase| (steps, phase));
    for (steps_a_copy, phase) in (1..=2 * TIMEOUT).flat_map(phases) {
        let mut bench = Bench::new();
        bench.messages_of_a_meeting(ROVER, 0);
        let mut copied = 0;
        let is_saved = (0..40 * TIMEOUT).any(|step| {
            if step == 0 || step % TIMEOUT == phase {
                put_again(&mut bench);
            }
            let ((out, packs), (back, _)) = (bench.underway(ROVER, 0), bench.underway(0, ROVER));
            bench.wait(2 * SECOND);
            for _ in 0..out {
                bench.deliver(ROVER, 0);
            }
            for _ in 0..back {
                bench.deliver(0, ROVER);
            }
            copied += packs.min(1);
            if copied == steps_a_copy {
                copied = 0;
                bench.transfer(ROVER, 0);
            }
            !is_unsaved(&bench)
        });
        assert!(is_saved, "{steps_a_copy} {phase}");
    }
}

#[test]
fn a_repeated_put_leaves_within_a_minute_of_an_answer_that_took_long() {
    for stall in [10 * MINUTE, 20 * MINUTE, 60 * MINUTE] {
        let mut bench = Bench::new();
        put_again(&mut bench);
        bench.messages_of_a_meeting(ROVER, 0);
        assert!(bench.transfer(ROVER, 0));
        put_again(&mut bench);
        bench.wait(stall);
        bench.drain();
        bench.wait(MINUTE);
        bench.drain();
        assert!(!is_unsaved(&bench), "after a stall of {stall} ms");
    }
}

#[test]
fn a_release_on_the_same_node_covers_a_repeated_put() {
    let mut bench = Bench::new();
    put_again(&mut bench);
    bench.messages_of_a_meeting(ROVER, 0);
    put_again(&mut bench);
    release_on(&mut bench, ROVER);
    assert!(!is_kept_in_the_end(&mut bench));
}

#[test]
fn a_put_that_rots_seems_lost_while_no_other_copy_is_known() {
    let seems_lost = |bench: &Bench| bench.hosts[ROVER].node.inspect(0).seems_lost("raw/1");
    for is_copied in [false, true] {
        let mut bench = Bench::new();
        assert!(!seems_lost(&bench));
        put_again(&mut bench);
        bench.messages_of_a_meeting(ROVER, 0);
        assert!(!is_copied || bench.transfer(ROVER, 0));
        bench.cut(ROVER, 0);
        let pack = bench.hosts[ROVER].node.locate("raw/1").unwrap().1.pack;
        bench.handle(ROVER, Event::Rotten(pack));
        assert!(seems_lost(&bench));
        bench.messages_of_a_meeting(ROVER, 0);
        assert_eq!(seems_lost(&bench), !is_copied);
        put_again(&mut bench);
        assert!(!seems_lost(&bench));
    }
}

#[test]
fn what_is_moved_out_of_an_unreadable_pack_stays_saved_when_its_new_one_leaves() {
    let mut bench = saved_beside_a_bad_sector();
    let copies = bench.hosts[ROVER].node.inspect(0).copies("raw/1");
    let moved = copies.into_iter().find(|it| it.item.born.is_some()).unwrap().extent.pack;
    bench.link(0, 1);
    bench.drain();
    bench.wait(MINUTE);
    bench.drain();
    bench.handle(ROVER, Event::Disk { metadata_bytes: 0, free_bytes: 0 });
    bench.try_put(ROVER, "raw/2", "two").ok();
    assert!(!bench.hosts[ROVER].node.has_pack(moved));
    assert!(!is_unsaved(&bench), "saved data is listed as unsaved");
}
