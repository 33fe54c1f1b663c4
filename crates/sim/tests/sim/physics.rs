//! The simulated world behaves as the scenario says, and the report counts what happened.

use corvid_audit::report::Cause;
use corvid_audit::timing::{Phase, Use};
use corvid_core::time::{HOUR, MINUTE, SECOND};
use corvid_formats::scenario::FaultKind;
use corvid_sim::swarm::Case;
use corvid_sim::{Options, Script};

use crate::{FAST, MB, Outcome, audited};

#[test]
fn the_same_seed_gives_the_same_report() -> Outcome {
    for seed in 1..=5 {
        assert_eq!(Case::new(seed).run()?, Case::new(seed).run()?);
    }
    Ok(())
}

#[test]
fn a_transfer_takes_its_size_over_the_rate() -> Outcome {
    let mut world = Script::new().rovers(2, "64 GB").start();
    let [a, b] = world.ids(["rover-1", "rover-2"]);
    world.put_now(a, "raw/large", 25 * MB)?;
    world.connect(a, b, 2_000_000);
    assert!(world.wait_for(HOUR, |world| world.audit().was_saved("raw/large"))?);
    assert!((100 * SECOND..103 * SECOND).contains(&world.now()), "{} ms", world.now());
    assert_eq!(audited(world).payload_bytes, 25 * MB);
    Ok(())
}

#[test]
fn a_link_between_slow_disks_is_kept_busy_once_an_offer_has_met_them() -> Outcome {
    let options = Options { fsync: 10 * SECOND, ..Options::default() };
    let mut world = Script::new().rovers(1, "64 GB").landers(1).start_with(options);
    let [rover, lander] = world.ids(["rover-1", "lander-1"]);
    (0..200).try_for_each(|i| world.put_now(rover, &format!("raw/{i}"), 32 * MB))?;
    world.connect(rover, lander, FAST);
    let mut saved_at = Vec::new();
    for name in (0..200).map(|i| format!("raw/{i}")) {
        assert!(world.wait_for(HOUR, |world| world.audit().was_saved(&name))?);
        saved_at.push(world.now());
    }
    // The first offer finds both disks idle. The bytes of the second half alone take 640 s, and
    // with one window it took 1,424 s.
    let took = saved_at[199] - saved_at[99];
    assert!(took < 800 * SECOND, "{took} ms");
    audited(world);
    Ok(())
}

#[test]
fn links_share_a_radio() -> Outcome {
    let lander = "storage = \"8 TB\"\nslots = 1\nradio = \"8 Mbit/s\"";
    let mut world = Script::new().rovers(4, "64 GB").nodes("lander", 1, lander).start();
    let [lander, rovers @ ..] = world.ids(["lander-1", "rover-1", "rover-2", "rover-3", "rover-4"]);
    for rover in rovers {
        world.put_now(rover, &format!("raw/{}", rover.0), 100 * MB)?;
        world.connect(rover, lander, FAST);
    }
    world.run_for(100 * SECOND)?;
    assert!((95 * MB..=100 * MB).contains(&world.payload_bytes()), "{}", world.payload_bytes());
    Ok(())
}

#[test]
fn a_cut_goes_unnoticed_until_heartbeats_are_missed() -> Outcome {
    let mut world = Script::new().rovers(2, "64 GB").start();
    let [a, b] = world.ids(["rover-1", "rover-2"]);
    world.connect(a, b, FAST);
    world.run_for(MINUTE)?;
    world.cut(a, b);
    assert!(world.wait_for(MINUTE, |world| !world.believes_linked(a, b))?);
    assert!((81 * SECOND..=84 * SECOND).contains(&world.now()), "{} ms", world.now());
    Ok(())
}

#[test]
fn a_rollback_brings_back_the_old_disk() -> Outcome {
    let mut world = Script::new().rovers(1, "64 GB").start();
    let [rover] = world.ids(["rover-1"]);
    world.put_now(rover, "raw/old", MB)?;
    world.run_for(MINUTE)?;
    world.keep_disk(rover);
    world.put_now(rover, "raw/new", MB)?;
    world.run_for(HOUR)?;
    world.inject(rover, FaultKind::Rollback { lasting: MINUTE, age: HOUR });
    world.run_for(2 * MINUTE)?;
    let node = world.node(rover).ok_or("it did not start")?;
    assert_eq!(["raw/old", "raw/new"].map(|name| node.locate(name).is_some()), [true, false]);
    Ok(())
}

#[test]
fn the_scrub_finds_rot_and_the_copy_is_repaired() -> Outcome {
    let mut world = Script::new().rovers(2, "64 GB").start();
    let [a, b] = world.ids(["rover-1", "rover-2"]);
    world.put_now(a, "raw/frame", MB)?;
    world.connect(a, b, FAST);
    world.run_for(MINUTE)?;
    world.inject(b, FaultKind::Rot { share: 1.0 });
    assert_eq!(world.audit().unrepaired().len(), 1);
    assert!(world.wait_for(7 * HOUR, |world| world.audit().unrepaired().is_empty())?);
    audited(world);
    Ok(())
}

fn task(name: &str, inputs: &str, more: &str) -> String {
    format!(
        "[[tasks]]\nname = \"{name}\"\nkind = \"work\"\ninputs = [{inputs}]\nruntime = \"10m\"\n\
         output_size = \"1 kB\"\ndeadline = \"1h\"\nnear = \"rover-1\"\n{more}\n"
    )
}

#[test]
fn a_wrong_result_is_undetected_unless_it_is_verified() -> Outcome {
    let tasks = task("lone", "", "")
        + &task("built", "\"lone\"", "")
        + &task("checked", "", "verify = true");
    let mut world = Script::new().rovers(4, "64 GB").submit("rover-1", &tasks).start();
    let nodes = world.ids(["rover-1", "rover-2", "rover-3", "rover-4"]);
    world.inject(nodes[0], FaultKind::WrongResults { share: 1.0, lasting: 24 * HOUR });
    world.run_for(40 * MINUTE)?;
    world.connect_all(&nodes, FAST);
    world.run_for(12 * HOUR)?;
    let report = audited(world);
    assert_eq!((report.accepted, report.undetected, report.flagged), (3, 2, 1), "{report}");
    Ok(())
}

#[test]
fn the_report_says_why_tasks_were_late() -> Outcome {
    let tasks =
        task("starved", "\"raw/never\"", "") + &task("queued/{i}", "", "each = { i = \"1..9\" }");
    let mut world = Script::new().rovers(4, "64 GB").submit("rover-1", &tasks).start();
    world.run_for(2 * HOUR)?;
    // Alone, the rover finishes five tasks within the hour, but can get none accepted.
    let late = audited(world).late;
    assert_eq!(late, [(Cause::NoInput, 1), (Cause::NoSlot, 4), (Cause::Votes, 5)].into());
    Ok(())
}

#[test]
fn the_report_says_where_the_time_went() -> Outcome {
    let tasks = task("t/{i}", "", "each = { i = \"1..3\" }");
    let mut world = Script::new().rovers(4, "64 GB").submit("rover-1", &tasks).start();
    let nodes = world.ids(["rover-1", "rover-2", "rover-3", "rover-4"]);
    world.run_for(50 * MINUTE)?;
    world.connect_all(&nodes, FAST);
    world.run_for(HOUR)?;
    // One rover runs them in turn, and then waits for votes. None is left to share after the second.
    let timing = audited(world).timing;
    let minutes = |seconds: f64| (seconds / 60.0).round();
    let phases = [Phase::Start, Phase::Run, Phase::Home, Phase::Votes];
    assert_eq!(phases.map(|it| minutes(timing.nodes_s[&it].last)), [20.0, 30.0, 30.0, 50.0]);
    assert_eq!(phases.map(|it| minutes(timing.each_task_s[&it].p50)), [10.0, 10.0, 0.0, 30.0]);
    assert_eq!([timing.limit_s.last, timing.tasks_s.last].map(minutes), [10.0, 50.0]);
    let uses = [Use::Running, Use::WorkOutOfReach, Use::NoWork];
    assert_eq!(uses.map(|it| (100.0 * timing.slots[&it]).round()), [25.0, 50.0, 25.0]);
    assert_eq!((timing.last[0].node.as_str(), timing.last[0].tasks), ("rover-1", 3));
    Ok(())
}
