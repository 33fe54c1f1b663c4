//! What gates and optional files make of a task, and the findings that stand in for real ones where
//! datasets are only hashes.

use corvid_core::ids::Hash;
use corvid_core::pack::Blob;
use corvid_core::plan::{Gate, Plan, Rating, Test};

/// Evenly spread from 0 to 1, and the same for all who read that part of those bytes.
fn number(dataset: Hash, part: &str) -> f64 {
    let Hash([a, b, c, d, ..]) = Hash::of(&[&dataset.0, part.as_bytes()].concat());
    f64::from(u32::from_le_bytes([a, b, c, d])) / (f64::from(u32::MAX) + 1.0)
}

pub fn is_open(gate: &Gate, dataset: Hash) -> bool {
    let number = number(dataset, &gate.field);
    match gate.test {
        Test::Within { above, below } => {
            above.is_none_or(|it| number > it.get()) && below.is_none_or(|it| number < it.get())
        }
        Test::Is(_) => number < 0.5,
    }
}

pub fn priority(Rating { field, least, most }: &Rating, dataset: Hash) -> u8 {
    least + (number(dataset, field) * (f64::from(most.saturating_sub(*least)) + 1.0)) as u8
}

pub fn has_file(dataset: Hash, path: &str) -> bool {
    number(dataset, path) < 0.5
}

/// Takes a task's inputs, with `None` for those that it does without. Gives those that its program
/// sees, or `None` if its result is empty. Findings that are not `simulated` are taken to let it run.
pub(crate) fn shown(
    plan: &Plan,
    task: u32,
    inputs: &[Option<Hash>],
    simulated: bool,
) -> Option<Vec<Hash>> {
    let (block, files, empty) = (plan.block(task), plan.files(task), Blob::empty_result().hash);
    let (count, mut shown) = (block.shown_inputs(), Vec::new());
    for (position, &hash) in (0..).zip(inputs) {
        let Some(hash) = hash else { continue };
        let file = files.get(&position).filter(|_| simulated && block.is_optional());
        let gate = block.gate().filter(|_| simulated && position == count);
        let is_there = hash != empty && file.is_none_or(|path| has_file(hash, path));
        let is_needed = !block.gather || position >= count;
        if !is_there && is_needed || gate.is_some_and(|gate| !is_open(gate, hash)) {
            return None;
        }
        shown.extend((is_there && position < count).then_some(hash));
    }
    (count == 0 || !shown.is_empty()).then_some(shown)
}
