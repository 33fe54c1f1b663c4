//! How long a rover's disk will last, once its links have been behind its instrument for days.

use super::Storage;
use super::room::Tenant;
use crate::fleet::Role;
use crate::node::access::StorageMut;
use crate::time::Millis;
use crate::vault::PackSet;

/// Less than one part in this many of a disk is no backlog.
const LEAST_SHARE: u64 = 32;
/// An ordinary cut, and the draining after it, are over in this many halves of the `silence`.
const LEAST_HALF_SILENCES: u64 = 3;
/// The past counts for this many times the `silence`, so that it does not hide a new shortage.
const MEMORY_SILENCES: u64 = 5;

/// Times are on the local clock.
#[derive(Debug, Default)]
pub struct Runway {
    /// When the backlog last began to grow, and its size then.
    low: Option<(Millis, u64)>,
    /// When it was last near its greatest size since then, and that size.
    high: (Millis, u64),
    /// The backlog at the last review, and when a pack last left it.
    packs: PackSet,
    drained: Millis,
    /// Until raw data is refused, if the backlog goes on growing as it has.
    left: Option<Millis>,
    doubled_bytes: u64,
}

impl Storage {
    pub fn runway(&self) -> Option<Millis> {
        self.runway.left
    }

    pub fn doubled_bytes(&self) -> u64 {
        self.runway.doubled_bytes
    }
}

/// The packs that this rover keeps, and that have reached no lander or archive. A release frees no
/// raw data among them, by promise 2.
#[derive(Default)]
struct Backlog {
    packs: PackSet,
    /// Those that a second rover keeps too count as half, since both copies go when one leaves. So
    /// the runway is the same whether or not a team saves its data.
    bytes: u64,
    other_halves: u64,
}

impl StorageMut<'_> {
    pub(super) fn review_runway(&mut self) {
        if self.cx.spec().role != Role::Rover {
            return;
        }
        let (now, silence) = (self.cx.now, self.cx.fleet.silence);
        let (least, memory) =
            (self.cx.spec().storage_bytes / LEAST_SHARE, silence.saturating_mul(MEMORY_SILENCES));
        let is_small = self.storage.shelf.used_bytes <= least;
        let backlog = if is_small { Backlog::default() } else { self.backlog() };
        let room = self.storage.room_for(self.cx, Tenant::Instrument) + backlog.other_halves;
        let is_way_out =
            |node| self.cx.fleet.role(node) > Role::Rover && !self.cx.suspects.is_silent(node);
        let is_cut_off = !self.cx.fleet.ids().any(is_way_out);

        let runway = &mut self.storage.runway;
        runway.doubled_bytes = 2 * backlog.other_halves;
        if runway.packs.iter().any(|pack| !backlog.packs.contains(pack)) {
            runway.drained = now;
        }
        runway.packs = backlog.packs;
        // Where nothing leaves, as in a long cut or beside full landers, links are not what is short.
        // Finished tasks may be just what a release is waiting for.
        let is_stuck = is_cut_off || now - runway.drained > silence;
        let low = runway.low.filter(|&(_, bytes)| backlog.bytes > bytes.max(least));
        if backlog.bytes + least >= runway.high.1 {
            runway.high = (now, runway.high.1.max(backlog.bytes));
        }
        // What a burst or a cut has left can take many days to drain, on links that are ample. A
        // backlog that grew for longer keeps its count, since a good day does not end a shortage.
        let (peaked, least_age) = (runway.high.0, silence / 2 * LEAST_HALF_SILENCES);
        let is_draining = |since| peaked - since <= least_age && now - peaked > silence / 2;
        let low = low.filter(|&(since, _)| !is_stuck && !is_draining(since));
        if low.is_none() {
            runway.high = (now, backlog.bytes);
        }
        let (since, then) = low.unwrap_or((now, backlog.bytes));
        runway.low = Some((since, then));
        let age = memory.min(now - since);
        runway.left = (age > least_age)
            .then(|| (age as f64 * room as f64 / (backlog.bytes - then) as f64) as Millis);
    }

    fn backlog(&self) -> Backlog {
        let (cx, mut backlog) = (&*self.cx, Backlog::default());
        for stored in self.storage.shelf.packs() {
            let (pack, bytes) = (stored.manifest.id, stored.usage.bytes);
            let Some(cell) = cx.ledger.pack(pack) else { continue };
            if !cell.kept_by(cx.me) || cell.keepers().any(|it| cx.fleet.role(it) > Role::Rover) {
                continue;
            }
            let other_half = if cell.saved() { bytes / 2 } else { 0 };
            backlog.packs.insert(pack);
            backlog.bytes += bytes - other_half;
            backlog.other_halves += other_half;
        }
        backlog
    }
}
