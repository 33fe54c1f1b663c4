//! Work: the tasks whose tokens this node holds, which it runs, hands on or takes from others.

mod agenda;
mod checks;
mod claims;
mod duties;
mod execute;
mod failures;
mod findings;
mod invariants;
mod lost_runs;
mod repeats;
mod sharing;
mod throttles;

use std::collections::BTreeMap;

use self::agenda::Agenda;
pub use self::agenda::State;
use self::checks::Checks;
use self::execute::Slots;
pub use self::execute::{Curfew, End, LOGS, log_name, logged_task};
use self::failures::Failures;
use self::lost_runs::Roster;
pub use self::lost_runs::retrial;
use self::repeats::Offers;
pub use self::sharing::Earmarks;
use self::throttles::Throttling;
use crate::ids::NodeId;

#[derive(Default)]
pub struct Work {
    agenda: Agenda,
    slots: Slots,
    throttling: Throttling,
    failures: Failures,
    checks: Checks,
    roster: Roster,
    offers: Offers,
    ratings: findings::Ratings,
    earmarks: BTreeMap<NodeId, Earmarks>,
    haste: sharing::Haste,
}

impl Work {
    pub fn agenda(&self) -> &Agenda {
        &self.agenda
    }

    pub fn checks(&self) -> &Checks {
        &self.checks
    }

    pub fn slots(&self) -> &Slots {
        &self.slots
    }

    pub fn earmarks(&self) -> &BTreeMap<NodeId, Earmarks> {
        &self.earmarks
    }
}
