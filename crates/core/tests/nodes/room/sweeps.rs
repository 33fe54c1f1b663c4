//! Released data stays until every node has had its say, or its room is needed.

use corvid_core::ids::{NameKey, NodeId, TaskId};
use corvid_core::io::{Command, Event, Order, Sealing};
use corvid_core::plan::Values;
use corvid_core::record::RecordKey;
use corvid_core::time::{HOUR, MINUTE, Millis};

use crate::bench::{Bench, Disk, NODES};
use crate::{block, plan};

pub const AWAY: usize = 5;

pub fn has(bench: &Bench, node: usize, name: &str) -> bool {
    bench.hosts[node].node.locate(name).is_some()
}

pub fn copies(bench: &Bench, name: &str) -> usize {
    (0..NODES).filter(|&node| has(bench, node, name)).count()
}

pub fn pass(bench: &mut Bench, span: Millis) {
    let until = bench.now + span;
    bench.run_until(|bench| bench.now >= until);
}

pub fn release(bench: &mut Bench, name: &str) {
    bench.command(0, Command::Release { prefixes: vec![], names: vec![name.into()] }).unwrap();
}

pub fn pin(bench: &mut Bench, at: usize, name: &str) {
    bench
        .command(at, Command::Pin { node: NodeId(1), names: vec![name.into()], keep: true })
        .unwrap();
}

/// The landers keep each name in a pack of its own, and all but one rover are in touch.
pub fn landed(mut bench: Bench, names: &[&str]) -> Bench {
    bench.link(0, 1);
    for name in names {
        bench.put(0, name, name);
        bench.command(0, Command::Flush).unwrap();
    }
    pass(&mut bench, HOUR);
    bench.link_among(0..AWAY);
    bench
}

pub fn meet(bench: &mut Bench, a: usize, b: usize) {
    bench.link(a, b);
    pass(bench, 10 * MINUTE);
    bench.cut(a, b);
}

#[test]
fn released_data_waits_for_an_absent_node_and_goes_once_it_is_back() {
    let mut bench = landed(Bench::new(), &["a"]);
    release(&mut bench, "a");
    assert!(!bench.run_until(|bench| copies(bench, "a") < 2));
    let lander = bench.hosts[0].node.inspect(bench.now);
    assert_eq!((lander.reclaimable_bytes(), lander.report(NodeId(0)).used_bytes), (1000, Some(0)));
    assert_eq!(lander.awaited_signers(), [NodeId(AWAY as u16)]);
    bench.link(4, AWAY);
    pass(&mut bench, 15 * MINUTE);
    assert_eq!((copies(&bench, "a"), bench.reclaimable_bytes(0)), (0, 0));
}

#[test]
fn or_once_it_is_retired() {
    let mut bench = landed(Bench::new(), &["a"]);
    release(&mut bench, "a");
    pass(&mut bench, HOUR);
    bench.command(2, Command::Retire(NodeId(AWAY as u16))).unwrap();
    pass(&mut bench, 30 * MINUTE);
    assert_eq!(copies(&bench, "a"), 0);
}

#[test]
fn signatures_are_carried_by_a_rover_that_is_never_linked_to_both() {
    let mut bench = landed(Bench::new(), &["a"]);
    for peer in 0..4 {
        bench.cut(peer, 4);
    }
    release(&mut bench, "a");
    for left in [2, 2, 0] {
        meet(&mut bench, 0, 4);
        pass(&mut bench, 10 * MINUTE);
        assert_eq!(copies(&bench, "a"), left);
        meet(&mut bench, 4, AWAY);
    }
}

/// The pin is the last of many, and the plan's definition has to be pulled.
#[test]
fn no_signature_gets_ahead_of_a_hold_wherever_contacts_are_cut() {
    let many = Vec::from_iter(
        (0..8_000_u32).map(|k| corvid_core::ids::Hash::of(&k.to_le_bytes()).to_string()),
    );
    for messages in 1..14 {
        let mut bench = landed(Bench::new(), &["pinned", "read", "idle"]);
        pin(&mut bench, AWAY, "pinned");
        let mut reader = block("out/{name}", 1, &["read", "never"], false);
        reader.each.push(("name".into(), Values::List(many.clone())));
        bench.submit(AWAY, &plan(0..4, vec![reader]));
        for name in ["pinned", "read", "idle"] {
            release(&mut bench, name);
        }
        for _ in 0..3 {
            pass(&mut bench, 10 * MINUTE);
            bench.link(4, AWAY);
            for _ in 0..messages {
                while bench.deliver(4, AWAY) {}
                bench.deliver(AWAY, 4);
            }
            bench.cut(4, AWAY);
        }
        pass(&mut bench, 10 * MINUTE);
        bench.link(4, AWAY);
        assert!(bench.run_until(|bench| copies(bench, "idle") == 0));
        for name in ["pinned", "read"] {
            assert!(has(&bench, 0, name) && has(&bench, 1, name), "{name}, {messages}");
        }
    }
}

#[test]
fn a_pin_outlasts_the_loss_of_the_disk_on_which_it_was_given() {
    let mut bench = landed(Bench::new(), &["a"]);
    release(&mut bench, "a");
    pass(&mut bench, HOUR);
    // Node 4 has signed the first sweep. It hears of the pin, and its giver then signs without it.
    for peer in 0..4 {
        bench.cut(peer, 4);
    }
    pin(&mut bench, AWAY, "a");
    meet(&mut bench, 4, AWAY);
    bench.restart(AWAY, Disk::new());
    bench.link(0, AWAY);
    pass(&mut bench, HOUR);
    bench.link_all();
    assert!(!bench.run_until(|bench| copies(bench, "a") < 2));
}

/// The release is old when the cancel lets the data go, so the sweeps must begin after that.
#[test]
fn an_unheard_pin_holds_data_that_a_cancel_lets_go() {
    let mut bench = landed(Bench::new(), &["a"]);
    bench.link_all();
    let plan = bench.submit(0, &plan(0..4, vec![block("out", 1, &["a", "never"], false)]));
    release(&mut bench, "a");
    pass(&mut bench, HOUR);
    for peer in 0..AWAY {
        bench.cut(peer, AWAY);
    }
    pin(&mut bench, AWAY, "a");
    let tasks = vec![TaskId { plan, index: 0 }.alone()];
    bench.command(0, Command::Order { plan, tasks, order: Order::Cancel }).unwrap();
    pass(&mut bench, HOUR);
    assert_eq!(bench.reclaimable_bytes(0), 1000);
    bench.link_all();
    assert!(!bench.run_until(|bench| !has(bench, 0, "a") || !has(bench, 1, "a")));
}

#[test]
fn what_comes_to_be_held_no_longer_counts_as_room() {
    let mut bench = landed(Bench::new(), &["pinned", "read", "retried", "idle"]);
    let old = bench.submit(0, &plan(0..4, vec![block("old", 1, &["retried", "never"], false)]));
    let give = |bench: &mut Bench, order| {
        let tasks = vec![TaskId { plan: old, index: 0 }.alone()];
        bench.command(2, Command::Order { plan: old, tasks, order }).unwrap();
    };
    bench.drain();
    give(&mut bench, Order::Cancel);
    for name in ["pinned", "read", "retried", "idle"] {
        release(&mut bench, name);
    }
    pass(&mut bench, HOUR);
    assert_eq!(bench.reclaimable_bytes(0), 4000);
    pin(&mut bench, 2, "pinned");
    bench.submit(2, &plan(0..4, vec![block("new", 1, &["read", "never"], false)]));
    give(&mut bench, Order::Retry);
    pass(&mut bench, 20 * MINUTE);
    assert_eq!(bench.reclaimable_bytes(0), 1000);
}

#[test]
fn a_put_takes_no_pack_that_was_pinned_a_moment_ago() {
    let mut bench = landed(Bench::new(), &["a", "b"]);
    for name in ["a", "b"] {
        release(&mut bench, name);
    }
    pass(&mut bench, HOUR);
    bench.limit_room(0, 2000);
    pin(&mut bench, 0, "a");
    bench.put(0, "new", "new");
    assert_eq!(["a", "b"].map(|name| has(&bench, 0, name)), [true, false]);
    assert!(bench.try_put(0, "newer", "newer").is_err());
}

#[test]
fn a_full_keeper_deletes_the_oldest_release_first_and_only_what_it_must() {
    let names = ["e", "b", "g", "a", "f", "c", "h", "d"];
    for restarts in [false, true] {
        let mut sorted = names;
        sorted.sort_unstable();
        let mut bench = landed(Bench::new(), &sorted);
        for name in names {
            release(&mut bench, name);
            pass(&mut bench, 10 * MINUTE);
        }
        if restarts {
            // It meets nobody after that, and the put comes before its first turn.
            bench.restart(0, bench.hosts[0].disk.clone());
            bench.wait(1);
        }
        bench.limit_room(0, 8000);
        for taken in 1..=names.len() {
            bench.put(0, &format!("new/{taken}"), "new");
            let left = Vec::from_iter(names.into_iter().filter(|name| has(&bench, 0, name)));
            assert_eq!(left, names[taken..], "{restarts}");
        }
        assert!(bench.try_put(0, "one-too-many", "new").is_err());
    }
}

/// A rover pins the input of a task and then cancels that, and its contact ends after so many messages.
/// Tells whether the input outlives a put on a full lander, beside data that was released later or not.
fn outlives_a_cancel_after_its_pin(messages: usize, has_other_room: bool) -> bool {
    let mut bench = landed(Bench::new(), &["a", "b"]);
    bench.link(0, AWAY);
    let plan = bench.submit(0, &plan(0..4, vec![block("out", 1, &["a", "never"], false)]));
    release(&mut bench, "a");
    pass(&mut bench, HOUR);
    bench.cut(0, AWAY);
    if has_other_room {
        release(&mut bench, "b");
    }
    pass(&mut bench, HOUR);
    let names = (0..20_000).map(|k| format!("later/{k}")).chain(["a".into()]);
    for name in names.collect::<Vec<_>>().chunks(20_000) {
        let pin = Command::Pin { node: NodeId(1), names: name.into(), keep: true };
        bench.command(AWAY, pin).unwrap();
    }
    let tasks = vec![TaskId { plan, index: 0 }.alone()];
    bench.command(AWAY, Command::Order { plan, tasks, order: Order::Cancel }).unwrap();
    bench.link(0, AWAY);
    for _ in 0..messages {
        while bench.deliver(0, AWAY) {}
        bench.deliver(AWAY, 0);
    }
    bench.cut(0, AWAY);
    pass(&mut bench, HOUR);
    bench.limit_room(0, 2000);
    let put = bench.try_put(0, "new", "new");
    assert!(put.is_ok() || !has_other_room);
    has(&bench, 0, "a")
}

#[test]
fn data_whose_hold_has_just_ended_goes_after_what_was_reclaimable_before() {
    for messages in 1..14 {
        assert!(outlives_a_cancel_after_its_pin(messages, true), "{messages}");
    }
}

#[test]
fn a_restart_does_not_bring_forward_the_turn_of_data_that_was_held() {
    for rest in [0, HOUR] {
        let mut bench = landed(Bench::new(), &["a", "b"]);
        pin(&mut bench, 0, "a");
        for name in ["a", "b"] {
            release(&mut bench, name);
            pass(&mut bench, HOUR);
        }
        let names = vec!["a".into()];
        bench.command(0, Command::Pin { node: NodeId(1), names, keep: false }).unwrap();
        pass(&mut bench, rest);
        bench.restart(0, bench.hosts[0].disk.clone());
        pass(&mut bench, HOUR);
        bench.limit_room(0, 2000);
        bench.put(0, "new", "new");
        assert_eq!(["a", "b"].map(|name| has(&bench, 0, name)), [true, false], "{rest}");
    }
}

#[test]
fn a_keeper_with_nothing_else_to_delete_hears_of_a_pin_before_a_later_cancel() {
    let is_kept = |messages| outlives_a_cancel_after_its_pin(messages, false);
    assert!((1..14).all(is_kept), "the cancel overtook the pin");
}

#[derive(Clone, Copy, Debug)]
enum LettingGo {
    Cancel,
    Seal,
    Unpin,
    Retirement,
}

/// A rover pins released data, and then ends its other hold. Its contact with `peer` begins before that
/// or after, and is cut after so many messages. `None` unless the end has come without the pin.
fn overtaken(by: LettingGo, peer: usize, is_in_contact: bool, messages: usize) -> Option<Bench> {
    let mut bench = landed(Bench::new(), &["a"]);
    bench.link(peer, AWAY);
    let on_rover = |keep| Command::Pin { node: NodeId(3), names: vec!["a".into()], keep };
    let is_read = matches!(by, LettingGo::Cancel | LettingGo::Seal);
    let input = if is_read { "a" } else { "other" };
    let plan = bench.submit(0, &plan(0..4, vec![block("out", 1, &[input, "never/1"], false)]));
    if !is_read {
        bench.command(0, on_rover(true)).unwrap();
    }
    release(&mut bench, "a");
    pass(&mut bench, HOUR);
    bench.cut(peer, AWAY);

    let names = (0..20_000).map(|k| format!("later/{k}")).collect();
    bench.command(AWAY, Command::Pin { node: NodeId(4), names, keep: true }).unwrap();
    let names = vec!["a".into()];
    bench.command(AWAY, Command::Pin { node: NodeId(4), names, keep: true }).unwrap();
    if is_in_contact {
        bench.link(peer, AWAY);
        while bench.deliver(peer, AWAY) {}
    }
    let task = TaskId { plan, index: 0 };
    let end = match by {
        LettingGo::Cancel => {
            Command::Order { plan, tasks: vec![task.alone()], order: Order::Cancel }
        }
        LettingGo::Seal => {
            Command::Seal(Sealing { prefix: "never/".into(), empty: true, partial: true })
        }
        LettingGo::Unpin => on_rover(false),
        LettingGo::Retirement => Command::Retire(NodeId(3)),
    };
    bench.command(AWAY, end).unwrap();
    bench.link(peer, AWAY);
    for _ in 0..messages {
        while bench.deliver(peer, AWAY) {}
        bench.deliver(AWAY, peer);
    }
    bench.cut(peer, AWAY);
    pass(&mut bench, HOUR);
    let ledger = bench.hosts[0].node.ledger();
    let is_pinned_on = |node| ledger.is_pinned(NodeId(node), NameKey::of("a"));
    let has_ended = match by {
        LettingGo::Cancel => ledger.task(task).unwrap().cancelled(),
        LettingGo::Seal => ledger.task(task).unwrap().skipped(),
        LettingGo::Unpin => !is_pinned_on(3),
        LettingGo::Retirement => ledger.retired_at(NodeId(3)).is_some(),
    };
    (has_ended && !is_pinned_on(4)).then_some(bench)
}

#[test]
fn a_full_keeper_waits_for_an_overtaken_pin_also_across_a_relay_and_a_restart() {
    for by in [LettingGo::Cancel, LettingGo::Seal, LettingGo::Unpin, LettingGo::Retirement] {
        for (peer, is_in_contact) in [(0, false), (0, true), (2, false)] {
            let cuts =
                Vec::from_iter((1..14).filter_map(|it| overtaken(by, peer, is_in_contact, it)));
            assert!(!cuts.is_empty(), "{by:?} never overtook the pin");
            for mut bench in cuts {
                bench.restart(1, bench.hosts[1].disk.clone());
                pass(&mut bench, HOUR);
                for lander in 0..2 {
                    bench.squeeze(lander);
                }
                assert!(
                    has(&bench, 0, "a") && has(&bench, 1, "a"),
                    "{by:?} {peer} {is_in_contact}"
                );
            }
        }
    }
}

/// The rover knows more new plans than a list holds, so its cancel goes ahead of them.
#[test]
fn so_it_does_for_an_overtaken_plan() {
    let mut was_overtaken = false;
    for (peer, messages) in (1..24).flat_map(|it| [(0, it), (2, it)]) {
        let mut bench = Bench::new();
        bench.limits.message_keys = 8;
        (0..NODES).for_each(|node| bench.restart(node, Disk::new()));
        let mut bench = landed(bench, &["a"]);
        bench.link(peer, AWAY);
        let reader = |name: &str, input| plan(0..4, vec![block(name, 1, &[input, "never"], false)]);
        let old = bench.submit(0, &reader("old", "a"));
        release(&mut bench, "a");
        pass(&mut bench, HOUR);
        bench.cut(peer, AWAY);
        let new = bench.submit(AWAY, &reader("new", "a"));
        for number in 0..10 {
            bench.submit(AWAY, &reader(&format!("other-{number}"), "b"));
        }
        let task = TaskId { plan: old, index: 0 };
        let cancel = Command::Order { plan: old, tasks: vec![task.alone()], order: Order::Cancel };
        bench.command(AWAY, cancel).unwrap();
        bench.link(peer, AWAY);
        for _ in 0..messages {
            while bench.deliver(peer, AWAY) {}
            bench.deliver(AWAY, peer);
        }
        bench.cut(peer, AWAY);
        pass(&mut bench, HOUR);
        let ledger = bench.hosts[0].node.ledger();
        was_overtaken |= ledger.task(task).unwrap().cancelled() && ledger.header(new).is_none();
        (0..2).for_each(|lander| bench.squeeze(lander));
        assert!(has(&bench, 0, "a") && has(&bench, 1, "a"), "{peer} {messages}");
    }
    assert!(was_overtaken, "no contact ended between the cancel and the plan");
}

#[test]
fn it_waits_until_the_pin_is_known_to_be_lost_and_for_no_longer_than_one_silence() {
    for is_wiped in [false, true] {
        let mut bench = (1..14).find_map(|it| overtaken(LettingGo::Cancel, 0, false, it)).unwrap();
        let began = bench.now;
        if is_wiped {
            bench.restart(AWAY, Disk::new());
            bench.link(0, AWAY);
        }
        assert!(bench.run_until_full(|bench| !has(bench, 0, "a")));
        let span = if is_wiped { 0..HOUR } else { 46 * HOUR..bench.fleet.silence };
        assert!(span.contains(&(bench.now - began)), "{}", bench.now - began);
    }
}

#[test]
fn the_keeper_that_has_room_saves_what_the_full_one_deleted() {
    let mut bench = landed(Bench::new(), &["a"]);
    pin(&mut bench, AWAY, "a");
    release(&mut bench, "a");
    pass(&mut bench, HOUR);
    bench.squeeze(0);
    assert!(!bench.run_until(|bench| !has(bench, 1, "a")));
    assert!(!has(&bench, 0, "a"));
    bench.link(4, AWAY);
    assert!(bench.run_until(|bench| has(bench, 0, "a") && has(bench, 1, "a")));
}

#[test]
fn a_rover_deletes_no_raw_data_that_only_a_full_lander_had() {
    let mut bench = Bench::new();
    bench.link(0, 2);
    bench.put(2, "a", "a");
    pass(&mut bench, HOUR);
    release(&mut bench, "a");
    pass(&mut bench, HOUR);
    bench.limit_room(0, 1000);
    bench.put(0, "new", "new");
    bench.limit_room(3, 4_000_000_000);
    bench.link(2, 3);
    pass(&mut bench, 6 * HOUR);
    // Nor does it take the room of another rover, which could never delete it either.
    assert_eq!([0, 2, 3].map(|node| has(&bench, node, "a")), [false, true, false]);
    bench.limit_room(0, 1_000_000_000 * 9);
    bench.link_all();
    assert!(bench.run_until(|bench| copies(bench, "a") == 0));
}

#[test]
fn a_rover_that_is_over_half_full_repairs_released_data_that_a_lander_has_lost() {
    for keeper in [1, 2] {
        let mut bench = Bench::new();
        bench.link(0, keeper);
        bench.put(keeper, "a", "a");
        pass(&mut bench, HOUR);
        release(&mut bench, "a");
        pass(&mut bench, HOUR);
        bench.restart(0, Disk::new());
        for _ in 0..3 {
            bench.messages_of_a_meeting(0, keeper);
            bench.wait(MINUTE);
        }
        bench.cut(0, keeper);
        bench.limit_room(3, 4_000_000_000);
        bench.link(keeper, 3);
        pass(&mut bench, 6 * HOUR);
        assert!(has(&bench, keeper, "a") && has(&bench, 3, "a"), "{keeper}");
    }
}

/// The lander's mark names only itself, so the rover can never have two acknowledgments of that pack.
#[test]
fn a_rover_that_had_yet_to_acknowledge_a_deleted_pack_is_not_left_with_it() {
    let mut bench = Bench::new();
    bench.put(0, "a", "a");
    bench.link(0, 2);
    while !has(&bench, 2, "a") {
        assert!(bench.deliver(0, 2) | bench.deliver(2, 0) || bench.transfer(0, 2));
    }
    bench.cut(0, 2);
    release(&mut bench, "a");
    assert!(bench.run_until_full(|bench| !has(bench, 0, "a")));
    bench.link(0, 2);
    pass(&mut bench, HOUR);
    assert!(has(&bench, 2, "a"));
    bench.link_all();
    pass(&mut bench, HOUR);
    release(&mut bench, "a");
    assert!(bench.run_until(|bench| copies(bench, "a") == 0));
}

/// Each copy that the lander takes gets a higher token, so the tokens show whether packs go to and fro.
#[test]
fn a_full_lander_does_not_swap_released_packs_with_a_rover_for_ever() {
    let mut bench = Bench::new();
    let names = Vec::from_iter((0..40).map(|k| format!("raw/{k}")));
    bench.link(0, 2);
    for name in &names {
        bench.put(2, name, name);
        bench.command(2, Command::Flush).unwrap();
    }
    pass(&mut bench, HOUR);
    for name in &names {
        release(&mut bench, name);
    }
    pass(&mut bench, HOUR);
    let left = |bench: &Bench| names.iter().filter(|name| has(bench, 0, name)).count() as u64;
    let run = |bench: &mut Bench| {
        for _ in 0..36 {
            let free_bytes = 30_000_u64.saturating_sub(1000 * left(bench));
            bench.handle(0, Event::Disk { metadata_bytes: 0, free_bytes });
            pass(bench, 10 * MINUTE);
        }
    };
    run(&mut bench);
    assert!((1..30).contains(&left(&bench)), "{}", left(&bench));
    let tokens = bench.hosts[2].node.tokens();
    run(&mut bench);
    assert!(bench.hosts[2].node.tokens() == tokens, "packs still move");
}

#[test]
fn the_part_of_a_released_pack_that_had_arrived_goes_within_a_silence() {
    let mut bench = Bench::new();
    bench.put(AWAY, "raw/1", "one");
    bench.command(AWAY, Command::Flush).unwrap();
    bench.messages_of_a_meeting(AWAY, 4);
    bench.cut(AWAY, 4);
    let has_part =
        |bench: &Bench| bench.hosts[4].disk.keys().any(|key| matches!(key, RecordKey::Partial(_)));
    bench.link(AWAY, 0);
    bench.link(0, 1);
    pass(&mut bench, HOUR);
    release(&mut bench, "raw/1");
    pass(&mut bench, HOUR);
    bench.link_all();
    assert!(bench.run_until(|it| copies(it, "raw/1") == 0));
    assert!(has_part(&bench));
    assert!(bench.run_until(|it| !has_part(it)));
}

#[test]
#[should_panic(expected = "it stays reclaimable")]
fn known_issue_a_lone_lander_deletes_what_it_calls_reclaimable() {
    let mut bench = Bench::new();
    std::sync::Arc::make_mut(&mut bench.fleet).nodes[1].role = corvid_core::fleet::Role::Rover;
    (0..NODES).for_each(|node| bench.restart(node, Disk::new()));
    bench.link_all();
    bench.put(2, "a", "a");
    pass(&mut bench, HOUR);
    assert!(has(&bench, 0, "a"));
    release(&mut bench, "a");
    pass(&mut bench, 5 * HOUR);
    assert_eq!(bench.reclaimable_bytes(0), 0, "it stays reclaimable");
}
