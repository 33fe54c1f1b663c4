//! Working out basins and teams from who is expected to meet whom.
//!
//! It is done once, for a new fleet. A poor guess costs time, and never a promise.

use std::collections::BTreeMap;

use super::escrow::TEAM_WITNESSES;
use super::{Contact, Fleet, Forecast, Place, Role, WITNESSES};
use crate::ids::NodeId;
use crate::time::Millis;

/// Two nodes belong together if they are linked for at least this share of the time that each is
/// with its closest peer of the same role.
const CLOSE_SHARE: f64 = 0.5;

/// For each node, how long it is linked to each other.
type Times = BTreeMap<NodeId, BTreeMap<NodeId, Millis>>;

impl Fleet {
    /// Gives the nodes of a new fleet the places that the forecast shows, unless any has one.
    /// Returns whether it gave any.
    pub fn group_by(&mut self, forecast: &Forecast) -> bool {
        if !self.escrow.places.is_empty() {
            return false;
        }
        let mut times = Times::new();
        let binds =
            |it: &&Contact| it.is_interactive() && !self.is_relay(it.a) && !self.is_relay(it.b);
        for contact in forecast.contacts.iter().filter(binds) {
            for (node, peer) in [(contact.a, contact.b), (contact.b, contact.a)] {
                let time = times.entry(node).or_default().entry(peer).or_default();
                *time = time.saturating_add(contact.end.saturating_sub(contact.start));
            }
        }
        let mut basins = join_stragglers(self.circles(Role::Lander, &times), 2, &times);
        let crews = join_stragglers(self.circles(Role::Rover, &times), TEAM_WITNESSES, &times);
        // The fleet's own panel has every lander of a small fleet.
        if basins.len() == 1 || basins.iter().map(Vec::len).sum::<usize>() <= WITNESSES {
            basins.clear();
        }
        let rovers = self.ids().filter(|&node| self.role(node) == Role::Rover).count();
        let mut places = BTreeMap::new();
        let name =
            |kind: &str, circle: &[NodeId]| format!("{kind}-of-{}", self.node(circle[0]).name);
        for crew in basins.iter().chain(&crews) {
            let closest = basins.iter().rev().max_by_key(|basin| time_between(crew, basin, &times));
            let basin = closest.map(|it| name("basin", it));
            // Where all rovers are close, none is more likely than another to be cut off with it.
            let is_team =
                self.role(crew[0]) == Role::Rover && (TEAM_WITNESSES..rovers).contains(&crew.len());
            let place = Place { basin, team: is_team.then(|| name("team", crew)) };
            if place != Place::default() {
                places.extend(crew.iter().map(|&node| (node, place.clone())));
            }
        }
        self.escrow.places = places;
        !self.escrow.places.is_empty()
    }

    /// The forecast's nodes of one role, in groups that are joined by close pairs. Each is sorted.
    fn circles(&self, role: Role, times: &Times) -> Vec<Vec<NodeId>> {
        let peers = |node| {
            let all = times.get(&node).into_iter().flatten();
            all.filter(|(peer, _)| self.role(**peer) == role).map(|(&peer, &time)| (peer, time))
        };
        let longest = Vec::from_iter(self.ids().map(|node| peers(node).map(|it| it.1).max()));
        let (mut circles, mut is_taken) = (Vec::new(), vec![false; self.nodes.len()]);
        for first in times.keys().copied().filter(|&node| self.role(node) == role) {
            let (mut circle, mut pending) = (Vec::new(), vec![first]);
            while let Some(node) = pending.pop() {
                if std::mem::replace(&mut is_taken[node.index()], true) {
                    continue;
                }
                circle.push(node);
                for (peer, time) in peers(node) {
                    let most = longest[node.index()].max(longest[peer.index()]).unwrap_or(0);
                    if time as f64 >= CLOSE_SHARE * most as f64 {
                        pending.push(peer);
                    }
                }
            }
            if !circle.is_empty() {
                circle.sort_unstable();
                circles.push(circle);
            }
        }
        circles
    }
}

/// Adds each group of fewer than `least` to the larger one that it meets most. A forecast of a few
/// sols can have a node away for most of them.
fn join_stragglers(circles: Vec<Vec<NodeId>>, least: usize, times: &Times) -> Vec<Vec<NodeId>> {
    let (cores, stragglers): (Vec<_>, Vec<_>) =
        circles.into_iter().partition(|it| it.len() >= least);
    let mut joined = cores.clone();
    for few in stragglers {
        let met = cores.iter().map(|core| time_between(&few, core, times)).zip(0..);
        match met.filter(|&(time, _)| time > 0).max() {
            Some((_, k)) => joined[k].extend(few),
            None => joined.push(few),
        }
    }
    for circle in &mut joined {
        circle.sort_unstable();
    }
    joined
}

/// A group is always with itself.
fn time_between(group: &[NodeId], other: &[NodeId], times: &Times) -> Millis {
    if group == other {
        return Millis::MAX;
    }
    let met = group.iter().filter_map(|node| times.get(node)).flatten();
    let shared = met.filter(|(peer, _)| other.binary_search(peer).is_ok());
    shared.fold(0, |sum, (_, &time)| sum.saturating_add(time))
}
