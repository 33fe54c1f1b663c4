//! A rover's two days of room are for raw data, whatever else is made on it or comes to it.

use corvid_core::ids::NodeId;
use corvid_core::io::Command;
use corvid_core::time::{HOUR, MINUTE};
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Script, Simulation};

use crate::{FAST, MB, Outcome, audited};

const ROVER: &str = "storage = '6400 MB'\nproduces = '800 MB'\nslots = 2";
const TWO_DAYS_MB: u64 = 1_600;

fn bulky(tasks: u32, size: &str) -> String {
    format!(
        "home = 'lander-1'\n[[tasks]]\nname = 'm/{{i}}'\neach = {{ i = '1..{tasks}' }}\nkind = 'work'\n\
         runtime = '20s'\noutput_size = '{size}'\ndeadline = '40h'\n"
    )
}

/// Puts frames until one is refused.
fn megabytes_taken(world: &mut Simulation, rover: NodeId) -> u64 {
    (0..).take_while(|i| world.put_now(rover, &format!("new/{i}"), 10 * MB).is_ok()).count() as u64
        * 10
}

#[test]
fn results_that_a_team_mate_has_seen_leave_two_days_for_raw_data() -> Outcome {
    for size in ["20 MB", "900 MB"] {
        let script = Script::new().nodes("rover", 2, ROVER).landers(1);
        let mut world = script.submit("rover-1", &bulky(1_000, size)).start();
        let [rover, mate] = world.ids(["rover-1", "rover-2"]);
        world.connect(rover, mate, FAST);
        world.run_for(6 * HOUR)?;
        assert!(world.disk(rover).used_bytes() > 3_000 * MB);
        let taken = megabytes_taken(&mut world, rover);
        assert!(taken >= TWO_DAYS_MB, "{taken} MB beside results of {size}");
    }
    Ok(())
}

#[test]
fn results_that_were_never_offered_make_way_though_a_peer_was_in_touch() -> Outcome {
    for restarts in [false, true] {
        let script = Script::new().nodes("rover", 1, ROVER).landers(1);
        let plan = bulky(100, "20 MB") + "nodes = ['rover-1']\n";
        let mut world = script.submit("rover-1", &plan).start();
        let [rover, lander] = world.ids(["rover-1", "lander-1"]);
        // They queue behind each other.
        world.connect(rover, lander, 20_000);
        world.run_for(HOUR)?;
        world.cut(rover, lander);
        if restarts {
            world.inject(rover, corvid_formats::scenario::FaultKind::Crash { lasting: MINUTE });
            world.run_for(2 * MINUTE)?;
        }
        let taken = megabytes_taken(&mut world, rover);
        assert!(taken >= 6_000, "{taken} MB; restarts: {restarts}");
        audited(world);
    }
    Ok(())
}

#[test]
fn repeated_puts_in_a_cut_leave_two_days_for_raw_data() -> Outcome {
    let mut world = Script::new().nodes("rover", 1, ROVER).landers(2).start();
    let all @ [rover, ..] = world.ids(["rover-1", "lander-1", "lander-2"]);
    let names = Vec::from_iter((0..200).map(|i| format!("old/{i}")));
    world.connect_all(&all, FAST);
    for name in &names {
        world.put_now(rover, name, 50 * MB)?;
        world.run_for(5 * MINUTE)?;
    }
    world.cut_all(&all);
    let repeated = names.iter().filter(|name| world.put_now(rover, name, 50 * MB).is_ok()).count();
    let taken = megabytes_taken(&mut world, rover);
    assert!(repeated >= 80 && taken >= TWO_DAYS_MB, "{taken} MB beside {repeated} repeats");
    audited(world);
    Ok(())
}

/// Why a team mate's data, which is on one disk only, may come to a rover.
#[derive(Clone, Copy, Debug)]
enum Errand {
    SecondCopy,
    Delivery,
    Input,
    Fetch,
    Pin,
}

/// The rover has frames up to its reserve, and then meets a mate that has 2,400 MB under `m/`.
fn beside_a_mate(errand: Errand, are_results: bool, count: u32) -> (Simulation, [NodeId; 3]) {
    let size = 2_400 / u64::from(count);
    let mut script = Script::new().nodes("rover", 2, ROVER).landers(1);
    if are_results {
        let deliver = if matches!(errand, Errand::Delivery) { "deliver = ['rover-1']" } else { "" };
        let plan = bulky(count, &format!("{size} MB")) + "nodes = ['rover-2']\n" + deliver;
        script = script.submit("rover-2", &plan);
    }
    if matches!(errand, Errand::Input) {
        let plan = bulky(count, "1 kB").replace("m/", "out/");
        script = script.submit("rover-1", &(plan + "inputs = ['m/{i}']\nnodes = ['rover-1']"));
    }
    let mut world = script.start();
    let nodes @ [rover, mate, _] = world.ids(["rover-1", "rover-2", "lander-1"]);
    (0..43).for_each(|i| world.put_now(rover, &format!("old/{i}"), 100 * MB).unwrap());
    let names = Vec::from_iter((1..=count).map(|i| format!("m/{i}")));
    for name in names.iter().filter(|_| !are_results) {
        world.put_now(mate, name, size * MB).unwrap();
    }
    world.run_for(HOUR).unwrap();
    world.connect(rover, mate, FAST);
    match errand {
        Errand::Fetch => _ = world.command(rover, Command::Fetch(names)).unwrap(),
        Errand::Pin => {
            _ = world.command(rover, Command::Pin { node: rover, names, keep: true }).unwrap();
        }
        _ => {}
    }
    world.run_for(3 * HOUR).unwrap();
    (world, nodes)
}

#[test]
fn nothing_that_comes_from_a_team_mate_takes_the_two_days() {
    use Errand::{Delivery, Fetch, Input, Pin, SecondCopy};
    let mut failures = Vec::new();
    for errand in [SecondCopy, Delivery, Input, Fetch, Pin] {
        for (are_results, count) in [(true, 2), (true, 24), (false, 2), (false, 24)] {
            let (mut world, [rover, ..]) = beside_a_mate(errand, are_results, count);
            let taken = megabytes_taken(&mut world, rover);
            if taken < TWO_DAYS_MB {
                failures.push((errand, are_results, count, taken));
            }
        }
    }
    assert!(failures.is_empty(), "{failures:?}");
}

#[test]
fn an_input_that_was_turned_away_comes_once_it_is_saved() -> Outcome {
    for are_results in [false, true] {
        let (mut world, [rover, mate, lander]) = beside_a_mate(Errand::Input, are_results, 2);
        let has_run = |world: &Simulation| {
            ["out/1", "out/2"].map(|it| world.node(rover).unwrap().locate(it).is_some())
        };
        assert_eq!(has_run(&world), [false; 2]);
        world.connect(mate, lander, FAST);
        assert!(world.wait_for(2 * HOUR, |it| has_run(it) == [true; 2])?, "{are_results}");
        audited(world);
    }
    Ok(())
}

#[test]
fn slight_inputs_reach_a_rover_that_is_into_its_reserve_but_their_sum_is_bounded() -> Outcome {
    let (mut world, [rover, mate, _]) = beside_a_mate(Errand::SecondCopy, false, 2);
    world.put_now(rover, "new/frame", 300 * MB)?;
    let names = Vec::from_iter((0..400).map(|i| format!("table/{i}")));
    for name in &names {
        world.put_now(mate, name, MB)?;
        world.run_for(MINUTE)?;
        world.command(rover, Command::Fetch(vec![name.clone()]))?;
    }
    world.run_for(HOUR)?;
    let node = world.node(rover).ok_or("it is down")?;
    let came = names.iter().filter(|name| node.locate(name).is_some()).count();
    // They have half the share for results, which is a 40th of the disk, and an overdraft of a 160th.
    assert!((1..=200).contains(&came), "{came} came");
    // The last frame has taken 152 MB of the two days.
    assert!(megabytes_taken(&mut world, rover) + 152 >= TWO_DAYS_MB);
    audited(world);
    Ok(())
}

/// The rover has frames up to its reserve, and its tasks read a mate's unsaved frames of this size.
fn team_at_its_reserve(megabytes: u64, output_size: &str) -> (Simulation, NodeId) {
    let plan = bulky(40, output_size) + "inputs = ['frame/{i}']\nnodes = ['rover-1']";
    let mut world =
        Script::new().nodes("rover", 2, ROVER).landers(1).submit("rover-1", &plan).start();
    let [rover, mate] = world.ids(["rover-1", "rover-2"]);
    (0..44).for_each(|i| world.put_now(rover, &format!("old/{i}"), 101 * MB).unwrap());
    (1..=40).for_each(|i| world.put_now(mate, &format!("frame/{i}"), megabytes * MB).unwrap());
    world.connect(rover, mate, FAST);
    world.run_for(6 * HOUR).unwrap();
    (world, rover)
}

#[test]
fn unsaved_inputs_and_results_share_the_room_beside_the_two_days() {
    for (megabytes, output_size) in [(100, "1 kB"), (100, "60 MB"), (10, "20 MB")] {
        for restarts in [false, true] {
            let (mut world, rover) = team_at_its_reserve(megabytes, output_size);
            let node = world.node(rover).unwrap();
            let has_run = (1..=40).any(|i| node.locate(&format!("m/{i}")).is_some());
            assert!(has_run, "no input of {megabytes} MB came");
            if restarts {
                world.inject(rover, FaultKind::Crash { lasting: MINUTE });
                world.run_for(6 * HOUR).unwrap();
            }
            let taken = megabytes_taken(&mut world, rover);
            assert!(taken >= TWO_DAYS_MB, "{taken} MB beside {megabytes} MB, {output_size}");
            audited(world);
        }
    }
}

/// It could only lie in the two days, and could not be deleted from there.
#[test]
#[should_panic(expected = "the task waits")]
fn known_issue_an_unsaved_input_of_a_fifth_of_the_disk_reaches_a_rover_at_its_reserve() {
    let (world, [rover, ..]) = beside_a_mate(Errand::Input, false, 2);
    assert_eq!(world.audit().runners("out/1"), [rover], "the task waits");
}
