//! The protocol, and the simulator itself, tested in simulation.

mod afar;
mod basins;
mod blockage;
mod cases;
mod checks;
mod claims;
mod collapse;
mod cramped;
mod decrees;
mod derived;
mod distrusts;
mod doubts;
mod draining;
mod effort;
mod estimates;
mod first_witnesses;
mod full;
mod full_archive;
mod gates;
mod hauling;
mod homes;
mod keeping;
mod kinds;
mod letters;
mod many_plans;
mod needs;
mod offers;
mod outlook;
mod outputs;
mod overdue;
mod physics;
mod placing;
#[cfg(debug_assertions)]
mod planted;
mod relays;
mod releasing;
mod repairing;
mod reserve;
mod ruled_out;
mod runway;
mod salvage;
mod scheduling;
mod second_runs;
mod skipping;
mod sleep;
mod stalls;
mod standing;
mod stowing;
mod stragglers;
mod swarm;
mod terms;
mod third_copies;
mod threads;
mod thrift;
mod unsure;
mod waking;

const FAST: u64 = 40_000_000;
const SLOW: u64 = 250_000;
const MB: u64 = 1_000_000;

type Outcome = Result<(), Box<dyn std::error::Error>>;

/// Ends the run, and requires a clean audit.
fn audited(world: corvid_sim::Simulation) -> corvid_audit::Report {
    let report = world.stop();
    assert!(report.is_clean(), "{report}");
    report
}
