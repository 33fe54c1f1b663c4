//! What holds a pack: every reason for which a node may have to keep its copy.
//!
//! Eviction and release each choose among the same reasons.

use super::StorageMut;
use crate::ids::{NameKey, NodeId};
use crate::ledger::copies::PackCell;
use crate::ledger::task::{Marks, TaskCell};
use crate::node::context::{Case, Chances};
use crate::node::directory::may_run;
use crate::pack::{Item, Lineage, Manifest};
use crate::planted::Bug;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hold {
    /// It is to be at this node, or was made here and has yet to reach a node that waits for it.
    Destination,
    /// It was made here, and has a result that this node's clients have yet to be told of.
    Announcement,
    /// A planner has pinned one of its names on this node.
    PinHere,
    /// A task that this node holds reads one of its names.
    Duty,
    /// It has yet to reach a node that waits for it.
    Delivery,
    /// It has a result that may yet be accepted.
    Verdict,
    /// A planner has pinned one of its names on any node, even one that has been retired since.
    Pin,
    /// A task that may yet run reads one of its names, on any node.
    Reader,
}

impl Hold {
    /// This node's own uses for a copy that others keep.
    pub const OF_A_COPY: [Self; 4] =
        [Self::Destination, Self::Announcement, Self::PinHere, Self::Duty];
    /// The fleet's uses for the last copies, which no release overrides.
    pub const OF_THE_DATA: [Self; 4] = [Self::Delivery, Self::Verdict, Self::Pin, Self::Reader];
}

impl StorageMut<'_> {
    pub(super) fn is_held(&self, pack: &Manifest, by: &[Hold]) -> bool {
        by.iter().any(|&hold| self.holds(hold, pack))
    }

    pub(super) fn holds(&self, hold: Hold, pack: &Manifest) -> bool {
        let is_own = pack.id.start.node == self.cx.me;
        let awaits = |node| self.cx.ledger.pack(pack.id).is_some_and(|it| it.awaited_by(node));
        let any_addressee = |test: &dyn Fn(NodeId) -> bool| {
            self.storage.addressees(self.cx, pack).into_iter().any(test)
        };
        let mut names = pack.items.iter().map(|item| &*item.name);
        match hold {
            Hold::Destination => {
                any_addressee(&|node| node == self.cx.me || is_own && awaits(node))
            }
            Hold::Announcement => is_own && self.has_yet_to_announce(pack),
            Hold::PinHere => names.any(|name| self.requests.is_pinned(NameKey::of(name))),
            Hold::Duty => names.any(|name| self.agenda.is_input_of_duty(self.plans, name)),
            Hold::Delivery => any_addressee(&|node| awaits(node) && !self.cx.is_retired(node)),
            Hold::Verdict => (pack.items.iter().filter_map(Item::task))
                .any(|task| self.cx.ledger.task(task).is_none_or(|cell| may_run(cell))),
            Hold::Pin => {
                let nodes = self.pinning_nodes();
                names
                    .map(NameKey::of)
                    .any(|name| nodes.iter().any(|&node| self.cx.ledger.is_pinned(node, name)))
            }
            Hold::Reader => names.any(|name| self.plans.is_open_input(self.cx, name)),
        }
    }

    /// Whether something is known to need an item of this marked pack, which no unmarked pack here has,
    /// or it was renewed out of the marker's hearing.
    pub(super) fn is_wanted_after_all(&self, pack: &Manifest, cell: &PackCell) -> bool {
        let (shelf, ledger, pinning) = (&self.storage.shelf, &self.cx.ledger, self.pinning_nodes());
        let is_awaited = (self.storage.addressees(self.cx, pack).into_iter())
            .any(|node| cell.was_denied_to(node) && !self.cx.is_retired(node));
        let me = self.cx.me;
        let has_answered_for_it = cell.is_answered_for_by(me) || cell.kept_by(me);
        let is_renewed = has_answered_for_it
            && cell.standing_renewals().next().is_some()
            && pack.items.iter().any(|item| !self.storage.dooms_item(self.cx, item, pack.id));
        is_renewed
            || pack.items.iter().any(|item| {
                let name = NameKey::of(&item.name);
                let stands_in = |place| {
                    let other = shelf.item(place);
                    (other.blob, other.task()) == (item.blob, item.task())
                        && ledger
                            .pack(shelf.pack_at(place).manifest.id)
                            .is_none_or(|it| !it.released)
                };
                let task = item.task().and_then(|task| ledger.task(task));
                (is_awaited && task.is_none_or(|it| it.closed)
                    || cell.is_unswept() && task.is_some_and(|it| may_run(it))
                    || pinning.iter().any(|&node| ledger.is_pinned(node, name))
                    || self.plans.is_open_input(self.cx, &item.name))
                    && !shelf.usable(name).any(stands_in)
            })
    }

    fn pinning_nodes(&self) -> Vec<NodeId> {
        let nodes = self.cx.ledger.pinning_nodes().into_iter();
        nodes.filter(|_| !Bug::IgnorePins.is_planted()).collect()
    }

    /// Whether the pack has a result that is awaited here, and may yet be accepted. Clients hear that
    /// a result is final only once it is both accepted and here, so such a pack must come back.
    pub(super) fn has_yet_to_announce(&self, manifest: &Manifest) -> bool {
        manifest.items.iter().filter_map(Item::lineage).any(|&Lineage { task, run, .. }| {
            let is_open = |cell: &TaskCell| {
                let case = Case { block: None, base: None };
                let is_hopeless = || Chances::of(self.cx, [].into()).dead_end(case, cell).is_some();
                !(cell.closed
                    || cell.marked(run, Marks::REFUSED)
                    || cell.flagged() && is_hopeless())
            };
            // Nothing is announced before its plan is known.
            if !self.plans.contains_key(&task.plan) {
                return self.is_bound_here(manifest);
            }
            self.cx.ledger.task(task).is_none_or(|cell| is_open(cell))
                && self.plans.is_awaited_here(self.cx, task, manifest)
        })
    }
}
