//! What the repeats that a standing plan has yet to make hold back from a release.

mod renewals;
mod rivals;
mod rollouts;

use corvid_core::ids::PlanId;
use corvid_core::io::{Command, Order};
use corvid_core::ledger::ShardKey;
use corvid_core::plan::{BlockDef, Draft, Plan, Repeat, Values};
use corvid_core::record::{Record, RecordKey};
use corvid_core::time::{SECOND, SOL};

use crate::bench::{Bench, Disk, NODES};
use crate::seals::cost::{least_times, time_of};
use crate::{block, plan};

/// Its first repeat is that of sol 12.
fn standing(bench: &Bench, name: &str, blocks: impl Iterator<Item = BlockDef>) -> Plan {
    let repeat = Repeat { variable: "sol".into(), first: 12, period: SOL, ..Repeat::default() };
    Draft::from_iter(blocks).into_standing(name.into(), vec![], repeat, &bench.fleet).unwrap()
}

/// The header, file and tokens of the plan, as that node has them.
fn shards_of(plan: PlanId, bench: &Bench, node: usize) -> Disk {
    let is_its = |key: ShardKey| match key {
        ShardKey::Header(id) | ShardKey::Gist(id) => id == plan,
        ShardKey::Part(definition, _) => definition.plan == plan,
        ShardKey::Tasks(batch) => batch.plan == plan,
        _ => false,
    };
    let shards = bench.hosts[node].node.ledger().shards().filter(|it| is_its(it.0));
    shards.map(|(key, it)| (RecordKey::Shard(key), Record::Shard(key, it.clone()))).collect()
}

/// Node 5 or 2 loses all else, and tells the node just this.
fn tell(bench: &mut Bench, node: usize, news: &Disk) {
    let teller = if node == 5 { 2 } else { 5 };
    bench.restart(teller, news.clone());
    bench.messages_of_a_meeting(teller, node);
    bench.cut(teller, node);
}

#[test]
fn a_release_costs_about_the_same_beside_standing_plans_as_beside_plain_ones() {
    const FRAMES: u32 = 3_000;
    let frame = |k: u32| format!("raw/rover-{}/sol-3/{k}/cam-{}", k % 2 + 1, k % 40);
    let [plain, repeating] = least_times([0, 1], |case| {
        let sol = ["12", "{sol}"][case as usize];
        let mut bench = Bench::new();
        bench.link(0, 1);
        for k in 0..FRAMES {
            bench.put(0, &frame(k), "frame");
        }
        for name in ["a", "b", "c"] {
            let blocks = (0..40).map(|cam| {
                let input = format!("raw/rover-{{i}}/sol-{sol}/0/cam-{cam}");
                block(&format!("{name}/{sol}/{cam}"), 2, &[&input], false)
            });
            let def = match sol {
                "12" => crate::plan(0..4, blocks.collect()),
                _ => standing(&bench, name, blocks).def().clone(),
            };
            bench.submit(0, &def);
        }
        bench.wait(SOL / 24);
        bench.drain();
        time_of(|| {
            let prefixes = vec!["raw/".into()];
            bench.command(0, Command::Release { prefixes, names: vec![] }).unwrap();
            let is_gone = |it: &Bench, k| it.hosts[0].node.locate(&frame(k)).is_none();
            assert!(bench.run_until_full(|it| (0..FRAMES).all(|k| is_gone(it, k))));
        })
    });
    assert!(repeating < 5 * plain, "{repeating} ns against {plain}");
}

#[test]
fn a_release_beside_many_standing_plans_is_judged_in_turns() {
    const FRAMES: usize = 8_000;
    let frame = |k: usize| format!("raw/sol-3/{k}");
    let mut bench = Bench::new();
    bench.link_all();
    for k in 0..FRAMES {
        bench.put(0, &frame(k), "frame");
    }
    for name in (0..100).map(|k| format!("plan-{k}")) {
        let reader = block(&format!("{name}/{{sol}}"), 1, &["raw/sol-{sol}/0"], false);
        let def = standing(&bench, &name, [reader].into_iter()).def().clone();
        bench.submit(0, &def);
    }
    for _ in 0..2 {
        bench.wait(SOL / 48);
        bench.drain();
    }
    bench.command(0, Command::Release { prefixes: vec!["raw/".into()], names: vec![] }).unwrap();
    let (mut left, mut unjudged) = (FRAMES, FRAMES);
    let released = bench.now;
    while left > 0 {
        assert!(unjudged == 0 || bench.now < released + 30 * SECOND, "{unjudged} are unjudged");
        // Deleting waits for the sweeps too.
        assert!(bench.now < SOL / 20, "{left} frames are left");
        bench.wait(SECOND);
        let now = (0..FRAMES).filter(|&k| bench.hosts[0].node.locate(&frame(k)).is_some()).count();
        assert!(left - now < FRAMES / 2, "{} frames were deleted in one step", left - now);
        let still = now - bench.reclaimable_bytes(0) as usize / 1000;
        assert!(unjudged - still < FRAMES / 2, "{} were judged in one step", unjudged - still);
        (left, unjudged) = (now, still);
        bench.drain();
    }
}

#[test]
fn a_name_is_read_later_exactly_if_a_repeat_that_is_to_come_has_it_as_an_input() {
    let bench = Bench::new();
    let pieces = ["{sol}", "{i}", "{w}", "{1..2}", "{09..10}", "{{sol}}", "1", "0", "-"];
    let next = |from: u32| [13, 21, 111].into_iter().find(|&number| number >= from);
    let (mut read, mut unread) = (0, 0);
    for k in 0..9 * 9 * 9 {
        let input = format!("raw/{}", [k / 81, k / 9 % 9, k % 9].map(|k| pieces[k]).concat());
        let mut reader = block("out/{sol}/{w}", 2, &[&input], false);
        reader.each.push(("w".into(), Values::List(vec!["3".into(), "x".into()])));
        let plan = standing(&bench, "daily", [reader].into_iter());
        let inputs_of = |number| {
            let plan = plan.repeated(number, &bench.fleet).unwrap().unwrap();
            Vec::from_iter((0..plan.task_count()).flat_map(|task| plan.inputs(task)))
        };
        let to_come = [13, 21, 111].map(inputs_of).concat();
        let others = [12, 31, 113, 121, u32::MAX].map(inputs_of).concat();
        let mixed = to_come.iter().map(|name| name.replacen("13", "21", 1));
        for name in to_come.iter().chain(&others).cloned().chain(mixed) {
            let is_read = to_come.contains(&name);
            assert_eq!(plan.is_read_later(&name, &next), is_read, "{name} by {input}");
            assert!(!plan.is_read_later(&name, &|_| None));
            *(if is_read { &mut read } else { &mut unread }) += 1;
        }
    }
    assert!(read > 1_000 && unread > 1_000);
}

#[test]
fn the_input_of_a_replaced_repeat_is_released_though_the_plan_was_once_paused() {
    let is_deleted = |orders: &[Order]| {
        let mut bench = Bench::new();
        bench.link_all();
        bench.put(0, "raw/9", "frame");
        let repeat = Repeat { variable: "sol".into(), first: 0, period: SOL, ..Repeat::default() };
        let daily = Draft::from_iter([block("out/{sol}", 1, &["raw/{sol}"], false)]);
        let daily = daily.into_standing("daily".into(), vec![], repeat, &bench.fleet).unwrap();
        let daily = bench.submit(5, daily.def());
        for order in orders {
            let (tasks, orders) = (Vec::from_iter(Some(0..1)), vec![order.clone()]);
            let numbers = 0..=u32::MAX;
            bench
                .command(5, Command::OrderRepeats { plan: daily, numbers, tasks, orders })
                .unwrap();
        }
        bench.submit(5, &plan(0..4, vec![block("out/9", 1, &["raw/9"], false)]));
        for _ in 0..12 * 24 {
            bench.wait(SOL / 24);
            bench.drain();
            while (0..NODES).any(|node| bench.finish(node, false)) {}
        }
        let release = Command::Release { prefixes: vec![], names: vec!["raw/9".into()] };
        bench.command(0, release).unwrap();
        bench.run_until(|bench| bench.hosts[0].node.locate("raw/9").is_none())
    };
    assert!(is_deleted(&[]));
    let was_paused = [Order::Cancel, Order::Retry];
    assert!(is_deleted(&was_paused), "it is kept for a repeat that will never be made");
}

#[test]
fn a_lone_home_that_is_only_ever_up_briefly_makes_repeats() {
    let makes_repeats = |minutes: u64| {
        let mut bench = Bench::new();
        let daily = standing(&bench, "daily", [block("out/{sol}", 1, &[], false)].into_iter());
        bench.submit(5, daily.def());
        for _ in 0..12 {
            (0..minutes / 5).for_each(|_| bench.wait(300 * SECOND));
            bench.now += SOL - minutes * 60 * SECOND;
            bench.restart(5, bench.hosts[5].disk.clone());
        }
        bench.hosts[5].node.inspect(0).producer("out/27/1").is_some()
    };
    assert!(makes_repeats(45));
    assert!(makes_repeats(25), "no repeat is made");
    assert!(makes_repeats(10), "no repeat is made");
}

#[test]
fn an_order_reaches_a_filed_repeat_that_its_giver_never_had_wherever_a_restart_falls() {
    for messages in 0..8 {
        let mut bench = Bench::new();
        bench.link_all();
        let reader = block("out/{sol}", 1, &["raw/{sol}"], false);
        let daily = standing(&bench, "daily", [reader].into_iter());
        let daily = bench.submit(0, daily.def());
        bench.wait(SOL / 24);
        bench.drain();
        (0..5).for_each(|node| bench.cut(5, node));
        let task = |it: &Bench, node: usize| it.hosts[node].node.inspect(0).producer("out/23/1");
        let is_filed = |it: &Bench| {
            let ledger = it.hosts[0].node.ledger();
            task(it, 0).is_some_and(|task| ledger.is_filed(ShardKey::Header(task.plan)))
        };
        while !is_filed(&bench) {
            assert!(bench.now < 25 * SOL, "the repeat is never filed");
            bench.wait(SOL / 24);
            bench.drain();
        }
        assert_eq!(task(&bench, 5), None);
        let (numbers, tasks, orders) = (23..=23, Vec::from_iter(Some(0..1)), vec![Order::Cancel]);
        bench.command(5, Command::OrderRepeats { plan: daily, numbers, tasks, orders }).unwrap();
        bench.link(0, 5);
        (0..messages).for_each(|_| _ = bench.deliver(0, 5) | bench.deliver(5, 0));
        bench.restart(0, bench.hosts[0].disk.clone());
        bench.link(0, 5);
        bench.drain();
        let cell = bench.hosts[0].node.ledger().task(task(&bench, 0).unwrap()).unwrap();
        assert!(cell.cancelled(), "after {messages} messages");
    }
}
