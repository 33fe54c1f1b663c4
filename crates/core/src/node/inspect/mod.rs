//! Read-only views of what a node knows, for its clients.
//!
//! Views run on the node's own thread, so each looks at a few names or tasks. What needs a pass over
//! a whole plan, or over every stored item, takes a [`PlanState`] or a [`Catalog`] elsewhere.

mod catalog;
mod checks;
mod datasets;
mod editions;
mod elsewhere;
mod expectations;
mod flags;
mod hosts;
mod invariants;
mod kin;
mod lacks;
mod losses;
mod mail;
mod measured;
mod nodes;
mod outlook;
mod plan_state;
mod preview;
mod programs;
mod second_runs;
mod standing;
mod stuck;
mod taint;
mod tasks;
mod ties;
mod unread;
mod why;

use std::cell::OnceCell;
use std::sync::Arc;

pub use self::catalog::{Catalog, Filter};
pub use self::checks::{KindChecks, Varying};
pub use self::datasets::{Dataset, Firmness};
pub use self::editions::{EditionList, EditionReport};
pub use self::elsewhere::Trail;
pub use self::expectations::{Expectation, Inquiry, Outlook};
pub use self::flags::{Side, flagged_names};
pub use self::kin::{Ancestry, Kin, KinSearch, Latest};
pub use self::lacks::Lack;
pub use self::losses::Shortfalls;
pub use self::mail::Correspondence;
pub use self::measured::Sample;
pub use self::nodes::{Knowledge, Neighbour, NodeReport};
pub use self::plan_state::{PlanState, Progress, TaskFilter};
pub use self::standing::NamedRepeats;
pub use self::stuck::{Bar, Obstacle};
pub use self::taint::{Survey, Taint, Untraced};
pub use self::tasks::TaskReport;
pub use self::unread::Folder;
pub use self::why::{Hold, Wait};
use super::Node;
use super::context::Chances;
pub use super::context::{DeadEnd, Stage};
pub use super::names::Unreadable;
use crate::book::Page;
use crate::fleet::{Fleet, Forecast};
use crate::ids::{NodeId, PackId};
use crate::lookups::Lookups;
use crate::plan::Plan;
use crate::time::{MINUTE, Millis};

/// News takes minutes for each hop, even over steady links.
const LATELY: Millis = 30 * MINUTE;

/// A node at one moment.
pub struct Inspector<'a> {
    pub(super) node: &'a Node,
    now: Millis,
    chances: Chances,
    taint: OnceCell<Arc<Taint>>,
    /// Of the pages that it has read, since one question can be about all the names of a page.
    births: Lookups<PackId, Page>,
}

impl Node {
    pub fn inspect(&self, now: Millis) -> Inspector<'_> {
        let offered = self.neighbours.peers.values().flat_map(|peer| &peer.kinds);
        Inspector {
            node: self,
            now: now.max(self.cx.now),
            chances: Chances::of(&self.cx, offered.copied().collect()),
            taint: OnceCell::new(),
            births: Lookups::default(),
        }
    }
}

impl<'a> Inspector<'a> {
    pub fn fleet(&self) -> &'a Fleet {
        &self.node.cx.fleet
    }

    /// The forecast in use, with its revision if it was published and not given at the start.
    pub fn forecast(&self) -> (&'a Forecast, Option<u32>) {
        (&self.node.cx.forecast, self.node.cx.ledger.edition.map(|edition| edition.revision))
    }

    /// The `witnesses` for the redo of this plan.
    pub fn witnesses_of_redo(&self, plan: &Plan) -> Vec<NodeId> {
        self.node.selection().witnesses_of_redo(plan)
    }

    /// Whether it is another node, and out of contact.
    pub fn is_away(&self, node: NodeId) -> bool {
        node != self.node.cx.me && !self.node.neighbours.peers.contains_key(&node)
    }

    /// Whether it is out of contact, but other nodes have lately brought newer word from it.
    pub fn is_relayed(&self, node: NodeId) -> bool {
        let met = self.node.neighbours.contacts.meetings.get(&node);
        let apart = met.and_then(|it| it.parted).map_or(Millis::MAX, |parted| self.now - parted);
        // A node that goes down is not missed by all its neighbours at the same moment.
        let is_news = |age: Millis| age < LATELY && age + MINUTE < apart;
        self.is_away(node) && !self.is_retired(node) && self.heard(node).is_some_and(is_news)
    }

    /// The slots of a node in contact, if all are taken and tasks that have their inputs wait there.
    pub fn busy_slots(&self, node: NodeId) -> Option<u32> {
        let load = self.node.neighbours.peers.get(&node)?.load.as_ref()?;
        let has_queue = load.lanes.iter().any(|lane| lane.ready > 0);
        (has_queue && load.running >= load.slots).then_some(load.slots)
    }

    pub fn mission_time(&self) -> Millis {
        self.node.cx.wall.mission_time(self.now)
    }
}
