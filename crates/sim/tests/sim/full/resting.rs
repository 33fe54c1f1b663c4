//! With no fault and no new data, copy tokens come to rest, however full the nodes are.

use corvid_audit::evidence::Evidence;
use corvid_core::ids::{Hash, NodeId};
use corvid_core::io::Notice;
use corvid_core::time::{HOUR, MINUTE};
use corvid_sim::swarm::Case;
use corvid_sim::{Script, Simulation};

use crate::{FAST, MB, audited};

/// Puts so many frames on the first nodes in turn. Gives how many copy tokens are taken in the twelfth hour.
fn tokens_taken_at_rest(mut world: Simulation, makers: u16, frames: u16) -> usize {
    for i in 0..frames {
        // A full rover may refuse it.
        _ = world.put_now(NodeId(i % makers), &format!("raw/{i}"), 10 * MB);
        world.run_for(MINUTE).unwrap();
    }
    world.run_until(11 * HOUR).unwrap();
    world.take_evidence();
    world.run_for(HOUR).unwrap();
    let evidence = world.take_evidence();
    audited(world);
    evidence.iter().filter(|it| matches!(it.2, Evidence::Told(Notice::Keeps { .. }))).count()
}

#[test]
fn copy_tokens_come_to_rest_on_cramped_rovers_while_the_landers_are_full() {
    for storage in ["64 GB", "300 MB"] {
        let script = Script::new().silence("3h").rovers(4, storage);
        let mut world = script.nodes("lander", 2, "storage = '60 MB'\nslots = 1").start();
        for (a, b) in [(0, 1), (1, 2), (2, 3), (0, 2), (3, 0), (3, 4), (1, 4), (4, 5)] {
            world.connect(NodeId(a), NodeId(b), FAST / 2);
        }
        assert_eq!(tokens_taken_at_rest(world, 4, 30), 0, "tokens go round");
    }
}

/// Three to six rovers and up to three other nodes, with disks of any size, on a tree and three more links.
fn tokens_taken_in_fleet(seed: u64) -> usize {
    let mut draws = 0;
    let mut below = |bound: u16| {
        draws += 1;
        u16::from(Hash::of(format!("{seed} {draws}").as_bytes()).0[0]) % bound
    };
    let (rovers, others) = (3 + below(4), below(4));
    let mut node = |index: u16| {
        let role = ["lander", "lander", "relay", "archive"][usize::from(below(4))];
        let role = if index < rovers { "rover" } else { role };
        let storage = [100, 200, 300, 400, 2_000][usize::from(below(5))];
        format!("name = 'n{index}'\nrole = '{role}'\nstorage = '{storage} MB'\nslots = 0\n")
    };
    let rest = String::from_iter((1..rovers + others).map(|it| format!("[[node]]\n{}", node(it))));
    let keys = format!("storage = '300 MB'\nslots = 0\n{rest}");
    let mut world = Script::new().silence("3h").nodes("rover", 1, &keys).start();
    let nodes = rovers + others;
    let mut links = std::collections::BTreeSet::new();
    for node in (1..nodes).chain([nodes - 1, nodes / 2, 2]) {
        links.insert((node, below(node)));
    }
    for (a, b) in links {
        world.connect(NodeId(a), NodeId(b), FAST);
    }
    let frames = 20 + below(60);
    tokens_taken_at_rest(world, rovers, frames)
}

#[test]
fn they_do_in_any_small_fleet() {
    let seeds = if std::env::var_os("CORVID_DEEP").is_some() { 300 } else { 24 };
    let taken = (0..seeds).map(|seed| (seed, tokens_taken_in_fleet(seed)));
    assert_eq!(Vec::from_iter(taken.filter(|it| it.1 > 0)), [], "tokens go round");
}

/// Each rover had no room, and took the others to have the little that they had last told of.
#[test]
fn results_do_not_go_round_on_old_news_of_room() {
    Case::new(2_345_150_020).run().unwrap();
}
