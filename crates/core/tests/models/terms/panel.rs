//! One task and its panel, through changes of term, restarts, lost disks and delays of any length.
//!
//! There is no network. Every fact ever written stays on offer, and a node takes one in only as it
//! acts on it. A node keeps only its own votes, since those of others would just add suspects.

use std::collections::BTreeSet;

use corvid_core::ids::{PlanId, RunId, StartId};
use corvid_core::ledger::findings::{Finding, Findings};
use corvid_core::ledger::runs::{Lattice, Runs, Shared};
use corvid_core::ledger::task::{Marks, Motion, Round, TaskCell, Vote, is_result};
use corvid_core::ledger::terms::{Answer, Base, Candidacy, Term, TermId, Terms, majority};
use corvid_core::ledger::voting::Voter;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde::Serialize;

use crate::explore::{Broken, Model};
use crate::{node, start};

pub const TWO_ACCEPTED: Broken = "two different results can be accepted";
pub const UNFIT_ACCEPTED: Broken =
    "a result that is unconfirmed, or built on a loser, can be accepted";
pub const FAILED_ACCEPTED: Broken = "a task can fail, and be accepted with no retry since";
pub const STUCK: Broken = "no term can open, though all living nodes meet";

const PLAN: PlanId = PlanId([0; 8]);
/// What a vote of disk format 1.3 reads as.
const STORED: TermId = TermId { number: 4, proposer: [0; 6] };

/// The place among the runs of giving up in the first round. That in the second follows.
const GIVING_UP: usize = 100;

/// One run of the task. Each is made on a different node.
#[derive(Clone, Copy, Debug)]
pub enum Made {
    /// An output, from final inputs.
    Sound(char),
    /// An output, from an input that lost.
    OnLoser(char),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    VotesTwice,
    VerifyIgnored,
    GivingUpBindsNobody,
    GivingUpUntold,
    GivesUpDespiteBase,
    GroundingIgnored,
    LaterStartVotes,
    NoPromise,
    CountsBeforeOpening,
    LaterStartIsSure,
    SilenceIsAnAnswer,
    SilenceIsDestruction,
    RetirementIsDestruction,
    NoSuspects,
    ClosedUntold,
    BaseUntold,
    UnopenedSkipped,
    UnaskedStartCounts,
    UnnamedTermCounts,
    LossesOverlap,
    RepairedByAnyBase,
    /// A bare majority of the electors opens a first term, as if no disk could have been lost yet.
    FirstStartIsSure,
    /// The first node takes only the first four for electors.
    ElectorsDiffer,
    HiddenAnswers,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Origin {
    /// The witnesses hold the first term, and every node knows it.
    Open,
    Unfounded,
    /// As that, and a majority of the witnesses voted for the first run before their upgrade.
    Upgraded,
}

#[derive(Clone, Copy, Debug)]
pub struct Panel {
    pub nodes: usize,
    /// The first few nodes, which are the electors.
    pub witnesses: usize,
    pub origin: Origin,
    /// The seats that a proposal may have, by node.
    pub seatings: &'static [&'static [usize]],
    /// The nodes that may propose.
    pub proposers: &'static [usize],
    pub proposals: u8,
    pub restarts: u8,
    pub losses: u8,
    pub kinds_of_loss: &'static [Loss],
    pub runs: &'static [Made],
    pub verify: bool,
    /// Members may give up at any time, in so many rounds. A planner's retry begins the second.
    pub rounds: u32,
    /// Votes go only to the first run, in one term, up to a majority. Further votes would only add
    /// suspects, and the check asks of every later term whether it could accept a rival.
    pub lean: bool,
    /// Also checks that the living can always open a term without an operator.
    pub heals: bool,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Loss {
    Wipe,
    /// It keeps the terms that it knew, and loses its votes.
    OldVotes,
    /// It keeps its votes, and loses the terms since the first.
    OldTerms,
    /// And an operator says so, unless the panel must heal without one.
    Destroy,
    /// An operator retires it, though it lives on. That needs no repair, so it may overlap a loss.
    Retire,
    /// It runs on a spare store until it restarts. Nothing is lost, so that may overlap a loss too.
    Hide,
}

/// Proposals and bases are numbered in the order of writing.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Propose { by: usize, after: Option<usize>, seating: usize },
    Answer { by: usize, to: usize },
    Open { by: usize, after: Option<usize> },
    Vote { by: usize, after: usize, run: usize },
    Accept(usize),
    Retry(usize),
    Restart(usize),
    Lose(usize, Loss),
    Repair { with: usize },
}

#[derive(Clone, Serialize)]
struct Member {
    start: StartId,
    terms: Shared<Terms>,
    cell: Shared<TaskCell>,
    /// With the answers that it will use, sorted by node.
    candidacy: Option<(Candidacy, Vec<Answer>)>,
    is_destroyed: bool,
    is_retired: bool,
    /// What lies in the store that it is not running on.
    hidden: Option<(Shared<Terms>, Shared<TaskCell>)>,
}

#[derive(Clone, Serialize)]
pub struct World {
    members: Vec<Member>,
    /// Each proposer's terms, as they were after each proposal and each opening.
    written: Vec<Shared<Terms>>,
    /// Every vote ever cast, by term, node and run.
    cast: BTreeSet<(TermId, usize, usize)>,
    /// The latest that any node has known.
    round: Round,
    /// The node whose loss is not yet repaired.
    lost: Option<usize>,
    proposals: u8,
    restarts: u8,
    losses: u8,
}

fn run_id(run: usize) -> RunId {
    match run.checked_sub(GIVING_UP) {
        Some(round) => Motion::GiveUp(round as u32).into(),
        None => RunId { start: start(10 + run, 0), attempt: 0 },
    }
}

fn ballot(&(term, voter, run): &(TermId, usize, usize)) -> TaskCell {
    let vote = Vote { voter: node(voter), run: run_id(run), term };
    TaskCell { votes: [vote].into(), ..TaskCell::default() }
}

fn joined<L: Lattice>(mut value: L, other: &L) -> L {
    value.join(other);
    value
}

fn learn<L: Lattice>(known: &mut Shared<L>, fact: &L) {
    *known = Shared::new(joined(L::clone(known), fact));
}

fn finding_in(terms: &Terms) -> Option<&Finding> {
    Some(terms.base.as_ref()?.findings.0.get(&PLAN)?.get(0)?)
}

impl Member {
    fn restart(&mut self) {
        (self.start, self.candidacy) =
            (start(self.start.node.index(), self.start.nonce[0] + 1), None);
        if let Some((terms, cell)) = self.hidden.take() {
            learn(&mut self.terms, &terms);
            learn(&mut self.cell, &cell);
        }
    }
}

impl Panel {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn output(&self, run: usize) -> char {
        let (Made::Sound(output) | Made::OnLoser(output)) = self.runs[run];
        output
    }

    fn is_sound(&self, run: usize) -> bool {
        matches!(self.runs[run], Made::Sound(_))
    }

    fn founding(&self) -> Terms {
        Terms::of((0..self.witnesses).map(node).collect())
    }

    /// All that the nodes with the runs' manifests could publish.
    fn judgements(&self) -> TaskCell {
        let mut cell = TaskCell::default();
        for run in 0..self.runs.len() {
            let is_grounded = self.is_sound(run) || self.has(Flaw::GroundingIgnored);
            let mark = if is_grounded { Marks::GROUNDED } else { Marks::REFUSED };
            cell.join(&TaskCell::run(run_id(run), 0, mark));
            let twin = (0..run).find(|&twin| self.output(twin) == self.output(run));
            cell.same.extend(twin.map(|twin| (run_id(twin), run_id(run))));
        }
        cell
    }

    /// The same with any retry, which frees the most votes.
    fn all_known(&self, world: &World) -> TaskCell {
        joined(self.judgements(), &TaskCell::of_round(world.round))
    }

    /// Each term in which some node could call the task failed, and no retry follows.
    fn failures(&self, world: &World) -> Vec<TermId> {
        let votes = world.cast.iter().filter(|vote| vote.2 >= GIVING_UP);
        let mut terms = self.countable(world);
        terms.retain(|(term, finding)| {
            let counted = votes.clone().filter(|vote| vote.0 == term.id);
            let cell = counted.fold(self.all_known(world), |all, it| joined(all, &ballot(it)));
            let finding = finding.filter(|_| !self.has(Flaw::GivesUpDespiteBase));
            cell.verdict_of_failure(term, finding).is_some()
        });
        terms.into_iter().map(|(term, _)| term.id).collect()
    }

    /// Every term in which votes can be counted, with the finding of its base.
    fn countable<'a>(&self, world: &'a World) -> Vec<(Term, Option<&'a Finding>)> {
        let is_open = |terms: &&Shared<Terms>| {
            terms.proposed.is_empty() || self.has(Flaw::CountsBeforeOpening)
        };
        let term = |terms: &'a Shared<Terms>| Some((terms.highest()?.clone(), finding_in(terms)));
        let seats = (0..self.witnesses).map(|index| start(index, 0)).collect();
        let stored = (Term { id: STORED, proposer: start(0, 0), seats }, None);
        world.written.iter().filter(is_open).filter_map(term).chain([stored]).collect()
    }

    /// Each run that some node could accept from the votes ever cast, with the term.
    fn acceptable(&self, world: &World) -> Vec<(TermId, usize)> {
        let (mut found, judgements) = (Vec::new(), self.all_known(world));
        for (term, finding) in self.countable(world) {
            let cast = || world.cast.iter().filter(|vote| vote.0 == term.id && vote.2 < GIVING_UP);
            for output in BTreeSet::from_iter(cast().map(|vote| self.output(vote.2))) {
                let counted = cast().filter(|vote| self.output(vote.2) == output);
                let cell = counted.fold(judgements.clone(), |all, it| joined(all, &ballot(it)));
                let run = cell.verdict(&term, finding);
                found.extend(run.map(|run| (term.id, run.start.node.index() - 10)));
            }
        }
        found
    }

    fn findings(&self, cell: &TaskCell) -> Findings {
        let mut finding = Finding::of(cell);
        finding.closed &= !self.has(Flaw::ClosedUntold);
        finding.suspects.retain(|_| !self.has(Flaw::NoSuspects));
        finding.suspects.retain(|run| is_result(run) || !self.has(Flaw::GivingUpUntold));
        let found = (finding != Finding::default()).then(|| (PLAN, Runs::single(0..1, finding)));
        Findings(found.into_iter().collect())
    }

    /// The world after this action, if the rules and the bounds allow it.
    pub fn after(&self, world: &World, action: Action) -> Option<World> {
        let (by, heard) = match action {
            Action::Propose { by, after, .. } | Action::Open { by, after } => (by, after),
            Action::Answer { by, to: heard } | Action::Vote { by, after: heard, .. } => {
                (by, Some(heard))
            }
            Action::Accept(by) | Action::Retry(by) | Action::Restart(by) | Action::Lose(by, _) => {
                (by, None)
            }
            Action::Repair { with } => return self.repair(world, world.written.get(with)?),
        };
        let mut me = Some(&world.members[by]).filter(|it| !it.is_destroyed)?.clone();
        let is_for_terms =
            matches!(action, Action::Propose { .. } | Action::Answer { .. } | Action::Open { .. });
        if is_for_terms && me.hidden.is_some() && !self.has(Flaw::HiddenAnswers) {
            return None;
        }
        let fact = heard.and_then(|number| world.written.get(number));
        fact.inspect(|fact| learn(&mut me.terms, fact));
        let mut next = world.clone();
        match action {
            Action::Propose { seating, .. } => self.propose(&mut next, &mut me, seating)?,
            Action::Answer { .. } => self.answer(&mut next, &me, fact?.proposed.last()?)?,
            Action::Open { .. } => self.open(&mut next, &mut me)?,
            Action::Vote { run, .. } => self.vote(&mut next, &mut me, fact?, run)?,
            Action::Accept(_) => {
                let &(_, run) = self.acceptable(world).first()?;
                learn(&mut me.cell, &TaskCell::acceptance(run_id(run)));
            }
            Action::Retry(_) => {
                next.round = Round::default().retried();
                learn(&mut me.cell, &TaskCell::of_round(next.round));
            }
            Action::Restart(_) => {
                next.restarts = next.restarts.checked_sub(1)?;
                me.restart();
            }
            Action::Lose(_, loss) => self.lose(&mut next, &mut me, loss)?,
            Action::Repair { .. } => unreachable!("no one node repairs"),
        }
        // A proposal that can no longer open would only tell equal states apart.
        me.candidacy.take_if(|(candidacy, _)| {
            me.terms.highest().is_none_or(|term| term.id != candidacy.term)
        });
        next.members[by] = me;
        Some(next)
    }

    fn propose(&self, world: &mut World, me: &mut Member, seating: usize) -> Option<()> {
        world.proposals = world.proposals.checked_sub(1)?;
        let seats = self.seatings[seating].iter().map(|&index| world.members[index].start);
        let starts = world.members.iter().map(|member| member.start);
        let is_destroyed = |it: &&Member| {
            it.is_destroyed && !self.heals
                || it.is_retired && self.has(Flaw::RetirementIsDestruction)
                || self.has(Flaw::SilenceIsDestruction)
        };
        let destroyed = world.members.iter().filter(is_destroyed).map(|it| it.start.node).collect();
        let (terms, candidacy) = me.terms.propose(me.start, seats.collect(), starts, destroyed)?;
        (me.terms, me.candidacy) = (Shared::new(terms), Some((candidacy, Vec::new())));
        world.written.push(me.terms.clone());
        Some(())
    }

    fn answer(&self, world: &mut World, me: &Member, term: &Term) -> Option<()> {
        let to = me.terms.highest().filter(|&highest| highest == term && term.proposer != me.start);
        let (candidacy, answers) = world.members[term.proposer.node.index()].candidacy.as_mut()?;
        let mut testimony = me.terms.testify(self.findings(&me.cell));
        if self.has(Flaw::BaseUntold) {
            testimony.findings = Shared::new(self.findings(&me.cell));
        }
        let at = answers.binary_search_by_key(&me.start.node, |answer| answer.by.node).err()?;
        let to = Some(to.filter(|to| to.id == candidacy.term)?.id);
        answers.insert(
            at,
            Answer { by: me.start, to, testimony: Some(testimony), ..Answer::default() },
        );
        Some(())
    }

    fn open(&self, world: &mut World, me: &mut Member) -> Option<()> {
        let ((mut candidacy, mut answers), mut terms) =
            (me.candidacy.take()?, Terms::clone(&me.terms));
        self.weaken(&mut candidacy, &mut answers, &mut terms);
        me.terms = Shared::new(candidacy.open(&terms, answers.iter(), || self.findings(&me.cell))?);
        world.written.push(me.terms.clone());
        Some(())
    }

    /// Bends what the rule for opening is shown, so that it acts as the flawed rule would.
    fn weaken(&self, candidacy: &mut Candidacy, answers: &mut Vec<Answer>, terms: &mut Terms) {
        let told = answers.iter_mut().filter_map(|answer| answer.testimony.as_mut());
        match self.flaw {
            Some(Flaw::UnopenedSkipped) => {
                terms.proposed.retain(|term| term.id >= candidacy.term);
                for told in told {
                    told.proposed.clear();
                }
            }
            Some(Flaw::UnnamedTermCounts) => {
                candidacy.named.extend(terms.live().map(|term| term.id))
            }
            Some(Flaw::UnaskedStartCounts) => {
                candidacy.asked.extend(answers.iter().map(|answer| (answer.by.node, answer.by)));
            }
            Some(Flaw::LaterStartIsSure) => {
                for seat in terms.base.iter_mut().flat_map(|base| &mut base.term.seats) {
                    *seat = candidacy.asked[&seat.node];
                }
            }
            Some(Flaw::FirstStartIsSure) if terms.base.is_none() => {
                let seats = terms.electors.iter().map(|node| candidacy.asked[node]).collect();
                let term = Term { id: STORED, proposer: start(0, 0), seats };
                terms.base = Some(Base { term, findings: Shared::new(Findings::default()) });
                candidacy.named.push(STORED);
            }
            Some(Flaw::ElectorsDiffer) if terms.highest().unwrap().proposer.node == node(0) => {
                terms.electors.truncate(4)
            }
            Some(Flaw::SilenceIsAnAnswer) => {
                let by = candidacy.asked[&node(0)];
                let testimony = Some(Terms::default().testify(Findings::default()));
                answers.insert(
                    0,
                    Answer { by, to: Some(candidacy.term), testimony, ..Answer::default() },
                );
            }
            _ => {}
        }
    }

    fn vote(&self, world: &mut World, me: &mut Member, heard: &Terms, run: usize) -> Option<()> {
        let terms = if self.has(Flaw::NoPromise) { heard } else { &me.terms };
        let seated = terms.highest()?.start_of(me.start.node)?;
        let term =
            terms.seat_of(if self.has(Flaw::LaterStartVotes) { seated } else { me.start })?;
        if self.lean {
            let is_full = world.cast.len() > majority(terms.highest()?.members().count());
            world.cast.first().is_none_or(|first| first.0 == term && !is_full).then_some(())?;
        }
        if run >= GIVING_UP {
            return self.give_up(world, me, term, run);
        }
        let mut saved = TaskCell::run(run_id(run), 0, Marks::SAVED);
        if self.has(Flaw::GivingUpBindsNobody) {
            saved.join(&TaskCell::of_round(me.cell.round().retried()));
        }
        let own = if self.has(Flaw::VotesTwice) { &TaskCell::default() } else { &*me.cell };
        let (voter, view) = (Voter { node: me.start.node, term }, joined(saved, own));
        let verify = self.verify && !self.has(Flaw::VerifyIgnored);
        // It may or may not have heard the judgements, and it need not heed its base.
        let vote = [joined(self.judgements(), &view), view].iter().find_map(|view| {
            view.vote(voter, None, verify).filter(|vote| vote.run == run_id(run))
        })?;
        let cast = (vote.term, me.start.node.index(), run);
        learn(&mut me.cell, &ballot(&cast));
        world.cast.insert(cast).then_some(())
    }

    /// Every member may have seen a dead end, whatever the truth.
    fn give_up(&self, world: &mut World, me: &mut Member, term: TermId, run: usize) -> Option<()> {
        let (seats, seen) = (me.terms.highest()?, Motion::SeeDeadEnd(me.cell.round().number()));
        let mut view = joined(self.judgements(), &me.cell);
        for seat in &seats.seats {
            let vote = Vote { voter: seat.node, run: seen.into(), term };
            view.join(&TaskCell { votes: [vote].into(), ..TaskCell::default() });
        }
        let vote = view.vote_to_give_up(Voter { node: me.start.node, term }, seats, None, true)?;
        assert_eq!(vote.run, run_id(run));
        let cast = (vote.term, me.start.node.index(), run);
        learn(&mut me.cell, &ballot(&cast));
        world.cast.insert(cast).then_some(())
    }

    fn lose(&self, world: &mut World, me: &mut Member, loss: Loss) -> Option<()> {
        world.losses = world.losses.checked_sub(1)?;
        if loss == Loss::Retire {
            return (!std::mem::replace(&mut me.is_retired, true)).then_some(());
        }
        if loss == Loss::Hide {
            me.restart();
            let terms = std::mem::replace(&mut me.terms, Shared::new(self.founding()));
            let cell = std::mem::replace(&mut me.cell, Shared::new(TaskCell::default()));
            me.hidden = Some((terms, cell));
            return Some(());
        }
        let earlier = world.lost.replace(me.start.node.index());
        (earlier.is_none() || self.has(Flaw::LossesOverlap)).then_some(())?;
        me.is_destroyed = loss == Loss::Destroy;
        me.restart();
        if matches!(loss, Loss::Wipe | Loss::OldVotes | Loss::Destroy) {
            me.cell = Shared::new(TaskCell::default());
        }
        match loss {
            Loss::Wipe | Loss::Destroy => me.terms = Shared::new(self.founding()),
            Loss::OldTerms => me.terms = self.initial().members[0].terms.clone(),
            Loss::OldVotes | Loss::Retire | Loss::Hide => {}
        }
        Some(())
    }

    /// A node is repaired once it holds a base above every term that its earlier starts sat in. For
    /// a destroyed node, the others must.
    fn repair(&self, world: &World, with: &Terms) -> Option<World> {
        let index = world.lost.filter(|_| world.losses > 0 && with.proposed.is_empty())?;
        let lost = &world.members[index];
        let is_earlier = |seat: StartId| seat != lost.start || lost.is_destroyed;
        let all = world.written.iter().filter_map(|terms| terms.highest());
        let sat = all.filter(|term| term.start_of(lost.start.node).is_some_and(is_earlier));
        let is_above = sat.map(|term| term.id).max() < Some(with.opened()?.id);
        (is_above || self.has(Flaw::RepairedByAnyBase)).then_some(())?;
        let mut next = World { lost: None, ..world.clone() };
        for member in &mut next.members {
            if !member.is_destroyed && (lost.is_destroyed || member.start == lost.start) {
                learn(&mut member.terms, with);
            }
        }
        Some(next)
    }

    fn actions(&self, world: &World) -> Vec<Action> {
        let written = || 0..world.written.len();
        let mut actions = Vec::from_iter(written().map(|with| Action::Repair { with }));
        for (by, member) in world.members.iter().enumerate() {
            let is_news = |&k: &usize| member.terms.joined(&world.written[k]).is_some();
            for after in written().filter(is_news).map(Some).chain([None]) {
                if world.proposals > 0 && self.proposers.contains(&by) {
                    let seatings = 0..self.seatings.len();
                    actions.extend(seatings.map(|seating| Action::Propose { by, after, seating }));
                }
                if member.candidacy.is_some() {
                    actions.push(Action::Open { by, after });
                }
            }
            for heard in written() {
                let runs = 0..if self.lean { 1 } else { self.runs.len() };
                let round = member.cell.round().number();
                let runs = runs.chain((round < self.rounds).then_some(GIVING_UP + round as usize));
                actions.extend(runs.map(|run| Action::Vote { by, after: heard, run }));
                let is_proposal = !world.written[heard].proposed.is_empty();
                if is_proposal {
                    actions.push(Action::Answer { by, to: heard });
                }
            }
            let may_accept = !member.cell.closed && !member.cell.votes.is_empty();
            if may_accept {
                actions.push(Action::Accept(by));
            }
            let may_retry = member.cell.round().number() + 1 < self.rounds;
            if may_retry {
                actions.push(Action::Retry(by));
            }
            if world.restarts > 0 {
                actions.push(Action::Restart(by));
            }
            let losses = self.kinds_of_loss.iter().filter(|_| world.losses > 0);
            actions.extend(losses.map(|&loss| Action::Lose(by, loss)));
        }
        actions
    }

    /// Whether a term above `floor` would accept this run, if all its members voted for it.
    fn admits(&self, world: &World, floor: TermId, run: usize) -> bool {
        self.countable(world).iter().filter(|(term, _)| term.id > floor).any(|(term, finding)| {
            let votes = term.seats.iter().map(|seat| ballot(&(term.id, seat.node.index(), run)));
            let cell = votes.fold(self.all_known(world), |cell, vote| joined(cell, &vote));
            cell.verdict(term, *finding).is_some()
        })
    }

    fn can_heal(&self, world: &World) -> bool {
        let living = || world.members.iter().filter(|member| !member.is_destroyed);
        let terms = living().fold(Terms::default(), |all, member| joined(all, &member.terms));
        terms.are_settled_by(|of| living().map(|it| it.start).find(|it| it.node == of), |_| false)
    }
}

impl Panel {
    /// One random path, as far as what it breaks. Drawn evenly, faults and proposals would use up
    /// their bounds before any term had opened, so each kind of action has odds of its own.
    pub fn walk(&self, seed: u64) -> (Vec<Action>, Result<(), Broken>) {
        const TRIES: usize = 600;
        let rng = &mut StdRng::seed_from_u64(seed);
        let odds =
            [1.0, 12.0, 12.0, 8.0, 1.0, 0.3, 0.7, 6.0].map(|it| it * rng.random_range(0.2..3.0));
        let kind = |action: &Action| match action {
            Action::Propose { .. } => 0,
            Action::Answer { .. } => 1,
            Action::Open { .. } => 2,
            Action::Vote { .. } => 3,
            Action::Accept(_) | Action::Retry(_) => 4,
            Action::Restart(_) => 5,
            Action::Lose(..) => 6,
            Action::Repair { .. } => 7,
        };
        let (mut world, mut path) = (self.initial(), Vec::new());
        for _ in 0..TRIES {
            let drawn = *[0, 1, 2, 3, 4, 5, 6, 7].choose_weighted(rng, |&it| odds[it]).unwrap();
            let mut actions = self.actions(&world);
            actions.retain(|action| kind(action) == drawn);
            let Some(&action) = actions.choose(rng) else { continue };
            let Some(next) = self.after(&world, action) else { continue };
            world = next;
            path.push(action);
            if let Err(broken) = self.check(&world) {
                return (path, Err(broken));
            }
        }
        (path, Ok(()))
    }
}

impl Model for Panel {
    type State = World;
    type Action = Action;

    fn initial(&self) -> World {
        let mut terms = self.founding();
        if self.origin == Origin::Open {
            let seats = Vec::from_iter(self.seatings[0].iter().map(|&index| start(index, 0)));
            let (proposed, _) = terms.propose(start(0, 0), seats, [], Vec::new()).unwrap();
            let (term, findings) = (proposed.proposed[0].clone(), Shared::new(Findings::default()));
            terms.base = Some(Base { term, findings });
        }
        let terms = Shared::new(terms);
        let voters = if self.origin == Origin::Upgraded { majority(self.witnesses) } else { 0 };
        let cast = BTreeSet::from_iter((0..voters).map(|voter| (STORED, voter, 0)));
        let member = |index| Member {
            start: start(index, 0),
            terms: terms.clone(),
            cell: Shared::new(cast.get(&(STORED, index, 0)).map(ballot).unwrap_or_default()),
            candidacy: None,
            is_destroyed: false,
            is_retired: false,
            hidden: None,
        };
        let members = (0..self.nodes).map(member).collect();
        let written = Vec::from_iter(terms.base.is_some().then_some(terms));
        let &Self { proposals, restarts, losses, .. } = self;
        World {
            members,
            written,
            cast,
            round: Round::default(),
            lost: None,
            proposals,
            restarts,
            losses,
        }
    }

    fn steps(&self, world: &World) -> Vec<(Action, World)> {
        let step = |action| Some((action, self.after(world, action)?));
        self.actions(world).into_iter().filter_map(step).collect()
    }

    fn check(&self, world: &World) -> Result<(), Broken> {
        let (acceptable, runs) = (self.acceptable(world), 0..self.runs.len());
        for &(term, run) in &acceptable {
            let (twins, rivals): (Vec<_>, Vec<_>) =
                runs.clone().partition(|&other| self.output(other) == self.output(run));
            if !self.is_sound(run) || self.verify && twins.len() < 2 {
                return Err(UNFIT_ACCEPTED);
            } else if rivals.contains(&acceptable[0].1)
                || rivals.iter().any(|&rival| self.admits(world, term, rival))
            {
                return Err(TWO_ACCEPTED);
            }
        }
        for term in self.failures(world) {
            if !acceptable.is_empty() || runs.clone().any(|run| self.admits(world, term, run)) {
                return Err(FAILED_ACCEPTED);
            }
        }
        if self.heals && !self.can_heal(world) { Err(STUCK) } else { Ok(()) }
    }
}
