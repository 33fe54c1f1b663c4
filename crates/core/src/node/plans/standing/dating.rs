//! Dating a standing plan that a node took while it doubted its wall clock.
//!
//! Each repeat has its date from the one before, and a header's date can only fall. So such a node makes none
//! ahead. Once its clock is borne out or corrected, it knows how long ago it took the plan.

use crate::ledger::runs::Shared;
use crate::ledger::{Header, Shard, ShardKey};
use crate::node::access::PlansMut;
use crate::plan::{Repeat, StandingId};
use crate::time::{MINUTE, Millis};

/// A lesser error is no more than links add to a comparison of clocks.
const TOLERATED_ERROR: Millis = 5 * MINUTE;

impl PlansMut<'_> {
    /// Takes a standing plan that has just been submitted here. Gives a warning if its date is in doubt.
    pub fn note_date(&mut self, repeat: &Repeat) -> Option<String> {
        if !self.cx.doubts_clock() || repeat.start.is_some_and(|it| it.is_once()) {
            return None;
        }
        self.plans.standing.undated.insert(repeat.standing, self.cx.now);
        let warning = "this node doubts its wall clock, so it makes no repeats ahead until it meets \
                       other nodes; if it restarts before that, their times may be wrong, which a \
                       `start` such as \"sol 12 06:00\" in `repeat` rules out";
        Some(warning.into())
    }

    /// Gives such plans their true dates, if the doubt has ended.
    pub(super) fn settle_dates(&mut self) {
        if self.plans.standing.undated.is_empty() || self.cx.doubts_clock() {
            return;
        }
        for (standing, taken) in std::mem::take(&mut self.plans.standing.undated) {
            self.date(standing, self.cx.mission_time().saturating_sub(self.cx.now - taken));
            // Other nodes get the true date with the next repeat.
            self.make_repeats(standing);
        }
        self.plans.standing.review_soon();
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
