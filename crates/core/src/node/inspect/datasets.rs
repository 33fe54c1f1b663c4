//! The bytes that a name stands for on this node, and which of them a reader gets.

use std::cmp::Reverse;

use smallvec::SmallVec;

use super::{Filter, Inspector};
use crate::ids::{NameKey, NodeId, PackId, TaskId};
use crate::io::Refusal;
use crate::ledger::copies::{CopyToken, PackCell};
use crate::ledger::task::{Marks, TaskCell, Withdrawal};
use crate::node::Node;
use crate::node::names::{Unreadable, maker};
use crate::node::shelf::Place;
use crate::pack::{Blob, Extent, Item};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Firmness {
    Local,
    Saved,
    Accepted,
}

/// A stored copy of a dataset.
#[derive(Clone, Debug)]
pub struct Dataset<'a> {
    pub item: &'a Item,
    pub extent: Extent,
    pub firmness: Firmness,
    /// Fewer than two nodes are known to keep it, accepted or not, and the fleet is not deleting it.
    pub unsaved: bool,
    /// It can never be accepted, and is kept for inspection only.
    pub refused: bool,
    /// Other bytes were found for the name, here or elsewhere. [`Inspector::is_sound`] says more.
    pub flagged: bool,
    pub keepers: SmallVec<[NodeId; 2]>,
    pub tokens: &'a [CopyToken],
    /// The fleet is deleting its pack.
    pub released: bool,
    pub priority: u8,
}

impl Dataset<'_> {
    pub fn is_empty_result(&self) -> bool {
        self.item.lineage().is_some() && self.item.blob.is_empty_result()
    }

    pub fn provisional(&self) -> bool {
        self.item.lineage().is_some() && self.firmness < Firmness::Accepted
    }
}

impl<'a> Inspector<'a> {
    /// Every stored copy of the name, the one that speaks for it first. Several can have the same bytes.
    pub fn copies(&self, name: &str) -> SmallVec<[Dataset<'a>; 1]> {
        let places = self.node.storage.shelf().copies(NameKey::of(name)).iter();
        let mut copies: SmallVec<[Dataset; 1]> =
            places.map(|&place| self.copy(place)).filter(|copy| *copy.item.name == *name).collect();
        copies.sort_by_key(|copy| {
            let accepted = copy.firmness == Firmness::Accepted;
            (Reverse((accepted, self.recency(copy), copy.firmness)), copy.refused, copy.unsaved)
        });
        // Work on a refused input is run again, and differs without anything being wrong with it.
        let mut rivals = copies.iter().filter(|copy| !copy.refused).map(|copy| copy.item.blob.hash);
        if rivals.next().is_some_and(|first| rivals.any(|hash| hash != first)) {
            for copy in &mut copies {
                copy.flagged = true;
            }
        }
        copies
    }

    /// An older copy of raw data may be released out of this node's hearing. So the data is as safe as its
    /// last put here if that has yet to be saved, or else as the copies that no release covers.
    fn recency(&self, Dataset { item, extent, tokens, unsaved, .. }: &Dataset) -> u8 {
        let (cx, storage) = (&self.node.cx, &self.node.storage);
        let is_last_put = || !storage.has_made_since(cx, item, extent.pack);
        let is_new = item.birth(extent.pack).start.node == cx.me && tokens.len() < 2;
        let is_renewed =
            || self.tokens_of(item, extent.pack).is_some_and(|it| it.is_renewed_by(cx.me));
        match item.is_raw() {
            true if storage.dooms_item(cx, item, extent.pack) => 0,
            true if (is_new || *unsaved && is_renewed()) && is_last_put() => 2,
            _ => 1,
        }
    }

    /// The tokens of the item's pack, or of another that has the same put and has come further.
    fn tokens_of(&self, item: &Item, pack: PackId) -> Option<&'a PackCell> {
        let (cx, pack) = (&self.node.cx, self.node.storage.pack_behind(pack));
        let cell = |pack| cx.ledger.pack(pack).map(|cell| &**cell);
        let speaks = |cell: &PackCell| cell.was_saved() || cell.is_renewed_by(cx.me);
        if cell(pack).is_some_and(speaks) || !item.is_raw() || cx.book.is_empty() {
            return cell(pack);
        }
        let mut kin = cx.book.kin(&item.name, item.birth(pack)).into_iter().filter_map(cell);
        kin.find(|cell| cx.is_saved(cell) && !cell.released).or(cell(pack))
    }

    fn copy(&self, place: Place) -> Dataset<'a> {
        let (item, extent) = self.node.storage.shelf().open(place);
        let tokens = self.tokens_of(item, extent.pack);
        let result =
            item.lineage().and_then(|lineage| Some((self.cell(lineage.task)?, lineage.run)));
        let firmness = match result {
            Some((cell, run)) if cell.accepts(run) => Firmness::Accepted,
            _ if self.outlasts_unsaved_put(item, extent.pack) => Firmness::Local,
            _ if tokens.is_some_and(|tokens| self.node.cx.is_saved(tokens)) => Firmness::Saved,
            _ => Firmness::Local,
        };
        let lost = place.refused
            || result.is_some_and(|(cell, run)| cell.marked(run, Marks::REFUSED))
            || item.lineage().is_some_and(|it| self.node.plans.is_outvoted(it.task.plan));
        Dataset {
            item,
            extent,
            firmness,
            unsaved: self.is_unsaved(tokens),
            refused: lost && firmness != Firmness::Accepted,
            flagged: result.is_some_and(|(cell, _)| cell.flagged())
                || self.node.lookup().is_disputed(item),
            keepers: tokens.into_iter().flat_map(|it| self.node.cx.live_keepers(it)).collect(),
            tokens: tokens.map_or(&[], |tokens| &tokens.top),
            released: tokens.is_some_and(|tokens| tokens.released),
            priority: self.node.storage.shelf().pack_at(place).manifest.label.priority,
        }
    }

    /// The stored copy that speaks for each of the byte strings that the name is bound to.
    pub fn datasets(&self, name: &str) -> SmallVec<[Dataset<'a>; 1]> {
        let mut distinct: SmallVec<[Dataset; 1]> = SmallVec::new();
        for copy in self.copies(name) {
            match distinct.iter_mut().find(|kept| kept.item.blob.hash == copy.item.blob.hash) {
                // Another run's copy keeps the same bytes just as well.
                Some(kept) => {
                    kept.unsaved &= kept.item.is_raw() || copy.unsaved || copy.released;
                    if self.recency(&copy) > 0 && copy.item.is_raw() {
                        kept.priority = kept.priority.max(copy.priority);
                    }
                }
                None => distinct.push(copy),
            }
        }
        distinct
    }

    /// Those of them that the filter admits. Copies that were put on two nodes can differ in their
    /// attributes, and each dataset then has those that fit.
    pub fn datasets_in(&self, name: &str, filter: &Filter) -> SmallVec<[Dataset<'a>; 1]> {
        let fitting = |dataset: Dataset<'a>| {
            let twin = || {
                let mut items = self.copies(name).into_iter().map(|copy| copy.item);
                items.find(|item| item.blob == dataset.item.blob && filter.admits(item))
            };
            let item = Some(dataset.item).filter(|item| filter.admits(item)).or_else(twin)?;
            (dataset.unsaved || !filter.unsaved).then_some(Dataset { item, ..dataset })
        };
        self.datasets(name).into_iter().filter_map(fitting).collect()
    }

    /// What a reader gets for a bare name, or for a name and the start of a hash in hex.
    pub fn choose(&self, name: &str, hash: Option<&str>) -> Result<Dataset<'a>, Unreadable> {
        let chosen = self.choose_side(name, hash).or_else(|unreadable| {
            self.uncompared(name, unreadable).find(|it| self.is_announced(it)).ok_or(unreadable)
        });
        self.check_inputs(chosen?, hash)
    }

    /// The same for a bare name, but it settles for a run that has yet to be compared with the accepted one.
    pub fn choose_provisional(&self, name: &str) -> Result<Dataset<'a>, Unreadable> {
        self.choose(name, None).or_else(|unreadable| {
            let run = self.uncompared(name, unreadable).find(Dataset::provisional);
            self.check_inputs(run.ok_or(unreadable)?, None)
        })
    }

    /// Whether the name's result here has yet to be compared with one that was accepted elsewhere.
    pub fn is_uncompared(&self, name: &str) -> bool {
        self.choose_side(name, None).is_err_and(|why| self.uncompared(name, why).next().is_some())
    }

    /// The result here that is kept from readers only by another, with which it has yet to be compared.
    fn uncompared(
        &self,
        name: &str,
        why: Unreadable,
    ) -> impl Iterator<Item = Dataset<'a>> + use<'a> {
        let mut all = self.datasets(name);
        all.retain(|it| !it.refused);
        let waits = matches!(why, Unreadable::Superseded | Unreadable::Uncompared);
        let is_alone = waits && all.len() == 1;
        all.into_iter().filter(move |it| is_alone && !it.flagged)
    }

    /// Whether clients were told of the result so lately that they may yet come to read it.
    fn is_announced(&self, dataset: &Dataset) -> bool {
        let Node { cx, plans, storage, acceptance, .. } = self.node;
        let Some(stored) = storage.shelf().in_memory(dataset.extent.pack) else { return false };
        storage.is_announced(dataset.extent.pack, self.now)
            && maker(dataset.item).is_some_and(|task| match dataset.provisional() {
                true => acceptance.has_delivered(cx, plans, task, &stored.manifest),
                false => plans.is_awaited_here(cx, task, &stored.manifest),
            })
    }

    fn check_inputs(
        &self,
        chosen: Dataset<'a>,
        hash: Option<&str>,
    ) -> Result<Dataset<'a>, Unreadable> {
        match self.flagged_input_of(&chosen) {
            Some(input) if hash.is_none() && self.is_refused(input) => {
                Err(Unreadable::BuiltOnFlagged)
            }
            _ => Ok(chosen),
        }
    }

    /// A flagged name that the result was built on, at any depth.
    pub fn flagged_input_of(&self, dataset: &Dataset) -> Option<&str> {
        self.flagged_input(dataset.item.lineage()?.task)
    }

    /// Whether neither its name nor any that it was built on is flagged.
    pub fn is_sound(&self, dataset: &Dataset) -> bool {
        !dataset.flagged && self.flagged_input_of(dataset).is_none()
    }

    /// Whether a flagged name would be refused to a reader, even if its bytes were here.
    fn is_refused(&self, name: &str) -> bool {
        let cells = || self.node.plans.producers(name).filter_map(|it| self.cell(it));
        self.node.names.rolls().bindings(NameKey::of(name)).next().is_some()
            || self.node.lookup().is_short_list(name)
            || cells().any(TaskCell::is_short)
            || cells().any(TaskCell::flagged) && !cells().any(|cell| cell.closed)
            || matches!(
                self.choose_side(name, None),
                Err(Unreadable::Ambiguous | Unreadable::Short | Unreadable::Uncompared)
            )
    }

    fn choose_side(&self, name: &str, hash: Option<&str>) -> Result<Dataset<'a>, Unreadable> {
        let mut candidates = self.datasets(name);
        let decider = if hash.is_none() { self.node.lookup().decider(name)? } else { None };
        if let Some(hash) = hash {
            candidates.retain(|dataset| dataset.item.blob.hash.to_string().starts_with(hash));
        } else if candidates
            .iter()
            .any(|it| !it.refused && self.node.lookup().has_raw_rival(it.item))
        {
            return Err(Unreadable::Ambiguous);
        } else if candidates.iter().any(|dataset| dataset.firmness == Firmness::Accepted) {
            candidates.retain(|dataset| dataset.firmness == Firmness::Accepted);
        } else if !candidates.is_empty() {
            let is_current = |it: &Dataset| {
                decider.is_none_or(|task| self.node.lookup().is_raw_twin(it.item, task))
            };
            candidates.retain(|dataset| !dataset.refused && is_current(dataset));
            if candidates.is_empty() {
                return Err(Unreadable::Superseded);
            } else if candidates[0].flagged {
                return Err(Unreadable::Ambiguous);
            }
        }
        let is_short = |dataset: &Dataset| {
            dataset.flagged
                && dataset.item.lineage().is_some_and(|run| self.node.lookup().is_short(run))
        };
        match candidates.pop() {
            None => Err(Unreadable::Absent),
            Some(_) if !candidates.is_empty() => Err(Unreadable::Ambiguous),
            Some(only) if hash.is_none() && is_short(&only) => Err(Unreadable::Short),
            Some(only) => Ok(only),
        }
    }

    /// Room for a put of this name, in bytes as stored. It is under `size` only if such a put cannot
    /// succeed. Putting again what is here may take no room.
    pub fn room_to_put(&self, name: &str, size: u64) -> u64 {
        let cx = &self.node.cx;
        let (storage, wanted) = (&self.node.storage, cx.full_size(size));
        let room = storage.room_for_raw(cx, wanted);
        let free =
            (room + storage.expendable_bytes(cx, wanted.saturating_sub(room))) / cx.data_scale;
        self.copies(name).iter().map(|copy| copy.item.blob.size).fold(free, u64::max)
    }

    /// The priority that a put gets, given the one that it asks for, if any.
    pub fn priority_of_put(
        &self,
        name: &str,
        blob: Blob,
        given: Option<u8>,
    ) -> Result<u8, Refusal> {
        self.node.storage.priority_of_put(&self.node.cx, name, blob, given)
    }

    /// Whether the dataset is here only until a client has read it.
    pub fn is_on_loan(&self, name: NameKey) -> bool {
        let storage = &self.node.storage;
        storage.loans().kept_for(name).is_some_and(|pack| storage.shelf().has(pack))
    }

    /// The withdrawal of this result, or of one that it was built on.
    pub fn withdrawal_of(&self, dataset: &Dataset) -> Option<(TaskId, &'a Withdrawal)> {
        // Another plan may have made the same bytes under this name.
        let copies = self.node.storage.shelf().copies(NameKey::of(&dataset.item.name)).iter();
        let twins = copies.map(|&place| self.node.storage.shelf().item(place));
        let mut twins = twins.filter(|twin| twin.blob.hash == dataset.item.blob.hash);
        let here = twins.find_map(|twin| self.withdrawal(twin.lineage()?.task));
        here.or_else(|| self.equal_results(dataset).find_map(|task| self.withdrawal(task)))
    }

    /// The tasks with a result that is known to equal raw data or an accepted one, wherever its bytes are.
    fn equal_results(&self, dataset: &Dataset) -> impl Iterator<Item = TaskId> {
        let (name, lookup) = (&dataset.item.name, self.node.lookup());
        let own = maker(dataset.item).filter(|_| dataset.firmness == Firmness::Accepted);
        let is_decided = move |task| lookup.cx.is_closed(task) && lookup.is_flagged(task);
        self.node.plans.producers(name).filter(move |&other| {
            lookup.is_raw_twin(dataset.item, other)
                || own.is_some_and(|own| {
                    lookup.are_equal(NameKey::of(name), own, other) == Some(true)
                        || lookup.cx.ledger.are_alike(own, other)
                            && !(is_decided(own) && is_decided(other))
                })
        })
    }
}
