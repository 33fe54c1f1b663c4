//! When a rover of a large fleet also takes what only carriers need.
//!
//! Carriers pass [those shards](crate::ledger::shard::Reach::Carriers) among themselves. Where only
//! rovers link two groups of them, some rovers next to each other see a carrier of each group. So a
//! rover *ferries* once the carriers that it and its neighbours meet seem not to reach each other.
//! A wrong guess costs only bytes.

use std::collections::BTreeSet;

use super::node_set::NodeSet;
use super::region::neighbours;
use super::scope::Scope;
use crate::ids::NodeId;
use crate::ledger::Ledger;
use crate::time::{MINUTE, SOL};

/// Two carriers that wait this long for each other have no link. Gaps of half a sol are ordinary, and
/// a scope never shrinks, so with a few hours here nearly every rover would ferry.
const GONE_MINUTES: u32 = (SOL / MINUTE) as u32;

pub fn is_called_for(scope: &Scope, rovers: &NodeSet, ledger: &Ledger) -> bool {
    // The profile of a node outside the scope may be from long ago.
    let is_carrier = |&node: &NodeId| {
        !rovers.contains(node) && scope.around.contains(node) && ledger.retired_at(node).is_none()
    };
    // A node's first profiles are written before it has met all its neighbours.
    let profile = |node| ledger.profile(node).filter(|it| it.value.written_min >= GONE_MINUTES);
    let denies = |node, other| {
        let is_link = |&(it, wait): &(NodeId, u16)| it == other && u32::from(wait) < GONE_MINUTES;
        profile(node).is_some_and(|it| !it.value.neighbours.iter().any(is_link))
    };
    let met = scope.near.iter().flat_map(|node| neighbours(ledger, node).chain([node]));
    let mut unreached = BTreeSet::from_iter(met.filter(is_carrier));
    unreached.retain(|&node| profile(node).is_some());
    let mut pending = Vec::from_iter(unreached.pop_first());
    let mut reached = NodeSet::from_iter(pending.iter().copied());
    while let Some(node) = pending.pop() {
        for next in neighbours(ledger, node).filter(is_carrier) {
            // A destroyed node's last profile still has all its links.
            if !denies(node, next) && !denies(next, node) && reached.insert(next) {
                unreached.remove(&next);
                pending.push(next);
            }
        }
    }
    !unreached.is_empty()
}
