use std::env;
use std::io::{self, Write};
use std::path::Path;

use corvid_core::time::Millis;
use corvid_harness::demo::{Demo, HOME, MAP, PLAN};
use corvid_harness::hours_and_minutes;

use crate::exit::{Exit, Outcome};
use crate::interrupt::unless_interrupted;

/// Watch a small fleet of real processes survey a basin, through a cut and the loss of a rover
///
/// It takes about a minute. The fleet then stays up until Ctrl-C, and its files are deleted.
#[derive(clap::Args)]
pub struct Args {
    /// Stop when the plan is done
    #[arg(long)]
    exit: bool,
}

pub fn run(args: Args) -> Outcome {
    let dir = tempfile::Builder::new().prefix("corvid-demo-").tempdir()?;
    let ended = unless_interrupted(show(dir.path(), args.exit))?;
    ended.unwrap_or(Ok(if args.exit { Exit::Interrupted } else { Exit::Done }))
}

async fn show(dir: &Path, exit: bool) -> Outcome {
    let mut out = io::stdout();
    writeln!(out, "Times are the mission's, in hours and minutes. It runs faster than yours.\n")?;
    let demo = Demo::start(dir, env::current_exe()?, narrate).await?;
    let home = demo.fleet.node(HOME);
    let directions = format!(
        "
  Console:  {address}
  In another terminal:
    export CORVID_NODE='{dir}'
    corvid status {PLAN}
    corvid why {MAP}
    corvid get {MAP} --best -o basin.png
",
        address = home.client().await?.console_address(),
        dir = home.dir().display(),
    );
    writeln!(out, "{directions}")?;
    demo.play().await?;
    if !exit {
        writeln!(out, "{directions}\nThe fleet stays up until Ctrl-C.")?;
        std::future::pending::<()>().await;
    }
    Ok(Exit::Done)
}

fn narrate(at: Millis, line: &str) {
    // The fleet has its own use when nobody reads the story.
    let _ = writeln!(io::stdout(), "{}  {line}", hours_and_minutes(at));
}
