//! How long a rover's disk will last, once its links have been behind its instrument for days.

use super::room::Tenant;
use super::{Storage, StorageMut};
use crate::fleet::Role;
use crate::io::Write;
use crate::ledger::copies::PackCell;
use crate::policy::is_short_runway;
use crate::record::{Record, RecordKey, Trend};
use crate::time::Millis;
use crate::vault::PackSet;

/// Less than one part in this many of a disk is no backlog.
const LEAST_SHARE: u64 = 32;
/// An ordinary cut, and the draining after it, are over in this many halves of the `silence`.
const LEAST_HALF_SILENCES: u64 = 3;
/// For this many times the `silence` after a lander's loss, one half is enough: a day's round of
/// making data and draining it.
const ALERT_SILENCES: u64 = 3;
/// The past counts for this many times the `silence`, so that it does not hide a new shortage.
const MEMORY_SILENCES: u64 = 5;
/// A review goes through every pack, so there is one in this share of the `silence`.
const REVIEW_SHARE: u64 = 192;
/// A crash loses at most this share of the `silence` of a trend.
const WRITE_SHARE: u64 = 48;

#[derive(Debug, Default)]
pub struct Runway {
    trend: Option<Trend>,
    /// When the trend was written, in mission time, if it is on the disk.
    written: Option<Millis>,
    /// On the local clock.
    next_review: Millis,
    /// The backlog at the last review.
    packs: PackSet,
    /// Until raw data is refused, if the backlog goes on growing as it has.
    left: Option<Millis>,
    doubled_bytes: u64,
}

impl Storage {
    pub fn resume_runway(&mut self, trend: Trend) {
        (self.runway.trend, self.runway.written) = (Some(trend), Some(trend.peaked));
    }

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
        if self.cx.spec().role != Role::Rover || self.cx.now < self.storage.runway.next_review {
            return;
        }
        self.storage.runway.next_review = self.cx.now + self.cx.fleet.silence / REVIEW_SHARE;
        let (now, silence) = (self.cx.mission_time(), self.cx.fleet.silence);
        let (least, memory) =
            (self.cx.spec().storage_bytes / LEAST_SHARE, silence.saturating_mul(MEMORY_SILENCES));
        let is_small = self.storage.shelf.used_bytes <= least;
        let backlog = if is_small { Backlog::default() } else { self.backlog() };
        let room = self.storage.room_for(self.cx, Tenant::Instrument) + backlog.other_halves;
        let is_way_out =
            |node| self.cx.fleet.role(node) > Role::Rover && !self.cx.suspects.is_silent(node);
        let is_cut_off = !self.cx.fleet.ids().any(is_way_out);
        let are_exits_full = self.neighbours.are_exits_full(self.cx);
        let since_loss = self.since_lander_was_lost().filter(|&age| age / ALERT_SILENCES < silence);

        let runway = &mut self.storage.runway;
        runway.doubled_bytes = 2 * backlog.other_halves;
        let (low_bytes, high_bytes) = (backlog.bytes, backlog.bytes);
        let fresh = Trend { since: now, low_bytes, peaked: now, high_bytes, drained: now };
        let trend = runway.trend.get_or_insert(fresh);
        if runway.packs.iter().any(|pack| !backlog.packs.contains(pack)) {
            trend.drained = now;
        }
        runway.packs = backlog.packs;
        if backlog.bytes + least >= trend.high_bytes {
            (trend.peaked, trend.high_bytes) = (now, trend.high_bytes.max(backlog.bytes));
        }
        // A clock can be set back.
        for time in [&mut trend.since, &mut trend.peaked, &mut trend.drained] {
            *time = now.min(*time);
        }
        // Where nothing leaves, as in a long cut or beside full landers, links are not what is short.
        // Finished tasks may be just what a release is waiting for.
        let is_stuck = is_cut_off || are_exits_full || now - trend.drained > silence;
        // What a burst or a cut has left can take many days to drain, on links that are ample. A
        // backlog that grew for longer keeps its count, since a good day does not end a shortage.
        let least_age = silence / 2 * LEAST_HALF_SILENCES;
        let is_draining =
            trend.peaked - trend.since <= least_age && now - trend.peaked > silence / 2;
        let has_drained = is_draining && now - trend.peaked > least_age;
        // The slow growth of better days would hide what the loss has done, unless it was too fast already.
        let is_outdated = since_loss.is_some_and(|age| age < now - trend.since)
            && !is_short_runway(&self.cx.fleet, runway.left);
        if is_stuck || has_drained || is_outdated || backlog.bytes <= trend.low_bytes.max(least) {
            *trend = Trend { drained: trend.drained, ..fresh };
        }
        let (age, growth) = (memory.min(now - trend.since), backlog.bytes - trend.low_bytes);
        let least_age = if since_loss.is_some() { silence / 2 } else { least_age };
        runway.left = (age > least_age && !is_draining)
            .then(|| (age as f64 * room as f64 / growth as f64) as Millis);
        self.save_trend(backlog.bytes > least);
    }

    /// The age of the news of the lander that went missing last.
    fn since_lander_was_lost(&self) -> Option<Millis> {
        let cx = &*self.cx;
        let landers = cx.fleet.ids().filter(|&node| cx.fleet.role(node) == Role::Lander);
        let lost = landers.filter(|&node| cx.suspects.is_overdue(node));
        lost.map(|node| cx.clocks.silence_over_restarts(node, cx.now)).min()
    }

    /// A rover with no backlog writes nothing.
    fn save_trend(&mut self, has_backlog: bool) {
        let Runway { trend, written, .. } = &mut self.storage.runway;
        let now = self.cx.mission_time();
        if let Some(trend) = trend.filter(|_| has_backlog) {
            if written.is_none_or(|at| now.abs_diff(at) > self.cx.fleet.silence / WRITE_SHARE) {
                *written = Some(now);
                self.cx.write(Write::Put(Record::Trend(trend)));
            }
        } else if written.take().is_some() {
            self.cx.write(Write::Delete(RecordKey::Trend));
        }
    }

    fn backlog(&self) -> Backlog {
        let (cx, mut backlog) = (&*self.cx, Backlog::default());
        let shelf = &self.storage.shelf;
        let is_backlog = |cell: &PackCell| {
            cell.kept_by(cx.me) && cell.keepers().all(|it| cx.fleet.role(it) == Role::Rover)
        };
        let mut add = |pack, cell: &PackCell, bytes: u64| {
            let other_half = if cell.saved() { bytes / 2 } else { 0 };
            backlog.packs.insert(pack);
            backlog.bytes += bytes - other_half;
            backlog.other_halves += other_half;
        };
        // Nearly all of a shelf is cache, which the ledger tells apart a run at a time.
        for series in shelf.series() {
            let Some(runs) = cx.ledger.series(series) else { continue };
            for (seqs, cell) in runs.within(series.packs()).filter(|(_, cell)| is_backlog(cell)) {
                for pack in shelf.packs_of(series.start, seqs) {
                    add(pack, cell, shelf.in_memory(pack).map_or(0, |stored| stored.usage.bytes));
                }
            }
        }
        for pack in shelf.stowed.inventory.packs.iter() {
            if let Some(cell) = cx.ledger.pack(pack).filter(|cell| is_backlog(cell)) {
                add(pack, cell, cx.full_size(shelf.stowed.vault.size(pack).unwrap_or(0)));
            }
        }
        backlog
    }
}
