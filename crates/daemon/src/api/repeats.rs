//! Orders for several repeats of a standing plan, or for one that has yet to be made.

use corvid_api::{Ordered, Selection};
use corvid_core::io::{Command, Order};
use corvid_core::node::inspect::Inspector;

use super::refusal::{Result, invalid};
use super::{Api, orders, view};

impl Api {
    /// Gives `None`, and does nothing, unless `name` stands for such repeats. The selection names
    /// tasks as the first of them does.
    pub async fn order_repeats(
        &self,
        name: &str,
        selection: &Selection,
        order: &Order,
    ) -> Result<Option<Ordered>> {
        let (key, selection, fleet) =
            (name.to_owned(), selection.clone(), self.handle.fleet().clone());
        let take = move |node: &Inspector| Ok(view::find_repeats(node, &key));
        let chosen = self.study(true, take, move |repeats, _| {
            let Some(repeats) = repeats else { return Ok(None) };
            let (id, current) = repeats.current;
            let first = current.repeated(*repeats.numbers.start(), &fleet);
            let first = first.expect("a name stands only for repeats that the plan has");
            let tasks = orders::select(&first.map_err(invalid)?, &selection)?;
            Result::Ok(Some((id, repeats.numbers, tasks)))
        });
        let Some((plan, numbers, tasks)) = chosen.await?.answer? else { return Ok(None) };
        let count = tasks.iter().map(|tasks| tasks.len() as u32).sum();
        self.handle
            .command(Command::OrderRepeats { plan, numbers, tasks, order: order.clone() })
            .await??;
        Ok(Some(Ordered { plan: name.to_owned(), tasks: count, too_late: 0 }))
    }
}
