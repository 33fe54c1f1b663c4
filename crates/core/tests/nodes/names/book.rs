//! No name is forgotten, and a put is the same put in whichever pack it lies.

mod stand_ins;

use corvid_core::ids::{Hash, NodeId, PackId, StartId};
use corvid_core::io::{Command, Event, Order, Refusal, Reply, Sealing, Staged};
use corvid_core::ledger::clocks::Beacon;
use corvid_core::ledger::copies::PackCell;
use corvid_core::ledger::posts::Print;
use corvid_core::ledger::runs::{Runs, digest_of};
use corvid_core::ledger::{SeriesId, Shard, ShardKey};
use corvid_core::pack::Blob;
use corvid_core::record::{Record, RecordKey, Sign};
use corvid_core::time::{HOUR, SOL};

use super::verdicts::run_on_both_sides;
use super::{MAP, order, pass, read, release, task};
use crate::bench::{Bench, Disk, NODES};
use crate::{block, plan};

const ROVER: usize = 5;

/// Restarts the rover on this disk, and with what it has kept beside its keys.
fn replace_disk(bench: &mut Bench, mut disk: Disk) {
    let old = bench.hosts[ROVER].disk.clone();
    disk.extend(old.into_iter().filter(|(key, _)| matches!(key, RecordKey::Sent(_))));
    bench.restart(ROVER, disk);
}

fn rest(bench: &mut Bench) {
    bench.run_until(|_| false);
}

fn seal(bench: &mut Bench, prefix: &str) -> Result<Vec<String>, Refusal> {
    let seal = Sealing { prefix: prefix.into(), empty: false, partial: false };
    bench.command(ROVER, Command::Seal(seal)).map(|reply| match reply {
        Reply::Sealed(names) => names,
        other => panic!("{other:?}"),
    })
}

fn waits(bench: &mut Bench) -> bool {
    matches!(seal(bench, "raw/"), Err(Refusal::Incomplete { .. }))
}

fn is_gone(name: &str) -> impl Fn(&Bench) -> bool {
    move |bench| bench.hosts.iter().all(|host| host.node.locate(name).is_none())
}

fn release_raw(bench: &mut Bench) {
    bench.command(0, Command::Release { prefixes: vec!["raw/".into()], names: vec![] }).unwrap();
}

/// Makes the rover delete all that it may.
fn evict(bench: &mut Bench) {
    for free_bytes in [0, 10_000_000_000] {
        bench.handle(ROVER, Event::Disk { metadata_bytes: 0, free_bytes });
    }
}

#[test]
fn a_seal_lists_a_name_however_many_have_left_since() {
    let mut bench = Bench::new();
    bench.put(ROVER, "raw/0", "zero");
    bench.command(ROVER, Command::Flush).unwrap();
    for k in 0..42_000 {
        bench.put(ROVER, &format!("other/{k}"), "text");
    }
    for (a, b) in [(0, 1), (0, ROVER)] {
        bench.link(a, b);
    }
    pass(&mut bench, 2);
    // Each takes about a third of so large a cache.
    (0..30).for_each(|_| evict(&mut bench));
    assert!(["raw/0", "other/41999"].iter().all(|it| bench.hosts[ROVER].node.locate(it).is_none()));
    assert!(matches!(bench.try_put(ROVER, "raw/0", "other"), Err(Refusal::NameTaken(_))));
    bench.put(ROVER, "raw/1", "one");
    assert_eq!(seal(&mut bench, "raw/").unwrap(), ["raw/0", "raw/1"]);
}

#[test]
fn a_name_that_is_used_again_long_after_its_release_is_flagged() {
    let mut bench = Bench::new();
    bench.link_all();
    bench.put(2, "raw/1", "first");
    pass(&mut bench, 1);
    release(&mut bench, "raw/1", NODES);
    for _ in 0..3 {
        rest(&mut bench);
    }
    assert!(bench.try_put(0, "raw/1", "second").is_err());
    bench.put(ROVER, "raw/1", "second");
    pass(&mut bench, 2);
    assert!(bench.hosts.iter().all(|host| host.node.inspect(0).has_flag("raw/1")));
}

#[test]
fn a_folder_and_its_own_archive_under_one_name_are_flagged() {
    for (tree, is_released) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut bench = Bench::new();
        let blob = Blob { hash: Hash::of(b"archive"), size: 1000, tree };
        let (name, attributes) = ("raw/1".into(), Vec::new());
        let put = Command::Put { name, bytes: Staged(0), blob, priority: 5, attributes };
        bench.command(2, put).unwrap();
        bench.link_all();
        if is_released {
            pass(&mut bench, 1);
            release(&mut bench, "raw/1", NODES);
        }
        bench.put(ROVER, "raw/1", "archive");
        let is_flagged = |it: &Bench| it.hosts[0].node.inspect(it.now).has_flag("raw/1");
        assert_eq!(bench.run_until(is_flagged), tree, "released: {is_released}");
    }
}

/// The rover has offered `raw/1` to node 4, which has stored it or not. It then meets the others with
/// this disk, and takes `raw/2`.
fn lose_a_frame(is_stored: bool, is_restored: bool) -> Bench {
    let mut bench = Bench::new();
    let backup = if is_restored { bench.hosts[ROVER].disk.clone() } else { Disk::new() };
    bench.put(ROVER, "raw/1", "one");
    bench.command(ROVER, Command::Flush).unwrap();
    bench.messages_of_a_meeting(ROVER, 4);
    assert!(!is_stored || bench.transfer(ROVER, 4));
    replace_disk(&mut bench, backup);
    bench.link_among(0..4);
    bench.link(0, ROVER);
    bench.put(ROVER, "raw/2", "two");
    pass(&mut bench, 1);
    bench
}

#[test]
fn a_seal_after_a_wipe_or_restore_lists_what_only_an_absent_node_has() {
    for is_restored in [false, true] {
        let mut bench = lose_a_frame(true, is_restored);
        assert!(waits(&mut bench), "the list is short");
        pass(&mut bench, 40);
        assert!(waits(&mut bench), "the list is short");
        bench.link(4, 0);
        pass(&mut bench, 1);
        assert_eq!(seal(&mut bench, "raw/").unwrap(), ["raw/1", "raw/2"]);
    }
}

#[test]
fn a_seal_waits_no_longer_once_every_node_has_shown_that_it_lacks_the_lost_pack() {
    let mut bench = lose_a_frame(false, false);
    assert!(waits(&mut bench));
    bench.link(4, 0);
    pass(&mut bench, 2);
    assert_eq!(seal(&mut bench, "raw/").unwrap(), ["raw/2"]);
}

/// The rover offers `raw/1` to these nodes, and loses its disk. Node 3 then stays away.
fn seal_after_offers(to: &[usize], meanwhile: impl FnOnce(&mut Bench)) -> Option<Vec<String>> {
    let mut bench = Bench::new();
    bench.put(ROVER, "raw/1", "one");
    bench.command(ROVER, Command::Flush).unwrap();
    for &peer in to {
        bench.messages_of_a_meeting(ROVER, peer);
    }
    meanwhile(&mut bench);
    replace_disk(&mut bench, Disk::new());
    bench.link(0, ROVER);
    bench.link(4, ROVER);
    bench.put(ROVER, "raw/2", "two");
    for _ in 0..2 {
        pass(&mut bench, 1);
        waits(&mut bench);
    }
    seal(&mut bench, "raw/").ok()
}

#[test]
fn a_seal_waits_only_for_the_starts_that_were_offered_the_lost_pack() {
    assert_eq!(seal_after_offers(&[4], |_| ()).expect("it waits for node 3"), ["raw/2"]);
    let take = |bench: &mut Bench| assert!(bench.transfer(ROVER, 4));
    assert_eq!(seal_after_offers(&[4], take).unwrap(), ["raw/1", "raw/2"]);
    assert_eq!(seal_after_offers(&[3, 4], |_| ()), None);
}

#[test]
fn but_for_all_if_one_of_those_may_have_passed_it_on_and_forgotten() {
    let pass_on_and_forget = |bench: &mut Bench| {
        let backup = bench.hosts[4].disk.clone();
        assert!(bench.transfer(ROVER, 4));
        bench.cut(ROVER, 4);
        bench.link(4, 1);
        pass(bench, 1);
        assert!(bench.hosts[1].node.locate("raw/1").is_some());
        bench.restart(4, backup);
    };
    assert_eq!(seal_after_offers(&[4], pass_on_and_forget), None);
}

#[test]
fn a_seal_waits_for_an_absent_node_until_that_is_retired() {
    let mut bench = lose_a_frame(true, false);
    let lost_at = bench.now;
    while bench.now < lost_at + 2 * bench.fleet.silence {
        bench.restart(ROVER, bench.hosts[ROVER].disk.clone());
        bench.link(0, ROVER);
        pass(&mut bench, 10);
        assert!(waits(&mut bench));
    }
    bench.command(0, Command::Retire(NodeId(4))).unwrap();
    pass(&mut bench, 2);
    // What it has found out holds over a restart.
    bench.restart(ROVER, bench.hosts[ROVER].disk.clone());
    bench.messages_of_a_meeting(ROVER, 0);
    assert_eq!(seal(&mut bench, "raw/").unwrap(), ["raw/2"]);
}

#[test]
fn a_seal_waits_as_long_for_an_absent_keeper_that_is_known_and_names_it() {
    let mut bench = Bench::new();
    bench.put(ROVER, "raw/1", "one");
    bench.link(ROVER, 4);
    bench.link_among(0..4);
    pass(&mut bench, 1);
    bench.messages_of_a_meeting(4, 0);
    bench.cut(4, 0);
    replace_disk(&mut bench, Disk::new());
    bench.link(0, ROVER);
    bench.put(ROVER, "raw/2", "two");
    pass(&mut bench, 100);
    let refusal = seal(&mut bench, "raw/").unwrap_err().to_string();
    assert!(refusal.contains("node-4 has yet to tell") && refusal.contains("retire"), "{refusal}");
    bench.link(4, 0);
    pass(&mut bench, 1);
    assert_eq!(seal(&mut bench, "raw/").unwrap(), ["raw/1", "raw/2"]);
}

/// The rover has saved `raw/1` on the landers. Nodes 3 and 4 have not heard of that.
fn save_a_frame_apart(bench: &mut Bench) {
    bench.link(0, 1);
    bench.link(0, ROVER);
    bench.put(ROVER, "raw/1", "one");
    pass(bench, 1);
}

fn assert_that_a_seal_waits_for_that_frame(bench: &mut Bench) {
    bench.link_among(3..NODES);
    bench.put(ROVER, "raw/2", "two");
    pass(bench, 1);
    assert!(waits(bench), "the list is short");
    bench.link_all();
    pass(bench, 1);
    assert_eq!(seal(bench, "raw/").unwrap(), ["raw/1", "raw/2"]);
}

#[test]
fn a_clock_that_is_set_right_does_not_end_the_wait_of_a_seal() {
    let mut bench = Bench::new();
    bench.wait(10 * SOL);
    save_a_frame_apart(&mut bench);
    let mut disk = bench.hosts[ROVER].disk.clone();
    disk.retain(|key, _| matches!(key, RecordKey::Sent(_)));
    bench.restart_with_wall(ROVER, disk, 0);
    assert_that_a_seal_waits_for_that_frame(&mut bench);
}

#[test]
fn a_seal_waits_for_what_a_release_without_a_list_had_sent() {
    for has_left in [false, true] {
        let mut bench = Bench::new();
        save_a_frame_apart(&mut bench);
        if has_left {
            evict(&mut bench);
        }
        let mut disk = bench.hosts[ROVER].disk.clone();
        disk.retain(|key, _| !matches!(key, RecordKey::Sent(_)));
        bench.restart(ROVER, disk);
        replace_disk(&mut bench, Disk::new());
        assert_that_a_seal_waits_for_that_frame(&mut bench);
    }
}

#[test]
fn a_seal_on_a_wholly_new_disk_waits_if_a_peer_has_met_the_node_before() {
    let mut bench = Bench::new();
    bench.link(4, ROVER);
    pass(&mut bench, 1);
    bench.cut(4, ROVER);
    save_a_frame_apart(&mut bench);
    bench.restart(ROVER, Disk::new());
    bench.restart(ROVER, bench.hosts[ROVER].disk.clone());
    assert_that_a_seal_waits_for_that_frame(&mut bench);
}

/// Wipes each of these nodes in turn, with some hours of these links after each.
fn wipe_in_turn(bench: &mut Bench, nodes: &[usize], links: &[(usize, usize)]) {
    for a in 0..NODES {
        for b in 0..a {
            bench.cut(a, b);
        }
    }
    for &node in nodes {
        bench.restart(node, Disk::new());
        for &(a, b) in links {
            bench.link(a, b);
        }
        pass(bench, 4);
    }
}

/// Enough released raw data for several answers. Gives its names.
fn release_many(bench: &mut Bench, maker: usize) -> Vec<String> {
    let names = Vec::from_iter((0..3_000).map(|k| format!("raw/{k}")));
    for name in &names {
        bench.put(maker, name, "first");
    }
    bench.link_all();
    pass(bench, 1);
    release_raw(bench);
    assert!(bench.run_until_full(|bench| names.iter().all(|name| is_gone(name)(bench))));
    names
}

fn knows_all(bench: &mut Bench, node: usize, names: &[String]) -> bool {
    names.iter().all(|it| matches!(bench.try_put(node, it, "second"), Err(Refusal::NameTaken(_))))
}

#[test]
fn raw_fingerprints_outlive_the_wipe_of_every_holder_in_turn() {
    let (direct, by_a_rover) = ([(0, 1), (0, 2)], [(0, 3), (3, 1)]);
    for (mut bench, links) in
        [(Bench::new(), direct), (Bench::new(), by_a_rover), (Bench::in_a_large_fleet(), direct)]
    {
        let names = release_many(&mut bench, 2);
        wipe_in_turn(&mut bench, &[2, 0, 1, 0], &links);
        assert!((0..2).all(|lander| knows_all(&mut bench, lander, &names)), "{links:?}");
        assert!(
            (0..2).all(|it| bench.hosts[1].node.ledger().found_pages(NodeId(it)).value.is_empty())
        );
        bench.put(ROVER, "raw/1", "second");
        bench.link_all();
        assert!(bench.run_until(|it| it.hosts[ROVER].node.inspect(0).has_flag("raw/1")));
    }
}

fn after_one_release() -> Bench {
    let mut bench = Bench::new();
    bench.link_all();
    bench.put(2, "raw/1", "first");
    pass(&mut bench, 1);
    release_raw(&mut bench);
    assert!(bench.run_until(is_gone("raw/1")));
    bench
}

#[test]
fn a_page_comes_back_within_minutes_though_it_was_only_just_written() {
    let mut bench = after_one_release();
    bench.restart(0, Disk::new());
    bench.link_all();
    let until = bench.now + HOUR / 4;
    bench.run_until(|bench| bench.now >= until);
    assert!(knows_all(&mut bench, 0, &["raw/1".into()]));
}

#[test]
fn they_also_outlive_the_end_of_one_lander_and_then_the_wipe_of_the_last() {
    let mut bench = Bench::new();
    let names = release_many(&mut bench, 2);
    for peer in 0..NODES {
        bench.cut(1, peer);
    }
    pass(&mut bench, 56);
    wipe_in_turn(&mut bench, &[2, 0], &[(0, 2)]);
    assert!(knows_all(&mut bench, 0, &names));
}

#[test]
fn so_they_do_if_their_maker_is_the_last_lander_or_is_lost_too() {
    for (maker, lost) in [(0, &[1][..]), (1, &[1]), (2, &[1, 2])] {
        let mut bench = Bench::new();
        let names = release_many(&mut bench, maker);
        for &node in lost {
            (0..NODES).for_each(|peer| bench.cut(node, peer));
            bench.command(0, Command::Retire(NodeId(node as u16))).unwrap();
        }
        pass(&mut bench, 4);
        let rovers = (2..NODES).filter(|it| !lost.contains(it));
        wipe_in_turn(&mut bench, &[0], &Vec::from_iter(rovers.map(|it| (0, it))));
        assert!(knows_all(&mut bench, 0, &names), "what was put on node {maker} is forgotten");
    }
}

#[test]
fn rovers_replace_a_lost_scribe_once_no_lander_is_left() {
    let mut bench = Bench::new();
    for lander in 0..2 {
        bench.command(2, Command::Retire(NodeId(lander))).unwrap();
    }
    bench.link(4, ROVER);
    let mut tasks = block("t", 1, &[], false);
    tasks.near = Some("node-5".into());
    bench.submit(ROVER, &plan(4..6, vec![tasks]));
    pass(&mut bench, 1);
    let page = RecordKey::Page(bench.hosts[ROVER].node.locate("t/1").unwrap().1.pack);
    bench.link_among(2..NODES);
    bench.command(ROVER, Command::Release { prefixes: vec!["t/".into()], names: vec![] }).unwrap();
    assert!(bench.run_until(is_gone("t/1")));
    for lost in [4, ROVER] {
        (0..NODES).for_each(|peer| bench.cut(lost, peer));
        bench.command(2, Command::Retire(NodeId(lost as u16))).unwrap();
        pass(&mut bench, 3);
    }
    assert!((2..4).all(|rover| bench.hosts[rover].disk.contains_key(&page)));
}

#[test]
fn the_copying_begins_as_soon_as_a_lander_is_retired() {
    let mut bench = after_one_release();
    bench.restart(2, Disk::new());
    bench.link_all();
    for is_retired in [false, true] {
        if is_retired {
            bench.command(0, Command::Retire(NodeId(1))).unwrap();
        }
        let until = bench.now + HOUR / 6;
        bench.run_until(|bench| bench.now >= until);
        let has_page = bench.hosts[2].disk.keys().any(|key| matches!(key, RecordKey::Page(_)));
        assert_eq!(has_page, is_retired, "the maker stands in beside the last lander");
    }
}

#[test]
fn a_late_duplicate_is_compared_though_every_other_node_was_wiped_in_turn() {
    for wrong in [false, true] {
        let mut bench = Bench::new();
        let id = run_on_both_sides(&mut bench, wrong);
        release(&mut bench, MAP, ROVER);
        let links = Vec::from_iter((0..ROVER).flat_map(|a| (0..a).map(move |b| (a, b))));
        wipe_in_turn(&mut bench, &[0, 1, 2, 3, 4], &links);
        bench.link_all();
        pass(&mut bench, 2);
        assert_eq!(bench.hosts[0].node.inspect(0).is_flagged(task(id, 0)), wrong);
        assert_eq!(read(&bench, ROVER, MAP).is_ok(), !wrong);
    }
}

#[test]
fn a_seal_after_a_restart_waits_for_no_absent_node() {
    let mut bench = Bench::new();
    bench.link_among(0..4);
    bench.link(0, ROVER);
    bench.put(ROVER, "raw/1", "one");
    pass(&mut bench, 1);
    evict(&mut bench);
    bench.put(ROVER, "raw/2", "two");
    bench.restart(ROVER, bench.hosts[ROVER].disk.clone());
    bench.messages_of_a_meeting(ROVER, 0);
    assert_eq!(seal(&mut bench, "raw/").unwrap(), ["raw/1", "raw/2"]);
}

#[test]
fn a_page_that_damage_took_is_asked_for() {
    let mut bench = Bench::new();
    bench.link_all();
    bench.put(ROVER, "raw/1", "one");
    pass(&mut bench, 1);
    evict(&mut bench);
    let mut disk = bench.hosts[ROVER].disk.clone();
    assert_eq!(disk.extract_if(.., |key, _| matches!(key, RecordKey::Page(_))).count(), 1);
    bench.restart(ROVER, disk);
    bench.link_all();
    bench.put(ROVER, "raw/2", "two");
    bench.drain();
    assert!(waits(&mut bench));
    pass(&mut bench, 1);
    assert_eq!(seal(&mut bench, "raw/").unwrap(), ["raw/1", "raw/2"]);
}

#[test]
fn a_seal_lists_a_released_name_that_its_node_has_lost() {
    let survivors: [fn(&RecordKey) -> bool; 3] = [
        |key| matches!(key, RecordKey::Sent(_)),
        |key| !matches!(key, RecordKey::Page(_)),
        |_| false,
    ];
    for (case, survives) in survivors.into_iter().enumerate() {
        for mut bench in [Bench::new(), Bench::in_a_large_fleet()] {
            for absent in bench.fleet.clone().ids().skip(NODES) {
                bench.command(0, Command::Retire(absent)).unwrap();
            }
            bench.link_all();
            bench.put(ROVER, "raw/1", "one");
            pass(&mut bench, 1);
            release(&mut bench, "raw/1", NODES);
            bench.wait(30 * SOL);
            let mut disk = bench.hosts[ROVER].disk.clone();
            disk.retain(|key, _| survives(key));
            bench.restart(ROVER, disk);
            bench.link_all();
            bench.put(ROVER, "raw/2", "two");
            pass(&mut bench, 1);
            assert!(waits(&mut bench), "the list is short in case {case}");
            pass(&mut bench, 1);
            assert_eq!(seal(&mut bench, "raw/").unwrap(), ["raw/1", "raw/2"], "case {case}");
        }
    }
}

#[test]
fn a_fleet_that_seals_brings_released_names_back_before_the_next_seal_is_tried() {
    let mut bench = Bench::new();
    bench.link_all();
    for name in ["raw/1", "first/1"] {
        bench.put(ROVER, name, name);
        pass(&mut bench, 1);
    }
    seal(&mut bench, "first/").unwrap();
    release(&mut bench, "raw/1", NODES);
    replace_disk(&mut bench, Disk::new());
    bench.link_all();
    pass(&mut bench, 1);
    assert_eq!(seal(&mut bench, "raw/").unwrap(), ["raw/1"]);
}

#[test]
fn a_seal_leaves_out_a_frame_that_rotted_before_it_left() {
    let mut bench = Bench::new();
    for name in ["raw/1", "raw/2"] {
        bench.put(ROVER, name, name);
        bench.command(ROVER, Command::Flush).unwrap();
    }
    let rot = |bench: &mut Bench, name| {
        let pack = bench.hosts[ROVER].node.locate(name).unwrap().1.pack;
        bench.handle(ROVER, Event::Rotten(pack));
    };
    rot(&mut bench, "raw/1");
    bench.link_all();
    rest(&mut bench);
    rot(&mut bench, "raw/2");
    assert_eq!(seal(&mut bench, "raw/").unwrap(), ["raw/2"], "a gather would wait for it");
    pass(&mut bench, 1);
    assert!(!bench.hosts[ROVER].node.inspect(0).has_flag("raw/.sealed"));
}

/// Restarts the rover as from disk format 1.6, which had neither signs in the list nor generations.
fn upgrade_list(bench: &mut Bench) {
    for node in 0..NODES {
        let mut disk = bench.hosts[node].disk.clone();
        disk.retain(|key, _| !matches!(key, RecordKey::Sent(it) if Sign::is_any(*it)));
        disk.remove(&RecordKey::Clocks);
        bench.restart(node, disk);
    }
}

#[test]
fn an_upgrade_does_not_take_an_unoffered_frame_for_sent() {
    let mut bench = Bench::new();
    save_a_frame_apart(&mut bench);
    bench.cut(0, ROVER);
    let [before, after] = ["raw/2", "raw/3"].map(|name| {
        bench.put(ROVER, name, name);
        bench.command(ROVER, Command::Flush).unwrap();
        bench.hosts[ROVER].node.locate(name).unwrap().1.pack
    });
    bench.handle(ROVER, Event::Rotten(before));
    upgrade_list(&mut bench);
    bench.handle(ROVER, Event::Rotten(after));
    bench.link_all();
    pass(&mut bench, 1);
    assert_eq!(seal(&mut bench, "raw/").unwrap(), ["raw/1"]);
}

#[test]
fn a_seal_waits_after_a_backup_from_before_the_upgrade_is_restored_with_its_list() {
    let mut bench = Bench::new();
    bench.put(ROVER, "other/1", "text");
    bench.command(ROVER, Command::Flush).unwrap();
    let mut backup = bench.hosts[ROVER].disk.clone();
    backup.retain(|key, _| !matches!(key, RecordKey::Sent(_) | RecordKey::Clocks));
    upgrade_list(&mut bench);
    bench.link(4, ROVER);
    pass(&mut bench, 1);
    bench.cut(4, ROVER);
    save_a_frame_apart(&mut bench);
    bench.restart(ROVER, backup);
    assert_that_a_seal_waits_for_that_frame(&mut bench);
}

#[test]
fn results_that_were_released_before_an_upgrade_hold_up_no_seal_after_a_wipe() {
    // Only the twin of a start that has made frames is sure to have made none.
    for is_twin in [true, false] {
        let mut bench = Bench::new();
        save_a_frame_apart(&mut bench);
        let known = bench.hosts[ROVER].node.locate("raw/1").unwrap().1.pack.start;
        let start = if is_twin { known.twin() } else { StartId { nonce: *b"others", ..known } };
        let key = ShardKey::Packs(SeriesId::of(PackId { start, seq: 0 }));
        let swept = Runs::single(0..1, PackCell::default().release(true));
        let record = Record::Shard(key, Shard::Packs(swept.into()));
        for host in &mut bench.hosts {
            host.disk.insert(record.key(), record.clone());
        }
        upgrade_list(&mut bench);
        replace_disk(&mut bench, Disk::new());
        bench.link_among(0..4);
        bench.link(0, ROVER);
        pass(&mut bench, 1);
        assert_eq!(seal(&mut bench, "raw/").ok(), is_twin.then(|| vec!["raw/1".into()]));
    }
}

#[test]
fn a_seal_lists_a_released_name_that_was_lost_before_the_list_began() {
    let mut bench = Bench::new();
    bench.link_all();
    bench.put(ROVER, "raw/1", "one");
    pass(&mut bench, 1);
    release(&mut bench, "raw/1", NODES);
    // After that wipe its peers brought the tokens back, and nothing else.
    let mut disk = bench.hosts[ROVER].disk.clone();
    disk.retain(|key, _| !matches!(key, RecordKey::Sent(_) | RecordKey::Page(_)));
    bench.restart(ROVER, disk);
    assert_that_a_seal_waits_for_that_frame(&mut bench);
}

#[test]
#[should_panic(expected = "the list is short")]
fn a_seal_waits_after_a_restore_that_passes_for_the_upgrade() {
    let mut bench = Bench::new();
    bench.put(ROVER, "other/1", "text");
    let mut backup = bench.hosts[ROVER].disk.clone();
    backup.retain(|key, _| !matches!(key, RecordKey::Sent(_) | RecordKey::Clocks));
    upgrade_list(&mut bench);
    save_a_frame_apart(&mut bench);
    bench.restart(ROVER, backup);
    assert_that_a_seal_waits_for_that_frame(&mut bench);
}

#[test]
fn a_seal_leaves_out_an_unoffered_frame_that_rots_after_an_upgrade_without_a_list() {
    for is_closed in [true, false] {
        let mut bench = Bench::new();
        bench.put(ROVER, "raw/1", "one");
        if is_closed {
            bench.command(ROVER, Command::Flush).unwrap();
        }
        upgrade_list(&mut bench);
        let pack = bench.hosts[ROVER].node.locate("raw/1").unwrap().1.pack;
        bench.handle(ROVER, Event::Rotten(pack));
        bench.put(ROVER, "raw/2", "two");
        bench.link_all();
        pass(&mut bench, 1);
        assert_eq!(seal(&mut bench, "raw/").unwrap(), ["raw/2"], "a gather would wait for it");
    }
}

#[test]
fn it_lists_such_a_frame_if_only_its_receipt_was_lost() {
    let mut bench = Bench::new();
    bench.put(ROVER, "raw/1", "one");
    bench.command(ROVER, Command::Flush).unwrap();
    let pack = bench.hosts[ROVER].node.locate("raw/1").unwrap().1.pack;
    let mut disk = bench.hosts[ROVER].disk.clone();
    disk.retain(|key, _| !matches!(key, RecordKey::Sent(_)));
    bench.messages_of_a_meeting(ROVER, 4);
    assert!(bench.transfer(ROVER, 4));
    bench.hosts[ROVER].disk = disk;
    upgrade_list(&mut bench);
    bench.handle(ROVER, Event::Rotten(pack));
    bench.put(ROVER, "raw/2", "two");
    bench.link_among(0..4);
    bench.link(0, ROVER);
    pass(&mut bench, 1);
    assert!(waits(&mut bench));
    bench.link(0, 4);
    pass(&mut bench, 1);
    assert_eq!(seal(&mut bench, "raw/").unwrap(), ["raw/1", "raw/2"]);
}

#[test]
fn released_results_of_a_start_without_frames_hold_up_no_seal_after_the_upgrade() {
    let mut bench = Bench::new();
    let start = StartId { node: NodeId(ROVER as u16), nonce: *b"before" };
    let key = ShardKey::Packs(SeriesId::of(PackId { start: start.twin(), seq: 0 }));
    let swept = Runs::single(0..1, PackCell::default().release(true));
    let clock = Beacon { start, generation: 0, reading_s: 60, age_s: 0, shelved_s: 0 };
    let records = [Record::Shard(key, Shard::Packs(swept.into())), Record::Clocks(vec![clock])];
    bench.restart(ROVER, records.map(|it| (it.key(), it)).into());
    bench.link(0, ROVER);
    bench.put(ROVER, "raw/1", "one");
    pass(&mut bench, 1);
    assert_eq!(seal(&mut bench, "raw/").unwrap(), ["raw/1"]);
}

/// `raw/1` is backed up in an open pack, and then released. If the rover `restarts` in between, no
/// other node ever hears of that pack.
fn restored_after_a_release(restarts: bool) -> Bench {
    let mut bench = Bench::new();
    bench.put(ROVER, "raw/1", "one");
    let backup = bench.hosts[ROVER].disk.clone();
    if restarts {
        bench.put(ROVER, "raw/2", "two");
        bench.restart(ROVER, bench.hosts[ROVER].disk.clone());
    }
    bench.link_all();
    pass(&mut bench, 1);
    release_raw(&mut bench);
    assert!(bench.run_until(is_gone("raw/1")));
    replace_disk(&mut bench, backup);
    bench
}

#[test]
fn a_restored_disk_brings_no_released_data_back() {
    for restarts in [false, true] {
        let mut bench = restored_after_a_release(restarts);
        bench.link_all();
        assert!(bench.run_until(is_gone("raw/1")), "released data is back");
    }
}

#[test]
fn a_put_after_the_restore_outlives_that_release() {
    for restarts in [false, true] {
        let mut bench = restored_after_a_release(restarts);
        bench.put(ROVER, "raw/1", "one");
        bench.link_all();
        rest(&mut bench);
        let copies = bench.hosts[0].node.inspect(0).copies("raw/1");
        assert!(matches!(&copies[..], [it] if !it.released && !it.unsaved), "{copies:?}");
    }
}

#[test]
fn what_a_later_backup_has_besides_is_not_released_with_it() {
    let mut bench = Bench::new();
    bench.put(ROVER, "raw/1", "one");
    let earlier = bench.hosts[ROVER].disk.clone();
    bench.put(ROVER, "raw/2", "two");
    let later = bench.hosts[ROVER].disk.clone();
    replace_disk(&mut bench, earlier);
    bench.link_all();
    pass(&mut bench, 1);
    release_raw(&mut bench);
    assert!(bench.run_until(is_gone("raw/1")));
    replace_disk(&mut bench, later);
    bench.link_all();
    assert!(!bench.run_until(is_gone("raw/2")));
}

#[test]
fn what_is_moved_out_of_a_rotten_pack_stays_released() {
    let mut bench = Bench::new();
    for name in ["raw/1", "raw/2"] {
        bench.put(ROVER, name, name);
    }
    bench.link_all();
    let plan = bench.submit(0, &plan(0..4, vec![block("t", 1, &["raw/1", "never"], false)]));
    rest(&mut bench);
    release_raw(&mut bench);
    let pack = bench.hosts[0].node.locate("raw/2").unwrap().1.pack;
    bench.handle(0, Event::Salvaged { pack, index: 1, bytes: Staged(0) });
    bench.handle(0, Event::Rotten(pack));
    order(&mut bench, task(plan, 0), Order::Cancel);
    assert!(bench.run_until(is_gone("raw/2")), "it has escaped its release");
}

#[test]
fn so_does_what_is_moved_out_of_a_restored_one_beside_a_new_put() {
    let mut bench = restored_after_a_release(false);
    let pack = bench.hosts[ROVER].node.locate("raw/1").unwrap().1.pack;
    bench.handle(ROVER, Event::Salvaged { pack, index: 0, bytes: Staged(0) });
    bench.handle(ROVER, Event::Rotten(pack));
    bench.put(ROVER, "new/1", "new");
    bench.link_all();
    assert!(bench.run_until(is_gone("raw/1")), "released data is back");
    assert!(bench.hosts[0].node.locate("new/1").is_some());
}

/// A value of a type whose fields are private, from the same fields in a tuple.
fn recast<T: serde::de::DeserializeOwned>(fields: impl serde::Serialize) -> T {
    postcard::from_bytes(&postcard::to_stdvec(&fields).unwrap()).unwrap()
}

/// Restarts the node with these records of disk format 1.5 in place of its book, and then again.
fn upgrade(bench: &mut Bench, node: usize, old: Vec<Record>) {
    let mut disk = bench.hosts[node].disk.clone();
    disk.retain(|key, _| !matches!(key, RecordKey::Page(_)));
    disk.extend(old.iter().map(|record| (record.key(), record.clone())));
    bench.restart(node, disk);
    assert!(old.iter().all(|record| !bench.hosts[node].disk.contains_key(&record.key())));
    bench.restart(node, bench.hosts[node].disk.clone());
}

#[test]
fn the_names_that_an_earlier_format_kept_of_a_node_s_own_data_go_into_the_book() {
    for first in [0, 7] {
        let mut bench = Bench::new();
        let start = &Hash::of(b"text").to_string()[..8];
        let entries =
            ["raw/1.2".into(), format!("raw/1.4\0{start}"), format!("raw/1.5\0{start}\x005 a 3")];
        upgrade(&mut bench, ROVER, vec![Record::Departed(first, entries.map(Box::from).into())]);
        bench.messages_of_a_meeting(ROVER, 0);
        for name in ["raw/1.4", "raw/1.5"] {
            assert!(bench.try_put(ROVER, name, "other").is_err(), "{name}");
        }
        // Earlier numbers were of names that had been forgotten.
        let all = ["raw/1.2", "raw/1.4", "raw/1.5"].map(String::from).to_vec();
        assert_eq!(seal(&mut bench, "raw/").ok(), (first == 0).then_some(all));
        bench.put(ROVER, "raw/1.5", "text");
    }
}

#[test]
fn so_do_the_short_fingerprints_of_what_was_released() {
    for differs in [false, true] {
        let mut bench = Bench::new();
        bench.put(ROVER, "raw/1", if differs { "other" } else { "one" });
        let id = run_on_both_sides(&mut bench, differs);
        let map = task(id, 0);
        let (item, at) = bench.hosts[0].node.locate(MAP).unwrap();
        let (made, short) = (item.lineage().unwrap(), |hash| digest_of(&hash).to_le_bytes());
        let print = (short(item.blob.hash), Print::of(item.blob.hash, made).inputs);
        let prints = recast((0_u64, vec![(0_u32, print)], Vec::<()>::new()));
        let remains = recast(("raw/1", vec![short(Hash::of(b"one"))]));
        let old = vec![
            Record::Prints((made.run.start, id, at.pack), prints),
            Record::Remains(PackId::default(), remains),
        ];
        release(&mut bench, MAP, ROVER);
        for node in 0..ROVER {
            upgrade(&mut bench, node, if node < 2 { old.clone() } else { Vec::new() });
        }
        bench.link_all();
        pass(&mut bench, 2);
        let view = bench.hosts[0].node.inspect(0);
        assert_eq!([view.is_flagged(map), view.has_flag("raw/1")], [differs; 2]);
        assert_eq!(read(&bench, ROVER, MAP).is_ok(), !differs);
    }
}
