use corvid_api::Action;

use crate::exit::Outcome;
use crate::planner::Connection;
use crate::planner::orders::{self, DryRun, Tasks};

/// Stop tasks from running
///
/// A result that exists, or that a cut-off node finishes meanwhile, can still be accepted. A retry that
/// this node has yet to hear of overrides the cancel, and `corvid status` then says so.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  corvid cancel sol-3
  corvid cancel sol-3 --prefix mesh/sol-3/rover-7/ --dry-run
  corvid cancel sol-3 'hazard/sol-3/rover-7/{0..4}'")]
pub struct Args {
    #[command(flatten)]
    tasks: Tasks,
    #[command(flatten)]
    preview: DryRun,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> Outcome {
    args.connection.run(async |client, output| {
        if args.preview.dry_run {
            return args.preview.show(client, output, &args.tasks, vec![Action::Cancel]).await;
        }
        orders::show(output, &args.tasks.order(client, Action::Cancel).await?, "cancelled")
    })
}
