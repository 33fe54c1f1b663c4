//! Connected nodes come to the same tokens and orders, whatever links them.

use corvid_core::ids::NodeId;
use corvid_core::io::{Command, Order, SizeLimits};
use corvid_core::time::HOUR;
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Options, Script, Simulation};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::{FAST, MB, Outcome, audited};

const LANDERS: usize = 12;
const ROVERS: usize = 8;

/// Links all nodes in one ring, with each rover between two others of either role.
fn ring(world: &mut Simulation, dice: &mut StdRng) -> Vec<NodeId> {
    let all = Vec::from_iter(world.scenario().fleet.ids());
    let mut ring = all[..LANDERS].to_vec();
    for &rover in &all[LANDERS..] {
        ring.insert(dice.random_range(0..ring.len()), rover);
    }
    for (k, &node) in ring.iter().enumerate() {
        world.connect(node, ring[(k + 1) % ring.len()], FAST);
    }
    ring
}

fn play(seed: u64) -> Outcome {
    let mut dice = StdRng::seed_from_u64(seed);
    let (home, site) = (dice.random_range(1..=LANDERS), dice.random_range(1..=ROVERS));
    let task = format!(
        "[[tasks]]\nname = 't'\nkind = 'work'\ninputs = ['raw/a']\nnear = 'rover-{site}'\n\
         runtime = '10s'\noutput_size = '1 kB'\ndeadline = '6h'"
    );
    let script = Script::new().seed(seed).silence("8h").landers(LANDERS as u32);
    let script = script.rovers(ROVERS as u32, "64 GB").submit(&format!("lander-{home}"), &task);
    let limits = SizeLimits { basin_nodes: 6, ..SizeLimits::default() };
    let mut world = script.start_with(Options { limits, ..Options::default() });
    let ring = ring(&mut world, &mut dice);
    world.run_for(4 * HOUR)?;

    // What is left is a row, whose ends take each other for neighbours.
    let gap = dice.random_range(1..ring.len());
    world.cut(ring[gap - 1], ring[gap]);
    let (plan, tasks) = (world.plan_id(0).unwrap(), std::iter::once(0..1).collect());
    let [home, site] = world.ids([&format!("lander-{home}"), &format!("rover-{site}")]);
    world.command(home, Command::Order { plan, tasks, order: Order::Cancel })?;
    world.put_now(*ring.choose(&mut dice).unwrap(), "raw/other", MB)?;
    world.run_for(HOUR)?;
    world.put_now(site, "raw/a", MB)?;
    world.run_for(12 * HOUR)?;

    assert_eq!(world.audit().runners("t"), [], "a cancelled task ran under seed {seed}");
    let node = |id| world.node(id).unwrap();
    for &id in &ring {
        assert!(node(id).tokens().shards == node(home).tokens().shards, "{id:?} under seed {seed}");
        let view = node(id).inspect(0);
        let is_silent = |other| other != id && view.heard(other).is_none_or(|ago| ago > 4 * HOUR);
        let gone = ring.iter().find(|&&other| is_silent(other));
        assert_eq!(gone, None, "{id:?} misses a linked node under seed {seed}");
    }
    audited(world);
    Ok(())
}

#[test]
fn a_ring_of_landers_and_rovers_agrees_after_a_link_ends_for_good() -> Outcome {
    (0..6).try_for_each(play)
}

#[test]
fn a_far_node_that_is_cut_off_for_days_runs_no_task_that_was_cancelled_before() -> Outcome {
    let mut chain = super::Chain::with_tasks(&[super::LOCAL]);
    chain.world.run_for(2 * HOUR)?;
    let (plan, tasks) = (chain.world.plan_id(0).unwrap(), std::iter::once(0..1).collect());
    chain.world.command(chain.landers[0], Command::Order { plan, tasks, order: Order::Cancel })?;
    chain.world.run_for(HOUR)?;
    chain.world.cut(chain.landers[6], chain.landers[7]);
    chain.world.run_for(HOUR)?;
    chain.world.put_now(chain.rovers[8], "raw/a", MB)?;
    chain.world.run_for(60 * HOUR)?;
    assert_eq!(chain.world.audit().runners("t"), []);
    Ok(())
}

#[test]
fn a_far_host_claims_the_task_of_a_lost_one() -> Outcome {
    let task = "name = 't'\ninputs = ['raw/a']\nnear = 'rover-2'\nnodes = ['rover-2', 'rover-9']";
    let mut chain = super::Chain::with_tasks(&[(1, task)]);
    let holder = chain.rovers[1];
    chain.world.stand_still(holder, 10 * HOUR)?;
    chain.world.put_now(holder, "raw/a", MB)?;
    chain.world.run_for(3 * HOUR)?;
    chain.world.inject(holder, FaultKind::Destroy);
    chain.world.command(chain.landers[0], Command::Retire(holder))?;
    assert!(chain.world.wait_for(72 * HOUR, |world| world.audit().is_final("t"))?, "it never runs");
    assert_eq!(chain.world.audit().runners("t"), [chain.rovers[8]]);
    Ok(())
}
