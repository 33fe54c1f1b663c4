//! Acceptance: judging the results that are here, voting on them, and the terms that give the right to.

mod abandoned;
mod backing;
mod comparing;
mod doubts;
mod following;
mod handing_over;
mod invariants;
mod panels;
mod repeats;
mod results;
mod seating;
mod selection;
mod sole_hosts;
mod witness;

use std::collections::BTreeSet;

use self::backing::Contests;
use self::doubts::Doubts;
use self::panels::Panels;
use self::results::Watch;
pub use self::selection::{Choice, Selection};
use super::context::Context;
use super::directory::Directory;
use super::names::{Lookup, Names};
use super::neighbours::Neighbours;
use super::storage::Storage;
use crate::ids::TaskId;
use crate::ledger::posts::Post;

#[derive(Default)]
pub struct Acceptance {
    watch: Watch,
    /// The results that are for this node, and of whose arrival it has yet to tell.
    undelivered: BTreeSet<TaskId>,
    /// Questions about fingerprints, and answers, that are posted together at the end of the step.
    unposted: BTreeSet<(TaskId, Post)>,
    /// The tasks that have no attempt left, and wait for an abandoned result of this node's.
    abandoned: BTreeSet<TaskId>,
    doubts: Doubts,
    contests: Contests,
    panels: Panels,
}

/// Acceptance announces stored results, and puts aside those that lost.
pub struct AcceptanceMut<'a> {
    pub acceptance: &'a mut Acceptance,
    pub storage: &'a mut Storage,
    pub cx: &'a mut Context,
    pub plans: &'a Directory,
    pub neighbours: &'a Neighbours,
    pub names: &'a Names,
}

impl AcceptanceMut<'_> {
    pub fn lookup(&self) -> Lookup<'_> {
        Lookup { cx: self.cx, shelf: self.storage.shelf(), plans: self.plans, names: self.names }
    }

    pub fn selection(&self) -> Selection<'_> {
        let Self { cx, neighbours, .. } = self;
        Selection { cx, neighbours }
    }
}
