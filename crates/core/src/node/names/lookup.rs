//! Which stored copy a name stands for.
//!
//! A name nearly always has one source. But nodes that are out of touch can each take a plan that
//! makes it, or raw data under it, and each plan then accepts its own result. So a task reads what
//! its own plan made, and nobody else may read the name while its sources are at odds. No vote
//! settles a name that raw data has too.

use smallvec::SmallVec;

use super::Names;
use crate::ids::{NameKey, PlanId, RunId, TaskId};
use crate::ledger::posts::Print;
use crate::ledger::rolls::Fingerprint;
use crate::node::context::Context;
use crate::node::directory::Directory;
use crate::node::shelf::{Place, Shelf};
use crate::pack::{Extent, Item};

/// Why a name gives no bytes here.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unreadable {
    Absent,
    /// What is here was refused, or is not known to equal the result that was accepted.
    Superseded,
    /// Several plans have accepted a result, and not all of those are here to be compared.
    Uncompared,
    /// There are several candidates, and not exactly one is accepted or one of them is raw data.
    Ambiguous,
    /// It was gathered without an input that a seal left out, and that exists.
    Short,
    /// It was built, at any depth, on a name that readers are refused.
    BuiltOnFlagged,
}

pub fn maker(item: &Item) -> Option<TaskId> {
    item.lineage().map(|lineage| lineage.task)
}

/// Tells which stored copy a name stands for.
#[derive(Clone, Copy)]
pub struct Lookup<'a> {
    pub cx: &'a Context,
    pub shelf: &'a Shelf,
    pub plans: &'a Directory,
    pub names: &'a Names,
}

impl<'a> Lookup<'a> {
    /// A usable copy of a name, and an accepted one if there are several.
    pub fn best_copy(self, name: NameKey) -> Option<Place> {
        self.best_of(self.shelf.usable(name))
    }

    /// The same among one task's results, or with `None` among the raw data.
    fn best_copy_by(self, name: NameKey, task: Option<TaskId>) -> Option<Place> {
        self.best_of(self.shelf.usable(name).filter(|&place| maker(self.shelf.item(place)) == task))
    }

    /// The best copy from each source that the name has here.
    pub(super) fn best_copies(self, name: NameKey) -> SmallVec<[Place; 2]> {
        let is_best =
            |&place: &Place| self.best_copy_by(name, maker(self.shelf.item(place))) == Some(place);
        self.shelf.usable(name).filter(is_best).collect()
    }

    fn best_of(self, mut places: impl Iterator<Item = Place>) -> Option<Place> {
        let first = places.next()?;
        let accepted = places.find(|&place| self.is_accepted_copy(place));
        Some(accepted.filter(|_| !self.is_accepted_copy(first)).unwrap_or(first))
    }

    fn is_accepted_copy(self, place: Place) -> bool {
        self.shelf.item(place).lineage().is_some_and(|lineage| self.cx.is_accepted(lineage))
    }

    /// Whether this is raw data or another plan's accepted result, and is known to equal the task's.
    fn is_twin_of(self, task: TaskId, place: Place) -> bool {
        let item = self.shelf.item(place);
        let are_twins = |own| self.is_accepted_copy(place) && self.cx.ledger.are_twins(own, task);
        maker(item).map_or_else(|| self.is_raw_twin(item, task), are_twins)
    }

    /// Whether the item is raw data, and is known to equal the task's accepted result.
    pub fn is_raw_twin(self, item: &Item, task: TaskId) -> bool {
        let print = || self.accepted_print(NameKey::of(&item.name), task);
        item.is_raw() && print().is_some_and(|it| it.bytes.matches(Fingerprint::of(item.blob.hash)))
    }

    /// That of the task's accepted result, if that is here or has been.
    pub fn accepted_print(self, name: NameKey, task: TaskId) -> Option<Print> {
        let place = self.best_copy_by(name, Some(task)).filter(|&it| self.is_accepted_copy(it));
        let item = place.map(|place| self.shelf.item(place));
        let here = item.and_then(|item| Some(Print::of(item.blob.hash, item.lineage()?)));
        here.or_else(|| self.kept_print(task))
    }

    /// Whether two plans' accepted results of the name are equal, if that is known.
    pub fn are_equal(self, name: NameKey, a: TaskId, b: TaskId) -> Option<bool> {
        let bytes = |task| self.accepted_print(name, task).map(|print| print.bytes);
        Some(self.cx.ledger.are_twins(a, b) || bytes(a)?.matches(bytes(b)?))
    }

    pub fn is_flagged(self, task: TaskId) -> bool {
        self.cx.ledger.task(task).is_some_and(|cell| cell.flagged())
    }

    /// A task that has accepted a result for the name, provided that all such tasks agree.
    pub fn decider(self, name: &str) -> Result<Option<TaskId>, Unreadable> {
        let mut closed: SmallVec<[_; 2]> =
            self.plans.producers(name).filter(|&t| self.cx.is_closed(t)).collect();
        if closed.len() > 1 {
            let key = NameKey::of(name);
            closed.sort_by_key(|&task| self.best_copy_by(key, Some(task)).is_none());
            // Whoever finds that two differ flags both, and whoever finds them equal says so.
            let verdicts = closed[1..].iter().map(|&other| {
                let are_flagged = self.is_flagged(closed[0]) && self.is_flagged(other);
                self.are_equal(key, closed[0], other).or(are_flagged.then_some(false))
            });
            if verdicts.clone().any(|equal| equal == Some(false)) {
                return Err(Unreadable::Ambiguous);
            } else if verdicts.clone().any(|equal| equal.is_none()) {
                return Err(Unreadable::Uncompared);
            }
        }
        Ok(closed.first().copied())
    }

    /// The copy that a task of that plan runs on. It need not be accepted yet.
    pub fn input_copy(self, plan: PlanId, name: &str) -> Result<Place, Unreadable> {
        let key = NameKey::of(name);
        let source = self.plans.own_producer(plan, name);
        if let Some(task) = source.map_or_else(|| self.decider(name), |own| Ok(Some(own)))? {
            let twin = || self.best_copy(key).filter(|&place| self.is_twin_of(task, place));
            let place =
                self.best_copy_by(key, Some(task)).or_else(twin).ok_or(Unreadable::Absent)?;
            let is_sound = source.is_some() || !self.is_disputed(self.shelf.item(place));
            return is_sound.then_some(place).ok_or(Unreadable::Ambiguous);
        }
        let best = self.best_copy(key).ok_or(Unreadable::Absent)?;
        let chosen = self.shelf.item(best);
        // Runs of one task that differ are settled by its votes. Nothing settles these.
        let is_at_odds = |other: &Item| {
            other.blob.hash != chosen.blob.hash
                && (maker(other).is_none() || maker(other) != maker(chosen))
        };
        let mut copies = self.shelf.usable(key).map(|place| self.shelf.item(place));
        if self.is_disputed(chosen) || copies.any(is_at_odds) {
            return Err(Unreadable::Ambiguous);
        }
        Ok(best)
    }

    /// Whether fetching the name would bring nothing that matters. For each task that has a result,
    /// that is here or equals one that is, and none is to be compared or may have lost.
    pub(super) fn has_final_copies(self, name: NameKey) -> bool {
        let Some(best) = self.best_copy(name) else { return false };
        let (shelf, item) = (self.shelf, self.shelf.item(best));
        let has_run = |task, run| {
            let mut made = shelf.copies(name).iter().filter_map(|&it| shelf.item(it).lineage());
            made.any(|made| (made.task, made.run) == (task, run))
        };
        let is_final = |task| match self.best_copy_by(name, Some(task)) {
            Some(place) if self.cx.is_closed(task) => self.is_accepted_copy(place),
            Some(_) => self.runs_to_compare(task).into_iter().all(|run| has_run(task, run)),
            None => !self.cx.has_result(task) || self.is_twin_of(task, best),
        };
        maker(item).into_iter().chain(self.plans.producers(&item.name)).all(is_final)
    }

    /// The saved runs of a task that can be accepted only once they have been compared.
    pub fn runs_to_compare(self, task: TaskId) -> SmallVec<[RunId; 2]> {
        let (Some(known), Some(cell)) = (self.plans.plan_of(task), self.cx.ledger.task(task))
        else {
            return SmallVec::new();
        };
        let block = known.plan.block(task.index);
        // Other results meet at the home anyway.
        if block.is_on_request() && cell.has_uncompared_votes() {
            return cell.saved_runs().collect();
        }
        let runs: SmallVec<_> = cell.unconfirmed_runs().collect();
        let needs_two = cell.lacks_confirmation(block.verify);
        if needs_two && runs.len() > usize::from(cell.mismatches).max(1) {
            runs
        } else {
            SmallVec::new()
        }
    }

    /// The copy of a dataset that this node would use.
    pub fn locate(self, name: &str) -> Option<(&'a Item, Extent)> {
        self.best_copy(NameKey::of(name)).map(|place| self.shelf.open(place))
    }
}
