//! Every knob gives a valid scenario that has what the knob promises.

use corvid_core::fleet::{Contact, Fleet, Place, Role};
use corvid_core::ids::NodeId;
use corvid_core::time::{HOUR, SOL};
use corvid_formats::Scenario;
use corvid_formats::scenario::{Ask, FaultKind};
use corvid_generate::{Foresight, Hints, Regime, Shape, generate};

fn scenario(shape: Shape) -> Scenario {
    let scenario = Scenario::from_files(&generate(&shape)).unwrap();
    assert_eq!(scenario.warnings, [""; 0]);
    scenario
}

fn small() -> Shape {
    Shape { rovers: 20, sols: 1, groups: 8, ..Shape::default() }
}

fn joins(scenario: &Scenario, contact: &Contact, roles: [Role; 2]) -> bool {
    [contact.a, contact.b].map(|node| scenario.fleet.node(node).role) == roles
}

#[test]
fn the_default_is_the_reference_size_and_repeats() {
    let reference = scenario(Shape::default());
    assert_eq!((reference.fleet.nodes.len(), reference.faults.len()), (63, 1));
    assert!(reference.all_tasks().task_count().abs_diff(400_000) < 1_000);
    assert_eq!(generate(&small()), generate(&small()));
    assert_ne!(generate(&small()), generate(&Shape { seed: 2, ..small() }));
}

#[test]
fn every_input_is_produced_with_all_knobs_on() {
    for (rovers, near) in [(1, Hints::None), (7, Hints::Wrong), (66, Hints::Right)] {
        let flags = Shape {
            team_plans: true,
            unequal: true,
            overload: true,
            mixed_deadlines: true,
            eviction_storm: true,
            ..small()
        };
        let scenario = scenario(Shape {
            rovers,
            near,
            skew: 2.0,
            archives: 2,
            spanning_plan: true,
            moving_rover: true,
            ..flags
        });
        let items = scenario.fleet.ids().flat_map(|node| scenario.production.items(node));
        let raw: std::collections::HashSet<_> = items.map(|item| item.name).collect();
        let tasks = scenario.all_tasks();
        for input in (0..tasks.task_count()).flat_map(|task| tasks.inputs(task)) {
            assert!(raw.contains(&input) || tasks.producer(&input).is_some(), "{input}");
        }
    }
}

#[test]
fn forecasts_and_hints_change_nothing_real() {
    let plain = scenario(small());
    let misled = scenario(Shape { forecast: Foresight::Wrong, near: Hints::Wrong, ..small() });
    assert_eq!(misled.contacts, plain.contacts);
    assert_ne!(misled.forecast, plain.forecast);
    assert_eq!(
        [&plain, &misled].map(|s| s.all_tasks().near(0)),
        [Some(NodeId(0)), Some(NodeId(10))]
    );
    assert!(scenario(Shape { forecast: Foresight::None, ..small() }).forecast.contacts.is_empty());
}

#[test]
fn overload_is_twice_a_sol_of_all_slots() {
    let scenario = scenario(Shape { overload: true, groups: 200, ..small() });
    let work: u64 =
        scenario.all_tasks().blocks().iter().map(|b| b.runtime * b.tasks.len() as u64).sum();
    let slots: u32 = scenario.fleet.nodes.iter().map(|node| node.slots).sum();
    assert!((work as f64 / (u64::from(slots) * SOL) as f64 - 2.0).abs() < 0.02);
}

#[test]
fn teams_submit_while_cut_off_and_storms_cut_off_the_landers() {
    let teams = scenario(Shape { team_plans: true, ..small() });
    assert_eq!(teams.submissions.len(), 5);
    for own in &teams.submissions[1..] {
        let inside = |node: NodeId| (own.node.0..own.node.0 + 5).contains(&node.0);
        let mut during =
            teams.contacts.iter().filter(|c| c.end > own.at && c.start < own.at + 9 * HOUR);
        assert!(during.all(|contact| inside(contact.a) == inside(contact.b)));
    }
    let storm = scenario(Shape { eviction_storm: true, ..small() });
    let mut drains =
        storm.contacts.iter().filter(|c| joins(&storm, c, [Role::Rover, Role::Lander]));
    assert!(drains.all(|contact| contact.end <= HOUR || contact.start >= 15 * HOUR));
}

#[test]
fn the_moving_rover_changes_landers() {
    let scenario =
        scenario(Shape { rovers: 120, sols: 3, groups: 1, moving_rover: true, ..small() });
    let first_far = scenario.fleet.find("lander-4").unwrap();
    let visits = scenario
        .contacts
        .iter()
        .filter(|c| c.a == NodeId(0) && joins(&scenario, c, [Role::Rover, Role::Lander]));
    assert!(visits.clone().any(|visit| visit.b >= first_far));
    assert!(visits.clone().all(|visit| (visit.b >= first_far) == (visit.start > SOL / 2)));
}

#[test]
fn releases_cover_all_of_the_sols_that_are_old_enough() {
    let all_plans = Shape { team_plans: true, overload: true, spanning_plan: true, ..small() };
    let scenario = scenario(Shape { sols: 3, release_after: Some(2), ..all_plans });
    let released_at = |name: &str| {
        let covers = |ask: &Ask| matches!(ask, Ask::Release { prefixes } if prefixes.iter().any(|p| name.starts_with(p)));
        scenario.requests.iter().find(|request| covers(&request.ask)).map(|request| request.at)
    };
    let plan = scenario.all_tasks();
    let names =
        (0..plan.task_count()).flat_map(|k| plan.inputs(k).into_iter().chain([plan.name(k)]));
    for name in names {
        let sol = (0..2).find(|sol| name.contains(&format!("/sol-{sol}/")));
        assert_eq!(released_at(&name), sol.map(|sol| (sol + 2) * SOL), "{name}");
    }
}

#[test]
fn each_regime_is_the_reference_with_its_own_hardship() {
    let under = |regime| scenario(Shape { regime, groups: 20, ..small() });
    let reference = under(Regime::Reference);
    let work = |scenario: &Scenario| -> u64 {
        scenario.all_tasks().blocks().iter().map(|b| b.runtime * b.tasks.len() as u64).sum()
    };
    assert_eq!(work(&under(Regime::Overload)), 2 * work(&reference));

    let thin = under(Regime::Thin);
    for (slow, usual) in thin.contacts.iter().zip(&reference.contacts) {
        let is_kept = joins(&thin, slow, [Role::Lander; 2]);
        let rate = if is_kept { usual.a_to_b_bps } else { (usual.a_to_b_bps / 10).max(250_000) };
        assert_eq!((slow.start, slow.a_to_b_bps), (usual.start, rate));
    }

    for (regime, hours) in [(Regime::Tactical, 4), (Regime::Dense, 16)] {
        let sliced = under(regime);
        let plan = sliced.all_tasks();
        let due = |name| plan.block(plan.producer(name).unwrap()).deadline - hours * HOUR;
        assert!(due("mesh/sol-0/rover-1/1/9").abs_diff(SOL / 20) <= 1);
        assert!(due("hazard/sol-0/rover-1/19").abs_diff(SOL / 2) <= 1);
        assert_eq!(work(&sliced), work(&reference));
        assert_eq!(sliced.contacts.len() > 4 * reference.contacts.len(), hours == 16);
    }

    for (regime, rovers, from) in [(Regime::CutOffTeams, 10, 4), (Regime::LanderLost, 5, 9)] {
        let cut = under(regime);
        let crosses = |c: &&Contact| (c.a.0 < rovers) != (c.b.0 < rovers);
        assert!(
            cut.contacts
                .iter()
                .filter(crosses)
                .all(|c| c.end <= from * HOUR || c.start >= 34 * HOUR)
        );
    }
    let teams = under(Regime::CutOffTeams);
    assert_eq!(Vec::from_iter(teams.submissions.iter().map(|it| it.node.0)), [20, 2]);
    assert!(teams.faults.is_empty() && teams.forecast.contacts.is_empty());

    let lost = [Regime::LanderLost, Regime::HomeDown, Regime::HomeLost].map(|regime| {
        let [fault] = &under(regime).faults[..] else { panic!("{regime:?} has one fault") };
        (fault.node.0, fault.outage().unwrap().end < 2 * SOL)
    });
    assert_eq!(lost, [(21, false), (20, true), (20, false)]);
}

#[test]
fn three_rovers_of_rich_chains_have_the_same_tasks_in_chains() {
    let [plain, chained] =
        [Regime::Reference, Regime::RichChains].map(|regime| scenario(Shape { regime, ..small() }));
    let (plain, chained) = (plain.all_tasks(), chained.all_tasks());
    assert_eq!(plain.task_count(), chained.task_count());
    let mut rovers = std::collections::BTreeSet::new();
    for task in (0..plain.task_count()).filter(|&it| plain.inputs(it) != chained.inputs(it)) {
        let before = chained.producer(&chained.inputs(task)[2]).unwrap();
        assert_eq!(before + chained.block(task).tasks.len() as u32, task);
        rovers.insert(chained.near(task));
    }
    assert_eq!(rovers.len(), 3);
}

#[test]
fn drives_have_unequal_rovers_that_reset_and_hundreds_of_deadlines() {
    let scenario = scenario(Shape { regime: Regime::Drives, groups: 200, ..small() });
    let speeds = || scenario.fleet.nodes.iter().map(|node| node.speed);
    assert_eq!(speeds().fold(0.0, f64::max) / speeds().fold(1.0, f64::min), 100.0);
    assert!((60..120).contains(&scenario.faults.len()), "{}", scenario.faults.len());
    let deadlines = |name: &str| {
        let mut plans = scenario.submissions.iter().map(|it| &it.plan);
        let blocks = plans.find(|it| it.def().name == name).unwrap().blocks().iter();
        std::collections::BTreeSet::from_iter(blocks.map(|it| it.deadline)).len()
    };
    assert!(deadlines("basin-0-sol-0") > 100 && deadlines("drive-0-sol-0") > 20);
    assert_eq!(deadlines("drive-1-sol-0-20"), 1);
}

#[test]
fn only_an_orbiter_without_slots_joins_the_teams() {
    let scenario = scenario(Shape { regime: Regime::OrbiterOnly, ..small() });
    let orbiter = scenario.fleet.find("lander-3").unwrap();
    assert_eq!(scenario.fleet.node(orbiter).slots, 0);
    let (passes, others): (Vec<&Contact>, _) =
        scenario.contacts.iter().partition(|c| c.b == orbiter);
    assert!(passes.len() > 200 && passes.iter().all(|c| c.start / HOUR % 2 == 1));
    assert!(others.len() > 200 && others.iter().all(|c| c.a.0 / 5 == c.b.0 / 5));
}

#[test]
fn a_storm_is_a_surprise_and_nights_are_not() {
    let any_in = |contacts: &[Contact], from: u64, to: u64| {
        contacts.iter().any(|c| c.a.0 < 20 && c.end > from + 1000 && c.start < to - 1000)
    };
    let storm = scenario(Shape { regime: Regime::Storm, sols: 6, ..small() });
    let (from, to) = (13 * SOL / 10, 43 * SOL / 10);
    assert!(!any_in(&storm.contacts, from, to) && any_in(&storm.forecast.contacts, from, to));
    assert!(any_in(&storm.contacts, from - HOUR, from) && any_in(&storm.contacts, to, to + HOUR));

    let nights = scenario(Shape { regime: Regime::NightsOff, sols: 2, ..small() });
    assert_eq!(nights.faults.len(), 2 * 20);
    for off in nights.faults.iter().map(|fault| fault.outage().unwrap()) {
        assert!((off.end - off.start).abs_diff(SOL * 2 / 5) <= 1000);
        assert!(!any_in(&nights.contacts, off.start, off.end));
        assert!(!any_in(&nights.forecast.contacts, off.start, off.end));
    }
}

#[test]
fn a_coarser_grain_makes_up_for_fewer_groups() {
    let totals = |groups, grain| {
        let scenario = scenario(Shape { groups, grain, ..small() });
        let plan = scenario.all_tasks();
        let meshes = plan.block(0);
        let count = meshes.tasks.len() as u64;
        let raw: u64 = scenario.production.items(NodeId(0)).map(|item| item.size).sum();
        (count * meshes.runtime, count * meshes.output_bytes, raw)
    };
    assert_eq!(totals(2, 10), totals(20, 1));
}

#[test]
fn the_forecast_shows_the_basins_and_teams_that_the_fleet_file_names() {
    let groups = |fleet: &Fleet| {
        let first_of = |node, is_alike: fn(&Place, &Place) -> bool| {
            fleet.ids().find(|&it| is_alike(fleet.place(it), fleet.place(node)))
        };
        let firsts = |node| [first_of(node, |a, b| a.basin == b.basin), first_of(node, Place::eq)];
        Vec::from_iter(fleet.ids().map(firsts))
    };
    for (seed, rovers) in [(1, 20), (2, 60), (3, 120), (4, 180)] {
        let scenario = scenario(Shape { seed, rovers, ..small() });
        let mut bare = Fleet { escrow: Default::default(), ..Fleet::clone(&scenario.fleet) };
        assert!(bare.group_by(&scenario.forecast));
        assert_eq!(groups(&bare), groups(&scenario.fleet), "{rovers} rovers");
    }
}

#[test]
fn a_year_loses_frames_rovers_and_a_lander_and_goes_on_planning() {
    assert_eq!(Shape::year().sols, 669);
    let year = scenario(Shape { sols: 20, ..Shape::year() });
    assert_eq!((year.fleet.nodes.len(), year.submissions.len()), (15, 2 * 20));
    let (frames, lost_frames, shared) = (20 * 10 * 20, 4, 13);
    assert_eq!(year.production.count(), frames - lost_frames + shared);
    let lost = Vec::from_iter(year.faults.iter().filter(|it| it.kind == FaultKind::Destroy));
    assert_eq!((lost.len(), year.faults.len()), (3, 3 + 20 * 10));
    for loss in lost {
        assert!(year.requests.iter().all(|it| it.node != loss.node || it.at < loss.at));
    }
}
