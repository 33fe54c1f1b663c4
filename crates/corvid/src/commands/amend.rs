use corvid_api::Action;
use corvid_core::time::Millis;

use crate::exit::Outcome;
use crate::planner::orders::{self, DryRun, Tasks};
use crate::planner::{self, Connection};

/// Change the priority or the deadline of tasks
#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("change").required(true).multiple(true)))]
#[command(after_help = "Examples:
  corvid amend sol-3 --prefix hazard/ --priority 9
  corvid amend sol-3 --deadline '2 sol' --dry-run")]
pub struct Args {
    #[command(flatten)]
    tasks: Tasks,
    /// From 0 to 9, 9 first
    #[arg(long, group = "change", value_parser = clap::value_parser!(u8).range(..=9))]
    priority: Option<u8>,
    /// Counted from the plan's submission, as in the plan
    #[arg(long, group = "change", value_parser = planner::duration)]
    deadline: Option<Millis>,
    #[command(flatten)]
    preview: DryRun,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> Outcome {
    args.connection.run(async |client, output| {
        let deadline_s = args.deadline.map(planner::seconds);
        let mut actions = deadline_s
            .map(Action::DeadlineS)
            .into_iter()
            .chain(args.priority.map(Action::Priority));
        if args.preview.dry_run {
            return args.preview.show(client, output, &args.tasks, actions.collect()).await;
        }
        let action = match args.priority.zip(deadline_s) {
            Some((priority, deadline_s)) => Action::Amend { priority, deadline_s },
            None => actions.next().expect("clap requires a change"),
        };
        orders::show(output, &args.tasks.order(client, action).await?, "amended")
    })
}
