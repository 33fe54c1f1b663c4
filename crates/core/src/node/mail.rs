//! Passing what comes by letter to the components that it concerns.

use super::Node;
use super::storage::Source;
use crate::ids::{NodeId, StartId};
use crate::io::mail::{Letter, MailEvent};
use crate::planted::Bug;
use crate::time::SECOND;
use crate::wire::{Bulletin, Message};

impl Node {
    pub(super) fn handle_mail(&mut self, event: MailEvent) {
        match event {
            MailEvent::CanPost { to, bytes_per_s } => {
                if self.may_talk_to(to) && self.transport_mut().can_post(to, bytes_per_s) {
                    self.storage_mut().close_packs();
                }
            }
            MailEvent::Allowed(to, allowance) => {
                if self.may_talk_to(to) {
                    self.transport_mut().allow(to, allowance);
                }
            }
            MailEvent::PassEnded(to) => self.transport_mut().end_pass(to),
            MailEvent::Arrived(from, letter) => {
                if letter.writer.node == from
                    && self.may_talk_to(from)
                    && self.transport_mut().open_letter(&letter)
                {
                    self.read_letter(*letter);
                }
            }
            MailEvent::Spooled(piece) => self.storage_mut().resume_piece(piece),
            MailEvent::Assembled(manifest) => {
                self.transport_mut().note_assembled(manifest.id);
                self.storage_mut().fetched(manifest);
            }
            MailEvent::NotAssembled(pack) => {
                self.transport_mut().note_assembled(pack);
                self.storage_mut().assembly_failed(pack);
            }
        }
    }

    fn read_letter(&mut self, mut letter: Letter) {
        let (writer, from) = (letter.writer, letter.writer.node);
        let mut bulletin = letter.bulletin.take().and_then(|bytes| Bulletin::decode(&bytes.0).ok());
        if Bug::CreditLightTime.is_planted() {
            let in_the_post = self.cx.mission_time().saturating_sub(letter.written) / SECOND;
            for it in bulletin.iter_mut().flat_map(|it| &mut it.beacons) {
                it.age_s += in_the_post as u32;
            }
        }
        if let Some(Bulletin { beacons, postmarks, .. }) = &bulletin {
            self.cx.stamp_beacons(beacons, letter.written, postmarks);
            if self.cx.hear_beacons(beacons) {
                self.review_absences();
            }
        }
        for bytes in self.transport_mut().read_leaves(writer, std::mem::take(&mut letter.leaves)) {
            let Ok(message) = Message::decode(&bytes.0) else {
                return self.transport_mut().spoil_reading(writer);
            };
            match message {
                Message::Sync(message) => {
                    let answers = self.cx.sync.read_mailed(&mut self.cx.ledger, message);
                    self.transport_mut().enclose(from, answers.into_iter().map(Message::Sync));
                }
                message => self.read_consignment(writer, message),
            }
            self.settle();
        }
        if let Some(mut bulletin) = bulletin {
            for vouch in std::mem::take(&mut bulletin.vouches) {
                self.storage.thirds_mut().hear(&self.cx, from, vouch, true);
            }
            self.transport_mut().hear_bulletin(&letter, bulletin);
        }
        for message in letter.consignments.iter().flat_map(|(_, bytes)| Message::decode(&bytes.0)) {
            self.read_consignment(writer, message);
            self.settle();
        }
        for (piece, bytes) in letter.pieces {
            self.storage_mut().piece_arrived(from, piece, bytes);
        }
    }

    fn read_consignment(&mut self, writer: StartId, message: Message) {
        let peer = writer.node;
        let (pack, manifest) = match &message {
            Message::Consign { manifest, .. } => {
                (manifest.pack(), Some(manifest.clone().into_manifest()))
            }
            Message::Entrust { pack, .. } => (*pack, None),
            _ => return,
        };
        if let Message::Consign { cell, custody, repair, rank, holders, .. }
        | Message::Entrust { cell, custody, repair, rank, holders, .. } = message
        {
            self.transport_mut().hear_of_holders(pack, peer, &holders);
            let source = Source { peer, custody, repair, rank, by_letter: true };
            self.storage_mut().doubt_overtaken_token(writer, pack, &cell);
            let refusal = self.storage_mut().consigned_by_letter(source, pack, manifest, cell);
            self.transport_mut().note_consigned(peer, pack, refusal);
        }
    }

    /// Call at the end of a step, once the send queues have been given their packs.
    pub(super) fn post_letters(&mut self) {
        self.storage_mut().clear_spool();
        self.transport_mut().save_resume_points_in_time();
        self.transport_mut().post_letters();
    }

    /// The number of the last delta of its state that this start has cut for that node.
    pub fn delta_for(&self, reader: NodeId) -> u64 {
        self.neighbours.correspondents.get(&reader).map_or(0, |it| it.deltas.latest().0)
    }

    /// The number of the last delta of that start which this node has merged whole.
    pub fn delta_of(&self, writer: StartId) -> u64 {
        self.neighbours.correspondents.get(&writer.node).map_or(0, |it| it.reading.level(writer))
    }
}
