//! What a keeper's absence means for the copies that it keeps.
//!
//! Making a further copy is always safe, so a guess is reason enough. Refusing to delete one can
//! cost new raw data, so that takes evidence which a node's own isolation does not give.

use std::collections::{BTreeMap, BTreeSet};

use super::Context;
use crate::absence::{Absences, News};
use crate::fleet::{Fleet, Role};
use crate::ids::NodeId;
use crate::io::Write;
use crate::ledger::clocks::Beacon;
use crate::ledger::copies::PackCell;
use crate::record::Record;
use crate::time::Millis;

/// No cut lasts for this many times the fleet's `silence`, though a long sleep may.
const LONG_GONE_SILENCES: u64 = 4;

#[derive(Debug, Default, PartialEq)]
pub struct Suspects {
    /// Missed by their neighbours for longer than usual.
    overdue: BTreeSet<NodeId>,
    /// Unheard of for the fleet's `silence`, though perhaps only because this node is cut off.
    silent: BTreeSet<NodeId>,
    /// Missed by their neighbours for the fleet's `silence`.
    gone: BTreeSet<NodeId>,
    /// Each of those that is not retired, with the nodes that fell silent within a `silence` of it.
    gone_with: BTreeMap<NodeId, BTreeSet<NodeId>>,
}

impl Suspects {
    /// `ages` is as in [`News`](crate::absence::News). A retired node is suspect in every way.
    pub fn new(fleet: &Fleet, absences: &Absences, ages: &[Option<Millis>]) -> Self {
        let those = |test: &dyn Fn(NodeId) -> bool| fleet.ids().filter(|&it| test(it)).collect();
        let gone: BTreeSet<_> = those(&|node| absences.missed_for(node) > fleet.silence);
        let company = |&node: &NodeId| {
            let own = ages[node.index()]?;
            let is_alike = |age: Millis| age > fleet.silence && age.abs_diff(own) <= fleet.silence;
            Some((node, those(&|other| ages[other.index()].is_some_and(is_alike))))
        };
        Self {
            overdue: those(&|node| absences.is_overdue(node)),
            silent: those(&|node| ages[node.index()].is_none_or(|age| age > fleet.silence)),
            gone_with: gone.iter().filter_map(company).collect(),
            gone,
        }
    }

    pub fn is_overdue(&self, node: NodeId) -> bool {
        self.overdue.contains(&node)
    }

    pub fn is_silent(&self, node: NodeId) -> bool {
        self.silent.contains(&node)
    }

    pub fn is_gone(&self, node: NodeId) -> bool {
        self.gone.contains(&node)
    }

    pub fn is_suspect(&self, node: NodeId) -> bool {
        self.is_overdue(node) || self.is_silent(node)
    }

    /// Whether two nodes keep the pack, and neither is silent.
    pub fn is_sound(&self, cell: &PackCell) -> bool {
        cell.saved() && !cell.keepers().any(|keeper| self.is_silent(keeper))
    }

    /// Whether two nodes keep the pack, and neither is even overdue. If not, it needs a further copy.
    pub fn is_secure(&self, cell: &PackCell) -> bool {
        cell.saved() && !cell.keepers().any(|keeper| self.is_suspect(keeper))
    }

    /// The two acknowledgments on which `me` may delete its copy.
    pub fn acknowledgments(&self, cell: &PackCell, me: NodeId) -> Option<[NodeId; 2]> {
        cell.acknowledgments(me, |keeper| self.is_gone(keeper))
    }

    /// The same if a keeper is gone, but both fell silent together. A team that is cut off takes its
    /// landers for gone, and a cut is far likelier than two losses at once.
    pub fn across_cut(&self, cell: &PackCell, me: NodeId) -> Option<[NodeId; 2]> {
        let together = |a, b| self.gone_with.get(&a).is_some_and(|with| with.contains(&b));
        cell.acknowledgments(me, |_| false).filter(|&[a, b]| together(a, b) || together(b, a))
    }

    /// Whether raw data may displace the copy of `me`, on either of those grounds.
    pub fn lets_go(&self, cell: &PackCell, me: NodeId) -> bool {
        self.acknowledgments(cell, me).or_else(|| self.across_cut(cell, me)).is_some()
    }

    /// Whether `me`, which has the bytes, should take a new token. That would make a cached copy
    /// impossible to delete, so mere silence calls on no rover unless it keeps the pack anyway.
    pub fn calls_on(&self, cell: &PackCell, me: NodeId, fleet: &Fleet) -> bool {
        let keeps = cell.kept_by(me);
        // A third copy may be the last, and two keepers that are lost together may never be overdue.
        let is_last = || fleet.is_station(me) && cell.keepers().all(|it| self.is_silent(it));
        let is_lost = |node| self.is_overdue(node) || self.is_silent(node) && (keeps || is_last());
        // A relay is a lander's equal only while it carries the pack to an archive.
        let is_archive = |node| fleet.role(node) == Role::Archive;
        let is_bound = || !cell.keepers().any(is_archive) && fleet.ids().any(is_archive);
        cell.calls_on(me, |node| (fleet.role(node), !fleet.is_relay(node) || is_bound()), is_lost)
    }
}

impl Context {
    /// The nodes that are known to have the pack. A retired node has no copy, and the keepers of a
    /// released pack have deleted theirs.
    pub fn live_keepers(&self, cell: &PackCell) -> impl Iterator<Item = NodeId> {
        cell.keepers().filter(|&keeper| !cell.released && !self.is_retired(keeper))
    }

    /// Whether the fleet should spend nothing more on the node's return. No promise may rest on this.
    pub fn is_long_gone(&self, node: NodeId) -> bool {
        self.absences.missed_for(node) > self.fleet.silence.saturating_mul(LONG_GONE_SILENCES)
    }

    /// Every answer to whether data is saved rests on this.
    pub fn is_saved(&self, cell: &PackCell) -> bool {
        let confirms = |keeper| keeper != self.me && cell.is_confirmed_to(self.me, keeper);
        self.live_keepers(cell).count() == 2 && self.live_keepers(cell).any(confirms)
    }

    /// Takes in what a peer has heard of the fleet's clocks. Tells whether a suspect is back.
    pub fn hear_beacons(&mut self, beacons: &[Beacon]) -> bool {
        let mut is_back = false;
        self.clocks.weigh_stop(beacons, self.now);
        for &beacon in beacons {
            let node = beacon.start.node;
            if node == self.me && beacon.start != self.start {
                self.hear_of_earlier_start(beacon);
            }
            let is_suspect = self.suspects.is_suspect(node);
            let before = is_suspect.then(|| self.clocks.silence(node, self.now));
            self.clocks.hear(beacon, self.now);
            is_back |= before.is_some_and(|age| self.clocks.silence(node, self.now) < age / 2);
        }
        is_back
    }

    /// Notes who has gone missing or been heard again, and tells whether anyone has.
    pub fn update_suspects(&mut self) -> bool {
        let age = |node| {
            (node == self.me || !self.is_retired(node)).then(|| self.clocks.silence(node, self.now))
        };
        let ages: Vec<_> = self.fleet.ids().map(age).collect();
        let neighbours = |node| {
            let profile = self.ledger.profile(node).into_iter();
            profile.flat_map(|latest| &latest.value.neighbours).map(|met| met.0).collect()
        };
        let least_ages =
            &self.timetable.least_ages(&self.fleet, self.me, self.mission_time(), neighbours);
        let mailed = Vec::from_iter(self.fleet.ids().map(|node| self.postmark(node)));
        let news = News {
            fleet: &self.fleet,
            mission_time: self.mission_time(),
            ages: &ages,
            neighbours: &neighbours,
            least_ages,
            mailed_reading_s: &|node| mailed[node.index()].map(|it| it.reading_s),
        };
        self.absences.review(self.me, self.now, &news);
        self.write(Write::Put(Record::Patterns(self.absences.patterns().clone())));
        self.save_wariness();
        let suspects = Suspects::new(&self.fleet, &self.absences, &ages);
        std::mem::replace(&mut self.suspects, suspects) != self.suspects
    }
}
