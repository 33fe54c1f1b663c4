//! Stated sleep, budgets and checkpoints, added to a case that is otherwise as its seed makes it.

use std::ops::Range;

use corvid_core::time::{Millis, SOL};

use super::{Dice, quoted};

/// Takes the files of a case: the scenario, the fleet, and then the others. Rovers keep to their hours
/// only while the fleet is `healed`. Before that, they go down when the storms have it.
pub fn add(
    dice: &mut Dice,
    files: &mut [(String, String)],
    rovers: &[String],
    healed: Range<Millis>,
) {
    let [(_, scenario), (_, fleet), ..] = files else { return };
    for rover in rovers {
        let name = format!("name = \"{rover}\"\n");
        let mut keys = name.clone();
        if dice.chance(0.5) {
            keys += &format!("slot_hours = {}\n", dice.between(6, 20));
        }
        if dice.chance(0.7) {
            // The shortest `silence` is three hours.
            let (dusk, hours) = (dice.between(0, 23), dice.between(1, 2));
            keys += &format!("awake = \"{}:00-{dusk}:00\"\n", (dusk + hours) % 24);
            let lasting = hours * SOL / 24;
            let dusks = (dusk * SOL / 24..healed.end - SOL / 2).step_by(SOL as usize);
            for at in dusks.filter(|at| healed.contains(at)) {
                *scenario += &format!(
                    "\n[[fault]]\nat = {}\nnode = \"{rover}\"\nkind = \"crash\"\nfor = {}\n",
                    quoted(at),
                    quoted(lasting)
                );
            }
        }
        *fleet = fleet.replace(&name, &keys);
    }
    if dice.chance(0.5) {
        *fleet =
            fleet.replace("synthetic = true", "command = ['step', '{checkpoint}', '{output}']");
    }
}
