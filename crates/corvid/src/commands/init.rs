use std::io::Write;
use std::path::PathBuf;

use corvid_api::words::HOW_TO_BE_SURE;
use corvid_daemon::settings::Timestamp;
use corvid_deploy::{Error, Request, node_dir};

use crate::exit::{Exit, Outcome};
use crate::print::Stdout;

/// Make a fleet's keys, and a folder with each node's settings.
///
/// Run it again on the same folder to add nodes or kinds, or to retire a node. Keys that exist are
/// kept, and so are the options of earlier runs. The fleet file that it signs spreads from any one
/// node to all.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  corvid init fleet.toml --dir basin                      every node on this machine
  corvid init fleet.toml --dir basin --hosts hosts.txt    nodes on their own machines
  corvid init fleet.toml --dir basin --retire rover-7     a rover is lost")]
pub struct Args {
    /// The fleet file.
    fleet: PathBuf,
    /// The folder to make or update. It holds the fleet's signing key, so keep it safe.
    #[arg(long)]
    dir: PathBuf,
    /// A file with lines such as `rover-{1..20} 10.0.0.4`. The default is loopback for all.
    #[arg(long, value_name = "FILE")]
    hosts: Option<PathBuf>,
    /// The contacts that nodes should expect. A new fleet without basins or teams takes them from it.
    #[arg(long, value_name = "FILE")]
    forecast: Option<PathBuf>,
    /// When the mission starts, such as 2027-03-01T00:00:00Z. The default is now.
    #[arg(long, value_name = "TIME")]
    epoch: Option<Timestamp>,
    /// Attach nodes to their machine's radio, or `corvid emulate`, instead of dialling peers.
    #[arg(long)]
    radio: bool,
    /// For a rehearsal: mission seconds in a real second.
    #[arg(long, value_name = "N")]
    time_scale: Option<f64>,
    /// For a rehearsal: how many bytes each byte of a dataset stands for.
    #[arg(long, value_name = "N")]
    data_scale: Option<u64>,
    /// Bar a node from linking, for good.
    #[arg(long, value_name = "NODE")]
    retire: Vec<String>,
    /// Give a node a new key, and revoke its old one.
    #[arg(long, value_name = "NODE")]
    rekey: Vec<String>,
    /// Let this kind's program, command or environment change under the same version, as it gives
    /// the same bytes as before.
    #[arg(long, value_name = "KIND")]
    same_output: Vec<String>,
    /// Vouch that every node already has this kind's program, at the version in the fleet file.
    #[arg(long, value_name = "KIND")]
    installed: Vec<String>,
    /// Print the outcome as JSON.
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Outcome {
    let Args { hosts, forecast, radio, time_scale, data_scale, retire, rekey, .. } = args;
    let (mission_epoch, same_output) = (args.epoch, args.same_output);
    let request = Request {
        hosts,
        forecast,
        mission_epoch,
        radio,
        time_scale,
        data_scale,
        retire,
        rekey,
        same_output,
        installed: args.installed,
    };
    let summary = corvid_deploy::init(&args.fleet, &args.dir, &request).map_err(|e| match e {
        Error::Disk(_) => Exit::Failed.because(e),
        _ => Exit::BadInput.because(e),
    })?;
    if args.json {
        writeln!(Stdout, "{}", serde_json::to_string_pretty(&summary)?)?;
        return Ok(Exit::Done);
    }
    for warning in &summary.warnings {
        note!("warning: {warning}");
    }
    let folder = node_dir(&args.dir, "NAME");
    writeln!(
        Stdout,
        "{} nodes, {} with new keys, in {}",
        summary.nodes,
        summary.keyed.len(),
        folder.display()
    )?;
    if let Some(grouping) = &summary.grouping {
        writeln!(Stdout, "{grouping}")?;
    }
    if !summary.retired.is_empty() {
        writeln!(Stdout, "Retired: {}", summary.retired.join(", "))?;
    }
    if !summary.keyed.is_empty() {
        writeln!(
            Stdout,
            "Copy each new folder to its machine. Start its node with `corvid node FOLDER`."
        )?;
        if summary.has_scripts {
            writeln!(Stdout, "Scripts run twice unless you start it {HOW_TO_BE_SURE}.")?;
        }
    }
    if summary.amended {
        writeln!(
            Stdout,
            "Copy {}, and then any new programs beside it, to one running node. The others get it \
             over their links.",
            args.dir.join("fleet.toml").display()
        )?;
    }
    if summary.keyed.len() < summary.nodes {
        writeln!(
            Stdout,
            "A changed node.toml, key or forecast takes a copy and a restart on its node."
        )?;
    }
    Ok(Exit::Done)
}
