//! Plays one node's faults, and starts it again if it ends by itself.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use corvid_api::Client;
use corvid_audit::evidence::Evidence;
use corvid_core::ids::NodeId;
use corvid_core::time::Millis;
use corvid_daemon::clock::host_ns;
use corvid_formats::scenario::{Fault, FaultKind};
use corvid_kinds::synthetic::{World, WrongResults};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::task::block_in_place;

use super::notes::Note;
use super::stage::Stage;
use crate::disk::Snapshot;
use crate::error::{At, Result};
use crate::node::LocalNode;

const EXIT_CHECK_PERIOD: Duration = Duration::from_millis(250);
/// A node that ends by itself more often than this ends the rehearsal.
const MOST_EXITS: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    /// Copies the disk that a rollback will bring back.
    Prepare,
    Begin,
    End,
}

/// A phase of the fault with that index in the scenario.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Cue {
    at: Millis,
    fault: usize,
    phase: Phase,
}

fn cues(faults: &[Fault], node: NodeId) -> Vec<Cue> {
    let mut cues = Vec::new();
    for (index, fault) in faults.iter().enumerate().filter(|(_, fault)| fault.node == node) {
        let mut cue = |at, phase| cues.push(Cue { at, fault: index, phase });
        cue(fault.at, Phase::Begin);
        if let FaultKind::Rollback { age, .. } = fault.kind {
            cue(fault.at.saturating_sub(age), Phase::Prepare);
        }
        if let Some(outage) = fault.outage().filter(|_| fault.kind != FaultKind::Destroy) {
            cue(outage.end, Phase::End);
        }
    }
    cues.sort_unstable();
    cues
}

/// Tells the runs, and not the nodes, how long to take and when to give wrong bytes.
pub fn write_world(stage: &Stage) -> Result<()> {
    let spell = |fault: &Fault| {
        let (share, lasting, is_stuck) = match fault.kind {
            FaultKind::WrongResults { share, lasting } => (share, lasting, false),
            FaultKind::StuckBit { share, lasting } => (share, lasting, true),
            _ => return None,
        };
        let [from_ns, to_ns] = [fault.at, fault.at + lasting].map(|at| stage.clock.host_ns_at(at));
        if stage.done.starts == 0 {
            stage.saw(from_ns, fault.node, Evidence::WrongResults { lasting });
        }
        Some(WrongResults { node: fault.node, from_ns, to_ns, share, is_stuck })
    };
    let own = stage.scenario.faults.iter().filter(|fault| stage.is_here(fault.node));
    let wrong = own.filter_map(spell).collect();
    let (seed, runtime_noise) = (stage.scenario.seed, stage.scenario.runtime_noise);
    World { seed, runtime_noise, bias: stage.scenario.bias, wrong, paces_programs: true }
        .write(stage.fleet.world())
        .at(stage.fleet.world())
}

pub async fn play(stage: Arc<Stage>, node: NodeId) -> Result<()> {
    let mut victim = Victim {
        stage: &stage,
        node: stage.node(node),
        outages: 0,
        exits: 0,
        snapshots: HashMap::new(),
        rng: StdRng::seed_from_u64(stage.scenario.seed ^ (u64::from(node.0) << 48)),
    };
    let mut cues = cues(&stage.scenario.faults, node).into_iter();
    if stage.done.starts > 0 {
        let played = stage.done.cues.get(&node).copied().unwrap_or(0);
        cues.by_ref().take(played).try_for_each(|cue| victim.recall(cue))?;
        stage.note(Note::Left(node, block_in_place(|| victim.node.intact_packs())?));
    }
    stage.clock.reach(0).await;
    if victim.outages == 0 {
        victim.come_up().await?;
        stage.note(Note::Up(stage.clock.now()));
    }
    for cue in cues {
        victim.keep_up_until(cue.at).await?;
        // Even a fault that only freezes the node for a moment ends its contacts' windows.
        victim.announce(None);
        block_in_place(|| victim.suffer(cue))?;
        stage.note(Note::Played(node));
        if victim.outages == 0 {
            victim.come_up().await?;
        }
    }
    victim.keep_up_until(stage.scenario.duration).await
}

struct Victim<'a> {
    stage: &'a Stage,
    node: &'a LocalNode,
    /// How many faults have it down or paused now. They may overlap.
    outages: u32,
    exits: u32,
    snapshots: HashMap<usize, Snapshot>,
    rng: StdRng,
}

impl Victim<'_> {
    fn announce(&self, client: Option<Client>) {
        self.stage.announce(self.node.id(), client);
    }

    fn saw(&self, evidence: Evidence) {
        self.stage.saw(host_ns(), self.node.id(), evidence);
    }

    async fn come_up(&self) -> Result<()> {
        block_in_place(|| self.node.resume().and_then(|()| self.node.spawn()))?;
        self.announce(Some(self.node.client().await?));
        Ok(())
    }

    /// Stands in for the service manager that would restart a node in the field.
    async fn keep_up_until(&mut self, at: Millis) -> Result<()> {
        while tokio::time::timeout(EXIT_CHECK_PERIOD, self.stage.clock.reach(at)).await.is_err() {
            let Some(status) = self.node.exited() else { continue };
            let what = format!("ended by itself with {status}\n{}", self.node.log_tail());
            self.exits += 1;
            if self.exits > MOST_EXITS {
                return Err(self.node.error(format!("it has again {what}")));
            }
            self.stage.mishap(self.node.id(), what);
            self.announce(None);
            block_in_place(|| self.kill())?;
            if self.outages == 0 {
                self.come_up().await?;
            }
        }
        Ok(())
    }

    fn suffer(&mut self, cue: Cue) -> Result<()> {
        let fault = self.stage.scenario.faults[cue.fault];
        match cue.phase {
            Phase::Prepare => drop(self.snapshots.insert(cue.fault, self.node.snapshot()?)),
            Phase::End => self.outages -= 1,
            Phase::Begin => {
                self.saw(Evidence::Fault(fault.kind));
                self.bear(fault)?;
                self.begin(cue.fault, fault.kind)?;
            }
        }
        Ok(())
    }

    /// Restores what a cue that an earlier start played had left in memory.
    fn recall(&mut self, cue: Cue) -> Result<()> {
        let fault = self.stage.scenario.faults[cue.fault];
        match cue.phase {
            Phase::Prepare => drop(self.snapshots.insert(cue.fault, self.node.next_snapshot())),
            Phase::End => self.outages -= 1,
            Phase::Begin => {
                self.snapshots.remove(&cue.fault);
                self.bear(fault)?;
            }
        }
        Ok(())
    }

    /// The part of a fault that lasts, and that is not on the node's disk.
    fn bear(&mut self, fault: Fault) -> Result<()> {
        self.outages += u32::from(fault.outage().is_some());
        match fault.kind {
            FaultKind::Destroy => _ = self.stage.counts.lock().destroyed.insert(fault.node),
            FaultKind::Drift { ppm } => {
                self.node.skew_clock(|clock| clock.drift_ppm = ppm.into())?
            }
            FaultKind::ClockJump { by_ms } => self.node.skew_clock(|clock| {
                clock.wall_offset_ms = clock.wall_offset_ms.saturating_add(by_ms);
            })?,
            _ => {}
        }
        Ok(())
    }

    fn begin(&mut self, index: usize, kind: FaultKind) -> Result<()> {
        match kind {
            FaultKind::Crash { .. } => self.kill()?,
            FaultKind::Pause { .. } => self.node.pause()?,
            FaultKind::Destroy | FaultKind::Wipe { .. } => {
                self.kill()?;
                self.node.wipe()?;
                self.saw(Evidence::DiskReplaced(Vec::new()));
            }
            FaultKind::Rollback { .. } => {
                let snapshot = self.snapshots.remove(&index).expect("it is prepared first");
                self.kill()?;
                self.node.roll_back(&snapshot)?;
                self.saw(Evidence::DiskReplaced(self.node.intact_packs()?));
            }
            FaultKind::Drift { ppm } => self.saw(Evidence::Drift { ppm: ppm.into() }),
            FaultKind::Rot { share } => self.rot(share)?,
            FaultKind::ClockJump { .. }
            | FaultKind::WrongResults { .. }
            | FaultKind::StuckBit { .. } => {}
        }
        Ok(())
    }

    /// The disk then shows what its log could not say: a commit in its last moment.
    fn kill(&self) -> Result<()> {
        self.node.kill();
        let (node, died_ns) = (self.node.id(), host_ns());
        self.stage.note(Note::Died(node, died_ns));
        self.stage.saw(died_ns, node, Evidence::Inspected(self.node.intact_packs()?));
        Ok(())
    }

    /// The node stays frozen until the damage is noted, so that its repair is seen to come later.
    fn rot(&mut self, share: f64) -> Result<()> {
        self.node.pause()?;
        for rotted in self.node.rot(share, &mut self.rng)? {
            self.saw(Evidence::Rotted(rotted.pack));
            if rotted.open {
                self.stage.note(Note::OpenRot(self.node.id(), rotted.pack));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cues_come_in_time_order_and_a_fault_begins_before_it_ends() {
        let fault = |at, node, kind| Fault { at, node: NodeId(node), kind };
        let faults = [
            fault(10, 0, FaultKind::Crash { lasting: 0 }),
            fault(15, 1, FaultKind::Pause { lasting: 5 }),
            fault(20, 0, FaultKind::Rollback { lasting: 30, age: 99 }),
            fault(40, 0, FaultKind::Destroy),
        ];
        let played: Vec<_> = cues(&faults, NodeId(0)).iter().map(|c| (c.at, c.phase)).collect();
        use Phase::*;
        assert_eq!(
            played,
            [(0, Prepare), (10, Begin), (10, End), (20, Begin), (40, Begin), (50, End)]
        );
    }
}
