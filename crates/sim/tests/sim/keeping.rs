//! A release deletes only what nobody has since asked for, raw data finds room, and "saved" is true.

use std::collections::BTreeSet;

use corvid_core::ids::NodeId;
use corvid_core::io::{Command, Order, Refusal};
use corvid_core::node::inspect::{Filter, Firmness, Inspector};
use corvid_core::time::{HOUR, MINUTE};
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Script, Simulation};

use crate::{FAST, MB, Outcome, audited};

type Setup<const N: usize> = Result<(Simulation, [NodeId; N]), Box<dyn std::error::Error>>;

fn release(at: &str, node: &str, prefix: &str) -> String {
    format!("[[release]]\nat = '{at}'\nnode = '{node}'\nprefix = '{prefix}'")
}

fn inspect(world: &Simulation, node: NodeId) -> Inspector<'_> {
    world.node(node).expect("it is up").inspect(0)
}

fn holders(world: &Simulation, name: &str) -> usize {
    let has = |&id: &NodeId| world.node(id).is_some_and(|node| node.locate(name).is_some());
    world.scenario().fleet.ids().filter(has).count()
}

fn state(world: &Simulation, node: NodeId, name: &str) -> Firmness {
    inspect(world, node).datasets(name)[0].firmness
}

/// As `ls --unsaved` finds them.
fn unsaved(world: &Simulation, node: NodeId) -> Vec<String> {
    let node = inspect(world, node);
    let mut names =
        node.catalog().names(&Filter { unsaved: true, ..Filter::default() }, "", 99_999);
    names.retain(|name| node.datasets(name).iter().any(|it| it.unsaved));
    names
}

/// The rover's `raw/0` has drained to the landers. After half an hour the rover is cut off.
fn drained_and_cut_off(blocks: &str) -> Setup<3> {
    let mut world = Script::new().rovers(1, "1 GB").landers(2).with(blocks).start();
    let nodes @ [rover, first, second] = world.ids(["rover-1", "lander-1", "lander-2"]);
    world.connect_all(&nodes, FAST);
    world.put_now(rover, "raw/0", 200 * MB)?;
    world.run_until(HOUR / 2)?;
    assert_eq!(holders(&world, "raw/0"), 3);
    for lander in [first, second] {
        world.cut(rover, lander);
    }
    Ok((world, nodes))
}

#[test]
fn a_put_after_a_release_that_its_node_has_not_heard_of_is_kept() -> Outcome {
    let (mut world, nodes @ [rover, ..]) = drained_and_cut_off(&release("1h", "lander-1", "raw/"))?;
    world.run_until(2 * HOUR)?;
    world.squeeze(&nodes)?;
    assert_eq!(holders(&world, "raw/0"), 1);
    for _retry in 0..3 {
        world.put_now(rover, "raw/0", 200 * MB)?;
        world.command(rover, Command::Flush)?;
        world.run_for(MINUTE)?;
    }
    assert_eq!(state(&world, rover, "raw/0"), Firmness::Local);
    world.connect_all(&nodes, FAST);
    world.run_for(HOUR)?;
    assert_eq!((holders(&world, "raw/0"), world.audit().packs_of("raw/0").len()), (3, 2));
    assert_eq!(state(&world, rover, "raw/0"), Firmness::Saved);
    audited(world);
    Ok(())
}

#[test]
fn the_audit_finds_such_a_put_kept_though_every_disk_then_needs_room() -> Outcome {
    let (mut world, nodes @ [rover, ..]) = drained_and_cut_off(&release("1h", "lander-1", "raw/"))?;
    world.run_until(2 * HOUR)?;
    world.put_now(rover, "raw/0", 200 * MB)?;
    world.connect_all(&nodes, FAST);
    world.run_for(HOUR)?;
    world.squeeze(&nodes)?;
    let copies = holders(&world, "raw/0");
    audited(world);
    assert!(copies >= 2);
    Ok(())
}

#[test]
fn data_that_is_put_again_is_not_saved_by_its_released_copies() -> Outcome {
    let (mut world, [rover, ..]) = drained_and_cut_off(&release("1h", "rover-1", "raw/"))?;
    world.run_until(2 * HOUR)?;
    world.put_now(rover, "raw/0", 200 * MB)?;
    assert_eq!(state(&world, rover, "raw/0"), Firmness::Local);
    assert_eq!(unsaved(&world, rover), ["raw/0"]);
    Ok(())
}

#[test]
fn nor_is_it_once_the_new_copy_has_rotted() -> Outcome {
    let (mut world, [rover, ..]) = drained_and_cut_off(&release("1h", "rover-1", "raw/"))?;
    world.run_until(2 * HOUR)?;
    assert_eq!(state(&world, rover, "raw/0"), Firmness::Saved);
    world.put_now(rover, "raw/0", 200 * MB)?;
    world.command(rover, Command::Flush)?;
    world.run_for(MINUTE)?;
    let new = inspect(&world, rover).copies("raw/0")[0].extent.pack;
    world.find_rotten(rover, new);
    world.run_for(MINUTE)?;
    assert_eq!(inspect(&world, rover).copies("raw/0").len(), 1);
    assert_eq!(state(&world, rover, "raw/0"), Firmness::Local);
    Ok(())
}

#[test]
fn a_pin_that_the_keepers_hear_of_too_late_gets_keepers_again() -> Outcome {
    for pinned_on in ["rover-1", "lander-2"] {
        let (mut world, nodes @ [rover, first, _]) =
            drained_and_cut_off(&release("1h", "lander-1", "raw/"))?;
        let ([node], names) = (world.ids([pinned_on]), vec!["raw/0".into()]);
        world.command(rover, Command::Pin { node, names, keep: true })?;
        world.run_until(2 * HOUR)?;
        world.squeeze(&nodes)?;
        assert_eq!(holders(&world, "raw/0"), 1);
        world.connect_all(&nodes, FAST);
        world.run_for(HOUR)?;
        assert_eq!(holders(&world, "raw/0"), 3);
        assert_eq!(state(&world, first, "raw/0"), Firmness::Saved);
        audited(world);
    }
    Ok(())
}

#[test]
fn a_release_spares_what_the_later_repeats_of_a_standing_plan_read() -> Outcome {
    let plan = "repeat = { every = '1 sol', first = 1, last = 20 }\n[[tasks]]\nname = 'out/{sol}'\n\
        kind = 'work'\ninputs = ['never/{sol}', 'maps/{1..2}/sol-{sol}', 'maps/all']\n\
        runtime = '10s'\noutput_size = '1 kB'\ndeadline = '1 sol'";
    let script = Script::new().rovers(1, "1 GB").landers(2).submit("lander-1", plan);
    let mut world = script.with(&release("1h", "lander-1", "maps/")).start();
    let nodes @ [home, ..] = world.ids(["lander-1", "lander-2", "rover-1"]);
    world.connect_all(&nodes, FAST);
    let kept = ["maps/all", "maps/2/sol-12", "maps/1/sol-20"];
    let gone = ["maps/old", "maps/3/sol-12", "maps/1/sol-21", "maps/1/sol-2", "maps/1/sol-9"];
    for name in kept.iter().chain(&gone) {
        world.put_now(home, name, MB)?;
        world.command(home, Command::Flush)?;
    }
    world.run_until(HOUR / 2)?;
    let plan = world.plan_id(0).expect("it was submitted");
    let cancel = |world: &mut Simulation, numbers| {
        let (tasks, order) = (Vec::from_iter(Some(0..1)), Order::Cancel);
        world.command(home, Command::OrderRepeats { plan, numbers, tasks, orders: vec![order] })
    };
    cancel(&mut world, 1..=9)?;
    let readers = |text| inspect(&world, home).later_readers(text).len();
    assert_eq!(["maps/", "maps/2/", "maps/3/", "maps/2/sol-12"].map(readers), [1, 1, 0, 1]);
    world.run_until(2 * HOUR)?;
    assert_eq!(kept.map(|name| holders(&world, name).min(2)), [2; 3]);
    assert_eq!(gone.map(|name| holders(&world, name)), [0; 5]);
    cancel(&mut world, 1..=u32::MAX)?;
    world.run_for(HOUR)?;
    assert_eq!(kept.map(|name| holders(&world, name)), [0; 3]);
    audited(world);
    Ok(())
}

/// rover-1 is full of cache that both landers keep.
fn team_with_cache() -> Setup<5> {
    let mut world = Script::new().rovers(3, "1 GB").landers(2).start();
    let nodes @ [rover, ..] = world.ids(["rover-1", "rover-2", "rover-3", "lander-1", "lander-2"]);
    world.connect_all(&nodes, FAST);
    for k in 0..9 {
        world.put_now(rover, &format!("old/{k}"), 100 * MB)?;
        world.run_for(HOUR)?;
    }
    Ok((world, nodes))
}

#[test]
fn a_team_that_is_cut_off_for_days_still_makes_room_for_raw_data() -> Outcome {
    let (mut world, nodes @ [rover, ..]) = team_with_cache()?;
    for &it in &nodes[..3] {
        for &lander in &nodes[3..] {
            world.cut(it, lander);
        }
    }
    world.run_for(54 * HOUR)?;
    (0..8).try_for_each(|k| world.put_now(rover, &format!("new/{k}"), 100 * MB))?;
    world.run_for(HOUR)?;
    audited(world);
    Ok(())
}

#[test]
fn but_not_on_the_word_of_a_keeper_that_was_gone_before_the_cut() -> Outcome {
    let (mut world, nodes @ [rover, _, _, first, second]) = team_with_cache()?;
    world.inject(first, FaultKind::Destroy);
    for &it in &nodes[..3] {
        world.cut(it, second);
    }
    world.connect(nodes[2], second, crate::SLOW / 100);
    world.run_for(54 * HOUR)?;
    world.cut(nodes[2], second);
    world.run_for(54 * HOUR)?;
    let put = world.put_now(rover, "new/0", 800 * MB);
    assert!(matches!(put, Err(Refusal::Full { .. })), "{put:?}");
    Ok(())
}

#[test]
fn all_that_a_retired_lander_kept_is_unsaved_also_if_it_is_stowed_or_accepted() -> Outcome {
    let task = "[[tasks]]\nname = 'out/0'\nkind = 'work'\nruntime = '10s'\noutput_size = '1 kB'\n\
        deadline = '1h'\nnear = 'lander-1'";
    let mut world = Script::new().rovers(1, "1 GB").landers(2).submit("lander-1", task).start();
    let nodes @ [left, lost, _] = world.ids(["lander-1", "lander-2", "rover-1"]);
    world.connect_all(&nodes, FAST);
    // More than are woken for a repair at a time.
    (0..25_000).try_for_each(|k| world.put_now(left, &format!("raw/{k}"), 10))?;
    world.run_for(4 * HOUR)?;
    assert_eq!((inspect(&world, left).items_in_memory(), unsaved(&world, left).len()), (0, 0));
    world.cut_all(&nodes);
    world.inject(lost, FaultKind::Destroy);
    world.command(left, Command::Retire(lost))?;
    world.run_for(HOUR)?;

    let (node, listed) = (inspect(&world, left), unsaved(&world, left));
    assert_eq!((listed.len(), node.catalog().unsaved().0), (25_001, 25_001));
    assert_eq!((&*listed[0], state(&world, left, "out/0")), ("out/0", Firmness::Accepted));
    for name in &listed[1..] {
        let dataset = &node.datasets(name)[0];
        assert_eq!((dataset.firmness, &dataset.keepers[..]), (Firmness::Local, &[left][..]));
    }
    Ok(())
}

#[test]
fn data_that_has_drained_and_left_is_known_to_be_saved_until_a_keeper_is_lost() -> Outcome {
    let (mut world, [rover, first, second]) = drained_and_cut_off("")?;
    world.put_now(rover, "raw/1", 900 * MB)?;
    world.run_for(MINUTE)?;
    world.inject(rover, FaultKind::Crash { lasting: MINUTE });
    world.run_for(HOUR)?;
    assert_eq!(holders(&world, "raw/0"), 2);
    let keepers = |world: &Simulation, name| {
        inspect(world, rover).saved_elsewhere(name).map(|(_, keepers)| BTreeSet::from_iter(keepers))
    };
    assert_eq!(keepers(&world, "raw/0"), Some([first, second].into()));
    world.command(rover, Command::Retire(first))?;
    assert_eq!([keepers(&world, "raw/0"), keepers(&world, "raw/1")], [None, None]);
    Ok(())
}

#[test]
fn a_name_that_is_stored_twice_is_one_dataset_in_memory_and_stowed() -> Outcome {
    let (mut world, nodes @ [_, lander, _]) = drained_and_cut_off("")?;
    world.put_now(lander, "raw/0", 200 * MB)?;
    world.connect_all(&nodes, FAST);
    for in_memory in [2, 0] {
        assert!(world.wait_for(9 * HOUR, |it| inspect(it, lander).items_in_memory() == in_memory)?);
        let mut firsts = Vec::new();
        let catalog = inspect(&world, lander).catalog();
        catalog.visit(&BTreeSet::new(), &["raw/".into()], |_, is_first| firsts.push(is_first));
        assert_eq!(firsts, [true, false]);
        assert_eq!(catalog.count(&BTreeSet::new(), &["raw/".into()]), 1);
        assert_eq!(catalog.count(&["raw/0".into()].into(), &[]), 1);
    }
    Ok(())
}

#[test]
fn stowed_cache_is_room_for_a_put() -> Outcome {
    let script = Script::new().rovers(1, "1 GB").nodes("lander", 1, "storage = '1 GB'\nslots = 1");
    let mut world = script.nodes("archive", 2, "storage = '100 GB'").start();
    let nodes @ [lander, ..] = world.ids(["lander-1", "archive-1", "archive-2"]);
    world.connect_all(&nodes, FAST);
    (0..8).try_for_each(|k| world.put_now(lander, &format!("old/{k}"), 100 * MB))?;
    world.run_for(4 * HOUR)?;
    let node = inspect(&world, lander);
    assert_eq!((node.items_in_memory(), holders(&world, "old/0")), (0, 3));
    let fits = |size| node.room_to_put("new", size) >= size;
    assert_eq!([300 * MB, 900 * MB, 1_000 * MB].map(fits), [true, true, false]);
    world.put_now(lander, "new", 900 * MB)?;
    audited(world);
    Ok(())
}

fn chain<const N: usize>(names: [&str; N]) -> (Simulation, [NodeId; N]) {
    let mut world = Script::new().rovers(3, "1 GB").landers(2).start();
    let nodes = world.ids(names);
    for pair in nodes.windows(2) {
        world.connect(pair[0], pair[1], FAST);
    }
    (world, nodes)
}

#[test]
fn data_drains_along_a_chain_of_rovers_that_restart_all_the_time() -> Outcome {
    drain_over_restarts(0)
}

#[test]
fn it_does_so_though_each_restart_sets_their_wall_clocks_back() -> Outcome {
    drain_over_restarts(-90 * MINUTE as i64)
}

fn drain_over_restarts(by_ms: i64) -> Outcome {
    let (mut world, [rovers @ .., lander]) = chain(["rover-1", "rover-2", "rover-3", "lander-1"]);
    world.put_now(rovers[0], "raw/0", MB)?;
    for _ in 0..12 {
        world.run_for(90 * MINUTE)?;
        for &it in &rovers {
            world.inject(it, FaultKind::ClockJump { by_ms });
            world.inject(it, FaultKind::Crash { lasting: MINUTE });
        }
    }
    assert_eq!(inspect(&world, lander).datasets("raw/0").len(), 1);
    audited(world);
    Ok(())
}

#[test]
fn data_that_is_put_on_a_lander_crosses_rovers_to_the_other() -> Outcome {
    let (mut world, [first, .., second]) =
        chain(["lander-1", "rover-1", "rover-2", "rover-3", "lander-2"]);
    world.put_now(first, "raw/0", MB)?;
    world.run_for(12 * HOUR)?;
    let keepers = BTreeSet::from_iter(inspect(&world, first).datasets("raw/0")[0].keepers.clone());
    assert_eq!(keepers, [first, second].into());
    audited(world);
    Ok(())
}

#[test]
fn data_crosses_a_lander_that_meets_the_other_only_by_way_of_a_rover() -> Outcome {
    let (mut world, [maker, first, _, second]) =
        chain(["rover-1", "lander-1", "rover-2", "lander-2"]);
    world.put_now(maker, "raw/0", MB)?;
    world.run_for(12 * HOUR)?;
    let keepers = BTreeSet::from_iter(inspect(&world, first).datasets("raw/0")[0].keepers.clone());
    assert_eq!(keepers, [first, second].into());
    audited(world);
    Ok(())
}

/// A cut-off rover is given a plan that reads `raw/0`, which the landers have released and deleted.
fn plan_after_a_release(holder: &str) -> Result<bool, Box<dyn std::error::Error>> {
    let plan = "name = 'late'\n[[tasks]]\nname = 'out/0'\nkind = 'work'\ninputs = ['raw/0', 'last']\n\
        runtime = '10s'\noutput_size = '1 kB'\ndeadline = '9h'\nnear = 'rover-1'";
    let mut world = (Script::new().rovers(2, "1 GB").landers(2).file("late.toml", plan))
        .with("[[submit]]\nat = '40m'\nnode = 'rover-1'\nplan = 'late.toml'")
        .with(&release("1h", "lander-1", "raw/"))
        .start();
    let nodes @ [home, _, first, second] =
        world.ids(["rover-1", "rover-2", "lander-1", "lander-2"]);
    let [holder] = world.ids([holder]);
    world.connect_all(&[first, second], FAST);
    if holder != first {
        world.connect(holder, first, FAST);
    }
    world.put_now(holder, "raw/0", MB)?;
    world.run_until(HOUR / 2)?;
    world.cut_all(&nodes);
    world.connect(first, second, FAST);
    world.run_until(2 * HOUR)?;
    if holder != first {
        world.squeeze(&nodes)?;
    }
    assert_eq!(holders(&world, "raw/0"), if holder == first { 2 } else { 1 });
    world.connect(home, first, FAST);
    world.run_for(MINUTE)?;
    world.connect_all(&nodes, FAST);
    // Or the task could run before the copy is deleted.
    world.run_for(HOUR)?;
    world.put_now(home, "last", MB)?;
    world.run_for(9 * HOUR)?;
    Ok(world.audit().is_final("out/0"))
}

#[test]
fn a_plan_that_the_keepers_hear_of_too_late_gets_any_copy_that_is_left() -> Outcome {
    assert!(plan_after_a_release("rover-2")?);
    Ok(())
}

#[test]
fn a_plan_that_the_keepers_hear_of_too_late_runs_though_they_had_the_only_copies() -> Outcome {
    assert!(plan_after_a_release("lander-1")?, "its input is gone");
    Ok(())
}

/// A lander loses its disk, and the cut-off rover then evicts `raw/0` on its acknowledgment.
fn evicted_on_a_lost_copy() -> Setup<3> {
    let (mut world, nodes @ [rover, first, second]) = drained_and_cut_off("")?;
    world.cut(first, second);
    world.inject(first, FaultKind::Wipe { lasting: MINUTE });
    world.run_for(HOUR)?;
    world.put_now(rover, "raw/1", 900 * MB)?;
    world.run_for(HOUR)?;
    Ok((world, nodes))
}

#[test]
fn a_copy_that_was_deleted_on_the_word_of_a_wiped_node_is_made_good_at_its_next_contact() -> Outcome
{
    let (mut world, [_, first, second]) = evicted_on_a_lost_copy()?;
    world.connect(first, second, FAST);
    assert!(world.wait_for(5 * MINUTE, |world| holders(world, "raw/0") == 2)?);
    audited(world);
    Ok(())
}

/// Two rovers that meet no lander take 80% of what their disks hold. Gives the number of puts refused.
fn refused_in_a_long_cut(are_linked: bool) -> usize {
    let mut world = Script::new().rovers(2, "1 GB").landers(2).start();
    let rovers = world.ids(["rover-1", "rover-2"]);
    world.connect_all(if are_linked { &rovers } else { &[] }, FAST);
    let refused = (0..40).filter(|k| {
        world.run_for(4 * HOUR).unwrap();
        world.put_now(rovers[k % 2], &format!("raw/{k}"), 40 * MB).is_err()
    });
    refused.count()
}

#[test]
fn rovers_that_meet_nobody_take_all_that_their_disks_hold() {
    assert_eq!(refused_in_a_long_cut(false), 0);
}

/// Two rovers have 40 frames each, the same, and then a contact with a lander each that has time for
/// about half. Gives how many frames crossed to both landers, and to neither.
fn sent_twice_and_never() -> Result<[usize; 2], Box<dyn std::error::Error>> {
    let mut world = Script::new().rovers(2, "64 GB").landers(2).start();
    let [one, two, near, far] = world.ids(["rover-1", "rover-2", "lander-1", "lander-2"]);
    world.connect(one, two, FAST);
    (0..40).try_for_each(|k| world.put_now(one, &format!("raw/{k}"), 100 * MB))?;
    world.run_for(2 * HOUR)?;
    world.cut(one, two);
    world.connect(one, near, FAST);
    world.connect(two, far, FAST);
    world.run_for(7 * MINUTE)?;
    let has = |node, k| world.node(node).is_some_and(|it| it.locate(&format!("raw/{k}")).is_some());
    let on = |count| {
        (0..40).filter(|&k| [near, far].iter().filter(|&&it| has(it, k)).count() == count).count()
    };
    Ok([on(2), on(0)])
}

mod known_issues {
    #[test]
    #[should_panic(expected = "crossed twice")]
    fn two_keepers_whose_links_are_short_send_different_frames() {
        let [twice, never] = super::sent_twice_and_never().unwrap();
        assert!(twice.min(never) <= 4, "{twice} crossed twice while {never} waited");
    }

    #[test]
    #[should_panic(expected = "second copies took the room")]
    fn a_team_takes_all_the_raw_data_that_one_copy_would_fit() {
        assert_eq!(super::refused_in_a_long_cut(true), 0, "second copies took the room");
    }

    #[test]
    #[should_panic(expected = "one copy is left")]
    fn no_copy_is_deleted_on_the_word_of_a_node_that_has_lost_its_disk() {
        let (world, _) = super::evicted_on_a_lost_copy().unwrap();
        assert_eq!(super::holders(&world, "raw/0"), 2, "one copy is left");
    }
}
