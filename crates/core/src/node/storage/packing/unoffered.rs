//! Results that were made out of reach and never offered to a peer, which make way for raw data.
//!
//! No other node can have such a pack, so none calls it saved or votes for it. Its tasks can run again.

use super::Stream;
use crate::ids::PackId;
use crate::io::{Effect, Write};
use crate::node::access::StorageMut;
use crate::node::context::Context;
use crate::node::storage::Storage;
use crate::node::storage::room::Tenant;
use crate::record::Record;

impl Storage {
    pub fn load_unoffered(&mut self, packs: Vec<PackId>) {
        self.packing.unoffered.extend(packs);
    }

    /// Call at the end of each step. Its messages wait for the record.
    pub fn note_offered_results(&mut self, cx: &mut Context) {
        let unoffered = &mut self.packing.unoffered;
        let before = unoffered.len();
        for pack in cx.step.effects.iter().take_while(|_| before > 0).flat_map(Effect::consigned) {
            unoffered.remove(&pack);
        }
        if unoffered.len() < before {
            self.save_unoffered(cx);
        }
    }

    pub(super) fn save_unoffered(&mut self, cx: &mut Context) {
        self.packing.unoffered.retain(|&pack| self.shelf.has(pack));
        cx.write(Write::Put(Record::Unoffered(self.packing.unoffered.iter().copied().collect())));
    }

    /// The latest first, since later results may be built on earlier ones. An old disk may list one that
    /// has since been saved.
    fn unoffered<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = (PackId, u64)> {
        let open = self.packing.open.iter().filter(|it| matches!(it.0, Stream::Results { .. }));
        let packs = open.map(|it| it.1).chain(self.packing.unoffered.iter().rev()).copied();
        let unsaved = packs.filter(|&pack| cx.ledger.pack(pack).is_none_or(|it| !it.was_saved()));
        unsaved.filter_map(|pack| Some((pack, self.shelf.in_memory(pack)?.usage.bytes)))
    }

    pub fn unoffered_bytes(&self, cx: &Context) -> u64 {
        self.unoffered(cx).map(|(_, bytes)| bytes).sum()
    }
}

impl StorageMut<'_> {
    /// As [`Self::make_room`]. Results go last, and only if that makes the room.
    pub(in crate::node) fn make_room_for_raw(&mut self, bytes: u64) -> Result<(), u64> {
        let Err(mut free) = self.evict_for(bytes, Tenant::Instrument) else { return Ok(()) };
        let most = free + self.storage.unoffered_bytes(self.cx);
        if bytes > most {
            return Err(most);
        }
        // An event's own offers are not noted until its step ends.
        self.storage.note_offered_results(self.cx);
        for (pack, size) in Vec::from_iter(self.storage.unoffered(self.cx)) {
            if free < bytes {
                self.lose_pack(pack);
                free += size;
            }
        }
        self.evict_for(bytes, Tenant::Instrument)
    }
}
