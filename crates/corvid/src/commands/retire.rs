use corvid_api::{Retire, ViewQuery, words};

use crate::exit::Outcome;
use crate::planner::Connection;

/// Give up on a lost node for good
///
/// This cannot be undone. Each node that hears of it refuses the lost node's key, copies again
/// what it kept, and claims its tasks once their leases end. Pins on it hold released data until you `unpin` them.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  corvid retire rover-7
  corvid retire rover-7 --linked    it is in contact, but its key was stolen
  corvid retire rover-7 --destroyed    it was one of only three witnesses")]
pub struct Args {
    /// The lost node
    #[arg(value_name = "NODE")]
    lost: String,
    /// Retire it even if the node that is asked is in contact with it
    #[arg(long)]
    linked: bool,
    /// Vouch that its disk is gone, so that two of three witnesses go on after a restart. If that is
    /// untrue, one lost disk can undo an acceptance
    #[arg(long)]
    destroyed: bool,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> Outcome {
    let retire = Retire { node: args.lost, linked: args.linked, destroyed: args.destroyed };
    args.connection.run(async |client, output| {
        client.retire(&retire).await?;
        let exit = output.show(&retire, |text| text.line(format!("retired {}", retire.node)));
        // The retirement holds, so a failure here must not read as a refusal.
        match client.unsaved(&ViewQuery { stale: true }).await {
            Ok(view) => {
                for lost in view.answer.lost {
                    output.note(words::loss(&lost.keeper.node, lost.packs));
                }
            }
            Err(_) => output.note("See `corvid nodes` for what was lost with it."),
        }
        output.note("Other nodes follow once they hear of it.");
        exit
    })
}
