//! Sessions with the nodes in reach.

use std::collections::BTreeMap;

use super::Node;
use super::courier::Courier;
use super::signals::Signal;
use crate::fleet::Role;
use crate::ids::{NodeId, StartId};
use crate::io::Effect;
use crate::ledger::cards::{Latest, Profile};
use crate::ledger::clocks::Beacon;
use crate::ledger::runs::{Shared, digest_of};
use crate::ledger::{Shard, ShardKey};
use crate::policy::Load;
use crate::sync::{SyncMessage, is_scoped};
use crate::time::{MINUTE, Millis, SECOND};
use crate::wire::{Gauges, Message};

/// A clock is told again once its reading has moved on by this many beats.
const CLOCK_BEATS: u64 = 15;

#[derive(Debug, Default)]
pub struct Peer {
    /// When the link came up, on the local clock.
    pub since: Millis,
    pub kinds: Vec<u64>,
    /// No pack is offered before it arrives: once the ledgers are level, or at once from afar.
    pub load: Option<Load>,
    pub level: bool,
    pub courier: Courier,

    /// The work that it has handed to this node in this session.
    pub taken: Millis,
    /// For each clock, the last reading that either side told the other.
    readings: BTreeMap<StartId, u32>,
}

pub fn kind_digest(kind: &str, version: &str) -> u64 {
    digest_of(&(kind, version))
}

impl Node {
    pub(super) fn open_session(&mut self, peer: NodeId) {
        self.contacts.meet(peer, self.now);
        if self.peers.is_empty() {
            self.pace.last_status = self.now;
        }
        let rate = self.contacts.links.likely_bytes_per_s(peer, self.mission_time());
        self.peers.insert(
            peer,
            Peer { since: self.now, courier: Courier::expecting(rate), ..Peer::default() },
        );
        let installed = self.fleet.kinds.iter().filter(|(_, kind)| !kind.absent);
        let kinds = installed.map(|(name, kind)| kind_digest(name, &kind.version)).collect();
        let hello =
            Message::Hello { start: self.start, wall: self.wall.wall_time(self.now), kinds };
        self.send(peer, hello);
        let open = self.sync.open(peer);
        self.send(peer, Message::Sync(open));
        self.send_clocks(peer);
        self.review_connection();
    }

    /// Where round trips are dear, the peer makes its offers while the ledgers are being levelled.
    /// Elsewhere that would only make it choose its first packs on less knowledge.
    pub(super) fn link_is_far(&mut self, far: NodeId) {
        if let Some(peer) = self.peers.get_mut(&far) {
            peer.courier.window.set_far();
            self.send_load(far);
        }
    }

    pub(super) fn close_session(&mut self, peer: NodeId) {
        if let Some(gone) = self.peers.remove(&peer) {
            self.contacts.part(peer, gone.since..self.now);
            let rate = gone.courier.window.measured_bytes_per_s();
            self.contacts.links.learn(peer, self.mission_time(), self.now - gone.since, rate);
            self.sync.close(peer);

            gone.courier.window.packs().for_each(|pack| self.reconsider(pack));
            if self.contacts.well_connected {
                // Packs that were to go straight to it need another way.
                self.peers.values_mut().for_each(|peer| peer.courier.forget(self.now));
            }
            self.review_connection();
        }
    }

    pub(super) fn review_connection(&mut self) {
        let steady = self.contacts.steady(self.now).filter(|node| self.peers.contains_key(node));
        let well_connected = 2 * (steady.count() + 1) > self.fleet.nodes.len();
        if std::mem::replace(&mut self.contacts.well_connected, well_connected) != well_connected {
            self.signal(Signal::ConnectionChanged);
        }
    }

    pub(super) fn hear_hello(&mut self, from: NodeId, wall: Millis, kinds: Vec<u64>) {
        self.peers.entry(from).and_modify(|peer| peer.kinds = kinds);
        self.wall.compare_walls(from, wall, self.now);
    }

    /// Notes clock readings that the peer need not be told.
    pub(super) fn note_readings(&mut self, from: NodeId, beacons: &[Beacon]) {
        let Some(peer) = self.peers.get_mut(&from) else { return };
        for beacon in beacons {
            let reading = peer.readings.entry(beacon.start).or_default();
            *reading = beacon.reading_s.max(*reading);
        }
    }

    /// Tells whether this message has made the two ledgers level for the first time.
    pub(super) fn hear_sync(&mut self, from: NodeId, message: SyncMessage) -> bool {
        let Some(peer) = self.peers.get_mut(&from) else { return false };
        let effects = &mut self.step.effects;
        let level = self.sync.receive(&mut self.ledger, from, message, &mut sender(effects));
        let is_newly_level = level && !std::mem::replace(&mut peer.level, true);
        if is_newly_level {
            peer.courier.sweep_again();
        }
        is_newly_level
    }

    pub(super) fn hear_status(&mut self, from: NodeId, load: Load, gauges: Gauges) {
        let Some(peer) = self.peers.get_mut(&from) else { return };
        self.contacts.meetings.entry(from).or_default().gauges = Some((gauges, self.now));
        peer.load = Some(load.bounded());
        peer.courier.retry_declined(self.now);
    }

    pub(super) fn hear_handed(&mut self, from: NodeId, work: Millis) {
        self.peers.entry(from).and_modify(|peer| peer.taken = peer.taken.saturating_add(work));
    }

    /// Sends the clocks of which the peer has no reading, or one that is many beats old. A
    /// rover with a scope is spared those of distant rovers.
    pub(super) fn send_clocks(&mut self, to: NodeId) {
        let Some(peer) = self.peers.get_mut(&to) else { return };
        let step_s = (CLOCK_BEATS * self.pace.tempo() / SECOND) as u32;
        let scoped = self.fleet.role(to) == Role::Rover && is_scoped(&self.fleet);
        let scope = self.sync.scope_of(to);
        let concerns = |node| {
            !scoped
                || node == self.me
                || self.fleet.contains(node) && self.fleet.role(node) != Role::Rover
                || scope.is_some_and(|scope| scope.follows(node))
        };
        let beacons = self.clocks.beacons(self.now);
        let mut beacons: Vec<_> = beacons.filter(|beacon| concerns(beacon.start.node)).collect();
        beacons.retain(|beacon| {
            let told = peer.readings.get(&beacon.start);
            let news = told.is_none_or(|told| beacon.reading_s > told.saturating_add(step_s));
            if news {
                peer.readings.insert(beacon.start, beacon.reading_s);
            }
            news
        });
        if !beacons.is_empty() {
            self.send(to, Message::Clocks(beacons));
        }
    }

    pub(super) fn gauges(&self) -> Gauges {
        Gauges {
            slots: self.slot_count(),
            queued_tasks: self.agenda.len() as u32,
            used_bytes: self.shelf.used_bytes,
        }
    }

    pub(super) fn send_load(&mut self, to: NodeId) {
        let taken = self.peers.get(&to).map_or(0, |peer| peer.taken);
        self.send(to, Message::Status { load: self.load(), taken, gauges: self.gauges() });
    }

    /// Tells peers how busy this node is: now and then, and when it runs out of work.
    pub(super) fn send_status(&mut self) {
        if self.peers.is_empty() {
            return;
        }
        if self.pace.status_wanted && self.is_due(self.pace.status.ready_at(self.is_busy())) {
            self.pace.status.spend(self.now);
        } else if !self.is_due(self.pace.next_status()) {
            return;
        }
        self.pace.status_wanted = false;
        self.pace.last_status = self.now;
        self.is_due(self.pace.next_status());
        let level = self.peers.iter().filter(|(_, peer)| peer.level);
        for peer in level.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.send_clocks(peer);
            self.send_load(peer);
        }
    }

    pub(super) fn push_in_time(&mut self) {
        self.sync.widen(&self.ledger, &mut sender(&mut self.step.effects));
        if self.sync.has_unsent() && self.is_due(self.pace.push.ready_at(self.is_busy())) {
            self.pace.push.spend(self.now);
            self.push();
        }
    }

    /// Sends the ledger's changes, all of which must have been reacted to.
    pub(super) fn push(&mut self) {
        self.sync.push(&self.ledger, &mut sender(&mut self.step.effects));
    }

    /// Publishes this node's profile if it is `due`, or if it has met someone new.
    pub(super) fn publish_profile(&mut self, due: bool) {
        let published = self.ledger.profile(self.me);
        published.into_iter().for_each(|profile| self.contacts.recall(profile));
        let known = published.map_or(0, |profile| profile.value.neighbours.len());
        if !due && self.contacts.waits(self.now).count() <= known + known / 4 {
            return;
        }
        let minutes =
            |(node, wait): (_, Millis)| (node, (wait / MINUTE).try_into().unwrap_or(u16::MAX));
        let value = Profile {
            neighbours: self.contacts.waits(self.now).map(minutes).collect(),
            slots: self.slot_count(),
            queued_tasks: self.agenda.len() as u32,
            used_mb: (self.shelf.used_bytes / 1_000_000) as u32,
            written_min: (self.mission_time() / MINUTE) as u32,
        };
        let revision = published.map_or(0, |profile| profile.revision.saturating_add(1));
        self.contacts.published = Some(revision);
        self.ledger.add(
            ShardKey::Profile(self.me),
            Shard::Profile(Shared::new(Latest { revision, value })),
        );
    }
}

pub(super) fn sender(effects: &mut Vec<Effect>) -> impl FnMut(NodeId, SyncMessage) {
    |to, message| effects.push(Effect::Send(to, Message::Sync(message)))
}
