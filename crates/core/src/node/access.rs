//! What each component may touch while it acts.
//!
//! A component's fields are private to its folder. It acts through the struct for it here, which
//! borrows the others to read. It may change another only by the few methods that the other offers,
//! and only one that cannot change it in turn. All else is a [`Signal`](super::signals::Signal).

use super::Node;
use super::acceptance::Acceptance;
use super::context::Context;
use super::names::Names;
use super::plans::Plans;
use super::storage::Storage;
use super::transport::Transport;
use super::work::Work;

/// Storage changes no other component.
pub struct StorageMut<'a> {
    pub storage: &'a mut Storage,
    pub cx: &'a mut Context,
    pub plans: &'a Plans,
    pub names: &'a Names,
    pub acceptance: &'a Acceptance,
    pub work: &'a Work,
    pub transport: &'a Transport,
}

/// The plans wake and read stored packs.
pub struct PlansMut<'a> {
    pub plans: &'a mut Plans,
    pub cx: &'a mut Context,
    pub storage: &'a mut Storage,
    pub names: &'a Names,
    pub work: &'a Work,
    pub transport: &'a Transport,
}

/// Names wake and read stored packs.
pub struct NamesMut<'a> {
    pub names: &'a mut Names,
    pub cx: &'a mut Context,
    pub storage: &'a mut Storage,
    pub plans: &'a Plans,
    pub acceptance: &'a Acceptance,
    pub work: &'a Work,
    pub transport: &'a Transport,
}

/// Acceptance announces stored results, and puts aside those that lost.
pub struct AcceptanceMut<'a> {
    pub acceptance: &'a mut Acceptance,
    pub cx: &'a mut Context,
    pub storage: &'a mut Storage,
    pub plans: &'a Plans,
    pub names: &'a Names,
    pub transport: &'a Transport,
}

/// Work stores its outputs, and holds back a task whose input it may not read.
pub struct WorkMut<'a> {
    pub work: &'a mut Work,
    pub cx: &'a mut Context,
    pub storage: &'a mut Storage,
    pub plans: &'a mut Plans,
    pub names: &'a Names,
    pub acceptance: &'a Acceptance,
    pub transport: &'a Transport,
}

/// Transport changes no other component.
pub struct TransportMut<'a> {
    pub transport: &'a mut Transport,
    pub cx: &'a mut Context,
    pub storage: &'a Storage,
    pub plans: &'a Plans,
    pub names: &'a Names,
    pub work: &'a Work,
}

/// Tells which stored copy a name stands for.
#[derive(Clone, Copy)]
pub struct Lookup<'a> {
    pub cx: &'a Context,
    pub storage: &'a Storage,
    pub plans: &'a Plans,
    pub names: &'a Names,
}

/// Chooses witnesses and members, by who is usually in reach.
pub struct Selection<'a> {
    pub cx: &'a Context,
    pub transport: &'a Transport,
}

/// Sums the node up for its policy and its peers.
pub struct Summary<'a> {
    pub cx: &'a Context,
    pub storage: &'a Storage,
    pub plans: &'a Plans,
    pub work: &'a Work,
    pub transport: &'a Transport,
}

impl Node {
    pub(super) fn storage_mut(&mut self) -> StorageMut<'_> {
        let Self { cx, storage, plans, names, acceptance, work, transport, .. } = self;
        StorageMut { cx, storage, plans, names, acceptance, work, transport }
    }

    pub(super) fn plans_mut(&mut self) -> PlansMut<'_> {
        let Self { cx, storage, plans, names, work, transport, .. } = self;
        PlansMut { cx, storage, plans, names, work, transport }
    }

    pub(super) fn names_mut(&mut self) -> NamesMut<'_> {
        let Self { cx, storage, plans, names, acceptance, work, transport, .. } = self;
        NamesMut { cx, storage, plans, names, acceptance, work, transport }
    }

    pub(super) fn acceptance_mut(&mut self) -> AcceptanceMut<'_> {
        let Self { cx, storage, plans, names, acceptance, transport, .. } = self;
        AcceptanceMut { cx, storage, plans, names, acceptance, transport }
    }

    pub(super) fn work_mut(&mut self) -> WorkMut<'_> {
        let Self { cx, storage, plans, names, acceptance, work, transport, .. } = self;
        WorkMut { cx, storage, plans, names, acceptance, work, transport }
    }

    pub(super) fn transport_mut(&mut self) -> TransportMut<'_> {
        let Self { cx, storage, plans, names, work, transport, .. } = self;
        TransportMut { cx, storage, plans, names, work, transport }
    }

    pub(super) fn lookup(&self) -> Lookup<'_> {
        let Self { cx, storage, plans, names, .. } = self;
        Lookup { cx, storage, plans, names }
    }

    pub(super) fn selection(&self) -> Selection<'_> {
        let Self { cx, transport, .. } = self;
        Selection { cx, transport }
    }

    pub(super) fn summary(&self) -> Summary<'_> {
        let Self { cx, storage, plans, work, transport, .. } = self;
        Summary { cx, storage, plans, work, transport }
    }
}

impl StorageMut<'_> {
    pub fn lookup(&self) -> Lookup<'_> {
        let Self { cx, storage, plans, names, .. } = self;
        Lookup { cx, storage, plans, names }
    }

    pub fn summary(&self) -> Summary<'_> {
        let Self { cx, storage, plans, work, transport, .. } = self;
        Summary { cx, storage, plans, work, transport }
    }
}

impl PlansMut<'_> {
    pub fn lookup(&self) -> Lookup<'_> {
        let Self { cx, storage, plans, names, .. } = self;
        Lookup { cx, storage, plans, names }
    }

    pub fn summary(&self) -> Summary<'_> {
        let Self { cx, storage, plans, work, transport, .. } = self;
        Summary { cx, storage, plans, work, transport }
    }
}

impl NamesMut<'_> {
    pub fn storage_mut(&mut self) -> StorageMut<'_> {
        let Self { cx, storage, plans, names, acceptance, work, transport } = self;
        StorageMut { cx, storage, plans, names, acceptance, work, transport }
    }

    pub fn lookup(&self) -> Lookup<'_> {
        let Self { cx, storage, plans, names, .. } = self;
        Lookup { cx, storage, plans, names }
    }
}

impl AcceptanceMut<'_> {
    pub fn lookup(&self) -> Lookup<'_> {
        let Self { cx, storage, plans, names, .. } = self;
        Lookup { cx, storage, plans, names }
    }

    pub fn selection(&self) -> Selection<'_> {
        let Self { cx, transport, .. } = self;
        Selection { cx, transport }
    }
}

impl WorkMut<'_> {
    pub fn storage_mut(&mut self) -> StorageMut<'_> {
        let Self { cx, storage, plans, names, acceptance, work, transport } = self;
        StorageMut { cx, storage, plans, names, acceptance, work, transport }
    }

    pub fn lookup(&self) -> Lookup<'_> {
        let Self { cx, storage, plans, names, .. } = self;
        Lookup { cx, storage, plans, names }
    }

    pub fn summary(&self) -> Summary<'_> {
        let Self { cx, storage, plans, work, transport, .. } = self;
        Summary { cx, storage, plans, work, transport }
    }
}

impl TransportMut<'_> {
    pub fn summary(&self) -> Summary<'_> {
        let Self { cx, storage, plans, work, transport, .. } = self;
        Summary { cx, storage, plans, work, transport }
    }
}
