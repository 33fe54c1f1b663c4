//! A further copy is made when a keeper is overdue, and not when it is away as usual.

use std::error::Error;

use corvid_core::ids::NodeId;
use corvid_core::time::{HOUR, MINUTE};
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Script, Simulation};

use crate::{FAST, MB, Outcome, audited};

const ITEMS: u64 = 40;
const ITEM_BYTES: u64 = 40 * MB;

/// Four rovers and some landers, of which the first two have the only copies of all that the first has made.
fn at_rest(script: Script, landers: u32) -> Result<(Simulation, Vec<NodeId>), Box<dyn Error>> {
    let mut world =
        script.settings("third_copies = false").rovers(4, "64 GB").landers(landers).start();
    let nodes: Vec<_> = world.scenario().fleet.ids().collect();
    world.connect(nodes[4], nodes[5], FAST);
    (0..ITEMS).try_for_each(|i| world.put_now(nodes[4], &format!("raw/{i}"), ITEM_BYTES))?;
    world.run_for(HOUR)?;
    world.cut(nodes[4], nodes[5]);
    world.connect_all(&nodes, FAST);
    world.run_for(5 * HOUR)?;
    assert_eq!(world.payload_bytes(), ITEMS * ITEM_BYTES);
    Ok((world, nodes))
}

fn is_repaired(world: &Simulation) -> bool {
    world.audit().unrepaired().is_empty()
}

#[test]
fn what_a_destroyed_lander_kept_is_copied_once_within_two_hours() -> Outcome {
    // With no third lander the copies go to rovers.
    for (landers, lost) in [(3, 4), (3, 5), (2, 4)] {
        let (mut world, nodes) = at_rest(Script::new(), landers)?;
        world.inject(nodes[lost], FaultKind::Destroy);
        assert!(!is_repaired(&world));
        assert!(world.wait_for(2 * HOUR, is_repaired)?, "{landers} landers");
        world.run_for(10 * HOUR)?;
        assert_eq!(world.payload_bytes(), 2 * ITEMS * ITEM_BYTES, "{landers} landers");
        world.inject(nodes[9 - lost], FaultKind::Destroy);
        let report = audited(world);
        assert_eq!(report.repaired_packs as u64, ITEMS);
        assert!((3_600.0..7_200.0).contains(&report.repaired_after_s.p50), "{report}");
    }
    Ok(())
}

#[test]
fn with_third_copies_only_what_is_left_on_one_disk_is_copied_and_as_soon() -> Outcome {
    // Two landers make no third copies. With one left, the copies go to rovers.
    for (landers, lost, copies) in [(2, 1, 1), (3, 1, 0), (3, 2, 1)] {
        let mut world = Script::new().rovers(4, "64 GB").landers(landers).start();
        let nodes: Vec<_> = world.scenario().fleet.ids().collect();
        world.connect_all(&nodes[4..], FAST);
        (0..ITEMS).try_for_each(|i| world.put_now(nodes[4], &format!("raw/{i}"), ITEM_BYTES))?;
        world.run_for(2 * HOUR)?;
        world.cut_all(&nodes[4..]);
        world.connect_all(&nodes, FAST);
        world.run_for(5 * HOUR)?;
        let (case, at_rest) = (format!("{lost} of {landers}"), u64::from(landers - 1));
        assert_eq!(world.payload_bytes(), at_rest * ITEMS * ITEM_BYTES, "{case}");
        for &node in &nodes[4..4 + lost] {
            world.inject(node, FaultKind::Destroy);
        }
        assert_eq!(is_repaired(&world), copies == 0, "{case}");
        assert!(world.wait_for(2 * HOUR, is_repaired)?, "{case}");
        world.run_for(10 * HOUR)?;
        assert_eq!(world.payload_bytes(), (at_rest + copies) * ITEMS * ITEM_BYTES, "{case}");
        audited(world);
    }
    Ok(())
}

/// The seed decides whose review is the first to find the lander overdue.
#[test]
fn further_copies_do_not_go_to_every_rover_that_has_yet_to_miss_the_keeper() -> Outcome {
    for seed in 0..12 {
        let (mut world, nodes) = at_rest(Script::new().seed(seed), 2)?;
        world.inject(nodes[4], FaultKind::Destroy);
        assert!(world.wait_for(2 * HOUR, is_repaired)?, "seed {seed}");
        world.run_for(HOUR)?;
        let copies = world.payload_bytes() / ITEM_BYTES - ITEMS;
        assert!(copies <= ITEMS + ITEMS / 4, "seed {seed}: {copies} copies");
    }
    Ok(())
}

#[test]
fn a_lander_that_is_cut_off_with_a_team_copies_nothing() -> Outcome {
    let (mut world, nodes) = at_rest(Script::new(), 3)?;
    world.cut_all(&nodes);
    world.connect_all(&[nodes[0], nodes[1], nodes[4]], FAST);
    world.run_for(40 * HOUR)?;
    assert_eq!(world.payload_bytes(), ITEMS * ITEM_BYTES);
    audited(world);
    Ok(())
}

#[test]
fn cuts_that_are_usual_for_rovers_cause_no_copies_and_a_loss_does() -> Outcome {
    let mut world = Script::new().rovers(4, "64 GB").landers(1).start();
    let nodes: Vec<_> = world.scenario().fleet.ids().collect();
    let (maker, rest) = (nodes[0], &nodes[1..]);
    world.connect(maker, nodes[4], FAST);
    world.put_now(maker, "raw/0", ITEM_BYTES)?;
    world.run_for(10 * MINUTE)?;
    world.cut(maker, nodes[4]);
    world.connect_all(&nodes, FAST);
    world.run_for(HOUR)?;
    let (saving, pack) = (world.payload_bytes(), world.audit().packs_of("raw/0")[0]);
    assert_eq!(world.audit().holders(pack), [maker, nodes[4]]);
    for hours in [26, 2, 30, 25] {
        for &other in rest {
            world.cut(maker, other);
        }
        world.run_for(hours * HOUR)?;
        for &other in rest {
            world.connect(maker, other, FAST);
        }
        world.run_for(3 * HOUR)?;
    }
    assert_eq!(world.payload_bytes(), saving);
    world.inject(maker, FaultKind::Destroy);
    assert!(world.wait_for(45 * HOUR, is_repaired)?);
    audited(world);
    Ok(())
}

#[test]
fn a_repair_does_not_hold_up_a_result_on_its_way_home() -> Outcome {
    let task = "[[tasks]]\nname = 't'\nkind = 'work'\ninputs = ['late']\nnear = 'lander-2'\n\
        runtime = '10s'\noutput_size = '1 MB'\ndeadline = '12h'";
    let (mut world, nodes) = at_rest(Script::new().submit("lander-3", task), 3)?;
    let [lost, keeper, home] = [nodes[4], nodes[5], nodes[6]];
    world.inject(lost, FaultKind::Destroy);
    world.run_for(10 * MINUTE)?;
    // All that the keeper sends now crosses one link, which needs three hours for the repair.
    for &other in nodes.iter().filter(|&&it| it != keeper) {
        world.cut(keeper, other);
    }
    world.connect(keeper, home, FAST / 40);
    world.run_for(2 * HOUR)?;
    assert!(world.payload_bytes() > (ITEMS + 2) * ITEM_BYTES && !is_repaired(&world));
    world.put_now(keeper, "late", 1)?;
    assert!(world.wait_for(30 * MINUTE, |world| world.audit().is_final("t"))?);
    assert!(!is_repaired(&world));
    audited(world);
    Ok(())
}

#[test]
fn a_rover_with_a_last_copy_waits_only_hours_for_a_lander_that_it_usually_meets() -> Outcome {
    let mut world = Script::new().rovers(4, "64 GB").landers(2).start();
    let nodes: Vec<_> = world.scenario().fleet.ids().collect();
    let (maker, lost, usual) = (nodes[0], nodes[4], nodes[5]);
    world.connect_all(&nodes, FAST);
    world.run_for(100 * HOUR)?;
    world.cut_all(&nodes);
    world.connect(maker, lost, FAST);
    world.put_now(maker, "raw/0", ITEM_BYTES)?;
    world.run_for(10 * MINUTE)?;
    world.inject(lost, FaultKind::Destroy);
    world.connect_all(&nodes[..4], FAST);
    for &rover in &nodes[1..4] {
        world.connect(rover, usual, FAST);
    }
    world.run_for(4 * HOUR)?;
    assert!(!is_repaired(&world), "it did not wait for the lander");
    assert!(world.wait_for(3 * HOUR, is_repaired)?, "it waits for the lander without end");
    audited(world);
    Ok(())
}

/// How long ago each running node says that it heard of that one, in hours.
fn hours_unheard(world: &Simulation, node: NodeId) -> Vec<u64> {
    let running = world.scenario().fleet.ids().filter_map(|it| world.node(it));
    let age = |it: &corvid_core::Node| it.inspect(0).heard(node).unwrap() / HOUR;
    running.map(age).collect()
}

/// Three rovers and two landers that have been linked for four hours.
fn linked(script: Script) -> Result<(Simulation, [NodeId; 2]), Box<dyn Error>> {
    let mut world = script.rovers(3, "64 GB").landers(2).start();
    world.connect_all(&Vec::from_iter(world.scenario().fleet.ids()), FAST);
    world.run_for(4 * HOUR)?;
    let ids = world.ids(["rover-3", "lander-1"]);
    Ok((world, ids))
}

#[test]
fn an_old_clock_on_a_rover_that_was_off_is_no_news_of_a_dead_node() -> Outcome {
    let (crash, wipe) = (FaultKind::Crash { lasting: MINUTE }, FaultKind::Wipe { lasting: MINUTE });
    // The last has neither a disk nor a wall clock to tell it that it has run before.
    for (restart, by_ms) in [(crash, 0), (wipe, 0), (wipe, -100 * HOUR as i64)] {
        let (mut world, [sleeper, dead]) = linked(Script::new())?;
        world.inject(dead, crash);
        world.run_for(HOUR)?;
        world.inject(sleeper, FaultKind::Crash { lasting: 66 * HOUR });
        world.inject(dead, FaultKind::ClockJump { by_ms });
        world.inject(dead, restart);
        world.run_for(4 * HOUR)?;
        assert_eq!(hours_unheard(&world, dead), [0; 4]);
        world.inject(dead, FaultKind::Destroy);
        world.run_for(63 * HOUR + 30 * MINUTE)?;
        assert_eq!(hours_unheard(&world, dead), [63; 4]);
        audited(world);
    }
    Ok(())
}

#[test]
fn news_that_only_a_sleeper_has_ages_while_it_is_off() {
    sleep_with_the_last_news(0);
}

#[test]
fn so_it_does_if_the_sleepers_wall_clock_stood_still() {
    sleep_with_the_last_news(-60 * HOUR as i64);
}

#[test]
fn and_if_its_first_peer_slept_as_long() {
    sleep_side_by_side(false);
}

#[test]
#[should_panic(expected = "its sleep is left out")]
fn and_if_no_waking_node_has_heard_of_their_last_starts() {
    sleep_side_by_side(true);
}

fn sleep_side_by_side(restart_unheard: bool) {
    let (mut world, [sleeper, dead]) = linked(Script::new()).unwrap();
    let (all, [other]) = (Vec::from_iter(world.scenario().fleet.ids()), world.ids(["rover-2"]));
    world.cut_all(&all);
    world.connect_all(&[sleeper, other, dead], FAST);
    for rover in [sleeper, other].into_iter().filter(|_| restart_unheard) {
        world.inject(rover, FaultKind::Crash { lasting: MINUTE });
    }
    world.inject(dead, FaultKind::Crash { lasting: MINUTE });
    world.run_for(2 * HOUR).unwrap();
    world.inject(dead, FaultKind::Destroy);
    for rover in [sleeper, other] {
        world.inject(rover, FaultKind::Crash { lasting: 60 * HOUR });
        world.inject(rover, FaultKind::ClockJump { by_ms: -60 * HOUR as i64 });
    }
    world.run_for(61 * HOUR).unwrap();
    world.cut_all(&all);
    world.connect_all(&all, FAST);
    world.run_for(HOUR).unwrap();
    assert!(hours_unheard(&world, dead).iter().all(|&it| it >= 60), "its sleep is left out");
}

fn sleep_with_the_last_news(by_ms: i64) {
    let (mut world, [sleeper, dead]) = linked(Script::new()).unwrap();
    let all = Vec::from_iter(world.scenario().fleet.ids());
    world.cut_all(&all);
    world.connect(sleeper, dead, FAST);
    world.inject(dead, FaultKind::Crash { lasting: MINUTE });
    world.run_for(2 * HOUR).unwrap();
    world.inject(dead, FaultKind::Destroy);
    world.inject(sleeper, FaultKind::Crash { lasting: 60 * HOUR });
    world.inject(sleeper, FaultKind::ClockJump { by_ms });
    world.connect_all(&all, FAST);
    world.run_for(61 * HOUR).unwrap();
    assert!(hours_unheard(&world, dead).iter().all(|&it| it >= 60), "its sleep is left out");
    audited(world);
}

#[test]
fn a_pause_is_no_contact() -> Outcome {
    let (mut world, [rover, lander]) = linked(Script::new())?;
    world.inject(rover, FaultKind::Pause { lasting: 3 * HOUR });
    world.run_for(1)?;
    world.cut_all(&Vec::from_iter(world.scenario().fleet.ids()));
    world.run_for(3 * HOUR + 30 * MINUTE)?;
    assert_eq!(hours_unheard_by(&world, rover, lander), 3);
    Ok(())
}

fn hours_unheard_by(world: &Simulation, by: NodeId, node: NodeId) -> u64 {
    world.node(by).unwrap().inspect(0).heard(node).unwrap() / HOUR
}

#[test]
fn news_ages_while_all_that_have_it_are_off_time_and_again() -> Outcome {
    let (mut world, [dead, _]) = linked(Script::new())?;
    world.inject(dead, FaultKind::Destroy);
    world.run_for(30 * MINUTE)?;
    for night in 1..=3 {
        for node in world.ids(["rover-1", "rover-2", "lander-1", "lander-2"]) {
            world.inject(node, FaultKind::Crash { lasting: 12 * HOUR });
        }
        world.run_for(13 * HOUR)?;
        assert_eq!(hours_unheard(&world, dead), [13 * night; 4]);
    }
    Ok(())
}

#[test]
fn a_wall_clock_that_jumps_over_a_restart_ages_no_news() -> Outcome {
    let (mut world, [rover, away]) = linked(Script::new())?;
    let other = world.ids(["lander-2"])[0];
    world.cut_all(&Vec::from_iter(world.scenario().fleet.ids()));
    world.connect(rover, away, FAST);
    world.inject(away, FaultKind::Crash { lasting: MINUTE });
    world.run_for(2 * HOUR)?;
    world.cut(rover, away);
    world.inject(rover, FaultKind::ClockJump { by_ms: 60 * HOUR as i64 });
    world.inject(rover, FaultKind::Crash { lasting: MINUTE });
    world.connect(rover, other, FAST);
    world.run_for(20 * MINUTE)?;
    assert!(world.node(other).unwrap().inspect(0).heard(away).unwrap() < HOUR);
    audited(world);
    Ok(())
}

#[test]
fn a_rover_that_was_off_learns_the_true_age_of_its_news_through_another() -> Outcome {
    let (mut world, [far, dead]) = linked(Script::new())?;
    let [near, lander] = world.ids(["rover-2", "lander-2"]);
    world.cut_all(&Vec::from_iter(world.scenario().fleet.ids()));
    world.inject(dead, FaultKind::Destroy);
    for rover in [near, far] {
        world.inject(rover, FaultKind::Crash { lasting: 60 * HOUR });
    }
    world.connect(near, far, FAST);
    world.run_for(61 * HOUR)?;
    world.connect(near, lander, FAST);
    world.run_for(30 * MINUTE)?;
    assert_eq!(hours_unheard(&world, dead), [61; 4]);
    audited(world);
    Ok(())
}

#[test]
fn a_lease_on_a_forgotten_clock_is_no_news_of_a_dead_node() -> Outcome {
    let task = |name, inputs| {
        format!(
            "[[tasks]]\nname = '{name}'\nkind = 'work'\ninputs = [{inputs}]\nruntime = '10s'\n\
             output_size = '1 kB'\ndeadline = '2h'\nnear = 'rover-1'\n"
        )
    };
    let plan = task("mesh", "'frame'") + &task("note", "");
    let (mut world, [wiped, dead]) = linked(Script::new().submit("lander-1", &plan))?;
    world.inject(dead, FaultKind::Crash { lasting: MINUTE });
    world.run_for(4 * HOUR)?;
    world.inject(dead, FaultKind::Destroy);
    world.run_for(86 * HOUR)?;
    world.inject(wiped, FaultKind::Wipe { lasting: MINUTE });
    world.run_for(90 * MINUTE)?;
    assert_eq!(hours_unheard(&world, dead), [87; 4]);
    audited(world);
    Ok(())
}
