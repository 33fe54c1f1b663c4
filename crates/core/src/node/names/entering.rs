//! What goes into the [book](crate::book), and what a plan's names find there.
//!
//! A node enters the raw data that was put on it, and a lander or archive all raw data, when the pack
//! leaves. Accepted results are entered where they gather. An item that has been moved is entered
//! wherever it arrives, so that its copies in different packs are known for one.

use super::NamesMut;
use super::lookup::Lookup;
use crate::book::{Fact, Line, Part};
use crate::fleet::Role;
use crate::ids::PackId;
use crate::io::Write;
use crate::ledger::rolls::Fingerprint;
use crate::pack::{Manifest, Origin};
use crate::plan::{DEFAULT_PRIORITY, Plan};
use crate::planted::Bug;
use crate::record::Record;
use crate::vault::Entry;

impl Lookup<'_> {
    /// The names in that part of the book which the plan makes.
    pub(super) fn booked_outputs(self, plan: &Plan, part: Part) -> Vec<Entry> {
        let (book, count) = (&self.cx.book, plan.task_count() as usize);
        if book.is_empty() {
            return Vec::new();
        }
        // An outline may cut a name within a character.
        let prefixes = plan.outputs_outline().prefixes();
        let prefixes = prefixes.map(|it| it.utf8_chunks().next().map_or("", |text| text.valid()));
        // Whichever is fewer: the names in the book to match, or the plan's to look up.
        let near = prefixes.flat_map(|prefix| book.under(part, prefix, ""));
        let mut found = Vec::from_iter(near.take(count + 1));
        if found.len() <= count {
            found.retain(|(name, _)| plan.producer(name).is_some());
            return found;
        }
        found.clear();
        let has_under = |prefix: &str| book.under(part, prefix, "").next().is_some();
        for name in plan.tasks_among(has_under).into_iter().flatten().map(|task| plan.name(task)) {
            let pages = book.pages_with(part, &name);
            found.extend(pages.into_iter().map(|(pack, _)| (name.as_str().into(), pack)));
        }
        found
    }
}

impl NamesMut<'_> {
    /// Takes a pack that has left the shelf.
    pub fn enter_departed(&mut self, pack: &Manifest) {
        self.seek_if_doubted(pack.id);
        if Bug::ForgetNames.is_planted() {
            return;
        }
        let (me, mut lines) = (self.cx.me, self.accepted_lines(pack));
        let results = pack.items.iter().filter_map(|item| item.lineage());
        let may_count = results.filter(|it| self.cx.is_accepted(it) || !self.cx.is_closed(it.task));
        let has_all_results = may_count.count() == lines.len();
        let was_put_here = pack.raw().any(|item| item.birth(pack.id).start.node == me);
        let is_scribe =
            self.cx.ledger.pack(pack.id).is_some_and(|it| it.released && it.kept_by(me));
        if is_scribe
            || was_put_here
            || pack.id.start.node == me
            || self.cx.spec().role > Role::Rover
        {
            for item in pack.raw() {
                let fact = Fact::Raw(Fingerprint::of_blob(item.blob));
                lines.push(Line { name: item.name.clone(), fact });
            }
        }
        self.post_deleted(pack, &lines);
        lines.extend(given(pack).filter(|_| pack.id.start.node == me));
        lines.extend(births(pack));
        if is_scribe {
            self.names.copying.take_charge(pack.id);
        }
        // Without a page, even an empty one, a scribe would ask the others for it.
        if is_scribe || !lines.is_empty() {
            self.enter_page(pack.id, lines);
            self.note_page(pack.id, is_scribe || has_all_results);
        }
    }

    /// Takes a pack that has come, or has been closed.
    pub fn enter_births(&mut self, pack: PackId) {
        let Some(stored) = self.storage.shelf().get(pack) else { return };
        let lines = births(&stored.manifest).collect();
        self.enter(pack, lines);
    }

    pub(super) fn enter_page(&mut self, pack: PackId, lines: Vec<Line>) {
        if let Some(page) = self.cx.book.enter_page(pack, lines) {
            self.cx.write(Write::Put(Record::Page(pack, page)));
        }
    }

    pub(super) fn enter(&mut self, pack: PackId, lines: Vec<Line>) {
        if !lines.is_empty() {
            self.enter_page(pack, lines);
        }
    }
}

fn births(pack: &Manifest) -> impl Iterator<Item = Line> {
    pack.items
        .iter()
        .filter_map(|it| Some(Line { name: it.name.clone(), fact: Fact::Born(it.born?) }))
}

/// With these, a put of the same data can be told for a repeat.
fn given(pack: &Manifest) -> impl Iterator<Item = Line> {
    let priority = pack.label.priority;
    pack.items.iter().filter_map(move |item| match &item.origin {
        Origin::Raw { attributes } if priority != DEFAULT_PRIORITY || !attributes.is_empty() => {
            let fact = Fact::Given { priority, attributes: attributes.clone() };
            Some(Line { name: item.name.clone(), fact })
        }
        _ => None,
    })
}
