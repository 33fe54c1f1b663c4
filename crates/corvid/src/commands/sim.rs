use std::fs::File;
use std::io::Write;
use std::path::PathBuf;

use anyhow::Context;
use corvid_core::time::HOUR;
use corvid_formats::Scenario;
use corvid_sim::{Options, Simulation};
use indicatif::{ProgressBar, ProgressStyle};

use crate::exit::{Exit, OrBadInput, Outcome};
use crate::print::Stdout;

/// Plays a scenario in one deterministic process, at full data size, and audits it
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  corvid sim basin/scenario.toml --report report.json
  corvid sim basin/scenario.toml --html trial.html
  corvid sim basin/scenario.toml --policy local --seed 7")]
pub struct Args {
    scenario: PathBuf,
    /// Write the full report here, as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Write the report and the console's views here, as one web page
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Write where and when each task ran, and why it was late, as CSV
    #[arg(long, value_name = "FILE")]
    journeys: Option<PathBuf>,
    /// How nodes choose what to run, move and claim
    #[arg(long, value_name = "NAME", default_value = corvid_policy::DEFAULT)]
    policy: String,
    /// Use this seed in place of the scenario's
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Use this many threads, not one for each core. The report is the same
    #[arg(long, short, value_name = "N")]
    jobs: Option<usize>,
    /// Print the report as JSON instead of a summary
    #[arg(long)]
    json: bool,
    /// Print every event and effect of these nodes on standard error
    #[arg(long, value_name = "NODE", value_delimiter = ',')]
    trace: Vec<String>,
    /// Print a hash of every step of every node on standard error, to show that two programs act alike
    #[arg(long)]
    step_hash: bool,
}

pub fn run(args: Args) -> Outcome {
    crate::allocator::prefer_speed();
    let mut scenario = Scenario::read(&args.scenario).or_bad_input()?;
    scenario.seed = args.seed.unwrap_or(scenario.seed);
    for warning in &scenario.warnings {
        note!("warning: {warning}");
    }
    let duration = scenario.duration;
    rayon::ThreadPoolBuilder::new().num_threads(args.jobs.unwrap_or(0)).build_global()?;
    let parallel = args.jobs != Some(1);
    let Args { policy, trace, step_hash: hash_steps, .. } = args;
    let options = Options { policy, trace, parallel, hash_steps, ..Options::default() };
    let mut simulation = Simulation::new(scenario, options).or_bad_input()?;
    // A path that cannot be written should not cost the user a whole run.
    let create = |path| File::create(path).with_context(|| format!("cannot write {path:?}"));
    let file = args.report.as_ref().map(create).transpose().or_bad_input()?;
    let page = args.html.as_ref().map(create).transpose().or_bad_input()?;
    let journeys = args.journeys.as_ref().map(create).transpose().or_bad_input()?;

    let style = ProgressStyle::with_template("{wide_bar} {pos}/{len} mission hours, {eta} left")?;
    let bar = ProgressBar::new(duration.div_ceil(HOUR)).with_style(style);
    simulation.run_showing(duration, |now| bar.set_position(now / HOUR))?;
    let page = page.map(|file| (file, simulation.audit().chronicle(simulation.scenario(), 1)));
    let step_hash = simulation.step_hash();
    if let Some(file) = journeys {
        let (mut table, mut written) = (csv::Writer::from_writer(file), Ok(()));
        simulation.audit().journeys(|row| {
            if written.is_ok() {
                written = table.serialize(row);
            }
        });
        written?;
        table.flush()?;
    }
    let report = simulation.finish()?;
    bar.finish_and_clear();
    step_hash.inspect(|hash| note!("step hash: {hash:016x}"));

    let json = serde_json::to_string_pretty(&report)?;
    if let Some(file) = file {
        writeln!(&file, "{json}")?;
    }
    if let Some((mut file, chronicle)) = page {
        let title = format!("Simulation of {}", args.scenario.display());
        file.write_all(corvid_console::standalone(&title, &report, &chronicle)?.as_bytes())?;
    }
    writeln!(Stdout, "{}", if args.json { json } else { report.to_string() })?;
    Ok(if report.is_clean() { Exit::Done } else { Exit::Failed })
}
