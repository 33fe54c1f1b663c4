//! Work: the tasks whose tokens this node holds, which it runs, hands on or takes from others.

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

use self::checks::Checks;
pub use self::execute::End;
use self::execute::{Measurements, Waiting};
use self::lost_runs::Roster;
use self::repeats::Offers;
pub use self::sharing::Earmarks;
use self::throttles::Throttling;
use super::context::Context;
use super::demand::{Agenda, Requests, Slots};
use super::directory::Directory;
use super::names::{Lookup, Names};
use super::neighbours::Neighbours;
use super::storage::{Storage, StorageMut, Summary};
use crate::ids::NodeId;

#[derive(Default)]
pub struct Work {
    throttling: Throttling,
    waiting: Waiting,
    measurements: Measurements,
    checks: Checks,
    roster: Roster,
    offers: Offers,
    ratings: findings::Ratings,
    earmarks: BTreeMap<NodeId, Earmarks>,
    haste: sharing::Haste,
    wide_packs: sharing::WidePacks,
    vanishings: claims::Vanishings,
}

impl Work {
    pub fn checks(&self) -> &Checks {
        &self.checks
    }

    pub fn earmarks(&self) -> &BTreeMap<NodeId, Earmarks> {
        &self.earmarks
    }
}

/// Work keeps the [`Agenda`] and the [`Slots`], stores its outputs, and holds back a task whose input
/// it may not read.
pub struct WorkMut<'a> {
    pub work: &'a mut Work,
    pub agenda: &'a mut Agenda,
    pub slots: &'a mut Slots,
    pub plans: &'a mut Directory,
    pub storage: &'a mut Storage,
    pub cx: &'a mut Context,
    pub requests: &'a Requests,
    pub neighbours: &'a Neighbours,
    pub names: &'a Names,
}

impl WorkMut<'_> {
    pub fn storage_mut(&mut self) -> StorageMut<'_> {
        let Self { storage, cx, plans, requests, agenda, slots, neighbours, .. } = self;
        StorageMut { storage, cx, plans, requests, agenda, slots, neighbours }
    }

    pub fn lookup(&self) -> Lookup<'_> {
        Lookup { cx: self.cx, shelf: self.storage.shelf(), plans: self.plans, names: self.names }
    }

    pub fn summary(&self) -> Summary<'_> {
        let Self { cx, storage, plans, agenda, slots, neighbours, .. } = self;
        Summary { cx, storage, plans, agenda, slots, neighbours }
    }
}
