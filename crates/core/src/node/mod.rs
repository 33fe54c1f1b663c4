//! One node's state machine.
//!
//! A node is six components, above the tables and the context that they share. Each uses only the
//! layers below it, in the order that `tests/layers.rs` keeps. [`Node`] only decides which acts next.
//!
//! Everything that a node learns or decides becomes a change of its [`Ledger`], and each component
//! reacts to the changes that concern it. So a fact has the same effect whether it was made here,
//! heard from a peer or read from disk. What concerns this node alone is told by `signals`.

mod acceptance;
mod access;
mod chores;
mod commands;
mod compaction;
mod context;
mod demand;
mod directory;
mod dispatch;
mod files;
pub mod inspect;
mod kinds;
mod mail;
mod names;
mod neighbours;
mod plans;
mod polling;
mod recovery;
mod retirement;
mod salvage;
mod seeking;
mod sessions;
mod shelf;
mod signals;
mod storage;
mod submit;
mod transport;
mod upgrade;
mod work;

use std::collections::BTreeSet;

use self::acceptance::Acceptance;
use self::context::{Context, Effort};
use self::demand::{Agenda, Requests, Slots};
use self::directory::Directory;
use self::names::Names;
use self::neighbours::Neighbours;
pub use self::shelf::logged_task;
pub use self::storage::Shortage;
use self::storage::Storage;
pub use self::submit::Submission;
use self::transport::Transport;
use self::work::{End, Work};
use crate::ids::{NodeId, PackId, PlanId, StartId};
use crate::io::{Boot, Event};
use crate::ledger::Ledger;
pub use crate::ledger::TokenSnapshot;
use crate::ledger::decrees::FileId;
use crate::ledger::undoing::OrderId;
use crate::pack::{Extent, Item};
use crate::policy::Policy;
use crate::record::Record;
use crate::time::Millis;

pub struct Node {
    cx: Context,
    plans: Directory,
    requests: Requests,
    agenda: Agenda,
    slots: Slots,
    neighbours: Neighbours,
    storage: Storage,
    names: Names,
    acceptance: Acceptance,
    work: Work,
    transport: Transport,
    files: BTreeSet<FileId>,
    compaction: compaction::Compaction,
    seeking: seeking::Seeking,
}

impl Node {
    /// `records` are all that the disk holds outside its vault, in any order.
    pub fn start(boot: Boot, policy: Box<dyn Policy>, records: Vec<Record>) -> Self {
        let (storage, names) = (Storage::new(&boot), Names::new(&boot));
        let cx = Context::new(boot, policy);
        let mut node = Self {
            storage,
            plans: Directory::new(&cx),
            requests: Requests::default(),
            agenda: Agenda::default(),
            slots: Slots::default(),
            neighbours: Neighbours::default(),
            names,
            acceptance: Acceptance::default(),
            work: Work::default(),
            transport: Transport::default(),
            files: BTreeSet::new(),
            compaction: compaction::Compaction::default(),
            seeking: seeking::Seeking::default(),
            cx,
        };
        node.transport_mut().expect_contacts();
        node.recover(records);
        node
    }

    /// Call at each start with whether this host can make sure runs of any program. It bears only on
    /// prices and forecasts: each run says for itself whether it is sure.
    pub fn note_sureness(&mut self, is_sure: bool) {
        if std::mem::replace(&mut self.cx.is_unsure, !is_sure) == is_sure {
            self.work_mut().review_all_duties();
        }
        self.transport_mut().tell_sureness();
    }

    /// Call at each start with a number that only nodes share whose processors compute alike, and one
    /// that only those share which run the same release.
    pub fn note_host(&mut self, processor: u32, release: u32) {
        self.work_mut().note_host(processor, release);
    }

    /// Call at each start, before the first event.
    pub fn note_store_trouble(&mut self, trouble: Option<crate::figures::StoreTrouble>) {
        self.cx.store_trouble = trouble;
        self.cx.sync.sweeps.abstain(self.cx.has_hidden_facts(self.cx.me));
    }

    pub fn handle(&mut self, now: Millis, event: Event) {
        self.cx.now = self.cx.now.max(now);
        match event {
            Event::LinkUp(peer) => self.link_up(peer),
            Event::LinkIsFar(peer, time) => self.transport_mut().link_is_far(peer, time),
            Event::LinkDown(peer) => self.link_down(peer),
            Event::Received(peer, message) => self.receive(peer, message),
            Event::Mail(event) => self.handle_mail(event),
            Event::Fetched(_, manifest) => self.storage_mut().fetched(manifest),
            Event::Arriving(pack, to_come) => self.storage_mut().fetching(pack, to_come),
            Event::FetchFailed(peer, pack) => self.storage_mut().fetch_failed(peer, pack),
            Event::Progressed(job) => self.work_mut().job_progressed(job),
            Event::Exited(job) => self.work_mut().job_exited(job),
            Event::Logged { job, log, blob } => self.work_mut().job_logged(job, log, blob),
            Event::Differs(job, place) => self.work_mut().check_differs(job, place),
            Event::Finished { job, output, blob, unsure } => {
                self.work_mut().job_ended(job, output, blob, End::Finished { unsure })
            }
            Event::Failed { job, log, blob } => {
                self.work_mut().job_ended(job, log, blob, End::Failed)
            }
            Event::Yielded { job, outputs, unsure } => {
                self.work_mut().job_yielded(job, outputs, unsure)
            }
            Event::Rated(task, priority) => self.work_mut().rated(task, priority),
            Event::Aborted(job) => self.work_mut().job_aborted(job),
            Event::Lost(job) => self.work_mut().job_lost(job, None),
            Event::NoRoom(job, bytes) => {
                let bytes = self.cx.full_size(bytes);
                self.work_mut().job_lost(job, Some(bytes))
            }
            Event::Salvaged { pack, index, bytes } => {
                self.storage_mut().salvage(pack, index, bytes)
            }
            Event::Kinds(kinds) => self.change_kinds(kinds),
            Event::Stopping => {
                self.save_clocks();
                self.work_mut().close_roster();
                self.work_mut().save_card();
            }
            Event::Read(name) => self.storage_mut().note_read_by_client(name),
            Event::Rotten(pack) => self.storage_mut().lose_pack(pack),
            Event::Checked { is_sound } => self.storage_mut().pack_checked(is_sound),
            Event::NoInodes(packs) => self.storage_mut().clear_files(packs),
            Event::Staged(bytes) => self.storage_mut().note_staged(bytes),
            Event::Disk { metadata_bytes, free_bytes } => {
                self.storage_mut().measure(metadata_bytes, free_bytes)
            }
        }
        self.settle();
    }

    /// Whether the driver may write so many bytes of its own to the store's file system.
    pub fn can_spare(&mut self, bytes: u64, free_bytes: u64, may_reclaim: bool) -> bool {
        self.storage_mut().can_spare(bytes, free_bytes, may_reclaim)
    }

    /// What all its packs take, at full scale.
    pub fn stored_bytes(&self) -> u64 {
        self.storage.used_bytes() + self.storage.reclaimable_bytes()
    }

    pub fn tokens(&self) -> TokenSnapshot {
        self.cx.ledger.tokens()
    }

    pub fn ledger(&self) -> &Ledger {
        &self.cx.ledger
    }

    /// The plan's homes in order of precedence, with the absent ones last.
    pub fn homes_of(&self, plan: PlanId) -> Vec<NodeId> {
        self.plans.homes_of(&self.cx, plan)
    }

    /// What a term seats.
    pub fn start_id(&self) -> StartId {
        self.cx.start
    }

    /// The holders of a pack's live copy tokens, as far as this node knows.
    pub fn keepers(&self, pack: PackId) -> Vec<NodeId> {
        self.cx.ledger.pack(pack).map_or_else(Vec::new, |cell| cell.keepers().collect())
    }

    /// Whether this start has finished a sync with a peer.
    pub fn caught_up(&self) -> bool {
        self.cx.caught_up()
    }

    /// The prefixes that were sealed here, and whose lists the driver has yet to put, with their names.
    pub fn unlisted_seals(&self) -> Vec<(String, Vec<String>)> {
        let seals = self.lookup().unlisted_seals();
        seals.filter_map(|seal| Some((seal.prefix.clone(), seal.names()?))).collect()
    }

    /// The copy of a dataset that this node would use.
    pub fn locate(&self, name: &str) -> Option<(&Item, Extent)> {
        self.lookup().locate(name)
    }

    /// Why results or inputs that this node waits for are not coming, if its disk is the reason.
    pub fn shortage(&self) -> Option<Shortage> {
        self.storage.shortage(&self.cx)
    }

    /// Whether the results still to come for this node's plans are more than it can make room for.
    pub fn shortage_ahead(&mut self) -> Option<Shortage> {
        self.storage_mut().shortage_ahead()
    }

    pub fn effort(&self) -> Effort {
        self.cx.effort
    }

    /// The id that the next order for tasks will get.
    pub fn next_order(&self) -> OrderId {
        self.plans.next_order(self.cx.start)
    }
}
