//! What is intact in the last copy of a rotten pack stays readable.

use corvid_core::io::Command;
use corvid_core::time::{HOUR, MINUTE};
use corvid_formats::scenario::FaultKind;
use corvid_sim::Script;

use crate::{FAST, Outcome, audited};

#[test]
fn a_lone_node_that_takes_over_announces_the_results_that_it_has_salvaged() -> Outcome {
    let plan = "[[tasks]]\nname = 'out/{i}'\neach = { i = '1..40' }\nkind = 'work'\n\
                runtime = '1s'\noutput_size = '1 kB'\ndeadline = '1 sol'\nnodes = ['rover-1']";
    let mut world = Script::new().rovers(1, "64 GB").landers(2).submit("lander-1", plan).start();
    let all @ [_, _, heir] = world.ids(["rover-1", "lander-1", "lander-2"]);
    world.connect_all(&all, FAST);
    world.run_for(20 * MINUTE)?;
    // With no peer in reach, what it salvages stays in a pack that is open.
    world.cut_all(&all);
    world.run_for(50 * HOUR)?;
    world.inject(heir, FaultKind::Rot { share: 0.2 });
    world.run_for(7 * HOUR)?;
    world.command(heir, Command::TakeOver(world.plan_id(0).ok_or("no plan")?))?;
    world.run_for(MINUTE)?;
    let is_salvaged = |i| {
        let (name, audit) = (format!("out/{i}"), world.audit());
        world.node(heir).is_some_and(|node| node.locate(&name).is_some())
            && audit.packs_of(&name).into_iter().all(|pack| !audit.holders(pack).contains(&heir))
    };
    assert!((1..=40).any(is_salvaged));
    audited(world);
    Ok(())
}
