//! For how long links that are up are likely to join a node to a plan's home.
//!
//! A home says so of itself in its status, and each node passes on the way with the fewest hops. So a
//! node hears from its peer what the peer's way is, and need not guess that from old mean waits.

use std::cmp::Reverse;

use super::Neighbours;
use crate::ids::NodeId;
use crate::node::context::Context;
use crate::policy::Figure;
use crate::time::{Millis, SECOND};

/// Nodes that have lost a way may go on hearing of it from each other, a hop longer with each status.
const MOST_HOPS: u8 = 8;
/// A status tells of this many homes, the nearest first.
const MOST_HOMES: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct OpenWay {
    home: NodeId,
    hops: u8,
    left: Millis,
}

impl OpenWay {
    fn of_figure(figure: u64) -> Self {
        Self {
            home: NodeId(figure as u16),
            hops: (figure >> 16) as u8,
            left: (figure >> 24) * SECOND,
        }
    }

    fn figure(self) -> u64 {
        let left_s = (self.left / SECOND).min(u32::MAX.into());
        left_s << 24 | u64::from(self.hops) << 16 | u64::from(self.home.0)
    }

    /// The better way comes first.
    fn rank(&self) -> (u8, Reverse<Millis>) {
        (self.hops, Reverse(self.left))
    }
}

impl Neighbours {
    /// How much longer the link is likely to last, if it is up.
    pub fn link_left(&self, cx: &Context, peer: NodeId) -> Option<Millis> {
        let age = cx.now - self.receiver(peer)?.since;
        Some(self.contacts.links.likely_left(peer, age, cx.mission_time()))
    }

    /// It is 0 for a node that is neither this one nor in reach.
    pub fn open_for(&self, cx: &Context, node: NodeId, home: NodeId) -> Millis {
        let to_home = |way: &OpenWay| way.home == home;
        let own = || {
            let ways = self.ways(cx, [home]).filter(to_home);
            ways.min_by_key(OpenWay::rank).map_or(0, |way| way.left)
        };
        if node == cx.me {
            return own();
        }
        let Some(link) = self.link_left(cx, node) else { return 0 };
        self.told_by(cx, node).find(to_home).map_or(0, |way| way.left).max(own().min(link))
    }

    /// The figures for this node's status.
    pub fn open_ways(&self, cx: &Context) -> Vec<u64> {
        // A home with one link has no way of its own, but its peer may have.
        let is_wanted =
            |way: &OpenWay| if way.home == cx.me { self.is_home } else { way.left >= SECOND };
        let told = self.peers.keys().flat_map(|&peer| self.told_by(cx, peer));
        let homes = told.filter(|way| way.hops == 0).map(|way| way.home).chain([cx.me]);
        let mut ways = Vec::from_iter(self.ways(cx, homes).filter(is_wanted));
        ways.sort_unstable_by_key(|way| (way.home, way.rank()));
        ways.dedup_by_key(|way| way.home);
        ways.sort_by_key(OpenWay::rank);
        ways.into_iter().take(MOST_HOMES).map(OpenWay::figure).collect()
    }

    /// The ways through each peer, and those to the `homes` that are here or in reach. Acceptance takes
    /// three nodes, so one of a way's nodes must be linked to two others.
    fn ways(
        &self,
        cx: &Context,
        homes: impl IntoIterator<Item = NodeId>,
    ) -> impl Iterator<Item = OpenWay> {
        let lefts = self.receivers().filter_map(|(&peer, _)| self.link_left(cx, peer));
        let (_, in_company) = lefts.fold((0, 0), |(a, b), left| (a.max(left), b.max(a.min(left))));
        let direct = homes.into_iter().filter_map(move |home| match home == cx.me {
            true => Some(OpenWay { home, hops: 0, left: in_company }),
            false => {
                Some(OpenWay { home, hops: 1, left: in_company.min(self.link_left(cx, home)?) })
            }
        });
        let through = move |&peer: &NodeId| {
            let link = self.link_left(cx, peer).unwrap_or(0);
            let told = self.told_by(cx, peer).filter(|it| it.hops < MOST_HOPS && it.home != cx.me);
            told.map(move |way| OpenWay { hops: way.hops + 1, left: way.left.min(link), ..way })
        };
        direct
            .chain(self.peers.keys().flat_map(through))
            .filter(|way| way.left > 0 || way.hops == 0)
    }

    /// With the time taken off that has passed since.
    fn told_by(&self, cx: &Context, peer: NodeId) -> impl Iterator<Item = OpenWay> {
        let heard = self.contacts.meetings.get(&peer).and_then(|it| it.gauges.as_ref());
        let age = heard.map_or(0, |&(_, at)| cx.now - at);
        let load = self.peers.get(&peer).and_then(|peer| peer.load.as_ref());
        let figures = load.into_iter().flat_map(|load| load.figures.all(Figure::OpenWay));
        let aged = move |way: OpenWay| OpenWay { left: way.left.saturating_sub(age), ..way };
        figures.take(MOST_HOMES).map(OpenWay::of_figure).map(aged)
    }
}
