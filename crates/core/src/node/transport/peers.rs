//! Sessions with the nodes in reach.

use super::TransportMut;
use crate::ids::{NodeId, TaskId};
use crate::io::Effect;
use crate::ledger::clocks::Beacon;
use crate::ledger::runs::Shared;
use crate::ledger::values::{Latest, Profile, next_revision};
use crate::ledger::{Shard, ShardKey};
use crate::node::context::kind_digest;
use crate::node::neighbours::{Peer, SendQueue, Told};
use crate::node::signals::Signal;
use crate::policy::{Figure, Load};
use crate::sync::SyncMessage;
use crate::time::{MINUTE, Millis, SECOND};
use crate::wire::{Gauges, Message};

/// A clock is told again once its reading has moved on by this many beats.
const CLOCK_BEATS: u64 = 15;

impl TransportMut<'_> {
    pub fn open_session(&mut self, peer: NodeId) {
        self.suspend_pass(peer);
        self.neighbours.contacts.meet(peer, self.cx.now);
        if self.neighbours.peers.is_empty() {
            self.cx.pace.last_status = self.cx.now;
        }
        let rate = self.neighbours.contacts.links.likely_bytes_per_s(peer, self.cx.mission_time());
        self.neighbours.peers.insert(
            peer,
            Peer { since: self.cx.now, send_queue: SendQueue::expecting(rate), ..Peer::default() },
        );
        let kinds = self.kind_digests();
        let hello = Message::Hello {
            start: self.cx.start,
            wall: self.cx.wall.wall_time(self.cx.now),
            kinds,
        };
        self.cx.send(peer, hello);
        let open = self.cx.sync.open(peer);
        self.cx.send(peer, Message::Sync(open));
        self.send_clocks(peer);
        self.review_connection();
    }

    fn kind_digests(&self) -> Vec<u64> {
        let kinds = self.cx.fleet.kinds.iter().map(|(key, kind)| {
            let digest = kind_digest(kind.name(key), &kind.version);
            if kind.absent { !digest } else { digest }
        });
        kinds.collect()
    }

    fn program_digests(&self) -> impl Iterator<Item = u64> {
        let here = self.cx.fleet.kinds.iter().filter(|(_, it)| it.command.is_some() && !it.absent);
        here.map(|(key, kind)| kind_digest(kind.name(key), &kind.version))
    }

    pub fn tell_kinds(&mut self) {
        if let Some(published) = self.cx.ledger.profile(self.cx.me)
            && !published.value.figures.all(Figure::Program).eq(self.program_digests())
        {
            self.publish_profile(true);
        }
        let kinds = self.kind_digests();
        for &peer in self.neighbours.peers.keys() {
            self.cx.send(peer, Message::Kinds(kinds.clone()));
        }
    }

    pub fn tell_sureness(&mut self) {
        let published = self.cx.ledger.profile(self.cx.me);
        let is_told = published.is_some_and(|it| it.value.figures.get(Figure::Unsure).is_some());
        if is_told != self.cx.is_unsure {
            self.publish_profile(true);
        }
    }

    pub fn hear_kinds(&mut self, from: NodeId, kinds: Vec<u64>) {
        self.neighbours.peers.entry(from).and_modify(|peer| peer.kinds = kinds);
    }

    /// Where round trips are dear, the peer makes its offers while the ledgers are being levelled.
    /// Elsewhere that would only make it choose its first packs on less knowledge.
    pub fn link_is_far(&mut self, far: NodeId, round_trip: Millis) {
        if let Some(peer) = self.neighbours.peers.get_mut(&far) {
            peer.send_queue.window.set_far();
            self.cx.sync.note_far(far, round_trip);
            self.send_load(far);
        }
    }

    pub fn close_session(&mut self, peer: NodeId) {
        if let Some(gone) = self.neighbours.peers.remove(&peer) {
            self.neighbours.contacts.part(peer, gone.since..self.cx.now);
            self.neighbours.contacts.meetings.entry(peer).or_default().last_session =
                Some(self.cx.now);
            let rate = gone.send_queue.window.measured_bytes_per_s();
            self.neighbours.contacts.links.learn(
                peer,
                self.cx.mission_time(),
                self.cx.now - gone.since,
                rate,
            );
            self.cx.sync.close(peer);
            self.note_break(peer, self.cx.now - gone.since);

            for pack in gone.send_queue.window.packs() {
                self.note_cut(peer, pack);
            }
            if self.neighbours.contacts.well_connected {
                // Packs that were to go straight to it need another way.
                for peer in self.neighbours.peers.values_mut() {
                    peer.send_queue.forget(self.cx.now);
                }
            }
            self.review_connection();
            self.resume_pass(peer);
        }
    }

    pub fn review_connection(&mut self) {
        let steady = self
            .neighbours
            .contacts
            .steady(self.cx.now)
            .filter(|node| self.neighbours.peers.contains_key(node));
        let well_connected = 2 * (steady.count() + 1) > self.cx.fleet.nodes.len();
        if std::mem::replace(&mut self.neighbours.contacts.well_connected, well_connected)
            != well_connected
        {
            self.cx.signal(Signal::ConnectionChanged);
        }
    }

    pub fn hear_hello(&mut self, from: NodeId, wall: Millis, kinds: Vec<u64>) {
        self.hear_kinds(from, kinds);
        self.cx.wall.compare_walls(from, wall, self.cx.now);
    }

    /// Notes clock readings that the peer need not be told.
    pub fn note_readings(&mut self, from: NodeId, beacons: &[Beacon]) {
        let Some(peer) = self.neighbours.peers.get_mut(&from) else { return };
        for beacon in beacons {
            let new = Told::of(beacon, self.cx.now);
            let told = peer.clocks.entry(beacon.start).or_insert(new);
            told.generation = told.generation.max(new.generation);
            told.reading_s = told.reading_s.max(new.reading_s);
            told.lead_s = told.lead_s.max(new.lead_s);
        }
    }

    /// Tells whether this message has made the two ledgers level for the first time.
    pub fn hear_sync(&mut self, from: NodeId, message: SyncMessage) -> bool {
        let Some(peer) = self.neighbours.peers.get_mut(&from) else { return false };
        let effects = &mut self.cx.step.effects;
        let level = self.cx.sync.receive(&mut self.cx.ledger, from, message, &mut sender(effects));
        let is_newly_level = level && !std::mem::replace(&mut peer.level, true);
        if is_newly_level {
            peer.send_queue.scan_again();
        }
        is_newly_level
    }

    pub fn hear_status(&mut self, from: NodeId, load: Load, gauges: Gauges) {
        let Some(peer) = self.neighbours.peers.get_mut(&from) else { return };
        self.neighbours.contacts.meetings.entry(from).or_default().gauges =
            Some((gauges, self.cx.now));
        let room = self.storage.room_onward(self.cx, from, &load);
        self.neighbours.way_onward.hear(self.cx, from, room, &load);
        peer.send_queue.hear_load(peer.load.insert(load.bounded()), self.cx.now);
        peer.running.clear();
    }

    pub fn hear_running(&mut self, from: NodeId, tasks: Vec<TaskId>) {
        let Some(peer) = self.neighbours.peers.get_mut(&from) else { return };
        peer.running = tasks.into_iter().take(self.cx.fleet.node(from).slots as usize).collect();
    }

    pub fn hear_handed(&mut self, from: NodeId, work: Millis) {
        self.neighbours
            .peers
            .entry(from)
            .and_modify(|peer| peer.taken = peer.taken.saturating_add(work));
    }

    /// Sends the clocks of which the peer has no reading, or one that is many beats old.
    pub fn send_clocks(&mut self, to: NodeId) {
        let Some(peer) = self.neighbours.peers.get_mut(&to) else { return };
        let step_s = (CLOCK_BEATS * self.cx.pace.tempo() / SECOND) as u32;
        let is_dated = |it: &Beacon| it.start == self.cx.start || !self.cx.clocks.is_undated();
        let mut beacons = Vec::from_iter(self.cx.clocks.beacons(self.cx.now).filter(is_dated));
        beacons.retain(|beacon| {
            let (told, new) = (peer.clocks.get(&beacon.start), Told::of(beacon, self.cx.now));
            let news = told.is_none_or(|told| told.is_outdated_by(new, step_s));
            if news {
                peer.clocks.insert(beacon.start, new);
            }
            news
        });
        let postmarks =
            Vec::from_iter(beacons.iter().filter_map(|it| self.cx.postmark(it.start.node)));
        if !postmarks.is_empty() {
            self.cx.send(to, Message::Postmarks(postmarks));
        }
        if !beacons.is_empty() {
            self.cx.send(to, Message::Clocks(beacons));
        }
    }

    pub fn send_load(&mut self, to: NodeId) {
        self.send_load_and_ways(to, &self.neighbours.open_ways(self.cx));
    }

    fn send_load_and_ways(&mut self, to: NodeId, ways: &[u64]) {
        let taken = self.neighbours.peers.get(&to).map_or(0, |peer| peer.taken);
        let spare_percent = self.cx.policy.borrow().spare_percent().map(u64::from);
        let mut load = self.summary().load();
        load.figures = load.figures.with(Figure::SparePercent, spare_percent);
        load.figures = load.figures.with_all(Figure::OpenWay, ways.iter().copied());
        let onward = self.neighbours.tell_of_ways_onward(self.cx, to, &load);
        load.figures = load.figures.with_all(Figure::WayOnward, onward);
        load.figures = self.storage.tell_of_thirds(self.cx, to, load.figures);
        self.cx.send(to, Message::Status { load, taken, gauges: self.summary().gauges() });
        let running = self.slots.long_runs(self.cx);
        if !running.is_empty() {
            self.cx.send(to, Message::Running(running));
        }
    }

    /// Tells peers how busy this node is: now and then, and when it runs out of work.
    pub fn send_status(&mut self) {
        if self.neighbours.peers.is_empty() {
            return;
        }
        if self.cx.pace.status_wanted
            && self.cx.is_due(self.cx.pace.status.ready_at(self.agenda.is_busy()))
        {
            self.cx.pace.status.spend(self.cx.now);
        } else if !self.cx.is_due(self.cx.pace.next_status()) {
            return;
        }
        self.cx.pace.status_wanted = false;
        self.cx.pace.last_status = self.cx.now;
        self.cx.wake_at(self.cx.pace.next_status());
        let ways = self.neighbours.open_ways(self.cx);
        let level = self.neighbours.peers.iter().filter(|(_, peer)| peer.level);
        for peer in level.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.send_clocks(peer);
            self.send_load_and_ways(peer, &ways);
        }
    }

    /// Publishes this node's profile if it is `due`, or if it has met someone new.
    pub fn publish_profile(&mut self, due: bool) {
        let published = self.cx.ledger.profile(self.cx.me);
        if let Some(profile) = published {
            self.neighbours.contacts.recall(profile);
        }
        let known = published.map_or(0, |profile| profile.value.neighbours.len());
        if !due && self.neighbours.contacts.waits(self.cx.now).count() <= known + known / 4 {
            return;
        }
        let minutes = |(node, wait): (_, Millis)| {
            let wait = wait.max(self.neighbours.unanswered(node, self.cx.now));
            (node, (wait / MINUTE).try_into().unwrap_or(u16::MAX))
        };
        let value = Profile {
            neighbours: self.neighbours.contacts.waits(self.cx.now).map(minutes).collect(),
            slots: self.slots.slot_count(self.cx),
            queued_tasks: self.agenda.len() as u32,
            written_min: (self.cx.mission_time() / MINUTE) as u32,
            figures: self
                .with_steadiness(self.storage.thirds().profile(self.cx, self.neighbours))
                .with(Figure::DatasetMegabytes, self.storage.used_bytes() / 1_000_000)
                .with(Figure::RecordMegabytes, self.storage.record_bytes() / 1_000_000)
                .with(Figure::RunwayMinutes, self.storage.runway().map(|left| left / MINUTE))
                .with(Figure::UndoubtedMinutes, self.cx.undoubted_minutes())
                .with(Figure::StoreTrouble, self.cx.store_trouble.map(|it| it as u64))
                .with(Figure::Unsure, self.cx.is_unsure.then_some(1))
                .with_all(Figure::StandingPeer, self.standing_peers())
                .with_all(Figure::Program, self.program_digests()),
        };
        let revision = next_revision(published.map(|profile| profile.revision));
        self.neighbours.contacts.published = Some(revision);
        self.cx.ledger.add(
            ShardKey::Profile(self.cx.me),
            Shard::Profile(Shared::new(Latest { revision, value })),
        );
    }
}

pub fn sender(effects: &mut Vec<Effect>) -> impl FnMut(NodeId, SyncMessage) {
    |to, message| effects.push(Effect::Send(to, Message::Sync(message)))
}
