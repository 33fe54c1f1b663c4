//! Keeping each released pack's page of the [book](crate::book) on two disks.
//!
//! The page is all that is left of the pack. Its *scribes* are the keepers that the mark names. If one of
//! them is missing, the landers and archives stand in, and beside the last of those the rover that made
//! the pack, or else the first rover. In a fleet that has none, the first two rovers do.
//! A scribe that lacks pages asks for them, and another answers with a few at a time.
//!
//! Both go through the ledger, so they take any way that facts take. Each replaces the last, so a
//! ledger never holds more than one answer for a node.

use std::collections::BTreeSet;
use std::ops::Range;

use super::NamesMut;
use crate::fleet::Role;
use crate::ids::{NodeId, PackId, StartId};
use crate::io::Write;
use crate::ledger::copies::PackCell;
use crate::ledger::runs::Shared;
use crate::ledger::values::{Latest, next_revision};
use crate::ledger::{Shard, ShardKey};
use crate::record::{Record, RecordKey};
use crate::time::{HOUR, Millis, SECOND, SOL};
use crate::vault::PackSet;

/// An answer ends with the page that takes it past this. At one a turn that is 1 kB a second.
const ANSWER_BYTES: usize = 32_000;
const TURN_GAP: Millis = 30 * SECOND;
/// The most runs of packs in one question.
const QUESTION_RUNS: usize = 512;
/// How often a node works out which pages are in its charge.
const SURVEY_GAP: Millis = HOUR;
/// In a long mission it rests this long for each run of packs, up to a sol.
const REST_A_RUN: Millis = 5 * SECOND;

#[derive(Debug, Default)]
pub struct Copying {
    /// The packs of which this node is a scribe, and those of them that it has no whole page of.
    charge: PackSet,
    lacking: PackSet,
    /// Those whose page it wrote as no scribe, and without all that one may enter.
    partial: PackSet,
    /// Where a question begins that cannot list all. It moves on, since some pages may be nowhere.
    first_asked: PackId,
    /// The nodes whose question or answer has changed since the last turn.
    to_recheck: BTreeSet<NodeId>,
    askers: BTreeSet<NodeId>,
    /// The nodes that were not gone at the last survey, and the ledger's version then.
    present: Vec<NodeId>,
    surveyed_version: u64,
    next_survey: Millis,
    next_turn: Millis,
}

impl Copying {
    /// The other scribe may lose its page before the next survey.
    pub fn take_charge(&mut self, pack: PackId) {
        self.charge.insert(pack);
    }
}

impl NamesMut<'_> {
    pub fn load_partial_page(&mut self, pack: PackId) {
        self.names.copying.partial.insert(pack);
    }

    pub(super) fn note_page(&mut self, pack: PackId, is_whole: bool) {
        let partial = &mut self.names.copying.partial;
        if is_whole && partial.remove(pack) {
            self.cx.write(Write::Delete(RecordKey::PartialPage(pack)));
        } else if !is_whole && partial.insert(pack) {
            self.cx.write(Write::Put(Record::PartialPage(pack)));
        }
    }

    pub fn pages_changed(&mut self, asker: NodeId) {
        self.names.copying.to_recheck.insert(asker);
        self.names.copying.askers.insert(asker);
    }

    pub fn survey_pages_soon(&mut self) {
        self.names.copying.next_survey = 0;
    }

    pub fn copy_pages_in_time(&mut self) {
        if self.storage.releases().known.is_empty() {
            return;
        }
        // It asks for no poll, since a node that has a link gets them anyway.
        if self.cx.now >= self.names.copying.next_survey {
            self.survey_pages();
        }
        if self.names.copying.to_recheck.is_empty() || !self.cx.is_due(self.names.copying.next_turn)
        {
            return;
        }
        self.names.copying.next_turn = self.cx.now + TURN_GAP;
        for asker in std::mem::take(&mut self.names.copying.to_recheck) {
            if asker == self.cx.me {
                self.take_pages_and_ask();
            } else {
                self.answer_with_pages(asker);
            }
        }
    }

    fn survey_pages(&mut self) {
        let (cx, copying) = (&*self.cx, &mut self.names.copying);
        let is_there = |&node: &NodeId| !cx.suspects.is_gone(node);
        let is_station = |&node: &NodeId| cx.fleet.role(node) > Role::Rover;
        let has_one_station = cx.fleet.ids().filter(is_station).filter(is_there).count() == 1;
        let has_no_station = self.storage.custody().highest_role() == Role::Rover;
        let is_deputy = is_station(&cx.me)
            || has_no_station && cx.fleet.ids().filter(is_there).take(2).any(|it| it == cx.me);
        let is_rover =
            |node: &NodeId| cx.fleet.contains(*node) && !is_station(node) && is_there(node);
        let first_rover = cx.fleet.ids().find(is_rover);
        let is_scribe = |maker, cell: &PackCell| {
            let second = || Some(maker).filter(is_rover).or(first_rover);
            let stands_in = is_deputy || has_one_station && second() == Some(cx.me);
            cell.kept_by(cx.me) || stands_in && cell.keepers().filter(is_there).count() < 2
        };
        let present = Vec::from_iter(cx.fleet.ids().filter(is_there));
        if copying.present != present {
            (copying.present, copying.surveyed_version) = (present, 0);
            (copying.charge, copying.lacking) = Default::default();
        }
        let (mut found, mut rest) = (std::mem::take(&mut copying.lacking), 0);
        let mut visit = |start: StartId, seqs: Range<u32>, cell: &PackCell| {
            if cell.released && is_scribe(start.node, cell) {
                copying.charge.insert_run(start, seqs.clone());
                found.insert_run(start, seqs);
            }
        };
        cx.ledger.visit_packs(|start, seqs, cell| {
            rest += REST_A_RUN;
            visit(start, seqs, cell)
        });
        if is_deputy || has_one_station {
            cx.ledger.visit_filed_packs(copying.surveyed_version, visit);
        }
        copying.surveyed_version = cx.ledger.version();
        copying.next_survey = cx.now + rest.clamp(SURVEY_GAP, SOL);
        let shelf = self.storage.shelf();
        let unbooked = found
            .without(&cx.book.packs().without(&copying.partial))
            .without(&shelf.stowed.inventory.packs);
        copying.lacking.extend(unbooked.iter().filter(|&pack| !shelf.has(pack)));

        let next = copying.lacking.runs_around(copying.first_asked).nth(QUESTION_RUNS);
        copying.first_asked =
            next.map(|(start, seqs)| PackId { start, seq: seqs.start }).unwrap_or_default();
        copying.to_recheck.extend(&copying.askers);
        if !copying.lacking.is_empty() {
            copying.to_recheck.insert(cx.me);
        }
    }

    fn take_pages_and_ask(&mut self) {
        let me = self.cx.me;
        let (question, answer) = (self.cx.ledger.lost_pages(me), self.cx.ledger.found_pages(me));
        for (pack, page) in &answer.value {
            if self.names.copying.lacking.remove(*pack) {
                self.enter_page(*pack, page.0.clone());
                self.note_page(*pack, true);
                self.names.rolls.review(*pack);
            }
        }
        let Copying { lacking, first_asked, .. } = &self.names.copying;
        let runs = lacking.runs_around(*first_asked).take(QUESTION_RUNS);
        let runs = Vec::from_iter(runs.map(|(start, seqs)| (start, seqs.start, seqs.end)));
        if runs == question.value && answer.value.is_empty() {
            return;
        }
        let revision = next_revision(Some(question.revision.max(answer.revision)));
        let question = Shared::new(Latest { revision, value: runs });
        self.cx.ledger.add(ShardKey::LostPages(me), Shard::LostPages(question));
        if !answer.value.is_empty() {
            let none = Shared::new(Latest { revision, value: Vec::new() });
            self.cx.ledger.add(ShardKey::FoundPages(me), Shard::FoundPages(none));
        }
    }

    fn answer_with_pages(&mut self, asker: NodeId) {
        let ledger = &self.cx.ledger;
        let (question, answer) = (ledger.lost_pages(asker), ledger.found_pages(asker));
        if answer.revision >= question.revision && !answer.value.is_empty() {
            return;
        }
        let mut asked = PackSet::default();
        for (start, first, end) in question.value.iter().filter(|(_, first, end)| first < end) {
            asked.insert_run(*start, *first..*end);
        }
        let known = asked.within(&self.names.copying.charge).within(self.cx.book.packs());
        let known = known.without(&self.names.copying.partial);
        let (mut pages, mut bytes) = (Vec::new(), 0);
        // A page is whole only once its pack has left.
        for pack in known.iter().filter(|&pack| !self.storage.shelf().has(pack)) {
            let Some(page) = self.cx.book.page(pack) else { continue };
            bytes += page.most_bytes();
            pages.push((pack, page));
            if bytes >= ANSWER_BYTES {
                break;
            }
        }
        if !pages.is_empty() {
            let answer = Shared::new(Latest { revision: question.revision, value: pages });
            self.cx.ledger.add(ShardKey::FoundPages(asker), Shard::FoundPages(answer));
        }
    }
}
