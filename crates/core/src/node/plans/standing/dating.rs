//! Dating a standing plan that a node took while it doubted its wall clock.
//!
//! Each repeat has its date from the one before, and a header's date can only fall. So such a node makes none
//! ahead. Once its clock is borne out or corrected, it knows how long ago it took the plan. Over a
//! restart, a wrong clock still tells how long the node was off, unless it was set meanwhile.

use crate::io::Write;
use crate::ledger::runs::Shared;
use crate::ledger::{Header, Shard, ShardKey};
use crate::node::access::PlansMut;
use crate::plan::{Repeat, StandingId};
use crate::record::{Record, RecordKey, Undated};
use crate::time::{MINUTE, Millis};

/// A lesser error is no more than links add to a comparison of clocks.
const TOLERATED_ERROR: Millis = 5 * MINUTE;

impl PlansMut<'_> {
    /// Takes a standing plan that has just been submitted here. Gives a warning if its date is in doubt.
    pub fn note_date(&mut self, repeat: &Repeat) -> Option<String> {
        if !self.cx.doubts_clock() || repeat.start.is_some_and(|it| it.is_once()) {
            return None;
        }
        let (earliest, until) = (self.cx.time_by_disk(), self.cx.wall.wall_time(self.cx.now));
        let (standing, latest) = (repeat.standing, repeat.number);
        let new = Undated { standing, latest, earliest, ran: 0, stopped: 0, until };
        self.plans.standing.undated.entry(standing).or_insert(new);
        self.write_undated();
        let warning = "this node doubts its wall clock, so it makes no repeats ahead until it meets \
                       other nodes; if that clock is reset before then, they may be late, which a \
                       `start` such as \"sol 12 06:00\" in `repeat` rules out";
        Some(warning.into())
    }

    pub fn load_undated(&mut self, all: Vec<Undated>) {
        let until = self.cx.wall.wall_time(0);
        for it in all {
            let stopped = it.stopped + until.saturating_sub(it.until);
            self.plans.standing.undated.insert(it.standing, Undated { stopped, until, ..it });
        }
    }

    fn write_undated(&mut self) {
        let all = Vec::from_iter(self.plans.standing.undated.values().copied());
        self.cx.write(match all.is_empty() {
            true => Write::Delete(RecordKey::Undated),
            false => Write::Put(Record::Undated(all)),
        });
    }

    /// Keeps such plans' ages on the disk, and gives them their true dates once the doubt has ended.
    pub(super) fn settle_dates(&mut self) {
        let undated = Vec::from_iter(self.plans.standing.undated.values().copied());
        for old in undated {
            let (standing, until) = (old.standing, self.cx.wall.wall_time(self.cx.now));
            let Some(chain) = self.plans.standing.chain(standing) else { continue };
            let (latest, ran) = (chain.latest.1.number, old.ran + (until - old.until));
            if self.cx.doubts_clock() {
                if latest != old.latest || ran > old.ran + TOLERATED_ERROR {
                    let new = Undated { latest, ran, until, ..old };
                    self.plans.standing.undated.insert(standing, new);
                    self.write_undated();
                }
            } else if self.cx.has_looked_around() {
                self.plans.standing.undated.remove(&standing);
                self.write_undated();
                // If peers have later repeats, this disk is old, and the plan has its date.
                if latest == old.latest {
                    let by_running = self.cx.mission_time().saturating_sub(ran);
                    let by_wall = by_running.saturating_sub(old.stopped);
                    // A clock that was set forward makes a stop seem longer than it can have been.
                    let is_possible = by_wall + TOLERATED_ERROR >= old.earliest;
                    self.date(standing, if is_possible { by_wall } else { by_running });
                }
                // Other nodes get the true date with the next repeat.
                self.make_repeats(standing);
                self.plans.standing.review_soon();
            }
        }
    }

    fn date(&mut self, standing: StandingId, submitted: Millis) {
        let Some(chain) = self.plans.standing.chain_mut(standing) else { return };
        let begins = chain.latest.1.begins(submitted);
        if begins.abs_diff(chain.begins) <= TOLERATED_ERROR {
            return;
        }
        chain.begins = begins;
        for (number, plan) in chain.plans(0..=u32::MAX) {
            let Some(header) = self.cx.ledger.header(plan) else { continue };
            let header = Header { submitted: chain.beginning_of(number), ..Header::clone(header) };
            self.cx.ledger.add(ShardKey::Header(plan), Shard::Header(Shared::new(header)));
        }
    }
}
