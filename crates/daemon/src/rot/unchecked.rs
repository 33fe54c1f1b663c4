//! Checking the items that peers have been sent in parts.
//!
//! A reader checks only the items that it reads whole. A receiver that finds wrong bytes cannot tell which of
//! its senders gave them, and may find them long after the contact. So each sender checks its own copy.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use corvid_core::ids::PackId;
use corvid_core::pack::Extent;
use corvid_store::{CHUNK_BYTES, Reader, STEP_BYTES};
use parking_lot::Mutex;

use crate::handle::Handle;

/// Beyond so many items the counts start afresh, which only puts some checks off.
const MOST_COUNTED: usize = 1 << 14;

/// An item's pack, and its offset there.
type Place = (PackId, u64);

#[derive(Default)]
pub struct Unchecked(Mutex<Debts>);

#[derive(Default)]
struct Debts {
    /// How much of each item has gone out unchecked since its last check.
    bytes: HashMap<Place, u64>,
    being_checked: HashSet<Place>,
}

impl Debts {
    /// Notes that a part of an item has gone out, and says whether to check the item now. That is due
    /// with its last byte, so once for each transfer. A node that never sends that byte goes by the count.
    fn note(&mut self, item: Extent, sent: &Range<u64>) -> bool {
        let (place, end) = ((item.pack, item.offset), item.offset + item.blob.size);
        let bytes = self.bytes.remove(&place).unwrap_or(0) + sent.end.min(end)
            - sent.start.max(item.offset);
        if sent.end >= end || bytes >= 2 * item.blob.size {
            return self.being_checked.insert(place);
        } else if self.bytes.len() >= MOST_COUNTED {
            self.bytes.clear();
        }
        self.bytes.insert(place, bytes);
        false
    }
}

/// The stretch of a pack that one reader has given a peer. Dropping it accounts for the items that it cuts.
pub struct Served {
    handle: Handle,
    pack: PackId,
    sent: Range<u64>,
    size: u64,
}

impl Served {
    /// The only way to read a pack for a peer. `None` if it is not here.
    pub fn begin(handle: &Handle, pack: PackId, from: u64) -> Option<(Reader, Self)> {
        let reader = handle.store().read_pack(pack, from).ok()?;
        let size = from + reader.remaining();
        Some((reader, Self { handle: handle.clone(), pack, sent: from..from, size }))
    }

    pub fn follow(&mut self, reader: &Reader) {
        self.sent.end = self.size - reader.remaining();
    }

    /// Where the reader stands.
    pub fn place(&self) -> (PackId, u64) {
        (self.pack, self.sent.end)
    }
}

impl Drop for Served {
    fn drop(&mut self) {
        let Ok(runtime) = tokio::runtime::Handle::try_current() else { return };
        let cuts = [self.sent.start, self.sent.end].into_iter();
        let cuts = cuts.filter(|&at| !self.sent.is_empty() && 0 < at && at < self.size);
        let mut items =
            Vec::from_iter(cuts.filter_map(|at| self.handle.store().item_cut_at(self.pack, at)));
        items.dedup();
        for item in items {
            if self.handle.0.unchecked.0.lock().note(item, &self.sent) {
                runtime.spawn(check(self.handle.clone(), item));
            }
        }
    }
}

/// The reader tells the node of what it finds.
async fn check(handle: Handle, item: Extent) {
    if let Ok(reader) = handle.store().read(item) {
        let step = |reader: &mut Reader| {
            let mut chunks = 0..STEP_BYTES / CHUNK_BYTES as u64;
            chunks.any(|_| reader.chunk(CHUNK_BYTES).is_err() || reader.remaining() == 0)
        };
        handle.in_steps(reader, step).await;
    }
    handle.0.unchecked.0.lock().being_checked.remove(&(item.pack, item.offset));
}

#[cfg(test)]
mod tests {
    use corvid_core::ids::Hash;
    use corvid_core::pack::Blob;

    use super::*;

    /// How many checks these stretches of an item of 1,000 bytes cause.
    fn checks(stretches: impl Iterator<Item = Range<u64>>) -> usize {
        let blob = Blob { hash: Hash::of(b""), size: 1000, tree: false };
        let (item, mut debts) =
            (Extent { pack: PackId::default(), offset: 0, blob }, Debts::default());
        let is_due = |sent: &Range<u64>| {
            debts.being_checked.clear();
            debts.note(item, sent)
        };
        stretches.filter(is_due).count()
    }

    #[test]
    fn a_transfer_costs_one_check_however_often_it_is_cut() {
        for parts in [2, 10, 100] {
            let len = 1000 / parts;
            // Some bytes are in flight at each cut, and are sent again.
            let stretch = |part: u64| part * len..((part + 1) * len + len / 2).min(1000);
            assert_eq!(checks((0..parts - 1).map(stretch)), 0);
            assert_eq!(checks((0..parts).map(stretch)), 1);
        }
    }

    #[test]
    fn a_node_that_only_ever_sends_the_start_checks_it_too() {
        assert_eq!([3, 4].map(|times| checks(std::iter::repeat_n(0..600, times))), [0, 1]);
    }
}
