//! One run token among three nodes whose clocks drift apart as fast as the fleet allows.
//!
//! The model knows true time, and so when each lease really ends. No claim may come before that,
//! and no holder may believe that it has longer. A pause is a node that takes no step.

use std::collections::BTreeMap;

use corvid_core::ids::StartId;
use corvid_core::io::Lease;
use corvid_core::ledger::clocks::{Beacon, CLAIM_MARGIN, Clocks};
use corvid_core::ledger::runs::Lattice;
use corvid_core::ledger::task::TaskCell;
use corvid_core::time::{Millis, SECOND};
use serde::{Serialize, Serializer};

use crate::explore::{Broken, Model, bound, breaks, holds, holds_on_walks};
use crate::{node, start};

const EARLY_CLAIM: Broken = "a token is claimed while a lease that the claimant knows of runs";
const LEASE_GREW: Broken = "a holder times its lease to end later than it does";
const STUCK: Broken = "a lone node that keeps restarting can never claim";

/// Far more than any real clock, so that a few ticks show what would take days.
const DRIFT_PPM: u32 = 100_000;
const TICK: Millis = 100 * SECOND;
const LEASE: Millis = 210 * SECOND;
const NODES: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    HandoffCarriesTimeLeft,
    RestartedGiverEstimates,
    RestartFreesLeases,
    OnlyTheWinningLease,
    ClockStopsInPause,
    BoundsLostOnRestart,
    DriftIgnored,
}

#[derive(Clone, Copy, Debug)]
struct Leases {
    /// What each node's clock gains in 100 true milliseconds.
    rates: [Millis; NODES],
    ticks: u8,
    /// Nothing happens during this many of them, so that the events are spent on rival claims.
    idle_ticks: u8,
    /// Bounds the steps other than ticks.
    events: u8,
    flaw: Option<Flaw>,
}

const SLOW_MINTER: Leases =
    Leases { rates: [90, 110, 110], ticks: 5, idle_ticks: 0, events: 3, flaw: None };
const FAST_MINTER: Leases = Leases { rates: [110, 90, 110], ..SLOW_MINTER };

#[derive(Clone, Copy, Debug)]
#[expect(dead_code, reason = "the fields are read in traces")]
enum Action {
    Tick {
        stopped: Option<usize>,
    },
    Tell {
        from: usize,
        to: usize,
    },
    HandOff {
        from: usize,
        to: usize,
    },
    /// A copy of what the node knows is set aside: a message in a socket, or a backup of its disk.
    SetAside(usize),
    Deliver(usize),
    Claim(usize),
    Restart(usize, Disk),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Disk {
    Intact,
    Empty,
    Old,
}

#[derive(Clone)]
struct Peer {
    start: StartId,
    now: Millis,
    clocks: Clocks,
    cell: TaskCell,
}

#[derive(Clone, Default, Serialize)]
struct News {
    beacons: Vec<Beacon>,
    cell: TaskCell,
}

#[derive(Clone, Serialize)]
struct World {
    time: Millis,
    peers: Vec<Peer>,
    /// Whose it is, and the true time at which it was set aside.
    aside: Option<(usize, Millis, News)>,
    /// In true time.
    ends: BTreeMap<Lease, Millis>,
    claimed_early: bool,
    events: u8,
}

impl Peer {
    fn news(&self) -> News {
        News { beacons: self.clocks.beacons(self.now).collect(), cell: self.cell.clone() }
    }

    fn hear(&mut self, news: &News) {
        for &beacon in &news.beacons {
            self.clocks.hear(beacon, self.now);
        }
        self.cell.join(&news.cell);
        for lease in &self.cell.leases {
            self.clocks.notice(lease.clock, self.now);
        }
    }
}

impl Serialize for Peer {
    /// Ticks are whole seconds on every clock, so the beacons lose nothing of the bounds.
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.news().serialize(serializer)
    }
}

impl Leases {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn boot(&self, start: StartId, mut disk: News) -> Peer {
        let drift_ppm = if self.has(Flaw::DriftIgnored) { 0 } else { DRIFT_PPM };
        let clocks = Clocks::new(start, drift_ppm);
        let mut peer = Peer { start, now: 0, clocks, cell: TaskCell::default() };
        if self.has(Flaw::BoundsLostOnRestart) {
            disk.beacons.clear();
        }
        peer.hear(&disk);
        peer
    }

    fn restart(&self, peer: &Peer, disk: News) -> Peer {
        self.boot(start(peer.start.node.index(), peer.start.nonce[0] + 1), disk)
    }

    /// The true time at which a node's clock will have gained `left`.
    fn after(&self, world: &World, index: usize, left: Millis) -> Millis {
        world.time + left * 100 / self.rates[index]
    }

    fn write_lease(&self, world: &mut World, index: usize) -> Lease {
        let peer = &world.peers[index];
        let lease = peer.clocks.lease(LEASE, peer.now);
        world.ends.insert(lease, self.after(world, index, LEASE));
        lease
    }

    fn claim(&self, world: &World, index: usize) -> Option<World> {
        let peer = &world.peers[index];
        let mut seen = peer.cell.clone();
        seen.leases.retain(|lease| match self.flaw {
            Some(Flaw::RestartFreesLeases) => {
                lease.clock.node != node(index) || lease.clock == peer.start
            }
            Some(Flaw::OnlyTheWinningLease) => Some(*lease) == peer.cell.lease(),
            _ => true,
        });
        let claim = peer.clocks.claim(&seen, peer.clocks.lease(LEASE, peer.now), peer.now)?;
        let mut next = world.clone();
        next.claimed_early |= peer.cell.leases.iter().any(|lease| world.time < world.ends[lease]);
        self.write_lease(&mut next, index);
        next.peers[index].cell.join(&claim);
        Some(next)
    }

    fn hand_off(&self, peer: &Peer, to: usize) -> Option<TaskCell> {
        let mut seen = peer.cell.clone();
        if self.has(Flaw::RestartedGiverEstimates) && peer.start.nonce[0] > 0 {
            let left = peer.clocks.until_claimable(&seen, peer.now).saturating_sub(CLAIM_MARGIN);
            seen.token.as_mut()?.holder_end = Some(peer.clocks.lease(left, peer.now));
        }
        peer.clocks.hand_off(&seen, node(to), peer.now)
    }

    fn deliver(&self, world: &mut World, to: usize) {
        let Some((_, sent, mut news)) = world.aside.clone() else { return };
        if let Some(end) = news.cell.token.as_mut().and_then(|token| token.holder_end.as_mut())
            && self.has(Flaw::HandoffCarriesTimeLeft)
        {
            end.end_s += ((world.time - sent) / SECOND) as u32;
        }
        world.peers[to].hear(&news);
    }

    fn events(&self, world: &World, index: usize) -> Vec<(Action, World)> {
        let peer = &world.peers[index];
        let mut steps = Vec::from_iter(self.claim(world, index).map(|w| (Action::Claim(index), w)));
        let mut step = |action, change: &dyn Fn(&mut World)| {
            let mut next = world.clone();
            change(&mut next);
            steps.push((action, next));
        };
        let news = peer.news();
        for to in (0..NODES).filter(|&to| to != index) {
            step(Action::Tell { from: index, to }, &|next| next.peers[to].hear(&news));
            if let Some(handoff) = self.hand_off(peer, to) {
                let action = Action::HandOff { from: index, to };
                step(action, &|next| next.peers[index].cell.join(&handoff));
            }
        }
        step(Action::SetAside(index), &|next| next.aside = Some((index, world.time, news.clone())));
        let mut disks = vec![(Disk::Intact, news), (Disk::Empty, News::default())];
        match &world.aside {
            Some((owner, _, old)) if *owner == index => disks.push((Disk::Old, old.clone())),
            Some(_) => step(Action::Deliver(index), &|next| self.deliver(next, index)),
            None => {}
        }
        for (disk, news) in disks {
            let action = Action::Restart(index, disk);
            step(action, &|next| next.peers[index] = self.restart(peer, news.clone()));
        }
        steps
    }

    fn can_claim_alone(&self, peer: &Peer) -> bool {
        let mut peer = peer.clone();
        // Restarts set bounds back, by at most all the time that there has been.
        for _ in 0..2 * self.ticks + 8 {
            if peer.clocks.until_claimable(&peer.cell, peer.now) == 0 {
                return true;
            }
            peer.now += TICK;
            peer = self.restart(&peer, peer.news());
        }
        false
    }
}

impl Model for Leases {
    type State = World;
    type Action = Action;

    /// The nodes have met, and all know that the first has minted the token for itself.
    fn initial(&self) -> World {
        let peers = (0..NODES).map(|index| self.boot(start(index, 0), News::default())).collect();
        let ends = BTreeMap::new();
        let mut world =
            World { time: 0, peers, aside: None, ends, claimed_early: false, events: 0 };
        let lease = self.write_lease(&mut world, 0);
        world.peers[0].cell = world.peers[0].clocks.mint(node(0), lease, 0);
        for news in world.peers.iter().map(Peer::news).collect::<Vec<_>>() {
            for peer in &mut world.peers {
                peer.hear(&news);
            }
        }
        world
    }

    fn steps(&self, world: &World) -> Vec<(Action, World)> {
        let mut steps = Vec::new();
        if world.events < self.events && world.time >= Millis::from(self.idle_ticks) * TICK {
            steps.extend((0..NODES).flat_map(|index| self.events(world, index)));
            for (_, next) in &mut steps {
                next.events += 1;
            }
        }
        if world.time < Millis::from(self.ticks) * TICK {
            // Each node gets a tick of its own, so that random walks let time pass.
            for index in 0..NODES {
                let stopped = (index > 0 && self.has(Flaw::ClockStopsInPause)).then_some(index);
                let mut next = world.clone();
                next.time += TICK;
                for running in (0..NODES).filter(|&k| Some(k) != stopped) {
                    next.peers[running].now += TICK * self.rates[running] / 100;
                }
                steps.push((Action::Tick { stopped }, next));
            }
        }
        steps
    }

    fn check(&self, world: &World) -> Result<(), Broken> {
        for (index, peer) in world.peers.iter().enumerate() {
            if peer.cell.holder() == Some(node(index))
                && let Some(left @ 1..) = peer.clocks.time_left(&peer.cell, peer.now)
                && peer.cell.lease().is_none_or(|l| self.after(world, index, left) > world.ends[&l])
            {
                return Err(LEASE_GREW);
            }
        }
        if world.claimed_early {
            Err(EARLY_CLAIM)
        } else if self.can_claim_alone(&world.peers[1]) {
            Ok(())
        } else {
            Err(STUCK)
        }
    }
}

fn flawed(flaw: Flaw) -> Leases {
    Leases { flaw: Some(flaw), events: 4, ..SLOW_MINTER }
}

#[test]
fn no_claim_is_early_and_no_lease_grows() {
    for model in [SLOW_MINTER, FAST_MINTER] {
        holds(Leases { ticks: bound(3, 4), events: bound(3, 4), ..model });
        holds(Leases { idle_ticks: 3, ticks: 7, events: bound(2, 4), ..model });
    }
}

#[test]
fn long_histories_keep_every_lease() {
    for model in [SLOW_MINTER, FAST_MINTER] {
        holds_on_walks(Leases { ticks: 12, events: 60, ..model }, bound(200, 20_000));
    }
}

#[test]
fn a_handoff_must_not_carry_time_left() {
    breaks(flawed(Flaw::HandoffCarriesTimeLeft), LEASE_GREW);
}

#[test]
fn a_restarted_giver_must_not_estimate_what_is_left() {
    let model = Leases { rates: FAST_MINTER.rates, ..flawed(Flaw::RestartedGiverEstimates) };
    breaks(model, LEASE_GREW);
}

#[test]
fn a_restart_must_not_free_the_node_s_leases() {
    breaks(flawed(Flaw::RestartFreesLeases), EARLY_CLAIM);
}

#[test]
fn a_claim_must_wait_out_losing_claims_too() {
    let rivals = Leases { idle_ticks: 3, ticks: 6, ..flawed(Flaw::OnlyTheWinningLease) };
    breaks(rivals, EARLY_CLAIM);
}

#[test]
fn a_clock_must_count_through_pauses() {
    breaks(flawed(Flaw::ClockStopsInPause), LEASE_GREW);
}

#[test]
fn clock_bounds_must_survive_a_restart() {
    breaks(flawed(Flaw::BoundsLostOnRestart), STUCK);
}

#[test]
fn bounds_must_allow_for_drift() {
    breaks(flawed(Flaw::DriftIgnored), EARLY_CLAIM);
}
