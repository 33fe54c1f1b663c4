//! The clock by which the gaps between meetings are timed. It stands still in a *blackout*: a time
//! without any link that is far longer than this node is used to.
//!
//! A mean wait grows with the square of a gap. So three sols of storm would make every link seem
//! hours slower for a month, though they say nothing about any one of them.

use crate::time::{HOUR, Millis};

/// Until it has been alone this often, a node does not know what is usual.
const LEAST_SPELLS: u32 = 8;
/// A blackout begins after this many times the longest of the latest spells alone, and no sooner than this.
const USUAL_TIMES: u64 = 2;
const LEAST_SPELL: Millis = 2 * HOUR;
/// That longest spell fades over about this many later ones.
const MEMORY_SPELLS: u64 = 64;

#[derive(Debug, Default)]
pub struct Watch {
    /// On the local clock, while no link is up.
    alone_since: Option<Millis>,
    spells: u32,
    /// A blackout counts here, so those that keep coming are soon usual.
    longest_spell: Millis,
    /// The length of all blackouts that have ended.
    skipped: Millis,
}

impl Watch {
    /// Its time at this time of the local clock.
    pub fn read(&self, now: Millis) -> Millis {
        now.min(self.stops_at()).saturating_sub(self.skipped)
    }

    pub fn left_alone(&mut self, now: Millis) {
        self.alone_since.get_or_insert(now);
    }

    pub fn meet(&mut self, now: Millis) {
        self.skipped += now.saturating_sub(self.stops_at());
        if let Some(since) = self.alone_since.take() {
            let faded = self.longest_spell - self.longest_spell / MEMORY_SPELLS;
            self.longest_spell = faded.max(now.saturating_sub(since));
            self.spells = self.spells.saturating_add(1);
        }
    }

    fn stops_at(&self) -> Millis {
        let since = self.alone_since.filter(|_| self.spells >= LEAST_SPELLS);
        let usual = self.longest_spell.saturating_mul(USUAL_TIMES).max(LEAST_SPELL);
        since.map_or(Millis::MAX, |since| since.saturating_add(usual))
    }
}
