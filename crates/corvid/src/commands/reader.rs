use crate::exit::Outcome;
use crate::planner::Connection;

/// Print a node's read-only credential
///
/// Whoever has it can see and fetch everything, but cannot put, submit, order or release.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  corvid reader > guest
  corvid console --credential guest")]
pub struct Args {
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> Outcome {
    args.connection.run(async |client, output| {
        let credential = client.reader().await?;
        output.show(&serde_json::json!({ "credential": credential }), |text| text.line(&credential))
    })
}
