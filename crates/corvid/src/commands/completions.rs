use std::io::Write;

use clap::CommandFactory;

use crate::exit::{Exit, Outcome};
use crate::print::Stdout;

/// Print a shell's completion script
#[derive(clap::Args)]
#[command(after_help = "Examples:
  source <(corvid completions bash)
  corvid completions fish > ~/.config/fish/completions/corvid.fish")]
pub struct Args {
    shell: clap_complete::Shell,
}

pub fn run(args: Args) -> Outcome {
    // The generator panics when a write fails, so it writes to memory.
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut crate::Cli::command(), "corvid", &mut script);
    Stdout.write_all(&script)?;
    Ok(Exit::Done)
}
