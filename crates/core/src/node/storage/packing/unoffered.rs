//! Results and logs that were never offered to a peer, which make way for raw data.
//!
//! No other node can have such a pack, so none calls it saved or votes for it. Its tasks can run again.

use super::{Packing, Stream};
use crate::ids::{NodeId, PackId, StartId};
use crate::io::{Effect, Write};
use crate::node::context::Context;
use crate::node::storage::room::Tenant;
use crate::node::storage::{Storage, StorageMut};
use crate::record::Record;
use crate::time::{MINUTE, Millis};
use crate::vault::PackSet;

/// With a peer in touch, most packs are offered within this time, and then cost no record.
const TIME_TO_OFFER: Millis = MINUTE;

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
        let Packing { unoffered, unlisted, .. } = &mut self.packing;
        if unoffered.is_empty() && unlisted.is_empty() {
            return;
        }
        let offered = cx.step.effects.iter().flat_map(Effect::consigned);
        let offered = offered.filter(|it| unlisted.remove(it).is_none() && unoffered.remove(it));
        for pack in Vec::from_iter(offered) {
            cx.write(Write::Put(Record::Sent(mark_of_offer(pack), 1)));
        }
    }

    fn save_unoffered(&mut self, cx: &mut Context) {
        self.packing.unoffered.retain(|&pack| self.shelf.has(pack));
        cx.write(Write::Put(Record::Unoffered(self.packing.unoffered.iter().copied().collect())));
    }

    /// The latest first, since later results may be built on earlier ones. A snapshot of the whole machine
    /// may list one that has since been saved.
    pub(in crate::node::storage) fn unoffered<'a>(
        &'a self,
        cx: &'a Context,
    ) -> impl Iterator<Item = (PackId, u64)> {
        let open = self.packing.filling().filter(|it| matches!(it.0, Stream::Results { .. }));
        let closed = self.packing.unlisted.keys().rev().chain(self.packing.unoffered.iter().rev());
        let packs = open.map(|it| it.1).chain(closed).copied();
        let unsaved = packs.filter(|&pack| cx.ledger.pack(pack).is_none_or(|it| !it.was_saved()));
        unsaved.filter_map(|pack| Some((pack, self.shelf.in_memory(pack)?.usage.bytes)))
    }
}

impl StorageMut<'_> {
    pub(super) fn note_unoffered(&mut self, pack: PackId) {
        let wait = if self.neighbours.is_in_touch() { TIME_TO_OFFER } else { 0 };
        self.storage.packing.unlisted.insert(pack, self.cx.now + wait);
        if wait == 0 {
            self.list_unoffered();
        }
    }

    /// Records the packs that have waited long enough, so that they make way after a restart too.
    pub(in crate::node::storage) fn list_unoffered(&mut self) {
        let (Packing { unoffered, unlisted, .. }, now) = (&mut self.storage.packing, self.cx.now);
        let before = unoffered.len();
        unoffered.extend(unlisted.extract_if(.., |_, due| *due <= now).map(|(pack, _)| pack));
        if unoffered.len() > before {
            self.storage.save_unoffered(self.cx);
        }
    }

    /// Deletes as many as make room for these bytes of raw data, or none if all would not.
    pub(in crate::node::storage) fn drop_unoffered_for(&mut self, bytes: u64) {
        // An event's own offers are not noted until its step ends.
        self.storage.note_offered_results(self.cx);
        let capacity = self.storage.capacity_for(self.cx, Tenant::Instrument);
        let mut lacking = (self.booked_bytes() + bytes).saturating_sub(capacity);
        let packs = Vec::from_iter(self.storage.unoffered(self.cx));
        if packs.iter().map(|&(_, size)| size).sum::<u64>() < lacking {
            return;
        }
        for (pack, size) in packs {
            if lacking > 0 {
                self.lose_pack(pack);
                lacking = lacking.saturating_sub(size);
            }
        }
    }
}
