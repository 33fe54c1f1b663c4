//! Which disks hold each pack's bytes.

use std::collections::BTreeSet;

use corvid_core::ids::{NodeId, PackId};
use corvid_core::pack::Manifest;
use corvid_core::time::Millis;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

#[derive(Debug, Default)]
pub struct Copies {
    packs: FxHashMap<PackId, PackCopies>,
    /// Each node with one that it has, on its present disk, heard to be retired.
    retirements: BTreeSet<(NodeId, NodeId)>,
    /// The packs that a fault has left with one copy, and since when.
    short_since: FxHashMap<PackId, Millis>,
    /// The bytes of the intact packs on each disk, as stored.
    held_bytes: FxHashMap<NodeId, u64>,
    largest_pack_bytes: u64,
    /// The last time that each node deleted a pack, and the bytes that it had just before.
    last_drops: FxHashMap<NodeId, (Millis, u64)>,
    /// How long each such pack took to get its second copy back.
    pub repair_times: Vec<Millis>,
}

#[derive(Debug, Default)]
pub struct PackCopies {
    pub items: u32,
    /// As stored.
    pub bytes: u64,
    /// The nodes with every byte intact on disk.
    pub holders: SmallVec<[NodeId; 8]>,
    /// The nodes whose copy a fault took. Others may count on those copies until the repair.
    pub bereft: SmallVec<[NodeId; 8]>,
    /// The same, repaired or not. Released data is not repaired, and their acknowledgments stand.
    ever_bereft: SmallVec<[NodeId; 2]>,
    /// Those whose copy has rotted, and that have yet to find out.
    pub rotten: SmallVec<[NodeId; 2]>,
    /// The nodes that had it, and deleted it as a planner's release allowed. They still count.
    pub discharged: SmallVec<[NodeId; 2]>,
    /// The two highest copy tokens of different nodes, highest first.
    top: SmallVec<[(u32, NodeId); 3]>,
    /// When a disk first held it.
    pub first_stored: Millis,
    /// When two disks first held it.
    pub doubled_at: Option<Millis>,
    /// When each of the holders stored it.
    stored_at: SmallVec<[Millis; 4]>,
    /// The last node to delete its copy, and when.
    pub last_drop: Option<(NodeId, Millis)>,
}

impl PackCopies {
    /// The copies that the promises count. They allow for one fault until it is repaired, which it
    /// is once neither of the two highest tokens stands for a copy that a fault took.
    /// A node has no such excuse for counting on one that it knows to be `retired`.
    pub fn excused_count(&self, retired: &[NodeId]) -> usize {
        let unrepaired =
            self.top.iter().any(|(_, node)| self.bereft.contains(node) && !retired.contains(node));
        self.keepers().count() + usize::from(unrepaired)
    }

    /// For released data, promise 2 asks only that two others have stored it.
    pub fn acknowledged_count(&self) -> usize {
        self.keepers().count() + self.ever_bereft.len()
    }

    pub fn has_top_token(&self, node: NodeId) -> bool {
        self.top.iter().any(|&(_, holder)| holder == node)
    }

    /// The nodes that have the pack, or had it until it was released.
    pub fn keepers(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.holders.iter().chain(&self.discharged).copied()
    }
}

impl Copies {
    pub fn of(&self, pack: PackId) -> Option<&PackCopies> {
        self.packs.get(&pack)
    }

    pub fn all(&self) -> impl Iterator<Item = &PackCopies> {
        self.packs.values()
    }

    /// Since when the node has had the pack, if it has it.
    pub fn held_since(&self, node: NodeId, pack: PackId) -> Option<Millis> {
        let copies = self.of(pack)?;
        Some(copies.stored_at[copies.holders.iter().position(|&holder| holder == node)?])
    }

    pub fn held_by(&self, node: NodeId) -> Vec<PackId> {
        let held = self.packs.iter().filter(|(_, copies)| copies.holders.contains(&node));
        let mut packs: Vec<_> = held.map(|(&pack, _)| pack).collect();
        packs.sort_unstable();
        packs
    }

    /// Returns whether this is the first that the audit hears of the pack.
    pub fn add(&mut self, at: Millis, node: NodeId, pack: &Manifest) -> bool {
        let is_new = !self.packs.contains_key(&pack.id);
        let copies = self.packs.entry(pack.id).or_insert_with(|| PackCopies {
            items: pack.items.len() as u32,
            bytes: pack.size(),
            first_stored: at,
            ..PackCopies::default()
        });
        copies.bereft.retain(|other| *other != node);
        copies.discharged.retain(|other| *other != node);
        copies.rotten.retain(|other| *other != node);
        copies.ever_bereft.retain(|other| *other != node);
        if !copies.holders.contains(&node) {
            copies.holders.push(node);
            copies.stored_at.push(at);
            *self.held_bytes.entry(node).or_default() += copies.bytes;
            self.largest_pack_bytes = self.largest_pack_bytes.max(copies.bytes);
        }
        if copies.holders.len() >= 2 {
            copies.doubled_at.get_or_insert(at);
            self.repair_times
                .extend(self.short_since.remove(&pack.id).map(|since| at.saturating_sub(since)));
        }
        is_new
    }

    pub fn took_token(&mut self, node: NodeId, pack: PackId, number: u32) {
        let Some(PackCopies { top, .. }) = self.packs.get_mut(&pack) else { return };
        match top.iter_mut().find(|(_, holder)| *holder == node) {
            Some((highest, _)) => *highest = number.max(*highest),
            None => top.push((number, node)),
        }
        top.sort_unstable_by(|a, b| b.cmp(a));
        top.truncate(2);
    }

    /// Call before [`Self::remove`], for a copy that its node was free to delete.
    pub fn discharge(&mut self, node: NodeId, pack: PackId) {
        if let Some(copies) = self.packs.get_mut(&pack).filter(|c| c.holders.contains(&node)) {
            copies.discharged.push(node);
        }
    }

    /// The bytes that the node would have held with one more pack, had it deleted none at this time.
    /// Call before [`Self::remove`].
    pub fn pressure(&mut self, at: Millis, node: NodeId) -> u64 {
        let now = (at, self.held_bytes.get(&node).copied().unwrap_or(0));
        let last = self.last_drops.entry(node).or_insert(now);
        if last.0 < at {
            *last = now;
        }
        last.1 + self.largest_pack_bytes
    }

    /// Returns what is left, if the node had a good copy.
    pub fn remove(
        &mut self,
        at: Millis,
        node: NodeId,
        pack: PackId,
        by_fault: bool,
    ) -> Option<&PackCopies> {
        let copies = self.packs.get_mut(&pack)?;
        if !by_fault && (copies.holders.contains(&node) || copies.rotten.contains(&node)) {
            copies.rotten.retain(|other| *other != node);
            copies.last_drop = Some((node, at));
        }
        let place = copies.holders.iter().position(|&holder| holder == node)?;
        copies.holders.remove(place);
        copies.stored_at.remove(place);
        *self.held_bytes.entry(node).or_default() -= copies.bytes;
        if by_fault {
            copies.bereft.push(node);
        }
        if by_fault {
            copies.ever_bereft.push(node);
        }
        if copies.holders.len() == 1 && !copies.bereft.is_empty() {
            self.short_since.entry(pack).or_insert(at);
        }
        Some(copies)
    }

    /// Call before [`Self::remove`], for a copy that its node does not know to be bad.
    pub fn rot(&mut self, node: NodeId, pack: PackId) {
        if let Some(copies) = self.packs.get_mut(&pack).filter(|c| c.holders.contains(&node)) {
            copies.rotten.push(node);
        }
    }

    /// The node has a bad copy again, and does not know it. That counts as no copy.
    pub fn restore_rot(&mut self, node: NodeId, pack: PackId) {
        self.packs.entry(pack).and_modify(|copies| copies.rotten.push(node));
    }

    pub fn heard_retired(&mut self, node: NodeId, lost: NodeId) {
        self.retirements.insert((node, lost));
    }

    pub fn known_retired(&self, node: NodeId) -> Vec<NodeId> {
        let known = self.retirements.range((node, NodeId(0))..=(node, NodeId(u16::MAX)));
        known.map(|&(_, lost)| lost).collect()
    }

    pub fn disk_replaced(&mut self, node: NodeId) {
        self.retirements.retain(|&(knower, _)| knower != node);
        for copies in self.packs.values_mut() {
            copies.rotten.retain(|other| *other != node);
        }
    }

    pub fn end_excuses(&mut self) {
        for copies in self.packs.values_mut() {
            copies.bereft.clear();
        }
    }
}
