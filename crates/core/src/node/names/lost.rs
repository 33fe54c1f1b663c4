//! Finding out that a dataset is lost, so that nobody waits for the tasks that read it.
//!
//! A node that loses the last copy it knows of cannot tell that from a lost acknowledgment. So it
//! publishes the names, and any node that has one, then or later, says so. Those that nobody has after
//! two [sweeps](crate::sync::sweeps) are lost. That changes only what planners are told.

use std::collections::BTreeMap;

use super::NamesMut;
use super::lookup::Lookup;
use crate::ids::{NameKey, NodeId, PackId};
use crate::ledger::lost::Search;
use crate::node::shelf::Place;
use crate::node::signals::Signal;
use crate::pack::{Item, Manifest};
use crate::sync::sweeps::Ticket;

#[derive(Debug, Default)]
pub struct Searches {
    /// For each name, the searches that have not found it, by their packs and the nodes that began them.
    unfound: BTreeMap<Box<str>, BTreeMap<(PackId, NodeId), Search>>,
    /// This node's own that are under way.
    own: BTreeMap<PackId, Option<Ticket>>,
    /// How many this start has begun for no pack.
    packless: u32,
}

impl Lookup<'_> {
    /// A name that is sought twice may have turned up in between, so each search must have ended.
    pub fn is_nowhere(self, name: &str) -> bool {
        let searches = self.names.searches.unfound.get(name);
        searches.is_some_and(|all| all.values().all(|&it| it == Search::Lost))
    }

    pub fn is_unfound(self, name: &str) -> bool {
        self.names.searches.unfound.contains_key(name)
    }

    pub fn names_nowhere(self) -> Vec<Box<str>> {
        self.names.searches.unfound.keys().filter(|name| self.is_nowhere(name)).cloned().collect()
    }
}

impl NamesMut<'_> {
    /// The search goes under a number that no pack of this start will reach.
    pub fn seek(&mut self, names: Vec<Box<str>>) {
        let pack = PackId { start: self.cx.start, seq: u32::MAX - self.names.searches.packless };
        self.names.searches.packless += 1;
        self.cx.ledger.add_sought(pack, self.cx.me, names, Search::Begun);
    }

    /// Takes a pack that has left the shelf, or that a retired node had begun to send.
    pub fn seek_if_last(&mut self, pack: &Manifest) {
        let cx = &*self.cx;
        // One that was still open has no tokens.
        let was_last = cx.ledger.pack(pack.id).map_or(pack.id.start == cx.start, |cell| {
            !cell.released && cx.live_keepers(cell).all(|keeper| keeper == cx.me)
        });
        if !was_last {
            return;
        }
        let is_missed = |name: &&str| {
            !self.storage.shelf().holds(NameKey::of(name))
                && !self.storage.releases().dooms(cx, name, pack.id)
        };
        let names = pack.raw().map(|item| &*item.name).filter(is_missed).map(Box::from).collect();
        self.cx.ledger.add_sought(pack.id, self.cx.me, names, Search::Begun);
        for task in pack.items.iter().filter_map(Item::task) {
            if self.cx.ledger.task(task).is_some_and(|cell| cell.skipped()) {
                self.cx.signal(Signal::TasksChanged(task.plan, task.alone()));
            }
        }
    }

    pub fn sought_changed(&mut self, pack: PackId, by: NodeId) {
        let (searches, mut here) = (&mut self.names.searches, Vec::new());
        for (name, search) in self.cx.ledger.sought(pack, by) {
            let of_name = searches.unfound.entry(name.into()).or_default();
            if search == Search::Found {
                of_name.remove(&(pack, by));
                if of_name.is_empty() {
                    searches.unfound.remove(name);
                }
                continue;
            }
            of_name.insert((pack, by), search);
            if self.storage.shelf().holds(NameKey::of(name)) {
                here.push(name.into());
            } else if search == Search::Begun && by == self.cx.me {
                searches.own.entry(pack).or_default();
            }
        }
        self.cx.ledger.add_sought(pack, by, here, Search::Found);
    }

    /// Takes a dataset that has just been stored.
    pub fn note_found(&mut self, place: Place) {
        self.note_if_list(place);
        if self.names.searches.unfound.is_empty() {
            return;
        }
        let name = &*self.storage.shelf().item(place).name;
        for &(pack, by) in
            self.names.searches.unfound.get(name).into_iter().flat_map(|it| it.keys())
        {
            self.cx.ledger.add_sought(pack, by, vec![name.into()], Search::Found);
            self.cx.push_soon();
        }
    }

    pub fn review_searches(&mut self) {
        for (pack, ticket) in std::mem::take(&mut self.names.searches.own) {
            if ticket.is_some_and(|ticket| self.cx.sync.sweeps.has_passed(ticket)) {
                let names = self.cx.ledger.sought(pack, self.cx.me).map(|it| it.0.into()).collect();
                self.cx.ledger.add_sought(pack, self.cx.me, names, Search::Lost);
                self.cx.push_soon();
                continue;
            }
            // A run that has read the pack may yet finish.
            if ticket.is_some() || self.slots.reads(pack) {
                self.names.searches.own.insert(pack, ticket);
            } else {
                self.names.searches.own.insert(pack, Some(self.cx.sync.sweeps.ask()));
                self.cx.push_soon();
            }
        }
    }
}
