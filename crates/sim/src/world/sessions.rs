//! Sessions over links that come and go, and the messages in them.
//!
//! A cut is silent. It ends the session at once and loses what was in flight, but each node
//! learns of it only when the heartbeats have been missed, or when a new session begins.

use corvid_core::fleet::Contact;
use corvid_core::ids::NodeId;
use corvid_core::io::Event;
use corvid_core::ledger::runs::digest_of;
use corvid_core::time::SECOND;
use corvid_core::wire::{Decoder, Encoder, MAX_MESSAGE_BYTES, Message};
use rand::Rng;

use super::process::Stimulus;
use super::transfers::Queue;
use super::{Happening, World};
use crate::agenda::{Micros, micros};
use crate::network::{Direction, LinkId, Traffic};

/// These follow the real links.
const BEAT: Micros = micros(6 * SECOND);
pub const PATIENCE: Micros = 4 * BEAT;
/// A TLS record's overhead. Each frame is charged one, though a real link may share it.
const RECORD_BYTES: u64 = 22;
const HEARTBEAT_BYTES: u64 = RECORD_BYTES + 1;
/// Certificates and greetings, each way.
const HANDSHAKE_BYTES: u64 = 1_500;
/// TLS and the greetings. TCP only reaches as far as the radio.
const HANDSHAKE_ROUND_TRIPS: u64 = 2;
/// The longest that two nodes take to find each other.
const DISCOVERY: Micros = micros(SECOND);
const PACKET_BYTES: u64 = 1_400;
/// The least that repairing a lost packet adds to a round trip.
const RETRANSMISSION: Micros = micros(200);

/// The size of a message on the link: with its kind, its length at seven bits a byte, and its record.
pub const fn framed(bytes: u64) -> u64 {
    bytes + 1 + ((bytes + 2).ilog2() / 7 + 1) as u64 + RECORD_BYTES
}

/// Names one session, from the start of its handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Session {
    pub link: LinkId,
    number: u64,
}

/// The true state of a link's session.
pub struct Connection {
    session: Session,
    /// `None` during the handshake.
    since: Option<Micros>,
    /// For each sender, when its last message arrives.
    last_arrival: [Micros; 2],
    /// For each sender.
    codecs: Box<[(Encoder, Decoder); 2]>,
    pub messages_in_flight: u32,
    /// For each sender, the packs that the other has asked of it.
    pub queues: [Queue; 2],
}

impl World {
    /// Brings a link's session, passes and watch in line with the link and its two nodes.
    pub(super) fn review(&mut self, link: LinkId) {
        self.review_watch(link);
        self.review_passes(link);
        let ends = link.0;
        let running = ends.iter().all(|&end| self.hosts[end].process.is_some());
        let Some(quality) = self.quality(link).filter(|_| running) else {
            return self.disconnect(link, PATIENCE);
        };
        if self.link(link).connection.is_some() || !ends.iter().all(|&end| self.is_awake(end)) {
            return;
        }
        let session = Session { link, number: self.hosts[link.owner()].fresh_number() };
        let connection = Connection {
            session,
            since: None,
            last_arrival: [0; 2],
            codecs: Box::default(),
            messages_in_flight: 0,
            queues: Default::default(),
        };
        self.link(link).connection = Some(connection);
        let sent = [0, 1].map(|side| self.transmit(Direction { link, side }, HANDSHAKE_BYTES));
        // The first delay is in `sent`.
        let talk = (2 * HANDSHAKE_ROUND_TRIPS - 1) * quality.delay;
        let done =
            sent[0].max(sent[1]) + talk + self.hosts[link.owner()].rng.random_range(0..DISCOVERY);
        self.schedule(done, Happening::Connected(session));
    }

    pub(super) fn review_links_of(&mut self, id: NodeId) {
        for link in self.hosts[id].contacts.clone() {
            self.review(link);
        }
    }

    pub(super) fn connected(&mut self, session: Session) {
        let ([a, b], time) = (session.link.0, self.time);
        if self.connection(session).is_none() {
            return;
        }
        if !self.is_awake(a) || !self.is_awake(b) {
            return self.disconnect(session.link, 0);
        }
        self.connection(session).expect("checked above").since = Some(time);
        self.count_metadata(session.link, "handshake", 2 * HANDSHAKE_BYTES);
        for (id, peer) in [(a, b), (b, a)] {
            if self.process(id).sessions.insert(peer, session).is_some() {
                self.handle(id, Event::LinkDown(peer));
            }
            self.handle(id, Event::LinkUp(peer));
            let delay = self.quality(session.link).map_or(0, |link| link.delay);
            if delay > micros(Contact::NEAR) {
                self.handle(id, Event::LinkIsFar(peer, 2 * delay / micros(1)));
            }
        }
    }

    /// Ends the link's session, if it has one. The nodes notice after `silence`.
    pub(super) fn disconnect(&mut self, link: LinkId, silence: Micros) {
        let Some(connection) = self.link(link).connection.take() else { return };
        self.link(link).pipes = Default::default();
        let Some(since) = connection.since else { return };
        let heartbeats = 2 * HEARTBEAT_BYTES * ((self.time - since) / BEAT);
        self.tally_metadata(link, "heartbeat", heartbeats);
        let [a, b] = link.0;
        for (id, peer) in [(a, b), (b, a)] {
            let delay = silence.saturating_sub(self.hosts[link.owner()].rng.random_range(0..BEAT));
            self.later(
                id,
                delay,
                Stimulus::FromPeer(peer, connection.session, Event::LinkDown(peer)),
            );
        }
    }

    /// The session's state, unless it has ended.
    pub(super) fn connection(&mut self, session: Session) -> Option<&mut Connection> {
        self.find_link(session.link)?
            .connection
            .as_mut()
            .filter(|current| current.session == session)
    }

    pub(super) fn hear(&mut self, id: NodeId, peer: NodeId, session: Session, event: Event) {
        let sessions = &mut self.process(id).sessions;
        if sessions.get(&peer) == Some(&session) {
            if matches!(event, Event::LinkDown(_)) {
                sessions.remove(&peer);
            }
            self.handle(id, event);
        }
    }

    pub(super) fn send(&mut self, id: NodeId, session: Option<Session>, mut message: Message) {
        let Some(session) = session.filter(|&session| self.connection(session).is_some()) else {
            return;
        };
        let (direction, thorough) = (session.link.direction(id), self.setting.options.thorough);
        let whole = match &message {
            Message::Consign { manifest, .. } if thorough => Some(manifest.clone().into_manifest()),
            Message::Piece(piece) => self.hosts[id].disk.manifest(piece.pack).cloned(),
            _ => None,
        };
        if let Some(whole) = whole {
            self.hosts[direction.ends().1].consigned.insert(whole.id, whole);
        }
        let connection = self.connection(session).expect("checked above");
        let (encoder, decoder) = &mut connection.codecs[direction.side];
        let encoded = encoder.encode(&message);
        if encoded.len() > MAX_MESSAGE_BYTES {
            return self.breach(id, format!("sent a message of {} bytes", encoded.len()));
        }
        if thorough {
            match decoder.decode(&encoded) {
                Ok(decoded) if digest_of(&decoded) == digest_of(&message) => message = decoded,
                Ok(_) => return self.breach(id, "sent a message that decodes to another".into()),
                Err(error) => return self.breach(id, format!("sent a {error}")),
            }
        }
        let bytes = framed(encoded.len() as u64);
        let arrival = self.transmit(direction, bytes);
        let connection = self.connection(session).expect("checked above");
        let arrival = arrival.max(connection.last_arrival[direction.side]);
        connection.last_arrival[direction.side] = arrival;
        connection.messages_in_flight += 1;
        self.schedule(arrival, Happening::Arrives { session, direction, message, bytes });
    }

    /// Books metadata on a link that is up, and returns when it arrives.
    pub(super) fn transmit(&mut self, direction: Direction, bytes: u64) -> Micros {
        let sent = self.book(direction, Traffic::Metadata, bytes);
        let quality = self.quality(direction.link).expect("the link is up");
        let intact = || (1.0 - quality.loss).powi(bytes.div_ceil(PACKET_BYTES) as i32);
        let stalls =
            quality.loss > 0.0 && !self.hosts[direction.link.owner()].rng.random_bool(intact());
        sent + quality.delay + if stalls { RETRANSMISSION + 2 * quality.delay } else { 0 }
    }

    pub(super) fn arrive(
        &mut self,
        session: Session,
        direction: Direction,
        message: Message,
        bytes: u64,
    ) {
        let Some(connection) = self.connection(session) else { return };
        connection.messages_in_flight -= 1;
        let is_quiet = connection.messages_in_flight == 0;
        self.hosts[direction.link.owner()].tally.messages_delivered += 1;
        self.count_metadata(direction.link, message.kind(), bytes);
        let (sender, receiver) = direction.ends();
        let event = Event::Received(sender, message);
        self.stimulate(receiver, Stimulus::FromPeer(sender, session, event));
        self.probe_rejoin(direction.link, is_quiet);
    }

    fn tally_metadata(&mut self, link: LinkId, kind: &'static str, bytes: u64) {
        self.hosts[link.owner()].tally.count(kind, bytes);
        for end in link.0 {
            self.hosts[end].tally.own.metadata_bytes += bytes;
        }
    }

    pub(super) fn count_metadata(&mut self, link: LinkId, kind: &'static str, bytes: u64) {
        self.tally_metadata(link, kind, bytes);
        if let Some(watch) = self.watch(link) {
            watch.count(bytes);
        }
    }
}
