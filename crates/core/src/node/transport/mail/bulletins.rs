//! Telling a correspondent what has arrived, and acting on what it tells.

use crate::ids::{NodeId, PackId};
use crate::io::mail::Letter;
use crate::io::mail::MAX_LETTER_BYTES;
use crate::ledger::copies::PackCell;
use crate::node::neighbours::{Correspondent, MOST_SHIPMENTS, Peer, ROUND};
use crate::node::transport::TransportMut;
use crate::policy::Load;
use crate::time::SECOND;
use crate::wire::{Bulletin, Fate, Outcome, Vouch};

/// Ranges past these are left out of a bulletin, and so are sent again.
const MOST_RANGES: usize = 4096;
/// A bulletin has one ask and one range for so many bytes that a letter may have, at most.
const LETTER_BYTES_AN_ENTRY: u64 = 100;
/// Word of third copies takes one part in this many of a link, at most.
const VOUCH_SHARE: u64 = 128;
const VOUCH_BYTES_AN_ENTRY: u64 = 40;
const MOST_BEACONS: usize = 4096;
/// A correspondent that has not told its room is taken to have one part in this many of its disk.
pub const ASSUMED_ROOM_SHARE: u64 = 16;

impl TransportMut<'_> {
    pub(super) fn write_bulletin(&mut self, to: NodeId) -> Vec<u8> {
        let load = Load { lanes: Vec::new(), ..self.summary().load() };
        let (gauges, now) = (self.summary().gauges(), self.cx.now);
        let vouches = self.vouches_in_time(to);
        let correspondent = self.neighbours.correspondents.entry(to).or_default();
        let most = (correspondent.allowance.letter_bytes / LETTER_BYTES_AN_ENTRY) as usize;
        let (mut answers, mut ranges_left) = (Vec::new(), MOST_RANGES.min(most));
        for &pack in &correspondent.asks {
            let mut fate = self.storage.fate_of(pack, now);
            if let Some(refusal) = correspondent.refusals.get(&pack).filter(|_| fate != Fate::Whole)
            {
                fate = refusal.clone();
            } else if let Fate::Begun(ranges) = &mut fate {
                ranges.truncate(ranges_left);
                ranges_left -= ranges.len();
            }
            answers.push((pack, fate));
        }
        // The first is this node's own.
        let mut beacons = 1;
        if correspondent.next_beacons <= now {
            (beacons, correspondent.next_beacons) = (MOST_BEACONS, now + ROUND / 2);
        }
        correspondent.is_bulletin_due = false;
        let bulletin = Bulletin {
            reports: correspondent.reading.reports(),
            asks: correspondent.shipments.begun().take(most).collect(),
            answers,
            load,
            gauges,
            beacons: self.cx.clocks.beacons(now).take(beacons).collect(),
            postmarks: self
                .cx
                .fleet
                .ids()
                .filter_map(|it| self.cx.postmark(it))
                .take(beacons - 1)
                .collect(),
            vouches,
        };
        bulletin.encode()
    }

    /// Word of third copies is repeated whole, as often as a small share of the link allows.
    fn vouches_in_time(&mut self, to: NodeId) -> Vec<Vouch> {
        let (correspondent, now) =
            (self.neighbours.correspondents.entry(to).or_default(), self.cx.now);
        let Some(rate) = correspondent.bytes_per_s.filter(|_| correspondent.next_vouches <= now)
        else {
            return Vec::new();
        };
        let vouches = self.storage.thirds().vouches_for(self.cx, to);
        let entries: usize = vouches.iter().map(|it| 1 + it.added.entries()).sum();
        let bytes = entries as u64 * VOUCH_BYTES_AN_ENTRY;
        correspondent.next_vouches = now + (bytes * VOUCH_SHARE * SECOND / rate).max(ROUND / 2);
        let most = correspondent.allowance.letter_bytes.min(MAX_LETTER_BYTES as u64) / 4;
        if bytes <= most { vouches } else { Vec::new() }
    }

    pub fn hear_bulletin(&mut self, letter: &Letter, mut bulletin: Bulletin) {
        let (from, now) = (letter.writer.node, self.cx.now);
        let report = bulletin.reports.iter().find(|(start, _)| *start == self.cx.start);
        let report = report.map(|(_, report)| report.clone()).unwrap_or_default();
        let correspondent = self.neighbours.correspondents.entry(from).or_default();
        let other_start = correspondent.latest.filter(|&(start, ..)| start != letter.writer);
        // A new start whose wall clock has gone back counts once it has heard a later letter.
        let has_ended = other_start
            .is_some_and(|(_, written, heard)| letter.written < written && report.heard <= heard);
        // It is reported as heard either way, or two such starts would wait for each other.
        if !correspondent.reading.take_bulletin(letter.writer, letter.serial) || has_ended {
            return;
        }
        let is_new_start = other_start.is_some() || correspondent.latest.is_none();
        if report.heard > correspondent.latest.map_or(0, |(.., heard)| heard) {
            correspondent.note_answer(now);
        }
        correspondent.latest = Some((letter.writer, letter.written, report.heard));
        correspondent.airtime_at_bulletin = correspondent.count_airtime(now);
        correspondent.survival.hear(&report, now);
        correspondent.deltas.hear(&report);
        correspondent.deltas.check_resume_point(&bulletin.reports);

        if is_new_start {
            correspondent.is_delta_due = true;
            (correspondent.next_beacons, correspondent.next_vouches) = (0, 0);
        }

        bulletin.asks.truncate(MOST_SHIPMENTS);
        correspondent.is_bulletin_due |= is_new_start || !bulletin.asks.is_empty();
        correspondent.asks = bulletin.asks;
        correspondent.asks.sort_unstable();
        correspondent.refusals.retain(|pack, _| correspondent.asks.binary_search(pack).is_ok());
        correspondent.shipments.load = Some(Load { lanes: Vec::new(), ..bulletin.load }.bounded());
        if let Some(meetings) = self.neighbours.contacts.meetings.get_mut(&from) {
            let age = self.cx.mission_time().saturating_sub(letter.written);
            meetings.gauges = now.checked_sub(age).map(|at| (bulletin.gauges, at));
        }
        for (pack, fate) in bulletin.answers {
            self.hear_fate(from, pack, &fate, report.heard);
        }
        self.save_rests(from);
        self.review_room(from);
    }

    fn hear_fate(&mut self, from: NodeId, pack: PackId, fate: &Fate, heard: u64) {
        let Some(ended) = self.correspondent(from).shipments.hear(pack, fate, heard) else {
            return;
        };
        let cell = self.cx.ledger.pack(pack).map(|cell| PackCell::clone(cell)).unwrap_or_default();
        let outcome = match fate {
            Fate::Whole => Outcome::Stored { cell, fetched: false },
            Fate::NoRoom => Outcome::NoRoom,
            _ => Outcome::NotNow,
        };
        if let Some(peer) = self.neighbours.passes.get_mut(&from) {
            peer.send_queue.window.end(pack, false, self.cx.now);
            peer.send_queue.note_outcome(from, pack, ended.bytes, &outcome, self.cx.now);
        }
        if *fate == Fate::Whole {
            self.hear_of_holders(pack, from, &[]);
        }
        self.reconsider(pack);
    }

    /// Has the send queue take up what there is room for now.
    pub(super) fn review_room(&mut self, of: NodeId) {
        self.reckon_room(of);
        if let Some(Peer { load: Some(load), send_queue, .. }) = self.neighbours.passes.get_mut(&of)
        {
            send_queue.hear_load(load, self.cx.now);
            let room = self.storage.room_onward(self.cx, of, load);
            self.neighbours.way_onward.hear(self.cx, of, room, load);
        }
    }

    /// Shows the policy the correspondent's room, less what is on its way there.
    pub(super) fn reckon_room(&mut self, of: NodeId) {
        let Some(peer) = self.neighbours.passes.get_mut(&of) else { return };
        let shipments = &self.neighbours.correspondents[&of].shipments;
        let room = self.cx.fleet.node(of).storage_bytes / ASSUMED_ROOM_SHARE;
        let assumed = || Load { room_bytes: room, result_room_bytes: room, ..Load::default() };
        let load = peer.load.insert(shipments.load.clone().unwrap_or_else(assumed));
        for room in [&mut load.room_bytes, &mut load.result_room_bytes] {
            *room = room.saturating_sub(shipments.bytes());
        }
    }

    /// Notes how a correspondent's consignment was met.
    pub fn note_consigned(&mut self, from: NodeId, pack: PackId, refusal: Option<Fate>) {
        let is_taken = self.storage.fate_of(pack, self.cx.now) != Fate::Unknown;
        let Correspondent { refusals, shipments, .. } = self.correspondent(from);
        refusals.remove(&pack);
        if refusals.len() < MOST_SHIPMENTS {
            refusals.extend(refusal.map(|refusal| (pack, refusal)));
        }
        if is_taken {
            shipments.note_had(pack);
        }
    }

    /// Tells those who have asked that the pack is whole now, or could not be stored.
    pub fn note_assembled(&mut self, pack: PackId) {
        for correspondent in self.neighbours.correspondents.values_mut() {
            correspondent.is_bulletin_due |= correspondent.asks.binary_search(&pack).is_ok();
        }
    }
}
