//! A keeper's answer to a repeated put.
//!
//! The repeat's bytes are deleted on that answer, so the keeper first reads its copy, one pack at a time.

use std::collections::VecDeque;

use rustc_hash::FxHashSet;

use crate::ids::PackId;
use crate::io::Effect;
use crate::ledger::copies::PackCell;
use crate::node::storage::StorageMut;
use crate::time::{MINUTE, Millis};

/// The driver decides what becomes of a pack that it could not read. It may prove sound after all.
const RETRY_GAP: Millis = MINUTE;

#[derive(Debug, Default)]
pub(super) struct Checks {
    line: VecDeque<PackId>,
    in_line: FxHashSet<PackId>,
    /// With the fact that confirms the renewals which came before the reading.
    reading: Option<(PackId, PackCell)>,
    failed: Vec<(Millis, PackId)>,
}

impl StorageMut<'_> {
    fn confirmation(&self, pack: PackId) -> Option<PackCell> {
        self.cx.ledger.pack(pack).filter(|_| self.storage.shelf.has(pack))?.confirm(self.cx.me)
    }

    pub(super) fn confirm_renewals(&mut self, pack: PackId) {
        let Some(fact) = self.confirmation(pack) else { return };
        let checks = &mut self.storage.repeats.checks;
        if pack.start.node == self.cx.me {
            // The put has read its own node's copy.
            self.cx.ledger.add_to_pack(pack, fact);
            self.cx.push_soon();
        } else if checks.failed.iter().all(|it| it.1 != pack) && checks.in_line.insert(pack) {
            checks.line.push_back(pack);
            self.check_next();
        }
    }

    fn check_next(&mut self) {
        while self.storage.repeats.checks.reading.is_none()
            && let Some(pack) = self.storage.repeats.checks.line.pop_front()
        {
            self.storage.repeats.checks.in_line.remove(&pack);
            if let Some(fact) = self.confirmation(pack) {
                self.storage.repeats.checks.reading = Some((pack, fact));
                self.cx.effect(Effect::Check(pack));
            }
        }
    }

    pub fn pack_checked(&mut self, is_sound: bool) {
        let Some((pack, fact)) = self.storage.repeats.checks.reading.take() else { return };
        if !is_sound {
            let checks = &mut self.storage.repeats.checks;
            checks.failed.push((self.cx.now + RETRY_GAP, pack));
        } else if self.confirmation(pack).is_some() {
            self.cx.ledger.add_to_pack(pack, fact);
            self.cx.push_soon();
        }
        self.check_next();
    }

    pub(in crate::node::storage) fn retry_checks(&mut self) {
        let (failed, now) = (&mut self.storage.repeats.checks.failed, self.cx.now);
        for (_, pack) in Vec::from_iter(failed.extract_if(.., |it| it.0 <= now)) {
            self.confirm_renewals(pack);
        }
    }
}
