use std::io::Write;
use std::path::PathBuf;

use anyhow::anyhow;
use corvid_audit::ceiling::{Ceiling, Workload};
use corvid_formats::Scenario;

use crate::exit::{Exit, OrBadInput, Outcome};
use crate::print::Stdout;

/// Check a scenario, and print the most that any scheduler could achieve in it, as JSON
#[derive(clap::Args)]
pub struct Args {
    /// The scenario.toml
    scenario: PathBuf,
    /// Print the input of tools/roofline.py instead, which also counts slots and link volumes
    #[arg(long)]
    workload: bool,
    /// Count only the outputs that name this node under `deliver`, when they arrive there
    #[arg(long, value_name = "NODE")]
    delivered_to: Option<String>,
}

#[derive(serde::Serialize)]
struct Summary {
    nodes: usize,
    tasks: u32,
    #[serde(flatten)]
    ceiling: Ceiling,
}

pub fn run(args: Args) -> Outcome {
    let scenario = Scenario::read(&args.scenario).or_bad_input()?;
    for warning in &scenario.warnings {
        note!("warning: {warning}");
    }
    let (nodes, tasks) = (scenario.fleet.nodes.len(), scenario.all_tasks().task_count());
    let ceiling = match &args.delivered_to {
        Some(name) => {
            let unknown =
                || Exit::BadInput.because(anyhow!("--delivered-to: unknown node {name:?}"));
            Ceiling::of_deliveries(&scenario, scenario.fleet.find(name).ok_or_else(unknown)?)
        }
        None => Ceiling::of(&scenario),
    };
    let json = match args.workload {
        true => serde_json::to_string(&Workload::of(&scenario, &ceiling))?,
        false => serde_json::to_string(&Summary { nodes, tasks, ceiling })?,
    };
    writeln!(Stdout, "{json}")?;
    Ok(Exit::Done)
}
