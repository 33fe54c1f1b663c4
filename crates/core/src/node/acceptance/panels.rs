//! Taking part in a panel's terms: answering proposals, making them, and opening one's own.

use std::collections::{BTreeMap, BTreeSet};

use super::AcceptanceMut;
use super::following::Circle;
use super::seating::{Attendance, Choosing, ORDINARY_GAP, Sighting, is_turn_over};
use crate::fleet::{Fleet, Role};
use crate::ids::{NodeId, PlanId, StartId};
use crate::ledger::findings::Findings;
use crate::ledger::runs::{Lattice, Shared};
use crate::ledger::terms::{Answer, Candidacy, PanelId, TermId, Terms};
use crate::ledger::values::next_revision;
use crate::ledger::{Header, Ledger, Shard, ShardKey};
use crate::time::{HOUR, Millis, SECOND, SOL};

/// How long each member leaves the one before it to end a stall, when enough are linked to do so.
const TURN: Millis = 2 * SECOND;
/// Another node's proposal is left alone for a [`TURN`] that doubles with each attempt, up to this
/// often. Otherwise two nodes that cannot see each other would outbid each other for ever.
const MOST_DOUBLINGS: u32 = 11;
/// By letter a round trip can take a day, so there it goes on to this many times the age of the news.
const AGES_A_PAUSE: u64 = 4;
/// Votes wait while a term is changed. So a term that works stays for this many times as long as
/// it took to open.
const LEAST_STAY: u64 = 3;
/// Plans that are submitted by turns at several homes must not each bring a change of term.
const SEASON: Millis = SOL / 2;

#[derive(Debug, Default)]
pub struct Panels {
    all: BTreeMap<PanelId, Panel>,
    /// Those to be reviewed, each with when on the local clock.
    due: BTreeMap<PanelId, Millis>,
    /// See [`Choosing::restless`]. None leaves it, or a term would change just because time had passed.
    restless: BTreeSet<NodeId>,
    /// When to look again for the default panels that this node sees to, on the local clock.
    defaults_due: Millis,
    /// Nothing has happened to a handover since this node last looked at it.
    has_signed: bool,
}

#[derive(Debug, Default)]
struct Panel {
    /// Empty until a plan names them, or they are this node's default panel.
    witnesses: Vec<NodeId>,
    /// Each with its [`SEASON`] and size.
    plans: BTreeMap<PlanId, (Millis, u32)>,
    /// The one whose home should have most seats: the largest of the latest season. Nodes that know
    /// the same plans must agree on it, in whatever order they heard of them.
    foremost: Option<((Millis, u32), PlanId)>,
    /// One of its plans has a home in a team.
    has_team_plans: bool,
    /// The nodes of which an answer is known.
    answered: BTreeSet<NodeId>,
    /// This start's proposal, and when it was made.
    candidacy: Option<(Candidacy, Millis)>,
    /// The answers of the starts that it asked. In the ledger, a node's next start replaces them.
    gathered: BTreeMap<NodeId, Answer>,
    /// The open term, and since when on the local clock it is known here.
    opened: (Option<TermId>, Millis),
    /// The same for the highest term.
    highest: (Option<TermId>, Millis),
    /// How long this start's last term took to open.
    took: Option<Millis>,
    /// Until then, a term that works is left as it is.
    stays_until: Millis,
    /// Since when the members that are linked here could open a term, but not accept in this one.
    stalled_since: Option<Millis>,
    /// Rivals may wait for word that this start votes no more in a term that has ended.
    owes_answer: bool,
}

/// Which start to expect of a node that is out of reach, and has not answered the highest term.
#[derive(Clone, Copy, PartialEq)]
enum Starts {
    /// The one that this term asks or seats, so that late news of another unsettles nothing.
    Named,
    LastHeard,
}

impl Panels {
    fn touch(&mut self, id: PanelId) -> &mut Panel {
        self.due.insert(id, 0);
        self.all.entry(id).or_default()
    }

    fn add(&mut self, witnesses: Vec<NodeId>) -> &mut Panel {
        let panel = self.touch(PanelId::of(&witnesses));
        panel.witnesses = witnesses;
        panel
    }

    pub fn add_plan(&mut self, plan: PlanId, header: &Header, fleet: &Fleet) {
        let id = PanelId::of(&header.witnesses);
        let panel = self.all.entry(id).or_default();
        panel.has_team_plans |= header.homes.iter().any(|&home| fleet.place(home).team.is_some());
        let rank = (header.submitted / SEASON, header.tasks);
        let foremost = match panel.plans.insert(plan, rank) {
            // It turns out to have been submitted earlier elsewhere.
            Some(before) if before != rank => panel.plans.iter().map(|(&it, &by)| (by, it)).max(),
            _ => panel.foremost.max(Some((rank, plan))),
        };
        if foremost != panel.foremost {
            self.add(header.witnesses.clone()).foremost = foremost;
        }
    }

    pub fn ids(&self) -> impl Iterator<Item = PanelId> {
        self.all.keys().copied()
    }
}

impl super::Acceptance {
    /// Only in a fleet that `has_basins` do findings name filed plans.
    pub fn note_filed(&mut self, plan: PlanId, header: &Header, fleet: &Fleet, has_basins: bool) {
        self.panels.add_plan(plan, header, fleet);
        let panel = self.panels.all.entry(PanelId::of(&header.witnesses)).or_default();
        if !has_basins && panel.foremost.is_some_and(|(_, foremost)| foremost != plan) {
            panel.plans.remove(&plan);
        }
    }
}

impl Panel {
    /// Each with its number of tasks.
    fn sized_plans(&self) -> impl Iterator<Item = (PlanId, u32)> {
        self.plans.iter().map(|(&plan, &(_, tasks))| (plan, tasks))
    }

    fn findings(&self, ledger: &Ledger) -> Findings {
        Findings::of(ledger, self.sized_plans())
    }

    fn header<'a>(&self, ledger: &'a Ledger) -> Option<&'a Shared<Header>> {
        ledger.header(self.foremost?.1)
    }

    fn answers<'a>(&'a self, id: PanelId, ledger: &'a Ledger) -> impl Iterator<Item = &'a Answer> {
        self.answered.iter().filter_map(move |&node| self.answer(id, node, ledger))
    }

    fn answer<'a>(&'a self, id: PanelId, node: NodeId, ledger: &'a Ledger) -> Option<&'a Answer> {
        self.gathered.get(&node).or_else(|| ledger.answer(id, node))
    }

    /// Otherwise every start that has answered would have to last until the farthest one has.
    fn gather(&mut self, id: PanelId, ledger: &Ledger) {
        let Some((candidacy, _)) = &self.candidacy else { return self.gathered.clear() };
        self.gathered.retain(|_, answer| answer.to == Some(candidacy.term));
        for (&node, &start) in &candidacy.asked {
            let is_asked = |it: &&Answer| (it.by, it.to) == (start, Some(candidacy.term));
            if let Some(answer) = ledger.answer(id, node).filter(is_asked) {
                self.gathered.entry(node).or_insert_with(|| answer.clone());
            }
        }
    }
}

impl AcceptanceMut<'_> {
    pub fn terms_changed(&mut self, id: PanelId) {
        let owes_answer = self.note_ended_terms(id);
        let panel = self.acceptance.panels.touch(id);
        panel.owes_answer |= owes_answer;
        if !self.cx.has_basins() {
            // One that is taken back joins again.
            let is_filed = |plan| self.cx.ledger.is_filed(ShardKey::Header(plan));
            panel
                .plans
                .retain(|&plan, &mut rank| !is_filed(plan) || panel.foremost == Some((rank, plan)));
        }
        let plans = self.plans.in_memory().map(|(&plan, _)| plan).chain(self.plans.undefined());
        for plan in BTreeSet::from_iter(plans.filter(|plan| panel.plans.contains_key(plan))) {
            if let Some(known) = self.plans.get(&plan).filter(|it| !it.open_batches.is_empty()) {
                self.count_votes(plan, 0..known.header.tasks);
            }
        }
    }

    pub fn answer_heard(&mut self, id: PanelId, by: NodeId) {
        self.acceptance.panels.touch(id).answered.insert(by);
    }

    /// Call when nodes may have come or gone, or have signed a handover.
    pub fn review_all_panels(&mut self) {
        self.acceptance.panels.has_signed = false;
        self.acceptance.panels.due = self.acceptance.panels.all.keys().map(|&id| (id, 0)).collect();
    }

    pub fn join_panel(&mut self, plan: PlanId) {
        if let Some(header) = self.cx.ledger.header(plan) {
            self.acceptance.panels.add_plan(plan, header, &self.cx.fleet);
        }
    }

    /// Every change of the ledger must have been reacted to, or an answer could leave out a plan.
    pub fn review_panels(&mut self) {
        // Only a panel that has a term can replace a lost witness, so this one waits for no plan.
        if self.cx.caught_up() && self.acceptance.panels.defaults_due <= self.cx.now {
            self.acceptance.panels.defaults_due = self.cx.now + HOUR;
            for witnesses in self.selection().own_default_panels() {
                self.acceptance.panels.add(witnesses);
            }
        }
        if self.cx.has_hidden_facts(self.cx.me) {
            return self.acceptance.panels.due.clear();
        }
        if self.cx.caught_up() && !std::mem::replace(&mut self.acceptance.panels.has_signed, true) {
            self.sign_handover();
        }
        let version = self.cx.ledger.version();
        let due = self.acceptance.panels.due.extract_if(.., |_, at| *at <= self.cx.now);
        for id in Vec::from_iter(due.map(|(id, _)| id)) {
            let Some(mut panel) = self.acceptance.panels.all.remove(&id) else { continue };
            self.review_panel(id, &mut panel);
            self.acceptance.panels.all.insert(id, panel);
        }
        // All votes wait for these few facts, so they do not wait for the pace.
        if self.cx.ledger.version() != version {
            self.cx.push_soon();
        }
    }

    /// Call once the changes that a review made have been reacted to.
    pub fn schedule_panels(&mut self) {
        // This node's own step waits for others, so it calls for no review at once.
        for at in self.acceptance.panels.due.values_mut().filter(|at| **at == 0) {
            *at = self.cx.now + TURN;
        }
        if let Some(&next) = self.acceptance.panels.due.values().min() {
            self.cx.wake_at(next);
        }
    }

    fn review_panel(&mut self, id: PanelId, panel: &mut Panel) {
        let founding = || Shared::new(Terms::of(self.cx.fleet.electors(&panel.witnesses)));
        let terms = self.cx.ledger.terms(id).cloned().unwrap_or_else(founding);
        let opened = terms.opened().map(|term| term.id);
        if panel.opened.0 != opened {
            panel.opened = (opened, self.cx.now);
        }
        let highest = terms.highest().map(|term| term.id);
        if panel.highest.0 != highest {
            panel.highest = (highest, self.cx.now);
        }
        panel.candidacy.take_if(|(candidacy, _)| !candidacy.stands(&terms));
        panel.gather(id, &self.cx.ledger);
        self.drop_spent_testimony(id, panel);
        if terms.proposed.is_empty() && std::mem::take(&mut panel.owes_answer) {
            self.write_answer(id, panel, &terms);
        }
        // What an old disk says before its node has met anyone would only unsettle the others.
        if !self.cx.caught_up() || !terms.parties().contains(&self.cx.me) {
            return;
        }
        let witnesses = id.witnesses_among(&terms.electors);
        // A proposer that has lost its signed fleet file must learn of the others before any answer.
        if terms.base.is_none()
            && let electors = self.cx.fleet.electors(witnesses)
            && electors > terms.electors
        {
            let terms = Shard::Terms(Shared::new(Terms::of(electors)));
            return self.cx.ledger.add(ShardKey::Terms(id), terms);
        }
        if let Some((candidacy, since)) = &panel.candidacy
            && let Some(opened) = self.open_term(id, panel, candidacy, &terms)
        {
            // One slow opening may only have waited for a member that was cut off.
            let before =
                panel.took.replace(self.cx.now - since).unwrap_or(ORDINARY_GAP / LEAST_STAY);
            let stay = LEAST_STAY * before.min(self.cx.now - since);
            (panel.stays_until, panel.stalled_since) = (self.cx.now + stay, None);
            return self.cx.ledger.add(ShardKey::Terms(id), Shard::Terms(Shared::new(opened)));
        }
        let has_restarted = |&node: &NodeId| {
            self.cx.clocks.uptimes(node, Millis::MAX, self.cx.now).nth(1).is_some()
        };
        self.acceptance.panels.restless.extend(self.cx.heard_by_letter().filter(has_restarted));
        let foremost = panel.foremost.map(|(_, plan)| plan);
        let circle = self.circle(witnesses, foremost, panel.has_team_plans);
        let attendance = self.attendance(id, panel, &terms, circle.as_ref(), Starts::Named);
        let (proposal, again) =
            self.weigh_proposal(id, panel, &terms, &attendance, circle.as_ref());
        self.acceptance.panels.due.extend(again.map(|at| (id, at)));
        match proposal {
            Some((terms, candidacy)) => {
                panel.candidacy = Some((candidacy, self.cx.now));
                self.cx.ledger.add(ShardKey::Terms(id), Shard::Terms(Shared::new(terms)));
            }
            None => self.answer(id, panel, &terms),
        }
    }

    /// The terms with this start's own open, if it has the answers for that.
    ///
    /// A base does not say which run closed a task, so two nodes must know that. In a small fleet the
    /// order of sending sees to it. In a large one, a node of disk format 1.8 has terms without their plans' tasks.
    fn open_term(
        &self,
        id: PanelId,
        panel: &Panel,
        candidacy: &Candidacy,
        terms: &Terms,
    ) -> Option<Terms> {
        let ledger = &self.cx.ledger;
        if !self.cx.has_basins() {
            let mut opened =
                candidacy.open(terms, panel.answers(id, ledger), || panel.findings(ledger))?;
            if let Some(it) = &mut opened.base {
                it.findings = it.findings.without_filed(ledger);
            }
            return Some(opened);
        }
        let nothing = Findings::default();
        let based = terms.base.as_ref().map_or(&nothing, |base| &base.findings);
        let is_known = |(plan, tasks)| {
            self.plans.get(&plan).is_some_and(|it| it.open_batches.is_empty())
                || based.pieces(plan, tasks).into_iter().all(|(tasks, finding)| {
                    finding.is_some_and(|it| it.closed)
                        || ledger.all_tasks(plan, tasks, |cell| cell.closed)
                })
        };
        let mut answers = Vec::from_iter(panel.answers(id, ledger));
        answers.retain(|answer| {
            answer.to == Some(candidacy.term)
                && answer.testimony.as_ref().is_some_and(|it| it.findings.closed().all(is_known))
        });
        candidacy.open(terms, answers.iter().copied(), || {
            let mut told = based.clone();
            for testimony in answers.iter().flat_map(|answer| &answer.testimony) {
                told.join(&testimony.findings);
            }
            Findings::of_proposer(ledger, panel.sized_plans(), &told)
        })
    }

    /// A term to propose now, if any, and when to look again though nothing has happened.
    fn weigh_proposal(
        &self,
        id: PanelId,
        panel: &mut Panel,
        terms: &Terms,
        attendance: &Attendance,
        circle: Option<&Circle>,
    ) -> (Option<(Terms, Candidacy)>, Option<Millis>) {
        let mailed = terms.parties().into_iter().filter(|&node| self.cx.postmark(node).is_some());
        // The last letter of a node that has since fallen silent says nothing of a round trip.
        let mailed = mailed.filter(|&node| attendance.present(node).is_some());
        let age = mailed.filter_map(|node| self.cx.least_age_of_news(node)).min();
        let by_letter = age.unwrap_or(0).min(SOL / 4) * AGES_A_PAUSE;
        let longest = by_letter.max(TURN << MOST_DOUBLINGS);
        let backoff = longest.min(TURN << terms.attempts().min(2 * MOST_DOUBLINGS));
        let wait = match terms.proposed.last() {
            Some(term) if term.proposer.node != self.cx.me => backoff,
            // Proposals that cross spoil each other. This node's is the higher, so it goes first,
            // once those on their way have arrived.
            Some(_) if panel.candidacy.is_none() && terms.attempts() > 1 => backoff / 4,
            _ => 0,
        };
        // A lower term has opened while this node's proposal was in the post. That side will open another
        // when the proposal comes, so a further one would only cross with it too.
        let is_outrun = panel.candidacy.is_none()
            && panel.opened.1 > panel.highest.1
            && terms.proposed.last().is_some_and(|term| term.proposer == self.cx.start);
        let left_until = panel.highest.1 + if is_outrun { wait.max(by_letter) } else { wait };
        if self.cx.now < left_until {
            panel.stalled_since = None;
            return (None, Some(left_until));
        }
        let turn = attendance.turn_to_end_stall(terms);
        panel.stalled_since = turn.map(|_| panel.stalled_since.unwrap_or(self.cx.now));
        let turn_at = panel.stalled_since.zip(turn).map(|(since, turn)| since + turn * TURN);
        let may_convene =
            attendance.convener(terms) == Some(self.cx.me) && attendance.can_settle(terms);
        let choosing = Choosing {
            quorum: self.cx.habits.quorum,
            homes: panel.header(&self.cx.ledger).map_or(&[], |header| &header.homes),
            circle,
            has_outgrown: self.selection().has_outgrown(&terms.electors),
            term_age: self.cx.now - panel.opened.1,
            restless: &self.acceptance.panels.restless,
            candidates: &|| self.selection().candidates(),
            share_fate: &|a, b| self.selection().share_fate(a, b),
        };
        let seats = || attendance.choose_seats(terms, &choosing);
        let is_called_for = match (&panel.candidacy, terms.highest()) {
            (Some(_), _) if is_turn_over(terms) && !may_convene => false,
            (Some((candidacy, _)), _) => {
                !attendance.can_open(terms, candidacy) && attendance.can_settle(terms)
                    || attendance.has_asked_wrong_starts(terms, candidacy)
            }
            _ if turn_at.is_some_and(|at| at <= self.cx.now) => true,
            _ if !may_convene => false,
            (None, Some(term)) if terms.proposed.is_empty() => {
                attendance.has_restarted_member(term)
                    || self.cx.now >= panel.stays_until && !is_same(&term.seats, &seats())
            }
            _ => true,
        };
        let propose = || {
            // A further attempt would fail as the last did, if it asked the same ended starts.
            let afresh = (!terms.proposed.is_empty())
                .then(|| self.attendance(id, panel, terms, circle, Starts::LastHeard));
            let attendance = afresh.as_ref().unwrap_or(attendance);
            let seats = attendance.choose_seats(terms, &choosing);
            terms.propose(self.cx.start, seats, attendance.starts(), attendance.destroyed())
        };
        let again = [
            turn_at,
            attendance.changes_in().map(|span| self.cx.now + span),
            Some(panel.stays_until),
        ];
        let again = again.into_iter().flatten().filter(|&at| at > self.cx.now).min();
        (is_called_for.then(propose).flatten(), again)
    }

    /// Answers the highest proposal, or else makes this start known if the highest term lacks it.
    fn answer(&mut self, id: PanelId, panel: &Panel, terms: &Terms) {
        let is_known = |seated: StartId| seated == self.cx.start;
        let is_owed = match terms.highest() {
            Some(term) if !terms.proposed.is_empty() => term.proposer != self.cx.start,
            Some(term) => !term.start_of(self.cx.me).is_none_or(is_known),
            None => true,
        };
        if is_owed {
            self.write_answer(id, panel, terms);
        }
    }

    fn write_answer(&mut self, id: PanelId, panel: &Panel, terms: &Terms) {
        let (to, is_asked) = (terms.highest().map(|term| term.id), !terms.proposed.is_empty());
        let last = self.cx.ledger.answer(id, self.cx.me);
        if last.is_some_and(|last| (last.by, last.to) == (self.cx.start, to)) {
            return;
        }
        let mut testimony = is_asked.then(|| terms.testify(panel.findings(&self.cx.ledger)));
        if let Some(told) = testimony.as_mut().filter(|_| !self.cx.has_basins()) {
            told.findings = told.findings.without_filed(&self.cx.ledger);
        }
        let answer = Answer {
            revision: next_revision(last.map(|last| last.revision)),
            by: self.cx.start,
            to,
            parties: terms.parties().into_iter().collect(),
            testimony,
        };
        self.cx.ledger.add(ShardKey::Answer(id, self.cx.me), Shard::Answer(Shared::new(answer)));
    }

    /// Testimony is large, and of no use once the term that asked for it is open or moot.
    fn drop_spent_testimony(&mut self, id: PanelId, panel: &Panel) {
        let (opened, _) = panel.opened;
        let answers = panel.answers(id, &self.cx.ledger);
        let spent = answers.filter(|answer| answer.testimony.is_some() && answer.to <= opened);
        for answer in Vec::from_iter(spent.map(|it| Answer { testimony: None, ..it.clone() })) {
            let key = ShardKey::Answer(id, answer.by.node);
            self.cx.ledger.add(key, Shard::Answer(Shared::new(answer)));
        }
    }

    /// What this node knows of the panel's parties and witnesses.
    fn attendance(
        &self,
        id: PanelId,
        panel: &Panel,
        terms: &Terms,
        circle: Option<&Circle>,
        starts: Starts,
    ) -> Attendance {
        let highest = terms.highest();
        let sight = |node| {
            // A further attempt must ask the latest start.
            let answer = match starts {
                Starts::Named => panel.answer(id, node, &self.cx.ledger),
                Starts::LastHeard => self.cx.ledger.answer(id, node),
            };
            let answered = answer.filter(|it| it.to == highest.map(|term| term.id)).map(|it| it.by);
            let asked = panel
                .candidacy
                .as_ref()
                .and_then(|(candidacy, _)| candidacy.asked.get(&node).copied());
            let mut seen = self.selection().sighting(node);
            seen.has_answered = answered.is_some();
            // A neighbour's start is certain. Of any other, the clocks tell least reliably.
            if starts == Starts::Named && panel.gathered.contains_key(&node) {
                seen.start = answered;
            } else if !seen.is_linked {
                let seated = highest.and_then(|term| term.start_of(node));
                let seated = seated.filter(|&start| start != Sighting::unknown_start(node));
                let heard = seen.start.filter(|_| starts == Starts::LastHeard);
                let known = answered.or(heard).or(asked).or(seated).or(seen.start);
                seen.start = known.or(answer.map(|it| it.by));
            }
            (node, seen)
        };
        let nodes = terms.parties().into_iter().chain(terms.electors.iter().copied());
        let nodes = nodes.chain(circle.iter().flat_map(|circle| circle.nodes.iter().copied()));
        Attendance::new(
            self.cx.me,
            nodes.map(sight).collect(),
            terms,
            self.neighbours.contacts.well_connected,
            if circle.is_some() { Role::Rover } else { Role::Lander },
        )
    }
}

fn is_same(seats: &[StartId], others: &[StartId]) -> bool {
    let sorted = |seats: &[StartId]| {
        let mut seats = seats.to_vec();
        seats.sort_unstable();
        seats
    };
    sorted(seats) == sorted(others)
}
