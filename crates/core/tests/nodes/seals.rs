//! Seals by a rover whose disk has lost some of the frames.

mod between_runs;
pub mod cost;
mod counted;
mod findings;

use corvid_core::ids::{NodeId, PlanId, TaskId};
use corvid_core::io::{Command, Event, Order, Refusal, Reply, Sealing, Staged};
use corvid_core::node::inspect::Unreadable;
use corvid_core::plan::BlockDef;
use corvid_core::record::Record;
use corvid_core::time::{HOUR, MINUTE, SOL};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::bench::{Bench, Disk, NODES};
use crate::{block, plan};

const ROVER: usize = 5;
const LIST: &str = "raw/.sealed";
/// After the meshes of up to four frames, and their tiles.
const MAP: u32 = 8;

fn seal(bench: &mut Bench) -> Result<Vec<String>, Refusal> {
    seal_prefix(bench, "raw/")
}

fn seal_prefix(bench: &mut Bench, prefix: &str) -> Result<Vec<String>, Refusal> {
    let seal = Command::Seal(Sealing { prefix: prefix.into(), empty: false, partial: false });
    bench.command(ROVER, seal).map(|reply| match reply {
        Reply::Sealed(names) => names,
        other => panic!("{other:?}"),
    })
}

fn submit_survey(bench: &mut Bench) -> PlanId {
    let mesh = BlockDef { near: Some("node-5".into()), ..block("mesh", 4, &["raw/{i}"], false) };
    let map = BlockDef { gather: true, ..block("map", 1, &["tile/{1..4}"], false) };
    bench.submit(0, &plan(0..4, vec![mesh, block("tile", 4, &["mesh/{i}"], false), map]))
}

fn rest(bench: &mut Bench) {
    bench.run_until(|_| false);
}

/// Only node 4 hears of the first frame. The rover is restored with its keys to before that, and takes a
/// second among the others.
fn lose_a_frame_unnoticed() -> Bench {
    let mut bench = Bench::new();
    bench.put(ROVER, "raw/1", "one");
    bench.link(4, ROVER);
    rest(&mut bench);
    bench.restart(ROVER, Disk::new());
    bench.link_among(0..4);
    bench.link(0, ROVER);
    bench.put(ROVER, "raw/2", "two");
    rest(&mut bench);
    bench
}

#[test]
fn a_seal_lists_what_the_disk_lost_however_long_ago() {
    let mut bench = Bench::new();
    bench.link_among(0..5);
    bench.link(0, ROVER);
    bench.put(ROVER, "raw/1", "one");
    rest(&mut bench);
    // A rover tells it of the lost pack, and then nobody is in reach for a long time.
    bench.restart(ROVER, Disk::new());
    bench.link(4, ROVER);
    for node in 0..4 {
        bench.cut(4, node);
    }
    bench.put(ROVER, "raw/2", "two");
    rest(&mut bench);
    bench.wait(10 * SOL);
    bench.restart(ROVER, bench.hosts[ROVER].disk.clone());
    bench.link(4, ROVER);
    bench.drain();
    let refusal = seal(&mut bench).unwrap_err();
    assert!(
        matches!(&refusal, Refusal::Incomplete { cause, .. } if cause.contains("node-")),
        "{refusal}"
    );

    bench.link_all();
    rest(&mut bench);
    assert_eq!(seal(&mut bench).unwrap(), ["raw/1", "raw/2"]);
}

#[test]
fn tasks_that_a_short_seal_skipped_run_when_their_input_turns_up() {
    let mut bench = lose_a_frame_unnoticed();
    let plan = submit_survey(&mut bench);
    let task = |index| TaskId { plan, index };
    let skipped = |bench: &Bench, node: usize| {
        let ledger = bench.hosts[node].node.ledger();
        Vec::from_iter((0..=MAP).filter(|&k| ledger.task(task(k)).unwrap().skipped()))
    };
    assert_eq!(seal(&mut bench).unwrap(), ["raw/2"]);
    bench.put(ROVER, LIST, "raw/2");
    assert!(bench.run_until(|bench| bench.finals.contains(&task(MAP))));
    assert_eq!(skipped(&bench, 0), [0, 2, 3, 4, 6, 7]);

    bench.link_all();
    assert!(bench.run_until(|bench| bench.finals.contains(&task(4))), "the lost frame's tile");
    rest(&mut bench);
    for node in 0..NODES {
        bench.restart(node, bench.hosts[node].disk.clone());
        assert_eq!(skipped(&bench, node), [2, 3, 6, 7], "node {node}");
        let view = bench.hosts[node].node.inspect(0);
        assert!(view.is_flagged(task(MAP)) && !view.is_flagged(task(4)), "node {node}");
    }
    let list = bench.hosts[ROVER].node.inspect(0).choose(LIST, None).map(drop);
    assert_eq!(list, Err(Unreadable::Ambiguous));
    let map = bench.hosts[0].node.inspect(0).choose("map/1", None).map(drop);
    assert_eq!(map, Err(Unreadable::Short));
}

#[test]
fn a_task_that_has_yet_to_gather_takes_in_what_a_seal_left_out() {
    let mut bench = lose_a_frame_unnoticed();
    assert_eq!(seal(&mut bench).unwrap(), ["raw/2"]);
    let map = block("map", 1, &["raw/{1..4}", "go"], false);
    let plan = bench.submit(0, &plan(0..4, vec![BlockDef { gather: true, ..map }]));
    rest(&mut bench);
    bench.link_all();
    rest(&mut bench);
    bench.put(0, "go", "go");
    let map = TaskId { plan, index: 0 };
    assert!(bench.run_until(|bench| bench.finals.contains(&map)));
    let inputs = bench.accepted[&map].inputs.iter().map(|(name, _)| name);
    assert_eq!(Vec::from_iter(inputs), ["raw/1", "raw/2", "go"]);
    assert!(!bench.hosts[0].node.inspect(0).is_flagged(map));
}

#[test]
fn a_revived_task_is_skipped_again_by_a_seal_of_its_other_input() {
    let mut bench = lose_a_frame_unnoticed();
    let mesh = block("mesh", 2, &["raw/{i}", "pose/{i}"], false);
    let map = BlockDef { gather: true, ..block("map", 1, &["mesh/{1..2}"], false) };
    let plan = bench.submit(0, &plan(0..4, vec![mesh, map]));
    seal(&mut bench).unwrap();
    rest(&mut bench);
    bench.link_all();
    rest(&mut bench);
    let is_skipped = |bench: &Bench| {
        bench.hosts[0].node.ledger().task(TaskId { plan, index: 0 }).unwrap().skipped()
    };
    assert!(!is_skipped(&bench));

    bench.put(ROVER, "pose/2", "two");
    seal_prefix(&mut bench, "pose/").unwrap();
    assert!(bench.run_until(|bench| bench.finals.contains(&TaskId { plan, index: 2 })));
    assert!(is_skipped(&bench));
    let skip = |bench: &Bench| {
        bench.hosts[0].node.ledger().task(TaskId { plan, index: 0 }).unwrap().skip()
    };
    let before = skip(&bench);
    bench.restart(0, bench.hosts[0].disk.clone());
    rest(&mut bench);
    assert_eq!(skip(&bench), before, "a start changes nothing");
}

#[test]
fn a_name_that_one_plan_revives_stays_void_in_a_plan_that_skips_its_own() {
    let mut bench = lose_a_frame_unnoticed();
    let mesh = |inputs| block("mesh", 1, inputs, false);
    let revived = bench.submit(4, &plan(0..4, vec![mesh(&["raw/1"])]));
    let map = BlockDef { gather: true, ..block("map", 1, &["mesh/1", "go"], false) };
    let twin = bench.submit(0, &plan(1..5, vec![mesh(&["raw/3"]), map]));
    seal(&mut bench).unwrap();
    rest(&mut bench);
    bench.link_all();
    assert!(bench.run_until(|bench| bench.finals.contains(&TaskId { plan: revived, index: 0 })));
    bench.put(0, "go", "go");
    let map = TaskId { plan: twin, index: 1 };
    assert!(bench.run_until(|bench| bench.finals.contains(&map)));
    assert_eq!(bench.accepted[&map].inputs.len(), 1);
}

#[test]
fn a_node_that_holds_what_a_seal_left_out_does_not_gather_without_it() {
    let mut bench = Bench::new();
    bench.link_among(0..5);
    bench.put(4, "raw/1", "one");
    let map = BlockDef { near: Some("node-4".into()), ..block("map", 1, &["raw/{1..4}"], false) };
    let plan = bench.submit(4, &plan(0..4, vec![BlockDef { gather: true, ..map }]));
    rest(&mut bench);
    let seal = Sealing { prefix: "raw/".into(), empty: false, partial: true };
    bench.put(ROVER, "raw/2", "two");
    bench.put(4, "raw/2", "two");
    rest(&mut bench);
    bench.command(ROVER, Command::Seal(seal)).unwrap();
    bench.link(4, ROVER);
    let map = TaskId { plan, index: 0 };
    assert!(bench.run_until(|bench| bench.finals.contains(&map)));
    assert_eq!(bench.accepted[&map].inputs.len(), 2);
}

#[test]
fn tasks_that_the_shorter_of_two_seals_skipped_run_too() {
    let mut bench = Bench::new();
    bench.link(4, ROVER);
    bench.put(ROVER, "raw/1", "one");
    bench.put(ROVER, "raw/2", "two");
    rest(&mut bench);
    seal(&mut bench).unwrap();
    rest(&mut bench);
    bench.restart(ROVER, Disk::new());
    bench.link_among(0..4);
    bench.link(0, ROVER);
    bench.put(ROVER, "raw/2", "two");
    let plan = submit_survey(&mut bench);
    rest(&mut bench);
    assert_eq!(seal(&mut bench).unwrap(), ["raw/2"]);
    assert!(bench.run_until(|bench| bench.finals.contains(&TaskId { plan, index: MAP })));

    bench.link_all();
    assert!(bench.run_until(|bench| bench.finals.contains(&TaskId { plan, index: 4 })));
    assert!(bench.hosts[0].node.inspect(0).is_flagged(TaskId { plan, index: MAP }));
}

#[test]
fn under_random_cuts_losses_and_seals_no_frame_is_left_out_unflagged() {
    let seeds = if std::env::var_os("CORVID_DEEP").is_some() { 600 } else { 16 };
    // In 125, a tile is skipped on one side of a cut and accepted on the other.
    for seed in (0..seeds).chain([125]) {
        let (mut bench, mut dice) = (Bench::new(), StdRng::seed_from_u64(seed));
        let (plan, mut old_disk) = (submit_survey(&mut bench), Disk::new());
        for _ in 0..120 {
            let (a, b) = (dice.random_range(0..NODES), dice.random_range(0..NODES));
            match dice.random_range(0..20) {
                0 => bench.restart(ROVER, old_disk.clone()),
                1 => old_disk = bench.hosts[ROVER].disk.clone(),
                2 => bench.restart(a, bench.hosts[a].disk.clone()),
                3 => _ = seal(&mut bench),
                4 => _ = bench.try_put(ROVER, &format!("raw/{}", 1 + a % 4), "frame"),
                5..8 => bench.link(a, b),
                8..16 => {
                    for peer in 0..NODES {
                        bench.cut(a, peer);
                    }
                }
                _ => bench.link(ROVER, a),
            }
            bench.wait(dice.random_range(0..HOUR));
            bench.drain();
        }
        bench.link_all();
        for _ in 0..2 {
            rest(&mut bench);
        }
        let exists = |k: &u32| bench.hosts[0].node.locate(&format!("raw/{}", k + 1)).is_some();
        let frames = Vec::from_iter((0..4).filter(exists));
        for k in &frames {
            assert!(
                bench.finals.contains(&TaskId { plan, index: 4 + k }),
                "seed {seed}, frame {k}"
            );
        }
        let map = TaskId { plan, index: MAP };
        let is_short = bench.accepted.get(&map).is_some_and(|run| run.inputs.len() < frames.len());
        assert!(!is_short || bench.hosts[0].node.inspect(0).is_flagged(map), "seed {seed}");
    }
}

#[test]
fn a_gather_that_is_running_when_a_name_turns_up_gets_no_vote_and_is_run_again() {
    let mut bench = lose_a_frame_unnoticed();
    assert_eq!(seal(&mut bench).unwrap(), ["raw/2"]);
    let map = BlockDef { gather: true, ..block("map", 1, &["raw/{1..4}"], false) };
    bench.slow_jobs = true;
    let map = TaskId { plan: bench.submit(0, &plan(0..4, vec![map])), index: 0 };
    assert!(bench.run_until(|bench| bench.hosts.iter().any(|host| !host.jobs.is_empty())));
    bench.link_all();
    assert!(bench.run_until(|bench| bench.hosts[0].node.locate("raw/1").is_some()));
    bench.wait(5 * MINUTE);
    bench.drain();
    bench.slow_jobs = false;
    assert!(bench.run_until(|bench| bench.finals.contains(&map)));
    assert!(bench.runs.values().any(|run| run.inputs.len() == 1));
    assert_eq!(bench.accepted[&map].inputs.len(), 2);
    // It lacks only frames that were never taken.
    assert!(bench.hosts[0].node.inspect(0).choose("map/1", None).unwrap().flagged);
}

/// A task on `site/vis/2`, and a gather of that and `site/vis/1`, which is all that the rover seals.
fn read_past_a_seal(bench: &mut Bench) -> [TaskId; 2] {
    bench.link_among(0..4);
    bench.link(0, ROVER);
    bench.put(ROVER, "site/vis/1", "one");
    let map = BlockDef { gather: true, ..block("map", 1, &["site/vis/{1..2}"], false) };
    let plan = bench.submit(0, &plan(0..4, vec![block("report", 1, &["site/vis/2"], false), map]));
    rest(bench);
    seal_prefix(bench, "site/vis/").unwrap();
    let [report, map] = [0, 1].map(|index| TaskId { plan, index });
    assert!(bench.run_until(|bench| bench.finals.contains(&map)));
    assert!(bench.hosts[0].node.ledger().task(report).unwrap().skipped());
    [report, map]
}

fn assert_the_seal_is_undone(bench: &mut Bench, [report, map]: [TaskId; 2]) {
    bench.link_all();
    assert!(bench.run_until(|bench| bench.finals.contains(&report)));
    bench.restart(0, bench.hosts[0].disk.clone());
    assert_eq!(
        bench.hosts[0].node.inspect(0).choose("map/1", None).map(drop),
        Err(Unreadable::Short)
    );
    assert!(bench.hosts[0].node.inspect(0).is_flagged(map));
}

#[test]
fn a_name_that_a_seal_left_out_is_late_if_a_plan_makes_it() {
    let mut bench = Bench::new();
    let thumb = BlockDef { name: "site/vis/2".into(), each: vec![], ..block("", 1, &[], false) };
    bench.submit(4, &plan(0..4, vec![thumb]));
    let tasks = read_past_a_seal(&mut bench);
    assert_the_seal_is_undone(&mut bench, tasks);
}

#[test]
fn a_name_that_a_seal_left_out_is_late_though_an_outer_seal_lists_it() {
    let mut bench = Bench::new();
    bench.link(3, 4);
    bench.drain();
    bench.cut(3, 4);
    bench.put(4, "site/vis/2", "two");
    let outer = Sealing { prefix: "site/".into(), empty: false, partial: false };
    bench.command(4, Command::Seal(outer)).unwrap();
    let tasks = read_past_a_seal(&mut bench);
    assert_the_seal_is_undone(&mut bench, tasks);
}

#[test]
fn a_seal_lists_a_rotted_frame_whose_acknowledgment_was_lost() {
    let mut bench = Bench::new();
    bench.put(ROVER, "raw/1", "one");
    bench.messages_of_a_meeting(ROVER, 0);
    assert!(bench.transfer(ROVER, 0));
    bench.cut(ROVER, 0);
    let pack = bench.hosts[ROVER].node.locate("raw/1").unwrap().1.pack;
    bench.handle(ROVER, Event::Rotten(pack));
    bench.put(ROVER, "raw/2", "two");
    assert_eq!(seal(&mut bench).unwrap(), ["raw/1", "raw/2"], "the list is short");
}

/// Whether the lander refuses to seal what the rover took, also after a restart.
fn lander_refuses_to_seal(bench: &mut Bench) -> bool {
    bench.restart(0, bench.hosts[0].disk.clone());
    bench.link(0, 1);
    rest(bench);
    assert!(bench.hosts[0].node.locate("raw/1").is_some());
    let seal = Command::Seal(Sealing { prefix: "raw/".into(), empty: false, partial: false });
    bench.command(0, seal).is_err_and(|it| it.to_string().contains("ask the one that took it"))
}

#[test]
fn a_lander_takes_no_seal_of_what_it_has_moved_out_of_a_rotten_pack() {
    let mut bench = Bench::new();
    bench.put(ROVER, "raw/1", "one");
    bench.link(0, ROVER);
    rest(&mut bench);
    bench.cut(0, ROVER);
    bench.put(ROVER, "raw/2", "two");
    let pack = bench.hosts[0].node.locate("raw/1").unwrap().1.pack;
    bench.handle(0, Event::Salvaged { pack, index: 0, bytes: Staged(0) });
    bench.handle(0, Event::Rotten(pack));
    assert!(lander_refuses_to_seal(&mut bench));
}

#[test]
fn a_lander_takes_no_seal_of_released_data_that_it_has_kept_for_a_pin() {
    let mut bench = Bench::new();
    bench.put(ROVER, "raw/1", "one");
    bench.link(1, ROVER);
    bench.link(0, 1);
    rest(&mut bench);
    bench.cut(0, 1);
    let names = vec!["raw/1".to_owned()];
    bench.command(0, Command::Pin { node: NodeId(0), names: names.clone(), keep: true }).unwrap();
    bench.command(1, Command::Release { prefixes: vec![], names }).unwrap();
    rest(&mut bench);
    bench.cut(1, ROVER);
    assert!(lander_refuses_to_seal(&mut bench));
}

#[test]
fn a_short_gather_that_was_released_before_its_verdict_is_not_taken_for_whole() {
    for is_accepted_first in [true, false] {
        let mut bench = lose_a_frame_unnoticed();
        seal(&mut bench).unwrap();
        let map = BlockDef { gather: true, ..block("map", 1, &["raw/{1..4}"], false) };
        let plan = bench.submit(0, &plan(2..6, vec![map]));
        let map = TaskId { plan, index: 0 };
        if is_accepted_first {
            // This node gives the retry, which one that knows of the deletion would refuse.
            bench.messages_of_a_meeting(0, 2);
        }
        let give = |bench: &mut Bench, at, order| {
            bench.command(at, Command::Order { plan, tasks: vec![map.alone()], order }).unwrap();
        };
        // Too few of its witnesses are in reach for a verdict.
        for peer in 0..NODES {
            for it in [2, 3] {
                bench.cut(it, peer);
            }
        }
        assert!(bench.run_until(|bench| bench.hosts[1].node.locate("map/1").is_some()));
        give(&mut bench, 0, Order::Cancel);
        let names = vec!["map/1".into()];
        bench.command(0, Command::Release { prefixes: vec![], names }).unwrap();
        assert!(
            bench.run_until_full(|it| it.hosts.iter().all(|it| it.node.locate("map/1").is_none()))
        );
        assert!(bench.accepted.is_empty());
        if is_accepted_first {
            give(&mut bench, 2, Order::Retry);
            bench.link_among(0..4);
            assert!(bench.run_until(|bench| bench.accepted.contains_key(&map)));
        }
        bench.link(0, 4);
        rest(&mut bench);
        give(&mut bench, 0, Order::Retry);
        bench.link_all();
        rest(&mut bench);
        for node in 0..NODES {
            bench.restart(node, bench.hosts[node].disk.clone());
            let cell = bench.hosts[node].node.ledger().task(map).unwrap();
            let is_short = bench.accepted[&map].inputs.len() < 2;
            assert_eq!(cell.is_short(), is_short, "node {node}, {is_accepted_first}");
        }
    }
}

#[test]
fn a_skipped_task_that_is_revived_runs_though_its_other_input_was_released() {
    let mut bench = lose_a_frame_unnoticed();
    bench.put(0, "pose/1", "pose");
    let mesh = block("mesh", 1, &["raw/1", "pose/1"], false);
    let mesh = TaskId { plan: bench.submit(0, &plan(0..4, vec![mesh])), index: 0 };
    seal(&mut bench).unwrap();
    rest(&mut bench);
    let prefixes = vec!["pose/".into()];
    bench.command(0, Command::Release { prefixes, names: vec![] }).unwrap();
    rest(&mut bench);
    bench.link_all();
    assert!(bench.run_until(|it| !it.hosts[0].node.ledger().task(mesh).unwrap().skipped()));
    assert!(bench.run_until(|it| it.finals.contains(&mesh)), "its other input is gone");
}

/// Disk format 1.4 kept nothing of a deleted result.
#[test]
fn a_short_gather_that_was_deleted_before_an_upgrade_is_known_to_be_short() {
    let mut bench = lose_a_frame_unnoticed();
    let task = TaskId { plan: submit_survey(&mut bench), index: MAP };
    seal(&mut bench).unwrap();
    assert!(bench.run_until(|bench| bench.finals.contains(&task)));
    let prefixes = ["mesh/", "tile/", "map/"].map(String::from).into();
    bench.command(0, Command::Release { prefixes, names: vec![] }).unwrap();
    assert!(bench.run_until_full(|it| it.hosts.iter().all(|it| it.node.locate("map/1").is_none())));
    for node in 0..NODES {
        let mut disk = bench.hosts[node].disk.clone();
        disk.retain(|_, record| !matches!(record, Record::Page(..)));
        bench.restart(node, disk);
    }
    bench.link_all();
    rest(&mut bench);
    let cell = bench.hosts[0].node.ledger().task(task).unwrap();
    assert!(cell.is_short(), "nothing says that it is short");
}
