//! Writing a letter when a carrier asks for one: the bulletin first, then state, then packs.

use super::bulletins::ASSUMED_ROOM_SHARE;
use super::sizing::Sizes;
use crate::ids::{NodeId, PackId};
use crate::io::Effect;
use crate::io::mail::{Bytes, Letter, MailEffect};
use crate::node::neighbours::{DEPARTURE_SLACK, ENTRY_BYTES, Progress, ROUND, SHARE, Shipment};
use crate::node::transport::TransportMut;
use crate::sync::{Mark, SyncMessage};
use crate::time::{Millis, SECOND, SOL};
use crate::wire::Message;

/// The most that is taken to be left of a pass that no forecast tells of.
const UNKNOWN_PASS: Millis = 90 * SECOND;

impl TransportMut<'_> {
    /// Call when every change of the ledger has been acted on.
    pub fn post_letters(&mut self) {
        for to in Vec::from_iter(self.neighbours.passes.keys().copied()) {
            let correspondent = self.correspondent(to);
            if let Some(rate) = correspondent.bytes_per_s.filter(|_| correspondent.can_post)
                && let Some(letter) = self.write_letter(to, rate)
            {
                self.cx.effect(Effect::Mail(MailEffect::Post(to, letter.into())));
            }
        }
    }

    fn write_letter(&mut self, to: NodeId, rate: u64) -> Option<Letter> {
        let (now, serial) = (self.cx.now, self.correspondent(to).serial + 1);
        let (writer, written) = (self.cx.start, self.cx.mission_time());
        let mut letter = Letter { writer, serial, written, ..Letter::default() };
        let left = self.left_of_pass(to);
        let correspondent = self.correspondent(to);
        let sizes = Sizes::of(rate, left, correspondent.allowance);
        let sizes = sizes.up_to(correspondent.survival.longest());
        correspondent.deltas.letter_bytes.get_or_insert(sizes.most as usize);
        let mut used = 0;
        self.begin_round_in_time(to, rate);
        self.cut_delta_in_time(to, rate);
        self.overtake(to, rate);

        let correspondent = &self.neighbours.correspondents[&to];
        if correspondent.is_bulletin_due && self.cx.is_due(correspondent.bulletin_ration.ready_at())
        {
            let bulletin = self.write_bulletin(to);
            self.correspondent(to).bulletin_ration.spend(now, bulletin.len(), rate);
            used += bulletin.len() as u64;
            letter.bulletin = Some(Bytes(bulletin));
        }
        while used < sizes.wanted
            && sizes.fits(used, self.correspondent(to).deltas.next_bytes())
            && let Some(leaf) = self.correspondent(to).deltas.next(serial)
        {
            used += leaf.bytes.0.len() as u64 + ENTRY_BYTES;
            letter.leaves.push(leaf);
        }
        while used < sizes.wanted
            && let Some(bytes) = self.write_cargo(to, &mut letter, used, sizes)
        {
            used += bytes;
        }

        let correspondent = self.neighbours.correspondents.get_mut(&to)?;
        let has_cargo = !letter.consignments.is_empty() || !letter.pieces.is_empty();
        if !has_cargo && letter.leaves.is_empty() && letter.bulletin.is_none() {
            if correspondent.enclosures.iter().any(is_consignment) {
                self.cx.wake_at(now + 1);
            } else if !correspondent.enclosures.is_empty() {
                self.cx.wake_at(correspondent.delta_ration.ready_at().max(now + 1));
            }
            return None;
        }
        // Only the answer to a later bulletin can show that these were lost.
        correspondent.is_bulletin_due |= has_cargo || letter.bulletin.is_none();
        (correspondent.serial, correspondent.can_post) = (serial, false);
        correspondent.last_posted = Some(now);
        correspondent
            .survival
            .note_posted(serial, used - letter.payload_bytes() * (self.cx.data_scale - 1));
        let [_, last] = correspondent.departures;
        // The carrier has asked for this letter, so the last has nearly left, whatever the rate says.
        let last = last.min(now + DEPARTURE_SLACK);
        correspondent.departures = [last, last.max(now) + used * SECOND / rate];
        correspondent.transit.note_posted(now);
        Some(letter)
    }

    /// By the forecast, or else by the last pass.
    fn left_of_pass(&self, to: NodeId) -> Millis {
        let foretold = self.neighbours.contacts.links.left_and_delay(to, self.cx.mission_time());
        let lasted = self.neighbours.passes.get(&to).map_or(0, |pass| self.cx.now - pass.since);
        let like_last = self.neighbours.correspondents[&to].last_pass.checked_sub(lasted + 1);
        foretold.map_or(like_last.unwrap_or(UNKNOWN_PASS).min(UNKNOWN_PASS), |(left, _)| left)
    }

    /// Repairs losses unasked, since a report takes a round trip and may never come.
    fn begin_round_in_time(&mut self, to: NodeId, rate: u64) {
        let correspondent = self.neighbours.correspondents.entry(to).or_default();
        if !self.cx.is_due(correspondent.next_round) {
            return;
        }
        (correspondent.next_round, correspondent.is_bulletin_due) = (self.cx.now + ROUND, true);
        let airtime = correspondent.count_airtime(self.cx.now);
        let since_last = airtime - std::mem::replace(&mut correspondent.airtime_at_round, airtime);
        self.save_rests(to);
        let correspondent = self.correspondent(to);
        let allowed = correspondent.allowance.repeat_bytes;
        if correspondent.deltas.has_unsent() {
            return;
        }
        if airtime - correspondent.airtime_at_bulletin > SOL && allowed > 0 {
            // It may have lost its disk, and have no way to say so.
            correspondent.airtime_at_bulletin = airtime;
            correspondent.deltas.start_over();
        } else if correspondent.deltas.is_bloated() {
            let (_, confirmed) = correspondent.deltas.confirmed();
            let (messages, mark) = self.delta_since(to, &confirmed);
            self.correspondent(to).deltas.compact(&messages, mark);
        }
        let bytes = (since_last / SECOND).saturating_mul(rate) / SHARE;
        self.correspondent(to).deltas.repeat(bytes.min(allowed) as usize);
    }

    fn cut_delta_in_time(&mut self, to: NodeId, rate: u64) {
        let correspondent = &self.neighbours.correspondents[&to];
        let (latest, since) = correspondent.deltas.latest();
        let has_news = correspondent.is_delta_due
            || latest == 0
            || correspondent.version != self.cx.ledger.version()
            || !correspondent.enclosures.is_empty()
            || !self.cx.sync.sweeps.known().news_for(&correspondent.swept).is_empty();
        // A manifest is cargo, which has no ration, and all other cargo waits for it.
        let has_cargo = correspondent.enclosures.iter().any(is_consignment);
        // News that waits for a slow link takes no memory while it is only in the ledger.
        if !has_news
            || correspondent.deltas.has_unsent()
            || !has_cargo && !self.cx.is_due(correspondent.delta_ration.ready_at())
        {
            return;
        }
        let (mut messages, mark) = self.delta_since(to, &since);
        let correspondent = self.neighbours.correspondents.entry(to).or_default();
        messages.append(&mut correspondent.enclosures);
        let before = correspondent.deltas.backlog_bytes();
        correspondent.deltas.add(&messages, mark);
        let bytes = correspondent.deltas.backlog_bytes() - before;
        correspondent.delta_ration.spend(self.cx.now, bytes, rate);
        (correspondent.is_delta_due, correspondent.is_bulletin_due) = (false, true);
        correspondent.version = self.cx.ledger.version();
        correspondent.swept = self.cx.sync.sweeps.known().clone();
    }

    fn delta_since(&self, to: NodeId, mark: &Mark) -> (Vec<Message>, Mark) {
        let (correspondent, sync) = (&self.neighbours.correspondents[&to], &self.cx.sync);
        let start = correspondent.latest.map(|(start, ..)| start);
        let resume_point = correspondent.deltas.resume_point.as_ref();
        let (mut messages, mark) = sync.facts_since(&self.cx.ledger, mark, resume_point);
        if !sync.sweeps.known().is_empty() {
            messages.push(SyncMessage::Sweeps(sync.sweeps.known().news_for(&Default::default())));
        }
        messages.extend(start.map(SyncMessage::WrittenFor));
        (messages.into_iter().map(Message::Sync).collect(), mark)
    }

    /// Writes some of the pack of the lowest rank, and gives the bytes that it took.
    fn write_cargo(
        &mut self,
        to: NodeId,
        letter: &mut Letter,
        used: u64,
        sizes: Sizes,
    ) -> Option<u64> {
        while self.line_up_cargo(to, sizes).is_some() {}
        let correspondent = self.neighbours.correspondents.get_mut(&to)?;
        // Pieces that got ahead of their consignment would be dropped.
        if correspondent.enclosures.iter().any(is_consignment) {
            return None;
        }
        let scale = self.cx.data_scale;
        let stored = used - letter.payload_bytes() * (scale - 1);
        if !sizes.fits(stored, correspondent.shipments.least_bytes(scale)) {
            return None;
        }
        let room = (sizes.wanted - used, sizes.most.saturating_sub(stored));
        let transit = self.cx.now..correspondent.transit.landing(self.cx.now);
        let (bytes, ended) = correspondent.shipments.write(letter, room, scale, transit)?;
        if let Some(pack) = ended {
            self.neighbours.passes.get_mut(&to)?.send_queue.window.end(pack, false, self.cx.now);
        }
        Some(bytes)
    }

    /// Takes one step towards having the right shipment first in line. `None` if it is.
    fn line_up_cargo(&mut self, to: NodeId, sizes: Sizes) -> Option<()> {
        let send_queue = &mut self.neighbours.passes.get_mut(&to)?.send_queue;
        let shipments = &mut self.neighbours.correspondents.get_mut(&to)?.shipments;
        if let Some((_, pack, true)) = shipments.first() {
            let Shipment { progress, .. } = shipments.remove(pack)?;
            send_queue.window.end(pack, false, self.cx.now);
            send_queue.lacks(pack);
            self.ship(to, pack, Some(progress), sizes);
            return Some(());
        }
        let told = shipments.load.as_ref().map_or(0, |load| load.result_room_bytes);
        let room = told.max(self.cx.fleet.node(to).storage_bytes / ASSUMED_ROOM_SHARE);
        if shipments.is_full() || shipments.bytes() > room {
            return None;
        }
        let pack = send_queue.next_before(shipments.first().map(|(rank, ..)| rank))?;
        self.ship(to, pack, None, sizes);
        Some(())
    }

    /// Consigns the pack if the policy still wants that, and goes on from any `earlier` progress.
    fn ship(&mut self, to: NodeId, pack: PackId, earlier: Option<Progress>, sizes: Sizes) {
        self.reckon_room(to);
        let Some((message, rank)) = self.consignment(to, pack) else { return };
        let Some(stored) = self.storage.shelf().get(pack) else { return };
        let (size, bytes) = (stored.manifest.size(), stored.usage.bytes);
        let correspondent = self.neighbours.correspondents.entry(to).or_default();
        let mut progress = earlier.unwrap_or_else(|| correspondent.shipments.begin(pack, size));
        let mut consignment = message.encode();
        if consignment.len() as u64 > sizes.consignment() && is_consignment(&message) {
            consignment = message.clone().without_manifest().encode();
            if !std::mem::replace(&mut progress.is_enclosed, true) {
                correspondent.enclosures.push(message);
            }
        }
        correspondent
            .shipments
            .add(pack, Shipment::new(rank, (size, bytes), consignment, progress));
    }

    /// Ends the shipments that the ledger has overtaken, or of which no word has come.
    pub fn tidy_shipments(&mut self) {
        for (&to, correspondent) in &mut self.neighbours.correspondents {
            let is_needless = |pack| {
                !self.storage.shelf().has(pack) && !self.storage.incoming().contains_key(&pack)
                    || self.cx.ledger.pack(pack).is_some_and(|cell| cell.kept_by(to))
            };
            for pack in correspondent.shipments.tidy(self.cx.now, is_needless) {
                if let Some(peer) = self.neighbours.passes.get_mut(&to) {
                    peer.send_queue.window.end(pack, false, self.cx.now);
                }
            }
        }
    }
}

fn is_consignment(message: &Message) -> bool {
    matches!(message, Message::Consign { .. })
}
