//! What a driver must know before it gives up a pack whose bytes are wrong or unreadable.

use super::Node;
use crate::ids::{NameKey, PackId};

impl Node {
    pub fn has_pack(&self, pack: PackId) -> bool {
        self.storage.shelf().has(pack)
    }

    /// Whether the pack's sound items must be moved out before it is deleted. They may go only as
    /// any sound copy may: on two acknowledgments, or once they are released.
    pub fn needs_salvage(&self, pack: PackId) -> bool {
        self.cx.ledger.pack(pack).is_none_or(|cell| {
            !cell.released && self.cx.suspects.acknowledgments(cell, self.cx.me).is_none()
        })
    }

    /// Whether no other node is known to keep the pack.
    pub fn is_last_copy(&self, pack: PackId) -> bool {
        self.keepers(pack)
            .iter()
            .all(|&node| node == self.cx.me || self.cx.suspects.is_suspect(node))
    }

    /// Whether another pack on this node has that item too.
    pub fn has_other_copy(&self, pack: PackId, index: u32) -> bool {
        let shelf = self.storage.shelf();
        let item = shelf.get(pack).and_then(|stored| stored.manifest.items.get(index as usize));
        item.is_some_and(|item| {
            let mut copies = shelf.usable(NameKey::of(&item.name)).map(|place| shelf.open(place));
            copies.any(|(other, extent)| extent.pack != pack && other == item)
        })
    }
}
