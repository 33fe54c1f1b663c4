//! Nodes whose runs are unsure, and whose outputs are sometimes cut. The audit fails any run in
//! which a cut output is accepted.

use corvid_core::time::HOUR;
use corvid_sim::{Options, Script, Simulation};

use crate::{FAST, Outcome, audited};

const TASKS: u32 = 200;

#[test]
fn no_cut_output_is_accepted_whether_one_node_can_run_the_tasks_or_all() -> Outcome {
    for nodes in ["", "nodes = ['rover-1']"] {
        let block = |name, inputs| {
            format!(
                "[[tasks]]\nname = '{name}/{{i}}'\neach = {{ i = '1..{TASKS}' }}\nkind = 'work'\n\
                 inputs = [{inputs}]\nruntime = '20s'\noutput_size = '1 kB'\ndeadline = '9h'\n{nodes}\n"
            )
        };
        let plan = block("mesh", "") + &block("map", "'mesh/{i}'");
        let unsure = (1..=5).map(|rover| (format!("rover-{rover}"), 0.05)).collect();
        let script = Script::new().rovers(5, "64 GB").nodes("archive", 2, "storage = '1 TB'");
        let options = Options { unsure, ..Options::default() };
        let mut world = script.submit("rover-1", &plan).start_with(options);
        world.connect_all(&Vec::from_iter(world.scenario().fleet.ids()), FAST);
        let names = || (1..=TASKS).flat_map(|i| [format!("mesh/{i}"), format!("map/{i}")]);
        let is_done = |world: &Simulation| names().all(|name| world.audit().is_final(&name));
        assert!(world.wait_for(24 * HOUR, is_done)?, "on {nodes:?}");
        assert!(names().all(|name| world.audit().runners(&name).len() >= 2));
        assert!(names().any(|name| world.audit().was_flagged(&name)), "no output was cut");
        audited(world);
    }
    Ok(())
}
