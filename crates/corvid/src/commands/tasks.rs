use clap::builder::{PossibleValuesParser, TypedValueParser};
use corvid_api::{TaskState, TasksQuery, limits};

use crate::exit::{Exit, Outcome};
use crate::planner::{Connection, Freshness, output};

/// List a plan's tasks
#[derive(clap::Args)]
#[command(after_help = "Examples:
  corvid tasks sol-3 --state failed
  corvid tasks sol-3 --prefix hazard/sol-3/rover-7/")]
pub struct Args {
    /// The plan's name or id
    plan: String,
    /// Only tasks whose names start with this
    #[arg(long)]
    prefix: Option<String>,
    /// Only tasks in this state
    #[arg(long, value_parser = state())]
    state: Option<TaskState>,
    /// Only tasks that this node holds
    #[arg(long, value_name = "NODE")]
    holder: Option<String>,
    /// Only tasks whose result this node alone made
    #[arg(long, value_name = "NODE")]
    ran_on: Option<String>,
    /// Only waiting tasks that depend on a failed or cancelled one, or on a lost input
    #[arg(long)]
    stuck: bool,
    #[command(flatten)]
    freshness: Freshness,
    #[command(flatten)]
    connection: Connection,
}

fn state() -> impl TypedValueParser<Value = TaskState> {
    PossibleValuesParser::new(TaskState::ALL.map(TaskState::as_str))
        .try_map(|name| serde_json::from_value(name.into()))
}

pub fn run(args: Args) -> Outcome {
    let query = TasksQuery {
        plan: args.plan,
        prefix: args.prefix.unwrap_or_default(),
        state: args.state,
        holder: args.holder,
        ran_on: args.ran_on,
        stuck: args.stuck.then_some(true),
        latest: false,
        name: None,
        open_to: None,
        after: None,
        limit: Some(limits::ITEMS),
        stale: args.freshness.stale,
    };
    args.connection.run(async |client, output| {
        let page = async |after| client.tasks(&TasksQuery { after, ..query.clone() }).await;
        let heading = &["TASK", "STATE", "PRIORITY", "DUE", "HELD BY"];
        output
            .listing(heading, page, |text, task| {
                let state = output::marks([
                    (true, if task.running { "running" } else { task.state.as_str() }),
                    (task.empty == Some(true), "empty"),
                    (task.replaced, "replaced"),
                    (task.outdated.is_some(), "outdated"),
                    (task.lost, "lost"),
                    (task.flagged, "flagged"),
                    (task.in_doubt, "in doubt"),
                    (task.withdrawn, "withdrawn"),
                    (task.cancelled && task.state != TaskState::Cancelled, "cancelled"),
                    (task.overridden, "overridden"),
                ]);
                let open =
                    matches!(task.state, TaskState::Waiting | TaskState::Local | TaskState::Saved);
                let holder = task.holder.as_ref().filter(|_| open);
                let holder = holder.map_or("-".to_owned(), ToString::to_string);
                let due = if open { output::due(task.due_in_s) } else { "-".to_owned() };
                let priority = task.priority.to_string();
                text.row([&task.name, &state, &priority, &due, &holder]);
            })
            .await?;
        Ok(Exit::Done)
    })
}
