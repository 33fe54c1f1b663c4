//! The `corvid` program: a node, the planner's commands, and the tools that try a fleet out.

#[macro_use]
mod print;

#[cfg(feature = "tools")]
mod allocator;
mod commands;
mod exit;
mod interrupt;
mod planner;
#[cfg(all(test, feature = "tools"))]
mod references;

use std::process::ExitCode;

use clap::Parser;

/// Shares tasks and data across a fleet of rovers whose links vanish for hours.
#[derive(Parser)]
#[command(name = "corvid", version, after_help = exit::HELP)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

/// No runtime or thread starts here: each command sets up only what it needs.
fn main() -> ExitCode {
    if let Some(code) = corvid_runner::intercept().or_else(corvid_kinds::intercept) {
        return code;
    }
    let cli = Cli::try_parse().unwrap_or_else(|error| {
        let mut options = std::env::args_os().take_while(|word| word != "--");
        if error.use_stderr() && options.any(|word| word == "--json") {
            planner::output::print_error(None, exit::Exit::BadInput, error.to_string().trim_end());
        }
        error.exit()
    });
    cli.command.run().unwrap_or_else(|error| exit::report(&error)).into()
}
