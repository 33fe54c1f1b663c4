//! What is kept for each node that this one writes letters to, or reads letters from.

use std::collections::BTreeMap;

use super::ration::Ration;
use super::shipments::Shipments;
use super::survival::Survival;
use super::{Neighbours, Peer};
use crate::ids::{NodeId, PackId, StartId};
use crate::io::mail::Allowance;
use crate::sync::sweeps::SweepSet;
use crate::sync::{Deltas, Reading};
use crate::time::{HOUR, Millis, SECOND, SOL};
use crate::wire::{Fate, Message};

/// A letter leaves up to this much later than its size has it, since it waits for a sync.
pub const DEPARTURE_SLACK: Millis = SECOND;
/// A route is taken to be dead after twice its longest wait for an answer, within these bounds.
const LEAST_PATIENCE: Millis = 3 * HOUR;
const MOST_PATIENCE: Millis = 2 * SOL;

#[derive(Debug, Default)]
pub struct Correspondent {
    pub deltas: Deltas,
    pub reading: Reading,
    pub shipments: Shipments,
    /// When the last letter was written to it, and the last new one came from it, on the local clock.
    pub last_posted: Option<Millis>,
    pub last_read: Option<Millis>,

    /// The rate of the pass that is on, and whether the carrier waits for a letter.
    pub bytes_per_s: Option<u64>,
    pub can_post: bool,
    /// How long the last pass lasted.
    pub last_pass: Millis,
    pub allowance: Allowance,
    pub serial: u64,
    /// When the last letter but one, and the last, should have left.
    pub departures: [Millis; 2],
    /// How long passes have lasted in all, as of this reading of the local clock.
    airtime: (Millis, Millis),
    /// That time when a bulletin last came, and when leaves were last repeated.
    pub airtime_at_bulletin: Millis,
    pub airtime_at_round: Millis,
    /// That time when it last told of a newer letter from here, and the longest that this has taken.
    airtime_at_answer: Millis,
    longest_unanswered: Millis,
    /// When to repeat leaves and send a bulletin, though nothing has changed.
    pub next_round: Millis,
    pub transit: Transit,
    pub survival: Survival,

    /// What the latest delta was cut from.
    pub version: u64,
    pub swept: SweepSet,
    pub is_delta_due: bool,
    /// Messages for the next delta.
    pub enclosures: Vec<Message>,
    pub delta_ration: Ration,
    /// The delta of the last resume point that this start drew up, and when it may draw up the next.
    pub bequeathed: (u64, Millis),

    pub is_bulletin_due: bool,
    pub bulletin_ration: Ration,
    pub next_beacons: Millis,
    pub next_vouches: Millis,

    /// The start that wrote its latest bulletin, when, and the last letter that it had heard by then.
    pub latest: Option<(StartId, Millis, u64)>,
    pub asks: Vec<PackId>,
    pub refusals: BTreeMap<PackId, Fate>,
}

impl Correspondent {
    /// Lines up again all that was in the letters which the end of a pass may have cut off. A carrier
    /// asks for the next letter before the last has left, so there can be two.
    pub fn take_back(&mut self, now: Millis) {
        let leaving = self.departures.iter().filter(|&&at| now < at + DEPARTURE_SLACK).count();
        let left = self.serial.saturating_sub((leaving as u64).max(u64::from(!self.can_post)));
        self.deltas.take_back(left);
        self.shipments.take_back(left);
    }

    fn airtime_at(&self, now: Millis) -> Millis {
        let (total, counted_at) = self.airtime;
        total + self.bytes_per_s.map_or(0, |_| now.saturating_sub(counted_at))
    }

    pub fn count_airtime(&mut self, now: Millis) -> Millis {
        self.airtime = (self.airtime_at(now), now);
        self.airtime.0
    }

    pub fn note_answer(&mut self, now: Millis) {
        let airtime = self.airtime_at(now);
        let waited = airtime - std::mem::replace(&mut self.airtime_at_answer, airtime);
        self.longest_unanswered = self.longest_unanswered.max(waited);
    }

    /// For how long the route has been open with no word that a letter arrived, if that is unusual.
    pub fn unanswered(&self, now: Millis) -> Option<Millis> {
        let patience = (2 * self.longest_unanswered).clamp(LEAST_PATIENCE, MOST_PATIENCE);
        Some(self.airtime_at(now) - self.airtime_at_answer).filter(|&it| it > patience)
    }
}

impl Neighbours {
    /// Whether a correspondent's latest bulletin asks what has become of the pack.
    pub fn is_asked_about(&self, pack: PackId) -> bool {
        self.correspondents.values().any(|it| it.asks.binary_search(&pack).is_ok())
    }

    /// Whether the correspondent's last consignment of the pack was turned away.
    pub fn has_refused(&self, from: NodeId, pack: PackId) -> bool {
        self.correspondents.get(&from).is_some_and(|it| it.refusals.contains_key(&pack))
    }

    /// For how long passes to the node have [carried nothing](Correspondent::unanswered), since any session.
    pub fn unanswered(&self, node: NodeId, now: Millis) -> Millis {
        let session = self.contacts.meetings.get(&node).and_then(|it| it.last_session);
        let by_letter = self.correspondents.get(&node).filter(|_| !self.peers.contains_key(&node));
        let unanswered = by_letter.and_then(|it| it.unanswered(now)).unwrap_or(0);
        unanswered.min(now - session.unwrap_or(0))
    }

    /// Whether posting the pack to that node would only repeat it. A route that has given no word of
    /// the pack may be dead, so it does not count against one that answers.
    pub fn would_repeat(&self, to: NodeId, pack: PackId, now: Millis) -> bool {
        let answers = self.unanswered(to, now) == 0;
        self.correspondents.iter().any(|(&node, Correspondent { shipments, .. })| {
            shipments.is_in_the_post(pack)
                && !(node != to && answers && shipments.is_unanswered(pack))
        })
    }

    /// Whether a pack could leave now, in a session or in a letter.
    pub fn is_in_touch(&self) -> bool {
        self.receivers().next().is_some()
    }

    /// The peers, and the correspondents to which a pass is on.
    pub fn receivers(&self) -> impl Iterator<Item = (&NodeId, &Peer)> {
        self.peers.iter().chain(&self.passes)
    }

    pub fn receivers_mut(&mut self) -> impl Iterator<Item = (&NodeId, &mut Peer)> {
        self.peers.iter_mut().chain(&mut self.passes)
    }

    pub fn receiver(&self, node: NodeId) -> Option<&Peer> {
        self.peers.get(&node).or_else(|| self.passes.get(&node))
    }

    pub fn receiver_mut(&mut self, node: NodeId) -> Option<&mut Peer> {
        self.peers.get_mut(&node).or_else(|| self.passes.get_mut(&node))
    }

    /// Whether any pack is on its way to the node.
    pub fn is_sending_to(&self, node: NodeId) -> bool {
        self.receiver(node).is_some_and(|peer| peer.send_queue.window.packs().next().is_some())
            || self.shipments_in_pass(node).is_some_and(|it| it.bytes() > 0)
    }

    pub fn shipments_in_pass(&self, to: NodeId) -> Option<&Shipments> {
        self.passes.get(&to).and(self.correspondents.get(&to)).map(|it| &it.shipments)
    }
}

/// How long letters to one correspondent take, by the forecast.
#[derive(Debug, Default)]
pub struct Transit {
    pub delay: Millis,
    /// When the last of those that have not been overtaken will land, on the local clock.
    pub last_landing: Millis,
}

impl Transit {
    /// That of a letter which is written now.
    pub fn landing(&self, now: Millis) -> Millis {
        now.saturating_add(self.delay)
    }

    pub fn note_posted(&mut self, now: Millis) {
        self.last_landing = self.last_landing.max(self.landing(now));
    }
}
