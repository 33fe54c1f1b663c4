//! The data that is short of copies, and that which went with a retired node.
//!
//! Lost means that no other copy is known. One in a cache, or whose acknowledgment is on its way, can
//! still turn up.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use smallvec::SmallVec;

use super::Inspector;
use crate::figures::{Figure, ThirdsHindrance};
use crate::fleet::Role;
use crate::ids::{NameKey, NodeId, PackId, StartId, TaskId};
use crate::ledger::copies::{Arrived, PackCell};
use crate::ledger::task::Marks;
use crate::node::context::live_runs;

/// Numbers of packs, by node.
#[derive(Default)]
pub struct Shortfalls {
    /// It has the only known copy.
    pub sole: BTreeMap<NodeId, u32>,
    /// It is out of contact, and has one of the two copies.
    pub away: BTreeMap<NodeId, u32>,
    /// It is retired, and had the last known copy. No pack counts for two nodes. Packs of results
    /// that were never saved count only while a task still lacks a result that went with that node.
    /// Raw data counts until a node that knows the pack's names has found them all to be put again.
    pub lost: BTreeMap<NodeId, u32>,
}

/// What a lander or archive last said of the data that rests on it and one other, with no third copy.
/// Only one of the two counts each pack.
pub struct BareData {
    pub keeper: NodeId,
    /// `None` if it has yet to count or to be heard, or said 0 and has long been unheard of since.
    pub bytes: Option<u64>,
    pub hindrance: Option<ThirdsHindrance>,
}

impl Inspector<'_> {
    /// Of each that is not missed, if the fleet makes third copies.
    pub fn bare_data(&self) -> Vec<BareData> {
        let (cx, peers) = (&self.node.cx, &self.node.neighbours.peers);
        let own = self.node.storage.thirds().report(Default::default());
        let told = |keeper| {
            let live = peers.get(&keeper).and_then(|it| Some(&it.load.as_ref()?.figures));
            let carried = cx.ledger.profile(keeper).map(|it| &it.value.figures);
            let figures = if keeper == cx.me { Some(&own) } else { live.or(carried) };
            let bytes = figures.and_then(|it| it.get(Figure::BareBytes));
            // Two that are lost together may never be overdue.
            let is_current =
                self.heard(keeper).is_some_and(|age| age <= cx.absences.usual_age(keeper));
            let bytes = bytes.filter(|&bytes| bytes > 0 || keeper == cx.me || is_current);
            BareData { keeper, bytes, hindrance: figures.and_then(ThirdsHindrance::told_in) }
        };
        match cx.fleet.makes_third_copies() {
            true => cx.fleet.ids().filter(|&it| self.counts_bare_data(it)).map(told).collect(),
            false => Vec::new(),
        }
    }

    fn counts_bare_data(&self, node: NodeId) -> bool {
        let cx = &self.node.cx;
        cx.fleet.is_station(node) && !self.is_retired(node) && !cx.suspects.is_overdue(node)
    }

    /// The packs that do not rest on two landers or archives, or on one that is missed. It takes a pass over
    /// all copy tokens.
    pub fn unsettled_packs(&self) -> u32 {
        let (cx, mut found) = (&self.node.cx, 0);
        cx.ledger.visit_packs(|_, seqs, tokens| {
            let settled = tokens.keepers().filter(|&it| self.counts_bare_data(it)).count();
            if settled < 2 && !tokens.spent && cx.live_keepers(tokens).next().is_some() {
                found += seqs.len() as u32;
            }
        });
        let storage = &self.node.storage;
        let open = storage.shelf().packs().filter(|it| it.open).map(|it| it.manifest.id);
        found + open.filter(|&pack| storage.pack_behind(pack) == pack).count() as u32
    }

    /// For each team, the saved packs that only its own rovers keep. It takes a pass over all copy tokens.
    pub fn packs_within_teams(&self) -> BTreeMap<&str, u32> {
        let (cx, mut found) = (&self.node.cx, BTreeMap::new());
        let team =
            |node| cx.fleet.place(node).team.as_deref().filter(|_| !cx.fleet.is_station(node));
        cx.ledger.visit_packs(|_, seqs, tokens| {
            if let [Some(one), Some(other)] =
                SmallVec::<[_; 2]>::from_iter(cx.live_keepers(tokens).map(team))[..]
                && one == other
            {
                *found.entry(one).or_default() += seqs.len() as u32;
            }
        });
        found
    }

    /// Visits at least the unreleased packs that lack a keeper, or have one that `is_missed`.
    pub(super) fn visit_packs_at_risk(
        &self,
        is_missed: impl Fn(NodeId) -> bool,
        mut visit: impl FnMut(StartId, Range<u32>, &PackCell),
    ) {
        let cx = &self.node.cx;
        cx.ledger.visit_packs(&mut visit);
        // Two landers or archives keep each filed pack that is spent, and a pin may hold it again.
        if cx.fleet.ids().any(|node| cx.fleet.role(node) > Role::Rover && is_missed(node)) {
            cx.ledger.visit_filed_packs(0, visit);
        }
    }

    /// It takes a pass over all copy tokens, and over the runs of open plans.
    pub fn shortfalls(&self) -> Shortfalls {
        self.shortfalls_with(|_| ())
    }

    /// The same, telling of each pack that has no known copy.
    pub(in crate::node) fn shortfalls_with(&self, mut on_loss: impl FnMut(PackId)) -> Shortfalls {
        let (cx, mut found) = (&self.node.cx, Shortfalls::default());
        let is_missed = |node| self.is_retired(node) || self.is_away(node);
        let of_results = LazyCell::new(|| self.node.lookup().starts_of_results());
        let made_good = LazyCell::new(|| cx.ledger.packs_made_good());
        let mut unsaved_results = BTreeMap::new();
        self.visit_packs_at_risk(is_missed, |start, seqs, tokens| {
            let packs = seqs.len() as u32;
            match cx.live_keepers(tokens).collect::<SmallVec<[_; 2]>>()[..] {
                [] => {
                    let Some(retired) = self.last_keeper(tokens) else { return };
                    // Nothing in such a pack was accepted, so its tasks run again.
                    let is_made_again = !tokens.was_saved() && of_results.contains(&start);
                    let lost = if is_made_again { &mut unsaved_results } else { &mut found.lost };
                    for pack in seqs.map(|seq| PackId { start, seq }) {
                        match self.spare_copy(pack, tokens) {
                            Some(node) => *found.sole.entry(node).or_default() += 1,
                            None if made_good.contains(&pack) => {}
                            None => {
                                *lost.entry(retired).or_default() += 1;
                                on_loss(pack);
                            }
                        }
                    }
                }
                [keeper] => *found.sole.entry(keeper).or_default() += packs,
                ref keepers => {
                    for &keeper in keepers.iter().filter(|&&keeper| self.is_away(keeper)) {
                        *found.away.entry(keeper).or_default() += packs;
                    }
                }
            }
        });
        // A pack that is still being filled has no token yet.
        for _ in self.node.storage.shelf().packs().filter(|pack| pack.open) {
            *found.sole.entry(cx.me).or_default() += 1;
        }
        for maker in self.makers_of_unsaved_runs() {
            match unsaved_results.get(&maker) {
                Some(packs) => *found.lost.entry(maker).or_default() += packs,
                None if self.is_retired(maker) => _ = found.lost.entry(maker).or_insert(1),
                None => _ = found.sole.entry(maker).or_insert(1),
            }
        }
        found
    }

    /// Another node tells of a run at once, and of its pack only once that is closed. So the maker of
    /// an unsaved result has a pack at least.
    fn makers_of_unsaved_runs(&self) -> BTreeSet<NodeId> {
        let (cx, mut found) = (&self.node.cx, BTreeSet::new());
        for (plan, known) in self.node.plans.open() {
            for (tasks, cell) in cx.ledger.tasks(plan, 0..known.header.tasks) {
                let mut makers = live_runs(cell).map(|run| run.id.start.node);
                if cell.closed || live_runs(cell).any(|run| run.marks.has(Marks::SAVED)) {
                    continue;
                } else if let Some(maker) = makers.find(|&node| !self.is_retired(node)) {
                    found.insert(maker);
                } else if live_runs(cell).any(|run| !found.contains(&run.id.start.node))
                    && let Some(maker) =
                        tasks.into_iter().find_map(|index| self.lost_result(TaskId { plan, index }))
                {
                    found.insert(maker);
                }
            }
        }
        found
    }

    /// [`Shortfalls::lost`], which takes no pass while no node is retired.
    pub fn lost_packs(&self) -> BTreeMap<NodeId, u32> {
        match self.node.cx.ledger.retired().next() {
            Some(_) => self.shortfalls().lost,
            None => BTreeMap::new(),
        }
    }

    /// The first name of a lost pack, if the book has its names, and each is here, kept or released.
    pub(in crate::node) fn sign_of_repair(&self, lost: PackId) -> Option<Box<str>> {
        let (cx, storage) = (&self.node.cx, &self.node.storage);
        let is_kept =
            |(pack, _)| cx.ledger.pack(pack).is_some_and(|it| cx.live_keepers(it).next().is_some());
        let page = cx.book.page(lost)?;
        let is_whole = page.raw().all(|(name, _)| {
            storage.shelf().holds(NameKey::of(name))
                || cx.book.raw(name).into_iter().any(is_kept)
                || storage.dooms(cx, name, lost, page.born(name))
        });
        page.raw().next().filter(|_| is_whole).map(|(name, _)| name.into())
    }

    /// The first keeper of a pack that is to be kept, if all its keepers are retired.
    fn last_keeper(&self, tokens: &PackCell) -> Option<NodeId> {
        let is_kept = self.node.cx.live_keepers(tokens).next().is_some();
        tokens.keepers().next().filter(|_| !tokens.released && !is_kept)
    }

    /// A node that has the pack without being its keeper.
    fn spare_copy(&self, pack: PackId, tokens: &PackCell) -> Option<NodeId> {
        if self.node.storage.shelf().has(pack) {
            return Some(self.node.cx.me);
        }
        let mut arrivals = tokens.arrivals.iter();
        let arrival = arrivals.find(|it| it.state == Arrived::Here && !self.is_retired(it.node));
        arrival.map(|it| it.node)
    }

    /// The retired node that made the task's result, if none of its results is saved or on another.
    pub fn lost_result(&self, task: TaskId) -> Option<NodeId> {
        let cell = self.cell(task).filter(|cell| !cell.closed)?;
        let mut maker = None;
        for run in live_runs(cell) {
            if run.marks.has(Marks::SAVED) || !self.is_retired(run.id.start.node) {
                return None;
            }
            maker = Some(run.id.start.node);
        }
        maker.filter(|_| {
            let name = self.plan(task.plan).map(|plan| plan.name(task.index));
            name.is_some_and(|name| !self.node.storage.shelf().holds(NameKey::of(&name)))
        })
    }

    /// The retired node that had the last known copy. Names travel only with their packs, so this
    /// is known only of unsaved results, and of what this node once had.
    pub fn lost_with(&self, name: &str) -> Option<NodeId> {
        if let Some(maker) = self.producer(name).and_then(|task| self.lost_result(task)) {
            return Some(maker);
        } else if self.node.storage.shelf().holds(NameKey::of(name)) {
            return None;
        }
        let (cx, mut keeper) = (&self.node.cx, None);
        for (pack, born) in self.packs_left(name) {
            let Some(tokens) = cx.ledger.pack(pack) else { continue };
            if self.node.storage.dooms(cx, name, pack, born) {
                continue;
            } else if cx.live_keepers(tokens).next().or(self.spare_copy(pack, tokens)).is_some() {
                return None;
            }
            keeper = keeper.or(self.last_keeper(tokens));
        }
        keeper
    }
}
