use corvid_api::LineageQuery;

use crate::exit::{Exit, Outcome};
use crate::planner::{Connection, Freshness, output};

/// Show which inputs, program and node made a result
///
/// Hashes travel with the result. If that is on other nodes, they are left out and it exits 3.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  corvid lineage hazard/sol-3/rover-7/0")]
pub struct Args {
    /// The name of a result
    name: String,
    #[command(flatten)]
    freshness: Freshness,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> Outcome {
    let query = LineageQuery { name: args.name, elsewhere: true, stale: args.freshness.stale };
    args.connection.run(async |client, output| {
        let view = client.lineage(&query).await?;
        output.view(&view, |text, lineage| {
            text.field("result", &query.name);
            match &lineage.dataset {
                Some(dataset) => {
                    text.field("hash", &dataset.hash);
                    text.field("state", output::standing(dataset));
                    text.field("made", output::made(dataset));
                }
                None => {
                    text.field("state", format!("{}, not on this node", lineage.state.as_str()))
                }
            }
            text.field("plan", &lineage.plan);
            text.field("program", format!("{} {}", lineage.kind, lineage.kind_version));
            if !lineage.args.is_empty() {
                text.field("args", format!("{:?}", lineage.args));
            }
            text.field("ran on", format!("{} (run {})", lineage.node, lineage.run));
            for input in &lineage.inputs {
                text.row([
                    "input",
                    &input.name,
                    input.hash.as_ref().map_or("", |hash| &hash[..12]),
                ]);
            }
        })?;
        Ok(if view.answer.dataset.is_some() { Exit::Done } else { Exit::NotYet })
    })
}
