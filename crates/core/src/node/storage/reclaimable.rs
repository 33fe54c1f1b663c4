//! The released packs that nothing holds, in the order in which they go.
//!
//! Their room counts as free. This is only an index: each is judged again before it is deleted.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;

use crate::ids::PackId;
use crate::recount::{Outcome, agrees};
use crate::sync::sweeps::Ticket;
use crate::vault::PackSet;

/// What it costs to delete a pack for its room, the least first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// It is marked, or can be. The number is the rank of its release, or of the end of its last hold, so
    /// that the oldest goes first.
    Done(u32),
    /// A rover may keep it too, and can delete its copy only once two landers have had it.
    Undrained,
    /// Clients still have time to read it, so only raw data may displace it.
    Announced,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub class: Class,
    /// At full scale.
    pub bytes: u64,
    /// Taken when it was first found that nothing holds it.
    pub ticket: Option<Ticket>,
    /// It goes once that has passed, and not only for its room.
    pub awaits_only_sweeps: bool,
}

#[derive(Debug, Default)]
pub struct Reclaimable {
    entries: FxHashMap<PackId, Entry>,
    by_class: BTreeSet<(Class, PackId)>,
    by_ticket: BTreeSet<(Ticket, PackId)>,
    /// Those of them that have been judged since it was last asked whether they are spent.
    unspent: PackSet,
    bytes: Bytes,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bytes {
    pub done: u64,
    pub undrained: u64,
    pub announced: u64,
}

impl Bytes {
    fn of(&mut self, class: Class) -> &mut u64 {
        match class {
            Class::Done(_) => &mut self.done,
            Class::Undrained => &mut self.undrained,
            Class::Announced => &mut self.announced,
        }
    }
}

impl Entry {
    fn due(&self) -> Option<Ticket> {
        self.ticket.filter(|_| self.awaits_only_sweeps)
    }
}

impl Reclaimable {
    pub fn bytes(&self) -> Bytes {
        self.bytes
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn get(&self, pack: PackId) -> Option<&Entry> {
        self.entries.get(&pack)
    }

    pub fn contains(&self, pack: PackId) -> bool {
        self.entries.contains_key(&pack)
    }

    pub fn insert(&mut self, pack: PackId, entry: Entry) {
        self.remove(pack);
        self.entries.insert(pack, entry);
        self.by_class.insert((entry.class, pack));
        if let Some(ticket) = entry.due() {
            self.by_ticket.insert((ticket, pack));
            self.unspent.insert(pack);
        }
        *self.bytes.of(entry.class) += entry.bytes;
    }

    /// Tells whether it was there.
    pub fn remove(&mut self, pack: PackId) -> bool {
        let Some(entry) = self.entries.remove(&pack) else { return false };
        self.by_class.remove(&(entry.class, pack));
        if let Some(ticket) = entry.due() {
            self.by_ticket.remove(&(ticket, pack));
            self.unspent.remove(pack);
        }
        *self.bytes.of(entry.class) -= entry.bytes;
        true
    }

    /// In the order in which they go for room.
    pub fn packs(&self) -> impl Iterator<Item = (Class, PackId)> {
        self.by_class.iter().copied()
    }

    /// The sizes of the undrained packs with a lower id, in the order in which they go.
    pub fn undrained_before(&self, pack: PackId) -> impl Iterator<Item = u64> {
        let before = (Class::Undrained, PackId::default())..(Class::Undrained, pack);
        self.by_class.range(before).map(|(_, pack)| self.entries[pack].bytes)
    }

    /// The pack that the sweeps let go first.
    pub fn next_due(&self) -> Option<(Ticket, PackId)> {
        self.by_ticket.first().copied()
    }

    pub fn next_unspent(&self) -> Option<PackId> {
        self.unspent.iter().next()
    }

    /// It comes up again once it has been judged again.
    pub fn pass_over(&mut self, pack: PackId) {
        self.unspent.remove(pack);
    }

    pub fn check_invariants(&self) -> Outcome {
        let mut bytes = Bytes::default();
        for entry in self.entries.values() {
            *bytes.of(entry.class) += entry.bytes;
        }
        agrees("its reclaimable bytes", self.bytes, bytes)?;
        agrees("its reclaimable packs", self.by_class.len(), self.entries.len())?;
        let due = self.entries.values().filter_map(Entry::due).count();
        agrees("its packs that await sweeps", self.by_ticket.len(), due)
    }
}
