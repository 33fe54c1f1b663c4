//! Fingerprints of the accepted results that this node has deleted.
//!
//! Token state names runs and holds no hashes, so a run is compared where the bytes are. A duplicate
//! can come long after a release or an eviction has taken those. So the nodes to which results
//! drain keep enough of each to compare, until every node has had time to bring its runs in,
//! and every other plan that makes the name has been compared with it.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::fleet::Role;
use crate::ids::{Hash, PackId, PlanId, StartId, TaskId};
use crate::io::Write;
use crate::ledger::rolls::Fingerprint;
use crate::ledger::runs::{digest_of, ranges_of};
use crate::node::access::{Lookup, NamesMut};
use crate::pack::{Lineage, Manifest};
use crate::record::{Record, RecordKey};
use crate::time::{Millis, SOL};

/// How long a node's runs are given to come in, once it is in touch.
const GRACE: Millis = 4 * SOL;
/// A node that is neither heard of nor retired is waited for this long.
const LONGEST: Millis = 30 * SOL;

/// The start that ran some results, their plan, and the pack that held them.
pub type PrintsKey = (StartId, PlanId, PackId);

/// What comparing a result takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Print {
    pub bytes: Fingerprint,
    pub inputs: u32,
}

impl Print {
    pub fn of(hash: Hash, made: &Lineage) -> Self {
        Self { bytes: Fingerprint::of(hash), inputs: digest_of(&made.inputs) as u32 }
    }
}

/// Those under one key, by their tasks' indices.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Prints {
    /// In mission time.
    deleted: Millis,
    results: Vec<(u32, Print)>,
    /// The positions of the inputs that each gather did without.
    voids: Vec<(u32, Vec<Range<u32>>)>,
}

pub(super) type AllPrints = BTreeMap<PrintsKey, Prints>;

impl<'a> Lookup<'a> {
    fn prints_of(self, task: TaskId) -> impl Iterator<Item = &'a Prints> {
        let accepted = self.cx.ledger.task(task).into_iter().flat_map(|cell| &cell.accepted);
        accepted.flat_map(move |run| {
            let from = self.names.prints.range((run.start, task.plan, PackId::default())..);
            from.take_while(move |(key, _)| (key.0, key.1) == (run.start, task.plan)).map(|it| it.1)
        })
    }

    /// That of the task's accepted result, if this node has deleted it.
    pub(super) fn kept_print(self, task: TaskId) -> Option<Print> {
        let mut results = self.prints_of(task).flat_map(|prints| &prints.results);
        results.find(|(index, _)| *index == task.index).map(|&(_, print)| print)
    }

    /// Whether another plan's result of the task's name has yet to be compared with it.
    fn awaits_twin(self, task: TaskId) -> bool {
        let Some(known) = self.plans.plan_of(task) else { return false };
        let is_settled = |other| {
            self.cx.ledger.are_twins(task, other)
                || self.cx.is_closed(other) && self.is_flagged(task) && self.is_flagged(other)
        };
        self.plans.producers(&known.plan.name(task.index)).any(|it| it != task && !is_settled(it))
    }

    /// Whether that result did without this input.
    pub(super) fn deleted_result_lacked(self, task: TaskId, position: u32) -> bool {
        let mut voids = self.prints_of(task).flat_map(|prints| &prints.voids);
        voids.any(|(index, voids)| {
            *index == task.index && voids.iter().any(|it| it.contains(&position))
        })
    }
}

impl NamesMut<'_> {
    /// Takes a pack that has left the shelf.
    pub fn keep_prints(&mut self, pack: &Manifest) {
        let is_keeper = self.cx.ledger.pack(pack.id).is_some_and(|cell| cell.kept_by(self.cx.me));
        let is_home =
            |plan| self.cx.ledger.header(plan).is_some_and(|it| it.homes.contains(&self.cx.me));
        let mut all = AllPrints::new();
        for (item, made) in pack.items.iter().filter_map(|item| Some((item, item.lineage()?))) {
            let Lineage { task, run, .. } = *made;
            let gathers_here = self.cx.spec().role > Role::Rover || is_keeper || is_home(task.plan);
            let cell = self.cx.ledger.task(task).filter(|cell| gathers_here && cell.accepts(run));
            let Some(accepted) = cell.and_then(|cell| cell.accepted.first()) else { continue };
            let prints = all.entry((accepted.start, task.plan, pack.id)).or_default();
            prints.results.push((task.index, Print::of(item.blob.hash, made)));
            let voids = (0..).zip(&made.inputs).filter(|(_, hash)| **hash == Hash::VOID);
            let voids = ranges_of(voids.map(|(position, _)| position));
            prints.voids.extend((!voids.is_empty()).then_some((task.index, voids)));
        }
        for (key, mut prints) in all {
            prints.deleted = self.cx.mission_time();
            prints.results.shrink_to_fit();
            self.cx.write(Write::Put(Record::Prints(key, prints.clone())));
            self.load_prints(key, prints);
        }
    }

    pub fn load_prints(&mut self, key: PrintsKey, prints: Prints) {
        self.names.prints.insert(key, prints);
    }

    pub fn forget_old_prints(&mut self) {
        if self.names.prints.is_empty() || !self.cx.caught_up() {
            return;
        }
        let living = self.cx.fleet.ids().filter(|&node| !self.cx.is_retired(node));
        let silence = living.map(|node| self.cx.clocks.silence(node, self.cx.now)).max();
        let now = self.cx.mission_time();
        let heard = now.saturating_sub(silence.unwrap_or(0));
        // A node that has just come back has yet to bring its runs in.
        self.names.all_heard_since = match self.names.all_heard_since {
            _ if heard + GRACE < now => None,
            since => since.or(Some(now)),
        };
        let is_calm = self.names.all_heard_since.is_some_and(|since| since + GRACE < now);
        let is_spent = |&(&(_, plan, _), it): &(&PrintsKey, &Prints)| {
            let mut tasks = it.results.iter().map(|&(index, _)| TaskId { plan, index });
            (is_calm && it.deleted + GRACE < heard || it.deleted + LONGEST < now)
                && !tasks.any(|task| self.lookup().awaits_twin(task))
        };
        for key in Vec::from_iter(self.names.prints.iter().filter(is_spent).map(|(&key, _)| key)) {
            self.names.prints.remove(&key);
            self.cx.write(Write::Delete(RecordKey::Prints(key)));
        }
    }
}
