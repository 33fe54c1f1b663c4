//! *Correspondents*: the nodes that this one writes letters to, or reads letters from.
//!
//! Letters carry [state](crate::sync::Deltas), packs, and now and then a [bulletin](bulletins).
//! They share no work, since that takes answers within seconds.

mod bulletins;
mod overtaking;
mod posting;
mod resume_points;
mod sizing;

use super::TransportMut;
use crate::ids::{NodeId, StartId};
use crate::io::Write;
use crate::io::mail::{Allowance, Bytes, Letter};
use crate::node::neighbours::{Correspondent, Peer, SendQueue};
use crate::record::Record;
use crate::sync::{Bookmark, Leaf, Reading};
use crate::wire::Message;

impl TransportMut<'_> {
    fn correspondent(&mut self, node: NodeId) -> &mut Correspondent {
        self.neighbours.correspondents.entry(node).or_default()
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
        let rate = self.neighbours.correspondents.get(&to).and_then(|it| it.bytes_per_s);
        let Some(rate) = rate.filter(|_| self.neighbours.receiver(to).is_none()) else {
            return false;
        };
        let (since, send_queue) = (self.cx.now, SendQueue::expecting(rate));
        self.neighbours.passes.insert(to, Peer { since, send_queue, ..Peer::default() });
        self.neighbours.contacts.meet(to, since);
        let correspondent = self.correspondent(to);
        (correspondent.next_round, correspondent.next_beacons) = (0, 0);
        correspondent.deltas.letter_bytes = None;
        correspondent.shipments.doubt_all();
        self.review_room(to);
        true
    }

    pub(super) fn suspend_pass(&mut self, to: NodeId) {
        if let Some(Peer { since, .. }) = self.neighbours.passes.remove(&to) {
            self.neighbours.contacts.part(to, since..self.cx.now);
            self.correspondent(to).last_pass = self.cx.now - since;
        }
    }

    pub fn end_pass(&mut self, to: NodeId) {
        self.suspend_pass(to);
        if let Some(correspondent) = self.neighbours.correspondents.get_mut(&to) {
            correspondent.count_airtime(self.cx.now);
            correspondent.take_back(self.cx.now);
            (correspondent.bytes_per_s, correspondent.can_post) = (None, false);
            self.save_rests(to);
        }
    }

    pub fn end_correspondence(&mut self, with: NodeId) {
        self.suspend_pass(with);
        self.neighbours.correspondents.remove(&with);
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
