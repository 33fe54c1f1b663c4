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

/// A run stands for the outputs that were whole, though another was cut.
#[test]
fn an_output_that_was_cut_and_made_again_is_no_evidence_against_its_node_or_kind() -> Outcome {
    let plan = "[[tasks]]\nname = 't/{1..1000}'\nkind = 'work'\nruntime = '20s'\ndeadline = '2d'\n\
        nodes = ['rover-1', 'lander-1']\nnear = 'rover-1'\noutputs.cloud = { size = '1 kB' }\n\
        outputs.table = { size = '1 kB' }\noutputs.preview = { size = '1 kB' }";
    let options = Options { unsure: [("rover-1".into(), 0.2)].into(), ..Options::default() };
    let script = Script::new().rovers(1, "64 GB").landers(1);
    let mut world = script.submit("rover-1", plan).start_with(options);
    let [maker, checker] = world.ids(["rover-1", "lander-1"]);
    world.connect(maker, checker, FAST);
    world.run_for(24 * HOUR)?;
    let card = &world.node(checker).unwrap().ledger().card(checker).unwrap().value;
    let tally = card.kinds["work"].tallies[&maker];
    assert_eq!(tally.contradicted, 0, "{tally:?}");
    assert!(tally.agreed > 0, "{tally:?}");
    audited(world);
    Ok(())
}
