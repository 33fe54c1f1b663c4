use corvid_api::{Usage, UsageQuery};
use corvid_formats::values::show_size;

use crate::exit::Outcome;
use crate::planner::{Connection, Freshness};

const MOST_NAMED: usize = 5;

/// Add up the datasets on a node, by folder, and tell how much is reclaimable
#[derive(clap::Args)]
#[command(after_help = "Examples:
  corvid usage
  corvid usage raw/rover-7/")]
pub struct Args {
    /// Only names that start with this
    prefix: Option<String>,
    #[command(flatten)]
    freshness: Freshness,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> Outcome {
    let query = UsageQuery { prefix: args.prefix.unwrap_or_default(), stale: args.freshness.stale };
    args.connection.run(async |client, output| {
        let view = client.usage(&query).await?;
        let usage = &view.answer;
        output.show(&view, |text| {
            text.row(["PREFIX", "DATASETS", "SIZE"]);
            let folders = usage.folders.iter().map(|it| (&*it.prefix, it.datasets, it.bytes));
            for (prefix, datasets, bytes) in
                folders.chain([("in all", usage.datasets, usage.bytes)])
            {
                text.row([prefix, &datasets.to_string(), &show_size(bytes)]);
            }
            if usage.reclaimable_bytes > 0 {
                text.line(reclaimable(usage));
            }
        })
    })
}

fn reclaimable(Usage { reclaimable_bytes, awaited, .. }: &Usage) -> String {
    let size = show_size(*reclaimable_bytes);
    let line = format!("{size} on this node is released and reclaimable, and counts as free");
    let (named, more) = awaited.split_at(awaited.len().min(MOST_NAMED));
    let more = if more.is_empty() { String::new() } else { format!(" and {} more", more.len()) };
    match named.is_empty() {
        true => line,
        false => format!(
            "{line}; it stays until its room is needed or word comes from {}{more}",
            named.join(", ")
        ),
    }
}
