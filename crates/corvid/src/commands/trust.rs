use corvid_api::{Ruling, SetTrust};

use crate::exit::Outcome;
use crate::planner::Connection;

/// Trust a node's results again, as after a repair
///
/// Its checks so far are forgotten, and its results are no longer in doubt. So first `withdraw
/// --ran-on` those that may be wrong. Flags stay.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  corvid trust rover-7
  corvid trust rover-7 --always")]
pub struct Args {
    #[arg(value_name = "NODE")]
    name: String,
    /// Whatever later checks show
    #[arg(long)]
    always: bool,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> Outcome {
    let trust = if args.always { Ruling::Always } else { Ruling::ByChecks };
    rule(args.connection, SetTrust { node: args.name, trust })
}

pub fn rule(connection: Connection, order: SetTrust) -> Outcome {
    let standing = match order.trust {
        Ruling::ByChecks => "trusted, unless new checks find it faulty",
        Ruling::Always => "trusted, whatever checks show",
        Ruling::Never => "distrusted, and takes only work that no other node can",
    };
    connection.run(async |client, output| {
        client.set_trust(&order).await?;
        let exit =
            output.show(&order, |text| text.line(format!("{} is {standing}", order.node)))?;
        output.note("Other nodes follow the order once they hear of it.");
        Ok(exit)
    })
}
