//! A node stops asking for the names that a seal rules out.

use std::error::Error;

use corvid_core::ids::NodeId;
use corvid_core::io::{Command, Sealing};
use corvid_core::time::MINUTE;
use corvid_sim::{Script, Simulation};

use crate::{FAST, Outcome, audited};

/// The second rover is to gather up to `most` frames and `more`. The first then takes 20 frames, and
/// seals their folder. The third is away.
fn sealed(most: u32, more: &str) -> Result<(Simulation, [NodeId; 2]), Box<dyn Error>> {
    let plan = format!(
        "[[tasks]]\nname = 't'\nkind = 'work'\noutput_size = '1 kB'\nruntime = '10m'\n\
         deadline = '1d'\ninputs = ['raw/{{1..{most}}}', {more}]\ngather = true\nnodes = ['rover-2']"
    );
    let mut world = Script::new().rovers(3, "64 GB").landers(2).submit("lander-1", &plan).start();
    let [camera, runner, third, lander, other] =
        world.ids(["rover-1", "rover-2", "rover-3", "lander-1", "lander-2"]);
    world.connect_all(&[camera, runner, lander, other], FAST);
    world.run_for(10 * MINUTE)?;
    for frame in 1..=20 {
        world.put_now(camera, &format!("raw/{frame}"), 1_000)?;
        // Each gets a pack of its own.
        world.run_for(MINUTE)?;
    }
    let sealing = Sealing { prefix: "raw/".into(), empty: false, partial: false };
    world.command(camera, Command::Seal(sealing))?;
    Ok((world, [third, lander]))
}

fn has_run(world: &Simulation) -> bool {
    !world.audit().runners("t").is_empty()
}

#[test]
fn a_gather_gets_its_inputs_as_soon_however_wide_its_range() -> Outcome {
    for most in [2_000, 20_000] {
        let (mut world, _) = sealed(most, "")?;
        assert!(world.wait_for(20 * MINUTE, has_run)?, "of {most}");
        audited(world);
    }
    Ok(())
}

#[test]
fn it_asks_again_for_a_name_that_turns_up_after_all() -> Outcome {
    let (mut world, [third, lander]) = sealed(2_000, "'gain'")?;
    world.put_now(third, "raw/21", 1_000)?;
    world.run_for(60 * MINUTE)?;
    world.connect(third, lander, FAST);
    world.run_for(60 * MINUTE)?;
    world.put_now(lander, "gain", 1_000)?;
    assert!(world.wait_for(60 * MINUTE, has_run)?);
    audited(world);
    Ok(())
}
