//! A rover goes silent with thousands of run tokens, while every other rover is busy.
//!
//! A rover in good contact would hand such a queue away in minutes. This one hears of it from a
//! passer-by, over a link too slow for a single pack, and that is its last contact.

use std::fmt;

use anyhow::{Context, Result};
use corvid_core::ids::NodeId;
use corvid_core::time::{HOUR, MINUTE, Millis, SECOND};
use corvid_sim::Simulation;
use itertools::Itertools;

use crate::stage::{FAST, Stage, audited, tasks};

const VICTIM: &str = "rover-1";
const HOME: &str = "lander-1";
const FRAMES_TAKEN: Millis = 3 * HOUR;
const SUBMITTED: Millis = 6 * HOUR;
const SHORTEST_CONTACT: Millis = 90 * SECOND;
const SILENT: Millis = SUBMITTED + 2 * SHORTEST_CONTACT;
const SLOW: u64 = 250_000;
const PASSES: u32 = 5;
/// The slot time of the victim's tasks, however many they are: 30 s each for 5,000.
const VICTIM_WORK: Millis = 5_000 * 30 * SECOND;
/// The other rovers' tasks are few and long, which loads their slots and is cheap to simulate.
const OTHERS_TASKS: u64 = 100;
/// How much of the time to the deadline those take, on a rover's two slots.
const OTHERS_PERCENT: u64 = 70;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Dead,
    CutOff(Millis),
}

#[derive(Clone, Copy, Debug)]
pub struct DeadRover {
    pub seed: u64,
    /// At least two.
    pub rovers: u32,
    /// A multiple of five.
    pub tokens: u32,
    /// Of every task, from its submission.
    pub deadline: Millis,
    pub fate: Fate,
}

/// What became of the victim's tasks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Outcome {
    /// The tokens that the victim's own ledger gave it as it went silent.
    pub held: u64,
    pub on_time: u64,
    /// Tasks that ran more than once on the victim, or more than once on the rest of the fleet.
    pub repeated_in_a_group: u64,
    pub over_twice: u64,
    /// Second and later runs, at the planner's estimate.
    pub wasted_hours: f64,
    /// These two count the other rovers' tasks as well.
    pub fleet_wasted_hours: f64,
    pub fleet_late: u64,
}

impl DeadRover {
    pub fn stage(&self) -> Stage {
        let Self { seed, rovers, deadline, fate, .. } = *self;
        let away = if let Fate::CutOff(lasting) = fate { lasting } else { 0 };
        let end = SILENT + deadline.max(away) + 3 * HOUR;
        let mut stage = Stage::basin(seed, rovers, end);

        let (frames, others) = (self.frames(), format!("2..{rovers}"));
        let taking = 0..FRAMES_TAKEN;
        stage.produce(VICTIM, &format!("raw/1/{{1..{frames}}}"), None, "4.1 MB", taking.clone());
        let names = format!("raw/{{r}}/{{1..{OTHERS_TASKS}}}");
        stage.produce("rover-{r}", &names, Some(&others), "4.1 MB", taking);
        stage.link(FRAMES_TAKEN..FRAMES_TAKEN + HOUR / 2, VICTIM, HOME, FAST);

        let each = format!("r = '1..1', f = '1..{frames}', p = '1..{PASSES}'");
        let held = tasks("held/{r}/{f}/{p}", &each, &["raw/{r}/{f}"], self.runtime(), deadline);
        stage.submit(SUBMITTED, HOME, "held", &held);
        let each = format!("r = '{others}', f = '1..{OTHERS_TASKS}'");
        let runtime = 2 * deadline * OTHERS_PERCENT / 100 / OTHERS_TASKS;
        let load = tasks("load/{r}/{f}", &each, &["raw/{r}/{f}"], runtime, deadline);
        stage.submit(SUBMITTED, HOME, "load", &load);

        let back = if fate == Fate::Dead { Millis::MAX } else { SILENT + away };
        stage.cut(SUBMITTED..back, |node| node == VICTIM);
        let (passer_by, passing) = (format!("rover-{}", rovers / 2 + 1), SILENT - SHORTEST_CONTACT);
        stage.link(SUBMITTED..passing, HOME, &passer_by, SLOW);
        stage.link(passing..SILENT, &passer_by, VICTIM, SLOW);
        if fate == Fate::Dead {
            stage.destroy(SILENT + SECOND, VICTIM);
        }
        // Once it is back it stays in touch, whatever the terrain does.
        for start in (back..end).step_by(HOUR as usize) {
            stage.link(start..start + 5 * MINUTE, VICTIM, HOME, FAST);
        }
        stage
    }

    pub fn play(&self, policy: &str) -> Result<Outcome> {
        let mut world = self.stage().simulate(policy)?;
        let [victim] = world.ids([VICTIM]);
        world.run_until(SILENT)?;
        let mut outcome = Outcome { held: self.held_by(&world, victim)?, ..Outcome::default() };
        world.run_until(world.scenario().duration)?;
        for (frame, pass) in (1..=self.frames()).cartesian_product(1..=PASSES) {
            let runners = world.audit().runners(&format!("held/1/{frame}/{pass}"));
            let (runs, own) = (runners.len(), runners.iter().filter(|&&on| on == victim).count());
            outcome.repeated_in_a_group += u64::from(own > 1 || runs - own > 1);
            outcome.over_twice += u64::from(runs > 2);
            let wasted = runs.saturating_sub(1) as Millis * self.runtime();
            outcome.wasted_hours += wasted as f64 / HOUR as f64;
        }
        let report = audited(world)?;
        outcome.on_time = report.by_plan["held"].tally.on_time;
        outcome.fleet_wasted_hours = report.wasted_slot_s / 3_600.0;
        outcome.fleet_late = report.tasks - report.on_time;
        Ok(outcome)
    }

    fn held_by(&self, world: &Simulation, victim: NodeId) -> Result<u64> {
        let plan = world.plan_id(0).context("the plan was not taken")?;
        let ledger = world.node(victim).context("the victim is down too soon")?.ledger();
        let held = ledger.tasks(plan, 0..self.tokens).filter(|(_, c)| c.holder() == Some(victim));
        Ok(held.map(|(tasks, _)| tasks.len() as u64).sum())
    }

    fn frames(&self) -> u32 {
        self.tokens / PASSES
    }

    fn runtime(&self) -> Millis {
        VICTIM_WORK / Millis::from(self.tokens)
    }
}

impl fmt::Display for Fate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Dead => f.write_str("dead"),
            Self::CutOff(lasting) => write!(f, "cut off {} h", lasting / HOUR),
        }
    }
}

impl std::iter::Sum for Outcome {
    fn sum<I: Iterator<Item = Self>>(outcomes: I) -> Self {
        outcomes.fold(Self::default(), |a, b| Self {
            held: a.held + b.held,
            on_time: a.on_time + b.on_time,
            repeated_in_a_group: a.repeated_in_a_group + b.repeated_in_a_group,
            over_twice: a.over_twice + b.over_twice,
            wasted_hours: a.wasted_hours + b.wasted_hours,
            fleet_wasted_hours: a.fleet_wasted_hours + b.fleet_wasted_hours,
            fleet_late: a.fleet_late + b.fleet_late,
        })
    }
}
