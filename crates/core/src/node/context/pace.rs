//! How often a node speaks.
//!
//! A quiet fleet should answer at once, and a busy one should batch. So each kind of chatter may
//! burst, and then settles to a period that follows how long the open plans' tasks take.

use crate::time::{Millis, SECOND};

const FASTEST_TEMPO: Millis = 20;
/// Well inside the 60 s in which two nodes in contact must agree.
pub const SLOWEST_TEMPO: Millis = 20 * SECOND;
/// How often a kind of chatter may go at once before it has to keep to its period.
const BURST: u64 = 16;
const CHORE_BEATS: u64 = 30;
/// Chores go through every open plan, its runs of alike tasks, and every pack that has yet to travel.
/// With this long between them for each, they take the same small share of the time however large
/// the backlog is.
const CHORE_REST_A_PLAN: Millis = 40;
const CHORE_REST_A_PACK: Millis = 10;
const CHORE_REST_A_RUN: Millis = 10;
/// A pass over all open plans takes up to a microsecond for each block, run or name. A millisecond of rest
/// for so many keeps each kind of pass under a tenth of the time, and small plans never wait.
const ITEMS_A_MILLI_OF_REST: u64 = 100;
const LEAST_ITEMS_FOR_REST: u64 = 1_000;
const STATUS_BEATS: u64 = 6;
/// A plan of tiny tasks can wait for hours. So routine statuses pause for one part in this
/// many of the time since the ledger last changed, up to the longest lull.
const LULL_SHARE: u64 = 32;
const LONGEST_LULL: Millis = 10 * SECOND;
/// On a well-connected node, a beat of the allowance for bursts takes this long for each peer.
const BEAT_A_PEER: Millis = 5;
pub const BUSY_TASKS: usize = 32;

#[derive(Debug)]
pub struct Pace {
    /// The length of a beat.
    tempo: Millis,
    pub push: Pacer,
    pub packing: Pacer,
    /// Of results after which the node has nothing left to do.
    pub last_results: Pacer,
    pub status: Pacer,
    pub wants: Pacer,
    /// Of work that cannot wait for a peer's status.
    pub offers: Pacer,
    pub last_chores: Option<Millis>,
    /// The least time until the next.
    chore_rest: Millis,
    /// The same, for the open runs.
    run_rest: Millis,
    /// The same, for the open blocks and runs, on any node.
    pub pass_rest: Millis,
    /// When corrected estimates can next be acted on, and whether any wait for that.
    pub estimates_at: Millis,
    pub estimates_wait: bool,
    pub last_status: Millis,
    /// The ledger's version, and when that was first seen.
    version: (u64, Millis),
    /// This node's load has changed in a way that its peers should soon hear of.
    pub status_wanted: bool,
    /// The ledger's changes are to go out as soon as they have been reacted to.
    pub push_wanted: bool,
}

impl Default for Pace {
    fn default() -> Self {
        Self {
            tempo: SLOWEST_TEMPO,
            push: Pacer::every(1),
            packing: Pacer::every(10),
            last_results: Pacer::every(60),
            status: Pacer::every(STATUS_BEATS),
            wants: Pacer::every(12),
            offers: Pacer::every(1),
            last_chores: None,
            chore_rest: 0,
            run_rest: 0,
            pass_rest: 0,
            estimates_at: 0,
            estimates_wait: false,
            last_status: 0,
            version: (0, 0),
            status_wanted: false,
            push_wanted: false,
        }
    }
}

impl super::Context {
    /// Counts a pass over all open plans, and tells how long the next of its kind should wait.
    pub fn rest_after_pass(&mut self, items: u64) -> Millis {
        self.effort.passed_items += items;
        if items < LEAST_ITEMS_FOR_REST { 0 } else { items / ITEMS_A_MILLI_OF_REST }
    }
}

impl Pace {
    pub fn tempo(&self) -> Millis {
        self.tempo
    }

    /// A well-connected node gives its number of `peers`. It has no short contacts to spare, so
    /// when it is not busy it answers at once, whatever the plans' estimates say.
    pub fn set_tempo(&mut self, tempo: Millis, peers: Option<usize>) {
        let tempo = tempo.clamp(FASTEST_TEMPO, SLOWEST_TEMPO);
        let beat = peers.map_or(tempo, |n| (n as Millis * BEAT_A_PEER).clamp(FASTEST_TEMPO, tempo));
        let Self { push, packing, last_results, status, wants, offers, .. } = self;
        for pacer in [push, packing, last_results, status, wants, offers] {
            if pacer.beats * beat < pacer.refill {
                pacer.paid_until = 0;
            }
            (pacer.period, pacer.refill) = (pacer.beats * tempo, pacer.beats * beat);
        }
        self.tempo = tempo;
    }

    pub fn rest_from_chores(&mut self, plans: usize, packs: usize) {
        let rest = plans as Millis * CHORE_REST_A_PLAN + packs as Millis * CHORE_REST_A_PACK;
        self.chore_rest = rest.min(CHORE_BEATS * SLOWEST_TEMPO);
    }

    pub fn rest_from_runs(&mut self, runs: usize) {
        self.run_rest = (runs as Millis * CHORE_REST_A_RUN).min(CHORE_BEATS * SLOWEST_TEMPO);
    }

    /// The rests from runs and passes leave chores as frequent as they are at this tempo.
    pub fn limit_rest(&mut self, tempo: Millis) {
        let most = tempo.saturating_mul(CHORE_BEATS);
        (self.run_rest, self.pass_rest) = (self.run_rest.min(most), self.pass_rest.min(most));
    }

    pub fn note_version(&mut self, version: u64, now: Millis) {
        if version != self.version.0 {
            self.version = (version, now);
        }
    }

    pub fn next_chores(&self) -> Millis {
        let rest = self.chore_rest.max(self.run_rest).max(self.pass_rest);
        self.last_chores.map_or(0, |last| last + rest.max(CHORE_BEATS * self.tempo))
    }

    pub fn status_period(&self) -> Millis {
        STATUS_BEATS * self.tempo
    }

    pub fn next_status(&self) -> Millis {
        let lull = self.last_status.saturating_sub(self.version.1) / LULL_SHARE;
        self.last_status + self.status_period().max(lull.min(LONGEST_LULL))
    }
}

/// A token bucket.
#[derive(Debug)]
pub struct Pacer {
    beats: u64,
    period: Millis,
    /// How long one use takes to earn back.
    refill: Millis,
    paid_until: Millis,
    last: Millis,
}

impl Pacer {
    fn every(beats: u64) -> Self {
        let period = beats * SLOWEST_TEMPO;
        Self { beats, period, refill: period, paid_until: 0, last: 0 }
    }

    /// A node that is `busy` will soon have more to say, so it does not burst.
    pub fn ready_at(&self, busy: bool) -> Millis {
        let burst = self.paid_until.saturating_sub(BURST * self.refill);
        if busy { self.last + self.period } else { burst.min(self.last + self.refill) }
    }

    pub fn spend(&mut self, now: Millis) {
        self.paid_until =
            (self.paid_until.max(now) + self.refill).min(now + (BURST + 1) * self.refill);
        self.last = now;
    }
}
