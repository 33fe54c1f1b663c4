use std::env;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use clap::builder::RangedU64ValueParser;
use corvid_harness::Workspace;
use corvid_history::layout::Layout;
use corvid_history::recorder::{self, Load};
use corvid_history::{check, record};

use crate::exit::{Exit, OrBadInput, Outcome};
use crate::interrupt::unless_interrupted;
use crate::print::Stdout;

/// Record what clients see while nodes fail, and check it against the promises
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  corvid check-history run --dir /var/tmp/history --record record.jsonl
  corvid check-history drive nodes.txt --record record.jsonl
  corvid check-history verify record.jsonl --faults faults.jsonl")]
pub struct Args {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Start a fleet on this machine, record it under load and faults, and check the record
    Run {
        /// Where the nodes keep their files: a new or empty folder, or that of an earlier run
        #[arg(long)]
        dir: PathBuf,
        #[command(flatten)]
        size: Size,
        #[command(flatten)]
        recording: Recording,
    },
    /// Print the fleet file for a fleet that is to be driven
    Fleet(Size),
    /// Print that fleet's links, as a contact trace
    Contacts(Size),
    /// Record a running fleet under load, while you make the faults
    Drive {
        /// A file with a line for each node: its name, its API's address, and its credential's file
        nodes: PathBuf,
        #[command(flatten)]
        recording: Recording,
    },
    /// Check a record
    Verify {
        record: PathBuf,
        /// The faults that were made during `drive`, one JSON object a line
        #[arg(long, value_name = "FILE")]
        faults: Option<PathBuf>,
        /// Print one JSON object, with every violation
        #[arg(long)]
        json: bool,
    },
}

#[derive(clap::Args)]
struct Size {
    /// Over 100 make several basins, each with three landers
    #[arg(long, value_name = "N", default_value_t = 12,
          value_parser = RangedU64ValueParser::<usize>::new().range(Layout::NODES))]
    nodes: usize,
}

#[derive(clap::Args)]
struct Recording {
    /// Write the record here
    #[arg(long, value_name = "FILE")]
    record: PathBuf,
    /// Real seconds of load. The fleet then gets time to finish its work
    #[arg(long, value_name = "N", default_value_t = 420,
          value_parser = clap::value_parser!(u64).range(1..=86_400))]
    seconds: u64,
    /// Mission seconds in a real second. For `drive`, it must be the fleet's
    #[arg(long, value_name = "N", default_value_t = 10,
          value_parser = clap::value_parser!(u8).range(1..=10))]
    time_scale: u8,
    /// For the choice of calls and faults. Their timing still differs from run to run
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// Also submit this many plans of one task each
    #[arg(long, value_name = "N", default_value_t = 0,
          value_parser = clap::value_parser!(u32).range(..=100_000))]
    small_plans: u32,
}

impl Recording {
    fn load(&self) -> Load {
        let duration = Duration::from_secs(self.seconds);
        let Self { seed, small_plans, .. } = *self;
        Load { duration, time_scale: self.time_scale.into(), seed, small_plans }
    }
}

pub fn run(args: Args) -> Outcome {
    match args.step {
        Step::Run { dir, size, recording } => {
            let (program, record) = (env::current_exe()?, &recording.record);
            let _workspace =
                Workspace::claim(&dir, &[record, &dir.join("fleet.toml")]).or_bad_input()?;
            let run =
                recorder::run(&program, &dir, Layout::new(size.nodes), recording.load(), record);
            match unless_interrupted(run)?.transpose()? {
                Some(()) => verify(record, None, false),
                None => Ok(Exit::Interrupted),
            }
        }
        Step::Fleet(size) => print(&Layout::new(size.nodes).fleet_file()),
        Step::Contacts(size) => print(&Layout::new(size.nodes).contacts_file()),
        Step::Drive { nodes, recording } => {
            let drive = recorder::drive(&nodes, recording.load(), &recording.record);
            Ok(unless_interrupted(drive)?.transpose()?.map_or(Exit::Interrupted, |()| Exit::Done))
        }
        Step::Verify { record, faults, json } => verify(&record, faults.as_deref(), json),
    }
}

fn print(text: &str) -> Outcome {
    Stdout.write_all(text.as_bytes())?;
    Ok(Exit::Done)
}

fn verify(record: &Path, faults: Option<&Path>, json: bool) -> Outcome {
    let mut entries = record::read(record).or_bad_input()?;
    entries.extend(faults.map(record::read_faults).transpose().or_bad_input()?.unwrap_or_default());
    let report = check::check(&entries).or_bad_input()?;
    let text =
        if json { serde_json::to_string_pretty(&report)? + "\n" } else { report.to_string() };
    // A reader that has gone must not change the verdict.
    let _ = Stdout.write_all(text.as_bytes());
    Ok(if report.is_clean() { Exit::Done } else { Exit::Failed })
}
