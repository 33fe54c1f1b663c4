use std::collections::BTreeMap;
use std::path::PathBuf;

use corvid_api::{Forecast, PublishQuery, ViewQuery, words};

use crate::exit::Outcome;
use crate::planner::output::Table;
use crate::planner::{self, Connection, Freshness};

/// Show the forecast that a node uses, or publish a new one to the fleet
///
/// A published forecast replaces the whole of the last one on each node that it reaches, over
/// restarts too.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  corvid forecast
  corvid forecast --publish contacts-sol-4.csv
  corvid forecast --publish plan.ionrc --id 1=lander-1 --id 2=rover-1")]
pub struct Args {
    /// A contact trace. Its times are from the mission's start, but ION's `+SECONDS` are from now
    #[arg(long, value_name = "FILE")]
    publish: Option<PathBuf>,
    /// The node that a label or number of the trace stands for; repeatable
    #[arg(long = "id", value_name = "LABEL=NODE", requires = "publish", value_parser = planner::attribute)]
    ids: Vec<(String, String)>,
    #[command(flatten)]
    freshness: Freshness,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> Outcome {
    args.connection.run(async |client, output| {
        let Some(path) = &args.publish else {
            let query = ViewQuery { stale: args.freshness.stale };
            return output.view(&client.forecast(&query).await?, describe);
        };
        let ids = serde_json::to_string(&BTreeMap::from_iter(args.ids))?;
        let query = PublishQuery { file: path.to_string_lossy().into(), ids: Some(ids) };
        let published = client.publish(&query, planner::read_text(path)?).await?;
        for warning in &published.warnings {
            output.note(format!("warning: {warning}"));
        }
        output.show(&published, |text| describe(text, &published.forecast))
    })
}

fn describe(text: &mut Table, forecast: &Forecast) {
    if forecast.contacts == 0 && forecast.revision.is_none() {
        return text.line("There is no forecast, either published or from the node's settings.");
    }
    let source = |revision| format!("published as revision {revision}");
    text.field("forecast", forecast.revision.map_or("from the node's settings".into(), source));
    text.field("contacts", forecast.contacts);
    text.field("until", format!("{} into the mission", words::span(forecast.until_s)));
}
