//! Names: which bytes each stands for, which will never exist, and which are asked for.

mod copying;
mod dating;
mod entering;
mod lookup;
mod lost;
mod old;
mod pins;
mod prints;
mod puts;
mod revival;
mod rolls;
mod seals;
mod sent;
mod skips;
mod stems;
mod wants;

use std::collections::BTreeSet;

use self::copying::Copying;
pub use self::dating::{Age, Unvouched};
pub use self::lookup::{Lookup, Unreadable, maker};
use self::lost::Searches;
use self::rolls::Rolls;
use self::seals::Seals;
use self::sent::Sent;
use self::stems::StemIndex;
pub use self::wants::REQUEST_LIFE;
use super::context::Context;
use super::demand::{Agenda, Requests, Slots};
use super::directory::Directory;
use super::neighbours::Neighbours;
use super::storage::{Storage, StorageMut};
use crate::ids::TaskId;
use crate::io::Boot;

pub struct Names {
    seals: Seals,
    rolls: Rolls,
    stems: StemIndex,
    sent: Sent,
    copying: Copying,
    searches: Searches,
    /// The tasks without a result that make the name of a skipped one.
    stand_ins: BTreeSet<TaskId>,
}

impl Names {
    pub fn new(boot: &Boot) -> Self {
        Self {
            seals: Seals::default(),
            rolls: Rolls::default(),
            sent: Sent::default(),
            copying: Copying::default(),
            searches: Searches::default(),
            stand_ins: BTreeSet::new(),
            stems: StemIndex::new(&boot.fleet, boot.start.node),
        }
    }

    pub fn seals(&self) -> &Seals {
        &self.seals
    }

    pub fn rolls(&self) -> &Rolls {
        &self.rolls
    }
}

/// Names keep the [`Requests`], and wake and read stored packs.
pub struct NamesMut<'a> {
    pub names: &'a mut Names,
    pub requests: &'a mut Requests,
    pub storage: &'a mut Storage,
    pub cx: &'a mut Context,
    pub plans: &'a Directory,
    pub agenda: &'a Agenda,
    pub slots: &'a Slots,
    pub neighbours: &'a Neighbours,
}

impl NamesMut<'_> {
    pub fn storage_mut(&mut self) -> StorageMut<'_> {
        let Self { storage, cx, plans, requests, agenda, slots, neighbours, .. } = self;
        StorageMut { storage, cx, plans, requests, agenda, slots, neighbours }
    }

    pub fn lookup(&self) -> Lookup<'_> {
        Lookup { cx: self.cx, shelf: self.storage.shelf(), plans: self.plans, names: self.names }
    }
}
