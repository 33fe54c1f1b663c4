//! Gates, rated priorities and optional files, added to a case that is otherwise as its seed makes it.

use super::Dice;
use crate::swarm::fleet::STEADY;

/// Adds to each storm's plan tasks that depend on what their first results find, and a gather of those.
pub fn add(dice: &mut Dice, plans: &mut [(String, String)]) {
    for (round, (_, plan)) in plans.iter_mut().filter(|it| it.0.starts_with("plan")).enumerate() {
        let finding = format!("input = \"first/{round}/1/1/{{i}}\", field = \"score\"");
        let (path, optional) = dice.pick(&[("", false), ("//{k}.png", true)]);
        let (ending, output) = dice.pick(&[
            ("", "output_size = \"200 kB\""),
            ("/a", "outputs = { a = { size = \"100 B\" }, b = { size = \"200 kB\" } }"),
        ]);
        let usual = format!("kind = \"{STEADY}\"\nruntime = \"1m\"\ndeadline = \"9h\"");
        *plan += &format!(
            "\n[[tasks]]\nname = \"gated/{round}/{{i}}/{{k}}\"\neach = {{ i = \"1..3\", k = \"1..2\" }}\n\
             inputs = [\"raw/{round}/1/1/{{i}}{path}\"]\noptional = {optional}\n{usual}\n{output}\n\
             verify = {}\n",
            dice.chance(0.2),
        );
        if dice.chance(0.8) {
            *plan += &format!("when = {{ {finding}, above = 0.4 }}\n");
        }
        if dice.chance(0.6) {
            *plan += &format!("priority = {{ {finding}, least = 2 }}\n");
        }
        *plan += &format!(
            "\n[[tasks]]\nname = \"found/{round}\"\n{usual}\noutput_size = \"100 B\"\n\
             inputs = [\"gated/{round}/{{1..3}}/{{1..2}}{ending}\"]\ngather = {}\n",
            dice.chance(0.8),
        );
    }
}
