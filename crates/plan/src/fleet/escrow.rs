//! Which nodes are a plan's first witnesses.
//!
//! The right to accept is split ahead of time among *default panels*: the fleet's, one for each
//! basin and one for each team. A plan's id covers its witnesses, so every node that can read a plan
//! must give it the same panel. Nodes are only ever appended to the fleet file, and a plan can be
//! read only where its `near` nodes are known. So the answer rests on no node beyond those and the
//! founders.
//!
//! The order of a list is part of its panel's identity. Named witnesses ascend, and those of a basin
//! or team do not, so no two of them share terms by chance.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Fleet, Role, WITNESSES};
use crate::ids::NodeId;

/// A plan goes to a team if it is near no more than one in this many of its basin's teams.
const TEAM_SHARE: usize = 4;
/// Enough to open a first term without the fourth witness.
pub const TEAM_WITNESSES: usize = WITNESSES - 1;
/// Four of them open a first term, as four of five must. With a seventh it would take five.
const ELECTORS: usize = 6;

/// Where a node belongs. Those without a basin share one.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    pub basin: Option<String>,
    pub team: Option<String>,
}

/// Since when the fleet's plans have been given to its default panels.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Since {
    #[default]
    Founding,
    /// Its nodes gained their places later, so it may have plans with other witnesses.
    Handover,
    /// It began under a release without places, and has gained none.
    Never,
    /// As `Founding`, and its teams of five or more have six [electors](Fleet::electors). A release
    /// that would let three witnesses open their first term cannot read this.
    #[serde(rename = "founding-by-six")]
    FoundingBySix,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Escrow {
    /// Of the nodes that have one.
    pub places: BTreeMap<NodeId, Place>,
    pub since: Since,
}

fn ascending(mut nodes: Vec<NodeId>) -> Vec<NodeId> {
    nodes.sort_unstable();
    nodes
}

impl Fleet {
    pub fn place(&self, node: NodeId) -> &Place {
        static NOWHERE: Place = Place { basin: None, team: None };
        self.escrow.places.get(&node).unwrap_or(&NOWHERE)
    }

    /// Call for a fleet that has never run, once it has its places.
    pub fn found(&mut self) {
        let is_large = |place| self.team_at(place).len() >= ELECTORS - 1;
        if BTreeSet::from_iter(self.escrow.places.values()).into_iter().any(is_large) {
            self.escrow.since = Since::FoundingBySix;
        }
    }

    /// The nodes whose answers open the first term of these witnesses, who come first.
    ///
    /// For a team's panel, or five of a team that a plan names, they are five rovers and a lander. So
    /// a team that is cut off can spare any one rover, and one that meets its lander any two.
    pub fn electors(&self, witnesses: &[NodeId]) -> Vec<NodeId> {
        let six = || {
            let known = self.known_with(*witnesses.iter().max()?);
            let others = if witnesses.len() == ELECTORS - 1 && self.are_of_one_team(witnesses) {
                let place = self.place(witnesses[0]);
                let mut panel = self.team_panel(place, known)?;
                panel.sort_by_key(|&node| self.place(node) == place);
                panel
            } else {
                self.team_with_panel(witnesses)?
            };
            let is_added = |node: &NodeId| node.index() < known && !witnesses.contains(node);
            let added = others.into_iter().filter(is_added);
            let all = Vec::from_iter(witnesses.iter().copied().chain(added).take(ELECTORS));
            (all.len() == ELECTORS).then_some(all)
        };
        let six = (self.escrow.since == Since::FoundingBySix).then(six).flatten();
        six.unwrap_or_else(|| witnesses.into())
    }

    /// The first witnesses of a plan that names these, and whose tasks are `near` those.
    pub fn witnesses_for(&self, named: &[NodeId], near: &BTreeSet<NodeId>) -> Vec<NodeId> {
        let plain = self.plain_witnesses(named);
        if named.is_empty() {
            return self.local_panel(near).unwrap_or(plain);
        }
        self.founders_alone().filter(|_| plain == self.own_panel()).unwrap_or(plain)
    }

    /// The same before the fleet had places.
    pub fn plain_witnesses(&self, named: &[NodeId]) -> Vec<NodeId> {
        if named.is_empty() { self.own_panel() } else { ascending(named.into()) }
    }

    /// The panel of the whole fleet.
    pub fn own_panel(&self) -> Vec<NodeId> {
        ascending(self.first_witnesses())
    }

    /// The fleet's panel gives seats to added nodes, so a plan that names just a few founders needs
    /// another.
    fn founders_alone(&self) -> Option<Vec<NodeId>> {
        let mut panel = self.own_panel();
        panel.reverse();
        (self.escrow.since != Since::Never && (2..WITNESSES).contains(&panel.len()))
            .then_some(panel)
    }

    /// The default panels that serve this node, the fleet's first.
    pub fn panels_of(&self, node: NodeId) -> Vec<Vec<NodeId>> {
        let (place, all) = (self.place(node), self.nodes.len());
        let local = [self.basin_panel(place, all), self.team_panel(place, all)];
        let others = local.into_iter().chain([self.founders_alone()]).flatten();
        [self.own_panel()].into_iter().chain(others).collect()
    }

    /// The panel of a node's basin, or else the fleet's.
    pub fn panel_around(&self, node: NodeId) -> Vec<NodeId> {
        self.basin_panel(self.place(node), self.nodes.len()).unwrap_or_else(|| self.own_panel())
    }

    /// The node's team with itself, if that has enough rovers for a panel.
    pub fn team_of(&self, node: NodeId) -> Option<Vec<NodeId>> {
        Some(self.team_at(self.place(node))).filter(|team| team.len() >= TEAM_WITNESSES)
    }

    /// The team whose panel this is.
    pub fn team_with_panel(&self, witnesses: &[NodeId]) -> Option<Vec<NodeId>> {
        if witnesses.len() != WITNESSES || !witnesses.is_sorted_by(|a, b| a > b) {
            return None;
        }
        let is_shared = |&&node: &&NodeId| {
            let mates = witnesses.iter().filter(|&&it| self.place(it) == self.place(node));
            self.place(node).team.is_some() && mates.count() >= TEAM_WITNESSES
        };
        self.team_of(*witnesses.iter().find(is_shared)?)
    }

    pub fn are_of_one_team(&self, nodes: &[NodeId]) -> bool {
        let place = nodes.first().map(|&node| self.place(node)).filter(|it| it.team.is_some());
        place.is_some_and(|place| nodes.iter().all(|&node| self.place(node) == place))
    }

    fn team_at(&self, place: &Place) -> Vec<NodeId> {
        let mates = self.escrow.places.iter().filter(|(_, it)| it.team.is_some() && *it == place);
        mates.map(|(&node, _)| node).collect()
    }

    fn basin_at(&self, place: &Place) -> Vec<NodeId> {
        let is_member =
            |&node: &NodeId| self.place(node).basin == place.basin && !self.is_relay(node);
        self.ids().filter(is_member).collect()
    }

    fn local_panel(&self, near: &BTreeSet<NodeId>) -> Option<Vec<NodeId>> {
        let (first, known) = (self.place(*near.first()?), self.known_with(*near.last()?));
        let places = BTreeSet::from_iter(near.iter().map(|&node| self.place(node)));
        if places.iter().any(|place| place.basin != first.basin) {
            return None;
        }
        let mut teams = BTreeSet::new();
        for (node, place) in &self.escrow.places {
            if node.index() < known && place.basin == first.basin && place.team.is_some() {
                teams.insert(place);
            }
        }
        // If one rover falls silent, its work goes to where its data has drained, and not to its team.
        let is_narrow = near.len() > 1
            && places.is_subset(&teams)
            && places.len() <= (teams.len() / TEAM_SHARE).max(1);
        let of_team = self.team_panel(first, known).filter(|_| is_narrow);
        of_team.or_else(|| self.basin_panel(first, known))
    }

    /// How many nodes are in every fleet file that has this one.
    fn known_with(&self, node: NodeId) -> usize {
        self.founders.max(node.index() + 1)
    }

    /// A basin's nodes by their fitness as witnesses. It is cut at the first size of the fleet that
    /// has `last` and enough of them, so that no later node changes a panel. `None` if that size is
    /// over `known`.
    fn founders_of_basin(&self, place: &Place, last: NodeId, known: usize) -> Option<Vec<NodeId>> {
        let mut nodes = self.basin_at(place);
        let size = self.known_with(last.max(*nodes.get(WITNESSES - 1)?));
        nodes.retain(|node| node.index() < size);
        nodes.sort_by_key(|&node| self.role(node).rank_as_witness());
        (size <= known).then_some(nodes)
    }

    /// `None` too for a basin with all the founders, which the fleet's panel serves.
    fn basin_panel(&self, place: &Place, known: usize) -> Option<Vec<NodeId>> {
        let mut founders = self.ids().take(self.founders).filter(|&node| !self.is_relay(node));
        if founders.all(|node| self.place(node).basin == place.basin) {
            return None;
        }
        let mut panel = self.founders_of_basin(place, NodeId(0), known)?;
        panel.truncate(WITNESSES);
        panel.sort_unstable();
        panel.rotate_right(1);
        Some(panel)
    }

    /// Its first three, and its basin's first lander.
    fn team_panel(&self, place: &Place, known: usize) -> Option<Vec<NodeId>> {
        let team = self.team_at(place);
        let mut panel = team.get(..TEAM_WITNESSES)?.to_vec();
        let mut others = self.founders_of_basin(place, *panel.last()?, known)?;
        others.retain(|node| !panel.contains(node));
        let is_fit = |&&node: &&NodeId| self.role(node) != Role::Rover || team.contains(&node);
        panel.push(*others.iter().find(is_fit).or(others.first())?);
        panel.sort_unstable_by(|a, b| b.cmp(a));
        Some(panel)
    }
}
