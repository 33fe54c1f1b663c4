//! One file a subcommand. Each has a clap `Args`, whose doc comment is its help, and
//! `pub fn run(args: Args) -> Outcome`.

mod amend;
#[cfg(feature = "tools")]
mod audit;
#[cfg(feature = "tools")]
mod bench;
mod cancel;
#[cfg(feature = "tools")]
mod ceiling;
#[cfg(feature = "tools")]
mod check;
#[cfg(feature = "tools")]
mod check_history;
mod completions;
mod console;
#[cfg(feature = "tools")]
mod demo;
mod distrust;
mod edition;
#[cfg(feature = "tools")]
mod emulate;
mod flags;
mod forecast;
mod fsck;
#[cfg(feature = "tools")]
mod generate;
mod get;
#[cfg(feature = "tools")]
mod host;
mod init;
mod installed;
mod kind;
mod kinds;
mod lineage;
mod logs;
mod ls;
mod node;
mod nodes;
mod pin;
mod put;
mod reader;
mod redo;
mod release;
mod retire;
mod retry;
#[cfg(feature = "tools")]
mod run;
mod seal;
#[cfg(feature = "tools")]
mod sim;
mod status;
mod submit;
#[cfg(feature = "tools")]
mod swarm;
mod takeover;
mod tasks;
mod throttle;
mod trial;
mod trust;
mod unpin;
mod usage;
mod wait;
mod whereabouts;
mod why;
mod withdraw;

use crate::exit::Outcome;

macro_rules! commands {
    ($($(#[$only:meta])? $variant:ident => $module:ident,)*) => {
        #[derive(clap::Subcommand)]
        pub enum Command {
            $($(#[$only])? $variant($module::Args),)*
        }

        impl Command {
            pub fn run(self) -> Outcome {
                match self {
                    $($(#[$only])? Self::$variant(args) => $module::run(args),)*
                }
            }
        }
    };
}

// In the order of `corvid --help`.
commands! {
    // Trying a fleet out.
    #[cfg(feature = "tools")]
    Bench => bench,
    #[cfg(feature = "tools")]
    Demo => demo,
    #[cfg(feature = "tools")]
    Run => run,
    #[cfg(feature = "tools")]
    Sim => sim,
    #[cfg(feature = "tools")]
    Swarm => swarm,
    #[cfg(feature = "tools")]
    CheckHistory => check_history,
    #[cfg(feature = "tools")]
    Gen => generate,
    #[cfg(feature = "tools")]
    Ceiling => ceiling,
    Kind => kind,

    // Plans.
    Console => console,
    Reader => reader,
    #[cfg(feature = "tools")]
    Check => check,
    Try => trial,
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
    Edition => edition,
    Takeover => takeover,

    // Data.
    Put => put,
    Get => get,
    Ls => ls,
    Usage => usage,
    Where => whereabouts,
    Lineage => lineage,
    Pin => pin,
    Unpin => unpin,
    Seal => seal,
    Release => release,

    // Operating a fleet.
    Init => init,
    Installed => installed,
    #[cfg(feature = "tools")]
    Host => host,
    #[cfg(feature = "tools")]
    Emulate => emulate,
    #[cfg(feature = "tools")]
    Audit => audit,
    Nodes => nodes,
    Kinds => kinds,
    Throttle => throttle,
    Trust => trust,
    Distrust => distrust,
    Forecast => forecast,
    Retire => retire,
    Node => node,
    Fsck => fsck,

    // The shell.
    Completions => completions,
}
