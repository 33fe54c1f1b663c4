//! Reading every whole pack now and then, so that rot is repaired while another copy is good.
//!
//! The store's readers tell the node of what they find, so this only has to read.

use std::time::Duration;

use corvid_core::ids::{NodeId, PackId, StartId};
use corvid_core::time::{HOUR, MINUTE, Millis};
use corvid_store::{CHUNK_BYTES, Reader, Store};

use crate::handle::{Handle, on_disk};

/// The time for one pass, unless that takes more real reading than these limits allow.
const PASS: Millis = 6 * HOUR;
const MAX_BYTES_PER_SECOND: f64 = 32e6;
/// However small it is, a pack costs a lookup and a seek, and a stowed one some memory.
const MAX_PACKS_PER_SECOND: f64 = 100.0;
const GAP: Millis = MINUTE;
const SHORTEST_GAP: Duration = Duration::from_millis(250);
/// The most that is read in one trip to another thread, which a stopping node has to wait for.
const TRIP_BYTES: u64 = 8 << 20;

pub async fn run(handle: Handle) {
    let time_scale = handle.settings().time_scale();
    let gap = Duration::from_millis(GAP).div_f64(time_scale).max(SHORTEST_GAP);
    let pass = Duration::from_millis(PASS).div_f64(time_scale);
    // A node that restarts often would never get far from a fixed beginning.
    let node = NodeId(rand::random_range(0..handle.fleet().nodes.len() as u16));
    let pack = PackId { start: StartId { node, nonce: rand::random() }, seq: 0 };
    let mut scrub = Scrub { store: handle.store().clone(), pack: Some(pack), reader: None };
    loop {
        tokio::time::sleep(gap).await;
        let (packs, stored) = handle.store().totals();
        let pass = pass.as_secs_f64().max(packs as f64 / MAX_PACKS_PER_SECOND);
        let share = stored as f64 * (gap.as_secs_f64() / pass).min(1.0);
        let mut budget = share.min(MAX_BYTES_PER_SECOND * gap.as_secs_f64()).ceil() as u64;
        while budget > 0 {
            let trip = budget.min(TRIP_BYTES);
            let read;
            (read, scrub) = on_disk(trip, move || (scrub.read(trip), scrub)).await;
            handle.counters().scrubbed_bytes.add(read);
            budget -= trip;
        }
    }
}

struct Scrub {
    store: Store,
    /// The pack being read, or the last one.
    pack: Option<PackId>,
    reader: Option<Reader>,
}

impl Scrub {
    /// Reads up to `budget` bytes or the end of the pass, and says how many.
    fn read(&mut self, budget: u64) -> u64 {
        let mut read = 0;
        while read < budget {
            let Some(mut reader) = self.reader.take() else {
                self.pack = self.store.pack_after(self.pack).map(|manifest| manifest.id);
                let Some(pack) = self.pack else { break };
                self.reader = self.store.read_pack(pack, 0).ok();
                continue;
            };
            if let Ok(chunk) = reader.chunk(CHUNK_BYTES.min((budget - read) as usize)) {
                read += chunk.len() as u64;
                self.reader = (reader.remaining() > 0).then_some(reader);
            }
        }
        read
    }
}
