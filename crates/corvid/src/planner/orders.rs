//! Giving an order about some of a plan's tasks.

use corvid_api::{Action, Client, Order, Ordered, PlanQuery, RanOn, Selection, Supposed, words};

use super::outlook;
use super::output::Output;
use crate::exit::Outcome;

#[derive(clap::Args)]
pub struct Tasks {
    /// The plan's name or id. Only cancel, retry and amend take several repeats: NAME-3..5, NAME-3.. or, from now on, NAME
    pub plan: String,
    /// Only these tasks; a range such as {0..9} stands for several [default: all]
    #[arg(value_name = "TASK")]
    names: Vec<String>,
    /// Only tasks whose names start with this
    #[arg(long, conflicts_with = "names", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    prefix: Option<String>,
}

impl Tasks {
    pub fn selection(&self) -> anyhow::Result<Selection> {
        Ok(match &self.prefix {
            Some(prefix) => Selection::Prefix(prefix.clone()),
            None if self.names.is_empty() => Selection::All,
            None => Selection::Names(super::expand(&self.names)?),
        })
    }

    pub async fn order(&self, client: &Client, action: Action) -> anyhow::Result<Ordered> {
        Ok(client.order(&self.plan, &Order { tasks: self.selection()?, action }).await?)
    }
}

/// The same for a command that can also choose by where they ran.
#[derive(clap::Args)]
pub struct Results {
    #[command(flatten)]
    pub tasks: Tasks,
    /// Only the results that this node alone made, as `tasks --ran-on` lists them now
    #[arg(long, value_name = "NODE", conflicts_with = "names")]
    ran_on: Option<String>,
}

impl Results {
    pub fn selection(&self) -> anyhow::Result<Selection> {
        let Some(node) = self.ran_on.clone() else { return self.tasks.selection() };
        Ok(Selection::RanOn(RanOn { node, prefix: self.tasks.prefix.clone().unwrap_or_default() }))
    }
}

/// The options of a command whose orders can be asked about first.
#[derive(clap::Args)]
pub struct DryRun {
    /// Only tell what this would do to the outlook of the plan, and of other plans
    #[arg(long)]
    pub dry_run: bool,
    /// With --dry-run: answer even if the node has not synced with another since it started
    #[arg(long, requires = "dry_run")]
    stale: bool,
}

impl DryRun {
    pub async fn show(
        &self,
        client: &Client,
        output: Output,
        tasks: &Tasks,
        actions: Vec<Action>,
    ) -> Outcome {
        let query = PlanQuery { plan: tasks.plan.clone(), stale: self.stale };
        let supposed = Supposed { tasks: tasks.selection()?, actions };
        output.view(&client.preview_orders(&query, &supposed).await?, |text, preview| {
            let tasks = words::count(preview.tasks, "task");
            text.field("would change", format!("{tasks} of {}; nothing was changed", preview.name));
            text.field("as it is", preview.before.total);
            let lines = outlook::lines(&preview.outlook, &preview.others);
            for (label, line) in lines {
                text.field(&label, line);
            }
        })
    }
}

pub fn show(output: Output, ordered: &Ordered, what: &str) -> Outcome {
    let tasks = words::count(ordered.tasks, "task");
    output.show(ordered, |text| {
        text.line(format!("{what} {tasks} of plan {}", ordered.plan));
        for repeats in &ordered.left_out {
            text.line(format!(
                "but not of {repeats}: that time is over, so submit those as a plan"
            ));
        }
    })?;
    if ordered.marked > 0 {
        output.note(format!(
            "{} more have a result or are skipped. For them the order matters only if they have to \
             run after all.",
            ordered.marked
        ));
    }
    if ordered.too_late > 0 {
        output.note(format!("{} more had been accepted already.", ordered.too_late));
    }
    output.note("Other nodes follow the order once they hear of it.");
    Ok(crate::exit::Exit::Done)
}
