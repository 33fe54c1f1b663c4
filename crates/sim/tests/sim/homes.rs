//! Another node takes over a plan whose home is gone, and only then.

use corvid_audit::evidence::Evidence;
use corvid_core::ids::NodeId;
use corvid_core::io::{Command, Notice};
use corvid_core::record::Record;
use corvid_core::time::{HOUR, MINUTE, SOL};
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Options, Script, Simulation};

use crate::{FAST, MB, Outcome, audited};

const FRAMES: u32 = 12;
const LANDERS: [&str; 3] = ["lander-1", "lander-2", "lander-3"];
const ROVERS: [&str; 4] = ["rover-1", "rover-2", "rover-3", "rover-4"];

/// All nodes are linked, and the first half of the plan's frames are taken and done.
fn half_done(script: Script, home: &str) -> Result<Simulation, Box<dyn std::error::Error>> {
    let plan = format!(
        "[[tasks]]\nname = 'mesh/{{i}}'\neach = {{ i = '1..{FRAMES}' }}\nkind = 'work'\n\
         inputs = ['raw/{{i}}']\nruntime = '10s'\noutput_size = '7 MB'\ndeadline = '1 sol'\n\
         near = 'rover-4'"
    );
    let mut world = script.rovers(4, "64 GB").landers(3).submit(home, &plan).start();
    let all = nodes(&world);
    world.connect_all(&all, FAST);
    take_frames(&mut world, 1..=FRAMES / 2)?;
    world.run_for(5 * HOUR)?;
    assert!(world.audit().is_final("mesh/1"));
    Ok(world)
}

fn nodes(world: &Simulation) -> Vec<NodeId> {
    world.scenario().fleet.ids().collect()
}

fn take_frames(world: &mut Simulation, frames: impl Iterator<Item = u32>) -> Outcome {
    let [rover] = world.ids(["rover-4"]);
    for frame in frames {
        world.put_now(rover, &format!("raw/{frame}"), MB)?;
    }
    Ok(())
}

fn has_all_results(world: &Simulation, node: NodeId) -> bool {
    let has = |i| world.node(node).is_some_and(|it| it.locate(&format!("mesh/{i}")).is_some());
    (1..=FRAMES).all(has)
}

/// The plan's homes as this node knows them, the acting one first.
fn homes(world: &Simulation, at: NodeId) -> Vec<NodeId> {
    world.node(at).expect("it is up").homes_of(world.plan_id(0).expect("it was submitted"))
}

#[test]
fn one_lander_takes_over_from_a_destroyed_one_and_gathers_what_that_had_announced() -> Outcome {
    // With two archives, the early results have left the landers and are stowed.
    for archives in [false, true] {
        let mut script = Script::new();
        if archives {
            script = script.nodes("archive", 2, "storage = '8 TB'\nslots = 0");
        }
        let mut world = half_done(script, "lander-1")?;
        let [lost, heir, _] = world.ids(LANDERS);
        world.inject(lost, FaultKind::Destroy);
        assert!(!world.audit().is_final("mesh/1"));
        take_frames(&mut world, FRAMES / 2 + 1..=FRAMES)?;
        world.run_for(12 * HOUR)?;
        for node in nodes(&world).into_iter().filter(|&node| node != lost) {
            assert_eq!(homes(&world, node), [heir, lost]);
            assert!(world.node(node).and_then(|it| it.ledger().wants(heir)).is_none());
        }
        let report = audited(world);
        let (plan, failure) = (&report.by_plan["plan-0"], &report.failures[0]);
        assert_eq!(
            (plan.home.as_deref(), plan.tally.on_time),
            (Some("lander-2"), u64::from(FRAMES))
        );
        assert!(failure.takeover_after_s.is_some_and(|after| after < 7200.0), "{failure:?}");
        assert!(failure.acceptance_after_s.is_some_and(|after| after < 600.0), "{failure:?}");
        let [before, during] = [failure.wait_before_s, failure.wait_during_s];
        assert_eq!([before.tasks, during.tasks], [FRAMES as usize / 2; 2]);
        assert!(before.percentiles.p99 < 600.0 && during.percentiles.p50 > 3600.0, "{failure:?}");
    }
    Ok(())
}

#[test]
fn a_lander_that_meets_the_rovers_takes_over_before_a_witness_that_does_not() -> Outcome {
    let plan = "[[tasks]]\nname = 'mesh'\nkind = 'work'\ninputs = ['raw/1']\nruntime = '10s'\n\
                output_size = '1 MB'\ndeadline = '1 sol'";
    let mut world = Script::new().rovers(4, "64 GB").landers(3).submit("lander-1", plan).start();
    let [lost, outsider, heir] = world.ids(LANDERS);
    let basin = Vec::from_iter(nodes(&world).into_iter().filter(|&node| node != outsider));
    world.connect_all(&basin, FAST);
    world.connect_all(&[lost, outsider], FAST);
    world.connect_all(&[heir, outsider], FAST);
    world.run_for(5 * HOUR)?;
    world.inject(lost, FaultKind::Destroy);
    take_frames(&mut world, 1..=1)?;
    world.run_for(12 * HOUR)?;
    assert_eq!(homes(&world, outsider), [heir, lost]);
    assert_eq!(audited(world).on_time, 1);
    Ok(())
}

#[test]
fn a_home_that_returns_leads_again_and_both_have_everything() -> Outcome {
    let mut world = half_done(Script::new(), "lander-1")?;
    let [home, heir, _] = world.ids(LANDERS);
    world.inject(home, FaultKind::Crash { lasting: 14 * HOUR });
    take_frames(&mut world, FRAMES / 2 + 1..=FRAMES)?;
    // By then the results that wait for the home are stowed.
    world.run_for(13 * HOUR)?;
    assert!(has_all_results(&world, heir) && homes(&world, heir) == [heir, home]);
    world.run_for(HOUR + 20 * MINUTE)?;
    assert!(has_all_results(&world, home) && homes(&world, heir) == [home, heir]);
    let report = audited(world);
    assert_eq!(report.by_plan["plan-0"].home.as_deref(), Some("lander-1"));
    assert_eq!(report.on_time, u64::from(FRAMES));
    Ok(())
}

#[test]
fn a_team_that_is_cut_off_leaves_the_plan_with_its_lander() -> Outcome {
    let mut world = half_done(Script::new(), "lander-1")?;
    let (all, [home, ..], [_, _, mate, rover]) =
        (nodes(&world), world.ids(LANDERS), world.ids(ROVERS));
    for other in all.into_iter().filter(|node| ![mate, rover].contains(node)) {
        for member in [mate, rover] {
            world.cut(member, other);
        }
    }
    take_frames(&mut world, FRAMES / 2 + 1..=FRAMES)?;
    world.run_for(40 * HOUR)?;
    assert!([home, mate, rover].iter().all(|&node| homes(&world, node) == [home]));
    audited(world);
    Ok(())
}

#[test]
fn a_lander_gathers_the_plan_of_a_rover_that_stays_away_and_hands_it_the_results() -> Outcome {
    let mut world = half_done(Script::new(), "rover-1")?;
    let (all, [heir, ..], [home, ..]) = (nodes(&world), world.ids(LANDERS), world.ids(ROVERS));
    let others = Vec::from_iter(all.iter().copied().filter(|&node| node != home));
    for &other in &others {
        world.cut(home, other);
    }
    take_frames(&mut world, FRAMES / 2 + 1..=FRAMES)?;
    world.run_for(40 * HOUR)?;
    assert!(has_all_results(&world, heir) && homes(&world, heir) == [heir, home]);
    assert_eq!(homes(&world, home), [home]);
    world.connect(home, others[0], FAST);
    assert!(world.wait_for(HOUR, |world| has_all_results(world, home))?);
    audited(world);
    Ok(())
}

#[test]
fn the_plan_of_a_destroyed_rover_is_on_time_long_before_the_rover_is_overdue() -> Outcome {
    let mut world = half_done(Script::new(), "rover-1")?;
    let ([heir, ..], [lost, mate, ..]) = (world.ids(LANDERS), world.ids(ROVERS));
    world.inject(lost, FaultKind::Destroy);
    take_frames(&mut world, FRAMES / 2 + 1..=FRAMES)?;
    world.run_for(5 * HOUR)?;
    assert_eq!(homes(&world, mate), [lost]);
    world.run_for(3 * HOUR)?;
    assert_eq!(homes(&world, mate), [lost, heir]);
    assert_eq!(audited(world).on_time, u64::from(FRAMES));
    Ok(())
}

#[test]
fn the_plan_passes_down_the_line_as_one_home_after_another_is_retired() -> Outcome {
    let mut world = half_done(Script::new(), "lander-1")?;
    take_frames(&mut world, FRAMES / 2 + 1..=FRAMES)?;
    let ([first, second, third], [rover, ..]) = (world.ids(LANDERS), world.ids(ROVERS));
    world.run_for(HOUR)?;
    for (lost, heir) in [(first, second), (second, third), (third, rover)] {
        world.inject(lost, FaultKind::Destroy);
        world.command(rover, Command::Retire(lost))?;
        world.run_for(30 * MINUTE)?;
        assert!(has_all_results(&world, heir) && homes(&world, rover)[0] == heir);
        assert!(are_all_final_at(&world, heir));
        world.declare_repaired();
    }
    assert_eq!(homes(&world, rover).len(), 4);
    assert_eq!(audited(world).on_time, u64::from(FRAMES));
    Ok(())
}

#[test]
fn an_old_finished_plan_moves_only_when_a_planner_asks() -> Outcome {
    let mut world = half_done(Script::new(), "lander-1")?;
    take_frames(&mut world, FRAMES / 2 + 1..=FRAMES)?;
    world.run_for(3 * SOL)?;
    let ([lost, ..], [rover, ..]) = (world.ids(LANDERS), world.ids(ROVERS));
    world.inject(lost, FaultKind::Destroy);
    world.run_for(12 * HOUR)?;
    assert!(homes(&world, rover) == [lost] && !has_all_results(&world, rover));
    world.command(rover, Command::TakeOver(world.plan_id(0).ok_or("no plan")?))?;
    world.run_for(HOUR)?;
    assert!(are_all_final_at(&world, rover));
    assert_eq!(audited(world).accepted, u64::from(FRAMES));
    Ok(())
}

/// The report cannot tell this of a plan that had finished at a home that is now destroyed.
fn are_all_final_at(world: &Simulation, home: NodeId) -> bool {
    world.audit().home_of(0) == Some(home)
        && (1..=FRAMES).all(|frame| world.audit().is_final(&format!("mesh/{frame}")))
}

#[test]
fn a_recent_plan_is_taken_over_though_the_wall_clocks_make_it_look_old() -> Outcome {
    let mut world = half_done(Script::new(), "lander-1")?;
    take_frames(&mut world, FRAMES / 2 + 1..=FRAMES)?;
    world.run_for(HOUR)?;
    for node in nodes(&world) {
        world.inject(node, FaultKind::ClockJump { by_ms: 3 * SOL as i64 });
        world.inject(node, FaultKind::Crash { lasting: MINUTE });
    }
    world.run_for(HOUR)?;
    let ([lost, heir, _], [rover, ..]) = (world.ids(LANDERS), world.ids(ROVERS));
    world.inject(lost, FaultKind::Destroy);
    world.run_for(24 * HOUR)?;
    assert!(homes(&world, rover) == [heir, lost] && has_all_results(&world, heir));
    audited(world);
    Ok(())
}

#[test]
fn under_a_short_silence_the_second_in_line_still_waits_for_news_of_the_first() -> Outcome {
    let mut world = half_done(Script::new().silence("15m"), "lander-1")?;
    let (all, [lost, heir, second]) = (nodes(&world), world.ids(LANDERS));
    world.inject(lost, FaultKind::Destroy);
    world.cut_all(&all);
    world.command(second, Command::Retire(lost))?;
    world.run_for(2 * MINUTE)?;
    world.connect_all(&all, FAST);
    world.run_for(HOUR)?;
    assert_eq!(homes(&world, second), [heir, lost]);
    Ok(())
}

/// Each seed cuts the power at another point of the new home's writing.
#[test]
fn a_home_that_crashes_as_it_takes_over_still_announces_what_it_had_stowed() -> Outcome {
    for seed in 0..24 {
        let plan = "[[tasks]]\nname = 'mesh/{1..6}'\nkind = 'work'\nruntime = '10s'\n\
                    output_size = '7 MB'\ndeadline = '1 sol'";
        let script =
            Script::new().seed(seed).rovers(2, "64 GB").landers(2).submit("lander-1", plan);
        let mut world = script.start_with(Options { aim_crashes: true, ..Options::default() });
        world.connect_all(&nodes(&world), FAST);
        world.run_for(5 * HOUR)?;
        let [lost, heir] = world.ids(["lander-1", "lander-2"]);
        assert!(world.disk(heir).stowed_packs().any(|pack| pack.label.is_results()));
        world.inject(lost, FaultKind::Destroy);
        world.inject(heir, FaultKind::Crash { lasting: MINUTE });
        world.command(heir, Command::TakeOver(world.plan_id(0).unwrap()))?;
        world.run_for(6 * HOUR)?;
        assert!((1..=6).all(|i| world.audit().is_final(&format!("mesh/{i}"))), "seed {seed}");
        assert!(!world.disk(heir).records().any(|it| matches!(it, Record::NewHome(_))));
        audited(world);
    }
    Ok(())
}

#[test]
fn a_home_whose_old_disk_lacks_its_takeover_still_announces_what_it_had_stowed() -> Outcome {
    let plan = "[[tasks]]\nname = 'mesh'\nkind = 'work'\ninputs = ['raw']\nruntime = '10s'\n\
                output_size = '7 MB'\ndeadline = '1 sol'\nnear = 'lander-2'";
    let mut world = Script::new().rovers(3, "64 GB").landers(3).submit("lander-1", plan).start();
    let [first, heir] = world.ids(["lander-1", "lander-2"]);
    world.connect_all(&nodes(&world), FAST);
    world.put_now(heir, "raw", MB)?;
    world.run_for(5 * HOUR)?;
    assert!(world.disk(heir).stowed_packs().any(|pack| pack.label.is_results()));
    world.keep_disk(heir);
    world.run_for(MINUTE)?;
    world.command(heir, Command::TakeOver(world.plan_id(0).unwrap()))?;
    world.run_for(HOUR - MINUTE)?;
    world.inject(heir, FaultKind::Rollback { lasting: MINUTE, age: HOUR });
    world.take_evidence();
    world.run_for(HOUR)?;
    assert_eq!(homes(&world, heir), [heir, first]);
    let announces =
        |(_, node, it)| node == heir && matches!(it, Evidence::Told(Notice::Final { .. }));
    assert!(world.take_evidence().into_iter().any(announces));
    audited(world);
    Ok(())
}

#[test]
fn a_rollback_may_bring_back_a_result_that_has_rotted_unseen() -> Outcome {
    let plan = "[[tasks]]\nname = 'mesh'\nkind = 'work'\nruntime = '10s'\noutput_size = '7 MB'\n\
                deadline = '1 sol'";
    let mut world = Script::new().rovers(4, "64 GB").submit("rover-1", plan).start();
    world.connect_all(&nodes(&world), FAST);
    assert!(world.wait_for(HOUR, |world| world.audit().is_final("mesh"))?);
    world.run_for(10 * MINUTE)?;
    let [home] = world.ids(["rover-1"]);
    world.inject(home, FaultKind::Rot { share: 1.0 });
    world.keep_disk(home);
    world.run_for(SOL)?;
    assert!(world.disk(home).rotten_packs().is_empty());
    world.inject(home, FaultKind::Rollback { lasting: MINUTE, age: SOL });
    world.run_for(SOL)?;
    assert!(world.disk(home).rotten_packs().is_empty());
    audited(world);
    Ok(())
}
