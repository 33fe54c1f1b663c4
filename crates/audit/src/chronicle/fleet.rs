//! Each node's contacts, and what lay on its disk at the end.

use std::cmp::Reverse;
use std::ops::Range;

use corvid_api::{Lane, NodeStatus, Peer, SoleKeeper, Unsaved};
use corvid_core::fleet::{Contact, Role};
use corvid_core::ids::NodeId;
use corvid_core::time::Millis;
use corvid_formats::Scenario;

use super::{FleetLane, FleetTimeline, seconds};
use crate::auditor::Auditor;

/// Gaps shorter than one part in this many of the run would be too narrow to see.
const RESOLUTION: Millis = 600;

#[derive(Clone, Default)]
struct Life {
    with_stations: Vec<Range<Millis>>,
    with_rovers: Vec<Range<Millis>>,
    used_bytes: u64,
    sole_packs: u32,
}

impl Auditor {
    pub(super) fn fleet_at_the_end(
        &self,
        scenario: &Scenario,
        data_scale: u64,
    ) -> (Vec<NodeStatus>, FleetTimeline, Unsaved) {
        let mut lives = vec![Life::default(); self.fleet.nodes.len()];
        for Contact { start, end, a, b, .. } in usable_contacts(scenario, self.end) {
            for (node, peer) in [(a, b), (b, a)] {
                let life = &mut lives[node.index()];
                let spans = match self.fleet.node(peer).role {
                    Role::Rover => &mut life.with_rovers,
                    _ => &mut life.with_stations,
                };
                extend(spans, start..end, self.end / RESOLUTION);
            }
        }
        let mut unsaved = Unsaved::default();
        for pack in self.copies.all() {
            let bytes = pack.bytes.saturating_mul(data_scale);
            for node in &pack.holders {
                lives[node.index()].used_bytes += bytes;
            }
            if let [keeper] = pack.holders[..] {
                lives[keeper.index()].sole_packs += 1;
                unsaved.datasets += u64::from(pack.items);
                unsaved.bytes += bytes;
            }
        }

        let (mut nodes, mut lanes) = (Vec::new(), Vec::new());
        for (id, life) in self.fleet.ids().zip(&lives) {
            let status = self.node_at_the_end(id, life);
            let in_seconds = |spans: &[Range<Millis>]| {
                spans.iter().map(|span| [span.start, span.end].map(seconds)).collect()
            };
            let lane = Lane { node: status.node.clone(), spans: in_seconds(&life.with_stations) };
            lanes.push(FleetLane { lane, with_rovers: in_seconds(&life.with_rovers) });
            if life.sole_packs > 0 {
                let keeper =
                    Peer { node: status.node.clone(), heard_s: status.heard_s, retired: false };
                unsaved.keepers.push(SoleKeeper { keeper, packs: life.sole_packs });
            }
            nodes.push(status);
        }
        unsaved.keepers.sort_by_key(|keeper| Reverse(keeper.packs));
        (nodes, FleetTimeline { since_s: 0.0, lanes }, unsaved)
    }

    fn node_at_the_end(&self, id: NodeId, life: &Life) -> NodeStatus {
        let spec = self.fleet.node(id);
        let last = life.with_stations.last().into_iter().chain(life.with_rovers.last());
        let parted = last.map(|span| span.end).max();
        NodeStatus {
            node: spec.name.clone(),
            role: self.fleet.role_name(id).into(),
            linked: parted == Some(self.end),
            heard_s: parted.map(|parted| seconds(self.end - parted)),
            slots: spec.slots,
            storage_bytes: spec.storage_bytes,
            used_bytes: Some(life.used_bytes),
            ..NodeStatus::default()
        }
    }
}

/// The parts of the scenario's contacts in which both nodes were running, sorted by start.
pub fn usable_contacts(scenario: &Scenario, end: Millis) -> Vec<Contact> {
    let outages: Vec<Vec<_>> =
        scenario.fleet.ids().map(|node| scenario.outages(node).collect()).collect();
    let mut usable = Vec::new();
    for contact in &scenario.contacts {
        let (mut from, to) = (contact.start, contact.end.min(end));
        let mut gaps = [&outages[contact.a.index()][..], &outages[contact.b.index()]].concat();
        gaps.sort_by_key(|gap| gap.start);
        for gap in gaps.into_iter().chain(std::iter::once(to..to)) {
            if from < gap.start.min(to) {
                usable.push(Contact { start: from, end: gap.start.min(to), ..*contact });
            }
            from = from.max(gap.end);
        }
    }
    usable.sort_by_key(|contact| contact.start);
    usable
}

/// Adds a span that starts no earlier than the others, closing a gap of up to `grain`.
fn extend(spans: &mut Vec<Range<Millis>>, span: Range<Millis>, grain: Millis) {
    match spans.last_mut() {
        Some(last) if span.start <= last.end + grain => last.end = last.end.max(span.end),
        _ => spans.push(span),
    }
}
