//! The names that each node asks for, and the packs here that have them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::agenda::Agenda;
use super::displaced::Displaced;
use super::fetches::{Call, Fetches};
use super::missing::{Missing, Reader};
use super::window::Window;
use crate::ids::{NameKey, NodeId, PackId, TaskId};
use crate::ledger::pins::PageId;
use crate::node::context::Context;
use crate::node::directory::Directory;
use crate::node::signals::TooLarge;
use crate::plan::MAX_PRIORITY;
use crate::recount::Outcome;
use crate::time::Millis;

/// The most tasks whose missing inputs are worked out in one step, and about the most inputs.
pub const TASKS_A_STEP: usize = 2048;

type Nodes = SmallVec<[NodeId; 2]>;

/// One list of the names that a node asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Asker {
    pub node: NodeId,
    pub list: List,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum List {
    Wants,
    Pins(PageId),
    Ranked(u8),
    /// It has no place to ask for these, and this node has worked them out.
    Foreseen,
}

#[derive(Debug, Default)]
pub struct Requests {
    pub fetches: Fetches,
    /// Which of those are asked for, and which of the inputs that are fetched ahead.
    pub fetching: Window<Call>,
    pub ahead: Window<()>,
    /// For each pack that brought names which were to be fetched: how many, and when the last of those
    /// requests would have ended.
    pub fetched: BTreeMap<PackId, (u32, Millis)>,
    pub pinned: FxHashSet<NameKey>,
    /// This node's own.
    pub pin_pages: BTreeSet<PageId>,
    pub missing: Missing,
    pub displaced: Displaced,
    /// An input has been made elsewhere since the wants were published.
    pub newly_made: bool,
    /// The wanted names that there was no room for.
    pub too_large: FxHashMap<NameKey, TooLarge>,
    /// This node's published wants may be out of date.
    pub stale: bool,
    /// They will be then, since names wait for a place.
    pub stale_at: Option<Millis>,
    /// A client waits for a name that is not among them.
    pub client_waits: bool,
    /// The earliest time at which a client can have them published again.
    pub rests_until: Millis,

    /// Every node's wants as last seen, and indexed by name and by the local pack that has it.
    pub seen: BTreeMap<Asker, (Vec<NameKey>, BTreeSet<PackId>)>,
    /// For each node whose wants are full, the latest raw data here that its tasks read, with such a task.
    pub foreseen: BTreeMap<NodeId, VecDeque<(NameKey, TaskId)>>,
    pub by_name: FxHashMap<NameKey, SmallVec<[Asker; 1]>>,
    by_pack: BTreeMap<PackId, Nodes>,
    pub newly_wanted: Vec<PackId>,
}

impl Requests {
    pub fn is_pinned(&self, name: NameKey) -> bool {
        self.pinned.contains(&name)
    }

    pub fn is_wanted(&self, name: NameKey, by: NodeId) -> bool {
        self.by_name.get(&name).is_some_and(|askers| askers.iter().any(|it| it.node == by))
    }

    /// Until when this node is asked to fetch the name, as opposed to needing it for a task or a pin.
    pub fn asked_until(&self, name: NameKey) -> Option<Millis> {
        self.fetches.until(name)
    }

    /// Whether a client may yet come for something that it had this node fetch in the pack.
    pub fn awaits_reader(&self, pack: PackId, reads: u32, now: Millis) -> bool {
        self.fetched.get(&pack).is_some_and(|&(names, until)| reads < names && now < until)
    }

    /// The pack in which an input that is not here was last seen, and its size.
    pub fn last_seen_in(&self, name: NameKey) -> Option<(PackId, u64)> {
        let refused = self.too_large.get(&name).map(|it| (it.pack, it.bytes));
        refused.or_else(|| self.displaced.pack_of(name))
    }

    pub fn wanters(&self, pack: PackId) -> &[NodeId] {
        self.by_pack.get(&pack).map_or(&[], |nodes| nodes)
    }

    pub fn wanted_packs(&self) -> impl Iterator<Item = PackId> {
        self.by_pack.keys().copied()
    }

    pub fn arrived(&mut self, name: NameKey, pack: PackId) {
        self.too_large.remove(&name);
        self.displaced.arrived(name);
        for asker in self.by_name.get(&name).cloned().unwrap_or_default() {
            self.stale = true;
            self.link(asker, pack);
        }
    }

    pub fn link(&mut self, asker: Asker, pack: PackId) {
        if self.seen.get_mut(&asker).is_some_and(|(_, packs)| packs.insert(pack)) {
            let nodes = self.by_pack.entry(pack).or_default();
            if !nodes.contains(&asker.node) {
                nodes.push(asker.node);
            }
            self.newly_wanted.push(pack);
        }
    }

    pub fn unlink(&mut self, asker: Asker) {
        let Some((names, packs)) = self.seen.remove(&asker) else { return };
        for name in names {
            let Some(askers) = self.by_name.get_mut(&name) else { continue };
            askers.retain(|other| *other != asker);
            if askers.is_empty() {
                self.by_name.remove(&name);
            }
        }
        let lists = self.seen.range(Asker { list: List::Wants, ..asker }..);
        let lists = lists.take_while(|(other, _)| other.node == asker.node);
        for pack in packs {
            let is_still_wanted = lists.clone().any(|(_, (_, packs))| packs.contains(&pack));
            let Some(nodes) = self.by_pack.get_mut(&pack) else { continue };
            nodes.retain(|node| *node != asker.node || is_still_wanted);
            if nodes.is_empty() {
                self.by_pack.remove(&pack);
            }
        }
    }

    /// The highest priority at which any node asks for something in a pack that is here.
    pub fn priority_of(&self, pack: PackId) -> Option<u8> {
        let asks = |node, priority| {
            let list = self.seen.get(&Asker { node, list: List::Ranked(priority) });
            list.is_some_and(|(_, packs)| packs.contains(&pack))
        };
        let highest = |&node: &NodeId| (0..=MAX_PRIORITY).rfind(|&priority| asks(node, priority));
        self.wanters(pack).iter().filter_map(highest).max()
    }

    /// The short tasks that read the same name as this one.
    pub fn short_readers(
        &self,
        plans: &Directory,
        agenda: &Agenda,
        Reader { task, position }: Reader,
    ) -> impl Iterator<Item = TaskId> {
        let name = plans[&task.plan].plan.input(task.index, position);
        let uses = plans.uses_of(&name, None).into_iter();
        uses.flat_map(|(plan, tasks, _)| agenda.short.within(TaskId::range(plan, tasks)))
    }

    /// The short tasks whose inputs there is no room for, if another node `fits` so many bytes. It
    /// is also told which node offered them.
    pub fn blocked_tasks(
        &self,
        plans: &Directory,
        agenda: &Agenda,
        fits: impl Fn(u64, Option<NodeId>) -> bool,
    ) -> BTreeSet<TaskId> {
        let names = self.too_large.iter().filter(|(_, it)| fits(it.bytes, Some(it.offered_by)));
        let readers = names.filter_map(|(&name, _)| self.missing.reader(name));
        let unfit = self.displaced.unfit.iter().filter(|&(_, &bytes)| fits(bytes, None));
        readers
            .flat_map(|reader| self.short_readers(plans, agenda, reader).take(TASKS_A_STEP))
            .chain(unfit.map(|(&task, _)| task).filter(|task| agenda.short.contains(task)))
            .collect()
    }

    pub fn check_invariants(&self, cx: &Context) -> Outcome {
        for node in cx.fleet.ids() {
            let mut wants = cx.ledger.wants(node).into_iter().flat_map(|wants| &wants.value);
            if let Some(name) = wants.find(|&&name| !self.is_wanted(name, node)) {
                return Err(format!("has missed that {node:?} asks for {name:?}"));
            }
        }
        let missed = cx.ledger.pins(cx.me).find(|&name| !self.is_pinned(name));
        missed.map_or(Ok(()), |name| Err(format!("has missed that {name:?} is pinned on it")))
    }
}
