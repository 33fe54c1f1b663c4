//! Which nodes with room a pack could reach from here, also across rovers that have none.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::Neighbours;
use crate::fleet::Role;
use crate::ids::NodeId;
use crate::node::context::Context;
use crate::policy::{Figure, Load};
use crate::time::{Millis, SECOND};

/// A node has ample room if it offers guests one part in this many of its neighbour's disk.
const AMPLE_SHARE: u64 = 20;
/// A pack has two keepers at most, so one of this many ways leads to another node.
const WAYS_TOLD: usize = 3;

/// Times are on the local clock.
#[derive(Default)]
pub struct WayOnward {
    /// Until when each node is taken to have ample room.
    ample: BTreeMap<NodeId, Millis>,
    /// Whether each neighbour of a higher role was a full lander or archive, and until when that holds.
    exits: BTreeMap<NodeId, (bool, Millis)>,
}

impl WayOnward {
    /// `room_bytes` is the room in which the neighbour itself would keep a pack.
    pub fn hear(&mut self, cx: &Context, from: NodeId, room_bytes: u64, load: &Load) {
        let life = cx.fleet.silence / 2;
        if room_bytes >= cx.spec().storage_bytes / AMPLE_SHARE {
            self.ample.insert(from, cx.now + life);
        }
        if cx.fleet.role(from) > cx.spec().role {
            let is_full = load.room_bytes < cx.fleet.node(from).storage_bytes / AMPLE_SHARE;
            self.exits.insert(from, (is_full && cx.fleet.is_station(from), cx.now + life));
        }
        // Each hop shortens the news' life, so that it ends even if it goes round on slow links.
        let hop = life / cx.fleet.nodes.len() as u64;
        for told in load.figures.all(Figure::WayOnward).take(WAYS_TOLD) {
            let (node, left) = (NodeId(told as u16), life.min((told >> u16::BITS) * SECOND));
            if node != cx.me && cx.fleet.contains(node) {
                let until = self.ample.entry(node).or_default();
                *until = (cx.now + left.saturating_sub(hop)).max(*until);
            }
        }
    }
}

impl Neighbours {
    /// The nodes that are likely to take a pack that only passes. A team that is full and cut off has none.
    pub fn ways_onward(&self, cx: &Context) -> impl Iterator<Item = NodeId> {
        self.way_onward.ample.iter().filter(|&(_, &until)| cx.now < until).map(|(&node, _)| node)
    }

    /// Whether this node has lately met a higher role, and only such as had no room for its data.
    pub fn are_exits_full(&self, cx: &Context) -> bool {
        let lately = self.way_onward.exits.values().filter(|&&(_, until)| cx.now < until);
        lately.map(|&(is_full, _)| is_full).min() == Some(true)
    }

    /// What a rover tells another of those, if its `load` has no ample room but a passage.
    pub fn tell_of_ways_onward(&self, cx: &Context, to: NodeId, load: &Load) -> Vec<u64> {
        let is_full = load.room_bytes < cx.fleet.node(to).storage_bytes / AMPLE_SHARE;
        let are_rovers = [cx.me, to].map(|it| cx.fleet.role(it)) == [Role::Rover; 2];
        if !are_rovers || !is_full || load.repair_room_bytes == 0 {
            return Vec::new();
        }
        let figure = |node: NodeId| {
            ((self.way_onward.ample[&node] - cx.now) / SECOND) << u16::BITS | u64::from(node.0)
        };
        let mut ways = Vec::from_iter(self.ways_onward(cx).filter(|&it| it != to).map(figure));
        ways.sort_unstable_by_key(|&it| Reverse(it));
        ways.truncate(WAYS_TOLD);
        ways
    }
}
