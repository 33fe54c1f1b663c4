//! Deciding what becomes of a pack that a reader could not read whole.
//!
//! The node deletes a pack whole, so its sound items are moved out first. Bytes that the disk
//! refuses to read are not known to be wrong, and are tried again. They are replaced as soon as the
//! node has the same bytes elsewhere.

use std::collections::BTreeMap;

use corvid_core::Node;
use corvid_core::ids::PackId;
use corvid_core::io::Staged;
use corvid_core::pack::Extent;
use corvid_core::time::{HOUR, MINUTE, Millis};
use corvid_store::{Error, SoundItem, Store};

/// A pack that stays unreadable for this long is fetched again, if another node keeps it.
const PATIENCE: Millis = 10 * MINUTE;

/// The packs that could neither be read nor given up.
#[derive(Default)]
pub struct Doubts(BTreeMap<PackId, Doubt>);

#[derive(Clone, Copy)]
struct Doubt {
    since: Millis,
    retry_at: Millis,
    /// Its sound items have been copied out, so that they can travel without it.
    is_salvaged: bool,
    /// The node has stopped counting on some of its items.
    is_set_aside: bool,
}

#[derive(Default)]
pub struct Ruling {
    /// Sound items for the node to store again, by their index in the pack.
    pub saved: Vec<(u32, Staged)>,
    pub delete: bool,
}

impl Doubts {
    /// The packs that are to be tried again now.
    pub fn due(&mut self, node: &Node, now: Millis) -> Vec<PackId> {
        self.0.retain(|&pack, _| node.has_pack(pack));
        self.0.iter().filter(|(_, doubt)| doubt.retry_at <= now).map(|(&pack, _)| pack).collect()
    }

    /// Waits for the disk. The store must have all the node's writes.
    pub fn judge(&mut self, pack: PackId, node: &mut Node, store: &Store, now: Millis) -> Ruling {
        if !node.needs_salvage(pack) {
            self.0.remove(&pack);
            return Ruling { delete: true, ..Ruling::default() };
        }
        let first = Doubt { since: now, retry_at: now, is_salvaged: false, is_set_aside: false };
        let doubt = self.0.entry(pack).or_insert(first);
        if now < doubt.retry_at {
            return Ruling::default();
        }
        doubt.retry_at = now + (now - doubt.since).clamp(MINUTE, HOUR);
        let (ruling, is_settled) = match doubt.read(pack, node, store, now) {
            Ok(outcome) => outcome,
            Err(Error::NotStored(_)) => (Ruling { delete: true, ..Ruling::default() }, true),
            Err(error) => {
                tracing::error!(%pack, %error, "cannot salvage a rotten pack");
                (Ruling::default(), false)
            }
        };
        if is_settled {
            self.0.remove(&pack);
        }
        ruling
    }
}

impl Doubt {
    /// Also says whether that ends the doubt.
    fn read(
        &mut self,
        pack: PackId,
        node: &mut Node,
        store: &Store,
        now: Millis,
    ) -> Result<(Ruling, bool), Error> {
        let mut seen = store.salvage(pack)?;
        let mend = |&&(index, item): &&(u32, Extent)| {
            node.same_bytes(pack, index)
                .any(|twin| store.copy(twin).and_then(|bytes| store.mend(item, bytes)).is_ok())
        };
        if seen.unreadable.iter().filter(mend).count() > 0 {
            seen = store.salvage(pack)?;
        }
        let is_patient = now < self.since + PATIENCE;
        // What was set aside counts again once it is in a new pack.
        if seen.wrong == 0 && seen.unreadable.is_empty() && !self.is_set_aside {
            return Ok((Ruling::default(), true));
        } else if seen.unreadable.is_empty() || !is_patient && !node.is_last_copy(pack) {
            let saved = seen.sound.into_iter().map(|item| (item.index, store.hold_in_place(item)));
            return Ok((Ruling { saved: saved.collect(), delete: true }, true));
        }
        tracing::error!(%pack, "the disk cannot read a pack; keeping it to try again");
        let mut ruling = Ruling::default();
        for &(index, _) in seen.unreadable.iter().filter(|_| !is_patient) {
            self.is_set_aside |= node.set_aside_result(pack, index);
        }
        if !is_patient && !self.is_salvaged {
            let wanted = seen.sound.iter().filter(|item| !node.has_other_copy(pack, item.index));
            let copy = |item: &SoundItem| Ok((item.index, store.copy(item.extent)?));
            let copies = wanted.map(copy).collect::<Result<Vec<_>, Error>>()?;
            ruling.saved.extend(copies.into_iter().map(|(index, copy)| (index, store.hold(copy))));
            self.is_salvaged = !ruling.saved.is_empty();
        }
        Ok((ruling, false))
    }
}
