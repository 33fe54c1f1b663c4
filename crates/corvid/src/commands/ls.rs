use corvid_api::{DatasetsQuery, limits};
use corvid_core::time::Millis;
use corvid_formats::parse_mission_time;
use corvid_formats::values::show_size;

use crate::exit::{Exit, Outcome};
use crate::planner::{self, Connection, Freshness, output};

/// List the datasets on a node
#[derive(clap::Args)]
#[command(after_help = "Examples:
  corvid ls raw/rover-7/
  corvid ls -a site=ridge -a instrument=navcam
  corvid ls raw/ --since 'sol 12 06:00' --before 'sol 13'
  corvid ls --unsaved")]
pub struct Args {
    /// Only names that start with this
    prefix: Option<String>,
    /// Only datasets with this attribute; repeatable
    #[arg(short, long = "attribute", value_name = "KEY=VALUE", value_parser = planner::attribute)]
    attributes: Vec<(String, String)>,
    /// Only datasets that were made at this mission time or later, such as 'sol 12 06:00'
    #[arg(long, value_name = "TIME", value_parser = parse_mission_time)]
    since: Option<Millis>,
    /// Only datasets that were made before this mission time
    #[arg(long, value_name = "TIME", value_parser = parse_mission_time)]
    before: Option<Millis>,
    /// Only datasets of which a single copy is known
    #[arg(long)]
    unsaved: bool,
    #[command(flatten)]
    freshness: Freshness,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> Outcome {
    args.connection.run(async |client, output| {
        let attributes = planner::attributes(args.attributes)?;
        let seconds = |time| time as f64 / 1e3;
        let query = DatasetsQuery {
            prefix: args.prefix.unwrap_or_default(),
            attributes: Some(serde_json::to_string(&attributes)?),
            since_s: args.since.map(seconds),
            before_s: args.before.map(seconds),
            unsaved: args.unsaved,
            after: None,
            limit: Some(limits::ITEMS),
            stale: args.freshness.stale,
        };
        let page = async |after| client.datasets(&DatasetsQuery { after, ..query.clone() }).await;
        output
            .listing(&["NAME", "SIZE", "STATE", "MADE", "ATTRIBUTES"], page, |text, dataset| {
                let pairs: Vec<_> =
                    dataset.attributes.iter().map(|(k, v)| format!("{k}={v}")).collect();
                let (size, mut state) = (show_size(dataset.size), output::standing(dataset));
                if let packs @ 2.. = dataset.packs.len() {
                    state.push_str(&format!(", in {packs} packs"));
                }
                text.row([&dataset.name, &size, &state, &output::made(dataset), &pairs.join(" ")]);
            })
            .await?;
        Ok(Exit::Done)
    })
}
