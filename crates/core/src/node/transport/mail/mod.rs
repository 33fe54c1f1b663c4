//! *Correspondents*: the nodes that this one writes letters to, or reads letters from.
//!
//! Letters carry [state](crate::sync::Deltas), packs, and now and then a [bulletin](bulletins).
//! They share no work, since that takes answers within seconds.

mod bulletins;
mod overtaking;
mod posting;
mod ration;
mod resume_points;
mod shipments;
mod sizing;

use std::collections::BTreeMap;

use self::overtaking::Transit;
use self::ration::Ration;
pub use self::shipments::Past;
use self::shipments::Shipments;
use super::Transport;
use super::peers::Peer;
use super::send_queue::SendQueue;
use crate::ids::{NodeId, PackId, StartId};
use crate::io::Write;
use crate::io::mail::{Allowance, Bytes, Letter};
use crate::node::access::TransportMut;
use crate::node::context::Context;
use crate::record::Record;
use crate::sync::sweeps::SweepSet;
use crate::sync::{Bookmark, Deltas, Leaf, Reading, Scope};
use crate::time::{HOUR, Millis, SECOND, SOL};
use crate::wire::{Fate, Message};

/// A letter leaves up to this much later than its size has it, since it waits for a sync.
const DEPARTURE_SLACK: Millis = SECOND;
/// A route is taken to be dead after twice its longest wait for an answer, within these bounds.
const LEAST_PATIENCE: Millis = 3 * HOUR;
const MOST_PATIENCE: Millis = 2 * SOL;

#[derive(Debug, Default)]
pub struct Correspondent {
    pub deltas: Deltas,
    pub reading: Reading,
    pub shipments: Shipments,
    /// When the last letter was written to it, and the last new one came from it, on the local clock.
    pub last_posted: Option<Millis>,
    pub last_read: Option<Millis>,

    /// The rate of the pass that is on, and whether the carrier waits for a letter.
    bytes_per_s: Option<u64>,
    can_post: bool,
    allowance: Allowance,
    serial: u64,
    /// When the last letter but one, and the last, should have left.
    departures: [Millis; 2],
    /// How long passes have lasted in all, as of this reading of the local clock.
    airtime: (Millis, Millis),
    /// That time when a bulletin last came, and when leaves were last repeated.
    airtime_at_bulletin: Millis,
    airtime_at_round: Millis,
    /// That time when it last told of a newer letter from here, and the longest that this has taken.
    airtime_at_answer: Millis,
    longest_unanswered: Millis,
    /// When to repeat leaves and send a bulletin, though nothing has changed.
    next_round: Millis,
    transit: Transit,

    /// What the latest delta was cut from.
    version: u64,
    swept: SweepSet,
    is_delta_due: bool,
    /// Messages for the next delta.
    enclosures: Vec<Message>,
    delta_ration: Ration,
    /// The delta of the last resume point that this start drew up, and when it may draw up the next.
    bequeathed: (u64, Millis),

    is_bulletin_due: bool,
    bulletin_ration: Ration,
    /// How far this node's scope had grown at the last bulletin.
    growth: usize,
    next_beacons: Millis,

    /// The start that wrote its latest bulletin, when, and the last letter that it had heard by then.
    latest: Option<(StartId, Millis, u64)>,
    scope: Option<Box<Scope>>,
    asks: Vec<PackId>,
    refusals: BTreeMap<PackId, Fate>,
}

impl Correspondent {
    /// Lines up again all that was in the letters which the end of a pass may have cut off. A carrier
    /// asks for the next letter before the last has left, so there can be two.
    fn take_back(&mut self, now: Millis) {
        let leaving = self.departures.iter().filter(|&&at| now < at + DEPARTURE_SLACK).count();
        let left = self.serial.saturating_sub((leaving as u64).max(u64::from(!self.can_post)));
        self.deltas.take_back(left);
        self.shipments.take_back(left);
    }

    fn airtime_at(&self, now: Millis) -> Millis {
        let (total, counted_at) = self.airtime;
        total + self.bytes_per_s.map_or(0, |_| now.saturating_sub(counted_at))
    }

    fn count_airtime(&mut self, now: Millis) -> Millis {
        self.airtime = (self.airtime_at(now), now);
        self.airtime.0
    }

    fn note_answer(&mut self, now: Millis) {
        let airtime = self.airtime_at(now);
        let waited = airtime - std::mem::replace(&mut self.airtime_at_answer, airtime);
        self.longest_unanswered = self.longest_unanswered.max(waited);
    }

    /// For how long the route has been open with no word that a letter arrived, if that is unusual.
    pub fn unanswered(&self, now: Millis) -> Option<Millis> {
        let patience = (2 * self.longest_unanswered).clamp(LEAST_PATIENCE, MOST_PATIENCE);
        Some(self.airtime_at(now) - self.airtime_at_answer).filter(|&it| it > patience)
    }
}

impl Transport {
    pub fn correspondents(&self) -> &BTreeMap<NodeId, Correspondent> {
        &self.correspondents
    }

    /// What a correspondent is sent. `None` is everything.
    pub fn scope_of(&self, cx: &Context, reader: NodeId) -> Option<Box<Scope>> {
        let stated = self.correspondents.get(&reader).filter(|it| it.latest.is_some());
        stated.map_or_else(|| cx.sync.least_scope(reader), |it| it.scope.clone())
    }

    /// Whether a correspondent's latest bulletin asks what has become of the pack.
    pub fn is_asked_about(&self, pack: PackId) -> bool {
        self.correspondents.values().any(|it| it.asks.binary_search(&pack).is_ok())
    }

    /// Whether the correspondent's last consignment of the pack was turned away.
    pub fn has_refused(&self, from: NodeId, pack: PackId) -> bool {
        self.correspondents.get(&from).is_some_and(|it| it.refusals.contains_key(&pack))
    }

    /// For how long passes to the node have [carried nothing](Correspondent::unanswered), since any session.
    pub(super) fn unanswered(&self, node: NodeId, now: Millis) -> Millis {
        let session = self.contacts.meetings.get(&node).and_then(|it| it.last_session);
        let by_letter = self.correspondents.get(&node).filter(|_| !self.peers.contains_key(&node));
        let unanswered = by_letter.and_then(|it| it.unanswered(now)).unwrap_or(0);
        unanswered.min(now - session.unwrap_or(0))
    }

    /// Whether posting the pack to that node would only repeat it. A route that has given no word of
    /// the pack may be dead, so it does not count against one that answers.
    pub(super) fn would_repeat(&self, to: NodeId, pack: PackId, now: Millis) -> bool {
        let answers = self.unanswered(to, now) == 0;
        self.correspondents.iter().any(|(&node, Correspondent { shipments, .. })| {
            shipments.is_in_the_post(pack)
                && !(node != to && answers && shipments.is_unanswered(pack))
        })
    }

    /// Whether a pack could leave now, in a session or in a letter.
    pub fn is_in_touch(&self) -> bool {
        self.receivers().next().is_some()
    }

    /// The peers, and the correspondents to which a pass is on.
    pub fn receivers(&self) -> impl Iterator<Item = (&NodeId, &Peer)> {
        self.peers.iter().chain(&self.passes)
    }

    pub(super) fn receivers_mut(&mut self) -> impl Iterator<Item = (&NodeId, &mut Peer)> {
        self.peers.iter_mut().chain(&mut self.passes)
    }

    pub fn receiver(&self, node: NodeId) -> Option<&Peer> {
        self.peers.get(&node).or_else(|| self.passes.get(&node))
    }

    pub(super) fn receiver_mut(&mut self, node: NodeId) -> Option<&mut Peer> {
        self.peers.get_mut(&node).or_else(|| self.passes.get_mut(&node))
    }

    /// Whether any pack is on its way to the node.
    pub fn is_sending_to(&self, node: NodeId) -> bool {
        self.receiver(node).is_some_and(|peer| peer.send_queue.window.packs().next().is_some())
            || self.shipments_in_pass(node).is_some_and(|it| it.bytes() > 0)
    }

    pub(super) fn shipments_in_pass(&self, to: NodeId) -> Option<&Shipments> {
        self.passes.get(&to).and(self.correspondents.get(&to)).map(|it| &it.shipments)
    }
}

impl TransportMut<'_> {
    fn correspondent(&mut self, node: NodeId) -> &mut Correspondent {
        self.transport.correspondents.entry(node).or_default()
    }

    pub fn allow(&mut self, to: NodeId, allowance: Allowance) {
        self.correspondent(to).allowance = allowance;
    }

    /// Tells whether a pass has begun.
    pub fn can_post(&mut self, to: NodeId, bytes_per_s: u64) -> bool {
        let now = self.cx.now;
        let correspondent = self.correspondent(to);
        correspondent.count_airtime(now);
        (correspondent.bytes_per_s, correspondent.can_post) = (Some(bytes_per_s.max(1)), true);
        self.resume_pass(to)
    }

    /// Takes up a pass that is on, unless there is a session. Tells whether it did.
    pub(super) fn resume_pass(&mut self, to: NodeId) -> bool {
        let rate = self.transport.correspondents.get(&to).and_then(|it| it.bytes_per_s);
        let Some(rate) = rate.filter(|_| self.transport.receiver(to).is_none()) else {
            return false;
        };
        let (since, send_queue) = (self.cx.now, SendQueue::expecting(rate));
        self.transport.passes.insert(to, Peer { since, send_queue, ..Peer::default() });
        self.transport.contacts.meet(to, since);
        self.cx.sync.correspond(to, None);
        let correspondent = self.correspondent(to);
        (correspondent.next_round, correspondent.next_beacons) = (0, 0);
        correspondent.shipments.doubt_all();
        self.review_room(to);
        true
    }

    pub(super) fn suspend_pass(&mut self, to: NodeId) {
        if let Some(Peer { since, .. }) = self.transport.passes.remove(&to) {
            self.transport.contacts.part(to, since..self.cx.now);
        }
    }

    pub fn end_pass(&mut self, to: NodeId) {
        self.suspend_pass(to);
        if let Some(correspondent) = self.transport.correspondents.get_mut(&to) {
            correspondent.count_airtime(self.cx.now);
            correspondent.take_back(self.cx.now);
            (correspondent.bytes_per_s, correspondent.can_post) = (None, false);
            self.save_rests(to);
        }
    }

    pub fn end_correspondence(&mut self, with: NodeId) {
        self.suspend_pass(with);
        self.transport.correspondents.remove(&with);
    }

    pub fn load_bookmarks(&mut self, writer: NodeId, bookmarks: Vec<(StartId, Bookmark)>) {
        self.correspondent(writer).reading = Reading::resume(bookmarks);
    }

    /// Tells whether this start has yet to read the letter.
    pub fn open_letter(&mut self, letter: &Letter) -> bool {
        let now = self.cx.now;
        let correspondent = self.correspondent(letter.writer.node);
        let is_new = correspondent.reading.open(letter.writer, letter.serial, letter.written);
        if is_new {
            correspondent.last_read = Some(now);
        }
        is_new
    }

    /// Gives the encoded messages whose turn has come. All must be acted on in this step.
    pub fn read_leaves(&mut self, writer: StartId, leaves: Vec<Leaf>) -> Vec<Bytes> {
        let correspondent = self.correspondent(writer.node);
        correspondent.is_bulletin_due |= !leaves.is_empty();
        let before = correspondent.reading.bookmarks();
        let messages = correspondent.reading.read(writer, leaves);
        if correspondent.reading.bookmarks() != before {
            self.save_bookmarks(writer.node);
        }
        messages
    }

    /// One of those messages could not be decoded, so this node cannot claim to have any delta.
    pub fn spoil_reading(&mut self, writer: StartId) {
        self.correspondent(writer.node).reading.spoil(writer);
        self.save_bookmarks(writer.node);
    }

    fn save_bookmarks(&mut self, writer: NodeId) {
        let bookmarks = self.correspondent(writer).reading.bookmarks();
        self.cx.write(Write::Put(Record::Bookmarks(writer, bookmarks)));
    }

    /// Has the answer to the correspondent's latest recall go with the next delta.
    pub fn enclose(&mut self, to: NodeId, messages: impl Iterator<Item = Message>) {
        let Correspondent { enclosures, .. } = self.correspondent(to);
        enclosures.extend(messages.take(MOST_ENCLOSURES.saturating_sub(enclosures.len())));
    }
}

/// A recall that is not answered is made again.
const MOST_ENCLOSURES: usize = 64;
