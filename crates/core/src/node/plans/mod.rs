//! What a node does about the plans in its [`Directory`]: taking them up, minting their tokens, counting
//! their inputs, and making their repeats.

mod adoption;
mod filing;
mod homes;
mod inputs;
mod lending;
mod minting;
mod orders;
mod presuming;
mod reseating;
mod revisions;
mod rivals;
mod sites;
mod stalled;
mod standing;
mod voids;

pub use self::orders::fact_of;
use super::context::Context;
use super::demand::{Agenda, Slots};
use super::directory::Directory;
use super::names::{Lookup, Names};
use super::neighbours::Neighbours;
use super::storage::{Storage, Summary};

/// The plans keep the [`Directory`], and wake and read stored packs.
pub struct PlansMut<'a> {
    pub plans: &'a mut Directory,
    pub storage: &'a mut Storage,
    pub cx: &'a mut Context,
    pub agenda: &'a Agenda,
    pub slots: &'a Slots,
    pub neighbours: &'a Neighbours,
    pub names: &'a Names,
}

impl PlansMut<'_> {
    pub fn lookup(&self) -> Lookup<'_> {
        Lookup { cx: self.cx, shelf: self.storage.shelf(), plans: self.plans, names: self.names }
    }

    pub fn summary(&self) -> Summary<'_> {
        let Self { cx, storage, plans, agenda, slots, neighbours, .. } = self;
        Summary { cx, storage, plans, agenda, slots, neighbours }
    }
}
