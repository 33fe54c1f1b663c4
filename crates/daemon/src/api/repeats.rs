//! Orders for several repeats of a standing plan, or for one that has yet to be made.

use std::ops::RangeInclusive;

use corvid_api::{Ordered, Selection, words};
use corvid_core::io::{Command, Order, Reply};
use corvid_core::node::inspect::{Inspector, NamedRepeats};

use super::authors::Author;
use super::refusal::{Result, invalid};
use super::{Api, orders};

/// The repeats of a standing plan that a key stands for, unless it names one plan. A standing plan
/// that has been stopped gives way to one that is going, and any other doubt is refused.
pub fn find(node: &Inspector, key: &str) -> Result<Option<NamedRepeats>> {
    let mut standing = node.named_repeats(key);
    if standing.iter().any(|it| it.is_going) {
        standing.retain(|it| it.is_going);
    }
    let plans = node.plans_named(key);
    let is_made = |it: &NamedRepeats| plans.iter().any(|plan| it.made.contains(plan));
    match &standing[..] {
        [] => Ok(None),
        [_] if plans.is_empty() => Ok(standing.pop()),
        all if all.iter().all(is_made) || all.iter().any(|it| !it.is_going && is_made(it)) => {
            Ok(None)
        }
        all => {
            let onwards = all.iter().map(|it| match it.made.first() {
                Some(first) => format!("{first}.."),
                // The id of an earlier repeat, with `..`, would cover more than was named.
                None => format!("repeats with no id yet in the standing plan of {}", it.current.0),
            });
            let ids = words::list(plans.iter().map(|plan| plan.to_string()).chain(onwards));
            let advice = match all.iter().all(|it| !it.made.is_empty()) {
                true => "give one of those",
                false => "a repeat gets its id once it is made, and can be named by that",
            };
            Err(invalid(format!(
                "{key:?} can mean each of {ids}; {advice}, where an id with `..` means that repeat \
                 and all later ones"
            )))
        }
    }
}

impl Api {
    /// Gives `None`, and does nothing, unless `name` stands for such repeats. The selection names
    /// tasks as the first of them does. Also gives the tasks that revisions have put in their place.
    pub async fn order_repeats(
        &self,
        name: &str,
        selection: &Selection,
        orders: Vec<Order>,
        author: &Author,
    ) -> Result<Option<(Ordered, Vec<(String, Selection)>)>> {
        let (key, selection, fleet) =
            (name.to_owned(), selection.clone(), self.handle.fleet().clone());
        let take = move |node: &Inspector| find(node, &key);
        let chosen = self.study(true, take, move |repeats, _| {
            let Some(repeats) = repeats else { return Ok(None) };
            let (id, current) = repeats.current;
            let first = current.repeated(*repeats.numbers.start(), &fleet);
            let first = first.expect("a name stands only for repeats that the plan has");
            let tasks = orders::select(&first.map_err(invalid)?, &selection)?;
            let repeat = current.def().repeat().expect("it is of a standing plan");
            Result::Ok(Some((id, repeat.name.clone(), repeats.numbers, tasks, repeats.made)))
        });
        let Some((plan, standing, numbers, tasks, made)) = chosen.await?.answer? else {
            return Ok(None);
        };
        let named = Selection::Ranges(tasks.iter().map(|it| [it.start, it.end]).collect());
        let mut revised = Vec::new();
        for repeat in made.iter().map(ToString::to_string) {
            // A fork or a dropped task in one repeat must not keep the order from the others.
            let shares = self.successors(&repeat, &named).await.ok().flatten();
            revised.extend(shares.into_iter().flatten().filter(|(plan, _)| *plan != repeat));
        }
        let count = tasks.iter().map(|tasks| tasks.len() as u32).sum();
        let mut deeds = author.of_orders(&orders, &tasks);
        for deed in &mut deeds {
            deed.repeats = Some([*numbers.start(), *numbers.end()]);
        }
        let command = Command::OrderRepeats { plan, numbers, tasks, orders };
        let spell = |numbers: RangeInclusive<u32>| match numbers.into_inner() {
            (first, last) if first == last => format!("{standing}-{first}"),
            (first, last) => format!("{standing}-{first}..{last}"),
        };
        let left_out = match self.on_record(plan, vec![command], deeds).await? {
            Reply::LeftOut(missed) => missed.into_iter().map(spell).collect(),
            _ => Vec::new(),
        };
        let ordered =
            Ordered { plan: name.to_owned(), tasks: count, marked: 0, too_late: 0, left_out };
        Ok(Some((ordered, revised)))
    }
}
