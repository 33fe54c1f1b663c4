//! A node that has no room to run a task does not keep it from the nodes that have.

use corvid_core::ids::NodeId;
use corvid_core::time::{HOUR, MINUTE};
use corvid_sim::{Script, Simulation};

use crate::{FAST, MB, Outcome, audited};

const TASKS: u32 = 20;

/// Two small rovers and three landers, all linked. The first rover has the tokens and their frames.
fn fleet_with(inputs: &str, output_size: &str) -> Result<(Simulation, Vec<NodeId>), String> {
    let plan = format!(
        "[[tasks]]\nname = \"t/{{i}}\"\neach = {{ i = \"1..{TASKS}\" }}\nkind = \"work\"\n\
         inputs = {inputs}\nruntime = \"10s\"\noutput_size = \"{output_size}\"\n\
         deadline = \"1d\"\nnear = \"rover-1\"\n"
    );
    let mut world = Script::new().rovers(2, "200 MB").landers(3).submit("lander-1", &plan).start();
    let nodes: Vec<_> = world.scenario().fleet.ids().collect();
    world.connect_all(&nodes, 10 * FAST);
    world.run_for(MINUTE).map_err(|error| error.to_string())?;
    for i in 1..=TASKS {
        world.put_now(nodes[0], &format!("raw/{i}"), MB).map_err(|error| error.to_string())?;
    }
    Ok((world, nodes))
}

/// The leases last three hours, so only the holder can have moved the tokens.
fn finishes_by_handoff(mut world: Simulation) -> Outcome {
    let all_final =
        |world: &Simulation| (1..=TASKS).all(|i| world.audit().is_final(&format!("t/{i}")));
    assert!(world.wait_for(HOUR, all_final)?);
    assert_eq!(audited(world).leases.claimed, 0);
    Ok(())
}

#[test]
fn a_task_whose_input_does_not_fit_goes_to_a_node_with_room() -> Outcome {
    let (mut world, nodes) = fleet_with(r#"["raw/{i}", "map"]"#, "10 kB")?;
    world.put_now(nodes[2], "map", 300 * MB)?;
    finishes_by_handoff(world)
}

#[test]
fn a_task_whose_output_does_not_fit_goes_to_a_node_with_room() -> Outcome {
    let (world, _) = fleet_with(r#"["raw/{i}"]"#, "300 MB")?;
    finishes_by_handoff(world)
}
