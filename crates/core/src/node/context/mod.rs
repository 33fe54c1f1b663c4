//! What every component shares: who the node is, its clocks, its ledger, and the step in the making.

mod effort;
mod holds;
mod new_disk;
mod pace;
mod postmarks;
mod stage;
mod stores;
mod suspects;
mod tasks;
mod wakes;
mod wall;

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

pub use self::effort::Effort;
use self::new_disk::NewDisk;
use self::pace::Pace;
pub use self::pace::{BUSY_TASKS, SLOWEST_TEMPO};
pub use self::stage::{
    Case, Chances, DeadEnd, Stage, abandoned_runs, live_runs, lost_runs, retrial,
};
pub use self::suspects::Suspects;
pub use self::tasks::{MOST_READS, check_priority, kind_digest};
pub use self::wakes::LEEWAY;
pub use self::wall::ALONE;
use self::wall::WallClock;
use super::signals::Signal;
use crate::absence::{Absences, Timetable};
use crate::book::Register;
use crate::figures::StoreTrouble;
use crate::fleet::{Fleet, Forecast, NodeSpec};
use crate::ids::{NodeId, StartId};
use crate::io::{Boot, Effect, Notice, SizeLimits, Step, Write};
use crate::ledger::Ledger;
use crate::ledger::clocks::Clocks;
use crate::policy::{Habits, Policy};
use crate::sync::Sync;
use crate::time::Millis;
use crate::wire::{Message, Postmark};

pub struct Context {
    pub fleet: Arc<Fleet>,
    /// When it took up the fleet's kinds, on the local clock.
    pub kinds_since: Millis,
    /// Its driver cannot tell whether a run was disturbed.
    pub is_unsure: bool,
    pub store_trouble: Option<StoreTrouble>,
    pub forecast: Arc<Forecast>,
    /// Its contacts of the sols around the present. Routine searches keep to these.
    pub near_forecast: Arc<Forecast>,
    /// The mission time at which those were picked.
    pub forecast_picked: Millis,
    pub me: NodeId,
    pub start: StartId,
    pub data_scale: u64,
    pub limits: SizeLimits,
    pub policy: RefCell<Box<dyn Policy>>,
    pub habits: Habits,
    /// The local clock.
    pub now: Millis,
    pub wall: WallClock,
    pub step: Step,
    pub signals: VecDeque<Signal>,
    pub ledger: Ledger,
    pub book: Register,
    pub clocks: Clocks,
    pub absences: Absences,
    pub timetable: Timetable,
    postmarks: BTreeMap<NodeId, Postmark>,
    /// For each correspondent, the latest reading of this start's clock that its letters have brought back.
    echoes: BTreeMap<NodeId, Millis>,
    pub suspects: Suspects,
    pub new_disk: NewDisk,
    pub sync: Sync,
    pub pace: Pace,
    pub effort: Effort,
}

impl Context {
    pub fn new(boot: Boot, policy: Box<dyn Policy>) -> Self {
        Self {
            me: boot.start.node,
            start: boot.start,
            data_scale: boot.data_scale,
            limits: boot.limits,
            habits: policy.habits(),
            policy: RefCell::new(policy),
            now: 0,
            kinds_since: 0,
            is_unsure: false,
            store_trouble: None,
            wall: WallClock::new(boot.wall),
            step: Step::default(),
            signals: VecDeque::new(),
            ledger: Ledger::new(boot.vault.clone()),
            book: Register::new(boot.vault),
            clocks: Clocks::new(boot.start, boot.fleet.max_drift_ppm).begun_at(boot.wall),
            absences: Absences::default(),
            timetable: Timetable::default(),
            postmarks: BTreeMap::new(),
            echoes: BTreeMap::new(),
            suspects: Suspects::default(),
            new_disk: NewDisk::default(),
            sync: Sync::new(boot.start).with_limits(boot.limits),
            pace: Pace::default(),
            effort: Effort::default(),
            fleet: boot.fleet,
            near_forecast: Arc::default(),
            forecast_picked: 0,
            forecast: boot.forecast,
        }
    }

    pub fn spec(&self) -> &NodeSpec {
        self.fleet.node(self.me)
    }

    pub fn mission_time(&self) -> Millis {
        self.wall.mission_time(self.now)
    }

    pub fn sure_time(&self) -> Millis {
        self.wall.sure_time(self.now)
    }

    pub fn has_recovered(&self) -> bool {
        self.ledger.loaded_by.is_some()
    }

    pub fn has_basins(&self) -> bool {
        self.limits.has_basins(&self.fleet)
    }

    /// Whether a node is far from all these, which only one of a fleet with basins can be. A node that
    /// has not said whom it meets is near.
    pub fn is_far_from(&self, node: NodeId, mut others: impl Iterator<Item = NodeId>) -> bool {
        let met = self.ledger.profile(node).map_or(&[][..], |it| &it.value.neighbours[..]);
        !met.is_empty()
            && !others.any(|other| other == node || met.iter().any(|&(it, _)| it == other))
            && self.has_basins()
    }

    /// Whether this start has finished a sync with a peer.
    pub fn caught_up(&self) -> bool {
        self.sync.caught_up()
    }

    pub fn is_retired(&self, node: NodeId) -> bool {
        self.ledger.retired_at(node).is_some()
    }

    pub fn full_size(&self, stored_bytes: u64) -> u64 {
        stored_bytes.saturating_mul(self.data_scale)
    }

    /// Whether `at` has come. If not, the driver is asked to poll then.
    #[must_use]
    pub fn is_due(&mut self, at: Millis) -> bool {
        self.wake_at(at);
        at <= self.now
    }

    /// Asks the driver to poll then, unless that time has come.
    pub fn wake_at(&mut self, at: Millis) {
        if at > self.now {
            self.step.wake_at = self.step.wake_at.min(at);
        }
    }

    pub fn write(&mut self, write: Write) {
        self.step.writes.push(write);
    }

    pub fn effect(&mut self, effect: Effect) {
        self.step.effects.push(effect);
    }

    pub fn send(&mut self, peer: NodeId, message: Message) {
        self.effect(Effect::Send(peer, message));
    }

    pub fn notice(&mut self, notice: Notice) {
        self.effect(Effect::Notice(notice));
    }

    pub fn signal(&mut self, signal: Signal) {
        self.signals.push_back(signal);
    }

    /// Has the ledger's changes sent to the peers in this step, whatever the pace.
    pub fn push_soon(&mut self) {
        self.pace.push_wanted = true;
    }
}
