//! What becomes of the work on a result whose input was lost, and then left out of a seal.

use corvid_core::ids::TaskId;
use corvid_core::time::{HOUR, MINUTE};
use corvid_formats::scenario::FaultKind;
use corvid_sim::swarm::{Case, check_progress};
use corvid_sim::{Script, Simulation};

use crate::{FAST, MB, Outcome, audited};

/// A frame of this size does not fit on the one node that its rover meets, and its result does.
const LARGE: u64 = 4_000 * MB;

/// A rover meshes a frame, meets one other, loses its disk, and seals. So `mesh` is skipped, and
/// `map` with it. Then all are linked. Gives the swarm's verdict too.
fn play(frame_bytes: u64, verify: bool) -> (Simulation, Result<(), String>) {
    let estimates = "kind = 'work'\nruntime = '10s'\noutput_size = '1 kB'\ndeadline = '10h'";
    let plan = format!(
        "[[tasks]]\nname = 'mesh'\ninputs = ['raw/sol/0']\nnear = 'rover-1'\nverify = {verify}\n\
         {estimates}\n[[tasks]]\nname = 'map'\ninputs = ['mesh', 'raw/other']\n{estimates}"
    );
    let seal = "[[seal]]\nat = '3h'\nnode = 'rover-1'\nprefix = 'raw/sol/'";
    let script = Script::new().rovers(1, "64 GB").landers(2).nodes(
        "archive",
        1,
        "storage = '1 GB'\nslots = 0",
    );
    let mut world = script.submit("lander-1", &plan).with(seal).start();
    let all @ [maker, keeper, home, _] =
        world.ids(["rover-1", "archive-1", "lander-1", "lander-2"]);
    world.connect_all(&all, FAST);
    world.run_until(HOUR).unwrap();
    world.cut_all(&all);
    world.put_now(maker, "raw/sol/0", frame_bytes).unwrap();
    world.run_for(10 * MINUTE).unwrap();
    world.connect(maker, keeper, FAST);
    world.run_for(30 * MINUTE).unwrap();
    world.cut_all(&all);
    world.inject(maker, FaultKind::Wipe { lasting: MINUTE });
    world.connect(maker, home, FAST);
    world.run_until(4 * HOUR).unwrap();
    let map = TaskId { plan: world.plan_id(0).unwrap(), index: 1 };
    assert!(world.node(home).unwrap().ledger().task(map).unwrap().skipped());
    assert!(world.node(keeper).unwrap().locate("mesh").is_some());

    world.connect_all(&all, FAST);
    world.put_now(home, "raw/other", MB).unwrap();
    world.run_for(24 * HOUR).unwrap();
    let verdict = check_progress(&world, &all, true);
    (world, verdict)
}

#[test]
fn it_goes_on_if_the_input_turns_up_or_the_result_is_accepted_without_it() -> Outcome {
    for (bytes, verify, goes_on) in [(MB, true, true), (LARGE, false, true), (LARGE, true, false)] {
        let (world, verdict) = play(bytes, verify);
        verdict?;
        assert_eq!(world.audit().is_final("map"), goes_on, "{bytes} bytes, verify = {verify}");
        audited(world);
    }
    Ok(())
}

#[test]
#[cfg(debug_assertions)]
fn the_swarm_excuses_a_skipped_task_only_where_it_cannot_go_on() {
    corvid_core::planted::Bug::StaySkipped.plant();
    let stories = [(MB, true), (LARGE, false), (LARGE, true)];
    assert_eq!(stories.map(|(bytes, verify)| play(bytes, verify).1.is_ok()), [false, false, true]);
}

#[test]
fn a_recount_agrees_that_a_gather_of_void_inputs_cannot_run() {
    Case::new(2_300_730_354).run().unwrap();
}
