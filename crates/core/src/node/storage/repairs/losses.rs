//! The room that a node holds for copies which it has lost, and which no other node has replaced.
//!
//! A copy token cannot be given back. So without this a wiped lander would fill with data that was
//! never saved, and what was saved would stay on one disk for good. It had this room before, so
//! first saves are no worse off than if it had lost nothing.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::fleet::Role;
use crate::ids::{NodeId, PackId, StartId};
use crate::ledger::copies::PackCell;
use crate::node::context::Context;
use crate::node::neighbours::Neighbours;
use crate::node::storage::{Storage, StorageMut, Tenant};
use crate::policy::Figure;
use crate::time::{MINUTE, Millis};
use crate::vault::PackSet;

/// The ledger has no sizes, so a pack is taken to be a full one until some have come back.
const USUAL_PACK_BYTES: u64 = 32_000_000;
/// Room is held for one pack more than was lost, up to one part in this many of the disk.
const SLACK_SHARE: u64 = 8;
/// Records are taken to need one part in this many of what their packs do.
const RECORDS_SHARE: u64 = 100;
/// A rover may know nothing of what a wiped lander had. So that gives guests one part in this many of their
/// room, until it has heard from a lander or an archive, or they are all silent.
const UNSURE_SHARE: u64 = 8;
/// What rovers tell it ends that wait only after this share of the `silence`.
const HEARSAY_SILENCE_SHARE: u64 = 24;
/// Nodes that start within this long of each other are taken for a new fleet.
const FOUNDING: Millis = 5 * MINUTE;

#[derive(Debug, Default)]
pub struct Losses {
    /// By the one keeper that they have left, with their number.
    packs: BTreeMap<NodeId, (PackSet, u64)>,
    /// Those that have come back: their bytes, and their number.
    restored: (u64, u64),
    /// Whether this start found no packs. It is set in its first step.
    began_empty: Option<bool>,
    /// Whether an earlier start is known to have stored any, on whichever disk.
    had_packs: bool,
    /// Whether this start has known of losses, mended since or not, or has had [word](has_word_of_station).
    has_hearsay: bool,
}

impl Losses {
    /// Takes in the tokens of a run of packs.
    pub fn review(&mut self, me: NodeId, start: StartId, seqs: Range<u32>, cell: &PackCell) {
        let is_lost = !cell.released && cell.top.iter().any(|it| it.node == me && it.retracted);
        let keeper = cell.keepers().next().filter(|_| is_lost);
        if keeper.is_none() && self.packs.is_empty() {
            return;
        }
        for pack in seqs.map(|seq| PackId { start, seq }) {
            for (packs, count) in self.packs.values_mut() {
                *count -= u64::from(packs.remove(pack));
            }
            if let Some(keeper) = keeper {
                let (packs, count) = self.packs.entry(keeper).or_default();
                *count += u64::from(packs.insert(pack));
                self.has_hearsay = true;
            }
        }
        self.packs.retain(|_, (_, count)| *count > 0);
        if self.packs.is_empty() {
            self.restored = (0, 0);
        }
    }

    /// Whether this node may have lost packs that it has not heard of.
    fn are_unknown(&self, cx: &Context, neighbours: &Neighbours) -> bool {
        // A relay that has passed everything on has no packs either.
        let lost_packs = self.had_packs && (cx.new_disk.began_empty || cx.is_wary_of_letters());
        let was_wiped = || lost_packs || self.has_hearsay || may_be_rebuilt(cx);
        cx.now < self.longest_wait(cx)
            && (self.began_empty == Some(true) || cx.is_wary_of_packs())
            && awaits_station(cx, neighbours)
            && (cx.is_wary_of_packs() || was_wiped())
    }

    fn longest_wait(&self, cx: &Context) -> Millis {
        cx.fleet.silence / if self.has_hearsay { HEARSAY_SILENCE_SHARE } else { 1 }
    }

    pub fn note_arrival(&mut self, pack: PackId, bytes: u64) {
        if self.packs.values().any(|(packs, _)| packs.contains(pack)) {
            self.restored = (self.restored.0.saturating_add(bytes), self.restored.1 + 1);
        }
    }
}

impl Storage {
    pub fn note_earlier_use(&mut self) {
        self.repairs.losses.had_packs = true;
    }

    /// What no guest may have unless it is a repair. Nothing is held for a keeper that is silent.
    pub fn room_held_for_repairs(&self, cx: &Context, neighbours: &Neighbours) -> u64 {
        let Losses { packs, restored: (bytes, count), .. } = &self.repairs.losses;
        let each = bytes.checked_div(*count).unwrap_or(USUAL_PACK_BYTES);
        // A full lander leaves released packs to their rovers, and their tokens then read like losses.
        let may_be_released =
            |keeper| cx.fleet.role(keeper) == Role::Rover && !self.releases.known.is_empty();
        let awaited =
            packs.iter().filter(|&(&it, _)| !cx.suspects.is_silent(it) && !may_be_released(it));
        let held = awaited.map(|(&keeper, (_, count))| {
            count.saturating_mul(each).min(most_on(cx, neighbours, keeper))
        });
        let mut held = held.fold(0, u64::saturating_add);
        if held > 0 {
            // The sizes are guesses, and the node's records grow while the packs come back.
            let one_more = USUAL_PACK_BYTES.min(self.capacity(cx) / SLACK_SHARE);
            held = held.saturating_add(one_more + held / RECORDS_SHARE);
        }
        if self.repairs.losses.are_unknown(cx, neighbours) {
            let arriving = self.incoming.totals().bytes;
            let for_guests = self.room_for(cx, Tenant::Guest) + self.shelf.used_bytes + arriving;
            let for_guests = for_guests.min(self.capacity(cx).saturating_sub(self.reserve(cx)));
            return held.max(for_guests - for_guests / UNSURE_SHARE);
        }
        held
    }
}

impl StorageMut<'_> {
    /// Call in every step, before sweeps are signed.
    pub(super) fn allow_for_lost_disk(&mut self) {
        let losses = &mut self.storage.repairs.losses;
        losses.began_empty.get_or_insert(self.storage.shelf.used_bytes == 0);
        losses.has_hearsay |=
            losses.are_unknown(self.cx, self.neighbours) && has_word_of_station(self.cx);
        let is_unsure = losses.are_unknown(self.cx, self.neighbours);
        self.cx.be_wary_of_packs_until(if is_unsure { losses.longest_wait(self.cx) } else { 0 });
        if losses.had_packs && self.cx.new_disk.began_empty {
            self.cx.note_lost_disk();
        }
        let waits = self.cx.is_wary_of_letters() && !self.neighbours.correspondents.is_empty();
        self.cx.sync.sweeps.withhold_signature(waits);
    }
}

/// A dead disk takes every sign of earlier use with it. So a lander that starts empty may have lost data
/// if any start is known to have begun before its own.
fn may_be_rebuilt(cx: &Context) -> bool {
    let is_older = |start| cx.clocks.bound(start, cx.now) > cx.now + FOUNDING;
    cx.spec().role == Role::Lander
        && !cx.fleet.is_relay(cx.me)
        && cx.clocks.beacons(cx.now).any(|it| is_older(it.start))
}

/// Whether rovers have brought it all that another lander lately knew.
fn has_word_of_station(cx: &Context) -> bool {
    cx.now >= cx.fleet.silence / HEARSAY_SILENCE_SHARE
        && other_stations(cx).any(|node| cx.clocks.silence(node, cx.now) < cx.now / 2)
}

fn other_stations(cx: &Context) -> impl Iterator<Item = NodeId> {
    cx.fleet.ids().filter(|&node| node != cx.me && cx.fleet.role(node) > Role::Rover)
}

/// Whether this lander or archive has yet to meet another, and may still.
fn awaits_station(cx: &Context, neighbours: &Neighbours) -> bool {
    let is_station = |node| cx.fleet.role(node) > Role::Rover;
    let mut met = neighbours.contacts.meetings.iter();
    is_station(cx.me)
        && !met.any(|(&node, meetings)| is_station(node) && meetings.gauges.is_some())
        && other_stations(cx).any(|node| !cx.suspects.is_silent(node))
}

/// What the node is known to store in all.
fn most_on(cx: &Context, neighbours: &Neighbours, node: NodeId) -> u64 {
    let met = neighbours.contacts.meetings.get(&node);
    let told = met.and_then(|it| it.gauges).map(|(gauges, _)| gauges.used_bytes);
    // One that has only just come in reach is about to say, and its profile may be hours old.
    if told.is_none() && neighbours.peers.contains_key(&node) {
        return u64::MAX;
    }
    told.max(cx.ledger.profile(node).map(|it| it.value.bytes(Figure::DatasetMegabytes)))
        .unwrap_or(u64::MAX)
}
