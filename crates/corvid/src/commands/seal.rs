use corvid_api::{Seal, words};

use crate::exit::Outcome;
use crate::planner::Connection;

/// Declare that nothing more will be put under a prefix
///
/// Ask the node on which the data was put. This cannot be undone. Tasks that need any other name
/// under the prefix are skipped, and tasks with `gather = true` run without it. The names are
/// stored as the dataset PREFIX.sealed.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  corvid seal raw/rover-7/sol-3/ --count 212
  corvid seal raw/rover-7/sol-4/ --empty    the rover took no frames")]
pub struct Args {
    /// It ends in /
    prefix: String,
    /// How many datasets were put under it on this node. It is refused unless the node knows of
    /// just so many, and then waits for no other node
    #[arg(long, value_name = "N", conflicts_with = "partial")]
    count: Option<u32>,
    /// Seal it even if this node has never had anything under it
    #[arg(long)]
    empty: bool,
    /// Do not wait for peers to tell this node of names that its disk may have lost
    #[arg(long)]
    partial: bool,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> Outcome {
    let Args { prefix, count, empty, partial, connection } = args;
    let seal = Seal { prefix, empty, partial, count };
    connection.run(async |client, output| {
        let sealed = client.seal(&seal).await?;
        let (prefix, datasets) = (&seal.prefix, words::count(sealed.datasets, "dataset"));
        let line = format!("sealed {prefix} with {datasets}, listed in {}", sealed.list.name);
        output.show(&sealed, |text| text.line(line))
    })
}
