//! Several outputs, given to blocks of a case that is otherwise as its seed makes it.

use super::Dice;

/// Adds to some plans a process with three outputs, and a task that reads two of them.
pub fn add(dice: &mut Dice, plans: &mut [(String, String)]) {
    for (file, plan) in plans {
        let blocks = Vec::from_iter(plan.split("\n[[tasks]]\n").skip(1).map(str::to_owned));
        let is_small = |block: &&String| !block.contains("wide/") && !block.contains("later/");
        for (number, block) in blocks.iter().filter(is_small).enumerate() {
            if number == 0 && file.starts_with("plan") || dice.chance(0.3) {
                *plan += &modelled_on(dice, block);
            }
        }
    }
}

fn modelled_on(dice: &mut Dice, block: &str) -> String {
    let name = block.split('"').nth(1).expect("a block begins with its name");
    let but = |keys: &[&str]| {
        let kept = block.lines().filter(|line| !keys.iter().any(|key| line.starts_with(key)));
        Vec::from_iter(kept).join("\n")
    };
    let mut text = format!(
        "\n[[tasks]]\nname = \"set/{name}\"\n{}\n\
         outputs.preview = {{ size = \"100 B\", priority = {}, deadline = \"{}\" }}\n\
         outputs.table = {{ size = \"200 kB\" }}\n\
         outputs.cloud = {{ size = \"{}\", send = \"{}\" }}\n",
        but(&["name", "output_size", "deliver"]),
        dice.pick(&[9, 9, 0]),
        dice.pick(&["20m", "3h"]),
        dice.pick(&["100 B", "1 MB"]),
        dice.pick(&["home", "on-request", "on-request"]),
    );
    if dice.chance(0.4) {
        text += &format!(
            "\n[[tasks]]\nname = \"after/{name}\"\n{}\n\
             inputs = [\"set/{name}/cloud\", \"set/{name}/preview\"]\n",
            but(&["name", "inputs", "gather"]),
        );
    }
    text
}
