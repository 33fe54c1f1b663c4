//! Witnesses have the header and tokens of a plan that may be a rival, and lack its definition.

use corvid_core::node::inspect::Wait;
use corvid_core::pack::Stamp;
use corvid_core::plan::{BlockKey, Editions};

use super::*;
use crate::bench::{Host, NODES};

fn tell_all_but_the_definition(bench: &mut Bench, plan: PlanId, nodes: &[usize]) {
    let mut news = shards_of(plan, bench, 0);
    news.retain(|key, _| !matches!(key, RecordKey::Shard(ShardKey::Part(..))));
    regroup(bench, &[]);
    for &node in nodes {
        tell(bench, node, &news);
    }
}

/// Every definition counts as bulky.
fn with_gists() -> Bench {
    let mut bench = Bench::new();
    bench.limits.unasked_bytes = 8;
    (0..NODES).for_each(|node| bench.restart(node, bench.hosts[node].disk.clone()));
    bench
}

/// No base names the accepted plan here, as none does once that is filed.
#[test]
fn no_vote_is_cast_beside_an_accepted_plan_until_it_is_known_to_be_of_another_file() {
    for (other, is_rival, has_gists) in
        [("map", true, false), ("map", true, true), ("chart", false, false)]
    {
        let mut bench = if has_gists { rollout_on(with_gists()) } else { in_a_rollout() };
        (0..16).for_each(|_| regroup(&mut bench, &[&[0, 1, 2, 3, 4]]));
        regroup(&mut bench, &[]);
        let first = bench.submit(0, &file_of("", &["map"]));
        regroup(&mut bench, &[&[0, 2, 4]]);
        assert!(bench.accepted.contains_key(&TaskId { plan: first, index: 0 }));
        tell_all_but_the_definition(&mut bench, first, &[1, 3]);
        let mut file = file_of("2", &[other]);
        if !is_rival {
            file.blocks[0].name = "sketch/{i}".into();
        }
        let task = TaskId { plan: bench.submit(1, &file), index: 0 };
        regroup(&mut bench, &[&[1, 3]]);
        let Host { node, born, .. } = &bench.hosts[1];
        assert_eq!(node.ledger().task(task).unwrap().votes.len(), 0, "it has votes");
        assert_eq!(node.inspect(bench.now - born).wait(task), Wait::UnreadRival(first));
        regroup(&mut bench, &[&[0, 1, 2, 3, 4]]);
        assert_eq!(bench.accepted.contains_key(&task), !is_rival);
    }
}

/// Two nodes vote for a plan and are lost with its definition. The others get another file of its name.
fn is_accepted_beside_a_lost_namesake(mut bench: Bench, tasks: u64) -> bool {
    (0..16).for_each(|_| regroup(&mut bench, &[&[0, 1, 2, 3, 4]]));
    regroup(&mut bench, &[]);
    let lost = bench.submit(0, &file_of("", &["map"]));
    regroup(&mut bench, &[&[0, 2]]);
    tell_all_but_the_definition(&mut bench, lost, &[1, 3, 4]);
    (0..32).for_each(|_| regroup(&mut bench, &[&[1, 3, 4]]));
    let blocks = vec![BlockDef { kind_version: "2".into(), ..block("sketch", tasks, &[], false) }];
    let plan = bench.submit(1, &PlanDef { blocks, ..file_of("2", &[]) });
    (0..8).for_each(|_| regroup(&mut bench, &[&[1, 3, 4]]));
    bench.accepted.keys().any(|it| it.plan == plan)
}

#[test]
fn a_lost_plan_holds_up_no_namesake_of_another_size() {
    assert!(is_accepted_beside_a_lost_namesake(in_a_rollout(), 1));
}

#[test]
fn nor_does_a_bulky_one_hold_up_one_of_the_same_size() {
    assert!(is_accepted_beside_a_lost_namesake(rollout_on(with_gists()), 2));
}

#[test]
#[should_panic(expected = "it waits for the lost definition")]
fn known_issue_one_without_a_gist_does() {
    assert!(
        is_accepted_beside_a_lost_namesake(in_a_rollout(), 2),
        "it waits for the lost definition"
    );
}

/// Whether it is awaited for a gather of raw data, one of its outputs, and one that is built on each.
fn is_awaited_for_wide_results(mut bench: Bench) -> [bool; 4] {
    let mut gather = |name: &str, input: &str| {
        let blocks = vec![block(name, 1, &[&format!("{input}/{{1..300}}")], false)];
        TaskId { plan: bench.submit(1, &file_named(name, blocks)), index: 0 }
    };
    let tasks = [("mosaic", "raw"), ("route", "mesh"), ("drive", "route"), ("poster", "mosaic")];
    let tasks = tasks.map(|(name, input)| gather(name, input));
    let unread = bench.submit(0, &file_of("", &[]));
    let order = Order::Withdraw { reason: "-".into(), successor: None };
    let first = vec![TaskId { plan: unread, index: 0 }.alone()];
    bench.command(0, Command::Order { plan: unread, tasks: first, order }).unwrap();
    tell_all_but_the_definition(&mut bench, unread, &[1]);
    tasks.map(|it| bench.hosts[1].node.inspect(0).unread_plan_behind(it, None) == Some(unread))
}

#[test]
fn a_wide_result_is_held_back_only_if_the_outlines_lead_to_the_unread_plan() {
    assert_eq!(is_awaited_for_wide_results(with_gists()), [false, true, true, false]);
}

#[test]
#[should_panic(expected = "it waits for an unrelated plan")]
fn known_issue_without_a_gist_a_wide_result_is_held_back() {
    assert!(!is_awaited_for_wide_results(Bench::new())[0], "it waits for an unrelated plan");
}

#[test]
fn a_result_is_held_back_while_it_may_be_built_on_a_withdrawn_task_of_an_unread_plan() {
    let mut bench = Bench::new();
    bench.link_all();
    bench.put(1, "raw/1", "frame");
    let blocks = [("route", "mesh/1"), ("drive", "route/1"), ("tile", "raw/1"), ("map", "tile/1")];
    let blocks = blocks.map(|(name, input)| block(name, 1, &[input], false));
    let readers = bench.submit(0, &plan(0..4, blocks.into()));
    work(&mut bench);
    regroup(&mut bench, &[]);
    let unread = bench.submit(0, &file_of("", &[]));
    for is_withdrawn in [false, true] {
        if is_withdrawn {
            let order = Order::Withdraw { reason: "-".into(), successor: None };
            let tasks = vec![TaskId { plan: unread, index: 0 }.alone()];
            bench.command(0, Command::Order { plan: unread, tasks, order }).unwrap();
        }
        tell_all_but_the_definition(&mut bench, unread, &[1]);
        let node = bench.hosts[1].node.inspect(0);
        let awaited = [0, 1, 2, 3]
            .map(|index| node.unread_plan_behind(TaskId { plan: readers, index }, None));
        let expected = is_withdrawn.then_some(unread);
        assert_eq!(awaited, [expected, expected, None, None]);
    }
}

/// Withdraws the plan's first task. So many tasks of other plans must then be refused by a node that
/// has all, and held back by one that lacks only that plan's definition, though they were `made` then.
fn assert_held_back(mut bench: Bench, plan: PlanId, made: Option<Stamp>, count: usize) {
    let order = Order::Withdraw { reason: "-".into(), successor: None };
    let tasks = vec![TaskId { plan, index: 0 }.alone()];
    bench.command(1, Command::Order { plan, tasks, order }).unwrap();
    (0..4).for_each(|_| regroup(&mut bench, &[&[0, 1, 2, 3, 4]]));
    regroup(&mut bench, &[]);
    let node = &bench.hosts[0].node;
    let others = node.ledger().shards().filter_map(|(key, _)| match key {
        ShardKey::Header(id) if id != plan => Some((id, node.ledger().header(id)?.tasks)),
        _ => None,
    });
    let all = others.flat_map(|(plan, tasks)| (0..tasks).map(move |index| TaskId { plan, index }));
    let (withdrawn, sound): (Vec<_>, Vec<_>) =
        all.partition(|&it| node.inspect(0).withdrawal(it).is_some());
    assert_eq!(withdrawn.len(), count);

    let mut disk = bench.hosts[0].disk.clone();
    disk.retain(
        |key, _| !matches!(key, RecordKey::Shard(ShardKey::Part(it, _)) if it.plan == plan),
    );
    bench.restart(0, disk);
    let node = bench.hosts[0].node.inspect(0);
    for task in withdrawn {
        assert_eq!(node.unread_plan_behind(task, made), Some(plan), "{task:?} is served");
    }
    assert!(sound.iter().any(|&it| node.unread_plan_behind(it, made).is_none()));
}

fn file_named(name: &str, blocks: Vec<BlockDef>) -> PlanDef {
    PlanDef { name: name.into(), ..plan(0..5, blocks) }
}

#[test]
fn so_is_a_copy_that_revisions_took_along_and_what_is_built_on_it() {
    for mut bench in [Bench::new(), with_gists()] {
        let meshes = |word: &str| {
            file_named(
                "geo",
                vec![BlockDef { args: vec![word.into()], ..block("mesh", 1, &[], false) }],
            )
        };
        let geo = bench.submit(0, &meshes("1"));
        let routes =
            bench.submit(0, &file_named("sol", vec![block("route", 1, &["mesh/1"], false)]));
        regroup(&mut bench, &[&[0, 1, 2, 3, 4]]);
        regroup(&mut bench, &[]);
        for word in ["2", "3"] {
            bench.hosts[0].node.revise(bench.now, geo, meshes(word)).unwrap();
        }
        let copy = bench.hosts[0].node.inspect(0).latest("route/1").unwrap();
        bench.submit(0, &file_named("drives", vec![block("drive", 1, &[&copy], false)]));
        assert_held_back(bench, routes, None, 3);
    }
}

#[test]
fn so_is_an_edition() {
    for mut bench in [Bench::new(), with_gists()] {
        bench.put(0, "raw/1", "frame");
        bench.submit(0, &file_named("tiles", vec![block("tile", 2, &["raw/{i}"], false)]));
        let keys =
            [BlockKey::Editions(Editions { at: vec![20 * MINUTE], least_percent: 0 })].into();
        let map = BlockDef { gather: true, keys, ..block("map", 1, &["tile/{1..2}"], false) };
        let maps = bench.submit(0, &file_named("maps", vec![map]));
        (0..4).for_each(|_| regroup(&mut bench, &[&[0, 1, 2, 3, 4]]));
        assert_held_back(bench, maps, None, 1);
    }
}

#[test]
fn so_is_the_result_of_a_rival_that_was_made_before_the_unread_plan_began() {
    for mut bench in [Bench::new(), with_gists()].map(rollout_on) {
        bench.submit(0, &file_of("", &[]));
        regroup(&mut bench, &[&[0, 2, 4]]);
        let made = Stamp::at(bench.now);
        bench.wait(MINUTE);
        let later = bench.submit(1, &file_of("2", &[]));
        assert_held_back(bench, later, made, 1);
    }
}

#[test]
fn so_is_an_older_result_with_the_same_name_and_bytes() {
    for mut bench in [Bench::new(), with_gists()] {
        let mesh = || block("mesh", 1, &[], false);
        bench.submit(0, &file_named("other", vec![block("other", 1, &[], false)]));
        bench.submit(0, &file_named("old", vec![mesh()]));
        bench.link_among(0..5);
        assert!(bench.run_until(|it| it.accepted.len() == 2));
        let made = Stamp::at(bench.now);
        bench.wait(MINUTE);
        let later = bench.submit(5, &file_named("new", vec![mesh()]));
        bench.link_all();
        assert!(bench.run_until(|it| it.accepted.len() == 3));
        assert_held_back(bench, later, made, 1);
    }
}
