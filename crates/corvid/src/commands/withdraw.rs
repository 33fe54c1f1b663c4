use corvid_api::Action;

use crate::exit::Outcome;
use crate::planner::Connection;
use crate::planner::orders::{self, Tasks};

/// Mark results, and all that was built on them, as not to be used
///
/// This cannot be undone. The results stay accepted, and `get --withdrawn` still reads them. `corvid
/// redo` does the work again under new names.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  corvid withdraw sol-3 --prefix mesh/ --reason 'wrong calibration' --successor sol-3b")]
pub struct Args {
    #[command(flatten)]
    tasks: Tasks,
    /// Shown to whoever tries to read them
    #[arg(long)]
    reason: String,
    /// The plan or dataset to use instead
    #[arg(long)]
    successor: Option<String>,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> Outcome {
    args.connection.run(async |client, output| {
        let action = Action::Withdraw { reason: args.reason, successor: args.successor };
        let ordered = args.tasks.order(client, action).await?;
        let query = corvid_api::PlanQuery { plan: ordered.plan.clone(), stale: true };
        for part in client.revisions(&query).await.into_iter().flat_map(|view| view.answer.parts) {
            if part.plan != ordered.plan && !part.tag.is_empty() {
                output
                    .note(format!("The results of the revision {0} are not withdrawn, and `--latest` reads them. To \
                     withdraw those, name {0} as the plan.", part.name));
            }
        }
        orders::show(output, &ordered, "withdrew")
    })
}
