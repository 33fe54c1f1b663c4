use corvid_api::{Throttle, words};
use corvid_core::time::Millis;

use crate::exit::Outcome;
use crate::planner::{self, Connection};

/// Run fewer tasks at a time for a while, as when power is low
///
/// It holds over restarts. As a throttle begins, it replaces the one before. `--for 0s` ends it and any
/// later ones. A node keeps its last 100.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  corvid throttle 0 --for 6h
  corvid throttle 1 --for 4h --after 10h --on rover-7
  corvid throttle 0 --for 0s    ends a throttle early, and withdraws those set for later")]
pub struct Args {
    /// The most tasks to run at a time
    slots: u32,
    /// How long, such as 90m or '0.5 sol'
    #[arg(long = "for", value_name = "DURATION", value_parser = planner::duration)]
    lasting: Millis,
    /// Begin this long from now
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = planner::duration)]
    after: Millis,
    /// The node to throttle [default: the one that is asked]
    #[arg(long, value_name = "NODE")]
    on: Option<String>,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> Outcome {
    let [lasting_s, after_s] = [args.lasting, args.after].map(planner::seconds);
    let throttle = Throttle { slots: args.slots, lasting_s, after_s, node: args.on };
    args.connection.run(async |client, output| {
        client.throttle(&throttle).await?;
        let (tasks, span) = (words::count(throttle.slots, "task"), words::span(lasting_s));
        let mut line = match args.lasting {
            0 => "no throttle".to_owned(),
            _ => format!("at most {tasks} at a time for {span}"),
        };
        if after_s > 0.0 {
            line += &format!(", beginning in {}", words::span(after_s));
        }
        line.extend(throttle.node.iter().map(|node| format!(", on {node} once it hears of it")));
        output.show(&throttle, |text| text.line(&line))
    })
}
