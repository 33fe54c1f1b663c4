//! The packs that are on their way to one peer, and what their receipts tell of the link.

use std::collections::BTreeMap;

use crate::ids::PackId;
use crate::pack::LISTED_BYTES;
use crate::policy::Carry;
use crate::time::{Millis, SECOND};

/// The link is given this much to do ahead, or twice the quickest receipt's time if that is more.
/// More would tie packs to a contact that may end, and choose them on older knowledge.
const LEAD_TIME: Millis = 10 * SECOND;
const LEAST_BYTES: u64 = 1_000_000;
const MOST_PACKS: usize = 64;
/// On a far link a receipt takes minutes, and a contact may have time for only one window.
const FAR_BYTES: u64 = 640_000_000;
const FAR_PACKS: usize = 1024;
/// The expected rate weighs as much as this time of measuring, and no measurement as more than that.
const EXPECTATION_WEIGHT: f64 = 2.0;
const RATE_MEMORY: f64 = 60.0;
/// A lone pack below this size tells more of the disks at both ends than of the link.
const TELLING_BYTES: u64 = 256_000;

#[derive(Debug, Default)]
pub struct Window {
    flights: BTreeMap<PackId, Flight>,
    /// When the link last began to work for the next receipt.
    busy_since: Millis,
    /// The bytes receipted lately, and the seconds that they took.
    bytes: f64,
    seconds: f64,
    measured: bool,
    quickest_receipt: Option<Millis>,
    is_far: bool,
    queued_bytes: u64,
}

#[derive(Clone, Copy, Debug)]
struct Flight {
    bytes: u64,
    /// Of its manifest, if that was sent.
    listed: usize,
    rank: u64,
    since: Millis,
}

/// What a pack puts ahead of a later one, which overtakes any that only uses an idle link.
fn ahead(bytes: u64, rank: u64) -> u64 {
    if Carry::is_idle(rank) { 0 } else { bytes }
}

impl Window {
    pub fn expecting(bytes_per_s: u64) -> Self {
        let bytes = bytes_per_s as f64 * EXPECTATION_WEIGHT;
        Self { bytes, seconds: EXPECTATION_WEIGHT, ..Self::default() }
    }

    pub fn set_far(&mut self) {
        self.is_far = true;
    }

    pub fn is_far(&self) -> bool {
        self.is_far
    }

    pub fn bytes_per_s(&self) -> u64 {
        ((self.bytes / self.seconds) as u64).max(1)
    }

    pub fn measured_bytes_per_s(&self) -> Option<u64> {
        self.measured.then(|| self.bytes_per_s())
    }

    pub fn quickest_receipt(&self) -> Option<Millis> {
        self.quickest_receipt
    }

    pub fn packs(&self) -> impl Iterator<Item = PackId> {
        self.flights.keys().copied()
    }

    pub fn queued_bytes(&self) -> u64 {
        self.queued_bytes
    }

    /// When the pack was consigned, if it is on its way.
    pub fn since(&self, pack: PackId) -> Option<Millis> {
        self.flights.get(&pack).map(|flight| flight.since)
    }

    /// For how long a receipt has been awaited without any coming.
    pub fn quiet_for(&self, now: Millis) -> Millis {
        if self.flights.is_empty() { 0 } else { now - self.busy_since }
    }

    /// Whether a pack of this rank may be consigned now. Those that it would overtake do not count,
    /// and neither does the largest, so that the link never idles while a receipt travels.
    pub fn admits(&self, rank: u64) -> bool {
        let lead_time = LEAD_TIME.max(2 * self.quickest_receipt.unwrap_or(0));
        let (window, packs, most_listed) = match self.is_far {
            true => (FAR_BYTES, FAR_PACKS, usize::MAX),
            false => {
                (self.bytes_per_s().saturating_mul(lead_time) / SECOND, MOST_PACKS, LISTED_BYTES)
            }
        };
        let (mut count, mut sum, mut largest, mut listed) = (0, 0, 0, 0);
        for flight in self.flights.values().filter(|flight| flight.rank <= rank) {
            (count, sum, largest) = (count + 1, sum + flight.bytes, flight.bytes.max(largest));
            listed += flight.listed;
        }
        count < packs
            && self.flights.len() < 4 * packs
            && sum - largest < window.max(LEAST_BYTES)
            && listed < most_listed
    }

    pub fn send(&mut self, pack: PackId, bytes: u64, listed: usize, rank: u64, now: Millis) {
        if self.flights.is_empty() {
            self.busy_since = now;
        }
        let earlier = self.flights.insert(pack, Flight { bytes, listed, rank, since: now });
        self.queued_bytes = self.queued_bytes + ahead(bytes, rank)
            - earlier.map_or(0, |it| ahead(it.bytes, it.rank));
    }

    /// Ends a consignment, and gives its bytes. They `crossed` unless the peer refused or had them.
    pub fn end(&mut self, pack: PackId, crossed: bool, now: Millis) -> Option<u64> {
        let Flight { bytes, rank, since, .. } = self.flights.remove(&pack)?;
        self.queued_bytes -= ahead(bytes, rank);
        if !crossed {
            return Some(bytes);
        }
        self.quickest_receipt = Some(self.quickest_receipt.unwrap_or(Millis::MAX).min(now - since));
        // The time since the last receipt went partly to any pack that this one overtook.
        let overtook = self.flights.values().any(|other| other.rank > rank && other.since < since);
        let began = std::mem::replace(&mut self.busy_since, now);
        let took = now - if overtook { began.max(since) } else { began };
        if bytes >= TELLING_BYTES || !self.flights.is_empty() && !overtook {
            let kept = (RATE_MEMORY / self.seconds).min(1.0);
            self.bytes = self.bytes * kept + bytes as f64;
            self.seconds = self.seconds * kept + took as f64 / SECOND as f64;
            self.measured = true;
        }
        Some(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1_000_000;

    fn pack(seq: u32) -> PackId {
        PackId { seq, ..PackId::default() }
    }

    #[test]
    fn a_full_window_admits_only_a_pack_that_overtakes() {
        let mut window = Window::expecting(MB / 4);
        window.send(pack(0), 2000 * MB, 0, 5, 0);
        assert!(window.admits(5));
        window.send(pack(1), 32 * MB, 0, 5, 0);
        assert!(!window.admits(5) && !window.admits(6) && window.admits(4));
    }

    #[test]
    fn receipts_correct_the_expected_rate() {
        let mut window = Window::expecting(5 * MB);
        for seq in 0..8 {
            let now = u64::from(seq) * 32 * SECOND;
            window.send(pack(seq), 8 * MB, 0, 0, now);
            window.end(pack(seq), true, now + 32 * SECOND);
        }
        let rate = window.measured_bytes_per_s().unwrap();
        assert!((250_000..270_000).contains(&rate), "{rate}");
    }
}
