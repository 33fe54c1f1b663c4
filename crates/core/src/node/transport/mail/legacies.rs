//! Leaving word for the next start of what each correspondent has confirmed.

use crate::ids::NodeId;
use crate::io::Write;
use crate::node::access::TransportMut;
use crate::record::Record;
use crate::sync::Legacy;
use crate::time::{MINUTE, Millis, SOL};

/// Drawing one up goes over the whole ledger, so the rest after it grows with that.
const LEAST_REST: Millis = 30 * MINUTE;
const REST_A_SHARD: Millis = 200;
/// A reader that has confirmed nothing for this long may have lost its disk, with no way to say so.
const TRUSTED_FOR: Millis = 4 * SOL;

impl TransportMut<'_> {
    pub fn load_legacy(&mut self, reader: NodeId, legacy: &Legacy) {
        if self.cx.mission_time().abs_diff(legacy.dated) < TRUSTED_FOR {
            self.correspondent(reader).editions.legacy = Some(legacy.clone());
        }
    }

    pub fn save_legacies_in_time(&mut self) {
        for (&reader, correspondent) in &mut self.transport.correspondents {
            let ((edition, mark), (last, next_at)) =
                (correspondent.editions.confirmed(), correspondent.bequeathed);
            if edition > last && self.cx.now >= next_at {
                let dated = self.cx.mission_time();
                let legacy = Legacy::of(&self.cx.ledger, (self.cx.start, edition), &mark, dated);
                let rest = LEAST_REST.max(legacy.shards() * REST_A_SHARD);
                correspondent.bequeathed = (edition, self.cx.now + rest);
                self.cx.write(Write::Put(Record::Legacy(reader, legacy.into())));
            }
        }
    }
}
