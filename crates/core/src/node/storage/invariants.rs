//! Recounting what storage keeps counted.

use super::Storage;
use super::shelf::Stored;
use crate::node::context::Context;
use crate::recount::{Outcome, agrees};

impl Storage {
    pub fn check_custody(&self, cx: &Context) -> Outcome {
        let bytes = |counts: fn(&Stored) -> bool| -> u64 {
            self.shelf.packs().filter(|it| counts(it)).map(|it| it.usage.bytes).sum()
        };
        let custody = &self.custody;
        agrees("its spare bytes", custody.spare_bytes, bytes(|it| it.spare))?;
        agrees("its undrained bytes", custody.undrained_bytes, bytes(|it| it.undrained))?;
        agrees("its stuck results", custody.stuck_result_bytes, bytes(|it| it.stuck_result))?;
        if let Some(pack) = custody.outbound.iter().find(|&&it| self.shelf.in_memory(it).is_none())
        {
            return Err(format!("means to send pack {pack}, which is not in its memory"));
        }
        // Deleting on a stale flag is how the last copies would go.
        let is_wrongly_spare = |stored: &&Stored| {
            let cell = cx.ledger.pack(stored.manifest.id);
            stored.spare && cell.is_none_or(|cell| cell.releases(cx.me, |_| false).is_none())
        };
        match self.shelf.packs().find(is_wrongly_spare) {
            Some(it) => Err(format!("takes pack {} for spare, against its tokens", it.manifest.id)),
            None => Ok(()),
        }
    }
}
