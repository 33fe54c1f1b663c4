//! The bytes of repeated puts whose pack has left the node.
//!
//! They wait in a *standby*: an open pack, which no peer is offered. It is deleted once two keepers have
//! confirmed the renewal and nothing here holds it. It is closed, and then travels like any pack, if the
//! first pack is marked or short of a keeper, or if it is wanted or in the way while its keepers are slow.

use std::collections::BTreeMap;

use crate::ids::PackId;
use crate::node::context::Context;
use crate::node::storage::holds::Hold;
use crate::node::storage::room::Tenant;
use crate::node::storage::{Storage, StorageMut};
use crate::time::{MINUTE, Millis};

/// Keepers in reach answer sooner than this, which frees the room at no cost.
const TIME_TO_CONFIRM: Millis = 10 * MINUTE;

const LOOKS_A_MILLISECOND: Millis = 16;

#[derive(Debug, Default)]
pub struct Standbys {
    /// The first pack of each that an earlier start left, until those are taken up.
    pub(in crate::node::storage) left: BTreeMap<PackId, PackId>,
    /// Since when room has been short while a peer was in session.
    pressed_since: Option<Millis>,
    /// When to look again for those that are wanted.
    next_look: Millis,
}

impl Storage {
    pub fn load_standby(&mut self, pack: PackId, first: PackId) {
        self.repeats.standbys.left.insert(pack, first);
    }

    pub(super) fn is_confirmed(&self, cx: &Context, first: PackId) -> bool {
        cx.ledger.pack(first).is_some_and(|cell| {
            cx.live_keepers(cell).count() == 2 && cx.suspects.acknowledgments(cell, cx.me).is_some()
        })
    }

    /// The standbys that stay only for this node's own use, with their sizes.
    pub(in crate::node::storage) fn confirmed_standbys<'a>(
        &'a self,
        cx: &'a Context,
    ) -> impl Iterator<Item = (PackId, u64)> {
        let confirmed = self.packing.standbys().filter(|&(_, first)| self.is_confirmed(cx, first));
        confirmed.map(|(pack, _)| (pack, self.shelf.size(pack)))
    }
}

impl StorageMut<'_> {
    pub(in crate::node::storage) fn review_standbys(&mut self) {
        for (standby, first) in Vec::from_iter(self.storage.packing.standbys()) {
            self.review_standby(standby, first);
        }
        let (storage, cx) = (&*self.storage, &*self.cx);
        let is_pressed = storage.packing.standbys().next().is_some()
            && !self.neighbours.peers.is_empty()
            && (storage.room_for(cx, Tenant::Instrument) < storage.reserve(cx) / 2
                || storage.shortage(cx).is_some());
        let since = &mut self.storage.repeats.standbys.pressed_since;
        *since = is_pressed.then(|| since.unwrap_or(cx.now));
        if since.is_some_and(|since| since + TIME_TO_CONFIRM <= cx.now) {
            self.close_standbys(|_, _, _| true);
        }
    }

    /// A keeper in session can serve whoever asks.
    pub(in crate::node::storage) fn close_wanted_standbys(&mut self) {
        if self.cx.now < self.storage.repeats.standbys.next_look {
            return;
        }
        let count = self.storage.packing.standbys().len() as Millis;
        self.storage.repeats.standbys.next_look = self.cx.now + count / LOOKS_A_MILLISECOND;
        self.close_standbys(|this, standby, first| {
            let mut keepers = this.cx.ledger.pack(first).into_iter().flat_map(|it| it.keepers());
            this.requests.wanters(standby).iter().any(|&node| node != this.cx.me)
                && !keepers.any(|it| this.neighbours.peers.contains_key(&it))
        });
    }

    pub(in crate::node::storage) fn close_standbys(
        &mut self,
        is_meant: impl Fn(&Self, PackId, PackId) -> bool,
    ) {
        let meant = self.storage.packing.standbys().filter(|it| is_meant(self, it.0, it.1));
        for (standby, _) in Vec::from_iter(meant) {
            self.close_if_open(standby);
        }
    }

    pub(super) fn review_standby(&mut self, standby: PackId, first: PackId) {
        let Some(stored) = self.storage.shelf.get(standby) else { return };
        if !self.cx.ledger.pack(first).is_some_and(|cell| self.is_kept_elsewhere(cell)) {
            self.close_if_open(standby);
        } else if self.storage.is_confirmed(self.cx, first)
            && !self.slots.reads(standby)
            && !self.is_held(&stored.manifest, &Hold::OF_A_COPY)
        {
            self.unshelve_unseen(standby);
        }
    }

    pub(in crate::node::storage) fn drop_confirmed_standbys_while(
        &mut self,
        pressed: impl Fn(&Self) -> bool,
    ) {
        for (standby, _) in Vec::from_iter(self.storage.confirmed_standbys(self.cx)) {
            if pressed(self) && !self.slots.reads(standby) {
                self.unshelve_unseen(standby);
            }
        }
    }
}
