//! Keeping the wait for sweeps on disk, or a keeper that restarts every night might never see its end.

use std::collections::BTreeMap;

use crate::ids::PackId;
use crate::io::Write;
use crate::node::storage::StorageMut;
use crate::record::{Record, SavedTickets};
use crate::sync::sweeps::{SavedSweeps, Sweeps, Ticket};
use crate::vault::PackSet;

/// The tickets that have yet to pass, also those of packs that this start has not judged yet.
#[derive(Debug, Default)]
pub struct Tickets {
    waiting: BTreeMap<Ticket, PackSet>,
    /// That of the sweeps when the tickets were last written.
    stage: (u32, bool),
    /// The disk may have the ticket of a pack that has been held since.
    is_stale: bool,
}

impl Tickets {
    /// The ticket that the pack has, or else one for this moment.
    pub fn issue(&mut self, pack: PackId, sweeps: &mut Sweeps) -> Ticket {
        let earlier = self.waiting.iter().find(|(_, packs)| packs.contains(pack));
        let ticket = earlier.map_or_else(|| sweeps.ask(), |(&ticket, _)| ticket);
        self.waiting.entry(ticket).or_default().insert(pack);
        ticket
    }

    /// Tells whether it had one.
    pub fn forget(&mut self, pack: PackId) -> bool {
        self.waiting.values_mut().any(|packs| packs.remove(pack))
    }

    pub fn void(&mut self, pack: PackId) {
        self.is_stale |= self.forget(pack);
    }
}

impl StorageMut<'_> {
    pub fn load_saved_sweeps(&mut self, saved_sweeps: &SavedSweeps) {
        self.cx.sync.sweeps = Sweeps::resume(self.cx.start, saved_sweeps.clone());
        self.storage.tickets.stage = self.cx.sync.sweeps.stage();
    }

    pub fn load_tickets(&mut self, SavedTickets { packs, .. }: &SavedTickets) {
        let waiting = &mut self.storage.tickets.waiting;
        for (ticket, start, seqs) in packs.iter().cloned() {
            waiting.entry(ticket).or_default().insert_run(start, seqs);
        }
    }

    /// Call in every step, once sweeps have been signed.
    pub fn save_tickets(&mut self) {
        let (tickets, sweeps) = (&mut self.storage.tickets, &self.cx.sync.sweeps);
        // A ticket that is lost before the next sweep begins is as good as the one that replaces it.
        if std::mem::take(&mut tickets.is_stale) || sweeps.stage() != tickets.stage {
            tickets.stage = sweeps.stage();
            // So an old disk deletes nothing before it has heard from another node.
            tickets.waiting.retain(|&ticket, _| !sweeps.has_passed(ticket));
            let mut packs = Vec::new();
            for (&ticket, waiting) in &tickets.waiting {
                packs.extend(waiting.runs().map(|(start, seqs)| (ticket, start, seqs)));
            }
            let saved = SavedTickets { packs, plans: Vec::new() };
            self.cx.write(Write::Put(Record::Tickets(saved.into())));
        }
        if let Some(saved_sweeps) = self.cx.sync.sweeps.take_unsaved() {
            self.cx.write(Write::Put(Record::SavedSweeps(saved_sweeps.into())));
        }
    }
}
