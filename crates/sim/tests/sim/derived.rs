//! Editions and revisions while a rover is cut off, and what the audit makes of them.

use corvid_audit::Auditor;
use corvid_audit::evidence::{Evidence, Totals};
use corvid_core::ids::{NodeId, PlanId};
use corvid_core::io::{Command, Notice, Order};
use corvid_core::time::{HOUR, MINUTE, SECOND};
use corvid_formats::scenario::FaultKind;
use corvid_sim::swarm::REACTING_SEEDS;
use corvid_sim::{Options, Script, Simulation, Whim};

use crate::swarm::quickest;
use crate::{FAST, Outcome, audited};

const ALL: [NodeId; 6] = [NodeId(0), NodeId(1), NodeId(2), NodeId(3), NodeId(4), NodeId(5)];
const HOME: NodeId = ALL[3];

const TASKS: &str = "tasks = [\
    { name = 'hazard/{r}', each = { r = '1..3' }, kind = 'work', inputs = ['raw/rover-{r}/0'], \
      runtime = '10m', output_size = '1 kB', deadline = '2h' },\
    { name = 'map', kind = 'work', inputs = ['hazard/{1..3}'], gather = true, runtime = '1m', \
      output_size = '1 kB', deadline = '2h', editions = { at = ['90m'] } }]";

/// The first rover is cut off while it runs its task.
fn basin() -> Result<Simulation, Box<dyn std::error::Error>> {
    let mut world = Script::new().rovers(3, "64 GB").landers(3).submit("lander-1", TASKS).start();
    world.take_evidence();
    world.connect_all(&ALL, FAST);
    world.run_for(MINUTE)?;
    for &other in &ALL[1..] {
        world.cut(ALL[0], other);
    }
    for (&rover, number) in ALL.iter().zip(1..=3) {
        world.put_now(rover, &format!("raw/rover-{number}/0"), 1000)?;
    }
    Ok(world)
}

#[test]
fn an_edition_is_on_time_even_without_the_home_and_the_full_map_follows() -> Outcome {
    for is_home_lost in [false, true] {
        let mut world = basin()?;
        world.run_until(85 * MINUTE)?;
        if is_home_lost {
            world.inject(HOME, FaultKind::Destroy);
        }
        world.run_until(2 * HOUR)?;
        let [edition] = &world.audit().derived_plans()[..] else { panic!("not one edition") };
        assert_eq!(edition.plan.inputs(0), ["hazard/2", "hazard/3"]);
        assert!(world.audit().is_final(&edition.plan.name(0)) && !world.audit().is_final("map"));
        world.connect(ALL[0], ALL[4], FAST);
        assert!(world.wait_for(48 * HOUR, |world| world.audit().was_accepted("map"))?);
        let report = audited(world);
        assert_eq!((report.tasks, report.answers_recomputed, report.flagged), (4, 5, 0));
    }
    Ok(())
}

#[test]
fn the_audit_is_shown_which_revisions_the_maker_of_a_repeat_knew() -> Outcome {
    let keys = "kind = 'work'\nruntime = '1m'\noutput_size = '1 kB'\ndeadline = '1h'";
    let table = format!("[[tasks]]\nname = 'table'\n{keys}");
    let maps = format!(
        "repeat = {{ every = '2h', last = 3 }}\n[[tasks]]\nname = 'map/{{sol}}'\ninputs = ['table']\n{keys}"
    );
    let script = Script::new().silence("3h").rovers(3, "64 GB").landers(3);
    let mut world = script.submit("lander-1", &table).submit("lander-1", &maps).start();
    world.connect_all(&ALL, FAST);
    for hour in [1, 2] {
        world.run_until(hour * HOUR - 10 * MINUTE)?;
        let mut file = world.scenario().submissions[0].plan.def().clone();
        file.blocks[0].args.push(hour.to_string());
        world.revise(HOME, world.plan_id(0).unwrap(), file)?;
    }
    world.take_evidence();
    world.run_until(7 * HOUR)?;
    let knew_both =
        |it: &Evidence| matches!(it, Evidence::MadeRepeat { known, .. } if known.len() == 2);
    assert!(world.take_evidence().iter().any(|it| knew_both(&it.2)));
    assert_eq!(audited(world).accepted, 5);
    Ok(())
}

#[test]
fn a_revision_is_accepted_beside_the_old_work_that_a_cut_off_rover_finishes() -> Outcome {
    let mut world = basin()?;
    world.run_until(5 * MINUTE)?;
    let mut file = world.scenario().submissions[0].plan.def().clone();
    file.blocks[0].args.push("--fixed".into());
    world.revise(HOME, world.plan_id(0).unwrap(), file)?;
    world.run_until(30 * MINUTE)?;
    assert_eq!(world.audit().runners("hazard/1"), [ALL[0]]);
    world.connect(ALL[0], HOME, FAST);
    world.run_until(80 * MINUTE)?;
    let latest = world.node(HOME).unwrap().inspect(0).latest("map")?;
    assert!(world.audit().is_final(&latest) && world.audit().runners("map").is_empty());
    let report = audited(world);
    assert_eq!((report.by_plan["plan-0@r1"].tally.on_time, report.flagged), (4, 0));
    Ok(())
}

#[test]
fn the_audit_excuses_a_successor_only_for_a_cancel_that_its_revision_had_not_heard_of() -> Outcome {
    for (node, is_excused) in [(ALL[0], true), (ALL[4], false), (HOME, false)] {
        let mut world = basin()?;
        let (plan, tasks) = (world.plan_id(0).unwrap(), Vec::from_iter(std::iter::once(3..4)));
        world.command(node, Command::Order { plan, tasks, order: Order::Cancel })?;
        world.run_until(5 * MINUTE)?;
        let latest = revise_map(&mut world)?;
        assert_eq!(world.audit().was_cancelled(&latest), is_excused, "{node:?}");
    }
    Ok(())
}

/// Gives the name of the new map.
fn revise_map(world: &mut Simulation) -> Result<String, Box<dyn std::error::Error>> {
    let mut file = world.scenario().submissions[0].plan.def().clone();
    file.blocks[1].args.push("--fixed".into());
    world.revise(HOME, world.plan_id(0).unwrap(), file)?;
    world.run_for(MINUTE)?;
    Ok(world.node(HOME).unwrap().inspect(0).latest("map")?)
}

#[test]
fn the_audit_excuses_a_successor_for_a_begun_cancel_only_if_a_start_gave_it_unheard() -> Outcome {
    for (node, is_ended, is_excused) in
        [(ALL[0], false, true), (ALL[4], false, false), (ALL[0], true, false)]
    {
        let mut world = basin()?;
        let (plan, tasks) = (world.plan_id(0).unwrap(), Vec::from_iter(std::iter::once(3..4)));
        world.command(node, Command::BeginOrder { plan, tasks, order: Order::Cancel })?;
        if is_ended {
            world.command(node, Command::EndOrder)?;
        }
        world.run_for(MINUTE)?;
        world.inject(node, FaultKind::Crash { lasting: MINUTE });
        world.run_for(5 * MINUTE)?;
        let latest = revise_map(&mut world)?;
        assert_eq!(world.audit().was_cancelled(&latest), is_excused, "{node:?} {is_ended}");
    }
    Ok(())
}

#[test]
fn the_audit_excuses_no_successor_whose_cancel_a_crossing_retry_has_undone() -> Outcome {
    for (count, revised) in [(2, 5), (2, 40), (3, 5), (3, 40)] {
        let orders = &[Order::Cancel, Order::Retry, Order::Cancel][..count];
        let whims = Vec::from_iter(orders.iter().cloned().zip(1..).map(|(order, turn)| {
            let (at, tasks) = (turn * 10 * MINUTE, Vec::from_iter(std::iter::once(3..4)));
            let command = Command::Order { plan: PlanId([0; 8]), tasks, order };
            Whim { during: at..at, node: ALL[0], command, submission: Some(0) }
        }));
        let scenario = basin()?.scenario().clone();
        let mut world = Simulation::with_whims(scenario, Options::default(), &whims)?;
        world.connect_all(&ALL, FAST);
        world.run_for(MINUTE)?;
        ALL[1..].iter().for_each(|&other| world.cut(ALL[0], other));
        world.run_until(revised * MINUTE)?;
        let latest = revise_map(&mut world)?;
        world.run_until(HOUR)?;
        let found = world.audit().may_be_cancelled(&latest, &ALL, world.now());
        assert_eq!(found, count == 3, "{orders:?}, revised after {revised} minutes");
    }
    Ok(())
}

#[test]
fn the_audit_objects_to_an_edition_of_results_that_nobody_accepted() -> Outcome {
    let mut world = basin()?;
    world.run_until(2 * HOUR)?;
    let mut auditor = Auditor::new(world.scenario(), Box::new(|_| None), 0);
    for (at, node, evidence) in world.take_evidence() {
        if !matches!(evidence, Evidence::Told(Notice::Accepted { .. } | Notice::Final { .. })) {
            auditor.observe(at, node, evidence);
        }
    }
    assert!(auditor.violations()[0].contains("reads hazard/2, which was not accepted"));
    Ok(())
}

/// The evidence is that of a true run, and then of a release that takes an input.
#[test]
fn the_audit_objects_if_a_release_takes_what_an_edition_or_a_revision_reads() -> Outcome {
    for is_edition in [true, false] {
        let mut world = basin()?;
        world.run_until(HOUR)?;
        if is_edition {
            world.make_edition(HOME, world.plan_id(0).unwrap(), 3..4)?;
            world.run_for(SECOND)?;
        } else {
            revise_map(&mut world)?;
        }
        let (mut auditor, now) =
            (Auditor::new(world.scenario(), Box::new(|_| None), 0), world.now());
        let released = vec!["hazard/".to_owned()];
        auditor.expect_releases(&released);
        for (at, node, evidence) in world.take_evidence() {
            auditor.observe(at, node, evidence);
        }
        auditor.observe(now, HOME, Evidence::ReleaseAsked(released));
        auditor.observe(now, HOME, Evidence::ReleaseAnswered);
        for pack in world.audit().packs_of("hazard/2") {
            for &node in world.audit().holders(pack) {
                auditor.observe(now, node, Evidence::Dropped(pack));
            }
        }
        let found = auditor.finish(Totals::default()).first_violations;
        assert!(found.iter().any(|it| it.contains("the task map@")), "{is_edition}: {found:?}");
    }
    Ok(())
}

#[test]
fn the_swarm_has_editions_and_revisions_accepted() {
    let mut unseen = vec!["@e", "@r"];
    for case in quickest(REACTING_SEEDS) {
        let plans = case.run().unwrap().by_plan;
        unseen.retain(|tag| {
            !plans.iter().any(|(name, it)| name.contains(tag) && it.tally.accepted > 0)
        });
        if unseen.is_empty() {
            return;
        }
    }
    panic!("no seed has {unseen:?}");
}
