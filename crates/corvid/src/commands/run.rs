use std::io::{self, IsTerminal, Write};
use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Context, ensure};
use clap::builder::PossibleValuesParser;
use corvid_core::time::Millis;
use corvid_formats::Scenario;
use corvid_harness::rehearsal::{self, Progress, Rehearsal};
use corvid_harness::{Workspace, hours_and_minutes};
use indicatif::{ProgressBar, ProgressStyle};
use tokio::signal::unix::{SignalKind, signal};

use crate::exit::{Exit, OrBadInput, Outcome};
use crate::interrupt::unless_interrupted;

/// How many lines of progress go to a standard error that is not a terminal.
const PROGRESS_LINES: u64 = 20;

/// Play a scenario on real processes behind the link emulator, and audit it
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  corvid run basin/scenario.toml --dir /var/tmp/basin --report report.json
  corvid run basin/scenario.toml --dir /var/tmp/basin --report slow.json --time-scale 10")]
pub struct Args {
    scenario: PathBuf,
    /// Where the nodes keep their files: a new or empty folder, or that of an earlier run
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    reports: Reports,
    /// How nodes choose what to run, move and claim
    #[arg(long, value_name = "NAME", default_value = corvid_policy::DEFAULT,
          value_parser = PossibleValuesParser::new(corvid_policy::NAMES))]
    policy: String,
    /// Use this seed in place of the scenario's
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Mission seconds in a real second, in place of the scenario's
    #[arg(long, value_name = "N")]
    time_scale: Option<f64>,
    /// How many bytes each byte of a dataset stands for, in place of the scenario's
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..=1_000_000_000))]
    data_scale: Option<u64>,
}

/// Where the outcome of a rehearsal goes, besides the terminal.
#[derive(clap::Args)]
pub struct Reports {
    /// Write the full report here, as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Write the report and the console's views here, as one web page
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
}

pub fn run(args: Args) -> Outcome {
    let scenario = read_scenario(&args).or_bad_input()?;
    let reports = args.reports.check(&args.dir).or_bad_input()?;
    Rehearsal::check(&scenario, &args.dir).or_bad_input()?;
    let workspace = Workspace::hold(&args.dir, &reports).or_bad_input()?;
    let (nodes, duration) = (scenario.fleet.nodes.len(), scenario.duration);
    let real_s = duration as f64 / 1e3 / scenario.time_scale;
    let rehearsal = Rehearsal::prepare(scenario, &workspace).or_bad_input()?;
    for warning in rehearsal.warnings() {
        note!("warning: {warning}");
    }
    note!("Playing {} on {nodes} processes, for {real_s:.0} s", args.scenario.display());

    let (program, show) = (env::current_exe()?, progress(duration)?);
    let rehearsal = async {
        let mut told = signal(SignalKind::user_defined1())?;
        let enough = async { _ = told.recv().await };
        let tell = |news: &str| note!("{news}");
        anyhow::Ok(rehearsal.play(program, Some(args.policy), show, tell, enough).await?)
    };
    let Some(outcome) = unless_interrupted(rehearsal)?.transpose()? else {
        note!("Interrupted. Every node has been stopped, and no report was written.");
        return Ok(Exit::Interrupted);
    };
    args.reports.publish(&args.scenario, &outcome)
}

impl Reports {
    /// Returns the files, if they can be written once `dir` has been made.
    pub fn check(&self, dir: &Path) -> anyhow::Result<Vec<&Path>> {
        let paths = self.html.iter().chain(&self.report).map(PathBuf::as_path);
        paths.map(|path| check_report_path(path, dir).map(|()| path)).collect()
    }

    pub fn publish(&self, scenario: &Path, outcome: &rehearsal::Outcome) -> Outcome {
        let json = serde_json::to_string_pretty(outcome)? + "\n";
        let write = |path: &PathBuf| {
            fs::write(path, json).with_context(|| format!("cannot write {}", path.display()))
        };
        let written = self.report.as_ref().map_or(Ok(()), write);
        // A reader that has gone must not change the verdict.
        let _ = writeln!(io::stdout(), "{outcome}");
        written?;
        if let Some(path) = &self.html {
            let title = format!("Rehearsal of {}", scenario.display());
            let page = corvid_console::standalone(&title, outcome, &outcome.chronicle)?;
            fs::write(path, page).with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(if outcome.is_well() { Exit::Done } else { Exit::Failed })
    }
}

fn read_scenario(args: &Args) -> anyhow::Result<Scenario> {
    let mut scenario = Scenario::read(&args.scenario)?;
    scenario.seed = args.seed.unwrap_or(scenario.seed);
    scenario.time_scale = args.time_scale.unwrap_or(scenario.time_scale);
    scenario.data_scale = args.data_scale.unwrap_or(scenario.data_scale);
    ensure!(
        (0.001..=1e6).contains(&scenario.time_scale),
        "--time-scale must be from 0.001 to 1000000"
    );
    Ok(scenario)
}

/// A path that cannot be written should not cost the user a whole run.
fn check_report_path(report: &Path, dir: &Path) -> anyhow::Result<()> {
    let path = std::path::absolute(report)?;
    let folder = path.parent().unwrap_or(&path);
    let writable = if path.exists() {
        fs::File::options().append(true).open(&path).map(drop)
    } else if folder == std::path::absolute(dir)? {
        Ok(())
    } else {
        tempfile::tempfile_in(folder).map(drop)
    };
    writable.with_context(|| format!("cannot write {}", report.display()))
}

pub fn progress(duration: Millis) -> anyhow::Result<impl FnMut(Progress)> {
    let style = ProgressStyle::with_template("{bar:20} {msg}")?;
    let (bar, mut lines) = (ProgressBar::new(duration).with_style(style), 0);
    Ok(move |Progress { now, nodes_up, raw_items, tasks, results }| {
        let [now_text, end] = [now, duration].map(hours_and_minutes);
        // One of several machines reads results of plans that it did not submit.
        let of = if results <= tasks { format!(" of {tasks}") } else { String::new() };
        let line = format!(
            "{now_text} of {end}  {nodes_up} nodes up, {raw_items} raw items, \
             {results}{of} tasks accepted"
        );
        if io::stderr().is_terminal() {
            bar.set_position(now);
            bar.set_message(line);
        } else if now * PROGRESS_LINES >= (lines + 1) * duration {
            lines = now * PROGRESS_LINES / duration.max(1);
            // A reader that has seen enough must not end the run.
            let _ = writeln!(io::stderr(), "{line}");
        }
    })
}
