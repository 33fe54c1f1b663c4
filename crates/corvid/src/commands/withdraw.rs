use corvid_api::{Action, Client, Order, Part, Selection, TasksQuery};

use crate::exit::Outcome;
use crate::planner::Connection;
use crate::planner::orders::{self, Results};

/// Mark results, and all that was built on them, as not to be used
///
/// This cannot be undone. The results stay accepted, and `get --withdrawn` still reads them. `corvid
/// redo` does the work again under new names.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  corvid withdraw sol-3 --prefix mesh/ --reason 'wrong calibration' --successor sol-3b
  corvid withdraw sol-3 --ran-on rover-7 --reason 'faulty processor'")]
pub struct Args {
    #[command(flatten)]
    results: Results,
    /// Shown to whoever tries to read them
    #[arg(long)]
    reason: String,
    /// The plan or dataset to use instead
    #[arg(long)]
    successor: Option<String>,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> Outcome {
    args.connection.run(async |client, output| {
        let action = Action::Withdraw { reason: args.reason, successor: args.successor };
        let order = Order { tasks: args.results.selection()?, action };
        let ordered = client.order(&args.results.tasks.plan, &order).await?;
        let exit = orders::show(output, &ordered, "withdrew")?;
        if let Selection::RanOn(_) = order.tasks {
            // That reaches the revisions too.
            return Ok(exit);
        }
        let query = corvid_api::PlanQuery { plan: ordered.plan.clone(), stale: true };
        for part in client.revisions(&query).await.into_iter().flat_map(|view| view.answer.parts) {
            if part.plan != ordered.plan
                && !part.tag.is_empty()
                && let Some(names) = successors(client, &part, &order.tasks).await?
            {
                output.note(format!(
                    "The results of the revision {0} are not withdrawn, and `--latest` reads them. To \
                     withdraw those, run `corvid withdraw {0}{names}` with your reason.",
                    part.name
                ));
            }
        }
        Ok(exit)
    })
}

/// The arguments that choose those of a revision's tasks which stand for the selected ones, if any do. It
/// may have others, also of other plans.
async fn successors(
    client: &Client,
    part: &Part,
    selection: &Selection,
) -> anyhow::Result<Option<String>> {
    let is_selected = |plain: &str| match selection {
        Selection::Prefix(prefix) => plain.starts_with(prefix),
        Selection::Names(names) => {
            let process = plain.rsplit_once('/').map_or(plain, |it| it.0);
            names.iter().any(|name| name == plain || name == process)
        }
        _ => true,
    };
    let mut query = TasksQuery { plan: part.plan.clone(), stale: true, ..TasksQuery::default() };
    let (mut names, mut is_whole) = (String::new(), true);
    loop {
        let page = client.tasks(&query).await?.answer;
        for task in page.rows {
            if part.has(&task)
                && is_selected(task.name.strip_suffix(&part.tag).unwrap_or(&task.name))
            {
                names.extend([" ", &task.name]);
            } else {
                is_whole = false;
            }
        }
        query.after = page.next;
        if query.after.is_none() {
            return Ok((!names.is_empty()).then(|| if is_whole { String::new() } else { names }));
        }
    }
}
