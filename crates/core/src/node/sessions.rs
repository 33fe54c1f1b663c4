//! Passing what happens on a link to the components that it concerns.

use super::Node;
use super::intake::Source;
use crate::ids::NodeId;
use crate::sync::SyncMessage;
use crate::wire::Message;

impl Node {
    pub(super) fn link_up(&mut self, peer: NodeId) {
        self.link_down(peer);
        if peer == self.me || !self.fleet.contains(peer) || self.is_retired(peer) {
            return;
        }
        self.open_session(peer);
        self.deliver();
        // A short contact may be the only chance for what has gathered since the last.
        self.pace.seal.spend(self.now);
        self.seal_all();
    }

    pub(super) fn link_down(&mut self, peer: NodeId) {
        if self.peers.contains_key(&peer) {
            self.close_session(peer);
            self.forget_promises(peer);
            self.review_all_panels();
            self.suspend_fetches(peer);
            self.deliver();
        }
    }

    pub(super) fn receive(&mut self, from: NodeId, message: Message) {
        let Some(is_level) = self.peers.get(&from).map(|peer| peer.level) else { return };
        match message {
            Message::Hello { start, wall, kinds } if start.node == from => {
                self.hear_hello(from, wall, kinds)
            }
            Message::Hello { .. } => {}
            Message::Clocks(beacons) => {
                self.note_readings(from, &beacons);
                if self.hear_beacons(&beacons) {
                    self.review_absences();
                }
            }
            Message::Sync(message) => self.receive_sync(from, message),
            Message::Status { load, taken, gauges } => {
                self.hear_status(from, load, gauges);
                if is_level {
                    self.share(from, taken);
                    self.hand_over(from);
                }
            }
            Message::Handed(work) => self.hear_handed(from, work),
            Message::Offer(packs) => self.answer_offer(from, &packs),
            Message::Lacks(lacks) => {
                self.offer_answered(from, &lacks);
                self.hand_over(from);
            }
            Message::Consign { manifest, cell, custody, repair, rank, holders } => {
                self.hear_of_holders(manifest.id, from, &holders);
                self.consigned(Source { peer: from, custody, repair, rank }, manifest, cell)
            }
            Message::Receipt { pack, outcome } => {
                if self.receipted(from, pack, outcome) {
                    self.hand_over(from);
                }
            }
        }
    }

    fn receive_sync(&mut self, from: NodeId, message: SyncMessage) {
        let states_scope =
            matches!(message, SyncMessage::Open { scope: Some(_), .. } | SyncMessage::Widen(_));
        if self.hear_sync(from, message) {
            self.settle();
            self.pass_on_parting(from);
            self.ask_to_recall(from);
            self.review_all_panels();
            self.send_load(from);
        }
        if states_scope {
            self.send_clocks(from);
        }
    }

    /// The tokens go first, so that the peer's next status counts all the work that it is told of.
    fn hand_over(&mut self, to: NodeId) {
        if let Some(work) = self.keep_promises(to) {
            self.push_soon();
            self.settle();
            self.send(to, Message::Handed(work));
        }
    }
}
