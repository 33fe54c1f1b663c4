//! What a node allows for after it has lost its disk: packs that must come back, and letters that are
//! still in the post. Each wait lasts for a `silence` of running time at most, over any restarts.

use super::Context;
use crate::io::Write;
use crate::ledger::clocks::Beacon;
use crate::record::{Record, RecordKey, Starts, Wariness};
use crate::time::Millis;

/// A running node stores its clocks more often than this.
const STORED_WITHIN_S: u32 = 3600;
/// A start may tell of its clock for this long before its first commit, and so be missing from a sound disk.
const NOTED_WITHIN_S: u32 = 60;
const MOST_STARTS: usize = 128;

#[derive(Debug, Default)]
pub struct NewDisk {
    /// Whether this start found no records.
    pub began_empty: bool,
    is_loss_known: bool,
    starts: Starts,
    /// As it was or would have been when this start began.
    wariness: Wariness,
}

impl NewDisk {
    pub fn resume(&mut self, left: Wariness) {
        self.wariness = left;
    }

    /// Whether this beacon of an earlier start shows that the node has done what its disk does not know.
    fn is_outdated_by(&self, beacon: Beacon) -> bool {
        let Starts { began_empty, clocks } = &self.starts;
        if let Some(stored) = clocks.iter().find(|it| it.start == beacon.start) {
            return beacon.reading_s.saturating_sub(stored.reading_s) > STORED_WITHIN_S;
        }
        let is_later = clocks.first().is_some_and(|it| beacon.generation > it.generation);
        let least_s = if *began_empty { NOTED_WITHIN_S } else { STORED_WITHIN_S };
        self.began_empty || if is_later { beacon.reading_s > least_s } else { *began_empty }
    }
}

impl Context {
    /// Adds this start to those of the disk. Call once the clocks are recalled.
    pub fn note_start(&mut self, earlier: Option<Starts>, began_empty: bool) {
        let stored = self.clocks.stored();
        let mut starts = earlier.unwrap_or(Starts { began_empty, clocks: Vec::from_iter(stored) });
        for clock in &mut starts.clocks {
            *clock = stored.filter(|it| it.start == clock.start).unwrap_or(*clock);
        }
        if starts.clocks.len() >= MOST_STARTS {
            // The first dates the list. So word of a start that has left it passes for a loss, which is safe.
            starts.clocks.remove(1);
        }
        self.new_disk.began_empty = began_empty;
        self.save_start_after(starts);
    }

    fn save_start_after(&mut self, mut starts: Starts) {
        starts.clocks.extend(self.clocks.beacons(self.now).next());
        self.write(Write::Put(Record::Starts(starts.clone())));
        self.new_disk.starts = starts;
    }

    /// Takes what another node knows of an earlier start of this one.
    pub(super) fn hear_of_earlier_start(&mut self, beacon: Beacon) {
        if self.new_disk.is_outdated_by(beacon) {
            self.note_lost_disk();
        }
    }

    pub fn note_lost_disk(&mut self) {
        if !std::mem::replace(&mut self.new_disk.is_loss_known, true) {
            self.new_disk.wariness.of_letters = self.fleet.silence;
            self.save_wariness();
            // Or each later start would find the same loss, and wait anew.
            self.save_start_after(Starts::default());
        }
    }

    /// Whether a letter of the lost disk may be on its way, with a hold that no node has.
    pub fn is_wary_of_letters(&self) -> bool {
        self.now < self.new_disk.wariness.of_letters
    }

    pub fn is_wary_of_packs(&self) -> bool {
        self.now < self.new_disk.wariness.of_packs
    }

    /// A wait that has begun can only be shortened.
    pub fn be_wary_of_packs_until(&mut self, end: Millis) {
        let is_sooner = end < self.new_disk.wariness.of_packs;
        let is_news = if self.is_wary_of_packs() { is_sooner } else { self.now < end };
        if is_news {
            self.new_disk.wariness.of_packs = end;
            self.save_wariness();
        }
    }

    pub(super) fn save_wariness(&mut self) {
        let Wariness { of_packs, of_letters } = self.new_disk.wariness;
        let [of_packs, of_letters] = [of_packs, of_letters].map(|it| it.saturating_sub(self.now));
        if of_packs > 0 || of_letters > 0 {
            self.write(Write::Put(Record::Wariness(Wariness { of_packs, of_letters })));
        } else if std::mem::take(&mut self.new_disk.wariness) != Wariness::default() {
            self.write(Write::Delete(RecordKey::Wariness));
        }
    }
}
