//! A node that computes wrongly, and kinds whose bytes vary on sound nodes.

use corvid_core::ids::{NodeId, TaskId};
use corvid_core::io::Command;
use corvid_core::ledger::checks::{self, Card, Evidence, Variation};
use corvid_core::ledger::runs::Shared;
use corvid_core::ledger::trust::Ruling;
use corvid_core::ledger::values::Latest;
use corvid_core::ledger::{Ledger, Shard, ShardKey};
use corvid_core::node::inspect::Inspector;
use corvid_core::time::{HOUR, MINUTE, Millis, SOL};
use corvid_formats::scenario::FaultKind;
use corvid_sim::swarm::Case;
use corvid_sim::{Options, Script, Simulation, Stamp, Varying};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::{FAST, Outcome, audited};

const BAD: NodeId = NodeId(0);
const HOME: NodeId = NodeId(4);
const NODES: [NodeId; 5] = [BAD, NodeId(1), NodeId(2), NodeId(3), HOME];
const ONE_OUTPUT: &str = "output_size = '1 kB'";

/// Each takes a minute, so the fleet does 300 an hour.
fn tasks(name: &str, count: u32, keys: &str) -> String {
    let deadline = if keys.contains("deadline") { "" } else { "deadline = '2 sol'" };
    format!(
        "[[tasks]]\nname = '{name}/{{1..{count}}}'\nkind = 'work'\nruntime = '1m'\n{deadline}\n{keys}\n"
    )
}

fn script() -> Script {
    Script::new().rovers(4, "64 GB").landers(1)
}

fn linked(script: Script, options: Options) -> Simulation {
    let mut world = script.start_exactly(options);
    world.connect_all(&NODES, FAST);
    world
}

fn with_fault(fault: FaultKind, count: u32, keys: &str) -> Simulation {
    let mut world =
        linked(script().submit("lander-1", &tasks("t", count, keys)), Options::default());
    world.inject(BAD, fault);
    world
}

fn spoils(share: f64) -> FaultKind {
    FaultKind::WrongResults { share, lasting: 9 * SOL }
}

fn view(world: &Simulation, node: NodeId) -> Inspector<'_> {
    world.node(node).unwrap().inspect(0)
}

fn faulty(world: &Simulation) -> Vec<NodeId> {
    let ledger = world.node(HOME).unwrap().ledger();
    NODES.into_iter().filter(|&it| ledger.fault(it).is_some()).collect()
}

fn await_verdict(world: &mut Simulation, patience: Millis) -> Outcome {
    assert!(world.wait_for(patience, |it| !faulty(it).is_empty())?, "no verdict");
    assert_eq!(faulty(world), [BAD]);
    Ok(())
}

/// Those of the plan's accepted results that the node made.
fn made_by(world: &Simulation, node: NodeId, plan: usize) -> usize {
    let (ledger, plan) = (world.node(HOME).unwrap().ledger(), world.plan_id(plan).unwrap());
    let cells = ledger.tasks(plan, 0..ledger.header(plan).unwrap().tasks);
    let theirs = cells.filter(|(_, cell)| cell.accepted.iter().any(|it| it.start.node == node));
    theirs.map(|(tasks, _)| tasks.len()).sum()
}

/// Gives how many wrong results were accepted, and how many tasks are flagged.
fn all_wrong_ones_are_flagged(world: Simulation) -> (u64, u64) {
    assert_eq!(view(&world, HOME).results_in_doubt(BAD), 0);
    let report = audited(world);
    assert!(report.undetected > 0 && report.undetected == report.flagged_too_late, "{report}");
    assert_eq!(report.accepted, report.tasks, "{report}");
    (report.undetected, report.flagged)
}

#[test]
fn sound_nodes_spend_under_3_percent_on_checks_and_some_check_each_other() -> Outcome {
    let mut world =
        linked(script().submit("lander-1", &tasks("t", 5000, ONE_OUTPUT)), Options::default());
    world.run_until(22 * HOUR)?;
    let ledger = world.node(HOME).unwrap().ledger();
    let (mut own, mut others) = (0, 0);
    for node in NODES {
        for (&maker, tally) in &ledger.card(node).unwrap().value.kinds["work"].tallies {
            *if maker == node { &mut own } else { &mut others } += tally.agreed;
        }
    }
    assert!((90..=100).contains(&own) && (5..50).contains(&others), "{own} and {others}");
    let report = audited(world);
    assert_eq!((report.on_time, report.flagged), (5000, 0));
    assert!(report.slot_s < 5000.0 * 60.0 * 1.03, "{report}");
    Ok(())
}

#[test]
fn a_node_that_spoils_any_share_of_its_runs_is_found_and_only_its_wrong_results_are_flagged()
-> Outcome {
    for (share, count) in [(0.03, 12_000), (0.2, 4000), (1.0, 2000)] {
        let mut world = with_fault(spoils(share), count, ONE_OUTPUT);
        await_verdict(&mut world, 2 * SOL)?;
        world.run_for(HOUR)?;
        let made = made_by(&world, BAD, 0);
        world.run_until(3 * SOL)?;
        assert_eq!((made_by(&world, BAD, 0), faulty(&world)), (made, vec![BAD]), "at {share}");
        let (wrong, flagged) = all_wrong_ones_are_flagged(world);
        assert!(flagged <= wrong + 5, "{flagged} flags for {wrong} at {share}");
    }
    Ok(())
}

#[test]
fn every_output_of_a_process_is_checked() -> Outcome {
    let keys = "outputs.cloud = { size = '2 kB' }\noutputs.preview = { size = '1 kB' }";
    let mut world = with_fault(spoils(0.2), 2000, keys);
    await_verdict(&mut world, SOL)?;
    world.run_until(2 * SOL)?;
    let (wrong, flagged) = all_wrong_ones_are_flagged(world);
    assert!(flagged <= wrong + 5, "{flagged} flags for {wrong}");
    Ok(())
}

#[test]
fn a_stuck_bit_is_found_by_other_nodes() -> Outcome {
    a_stuck_bit_is_found(script())
}

#[test]
fn also_by_unsure_ones_if_the_kind_checks_its_writes() -> Outcome {
    a_stuck_bit_is_found(script().with("unsure = ['rover-{1..4}', 'lander-1']"))
}

fn a_stuck_bit_is_found(script: Script) -> Outcome {
    // So many that several of its results are drawn, whichever it makes.
    let keys = "output_size = '1 kB'\nnear = 'rover-1'\nnodes = ['rover-1', 'lander-1']";
    let plan = tasks("own", 8000, keys).replace("'1m'", "'5s'") + &tasks("t", 600, ONE_OUTPUT);
    let mut world = linked(script.submit("lander-1", &plan), Options::default());
    world.inject(BAD, FaultKind::StuckBit { share: 0.9, lasting: 9 * SOL });
    await_verdict(&mut world, 2 * SOL)?;
    world.run_until(3 * SOL)?;
    assert_eq!(faulty(&world), [BAD]);
    all_wrong_ones_are_flagged(world);
    Ok(())
}

#[test]
fn what_only_a_dead_node_could_check_is_flagged() -> Outcome {
    let plan = tasks("own", 200, "output_size = '1 kB'\nnodes = ['rover-1']\npriority = 9")
        + &tasks("t", 4000, ONE_OUTPUT);
    let mut world = linked(script().submit("lander-1", &plan), Options::default());
    assert!(world.wait_for(SOL, |it| (1..=200).all(|k| it.audit().is_final(&format!("own/{k}"))))?);
    world.inject(BAD, spoils(1.0));
    await_verdict(&mut world, SOL)?;
    world.inject(BAD, FaultKind::Destroy);
    let first = TaskId { plan: world.plan_id(0).unwrap(), index: 0 };
    world.run_for(11 * HOUR)?;
    assert!(view(&world, HOME).is_in_doubt(first) && !world.audit().was_flagged("own/1"));
    world.run_for(2 * HOUR)?;
    assert!(!view(&world, HOME).is_in_doubt(first) && world.audit().was_flagged("own/1"));
    world.run_until(3 * SOL)?;
    all_wrong_ones_are_flagged(world);
    Ok(())
}

#[test]
fn a_verdict_outlasts_a_restart_until_trust_is_earned_back() -> Outcome {
    let fault = FaultKind::WrongResults { share: 0.3, lasting: SOL };
    let mut world = with_fault(fault, 3000, ONE_OUTPUT);
    await_verdict(&mut world, 12 * HOUR)?;
    world.run_for(MINUTE)?;
    world.cut_all(&NODES);
    world.inject(BAD, FaultKind::Crash { lasting: MINUTE });
    world.run_for(2 * MINUTE)?;
    assert!(view(&world, BAD).is_faulty(BAD));
    world.connect_all(&NODES, FAST);
    world.run_until(SOL + 12 * HOUR)?;
    assert_eq!(faulty(&world), [BAD]);
    assert!(world.wait_for(SOL, |it| faulty(it).is_empty())?);
    world.run_for(SOL)?;
    assert_eq!(faulty(&world), []);
    all_wrong_ones_are_flagged(world);
    Ok(())
}

#[test]
fn a_distrusted_node_runs_only_what_no_other_can_until_it_is_trusted() -> Outcome {
    let later =
        |at, name| format!("[[submit]]\nat = '{at}'\nnode = 'lander-1'\nplan = '{name}.toml'");
    let near = "output_size = '1 kB'\nnear = 'rover-1'";
    let mut script = script();
    for (at, name, keys) in [
        ("10m", "any", near),
        ("10m", "own", "output_size = '1 kB'\nnodes = ['rover-1']"),
        ("5h", "after", near),
    ] {
        let text = format!("name = '{name}'\n{}", tasks(name, 30, keys));
        script = script.with(&later(at, name)).file(&format!("{name}.toml"), &text);
    }
    let mut world = linked(script, Options::default());
    world.command(HOME, Command::Rule { node: BAD, ruling: Ruling::Distrusted })?;
    world.run_until(4 * HOUR)?;
    assert_eq!((made_by(&world, BAD, 0), made_by(&world, BAD, 1)), (0, 30));
    assert_eq!(world.audit().runners("own/1"), [BAD, BAD]);
    world.command(HOME, Command::Rule { node: BAD, ruling: Ruling::Trusted })?;
    world.run_until(SOL)?;
    assert!(made_by(&world, BAD, 2) > 0);
    let report = audited(world);
    assert_eq!((report.on_time, report.flagged), (90, 0));
    Ok(())
}

#[test]
fn an_operator_s_trust_holds_against_the_checks_and_their_verdict_returns_with_its_end() -> Outcome
{
    let mut world = with_fault(spoils(0.5), 6000, ONE_OUTPUT);
    await_verdict(&mut world, SOL)?;
    world.command(HOME, Command::Rule { node: BAD, ruling: Ruling::Trusted })?;
    assert!(!world.wait_for(8 * HOUR, |it| !faulty(it).is_empty())?);
    world.command(HOME, Command::Rule { node: BAD, ruling: Ruling::Judged })?;
    await_verdict(&mut world, 8 * HOUR)
}

#[test]
fn a_kind_that_varies_is_named_and_blames_nobody() -> Outcome {
    let random = |share| Varying { share, ..Varying::default() };
    let by_processor = Varying { by_processor: true, ..Varying::default() };
    for (varying, odd, how) in [
        (random(1.0), &[][..], Variation::Runs(0)),
        (random(0.05), &[], Variation::Runs(0)),
        (Varying { only_on: Some(1), ..random(0.5) }, &["rover-1", "rover-2"], Variation::Runs(1)),
        (Varying { only_on: Some(1), ..random(0.5) }, &["rover-1"], Variation::Runs(1)),
        (by_processor, &["rover-1", "rover-2"], Variation::Processors),
        (by_processor, &["lander-1"], Variation::Processors),
    ] {
        let processors = odd.iter().map(|&it| (it.into(), 1)).collect();
        let options = Options {
            varying: [("work".into(), varying)].into(),
            processors,
            ..Options::default()
        };
        let mut world = linked(script().submit("lander-1", &tasks("t", 5000, ONE_OUTPUT)), options);
        assert!(!world.wait_for(SOL, |it| !faulty(it).is_empty())?, "{varying:?}");
        let named = Vec::from_iter(view(&world, HOME).varying_kinds().into_iter().map(|it| it.how));
        assert_eq!(named, [how], "{varying:?} on {odd:?}");
        let report = world.stop();
        assert!(report.on_time == 5000 && report.flagged < 5, "{varying:?}: {report}");
        assert!(report.slot_s < 5000.0 * 60.0 * 1.1, "{varying:?}: {report}");
    }
    Ok(())
}

#[test]
fn a_check_gives_way_to_urgent_work_and_keeps_to_the_budget() -> Outcome {
    let long = tasks("t", 50, "output_size = '1 kB'\ndeadline = '9 sol'").replace("'1m'", "'1h'");
    let urgent = tasks("u", 1, "output_size = '1 kB'\npriority = 9\ndeadline = '10m'");
    let lone = |keys| {
        let rover =
            Script::new().nodes("rover", 1, &format!("storage = '64 GB'\nslots = 1\n{keys}"));
        rover.submit("rover-1", &long)
    };
    let submit = "[[submit]]\nat = '3010m'\nnode = 'rover-1'\nplan = 'u.toml'";
    let mut world = lone("").with(submit).file("u.toml", &format!("name = 'u'\n{urgent}")).start();
    let checks = |it: &Simulation| view(it, BAD).checks().get(&BAD).map_or(0, |it| it[0].agreed);
    world.run_until(3015 * MINUTE)?;
    assert_eq!(world.audit().runners("u/1"), [BAD]);
    world.run_for(2 * HOUR)?;
    assert_eq!(checks(&world), 1);

    let mut world = lone("slot_hours = 10.5").start();
    world.run_until(5 * SOL - MINUTE)?;
    assert_eq!((world.audit().runners("t/50"), checks(&world)), (vec![BAD], 0));
    world.run_for(2 * HOUR)?;
    assert_eq!(checks(&world), 1);
    Ok(())
}

/// Each rover has so many tasks under `r/N/` that only it and the lander may run, of five seconds each.
fn shares(rovers: std::ops::RangeInclusive<u32>, count: u32) -> String {
    let share = |r| {
        let keys = format!("{ONE_OUTPUT}\nnear = 'rover-{r}'\nnodes = ['rover-{r}', 'lander-1']");
        tasks(&format!("r/{r}"), count, &keys).replace("'1m'", "'5s'")
    };
    rovers.map(share).collect()
}

fn stamped(prefix: &str, stamp: Stamp) -> Options {
    Options { stamps: vec![(prefix.into(), stamp)], ..Options::default() }
}

/// Nobody is faulty from now until then, and few results are flagged.
fn does_no_harm(mut world: Simulation, until: Millis) -> Outcome {
    world.wait_for(until - world.now(), |it| !faulty(it).is_empty())?;
    assert_eq!(faulty(&world), [], "a sound node is blamed");
    let report = world.stop();
    assert!(report.accepted == report.tasks && report.flagged <= 10, "{report}");
    Ok(())
}

#[test]
fn a_rover_that_is_blamed_for_its_data_is_cleared_by_the_next_node_that_has_them() -> Outcome {
    for (processor, busy_for) in [(0, MINUTE), (1, MINUTE), (0, 5 * HOUR), (1, 5 * HOUR)] {
        let script = script().submit("lander-1", &shares(1..=4, 1000));
        let processors = [("lander-1".into(), processor)].into();
        let mut world = linked(script, Options { processors, ..stamped("r/1/", Stamp::Random) });
        world.command(
            HOME,
            Command::Throttle { node: HOME, after: 0, slots: 0, lasting: busy_for },
        )?;
        world.run_until(busy_for + HOUR)?;
        assert_eq!(view(&world, HOME).varying_kinds().len(), 1, "{processor}, {busy_for}");
        does_no_harm(world, SOL)?;
    }
    Ok(())
}

#[test]
fn a_kind_that_stamps_the_host_s_name_does_no_harm() -> Outcome {
    let script = script().submit("lander-1", &shares(1..=4, 2000));
    let mut world = linked(script, stamped("r/", Stamp::Host));
    world.run_until(12 * HOUR)?;
    assert_eq!(view(&world, HOME).varying_kinds()[0].how, Variation::Host(HOME));
    let checks: u32 =
        view(&world, HOME).checks().values().map(|it| it[0].agreed + it[0].differed).sum();
    assert!(checks < 600, "{checks} checks");
    does_no_harm(world, SOL)
}

#[test]
#[should_panic(expected = "a sound node is blamed")]
fn a_host_s_name_in_one_rover_s_tasks_does_no_harm() {
    let script = script().submit("lander-1", &shares(1..=4, 2500));
    does_no_harm(linked(script, stamped("r/1/", Stamp::Host)), SOL).unwrap();
}

#[test]
fn a_checker_s_passing_fault_convicts_nobody_else() -> Outcome {
    let mut world = linked(script().submit("lander-1", &shares(1..=4, 2500)), Options::default());
    world.run_for(HOUR)?;
    world.inject(HOME, FaultKind::StuckBit { share: 1.0, lasting: 40 * MINUTE });
    does_no_harm(world, 8 * HOUR)
}

#[test]
fn a_rover_whose_results_are_from_before_midnight_is_not_blamed_for_the_date() -> Outcome {
    let later = "[[submit]]\nat = '6h'\nnode = 'lander-1'\nplan = 'later.toml'";
    let script = script().submit("lander-1", &shares(1..=1, 3000)).with(later);
    let script = script.file("later.toml", &format!("name = 'later'\n{}", shares(2..=4, 1000)));
    let mut world = linked(script, stamped("r/", Stamp::Date(6 * HOUR)));
    world.run_until(MINUTE)?;
    world.command(HOME, Command::Throttle { node: HOME, after: 0, slots: 0, lasting: 7 * HOUR })?;
    does_no_harm(world, 12 * HOUR - MINUTE)
}

#[test]
fn a_check_that_no_sol_s_budget_pays_for_is_not_begun() -> Outcome {
    let keys = "storage = '64 GB'\nslots = 1\nslot_hours = 2
        [kind.long]\ncommand = ['dem', '{checkpoint}', '{output}']\nsuspendable = true";
    let plan = tasks("t", 49, ONE_OUTPUT) + &tasks("u", 1, ONE_OUTPUT).replace("'1m'", "'9h'");
    let plan = plan.replace("'work'", "'long'").replace("2 sol", "20 sol");
    let plan = plan.replace("runtime", "nodes = ['rover-1']\nruntime");
    let mut world =
        Script::new().nodes("rover", 1, keys).landers(1).submit("rover-1", &plan).start();
    world.connect_all(&NODES[..2], FAST);
    world.run_until(9 * SOL)?;
    let report = audited(world);
    assert!(report.on_time == 50 && report.check_slot_s <= 7200.0, "{report}");
    Ok(())
}

#[test]
fn two_faulty_nodes_of_five_are_found() {
    let mut world = with_fault(spoils(0.5), 4000, ONE_OUTPUT);
    world.inject(NodeId(1), spoils(0.5));
    assert!(world.wait_for(SOL, |it| !faulty(it).is_empty()).unwrap(), "no verdict");
}

#[test]
fn a_stuck_bit_is_found_on_a_node_whose_runs_are_unsure() {
    let options = Options { unsure: [("rover-1".into(), 0.0)].into(), ..Options::default() };
    let mut world = linked(script().submit("lander-1", &shares(1..=4, 3000)), options);
    world.inject(BAD, FaultKind::StuckBit { share: 0.9, lasting: 9 * SOL });
    await_verdict(&mut world, SOL).unwrap();
}

#[test]
fn a_node_that_wavers_is_found_though_its_likes_are_all_unsure() -> Outcome {
    let unsure = ["rover-2", "rover-3", "rover-4", "lander-1"].map(|it| (it.into(), 0.02)).into();
    let script = script().submit("lander-1", &tasks("t", 3000, ONE_OUTPUT));
    let mut world = linked(script, Options { unsure, ..Options::default() });
    world.inject(BAD, spoils(0.5));
    await_verdict(&mut world, SOL)
}

/// It makes fewer results between two cuts than it takes to draw one for a check.
#[test]
fn a_node_that_wavers_is_found_however_often_its_power_is_cut() -> Outcome {
    for awake in [10 * MINUTE, 25 * MINUTE, 45 * MINUTE] {
        let script = script().submit("lander-1", &tasks("t", 4000, ONE_OUTPUT));
        let mut world = linked(script, Options::default());
        world.inject(BAD, spoils(1.0));
        while faulty(&world).is_empty() {
            assert!(world.now() < 8 * HOUR, "no verdict with cuts every {awake} ms");
            world.run_for(awake)?;
            world.inject(BAD, FaultKind::Crash { lasting: MINUTE });
            world.run_for(MINUTE)?;
        }
        assert_eq!(faulty(&world), [BAD]);
    }
    Ok(())
}

#[test]
fn results_are_drawn_from_more_kinds_than_a_card_holds() -> Outcome {
    let kinds = String::from_iter((0..40).map(|k| format!("[kind.k{k}]\nsynthetic = true\n")));
    let block = |k: u32| {
        let keys = format!("{ONE_OUTPUT}\ndeadline = '{}h'", 1 + k);
        tasks(&format!("t/{k}"), 20, &keys).replace("'work'", &format!("'k{}'", k % 40))
    };
    let rover = Script::new().nodes("rover", 1, &format!("storage = '64 GB'\nslots = 1\n{kinds}"));
    let plan = String::from_iter((0..120).map(block));
    let mut world = rover.submit("rover-1", &plan).start_exactly(Options::default());
    world.run_until(2 * SOL)?;
    let checks = world.stop().check_slot_s / 60.0;
    assert!((16.0..=48.0).contains(&checks), "{checks} checks of 2,400 results");
    Ok(())
}

/// The bytes change at hour 6, when all nodes restart. Only if that is no upgrade is it held against anything.
#[test]
fn results_of_an_earlier_release_are_no_evidence() -> Outcome {
    for upgraded_at in [None, Some(6 * HOUR)] {
        let later = "[[submit]]\nat = '7h'\nnode = 'lander-1'\nplan = 'later.toml'";
        let new = format!("name = 'later'\n{}", shares(1..=4, 2000).replace("r/", "r/new/"));
        let script = script().submit("lander-1", &shares(1..=4, 2000));
        let options = Options { upgraded_at, ..stamped("r/", Stamp::Date(6 * HOUR)) };
        let mut world = linked(script.with(later).file("later.toml", &new), options);
        world.run_until(6 * HOUR)?;
        for node in NODES {
            world.inject(node, FaultKind::Crash { lasting: MINUTE });
        }
        world.run_until(11 * HOUR)?;
        let checks = view(&world, HOME).checks();
        let differed = checks.values().any(|it| it[0].differed > 0);
        let is_harmed = differed || world.stop().flagged > 0;
        assert_eq!((checks.len(), is_harmed), (5, upgraded_at.is_none()));
    }
    Ok(())
}

/// Three runs in ten are cut, so some tasks have one such run and then two that agree.
#[test]
#[should_panic(expected = "but its inputs give")]
fn known_issue_a_sole_host_with_a_stuck_bit_has_no_wrong_bytes_accepted_for_a_flagged_task() {
    let options = Options { unsure: [("rover-1".into(), 0.3)].into(), ..Options::default() };
    let plan = tasks("t", 40, &format!("{ONE_OUTPUT}\nnodes = ['rover-1']"));
    let mut world = linked(script().submit("lander-1", &plan), options);
    world.inject(BAD, FaultKind::StuckBit { share: 1.0, lasting: 9 * SOL });
    world.run_until(6 * HOUR).unwrap();
    audited(world);
}

/// As in seed 3045120052. Each start of the lander lasts for one run, and a check that differs takes two.
#[test]
fn a_varying_kind_gets_no_node_blamed_beside_one_that_keeps_restarting() {
    let varying = Varying { share: 0.5, ..Varying::default() };
    let options = Options { varying: [("work".into(), varying)].into(), ..Options::default() };
    let script = Script::new().rovers(1, "64 GB").landers(1);
    let mut world = script.submit("rover-1", &tasks("t", 300, ONE_OUTPUT)).start_exactly(options);
    let [rover, lander] = world.ids(["rover-1", "lander-1"]);
    world.connect(rover, lander, FAST);
    for _ in 0..400 {
        world.run_for(100_000).unwrap();
        world.inject(lander, FaultKind::Crash { lasting: 1_000 });
    }
    world.run_for(MINUTE).unwrap();
    audited(world);
}

/// The lander checks two unlike nodes for three hours, and only then meets its like.
fn meets_its_like_late(options: Options, fault: Option<FaultKind>) -> Simulation {
    let processors = [("lander-1".into(), 1), ("rover-3".into(), 1)].into();
    let script = Script::new().rovers(3, "64 GB").landers(1);
    let options = Options { processors, ..options };
    let mut world = script.submit("lander-1", &shares(1..=3, 3000)).start_exactly(options);
    let [one, other, like, lander] = world.ids(["rover-1", "rover-2", "rover-3", "lander-1"]);
    world.connect(lander, one, FAST);
    world.connect(lander, other, FAST);
    if let Some(fault) = fault {
        world.inject(lander, fault);
    }
    world.run_until(3 * HOUR).unwrap();
    world.connect(lander, like, FAST);
    world.run_until(12 * HOUR).unwrap();
    world
}

/// As in seed 2345120004.
#[test]
fn a_stuck_bit_that_passes_is_not_taken_for_a_kind_that_varies_by_processor() {
    let fault = FaultKind::StuckBit { share: 1.0, lasting: 3 * HOUR };
    audited(meets_its_like_late(Options::default(), Some(fault)));
}

#[test]
fn a_kind_that_does_vary_so_is_named_though_the_like_comes_late() {
    let varying = [("work".into(), Varying { by_processor: true, ..Varying::default() })].into();
    let world = meets_its_like_late(Options { varying, ..Options::default() }, None);
    let named = view(&world, NodeId(3)).varying_kinds().into_iter().map(|it| it.how);
    assert_eq!(Vec::from_iter(named), [Variation::Processors]);
}

#[test]
fn a_stuck_bit_is_found_beside_a_lander_with_a_processor_of_its_own() {
    let options = Options { processors: [("lander-1".into(), 1)].into(), ..Options::default() };
    let mut world = linked(script().submit("lander-1", &shares(1..=4, 3000)), options);
    world.inject(BAD, FaultKind::StuckBit { share: 0.9, lasting: 9 * SOL });
    world.run_until(3 * HOUR).unwrap();
    let blamed = faulty(&world);
    audited(world);
    assert_eq!(blamed, [BAD]);
}

#[test]
fn a_faulty_checker_s_wavering_is_not_put_down_to_a_sound_node_s_data() {
    Case::new(2_345_060_055).run().unwrap();
}

/// A checker makes 80 checks, and wavers on each maker's results at that rate. It asks after each
/// whether the kind varies. Gives in how many of 200 such histories it ever says so.
fn histories_that_name_the_kind(rates: [f64; 5]) -> usize {
    let world = script().start();
    let names_it = |&seed: &u64| {
        let (rng, mut card) = (&mut StdRng::seed_from_u64(seed), Card::default());
        let mut ledger = Ledger::default();
        (0..80).any(|revision| {
            let maker = NODES[rng.random_range(0..NODES.len())];
            let outcome = match rng.random_bool(rates[maker.index()]) {
                true => checks::Outcome::Wavered,
                false => checks::Outcome::Agreed(None),
            };
            card.sheet("work".into(), 0).count((maker, 0), outcome, 0);
            let latest = Shared::new(Latest { revision, value: card.clone() });
            ledger.add(ShardKey::Checks(BAD), Shard::Checks(latest));
            Evidence::new(&ledger, &world.scenario().fleet, 0).variations().next().is_some()
        })
    };
    (0..200).filter(names_it).count()
}

/// What that seed showed, whatever the timing.
#[test]
fn one_checker_names_a_kind_only_if_its_wavering_follows_the_data_beyond_doubt() {
    assert_eq!([0.2, 0.35, 0.6].map(|rate| histories_that_name_the_kind([rate; 5])), [0; 3]);
    assert_eq!(histories_that_name_the_kind([0.0, 1.0, 0.0, 0.0, 0.0]), 200);
}

#[test]
fn a_check_that_awaits_its_second_run_does_not_take_back_that_a_kind_varies() {
    use checks::Outcome::{Agreed, Unclear, Wavered};
    let world = script().start();
    let varies = |outcomes: &[checks::Outcome]| {
        let mut ledger = Ledger::default();
        for (&node, &outcome) in NODES.iter().zip(outcomes) {
            let mut value = Card::default();
            value.sheet("work".into(), 0).count((node, 0), outcome, 0);
            let latest = Shared::new(Latest { revision: 1, value });
            ledger.add(ShardKey::Checks(node), Shard::Checks(latest));
        }
        Evidence::new(&ledger, &world.scenario().fleet, 0).variations().next().is_some()
    };
    assert!(varies(&[Wavered, Wavered]));
    assert!(varies(&[Wavered, Wavered, Unclear, Unclear, Unclear]));
    assert!(!varies(&[Wavered, Wavered, Agreed(None), Agreed(None)]));
    assert!(!varies(&[Wavered, Unclear, Unclear, Unclear]));
}

#[test]
fn a_node_that_wavers_does_not_clear_what_its_stuck_bit_spoilt() {
    let mut world = with_fault(spoils(0.2), 2000, ONE_OUTPUT);
    world.inject(BAD, FaultKind::StuckBit { share: 0.2, lasting: 9 * SOL });
    await_verdict(&mut world, SOL).unwrap();
    world.run_until(2 * SOL).unwrap();
    assert_eq!(view(&world, HOME).results_in_doubt(BAD), 0);
    let report = audited(world);
    let (left, wrong) = (report.wrong_unflagged, report.undetected);
    assert!(left == 0, "{left} of {wrong} wrong results are neither flagged nor in doubt");
}

#[test]
fn a_process_is_not_checked_once_for_each_of_its_outputs() {
    let keys = String::from_iter((1..=3).map(|k| format!("outputs.o{k} = {{ size = '1 kB' }}\n")));
    let mut world = with_fault(spoils(1.0), 300, &keys);
    world.run_until(12 * HOUR).unwrap();
    audited(world);
}

/// As in seed 2345160031. The rover has only the prints of its earlier results when it is found faulty.
#[test]
fn nor_is_one_whose_outputs_are_deleted() {
    let keys = String::from_iter((1..=3).map(|k| format!("outputs.o{k} = {{ size = '1 kB' }}\n")));
    let later = "[[submit]]\nat = '3h'\nnode = 'lander-1'\nplan = 'later.toml'\n\
                 [[release]]\nat = '30m'\nnode = 'rover-1'\nprefix = 'own/'";
    let script = script().submit("rover-1", &tasks("own", 2, &(keys + "nodes = ['rover-1']")));
    let plan = format!("name = 'later'\n{}", tasks("t", 600, ONE_OUTPUT));
    let mut world = linked(script.with(later).file("later.toml", &plan), Options::default());
    world.run_until(3 * HOUR).unwrap();
    assert!(view(&world, BAD).copies("own/1/o1").is_empty());
    world.inject(BAD, spoils(1.0));
    await_verdict(&mut world, 6 * HOUR).unwrap();
    world.run_for(3 * HOUR).unwrap();
    audited(world);
}

/// As in seed 2045160089. The check takes an hour, and urgent work comes every half hour.
#[test]
fn a_check_that_keeps_giving_way_leaves_the_slot_to_waiting_work() {
    let keys = |priority| format!("{ONE_OUTPUT}\ndeadline = '30 sol'\npriority = {priority}");
    let plan = tasks("t", 50, &keys(5)).replace("'1m'", "'1h'")
        + &tasks("b", 900, &keys(0)).replace("'work'", "'other'");
    let keys = "storage = '64 GB'\nslots = 1\n[kind.other]\nsynthetic = true";
    let rover = Script::new().nodes("rover", 1, keys);
    let mut script = rover.submit("rover-1", &plan);
    for k in 0..24 {
        let (at, name) = (3010 + 30 * k, format!("u{k}"));
        let urgent = tasks(&name, 1, &format!("{ONE_OUTPUT}\npriority = 9\ndeadline = '5m'"));
        let submit = format!("[[submit]]\nat = '{at}m'\nnode = 'rover-1'\nplan = '{name}.toml'");
        script = script
            .with(&submit)
            .file(&format!("{name}.toml"), &format!("name = '{name}'\n{urgent}"));
    }
    let mut world = script.start_exactly(Options::default());
    world.run_until(80 * HOUR).unwrap();
    let checks = view(&world, BAD).checks().remove(&BAD).unwrap();
    assert!(checks.iter().any(|it| it.kind == "work" && it.agreed == 1), "{checks:?}");
    audited(world);
}

/// The lander alone can check them, and cannot tell their faults from a passing one of its own.
#[test]
#[should_panic(expected = "are flagged or in doubt")]
fn known_issue_results_that_a_check_has_contradicted_are_marked_though_nobody_is_blamed() {
    let mut world = linked(script().submit("lander-1", &shares(1..=4, 2000)), Options::default());
    for node in [BAD, NodeId(1)] {
        world.inject(node, FaultKind::StuckBit { share: 1.0, lasting: 9 * SOL });
    }
    world.run_until(12 * HOUR).unwrap();
    let view = view(&world, HOME);
    let differed: u32 = [BAD, NodeId(1)].iter().map(|it| view.checks()[it][0].differed).sum();
    let plan = world.plan_id(0).unwrap();
    let tasks = (0..8000).map(|index| TaskId { plan, index });
    let marked = tasks.filter(|&it| view.is_flagged(it) || view.is_in_doubt(it)).count();
    assert!(differed > 10);
    assert!(marked >= differed as usize, "{marked} of {differed} are flagged or in doubt");
}
