//! What plans and tokens tell about a dataset whose bytes are on other nodes.
//!
//! Names travel only with their packs, so there is no catalogue of the fleet's data to consult.

use super::{Firmness, Inspector};
use crate::ids::{NameKey, NodeId, PackId, RunId, TaskId};
use crate::ledger::rolls::Fingerprint;
use crate::ledger::task::{Marks, TaskCell};
use crate::node::context::{Stage, live_runs};
use crate::pack::Item;
use crate::plan::Plan;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Trail {
    /// A task makes it.
    Result { stage: Stage, maker: Option<NodeId>, destinations: Vec<NodeId> },
    /// A task reads it, and none that this node knows makes it.
    Raw { expected_on: Option<NodeId> },
}

impl Inspector<'_> {
    pub fn trail(&self, name: &str) -> Option<Trail> {
        let Some(task) = self.producer(name) else { return self.trail_of_input(name) };
        let known = &self.node.plans[&task.plan];
        let mut destinations = known.plan.deliver(task.index);
        if !known.plan.block(task.index).is_on_request() {
            destinations.extend(&known.header.homes);
        }
        destinations.sort_unstable();
        destinations.dedup();
        let maker = self.best_run(task).map(|(run, _)| run.start.node);
        Some(Trail::Result { stage: self.stage(task), maker, destinations })
    }

    /// Whether a peer is sending it to this node now.
    pub fn is_arriving(&self, name: &str) -> bool {
        let mut sent = self.node.storage.incoming().values().filter(|it| it.from.is_some());
        sent.any(|it| it.manifest.items.iter().any(|item| &*item.name == name))
    }

    /// The names of all outputs of the task with several that has this name, or that makes it.
    pub fn outputs(&self, name: &str) -> Vec<String> {
        let plans = &self.node.plans;
        let names =
            |plan: &Plan, tasks: Vec<u32>| Vec::from_iter(tasks.iter().map(|&it| plan.name(it)));
        if let Some(task) = self.producer(name) {
            let plan = &plans[&task.plan].plan;
            let output = plan.block(task.index).output();
            return output.map_or_else(Vec::new, |_| names(plan, plan.outputs_with(task.index)));
        }
        let makers = plans.makers_under([format!("{name}/").as_bytes()]).into_iter();
        let mut found = makers.map(|id| &plans[&id].plan).map(|it| names(it, it.outputs_of(name)));
        found.find(|outputs| !outputs.is_empty()).unwrap_or_default()
    }

    /// For raw data that was put here and has left: the start of its hash, and its keepers, if it is
    /// saved. That it left proves nothing, since a rotten pack leaves too.
    pub fn saved_elsewhere(&self, name: &str) -> Option<(String, Vec<NodeId>)> {
        let (cx, mut saved) = (&self.node.cx, None);
        for (pack, bytes) in self.own_departures(name) {
            let cell = cx.ledger.pack(pack).filter(|cell| cx.is_saved(cell))?;
            saved = bytes.digits().map(|hash| (hash, cx.live_keepers(cell).collect()));
        }
        saved
    }

    /// Each put of the name on this node that has left it, and that no known release covers, with the
    /// pack in which it has come furthest.
    fn own_departures(&self, name: &str) -> Vec<(PackId, Fingerprint)> {
        let (cx, mut puts) = (&self.node.cx, Vec::new());
        for (pack, bytes) in cx.book.raw(name) {
            let birth = cx.book.page(pack).and_then(|page| page.born(name)).unwrap_or(pack);
            if birth.start.node == cx.me {
                let kin = cx.book.kin(name, birth);
                let copies = |&it: &_| Some(cx.live_keepers(cx.ledger.pack(it)?).count());
                let best = kin.into_iter().max_by_key(copies).filter(|it| copies(it).is_some());
                let best = best.filter(|&it| !self.node.storage.dooms(cx, name, it, Some(birth)));
                puts.extend(best.map(|best| (best, bytes)));
            }
        }
        // A repeat whose pack proved to be marked has gone on in a new one.
        let is_unmarked = |put: &(PackId, _)| cx.ledger.pack(put.0).is_some_and(|it| !it.released);
        if puts.iter().any(is_unmarked) {
            puts.retain(is_unmarked);
        }
        puts
    }

    /// Whether a release covers this copy, and its name has a put here that has left and is not saved.
    pub(super) fn outlasts_unsaved_put(&self, item: &Item, pack: PackId) -> bool {
        let cx = &self.node.cx;
        let is_saved = |pack| cx.ledger.pack(pack).is_some_and(|cell| cx.is_saved(cell));
        item.is_raw()
            && self.node.storage.dooms_item(cx, item, pack)
            && self.own_departures(&item.name).iter().any(|&(put, _)| !is_saved(put))
    }

    /// Whether raw data has left this node, and no node is known to keep it, though it was not released.
    /// A copy whose acknowledgment was lost may yet turn up.
    pub fn seems_lost(&self, name: &str) -> bool {
        let (cx, storage) = (&self.node.cx, &self.node.storage);
        let puts = self.own_departures(name);
        let is_kept = |pack| cx.ledger.pack(pack).is_some_and(|it| it.keepers().next().is_some());
        !storage.shelf().holds(NameKey::of(name))
            && !puts.is_empty()
            && !puts.iter().any(|&(pack, _)| is_kept(pack))
    }

    fn trail_of_input(&self, name: &str) -> Option<Trail> {
        let (mut read, mut expected_on) = (false, None);
        for (&id, known) in self.node.plans.iter() {
            known.plan.consumers(name, |tasks, position| {
                read = true;
                let index = tasks.start;
                // Hints and sites are about a task's lead input only.
                if expected_on.is_none() && position == known.plan.block(index).lead {
                    let cell = self.cell(TaskId { plan: id, index });
                    let seen = cell.and_then(|cell| cell.sites.lead_seen_on());
                    expected_on = seen.or_else(|| known.plan.near(index));
                }
            });
        }
        read.then_some(Trail::Raw { expected_on })
    }

    /// The run whose result has come furthest. A rover forgets it once the task is long accepted.
    pub fn best_run(&self, task: TaskId) -> Option<(RunId, Firmness)> {
        let cell = self.cell(task)?;
        if cell.closed {
            return Some((*cell.accepted.first()?, Firmness::Accepted));
        }
        let firmness = |saved| if saved { Firmness::Saved } else { Firmness::Local };
        let results = live_runs(cell).map(|run| (run.id, firmness(run.marks.has(Marks::SAVED))));
        results.max_by_key(|&(_, firmness)| firmness)
    }

    /// Whether a seal shows that the name will never exist.
    pub fn is_void(&self, name: &str) -> bool {
        match self.producer(name) {
            Some(maker) => self.cell(maker).is_some_and(TaskCell::skipped),
            None => self.node.lookup().sealed_out(name).is_some(),
        }
    }

    /// The nodes that are asked to keep a copy. A pin on a retired one still holds released data.
    pub fn pinned_on(&self, name: &str) -> Vec<NodeId> {
        let (cx, name) = (&self.node.cx, NameKey::of(name));
        self.fleet().ids().filter(|&node| cx.ledger.is_pinned(node, name)).collect()
    }
}
