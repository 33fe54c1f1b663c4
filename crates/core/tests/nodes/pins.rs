//! Which of several orders for a name holds, and what pins cost a link.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use corvid_core::fleet::NodeSpec;
use corvid_core::ids::{Hash, NameKey, NodeId, TaskId};
use corvid_core::io::{Command, Event, Order, Reply, Sealing};
use corvid_core::ledger::{Ledger, Shard, ShardKey};
use corvid_core::migrate::frozen::{self, Pin};
use corvid_core::plan::{BlockDef, PlanKey, Repeat, Values};
use corvid_core::record::Record;
use corvid_core::time::{MINUTE, SOL};

use crate::bench::{Bench, NODES};
use crate::{block, plan};

const ON: NodeId = NodeId(5);

fn names(numbers: Range<u32>) -> Vec<String> {
    numbers.map(|number| format!("tiles/{}", Hash::of(&number.to_le_bytes()))).collect()
}

/// Tells whether the order was taken.
fn order(bench: &mut Bench, at: usize, numbers: Range<u32>, keep: bool) -> bool {
    bench.wait(MINUTE);
    bench.command(at, Command::Pin { node: ON, names: names(numbers), keep }).is_ok()
}

/// What every node says of the first name, once all have met.
fn is_pinned_in_the_end(bench: &mut Bench) -> [bool; NODES] {
    bench.link_all();
    bench.wait(MINUTE);
    bench.drain();
    let name = &names(0..1)[0];
    std::array::from_fn(|node| bench.hosts[node].node.inspect(0).pinned_on(name) == [ON])
}

#[test]
fn a_pin_on_a_restored_disk_outranks_the_orders_that_the_disk_forgot() {
    let mut bench = Bench::new();
    let backup = bench.hosts[5].disk.clone();
    assert!(order(&mut bench, 5, 0..1, true) && order(&mut bench, 5, 0..1, false));
    assert_eq!(is_pinned_in_the_end(&mut bench), [false; NODES]);
    bench.restart(5, backup);
    assert!(order(&mut bench, 5, 0..1, true));
    assert_eq!(is_pinned_in_the_end(&mut bench), [true; NODES]);
}

#[test]
fn an_unpin_says_that_it_found_no_pin_and_ends_it_once_its_node_has_heard_of_it() {
    let mut bench = Bench::new();
    assert!(order(&mut bench, 0, 0..3_000, true));
    let unpin = || Command::Pin { node: ON, names: names(0..1), keep: false };
    let reply = |changed, unchanged, unknown| {
        Ok(Reply::Pinned { changed, unchanged, unknown, released: 0 })
    };
    assert_eq!(bench.command(1, unpin()), reply(0, 0, 1));
    assert_eq!(is_pinned_in_the_end(&mut bench), [true; NODES]);
    assert_eq!(bench.command(1, unpin()), reply(1, 0, 0));
    assert_eq!(bench.command(1, unpin()), reply(0, 1, 0));
    assert_eq!(is_pinned_in_the_end(&mut bench), [false; NODES]);
}

#[test]
fn pinning_and_unpinning_the_same_names_adds_no_page() {
    let mut bench = Bench::new();
    for keep in [true, true, false, true, false, true] {
        assert!(order(&mut bench, 0, 0..3_000, keep));
    }
    let shards = bench.hosts[0].node.ledger().shards();
    assert_eq!(shards.filter(|(key, _)| matches!(key, ShardKey::PinPage(..))).count(), 3);
}

#[test]
fn only_names_that_are_pinned_count_towards_the_limit() {
    let mut bench = Bench::new();
    assert!(order(&mut bench, 0, 0..100_000, true) && order(&mut bench, 0, 0..10, true));
    assert!(!order(&mut bench, 0, 100_000..100_001, true));
    assert!(order(&mut bench, 0, 0..50_000, false));
    assert!(order(&mut bench, 0, 100_000..150_000, true));
    assert!(!order(&mut bench, 0, 0..1, true));
}

#[test]
fn a_wide_unpin_leaves_nothing_of_names_that_were_never_pinned() {
    let mut bench = Bench::new();
    assert!(order(&mut bench, 0, 0..1, true) && order(&mut bench, 0, 0..100_000, false));
    let bytes = bench.messages_of_a_meeting(0, 5).iter().sum::<usize>();
    assert!(bytes < 10_000, "{bytes}");
    assert_eq!(is_pinned_in_the_end(&mut bench), [false; NODES]);
}

#[test]
fn many_pins_travel_in_short_messages_and_one_more_travels_without_them() {
    let mut bench = Bench::new();
    assert!(order(&mut bench, 0, 0..90_000, true));
    let longest = bench.messages_of_a_meeting(0, 5).into_iter().max().unwrap();
    assert!(longest < 200_000, "{longest}");
    bench.cut(0, 5);
    assert!(order(&mut bench, 0, 90_000..90_001, true));
    let bytes = bench.messages_of_a_meeting(0, 5).iter().sum::<usize>();
    assert!(bytes < 40_000, "{bytes}");
    assert_eq!(is_pinned_in_the_end(&mut bench), [true; NODES]);
}

#[test]
fn the_pins_of_format_1_4_are_kept_however_many_names_were_unpinned() {
    let mut bench = Bench::new();
    let order = |(name, number)| (name, (1u32, number == 0));
    let old: BTreeMap<_, _> = names(0..100_000).into_iter().zip(0..).map(order).collect();
    // The variants `Record::Shard`, `ShardKey::Pins` and `Shard::Pins`, as that format wrote them.
    let record: Record =
        postcard::from_bytes(&postcard::to_stdvec(&(3u8, 5u8, ON, 5u8, old)).unwrap()).unwrap();
    bench.restart(0, [(record.key(), record.clone())].into());
    assert!(!bench.hosts[0].disk.contains_key(&record.key()));
    bench.restart(0, bench.hosts[0].disk.clone());
    assert!(bench.messages_of_a_meeting(0, 5).iter().sum::<usize>() < 10_000);
    assert_eq!(is_pinned_in_the_end(&mut bench), [true; NODES]);
}

#[test]
fn a_pin_crosses_busy_nodes_ahead_of_a_later_release() {
    let mut bench = Bench::new();
    for node in 1..NODES {
        bench.link(node - 1, node);
    }
    bench.put(0, "raw/1", "one");
    bench.run_until(|_| false);
    bench.slow_jobs = true;
    let on = |node| BlockDef {
        near: Some(format!("node-{node}")),
        ..block(&format!("{node}"), 200, &[], false)
    };
    let long = |node| BlockDef { runtime: 10 * MINUTE, ..on(node) };
    bench.submit(0, &plan(0..4, (0..NODES).map(long).collect()));
    // Every node has just spoken, and a busy one then keeps quiet for a beat.
    for _ in 0..3 {
        bench.wait(MINUTE);
        bench.drain();
    }
    bench.command(5, Command::Pin { node: ON, names: vec!["raw/1".into()], keep: true }).unwrap();
    bench.command(0, Command::Release { prefixes: vec!["raw/".into()], names: vec![] }).unwrap();
    bench.drain();
    assert_eq!(bench.hosts[0].node.inspect(bench.now).pinned_on("raw/1"), [ON]);
    bench.wait(MINUTE);
    assert!(bench.hosts[..2].iter().all(|lander| lander.node.locate("raw/1").is_some()));
}

/// Starts the node on a disk of format 1.4, where the first name has had this many orders to pin it.
fn upgrade(bench: &mut Bench, node: usize, revision: u32) {
    let pins = names(0..1).into_iter().zip([Pin { revision, keep: true }]).collect();
    let record = Record::OldShard(frozen::ShardKey::Pins(ON), frozen::Shard::Pins(pins).into());
    bench.restart(node, [(record.key(), record)].into());
}

/// Node 5 never heard of the first pin, and took one of its own since.
#[test]
fn an_undated_pin_outlives_the_unpin_of_another_whatever_its_count() {
    for revision in [1, 2] {
        let mut bench = Bench::new();
        upgrade(&mut bench, 0, 1);
        assert!(order(&mut bench, 0, 0..1, false));
        upgrade(&mut bench, 5, revision);
        assert_eq!(is_pinned_in_the_end(&mut bench), [true; NODES], "the later pin is lost");
        assert!(order(&mut bench, 1, 0..1, false));
        assert_eq!(is_pinned_in_the_end(&mut bench), [false; NODES]);
    }
}

/// Starts the node on a disk of format 1.5 that has these orders for the first name.
fn upgrade_dated(bench: &mut Bench, node: usize, orders: &[(u32, bool)]) {
    let record = |&(revision, keep): &(u32, bool)| {
        let page = if keep { 0 } else { frozen::UNPIN_PAGES };
        let orders = [(NameKey::of(&names(0..1)[0]), Pin { revision, keep })].into();
        let shard = frozen::Shard::PinPage(orders).into();
        let record = Record::OldShard(frozen::ShardKey::PinPage(ON, page), shard);
        (record.key(), record)
    };
    bench.restart(node, orders.iter().map(record).collect());
}

#[test]
fn an_unpin_ends_a_dated_pin_on_a_node_that_is_upgraded_later_and_no_other_pin() {
    for (date, stands) in [(100, false), (99, true), (101, true)] {
        let mut bench = Bench::new();
        upgrade_dated(&mut bench, 0, &[(100, true)]);
        assert!(order(&mut bench, 0, 0..1, false));
        upgrade_dated(&mut bench, 5, &[(date, true)]);
        assert_eq!(is_pinned_in_the_end(&mut bench), [stands; NODES], "{date}");
    }
}

#[test]
fn a_dated_unpin_that_had_met_no_pin_ends_only_the_pin_in_its_own_store() {
    let mut bench = Bench::new();
    upgrade_dated(&mut bench, 0, &[(100, true), (200, false)]);
    assert_eq!(is_pinned_in_the_end(&mut bench), [false; NODES]);
    // Its clock may have been slow.
    upgrade_dated(&mut bench, 5, &[(150, true)]);
    assert_eq!(is_pinned_in_the_end(&mut bench), [true; NODES]);
}

/// Such an unpin took the pin's place on its page.
#[test]
fn a_dated_unpin_that_had_ended_a_pin_keeps_its_rank_among_dated_pins() {
    for (date, stands) in [(100, false), (200, true), (201, true)] {
        let mut bench = Bench::new();
        let orders = [(NameKey::of(&names(0..1)[0]), Pin { revision: 200, keep: false })];
        let disk = [0, frozen::UNPIN_PAGES].map(|page| {
            let shard = frozen::Shard::PinPage(orders.into()).into();
            let record = Record::OldShard(frozen::ShardKey::PinPage(ON, page), shard);
            (record.key(), record)
        });
        bench.restart(0, disk.into());
        upgrade_dated(&mut bench, 5, &[(date, true)]);
        assert_eq!(is_pinned_in_the_end(&mut bench), [stands; NODES], "{date}");
        assert!(order(&mut bench, 1, 0..1, true));
        assert_eq!(is_pinned_in_the_end(&mut bench), [true; NODES], "{date}");
    }
}

/// A known issue. Release 0.5.0 converted an unpin to nothing.
#[test]
#[should_panic(expected = "the pin is back")]
fn so_does_one_that_an_earlier_upgrade_has_dropped() {
    let mut bench = Bench::new();
    let orders = [(NameKey::of(&names(0..1)[0]), Pin { revision: 200, keep: false })];
    let shard = frozen::Shard::PinPage(orders.into()).into();
    let record = Record::OldShard(frozen::ShardKey::PinPage(ON, 0), shard);
    bench.restart(0, [(record.key(), record)].into());
    let mut disk = bench.hosts[0].disk.clone();
    disk.retain(|_, it| {
        !matches!(it, Record::Shard(corvid_core::ledger::ShardKey::PinPage(..), _))
    });
    bench.restart(0, disk);
    upgrade_dated(&mut bench, 5, &[(100, true)]);
    assert_eq!(is_pinned_in_the_end(&mut bench), [false; NODES], "the pin is back");
}

#[test]
fn a_release_in_the_opening_of_a_contact_follows_the_pins_before_it() {
    let mut bench = Bench::new();
    bench.link_all();
    bench.put(5, "raw/1", "one");
    bench.run_until(|_| false);
    for peer in 0..NODES {
        bench.cut(5, peer);
    }
    let pin = Command::Pin { node: NodeId(0), names: vec!["raw/1".into()], keep: true };
    bench.command(5, pin).unwrap();
    bench.link(0, 5);
    while bench.deliver(0, 5) {}
    bench.command(5, Command::Release { prefixes: vec!["raw/".into()], names: vec![] }).unwrap();
    while bench.deliver(5, 0) {}
    bench.cut(0, 5);
    bench.run_until(|_| false);
    assert!(bench.hosts[..2].iter().all(|lander| lander.node.locate("raw/1").is_some()));
}

#[test]
fn a_pin_holds_for_a_node_that_the_keepers_have_yet_to_hear_of() {
    let mut bench = Bench::new();
    bench.link(0, 1);
    bench.put(0, "raw/1", "one");
    bench.run_until(|_| false);
    bench.messages_of_a_meeting(0, 5);
    let specs = &mut Arc::make_mut(&mut bench.fleet).nodes;
    specs.push(NodeSpec { name: "added".into(), ..specs[5].clone() });
    bench.restart(5, bench.hosts[5].disk.clone());
    let pin = Command::Pin { node: NodeId(NODES as u16), names: vec!["raw/1".into()], keep: true };
    bench.command(5, pin).unwrap();
    bench.command(5, Command::Release { prefixes: vec!["raw/".into()], names: vec![] }).unwrap();
    bench.link_all();
    bench.run_until(|_| false);
    assert!(bench.hosts[..2].iter().all(|lander| lander.node.locate("raw/1").is_some()));
}

/// Lets the rover send the lander this many bytes in one contact.
fn meet_briefly(bench: &mut Bench, mut bytes: usize) {
    bench.link(0, 5);
    loop {
        while bench.deliver(0, 5) {}
        match bench.next_length(5, 0).and_then(|length| bytes.checked_sub(length)) {
            Some(left) => bytes = left,
            None => return bench.cut(0, 5),
        }
        bench.deliver(5, 0);
    }
}

fn has_lifted(ledger: &Ledger, name: NameKey) -> bool {
    ledger.shards().any(|(_, shard)| {
        matches!(shard, Shard::PinPage(page) if page.0.get(&name).is_some_and(|it| !it.stands()))
    })
}

/// Gives the rover an order and then 60,000 pins, of which it lifts one in fifty. They take about
/// three brief contacts. Tells after how many the lander has the order, and the last unpin.
fn contacts_until_heard(order: Order) -> [Option<usize>; 2] {
    let mut bench = Bench::new();
    let plan = bench.submit(0, &plan(0..4, vec![block("out", 1, &["never"], false)]));
    bench.messages_of_a_meeting(0, 5);
    bench.cut(0, 5);
    let tasks = Vec::from_iter(Some(0..1));
    bench.command(5, Command::Order { plan, tasks, order }).unwrap();
    let all = names(0..60_000);
    let some = Vec::from_iter(all.iter().rev().step_by(50).cloned());
    let last = NameKey::of(&some[0]);
    for (names, keep) in [(all, true), (some, false)] {
        bench.command(5, Command::Pin { node: NodeId(1), names, keep }).unwrap();
    }
    let mut heard = [None; 2];
    for contacts in 1..8 {
        meet_briefly(&mut bench, 400_000);
        let ledger = bench.hosts[0].node.ledger();
        let has_order = ledger.task(TaskId { plan, index: 0 }).unwrap().orders.is_some();
        let has_unpin = has_lifted(ledger, last);
        heard[0] = heard[0].or(has_order.then_some(contacts));
        heard[1] = heard[1].or(has_unpin.then_some(contacts));
    }
    heard
}

#[test]
fn brief_contacts_finish_pins_that_have_unpins_among_them() {
    assert!(contacts_until_heard(Order::Cancel).iter().all(Option::is_some));
}

/// The lander's few facts cross in every contact, and the rover's take several.
#[test]
fn brief_contacts_finish_an_exchange_that_leaves_only_one_side_level() {
    let releases = |bench: &Bench, node: usize| {
        let shards = bench.hosts[node].node.ledger().shards();
        shards.filter(|(key, _)| matches!(key, ShardKey::Release(_))).count()
    };
    for restarts in [false, true] {
        let mut bench = Bench::new();
        bench.messages_of_a_meeting(0, 5);
        bench.cut(0, 5);
        bench.command(5, Command::Release { prefixes: vec![], names: names(0..100_000) }).unwrap();
        if restarts {
            bench.restart(5, bench.hosts[5].disk.clone());
        }
        meet_briefly(&mut bench, 400_000);
        assert!(releases(&bench, 0) < releases(&bench, 5));
        for _ in 0..8 {
            meet_briefly(&mut bench, 400_000);
        }
        assert_eq!(releases(&bench, 0), releases(&bench, 5), "{restarts}");
    }
}

#[test]
fn the_last_copy_of_released_data_waits_for_a_plan_that_is_on_its_way() {
    meet_a_plan_with_the_last_copy(false);
}

#[test]
fn a_put_does_not_take_the_room_of_that_copy() {
    meet_a_plan_with_the_last_copy(true);
}

fn meet_a_plan_with_the_last_copy(is_full: bool) {
    let mut bench = Bench::new();
    bench.link(0, 1);
    bench.put(0, "raw/x", "frame");
    let has = |bench: &Bench, node: usize| bench.hosts[node].node.locate("raw/x").is_some();
    assert!(bench.run_until(|bench| has(bench, 1)));
    bench.cut(0, 1);
    bench.command(0, Command::Release { prefixes: vec!["raw/".into()], names: vec![] }).unwrap();
    assert!(bench.run_until_full(|bench| !has(bench, 0)));

    let mut reader = block("out/{name}", 1, &["raw/x", "never"], false);
    reader.each.push(("name".into(), Values::List(names(0..8_000))));
    bench.submit(0, &plan(0..4, vec![reader]));
    bench.link(0, 1);
    for _ in 0..10 {
        while bench.deliver(0, 1) {}
        bench.wait(MINUTE);
        if is_full {
            bench.handle(1, Event::Disk { metadata_bytes: 0, free_bytes: 0 });
            _ = bench.try_put(1, "raw/new", "frame");
            bench.handle(1, Event::Disk { metadata_bytes: 0, free_bytes: 1 << 30 });
        }
        while bench.deliver(1, 0) {}
    }
    assert!(bench.run_until(|bench| has(bench, 0) && has(bench, 1)), "the input is gone");
}

#[test]
fn a_cancel_waits_for_no_seal() {
    let mut bench = Bench::new();
    let plan = bench.submit(0, &plan(0..4, vec![block("out", 1, &["never"], false)]));
    bench.messages_of_a_meeting(0, 5);
    bench.cut(0, 5);
    for name in names(0..8_000) {
        bench.put(5, &name, "bytes");
    }
    bench.command(5, seal("tiles/")).unwrap();
    let tasks = Vec::from_iter(Some(0..1));
    bench.command(5, Command::Order { plan, tasks, order: Order::Cancel }).unwrap();
    bench.link(0, 5);
    let lander = |bench: &Bench| {
        let ledger = bench.hosts[0].node.ledger();
        let has_seal = ledger.shards().any(|(key, _)| matches!(key, ShardKey::Seal(..)));
        (ledger.task(TaskId { plan, index: 0 }).unwrap().cancelled(), has_seal)
    };
    while lander(&bench) == (false, false) {
        assert!(bench.deliver(0, 5) || bench.deliver(5, 0));
    }
    assert!(lander(&bench).0);
}

fn seal(prefix: &str) -> Command {
    Command::Seal(Sealing { prefix: prefix.into(), empty: true, partial: true })
}

#[test]
fn a_pin_that_was_lifted_before_a_node_heard_of_it_revives_no_released_data() {
    for messages in 1..16 {
        let mut bench = Bench::new();
        bench.link_all();
        bench.put(0, "raw/1", "one");
        bench.command(4, Command::Fetch(vec!["raw/1".into()])).unwrap();
        bench.run_until(|_| false);
        assert!(bench.hosts[4].node.locate("raw/1").is_some());
        for peer in 0..4 {
            for rover in [4, 5] {
                bench.cut(rover, peer);
            }
        }
        let mut all = names(0..20_000);
        all.push("raw/1".into());
        for keep in [true, false] {
            bench.command(0, Command::Pin { node: NodeId(1), names: all.clone(), keep }).unwrap();
        }
        bench
            .command(0, Command::Release { prefixes: vec!["raw/".into()], names: vec![] })
            .unwrap();
        bench.run_until_full(|_| false);
        assert!(bench.hosts[0].node.locate("raw/1").is_none());
        bench.link(0, 5);
        for _ in 0..messages {
            while bench.deliver(5, 0) {}
            bench.deliver(0, 5);
        }
        bench.cut(0, 5);
        bench.run_until(|_| false);
        bench.link_all();
        bench.run_until(|_| false);
        assert!(bench.hosts.iter().all(|it| it.node.locate("raw/1").is_none()), "{messages}");
    }
}

#[test]
fn released_data_comes_back_only_for_a_pin_that_no_unpin_has_ended() {
    // Node 0 has not heard of the pins of node 3, and so cannot end them.
    for (giver, messages) in [0, 3].into_iter().flat_map(|giver| (1..16).map(move |it| (giver, it)))
    {
        let mut bench = Bench::new();
        bench.link_all();
        bench.put(0, "raw/1", "one");
        bench.command(4, Command::Fetch(vec!["raw/1".into()])).unwrap();
        bench.run_until(|_| false);
        for node in 3..NODES {
            for peer in 0..node {
                bench.cut(node, peer);
            }
        }
        let names = (0..900).map(|number| format!("raw/{number}"));
        let pin = |keep| Command::Pin { node: NodeId(1), names: names.clone().collect(), keep };
        bench.command(giver, pin(true)).unwrap();
        bench.wait(MINUTE);
        let changed = if giver == 0 { 900 } else { 0 };
        let reply = Reply::Pinned { changed, unchanged: 0, unknown: 900 - changed, released: 0 };
        assert_eq!(bench.command(0, pin(false)), Ok(reply));
        let release = Command::Release { prefixes: vec!["raw/".into()], names: vec![] };
        bench.command(0, release).unwrap();
        assert!(bench.run_until_full(|bench| bench.hosts[0].node.locate("raw/1").is_none()));
        bench.link_among(0..4);
        bench.run_until(|_| false);
        bench.link(0, 5);
        for _ in 0..messages {
            while bench.deliver(5, 0) {}
            bench.deliver(0, 5);
        }
        bench.cut(0, 5);
        bench.link(4, 5);
        bench.run_until(|_| false);
        bench.link_all();
        bench.run_until(|_| false);
        let is_gone = bench.hosts.iter().all(|host| host.node.locate("raw/1").is_none());
        assert_eq!(is_gone, giver == 0, "{messages}");
        assert_eq!(bench.hosts[1].node.locate("raw/1").is_some(), giver == 3, "{messages}");
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Hold {
    Retry,
    RetryOfRepeats,
    Pin,
    Plan,
}

/// A rover gives a hold, and then lets the data go in another way. Only part of that reaches a lander.
#[test]
fn nothing_that_lets_data_go_overrides_an_earlier_hold_wherever_a_contact_ends() {
    let holds =
        [None, Some(Hold::Retry), Some(Hold::RetryOfRepeats), Some(Hold::Pin), Some(Hold::Plan)];
    for (hold, is_in_contact) in holds.into_iter().flat_map(|hold| [(hold, false), (hold, true)]) {
        for (giver, keeper, messages) in (1..14).flat_map(|it| [(5, 0, it), (2, 4, it)]) {
            let mut bench = Bench::new();
            let others = Vec::from_iter((0..NODES).filter(|&node| node != giver));
            for pair in others.windows(2) {
                bench.link(pair[0], pair[1]);
            }
            bench.put(0, "raw/1", "one");
            let reader = |name| plan(0..4, vec![block(name, 2, &["raw/1", "never/{i}"], false)]);
            let old = bench.submit(keeper, &reader("old"));
            let mut again = reader("again/{sol}");
            again.blocks[0].each.push(("sol".into(), Values::range(0, 0)));
            let repeat = Repeat {
                standing: [1; 8],
                name: "again".into(),
                variable: "sol".into(),
                number: 0,
                first: 0,
                last: None,
                period: SOL,
                start: None,
            };
            again.keys = [PlanKey::Repeat(repeat)].into();
            let again = bench.submit(keeper, &again);
            let order = |plan, index, order| {
                let tasks = Vec::from_iter(Some(index..index + 1));
                Command::Order { plan, tasks, order }
            };
            let of_repeats = |order| Command::OrderRepeats {
                plan: again,
                numbers: 1..=u32::MAX,
                tasks: Vec::from_iter(Some(0..2)),
                orders: vec![order],
            };
            let rest = |bench: &mut Bench| {
                let until = bench.now + 30 * MINUTE;
                bench.run_until(|bench| bench.now >= until);
            };
            for index in 0..2 {
                bench.command(keeper, order(again, index, Order::Cancel)).unwrap();
            }
            bench.command(keeper, of_repeats(Order::Cancel)).unwrap();
            bench.link(keeper, giver);
            rest(&mut bench);
            bench
                .command(0, Command::Release { prefixes: vec!["raw/".into()], names: vec![] })
                .unwrap();
            rest(&mut bench);
            bench.cut(keeper, giver);
            // Both sides have then changed the batch.
            bench.command(keeper, order(old, 1, Order::Cancel)).unwrap();
            if is_in_contact {
                bench.link(keeper, giver);
                while bench.deliver(keeper, giver) {}
            }
            let holding = hold.map(|hold| match hold {
                Hold::Retry => order(again, 0, Order::Retry),
                Hold::RetryOfRepeats => of_repeats(Order::Retry),
                Hold::Pin => Command::Pin { node: ON, names: vec!["raw/1".into()], keep: true },
                Hold::Plan => {
                    Command::Submit(plan(0..4, vec![block("new", 1, &["raw/1", "later"], false)]))
                }
            });
            if let Some(command) = holding {
                bench.command(giver, command).unwrap();
            }
            let is_by_seal =
                messages % 2 == 0 && !matches!(hold, Some(Hold::Retry | Hold::RetryOfRepeats));
            let letting_go = if is_by_seal { seal("never/") } else { order(old, 0, Order::Cancel) };
            bench.command(giver, letting_go).unwrap();
            bench.link(keeper, giver);
            for _ in 0..messages {
                while bench.deliver(keeper, giver) {}
                bench.deliver(giver, keeper);
            }
            bench.cut(keeper, giver);
            rest(&mut bench);
            if hold.is_some() {
                for lander in 0..2 {
                    bench.squeeze(lander);
                }
            }
            bench.link(keeper, giver);
            for _ in 0..2 {
                rest(&mut bench);
            }
            let kept = [0, 1].map(|lander| bench.hosts[lander].node.locate("raw/1").is_some());
            assert_eq!(kept, [hold.is_some(); 2], "{hold:?} {is_in_contact} {giver} {messages}");
        }
    }
}

#[test]
fn an_order_crosses_in_the_first_contact_however_many_pins_there_are() {
    assert_eq!(contacts_until_heard(Order::Cancel)[0], Some(1), "the order waits for the pins");
}

#[test]
fn a_pin_that_is_moved_to_another_node_holds_released_data_wherever_a_contact_ends() {
    // The pins on the second node take several messages, and the one that matters is in the last.
    let pin = |node, names, keep| Command::Pin { node: NodeId(node), names, keep };
    let item = || vec!["raw/1".to_owned()];
    let mut was_overtaken = false;
    for messages in 1..14 {
        let mut bench = Bench::new();
        bench.link_all();
        bench.put(0, "raw/1", "one");
        bench.command(5, pin(0, item(), true)).unwrap();
        bench.run_until(|_| false);
        bench
            .command(5, Command::Release { prefixes: vec!["raw/".into()], names: vec![] })
            .unwrap();
        bench.run_until(|_| false);
        for peer in 0..5 {
            bench.cut(5, peer);
        }
        for command in [pin(1, names(0..20_000), true), pin(1, item(), true), pin(0, item(), false)]
        {
            bench.command(5, command).unwrap();
        }
        bench.link(0, 5);
        for _ in 0..messages {
            while bench.deliver(0, 5) {}
            bench.deliver(5, 0);
        }
        bench.cut(0, 5);
        was_overtaken |= bench.hosts[0].node.inspect(bench.now).pinned_on("raw/1").is_empty();
        bench.run_until(|_| false);
        let is_kept = bench.hosts[..2].iter().all(|lander| lander.node.locate("raw/1").is_some());
        assert!(is_kept, "{messages} messages");
        bench.command(5, pin(1, item(), false)).unwrap();
        bench.link_all();
        assert!(
            bench.run_until(|it| it.hosts[0].node.locate("raw/1").is_none()),
            "it is not released"
        );
    }
    assert!(was_overtaken, "no contact ended between the unpin and the pin");
}

#[test]
fn a_pin_on_a_retired_node_is_refused_since_it_would_bring_no_copy() {
    let mut bench = Bench::new();
    assert!(order(&mut bench, 0, 0..1, true));
    bench.command(0, Command::Retire(ON)).unwrap();
    assert!(!order(&mut bench, 0, 1..2, true));
    assert!(order(&mut bench, 0, 0..1, false));
}

#[test]
fn a_pin_outlasts_the_retirement_of_its_node_until_it_is_unpinned() {
    for is_unheard in [false, true] {
        let mut bench = Bench::new();
        let pin = |keep| Command::Pin { node: ON, names: vec!["raw/1".into()], keep };
        let kept = |bench: &Bench| [0, 1].map(|it| bench.hosts[it].node.locate("raw/1").is_some());
        bench.link_all();
        bench.put(0, "raw/1", "one");
        bench.run_until(|_| false);
        // The node that takes the pin may have yet to hear of the retirement.
        if is_unheard {
            crate::known_issues::isolate(&mut bench, 4);
        }
        bench.command(4, pin(true)).unwrap();
        bench.run_until(|_| false);
        bench.command(0, Command::Retire(ON)).unwrap();
        let release = Command::Release { prefixes: vec!["raw/".into()], names: vec![] };
        bench.command(0, release).unwrap();
        bench.link(0, 4);
        bench.run_until(|_| false);
        (0..2).for_each(|lander| bench.squeeze(lander));
        assert_eq!(kept(&bench), [true; 2], "unheard: {is_unheard}");
        assert_eq!(bench.hosts[1].node.inspect(bench.now).pinned_on("raw/1"), [ON]);
        bench.command(1, pin(false)).unwrap();
        assert!(bench.run_until(|it| kept(it) == [false; 2]), "it is not released");
    }
}
