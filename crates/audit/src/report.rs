//! The report of `run` and `sim`. The crate's README gives each field's meaning.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::AddAssign;

use corvid_core::fleet::Role;
use corvid_core::time::{Millis, SECOND};
use serde::{Deserialize, Serialize};

use crate::ceiling::LeastWaits;
use crate::costs::Cost;
use crate::failures::Failure;
use crate::months::Month;
use crate::timing::Timing;

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Report {
    pub nodes: usize,
    pub tasks: u64,
    pub on_time: u64,
    pub accepted: u64,
    pub ceiling: Bound,
    pub by_plan: BTreeMap<String, PlanTally>,
    pub by_priority: BTreeMap<u8, PriorityTally>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub by_month: Vec<Month>,
    pub deliveries: Deliveries,
    pub deliveries_by_node: BTreeMap<String, Deliveries>,
    pub flagged: u64,
    pub wait_s: Percentiles,
    pub timing: Timing,
    pub failures: Vec<Failure>,
    pub raw: RawData,
    pub duplicate_share: f64,
    pub slot_s: f64,
    pub wasted_slot_s: f64,
    pub check_slot_s: f64,
    pub most_runs: usize,
    /// How many tasks ran once, twice, and so on.
    pub tasks_by_runs: BTreeMap<usize, u64>,
    pub leases: Leases,
    pub late: BTreeMap<Cause, u64>,
    pub late_by_block: Vec<LateBlock>,
    pub payload_bytes: u64,
    pub metadata_bytes: u64,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub metadata_by_kind: BTreeMap<String, u64>,
    pub worst_rejoin: Option<Rejoin>,
    pub rejoins_by_sol: Vec<Rejoins>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub max_rss_bytes: BTreeMap<Role, u64>,
    pub by_role: BTreeMap<Role, Cost>,
    pub violations: Violations,
    pub first_violations: Vec<String>,
    pub undetected: u64,
    pub flagged_too_late: u64,
    pub wrong_unflagged: u64,
    pub found_faulty_s: BTreeMap<String, u64>,
    pub varying_kinds: Vec<String>,
    pub answers_recomputed: u64,
    pub contacts_checked: u64,
    pub late_agreements: u64,
    pub unrepaired_packs: usize,
    pub repaired_packs: usize,
    pub repaired_after_s: Percentiles,
}

/// The best that the contacts allow.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Bound {
    pub on_time: u64,
    pub accepted: u64,
    pub least_wait_s: LeastWaits,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Tally {
    pub tasks: u64,
    pub on_time: u64,
    pub accepted: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct PriorityTally {
    #[serde(flatten)]
    pub tally: Tally,
    pub wait_s: Percentiles,
    /// For the same tasks, if only their runtimes and the contacts from their raw data held them up.
    pub least_wait_s: Percentiles,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct PlanTally {
    #[serde(flatten)]
    pub tally: Tally,
    /// Where it was counted. `None` if its home was destroyed before it finished, and no node took over.
    pub home: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub outlook: Option<Foreseen>,
}

/// How many tasks a plan's home expected on time, halfway to the last deadline.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Foreseen {
    pub low: u64,
    pub on_time: u64,
    pub high: u64,
    pub losses: BTreeMap<String, u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Deliveries {
    pub wanted: u64,
    /// The plan and all the raw data behind the task could reach the node by the deadline.
    pub with_path: u64,
    pub on_time: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Percentiles {
    pub p50: f64,
    pub p95: f64,
    pub p99: f64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct RawData {
    pub items: u64,
    pub refused: u64,
    pub saved: u64,
    pub released: u64,
    pub saved_after_s: Percentiles,
    pub refused_by: BTreeMap<String, Refusals>,
}

/// The raw items that one node refused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Refusals {
    pub items: u64,
    pub first_s: u64,
    pub last_s: u64,
}

impl Refusals {
    pub(crate) fn add(&mut self, at: Millis) {
        let last_s = at / SECOND;
        let first_s = if self.items == 0 { last_s } else { self.first_s };
        *self = Self { items: self.items + 1, first_s, last_s };
    }
}

/// Counts of run tokens.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Leases {
    pub minted: u64,
    pub claimed: u64,
    /// Leases that holders added.
    pub renewed: u64,
    /// Claims with no record of the lease that they replaced.
    pub unchecked: u64,
}

/// Why a task was late, in the order of a task's life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    Cancelled,
    /// It is not late: the run ended before its deadline.
    NotDue,
    /// It is not late: it was on time at a home that was then destroyed.
    OnTimeAtLostHome,
    /// Its home was destroyed before the deadline, and it ran in time or no node took over.
    HomeLost,
    /// Raw data behind it did not exist by the deadline.
    NoInput,
    /// No sequence of contacts led from its raw data to the submitting node in time.
    NoPath,
    /// A task that it needs did not finish in time.
    Upstream,
    /// Its token had to be claimed, or went to a node that lost its disk.
    LeaseWait,
    /// The node with its input was busy, and nobody else took it in time.
    NoSlot,
    /// Its inputs existed, but with less time left than it takes to run.
    TooLong,
    /// News of the plan could not reach the node with its input until most of its time was gone.
    PlanUnheard,
    /// The node with its lead input had a free slot, but another input had not come.
    InputElsewhere,
    /// The node with all its inputs had a free slot, so its token was on another.
    TokenElsewhere,
    /// Its runs failed or were killed.
    Failed,
    /// It ran in time, but its only copy was lost.
    ResultLost,
    /// It ran in time, but after the last path from that node to the submitting node.
    MissedContact,
    /// A path was left when it finished, but the result did not take it.
    LinkFull,
    /// Its result was on the submitting node in time, but not yet accepted there.
    Votes,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct LateBlock {
    pub plan: String,
    /// The name of the block's first task.
    pub first_task: String,
    pub tasks: u64,
    pub late: BTreeMap<Cause, u64>,
}

/// The metadata that contacts exchanged until both ends agreed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Rejoins {
    pub count: u64,
    pub total_bytes: u64,
    pub most_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Rejoin {
    pub nodes: [String; 2],
    pub at_s: f64,
    pub agreed_after_s: f64,
    pub metadata_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Violations {
    pub saved: u64,
    pub raw: u64,
    pub accepted: u64,
    pub lease: u64,
    pub agreement: u64,
    pub wrong_answer: u64,
}

impl AddAssign for Tally {
    fn add_assign(&mut self, more: Self) {
        self.tasks += more.tasks;
        self.on_time += more.on_time;
        self.accepted += more.accepted;
    }
}

impl Violations {
    pub fn total(&self) -> u64 {
        self.saved + self.raw + self.accepted + self.lease + self.agreement + self.wrong_answer
    }
}

impl Percentiles {
    pub fn of(times: Vec<Millis>) -> Self {
        let [p50, p95, p99] = Self::at(times, [50, 95, 99]);
        Self { p50, p95, p99 }
    }

    /// By nearest rank, in seconds. All are 0 if there are no times.
    pub(crate) fn at(mut times: Vec<Millis>, percents: [usize; 3]) -> [f64; 3] {
        times.sort_unstable();
        percents.map(|percent| {
            let rank = (times.len() * percent).div_ceil(100).saturating_sub(1);
            times.get(rank).map_or(0.0, |&time| time as f64 / 1e3)
        })
    }
}

impl Report {
    pub fn is_clean(&self) -> bool {
        self.violations.total() == 0
    }
}

pub(crate) fn percent(part: u64, whole: u64) -> String {
    if whole == 0 { "-".into() } else { format!("{:.1}%", 100.0 * part as f64 / whole as f64) }
}

/// A summary for a terminal.
impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { tasks, on_time, accepted, ceiling, deliveries, wait_s, raw, .. } = self;
        let of_ceiling = percent(*on_time, ceiling.on_time);
        writeln!(
            f,
            "on time     {on_time} of {tasks} tasks, {of_ceiling} of what the contacts allow"
        )?;
        writeln!(f, "accepted    {accepted}, and {} flagged", self.flagged)?;
        let is_late = |cause| !matches!(cause, Cause::NotDue | Cause::OnTimeAtLostHome);
        let late = self.late.iter().filter(|&(&cause, _)| is_late(cause));
        let causes = Vec::from_iter(late.map(|(cause, count)| format!("{count} {cause}")));
        if !causes.is_empty() {
            writeln!(f, "late        {}", causes.join(", "))?;
        }
        if let Some(count) = self.late.get(&Cause::NotDue) {
            writeln!(f, "unfinished  {count} {} when the run ended", Cause::NotDue)?;
        }
        if let Some(count) = self.late.get(&Cause::OnTimeAtLostHome) {
            writeln!(f, "not counted {count} {}", Cause::OnTimeAtLostHome)?;
        }
        if *accepted > 0 {
            writeln!(f, "wait        {:.0} s median, {:.0} s at p99", wait_s.p50, wait_s.p99)?;
        }
        let Deliveries { wanted, with_path, on_time } = *deliveries;
        let of_paths = percent(on_time, with_path);
        writeln!(f, "deliveries  {on_time} of {wanted} on time, {of_paths} of those with a path")?;
        let (saved, released) = (percent(raw.saved, raw.items), percent(raw.released, raw.items));
        let RawData { items, refused, .. } = raw;
        writeln!(
            f,
            "raw data    {items} items, {refused} refused, {saved} saved, {released} released"
        )?;
        writeln!(f, "duplicates  {:.2}% of slot time", 100.0 * self.duplicate_share)?;
        let (payload, metadata) =
            (self.payload_bytes as f64 / 1e9, self.metadata_bytes as f64 / 1e6);
        writeln!(f, "links       {payload:.1} GB of payload, {metadata:.1} MB of metadata")?;
        if self.undetected > 0 {
            let (undetected, flagged) = (self.undetected, self.flagged_too_late);
            writeln!(
                f,
                "faulty      {undetected} undetected when accepted, {flagged} of them flagged since"
            )?;
        }
        for (node, at) in &self.found_faulty_s {
            writeln!(f, "faulty      {node} was found at hour {:.1}", *at as f64 / 3_600.0)?;
        }
        for month in &self.by_month {
            writeln!(f, "{month}")?;
        }
        match self.violations.total() {
            0 => write!(f, "audit       clean"),
            total => {
                write!(f, "audit       {total} violations")?;
                self.first_violations.iter().try_for_each(|words| write!(f, "\n  {words}"))
            }
        }
    }
}

impl fmt::Display for Cause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Cancelled => "cancelled",
            Self::NotDue => "not yet due",
            Self::OnTimeAtLostHome => "on time at a lost home",
            Self::HomeLost => "home lost",
            Self::NoInput => "no input",
            Self::NoPath => "no path",
            Self::Upstream => "upstream",
            Self::LeaseWait => "lease wait",
            Self::NoSlot => "no slot",
            Self::TooLong => "too long",
            Self::PlanUnheard => "plan unheard",
            Self::InputElsewhere => "input elsewhere",
            Self::TokenElsewhere => "token elsewhere",
            Self::Failed => "failed",
            Self::ResultLost => "result lost",
            Self::MissedContact => "missed contact",
            Self::LinkFull => "link full",
            Self::Votes => "votes",
        })
    }
}
