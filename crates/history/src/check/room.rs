//! Whether a node was short of room, for which the manual lets it drop some copies or refuse data.

use std::collections::BTreeSet;

use corvid_api::Code;

use super::history::row;
use super::{History, Verdict};
use crate::layout::SILENCE_MINUTES;
use crate::record::*;

/// A put may not take the last part in so many of `storage`.
const MARGIN_PARTS: u64 = 200;

/// A node refuses raw data as `full` only when it has no spare copy, the data would not fit without
/// them either, or its file system is full. A copy with a silent keeper is not spare.
pub fn room(history: &History, verdict: &mut Verdict) {
    for &(node, call) in &history.calls {
        let Exchange::Put { item, size, outcome: Outcome::Refused(Code::Full) } = &call.exchange
        else {
            continue;
        };
        let polls = history.poll_by(node, call.sent).zip(history.poll_after(node, call.got));
        let Some(polls) = polls.map(<[usize; 2]>::from) else { continue };
        let [from, to] = polls.map(|poll| history.polls[node][poll].0);
        let full = |f: &Fault| f.kind == FaultKind::FullDisk && f.hits(&call.node);
        if history.any_fault(from.sent, to.got, full) || history.lost_data(node, from.sent, to.got)
        {
            continue;
        }
        let flaw = match history.header.nodes[node].rover {
            true if cannot_fit(history, node, item, *size) => None,
            true => {
                let heard = |copy: &Copy| !copy.keepers.iter().any(|k| is_silent(history, call, k));
                spare(history, node, polls, |_, copy| heard(copy))
                    .map(|kept| format!("a spare copy of {kept}"))
            }
            false => Some("room for everything".into()),
        };
        verdict.refute(flaw.map(|had| {
            let at = history.time(call.got);
            format!("{} refused {item} as full at {at}, though it had {had}", call.node)
        }));
    }
}

/// Whether one fault surely kept the keeper out of the called node's reach, for the fleet's whole
/// `silence` before the call and until its answer.
fn is_silent(history: &History, call: &Call, keeper: &str) -> bool {
    let since = call.sent.saturating_sub(SILENCE_MINUTES * history.minute());
    let hides = |fault: &Fault| fault.separates(&call.node, keeper) && fault.spans(since, call.got);
    history.any_fault(since, call.got, hides)
}

/// Whether the record shows that a refused put was too large even if the node had deleted every copy
/// that two others keep.
fn cannot_fit(history: &History, node: usize, item: &Item, size: usize) -> bool {
    history.calls.iter().any(|(at, call)| match &call.exchange {
        Exchange::Disk { name, usage } if *at == node && name == item.name() => {
            let room = usage.storage - usage.storage / MARGIN_PARTS;
            size as u64 > room.saturating_sub(usage.records).saturating_sub(usage.duty)
        }
        _ => false,
    })
}

/// A lander has room for everything, unless its file system is full.
pub fn can_fill(history: &History, node: usize, from: Ms, to: Ms) -> bool {
    let full = |f: &Fault| f.kind == FaultKind::FullDisk && f.hits(history.name(node));
    history.header.nodes[node].rover || history.any_fault(from, to, full)
}

/// Whether the node took new raw data in that time, and had no cache to make room from.
pub fn crowded_by_a_put(history: &History, node: usize, from: Ms, to: Ms) -> bool {
    let taken = |(at, put): (usize, &Call)| {
        at == node && put.is_done() && from <= put.got && put.sent <= to
    };
    let polls = history.poll_by(node, from).zip(history.poll_after(node, to));
    can_fill(history, node, from, to)
        && history.all_puts().any(taken)
        && polls.is_some_and(|polls| cache(history, node, polls.into()).is_none())
}

/// A [`spare`] copy of raw data that nobody asked for here, which goes before all others.
pub fn cache<'a>(history: &History<'a>, node: usize, polls: [usize; 2]) -> Option<&'a Item> {
    let reads = history.calls.iter().filter_map(|(at, call)| match &call.exchange {
        Exchange::Read { name, plain: true, .. } if *at == node => Some(&**name),
        _ => None,
    });
    let reads: BTreeSet<_> = reads.collect();
    spare(history, node, polls, |name, _| history.puts.contains_key(name) && !reads.contains(name))
}

/// A copy that the node had in both polls, and could have deleted: two others keep its pack, and
/// all in that pack pass the test, are pinned nowhere, and are no task's input.
pub fn spare<'a>(
    history: &History<'a>,
    node: usize,
    polls: [usize; 2],
    test: impl Fn(&str, &Copy) -> bool,
) -> Option<&'a Item> {
    let inputs = history.tasks.values().flat_map(|(task, _)| &task.inputs);
    let pins =
        history.orders.iter().filter(|(order, ..)| matches!(order, Order::Pin | Order::PinOn(_)));
    let wanted: BTreeSet<_> = inputs.chain(pins.map(|&(.., name)| name)).collect();
    let others_keep =
        |copy: &Copy| copy.keepers.len() == 2 && !copy.keepers.contains(history.name(node));
    let (mut spare, mut held) = (Vec::new(), BTreeSet::new());
    for &item in history.copies.keys() {
        let rows = polls.map(|poll| row(&history.copies, item, node, poll));
        let can_go = |copy| others_keep(copy) && test(item.name(), copy);
        match rows {
            [Some(old), Some(new)] if !wanted.contains(&item.0) && can_go(old) && can_go(new) => {
                spare.extend(old.packs.intersection(&new.packs).map(|pack| (item, pack)));
            }
            _ => held.extend(rows.into_iter().flatten().flat_map(|copy| &copy.packs)),
        }
    }
    spare.into_iter().find(|(_, pack)| !held.contains(pack)).map(|(item, _)| item)
}
