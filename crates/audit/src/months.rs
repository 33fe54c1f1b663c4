//! A long run's figures, for each 30 sols apart.

use std::fmt;

use corvid_core::time::{Millis, SOL};
use serde::Serialize;

use crate::auditor::Auditor;
use crate::report::{Rejoins, Tally, percent};

pub const MONTH_SOLS: u64 = 30;
const MONTH: Millis = MONTH_SOLS * SOL;

/// A task counts in the month in which its plan began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Month {
    pub first_sol: u64,
    #[serde(flatten)]
    pub tally: Tally,
    /// How many tasks the contacts allow to be on time.
    pub ceiling: u64,
    pub rejoins: Rejoins,
}

impl Auditor {
    /// None unless the run is a sol longer than one.
    pub(crate) fn months(&self) -> Vec<Month> {
        let count = (self.end / SOL).div_ceil(MONTH_SOLS);
        if count < 2 {
            return Vec::new();
        }
        let blank = |number| Month { first_sol: number * MONTH_SOLS, ..Month::default() };
        let mut months = Vec::from_iter((0..count).map(blank));
        let place = |at: Millis| (at / MONTH).min(count - 1) as usize;
        for task in self.tasks.all() {
            let month = &mut months[place(self.tasks.plans[task.plan].at)];
            month.tally += self.tally_of(task);
            month.ceiling += u64::from(self.ceiling.allows(task.plan, task.index));
        }
        for (sol, of_sol) in (0..).zip(&self.agreement.rejoins_by_sol) {
            let rejoins = &mut months[place(sol * SOL)].rejoins;
            rejoins.count += of_sol.count;
            rejoins.total_bytes += of_sol.total_bytes;
            rejoins.most_bytes = rejoins.most_bytes.max(of_sol.most_bytes);
        }
        months
    }
}

impl fmt::Display for Month {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { first_sol, tally: Tally { tasks, on_time, .. }, ceiling, rejoins } = *self;
        let [mean, most] = [rejoins.total_bytes / rejoins.count.max(1), rejoins.most_bytes]
            .map(|bytes| bytes as f64 / 1e3);
        write!(
            f,
            "sol {first_sol:<7} {on_time} of {tasks} on time, {} of the ceiling; \
             rejoins {mean:.1} kB, at most {most:.1} kB",
            percent(on_time, ceiling)
        )
    }
}
