//! One node's state machine.
//!
//! Everything that a node learns or decides becomes a change of its [`Ledger`], and each part
//! below reacts to the changes that concern it. So a fact has the same effect whether it was made
//! here, heard from a peer or read from disk.

mod addressees;
mod agenda;
mod chores;
mod claims;
mod collapse;
mod contacts;
mod courier;
mod custody;
mod departed;
mod directory;
mod duties;
mod eviction;
mod execute;
mod failures;
mod files;
mod forecasts;
mod homes;
pub mod inspect;
mod intake;
mod known;
mod lateness;
mod lost_runs;
mod minting;
mod names;
mod orders;
mod pace;
mod packing;
mod panels;
mod peers;
mod plans;
mod reading;
mod relayed;
mod released;
mod releases;
mod repairs;
mod results;
mod retirement;
mod revival;
mod rolls;
mod room;
mod seals;
mod seating;
mod selection;
mod sessions;
mod sharing;
mod shelf;
mod shortage;
mod signals;
mod sites;
mod standing;
mod stems;
mod stowed;
mod stowing;
mod submit;
mod suspects;
mod throttles;
mod upgrade;
mod voids;
mod wall;
mod wants;
mod witness;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

pub use self::execute::logged_task;
pub use self::shortage::Shortage;
use self::signals::Signal;
pub use self::submit::Submission;
use self::wants::REQUEST_LIFE;
use crate::absence::Absences;
use crate::fleet::{Fleet, Forecast, NodeSpec, Role};
use crate::ids::{NameKey, NodeId, PackId, PlanId, StartId};
use crate::io::{Boot, Command, Effect, Event, Notice, Refusal, Reply, Step, Write};
pub use crate::ledger::TokenSnapshot;
use crate::ledger::clocks::Clocks;
use crate::ledger::decrees::FileId;
use crate::ledger::{Change, Ledger, ShardKey};
use crate::pack::{Extent, Item};
use crate::policy::{Habits, Load, Policy, View};
use crate::record::Record;
use crate::sync::{Sync, is_scoped};
use crate::time::Millis;
use crate::wire::Message;

pub struct Node {
    fleet: Arc<Fleet>,
    forecast: Arc<Forecast>,
    me: NodeId,
    start: StartId,
    data_scale: u64,
    policy: RefCell<Box<dyn Policy>>,
    habits: Habits,
    /// The local clock.
    now: Millis,
    wall: wall::WallClock,
    step: Step,
    signals: VecDeque<Signal>,

    ledger: Ledger,
    clocks: Clocks,
    absences: Absences,
    suspects: suspects::Suspects,
    sync: Sync,
    pace: pace::Pace,
    peers: BTreeMap<NodeId, peers::Peer>,
    contacts: contacts::Contacts,
    shipping: courier::Shipping,

    plans: directory::Directory,
    homes: homes::Homes,
    standing: standing::Standing,
    agenda: agenda::Agenda,
    slots: execute::Slots,
    throttling: throttles::Throttling,
    failures: failures::Failures,
    roster: lost_runs::Roster,
    promises: BTreeMap<NodeId, sharing::Promises>,
    watch: results::Watch,
    panels: panels::Panels,

    shelf: shelf::Shelf,
    stowing: stowing::Stowing,
    repairs: repairs::Repairs,
    packing: packing::Packing,
    custody: custody::Custody,
    incoming: BTreeMap<PackId, intake::Incoming>,
    relayed: relayed::Relayed,
    disk: room::Disk,
    requests: wants::Requests,
    releases: releases::Releases,
    seals: seals::Seals,
    rolls: rolls::Rolls,
    stems: stems::Makers,
    files: BTreeSet<FileId>,
    collapse: collapse::Collapse,
}

impl Node {
    /// `records` are all that the disk holds outside its vault, in any order.
    pub fn start(boot: Boot, policy: Box<dyn Policy>, records: Vec<Record>) -> Self {
        let mut node = Self {
            me: boot.start.node,
            start: boot.start,
            data_scale: boot.data_scale,
            habits: policy.habits(),
            policy: RefCell::new(policy),
            now: 0,
            wall: wall::WallClock::new(boot.wall),
            step: Step::default(),
            signals: VecDeque::new(),
            ledger: match boot.fleet.role(boot.start.node) {
                Role::Rover => Ledger::abridging(boot.start.node),
                Role::Lander | Role::Archive => Ledger::default(),
            },
            clocks: Clocks::new(boot.start, boot.fleet.max_drift_ppm),
            absences: Absences::default(),
            suspects: suspects::Suspects::default(),
            sync: Sync::new(boot.start, is_scoped(&boot.fleet)),
            pace: pace::Pace::default(),
            peers: BTreeMap::new(),
            contacts: contacts::Contacts::default(),
            shipping: courier::Shipping::default(),
            plans: directory::Directory::default(),
            homes: homes::Homes::default(),
            standing: standing::Standing::default(),
            agenda: agenda::Agenda::default(),
            slots: execute::Slots::default(),
            throttling: throttles::Throttling::default(),
            failures: failures::Failures::default(),
            roster: lost_runs::Roster::default(),
            promises: BTreeMap::new(),
            watch: results::Watch::default(),
            panels: panels::Panels::default(),
            shelf: shelf::Shelf::new(boot.vault, boot.data_scale),
            stowing: stowing::Stowing::default(),
            repairs: repairs::Repairs::default(),
            packing: packing::Packing::default(),
            custody: custody::Custody::new(&boot.fleet),
            incoming: BTreeMap::new(),
            relayed: relayed::Relayed::new(),
            disk: room::Disk::default(),
            requests: wants::Requests::default(),
            releases: releases::Releases::default(),
            seals: seals::Seals::default(),
            rolls: rolls::Rolls::default(),
            stems: stems::Makers::new(&boot.fleet, boot.start.node),
            files: BTreeSet::new(),
            collapse: collapse::Collapse::default(),
            fleet: boot.fleet,
            forecast: boot.forecast,
        };
        node.sync.expect(&node.fleet, &node.forecast);
        node.contacts.links.expect(node.me, &node.fleet, &node.forecast);
        node.recover(records);
        node
    }

    fn recover(&mut self, mut records: Vec<Record>) {
        // An order is finished once the ledger is whole.
        records.sort_by_cached_key(|record| (matches!(record, Record::Order(..)), record.key()));
        let (mut packs, mut open_items, mut old_parts) = (Vec::new(), Vec::new(), Vec::new());
        let mut had_loss = false;
        for record in records {
            match record {
                Record::Shard(ShardKey::OldPart(..), _) => old_parts.push(record),
                Record::Shard(ShardKey::OldPanel(_), _) => self.write(Write::Delete(record.key())),
                Record::Shard(key, shard) => self.ledger.load(key, &shard),
                Record::Fold(key, runs) => self.ledger.load_fold(key, runs),
                Record::News(number, news) => self.ledger.load_news(number, &news),
                Record::Clocks(beacons) => beacons.iter().for_each(|b| self.clocks.hear(*b, 0)),
                Record::Departed(number, names) => self.load_departed(number, names),
                Record::DepartedBundle(number, count, names) => {
                    self.load_departed_bundle(number, count, names)
                }
                Record::Throttle(slots, until) => self.resume_throttle(slots, until),
                Record::Number(_) => {}
                Record::Running(tasks) => self.load_roster(tasks),
                Record::Patterns(patterns) => self.absences = Absences::resume(patterns),
                Record::Loss(_) => had_loss = true,
                Record::Order(plan, tasks, order, at) => {
                    self.finish_order(plan, &tasks, &order, at)
                }
                Record::Pack(manifest) => packs.push(manifest),
                Record::Partial(manifest) => self.resume_partial(manifest),
                Record::OpenItem { pack, index, label, item, .. } => {
                    open_items.push(packing::Leftover { pack, index, label, item });
                }
            }
        }
        self.refile_parts(old_parts);
        for manifest in packs {
            self.shelve(manifest, false);
            self.deliver();
        }
        self.seal_leftovers(open_items);
        if had_loss {
            self.ask_for_own_names();
        }
        self.settle();
        self.recall_failures();
        self.count_lost_runs();
        self.settle();
        // Damage may have taken the tokens of a stowed pack, and then no change speaks of it.
        self.stir_all();
        self.ledger.loaded_by = Some(self.start);
        // A put may come before the first poll, and must not delete on the word of a lost keeper.
        self.review_absences();
        self.settle();
    }

    fn has_recovered(&self) -> bool {
        self.ledger.loaded_by.is_some()
    }

    pub fn handle(&mut self, now: Millis, event: Event) {
        self.now = self.now.max(now);
        match event {
            Event::LinkUp(peer) => self.link_up(peer),
            Event::LinkIsFar(peer) => self.link_is_far(peer),
            Event::LinkDown(peer) => self.link_down(peer),
            Event::Received(peer, message) => self.receive(peer, message),
            Event::Fetched(_, pack) => self.fetched(pack),
            Event::FetchFailed(peer, pack) => self.fetch_failed(peer, pack),
            Event::Exited(job) => self.job_exited(job),
            Event::Finished { job, output, blob } => self.job_ended(job, output, blob, false),
            Event::Failed { job, log, blob } => self.job_ended(job, log, blob, true),
            Event::Aborted(job) => self.job_aborted(job),
            Event::Lost(job) => self.job_lost(job, None),
            Event::Salvaged { pack, index, bytes } => self.salvage(pack, index, bytes),
            Event::Stopping => {
                self.save_clocks();
                self.close_roster();
            }
            Event::Rotten(pack) => self.lose_pack(pack),
            Event::Disk { metadata_bytes, free_bytes } => self.measure(metadata_bytes, free_bytes),
        }
        self.settle();
    }

    pub fn command(&mut self, now: Millis, command: Command) -> Result<Reply, Refusal> {
        self.now = self.now.max(now);
        let outcome = self.obey(command);
        // A put can delete copies, and be refused all the same.
        self.settle();
        outcome
    }

    fn obey(&mut self, command: Command) -> Result<Reply, Refusal> {
        let mut reply = Reply::Done;
        match command {
            Command::Put { name, bytes, blob, priority, attributes } => {
                self.put(name, bytes, blob, priority, attributes)?;
            }
            Command::Flush => self.seal_all(),
            Command::Submit(def) => reply = self.submit(def)?,
            Command::Pin { node, names, keep } => self.pin(node, names, keep)?,
            Command::Fetch(names) => {
                names.iter().for_each(|name| self.request(NameKey::of(name), REQUEST_LIFE))
            }
            Command::Order { plan, tasks, order } => self.order(plan, &tasks, &order)?,
            Command::BeginOrder { plan, tasks, order } => self.begin_order(plan, tasks, order)?,
            Command::EndOrder => self.end_order(),
            Command::Throttle { slots, lasting } => self.throttle(slots, lasting),
            Command::SetThrottle { node, slots, after, lasting } => {
                self.set_throttle(node, slots, after, lasting)?
            }
            Command::Release { prefixes, names } => self.release(prefixes, &names)?,
            Command::Seal(sealing) => reply = self.seal_prefix(sealing)?,
            Command::Publish(forecast) => self.publish(&forecast)?,
            Command::Spread(kind, bytes) => self.spread(kind, &bytes)?,
            Command::Retire(node) => self.retire(node)?,
            Command::TakeOver(plan) => self.take_over(plan)?,
            Command::OrderRepeats { plan, numbers, tasks, order } => {
                self.order_repeats(plan, numbers, &tasks, &order)?
            }
        }
        Ok(reply)
    }

    /// Call after any number of events and commands, and when `wake_at` comes.
    pub fn poll(&mut self, now: Millis) -> Step {
        self.now = self.now.max(now);
        self.step.wake_at = Millis::MAX;
        self.do_chores();
        self.repeat_in_time();
        self.deliver();
        self.repair_in_time();
        self.stow_in_time();
        self.settle();
        self.let_go_in_time();
        self.settle();
        // Before jobs, lest one gather without an input that is here, and again for new packs.
        self.review_names();
        self.review_failures();
        self.throttle_in_time();
        self.start_jobs();
        self.seal_in_time();
        self.deliver();
        self.review_names();
        self.publish_wants();
        self.settle();
        self.review_panels();
        self.settle();
        self.schedule_panels();
        self.send_status();
        self.ask_peers_to_recall();
        self.feed_archives();
        self.settle();
        let newly_wanted = self.take_newly_wanted();
        self.dispatch(newly_wanted);
        self.push_in_time();
        self.ledger.write_changes(&mut self.step.writes);
        self.note_told();
        std::mem::take(&mut self.step)
    }

    /// Publishes the rolls that are called for, and acts on the late names in any roll.
    fn review_names(&mut self) {
        while self.publish_rolls() {
            self.settle();
        }
        while let Some(misled) = self.revive() {
            self.settle();
            misled.into_iter().for_each(|plan| self.adopt_afresh(plan));
            self.settle();
        }
    }

    fn start_jobs(&mut self) {
        self.lend_urgency();
        self.settle();
        self.prepare_jobs();
        // The room for one job's output can cost another its input.
        while self.fill_slot() {
            self.deliver();
        }
        self.deliver();
        self.report_jobs();
    }

    fn release(&mut self, prefixes: Vec<String>, names: &[String]) -> Result<(), Refusal> {
        for release in self.draft_release(prefixes, names)? {
            self.publish_release(release);
            // The next can build on this one once it has been heard.
            self.settle();
        }
        self.let_go();
        self.push_soon();
        Ok(())
    }

    /// Lets every component react to the signals and to the ledger's changes, until the reactions
    /// change nothing more.
    fn settle(&mut self) {
        loop {
            self.deliver();
            let changes = self.ledger.take_changes();
            if changes.is_empty() {
                break;
            }
            for change in changes {
                self.react(&change);
                self.deliver();
                self.sync.note(change);
            }
        }
        if std::mem::take(&mut self.pace.push_wanted) {
            self.push();
        }
    }

    fn tasks_changed(&mut self, plan: PlanId, tasks: Range<u32>) {
        self.count_votes(plan, tasks.clone());
        self.void_skipped(plan, tasks.clone(), None);
        self.review_results(plan, tasks.clone());
        self.count_late_tasks(plan, tasks.clone());
        self.note_orders(plan, tasks.clone());
        self.ask_for_new_results(plan, tasks.clone());
        self.review_bids(plan, tasks.clone());
        self.review_duties(plan, tasks);
    }

    fn react(&mut self, Change { key, range, .. }: &Change) {
        match *key {
            ShardKey::Header(plan) => {
                self.join_panel(plan);
                self.header_changed(plan);
            }
            ShardKey::Part(definition, _) => self.open_plan(definition.plan),
            ShardKey::Takeovers(plan) => self.follow_leader(plan),
            ShardKey::StandingOrders(standing) => self.follow_orders(standing, 0..=u32::MAX),
            ShardKey::Tasks(batch) => self.tasks_changed(batch.plan, range.clone()),
            ShardKey::Packs(series) => self.packs_changed(series, range.clone()),
            ShardKey::Terms(panel) => self.terms_changed(panel),
            ShardKey::Answer(panel, by) => self.answer_heard(panel, by),
            ShardKey::Wants(node) => self.wants_changed(node),
            ShardKey::Pins(node) if node == self.me => self.pins_changed(),
            ShardKey::Estimates => {
                self.estimates_changed();
                self.set_tempo();
            }
            ShardKey::Late(_) | ShardKey::Throttles(_) => {}
            ShardKey::Retired => self.retired_changed(),
            ShardKey::Release(id) => self.release_heard(id),
            ShardKey::Seal(prefix) => {
                self.seal_heard(prefix);
                self.apply_new_seal(prefix);
            }
            ShardKey::Forecast(edition, _) => self.forecast_changed(edition),
            ShardKey::File(file, _) => self.file_changed(file),
            ShardKey::Omitted(_) => self.omitted_heard(*key),
            ShardKey::Forgotten(series) => self.forgotten_changed(series),
            ShardKey::Stems(maker) => self.stems_changed(maker),
            ShardKey::Roll(pack, audience) => self.roll_heard(pack, audience),
            ShardKey::Troubles(node) if node == self.me => self.publish_troubles(),
            ShardKey::Pins(_)
            | ShardKey::Profile(_)
            | ShardKey::Troubles(_)
            | ShardKey::OldPart(..) => {}
            ShardKey::OldPanel(_) => {}
        }
    }

    /// The copy of a dataset that this node would use.
    pub fn locate(&self, name: &str) -> Option<(&Item, Extent)> {
        self.best_copy(NameKey::of(name)).map(|place| self.shelf.open(place))
    }

    /// Whether this start has finished a sync with a peer.
    pub fn caught_up(&self) -> bool {
        self.sync.caught_up()
    }

    pub fn tokens(&self) -> TokenSnapshot {
        self.ledger.tokens()
    }

    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    fn spec(&self) -> &NodeSpec {
        self.fleet.node(self.me)
    }

    fn mission_time(&self) -> Millis {
        self.wall.mission_time(self.now)
    }

    fn load(&self) -> Load {
        let room_bytes = self.room_for(room::Tenant::Guest);
        Load {
            slots: if self.is_stalled() { 0 } else { self.slot_count() },
            running: self.slots.running(),
            committed: self.committed_work(),
            lanes: self.agenda.lanes().collect(),
            undrained_bytes: self.custody.undrained_bytes,
            room_bytes,
            result_room_bytes: self.room_for(room::Tenant::GuestResult),
            repair_room_bytes: self.room_for(room::Tenant::Repair).saturating_sub(room_bytes),
        }
    }

    fn view(&self) -> View<'_> {
        View {
            me: self.me,
            now: self.mission_time(),
            fleet: &self.fleet,
            forecast: &self.forecast,
            load: self.load(),
            links: self,
            ledger: &self.ledger,
            clocks: &self.clocks,
            absences: &self.absences,
            local_now: self.now,
        }
    }

    /// Whether it has enough work in hand for a pause in its chatter to go unnoticed.
    fn is_busy(&self) -> bool {
        self.agenda.len() > pace::BUSY_TASKS
    }

    /// Whether `at` has come. If not, the driver is asked to poll then.
    fn is_due(&mut self, at: Millis) -> bool {
        if at > self.now {
            self.step.wake_at = self.step.wake_at.min(at);
        }
        at <= self.now
    }

    fn write(&mut self, write: Write) {
        self.step.writes.push(write);
    }

    fn effect(&mut self, effect: Effect) {
        self.step.effects.push(effect);
    }

    fn send(&mut self, peer: NodeId, message: Message) {
        self.effect(Effect::Send(peer, message));
    }

    fn notice(&mut self, notice: Notice) {
        self.effect(Effect::Notice(notice));
    }

    fn signal(&mut self, signal: Signal) {
        self.signals.push_back(signal);
    }

    /// Has the ledger's changes sent to the peers in this step, whatever the pace.
    fn push_soon(&mut self) {
        self.pace.push_wanted = true;
    }
}
