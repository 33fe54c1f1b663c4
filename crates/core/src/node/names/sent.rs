//! Knowing whether this node's disk has lost names of its own.
//!
//! Before a pack of its raw data is first offered to a peer, the driver lists the id in a place that
//! outlives a wipe or a restore. A pack that is listed, and is neither on the shelf nor in the book, is
//! *missing*. So is one that a peer tells of. Whoever has it or its page publishes its
//! [roll](super::rolls).
//!
//! A release without a list may or may not have offered a pack that has no receipt. Such a pack is both
//! listed and missing until it is offered. If it rots first, only the other nodes can tell if it exists.
//!
//! A seal needs evidence that no name is lacking: either the list is whole and the roll of each
//! missing pack in it has come, or two [sweeps](crate::sync::sweeps) have passed since the last loss
//! was made known. Time is no evidence, so only a retired node is given up on. With a whole list, the
//! word of the starts that had the [`offers`] can be enough.

mod holds;
mod offers;

use std::collections::BTreeSet;
use std::ops::Range;

use super::NamesMut;
use super::lookup::Lookup;
use crate::fleet::Role;
use crate::ids::{NodeId, PackId, StartId};
use crate::io::Write;
use crate::ledger::clocks::Clocks;
use crate::ledger::copies::PackCell;
use crate::record::{Missing, Record, Sign};
use crate::sync::sweeps::Ticket;
use crate::vault::PackSet;

/// A refusal names at most so many nodes.
const NAMED_NODES: usize = 10;

#[derive(Debug, Default)]
pub struct Sent {
    /// The list, with its signs.
    packs: PackSet,
    /// Each [`Sign::Gap`] is among these, and stands for packs whose ids are not known.
    missing: PackSet,
    ticket: Option<Ticket>,
    /// The rest of the list.
    offers: PackSet,
    /// From when those who had the offers were asked for every missing pack.
    inquiry: Option<Ticket>,
    /// Whether some of the missing packs may not have been asked about.
    has_news: bool,
}

impl Sent {
    fn has_start(&self, start: StartId) -> bool {
        self.packs.contains(Sign::Started.of(start))
    }

    /// Whether it is the twin of a start that is in the list or has a clock, and so numbers only results.
    fn is_twin(&self, start: StartId, clocks: &Clocks) -> bool {
        let first_of = |start| self.packs.from(PackId { start, seq: 0 }).next();
        let is_listed = |start| {
            self.has_start(start)
                || first_of(start).is_some_and(|it| it.start == start && !Sign::is_any(it))
        };
        !is_listed(start) && (is_listed(start.twin()) || clocks.knows(start.twin()))
    }

    /// Whether the list has a gap that the store does not know of.
    fn has_new_gap(&self) -> bool {
        let mut gaps = self.packs.runs().map(|(start, _)| Sign::Gap.of(start));
        gaps.any(|gap| self.packs.contains(gap) && !self.missing.contains(gap))
    }

    fn offered(&self) -> impl Iterator<Item = PackId> {
        self.packs.iter().filter(|&pack| !Sign::is_any(pack))
    }
}

fn has_left(cell: &PackCell, maker: NodeId) -> bool {
    cell.released || cell.top.iter().any(|token| token.node != maker)
}

impl Lookup<'_> {
    /// The ids under which starts are known to have numbered results, and so no raw data. It takes a
    /// pass over the copy tokens.
    pub fn starts_of_results(self) -> BTreeSet<StartId> {
        let twins = self.cx.clocks.beacons(self.cx.now).map(|it| it.start.twin());
        let mut starts = BTreeSet::from_iter(twins);
        self.cx
            .ledger
            .visit_packs(|start, _, cell| starts.extend(cell.has_destination().then_some(start)));
        starts
    }

    /// Whether a pack of this node's has left the shelf without any other node having had it.
    pub(super) fn is_lost_unsent(self, pack: PackId) -> bool {
        self.is_unsent(pack) && !self.shelf.has(pack)
    }

    fn is_unsent(self, pack: PackId) -> bool {
        let (me, cell) = (self.cx.me, self.cx.ledger.pack(pack));
        // One that was still open has no tokens.
        let had_no_keeper = cell.map_or(pack.start == self.cx.start, |cell| !has_left(cell, me));
        let Sent { packs, missing, .. } = &self.names.sent;
        pack.start.node == me && (!packs.contains(pack) || missing.contains(pack)) && had_no_keeper
    }
}

impl NamesMut<'_> {
    /// Call at the end of each step.
    pub fn note_offers(&mut self) {
        self.storage.note_offered_results(self.cx);
        self.list_posted_holds();
        if self.cx.spec().role > Role::Rover && self.storage.shelf().used_bytes > 0 {
            self.list(Sign::Used.of_node(self.cx.me));
        }
        let mut found = PackSet::default();
        let offered = (self.cx.step.effects.iter()).flat_map(|it| {
            it.consigned().into_iter().zip(offers::receiver_of(it).into_iter().cycle())
        });
        for (pack, to) in Vec::from_iter(offered.filter(|&(pack, _)| self.holds_own_raw(pack))) {
            self.list(pack);
            self.list_offer(pack, to);
            found.extend(Some(pack).filter(|&it| self.names.sent.missing.contains(it)));
        }
        if !found.is_empty() {
            self.names.sent.missing = self.names.sent.missing.without(&found);
            self.write_missing();
        }
    }

    fn holds_own_raw(&self, pack: PackId) -> bool {
        pack.start.node == self.cx.me
            && self.storage.shelf().get(pack).is_some_and(|it| it.manifest.raw().count() > 0)
    }

    fn list(&mut self, pack: PackId) {
        if self.names.sent.packs.insert(pack) {
            self.cx.write(Write::Put(Record::Sent(pack, 1)));
        }
    }

    pub fn load_sent(&mut self, PackId { start, seq }: PackId, count: u32) {
        let Sent { packs, offers, .. } = &mut self.names.sent;
        if count > 0 {
            let part = if start.node == self.cx.me { packs } else { offers };
            part.insert_run(start, seq..seq.saturating_add(count));
        }
    }

    pub fn load_missing(&mut self, missing: Missing) {
        for (start, seqs) in missing.packs {
            self.names.sent.missing.insert_run(start, seqs);
        }
        self.names.sent.has_news = true;
    }

    pub fn load_seal_ticket(&mut self, ticket: Ticket) {
        self.names.sent.ticket = Some(ticket);
    }

    /// Call once a start has its shelf and its book.
    pub fn find_missing(&mut self, began_empty: bool) {
        let [founded, filled] = [Sign::Founded, Sign::Filled].map(|it| it.of_node(self.cx.me));
        let sent = &self.names.sent;
        let has_list = sent.packs.contains(founded) || sent.packs.contains(filled);
        let offers = (has_list && !sent.has_new_gap()).then_some(&sent.offers);
        self.storage.check_unoffered(self.cx, offers);
        self.miss_posted_holds();
        if !has_list {
            self.fill_list();
            self.note_missing_before_list();
            let sent = &self.names.sent;
            if sent.missing.iter().any(|pack| !sent.packs.contains(pack)) {
                // Only the store has their ids, and a restore would undo that.
                self.list(Sign::Gap.of(self.cx.start));
            }
            let has_past = self.names.sent.offered().next().is_some();
            self.list(if began_empty && !has_past { founded } else { filled });
        } else if self.names.sent.has_new_gap() {
            self.note_missing_before_list();
        }
        self.list(Sign::Started.of(self.cx.start));
        if self.names.sent.packs.contains(Sign::Used.of_node(self.cx.me)) {
            self.storage.note_earlier_use();
        }
        let is_data = |&pack: &PackId| !Sign::is_any(pack) || pack == Sign::Gap.of(pack.start);
        self.note_missing(self.names.sent.packs.iter().filter(is_data).collect());
    }

    /// Lists all that may have been offered before the list began.
    fn fill_list(&mut self) {
        let (had_list, mut has_doubts) = (self.names.sent.offered().next().is_some(), false);
        let (book, shelf) = (&self.cx.book, self.storage.shelf());
        let stored = shelf.packs().map(|it| it.manifest.id);
        let all = stored.chain(shelf.stowed.inventory.packs.iter()).chain(book.packs().iter());
        for pack in Vec::from_iter(all.filter(|pack| pack.start.node == self.cx.me)) {
            self.storage.forget_reads();
            // Without an earlier list, one on the shelf may have been taken though no receipt came.
            let is_unsent = self.lookup().is_unsent(pack);
            if is_unsent && (had_list || !self.storage.shelf().has(pack)) {
                continue;
            }
            if self.holds_own_raw(pack)
                || self.cx.book.page(pack).is_some_and(|page| page.raw().next().is_some())
            {
                self.list(pack);
                has_doubts |= is_unsent && self.names.sent.missing.insert(pack);
            }
        }
        if has_doubts {
            self.write_missing();
        }
        for pack in Vec::from_iter(self.names.sent.missing.iter()) {
            self.list(pack);
        }
    }

    /// After a loss under an earlier release, the tokens are no news any more.
    fn note_missing_before_list(&mut self) {
        let (mut packs, of_results) = (Vec::new(), self.lookup().starts_of_results());
        let mut visit = |start: StartId, seqs: Range<u32>, cell: &PackCell| {
            let may_be_raw = || {
                !cell.has_destination()
                    && !of_results.contains(&start)
                    && !self.names.sent.is_twin(start, &self.cx.clocks)
            };
            if start.node == self.cx.me && has_left(cell, start.node) && may_be_raw() {
                packs.extend(seqs.map(|seq| PackId { start, seq }));
            }
        };
        self.cx.ledger.visit_packs(&mut visit);
        self.cx.ledger.visit_filed_packs(0, visit);
        self.note_missing(packs);
    }

    pub(super) fn note_lost_packs(&mut self) {
        if !self.cx.ledger.lost_packs.is_empty() {
            self.note_hearsay();
        }
        // Every ledger keeps a roll for good, so a fleet that seals nothing is spared those of released data.
        if self.names.sent.has_news && !self.names.seals.is_empty() && self.cx.caught_up() {
            self.seek_own_names();
        }
    }

    /// Takes in the packs and starts of this node that peers have told of, and that it did not know.
    fn note_hearsay(&mut self) {
        let (sent, mut lost) = (&self.names.sent, std::mem::take(&mut self.cx.ledger.lost_packs));
        lost.retain(|pack| !sent.is_twin(pack.start, &self.cx.clocks));
        // Every start that has a generation lists itself.
        let is_founded = sent.packs.contains(Sign::Founded.of_node(self.cx.me));
        let beacons = self.cx.clocks.beacons(self.cx.now);
        let starts = beacons.filter(|it| is_founded || it.generation > 0).map(|it| it.start);
        let unlisted = starts.filter(|&it| it.node == self.cx.me && !sent.has_start(it));
        for gap in Vec::from_iter(unlisted.map(|start| Sign::Gap.of(start))) {
            self.list(gap);
            lost.push(gap);
        }
        self.note_missing(lost);
    }

    /// Takes packs of this node's own.
    pub(super) fn note_missing(&mut self, packs: Vec<PackId>) {
        let (sent, mut has_news) = (&mut self.names.sent, false);
        for pack in packs {
            if !self.storage.shelf().has(pack) && !self.cx.book.has(pack) {
                has_news |= sent.missing.insert(pack);
            }
        }
        if has_news {
            sent.has_news = true;
            self.write_missing();
            self.ask_every_node();
        }
    }

    /// Takes a pack that has left the shelf. If others may have it unbeknown, they are asked at once.
    pub(super) fn seek_if_doubted(&mut self, pack: PackId) {
        if self.names.sent.missing.contains(pack) && self.lookup().is_unsent(pack) {
            self.cx.ledger.forget_packs(&[pack]);
            self.ask_every_node();
        }
    }

    fn write_missing(&mut self) {
        let (packs, since) = (self.names.sent.missing.runs().collect(), self.cx.mission_time());
        self.cx.write(Write::Put(Record::Missing(Missing { packs, since })));
    }

    fn ask_every_node(&mut self) {
        let ticket = self.cx.sync.sweeps.ask();
        self.names.sent.inquiry = None;
        if self.names.sent.ticket.replace(ticket) != Some(ticket) {
            self.cx.write(Write::Put(Record::SealTicket(ticket)));
        }
        self.cx.push_soon();
    }

    /// Whether this missing pack may have been offered though it is not listed. Then so may others.
    fn shows_gap(&self, pack: PackId) -> bool {
        let (sent, cell) = (&self.names.sent, || self.cx.ledger.pack(pack));
        let was_taken = || cell().is_some_and(|it| it.top.iter().any(|it| it.node != self.cx.me));
        Sign::is_any(pack)
            || !sent.packs.contains(pack) && (!sent.has_start(pack.start) || was_taken())
    }

    /// Asks for the names that it may lack. If any can still come, it gives their listed packs.
    fn seek_own_names(&mut self) -> Option<Vec<PackId>> {
        self.note_hearsay();
        self.names.sent.has_news = false;
        let (sent, shelf) = (&self.names.sent, self.storage.shelf());
        let is_booked = |pack| self.cx.book.has(pack) && !self.lookup().is_unsent(pack);
        let is_told = |pack| self.names.rolls.is_public(pack) || shelf.has(pack) || is_booked(pack);
        let untold = sent.missing.iter().filter(|&pack| !Sign::is_any(pack) && !is_told(pack));
        let untold = Vec::from_iter(untold);
        let listed = Vec::from_iter(untold.iter().copied().filter(|&it| sent.packs.contains(it)));
        if listed.is_empty() && !self.has_gap() {
            return None;
        }
        // Every ledger keeps a roll for good, so those of released data are asked for only now.
        if sent.ticket.is_none() || untold.iter().any(|&pack| !self.cx.ledger.is_forgotten(pack)) {
            self.cx.ledger.forget_packs(&untold);
            self.ask_every_node();
        }
        self.names.sent.ticket.filter(|&it| !self.cx.sync.sweeps.has_passed(it)).map(|_| listed)
    }

    fn has_gap(&self) -> bool {
        self.names.sent.missing.iter().any(|pack| self.shows_gap(pack))
    }

    /// Why this node may not know all that was put on it.
    pub(super) fn doubt_of_own_names(&mut self) -> Option<String> {
        if !self.cx.caught_up() {
            return Some(
                "this node has met no other since it started, so its disk may be old".into(),
            );
        }
        let untold = self.seek_own_names()?;
        (self.has_gap() || !self.are_denied_by_receivers(&untold)).then(|| {
            format!(
                "this node's disk has lost data or is a copy, and {} yet to tell it the names: \
                 wait for a contact, or retire a node that is lost",
                self.awaited_nodes()
            )
        })
    }

    fn awaited_nodes(&self) -> String {
        let mut nodes = self.cx.sync.sweeps.unsigned(self.cx.fleet.nodes.len());
        nodes.retain(|&node| !self.cx.is_retired(node));
        let names = nodes.iter().take(NAMED_NODES).map(|&it| &*self.cx.fleet.node(it).name);
        let names = Vec::from_iter(names).join(", ");
        match nodes.len() {
            0 => "the other nodes have".into(),
            1 => format!("{names} has"),
            2..=NAMED_NODES => format!("{names} have"),
            all => format!("{names} and {} more have", all - NAMED_NODES),
        }
    }
}
