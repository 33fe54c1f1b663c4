//! Tasks go where their bytes are, and a chain is not held up at each link.

use corvid_core::ids::NodeId;
use corvid_core::time::{HOUR, MINUTE, SECOND};
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Script, Simulation};

use crate::{FAST, MB, Outcome, audited};

fn block(name: &str, inputs: &[String], more: &str) -> String {
    format!(
        "[[tasks]]\nname = \"{name}\"\nkind = \"work\"\ninputs = {inputs:?}\nruntime = \"10s\"\n\
         output_size = \"10 kB\"\ndeadline = \"1d\"\n{more}\n"
    )
}

/// Rovers that are linked only to the landers.
fn around_landers(plan: &str) -> (Simulation, Vec<NodeId>) {
    let mut world = Script::new().rovers(8, "64 GB").landers(3).submit("lander-1", plan).start();
    let nodes: Vec<_> = world.scenario().fleet.ids().collect();
    world.connect_all(&nodes[8..], FAST);
    (world, nodes)
}

fn link(world: &mut Simulation, nodes: &[NodeId], up: bool) {
    for (&rover, &lander) in nodes[..8].iter().flat_map(|r| nodes[8..].iter().map(move |l| (r, l)))
    {
        if up { world.connect(rover, lander, 2_000_000) } else { world.cut(rover, lander) }
    }
}

#[test]
fn a_task_runs_where_most_of_its_bytes_are_whatever_the_order_of_its_inputs() -> Outcome {
    // The large input is one item or many, and the hint is absent, right or wrong.
    let (small, large) = ("raw/rover-1/{i}".to_owned(), "raw/rover-2/{i}/{1..PARTS}");
    for (parts, near) in [(1, ""), (40, ""), (1, "near = \"rover-2\""), (1, "near = \"rover-3\"")] {
        for large_first in [false, true] {
            let mut inputs = [small.clone(), large.replace("PARTS", &parts.to_string())];
            inputs.rotate_left(large_first.into());
            let more = format!("each = {{ i = \"1..20\" }}\n{near}");
            let (mut world, nodes) = around_landers(&block("t/{i}", &inputs, &more));
            for i in 1..=20 {
                world.put_now(nodes[0], &format!("raw/rover-1/{i}"), 1_000)?;
                for part in 1..=parts {
                    world.put_now(
                        nodes[1],
                        &format!("raw/rover-2/{i}/{part}"),
                        200 * MB / parts,
                    )?;
                }
            }
            link(&mut world, &nodes, true);
            let is_final = |world: &Simulation, i| world.audit().is_final(&format!("t/{i}"));
            // The large inputs would need an hour and a half.
            let done = world.wait_for(30 * MINUTE, |world| (1..=20).all(|i| is_final(world, i)))?;
            assert!(done, "{inputs:?} {near}");
            audited(world);
        }
    }
    Ok(())
}

/// A chain whose steps read data of two rovers in turn, under names that begin like this.
fn chain(steps: u32, start: &str) -> Result<(Simulation, Vec<NodeId>), Box<dyn std::error::Error>> {
    let raw = |step: u32| format!("{start}{}/{step}", step % 2 + 1);
    let step = |k: u32| {
        let inputs =
            Vec::from_iter([raw(k)].into_iter().chain((k > 0).then(|| format!("c/{}", k - 1))));
        block(&format!("c/{k}"), &inputs, "")
    };
    let (mut world, nodes) = around_landers(&(0..steps).map(step).collect::<String>());
    (0..steps).try_for_each(|k| world.put_now(nodes[k as usize % 2], &raw(k), 10_000))?;
    Ok((world, nodes))
}

#[test]
fn a_chain_that_would_cross_at_every_step_stays_on_one_node() -> Outcome {
    let (mut world, nodes) = chain(200, "raw/rover-")?;
    // Crossing takes a contact or two, and there are only twelve.
    for _ in 0..12 {
        link(&mut world, &nodes, true);
        world.run_for(90 * SECOND)?;
        link(&mut world, &nodes, false);
        world.run_for(HOUR / 2)?;
    }
    assert!(world.audit().is_final("c/199"));
    audited(world);
    Ok(())
}

#[test]
fn a_chain_that_does_cross_pays_seconds_for_it() -> Outcome {
    let (mut world, nodes) = chain(200, "camera-")?;
    link(&mut world, &nodes, true);
    assert!(world.wait_for(200 * 30 * SECOND, |world| world.audit().is_final("c/199"))?);
    audited(world);
    Ok(())
}

#[test]
fn a_bid_that_nobody_answers_does_not_hide_where_the_lead_input_is() -> Outcome {
    let inputs = ["raw/lead".to_owned(), "raw/side".into()];
    let plan = block("t", &inputs, "near = 'rover-1'\nnodes = ['rover-{1..2}']");
    let mut world = Script::new().rovers(2, "64 GB").landers(3).submit("lander-1", &plan).start();
    let all @ [holder, bidder, ..] =
        world.ids(["rover-1", "rover-2", "lander-1", "lander-2", "lander-3"]);
    world.connect_all(&all, FAST);
    world.run_for(10 * MINUTE)?;
    // The holder makes the lead input, so the answer is left to it. But it has lost that by then.
    world.put_now(holder, "raw/lead", MB)?;
    world.run_for(HOUR)?;
    world.inject(holder, FaultKind::Wipe { lasting: 10 * MINUTE });
    world.put_now(bidder, "raw/side", 30 * MB)?;
    assert!(world.wait_for(48 * HOUR, |world| world.audit().is_final("t"))?);
    audited(world);
    Ok(())
}
