//! A chain of tasks moves as a whole.

use corvid_core::ids::NodeId;
use corvid_core::time::{HOUR, MINUTE};
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Script, Simulation};

use super::{everyone, take_frames};
use crate::{FAST, MB, Outcome, SLOW, audited};

/// Step `t/{step}/{chain}` takes a minute, and reads the step before. `inputs` may add `raw/STEP`.
fn chains(count: u32, depth: u32, inputs: &str) -> String {
    let block = |step: u32| {
        let raw = inputs.replace("STEP", &step.to_string());
        let before = if step > 1 { format!("'t/{}/{{c}}'", step - 1) } else { String::new() };
        format!(
            "[[tasks]]\nname = 't/{step}/{{c}}'\neach = {{ c = '1..{count}' }}\nkind = 'work'\n\
             inputs = [{raw}{before}]\nruntime = '60s'\noutput_size = '10 kB'\n\
             deadline = '1d'\nnear = 'rover-1'\n"
        )
    };
    (1..=depth).map(block).collect()
}

fn names(count: u32, depth: u32) -> impl Iterator<Item = String> {
    (1..=depth).flat_map(move |step| (1..=count).map(move |chain| format!("t/{step}/{chain}")))
}

fn runs_on(world: &Simulation, node: NodeId, count: u32, depth: u32) -> usize {
    names(count, depth).filter(|name| world.audit().runners(name).contains(&node)).count()
}

fn pair(plan: &str) -> (Simulation, [NodeId; 2]) {
    let world = Script::new().rovers(2, "64 GB").submit("rover-1", plan).start();
    let nodes = world.ids(["rover-1", "rover-2"]);
    (world, nodes)
}

fn meet(world: &mut Simulation, [a, b]: [NodeId; 2], bps: u64, minutes: u64) -> Outcome {
    world.connect(a, b, bps);
    world.run_for(minutes * MINUTE)?;
    world.cut(a, b);
    Ok(())
}

#[test]
fn one_short_contact_hands_over_whole_chains() -> Outcome {
    for inputs in ["", "'raw/STEP', "] {
        let (mut world, nodes) = pair(&chains(8, 30, inputs));
        take_frames(&mut world, nodes[0], 30, MB)?;
        meet(&mut world, nodes, FAST, 3)?;
        world.run_for(3 * HOUR)?;
        let [kept, handed] = nodes.map(|node| runs_on(&world, node, 8, 30));
        assert!(handed >= 60 && kept + handed == 240, "{kept} and {handed} with [{inputs}]");
        audited(world);
    }
    Ok(())
}

#[test]
fn a_lone_chain_stays_where_it_is() -> Outcome {
    let (mut world, nodes) = pair(&chains(1, 60, ""));
    meet(&mut world, nodes, FAST, 62)?;
    assert_eq!(nodes.map(|node| runs_on(&world, node, 1, 60)), [60, 0]);
    Ok(())
}

#[test]
fn steps_whose_frames_come_later_follow_their_chain() -> Outcome {
    let (mut world, nodes) = pair(&chains(8, 30, "'raw/STEP/{c}', "));
    for steps in [1..=15, 16..=30] {
        for (step, chain) in steps.flat_map(|step| (1..=8).map(move |chain| (step, chain))) {
            world.put_now(nodes[0], &format!("raw/{step}/{chain}"), MB)?;
        }
        meet(&mut world, nodes, FAST, 5)?;
    }
    world.run_for(3 * HOUR)?;
    let [kept, handed] = nodes.map(|node| runs_on(&world, node, 8, 30));
    assert!(handed >= 60 && kept + handed == 240, "{kept} and {handed}");
    audited(world);
    Ok(())
}

#[test]
fn a_step_does_not_follow_if_its_input_takes_longer_to_send_than_to_use() -> Outcome {
    let (mut world, nodes) = pair(&chains(40, 3, "'raw/STEP/{c}', "));
    for (step, size) in [(1, 1000), (2, 1000), (3, 40 * MB)] {
        for chain in 1..=40 {
            world.put_now(nodes[0], &format!("raw/{step}/{chain}"), size)?;
        }
    }
    meet(&mut world, nodes, SLOW, 180)?;
    let handed = runs_on(&world, nodes[1], 40, 2);
    assert!(handed > 20, "{handed} light steps were handed on");
    Ok(())
}

#[test]
fn a_lost_rover_holds_up_the_rest_of_a_chain_only_briefly() -> Outcome {
    let plan = chains(8, 30, "'raw/STEP/{c}', ");
    let mut world = Script::new().rovers(2, "64 GB").landers(3).submit("rover-1", &plan).start();
    let nodes = everyone(&world);
    for step in 1..=30 {
        for chain in 1..=8 {
            world.put_now(nodes[0], &format!("raw/{step}/{chain}"), MB)?;
        }
        if step == 15 {
            meet(&mut world, [nodes[0], nodes[1]], FAST, 5)?;
            assert!(runs_on(&world, nodes[1], 8, 30) > 0);
            world.inject(nodes[1], FaultKind::Destroy);
        }
    }
    world.connect_all(&[&nodes[..1], &nodes[2..]].concat(), FAST);
    world.run_for(8 * HOUR)?;
    assert!(names(8, 30).all(|name| world.audit().is_final(&name)));
    audited(world);
    Ok(())
}

#[test]
fn a_chain_of_results_alone_is_claimed_at_once() -> Outcome {
    let script = Script::new().rovers(1, "64 GB").landers(3);
    let mut world = script.submit("lander-1", &chains(1, 100, "")).start();
    let nodes = everyone(&world);
    world.connect_all(&nodes, FAST);
    world.run_for(10 * MINUTE)?;
    world.inject(nodes[0], FaultKind::Destroy);
    assert!(world.wait_for(8 * HOUR, |world| world.audit().is_final("t/100/1"))?);
    assert!(audited(world).leases.claimed > 0);
    Ok(())
}

#[test]
fn a_throttled_rover_hands_on_chains_whose_later_steps_are_far_longer() -> Outcome {
    let (mut world, nodes) = pair(&chains(2, 3, "'raw/STEP', ").replacen("60s", "1s", 1));
    world.run_for(MINUTE)?;
    world.stand_still(nodes[0], HOUR)?;
    take_frames(&mut world, nodes[0], 3, MB)?;
    meet(&mut world, nodes, FAST, 20)?;
    assert_eq!(nodes.map(|node| runs_on(&world, node, 2, 3)), [0, 6]);
    Ok(())
}
