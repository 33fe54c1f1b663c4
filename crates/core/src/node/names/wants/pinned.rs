//! Asking for what is pinned on this node, and noticing what others lack of their pins.

use crate::ids::{NameKey, NodeId};
use crate::ledger::pins::PageId;
use crate::ledger::runs::Shared;
use crate::ledger::unmet::Unmet;
use crate::ledger::values::{Latest, next_revision};
use crate::ledger::{Shard, ShardKey};
use crate::node::demand::{Asker, List};
use crate::node::names::NamesMut;

impl NamesMut<'_> {
    /// One of this node's own pages has changed.
    pub fn pins_changed(&mut self, page: PageId) {
        let requests = &mut self.requests;
        for name in self.cx.ledger.pin_page(self.cx.me, page) {
            match self.cx.ledger.is_pinned(self.cx.me, name) {
                true => requests.pinned.insert(name),
                false => requests.pinned.remove(&name),
            };
        }
        requests.pin_pages.insert(page);
        requests.stale = true;
    }

    /// A node's page has changed, or what it lacks of that. Until the two fit again, it asks for the
    /// same as before.
    pub fn unmet_changed(&mut self, node: NodeId, page: PageId) {
        let Some(unmet) = self.cx.ledger.unmet(node, page) else { return };
        let names = Vec::from_iter(self.cx.ledger.pin_page(node, page));
        if let Some(names) = unmet.value.names(&names) {
            self.note_asked(Asker { node, list: List::Pins(page) }, names);
        }
    }

    pub(super) fn publish_unmet_pins(&mut self) {
        let me = self.cx.me;
        for page in self.requests.pin_pages.clone() {
            let is_unmet = |name: NameKey| {
                self.requests.is_pinned(name) && !self.lookup().has_final_copies(name)
            };
            let value = Unmet::of(&Vec::from_iter(self.cx.ledger.pin_page(me, page)), is_unmet);
            let published = self.cx.ledger.unmet(me, page);
            if *published.map_or(&Unmet::default(), |it| &it.value) != value {
                let revision = next_revision(published.map(|it| it.revision));
                let unmet = Shard::Unmet(Shared::new(Latest { revision, value }));
                self.cx.ledger.add(ShardKey::Unmet(me, page), unmet);
            }
        }
    }
}
