use corvid_api::{PlanQuery, TakenOver};

use crate::exit::Outcome;
use crate::planner::Connection;

/// Make this node a plan's home
///
/// The plan's results are brought here, also those that are already accepted. Its other homes go on
/// getting them too. A fleet does this by itself when all of a plan's homes are overdue or retired.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  corvid takeover sol-3 && corvid wait sol-3 && corvid get --plan sol-3 -o results/")]
pub struct Args {
    /// The plan's name or id
    plan: String,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> Outcome {
    args.connection.run(async |client, output| {
        let TakenOver { plan } = client.take_over(&args.plan).await?;
        let status = client.status(&PlanQuery { plan, stale: true }).await?;
        output.view(&status, super::status::describe)
    })
}
