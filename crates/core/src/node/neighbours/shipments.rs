//! The packs that have been consigned to one correspondent, until their fate is known.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rangemap::{RangeMap, RangeSet};

use crate::ids::PackId;
use crate::io::mail::{Bytes, Letter, Piece, Rests, grain};
use crate::policy::Load;
use crate::time::{Millis, SOL};
use crate::wire::Fate;

/// A bulletin names them all, and must fit in a letter.
pub const MOST_SHIPMENTS: usize = 8192;
/// Pieces are dropped until their consignment has come. So it goes again after this many times its size.
const CONSIGNMENT_SHARE: u64 = 64;
/// What a piece or a consignment adds to a letter besides its bytes, at most.
pub const ENTRY_BYTES: u64 = 48;
/// With no word of a pack, it is sent again after a sol, and each time after twice as long, up to this.
const MOST_DOUBLINGS: u32 = 4;

#[derive(Debug, Default)]
pub struct Shipments {
    open: BTreeMap<PackId, Shipment>,
    /// At full scale.
    bytes: u64,
    /// Those of which something has yet to be written, by rank.
    line: BTreeSet<(u64, PackId)>,
    /// How each earlier shipment ended.
    past: BTreeMap<PackId, Past>,
    /// Of the packs that an earlier start began, and that are not open.
    inherited: Rests,
    saved: Rests,
    /// As the correspondent last told it.
    pub load: Option<Load>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Past {
    /// The correspondent has had the pack.
    Had,
    Refused,
    /// So many times in a row, no word came.
    Unanswered(u32),
}

#[derive(Debug)]
pub struct Shipment {
    pub rank: u64,
    /// As stored, and at full scale.
    size: u64,
    pub bytes: u64,
    consignment: Bytes,
    pub progress: Progress,
    /// The bytes that may go before the consignment does again.
    covered: u64,
    /// The policy chose it on knowledge that may be out of date.
    is_doubted: bool,
}

/// What has been posted of a pack. By default there is only its consignment to send.
#[derive(Debug, Default)]
pub struct Progress {
    unsent: RangeSet<u64>,
    /// The ranges that no report can have covered yet, each with the letter that has it.
    posted: RangeMap<u64, u64>,
    /// The first and the last letter with any of it, and when that one was written.
    letters: Option<(u64, u64, Millis)>,
    /// When the last of its pieces will land, by the forecast.
    lands: Millis,
    /// Its consignment has gone in a delta, which is repeated until it arrives.
    pub is_enclosed: bool,
}

impl Shipment {
    pub fn new(rank: u64, sizes: (u64, u64), consignment: Vec<u8>, progress: Progress) -> Self {
        let ((size, bytes), consignment) = (sizes, Bytes(consignment));
        Self { rank, size, bytes, consignment, progress, covered: 0, is_doubted: false }
    }
}

impl Shipments {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn is_full(&self) -> bool {
        self.open.len() >= MOST_SHIPMENTS
    }

    pub fn contains(&self, pack: PackId) -> bool {
        self.open.contains_key(&pack)
    }

    pub fn past(&self, pack: PackId) -> Option<Past> {
        self.past.get(&pack).copied()
    }

    /// Whether all of the pack has been posted, and may well have arrived.
    pub fn is_in_the_post(&self, pack: PackId) -> bool {
        match self.open.get(&pack) {
            Some(shipment) => shipment.progress.unsent.is_empty(),
            None => self.is_unanswered(pack),
        }
    }

    /// Whether the pack was posted a sol ago or more, and no word of it has come.
    pub fn is_unanswered(&self, pack: PackId) -> bool {
        matches!(self.past(pack), Some(Past::Unanswered(_)))
    }

    /// How a shipment of a pack of this size begins.
    pub fn begin(&mut self, pack: PackId, size: u64) -> Progress {
        let unsent = match (self.inherited.remove(&pack), self.past(pack)) {
            // Its bytes go only once the correspondent has said that it wants them.
            (_, Some(Past::Had | Past::Refused)) => RangeSet::new(),
            (Some(rest), _) => set_of(rest.into_iter().map(|it| it.start..it.end.min(size))),
            (None, _) => set_of(std::iter::once(0..size)),
        };
        Progress { unsent, ..Progress::default() }
    }

    pub fn resume(&mut self, rests: Rests) {
        (self.inherited, self.saved) = (rests.clone(), rests);
    }

    /// What is left of the packs that are partly posted, unless the last call gave the same.
    pub fn changed_rests(&mut self) -> Option<Rests> {
        let mut rests = self.inherited.clone();
        for (_, pack) in &self.line {
            let Shipment { size, progress: Progress { unsent, .. }, .. } = &self.open[pack];
            if unsent.first().is_some_and(|first| *first != (0..*size)) {
                rests.insert(*pack, unsent.iter().cloned().collect());
            }
        }
        (std::mem::replace(&mut self.saved, rests.clone()) != rests).then_some(rests)
    }

    pub fn note_had(&mut self, pack: PackId) {
        self.past.insert(pack, Past::Had);
    }

    /// Those of which some letter has told.
    pub fn begun(&self) -> impl Iterator<Item = PackId> {
        self.open.iter().filter(|(_, it)| it.progress.letters.is_some()).map(|(&pack, _)| pack)
    }

    pub fn add(&mut self, pack: PackId, shipment: Shipment) {
        self.bytes += shipment.bytes;
        self.line.insert((shipment.rank, pack));
        self.open.insert(pack, shipment);
    }

    pub fn remove(&mut self, pack: PackId) -> Option<Shipment> {
        let shipment = self.open.remove(&pack)?;
        self.bytes -= shipment.bytes;
        self.line.remove(&(shipment.rank, pack));
        Some(shipment)
    }

    /// Lines up again the pieces and consignments of the letters after this one.
    pub fn take_back(&mut self, left: u64) {
        for (&pack, Shipment { rank, progress, .. }) in &mut self.open {
            if progress.letters.is_some_and(|(_, last, _)| last > left) {
                let cut = progress.posted.iter().filter(|&(_, &serial)| serial > left);
                for range in Vec::from_iter(cut.map(|(range, _)| range.clone())) {
                    progress.posted.remove(range.clone());
                    progress.unsent.insert(range);
                }
                self.line.insert((*rank, pack));
            }
        }
    }

    /// Lines up again the packs that land after that time, the lowest rank first, up to so many bytes.
    pub fn repeat_later_than(&mut self, time: Millis, mut bytes: u64) {
        let mut slow =
            Vec::from_iter(self.open.iter_mut().filter(|(_, it)| it.progress.lands > time));
        slow.sort_by_key(|(_, it)| it.rank);
        for (&pack, shipment) in slow {
            let Some(rest) = bytes.checked_sub(shipment.bytes) else { continue };
            bytes = rest;
            let Progress { unsent, posted, lands, .. } = &mut shipment.progress;
            unsent.extend(std::mem::take(posted).into_iter().map(|(range, _)| range));
            (*lands, shipment.is_doubted) = (0, true);
            self.line.insert((shipment.rank, pack));
        }
    }

    pub fn doubt_all(&mut self) {
        for shipment in self.open.values_mut() {
            shipment.is_doubted = true;
        }
    }

    /// The rank and pack of the first in line, and whether the policy should be asked about it again.
    pub fn first(&self) -> Option<(u64, PackId, bool)> {
        self.line.first().map(|&(rank, pack)| (rank, pack, self.open[&pack].is_doubted))
    }

    /// The least that [`Self::write`] would add to a letter, as stored.
    pub fn least_bytes(&self, data_scale: u64) -> u64 {
        self.line.first().map_or(0, |(_, pack)| {
            let Shipment { covered, consignment, progress, .. } = &self.open[pack];
            let piece = progress.unsent.first().map_or(0, |it| it.end - it.start);
            piece.min(grain(data_scale))
                + if *covered == 0 { consignment.0.len() as u64 } else { 0 }
        })
    }

    /// Writes about `room` bytes of the first in line. Gives how many, and its pack if that was all.
    pub fn write(
        &mut self,
        letter: &mut Letter,
        (room, stored_room): (u64, u64),
        data_scale: u64,
        Range { start: now, end: landing }: Range<Millis>,
    ) -> Option<(u64, Option<PackId>)> {
        let &(_, pack) = self.line.first()?;
        let (shipment, mut used) = (self.open.get_mut(&pack)?, ENTRY_BYTES);
        let Progress { unsent, posted, letters, lands, .. } = &mut shipment.progress;
        let first = letters.map_or(letter.serial, |(first, ..)| first);
        *letters = Some((first, letter.serial, now));
        if shipment.covered == 0 && letter.consigned().last() != Some(pack) {
            used += shipment.consignment.0.len() as u64 + ENTRY_BYTES;
            shipment.covered = used * CONSIGNMENT_SHARE;
            letter.consignments.push((pack, shipment.consignment.clone()));
        }
        if let Some(Range { start, end }) = unsent.first().cloned() {
            let grain = grain(data_scale);
            let bytes =
                (room.saturating_sub(used) / data_scale).min(stored_room.saturating_sub(used));
            let grains = (bytes / grain).max(1);
            let piece = Piece::of(pack, start..end.min(start + grains * grain));
            unsent.remove(piece.range());
            posted.insert(piece.range(), letter.serial);
            *lands = landing.max(*lands);
            letter.pieces.push((piece, Bytes::default()));
            used += piece.length * data_scale;
            shipment.covered = shipment.covered.saturating_sub(used);
        }
        let is_all = unsent.is_empty();
        Some((used, is_all.then(|| self.line.pop_first()).map(|_| pack)))
    }

    /// Takes in what the correspondent said of a pack once it had `heard` that letter's bulletin.
    /// Gives the shipment if that ends it.
    pub fn hear(&mut self, pack: PackId, fate: &Fate, heard: u64) -> Option<Shipment> {
        let letters = self.open.get(&pack).and_then(|it| it.progress.letters);
        let Some((_, last, _)) = letters.filter(|&(first, ..)| first < heard) else {
            self.hear_for_earlier_shipment(pack, fate);
            return None;
        };
        let shipment = self.open.get_mut(&pack)?;
        let Progress { unsent, posted, is_enclosed, .. } = &mut shipment.progress;
        *is_enclosed &= *fate != Fate::Unknown || last >= heard;
        let there = match fate {
            Fate::Unknown => &[][..],
            Fate::Begun(ranges) => ranges,
            Fate::Whole | Fate::NoRoom | Fate::NotNow => {
                self.past
                    .insert(pack, if *fate == Fate::Whole { Past::Had } else { Past::Refused });
                return self.remove(pack);
            }
        };
        self.past.remove(&pack);
        *posted =
            std::mem::take(posted).into_iter().filter(|&(_, serial)| serial >= heard).collect();
        // An earlier start of this node may have sent some of those that are there.
        let done = set_of(there.iter().chain(posted.iter().map(|it| it.0)).cloned());
        let was_sent = unsent.is_empty();
        *unsent = done.gaps(&(0..shipment.size)).collect();
        if was_sent && !unsent.is_empty() || *fate == Fate::Unknown && last < heard {
            shipment.is_doubted = true;
            self.line.insert((shipment.rank, pack));
        }
        None
    }

    /// Such an answer ends nothing, and tells only what need not be sent again.
    fn hear_for_earlier_shipment(&mut self, pack: PackId, fate: &Fate) {
        let Fate::Begun(ranges) = fate else { return };
        let there = set_of(ranges.iter().cloned());
        if let Some(shipment) = self.open.get_mut(&pack) {
            for range in there {
                shipment.progress.unsent.remove(range);
            }
        } else if self.inherited.len() < MOST_SHIPMENTS {
            // What was posted after that answer was written still counts.
            let rest =
                self.inherited.entry(pack).or_insert_with(|| Vec::from_iter(Some(0..u64::MAX)));
            *rest = rest.iter().flat_map(|range| there.gaps(range)).collect();
        }
    }

    /// Ends the shipments that are `needless` or long unanswered, and forgets the needless packs.
    pub fn tidy(&mut self, now: Millis, needless: impl Fn(PackId) -> bool) -> Vec<PackId> {
        let mut ended = Vec::new();
        for (&pack, shipment) in &self.open {
            let tries = if let Some(Past::Unanswered(it)) = self.past.get(&pack) { *it } else { 0 };
            let waited = shipment.progress.letters.map_or(0, |(.., written)| now - written);
            if needless(pack) {
                ended.push(pack);
            } else if shipment.progress.unsent.is_empty()
                && waited > SOL << tries.min(MOST_DOUBLINGS)
            {
                self.past.insert(pack, Past::Unanswered(tries + 1));
                ended.push(pack);
            }
        }
        for &pack in &ended {
            self.remove(pack);
        }
        self.inherited.retain(|&pack, _| !needless(pack));
        self.past.retain(|&pack, _| !needless(pack));
        ended
    }
}

fn set_of(ranges: impl Iterator<Item = Range<u64>>) -> RangeSet<u64> {
    ranges.filter(|range| !range.is_empty()).collect()
}
