//! Nodes that start with a wrong wall clock.

use corvid_core::ids::{NodeId, PlanId};
use corvid_core::io::{Command, Order};
use corvid_core::needs::Needs;
use corvid_core::plan::{BlockDef, Draft, PlanDef, PlanKey, Repeat, TimeOfDay};
use corvid_core::time::{HOUR, MINUTE, Millis, SOL};

use crate::bench::Bench;
use crate::block;

fn on_sol_20() -> Bench {
    let mut bench = Bench::new();
    bench.link_all();
    bench.drain();
    bench.wait(20 * SOL);
    run_for(&mut bench, HOUR);
    bench
}

fn run_for(bench: &mut Bench, span: Millis) {
    let end = bench.now + span;
    bench.drain();
    assert!(bench.run_until(|bench| bench.now >= end));
}

/// Node 0 comes back with no links.
fn restart_with_error(bench: &mut Bench, error: i64) {
    bench.restart_with_wall(0, bench.hosts[0].disk.clone(), bench.now.saturating_add_signed(error));
}

/// One task in each period, which runs on node 0.
fn standing(bench: &Bench, period: Millis, inputs: &[&str]) -> PlanDef {
    let repeat = Repeat { variable: "n".into(), period, ..Repeat::default() };
    let keys = Needs { nodes: Some(vec![NodeId(0)]), ..Needs::default() }.into_keys();
    let draft = Draft::from_iter([BlockDef { keys, ..block("map/{n}", 1, inputs, false) }]);
    draft.into_standing("daily".into(), vec![], repeat, &bench.fleet).unwrap().def().clone()
}

const WRONG: [i64; 2] = [-20 * SOL as i64, 3 * SOL as i64];

#[test]
fn a_reset_clock_dates_a_standing_plan_by_its_disk_however_often_it_restarts() {
    for restarts in [1, 2] {
        let mut bench = on_sol_20();
        for _ in 0..restarts {
            restart_with_error(&mut bench, WRONG[0]);
            run_for(&mut bench, HOUR);
        }
        bench.submit(0, &standing(&bench, SOL, &[]));
        bench.link_all();
        run_for(&mut bench, 5 * HOUR);
        assert_eq!(bench.accepted.len(), 1);
    }
}

#[test]
fn a_reset_clock_makes_no_repeat_early_after_a_stop_of_sols() {
    let mut bench = on_sol_20();
    let disk = bench.hosts[0].disk.clone();
    bench.wait(3 * SOL);
    bench.restart_with_wall(0, disk, 0);
    bench.submit(0, &standing(&bench, SOL, &[]));
    bench.link_all();
    run_for(&mut bench, 5 * HOUR);
    assert!(bench.accepted.len() <= 1, "repeats run early");
}

/// Node 0 takes the plan alone, restarts with the same error, and meets the others. Gives the repeats
/// that are accepted in two sols.
fn accepted_after_a_second_restart(error: i64, is_dated: bool) -> usize {
    let mut bench = on_sol_20();
    restart_with_error(&mut bench, error);
    let mut file = standing(&bench, SOL, &[]);
    let start = is_dated.then(|| TimeOfDay::once(bench.now));
    let repeat = Repeat { start, ..file.repeat().unwrap().clone() };
    file.keys = [PlanKey::Repeat(repeat)].into();
    bench.submit(0, &file);
    restart_with_error(&mut bench, error);
    bench.link_all();
    (0..2).for_each(|_| run_for(&mut bench, SOL + HOUR));
    bench.accepted.len()
}

#[test]
fn a_start_in_mission_time_dates_a_standing_plan_whatever_the_clock() {
    for error in WRONG {
        assert_eq!(accepted_after_a_second_restart(error, true), 3);
    }
}

#[test]
fn a_fast_clock_makes_no_repeat_late_though_its_node_restarts_before_it_is_outvoted() {
    assert_eq!(accepted_after_a_second_restart(0, false), 3);
    assert_eq!(accepted_after_a_second_restart(WRONG[1], false), 3, "repeats run late");
}

#[test]
fn the_period_is_kept_over_a_stop_or_a_correction_of_the_clock() {
    let ([slow, fast], stop) = ([-10 * SOL as i64, WRONG[1]], 8 * HOUR);
    keeps_the_period(&[(fast, fast, stop), (slow, slow, stop), (fast, 0, 0), (slow, 0, 0)]);
}

#[test]
#[should_panic(expected = "repeats are early or late")]
fn known_issue_it_is_kept_over_a_stop_in_which_the_clock_is_corrected() {
    keeps_the_period(&[(WRONG[1], 0, 8 * HOUR)]);
}

/// Each case has the clock's errors at the two starts, and how long the node is off between them.
fn keeps_the_period(cases: &[(i64, i64, Millis)]) {
    let period = 8 * HOUR;
    for case @ &(first, second, stop) in cases {
        let mut bench = on_sol_20();
        let disk = bench.hosts[0].disk.clone();
        bench.wait(3 * SOL);
        bench.restart_with_wall(0, disk, bench.now.saturating_add_signed(first));
        bench.submit(0, &standing(&bench, period, &[]));
        let taken = bench.now;
        run_for(&mut bench, 5 * HOUR);
        let disk = bench.hosts[0].disk.clone();
        bench.wait(stop);
        bench.restart_with_wall(0, disk, bench.now.saturating_add_signed(second));
        bench.link_all();
        for periods in 2..4 {
            assert!(bench.run_until(|it| it.now >= taken + periods * period + period / 2));
            assert_eq!(
                bench.accepted.len() as u64,
                periods + 1,
                "repeats are early or late: {case:?}"
            );
        }
    }
}

/// Node 0 takes a plan with the first error, in sols, and is backed up before the others give that its
/// true date. It is restored with the second error, and stays `alone` for a while.
fn accepted_after_a_restore([first, second]: [i64; 2], alone: Millis) -> Vec<usize> {
    let (mut bench, period) = (on_sol_20(), 8 * HOUR);
    let disk = bench.hosts[0].disk.clone();
    bench.wait(3 * SOL);
    bench.restart_with_wall(0, disk, bench.now.saturating_add_signed(first * SOL as i64));
    bench.submit(0, &standing(&bench, period, &[]));
    let taken = bench.now;
    run_for(&mut bench, HOUR);
    let backup = bench.hosts[0].disk.clone();
    bench.link_all();
    run_for(&mut bench, period + HOUR);
    bench.restart_with_wall(0, backup, bench.now.saturating_add_signed(second * SOL as i64));
    run_for(&mut bench, alone);
    bench.link_all();
    bench.drain();
    let accepted = (2..5).map(|periods| {
        assert!(bench.run_until(|it| it.now >= taken + periods * period + period * 3 / 4));
        bench.accepted.len()
    });
    accepted.collect()
}

#[test]
fn a_restored_backup_does_not_date_a_standing_plan_again() {
    for errors in [[-10, 1], [-1, 0], [-1, 1], [3, 0]] {
        assert_eq!(accepted_after_a_restore(errors, 0), [3, 4, 5], "{errors:?}");
    }
}

#[test]
fn nor_does_it_make_repeats_early_before_it_meets_the_others() {
    for errors in [[-10, 0], [-10, 1], [0, 1], [-1, -1]] {
        assert_eq!(accepted_after_a_restore(errors, 9 * HOUR), [3, 4, 5], "{errors:?}");
    }
}

#[test]
fn a_node_that_doubts_its_clock_keeps_the_period_through_a_cut_and_after_it() {
    for error in [WRONG[0], WRONG[1], 0] {
        let mut bench = on_sol_20();
        let disk = bench.hosts[0].disk.clone();
        bench.wait(3 * SOL);
        bench.restart_with_wall(0, disk, bench.now.saturating_add_signed(error));
        bench.submit(0, &standing(&bench, 4 * HOUR, &[]));
        let taken = bench.now;
        run_for(&mut bench, 9 * HOUR);
        assert!(error < 0 || bench.hosts[0].node.inspect(0).producer("map/2/1").is_some());
        bench.link_all();
        for periods in 2..6 {
            let middle = taken + periods * 4 * HOUR + 2 * HOUR;
            assert!(bench.run_until(|it| it.now >= middle));
            assert_eq!(bench.accepted.len() as u64, periods + 1, "with an error of {error} ms");
        }
    }
}

#[test]
fn a_fast_clock_makes_no_repeat_late() {
    let accepted_with = |error| {
        let mut bench = on_sol_20();
        restart_with_error(&mut bench, error);
        bench.submit(0, &standing(&bench, SOL, &[]));
        bench.link_all();
        (0..2).for_each(|_| run_for(&mut bench, SOL + HOUR));
        bench.accepted.len()
    };
    assert_eq!(accepted_with(0), 3);
    assert!(accepted_with(WRONG[1]) >= 3, "repeats run late");
}

#[test]
fn a_right_clock_dates_one_alone_after_any_stop() {
    for stop in [MINUTE, 3 * SOL] {
        let mut bench = on_sol_20();
        let disk = bench.hosts[0].disk.clone();
        bench.wait(stop);
        bench.restart(0, disk);
        let plan = bench.submit(0, &standing(&bench, SOL, &[]));
        assert_eq!(bench.hosts[0].node.ledger().header(plan).unwrap().submitted, bench.now);
    }
}

fn order_from(bench: &mut Bench, plan: PlanId, first: u32, order: Order) {
    let (tasks, orders) = (Vec::from_iter(std::iter::once(0..1)), vec![order]);
    let numbers = first..=u32::MAX;
    bench.command(0, Command::OrderRepeats { plan, numbers, tasks, orders }).unwrap();
}

#[test]
fn a_clock_in_doubt_does_not_choose_the_repeats_of_an_order() {
    let knows_current = |it: &Bench| it.hosts[0].node.inspect(0).check_current_repeat("").is_ok();
    for error in WRONG {
        let mut bench = on_sol_20();
        let plan = bench.submit(0, &standing(&bench, SOL, &[]));
        order_from(&mut bench, plan, 1, Order::Cancel);
        restart_with_error(&mut bench, 2 * error);
        assert!(!knows_current(&bench));
        order_from(&mut bench, plan, 2, Order::Retry);
        bench.link_all();
        (0..4).for_each(|_| run_for(&mut bench, SOL + HOUR));
        assert!(knows_current(&bench));
        assert_eq!(bench.accepted.len(), 4, "of repeats 0 to 4, only the second is cancelled");
    }
}

#[test]
fn a_clock_in_doubt_does_not_date_the_revision_of_a_repeat() {
    let mut bench = on_sol_20();
    let plan = bench.submit(0, &standing(&bench, SOL, &["wrong"]));
    let file = standing(&bench, SOL, &[]);
    restart_with_error(&mut bench, WRONG[1]);
    let refusal = bench.hosts[0].node.revise(0, plan, file.clone()).unwrap_err();
    assert!(refusal.to_string().contains("wall clock"), "{refusal}");
    bench.link_all();
    run_for(&mut bench, HOUR);
    bench.hosts[0].node.revise(0, plan, file).unwrap();
}

#[test]
fn a_clock_that_is_hours_ahead_begins_nothing_while_its_links_come_up_or_once_it_is_outvoted() {
    for (alone, inputs) in [(0, &[][..]), (HOUR, &["frame"])] {
        let mut bench = on_sol_20();
        bench.submit(0, &standing(&bench, 2 * HOUR, inputs));
        run_for(&mut bench, 10 * MINUTE);
        // The disk then has the time of a moment ago.
        restart_with_error(&mut bench, 0);
        restart_with_error(&mut bench, 3 * HOUR as i64);
        bench.wait(MINUTE);
        run_for(&mut bench, alone);
        bench.link_all();
        bench.drain();
        bench.put(0, "frame", "frame");
        run_for(&mut bench, 30 * MINUTE);
        assert_eq!(bench.runs.len(), 1, "after {alone} ms alone");
        run_for(&mut bench, 2 * HOUR - alone);
        assert_eq!(bench.accepted.len(), 2);
    }
}

#[test]
fn a_fetch_outlasts_a_restart_whichever_start_had_the_wrong_clock() {
    let (ahead, behind) = (2 * SOL as i64, -2 * SOL as i64);
    for (before, is_outvoted, after) in [(0, false, ahead), (behind, false, 0), (behind, true, 0)] {
        let mut bench = on_sol_20();
        bench.restart(5, bench.hosts[5].disk.clone());
        bench.put(5, "frame", "frame");
        let restart = |bench: &mut Bench, error| {
            let wall = bench.now.saturating_add_signed(error);
            bench.restart_with_wall(4, bench.hosts[4].disk.clone(), wall);
        };
        restart(&mut bench, before);
        bench.command(4, Command::Fetch(vec!["frame".into()])).unwrap();
        if is_outvoted {
            bench.link_among(0..5);
        }
        run_for(&mut bench, 5 * HOUR);
        restart(&mut bench, after);
        bench.link(5, 0);
        run_for(&mut bench, HOUR);
        bench.link_all();
        let has_come = bench.run_until(|bench| bench.hosts[4].node.locate("frame").is_some());
        assert!(has_come, "with errors of {before} ms and then {after} ms");
    }
}

/// A known issue. Carriers look this time up in the forecast, so datagrams leave while nobody listens.
#[test]
#[should_panic(expected = "passes are missed")]
fn a_node_that_hears_nobody_keeps_the_time_of_its_passes() {
    let error_after = |is_linked| {
        let mut bench = on_sol_20();
        restart_with_error(&mut bench, 3 * HOUR as i64);
        if is_linked {
            bench.link_all();
        }
        run_for(&mut bench, HOUR);
        let [its, others] = [0, 1].map(|it| bench.hosts[it].node.inspect(0).mission_time());
        its.abs_diff(others)
    };
    assert!(error_after(true) < HOUR);
    assert!(error_after(false) < HOUR, "passes are missed");
}
