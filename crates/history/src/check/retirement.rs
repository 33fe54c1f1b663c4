//! What a retirement promises. It is judged on a record's epilogue.

use super::{History, Verdict, leases, progress};
use crate::record::*;

/// The fleet stops talking to a retired node, gives it no tasks, takes those that it had when their
/// leases end, and makes its copies again.
pub fn retired(history: &History, verdict: &mut Verdict) {
    let Some((_, order, name)) = history.orders(Order::Retire).next() else { return };
    let Some(retired) = history.number(name).ok().filter(|_| order.is_done()) else {
        return verdict.case(false, || format!("{} did not retire {name}", order.node));
    };
    leases::lease(history, verdict);
    progress::accepts(history, verdict);

    for (task, submits) in history.tasks.values() {
        if submits.iter().all(|(_, submit)| submit.sent >= order.got + history.minute()) {
            let heard =
                history.tokens.get(&task.name).is_some_and(|nodes| nodes.contains_key(&retired));
            verdict.case(!heard, || format!("{name} was retired, yet heard of {}", task.name));
            let given = history
                .rows(&history.tokens, &task.name)
                .any(|token| token.holder.as_ref() == Some(name));
            verdict.case(!given, || format!("{name} was retired, yet was given {}", task.name));
        }
    }

    for &item in history.saved.keys().filter(|item| !is_marked_released(history, item)) {
        let nodes =
            history.copies.get(item).into_iter().flatten().filter(|&(&node, _)| node != retired);
        let copies: Vec<_> =
            nodes.filter_map(|(&node, _)| history.last(&history.copies, item, node)).collect();
        verdict.case(
            copies.len() >= 2 && copies.iter().all(|copy| !copy.keepers.contains(name)),
            || format!("{name} is retired, and in the end the others have {item} as {copies:?}"),
        );
    }
}

/// [`retired`] spares the packs that a node lists as released, so a planner must have released them.
pub fn only_released_data_is_spared(main: &History, epilogue: &History, verdict: &mut Verdict) {
    for &item in epilogue.saved.keys().filter(|item| is_marked_released(epilogue, item)) {
        verdict.case(main.kept_until(item) < NEVER, || {
            format!("{item} is in a pack that is listed as released, but nobody released it")
        });
    }
}

fn is_marked_released(history: &History, item: &Item) -> bool {
    let is_released = |pack| history.rows(&history.packs, pack).any(|pack| pack.released);
    history.rows(&history.copies, item).any(|copy| copy.packs.iter().any(is_released))
}
