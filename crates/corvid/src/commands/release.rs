use corvid_api::{Client, Release, Released, limits, words};
use corvid_core::plan::{check_name, check_prefix};
use corvid_formats::values::show_size;

use crate::exit::{OrBadInput, Outcome};
use crate::planner::output::Output;
use crate::planner::{self, Connection};

/// Let the fleet delete data that is no longer needed
///
/// This cannot be undone. It covers what the node has heard of by now, so data that a cut-off
/// rover has taken since is safe. A copy stays while a task or a pin needs it, or while it shares
/// a pack with a dataset that is kept.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  corvid release --prefix 'raw/rover-{1..60}/sol-3/'
  corvid release --prefix raw/rover-7/ --dry-run
  corvid release maps/draft-1 maps/draft-2")]
pub struct Args {
    /// Dataset names; a range such as {0..9} stands for several
    #[arg(required_unless_present = "prefix", value_name = "NAME")]
    names: Vec<String>,
    /// Every dataset whose name starts with this, which must end in /; repeatable, and takes ranges
    #[arg(long)]
    prefix: Vec<String>,
    /// Tell what it would cover on this node, and release nothing
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> Outcome {
    args.connection.run(async |client, output| {
        let (names, prefixes) = (planner::expand(&args.names)?, planner::expand(&args.prefix)?);
        // A bad name should stop the command before any is released.
        names.iter().try_for_each(|name| check_name(name)).or_bad_input()?;
        prefixes.iter().try_for_each(|p| check_prefix(p)).or_bad_input()?;
        if args.dry_run {
            return preview(client, output, &Release { names, prefixes }).await;
        }
        let named = names.chunks(limits::ITEMS).map(|names| (names, &[][..]));
        let prefixed = prefixes.chunks(limits::ITEMS).map(|prefixes| (&[][..], prefixes));
        let mut all = Released { datasets: 0, deleted: 0 };
        for (names, prefixes) in named.chain(prefixed) {
            let release = Release { names: names.to_vec(), prefixes: prefixes.to_vec() };
            let Released { datasets, deleted } = client.release(&release).await?;
            all = Released { datasets: all.datasets + datasets, deleted: all.deleted + deleted };
        }
        let exit = output.show(&all, |text| {
            let datasets = words::count(all.datasets, "matching dataset");
            text.line(format!("released; this node had {datasets}"));
        });
        output.note("Other nodes follow once they hear of it.");
        exit
    })
}

async fn preview(client: &Client, output: Output, release: &Release) -> Outcome {
    let view = client.preview_release(release).await?;
    let preview = &view.answer;
    let exit = output.show(&view, |text| {
        let (datasets, size) =
            (words::count(preview.datasets, "dataset"), show_size(preview.bytes));
        text.line(format!("it would release {datasets} of {size} on this node"));
        for name in &preview.examples {
            text.line(format!("  {name}"));
        }
        if let more @ 1.. = preview.datasets - preview.examples.len() as u64 {
            text.line(format!("  and {more} more"));
        }
        if !preview.read_by.is_empty() {
            let plans = words::list(preview.read_by.iter());
            text.line(format!("unfinished plans read some of it, which stays until then: {plans}"));
        }
    });
    output.note("Nothing was released. Other nodes may have more that it would cover.");
    exit
}
