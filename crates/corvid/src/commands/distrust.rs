use corvid_api::{Ruling, SetTrust};

use crate::exit::Outcome;
use crate::planner::Connection;

/// Treat a node as one that computes wrongly, until `trust`
///
/// It takes only work that no other node can, and what it makes from now on is in doubt. For its
/// earlier results, use `withdraw --ran-on` and `redo --ran-on`.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  corvid distrust rover-7")]
pub struct Args {
    #[arg(value_name = "NODE")]
    name: String,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> Outcome {
    super::trust::rule(args.connection, SetTrust { node: args.name, trust: Ruling::Never })
}
