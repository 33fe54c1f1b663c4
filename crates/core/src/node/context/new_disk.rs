//! What a node allows for after it has lost its disk: packs that must come back, and letters that are
//! still in the post. Each wait lasts for a `silence` of running time at most, over any restarts.

use super::Context;
use crate::io::Write;
use crate::ledger::clocks::Beacon;
use crate::record::{Record, RecordKey, Wariness};

#[derive(Debug, Default)]
pub struct NewDisk {
    /// Whether this start found no records.
    pub began_empty: bool,
    is_loss_known: bool,
    /// As it was or would have been when this start began.
    wariness: Wariness,
}

impl NewDisk {
    pub fn resume(&mut self, left: Wariness) {
        self.wariness = left;
    }
}

impl Context {
    /// Takes what another node knows of an earlier start of this one.
    pub(super) fn hear_of_earlier_start(&mut self, beacon: Beacon) {
        if self.new_disk.began_empty || self.clocks.outdates_disk(beacon) {
            self.note_lost_disk();
        }
    }

    pub fn note_lost_disk(&mut self) {
        if !std::mem::replace(&mut self.new_disk.is_loss_known, true) {
            self.new_disk.wariness.of_letters = self.fleet.silence;
            self.save_wariness();
        }
    }

    /// Whether a letter of the lost disk may be on its way, with a hold that no node has.
    pub fn is_wary_of_letters(&self) -> bool {
        self.now < self.new_disk.wariness.of_letters
    }

    pub fn is_wary_of_packs(&self) -> bool {
        self.now < self.new_disk.wariness.of_packs
    }

    pub fn set_wary_of_packs(&mut self, is_wary: bool) {
        if is_wary != self.is_wary_of_packs() {
            self.new_disk.wariness.of_packs = if is_wary { self.fleet.silence } else { 0 };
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
