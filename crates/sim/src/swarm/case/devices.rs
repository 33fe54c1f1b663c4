//! Accelerators, added to a case that is otherwise as its seed makes it.

use super::Dice;
use crate::swarm::fleet::{Roster, STEADY};

/// Gives two or more nodes a device, and some blocks a kind that needs it. It takes the files of a
/// case: the scenario, the fleet, and then the others.
pub fn add(dice: &mut Dice, files: &mut [(String, String)], roster: &Roster) {
    let [_, (_, fleet), others @ ..] = files else { return };
    let first = dice.index(roster.workers.len() - 1);
    for (place, &node) in roster.workers.iter().enumerate() {
        let name = format!("name = \"{}\"\n", roster.name(node));
        let mut keys = name.clone();
        // One that no kind needs gives the other another place in the node's list.
        let has = [dice.chance(0.3), (first..first + 2).contains(&place) || dice.chance(0.3)];
        for (device, _) in ["dsp", "gpu"].into_iter().zip(has).filter(|it| it.1) {
            let tasks = dice.between(1, 2);
            keys +=
                &format!("devices.{device} = {{ paths = [\"/dev/{device}\"], tasks = {tasks} }}\n");
        }
        *fleet = fleet.replace(&name, &keys);
    }
    *fleet += "\n[kind.accelerated]\nsynthetic = true\ndevice = \"gpu\"\n";
    for (_, text) in others {
        let rewrite = |block: &str| {
            // Other needs may rule out all nodes that have the device.
            let is_free = !block.contains("\nnodes = ") && !block.contains("cores = ");
            match is_free && dice.chance(0.5) {
                true => block.replace(&format!("\"{STEADY}\""), "\"accelerated\""),
                false => block.to_owned(),
            }
        };
        *text = text.split_inclusive("\n[[tasks]]").map(rewrite).collect();
    }
}
