//! Two relays that do not run Corvid, of which the later is the quicker.

use corvid_core::ids::Hash;
use corvid_core::io::Command;
use corvid_core::ledger::ShardKey;
use corvid_core::ledger::decrees::FileKind;
use corvid_core::time::{HOUR, MINUTE};

use super::{Sky, ends, has, tasks};
use crate::{Outcome, audited};

#[test]
fn a_plan_and_its_results_overtake_their_own_slow_letters() -> Outcome {
    let mut sky = Sky::default().near("rover-1", "lander-1");
    let [up, down] = [["archive-1", "lander-1"], ["lander-1", "archive-1"]];
    for (hour, way, delay) in
        [(1, up, 20 * HOUR), (2, up, HOUR), (5, down, 15 * HOUR), (6, down, HOUR)]
    {
        sky = sky.row((hour * HOUR, hour * HOUR + MINUTE), way, [4_000_000, 0], delay);
    }
    let script = sky.script().rovers(1, "64 GB").with("forecast = 'contacts.csv'");
    let mut world = script.submit("archive-1", &tasks("out", "rover-1")).start();
    let [mars, earth] = ends(&world);
    // More state than is repeated unasked.
    let noise = (0..20_000_u32).flat_map(|k| Hash::of(&k.to_le_bytes()).0).collect::<Vec<u8>>();
    world.command(earth, Command::Spread(FileKind::Program, noise))?;
    world.run_until(4 * HOUR)?;
    let parts = |node| {
        let shards = world.node(node).unwrap().ledger().shards();
        shards.filter(|(key, _)| matches!(key, ShardKey::File(..))).count()
    };
    assert!(parts(earth) > 0 && parts(mars) == parts(earth));
    world.run_until(8 * HOUR)?;
    assert!((1..=10).all(|task| has(&world, earth, &format!("out/{task}"))));
    audited(world);
    Ok(())
}
