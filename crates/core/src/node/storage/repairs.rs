//! Waking stowed packs whose tokens are no longer at rest, a bounded number at a time.
//!
//! The loss of an archive concerns every pack that the other has. They take turns in memory, and
//! one for which no peer has a use goes to the back of the line, so that it cannot starve the rest.

mod line;
mod losses;
mod overflow;

use std::collections::BTreeMap;

use rustc_hash::FxHashSet;

use self::losses::Losses;
use super::StorageMut;
use super::stowing::TURN_GAP;
use crate::fleet::Role;
use crate::ids::PackId;
use crate::io::SizeLimits;
use crate::time::{MINUTE, Millis, SECOND};
use crate::vault::PackSet;

/// Each look goes through the packs that are awake, and they can be of one item each.
const MOST_AWAKE: usize = 1_000;
/// How often it looks for packs that can make way.
const FULL_GAP: Millis = 10 * SECOND;
/// Time enough to offer a pack to the peers in reach, and to hear of their tokens.
const PATIENCE: Millis = MINUTE;
/// Rovers come and go all the time, and seldom get a pack whose keeper is merely overdue.
const PATIENCE_AMONG_ROVERS: Millis = 20 * MINUTE;

/// While every pack can wait and none is taken, the looks come ever more seldom, down to this.
const LONGEST_REST: Millis = 20 * MINUTE;

#[derive(Debug, Default)]
pub struct Repairs {
    waiting: PackSet,
    /// Those of them that lack a second keeper. It may hold others too.
    endangered: PackSet,
    /// The line is a ring, and goes on from here.
    next: PackId,
    awake: BTreeMap<PackId, Awake>,
    next_turn: Millis,
    /// Since when that has been so, and when the next look is then due.
    idle: Option<(Millis, Millis)>,
    pub(super) losses: Losses,
    overflow: overflow::Overflow,
    line: line::Line,
}

#[derive(Clone, Copy, Debug)]
struct Awake {
    woken: Millis,
    items: usize,
    /// Whether it had two keepers then. One that has been repaired since must not hold up the rest.
    can_wait: bool,
    /// Whether neither was even overdue.
    was_secure: bool,
    /// Its place in a rover's [`line`]. It takes no room from a pack of a higher rank.
    rank: usize,
}

impl Repairs {
    pub fn request(&mut self, pack: PackId) {
        self.waiting.insert(pack);
        self.endangered.insert(pack);
    }

    pub fn cancel(&mut self, pack: PackId) {
        self.waiting.remove(pack);
        self.endangered.remove(pack);
    }

    /// One that has just been repaired shows that the others need not wait.
    pub fn note_secure(&mut self, pack: PackId) {
        if self.idle.is_some() && self.awake.get(&pack).is_some_and(|it| !it.was_secure) {
            self.idle = None;
        }
    }

    /// Whether packs are waiting for others to leave memory.
    pub fn is_crowded(&self, limits: &SizeLimits) -> bool {
        !self.waiting.is_empty() && self.room(limits, 0) == 0
    }

    /// How many more items of this rank may be woken.
    fn room(&self, limits: &SizeLimits, rank: usize) -> usize {
        let ahead = self.awake.values().filter(|it| it.rank >= rank);
        if ahead.clone().count() >= MOST_AWAKE {
            return 0;
        }
        limits.awake_items.saturating_sub(ahead.map(|it| it.items).sum())
    }
}

impl StorageMut<'_> {
    pub fn repair_in_time(&mut self) {
        self.allow_for_lost_disk();
        if self.cx.spec().role == Role::Rover {
            self.stow_overflow();
            self.line_up_for_newcomers();
        }
        if self.storage.repairs.waiting.is_empty() {
            self.storage.repairs.idle = None;
            return;
        }
        let rest = self.storage.repairs.idle.filter(|_| !self.is_endangered_pack_waiting());
        if !self.cx.is_due(self.storage.repairs.next_turn.max(rest.map_or(0, |(_, until)| until))) {
            return;
        }
        if self.storage.repairs.room(&self.cx.limits, 0) == 0 {
            self.make_way();
        }
        let (mut line, mut woken) = (self.line_up(), 0);
        while woken < self.cx.limits.turn_items
            && let Some((rank, pack)) = self.next_in_line(&mut line)
        {
            self.review_pack(pack, false);
            let items = self.storage.shelf.in_memory(pack).map_or(0, |stored| stored.weight);
            let (can_wait, was_secure) = (self.is_sound(pack), self.has_secure_keepers(pack));
            let entry = Awake { woken: self.cx.now, items, can_wait, was_secure, rank };
            self.storage.repairs.awake.insert(pack, entry);
            woken += items;
        }
        self.storage.repairs.next_turn = self.cx.now + if woken == 0 { FULL_GAP } else { TURN_GAP };
        if !self.storage.repairs.waiting.is_empty() {
            self.cx.wake_at(self.storage.repairs.next_turn);
        }
    }

    fn is_sound(&self, pack: PackId) -> bool {
        self.cx.ledger.pack(pack).is_some_and(|it| self.cx.suspects.is_sound(it))
    }

    fn has_secure_keepers(&self, pack: PackId) -> bool {
        self.cx.ledger.pack(pack).is_some_and(|it| self.cx.suspects.is_secure(it))
    }

    fn is_endangered_pack_waiting(&mut self) -> bool {
        let endangered = &mut self.storage.repairs.endangered;
        let is_sound = |&pack: &PackId| {
            self.cx.ledger.pack(pack).is_some_and(|it| self.cx.suspects.is_sound(it))
        };
        while let Some(pack) = { endangered.iter().next() }.filter(is_sound) {
            endangered.remove(pack);
        }
        !endangered.is_empty()
    }

    /// Stows the packs that are at rest again or repaired, and those that every peer in reach has passed over.
    fn make_way(&mut self) {
        crate::cover!("repairs wait for memory");
        let moving: FxHashSet<_> =
            self.neighbours.receivers().flat_map(|(_, peer)| peer.send_queue.workload()).collect();
        let among_rovers =
            self.neighbours.receivers().all(|(&peer, _)| self.cx.fleet.role(peer) == Role::Rover);
        let may_linger = among_rovers && !self.is_endangered_pack_waiting();
        let mut is_idle = true;
        let lowest_with_room =
            (0..line::RANKS).find(|&it| self.storage.repairs.room(&self.cx.limits, it + 1) > 0);
        for (pack, entry @ Awake { woken, can_wait, was_secure, rank, .. }) in
            std::mem::take(&mut self.storage.repairs.awake)
        {
            let Some(stored) = self.storage.shelf.in_memory(pack) else { continue };
            let is_rover = self.cx.spec().role == Role::Rover;
            if is_rover && !stored.undrained {
                // It is cache now.
                is_idle = false;
                continue;
            }
            let at_rest = self
                .cx
                .ledger
                .pack(pack)
                .is_some_and(|cell| self.is_at_rest(cell) && !self.must_move_on(cell));
            let is_done = at_rest || !is_rover && !was_secure && self.has_secure_keepers(pack);
            is_idle &= can_wait && !is_done && !moving.contains(&pack);
            let patience = if may_linger && can_wait { PATIENCE_AMONG_ROVERS } else { PATIENCE };
            let passed_over = match self.neighbours.is_in_touch() {
                true => woken + patience <= self.cx.now,
                false => Some(rank) < lowest_with_room,
            };
            if moving.contains(&pack)
                || self.storage.shelf.to_recheck.contains(pack)
                || !is_done && !passed_over
            {
                self.storage.repairs.awake.insert(pack, entry);
            } else if self.is_done_with(stored)
                && (!is_rover || self.may_overflow(stored))
                && self.storage.shelf.stowed.vault.has(pack)
            {
                self.stow(pack);
                if !self.neighbours.is_in_touch() {
                    self.storage.repairs.line.had_turn.remove(pack);
                }
            }
        }
        let (now, idle) = (self.cx.now, &mut self.storage.repairs.idle);
        let since = idle.map_or(now, |(since, _)| since);
        *idle = is_idle.then_some((since, now + ((now - since) / 4).min(LONGEST_REST)));
    }
}
