//! The nodes that a pack is to reach.
//!
//! A pack's label names only the homes that its maker knew of. So whoever has the pack adds the
//! plan's present homes, and a new home gets whole packs without asking for them.

use super::{Storage, StorageMut};
use crate::ids::{NodeId, PackId};
use crate::ledger::copies::Arrived;
use crate::node::context::Context;
use crate::node::signals::Nodes;
use crate::pack::Manifest;

impl Storage {
    /// Every node that is to have the pack, absent or not: those on its label, and the present
    /// homes of its plans.
    pub fn addressees(&self, cx: &Context, manifest: &Manifest) -> Nodes {
        let mut nodes = Nodes::from_slice(&manifest.label.to);
        if manifest.is_on_request() {
            return nodes;
        }
        let stored = self.shelf.in_memory(manifest.id);
        for plan in stored.map_or_else(|| manifest.plans(), |stored| stored.plans.clone()) {
            for &home in cx.ledger.header(plan).iter().flat_map(|header| &header.homes) {
                if !nodes.contains(&home) {
                    nodes.push(home);
                }
            }
        }
        // A label leaves out a maker that delivers to itself, which speaks only to get its pack back.
        let maker = manifest.id.start.node;
        let has_spoken = || cx.ledger.pack(manifest.id).and_then(|it| it.arrival(maker)).is_some();
        if manifest.label.is_results() && !nodes.contains(&maker) && has_spoken() {
            nodes.push(maker);
        }
        nodes
    }

    /// The nodes that the pack is bound for now, whether or not it has arrived there. With none,
    /// it rests on its keepers until one is heard of again, or another takes over.
    pub fn bound_for(&self, cx: &Context, manifest: &Manifest) -> Nodes {
        let mut nodes = self.addressees(cx, manifest);
        nodes.retain(|node| !cx.suspects.is_overdue(*node));
        nodes
    }
}

impl StorageMut<'_> {
    pub(super) fn is_bound_here(&self, manifest: &Manifest) -> bool {
        self.storage.addressees(self.cx, manifest).contains(&self.cx.me)
    }

    /// A stowed pack is judged by its cell alone, so that must name the nodes that still await it.
    /// While one of them is present, the pack takes its turns in memory as for a repair.
    pub(super) fn note_awaited(&mut self, pack: PackId, by: &[NodeId]) {
        for &node in by {
            let cell = self.cx.ledger.pack(pack).filter(|_| !self.cx.is_retired(node));
            if let Some(cell) = cell.filter(|it| !it.released && it.arrival(node).is_none()) {
                self.cx.ledger.add_to_pack(pack, cell.report(node, Arrived::Lost));
            }
        }
    }
}
