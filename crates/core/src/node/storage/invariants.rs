//! Recounting what storage keeps counted.

use std::collections::BTreeSet;

use super::Storage;
use crate::ids::NodeId;
use crate::node::context::Context;
use crate::node::neighbours::Neighbours;
use crate::node::shelf::Stored;
use crate::recount::{Outcome, agrees};

impl Storage {
    pub fn check_invariants(&self, cx: &Context, neighbours: &Neighbours) -> Outcome {
        self.shelf.check_invariants()?;
        self.incoming.check_invariants()?;
        agrees("changes of names uncounted", self.shelf.has_name_changes(), false)?;
        let open = self.shelf.packs().filter(|stored| stored.open).map(|it| it.manifest.id);
        agrees::<BTreeSet<_>>(
            "its open packs",
            self.packing.open_packs().collect(),
            open.collect(),
        )?;
        // Such a fetch would keep its room for ever, and no other peer could take it over.
        let is_unlinked = |peer: &NodeId| *peer != cx.me && !neighbours.peers.contains_key(peer);
        if let Some(peer) = self.incoming.values().filter_map(|it| it.from).find(is_unlinked) {
            return Err(format!("is fetching from {peer:?}, to which it has no link"));
        }
        // Giving up the fetch would delete the whole pack's bytes.
        if let Some(pack) = self.incoming.keys().find(|&&pack| self.shelf.has(pack)) {
            return Err(format!("is fetching pack {pack}, which it has"));
        }
        self.releases.reclaimable.check_invariants()?;
        for (_, pack) in self.releases.reclaimable.packs() {
            let is_spare = self.shelf.in_memory(pack).is_some_and(|it| it.spare || it.stranded);
            if is_spare || !self.shelf.has(pack) {
                return Err(format!("counts pack {pack} as reclaimable, which it does not keep"));
            }
        }
        self.check_custody(cx)
    }

    fn check_custody(&self, cx: &Context) -> Outcome {
        let bytes = |counts: fn(&Stored) -> bool| -> u64 {
            self.shelf.packs().filter(|it| counts(it)).map(|it| it.usage.bytes).sum()
        };
        let custody = &self.custody;
        agrees("its spare bytes", custody.spare_bytes, bytes(|it| it.spare))?;
        agrees("its stranded bytes", custody.stranded_bytes, bytes(|it| it.stranded))?;
        agrees("its undrained bytes", custody.undrained_bytes, bytes(|it| it.undrained))?;
        agrees("its stuck results", custody.stuck_result_bytes, bytes(|it| it.stuck_result))?;
        if let Some(pack) = custody.outbound.iter().find(|&&it| self.shelf.in_memory(it).is_none())
        {
            return Err(format!("means to send pack {pack}, which is not in its memory"));
        }
        // Deleting on a stale flag is how the last copies would go.
        let is_wrongly_spare = |stored: &&Stored| {
            let cell = cx.ledger.pack(stored.manifest.id);
            (stored.spare || stored.stranded)
                && cell.is_none_or(|cell| cell.acknowledgments(cx.me, |_| false).is_none())
        };
        match self.shelf.packs().find(is_wrongly_spare) {
            Some(it) => Err(format!("takes pack {} for spare, against its tokens", it.manifest.id)),
            None => Ok(()),
        }
    }
}
