//! Dating a standing plan that a node took while it doubted its wall clock.
//!
//! Each repeat has its date from the one before, and a header's date can only fall. So such a node makes none
//! ahead. Once its clock is borne out or corrected, it knows how long ago it took the plan. Over a
//! restart, a wrong clock still tells how long the node was off, unless it was set meanwhile.

use crate::io::Write;
use crate::ledger::runs::Shared;
use crate::ledger::{Header, Shard, ShardKey};
use crate::node::directory::Chain;
use crate::node::plans::PlansMut;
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
            let ran = old.ran + (until - old.until);
            // A peer's clock ends the doubt before its news has come.
            let is_informed = self.cx.caught_up()
                || self.cx.has_looked_around() && self.neighbours.peers.is_empty();
            // If peers have later repeats, this disk is old, and the plan has its date.
            let known = self.beginning_by_later_repeats(chain, old.latest);
            if known.is_none() && (self.cx.doubts_clock() || !is_informed) {
                if ran > old.ran + TOLERATED_ERROR {
                    self.plans.standing.undated.insert(standing, Undated { ran, until, ..old });
                    self.write_undated();
                }
                continue;
            }
            self.plans.standing.undated.remove(&standing);
            self.write_undated();
            if let Some((begins, chain)) = known.zip(self.plans.standing.chain_mut(standing)) {
                chain.begins = begins;
            } else {
                let by_running = self.cx.mission_time().saturating_sub(ran);
                let by_wall = by_running.saturating_sub(old.stopped);
                // A clock that was set forward makes a stop seem longer than it can have been.
                let is_possible = by_wall + TOLERATED_ERROR >= old.earliest;
                self.date(standing, if is_possible { by_wall } else { by_running });
            }
            // Other nodes get the true date with the next repeat.
            self.make_repeats(standing, &mut Default::default());
            self.plans.standing.review_soon();
        }
    }

    /// When the latest repeat that this node can read begins, if it knows of any that it did not make in doubt.
    fn beginning_by_later_repeats(&self, chain: &Chain, made: u32) -> Option<Millis> {
        let (plan, repeat) = &chain.latest;
        let homes = &self.cx.ledger.header(*plan)?.homes;
        let headers = self.plans.undefined().filter_map(|id| self.cx.ledger.header(id));
        let later = headers.filter(|it| it.homes.iter().any(|home| homes.contains(home)));
        let later = later.filter_map(|header| {
            let number = header.name.strip_prefix(&repeat.name)?.strip_prefix('-')?;
            let ahead = number.parse::<u32>().ok()?.checked_sub(repeat.number)?;
            (ahead > 0).then_some((ahead, header.submitted))
        });
        let by_headers = later.max().map(|(ahead, begins)| {
            begins.saturating_sub(repeat.period.saturating_mul(ahead.into()))
        });
        by_headers.or((repeat.number > made).then_some(chain.begins))
    }

    /// How far the sure time is ahead of the clock by which an undated plan's repeats fall due. That
    /// is the clock which dated it, or only the node's running time if the disk did.
    pub(super) fn lead_over_date(&self, standing: StandingId) -> Millis {
        let Some(it) = self.plans.standing.undated.get(&standing) else { return 0 };
        let wall = self.cx.wall.wall_time(self.cx.now);
        let is_by_disk = it.until < it.earliest + it.ran + it.stopped;
        let time = if is_by_disk { it.earliest + it.ran + (wall - it.until) } else { wall };
        self.cx.sure_time().saturating_sub(time)
    }

    pub(super) fn note_made(&mut self, standing: StandingId, number: u32) {
        if let Some(it) = self.plans.standing.undated.get_mut(&standing) {
            it.latest = it.latest.max(number);
            self.write_undated();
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
