use std::path::PathBuf;

use corvid_api::{Outlook, PlanQuery, ReviseQuery, Revised, Submitted, words};
use serde::Serialize;

use crate::exit::Outcome;
use crate::planner::output::Output;
use crate::planner::{self, Connection};

/// Hand a plan to a node
///
/// It returns once the plan is fsynced there. Submitting the same plan again changes no task, and on
/// another node it makes that node a home too.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  corvid submit sol-3.toml
  corvid submit sol-3.toml --revises sol-3 --dry-run
  corvid submit tasks.csv --json | jq -r .plan")]
pub struct Args {
    /// The plan: a .toml, .json or .csv file
    file: PathBuf,
    /// Correct this plan: run only the tasks that differ or have failed, and what is built on them
    #[arg(long, value_name = "PLAN")]
    revises: Option<String>,
    /// With --revises: only tell what would run
    #[arg(long, requires = "revises")]
    dry_run: bool,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Serialize)]
struct Receipt<'a> {
    #[serde(flatten)]
    submitted: &'a Submitted,
    #[serde(skip_serializing_if = "Option::is_none")]
    outlook: Option<Outlook>,
}

pub fn run(args: Args) -> Outcome {
    args.connection.run(async |client, output| {
        let file = args.file.to_string_lossy();
        let text = planner::read_text(&args.file)?;
        if let Some(plan) = args.revises {
            let query = ReviseQuery { plan, file: file.into() };
            let revised = match args.dry_run {
                true => client.preview_revision(&query, text).await?,
                false => client.revise(&query, text).await?,
            };
            return show_revised(output, &revised);
        }
        let submitted = client.submit(&file, text).await?;
        // The plan is taken by now, so a failure to get its outlook must not read as a refusal.
        let query = PlanQuery { plan: submitted.plan.clone(), stale: true };
        let outlook = client.outlook(&query).await.ok().map(|view| view.answer);
        show_with(output, &Receipt { submitted: &submitted, outlook })
    })
}

fn show_revised(output: Output, revised: &Revised) -> Outcome {
    for warning in &revised.warnings {
        output.note(format!("warning: {warning}"));
    }
    output.show(revised, |text| match &revised.revision {
        Some(Submitted { name, plan, .. }) => {
            text.line(format!("submitted {name} as plan {plan}, with {}", revised.text))
        }
        None => text.line(format!("{}; nothing was changed", revised.text)),
    })
}

pub fn show(output: Output, submitted: &Submitted) -> Outcome {
    show_with(output, &Receipt { submitted, outlook: None })
}

fn show_with(output: Output, receipt @ Receipt { submitted, outlook }: &Receipt) -> Outcome {
    for warning in &submitted.warnings {
        output.note(format!("warning: {warning}"));
    }
    let exit = output.show(receipt, |text| {
        let what = if submitted.known_before { "already submitted:" } else { "submitted" };
        let tasks = words::count(submitted.tasks, "task");
        text.line(format!("{what} {} as plan {}, with {tasks}", submitted.name, submitted.plan));
    })?;
    // Scripts cut the plan's id out of the one line on stdout.
    for (label, text) in outlook.iter().flat_map(|it| planner::outlook::lines(it, &[])) {
        output.note(format!("{label}: {text}"));
    }
    Ok(exit)
}
