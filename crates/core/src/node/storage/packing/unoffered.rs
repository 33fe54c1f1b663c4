//! Results that were made out of reach and never offered to a peer, which make way for raw data.
//!
//! No other node can have such a pack, so none calls it saved or votes for it. Its tasks can run again.

use super::Stream;
use crate::ids::{NodeId, PackId, StartId};
use crate::io::{Effect, Write};
use crate::node::context::Context;
use crate::node::storage::room::Tenant;
use crate::node::storage::{Storage, StorageMut};
use crate::record::Record;
use crate::vault::PackSet;

/// Says in the list of what was [sent](Record::Sent), which no restore reaches, that the pack was offered after all.
fn mark_of_offer(PackId { start, seq }: PackId) -> PackId {
    PackId { start: StartId { node: NodeId(u16::MAX), ..start }, seq }
}

impl Storage {
    pub fn load_unoffered(&mut self, packs: Vec<PackId>) {
        self.packing.unoffered.extend(packs);
    }

    /// Call at a start, with the list of offers if that is whole.
    pub fn check_unoffered(&mut self, cx: &mut Context, offers: Option<&PackSet>) {
        let is_sure = |&pack: &PackId| offers.is_some_and(|it| !it.contains(mark_of_offer(pack)));
        if !self.packing.unoffered.iter().all(is_sure) {
            self.packing.unoffered.retain(is_sure);
            self.save_unoffered(cx);
        }
    }

    /// Call at the end of each step. Its messages wait for the records.
    pub fn note_offered_results(&mut self, cx: &mut Context) {
        let unoffered = &mut self.packing.unoffered;
        let effects = if unoffered.is_empty() { &[][..] } else { &cx.step.effects };
        let offered = effects.iter().flat_map(Effect::consigned).filter(|it| unoffered.remove(it));
        for pack in Vec::from_iter(offered) {
            cx.write(Write::Put(Record::Sent(mark_of_offer(pack), 1)));
        }
    }

    pub(super) fn save_unoffered(&mut self, cx: &mut Context) {
        self.packing.unoffered.retain(|&pack| self.shelf.has(pack));
        cx.write(Write::Put(Record::Unoffered(self.packing.unoffered.iter().copied().collect())));
    }

    /// The latest first, since later results may be built on earlier ones. A snapshot of the whole machine
    /// may list one that has since been saved.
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
