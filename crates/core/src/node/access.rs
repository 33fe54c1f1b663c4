//! Lending each component what it may touch while it acts.
//!
//! That is its own state, and the layers below it. Its struct, such as [`WorkMut`], says which of those
//! it may change. What it has to tell a higher layer is a [`Signal`](super::signals::Signal).

use super::Node;
use super::acceptance::{AcceptanceMut, Selection};
use super::names::{Lookup, NamesMut};
use super::plans::PlansMut;
use super::storage::{StorageMut, Summary};
use super::transport::TransportMut;
use super::work::WorkMut;

impl Node {
    pub(super) fn storage_mut(&mut self) -> StorageMut<'_> {
        let Self { storage, cx, plans, requests, agenda, slots, neighbours, .. } = self;
        StorageMut { storage, cx, plans, requests, agenda, slots, neighbours }
    }

    pub(super) fn plans_mut(&mut self) -> PlansMut<'_> {
        let Self { plans, storage, cx, agenda, slots, neighbours, names, .. } = self;
        PlansMut { plans, storage, cx, agenda, slots, neighbours, names }
    }

    pub(super) fn names_mut(&mut self) -> NamesMut<'_> {
        let Self { names, requests, storage, cx, plans, agenda, slots, neighbours, .. } = self;
        NamesMut { names, requests, storage, cx, plans, agenda, slots, neighbours }
    }

    pub(super) fn acceptance_mut(&mut self) -> AcceptanceMut<'_> {
        let Self { acceptance, storage, cx, plans, neighbours, names, .. } = self;
        AcceptanceMut { acceptance, storage, cx, plans, neighbours, names }
    }

    pub(super) fn work_mut(&mut self) -> WorkMut<'_> {
        let Self { work, agenda, slots, plans, storage, cx, requests, neighbours, names, .. } =
            self;
        WorkMut { work, agenda, slots, plans, storage, cx, requests, neighbours, names }
    }

    pub(super) fn transport_mut(&mut self) -> TransportMut<'_> {
        let Self {
            transport, neighbours, cx, plans, requests, agenda, slots, storage, work, ..
        } = self;
        TransportMut { transport, neighbours, cx, plans, requests, agenda, slots, storage, work }
    }

    pub(super) fn lookup(&self) -> Lookup<'_> {
        Lookup { cx: &self.cx, shelf: self.storage.shelf(), plans: &self.plans, names: &self.names }
    }

    pub(super) fn selection(&self) -> Selection<'_> {
        let Self { cx, neighbours, .. } = self;
        Selection { cx, neighbours }
    }

    pub(super) fn summary(&self) -> Summary<'_> {
        let Self { cx, storage, plans, agenda, slots, neighbours, .. } = self;
        Summary { cx, storage, plans, agenda, slots, neighbours }
    }
}
