//! `corvid try`

mod bench;
mod upstream;

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use corvid_api::Content;
use corvid_core::pack::Blob;
use corvid_core::time::Millis;
use corvid_formats::values::{show_duration, show_size};
use corvid_formats::{Source, parse_fleet, read_plan};
use serde::Serialize;

use self::bench::{Bench, Stored};
use crate::exit::{Exit, OrBadInput, Outcome};
use crate::interrupt::unless_interrupted;
use crate::planner::drafts::Drafts;
use crate::planner::output::{Output, printable};
use crate::planner::{self, Connection};

/// A zip archive tells the time to within this.
const RUNS_APART: Duration = Duration::from_secs(2);

/// Run one task of a plan's file here, in the sandbox that nodes use
///
/// Nothing is submitted, so no name is spent. The program and its bundle are taken from beside the fleet
/// file, as `init` would. It starts whatever the task's `when` says. Exits 1, with its log, if it fails.
/// Inputs that the plan makes, and that are not at hand, are made first. It runs twice, and tells where
/// the outputs differ, what the program logged, and what the sandbox refused it.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  corvid try sol-3.toml class/rover-7/0 --inputs samples/ -o class.json
  corvid try sol-3.toml mesh/rover-7/0 --fleet next/fleet.toml --node basin/nodes/lander-1")]
pub struct Args {
    /// The plan: TOML, JSON or CSV
    plan: PathBuf,
    /// The task's name
    task: String,
    /// The fleet file that you give to `init`
    #[arg(long, value_name = "FILE", default_value = "fleet.toml")]
    fleet: PathBuf,
    /// A folder that has inputs at their names. The others are read from the node
    #[arg(long, value_name = "FOLDER")]
    inputs: Option<PathBuf>,
    /// Where to write the output, in place of any file that is there
    #[arg(short, long, value_name = "PATH")]
    out: Option<PathBuf>,
    /// How long to wait for an input that is on other nodes. A gather does without those
    #[arg(long, default_value = "30s", value_parser = planner::duration)]
    timeout: Millis,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Serialize)]
struct Report {
    hash: String,
    size: u64,
    runtime_s: f64,
    /// Where the second run gave other bytes.
    differences: Vec<String>,
}

pub fn run(args: Args) -> Outcome {
    let output = Output::new(args.connection.json);
    let scratch = tempfile::Builder::new().prefix("corvid-try-").tempdir()?;
    let ended = unless_interrupted(try_task(&args, output, scratch.path()))?;
    ended.unwrap_or(Ok(Exit::Interrupted)).map_err(|error| output.failure(error))
}

async fn try_task(args: &Args, output: Output, scratch: &Path) -> Outcome {
    let source = Source::read(&args.fleet).or_bad_input()?;
    let fleet = parse_fleet(&source).or_bad_input()?;
    let plan = read_plan(&args.plan, &fleet).or_bad_input()?;
    let task = plan.producer(&args.task).or(plan.outputs_of(&args.task).first().copied());
    let task =
        task.with_context(|| format!("the plan has no task {:?}", args.task)).or_bad_input()?;
    let mut bench = Bench::new(source, fleet, output, scratch);
    let runs = upstream::run_up_to(args, &plan, task, &mut bench).await?;
    let Some(last) = runs.last().filter(|it| it.job.task.index == task) else {
        if let Some(out) = args.out.as_ref().filter(|it| it.symlink_metadata().is_ok()) {
            anyhow::bail!("{} would be empty, so {} is not its output", args.task, out.display());
        }
        return output.show(&serde_json::json!({"empty": true}), |_| {});
    };
    keep(args, &last.made)?;

    // One task of a block stands for the others.
    let (mut blocks, mut differences) = (BTreeSet::new(), Vec::new());
    for run in
        runs.iter().rev().filter(|it| blocks.insert(plan.block(it.job.task.index).tasks.start))
    {
        tokio::time::sleep(RUNS_APART.saturating_sub(run.began.elapsed())).await;
        let found = differences_between(&run.made, &bench.run_again(run).await?)?;
        let name = &run.job.name;
        if !found.is_empty() {
            output.note(format!(
                "A second run of {name} gave other bytes, for which nodes would flag it:"
            ));
            for it in &found {
                output.note(format!("  {}", printable(it)));
            }
        }
        let is_upstream = run.job.task.index != task;
        differences.extend(
            found.into_iter().map(|it| if is_upstream { format!("{name}: {it}") } else { it }),
        );
    }
    let (Blob { hash, size, .. }, job, runtime_s) =
        (last.made.0, &last.job, last.took.as_secs_f64());
    output.show(&Report { hash: hash.to_string(), size, runtime_s, differences }, |text| {
        text.field("runtime", format!("{runtime_s:.2}s; estimated {}", show_duration(job.runtime)));
        text.field(
            "output",
            format!("{}; estimated {}", show_size(size), show_size(job.output_bytes)),
        );
        text.field("hash", hash);
    })
}

fn differences_between(first: &Stored, second: &Stored) -> io::Result<Vec<String>> {
    let are_folders = first.0.tree && second.0.tree;
    let found =
        corvid_tree::differences(File::open(&first.1)?, File::open(&second.1)?, are_folders)?;
    let is_of_other_sort = found.is_empty() && first.0 != second.0;
    Ok(if is_of_other_sort { vec!["the output is a folder in only one".into()] } else { found })
}

fn keep(args: &Args, &(Blob { hash, size, tree }, ref path): &Stored) -> anyhow::Result<()> {
    let Some(out) = &args.out else { return Ok(()) };
    let mut drafts = Drafts::default();
    let mut draft = drafts.begin(out)?;
    io::copy(&mut File::open(path)?, &mut draft.file)?;
    draft.file.flush()?;
    let content = Content {
        hash: hash.to_string(),
        size,
        tree,
        state: corvid_api::State::Local,
        empty: false,
        provisional: true,
        withdrawn: false,
        flagged: false,
        uncompared: false,
        in_doubt: false,
        revised: false,
        outdated: false,
    };
    drafts.finish(draft, &content, true)?;
    drafts.publish()
}
