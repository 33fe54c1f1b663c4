use corvid_api::Redo;

use crate::exit::Outcome;
use crate::planner::Connection;
use crate::planner::orders::Results;

/// Run tasks again as a new plan, with all in their plan that was built on them
///
/// This replaces results that were withdrawn, and tasks whose runs disagree. The new outputs have
/// the old names under NEW/. They are made by the programs that the node's fleet file names now.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  corvid redo sol-3 --prefix mesh/ --as sol-3b
  corvid redo sol-3 mesh/sol-3/rover-7/0/4 --as sol-3c
  corvid redo sol-3 --ran-on rover-7 --as sol-3d
  corvid redo maps --as maps-b --reading sol-3b")]
pub struct Args {
    #[command(flatten)]
    results: Results,
    /// The new plan's name, and the start of its outputs' names
    #[arg(long = "as", value_name = "NEW")]
    name: String,
    /// Read the outputs of this earlier redo of another plan in place of the old ones; can be repeated
    #[arg(long, value_name = "REDO")]
    reading: Vec<String>,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> Outcome {
    args.connection.run(async |client, output| {
        let redo =
            Redo { tasks: args.results.selection()?, name: args.name, reading: args.reading };
        super::submit::show(output, &client.redo(&args.results.tasks.plan, &redo).await?)
    })
}
