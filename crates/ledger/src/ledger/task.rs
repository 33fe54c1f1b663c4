//! Everything that the fleet knows about one task: its run token, its runs and its votes.

mod confirming;
mod giving_up;
mod marks;
mod replacing;

use std::thread::LocalKey;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use thin_vec::ThinVec;

pub use self::giving_up::{Motion, Round, is_result};
pub use self::marks::{Cause, Failure, Marks, MarksByte};
use super::clocks::Lease;
use super::recurring::Recurring;
use super::runs::{Lattice, join_sorted};
use super::sites::{Site, Sites};
use super::terms::TermId;
use super::timing::Timing;
use super::undoing::Stops;
pub use super::withdrawal::Withdrawal;
use crate::ids::{NodeId, RunId, StartId};
use crate::time::Millis;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TaskCell {
    /// Runs known to be accepted. They all have one hash.
    pub accepted: SmallVec<[RunId; 1]>,
    /// Some run is accepted. Up to disk format 1.5 a rover forgot which, and its peers tell it again.
    pub closed: bool,
    pub timing: Timing,
    pub token: Option<Token>,
    /// For each clock, the last lease written on it, those of losing claims included.
    pub leases: SmallVec<[Lease; 1]>,
    pub sites: Sites,
    pub runs: SmallVec<[Run; 1]>,
    /// Pairs of runs that had the same inputs and gave the same bytes.
    pub same: ThinVec<(RunId, RunId)>,
    /// The most distinct outputs that any node has seen for it, if that is more than one.
    pub mismatches: u8,
    /// Few cells have any for long, and room for two in each was a twentieth of a rover's memory.
    pub votes: ThinVec<Vote>,
    pub orders: Option<Box<Orders>>,
}

/// The right to run a task. The greater of two tokens is the live one, so every node picks the
/// same winner among rival claims, and among handoffs that an old disk made twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Token {
    /// 0 when minted, and one more with each claim.
    pub epoch: u32,
    /// The start that minted or claimed it, on whose clock the lease is written.
    pub issuer: StartId,
    /// Handoffs in this epoch.
    pub hop: u32,
    pub holder: NodeId,
    /// No later than the lease's end, on the holder's own clock, if the giver could tell.
    pub holder_end: Option<Lease>,
}

/// A finished run.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    pub id: RunId,
    pub epoch: u32,
    pub marks: Marks,
}

impl Run {
    /// `None` if it gave a result.
    pub fn failure(&self) -> Option<Failure> {
        self.marks.failure()
    }

    pub fn cause(&self) -> Option<Cause> {
        self.failure().map(|failure| failure.cause)
    }

    /// Whether it gave a result that is not refused.
    pub fn stands(&self) -> bool {
        self.failure().is_none() && !self.marks.has(Marks::REFUSED)
    }

    /// The fact that gives its task this attempt back, if it failed.
    pub fn retried(&self) -> Option<Self> {
        Some(Self { marks: Failure { retried: true, ..self.failure()? }.into(), ..*self })
    }

    pub(super) fn is_passed_over(&self) -> bool {
        self.marks.has(Marks::PASSED_OVER) && !self.marks.has(Marks::GROUNDED)
    }

    pub fn is_deleted(&self) -> bool {
        self.marks.has(Marks::DELETED)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Vote {
    pub voter: NodeId,
    pub run: RunId,
    /// The last in which the node voted for that run. The term names the start that did.
    pub term: TermId,
}

/// What planners said after submitting. In each pair the higher revision wins.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Orders {
    pub stops: Stops,
    pub priority: Option<(u32, u8)>,
    /// From the plan's submission.
    pub deadline: Option<(u32, Millis)>,
    #[serde(with = "super::withdrawal::stored")]
    pub withdrawn: Option<Withdrawal>,
    pub skip: Skip,
    pub round: Round,
}

/// How often a task has been skipped, because an input will never exist, or revived, because it
/// turned up after all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Skip(u32);

impl Skip {
    pub const NEVER: Self = Self(0);
    pub const FIRST: Self = Self(1);

    pub fn reversed(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

/// How far a task has come. Accepted overrides all else.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Phase {
    /// It waits for its inputs or a slot, or is running.
    Held,
    /// Its last run failed.
    Failed,
    Cancelled,
    /// An input will never exist.
    Skipped,
    /// Its result is on one node.
    Local,
    Saved,
    Accepted,
}

impl Lattice for TaskCell {
    fn join(&mut self, other: &Self) {
        join_sorted(&mut self.accepted, &other.accepted, |run| *run, |_, _| ());
        self.closed |= other.closed;
        self.timing = self.timing.max(other.timing);
        self.token = self.token.max(other.token);
        join_sorted(&mut self.leases, &other.leases, |lease| lease.clock, |a, b| *a = *b.max(a));
        self.sites.join(&other.sites);
        let join_runs = |a: &mut Run, b: &Run| {
            a.epoch = a.epoch.max(b.epoch);
            a.marks = a.marks | b.marks;
        };
        join_sorted(&mut self.runs, &other.runs, |run| run.id, join_runs);
        join_sorted(&mut self.same, &other.same, |pair| *pair, |_, _| ());
        self.mismatches = self.mismatches.max(other.mismatches);
        let join_votes = |a: &mut Vote, b: &Vote| a.term = a.term.max(b.term);
        join_sorted(&mut self.votes, &other.votes, |vote| (vote.voter, vote.run), join_votes);
        if let Some(theirs) = &other.orders {
            let mine = self.orders.get_or_insert_default();
            mine.stops.join(&theirs.stops);
            mine.priority = mine.priority.max(theirs.priority);
            mine.deadline = mine.deadline.max(theirs.deadline);
            let both = mine.withdrawn.take().into_iter().chain(theirs.withdrawn.clone());
            mine.withdrawn = both.reduce(Withdrawal::joined);
            mine.skip = mine.skip.max(theirs.skip);
            mine.round = mine.round.max(theirs.round);
        }
        if self.round() != Round::default() {
            self.drop_votes_of_past_rounds();
        }
        if !self.accepted.is_empty() {
            self.drop_what_acceptance_makes_moot();
        }
    }

    fn recurs_in(&self) -> Option<&'static LocalKey<Recurring<Self>>> {
        thread_local!(static CLOSED: Recurring<TaskCell> = Recurring::default());
        self.closed.then_some(&CLOSED)
    }
}

impl TaskCell {
    fn drop_what_acceptance_makes_moot(&mut self) {
        self.closed = true;
        self.token = None;
        self.sites = Sites::default();
        self.leases = SmallVec::new();
        self.votes = ThinVec::new();
        self.runs.retain(|run| run.marks.lasting() != Marks::NONE);
        for run in &mut self.runs {
            *run = Run { id: run.id, epoch: 0, marks: run.marks.lasting() };
        }
    }

    pub fn acceptance(run: RunId) -> Self {
        Self { accepted: [run].into(), closed: true, ..Self::default() }
    }

    pub fn timed(self, timing: Timing) -> Self {
        Self { timing, ..self }
    }

    pub fn of_site(site: Site) -> Self {
        Self { sites: Sites::of(site), ..Self::default() }
    }

    pub fn of_skip(skip: Skip) -> Self {
        Self::of_orders(Orders { skip, ..Orders::default() })
    }

    pub fn run(id: RunId, epoch: u32, marks: Marks) -> Self {
        Self { runs: [Run { id, epoch, marks }].into(), ..Self::default() }
    }

    pub fn holder(&self) -> Option<NodeId> {
        self.token.map(|token| token.holder)
    }

    pub fn epoch(&self) -> u32 {
        self.token.map_or(0, |token| token.epoch)
    }

    /// The lease of the current epoch.
    pub fn lease(&self) -> Option<Lease> {
        let issuer = self.token?.issuer;
        self.leases.iter().copied().find(|lease| lease.clock == issuer)
    }

    pub fn marked(&self, run: RunId, marks: Marks) -> bool {
        self.runs.iter().any(|known| known.id == run && known.marks.has(marks))
    }

    /// The run, and all known to have given the same result.
    pub fn equals_of(&self, run: RunId) -> SmallVec<[RunId; 2]> {
        let mut class = SmallVec::from_elem(run, 1);
        let mut next = 0;
        while let Some(&member) = class.get(next) {
            for &(a, b) in &self.same {
                let other = if a == member { b } else { a };
                if (a == member || b == member) && !class.contains(&other) {
                    class.push(other);
                }
            }
            next += 1;
        }
        class
    }

    pub fn accepts(&self, run: RunId) -> bool {
        self.accepted.contains(&run)
            || self.closed && self.equals_of(run).iter().any(|run| self.accepted.contains(run))
    }

    pub fn flagged(&self) -> bool {
        self.mismatches > 1
    }

    /// Whether the accepted result was gathered without an input that exists.
    pub fn is_short(&self) -> bool {
        let stands = |run: &Run| {
            self.accepts(run.id)
                || self.closed && self.accepted.is_empty() && !run.marks.has(Marks::REFUSED)
        };
        self.runs.iter().any(|run| run.marks.has(Marks::SHORT) && stands(run))
    }

    /// The saved runs of a task that needs two to agree, while no two are known to.
    pub fn unconfirmed_runs(&self) -> impl Iterator<Item = RunId> {
        let is_open = !self.closed && !self.results().any(|run| self.confirmed(run.id));
        self.results().filter(move |run| is_open && run.marks.has(Marks::SAVED)).map(|run| run.id)
    }

    pub fn cancelled(&self) -> bool {
        self.orders.as_ref().is_some_and(|orders| orders.stops.is_cancelled())
    }

    /// Whether it has a retry that no cancel has undone.
    pub fn is_retried(&self) -> bool {
        self.orders.as_ref().is_some_and(|orders| orders.stops.is_retried())
    }

    /// Whether it has a cancel that such a retry overrides.
    pub fn is_overridden(&self) -> bool {
        self.orders.as_ref().is_some_and(|orders| orders.stops.is_overridden())
    }

    pub fn skip(&self) -> Skip {
        self.orders.as_ref().map_or(Skip::NEVER, |orders| orders.skip)
    }

    pub fn skipped(&self) -> bool {
        !self.closed && self.skip().0 % 2 == 1
    }

    /// Whether it is accepted or skipped, so that nothing but a late input can make it run.
    pub fn is_over(&self) -> bool {
        self.closed || self.skipped()
    }

    pub fn withdrawn(&self) -> Option<&Withdrawal> {
        self.orders.as_ref()?.withdrawn.as_ref()
    }

    pub fn failures(&self) -> impl Iterator<Item = &Run> {
        self.runs.iter().filter(|run| run.failure().is_some_and(Failure::counts))
    }

    /// The results that can still be accepted. A claim gives up on those that were never saved.
    pub fn possible_results(&self) -> impl Iterator<Item = &Run> {
        self.runs.iter().filter(|run| {
            let is_in_vain = run.is_passed_over() && run.is_deleted();
            run.stands() && !is_in_vain && !self.has_abandoned(run)
        })
    }

    /// Whether a claim has given up on the run. Its result counts again if it is saved after all.
    pub fn has_abandoned(&self, run: &Run) -> bool {
        !run.marks.has(Marks::SAVED) && run.epoch < self.epoch()
    }

    /// Those of them that are not passed over.
    pub fn results(&self) -> impl Iterator<Item = &Run> {
        self.possible_results().filter(|run| !run.is_passed_over())
    }

    /// Whether this result was deleted and made again, and has not been saved since.
    pub(super) fn awaits_saving(&self, run: RunId) -> bool {
        if !self.runs.iter().any(Run::is_deleted) {
            return false;
        }
        let equals = self.equals_of(run);
        let kept = || equals.iter().filter(|&&it| !self.marked(it, Marks::DELETED));
        (1..equals.len()).contains(&kept().count())
            && !kept().any(|&it| self.marked(it, Marks::SAVED))
    }

    /// Whether the holder should run it, given that it may fail `attempts` times.
    pub fn needs_run(&self, verify: bool, attempts: usize) -> bool {
        !(self.is_over() || self.cancelled() || self.is_given_up() || self.is_spent(attempts))
            && self.lacks_result(verify)
    }

    /// Whether a claim would leave something to run.
    pub fn worth_claiming(&self, verify: bool, attempts: usize) -> bool {
        // A claim gives up on no saved result, so most cells need not be copied.
        if self.runs.iter().all(|run| run.marks.has(Marks::SAVED)) {
            return self.token.is_some() && self.needs_run(verify, attempts);
        }
        let token = self.token.map(|token| Token { epoch: u32::MAX, ..token });
        token.is_some() && Self { token, ..self.clone() }.needs_run(verify, attempts)
    }

    /// Whether this node has had its turn. A retry, and a second opinion, must come from another.
    pub fn tried_on(&self, node: NodeId) -> bool {
        self.results().chain(self.failures()).any(|run| run.id.start.node == node)
    }

    pub fn phase(&self) -> Phase {
        let kept = || self.results().filter(|run| !run.is_deleted());
        if self.closed {
            Phase::Accepted
        } else if kept().any(|run| run.marks.has(Marks::SAVED)) {
            Phase::Saved
        } else if kept().next().is_some() {
            Phase::Local
        } else if self.results().next().is_some() {
            Phase::Held
        } else if self.skipped() {
            Phase::Skipped
        } else if self.cancelled() {
            Phase::Cancelled
        } else if self.failures().next().is_some() {
            Phase::Failed
        } else {
            Phase::Held
        }
    }
}
