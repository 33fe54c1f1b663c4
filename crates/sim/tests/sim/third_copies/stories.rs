//! Random stories of puts, repeats, cuts and lost disks. At rest, `status` agrees with the disks.

use corvid_core::time::{HOUR, MINUTE};
use corvid_formats::scenario::FaultKind;
use corvid_sim::{Script, Simulation};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::{holders, look, stations, told};
use crate::{FAST, MB, Outcome, audited};

const FRAME: u64 = 40 * MB;

fn play(seed: u64, repeats: bool) -> Outcome {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let script = Script::new().seed(seed).lasting("30d").rovers(1, "400 MB");
    let mut world = script.landers(rng.random_range(3..=5)).start();
    let ([rover], all) = (world.ids(["rover-1"]), stations(&world));
    let mut names = Vec::<String>::new();
    for round in 0..5 {
        // A row of all the landers, and perhaps more links. The rover meets both its ends.
        world.cut_all(&all);
        let row = Vec::from_iter(all.choose_multiple(rng, all.len()).copied());
        row.windows(2).for_each(|pair| world.connect(pair[0], pair[1], FAST));
        if rng.random() {
            world.connect(row[0], row[2], FAST);
        }
        for &lander in &all {
            world.cut(rover, lander);
        }
        for name in names.iter().filter(|_| repeats) {
            // It may be refused.
            _ = world.put_now(rover, name, FRAME);
        }
        if rng.random() {
            world.inject(rover, FaultKind::Crash { lasting: MINUTE });
            world.run_for(2 * MINUTE)?;
        }
        for i in 0..2 {
            names.push(format!("raw/{round}/{i}"));
            world.put_now(rover, &names[names.len() - 1], FRAME)?;
        }
        world.connect(rover, row[0], FAST);
        world.run_for(8 * HOUR)?;
        let faults = [
            FaultKind::Wipe { lasting: MINUTE },
            FaultKind::Rot { share: 1.0 },
            FaultKind::Crash { lasting: MINUTE },
        ];
        world.inject(*all.choose(rng).ok_or("no lander")?, *faults.choose(rng).ok_or("no fault")?);
        world.run_for(30 * HOUR)?;
        world.declare_repaired();
        check(&world, &names).map_err(|why| format!("seed {seed}, round {round}: {why}"))?;
    }
    audited(world);
    Ok(())
}

/// Each pair of keepers meets a third lander with room, so nothing may lack a third copy, or be said to.
fn check(world: &Simulation, names: &[String]) -> Result<(), String> {
    if let Some(name) = names.iter().find(|name| holders(world, name).len() < 3) {
        return Err(format!("{name} is on {:?}", holders(world, name)));
    }
    let said = |&node: &_| (told(world, node).0, look(world, node).unsettled_packs());
    match stations(world).iter().map(said).find(|&it| it != (Some(0), 0)) {
        Some(said) => Err(format!("all has a third copy, and a lander says {said:?}")),
        None => Ok(()),
    }
}

#[test]
fn every_frame_gets_a_third_copy_that_is_counted_however_often_it_is_put() -> Outcome {
    (0..12).try_for_each(|seed| play(seed, seed % 2 == 1))
}
