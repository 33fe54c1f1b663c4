//! What gates and optional files make of a task.

use corvid_core::ids::Hash;
use corvid_core::pack::Blob;
use corvid_core::plan::Plan;
use corvid_formats::finding::drawn::{has_file, is_open};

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
        if is_there && position < count {
            shown.push(hash);
        }
    }
    (count == 0 || !shown.is_empty()).then_some(shown)
}
