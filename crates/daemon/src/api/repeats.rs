//! Orders for several repeats of a standing plan, or for one that has yet to be made.

use std::collections::HashSet;
use std::ops::{Range, RangeInclusive};

use corvid_api::{Ordered, Selection, words};
use corvid_core::ids::PlanId;
use corvid_core::io::{Command, Order, Reply};
use corvid_core::ledger::deeds::Deed;
use corvid_core::node::inspect::{Inspector, Latest, NamedRepeats};
use corvid_core::plan::Plan;

use super::authors::Author;
use super::refusal::{Result, invalid};
use super::{Api, orders, revisions};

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
        // The repeat has yet to be made, or was made twice.
        [only] if plans.len() != 1 && plans.iter().all(|plan| only.made.contains(plan)) => {
            Ok(standing.pop())
        }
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

/// The tasks of a standing plan that an order is for.
pub struct Chosen {
    /// Any of its repeats.
    plan: PlanId,
    standing: String,
    numbers: RangeInclusive<u32>,
    tasks: Vec<Range<u32>>,
    /// How many of those it leaves as they are, in the repeat that it changes most.
    unchanged: u32,
    /// The tasks that revisions have added to these, or put in their place.
    pub revised: Vec<(String, Selection)>,
}

impl Api {
    /// `None` unless `name` stands for such repeats. The selection names tasks as the first of them does.
    pub async fn choose_repeats(
        &self,
        name: &str,
        selection: &Selection,
        order: &Order,
    ) -> Result<Option<Chosen>> {
        // It is for one repeat, since the node ran other tasks of each.
        if let (Selection::RanOn(_), Order::Withdraw { .. }) = (selection, order) {
            return Ok(None);
        }
        let key = name.to_owned();
        let take = move |node: &Inspector| {
            let found = find(node, &key)?;
            let repeat = found.as_ref().and_then(|it| it.current.1.def().repeat());
            if repeat.is_some_and(|repeat| repeat.name == key) {
                node.check_current_repeat(&key)?;
            }
            Ok(found)
        };
        let Some(NamedRepeats { current: (plan, current), numbers, made, are_all_made, .. }) =
            self.view(true, take).await?.0.answer
        else {
            return Ok(None);
        };
        let mut revised = Vec::new();
        for &id in &made {
            let take = move |node: &Inspector| Ok(node.kin(id, None).zip(node.plan(id).cloned()));
            let found = self.study(true, take, move |repeat, _| {
                let (kin, repeat) = repeat.filter(|(kin, _)| kin.has_revisions())?;
                let mut tasks = kin.live();
                tasks.retain(|it| it.task.plan != id);
                Some((repeat, tasks))
            });
            revised.extend(found.await?.answer);
        }
        let (selection, fleet) = (selection.clone(), self.handle.fleet().clone());
        let chosen = self.turns.view_threads.run(u64::MAX, move || {
            let first = current.repeated(*numbers.start(), &fleet);
            let first = first.expect("a name stands only for repeats that the plan has");
            let first = first.map_err(invalid)?;
            let added = revised.iter().flat_map(|(repeat, tasks)| {
                tasks.iter().filter(|it| repeat.producer(&it.plain).is_none())
            });
            let tasks = select_but_for(&first, &selection, &Vec::from_iter(added))?;
            let standing = current.def().repeat().expect("it is of a standing plan").name.clone();
            let unchanged = if are_all_made { count(&tasks) } else { 0 };
            let pattern = Pattern::new(&first, selection, tasks.clone());
            let shares = revised.into_iter().flat_map(|(repeat, mut tasks)| {
                tasks.retain(|it| pattern.covers(&repeat, it));
                revisions::shares(tasks)
            });
            Result::Ok(Chosen {
                plan,
                standing,
                numbers,
                tasks,
                unchanged,
                revised: shares.collect(),
            })
        });
        let mut chosen = chosen.await?;
        for id in made {
            if chosen.unchanged > 0 {
                let tasks = chosen.tasks.iter().map(|it| [it.start, it.end]).collect();
                // A repeat that this node does not follow gets the order all the same.
                let found = orders::choose(self, id.to_string(), Selection::Ranges(tasks), order);
                let found = found.await.ok().filter(|_| chosen.revised.is_empty());
                let left = found.map_or(0, |(.., ordered)| count(&chosen.tasks) - ordered.tasks);
                chosen.unchanged = chosen.unchanged.min(left);
            }
        }
        Ok(Some(chosen))
    }
}

/// The file's tasks that are selected. What only revisions have `added` can be named too, and is none of them.
fn select_but_for(
    first: &Plan,
    selection: &Selection,
    added: &[&Latest],
) -> Result<Vec<Range<u32>>> {
    match selection {
        Selection::Names(names) if !names.is_empty() => {
            let added = added.iter().flat_map(|it| [&*it.plain].into_iter().chain(it.process()));
            let added = HashSet::<&str>::from_iter(added);
            let is_own =
                |it: &&String| !added.contains(it.as_str()) || !first.outputs_of(it).is_empty();
            match Vec::from_iter(names.iter().filter(is_own).cloned()) {
                own if own.is_empty() => Ok(Vec::new()),
                own => orders::select(first, &Selection::Names(own)),
            }
        }
        Selection::Prefix(prefix) if added.iter().any(|it| it.plain.starts_with(prefix)) => {
            Ok(orders::select(first, selection).unwrap_or_default())
        }
        _ => orders::select(first, selection),
    }
}

fn count(tasks: &[Range<u32>]) -> u32 {
    tasks.iter().map(|tasks| tasks.len() as u32).sum()
}

/// A selection as it applies to any repeat, in each of which a task has the same index.
struct Pattern {
    selection: Selection,
    tasks: Vec<Range<u32>>,
    /// Those that were named together, as the outputs of one task.
    outputs: HashSet<u32>,
    names: HashSet<String>,
}

impl Pattern {
    fn new(first: &Plan, selection: Selection, tasks: Vec<Range<u32>>) -> Self {
        let names = match &selection {
            Selection::Names(names) => names.iter().cloned().collect(),
            _ => HashSet::new(),
        };
        let outputs = names.iter().flat_map(|it| first.outputs_of(it)).collect();
        Self { selection, tasks, outputs, names }
    }

    fn covers(&self, repeat: &Plan, task: &Latest) -> bool {
        let is_chosen = |name: &str| {
            repeat.producer(name).is_some_and(|index| {
                let next = self.tasks.get(self.tasks.partition_point(|it| it.end <= index));
                next.is_some_and(|tasks| tasks.contains(&index))
            })
        };
        is_chosen(&task.plain)
            || self.names.contains(&task.plain)
            || match &self.selection {
                Selection::All => true,
                Selection::Prefix(prefix) => task.plain.starts_with(prefix),
                _ => task.process().is_some_and(|name| {
                    is_chosen(name)
                        || self.names.contains(name)
                        || repeat.outputs_of(name).iter().any(|it| self.outputs.contains(it))
                }),
            }
    }
}

impl Chosen {
    /// False if it names only tasks that revisions have added.
    pub fn reaches_the_file(&self) -> bool {
        !self.tasks.is_empty()
    }

    pub fn command(&self, orders: &[Order]) -> Command {
        let (numbers, tasks) = (self.numbers.clone(), self.tasks.clone());
        Command::OrderRepeats { plan: self.plan, numbers, tasks, orders: orders.to_vec() }
    }

    pub fn deeds(&self, orders: &[Order], author: &Author) -> Vec<(PlanId, Deed)> {
        let repeats = Some([*self.numbers.start(), *self.numbers.end()]);
        let deeds = author.of_orders(orders, &self.tasks).into_iter();
        deeds.map(|deed| (self.plan, Deed { repeats, unchanged: self.unchanged, ..deed })).collect()
    }

    /// The answer to the planner, who called them `plan`.
    pub fn ordered(&self, plan: String, reply: Reply) -> Ordered {
        let spell = |numbers: RangeInclusive<u32>| match numbers.into_inner() {
            (first, last) if first == last => format!("{}-{first}", self.standing),
            (first, last) => format!("{}-{first}..{last}", self.standing),
        };
        let left_out = match reply {
            Reply::LeftOut(missed) => missed.into_iter().map(spell).collect(),
            _ => Vec::new(),
        };
        let tasks = count(&self.tasks) - self.unchanged;
        Ordered { plan, tasks, marked: 0, too_late: 0, left_out }
    }
}
