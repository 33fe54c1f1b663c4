//! When a result that stays in doubt is flagged, and by whom.
//!
//! A flag cannot be taken back, and a node that is cut off does not hear that a result was borne out or
//! dated. So only those flag on their own that the result goes to, and any other first hears from all.

use super::doubts::{Doubt, ROUND};
use crate::fleet::Role;
use crate::ids::{NodeId, TaskId};
use crate::node::names::{Age, Unvouched};
use crate::node::work::WorkMut;
use crate::time::{HOUR, Millis};

/// How long a result may stay in doubt.
const PATIENCE: Millis = 12 * HOUR;

impl WorkMut<'_> {
    pub(super) fn must_flag(&self, task: TaskId, result: Unvouched, doubt: &mut Doubt) -> bool {
        let (cx, known) = (&*self.cx, &self.plans[&task.plan]);
        let made = if let Age::Later(made) = result.age { made } else { known.header.submitted };
        // One that has only just come into doubt here gets its turn, while checks are at work.
        let is_at_work = self.work.checks.doubts.progressed.is_some_and(|it| cx.now < it + ROUND);
        let is_overdue = doubt.seen.is_some_and(|it| it + PATIENCE <= cx.now)
            || made.max(result.fault.found) + PATIENCE <= cx.mission_time() && !is_at_work;
        if !is_overdue {
            return false;
        }
        let (overdue, role) = (*doubt.overdue.get_or_insert(cx.now), cx.spec().role);
        let may_be_away = |&it: &NodeId| cx.fleet.role(it) == Role::Rover || cx.is_retired(it);
        let is_home = known.header.homes.contains(&cx.me)
            || role == Role::Lander && known.header.homes.iter().all(may_be_away);
        let is_released = || {
            let name = known.plan.name(task.index);
            self.storage.releases().known.reaches(&name, known.header.submitted)
        };
        role == Role::Lander && result.is_stored
            || is_home && (result.is_stored || result.age != Age::Undated || is_released())
            || (is_home || role != Role::Rover) && self.has_heard_all_since(overdue + ROUND)
    }

    /// Whether each sound node that could store a result has spoken since then, on the local clock.
    fn has_heard_all_since(&self, then: Millis) -> bool {
        let cx = &*self.cx;
        let has_spoken = |node| {
            node == cx.me
                || cx.is_retired(node)
                || cx.suspects.is_silent(node)
                || self.work.checks.is_faulty(node)
                || self.neighbours.peers.contains_key(&node)
                || cx.age_of_news(node, cx.now).is_none_or(|age| then + age <= cx.now)
        };
        then <= cx.now && cx.fleet.ids().all(has_spoken)
    }
}
