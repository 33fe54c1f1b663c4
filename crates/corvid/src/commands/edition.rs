use corvid_api::NameQuery;

use crate::exit::Outcome;
use crate::planner::Connection;

/// Run a gather now, on those of its inputs that are final and on this node
///
/// The result has a name of its own, and `get NAME --best` reads it. The gather itself still runs
/// when all its inputs have come.
#[derive(clap::Args)]
#[command(after_help = "Example:
  corvid edition map/sol-12 && corvid get map/sol-12 --best -o map.png")]
pub struct Args {
    /// The name of a task with `gather = true`
    name: String,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> Outcome {
    args.connection.run(async |client, output| {
        let edition = client.make_edition(&NameQuery { name: args.name, stale: true }).await?;
        if edition.withdrawn {
            output.note(format!("{} is withdrawn, as its full task is.", edition.name));
        }
        output.show(&edition, |text| text.line(format!("{} has {}", edition.name, edition.text)))
    })
}
