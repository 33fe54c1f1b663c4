use corvid_api::{KindVersion, ViewQuery, words};

use crate::exit::Outcome;
use crate::planner::output::Table;
use crate::planner::{Connection, Freshness};

const MOST_NAMED: usize = 4;

/// Show which nodes have each version of each kind's program
///
/// It lists the versions in this node's fleet file, and the last word of each node that may run them.
/// Ask a lander, since a rover may hear only of the nodes around it.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  corvid kinds
  corvid kinds --json")]
pub struct Args {
    #[command(flatten)]
    freshness: Freshness,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> Outcome {
    args.connection.run(async |client, output| {
        let view = client.kinds(&ViewQuery { stale: args.freshness.stale }).await?;
        output.view(&view, |text, versions| list(text, versions))
    })
}

fn list(text: &mut Table, versions: &[KindVersion]) {
    let or_dash = |text: String| if text.is_empty() { "-".to_owned() } else { text };
    let some = |nodes: &[String]| or_dash(words::some_of(nodes.iter(), MOST_NAMED));
    text.row(["KIND", "VERSION", "READY ON", "NOT ON", "NO WORD FROM"]);
    for KindVersion { kind, version, latest, ready, lacking, unheard, .. } in versions {
        let version = or_dash(version.clone()) + if *latest { "" } else { " (earlier)" };
        text.row([kind, &version, &some(ready), &some(lacking), &some(unheard)]);
    }
    for it in versions.iter().filter_map(|it| it.varying.as_ref()) {
        text.line(&it.text);
    }
}
