//! Keeping a rover's memory level when it holds millions of small items that have yet to leave it.
//!
//! It stows the raw data that it must keep, beyond what fits in memory. Those packs are not at rest, so
//! they take turns in memory as a lander's do for a repair. One that may be deleted is woken for good.

use std::mem::take;

use super::super::Storage;
use super::super::stowing::TURN_GAP;
use crate::fleet::Role;
use crate::ids::PackId;
use crate::io::Write;
use crate::node::context::Context;
use crate::node::shelf::Stored;
use crate::node::storage::StorageMut;
use crate::time::{Millis, SECOND};

/// A pack that has been read stays in memory for this long, since its neighbours' tasks may follow.
const IN_USE: Millis = 30 * SECOND;

#[derive(Debug, Default)]
pub struct Overflow {
    /// The packs that the driver has been asked to index.
    indexing: Vec<PackId>,
    next_search: Millis,
    /// The last search was to leave this many items in memory, or had more to do if it is 0.
    items_left: usize,
    next_waking: Millis,
}

impl Storage {
    /// What this node keeps, and a higher role should.
    pub fn undrained_bytes(&self, cx: &Context) -> u64 {
        let stowed = if cx.spec().role == Role::Rover { self.shelf.stowed.bytes() } else { 0 };
        self.custody.undrained_bytes.saturating_add(stowed)
    }
}

impl StorageMut<'_> {
    pub(super) fn stow_overflow(&mut self) {
        self.wake_spares();
        for pack in take(&mut self.storage.repairs.overflow.indexing) {
            let Some(stored) = self.storage.shelf.in_memory(pack) else { continue };
            if !self.storage.shelf.stowed.vault.has(pack) {
                self.storage.repairs.overflow.indexing.push(pack);
            } else if self.may_overflow(stored) {
                self.stow(pack);
            }
        }
        let (overflow, items) = (&mut self.storage.repairs.overflow, self.storage.shelf.weight);
        overflow.items_left = overflow.items_left.min(items);
        let has_grown =
            overflow.indexing.is_empty() && items > overflow.items_left + self.cx.limits.turn_items;
        if items > self.cx.limits.crowd_items && (has_grown || self.cx.now >= overflow.next_search)
        {
            overflow.indexing.clear();
            self.trim();
            self.find_overflow();
        }
    }

    /// What would leave last goes first, and of that the oldest.
    fn find_overflow(&mut self) {
        let (items, limits) = (self.storage.shelf.weight, self.cx.limits);
        let rank = |stored: &Stored| {
            let manifest = &stored.manifest;
            (
                manifest.label.is_urgent_raw() || !self.is_sound(manifest.id),
                manifest.label.priority,
                stored.usage.arrived,
                manifest.id,
                manifest.items.len(),
                stored.weight,
            )
        };
        let awake = &self.storage.repairs.awake;
        let kept = (self.storage.shelf.packs())
            .filter(|it| is_overflow(it) && !awake.contains_key(&it.manifest.id));
        let mut kept = Vec::from_iter(kept.map(rank));
        kept.sort_unstable();
        let count: usize = kept.iter().map(|&(.., weight)| weight).sum();
        let room = limits.crowd_items.saturating_sub(limits.awake_items);
        // The commit has to index each item, so it is kept short.
        let (goal, mut chosen, mut indexed) = (count.saturating_sub(room), 0, 0);
        for (.., pack, items, weight) in kept {
            if chosen < goal
                && indexed < 2 * limits.turn_items
                && self.storage.shelf.in_memory(pack).is_some_and(|it| self.may_overflow(it))
            {
                crate::cover!("a rover stows");
                (chosen, indexed) = (chosen + weight, indexed + items);
                self.cx.write(Write::Stow(pack));
                self.storage.repairs.overflow.indexing.push(pack);
            }
        }
        let overflow = &mut self.storage.repairs.overflow;
        let has_more = indexed >= 2 * limits.turn_items;
        overflow.items_left = if has_more { 0 } else { items - chosen };
        overflow.next_search = self.cx.now + IN_USE;
        if has_more {
            self.cx.wake_at(self.cx.now + TURN_GAP);
        }
    }

    pub(super) fn may_overflow(&self, stored: &Stored) -> bool {
        let (pack, usage) = (stored.manifest.id, stored.usage);
        is_overflow(stored)
            && (usage.reads == 0 || usage.last_read + IN_USE < self.cx.now)
            && self.requests.wanters(pack).is_empty()
            && self.is_done_with(stored)
    }

    /// They count as room again, and are deleted once the cache has too many items.
    fn wake_spares(&mut self) {
        if self.storage.stowing.cached.is_empty()
            || !self.cx.is_due(self.storage.repairs.overflow.next_waking)
        {
            return;
        }
        self.trim();
        let most = self.storage.shelf.weight + self.cx.limits.turn_items;
        while self.storage.shelf.weight < most
            && let Some(pack) = self.storage.stowing.cached.take_from(PackId::default())
        {
            self.review_pack(pack, false);
        }
        self.storage.repairs.overflow.next_waking = self.cx.now + TURN_GAP;
    }
}

/// Whether it is raw data that this rover keeps.
fn is_overflow(stored: &Stored) -> bool {
    stored.undrained && !stored.open && !stored.manifest.label.is_results()
}
