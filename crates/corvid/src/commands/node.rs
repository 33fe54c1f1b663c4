//! `corvid node`

use std::io::IsTerminal;
use std::path::PathBuf;

use anyhow::anyhow;
use corvid_core::planted::{self, Bug};
use corvid_daemon::{Settings, Setup};
use tracing::Level;
use tracing_appender::non_blocking::NonBlockingBuilder;

use crate::exit::{Exit, OrBadInput, Outcome};

/// How many may wait for a slow reader.
const LOG_LINES: usize = 4_096;

/// Run one node of a fleet, until SIGTERM or Ctrl-C
///
/// SIGHUP makes it read its list of revoked keys again. Logs go to standard error: as text on a
/// terminal, and otherwise as one JSON object a line.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  corvid node /etc/corvid/node.toml")]
pub struct Args {
    /// The node's settings file, or the folder that has its node.toml
    settings: PathBuf,
    /// The least severe messages to log: error, warn, info or debug
    #[arg(long, env = "CORVID_LOG", default_value = "info", value_name = "LEVEL")]
    log: Level,
}

pub fn run(args: Args) -> Outcome {
    // A log that cannot be written, as on a full disk or into a pipe that nobody reads, must not
    // stop the node. It loses lines instead.
    let (log, _flush) =
        NonBlockingBuilder::default().buffered_lines_limit(LOG_LINES).finish(std::io::stderr());
    let logs = tracing_subscriber::fmt()
        .with_max_level(args.log)
        .with_writer(log)
        .log_internal_errors(false);
    if std::io::stderr().is_terminal() {
        logs.init();
    } else {
        logs.json().flatten_event(true).init();
    }

    if planted::POSSIBLE
        && let Ok(name) = std::env::var("CORVID_PLANTED_BUG")
    {
        let bug = Bug::ALL.into_iter().find(|bug| format!("{bug:?}") == name);
        bug.ok_or_else(|| anyhow!("there is no bug {name}")).or_bad_input()?.plant_in_process();
    }

    let settings = Settings::load(&args.settings).or_bad_input()?;
    let name = settings.policy.clone().unwrap_or_else(|| corvid_policy::DEFAULT.into());
    if corvid_policy::by_name(&name).is_none() {
        let (file, known) = (args.settings.display(), corvid_policy::NAMES.join(", "));
        return Err(anyhow!("{file}: there is no policy {name}; use one of {known}"))
            .or_bad_input();
    }
    let setup = Setup::read(settings).or_bad_input()?;
    corvid_daemon::run(setup, || corvid_policy::by_name(&name).expect("checked above"))?;
    Ok(Exit::Done)
}
