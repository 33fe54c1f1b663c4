//! The types in which disk formats 1.1 to 1.5 stored what is now encoded otherwise. They never change.
//!
//! Each of those formats only added variants to the last, or widened a value to one that encodes
//! alike, so one set of types reads them all. A live type is named here only for as long as its
//! encoding is that of 1.5. Whoever changes one copies it here first.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::ids::{NameKey, NodeId, PackId, PlanId, RunId, StartId};
use crate::ledger::clocks::Lease;
use crate::ledger::copies::PackCell;
use crate::ledger::decrees::{Edition, ExactRelease, FileId, Release, ReleaseId, Retired, Seal};
use crate::ledger::definitions::Definition;
use crate::ledger::estimates::Estimates;
use crate::ledger::posts::Posts;
use crate::ledger::rolls::{Audience, Forgotten, Roll, Stems};
use crate::ledger::runs::{Runs, Shared};
use crate::ledger::sites::Sites;
use crate::ledger::takeovers::Takeovers;
use crate::ledger::task::{Token, Vote};
use crate::ledger::terms::{Answer, PanelId, Terms};
use crate::ledger::throttles::Throttles;
use crate::ledger::timing::Late;
use crate::ledger::twins::Twins;
use crate::ledger::values::{Latest, Part, Troubles, Wants};
use crate::ledger::{BatchId, SeriesId};
use crate::plan::StandingId;
use crate::time::Millis;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ShardKey {
    Header(PlanId),
    Tasks(BatchId),
    Packs(SeriesId),
    /// Up to 1.3.
    Panel(PanelId),
    Wants(NodeId),
    /// Up to 1.4.
    Pins(NodeId),
    Profile(NodeId),
    /// Up to 1.2: a part of a plan, in whichever encoding.
    LoosePart(PlanId, u32),
    Retired,
    Release(ReleaseId),
    Seal(NameKey),
    Forecast(Edition, u32),
    File(FileId, u32),
    Part(Definition, u32),
    Forgotten(SeriesId),
    Stems(NodeId),
    Roll(PackId, Audience),
    Omitted([u8; 8]),
    Takeovers(PlanId),
    Terms(PanelId),
    Answer(PanelId, NodeId),
    Troubles(NodeId),
    Estimates,
    Late(PlanId),
    StandingOrders(StandingId),
    Throttles(NodeId),
    PinPage(NodeId, u32),
    Twins(BatchId, PlanId),
    Posts(BatchId),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Shard {
    Header(Header),
    Tasks(Tasks),
    Packs(Runs<PackCell>),
    /// The witnesses that were catching up.
    Panel(BTreeMap<StartId, Seat>),
    Wants(Shared<Wants>),
    /// All of a node's pins. A revision counts the orders for the name.
    Pins(BTreeMap<String, Pin>),
    Profile(Latest<Profile>),
    Part(Shared<Part>),
    Retired(Shared<Retired>),
    /// Up to 1.3.
    Release(Release),
    Seal(Shared<Seal>),
    Forgotten(Shared<Forgotten>),
    Stems(Shared<Stems>),
    Roll(Shared<Roll>),
    /// Only 1.3: a release whose horizon added to that of an earlier one.
    Sequel(ReleaseId, Release),
    ExactRelease(Shared<ExactRelease>),
    Takeovers(Shared<Takeovers>),
    Terms(Shared<Terms>),
    Answer(Shared<Answer>),
    Troubles(Shared<Troubles>),
    Estimates(Shared<Estimates>),
    Late(Shared<Late>),
    StandingOrders(Vec<StandingOrder>),
    Throttles(Shared<Throttles>),
    PinPage(BTreeMap<NameKey, Pin>),
    Twins(Shared<Twins>),
    Posts(Shared<Posts>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Header {
    pub name: String,
    pub witnesses: Vec<NodeId>,
    pub tasks: u32,
    pub parts: u32,
    pub submitted: Millis,
    pub homes: Vec<NodeId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Profile {
    pub neighbours: Vec<(NodeId, u16)>,
    pub slots: u32,
    pub queued_tasks: u32,
    /// Those of datasets in the low half, and from 1.5 on those of records in the high one.
    pub megabytes: u64,
    pub written_min: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Seat {
    CatchingUp(BTreeMap<NodeId, CatchUp>),
    Done,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CatchUp(Vec<(PlanId, Header)>, Vec<(BatchId, Tasks)>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tasks {
    pub cells: Vec<TaskCell>,
    /// The gap before each run, its length, and the place of its cell.
    pub runs: Vec<(u32, u32, u32)>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TaskCell {
    pub accepted: Vec<RunId>,
    pub closed: bool,
    /// Bit 0 is set if it is abridged. The rest is 1 if it was late, and 2 if it was on time.
    pub closing: u8,
    pub token: Option<Token>,
    pub leases: Vec<Lease>,
    pub sites: Sites,
    pub runs: Vec<Run>,
    pub same: Vec<(RunId, RunId)>,
    pub mismatches: u8,
    pub votes: Vec<Vote>,
    pub orders: Option<Orders>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Run {
    pub id: RunId,
    pub epoch: u32,
    /// From bit 0: failed, saved, grounded or too large, refused or retried, excused, lost, no room
    /// or deleted, and short.
    pub marks: u8,
}

/// Each pair begins with a revision, of which the higher won.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Orders {
    pub cancelled: Option<(u32, bool)>,
    pub priority: Option<(u32, u8)>,
    pub deadline: Option<(u32, Millis)>,
    pub withdrawn: Withdrawn,
    pub skip: u32,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum Withdrawn {
    #[default]
    No,
    /// Up to 1.4.
    Undated {
        reason: String,
        successor: Option<String>,
    },
    Dated {
        revision: u32,
        reason: String,
        successor: Option<String>,
    },
}

/// Set in the number of a page of unpins.
pub const UNPIN_PAGES: u32 = 1 << 30;
/// Set in the number of a page whose revisions count orders, as those of [`Shard::Pins`] do.
pub const COUNTED_PAGES: u32 = 1 << 31;

/// An order for a name. The greater held. The revision is its date, in seconds of mission time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Pin {
    pub revision: u32,
    pub keep: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StandingOrder {
    pub revision: u32,
    pub repeats: (u32, u32),
    pub tasks: Vec<(u32, u32)>,
    pub setting: Setting,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Setting {
    Cancelled(bool),
    Priority(u8),
    Deadline(Millis),
}
