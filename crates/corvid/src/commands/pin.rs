use std::collections::BTreeSet;

use anyhow::anyhow;
use corvid_api::{Client, Pin, Pinned, limits, words};
use corvid_core::ledger::pins::PINS;
use corvid_core::plan::check_name;

use crate::exit::{Exit, OrBadInput, Outcome};
use crate::planner::{self, Connection};

/// Ask nodes to fetch datasets and keep a copy
///
/// It warns if a release matches a name. A node can have 100,000 pins. The order is given node by node,
/// in parts of 10,000 names: if a later part is refused, it exits 1 and says how far the order holds.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  corvid pin maps/basin-dem
  corvid pin maps/basin-dem --on 'rover-{1..10}'")]
pub struct Args {
    #[command(flatten)]
    pins: Pins,
}

/// What `pin` and `unpin` both take.
#[derive(clap::Args)]
pub struct Pins {
    /// Dataset names, which need not exist yet; a range such as {0..9} stands for several
    #[arg(required = true, value_name = "NAME")]
    names: Vec<String>,
    /// The nodes; repeatable, and takes ranges [default: the node that is asked]
    #[arg(long, value_name = "NODE")]
    on: Vec<String>,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> Outcome {
    args.pins.set(true)
}

impl Pins {
    pub fn set(self, keep: bool) -> Outcome {
        self.connection.run(async |client, output| {
            let (names, mut nodes) = (planner::expand(&self.names)?, planner::expand(&self.on)?);
            // A bad name, or too many, should stop the command before any pin is set.
            names.iter().try_for_each(|name| check_name(name)).or_bad_input()?;
            if keep && BTreeSet::from_iter(&names).len() > PINS {
                return Err(Exit::BadInput.because(anyhow!("a node can have at most {PINS} pins")));
            }
            if nodes.is_empty() {
                nodes.push(client.health().await?.node);
            }
            // So should a misspelt node.
            let known = client.nodes(&corvid_api::ViewQuery { stale: true }).await?.answer;
            if let Some(node) = nodes.iter().find(|node| known.iter().all(|k| k.node != **node)) {
                let message = format!("the fleet has no node {node:?}");
                return Err(corvid_api::Problem::new(corvid_api::Code::Invalid, message).into());
            }
            let Pinned { changed, unchanged, unknown, released, revised } = send(client, &names, &nodes, keep).await?;
            let (datasets, on) = (words::count(names.len(), "dataset"), words::list(&nodes));
            let json = serde_json::json!({
                "names": names, "nodes": nodes, "keep": keep,
                "changed": changed, "unchanged": unchanged, "unknown": unknown,
                "released": released, "revised": revised,
            });
            output.show(&json, |text| match (keep, unchanged + unknown) {
                (true, _) => text.line(format!("pinned {datasets} on {on}")),
                (false, 0) => text.line(format!("unpinned {datasets} on {on}")),
                (false, _) => text.line(format!("ended {} on {on}", words::count(changed, "pin"))),
            })?;
            if released > 0 {
                output.note(format!(
                    "A release matches {} of these pins, so the data may be gone. `corvid why NAME` \
                     says whether it is.",
                    released
                ));
            }
            if revised > 0 {
                output.note(format!(
                    "A revision has replaced the result of {revised} of these pins, and a pin keeps just \
                     what it names. `corvid why NAME` gives the latest name, which you can pin too."
                ));
            }
            if keep || unchanged + unknown == 0 {
                return Ok(Exit::Done);
            }
            output.note(format!(
                "This node knows of no pin for {}. If one was given on another node, unpin there, \
                 or here once `corvid why NAME` shows it.",
                if changed == 0 { "any of them".into() } else { format!("{} more", unchanged + unknown) }
            ));
            // An unpin that is given again, as after a timeout, is done.
            Ok(if changed + unchanged == 0 { Exit::NotYet } else { Exit::Done })
        })
    }
}

/// Gives the order in parts. A part that is refused leaves the earlier ones in force.
async fn send(
    client: &Client,
    names: &[String],
    nodes: &[String],
    keep: bool,
) -> anyhow::Result<Pinned> {
    let mut all = Pinned::default();
    for (nodes_done, node) in nodes.iter().enumerate() {
        for (part, some) in names.chunks(limits::ITEMS).enumerate() {
            let pin = Pin { names: some.to_vec(), node: Some(node.clone()), keep };
            match client.pin(&pin).await {
                Err(corvid_api::Error::Refused(problem))
                    if problem.code == corvid_api::Code::Invalid && nodes_done + part > 0 =>
                {
                    let before =
                        if nodes_done > 0 { ", and for all on the nodes before it" } else { "" };
                    let (cause, done) = (problem.message, part * limits::ITEMS);
                    return Err(Exit::Failed.because(anyhow!(
                        "{cause}; the order holds for the first {done} names on {node}{before}"
                    )));
                }
                done => {
                    let part = done?;
                    all.changed += part.changed;
                    all.unchanged += part.unchanged;
                    all.unknown += part.unknown;
                    all.released += part.released;
                    all.revised += part.revised;
                }
            }
        }
    }
    Ok(all)
}
