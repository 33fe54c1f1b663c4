//! A release covers nothing that is put after it.

mod reclaiming;
mod reserving;

use corvid_core::ids::NodeId;
use corvid_core::io::Command;
use corvid_core::time::{HOUR, MINUTE};
use corvid_formats::scenario::{FaultKind, RawItem};
use corvid_sim::{Script, Simulation};

use crate::{FAST, MB, Outcome, audited};

const RELEASE: &str = "[[release]]\nat = '1h'\nnode = 'lander-1'\nprefix = 'raw/'";

fn put(world: &mut Simulation, node: NodeId, name: &str, size: u64, priority: u8) -> Outcome {
    Ok(world.put(RawItem { at: world.now(), node, name: name.into(), size, priority })?)
}

/// In closed packs, and counted up to two.
fn copies(world: &Simulation, name: &str) -> usize {
    let holders = world.audit().packs_of(name).into_iter().map(|pack| world.audit().holders(pack));
    holders.map(<[_]>::len).sum::<usize>().min(2)
}

/// The landers hear of the rover's second pack while its first is open. The rover adds to the first
/// after the release, and then suffers the fault.
fn later_put_in_an_earlier_pack(
    fault: Option<FaultKind>,
) -> Result<Simulation, Box<dyn std::error::Error>> {
    // A rover with many tasks in hand is slow to close its packs.
    let waiting = "[[tasks]]\nname = 't/{i}'\neach = { i = '1..99' }\nkind = 'work'\n\
        inputs = ['never/{i}']\nnear = 'rover-1'\nruntime = '60s'\noutput_size = '1 kB'\ndeadline = '9d'";
    let script = Script::new().rovers(1, "64 GB").landers(2).submit("lander-1", waiting);
    let mut world = script.with(RELEASE).start();
    let nodes @ [rover, first, second] = world.ids(["rover-1", "lander-1", "lander-2"]);
    world.connect_all(&nodes, FAST);
    world.run_for(5 * MINUTE)?;
    world.cut_all(&nodes);
    world.run_for(5 * MINUTE)?;
    world.connect_all(&nodes, FAST);
    world.run_for(MINUTE / 2)?;
    put(&mut world, rover, "raw/routine", MB, 5)?;
    put(&mut world, rover, "raw/urgent", MB, 9)?;
    world.run_for(MINUTE)?;
    world.cut(rover, first);
    world.cut(rover, second);
    assert_eq!(["raw/routine", "raw/urgent"].map(|name| copies(&world, name)), [0, 2]);

    world.run_until(2 * HOUR)?;
    put(&mut world, rover, "raw/later", MB, 5)?;
    world.run_for(MINUTE)?;
    world.keep_disk(rover);
    world.run_for(MINUTE)?;
    if let Some(fault) = fault {
        world.inject(rover, fault);
    }
    world.run_for(HOUR)?;
    world.connect(rover, first, FAST);
    world.run_for(2 * HOUR)?;
    Ok(world)
}

#[test]
fn a_pack_that_was_open_below_a_released_one_is_kept() -> Outcome {
    let crash = FaultKind::Crash { lasting: MINUTE };
    for fault in [None, Some(crash), Some(FaultKind::Rollback { lasting: MINUTE, age: MINUTE })] {
        let world = later_put_in_an_earlier_pack(fault)?;
        assert_eq!(
            ["raw/urgent", "raw/later"].map(|name| copies(&world, name)),
            [0, 2],
            "{fault:?}"
        );
        audited(world);
    }
    Ok(())
}

#[test]
fn bytes_that_are_put_again_after_their_release_are_kept() -> Outcome {
    let mut world = Script::new().rovers(1, "64 GB").landers(2).with(RELEASE).start();
    let [rover, first, second] = world.ids(["rover-1", "lander-1", "lander-2"]);
    world.connect(rover, first, FAST);
    put(&mut world, rover, "raw/0", MB, 5)?;
    // The first copy cannot go until a second lander has it.
    world.run_until(2 * HOUR)?;
    for _retry in 0..2 {
        put(&mut world, rover, "raw/0", MB, 5)?;
        world.command(rover, Command::Flush)?;
    }
    world.connect(first, second, FAST);
    world.run_for(2 * HOUR)?;
    assert_eq!((world.audit().packs_of("raw/0").len(), copies(&world, "raw/0")), (2, 2));
    audited(world);
    Ok(())
}

#[cfg(debug_assertions)]
#[test]
fn the_audit_catches_a_release_that_covers_such_a_pack() -> Outcome {
    corvid_core::planted::Bug::ReleaseUnheard.plant();
    let world = later_put_in_an_earlier_pack(None)?;
    assert_eq!(copies(&world, "raw/later"), 0);
    let violations = world.stop().violations;
    assert!(violations.saved > 0 && violations.raw > 0, "{violations:?}");
    Ok(())
}

/// A cut-off rover runs `first` again, and builds `second` on it. Gives whether that is accepted
/// once all are linked, and whether the swarm's check is content.
fn build_on_a_duplicate(
    release: bool,
    submitted: &str,
) -> Result<[bool; 2], Box<dyn std::error::Error>> {
    let task = |name: &str, input: &str| {
        format!(
            "[[tasks]]\nname = '{name}/0'\ninputs = ['{input}/0']\nkind = 'work'\nruntime = '10s'\n\
             output_size = '1 kB'\ndeadline = '10h'"
        )
    };
    let prefix = if release { "first/" } else { "other/" };
    let later = format!("[[submit]]\nat = '{submitted}'\nnode = 'rover-1'\nplan = 'later.toml'");
    let mut world = (Script::new().rovers(1, "64 GB").landers(3))
        .submit("lander-1", &task("first", "raw"))
        .file("later.toml", &format!("name = 'later'\n{}", task("second", "first")))
        .with(&format!("[[release]]\nat = '3h'\nnode = 'lander-1'\nprefix = '{prefix}'\n{later}"))
        .start_with(corvid_sim::Options { policy: "flood".into(), ..Default::default() });
    let all @ [rover, home, ..] = world.ids(["rover-1", "lander-1", "lander-2", "lander-3"]);
    world.connect_all(&all, FAST);
    world.run_until(HOUR)?;
    for &lander in &all[1..] {
        world.cut(rover, lander);
    }
    world.run_for(HOUR / 2)?;
    [rover, home].into_iter().try_for_each(|node| world.put_now(node, "raw/0", MB))?;
    world.run_until(5 * HOUR)?;
    world.connect_all(&all, FAST);
    world.run_for(5 * HOUR)?;
    Ok([
        world.audit().is_final("second/0"),
        corvid_sim::swarm::check_progress(&world, &all, true).is_ok(),
    ])
}

#[test]
fn work_on_a_duplicate_is_accepted_though_the_accepted_run_has_been_released() -> Outcome {
    for (release, submitted) in [(false, "2h"), (true, "4h"), (true, "2h")] {
        assert_eq!(build_on_a_duplicate(release, submitted)?, [true, true]);
    }
    Ok(())
}
