//! Nodes that compute wrongly and kinds whose bytes vary, added to a case that is otherwise as its seed makes it.

use corvid_core::ids::NodeId;
use corvid_core::io::Command;
use corvid_core::ledger::trust::Ruling;
use corvid_core::time::{MINUTE, Millis};
use corvid_formats::Scenario;
use corvid_formats::scenario::FaultKind;

use super::{Dice, quoted};
use crate::swarm::fleet::{Roster, STEADY};
use crate::{Options, Varying, Whim};

const VARYING: &str = "varying";

/// Takes the files of a case: the scenario, the fleet, and then the others. A fault begins before the
/// fleet is healed, and may last to the end.
pub fn add(
    dice: &mut Dice,
    files: &mut [(String, String)],
    roster: &Roster,
    [healed, end]: [Millis; 2],
) {
    let [(_, scenario), (_, fleet), others @ ..] = files else { return };
    *fleet += &format!("\n[kind.{VARYING}]\nsynthetic = true\n");
    let plans = others.iter_mut().filter(|it| it.0.starts_with("plan"));
    for (round, (_, plan)) in plans.enumerate().take(2) {
        // Few runs are checked, so it takes many.
        for kind in [STEADY, VARYING] {
            let inputs = dice.pick(&["", &format!("\"raw/{round}/1/1/1\"")]).to_owned();
            let (name, count) = (format!("many/{round}/{kind}/{{i}}"), dice.pick(&[100, 300]));
            let block = |name: &str, count, inputs: &str, kind| {
                format!(
                    "\n[[tasks]]\nname = \"{name}\"\neach = {{ i = \"1..{count}\" }}\n\
                     inputs = [{inputs}]\nkind = \"{kind}\"\nruntime = \"1m\"\n\
                     output_size = \"100 B\"\ndeadline = \"9h\"\n"
                )
            };
            *plan += &block(&name, count, &inputs, kind);
            *plan += &block(&format!("upon/{name}"), 5, &format!("{name:?}"), STEADY);
        }
    }
    for _ in 0..dice.pick(&[0, 0, 1, 1, 1, 2]) {
        let at = if dice.chance(0.5) { 0 } else { dice.moment(&(0..healed)) };
        *scenario += &format!(
            "\n[[fault]]\nat = {}\nnode = \"{}\"\nkind = \"{}\"\nshare = {:.2}\nfor = {}\n",
            quoted(at),
            roster.name(dice.pick(&roster.workers)),
            dice.pick(&["wrong-results", "stuck-bit"]),
            dice.pick(&[0.03, 0.2, 0.2, 1.0]),
            quoted(dice.pick(&[healed, end]) - at),
        );
    }
}

/// Has operators distrust each node that computes wrongly, and one more, once or twice before `healed`.
pub fn distrust(dice: &mut Dice, scenario: &Scenario, healed: Millis) -> Vec<Whim> {
    let any = |dice: &mut Dice| NodeId(dice.index(scenario.fleet.nodes.len()) as u16);
    let spoils = |kind| matches!(kind, FaultKind::WrongResults { .. } | FaultKind::StuckBit { .. });
    let bad = scenario.faults.iter().filter(|it| spoils(it.kind)).map(|it| it.node);
    let mut whims = Vec::new();
    for node in bad.chain([any(dice)]) {
        for _ in 0..dice.between(1, 2) {
            let command = Command::Rule { node, ruling: Ruling::Distrusted };
            let during = dice.span(MINUTE, healed).min(healed - 1)..healed;
            whims.push(Whim { during, node: any(dice), command, submission: None });
        }
    }
    whims
}

/// Gives the nodes up to three processors, and says how the bytes of [`VARYING`] vary.
pub fn vary(dice: &mut Dice, roster: &Roster, options: &mut Options) {
    let last = dice.between(0, 2);
    for name in &roster.names {
        options.processors.insert(name.clone(), dice.between(0, last) as u32);
    }
    let varying = Varying {
        share: dice.pick(&[0.0, 0.05, 0.5, 1.0]),
        by_processor: dice.chance(0.4),
        only_on: dice.chance(0.3).then_some(0),
    };
    options.varying.insert(VARYING.into(), varying);
}
