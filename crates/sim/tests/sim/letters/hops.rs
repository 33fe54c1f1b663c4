//! Nodes that are several hops apart by letter, so that their news of each other is always old.

use corvid_core::ids::NodeId;
use corvid_core::io::Command;
use corvid_core::time::{HOUR, MINUTE, Millis};
use corvid_formats::scenario::FaultKind;
use corvid_sim::swarm::Case;
use corvid_sim::{Script, Simulation};

use super::{DAY, LIGHT_TIME, Sky, has, tasks};
use crate::{FAST, MB, Outcome, audited};

/// By then the cut of the second hour has faded from what is usual.
const SETTLED: Millis = 2 * DAY;

/// Two landers and rovers 1 and 2 are together. Rover-3 is one hop from rover-2, and rover-4 one more.
/// All met in the first hour, and so can tell how long news of the others has been in the post.
fn drifted_apart() -> Script {
    let nodes = ["lander-2", "lander-1", "rover-1", "rover-2", "rover-3", "rover-4"];
    let mut sky = Sky::default();
    for (k, node) in nodes.into_iter().enumerate().skip(1) {
        for other in &nodes[..k] {
            sky = sky.row((0, HOUR), [other, node], [20_000_000; 2], 0);
        }
        let delay = if k < 4 { 0 } else { LIGHT_TIME };
        sky = sky.row((2 * HOUR, 3 * DAY), [nodes[k - 1], node], [20_000_000; 2], delay);
    }
    Script::new().silence("3h").rovers(4, "64 GB").landers(2).file("contacts.csv", &sky.file())
}

fn settled(script: Script) -> (Simulation, [NodeId; 2]) {
    let mut world = script.start();
    world.run_until(SETTLED).unwrap();
    let ends = world.ids(["lander-1", "rover-4"]);
    (world, ends)
}

#[test]
fn a_pin_is_met_over_two_hops_by_letter() -> Outcome {
    let (mut world, [near, far]) = settled(drifted_apart());
    world.put_now(near, "map", MB)?;
    world.run_for(HOUR)?;
    world.command(far, Command::Pin { node: far, names: vec!["map".into()], keep: true })?;
    assert!(world.wait_for(6 * HOUR, |world| has(world, far, "map"))?);
    audited(world);
    Ok(())
}

#[test]
fn a_result_is_delivered_over_two_hops_by_letter() -> Outcome {
    let task = "[[tasks]]\nname = 'out'\nkind = 'work'\ninputs = ['raw']\nnodes = ['lander-1']\n\
        deliver = ['rover-4']\nruntime = '10s'\noutput_size = '200 kB'\ndeadline = '3d'";
    let (mut world, [near, far]) = settled(drifted_apart().submit("lander-1", task));
    world.put_now(near, "raw", MB)?;
    assert!(world.wait_for(6 * HOUR, |world| has(world, far, "out"))?);
    audited(world);
    Ok(())
}

#[test]
fn the_swarms_pin_on_a_far_relay_is_met() {
    Case::new(3_002_700_015).run().unwrap();
}

#[test]
fn the_swarms_result_for_a_far_node_is_delivered() {
    Case::new(3_001_200_369).run().unwrap();
}

/// Six landers stand in a row, a hop by letter apart. Each restarts once in every `period`, in turn.
fn row_with_restarts_every(period: Millis, post_ends: Millis) -> Simulation {
    let names = [1, 2, 3, 4, 5, 6].map(|it| format!("lander-{it}"));
    let sky = names.windows(2).fold(Sky::default(), |sky, pair| {
        sky.row((0, post_ends), [&pair[0], &pair[1]], [20_000_000; 2], LIGHT_TIME)
    });
    let plan = format!("witnesses = {names:?}\n{}", tasks("out", "lander-1"));
    let script = Script::new().landers(6).file("contacts.csv", &sky.file());
    let mut world = script.submit("lander-1", &plan).start();
    for turn in 0..6 * 2 * DAY / period {
        world.run_for(period / 6).unwrap();
        world.inject(NodeId((turn % 6) as u16), FaultKind::Crash { lasting: MINUTE });
    }
    assert!(world.audit().was_saved("out/1"));
    world
}

fn accepted_with_restarts_every(period: Millis) -> u64 {
    audited(row_with_restarts_every(period, 3 * DAY)).accepted
}

/// A known issue. No term opens, as in seed 3001200334.
#[test]
#[should_panic(expected = "results wait for a term")]
fn witnesses_that_are_hops_apart_accept_though_each_restarts_every_two_hours() {
    assert_eq!(accepted_with_restarts_every(2 * DAY), 10);
    assert_eq!(accepted_with_restarts_every(2 * HOUR), 10, "results wait for a term");
}

/// All three must answer, and the near one restarts within each round trip to the far one.
#[test]
fn an_answer_counts_though_its_node_restarts_before_the_farthest_answer_comes() {
    let sky = Sky::default().row((0, DAY), ["lander-1", "lander-2"], [20_000_000; 2], 0).row(
        (0, DAY),
        ["lander-1", "lander-3"],
        [20_000_000; 2],
        LIGHT_TIME,
    );
    let witnesses = "witnesses = ['lander-1', 'lander-2', 'lander-3']";
    let plan = format!("{witnesses}\n{}", tasks("out", "lander-1"));
    let script = Script::new().landers(3).file("contacts.csv", &sky.file());
    let mut world = script.submit("lander-1", &plan).start();
    for _ in 0..24 {
        world.run_for(30 * MINUTE).unwrap();
        world.inject(NodeId(1), FaultKind::Crash { lasting: MINUTE });
    }
    assert_eq!(audited(world).accepted, 10, "results wait for a term");
}

/// After two days of proposals that failed, so many of the six come together. The rest are destroyed.
fn accepted_soon_after_a_meeting_of(survivors: usize) -> u64 {
    let mut world = row_with_restarts_every(2 * HOUR, 2 * DAY);
    world.run_for(HOUR).unwrap();
    let all = Vec::from_iter(world.scenario().fleet.ids());
    for &lost in &all[survivors..] {
        world.inject(lost, FaultKind::Destroy);
    }
    world.run_for(6 * HOUR).unwrap();
    world.connect_all(&all[..survivors], FAST);
    world.run_for(6 * HOUR).unwrap();
    audited(world).accepted
}

/// The pause between proposals must not go by the age of the dead node's last letter.
#[test]
fn linked_witnesses_accept_soon_though_one_that_wrote_letters_is_destroyed() {
    assert_eq!(accepted_soon_after_a_meeting_of(6), 10);
    assert_eq!(accepted_soon_after_a_meeting_of(5), 10, "results wait for a term");
}

/// As in seed 3002751057. By a wall clock that is a day ahead, every letter looks a day old.
#[test]
fn witnesses_accept_soon_after_their_restarts_end_though_one_has_a_wrong_clock() {
    for wrong in (0..6).map(NodeId) {
        let mut world = row_with_restarts_every(2 * HOUR, 4 * DAY);
        world.inject(wrong, FaultKind::ClockJump { by_ms: DAY as i64 });
        world.run_for(10 * MINUTE).unwrap();
        world.inject(wrong, FaultKind::Crash { lasting: MINUTE });
        let is_accepted = |world: &Simulation| world.audit().was_accepted("out/1");
        assert!(world.wait_for(12 * HOUR, is_accepted).unwrap(), "no term with {wrong:?} ahead");
    }
}

/// That witness gets no letter itself, and its only neighbour cannot outvote its clock.
#[test]
fn so_they_do_if_a_neighbour_passes_the_letters_news_on_to_it() {
    Case::new(3_002_751_057).run().unwrap();
}
