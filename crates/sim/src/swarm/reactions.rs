//! Editions that plans ask for, and those and the revisions that planners make in a storm.

use std::collections::BTreeMap;
use std::ops::Range;

use corvid_core::fleet::Kind;
use corvid_core::ids::NodeId;
use corvid_core::time::{HOUR, MINUTE, Millis};
use corvid_formats::Scenario;

use super::case::{Dice, quoted};
use crate::Simulation;

/// A node may refuse it, and one that is down is not asked.
#[derive(Clone, Debug)]
pub struct Reaction {
    pub at: Millis,
    node: NodeId,
    submission: usize,
    /// The block that a revision gives another argument. With none, it asks for an edition.
    revised: Option<usize>,
    /// For a moment, the node first has a later version of each kind, and lacks the program of the present one.
    flickers: bool,
}

pub fn add_editions(dice: &mut Dice, plans: &mut [(String, String)]) {
    for (_, plan) in plans {
        let first = dice.span(10 * MINUTE, 4 * HOUR);
        let [first, second] = [first, first + dice.span(MINUTE, 4 * HOUR)].map(quoted);
        let least = dice.pick(&["", "", ", least = \"50%\""]);
        let keys = format!("gather = true\neditions = {{ at = [{first}, {second}]{least} }}\n");
        *plan = plan.replace("gather = true\n", &keys);
    }
}

/// In the order of their times.
pub fn draw<'a>(
    dice: &mut Dice,
    scenario: &Scenario,
    storms: impl Iterator<Item = &'a Range<Millis>>,
) -> Vec<Reaction> {
    let mut reactions = Vec::new();
    for storm in storms {
        let all = scenario.submissions.iter().enumerate();
        let begun = Vec::from_iter(all.filter(|(_, it)| it.handed_in < storm.end));
        for _ in 0..dice.pick(&[0, 3, 6]) {
            let (submission, it) = dice.pick(&begun);
            let anyone = NodeId(dice.index(scenario.fleet.nodes.len()) as u16);
            reactions.push(Reaction {
                at: dice.moment(&(storm.start.max(it.handed_in)..storm.end)),
                node: dice.pick(&[it.node, anyone]),
                submission,
                flickers: reactions.len() % 3 == 2,
                revised: dice.chance(0.5).then(|| dice.index(it.plan.blocks().len())),
            });
        }
    }
    reactions.sort_by_key(|reaction| reaction.at);
    reactions
}

impl Reaction {
    pub fn give(&self, world: &mut Simulation) {
        let Some(plan) = world.plan_id(self.submission).filter(|_| world.is_awake(self.node))
        else {
            return;
        };
        if self.flickers {
            let (usual, mut raised) = (world.scenario().fleet.kinds.clone(), BTreeMap::new());
            for (name, kind) in &usual {
                raised.insert(
                    format!("{name}@{}", kind.version),
                    Kind { absent: true, ..kind.clone() },
                );
                raised.insert(name.clone(), Kind { version: "next".into(), ..kind.clone() });
            }
            world.change_kinds(self.node, raised);
            world.change_kinds(self.node, usual);
        }
        let source = world.scenario().submissions[self.submission].plan.clone();
        let mut file = source.def().clone();
        let _ = match self.revised.and_then(|block| file.blocks.get_mut(block)) {
            Some(block) => {
                block.args.insert(0, self.at.to_string());
                world.revise(self.node, plan, file)
            }
            None => world.make_edition(self.node, plan, 0..source.task_count()),
        };
    }
}
