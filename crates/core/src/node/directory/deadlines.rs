//! When a task is due, and when the scheduler takes it to be.

use super::Directory;
use super::known::Known;
use crate::ledger::Header;
use crate::ledger::task::TaskCell;
use crate::plan::{Block, MAX_PRIORITY};
use crate::policy::Urgency;
use crate::time::{HOUR, MINUTE, Millis};

/// A plan with more distinct deadlines than this has them rounded, to bound a node's lanes.
pub const EXACT_DEADLINES: usize = 16;
/// Each is then earlier by up to one part in this many of the time that is left.
const PARTS: u64 = 8;
/// The same for plans that come by the thousand, and should still be served about in turn.
const PARTS_AMONG_PLANS: u64 = 256;
/// Somebody is likely to be waiting for work of the highest priority. So for this long after its
/// deadline it is not late, but always due again within minutes.
const GRACE: Millis = HOUR;
const RESPITE: Millis = 10 * MINUTE;

/// The deadline that the planner set, which can be later than the one that the scheduler works to.
pub fn due(header: &Header, block: &Block, cell: Option<&TaskCell>) -> Millis {
    let amended = cell.and_then(|cell| cell.orders.as_ref()?.deadline);
    header.submitted.saturating_add(amended.map_or(block.deadline, |(_, span)| span))
}

/// The deadline on a grid that is finer the nearer it is, and when to round it again. All that share
/// a point of the grid part at the same moment, once for each halving of the time that is left.
fn round(due: Millis, now: Millis, parts: u64) -> (Millis, Option<Millis>) {
    let on_grid = |step: Millis| due - due % step;
    let step_within = |span: Millis| 1 << span.max(1).ilog2();
    if due <= now {
        let step = step_within((now - due).max(HOUR) / 2);
        return (on_grid(step), Some(on_grid(step) + 5 * step));
    }
    let mut step = step_within((due - now) / parts);
    if step > 1 && on_grid(step) < now + parts * step {
        step /= 2;
    }
    (on_grid(step), Some(if step > 1 { on_grid(step) - parts * step + 1 } else { due + HOUR }))
}

impl Known {
    pub(super) fn rounded(&self, due: Millis, now: Millis) -> (Millis, Option<Millis>) {
        let Some(spans) = &self.many_deadlines else {
            return if self.shares_lanes {
                round(due, now, PARTS_AMONG_PLANS)
            } else {
                (due, None)
            };
        };
        // The first of those that share a point of the grid is early enough for them all.
        let (point, until) = round(due, now, PARTS);
        let first = spans.get(spans.partition_point(|&span| self.due(span) < point));
        (first.map(|&span| self.due(span)).filter(|&it| it <= due).unwrap_or(point), until)
    }
}

impl Directory {
    /// The urgency by which a plan's work is scheduled at this mission time, and when that may change.
    pub fn scheduled(
        &self,
        (known, block): (&Known, &Block),
        urgency: Urgency,
        now: Millis,
    ) -> (Urgency, Option<Millis>) {
        // A pass to an archive is known by its exact time.
        if self.delivery(urgency).is_some() {
            return (urgency, None);
        }
        let (due, until) = known.rounded(urgency.due, now);
        let has_grace = urgency.priority >= MAX_PRIORITY && now.saturating_sub(urgency.due) < GRACE;
        if has_grace && urgency.due <= now {
            // Never so soon that a run could not make it.
            let until = (now / (RESPITE / 2) + 1) * (RESPITE / 2);
            let (due, priority) = (
                block.runtime.saturating_mul(2).saturating_add(until + RESPITE / 2),
                MAX_PRIORITY - 1,
            );
            return (Urgency { due, priority, ..urgency }, Some(until));
        }
        let missed = has_grace.then_some(urgency.due);
        (Urgency { due, ..urgency }, until.into_iter().chain(missed).min())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::time::{SECOND, SOL};

    #[test]
    fn a_deadline_is_never_early_by_more_than_its_share_and_is_seldom_rounded_again() {
        for due in (1..2_000).map(|k| k * k * 7_919) {
            let (mut now, mut rounds) = (0, 0);
            while now < due + SOL {
                let (rounded, Some(until)) = round(due, now, PARTS) else { panic!("for good") };
                assert!(rounded <= due && until > now, "{due} at {now}");
                let left = due.saturating_sub(until - 1);
                assert!(due <= now || due - rounded <= left / PARTS, "{due} at {now}");
                (now, rounds) = (until, rounds + 1);
            }
            assert!(rounds < 45, "{due} was rounded {rounds} times");
        }
    }

    #[test]
    fn a_deadline_a_second_for_two_sols_makes_few_lanes() {
        let dues = (0..2 * SOL).step_by(SECOND as usize);
        let lanes = BTreeSet::from_iter(dues.map(|due| round(due, SOL, PARTS).0));
        assert!(lanes.len() < 150, "{}", lanes.len());
    }
}
