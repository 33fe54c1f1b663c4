//! `corvid audit`

use std::path::PathBuf;
use std::time::Duration;

use corvid_deploy::Hosts;
use corvid_formats::{Scenario, Source};
use corvid_harness::rehearsal::Collector;

use super::run::Reports;
use crate::exit::{Exit, OrBadInput, Outcome};
use crate::interrupt::unless_interrupted;

/// Audit a scenario that several machines play with `host --play`
///
/// Start it before the scenario does, on any machine that can reach them all. It copies their
/// evidence and measures their clocks as they play, and then gives the report of `run`. It only
/// reads. Started again on the same folder, it goes on from what it has copied.
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  corvid audit scenario.toml --hosts hosts.txt --dir copies --report report.json")]
pub struct Args {
    scenario: PathBuf,
    /// The hosts file that `corvid init` was given
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
    /// Where to keep the copies: a new or empty folder, or that of an earlier audit of this run
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    reports: Reports,
    /// After the scenario's end, give up on a machine that has been silent for this many seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    patience: u64,
}

pub fn run(args: Args) -> Outcome {
    let scenario = Scenario::read(&args.scenario).or_bad_input()?;
    let hosts = Source::read(&args.hosts).and_then(|file| Hosts::parse(&file, &scenario.fleet));
    args.reports.check(&args.dir).or_bad_input()?;
    let collector = Collector::check(scenario, hosts.or_bad_input()?, &args.dir).or_bad_input()?;
    let audit = collector.audit(Duration::from_secs(args.patience), |news| note!("{news}"));
    match unless_interrupted(audit)?.transpose()? {
        Some(outcome) => args.reports.publish(&args.scenario, &outcome),
        None => {
            note!("Interrupted. The copies are kept, and no report was written.");
            Ok(Exit::Interrupted)
        }
    }
}
