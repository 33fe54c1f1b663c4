use corvid_api::{Binding, Dataset, Elsewhere, Lookup, TaskState, words};

use crate::exit::{Exit, Outcome};
use crate::planner::{self, Connection, Freshness, output};

const ABSENT: &str = "not on this node";

/// Show which nodes keep a dataset, or the retired node that it was lost with
///
/// There is a row for each pack that has it. For a dataset that this node has no copy of, it shows
/// what the plans tell, and exits 3.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  corvid where maps/basin-dem
  corvid where 'raw/rover-7/sol-3/0/{0..9}'")]
pub struct Args {
    /// Dataset names; a range such as {0..9} stands for several
    #[arg(required = true, value_name = "NAME")]
    names: Vec<String>,
    #[command(flatten)]
    freshness: Freshness,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> Outcome {
    args.connection.run(async |client, output| {
        let lookup = Lookup { names: planner::expand(&args.names)?, stale: args.freshness.stale };
        let view = client.lookup(&lookup).await?;
        output.view(&view, |text, bindings| {
            text.row(["NAME", "HASH", "STATE", "KEPT BY"]);
            for Binding { name, datasets, elsewhere } in bindings {
                if datasets.is_empty() {
                    let [state, nodes] =
                        elsewhere.as_ref().map_or([ABSENT, "-"].map(Into::into), describe);
                    text.row([name, "-", &state, &nodes]);
                }
                for dataset in datasets {
                    for pack in &dataset.packs {
                        let state =
                            output::standing(&Dataset { state: pack.state, ..dataset.clone() });
                        // A pack that is still being filled has no keeper yet.
                        let keepers = match pack.keepers.is_empty() && !pack.released {
                            true => "this node only".to_owned(),
                            false => words::list(&pack.keepers),
                        };
                        text.row([name, &dataset.hash[..12], &state, &keepers]);
                    }
                }
            }
        })?;
        let all_here = view.answer.iter().all(|binding| !binding.datasets.is_empty());
        Ok(if all_here { Exit::Done } else { Exit::NotYet })
    })
}

/// The columns STATE and KEPT BY.
fn describe(elsewhere: &Elsewhere) -> [String; 2] {
    let Elsewhere { state, source, destinations, released, saved, lost_with, .. } = elsewhere;
    if let Some(node) = lost_with {
        return ["lost".to_owned(), format!("nobody; it went with {node}, which is retired")];
    } else if let Some(saved) = saved {
        return [output::marks([(true, "saved"), (true, ABSENT)]), words::list(&saved.keepers)];
    }
    let stage = state.map(TaskState::as_str);
    let marks = [
        (stage.is_some(), stage.unwrap_or_default()),
        (elsewhere.withdrawn, "withdrawn"),
        (elsewhere.replaced, "replaced"),
        (elsewhere.outdated, "outdated"),
        (*released, "released"),
        (true, ABSENT),
    ];
    let verb = if state.is_some() { "made on" } else { "expected on" };
    let source = source.iter().map(|node| format!("{verb} {node}"));
    let destinations =
        (!destinations.is_empty()).then(|| format!("goes to {}", words::list(destinations)));
    let nodes: Vec<_> = source.chain(destinations).collect();
    [output::marks(marks), if nodes.is_empty() { "-".to_owned() } else { nodes.join("; ") }]
}
