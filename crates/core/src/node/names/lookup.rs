//! Which stored copy a name stands for.
//!
//! A name nearly always has one source. But nodes that are out of touch can each take a plan that
//! makes it, or raw data under it, and each plan then accepts its own result. So a task reads what
//! its own plan made, and nobody else may read the name while its sources are at odds. No vote
//! settles a name that raw data has too.

use smallvec::SmallVec;

use crate::ids::{Hash, NameKey, PlanId, TaskId};
use crate::node::access::Lookup;
use crate::node::storage::Place;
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

impl<'a> Lookup<'a> {
    /// A usable copy of a name, and an accepted one if there are several.
    pub fn best_copy(self, name: NameKey) -> Option<Place> {
        self.best_of(self.storage.shelf().usable(name))
    }

    /// The same among one task's results, or with `None` among the raw data.
    fn best_copy_by(self, name: NameKey, task: Option<TaskId>) -> Option<Place> {
        self.best_of(
            self.storage
                .shelf()
                .usable(name)
                .filter(|&place| maker(self.storage.shelf().item(place)) == task),
        )
    }

    /// The best copy from each source that the name has here.
    pub(super) fn best_copies(self, name: NameKey) -> SmallVec<[Place; 2]> {
        let is_best = |&place: &Place| {
            self.best_copy_by(name, maker(self.storage.shelf().item(place))) == Some(place)
        };
        self.storage.shelf().usable(name).filter(is_best).collect()
    }

    fn best_of(self, mut places: impl Iterator<Item = Place>) -> Option<Place> {
        let first = places.next()?;
        let accepted = places.find(|&place| self.is_accepted_copy(place));
        Some(accepted.filter(|_| !self.is_accepted_copy(first)).unwrap_or(first))
    }

    fn is_accepted_copy(self, place: Place) -> bool {
        self.storage
            .shelf()
            .item(place)
            .lineage()
            .is_some_and(|lineage| self.cx.is_accepted(lineage))
    }

    /// The task's accepted hash, if that result is here.
    pub fn accepted_hash(self, name: NameKey, task: TaskId) -> Option<Hash> {
        let place = self.best_copy_by(name, Some(task))?;
        self.is_accepted_copy(place).then(|| self.storage.shelf().item(place).blob.hash)
    }

    /// A task that has accepted a result for the name, provided that all such tasks agree.
    pub fn decider(self, name: &str) -> Result<Option<TaskId>, Unreadable> {
        let closed: SmallVec<[_; 2]> =
            self.plans.producers(name).filter(|&t| self.cx.is_closed(t)).collect();
        if closed.len() > 1 {
            let key = NameKey::of(name);
            let mut hashes: Vec<_> =
                closed.iter().filter_map(|&task| self.accepted_hash(key, task)).collect();
            let all_here = hashes.len() == closed.len();
            hashes.dedup();
            if hashes.len() > 1 {
                return Err(Unreadable::Ambiguous);
            } else if !all_here {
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
            let place = self.best_copy_by(key, Some(task)).ok_or(Unreadable::Absent)?;
            let is_sound = source.is_some() || !self.is_disputed(self.storage.shelf().item(place));
            return is_sound.then_some(place).ok_or(Unreadable::Ambiguous);
        }
        let best = self.best_copy(key).ok_or(Unreadable::Absent)?;
        let chosen = self.storage.shelf().item(best);
        // Runs of one task that differ are settled by its votes. Nothing settles these.
        let is_at_odds = |other: &Item| {
            other.blob.hash != chosen.blob.hash
                && (maker(other).is_none() || maker(other) != maker(chosen))
        };
        let mut copies =
            self.storage.shelf().usable(key).map(|place| self.storage.shelf().item(place));
        if self.is_disputed(chosen) || copies.any(is_at_odds) {
            return Err(Unreadable::Ambiguous);
        }
        Ok(best)
    }

    /// Whether fetching the name would bring nothing that matters: a copy is here from every task
    /// that makes it, and none of those has lost or may have lost to an accepted run.
    pub(super) fn has_final_copies(self, name: NameKey) -> bool {
        let Some(best) = self.best_copy(name) else { return false };
        let is_final = |task| {
            let copy = self.best_copy_by(name, Some(task));
            copy.is_some_and(|place| !self.cx.is_closed(task) || self.is_accepted_copy(place))
        };
        let item = self.storage.shelf().item(best);
        maker(item).into_iter().chain(self.plans.producers(&item.name)).all(is_final)
    }

    /// The copy of a dataset that this node would use.
    pub fn locate(self, name: &str) -> Option<(&'a Item, Extent)> {
        self.best_copy(NameKey::of(name)).map(|place| self.storage.shelf().open(place))
    }
}
