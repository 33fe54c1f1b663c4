//! Stalls that the swarm once found, most of them staged so that any policy meets it.

use corvid_core::ids::NodeId;
use corvid_core::io::Command;
use corvid_core::node::inspect::Unreadable;
use corvid_core::time::{HOUR, MINUTE};
use corvid_formats::scenario::FaultKind;
use corvid_sim::swarm::{Case, check_progress};
use corvid_sim::{Options, Script, Simulation};

use crate::{FAST, MB, Outcome, audited};

fn holders(world: &Simulation, name: &str) -> Vec<NodeId> {
    let packs = world.audit().packs_of(name).into_iter();
    packs.flat_map(|pack| world.audit().holders(pack)).copied().collect()
}

fn is_on(world: &Simulation, names: &[String], node: NodeId) -> bool {
    names.iter().all(|name| holders(world, name).contains(&node))
}

fn put_many(world: &mut Simulation, node: NodeId, prefix: &str, count: u32) -> Vec<String> {
    let names = (0..count).map(|index| format!("{prefix}/{index}"));
    names.take_while(|name| world.put_now(node, name, 40 * MB).is_ok()).collect()
}

#[test]
fn a_chain_of_full_rovers_between_two_landers_makes_room_for_new_data() -> Outcome {
    let mut world = Script::new().rovers(3, "1 GB").landers(2).start();
    let chain = world.ids(["lander-1", "rover-1", "rover-2", "rover-3", "lander-2"]);
    let [left, a, b, c, right] = chain;
    let mut names = Vec::new();
    // Each rover fills with data that one lander has, and that can go only once the other has it.
    for (rover, lander) in [(a, left), (b, left), (c, right)] {
        names.extend(put_many(&mut world, rover, &format!("raw/{}", rover.0), 23));
        world.connect(rover, lander, FAST);
        world.run_for(HOUR)?;
        world.cut(rover, lander);
    }
    for pair in chain.windows(2) {
        world.connect(pair[0], pair[1], FAST);
    }
    assert_eq!(names.len(), 69);
    for round in 0..10 {
        world.run_for(4 * HOUR)?;
        for rover in [a, b, c] {
            world.put_now(rover, &format!("new/{}/{round}", rover.0), 40 * MB)?;
        }
    }
    audited(world);
    Ok(())
}

#[test]
fn a_repair_gets_the_room_of_inputs_that_lie_unused() -> Outcome {
    let waiting = "[[tasks]]\nname = 't/{i}'\neach = { i = '0..23' }\nkind = 'work'\n\
        inputs = ['input/{i}', 'never']\nnear = 'rover-1'\nruntime = '1m'\noutput_size = '1 kB'\n\
        deadline = '9d'";
    let script = Script::new().rovers(1, "1 GB").nodes("lander", 3, "storage = '8 TB'\nslots = 0");
    let mut world = script.submit("rover-1", waiting).start();
    let [rover, near, lost, far] = world.ids(["rover-1", "lander-1", "lander-2", "lander-3"]);
    let inputs = put_many(&mut world, rover, "input", 24);
    world.connect_all(&[rover, near, far], FAST);
    world.run_for(HOUR)?;
    world.cut_all(&[rover, near, far]);
    let names = put_many(&mut world, near, "raw", 3);
    world.connect(near, lost, FAST);
    world.run_for(HOUR)?;
    assert!(is_on(&world, &inputs, rover) && is_on(&world, &names, lost));

    world.inject(lost, FaultKind::Destroy);
    world.command(near, Command::Retire(lost))?;
    world.connect(near, rover, FAST);
    world.connect(rover, far, FAST);
    assert!(world.wait_for(2 * HOUR, |world| world.audit().unrepaired().is_empty())?);
    audited(world);
    Ok(())
}

#[test]
fn a_repair_crosses_a_hub_that_is_flooded_with_cache() -> Outcome {
    let flood = Options { policy: "flood".into(), ..Options::default() };
    let mut world = Script::new().rovers(1, "400 MB").landers(4).start_with(flood);
    let [hub, near, lost, far, other] =
        world.ids(["rover-1", "lander-1", "lander-2", "lander-3", "lander-4"]);
    let names = put_many(&mut world, near, "raw", 3);
    put_many(&mut world, far, "map", 400);
    world.connect(near, lost, FAST);
    world.connect(far, other, 100 * FAST);
    world.run_for(HOUR)?;
    assert!(is_on(&world, &names, lost));

    // Slow links keep the hub's fetches of the maps under way at all times.
    world.connect(hub, far, FAST / 20);
    world.connect(hub, other, FAST / 20);
    world.run_for(HOUR)?;
    world.inject(lost, FaultKind::Destroy);
    world.command(near, Command::Retire(lost))?;
    world.connect(near, hub, FAST);
    assert!(world.wait_for(2 * HOUR, |world| world.audit().unrepaired().is_empty())?);
    audited(world);
    Ok(())
}

#[test]
fn a_result_that_rots_on_a_node_cut_off_from_home_is_made_again() -> Outcome {
    let task = "[[tasks]]\nname = 't'\nkind = 'work'\ninputs = ['raw']\nnear = 'rover-1'\n\
        runtime = '1m'\noutput_size = '1 MB'\ndeadline = '4h'";
    for policy in [corvid_policy::DEFAULT, "escrow,claims=everyone"] {
        let options = Options { policy: policy.into(), ..Options::default() };
        let script = Script::new().rovers(1, "1 GB").landers(1).submit("lander-1", task);
        let mut world =
            script.nodes("archive", 1, "storage = '8 TB'\nslots = 0").start_with(options);
        let [rover, home, archive] = world.ids(["rover-1", "lander-1", "archive-1"]);
        world.connect(rover, home, FAST);
        world.run_for(10 * MINUTE)?;
        world.cut(rover, home);
        world.put_now(archive, "raw", MB)?;
        world.put_now(rover, "raw", MB)?;
        world.run_for(10 * MINUTE)?;
        world.command(rover, Command::Flush)?;
        world.run_for(MINUTE)?;
        assert_eq!(holders(&world, "t"), [rover]);

        world.inject(rover, FaultKind::Rot { share: 1.0 });
        world.connect(rover, archive, FAST);
        assert!(world.wait_for(60 * HOUR, |world| world.audit().was_saved("t"))?, "{policy}");
        audited(world);
    }
    Ok(())
}

#[test]
fn a_home_announces_only_results_that_it_has() {
    Case::new(3_002_740_208).run().unwrap();
}

#[test]
fn no_token_keeps_going_to_a_destroyed_node() {
    Case::new(2_001_201_719).run().unwrap();
}

#[test]
fn the_two_sides_of_a_letter_link_settle_on_one_term() {
    Case::new(3_001_200_376).run().unwrap();
}

#[test]
fn a_lone_result_on_a_disputed_input_is_not_announced() {
    let keys =
        "kind = 'work'\nruntime = '1m'\noutput_size = '1 kB'\ndeadline = '1h'\nverify = true";
    let tasks = format!(
        "[[tasks]]\nname = 'a'\ninputs = ['raw']\nnodes = ['rover-1', 'rover-2']\nnear = 'rover-1'\n{keys}\n\
         [[tasks]]\nname = 'b'\ninputs = ['a']\nnodes = ['rover-1', 'rover-4']\nnear = 'rover-1'\n\
         deliver = ['rover-3']\n{keys}"
    );
    let mut world = Script::new().rovers(4, "64 GB").landers(1).submit("lander-1", &tasks).start();
    let group @ [home, sound, faulty, addressee] =
        world.ids(["lander-1", "rover-1", "rover-2", "rover-3"]);
    world.put_now(sound, "raw", MB).unwrap();
    world.inject(faulty, FaultKind::WrongResults { share: 1.0, lasting: 100 * HOUR });
    for node in [sound, faulty] {
        world.connect(home, node, FAST);
        world.run_for(12 * HOUR).unwrap();
    }
    assert!(world.audit().was_flagged("a"));
    let stuck = check_progress(&world, &group, false).unwrap_err();
    assert!(stuck.starts_with("b was not delivered to rover-3"), "{stuck}");

    world.connect(home, addressee, FAST);
    world.run_for(HOUR).unwrap();
    let read = world.node(addressee).unwrap().inspect(0).choose("b", None).err();
    assert!(matches!(read, Some(Unreadable::BuiltOnFlagged)), "{read:?}");
    assert!(!world.audit().was_delivered("b", addressee), "no second run has confirmed it");
    check_progress(&world, &group, false).unwrap();

    // That holds only while the group has no host for the second run.
    let [second] = world.ids(["rover-4"]);
    let group = [home, sound, faulty, addressee, second];
    let stuck = check_progress(&world, &group, false).unwrap_err();
    assert!(stuck.starts_with("b was not delivered to rover-3"), "{stuck}");
    world.connect(home, second, FAST);
    world.run_for(48 * HOUR).unwrap();
    check_progress(&world, &group, false).unwrap();
}

#[test]
fn a_rover_saves_all_that_would_fit_on_its_only_relay() {
    save_on_a_relay(Script::new(), 28);
    save_on_a_relay(Script::new(), 36);
}

#[test]
fn it_does_so_while_an_archive_is_out_of_reach() {
    save_on_a_relay(Script::new().nodes("archive", 1, "storage = '1 TB'"), 28);
}

/// This is what the relay keeps that room for.
#[test]
fn a_fetch_crosses_a_relay_that_took_second_copies_while_the_archive_was_away() -> Outcome {
    fetch_across_a_relay(30 * MB)
}

#[test]
fn so_does_a_fetch_of_unsaved_data_of_over_an_eighth_of_the_relay() {
    fetch_across_a_relay(60 * MB).unwrap();
}

fn fetch_across_a_relay(bytes: u64) -> Outcome {
    let script = Script::new().nodes("archive", 1, "storage = '1 TB'").rovers(1, "64 GB");
    let mut world = script.nodes("relay", 1, "storage = '400 MB'").start();
    let [rover, relay, archive] = world.ids(["rover-1", "relay-1", "archive-1"]);
    world.connect(rover, relay, FAST);
    for item in 0..40 {
        world.put_now(rover, &format!("raw/{item}"), 10 * MB)?;
        world.run_for(10 * MINUTE)?;
    }
    world.run_for(96 * HOUR)?;
    world.put_now(archive, "map", bytes)?;
    world.command(rover, Command::FetchAt(9, vec!["map".into()]))?;
    world.connect(relay, archive, FAST);
    let has_come = world.wait_for(96 * HOUR, |world| holders(world, "map").contains(&rover))?;
    assert!(has_come, "the map does not cross the relay");
    Ok(())
}

fn save_on_a_relay(others: Script, items: usize) {
    let mut world = others.rovers(1, "64 GB").nodes("relay", 1, "storage = '400 MB'").start();
    let [rover, relay] = world.ids(["rover-1", "relay-1"]);
    let names = Vec::from_iter((0..items).map(|item| format!("raw/{item}")));
    world.connect(rover, relay, FAST);
    for name in &names {
        world.put_now(rover, name, 10 * MB).unwrap();
        world.run_for(10 * MINUTE).unwrap();
    }
    world.run_for(96 * HOUR).unwrap();
    let unsaved = names.iter().filter(|name| !world.audit().was_saved(name)).count();
    assert!(unsaved <= 4, "the relay took under five eighths of its disk: {unsaved} are left");
    assert_eq!(unsaved, 0, "raw data is not saved");
}

#[test]
fn a_fleet_goes_on_after_refusing_a_plan_whose_home_is_retired() {
    Case::new(3_002_150_018).run().unwrap();
}

/// A rover holds a task's token and has put its frame, which both landers keep. Once a fault or
/// `lose_frame` has taken that from the rover, the task's other input comes.
fn runs_after(faults: &str, lose_frame: impl Fn(&mut Simulation, NodeId) -> Outcome) -> Outcome {
    let task = "[[tasks]]\nname = 't'\nkind = 'work'\ninputs = ['frame', 'table']\n\
        near = 'rover-1'\nruntime = '1m'\noutput_size = '1 kB'\ndeadline = '9d'";
    let script = Script::new().rovers(1, "1 GB").nodes("lander", 2, "storage = '8 TB'\nslots = 0");
    let mut world = script.submit("lander-1", task).with(faults).start();
    let all @ [rover, lander, _] = world.ids(["rover-1", "lander-1", "lander-2"]);
    world.connect_all(&all, FAST);
    world.run_for(2 * HOUR)?;
    world.put_now(rover, "frame", 40 * MB)?;
    world.run_for(10 * MINUTE)?;
    assert_eq!(holders(&world, "frame").len(), 3);

    lose_frame(&mut world, rover)?;
    world.run_for(10 * MINUTE)?;
    world.put_now(lander, "table", MB)?;
    assert!(world.wait_for(HOUR, |world| world.audit().was_accepted("t"))?, "the task still waits");
    audited(world);
    Ok(())
}

#[test]
fn a_wiped_rover_fetches_its_own_frame() -> Outcome {
    runs_after("", |world, rover| {
        world.inject(rover, FaultKind::Wipe { lasting: MINUTE });
        Ok(())
    })
}

#[test]
fn a_restored_rover_fetches_its_own_frame() -> Outcome {
    let fault =
        "[[fault]]\nat = '131m'\nnode = 'rover-1'\nkind = 'rollback'\nfor = '1m'\nage = '1h'";
    runs_after(fault, |_, _| Ok(()))
}

#[test]
fn a_restarted_rover_fetches_a_frame_that_it_evicted() -> Outcome {
    runs_after("", |world, rover| {
        for round in 0..60 {
            if !holders(world, "frame").contains(&rover) {
                world.inject(rover, FaultKind::Crash { lasting: MINUTE });
                return Ok(());
            }
            world.run_for(if round == 0 { 0 } else { MINUTE })?;
            put_many(world, rover, &format!("filler/{round}"), 30);
        }
        panic!("the frame was never evicted");
    })
}

/// As in seed 2301980115. Three links come back for good after twelve days, as a shorter way ends.
#[test]
fn a_fetch_takes_links_that_were_gone_for_days_and_are_back() {
    let mut world = Script::new().rovers(2, "1 GB").landers(3).start();
    let way = world.ids(["lander-1", "rover-1", "rover-2", "lander-3"]);
    let [source, keeper, reader] = world.ids(["lander-1", "lander-2", "lander-3"]);
    world.connect(source, keeper, FAST);
    world.connect(source, reader, FAST);
    way.windows(2).for_each(|pair| world.connect(pair[0], pair[1], FAST));
    world.run_for(HOUR).unwrap();
    way.windows(2).for_each(|pair| world.cut(pair[0], pair[1]));
    world.run_for(12 * 24 * HOUR).unwrap();
    world.cut(source, reader);
    world.put_now(source, "map", 30 * MB).unwrap();
    way.windows(2).for_each(|pair| world.connect(pair[0], pair[1], FAST));
    world.run_for(HOUR).unwrap();
    world
        .command(reader, Command::Pin { names: vec!["map".into()], node: reader, keep: true })
        .unwrap();
    let has_come = |world: &Simulation| holders(world, "map").contains(&reader);
    assert!(world.wait_for(3 * HOUR, has_come).unwrap(), "it waits for the way that has ended");
    audited(world);
}

/// Any two of a row of rovers have been linked for days, and then only the row is left. Its far end gets
/// what it asks for, and what is delivered to it.
#[test]
fn data_follows_a_row_that_stands_in_place_of_the_links_that_have_ended() {
    for length in [4, 9] {
        let plan = "[[tasks]]\nname = 'made'\nkind = 'work'\ninputs = ['go']\nruntime = '1s'\n\
                    output_size = '1 kB'\ndeadline = '1h'\nnodes = ['rover-1']";
        let plan = format!("{plan}\ndeliver = ['rover-{length}']");
        let mut world = Script::new().rovers(length, "1 GB").submit("rover-1", &plan).start();
        let row = Vec::from_iter(world.scenario().fleet.ids());
        let (source, reader) = (row[0], row[row.len() - 1]);
        world.connect_all(&row, FAST);
        world.run_for(HOUR).unwrap();
        row.windows(2).for_each(|pair| world.cut(pair[0], pair[1]));
        world.run_for(3 * 24 * HOUR).unwrap();
        world.cut_all(&row);
        row.windows(2).for_each(|pair| world.connect(pair[0], pair[1], FAST));
        world.run_for(4 * HOUR).unwrap();
        world.put_now(source, "map", MB).unwrap();
        world.command(source, Command::Flush).unwrap();
        world.put_now(source, "go", 1).unwrap();
        world.command(reader, Command::Fetch(vec!["map".into()])).unwrap();
        for name in ["map", "made"] {
            let has_come = |world: &Simulation| holders(world, name).contains(&reader);
            assert!(world.wait_for(HOUR, has_come).unwrap(), "{name} waits in a row of {length}");
        }
        audited(world);
    }
}

/// The middle one of three rovers has saved so many frames of its own on the last, which has room.
/// The first has none for copies of those.
fn saves_beyond_a_rover_with(frames: u32) -> bool {
    let last = "[[node]]\nname = 'hauler'\nrole = 'rover'\nstorage = '64 GB'\nslots = 1";
    let keys = format!("storage = '1 GB'\nslots = 1\nproduces = '200 MB'\n{last}");
    let mut world = Script::new().nodes("rover", 2, &keys).start();
    let [far, middle, roomy] = world.ids(["rover-1", "rover-2", "hauler"]);
    put_many(&mut world, middle, "own", frames);
    world.connect(middle, roomy, FAST);
    world.run_for(HOUR).unwrap();
    let names = put_many(&mut world, far, "far", 14);
    world.connect(far, middle, FAST);
    world.wait_for(96 * HOUR, |world| names.iter().all(|it| world.audit().was_saved(it))).unwrap()
}

/// As in seed 1000750102.
#[test]
fn raw_data_is_saved_beyond_a_rover_that_has_only_its_reserve() {
    assert!(saves_beyond_a_rover_with(5));
    assert!(saves_beyond_a_rover_with(14), "raw data is not saved");
}

#[test]
fn a_rover_whose_way_onward_ends_has_lent_its_reserve_to_one_pack_however_often_it_restarts() {
    let last = "[[node]]\nname = 'hauler'\nrole = 'rover'\nstorage = '64 GB'\nslots = 1";
    let keys = format!("storage = '1 GB'\nslots = 1\nproduces = '200 MB'\n{last}");
    let mut world = Script::new().nodes("rover", 2, &keys).start();
    let [far, middle, roomy] = world.ids(["rover-1", "rover-2", "hauler"]);
    let names = put_many(&mut world, far, "far", 14);
    put_many(&mut world, middle, "own", 14);
    let packs = |world: &Simulation| [far, middle].map(|it| world.disk(it).pack_ids().len());
    world.connect(far, middle, FAST);
    world.run_for(72 * HOUR).unwrap();
    assert_eq!(packs(&world), [14, 14]);

    world.cut(far, middle);
    world.connect(middle, roomy, FAST);
    world.run_for(HOUR).unwrap();
    world.cut(middle, roomy);
    world.connect(far, middle, FAST);
    for _ in 0..3 {
        world.run_for(24 * HOUR).unwrap();
        world.inject(middle, FaultKind::Crash { lasting: MINUTE });
    }
    assert_eq!(packs(&world), [14, 15]);
    assert!(!names.iter().any(|it| world.audit().was_saved(it)), "it took a token");
    audited(world);
}

/// Two rovers send through a third, which has room for ten frames, all of it its reserve.
/// Gives the nodes with the full one third, and the senders' frames.
fn passages() -> (Simulation, [NodeId; 4], Vec<String>) {
    let last = "[[node]]\nname = 'hauler'\nrole = 'rover'\nstorage = '64 GB'\nslots = 1";
    let keys = format!("storage = '1 GB'\nslots = 1\nproduces = '200 MB'\n{last}");
    let mut world = Script::new().silence("4h").nodes("rover", 3, &keys).start();
    let nodes @ [one, other, middle, roomy] =
        world.ids(["rover-1", "rover-2", "rover-3", "hauler"]);
    put_many(&mut world, middle, "own", 14);
    world.connect(middle, roomy, 4_000_000);
    world.run_for(HOUR).unwrap();
    let names = [(one, "one"), (other, "other")].map(|(far, name)| {
        world.connect(far, middle, 4_000_000);
        put_many(&mut world, far, name, 14)
    });
    (world, nodes, names.concat())
}

#[test]
fn what_has_crossed_a_full_rover_costs_it_no_frame_in_the_next_cut() -> Outcome {
    let (mut world, [.., middle, roomy], names) = passages();
    assert!(world.wait_for(48 * HOUR, |it| names.iter().all(|name| it.audit().was_saved(name)))?);
    world.run_for(MINUTE)?;
    world.cut(middle, roomy);
    world.run_for(2 * HOUR)?;
    assert_eq!(put_many(&mut world, middle, "more", 10).len(), 10);
    audited(world);
    Ok(())
}

#[test]
fn no_fault_in_a_passage_loses_raw_data_or_keeps_it_unsaved() -> Outcome {
    let faults = [FaultKind::Crash { lasting: MINUTE }, FaultKind::Wipe { lasting: MINUTE }];
    // A pack takes 80 seconds on each link. A sender's wipe would take its unsaved frames with it.
    for (fault, victim) in [(0, 0), (0, 2), (0, 3), (1, 2), (1, 3)] {
        for after in [0, 100_000] {
            let (mut world, nodes @ [.., middle, roomy], names) = passages();
            let passing = |world: &Simulation| {
                let unsaved = names.iter().filter(|it| !world.audit().was_saved(it));
                unsaved.filter(|it| holders(world, it).contains(&middle)).count()
            };
            assert!(world.wait_for(24 * HOUR, |world| passing(world) > 0)?, "nothing passes");
            world.run_for(after)?;
            assert!(passing(&world) <= 1);
            world.inject(nodes[victim], faults[fault]);
            world.cut(middle, roomy);
            world.run_for(HOUR)?;
            assert_eq!(put_many(&mut world, middle, "more", 3).len(), 3);
            world.connect(middle, roomy, 4_000_000);
            let done = world
                .wait_for(48 * HOUR, |it| names.iter().all(|name| it.audit().was_saved(name)))?;
            assert!(done, "{:?} of node {victim}, after {after} ms", faults[fault]);
            audited(world);
        }
    }
    Ok(())
}

/// The lander that holds the task has met a rover, and now meets only another lander without slots.
#[test]
fn a_lander_without_slots_hands_a_task_on_once_its_rover_has_left() -> Outcome {
    for deadline in ["30s", "3h", "3d"] {
        let task = format!(
            "[[tasks]]\nname = 't'\nkind = 'work'\ninputs = ['raw/a']\nnear = 'lander-1'\n\
             runtime = '1m'\noutput_size = '1 kB'\ndeadline = '{deadline}'"
        );
        let script = Script::new().nodes("lander", 2, "storage = '1 TB'\nslots = 0");
        let mut world = script.rovers(2, "64 GB").submit("lander-1", &task).start();
        let [holder, between, leaving, far] =
            world.ids(["lander-1", "lander-2", "rover-1", "rover-2"]);
        world.connect(holder, leaving, FAST);
        world.connect(holder, between, FAST);
        world.connect(between, far, FAST);
        world.run_for(4 * HOUR)?;
        world.cut(holder, leaving);
        world.run_for(4 * HOUR)?;
        world.put_now(holder, "raw/a", MB)?;
        let has_run = world.wait_for(48 * HOUR, |world| !world.audit().runners("t").is_empty())?;
        assert!(has_run, "a task that is due after {deadline} waits for good");
        audited(world);
    }
    Ok(())
}

#[test]
fn the_seed_that_once_spent_a_retrial_in_minutes_ends_well() {
    Case::new(2_045_060_141).run().unwrap();
}

/// Plans are submitted ahead of their raw data, so a name's first trial mostly finds nothing.
#[test]
fn an_input_that_comes_late_passes_the_absent_ones_of_its_block() {
    for absent in [2_000, 20_000] {
        let plan = format!(
            "[[tasks]]\nname = 't/{{i}}'\neach = {{ i = '1..{absent}' }}\nkind = 'work'\n\
             inputs = ['own/{{i}}', 'late/{{i}}']\nruntime = '40s'\noutput_size = '1 kB'\n\
             deadline = '2d'\nnodes = ['rover-1']"
        );
        let mut world = Script::new().rovers(3, "1 GB").submit("rover-1", &plan).start();
        let [reader, between, source] = world.ids(["rover-1", "rover-2", "rover-3"]);
        world.connect(reader, between, FAST);
        world.connect(between, source, FAST);
        for number in 1..=absent {
            world.put_now(reader, &format!("own/{number}"), 2_000).unwrap();
        }
        world.run_for(8 * HOUR).unwrap();
        for number in (1..=absent).step_by(absent / 10) {
            world.put_now(source, &format!("late/{number}"), 1_000).unwrap();
            let has_run = |world: &Simulation| world.audit().was_saved(&format!("t/{number}"));
            assert!(world.wait_for(HOUR / 6, has_run).unwrap(), "task {number} of {absent} waits");
        }
        audited(world);
    }
}
