//! `corvid installed`

use std::io::Write;
use std::path::PathBuf;

use corvid_daemon::{Settings, vouches};

use crate::exit::{Exit, OrBadInput, Outcome};
use crate::print::Stdout;

/// Vouch that this machine has a version of a kind's program
///
/// Give it on a node's machine once you have installed a program that `init` does not copy, before
/// or after the fleet file with that version arrives. The node then runs those files as that
/// version, and as no other. It need not be running, and needs no restart.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  corvid installed stereo 2.1 --node /var/lib/corvid")]
pub struct Args {
    /// The kind's name in the fleet file
    kind: String,
    /// Leave it out for a kind that has no version
    #[arg(default_value = "", hide_default_value = true)]
    version: String,
    /// The node's folder, or its settings file
    #[arg(long, env = "CORVID_NODE", value_name = "DIR")]
    node: PathBuf,
}

pub fn run(Args { kind, version, node }: Args) -> Outcome {
    let settings = Settings::load(&node).or_bad_input()?;
    let files = vouches::vouch(&settings, &kind, &version).or_bad_input()?;
    writeln!(Stdout, "{} runs {kind} as version {version:?}, and as no other.", settings.name)?;
    for file in files {
        writeln!(Stdout, "Give this command again if {} changes.", file.display())?;
    }
    Ok(Exit::Done)
}
