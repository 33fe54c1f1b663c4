//! Random needs and wrong estimates, added to a case that is otherwise as its seed makes it.

use corvid_formats::{Source, parse_fleet};

use super::Dice;

/// Every node gets this many gigabytes, or twice as many.
const LEAST_GB: u64 = 2;

/// Takes the files of a case: the scenario, the fleet, and then the others.
pub fn add(dice: &mut Dice, files: &mut [(String, String)]) {
    let [(_, scenario), (_, fleet), others @ ..] = files else { return };
    scenario.insert_str(0, &format!("runtime_factor = {}\n", dice.pick(&[0.2, 1.0, 3.0])));
    let memory = |dice: &mut Dice| format!("memory = \"{} GB\"\n", LEAST_GB * dice.between(1, 2));
    *fleet = after_each(fleet, "[[node]]\n", || memory(dice));
    let nodes = parse_fleet(&Source::new("fleet.toml", fleet)).expect("the fleet is valid").nodes;
    let working: Vec<_> = nodes.iter().filter(|node| node.slots > 0).collect();
    // Two nodes can run each block, as `verify` asks.
    let mut needs = || {
        let first = dice.between(0, working.len() as u64 - 1) as usize;
        let (a, b) = (working[first], working[(first + 1) % working.len()]);
        let keys = [
            format!("cores = {}\n", a.slots.min(b.slots)),
            format!("memory = \"{} MB\"\n", dice.between(100, LEAST_GB * 1_000)),
            format!("nodes = {:?}\n", [&a.name, &b.name]),
        ];
        keys.into_iter().filter(|_| dice.chance(0.3)).collect()
    };
    for (_, text) in others.iter_mut() {
        *text = after_each(text, "[[tasks]]\n", &mut needs);
    }
}

fn after_each(text: &str, header: &str, mut keys: impl FnMut() -> String) -> String {
    let parts = text.split_inclusive(header);
    parts
        .map(|part| if part.ends_with(header) { part.to_owned() + &keys() } else { part.into() })
        .collect()
}
