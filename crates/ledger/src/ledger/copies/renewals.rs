//! Putting data again without a new copy.
//!
//! A release that the node has not heard of may cover the pack that has the bytes. So a repeated put
//! *renews* that pack. Each start numbers its renewals like packs, and a release covers a renewed pack only
//! if its horizon has the renewal too. A keeper may have deleted the pack already, so the put is saved
//! only once a keeper has confirmed the renewal.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::PackCell;
use crate::ids::{NodeId, PackId, StartId};
use crate::ledger::runs::join_sorted;

/// A renewal is forgotten once so many later starts of its node have renewed the pack, since a release that
/// has heard of those came after it too. One would do, but for a start on an old disk with a slow clock.
const LATER_STARTS: usize = 4;

/// One start's last renewal of a pack.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Renewal {
    pub id: PackId,
    /// A keeper has marked the pack on a release that covers this too.
    pub(super) is_ended: bool,
    /// The keepers that have read their copy since they heard of it, in order.
    confirmed_by: SmallVec<[NodeId; 2]>,
    /// Orders the starts of its node, as a [beacon's](crate::ledger::clocks::Beacon) does. Up to disk format
    /// 1.8 it was 0.
    #[serde(skip)]
    pub generation: u32,
}

impl Renewal {
    /// The id under which a start numbers its renewals. Like its twin, it is unlikely to be another's.
    pub fn start_of(start: StartId) -> StartId {
        StartId { nonce: start.nonce.map(|byte| byte ^ 0x55), ..start }
    }

    pub(super) fn in_generation((renewal, generation): (Self, u32)) -> Self {
        Self { generation, ..renewal }
    }

    pub(super) fn join(&mut self, other: &Self) {
        let generation = self.generation.max(other.generation);
        if other.id > self.id {
            self.clone_from(other);
        } else if other.id == self.id {
            self.is_ended |= other.is_ended;
            join_sorted(&mut self.confirmed_by, &other.confirmed_by, |&node| node, |_, _| ());
        }
        self.generation = generation;
    }
}

impl PackCell {
    /// The fact that renews a pack.
    pub fn renew(id: PackId, generation: u32) -> Self {
        let renewal = Renewal { id, is_ended: false, confirmed_by: SmallVec::new(), generation };
        Self { renewals: [renewal].into(), ..Self::default() }
    }

    pub(super) fn forget_old_renewals(&mut self) {
        if self.renewals.len() > LATER_STARTS {
            let all =
                Vec::from_iter(self.renewals.iter().map(|it| (it.id.start.node, it.generation)));
            self.renewals.retain(|it| {
                let is_later = |&&(node, its): &&_| node == it.id.start.node && its > it.generation;
                all.iter().filter(is_later).count() < LATER_STARTS
            });
        }
    }

    /// The renewals that no mark has ended.
    pub fn standing_renewals(&self) -> impl Iterator<Item = &Renewal> {
        self.renewals.iter().filter(|it| !it.is_ended)
    }

    pub fn is_renewed_by(&self, node: NodeId) -> bool {
        self.standing_renewals().any(|it| it.id.start.node == node)
    }

    /// The fact by which `node`, which has the bytes, confirms renewals, if it has any to confirm.
    pub fn confirm(&self, node: NodeId) -> Option<Self> {
        let open = self.standing_renewals().filter(|it| !it.confirmed_by.contains(&node));
        let confirmed = |it: &Renewal| Renewal { confirmed_by: [node][..].into(), ..it.clone() };
        let fact = Self { renewals: open.map(confirmed).collect(), ..Self::default() };
        (!fact.renewals.is_empty() && self.kept_by(node) && !self.released).then_some(fact)
    }

    /// The standing renewals that `node` has given or confirmed.
    fn answered_by(&self, node: NodeId) -> impl Iterator<Item = &Renewal> {
        let standing = self.standing_renewals();
        standing.filter(move |it| it.id.start.node == node || it.confirmed_by.contains(&node))
    }

    /// Whether a repeated put may count on the copy of `node`, though others have since taken the tokens.
    pub fn is_answered_for_by(&self, node: NodeId) -> bool {
        self.answered_by(node).next().is_some()
    }

    /// Whether the keeper answers for all the repeats that `node` does. If not, it may delete its copy
    /// on a release that came before them.
    pub(super) fn relieves(&self, node: NodeId, keeper: NodeId) -> bool {
        self.answered_by(node).all(|it| it.confirmed_by.contains(&keeper))
    }

    /// Whether the keeper's token also stands for every put that `node` has repeated.
    pub fn is_confirmed_to(&self, node: NodeId, keeper: NodeId) -> bool {
        let mut own = self.standing_renewals().filter(|it| it.id.start.node == node);
        own.all(|it| it.confirmed_by.contains(&keeper))
    }
}
