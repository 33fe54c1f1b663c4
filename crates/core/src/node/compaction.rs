//! Keeping a long mission's state small: filing finished work, letting old plans doze, folding
//! settled series, and dropping the clocks of ended starts.

use std::collections::BTreeSet;

use super::Node;
use super::directory::OLD;
use crate::fleet::Role;
use crate::ids::StartId;
use crate::io::Write;
use crate::ledger::Shard;
use crate::ledger::copies::PackCell;
use crate::time::{HOUR, MINUTE, Millis, SECOND};

/// A node clears up at its start, and then this many times in the age at which work is filed. What
/// it files or folds has not changed since the time before.
const CLEARINGS_AN_AGE: u64 = 4;
/// The least time between searches for plans that can doze, which go through all in memory.
const DOZE_GAP: Millis = 10 * MINUTE;
/// The same for old clocks.
const CLOCKS_GAP: Millis = HOUR;
const TURN_GAP: Millis = SECOND;

/// Times are on the local clock.
#[derive(Debug, Default)]
pub struct Compaction {
    /// The ledger's version at the last clearing. Before the first, it covers what the disk held, since
    /// a node that is switched off every night may never come to a second.
    pub quiet_version: u64,
    next_clearing: Millis,
    /// The clearing that is under way has more to file.
    has_backlog: bool,
    next_doze: Millis,
    next_clocks: Millis,
}

impl Node {
    pub(super) fn file_backlog_in_time(&mut self) {
        if self.compaction.has_backlog && self.cx.is_due(self.compaction.next_clearing) {
            self.compact_state();
            self.deliver();
        }
    }

    pub(super) fn compact_state(&mut self) {
        let (now, version) = (self.cx.now, self.compaction.quiet_version);
        let clears = now >= self.compaction.next_clearing;
        self.compaction.has_backlog &= !clears;
        if clears && !self.plans_mut().file_old_work(version) {
            (self.compaction.has_backlog, self.compaction.next_clearing) = (true, now + TURN_GAP);
            return self.cx.wake_at(self.compaction.next_clearing);
        }
        if clears || now >= self.compaction.next_doze {
            self.compaction.next_doze = now + DOZE_GAP;
            self.plans_mut().forget_lookups();
            self.storage_mut().forget_lookups();
            self.plans_mut().review_stalls();
            self.plans_mut().doze_old_plans(clears);
        }
        if now >= self.compaction.next_clocks {
            self.compaction.next_clocks = now + CLOCKS_GAP;
            let leased = self.lease_clocks();
            self.cx.clocks.forget_old(leased, now);
        }
        if !clears {
            return;
        }
        self.compaction.next_clearing = now + self.cx.limits.filed_after / CLEARINGS_AN_AGE;
        self.compaction.quiet_version = self.cx.ledger.version();
        if self.cx.spec().role == Role::Rover && now > OLD {
            // Other nodes' results were only passing through.
            let packs = self.storage.shelf().packs().map(|stored| &stored.manifest);
            let relayed =
                packs.filter(|it| it.label.is_results() && it.id.start.node != self.cx.me);
            let relayed = relayed.map(|pack| pack.id).collect();
            self.storage_mut().evict_unused(OLD, relayed);
        }
        self.cx.step.writes.extend(self.cx.ledger.fold(version).into_iter().map(Write::from));
        // A rover reads no filed series at a start, and no node does when a rover is missed.
        let (fleet, me) = (&self.cx.fleet, self.cx.me);
        let stays = |cell: &PackCell| {
            let mut rovers =
                cell.keepers().filter(|&it| !fleet.contains(it) || fleet.role(it) == Role::Rover);
            rovers.any(|rover| rover == me || !cell.released)
        };
        self.cx
            .step
            .writes
            .extend(self.cx.ledger.file_released_series(stays).into_iter().map(Write::from));
        self.storage_mut().file_old_releases(version);
    }

    fn lease_clocks(&self) -> BTreeSet<StartId> {
        let batches = self.cx.ledger.shards().filter_map(|(_, shard)| match shard {
            Shard::Tasks(runs) => Some(runs),
            _ => None,
        });
        let cells = batches.flat_map(|runs| runs.iter());
        let clocks = cells.flat_map(|(_, cell)| &cell.leases).map(|lease| lease.clock);
        clocks.chain(self.plans.clocks_of_lacked_tokens()).collect()
    }
}
