//! Seeded random scenarios, checked for safety at every step and for progress at the end.
//!
//! A case is a few storms of cuts and faults. A storm has at most one fault that loses data, and
//! a calm follows it in which the fleet must repair the loss. After the last storm one group is
//! linked for good, the rest stay dark, and the group must finish all that it has the inputs for.

mod announcements;
mod ballast;
mod case;
mod dead_ends;
mod double_loss;
mod fleet;
mod flood;
mod pool;
mod progress;
mod reactions;
mod record;
mod terms;
mod verbs;
mod weather;
mod whims;
mod work;

use corvid_audit::Report;
use corvid_core::ids::NodeId;
use corvid_core::time::{HOUR, Millis, SECOND};
use corvid_formats::Scenario;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use self::case::Dice;
pub use self::case::{
    Case, DEFAULT_SCRUB_FROM, FIRST_BALLASTED_SEED, FIRST_COUNTED_SEED, FIRST_DEVICE_SEED,
    FIRST_GATED_SEED, FIRST_MAILED_SEED, FIRST_RELAYED_SEED, FIRST_SLEEPY_SEED, FIRST_TWISTED_SEED,
    FIRST_WIDE_SEED, REACTING_SEEDS,
};
use self::dead_ends::{DeadEnds, LOOK_EVERY};
pub use self::progress::check_progress;
use self::record::Record;
pub use self::terms::check_terms;
pub use self::verbs::Verb;
use crate::Simulation;

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("the case is not a valid scenario: {0}")]
    Invalid(#[from] corvid_formats::Error),
    #[error("contract: {0}")]
    Contract(#[from] crate::Error),
    #[error("{}", .0.join("; "))]
    Violations(Vec<String>),
    #[error("disks: {0}")]
    Disks(String),
    #[error("room: {0}")]
    Ladder(String),
    #[error("repair: {0}")]
    Unrepaired(String),
    #[error("progress: {0}")]
    Stuck(String),
    #[error("dead end: {0}")]
    Revived(String),
    #[error("clash: {0}")]
    Unflagged(String),
    #[error("distrust: {0}")]
    Escaped(String),
    #[error("release: {0}")]
    Returned(String),
    #[error("seal: {0}")]
    Miscounted(String),
    #[error("feed: {0}")]
    Unconfirmed(String),
    #[error("effort: the budget of events is spent at {} s", .0 / SECOND)]
    Restless(Millis),
}

/// A case goes on for this long after a task is first reported as failed.
const AFTERMATH: Millis = 6 * HOUR;

/// The group stays linked for this long after a case with ballast has finished its work.
const PRESSING_TIME: Millis = 8 * HOUR;
/// Nodes know after this long which links stand.
const LEARNING_TIME: Millis = 4 * HOUR;

/// The command that runs one case again.
pub fn replay_command(seed: u64, policy: Option<&str>) -> String {
    let policy = policy.map(|policy| format!(" --policy {policy}")).unwrap_or_default();
    format!("corvid swarm --seeds {seed}{policy}")
}

impl Case {
    pub fn run(&self) -> Result<Report, Failure> {
        let scenario = Scenario::from_files(&self.files)?;
        let mut world = Simulation::with_whims(scenario, self.options.clone(), &self.whims)?;
        world.events_left = self.most_events;
        let mut record = Record::new(&self.whims);
        record.catch_up(&mut world);
        let mut dead_ends = DeadEnds::default();
        for (calm, linked) in &self.calms {
            self.run_storms(&mut world, calm.start)?;
            // The next storm may strike in its first instant.
            run_linked(&mut world, calm.end - 1, linked, &mut dead_ends)?;
            progress::check_repair(&world).map_err(Failure::Unrepaired)?;
            check_terms(&world).map_err(Failure::Unrepaired)?;
            world.declare_repaired();
        }
        self.run_storms(&mut world, self.healed_at)?;
        let mut until = self.healed_at;
        loop {
            until += HOUR;
            run_linked(&mut world, until, &self.group, &mut dead_ends)?;
            let is_last = until >= world.scenario().duration;
            wait_until_awake(&mut world, &self.group)?;
            record.catch_up(&mut world);
            progress::check_disks(&world, &record).map_err(Failure::Disks)?;
            record.check_puts(&world).map_err(Failure::Disks)?;
            record.check_counted_seals(&world, &self.whims).map_err(Failure::Miscounted)?;
            let has_verify = |name: &str| {
                world.audit().producer(name).is_some_and(|(plan, task)| plan.block(task).verify)
            };
            record.announcements.check(has_verify).map_err(Failure::Unconfirmed)?;
            let is_watched = dead_ends.latest().is_some_and(|at| until < at + AFTERMATH);
            match self.check_the_end(&world, &record, &dead_ends) {
                Ok(()) if is_last || !is_watched => break,
                // Lost data is the graver news, and may be why the group is stuck.
                Err(failure) if is_last => return audited(world).and(Err(failure)),
                _ => {}
            }
        }
        // The loss of a disk excuses some of what came before it.
        world.review();
        check_clean(&world)?;
        if self.has_quorum {
            progress::check_distrusts(&world, &self.group).map_err(Failure::Escaped)?;
        }
        match self.has_ballast {
            true => self.press(&mut world)?,
            false => double_loss::strike(&mut world, &self.group)?,
        }
        audited(world)
    }

    /// What ends a case with ballast.
    fn press(&self, world: &mut Simulation) -> Result<(), Failure> {
        if world.now() + PRESSING_TIME > world.scenario().duration {
            return Ok(());
        }
        let dice = &mut Dice(SmallRng::seed_from_u64(world.scenario().seed.rotate_left(16)));
        if self.is_prompt && self.must_progress(world) {
            run_safely(world, world.now().max(self.healed_at + LEARNING_TIME))?;
            ballast::probe(world, dice, &self.group)?;
        }
        flood::pour(world, dice, &self.group)
    }

    /// The `flood` baseline never claims, so it does not redo a result that was lost.
    fn must_progress(&self, world: &Simulation) -> bool {
        (self.has_room || progress::has_room(world, &self.group)) && self.options.policy != "flood"
    }

    fn run_storms(&self, world: &mut Simulation, until: Millis) -> Result<(), Failure> {
        let span = world.now()..until;
        for reaction in self.reactions.iter().filter(|it| span.contains(&it.at)) {
            run_safely(world, reaction.at)?;
            reaction.give(world);
        }
        run_safely(world, until)
    }

    /// What must come true in time, once the group is linked for good.
    fn check_the_end(
        &self,
        world: &Simulation,
        record: &Record,
        dead_ends: &DeadEnds,
    ) -> Result<(), Failure> {
        if !self.must_progress(world) {
            return Ok(());
        }
        check_progress(world, &self.group, self.has_quorum).map_err(Failure::Stuck)?;
        if self.has_quorum {
            dead_ends.check_settled()?;
            record.contents.check_flags(world, &self.group).map_err(Failure::Unflagged)?;
            record.check_purged(world, &self.group).map_err(Failure::Returned)?;
        }
        Ok(())
    }
}

fn audited(world: Simulation) -> Result<Report, Failure> {
    let report = world.stop();
    if report.is_clean() { Ok(report) } else { Err(Failure::Violations(report.first_violations)) }
}

fn run_linked(
    world: &mut Simulation,
    until: Millis,
    linked: &[NodeId],
    dead_ends: &mut DeadEnds,
) -> Result<(), Failure> {
    while world.now() < until {
        run_safely(world, until.min(world.now() + LOOK_EVERY))?;
        dead_ends.look(world, linked)?;
    }
    Ok(())
}

/// What a restarting node holds cannot be seen, and would pass for data that the group lacks.
fn wait_until_awake(world: &mut Simulation, nodes: &[NodeId]) -> Result<(), Failure> {
    let mut end = world.now() + LOOK_EVERY;
    while let Some(&node) = nodes.iter().find(|&&node| !world.is_awake(node)) {
        if world.scenario().fleet.power.of(node).asleep_for(world.now()) > 0 {
            end = world.now() + LOOK_EVERY;
        } else if world.now() >= end {
            let name = &world.scenario().fleet.node(node).name;
            return Err(Failure::Stuck(format!("{name} stays down")));
        }
        run_safely(world, world.now() + SECOND)?;
    }
    Ok(())
}

fn run_safely(world: &mut Simulation, until: Millis) -> Result<(), Failure> {
    while world.step(until)? {
        world.events_left =
            world.events_left.checked_sub(1).ok_or(Failure::Restless(world.now()))?;
        check_clean(world)?;
    }
    Ok(())
}

fn check_clean(world: &Simulation) -> Result<(), Failure> {
    match world.audit().violations() {
        [] => Ok(()),
        found => Err(Failure::Violations(found.to_vec())),
    }
}
