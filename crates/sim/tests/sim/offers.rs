//! A contact carries all that is in line for it, however many offers that takes.

use corvid_core::io::Command;
use corvid_core::time::SECOND;
use corvid_sim::Script;

use crate::hauling::has;
use crate::{FAST, Outcome, audited};

#[test]
fn a_short_contact_carries_more_unsaved_packs_than_one_offer_names() -> Outcome {
    for packs in [100, 4_500] {
        let mut world = Script::new().rovers(1, "64 GB").landers(1).start();
        let [rover, lander] = world.ids(["rover-1", "lander-1"]);
        let names = Vec::from_iter((0..packs).map(|k| format!("raw/{k}")));
        for name in &names {
            world.put_now(rover, name, 1_000)?;
            world.command(rover, Command::Flush)?;
        }
        world.connect(rover, lander, FAST);
        world.run_for(90 * SECOND)?;
        assert_eq!(names.iter().filter(|name| has(&world, lander, name)).count(), packs);
        audited(world);
    }
    Ok(())
}
