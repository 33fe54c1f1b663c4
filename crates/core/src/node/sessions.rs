//! Passing what happens on a link to the components that it concerns.

use super::Node;
use super::storage::Source;
use crate::ids::NodeId;
use crate::sync::SyncMessage;
use crate::time::MINUTE;
use crate::wire::Message;

impl Node {
    pub(super) fn may_talk_to(&self, node: NodeId) -> bool {
        node != self.cx.me && self.cx.fleet.contains(node) && !self.cx.is_retired(node)
    }

    pub(super) fn link_up(&mut self, peer: NodeId) {
        self.link_down(peer);
        if !self.may_talk_to(peer) {
            return;
        }
        self.transport_mut().open_session(peer);
        self.deliver();
        // A short contact may be the only chance for what has gathered since the last.
        self.cx.pace.packing.spend(self.cx.now);
        self.storage_mut().close_packs();
    }

    pub(super) fn link_down(&mut self, peer: NodeId) {
        if self.neighbours.peers.contains_key(&peer) {
            self.transport_mut().close_session(peer);
            self.work_mut().forget_earmarks(peer);
            self.acceptance_mut().review_all_panels();
            self.storage_mut().suspend_fetches(peer);
            self.deliver();
        }
    }

    /// Takes word of another clock, and puts right what rested on a time that it corrects.
    fn hear_of_time(&mut self, hear: impl FnOnce(&mut Self)) {
        let (mission, sure) = (self.cx.mission_time(), self.cx.sure_time());
        let undoubted = self.cx.undoubted_minutes();
        hear(self);
        if sure != self.cx.sure_time() {
            self.plans_mut().review_beginnings();
        }
        let has_stepped = mission.abs_diff(self.cx.mission_time()) > MINUTE;
        if has_stepped {
            self.plans_mut().redate_loans();
            self.work_mut().redate_duties();
        }
        if has_stepped || undoubted != self.cx.undoubted_minutes() {
            self.names_mut().redate_fetches();
            self.transport_mut().publish_profile(true);
        }
    }

    pub(super) fn receive(&mut self, from: NodeId, message: Message) {
        let Some(is_level) = self.neighbours.peers.get(&from).map(|peer| peer.level) else {
            return;
        };
        match message {
            Message::Hello { start, wall, kinds } if start.node == from => {
                let role = self.cx.spec().role;
                let was_outvoted = self.cx.wall.outvoted(role, self.cx.now).1 > 0;
                self.hear_of_time(|node| node.transport_mut().hear_hello(from, wall, kinds));
                let (time, votes) = self.cx.wall.outvoted(role, self.cx.now);
                for &peer in self.neighbours.peers.keys().filter(|_| was_outvoted || votes > 0) {
                    self.cx.send(peer, Message::Outvoted { time, votes });
                }
            }
            Message::Outvoted { time, votes } => {
                self.hear_of_time(|node| node.cx.wall.hear_majority(from, time, votes, node.cx.now))
            }
            Message::Hello { .. } => {}
            Message::Postmarks(all) => {
                for it in all {
                    self.cx.hear_postmark(it);
                }
            }
            Message::Clocks(beacons) => {
                self.transport_mut().note_readings(from, &beacons);
                let was_undated = self.cx.clocks.is_undated();
                if self.cx.hear_beacons(&beacons) {
                    self.review_absences();
                }
                if was_undated {
                    for peer in Vec::from_iter(self.neighbours.peers.keys().copied()) {
                        self.transport_mut().send_clocks(peer);
                    }
                }
            }
            Message::Sync(message) => self.receive_sync(from, message),
            Message::Status { load, taken, gauges } => {
                self.storage.thirds_mut().hear_room(from, &load.figures, self.cx.now);
                self.transport_mut().hear_status(from, load, gauges);
                if is_level {
                    self.work_mut().share(from, taken);
                    self.hand_over(from);
                }
            }
            Message::Vouch(vouch) => self.storage.thirds_mut().hear(&self.cx, from, vouch, false),
            Message::Kinds(kinds) => self.transport_mut().hear_kinds(from, kinds),
            Message::Running(tasks) => self.transport_mut().hear_running(from, tasks),
            Message::Handed(work) => self.transport_mut().hear_handed(from, work),
            Message::Offer(packs) => self.storage_mut().answer_offer(from, &packs),
            Message::Lacks(lacks) => {
                self.transport_mut().offer_answered(from, &lacks);
                self.hand_over(from);
            }
            Message::Consign { manifest, cell, custody, repair, rank, holders } => {
                self.transport_mut().hear_of_holders(manifest.pack(), from, &holders);
                self.storage_mut().consigned(
                    Source { peer: from, custody, repair, rank, by_letter: false },
                    manifest.into_manifest(),
                    cell,
                )
            }
            Message::Piece(piece) => {
                self.storage_mut().hear_manifest_piece(piece);
                self.cx.send(from, Message::PieceHeard);
            }
            Message::PieceHeard => self.transport_mut().piece_heard(from),
            Message::Entrust { pack, cell, custody, repair, rank, holders } => {
                self.transport_mut().hear_of_holders(pack, from, &holders);
                self.storage_mut().entrusted(
                    Source { peer: from, custody, repair, rank, by_letter: false },
                    pack,
                    cell,
                )
            }
            Message::Receipt { pack, outcome } => {
                let earmarks = self.work.earmarks().get(&from);
                let is_input = earmarks.is_some_and(|it| it.waiting_for(pack).is_some());
                if self.transport_mut().receipted(from, pack, outcome) && is_input {
                    self.hand_over(from);
                }
            }
        }
    }

    fn receive_sync(&mut self, from: NodeId, message: SyncMessage) {
        if self.transport_mut().hear_sync(from, message) {
            self.settle();
            self.acceptance_mut().review_all_panels();
            self.storage_mut().vouch_to(from);
            self.transport_mut().send_load(from);
        }
    }

    /// Shares work without waiting for a status, if some has become ready that is soon due.
    pub(super) fn offer_pressing_work(&mut self) {
        let peers = self.work_mut().peers_to_press();
        if peers.is_empty() {
            return;
        }
        // An input cannot cross while its pack is open.
        self.storage_mut().close_packs();
        self.settle();
        for peer in peers {
            self.work_mut().share(peer, 0);
            self.hand_over(peer);
        }
        self.settle();
    }

    /// The tokens go first, so that the peer's next status counts all the work that it is told of.
    pub(super) fn hand_over(&mut self, to: NodeId) {
        if let Some(work) = self.work_mut().hand_over_earmarked(to) {
            self.settle();
            self.transport_mut().push_also_to(Some(to));
            self.cx.send(to, Message::Handed(work));
        }
    }
}
