//! Faults for a fleet on this machine, within what the promises allow: any number of crashes,
//! pauses, cuts and clock jumps, and one loss of data at a time with repair in between.

use std::collections::BTreeSet;

use corvid_harness::LocalFleet;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::Load;
use super::session::Session;
use crate::Error;
use crate::record::{Entry, Fault, FaultKind, Ms, NEVER};

// In mission seconds.
const STORM_S: f64 = 150.0;
const REPAIR_PATIENCE_S: f64 = 1_200.0;
/// Longer than a lease, so that the others claim the exile's tokens while it still lives.
pub const EXILE_S: f64 = 2_100.0;

pub async fn make(session: &Session, fleet: &LocalFleet, load: Load) -> Result<(), Error> {
    let mut nemesis = Nemesis { session, fleet, rng: StdRng::seed_from_u64(!load.seed) };
    let (duration, exile) = (load.duration.as_millis() as Ms, session.header.real(EXILE_S));
    let with_exile = load.is_long();
    let end = session.now() + duration - if with_exile { exile } else { 0 };
    for kind in [FaultKind::Rollback, FaultKind::Wipe, FaultKind::Rot].into_iter().cycle() {
        if session.now() >= end {
            break;
        }
        nemesis.lose(kind).await?;
    }
    if with_exile {
        nemesis.exile().await?;
    }
    Ok(())
}

struct Nemesis<'a> {
    session: &'a Session,
    fleet: &'a LocalFleet,
    rng: StdRng,
}

impl<'a> Nemesis<'a> {
    fn shuffled(&mut self) -> Vec<usize> {
        let mut nodes: Vec<_> = self.session.ids().collect();
        nodes.shuffle(&mut self.rng);
        nodes
    }

    fn fork(&mut self) -> Self {
        Self { rng: StdRng::from_rng(&mut self.rng), ..*self }
    }

    fn process(&self, node: usize) -> &'a corvid_harness::LocalNode {
        self.fleet.node(self.session.name(node))
    }

    fn write(&self, kind: FaultKind, nodes: &[usize], from: Ms, to: Ms) -> Fault {
        let nodes = nodes.iter().map(|&node| self.session.name(node).to_owned()).collect();
        // The emulator acts on a cut at its next turn.
        let fault = Fault { kind, nodes, from, to, doubt_ms: 1_000 };
        self.session.write(Entry::Fault(fault.clone()));
        fault
    }

    /// A storm, then one node's loss of data, then calm until that is repaired.
    async fn lose(&mut self, kind: FaultKind) -> Result<(), Error> {
        let node = self.shuffled()[0];
        let process = self.process(node);
        let old_disk = if kind == FaultKind::Rollback {
            self.session.sleep(30.0).await;
            let from = self.session.now();
            let snapshot = process.snapshot()?;
            self.write(FaultKind::Pause, &[node], from, self.session.now());
            Some(snapshot)
        } else {
            None
        };
        self.storm().await?;

        let from = self.session.now();
        match (kind, old_disk) {
            (_, Some(snapshot)) => process.roll_back(&snapshot)?,
            (FaultKind::Rot, _) => {
                process.rot(0.2, &mut self.rng)?;
                // A node finds rot when it reads, and its own scrub takes days.
                self.session.read_all(node, &mut BTreeSet::new()).await;
            }
            _ => process.wipe()?,
        }
        process.start().await?;
        let fault = self.write(kind, &[node], from, self.session.now());
        self.session
            .wait_until(REPAIR_PATIENCE_S, |history| history.repair(&fault) < NEVER)
            .await?;
        // No call tells when a new term has seated the node, so it gets the minute of promise 5.
        self.session.sleep(60.0).await;
        Ok(())
    }

    /// Cuts come and go while processes are killed and frozen.
    async fn storm(&mut self) -> Result<(), Error> {
        let end = self.session.now() + self.session.header.real(STORM_S);
        let mut cutter = self.fork();
        let cuts = async {
            while cutter.session.now() < end {
                let nodes = cutter.shuffled();
                let side = &nodes[..cutter.rng.random_range(1..=nodes.len() / 2)];
                let lasting_s = cutter.rng.random_range(30.0..STORM_S);
                cutter.cut(side, lasting_s).await;
                cutter.session.sleep(10.0).await;
            }
        };
        let outages = async {
            while self.session.now() < end {
                self.outage().await?;
                self.session.sleep(15.0).await;
            }
            Ok(())
        };
        tokio::join!(cuts, outages).1
    }

    async fn cut(&self, side: &[usize], lasting_s: f64) {
        let name = |node| self.session.name(node);
        let others =
            |a: usize| self.session.header.nodes[a].peers.iter().filter(|b| !side.contains(b));
        let links = || side.iter().flat_map(|&a| others(a).map(move |&b| (name(a), name(b))));
        let from = self.session.now();
        for (a, b) in links() {
            self.fleet.cut(a, b);
        }
        self.session.sleep(lasting_s).await;
        for (a, b) in links() {
            self.fleet.heal(a, b);
        }
        self.write(FaultKind::Cut, side, from, self.session.now());
    }

    async fn outage(&mut self) -> Result<(), Error> {
        let mut nodes = self.shuffled();
        let (kind, count) = match self.rng.random_range(0..8) {
            0 => (FaultKind::Crash, nodes.len()),
            1..5 => (FaultKind::Crash, self.rng.random_range(1..=3)),
            _ => (FaultKind::Pause, self.rng.random_range(1..=2)),
        };
        nodes.truncate(count);
        let (from, processes) = (self.session.now(), nodes.iter().map(|&node| self.process(node)));
        let processes: Vec<_> = processes.collect();
        for process in &processes {
            match kind {
                FaultKind::Pause => process.pause()?,
                _ => process.kill(),
            }
        }
        self.session.sleep(self.rng.random_range(2.0..40.0)).await;
        for process in &processes {
            process.resume()?;
        }
        let starts = processes.iter().map(|process| process.start());
        futures_util::future::try_join_all(starts).await?;
        self.write(kind, &nodes, from, self.session.now());

        if self.rng.random_bool(0.3) {
            let offset_ms = self.rng.random_range(-6..=6) * 3_600_000;
            processes[0].skew_clock(|clock| clock.wall_offset_ms = offset_ms)?;
            self.write(FaultKind::ClockJump, &nodes[..1], self.session.now(), self.session.now());
        }
        Ok(())
    }

    /// Cuts two rovers off for longer than a lease. One is destroyed, and the other comes back.
    async fn exile(&mut self) -> Result<(), Error> {
        let layout = self.session.layout;
        let mut rovers: Vec<_> = (0..layout.basins).flat_map(|basin| layout.busy(basin)).collect();
        rovers.shuffle(&mut self.rng);
        let destroy = async {
            let (node, from) = (rovers[1], self.session.now());
            self.fleet.isolate(self.session.name(node));
            self.write(FaultKind::Cut, &[node], from, NEVER);
            // It is asked about its own leases first.
            self.session.sleep(100.0).await;
            self.write(FaultKind::Destroy, &[node], self.session.now(), NEVER);
            self.process(node).wipe()
        };
        Ok(tokio::join!(self.cut(&rovers[..1], EXILE_S), destroy).1?)
    }
}
