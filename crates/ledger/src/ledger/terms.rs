//! Who may vote on the results of a panel's plans, and how that right moves.
//!
//! The right is held for a *term*, by starts rather than nodes: a running start forgets nothing,
//! while a node cannot tell that its disk is old. Any start may propose the next term. It opens
//! once enough members of each earlier term have answered with all the votes that they know. An
//! answer is also a promise never to vote in a lower term. No clock has a part in this.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::findings::Findings;
use super::runs::{Lattice, Shared, digest_of};
use crate::ids::{NodeId, StartId};

/// The digest of a list of witnesses. All plans with those witnesses share their terms.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PanelId(pub [u8; 8]);

impl PanelId {
    pub fn of(witnesses: &[NodeId]) -> Self {
        Self(digest_of(&witnesses).to_le_bytes())
    }

    /// Its witnesses, with which its electors begin.
    pub fn witnesses_among(self, electors: &[NodeId]) -> &[NodeId] {
        let mut firsts = (0..=electors.len()).rev().map(|count| &electors[..count]);
        firsts.find(|first| Self::of(first) == self).unwrap_or(electors)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TermId {
    pub number: u32,
    /// A digest of the start that proposed it, which breaks ties.
    pub proposer: [u8; 6],
}

impl TermId {
    /// Up to disk format 1.3 a vote held a count of starts in this place. Terms are numbered above
    /// any such count, so stored votes read as those of a term that is over.
    const FIRST: u32 = 1 << 20;
    /// Below every term. A word that has it says only that the node knows of no second host.
    pub const NONE: Self = Self { number: 0, proposer: [0; 6] };
    /// No term has this id. A vote that has it is a [decision](super::voting), and outlasts all terms.
    pub const DECIDED: Self = Self { number: u32::MAX, proposer: [u8::MAX; 6] };
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Term {
    pub id: TermId,
    pub proposer: StartId,
    /// A majority of them accepts a result. A start may hold several, next to each other.
    pub seats: Vec<StartId>,
}

/// A term that has opened, with all that the terms before it may have accepted. It makes those moot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Base {
    pub term: Term,
    pub findings: Shared<Findings>,
}

/// What is known of one panel's terms. It always travels whole.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Terms {
    /// The witnesses, and any [others](crate::fleet::Fleet::electors) that answer for the first term.
    /// Until a base is known they stand for the term before it.
    pub electors: Vec<NodeId>,
    /// The highest.
    pub base: Option<Base>,
    /// The terms above the base, sorted. Any of them may have opened, unless its proposer has
    /// proposed again since, so only each start's last is kept.
    pub proposed: Vec<Term>,
}

impl Lattice for Terms {
    fn join(&mut self, other: &Self) {
        if other.electors > self.electors {
            self.electors.clone_from(&other.electors);
        }
        if other.opened() > self.opened() {
            self.base.clone_from(&other.base);
        }
        let mut all = std::mem::take(&mut self.proposed);
        all.extend_from_slice(&other.proposed);
        all.sort_unstable();
        for term in all.into_iter().rev() {
            let is_last = self.proposed.iter().all(|later| later.proposer != term.proposer);
            if is_last && self.opened().is_none_or(|opened| opened.id < term.id) {
                self.proposed.insert(0, term);
            }
        }
    }
}

/// The last word of one node to a panel.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    /// A node that meets a later answer of its own, from before a rollback, writes above it.
    pub revision: u32,
    pub by: StartId,
    /// The highest term that the start knew.
    pub to: Option<TermId>,
    /// The nodes that it concerns.
    pub parties: Vec<NodeId>,
    /// `None` if no term was waiting for it. The answer then only tells of the start.
    pub testimony: Option<Testimony>,
}

/// All that a start knew when it answered.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Testimony {
    pub opened: Option<TermId>,
    pub proposed: Vec<TermId>,
    /// Those of its base, and those of its own ledger.
    pub findings: Shared<Findings>,
}

impl Lattice for Answer {
    fn join(&mut self, other: &Self) {
        let rank = |it: &Self| (it.revision, it.by, it.to, it.testimony.is_none());
        if rank(other).cmp(&rank(self)).then_with(|| digest_of(other).cmp(&digest_of(self))).is_gt()
        {
            *self = other.clone();
        }
    }
}

pub fn majority(seats: usize) -> usize {
    seats / 2 + 1
}

/// How far a member's word can be trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Word {
    /// It has not answered.
    None,
    /// The start that held the seat has answered.
    Sure,
    /// Another start of the node has answered, and its disk may be the one that was lost.
    Later,
    /// It has not answered, and an operator has declared that its disk is gone. A mere retirement
    /// says no such thing: the node may live, and have accepted what a rolled-back member forgot.
    Destroyed,
}

/// Whether answers from these members, each with its number of seats, are enough to end their term.
///
/// They must hold a majority, so that of two rival successors one learns of the other. They must
/// also meet every majority without the one member that may have lost its disk.
pub fn is_settled(members: &[(Word, usize)]) -> bool {
    let seats_of = |word| members.iter().filter(move |it| it.0 == word).map(|&(_, seats)| seats);
    let all: usize = members.iter().map(|&(_, seats)| seats).sum();
    let answered: usize = seats_of(Word::Sure).chain(seats_of(Word::Later)).sum();
    let doubted = seats_of(Word::Later).max().unwrap_or(0);
    let is_enough = answered >= majority(all) && answered - doubted > all - majority(all);
    // A term of three cannot spare a member and doubt another, unless the lost disk is known. In a
    // larger one, a node that was destroyed long ago could pass for the loss that hides another.
    let survivors = seats_of(Word::Sure).chain(seats_of(Word::Later)).count();
    is_enough
        || survivors >= 2
            && survivors + 1 == members.len()
            && seats_of(Word::Destroyed).count() == 1
}

impl Term {
    /// Each start that has a seat, and how many.
    pub fn members(&self) -> impl Iterator<Item = (StartId, usize)> {
        self.seats.chunk_by(|a, b| a == b).map(|seats| (seats[0], seats.len()))
    }

    pub fn start_of(&self, node: NodeId) -> Option<StartId> {
        self.seats.iter().copied().find(|start| start.node == node)
    }

    /// Whether the starts that pass the test hold a majority of its seats.
    pub fn has_majority(&self, test: impl Fn(StartId) -> bool) -> bool {
        self.seats.iter().filter(|&&start| test(start)).count() >= majority(self.seats.len())
    }
}

impl Terms {
    pub fn of(electors: Vec<NodeId>) -> Self {
        Self { electors, ..Self::default() }
    }

    pub fn opened(&self) -> Option<&Term> {
        self.base.as_ref().map(|base| &base.term)
    }

    pub fn highest(&self) -> Option<&Term> {
        self.proposed.last().or(self.opened())
    }

    /// How many terms in a row have been proposed since one is known to have opened.
    pub fn attempts(&self) -> u32 {
        let opened = self.opened().map_or(TermId::FIRST - 1, |term| term.id.number);
        self.proposed.last().map_or(0, |term| term.id.number.saturating_sub(opened))
    }

    /// The terms that are not moot, lowest first.
    pub fn live(&self) -> impl DoubleEndedIterator<Item = &Term> {
        self.opened().into_iter().chain(&self.proposed)
    }

    /// The term in which this start may vote: the highest, if that gives it a seat.
    pub fn seat_of(&self, start: StartId) -> Option<TermId> {
        self.highest().filter(|term| term.seats.contains(&start)).map(|term| term.id)
    }

    /// The nodes that vote now, or the electors if no term is known.
    pub fn voters(&self) -> Vec<NodeId> {
        let members = |term: &Term| term.members().map(|(start, _)| start.node).collect();
        self.highest().map_or_else(|| self.electors.clone(), members)
    }

    /// The nodes whose answers can help the next term to open.
    pub fn parties(&self) -> BTreeSet<NodeId> {
        let starts = self.live().flat_map(|term| term.seats.iter().chain([&term.proposer]));
        let founders = self.electors.iter().copied().filter(|_| self.base.is_none());
        starts.map(|start| start.node).chain(founders).collect()
    }

    /// Whether answers from these starts would settle all terms, given which nodes are destroyed.
    pub fn are_settled_by(
        &self,
        answered: impl Fn(NodeId) -> Option<StartId>,
        is_destroyed: impl Fn(NodeId) -> bool,
    ) -> bool {
        self.are_settled_below(None, &answered, &is_destroyed, &|_| true)
    }

    /// `never_opened` is asked about a proposal whose own start has answered.
    fn are_settled_below(
        &self,
        limit: Option<TermId>,
        answered: &dyn Fn(NodeId) -> Option<StartId>,
        is_destroyed: &dyn Fn(NodeId) -> bool,
        never_opened: &dyn Fn(&Term) -> bool,
    ) -> bool {
        let word = |node, seated: Option<StartId>| match answered(node) {
            Some(start) if Some(start) == seated => Word::Sure,
            Some(_) => Word::Later,
            None if is_destroyed(node) => Word::Destroyed,
            None => Word::None,
        };
        let by_members = |term: &Term| {
            let words = term.members().map(|(start, seats)| (word(start.node, Some(start)), seats));
            is_settled(&Vec::from_iter(words))
        };
        let is_void =
            |term: &Term| answered(term.proposer.node) == Some(term.proposer) && never_opened(term);
        let founders = || Vec::from_iter(self.electors.iter().map(|&node| (word(node, None), 1)));
        let mut lower = self.proposed.iter().filter(|term| limit.is_none_or(|id| term.id < id));
        self.opened().map_or_else(|| is_settled(&founders()), by_members)
            && lower.all(|term| is_void(term) || by_members(term))
    }

    /// What a start tells the proposer of the highest term. `own` are its ledger's findings.
    pub fn testify(&self, mut own: Findings) -> Testimony {
        if let Some(base) = &self.base {
            own.join(&base.findings);
        }
        Testimony {
            opened: self.opened().map(|term| term.id),
            proposed: self.proposed.iter().map(|term| term.id).collect(),
            findings: Shared::new(own),
        }
    }

    /// These terms with a new one above them, and what its proposer must remember to open it.
    ///
    /// `asked` has at most one start of each node, and each must have begun by now.
    pub fn propose(
        &self,
        me: StartId,
        seats: Vec<StartId>,
        asked: impl IntoIterator<Item = StartId>,
        destroyed: Vec<NodeId>,
    ) -> Option<(Self, Candidacy)> {
        let number = self.highest().map_or(Some(TermId::FIRST), |t| t.id.number.checked_add(1))?;
        let digest = digest_of(&me).to_le_bytes();
        let id = TermId { number, proposer: std::array::from_fn(|k| digest[k]) };
        let mut terms = self.clone();
        terms.join(&Self { proposed: vec![Term { id, proposer: me, seats }], ..Self::default() });
        let asked = asked.into_iter().chain([me]).map(|start| (start.node, start)).collect();
        let named = terms.live().map(|term| term.id).collect();
        Some((terms, Candidacy { term: id, named, asked, destroyed }))
    }
}

/// What a start knew when it proposed a term. It is never stored, since no other start can open it.
///
/// Only the starts that it asked count. All of those were alive at one moment, so at most one of
/// them had a lost disk that was not yet repaired. And they answer only for the terms that it
/// named, since a later start could have taken a seat in any other.
#[derive(Clone, Debug, Serialize)]
pub struct Candidacy {
    pub term: TermId,
    pub named: Vec<TermId>,
    pub asked: BTreeMap<NodeId, StartId>,
    pub destroyed: Vec<NodeId>,
}

impl Candidacy {
    /// Whether its term is still the highest, and no lower one has turned up.
    pub fn stands(&self, terms: &Terms) -> bool {
        terms.proposed.last().is_some_and(|term| term.id == self.term)
            && terms.live().all(|term| self.named.contains(&term.id))
    }

    /// The terms with this one open, if these answers are enough. The proposer's own ledger counts
    /// as one more, and `own` gives its findings.
    pub fn open<'a>(
        &self,
        terms: &Terms,
        answers: impl Iterator<Item = &'a Answer>,
        own: impl FnOnce() -> Findings,
    ) -> Option<Terms> {
        let term = terms.proposed.last().filter(|_| self.stands(terms))?;
        let floor = terms.opened().map(|term| term.id);
        let is_named = |id: &TermId| Some(*id) <= floor || self.named.contains(id);
        let counts = |answer: &'a Answer| {
            let told = answer.testimony.as_ref().filter(|_| answer.to == Some(self.term))?;
            let is_asked = self.asked.get(&answer.by.node) == Some(&answer.by);
            (is_asked && told.opened.iter().chain(&told.proposed).all(is_named))
                .then_some((answer.by.node, told))
        };
        let told: BTreeMap<_, _> = answers.filter_map(counts).collect();
        let answered = |node| {
            let has_answered = node == term.proposer.node || told.contains_key(&node);
            self.asked.get(&node).copied().filter(|_| has_answered)
        };
        let never_opened = |lower: &Term| {
            told.get(&lower.proposer.node).is_some_and(|told| told.opened < Some(lower.id))
        };
        let is_destroyed = |node| self.destroyed.contains(&node);
        terms.are_settled_below(Some(self.term), &answered, &is_destroyed, &never_opened).then(
            || {
                let mut findings = own();
                for told in told.values() {
                    findings.join(&told.findings);
                }
                let base = Base { term: term.clone(), findings: terms.testify(findings).findings };
                Terms { base: Some(base), ..Terms::of(terms.electors.clone()) }
            },
        )
    }
}
