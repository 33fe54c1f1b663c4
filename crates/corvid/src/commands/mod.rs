//! One file a subcommand. Each has a clap `Args`, whose doc comment is its help, and
//! `pub fn run(args: Args) -> Outcome`.

mod amend;
mod bench;
mod cancel;
mod ceiling;
mod check;
mod check_history;
mod completions;
mod console;
mod demo;
mod emulate;
mod flags;
mod forecast;
mod fsck;
mod generate;
mod get;
mod host;
mod init;
mod kind;
mod lineage;
mod logs;
mod ls;
mod node;
mod nodes;
mod pin;
mod put;
mod redo;
mod release;
mod retire;
mod retry;
mod run;
mod seal;
mod sim;
mod status;
mod submit;
mod swarm;
mod takeover;
mod tasks;
mod throttle;
mod unpin;
mod wait;
mod whereabouts;
mod why;
mod withdraw;

use crate::exit::Outcome;

macro_rules! commands {
    ($($variant:ident => $module:ident,)*) => {
        #[derive(clap::Subcommand)]
        pub enum Command {
            $($variant($module::Args),)*
        }

        impl Command {
            pub fn run(self) -> Outcome {
                match self {
                    $(Self::$variant(args) => $module::run(args),)*
                }
            }
        }
    };
}

// In the order of `corvid --help`.
commands! {
    // Trying a fleet out.
    Bench => bench,
    Demo => demo,
    Run => run,
    Sim => sim,
    Swarm => swarm,
    CheckHistory => check_history,
    Gen => generate,
    Ceiling => ceiling,
    Kind => kind,

    // Plans.
    Console => console,
    Check => check,
    Submit => submit,
    Status => status,
    Tasks => tasks,
    Wait => wait,
    Why => why,
    Logs => logs,
    Flags => flags,
    Cancel => cancel,
    Retry => retry,
    Amend => amend,
    Withdraw => withdraw,
    Redo => redo,
    Takeover => takeover,

    // Data.
    Put => put,
    Get => get,
    Ls => ls,
    Where => whereabouts,
    Lineage => lineage,
    Pin => pin,
    Unpin => unpin,
    Seal => seal,
    Release => release,

    // Operating a fleet.
    Init => init,
    Host => host,
    Emulate => emulate,
    Nodes => nodes,
    Throttle => throttle,
    Forecast => forecast,
    Retire => retire,
    Node => node,
    Fsck => fsck,

    // The shell.
    Completions => completions,
}
