//! Faults that similar systems have had, each told as a short script.

use corvid_core::ids::{NodeId, TaskId};
use corvid_core::io::{Command, Order, Refusal};
use corvid_core::time::{HOUR, MINUTE, SECOND};
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Script, Simulation};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::{FAST, MB, Outcome, SLOW, audited};

const THREE: [&str; 3] = ["rover-1", "rover-2", "rover-3"];

/// Puts raw data on the node until it refuses.
fn fill(world: &mut Simulation, node: NodeId) -> Outcome {
    for count in 0..1_000 {
        match world.put_now(node, &format!("raw/filler/{}/{count}", node.0), 20 * MB) {
            Ok(()) => world.run_for(SECOND)?,
            Err(Refusal::Full { .. }) => return Ok(()),
            Err(other) => return Err(other.into()),
        }
    }
    Err("the disk never filled".into())
}

fn holders(world: &Simulation, name: &str) -> Vec<NodeId> {
    let packs = world.audit().packs_of(name);
    packs.iter().flat_map(|&pack| world.audit().holders(pack)).copied().collect()
}

/// Three rovers that each hold `raw/shared` and know that the others do, and are then cut apart.
fn three_copies(seed: u64) -> Result<(Simulation, [NodeId; 3]), Box<dyn std::error::Error>> {
    let mut world = Script::new().seed(seed).rovers(3, "1 GB").start();
    let nodes = world.ids(THREE);
    world.put_now(nodes[0], "raw/shared", 100 * MB)?;
    world.connect_all(&nodes, FAST);
    for node in nodes {
        world.command(node, Command::Fetch(vec!["raw/shared".into()]))?;
    }
    assert!(world.wait_for(HOUR, |world| holders(world, "raw/shared").len() == 3)?);
    world.run_for(5 * MINUTE)?;
    world.cut_all(&nodes);
    Ok((world, nodes))
}

#[test]
fn three_holders_that_fill_up_at_once_leave_two_copies() -> Outcome {
    let (mut world, nodes) = three_copies(1)?;
    nodes.into_iter().try_for_each(|node| fill(&mut world, node))?;
    assert_eq!(holders(&world, "raw/shared").len(), 2);
    audited(world);
    Ok(())
}

#[test]
fn a_deleter_that_wakes_after_a_day_leaves_two_copies() -> Outcome {
    for sleeper in 0..3 {
        let (mut world, mut nodes) = three_copies(2)?;
        nodes.rotate_left(sleeper);
        let [a, b, c] = nodes;
        world.inject(a, FaultKind::Pause { lasting: 24 * HOUR });
        world.connect(b, c, FAST);
        for node in [b, c] {
            fill(&mut world, node)?;
            world.inject(node, FaultKind::Crash { lasting: MINUTE });
        }
        assert!(world.wait_for(25 * HOUR, |world| world.is_awake(a))?);
        fill(&mut world, a)?;
        assert_eq!(holders(&world, "raw/shared").len(), 2);
        audited(world);
    }
    Ok(())
}

#[test]
fn a_repair_crosses_a_rover_that_is_full_of_what_the_lost_keeper_had() -> Outcome {
    for neighbour in ["lander-3", "rover-2"] {
        let mut world = Script::new().rovers(2, "1 GB").landers(3).start();
        let [rover, survivor, lost, far] =
            world.ids(["rover-1", "lander-1", "lander-2", neighbour]);
        world.put_now(survivor, "raw/only", 50 * MB)?;
        fill(&mut world, rover)?;
        world.connect(survivor, lost, FAST);
        world.run_for(HOUR)?;
        world.connect(survivor, rover, FAST);
        world.run_for(HOUR)?;
        world.inject(lost, FaultKind::Destroy);
        world.cut(survivor, rover);
        world.run_for(50 * HOUR)?;
        world.connect(survivor, rover, FAST);
        world.run_for(HOUR)?;
        assert_eq!(holders(&world, "raw/only"), [survivor]);
        world.connect(rover, far, FAST);
        assert!(
            world.wait_for(10 * HOUR, |world| holders(world, "raw/only").len() > 1)?,
            "{neighbour}"
        );
        audited(world);
    }
    Ok(())
}

#[test]
fn a_jammed_rover_sends_second_copies_away_from_the_lander_that_has_the_first() -> Outcome {
    let script = Script::new().rovers(2, "1 GB").landers(1);
    let mut world = script.nodes("archive", 1, "storage = \"8 TB\"\nslots = 0").start();
    let [near, far, lander, archive] = world.ids(["rover-1", "rover-2", "lander-1", "archive-1"]);
    fill(&mut world, near)?;
    (0..36).try_for_each(|k| world.put_now(far, &format!("raw/far/{k}"), 20 * MB))?;
    world.connect(near, lander, FAST);
    world.connect(far, archive, FAST);
    world.run_for(HOUR)?;
    world.connect(near, far, FAST);
    world.put_now(lander, "raw/only", 55 * MB)?;
    assert!(world.wait_for(24 * HOUR, |world| world.audit().was_saved("raw/only"))?);
    audited(world);
    Ok(())
}

/// The metadata that brings rover-2 level with rover-1, and how many contacts of this length it
/// takes. Rover-1 has given its tasks random deadlines, which no encoding makes small, and the
/// link is slow enough that a plan of modest size will do.
fn rejoin(contact_s: u64) -> Result<(u64, u32), Box<dyn std::error::Error>> {
    const TASKS: u32 = 600_000;
    let tasks = format!(
        "[[tasks]]\nname = \"t/{{i}}\"\neach = {{ i = \"1..{TASKS}\" }}\nkind = \"work\"\n\
         inputs = [\"raw/never\"]\nruntime = \"1s\"\noutput_size = \"1 kB\"\ndeadline = \"9d\"\n\
         near = \"rover-3\""
    );
    let mut world = Script::new().rovers(3, "64 GB").submit("rover-1", &tasks).start();
    let [a, b] = world.ids(["rover-1", "rover-2"]);
    world.connect(a, b, FAST);
    world.run_for(MINUTE)?;
    world.cut(a, b);
    let plan = world.plan_id(0).ok_or("the plan was not taken")?;
    let mut dice = SmallRng::seed_from_u64(1);
    for first in (0..TASKS).step_by(3) {
        let (tasks, deadline) = (first..first + 3, dice.random_range(0..u32::MAX).into());
        world.command(
            a,
            Command::Order { plan, tasks: vec![tasks], order: Order::Deadline(deadline) },
        )?;
    }
    world.run_for(MINUTE)?;

    let tokens = |world: &Simulation, id| world.node(id).expect("it is up").tokens();
    let before = world.metadata_bytes();
    for contacts in 1..=30 {
        world.connect(a, b, 16_000);
        world.run_for(contact_s * SECOND)?;
        world.cut(a, b);
        world.run_for(MINUTE)?;
        if tokens(&world, b).lacks(&tokens(&world, a)).is_none() {
            return Ok((world.metadata_bytes() - before, contacts));
        }
    }
    Err("thirty contacts were not enough".into())
}

#[test]
fn a_difference_that_needs_many_contacts_is_not_sent_again_in_each() -> Outcome {
    let (in_one, _) = rejoin(900)?;
    let (in_many, contacts) = rejoin(90)?;
    assert!(contacts >= 5, "the difference is too small for this test: {contacts} contacts");
    assert!(in_many < 2 * in_one, "{in_many} bytes in {contacts} contacts, and {in_one} in one");
    Ok(())
}

#[test]
fn a_killed_receiver_keeps_most_of_what_it_had() -> Outcome {
    let mut sent = Vec::new();
    for seed in 0..20 {
        let mut world = Script::new().seed(seed).rovers(2, "64 GB").start();
        let [a, b] = world.ids(["rover-1", "rover-2"]);
        world.put_now(a, "raw/large", 32 * MB)?;
        world.connect(a, b, 2_000_000);
        assert!(world.wait_for(HOUR, |world| world.payload_bytes() >= 16 * MB)?);
        world.inject(b, FaultKind::Crash { lasting: MINUTE });
        assert!(world.wait_for(HOUR, |world| world.audit().was_saved("raw/large"))?);
        sent.push(audited(world).payload_bytes);
    }
    // Most power cuts lose the unsynced end. One that garbles it costs the item, but only once.
    sent.sort_unstable();
    assert!(sent[10] <= 37 * MB && sent[19] <= 69 * MB, "{sent:?}");
    Ok(())
}

#[test]
fn small_items_put_during_eviction_all_read_back() -> Outcome {
    let mut world = Script::new().rovers(1, "500 MB").landers(2).start();
    let nodes @ [rover, ..] = world.ids(["rover-1", "lander-1", "lander-2"]);
    world.connect_all(&nodes, FAST);
    let names: Vec<_> = (0..5_000).map(|count| format!("raw/{count}")).collect();
    for name in &names {
        world.put_now(rover, name, 400_000)?;
        assert!(world.node(rover).is_some_and(|node| node.locate(name).is_some()));
        world.run_for(SECOND / 2)?;
    }
    world.run_for(10 * MINUTE)?;
    assert!(!holders(&world, &names[0]).contains(&rover), "nothing was evicted");
    let readable = |name: &String, id: NodeId| {
        let found = world.node(id).and_then(|node| node.locate(name));
        found.is_some_and(|(_, extent)| world.disk(id).can_read(&extent, true))
    };
    assert!(names.iter().all(|name| nodes.iter().filter(|&&id| readable(name, id)).count() >= 2));
    audited(world);
    Ok(())
}

fn on_rover(name: &str, runtime: &str) -> String {
    format!(
        "[[tasks]]\nname = \"{name}\"\nkind = \"work\"\ninputs = [\"raw/in\"]\nnear = \"rover-1\"\n\
         runtime = \"{runtime}\"\noutput_size = \"200 kB\"\ndeadline = \"2d\"\n"
    )
}

#[test]
fn a_completion_and_a_cancel_both_survive_a_cut() -> Outcome {
    let tasks = on_rover("x", "10m") + &on_rover("y", "5h");
    let mut world = Script::new()
        .nodes("rover", 1, "storage = \"64 GB\"\nslots = 2")
        .landers(3)
        .submit("lander-1", &tasks)
        .with("[[cancel]]\nat = \"20m\"\nnode = \"lander-1\"\nplan = \"plan-0\"\ntasks = [\"y\"]")
        .start();
    let [rover, landers @ ..] = world.ids(["rover-1", "lander-1", "lander-2", "lander-3"]);
    world.connect_all(&landers, FAST);
    world.connect(rover, landers[0], FAST);
    world.run_for(MINUTE)?;
    world.cut(rover, landers[0]);
    world.put_now(rover, "raw/in", MB)?;
    world.run_for(HOUR)?;

    world.connect(rover, landers[0], FAST);
    let settled =
        |world: &Simulation| world.audit().is_final("x") && !world.audit().runners("y").is_empty();
    assert!(world.wait_for(5 * MINUTE, settled)?);
    world.run_for(72 * HOUR)?;
    assert_eq!([world.audit().runners("x"), world.audit().runners("y")], [[rover], [rover]]);
    assert!(world.audit().packs_of("y").is_empty());
    audited(world);
    Ok(())
}

#[test]
fn a_handoff_cut_after_any_message_ends_with_one_owner() -> Outcome {
    const TASKS: u32 = 24;
    let tasks = on_rover("t/{i}", "30m") + &format!("each = {{ i = \"1..{TASKS}\" }}");
    for messages in 0.. {
        let mut world = Script::new().rovers(2, "64 GB").submit("rover-1", &tasks).start();
        let [a, b] = world.ids(["rover-1", "rover-2"]);
        world.put_now(a, "raw/in", MB)?;
        world.run_for(SECOND)?;
        let plan = world.plan_id(0).ok_or("the plan was not taken")?;
        let owners = |world: &Simulation, id| -> Vec<_> {
            let ledger = world.node(id).expect("it is up").ledger();
            (0..TASKS).map(|index| ledger.task(TaskId { plan, index })?.holder()).collect()
        };

        world.connect(a, b, SLOW);
        assert!(world.wait_for(HOUR, |world| world.messages_delivered() >= messages)?);
        world.cut(a, b);
        let (at_a, at_b) = (owners(&world, a), owners(&world, b));
        assert!(!at_a.iter().zip(&at_b).any(|owners| owners == (&Some(a), &Some(b))));
        world.run_for(MINUTE)?;
        world.connect(a, b, SLOW);
        world.run_for(5 * MINUTE)?;
        assert!(owners(&world, a).contains(&Some(b)), "cut after {messages}: no handoff");
        assert_eq!(owners(&world, a), owners(&world, b), "cut after {messages}");

        world.run_for(16 * HOUR)?;
        let report = audited(world);
        assert_eq!((report.on_time, report.most_runs), (TASKS.into(), 1), "cut after {messages}");
        if at_b.contains(&Some(b)) {
            break;
        }
    }
    Ok(())
}

#[test]
fn an_output_written_just_before_a_power_cut_becomes_saved() -> Outcome {
    // Each seed and delay puts the cut at another point between the write and the second copy.
    for (seed, delay) in (0..40).zip([0, 5, 12, 20, 40, 100, 500, 2_000].into_iter().cycle()) {
        let script = Script::new().seed(seed).rovers(2, "64 GB");
        let mut world = script.submit("rover-1", &on_rover("x", "10m")).start();
        let [a, b] = world.ids(["rover-1", "rover-2"]);
        world.put_now(a, "raw/in", MB)?;
        world.run_for(MINUTE)?;
        world.connect(a, b, SLOW);
        assert!(world.wait_for(HOUR, |world| world.audit().runners("x") == [a])?);
        world.run_for(delay)?;
        world.inject(a, FaultKind::Crash { lasting: MINUTE });
        assert!(world.wait_for(HOUR, |world| world.audit().was_saved("x"))?, "seed {seed}");
        audited(world);
    }
    Ok(())
}

#[test]
fn a_result_evicted_before_its_acceptance_comes_back() -> Outcome {
    let witnesses = "witnesses = [\"rover-{1..3}\", \"lander-1\"]\n".to_owned();
    let script = Script::new().rovers(3, "1 GB").landers(2);
    let plan = witnesses + &on_rover("x", "1m").replace("200 kB", "30 MB");
    let mut world = script.submit("rover-1", &plan).start();
    let nodes @ [home, ..] = world.ids(["rover-1", "lander-1", "lander-2", "rover-2", "rover-3"]);
    world.put_now(home, "raw/in", MB)?;
    world.connect_all(&nodes[..3], FAST);
    world.run_for(HOUR)?;
    world.cut_all(&nodes[..3]);
    fill(&mut world, home)?;
    assert!(world.audit().was_saved("x") && !holders(&world, "x").contains(&home));

    world.connect_all(&nodes, FAST);
    assert!(world.wait_for(HOUR, |world| world.audit().is_final("x"))?);
    audited(world);
    Ok(())
}

#[test]
fn a_rover_of_a_large_fleet_hears_of_a_distant_one_whether_or_not_that_holds_a_token() -> Outcome {
    let task = on_rover("x", "1m");
    let script = Script::new().rovers(126, "64 GB").landers(3);
    for script in [script.clone(), script.submit("lander-1", &task)] {
        let mut world = script.start();
        let chain = world.ids(["rover-1", "lander-2", "lander-1", "rover-2"]);
        for _ in 0..3 {
            for pair in chain.windows(2) {
                world.connect_all(pair, FAST);
                world.run_for(MINUTE)?;
                world.cut_all(pair);
            }
        }
        let heard = |by| world.node(by).expect("it is up").inspect(0).heard(chain[0]).is_some();
        assert_eq!([heard(chain[2]), heard(chain[3])], [true, true]);
        audited(world);
    }
    Ok(())
}

/// The second rover has too little room for the item, yet no rover has much more than the one before.
#[test]
fn a_chain_of_nearly_full_rovers_makes_way_for_a_second_copy() -> Outcome {
    let tight = "storage = '1 GB'\nslots = 1\nproduces = '400 MB'";
    let mut world = Script::new().nodes("rover", 12, tight).landers(2).start();
    let chain: Vec<_> = world.scenario().fleet.ids().collect();
    world.connect(chain[0], chain[1], FAST);
    for item in 0..10 {
        world.put_now(chain[0], &format!("raw/{item}"), 10 * MB)?;
        world.run_for(5 * MINUTE)?;
    }
    for pair in chain[1..].windows(2) {
        world.connect(pair[0], pair[1], FAST);
    }
    world.run_for(HOUR)?;
    world.put_now(chain[0], "raw/large", 50 * MB)?;
    assert!(world.wait_for(24 * HOUR, |world| world.audit().was_saved("raw/large"))?);
    audited(world);
    Ok(())
}
