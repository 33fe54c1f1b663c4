//! Taking up what the disk holds, at a start.

use std::collections::BTreeMap;

use super::Node;
use super::storage::Leftover;
use crate::absence::Absences;
use crate::ids::PackId;
use crate::migrate::{Migrated, migrate};
use crate::record::Record;

impl Node {
    pub(super) fn recover(&mut self, records: Vec<Record>) {
        let Migrated { mut records, writes, has_lost_names } =
            migrate(records, self.cx.start, &self.cx.fleet);
        let is_converted = !writes.is_empty();
        let is_empty = records.iter().all(Record::is_drivers);
        for write in writes {
            self.cx.write(write);
        }
        self.load_volumes(&mut records);
        records.sort_by_cached_key(|record| (turn_of(record), record.key()));
        let (mut packs, mut open_items) = (Vec::new(), Vec::new());
        let (mut taken_over, mut waits) = (Vec::new(), Default::default());
        let (mut old_names, mut starts, mut finished) = (Vec::new(), None, None);
        let mut bare = None;
        let mut pieces = Vec::new();
        for record in records {
            match record {
                Record::OldShard(..)
                | Record::OldFold(..)
                | Record::OldNews(..)
                | Record::OldLoss(_) => unreachable!("the migration replaces old records"),
                Record::Volume(..) => unreachable!("they are loaded first"),
                Record::Shard(key, shard) => self.cx.ledger.load(key, &shard),
                Record::Fold(key, runs) => self.cx.ledger.load_fold(key, runs),
                Record::News(number, news) => self.cx.ledger.load_news(number, &news),
                Record::Clocks(beacons) => self.cx.clocks.recall(&beacons),
                Record::Undated(all) => self.plans_mut().load_undated(all),
                Record::Starts(earlier) => starts = Some(earlier),
                Record::Wariness(left) => self.cx.new_disk.resume(left),
                Record::PartialPage(pack) => self.names_mut().load_partial_page(pack),
                Record::Postmarks(all) => self.cx.load_postmarks(all),
                Record::Page(pack, page) => self.cx.book.load(pack, page),
                Record::Sent(first, count) => self.names_mut().load_sent(first, count),
                Record::Missing(missing) => self.names_mut().load_missing(missing),
                Record::SealTicket(ticket) => self.names_mut().load_seal_ticket(ticket),
                Record::Unlisted(prefix) => self.names_mut().load_unlisted(prefix),
                Record::Departed(..)
                | Record::DepartedCompressed(..)
                | Record::Prints(..)
                | Record::Remains(..) => old_names.push(record),
                Record::Throttle(slots, until) => self.work_mut().resume_throttle(slots, until),
                Record::Number(_) | Record::Authority(_) => {}
                Record::Standby { pack, first } => self.storage.load_standby(pack, first),
                Record::Bare(earlier) => bare = Some(earlier),
                Record::Spending(spending) => self.work_mut().resume_spending(spending),
                Record::Unoffered(packs) => self.storage.load_unoffered(packs),
                Record::SavedChecks(saved) => self.work_mut().load_checks(&saved),
                Record::Stops(stops) => self.work_mut().load_stops(stops),
                Record::Running(tasks) => self.work_mut().load_roster(tasks),
                Record::Patterns(patterns) => self.cx.absences = Absences::resume(patterns),
                Record::WaitingPlan(plan, bytes) => {
                    self.plans.weights.waiting.insert(plan, (bytes as usize, self.cx.now));
                }
                Record::NewHome(plan) => taken_over.push(plan),
                Record::Waits(old) => waits = self.storage_mut().waits_since(old),
                Record::Waited(then, earlier) => waits = (then, earlier),
                Record::ReleaseRank(id, rank) => self.storage_mut().load_release_rank(id, rank),
                Record::LastHeld(pack, rank) => self.storage_mut().load_last_held(pack, rank),
                Record::Piece(piece, wire, at) => pieces.push((*piece, wire, at)),
                Record::Setbacks(all) => self.storage.resume_setbacks(all),
                Record::Trend(trend) => self.storage.resume_runway(trend),
                Record::Bookmarks(writer, all) => self.transport_mut().load_bookmarks(writer, all),
                Record::Rests(reader, rests) => self.transport_mut().load_rests(reader, rests),
                Record::ResumePoint(reader, resume_point) => {
                    self.transport_mut().load_resume_point(reader, &resume_point)
                }
                Record::SavedSweeps(saved_sweeps) => {
                    self.storage_mut().load_saved_sweeps(&saved_sweeps)
                }
                Record::Tickets(tickets) => self.storage_mut().load_tickets(&tickets),
                Record::Gaps(gaps) => self.transport_mut().load_gaps(gaps),
                Record::Fetches(number, until, names) => {
                    self.names_mut().load_fetches(number, until, names)
                }
                Record::Order(plan, tasks, order, at) => {
                    self.plans_mut().finish_order(plan, &tasks, &order, at);
                    finished = Some((plan, tasks, order));
                }
                Record::Pack(manifest) => packs.push(manifest),
                Record::Partial(manifest) => self.storage_mut().resume_partial(manifest),
                Record::OpenItem { pack, index, label, item, .. } => {
                    open_items.push(Leftover { pack, index, label, item });
                }
            }
        }
        self.cx.recall_time();
        self.cx.note_start(starts, is_empty);
        self.storage_mut().load_pieces(pieces);
        for manifest in packs {
            self.storage_mut().shelve(manifest, false);
            self.deliver();
        }
        self.storage_mut().close_leftovers(open_items);
        if has_lost_names {
            self.ask_for_own_names();
        }
        self.settle();
        self.names_mut().refile_names(old_names);
        self.names_mut().find_missing(is_empty);
        self.work_mut().recall_failures();
        self.work_mut().count_lost_runs();
        self.settle();
        // Damage may have taken the tokens of a stowed pack, and then no change speaks of it.
        self.storage_mut().recheck_all();
        self.storage_mut().retract_filed_tokens();
        self.cx.ledger.loaded_by = Some(self.cx.start);
        // Only now are the plans taken up that tell of rivals and successors.
        if let Some((plan, tasks, order)) = finished {
            self.plans_mut().extend_to_copies(plan, &tasks, &order);
        }
        for plan in taken_over {
            self.plans_mut().announce_as_new_home(plan);
        }
        // A put may come before the first poll, and must not delete on the word of a lost keeper.
        self.review_absences();
        self.storage_mut().resume_waits(waits);
        if let Some(earlier) = bare {
            self.storage.thirds_mut().resume(&mut self.cx, earlier);
        }
        if is_converted {
            self.acceptance_mut().search_old_plans();
        }
        self.settle();
        self.compaction.quiet_version = self.cx.ledger.version();
    }

    /// As [`Event::Arriving`](crate::io::Event::Arriving), for bytes that have their room, as at a start.
    pub fn note_progress(&mut self, pack: PackId, to_come: u64) {
        self.storage_mut().note_progress(pack, to_come);
    }

    /// Takes the volumes out of the records. Their plans are all noted as filed, and any that has
    /// records of its own then comes back as it would for news.
    fn load_volumes(&mut self, records: &mut Vec<Record>) {
        let mut volumes = BTreeMap::new();
        records.retain(|record| {
            let Record::Volume(number, volume) = record else { return true };
            volumes.insert(*number, volume.clone());
            false
        });
        let (cabinet, fleet) = (self.cx.ledger.cabinet().clone(), self.cx.fleet.clone());
        let has_basins = self.cx.has_basins();
        let mut acceptance = std::mem::take(&mut self.acceptance);
        let left = (self.plans_mut()).load_volumes(volumes, |plan, header| {
            acceptance.note_filed(plan, header, &fleet, has_basins)
        });
        self.acceptance = acceptance;
        let cards = left.iter().flat_map(|(&number, it)| cabinet.current_cards(number, it));
        self.storage_mut().load_cards(cards);
    }
}

/// Other records are read against a whole ledger, and an order is finished last.
fn turn_of(record: &Record) -> u8 {
    match record {
        Record::Partial(_) | Record::Shard(..) | Record::Fold(..) | Record::News(..) => 0,
        Record::Order(..) => 2,
        _ => 1,
    }
}
