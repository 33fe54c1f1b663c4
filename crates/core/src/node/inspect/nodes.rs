//! How old this node's knowledge is, and what it last heard of the others.

use std::collections::BTreeMap;
use std::ops::Range;

use super::Inspector;
use crate::figures::StoreTrouble;
use crate::ids::{NodeId, PackId};
use crate::ledger::values::Profile;
use crate::node::Shortage;
use crate::policy::{Figure, is_short_runway};
use crate::time::{HOUR, MINUTE, Millis};
use crate::wire::Gauges;

/// A node in a session sends its clock more often than this, at the slowest tempo too.
const CLOCK_GAP: Millis = 10 * MINUTE;
/// A node that runs renews its profile more often than this.
const PROFILE_GAP: Millis = 4 * HOUR;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Knowledge {
    pub me: NodeId,
    pub caught_up: bool,
    pub links: u32,
    /// The age of the newest word from any other node.
    pub heard: Option<Millis>,
    pub shortage: Option<Shortage>,
}

/// What a node last said about itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NodeReport {
    pub linked: bool,
    pub slots: u32,
    pub queued_tasks: Option<u32>,
    pub used_bytes: Option<u64>,
    pub record_bytes: Option<u64>,
    /// As in [`Load`](crate::policy::Load).
    pub runway: Option<Millis>,
    pub is_short_of_links: bool,
    /// How long ago it said this.
    pub age: Option<Millis>,
}

/// A node that this start has been in contact with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Neighbour {
    pub node: NodeId,
    pub contacts: u32,
    /// How long ago the last contact ended. `None` while it lasts.
    pub parted: Option<Millis>,
}

impl Inspector<'_> {
    /// Whether an old disk can no longer make an answer wrong. A fleet of one has no other disk
    /// to be older than.
    pub fn caught_up(&self) -> bool {
        self.node.cx.caught_up() || self.fleet().nodes.len() == 1
    }

    pub fn knowledge(&self) -> Knowledge {
        let others = self.fleet().ids().filter(|&node| node != self.node.cx.me);
        Knowledge {
            me: self.node.cx.me,
            caught_up: self.caught_up(),
            links: self.node.neighbours.peers.len() as u32,
            heard: others.filter_map(|node| self.heard(node)).min(),
            shortage: self.node.storage.shortage(&self.node.cx),
        }
    }

    /// The age of the newest word from a node, direct or carried.
    pub fn heard(&self, node: NodeId) -> Option<Millis> {
        // Clock readings are sent only now and then, so a session can be newer than the last.
        let met = self.node.neighbours.contacts.meetings.get(&node);
        let direct = match self.node.neighbours.peers.contains_key(&node) {
            true => Some(0),
            false => met.and_then(|meetings| meetings.last_session).map(|ended| self.now - ended),
        };
        let carried = self.node.cx.age_of_news(node, self.now);
        match (direct, carried) {
            // A session that brought no clock for so long had only not been missed, as during a pause.
            (Some(direct), Some(carried)) if carried > direct + CLOCK_GAP => Some(carried),
            (Some(direct), _) => Some(direct.min(carried.unwrap_or(direct))),
            (None, _) => {
                let dated = self
                    .age_by_date(node)
                    .filter(|&it| Some(it) > carried.map(|age| age + CLOCK_GAP));
                dated.or(carried)
            }
        }
    }

    /// Clocks leave out a stop that no node has timed, as when all were off. Only wall clocks tell that.
    fn age_by_date(&self, node: NodeId) -> Option<Millis> {
        let cx = &self.node.cx;
        let date =
            cx.clocks.date_of_shelved(node, self.now).filter(|_| cx.postmark(node).is_none())?;
        // A profile's time has been corrected by neighbours, and so shows up a wall clock that is behind.
        let written = Millis::from(cx.ledger.profile(node)?.value.written_min) * MINUTE;
        let date = if date + CLOCK_GAP < written { written + PROFILE_GAP } else { date };
        Some(cx.wall.by_slower_clocks(self.now).saturating_sub(date))
    }

    /// The slot time that this node may still spend in this sol, if it has a budget.
    pub fn budget_left(&self) -> Option<Millis> {
        self.node.slots.budget_left(&self.node.cx)
    }

    /// By the node's last word.
    pub fn store_trouble(&self, node: NodeId) -> Option<StoreTrouble> {
        self.node.cx.store_trouble_of(node)
    }

    pub fn is_retired(&self, node: NodeId) -> bool {
        self.node.cx.is_retired(node)
    }

    /// The kinds of which the node has failed tasks that others finished, and finished none since.
    pub fn failing_kinds(&self, node: NodeId) -> Vec<String> {
        let troubles = self.node.cx.ledger.troubles(node).into_iter().flat_map(|card| &card.value);
        troubles.filter(|trouble| trouble.to_blame).map(|trouble| trouble.kind.clone()).collect()
    }

    /// The size of the released packs here that nothing holds. No report counts them as used.
    pub fn reclaimable_bytes(&self) -> u64 {
        self.node.storage.reclaimable_bytes()
    }

    pub fn is_reclaimable(&self, pack: PackId) -> bool {
        self.node.storage.is_reclaimable(pack)
    }

    /// The nodes from which this one waits for word, before it deletes those without need.
    pub fn awaited_signers(&self) -> Vec<NodeId> {
        let mut nodes = self.node.cx.sync.sweeps.unsigned(self.fleet().nodes.len());
        nodes.retain(|&node| !self.is_retired(node) && self.reclaimable_bytes() > 0);
        nodes
    }

    /// The node must be in the fleet.
    pub fn report(&self, node: NodeId) -> NodeReport {
        let told = match node == self.node.cx.me {
            true => Some((self.node.summary().gauges(), self.now)),
            false => self
                .node
                .neighbours
                .contacts
                .meetings
                .get(&node)
                .and_then(|meetings| meetings.gauges),
        };
        let told = told.map(|(gauges, at)| (gauges, self.now - at));
        let carried = self.node.cx.ledger.profile(node).map(|profile| {
            let Profile { slots, queued_tasks, written_min, ref figures, .. } = profile.value;
            let used_bytes = profile.value.bytes(Figure::DatasetMegabytes);
            let record_bytes = profile.value.bytes(Figure::RecordMegabytes);
            let age = self.mission_time().saturating_sub(Millis::from(written_min) * MINUTE);
            let runway =
                figures.get(Figure::RunwayMinutes).map(|it| it.min(u32::MAX.into()) * MINUTE);
            (Gauges { slots, queued_tasks, used_bytes, record_bytes, runway }, age)
        });
        let newest = told.into_iter().chain(carried).min_by_key(|&(_, age)| age);
        let runway = newest.and_then(|(gauges, _)| gauges.runway);
        NodeReport {
            linked: self.node.neighbours.peers.contains_key(&node),
            slots: newest.map_or(self.fleet().node(node).slots, |(gauges, _)| gauges.slots),
            queued_tasks: newest.map(|(gauges, _)| gauges.queued_tasks),
            used_bytes: newest.map(|(gauges, _)| gauges.used_bytes),
            record_bytes: newest.map(|(gauges, _)| gauges.record_bytes),
            runway,
            is_short_of_links: is_short_runway(self.fleet(), runway),
            age: newest.map(|(_, age)| age),
        }
    }

    /// This start's contacts with each node, and the time from which none is missing. All are in
    /// mission time, and one that lasts ends now.
    pub fn timeline(&self) -> (Millis, BTreeMap<NodeId, Vec<Range<Millis>>>) {
        let (contacts, wall) = (&self.node.neighbours.contacts, &self.node.cx.wall);
        let lasting =
            self.node.neighbours.peers.iter().map(|(&node, peer)| (node, peer.since..self.now));
        let mut spans = BTreeMap::<_, Vec<_>>::new();
        for (node, Range { start, end }) in contacts.ended.iter().cloned().chain(lasting) {
            let span = wall.mission_time(start)..wall.mission_time(end);
            spans.entry(node).or_default().push(span);
        }
        (wall.mission_time(contacts.complete_from), spans)
    }

    /// The most recent first.
    pub fn neighbours(&self) -> Vec<Neighbour> {
        let mut neighbours: Vec<_> = (self.node.neighbours.contacts.meetings.iter())
            .map(|(&node, meetings)| Neighbour {
                node,
                contacts: meetings.count,
                parted: meetings.parted.map(|parted| self.now - parted),
            })
            .collect();
        neighbours.sort_by_key(|neighbour| neighbour.parted);
        neighbours
    }
}
