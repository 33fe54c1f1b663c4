//! Whether a name's data is released.
//!
//! A release covers only the packs that its node had heard of, so a name that it matches proves nothing.
//! Names travel only with their packs, so a node can tell only of data that it has, or has in its book.

use crate::book::Part;
use crate::ids::{NameKey, PackId, TaskId};
use crate::ledger::task::{Run, TaskCell};
use crate::node::inspect::Inspector;

impl Inspector<'_> {
    /// Whether a release matches the name, whatever it covers.
    pub fn release_matches(&self, name: &str) -> bool {
        self.node.storage.releases().known.matches(name)
    }

    /// Whether this node knows of a copy, and releases cover all that it knows of.
    pub fn is_released(&self, name: &str) -> bool {
        self.coverage(name) == Some(true)
    }

    /// Whether it is released, or a release matches it and this node cannot tell which came first.
    pub fn may_be_released(&self, name: &str) -> bool {
        self.coverage(name) != Some(false)
    }

    /// The same, unless the name is a result whose plan is later than all that those releases reach.
    pub fn is_taken_for_released(&self, name: &str) -> bool {
        let begun = |task: TaskId| self.node.cx.ledger.header(task.plan).map(|it| it.submitted);
        let mut makers = self.node.plans.producers(name).filter_map(begun);
        let known = &self.node.storage.releases().known;
        self.coverage(name).unwrap_or_else(|| makers.any(|begun| known.reaches(name, begun)))
    }

    fn coverage(&self, name: &str) -> Option<bool> {
        if !self.release_matches(name) {
            return Some(false);
        }
        let (cx, storage) = (&self.node.cx, &self.node.storage);
        let here = storage.shelf().usable(NameKey::of(name)).map(|it| storage.shelf().open(it));
        let here = here.map(|(item, extent)| storage.dooms_item(cx, item, extent.pack));
        let left = self.packs_left(name).into_iter();
        let left = left.map(|(pack, birth)| storage.dooms(cx, name, pack, birth));
        let has_none = || !self.may_have_been_deleted(name);
        here.chain(left).reduce(|a, b| a && b).or_else(|| has_none().then_some(false))
    }

    /// The packs of the name in the book, each with the birth of its item if that was in another.
    pub(in crate::node::inspect) fn packs_left(&self, name: &str) -> Vec<(PackId, Option<PackId>)> {
        let book = &self.node.cx.book;
        let packs = [Part::Raw, Part::Rest].into_iter().flat_map(|it| book.packs_with(it, name));
        let births = |pack| self.births.get_or_read(pack, || Some(book.page(pack)?.births()));
        packs.filter_map(|pack| Some((pack, births(pack)?.born(name)))).collect()
    }

    /// A task's result stays until its verdict, unless the task is cancelled.
    fn may_have_been_deleted(&self, name: &str) -> bool {
        let is_past = |cell: &TaskCell| cell.closed || cell.runs.iter().any(Run::is_deleted);
        let mut makers = self.node.plans.producers(name).peekable();
        match makers.peek() {
            Some(_) => makers.any(|task| self.cell(task).is_none_or(is_past)),
            None => !self.is_void(name),
        }
    }
}
