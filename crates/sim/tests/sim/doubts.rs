//! Checks that lack evidence: of results that their home no longer has, or by runs that are unsure.

use corvid_core::ids::{NodeId, TaskId};
use corvid_core::io::Command;
use corvid_core::ledger::trust::Ruling;
use corvid_core::time::{HOUR, SOL};
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Options, Script, Simulation, Varying};

use crate::{FAST, Outcome, audited};

/// Gives the only node that may run `t/1`, and the home. The result is released after six hours.
fn with_release(deadline: &str) -> (Simulation, [NodeId; 2]) {
    let plan = format!(
        "[[tasks]]\nname = 't/1'\nkind = 'work'\nruntime = '1m'\nnodes = ['rover-1']\n\
         output_size = '1 kB'\ndeadline = '{deadline}'"
    );
    let release = "[[release]]\nat = '6h'\nnode = 'lander-1'\nprefix = 't/'";
    let script = Script::new().rovers(1, "1 GB").landers(2);
    let mut world = script.submit("lander-1", &plan).with(release).start();
    let all @ [rover, home, _] = world.ids(["rover-1", "lander-1", "lander-2"]);
    world.connect_all(&all, FAST);
    (world, [rover, home])
}

#[test]
fn a_wrong_result_that_was_late_is_flagged_though_it_was_released() -> Outcome {
    let (mut world, [rover, home]) = with_release("1h");
    world.stand_still(rover, 5 * HOUR)?;
    world.run_until(3 * HOUR)?;
    world.inject(rover, FaultKind::StuckBit { share: 1.0, lasting: SOL });
    world.command(home, Command::Rule { node: rover, ruling: Ruling::Distrusted })?;
    world.run_until(9 * HOUR)?;
    assert!(world.audit().was_accepted("t/1") && !world.audit().was_flagged("t/1"));
    assert!(world.node(home).unwrap().locate("t/1").is_none());
    world.run_until(SOL)?;
    assert!(world.audit().was_flagged("t/1"), "it stands without a flag");
    audited(world);
    Ok(())
}

/// As in seed 2545020019. The plan is filed after two sols, long before its deadline.
#[test]
fn a_released_result_is_doubted_only_if_its_plan_was_not_filed_before_the_fault() -> Outcome {
    for (distrusted_at, is_doubted) in [(SOL, true), (4 * SOL, false)] {
        let (mut world, [rover, home]) = with_release("9 sol");
        world.run_until(distrusted_at)?;
        assert!(world.audit().was_accepted("t/1"));
        assert!(world.node(home).unwrap().locate("t/1").is_none());
        world.command(home, Command::Rule { node: rover, ruling: Ruling::Distrusted })?;

        let task = TaskId { plan: world.plan_id(0).unwrap(), index: 0 };
        for (span, is_in_doubt) in [(HOUR, is_doubted), (SOL, false)] {
            world.run_for(span)?;
            let view = world.node(home).unwrap().inspect(0);
            let seen = (view.is_in_doubt(task), view.results_in_doubt(rover));
            assert_eq!(seen, (is_in_doubt, is_in_doubt.into()), "at {distrusted_at} + {span}");
        }
        assert_eq!(world.audit().was_flagged("t/1"), is_doubted);
        audited(world);
    }
    Ok(())
}

/// As in seed 2345020031. An unsure run that differs shows nothing, so those that agree are no fair sample.
#[test]
fn a_kind_that_varies_gets_no_node_blamed_beside_nodes_whose_runs_are_unsure() -> Outcome {
    let plan = "[[tasks]]\nname = 't/{1..1000}'\nkind = 'work'\nruntime = '5s'\n\
                output_size = '1 kB'\ndeadline = '2 sol'";
    let varying = Varying { share: 0.3, only_on: None, by_processor: false };
    let mut world =
        Script::new().rovers(2, "64 GB").landers(1).submit("lander-1", plan).start_exactly(
            Options {
                varying: [("work".into(), varying)].into(),
                unsure: ["rover-2", "lander-1"].map(|it| (it.into(), 0.0)).into(),
                ..Options::default()
            },
        );
    let all @ [sure, _, home] = world.ids(["rover-1", "rover-2", "lander-1"]);
    world.connect_all(&all, FAST);
    let is_blamed = |it: &Simulation| it.node(home).unwrap().ledger().fault(sure).is_some();
    assert!(!world.wait_for(12 * HOUR, is_blamed)?, "a sound node is blamed");
    let card = &world.node(home).unwrap().ledger().card(sure).unwrap().value;
    assert!(card.has_differed());
    Ok(())
}
