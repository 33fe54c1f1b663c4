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
    pub(super) fn must_flag(&mut self, task: TaskId, result: Unvouched, doubt: &mut Doubt) -> bool {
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
        if role == Role::Lander && result.is_stored
            || is_home && (result.is_stored || result.age != Age::Undated || is_released())
        {
            return true;
        } else if !is_home && role == Role::Rover {
            return false;
        }
        let told = if result.age == Age::Undated { self.tell_all(doubt) } else { Some(overdue) };
        told.is_some_and(|it| self.has_heard_all_since(it + ROUND))
    }

    /// When all had heard of the doubt. A node that has not would not date the result, however lately it spoke.
    fn tell_all(&mut self, doubt: &mut Doubt) -> Option<Millis> {
        let ticket = *doubt.ticket.get_or_insert_with(|| self.cx.sync.sweeps.ask_afresh());
        let is_told = |node| self.cx.sync.sweeps.has_answered(ticket, node);
        if self.possible_keepers().all(is_told) {
            doubt.told.get_or_insert(self.cx.now);
        }
        doubt.told
    }

    /// The other sound nodes, any of which could store a result.
    fn possible_keepers(&self) -> impl Iterator<Item = NodeId> {
        self.cx.fleet.ids().filter(|&node| {
            node != self.cx.me
                && !self.cx.is_retired(node)
                && !self.cx.suspects.is_silent(node)
                && !self.work.checks.is_faulty(node)
        })
    }

    /// Whether each of those has spoken since then, on the local clock.
    fn has_heard_all_since(&self, then: Millis) -> bool {
        let cx = &*self.cx;
        let has_spoken = |node| {
            self.neighbours.peers.contains_key(&node)
                || cx.age_of_news(node, cx.now).is_none_or(|age| then + age <= cx.now)
        };
        then <= cx.now && self.possible_keepers().all(has_spoken)
    }
}
