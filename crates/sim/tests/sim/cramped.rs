//! Tasks on a node that is small for their inputs.

use corvid_core::ids::NodeId;
use corvid_core::io::Command;
use corvid_core::node::inspect::Wait;
use corvid_core::time::{HOUR, MINUTE, SECOND};
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Script, Simulation};

use crate::hauling::has;
use crate::{FAST, MB, Outcome, audited};

/// Only `rover-1` may run the tasks, and it has 1,300 MB. Gives it, and the lander that it meets.
fn small_host(tasks: u32, inputs: &str, output: &str) -> (Simulation, [NodeId; 2]) {
    let plan = format!(
        "[[tasks]]\nname = 't/{{i}}'\neach = {{ i = '1..{tasks}' }}\nkind = 'work'\n\
         inputs = {inputs}\nruntime = '1m'\noutput_size = '{output}'\ndeadline = '1h'\n\
         nodes = ['rover-1']"
    );
    let mut world = Script::new().rovers(1, "1300 MB").landers(2).submit("lander-1", &plan).start();
    let [host, near, far] = world.ids(["rover-1", "lander-1", "lander-2"]);
    world.connect(host, near, FAST);
    world.connect(near, far, FAST);
    (world, [host, near])
}

fn put_all(world: &mut Simulation, node: NodeId, folders: &[&str], count: u32, size: u64) {
    for folder in folders {
        for i in 1..=count {
            world.put_now(node, &format!("{folder}/{i}"), size).unwrap();
        }
    }
}

fn finished(world: &Simulation, tasks: u32) -> usize {
    (1..=tasks).filter(|i| world.audit().is_final(&format!("t/{i}"))).count()
}

fn wait_of(world: &Simulation, node: NodeId) -> Wait {
    let view = world.node(node).unwrap().inspect(0);
    view.wait(view.producer("t/1").unwrap())
}

#[test]
fn tasks_that_each_need_most_of_the_disk_run_one_after_another() -> Outcome {
    for restarts in [false, true] {
        let (mut world, [host, near]) = small_host(20, "['a/{i}', 'b/{i}', 'c/{i}']", "1 kB");
        put_all(&mut world, near, &["a", "b", "c"], 20, 350 * MB);
        for _ in 0..4 {
            world.run_for(3 * HOUR)?;
            if restarts {
                world.inject(host, FaultKind::Crash { lasting: 1000 });
            }
        }
        assert_eq!(finished(&world, 20), 20);
        audited(world);
    }
    Ok(())
}

#[test]
fn inputs_that_lie_in_wait_for_one_that_never_comes_keep_no_other_task_from_running() -> Outcome {
    let (mut world, [_, near]) = small_host(20, "['a/{i}', 'b/{i}']", "1 kB");
    put_all(&mut world, near, &["a"], 20, 300 * MB);
    world.run_for(3 * HOUR)?;
    (11..=20).try_for_each(|i| world.put_now(near, &format!("b/{i}"), 300 * MB))?;
    world.run_for(3 * HOUR)?;
    assert_eq!(finished(&world, 20), 10);
    audited(world);
    Ok(())
}

#[test]
fn a_task_whose_inputs_fit_no_host_says_so_and_they_are_not_fetched_for_ever() -> Outcome {
    for size in [700 * MB, 1400 * MB] {
        let (mut world, nodes @ [_, near]) = small_host(1, "['a/{i}', 'b/{i}']", "1 kB");
        put_all(&mut world, near, &["a", "b"], 1, size);
        world.run_for(12 * HOUR)?;
        for wait in nodes.map(|node| wait_of(&world, node)) {
            assert!(matches!(wait, Wait::LargerNode { .. }), "{wait:?}");
        }
        assert!(audited(world).payload_bytes <= 4 * size);
    }
    Ok(())
}

#[test]
fn a_task_whose_output_cannot_fit_beside_its_input_fails() -> Outcome {
    let (mut world, nodes @ [_, near]) = small_host(1, "['a/{i}']", "700 MB");
    put_all(&mut world, near, &["a"], 1, 700 * MB);
    world.run_for(12 * HOUR)?;
    for wait in nodes.map(|node| wait_of(&world, node)) {
        assert!(matches!(wait, Wait::Retry(_)), "{wait:?}");
    }
    assert!(audited(world).payload_bytes <= 1400 * MB);
    Ok(())
}

#[test]
fn a_displaced_input_is_fetched_ahead_again_once_there_is_room() -> Outcome {
    let (mut world, [host, near]) = small_host(1, "['map', 'frame']", "1 kB");
    world.put_now(near, "map", 450 * MB)?;
    world.put_now(near, "big", 900 * MB)?;
    assert!(world.wait_for(3 * HOUR, |world| has(world, host, "map"))?);
    world.command(host, Command::Fetch(vec!["big".into()]))?;
    assert!(world.wait_for(3 * HOUR, |world| has(world, host, "big"))?);
    assert!(!has(&world, host, "map"));
    world.run_for(3 * HOUR)?;
    world.cut(host, near);
    world.put_now(host, "frame", MB)?;
    assert!(world.wait_for(HOUR, |world| has(world, host, "t/1"))?, "it did not run in the cut");
    audited(world);
    Ok(())
}

#[test]
fn inputs_that_are_fetched_ahead_do_not_drive_each_other_out_for_ever() -> Outcome {
    let (mut world, [_, near]) = small_host(20, "['a/{i}', 'frame']", "1 kB");
    put_all(&mut world, near, &["a"], 20, 300 * MB);
    world.run_for(12 * HOUR)?;
    let moved = world.payload_bytes();
    world.run_for(12 * HOUR)?;
    assert_eq!(world.payload_bytes(), moved);
    Ok(())
}

#[test]
fn a_generous_estimate_does_not_hide_what_a_task_waits_for() -> Outcome {
    let (mut world, [host, near]) = small_host(1, "['a/{i}', 'frame']", "700 MB");
    put_all(&mut world, near, &["a"], 1, 700 * MB);
    world.run_for(3 * HOUR)?;
    assert_eq!(wait_of(&world, host), Wait::Input("frame".into()));
    Ok(())
}

#[test]
fn a_task_whose_output_fits_no_disk_is_given_up_within_nine_runs() -> Outcome {
    let plan = "[[tasks]]\nname = 't'\nkind = 'work'\ninputs = []\nruntime = '1m'\n\
                output_size = '3 GB'\ndeadline = '1d'\nnodes = ['rover-{1..7}']";
    let mut world = Script::new().rovers(7, "2 GB").landers(2).submit("lander-1", plan).start();
    let nodes = Vec::from_iter(world.scenario().fleet.ids());
    world.connect_all(&nodes, FAST);
    world.run_for(24 * HOUR)?;
    let runs = audited(world).most_runs;
    assert!((1..=9).contains(&runs), "{runs} runs");
    Ok(())
}

/// The rover keeps little room for its instrument, so an input can leave it under 1% of its disk.
#[test]
fn a_task_does_not_drive_out_its_own_input_to_make_room_for_its_output() -> Outcome {
    let plan = "[[tasks]]\nname = 't/1'\nkind = 'work'\ninputs = ['a']\nruntime = '1m'\n\
                output_size = '10 MB'\ndeadline = '1h'\nnodes = ['rover-1']";
    let spec = "storage = '1300 MB'\nslots = 1\nproduces = '1 MB'";
    let mut world =
        Script::new().nodes("rover", 1, spec).landers(2).submit("lander-1", plan).start();
    let nodes @ [_, near, _] = world.ids(["rover-1", "lander-1", "lander-2"]);
    world.connect_all(&nodes, FAST);
    world.put_now(near, "a", 1287 * MB)?;
    world.run_for(12 * HOUR)?;
    let copies = world.payload_bytes() / (1287 * MB);
    assert!(copies <= 2, "the input crossed a link {copies} times");
    assert!(matches!(wait_of(&world, near), Wait::Retry(_)), "{:?}", wait_of(&world, near));
    audited(world);
    Ok(())
}

#[test]
fn a_lost_run_does_not_make_an_estimate_a_shortage() -> Outcome {
    let (mut world, [host, near]) = small_host(1, "['a/{i}']", "1250 MB");
    put_all(&mut world, near, &["a"], 1, 100 * MB);
    assert!(world.wait_for(HOUR, |world| has(world, host, "a/1"))?);
    world.run_for(20 * SECOND)?;
    world.inject(host, FaultKind::Crash { lasting: SECOND });
    world.run_for(30 * SECOND)?;
    assert!(matches!(wait_of(&world, host), Wait::Run), "{:?}", wait_of(&world, host));
    assert_eq!(world.node(host).unwrap().inspect(0).knowledge().shortage, None);
    Ok(())
}

/// The minutes that twelve tasks of a minute take, each with three inputs of this size, on links
/// that carry any of those in a second.
fn minutes_for_inputs_of(size: u64) -> u64 {
    let (mut world, [host, near]) = small_host(12, "['a/{i}', 'b/{i}', 'c/{i}']", "1 kB");
    let [far] = world.ids(["lander-2"]);
    for other in [host, far] {
        world.cut(near, other);
        world.connect(near, other, 100 * FAST);
    }
    put_all(&mut world, near, &["a", "b", "c"], 12, size);
    assert!(world.wait_for(12 * HOUR, |world| finished(world, 12) == 12).unwrap());
    world.now() / MINUTE
}

#[test]
fn tasks_whose_inputs_fit_together_wait_for_nothing() {
    assert!(minutes_for_inputs_of(10 * MB) < 30);
}

/// Two tasks wait for a frame, and there is room for one of their maps. Both have been driven out, and
/// the `remote` one is now out of reach. Tells whether the other is fetched again.
fn fetches_the_map_in_reach(remote: &str, other: &str) -> bool {
    let plan = "[[tasks]]\nname = 't/{i}'\neach = { i = '1..2' }\nkind = 'work'\n\
                inputs = ['map/{i}', 'frame']\nruntime = '1m'\noutput_size = '1 kB'\n\
                deadline = '1h'\nnodes = ['rover-1']";
    let mut world = Script::new().rovers(1, "1300 MB").landers(4).submit("lander-1", plan).start();
    let [host, a, b, c, d] = world.ids(["rover-1", "lander-1", "lander-2", "lander-3", "lander-4"]);
    for (near, far, map) in [(a, b, remote), (c, d, other)] {
        world.cut(host, a);
        world.connect(near, far, FAST);
        world.put_now(near, map, 700 * MB).unwrap();
        world.run_for(HOUR).unwrap();
        world.connect(host, near, FAST);
        assert!(world.wait_for(3 * HOUR, |world| has(world, host, map)).unwrap());
    }
    world.put_now(c, "big", 900 * MB).unwrap();
    world.run_for(HOUR).unwrap();
    world.command(host, Command::Fetch(vec!["big".into()])).unwrap();
    assert!(world.wait_for(3 * HOUR, |world| has(world, host, "big")).unwrap());
    assert!(!has(&world, host, other));
    world.wait_for(12 * HOUR, |world| has(world, host, other)).unwrap()
}

#[test]
fn an_input_that_is_out_of_reach_holds_up_none_of_an_earlier_task() {
    assert!(fetches_the_map_in_reach("map/2", "map/1"));
}

#[test]
fn an_input_that_is_out_of_reach_holds_up_none_of_a_later_task() {
    assert!(fetches_the_map_in_reach("map/1", "map/2"), "its room is kept for the other");
}

#[test]
fn tasks_whose_inputs_take_turns_on_the_disk_run_without_long_gaps() {
    let minutes = minutes_for_inputs_of(350 * MB);
    assert!(minutes < 60, "the node stood idle for most of {minutes} minutes");
}

/// Whether a rover gets an input of 40 MB by way of a lander of 700 MB, which has first been offered
/// this many datasets of 10 MB.
fn runs_beyond_a_small_lander(datasets: u32) -> bool {
    let plan = "[[tasks]]\nname = 't'\nkind = 'work'\ninputs = ['frame']\nnodes = ['rover-1']\n\
        runtime = '1m'\noutput_size = '1 kB'\ndeadline = '9h'";
    let landers = "storage = '1 TB'\nslots = 1\n\
        [[node]]\nname = 'lander-2'\nrole = 'lander'\nstorage = '700 MB'\nslots = 1";
    let script = Script::new().rovers(1, "64 GB").nodes("lander", 1, landers);
    let mut world = script.submit("lander-1", plan).start();
    let [rover, home, small] = world.ids(["rover-1", "lander-1", "lander-2"]);
    world.connect(rover, small, FAST);
    world.connect(small, home, FAST);
    put_all(&mut world, home, &["kept"], datasets, 10 * MB);
    world.run_for(HOUR).unwrap();
    world.put_now(home, "frame", 40 * MB).unwrap();
    world.wait_for(96 * HOUR, |world| world.audit().runners("t") == [rover]).unwrap()
}

/// As in seed 2301960306.
#[test]
fn an_input_crosses_a_full_lander_whose_neighbours_have_room() {
    assert!(runs_beyond_a_small_lander(10));
    assert!(runs_beyond_a_small_lander(70), "the input does not cross");
}
