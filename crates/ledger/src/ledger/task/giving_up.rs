//! How a task fails for good.
//!
//! What looks like a dead end to one node may not be one: a late run can arrive, or a failure be
//! excused. So *giving up* is voted on like a result, under a run id of its own. Those votes bind
//! like any others, so no result is accepted once they have carried, until a planner's retry ends
//! the [`Round`] and frees them.
//!
//! A member first says that it *sees* a dead end, which binds nobody, and votes only once a
//! majority has said so. Otherwise one that is cut off, or has another fleet file, would leave a
//! vote behind that every later term must respect.

use serde::{Deserialize, Serialize};

use super::{Cause, Orders, Run, TaskCell, Vote};
use crate::ids::{NodeId, RunId, StartId};
use crate::ledger::findings::Finding;
use crate::ledger::terms::{Term, TermId};
use crate::ledger::voting::Voter;
use crate::time::{Millis, SECOND};

/// Rounds are dated in steps of this length, of which so many last for centuries and leave room above.
const DATE_STEP: Millis = 10 * SECOND;
const LAST_DATE: u64 = 1 << 30;

/// Twice its number, and one more once the task has been given up on since the last retry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Round(u32);

impl Round {
    /// It rises with every retry.
    pub fn number(self) -> u32 {
        self.0 / 2
    }

    pub fn is_given_up(self) -> bool {
        self.0 % 2 == 1
    }

    pub fn given_up(self) -> Self {
        Self(self.0 | 1)
    }

    pub fn retried(self) -> Self {
        Self((self.0 | 1).saturating_add(1))
    }

    /// The mission time also puts it above the rounds of earlier retries that this node has not heard of.
    pub fn retried_at(self, now: Millis) -> Self {
        self.retried().max(Self(2 * (now / DATE_STEP).min(LAST_DATE) as u32))
    }
}

/// What a vote is for. The numbers are those of rounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Motion {
    Accept(RunId),
    SeeDeadEnd(u32),
    GiveUp(u32),
}

/// No fleet has a node of this number.
const NOBODY: NodeId = NodeId(u16::MAX);

impl From<Motion> for RunId {
    fn from(motion: Motion) -> Self {
        let (round, attempt) = match motion {
            Motion::Accept(run) => return run,
            Motion::SeeDeadEnd(round) => (round, 0),
            Motion::GiveUp(round) => (round, 1),
        };
        let [a, b, c, d] = round.to_be_bytes();
        Self { start: StartId { node: NOBODY, nonce: [0, 0, a, b, c, d] }, attempt }
    }
}

impl From<RunId> for Motion {
    fn from(run: RunId) -> Self {
        let [_, _, round @ ..] = run.start.nonce;
        match run.attempt {
            _ if run.start.node != NOBODY => Self::Accept(run),
            0 => Self::SeeDeadEnd(u32::from_be_bytes(round)),
            _ => Self::GiveUp(u32::from_be_bytes(round)),
        }
    }
}

pub fn is_result(run: &RunId) -> bool {
    matches!(Motion::from(*run), Motion::Accept(_))
}

impl TaskCell {
    pub fn of_round(round: Round) -> Self {
        Self::of_orders(Orders { round, ..Orders::default() })
    }

    pub fn round(&self) -> Round {
        self.orders.as_ref().map_or_else(Round::default, |orders| orders.round)
    }

    /// Whether it has failed for good.
    pub fn is_given_up(&self) -> bool {
        !self.closed && self.round().is_given_up()
    }

    /// Whether these failures use up a task's attempts. One on an input that could still be refused
    /// may be that input's fault, so it counts only beside one on final inputs.
    pub fn are_too_many<'a>(failures: impl Iterator<Item = &'a Run>, attempts: usize) -> bool {
        let (mut certain, mut doubtful, mut is_at_fault) = (0, 0, false);
        for cause in failures.filter_map(Run::cause) {
            is_at_fault |= cause == Cause::Program;
            *if cause == Cause::ProgramOrInput { &mut doubtful } else { &mut certain } += 1;
        }
        certain + if is_at_fault { doubtful } else { 0 } >= attempts
    }

    pub fn is_spent(&self, attempts: usize) -> bool {
        Self::are_too_many(self.failures(), attempts)
    }

    /// Whether it may run again only on inputs that are raw or accepted.
    pub fn needs_final_inputs(&self, attempts: usize) -> bool {
        self.failures().count() >= attempts && !self.is_spent(attempts)
    }

    /// Whether votes for giving up leave no result a majority, in this term or any later one.
    pub fn is_held_by_giving_up(&self, term: &Term, finding: Option<&Finding>) -> bool {
        self.is_held_by(|run| !is_result(run), term, finding)
    }

    /// The same of votes for results, which keep it from being given up on.
    pub fn is_held_by_results(&self, term: &Term, finding: Option<&Finding>) -> bool {
        self.is_held_by(is_result, term, finding)
    }

    /// Whether this node has said, in any term, that it sees a dead end or gives up.
    pub fn has_word_of(&self, node: NodeId) -> bool {
        let mut words = self.votes.iter().filter(|vote| vote.term != TermId::NONE);
        words.any(|vote| vote.voter == node && !is_result(&vote.run))
    }

    /// A node's word that its fleet file allows the task no second host. It counts in no term.
    pub fn word_of_one_host(&self, node: NodeId) -> Vote {
        let run = Motion::SeeDeadEnd(self.round().number()).into();
        Vote { voter: node, run, term: TermId::NONE }
    }

    /// That word from a node without a seat, if it has yet to give it.
    pub fn word_without_seat(&self, node: NodeId, term: &Term) -> Option<Vote> {
        let run = Motion::SeeDeadEnd(self.round().number()).into();
        (!self.has_word_of(node)).then_some(Vote { voter: node, run, term: term.id })
    }

    /// The vote that a member of this term should cast towards giving up. The other arguments are
    /// as for [`Self::vote`].
    pub fn vote_to_give_up(
        &self,
        voter: Voter,
        term: &Term,
        finding: Option<&Finding>,
        sees_dead_end: bool,
    ) -> Option<Vote> {
        let round = self.round().number();
        let [see, give_up] = [Motion::SeeDeadEnd(round), Motion::GiveUp(round)].map(RunId::from);
        if self.closed
            || self.is_given_up()
            || self.has_voted(voter)
            || !self.respects(give_up, finding)
        {
            return None;
        }
        let has_seen = |node| {
            let mut votes = self.votes.iter().filter(|it| it.voter == node && it.term >= term.id);
            votes.any(|vote| vote.run == see || vote.run == give_up)
        };
        let is_seen = sees_dead_end && term.has_majority(|seat| has_seen(seat.node));
        let run = if is_seen || self.is_held_by_giving_up(term, finding) {
            give_up
        } else if sees_dead_end && !has_seen(voter.node) {
            see
        } else {
            return None;
        };
        Some(Vote { voter: voter.node, run, term: voter.term })
    }

    /// The fact that it has failed, if the votes of this open term carry that.
    pub fn verdict_of_failure(&self, term: &Term, finding: Option<&Finding>) -> Option<Self> {
        let give_up = Motion::GiveUp(self.round().number()).into();
        let backs = |seat: StartId| {
            self.votes.contains(&Vote { voter: seat.node, run: give_up, term: term.id })
        };
        let is_carried = term.has_majority(backs) && self.respects(give_up, finding);
        (is_carried && !self.is_given_up()).then(|| Self::of_round(self.round().given_up()))
    }

    pub(super) fn drop_votes_of_past_rounds(&mut self) {
        let now = self.round();
        self.votes.retain(|vote| match Motion::from(vote.run) {
            Motion::Accept(_) => true,
            Motion::SeeDeadEnd(round) => (round, false) >= (now.number(), now.is_given_up()),
            Motion::GiveUp(round) => round >= now.number(),
        });
    }
}
