//! Seeded random scenarios, checked for safety at every step and for progress at the end.
//!
//! A case is a few storms of cuts and faults. A storm has at most one fault that loses data, and
//! a calm follows it in which the fleet must repair the loss. After the last storm one group is
//! linked for good, the rest stay dark, and the group must finish all that it has the inputs for.

mod case;
mod fleet;
mod progress;
mod terms;
mod weather;
mod work;

use corvid_audit::Report;
use corvid_core::time::{HOUR, Millis};
use corvid_formats::Scenario;

pub use self::case::Case;
pub use self::progress::check_progress;
pub use self::terms::check_terms;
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
    #[error("repair: {0}")]
    Unrepaired(String),
    #[error("progress: {0}")]
    Stuck(String),
}

/// The command that runs one case again.
pub fn replay_command(seed: u64, policy: Option<&str>) -> String {
    let policy = policy.map(|policy| format!(" --policy {policy}")).unwrap_or_default();
    format!("corvid swarm --seeds {seed}{policy}")
}

impl Case {
    pub fn run(&self) -> Result<Report, Failure> {
        let mut world = Simulation::new(Scenario::from_files(&self.files)?, self.options.clone())?;
        for &calm_ends in &self.calms {
            // The next storm may strike in its first instant.
            run_safely(&mut world, calm_ends - 1)?;
            progress::check_repair(&world).map_err(Failure::Unrepaired)?;
            check_terms(&world).map_err(Failure::Unrepaired)?;
            world.declare_repaired();
        }
        let mut until = self.healed_at;
        loop {
            until += HOUR;
            run_safely(&mut world, until)?;
            progress::check_disks(&world).map_err(Failure::Disks)?;
            match progress::check_group(&world, self) {
                Ok(()) => break,
                Err(stuck) if until >= world.scenario().duration => {
                    return Err(Failure::Stuck(stuck));
                }
                Err(_) => {}
            }
        }
        let report = world.stop();
        if report.is_clean() {
            Ok(report)
        } else {
            Err(Failure::Violations(report.first_violations))
        }
    }
}

fn run_safely(world: &mut Simulation, until: Millis) -> Result<(), Failure> {
    while world.step(until)? {
        if !world.audit().violations().is_empty() {
            return Err(Failure::Violations(world.audit().violations().to_vec()));
        }
    }
    Ok(())
}
