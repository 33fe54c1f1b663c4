//! Whether a node was short of room, for which the manual lets it drop some copies or refuse data.

use std::collections::BTreeSet;

use corvid_api::Code;

use super::history::row;
use super::{History, Verdict};
use crate::layout::SILENCE_MINUTES;
use crate::record::*;

/// A put may not take the last part in so many of `storage`.
const MARGIN_PARTS: u64 = 200;
/// At most one part in so many holds what the record does not show: logs, and what tasks are reading.
const IN_USE_PARTS: u64 = 5;

/// A node refuses raw data as `full` only when it has no spare copy, the data would not fit without
/// them either, or its file system is full. A copy with a keeper that is gone is not spare.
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
            true if usage_after(history, node, item)
                .is_some_and(|it| *size as u64 > room_in(it)) =>
            {
                None
            }
            true if had_ample_room(history, node, call, item, *size) => Some("ample room".into()),
            true => {
                let heard = |copy: &Copy| !copy.keepers.iter().any(|k| is_gone(history, call, k));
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

/// Whether one fault surely hid the keeper from most of the fleet, the called node included, for the
/// fleet's whole `silence` before the call and until its answer. The node's own isolation or downtime
/// says nothing against a keeper.
fn is_gone(history: &History, call: &Call, keeper: &str) -> bool {
    let since = call.sent.saturating_sub(SILENCE_MINUTES * history.minute());
    let hides = |fault: &Fault| {
        let members = &history.header.nodes;
        let with_it = || members.iter().filter(|it| !fault.separates(&call.node, &it.name));
        let landers = with_it().filter(|member| !member.rover).count();
        fault.separates(&call.node, keeper)
            && fault.spans(since, call.got)
            && (2 * with_it().count() > members.len() || landers >= 2)
    };
    history.any_fault(since, call.got, hides)
}

/// Whether the node was alone, so that no arriving pack held room, and could have deleted well more
/// than the put needs. No copy need be [`spare`] for that: pins and inputs must go too.
fn had_ample_room(history: &History, node: usize, call: &Call, item: &Item, size: usize) -> bool {
    let since = call.sent.saturating_sub(history.minute());
    let alone = |fault: &Fault| {
        fault.kind == FaultKind::Cut
            && fault.nodes.len() == 1
            && fault.hits(&call.node)
            && fault.spans(since, call.got)
    };
    let ample = |usage: Usage| size as u64 + usage.storage / IN_USE_PARTS <= room_in(usage);
    history.any_fault(since, call.got, alone)
        && !history.any_fault(0, call.got, |fault| fault.kind == FaultKind::Destroy)
        && usage_after(history, node, item).is_some_and(ample)
}

fn usage_after(history: &History, node: usize, item: &Item) -> Option<Usage> {
    history.calls.iter().find_map(|(at, call)| match &call.exchange {
        Exchange::Disk { name, usage } if *at == node && name == item.name() => Some(*usage),
        _ => None,
    })
}

/// What is left if the node deletes every copy that two others keep.
fn room_in(usage: Usage) -> u64 {
    let room = usage.storage - usage.storage / MARGIN_PARTS;
    room.saturating_sub(usage.records).saturating_sub(usage.duty)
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
