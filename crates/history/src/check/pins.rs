//! What a pin promises.

use corvid_api::Code;

use super::history::row;
use super::room::{cache, can_fill, spare};
use super::{History, Verdict};
use crate::record::*;

/// Of `storage`. The manual has a node keep a twentieth free, and a bulk item is another.
const NEARLY_FULL: f64 = 0.9;

/// A node that has what it was asked to pin keeps it until the pin is taken away, unless it
/// runs out of room.
pub fn pinned(history: &History, verdict: &mut Verdict) {
    arrive(history, verdict);
    for (node, pin, name) in history.orders(Order::Pin).filter(|(_, call, _)| call.is_done()) {
        let unpin = history.orders(Order::Unpin).find(|(_, _, unpinned)| *unpinned == name);
        let until = unpin.map_or(NEVER, |(_, call, _)| call.sent);
        for item in history.items(name) {
            for (polls, _) in history.copies[item].get(&node).into_iter().flatten() {
                let Some((had, _)) = history.span(node, polls).last() else { continue };
                let next = history.polls[node].get(polls.end).map(|(call, _)| call);
                let dropped = next.filter(|call| {
                    call.got < until
                        && row(&history.copies, item, node, polls.end).is_none()
                        && !history.lost_data(node, pin.sent, call.got)
                        && !may_give_way(history, node, polls.end)
                });
                if had.sent > pin.got {
                    verdict.refute(dropped.map(|call| {
                        format!("{} dropped pinned {item} by {}", call.node, history.time(call.got))
                    }));
                }
            }
        }
    }
}

/// Whether the manual lets a pinned copy be gone in that poll: for the node's own puts and results
/// once no cache is left, and for its records once no other copy can go.
fn may_give_way(history: &History, node: usize, poll: usize) -> bool {
    let (since, (call, answer)) = (history.polls[node][poll - 1].0.sent, history.polls[node][poll]);
    let put = |(at, put): (usize, &Call)| at == node && since <= put.got && put.sent <= call.got;
    let result = |(item, _): &(Item, _)| {
        history.tasks.contains_key(item.name())
            && row(&history.copies, item, node, poll - 1).is_none()
    };
    let (polls, own) =
        ([poll - 1, poll], history.all_puts().any(put) || answer.copies.0.iter().any(result));
    can_fill(history, node, since, call.got)
        && ((own && cache(history, node, polls).is_none())
            || (answer.used >= Some(NEARLY_FULL)
                && spare(history, node, polls, |_, _| true).is_none()))
}

/// In the end a node has all that is still pinned on it, released or not, unless it ran out of room.
pub fn arrive(history: &History, verdict: &mut Verdict) {
    for &(order, asked, pin, name) in history.orders.iter().filter(|(.., pin, _)| pin.is_done()) {
        let node = match order {
            Order::Pin => asked,
            Order::PinOn(node) if history.ids().contains(&node) => node,
            _ => continue,
        };
        let Some(item) = history.items(name).find(|item| history.saved.contains_key(item)) else {
            continue;
        };
        let unpinned = history.orders(Order::Unpin).any(|(.., unpinned)| unpinned == name);
        if unpinned || history.lost_data(asked, pin.sent, NEVER) || !history.is_alive(node) {
            continue;
        }
        let refused = |&(at, call): &(usize, &Call)| {
            at == node
                && matches!(
                    call.exchange,
                    Exchange::Put { outcome: Outcome::Refused(Code::Full), .. }
                )
        };
        let last = history.polls[node].len() - 1;
        let is_full =
            || history.calls.iter().any(refused) && cache(history, node, [last; 2]).is_none();
        verdict.case(history.last(&history.copies, item, node).is_some() || is_full(), || {
            format!("in the end {} lacks {item}, which is pinned there", history.name(node))
        });
    }
}
