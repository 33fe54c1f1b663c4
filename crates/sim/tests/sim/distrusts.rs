//! What a `distrust` puts in doubt, whatever clocks, deadlines, homes and releases do.

use corvid_core::ids::{NodeId, TaskId};
use corvid_core::io::{Command, Order};
use corvid_core::ledger::trust::Ruling;
use corvid_core::node::inspect::TaskFilter;
use corvid_core::time::{HOUR, MINUTE, SOL};
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Options, Script, Simulation};

use crate::{FAST, Outcome, audited};

const BAD: NodeId = NodeId(0);
const LANDER: NodeId = NodeId(3);
const NODES: [NodeId; 5] = [BAD, NodeId(1), NodeId(2), LANDER, NodeId(4)];
const STUCK: FaultKind = FaultKind::StuckBit { share: 1.0, lasting: 30 * SOL };
const OWN: &str = "nodes = ['rover-1']\noutput_size = '1 kB'";

fn tasks(name: &str, count: u32, deadline: &str, keys: &str) -> String {
    format!(
        "[[tasks]]\nname = '{name}/{{1..{count}}}'\nkind = 'work'\nruntime = '5s'\n\
         deadline = '{deadline}'\n{keys}\n"
    )
}

fn script() -> Script {
    Script::new().rovers(3, "8 GB").landers(2).lasting("30 sol")
}

fn linked(script: Script) -> Simulation {
    let mut world = script.start_exactly(Options::default());
    world.connect_all(&NODES, FAST);
    world
}

fn later(script: Script, at: &str, name: &str, tasks: &str) -> Script {
    let submit = format!("[[submit]]\nat = '{at}'\nnode = 'lander-1'\nplan = '{name}.toml'");
    script.with(&submit).file(&format!("{name}.toml"), &format!("name = '{name}'\n{tasks}"))
}

fn distrust(world: &mut Simulation, on: NodeId, node: NodeId) -> Outcome {
    world.command(on, Command::Rule { node, ruling: Ruling::Distrusted })?;
    Ok(())
}

fn isolate(world: &mut Simulation, node: NodeId) {
    NODES.into_iter().filter(|&it| it != node).for_each(|it| world.cut(node, it));
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Twist {
    /// The home is a rover, which leaves once the results are accepted.
    AbsentHome,
    OnRequest,
    Amended,
    Released,
    SaidTwice,
    SlowClock,
}

/// Only the rover may run `old`, which is right and precedes the order, and `new`, which is neither.
fn play(twists: &[Twist]) -> Outcome {
    let has = |twist| twists.contains(&twist);
    let send = if has(Twist::OnRequest) { "on-request" } else { "home" };
    let keys = format!(
        "nodes = ['rover-1']\noutputs.a = {{ size = '1 kB' }}\n\
         outputs.b = {{ size = '1 kB', send = '{send}' }}"
    );
    let deadline = if has(Twist::Amended) { "1h" } else { "20h" };
    let plan = tasks("old", 2, deadline, &keys)
        + &tasks("new", 2, deadline, &format!("inputs = ['raw/a']\nnear = 'rover-1'\n{keys}"));
    let (home, name) =
        if has(Twist::AbsentHome) { (NodeId(2), "rover-3") } else { (NodeId(4), "lander-2") };
    let mut script = script().submit(name, &plan);
    if has(Twist::Released) {
        script = script.with("[[release]]\nat = '7h'\nnode = 'lander-1'\nprefix = 'old/'");
        script = script.with("[[release]]\nat = '302m'\nnode = 'lander-1'\nprefix = 'new/'");
    }
    let mut world = linked(script);
    world.cut(BAD, home);
    world.run_until(30 * MINUTE)?;
    let plan = world.plan_id(0).unwrap();
    if has(Twist::Amended) {
        let (tasks, order) = (vec![0..4, 4..8], Order::Deadline(20 * HOUR));
        world.command(home, Command::Order { plan, tasks, order })?;
    }
    world.run_until(3 * HOUR)?;
    world.cut_all(&NODES);
    world.inject(BAD, STUCK);
    distrust(&mut world, LANDER, BAD)?;
    if has(Twist::SlowClock) {
        world.connect(LANDER, BAD, FAST);
        world.run_for(MINUTE)?;
        isolate(&mut world, BAD);
        world.inject(BAD, FaultKind::ClockJump { by_ms: -2 * HOUR as i64 });
        world.inject(BAD, FaultKind::Crash { lasting: MINUTE });
    }
    world.run_until(4 * HOUR)?;
    world.put_now(BAD, "raw/a", 1000)?;
    world.run_until(5 * HOUR)?;
    if has(Twist::SaidTwice) {
        distrust(&mut world, NodeId(4), BAD)?;
    }
    world.connect_all(&NODES, FAST);
    world.cut(BAD, home);
    world.run_for(10 * MINUTE)?;
    if has(Twist::AbsentHome) {
        isolate(&mut world, home);
    }
    world.run_until(17 * HOUR)?;
    let ledger = world.node(LANDER).unwrap().ledger();
    let flagged = (0..8).filter(|&index| ledger.task(TaskId { plan, index }).unwrap().flagged());
    let plan = world.audit().producer("new/1/a").unwrap().0;
    let flagged = Vec::from_iter(flagged.map(|it| plan.name(it)));
    assert_eq!(flagged.iter().filter(|it| it.starts_with("new/")).count(), 4, "{twists:?}");
    world.connect_all(&NODES, FAST);
    world.run_until(22 * HOUR)?;
    for name in ["old/1/a", "old/1/b", "old/2/a", "old/2/b"] {
        assert!(!world.audit().was_flagged(name), "{name} is flagged with {twists:?}");
    }
    for node in NODES {
        let in_doubt = world.node(node).unwrap().inspect(0).results_in_doubt(BAD);
        assert_eq!(in_doubt, 0, "on {node:?} with {twists:?}");
    }
    world.review();
    assert_eq!(world.audit().escaped_results(), [], "{twists:?}");
    audited(world);
    Ok(())
}

#[test]
fn later_results_are_flagged_and_earlier_ones_are_not_under_any_twists() {
    use Twist::*;
    let all = [AbsentHome, OnRequest, Amended, Released, SaidTwice, SlowClock];
    let stories = (0..1 << all.len()).map(|set: u32| {
        Vec::from_iter((0..all.len()).filter(|&k| set >> k & 1 == 1).map(|k| all[k]))
    });
    let fails = |twists: &Vec<Twist>| std::panic::catch_unwind(|| play(twists).unwrap()).is_err();
    assert_eq!(Vec::from_iter(stories.filter(fails)), Vec::<Vec<Twist>>::new());
}

#[test]
fn the_audit_sees_a_wrong_result_of_a_distrusted_node_until_it_is_flagged() -> Outcome {
    let mut world = linked(later(script(), "1h", "p", &tasks("t", 1, "20h", OWN)));
    world.inject(BAD, STUCK);
    distrust(&mut world, LANDER, BAD)?;
    for (until, escaped) in [(2 * HOUR, 1), (14 * HOUR, 0)] {
        world.run_until(until)?;
        world.review();
        assert_eq!(world.audit().escaped_results().len(), escaped);
    }
    Ok(())
}

#[test]
fn a_result_that_is_lost_is_flagged_once_all_have_had_the_chance_to_date_it() -> Outcome {
    let keys = "nodes = ['rover-1']\noutputs.a = { size = '1 kB' }\n\
                outputs.b = { size = '1 kB', send = 'on-request' }";
    let mut world = script().submit("lander-1", &tasks("t", 1, "20h", keys)).start();
    world.inject(BAD, STUCK);
    world.stand_still(BAD, HOUR)?;
    // Its only way home is through the second rover, which keeps the other copy.
    world.connect(BAD, NodeId(1), FAST);
    world.connect_all(&NODES[1..], FAST);
    distrust(&mut world, LANDER, BAD)?;
    assert!(world.wait_for(2 * HOUR, |it| it.audit().was_accepted("t/1/b"))?);
    let packs = world.audit().packs_of("t/1/b");
    for node in Vec::from_iter(packs.iter().flat_map(|&it| world.audit().holders(it)).copied()) {
        world.inject(node, FaultKind::Wipe { lasting: MINUTE });
    }
    world.run_until(15 * HOUR)?;
    assert!(world.audit().was_flagged("t/1/b"));
    Ok(())
}

#[test]
fn distrusted_nodes_do_not_vouch_for_each_other() -> Outcome {
    let keys = "nodes = ['rover-1', 'rover-2']\noutput_size = '1 kB'\nverify = true";
    let mut world = linked(later(script(), "1h", "p", &tasks("t", 1, "20h", keys)));
    distrust(&mut world, LANDER, BAD)?;
    distrust(&mut world, LANDER, NodeId(1))?;
    world.run_until(3 * HOUR)?;
    let (view, plan) = (world.node(LANDER).unwrap().inspect(0), world.plan_id(0).unwrap());
    assert!(view.is_in_doubt(TaskId { plan, index: 0 }));
    for node in [BAD, NodeId(1)] {
        let filter = TaskFilter { ran_on: Some(node), ..TaskFilter::default() };
        assert_eq!(view.plan_state(plan).unwrap().search(0, &filter).count(), 1);
    }
    world.run_until(14 * HOUR)?;
    assert!(world.audit().was_flagged("t/1"));
    Ok(())
}

#[test]
fn counts_of_results_in_doubt_follow_within_seconds() -> Outcome {
    let mut world = linked(later(script(), "10m", "p", &tasks("t", 10, "20h", OWN)));
    distrust(&mut world, LANDER, BAD)?;
    assert!(world.wait_for(HOUR, |it| (1..=10).all(|k| it.audit().is_final(&format!("t/{k}"))))?);
    world.run_for(5000)?;
    assert_eq!(world.node(LANDER).unwrap().inspect(0).results_in_doubt(BAD), 10);
    Ok(())
}

/// They are overdue as they come, and the one lander that may check them takes two hours.
#[test]
fn no_right_result_is_flagged_while_a_slot_could_check_it() -> Outcome {
    let keys = "nodes = ['rover-1', 'lander-1']\noutput_size = '100 B'";
    let plan = tasks("t", 1500, "2 sol", keys);
    let script = script().submit("rover-1", &format!("home = 'lander-1'\n{plan}"));
    let mut world = script.start_exactly(Options::default());
    distrust(&mut world, LANDER, BAD)?;
    world.connect_all(&NODES[..3], FAST);
    world.run_until(13 * HOUR)?;
    world.connect_all(&NODES, FAST);
    world.run_until(18 * HOUR)?;
    assert_eq!(world.node(LANDER).unwrap().inspect(0).results_in_doubt(BAD), 0);
    let report = audited(world);
    assert_eq!((report.accepted, report.flagged), (1500, 0));
    Ok(())
}

/// The rover makes too few results to be checked, until a large plan gets it found.
#[test]
fn checks_work_back_through_any_number_of_sols() -> Outcome {
    let keys = "nodes = ['rover-1', 'lander-1']\nnear = 'rover-1'\noutput_size = '1 kB'";
    let mut script = script();
    for k in 0..14 {
        let name = format!("p{k}");
        script = later(script, &format!("{}h", 20 * k + 1), &name, &tasks(&name, 1, "9h", keys));
    }
    let keys = "output_size = '1 kB'";
    let mut world = linked(later(script, "281h", "large", &tasks("t", 3000, "20h", keys)));
    world.inject(BAD, FaultKind::WrongResults { share: 1.0, lasting: 30 * SOL });
    world.stand_still(LANDER, 280 * HOUR)?;
    world.run_until(300 * HOUR)?;
    assert_eq!(world.audit().runners("p0/1"), [BAD]);
    let report = audited(world);
    assert!(report.undetected > 14 && report.wrong_unflagged == 0, "{report}");
    Ok(())
}

#[test]
fn a_repaired_node_is_not_blamed_for_what_it_made_before() -> Outcome {
    let share = |name, r, count| {
        let keys = format!("nodes = ['rover-{r}', 'lander-1']\nnear = 'rover-{r}'");
        tasks(&format!("{name}/{r}"), count, "20h", &(keys + "\noutput_size = '100 B'"))
    };
    let script = script().submit("lander-1", &(share("old", 1, 3000) + &share("old", 2, 600)));
    let mut world = linked(later(script, "7h", "new", &share("new", 1, 5000)));
    world.inject(BAD, FaultKind::StuckBit { share: 1.0, lasting: 6 * HOUR });
    world.stand_still(LANDER, 7 * HOUR)?;
    world.run_until(6 * HOUR + MINUTE)?;
    for ruling in [Ruling::Trusted, Ruling::Judged] {
        world.command(LANDER, Command::Rule { node: BAD, ruling })?;
    }
    let is_blamed = |it: &Simulation| it.node(LANDER).unwrap().inspect(0).is_faulty(BAD);
    assert!(!world.wait_for(6 * HOUR, is_blamed)?);
    let checks = &world.node(LANDER).unwrap().inspect(0).checks()[&BAD][0];
    assert!(checks.agreed > 0 && checks.differed == 0, "{checks:?}");
    Ok(())
}

/// As in seed 2345091039. The lander's checks show nothing, so the result stays in doubt.
#[test]
fn a_pardon_of_one_node_does_not_have_another_s_results_checked_again() -> Outcome {
    let keys = "nodes = ['rover-1', 'lander-1']\nnear = 'rover-1'\noutput_size = '1 kB'";
    let options = Options { unsure: [("lander-1".into(), 1.0)].into(), ..Options::default() };
    let script =
        script().submit("rover-1", &format!("home = 'lander-1'\n{}", tasks("t", 1, "9h", keys)));
    let mut world = script.start_exactly(options);
    world.stand_still(BAD, MINUTE)?;
    distrust(&mut world, LANDER, BAD)?;
    world.run_until(HOUR)?;
    world.connect_all(&NODES, FAST);
    for ruling in [Ruling::Distrusted, Ruling::Trusted].repeat(12) {
        world.command(LANDER, Command::Rule { node: NodeId(1), ruling })?;
        world.run_for(10 * MINUTE)?;
    }
    assert_eq!(world.node(LANDER).unwrap().inspect(0).results_in_doubt(BAD), 1);
    assert_eq!(audited(world).check_slot_s, 5.0);
    Ok(())
}

/// As in seed 2046000029.
#[test]
fn a_second_run_goes_to_a_distrusted_host_sooner_than_to_a_dead_one() -> Outcome {
    let keys = "nodes = ['rover-{1..3}']\nnear = 'rover-3'\noutput_size = '1 kB'\nverify = true";
    let mut world = linked(later(script(), "3 sol", "p", &tasks("t", 1, "1h", keys)));
    distrust(&mut world, LANDER, BAD)?;
    world.run_until(HOUR)?;
    world.inject(NodeId(1), FaultKind::Destroy);
    world.run_until(3 * SOL + HOUR)?;
    assert!(world.audit().is_final("t/1"), "it ran on {:?}", world.audit().runners("t/1"));
    Ok(())
}

/// The visitor has heard from the keepers since the results fell overdue, but they have not heard of the order.
#[test]
fn a_visitor_does_not_get_older_results_flagged() -> Outcome {
    let script = Script::new().rovers(2, "8 GB").landers(3).lasting("30 sol");
    let script = script.submit("lander-1", &tasks("old", 4, "2d", OWN));
    let mut world = script.start_exactly(Options::default());
    let [visitor, first, second, apart] =
        world.ids(["rover-2", "lander-1", "lander-2", "lander-3"]);
    world.connect_all(&[BAD, visitor, first, second], FAST);
    world.run_until(HOUR)?;
    world.connect(apart, visitor, FAST);
    world.run_until(2 * HOUR)?;
    world.cut(apart, visitor);
    assert!(
        world.audit().is_final("old/1") && world.node(apart).unwrap().locate("old/1").is_none()
    );
    distrust(&mut world, apart, BAD)?;
    world.run_for(15 * HOUR)?;
    isolate(&mut world, visitor);
    world.connect(apart, visitor, FAST);
    world.run_for(2 * HOUR)?;
    world.connect_all(&NODES, FAST);
    world.run_for(3 * HOUR)?;
    assert!(!world.audit().was_flagged("old/1"), "a right, older result is flagged");
    Ok(())
}

/// The clock is too little behind the disk for the rover to doubt it.
#[test]
#[should_panic(expected = "neither flagged nor in doubt")]
fn known_issue_a_slow_clock_does_not_date_a_result_before_an_unheard_distrust() {
    let plan = tasks("t", 1, "20h", &format!("inputs = ['raw/a']\nnear = 'rover-1'\n{OWN}"));
    let mut world = linked(script().submit("lander-1", &plan));
    world.run_until(2 * HOUR).unwrap();
    isolate(&mut world, BAD);
    world.inject(BAD, FaultKind::ClockJump { by_ms: -50 * MINUTE as i64 });
    world.inject(BAD, FaultKind::Crash { lasting: MINUTE });
    world.run_until(3 * HOUR).unwrap();
    world.inject(BAD, STUCK);
    distrust(&mut world, LANDER, BAD).unwrap();
    world.run_for(10 * MINUTE).unwrap();
    world.put_now(BAD, "raw/a", 1000).unwrap();
    world.run_for(10 * MINUTE).unwrap();
    world.connect_all(&NODES, FAST);
    world.run_until(18 * HOUR).unwrap();
    assert!(world.audit().was_accepted("t/1"));
    let task = TaskId { plan: world.plan_id(0).unwrap(), index: 0 };
    let view = world.node(LANDER).unwrap().inspect(0);
    assert!(view.is_flagged(task) || view.is_in_doubt(task), "neither flagged nor in doubt");
}
