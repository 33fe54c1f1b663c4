//! Choosing a plan's witnesses.
//!
//! A plan's id covers its witnesses, so they follow from the plan and the fleet file alone: those
//! that the plan names, or else a default panel. What a node has seen can only make it refuse the plan.
//! The witnesses open a panel's first term, and later terms replace any that are lost.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::seating::{ORDINARY_GAP, Sighting};
use crate::fleet::{Contact, Role, WITNESSES};
use crate::ids::{NodeId, PlanId};
use crate::io::Refusal;
use crate::ledger::terms::{PanelId, Terms};
use crate::node::context::Context;
use crate::node::neighbours::Neighbours;
use crate::plan::Plan;
use crate::time::{Millis, SOL};

pub struct Choice {
    pub witnesses: Vec<NodeId>,
    pub warnings: Vec<String>,
}

/// Chooses witnesses and members, by who is usually in reach.
pub struct Selection<'a> {
    pub cx: &'a Context,
    pub neighbours: &'a Neighbours,
}

impl Selection<'_> {
    pub fn choose_witnesses(&self, plan: &Plan) -> Result<Choice, Refusal> {
        let (witnesses, mut warnings) = (self.first_witnesses(plan)?, Vec::new());
        if !self.can_open_term(&witnesses) {
            let retired = witnesses.iter().filter(|&&node| self.cx.is_retired(node));
            let retired = self.names_of(retired);
            if self.has_word_since_retirements(&self.open_terms(&witnesses)) {
                return Err(Refusal::Invalid(format!(
                    "too many of the plan's first witnesses are retired to accept anything: \
                     {retired:?}; name others at the top of the plan, such as: witnesses = {:?}",
                    self.names_of(&self.nearest()),
                )));
            }
            warnings.push(format!(
                "the witnesses {retired:?} are retired, and this node has not heard whether others \
                 took their seats; if none did, the plan needs a `redo` before anything is accepted"
            ));
        }
        let (are_few, has_outgrown) = (witnesses.len() < WITNESSES, self.has_outgrown(&witnesses));
        if are_few && has_outgrown && !plan.def().witnesses.is_empty() {
            warnings.push(
                "these are the fleet's own first witnesses, which share their votes with the nodes \
                 that were added, and so cannot accept alone; for that, name a set that differs"
                    .into(),
            );
        } else if are_few && !has_outgrown {
            warnings.push(format!(
                "with {} witnesses, losing one can stop results from being accepted; four can lose \
                 any one",
                witnesses.len()
            ));
        }
        warnings.extend(self.warn_of_distance(plan, &witnesses));
        Ok(Choice { witnesses, warnings })
    }

    /// For an urgent plan whose home is a rover, and whose default witnesses are not its team's.
    fn warn_of_distance(&self, plan: &Plan, witnesses: &[NodeId]) -> Option<String> {
        let (fleet, home) = (&self.cx.fleet, plan.def().home().unwrap_or(self.cx.me));
        let team = fleet.team_of(home);
        let mut near = team.clone().or_else(|| (home == self.cx.me).then(|| self.nearest()))?;
        near.retain(|&node| !self.cx.is_retired(node));
        let is_rover = |&node: &NodeId| fleet.role(node) == Role::Rover;
        let is_at_hand = witnesses.iter().filter(|it| near.contains(it)).count() >= WITNESSES - 1;
        let is_derived = plan.def().edition().is_some() || plan.def().revision().is_some();
        let has_choice =
            plan.def().witnesses.is_empty() && !is_derived && near.len() >= WITNESSES - 1;
        (plan.is_urgent() && has_choice && is_rover(&home) && !is_at_hand).then(|| {
            format!(
                "the plan is urgent, but its results will wait for the votes of {:?}, which can be out \
                 of reach for hours; to have them accepted nearby, put this at the top of a plan \
                 before it is submitted: witnesses = {:?}",
                self.names_of(witnesses.iter().filter(|it| !near.contains(it))),
                self.names_of(&near),
            )
        })
    }

    /// The witnesses that a redo of this plan names. Its own stay if they can accept anything.
    pub fn witnesses_of_redo(&self, plan: &Plan) -> Vec<NodeId> {
        let (fleet, named, nears) = (&self.cx.fleet, &plan.def().witnesses, plan.nears());
        if !named.is_empty() && self.can_open_term(&fleet.witnesses_for(named, &nears)) {
            return named.clone();
        }
        // A redo has only some of the tasks, so it may fall to the panel of any of their nodes.
        let one_each = BTreeMap::from_iter(nears.iter().map(|&node| (fleet.place(node), node)));
        let mut panels = one_each.into_values().flat_map(|node| fleet.panels_of(node));
        let are_usable = self.can_open_term(&fleet.own_panel())
            && panels.all(|panel| panel.len() < WITNESSES || self.can_open_term(&panel));
        if are_usable { Vec::new() } else { self.nearest() }
    }

    /// Whether they are the fleet's default, and it has gained enough nodes for a whole panel.
    pub(super) fn has_outgrown(&self, witnesses: &[NodeId]) -> bool {
        self.cx.fleet.nodes.len() >= WITNESSES && witnesses == self.cx.fleet.own_panel()
    }

    pub(super) fn names_of<'n>(&self, nodes: impl IntoIterator<Item = &'n NodeId>) -> Vec<&str> {
        nodes.into_iter().map(|&node| &*self.cx.fleet.node(node).name).collect()
    }

    /// The default panels whose first term this node sees to. A team's rovers see to its panel, and
    /// the landers to any other, unless all of them are lost.
    pub(super) fn own_default_panels(&self) -> Vec<Vec<NodeId>> {
        let (me, fleet) = (self.cx.me, &self.cx.fleet);
        let is_lander = |node| fleet.role(node) == Role::Lander;
        let is_lost = |node| self.cx.is_retired(node) || self.cx.suspects.is_suspect(node);
        let mut panels = fleet.panels_of(me);
        panels.retain(|panel| {
            let is_in_charge = is_lander(me)
                || panel.iter().all(|&node| !is_lander(node) || is_lost(node))
                || fleet.team_with_panel(panel).is_some();
            panel.len() > 1 && fleet.electors(panel).contains(&me) && is_in_charge
        });
        panels
    }

    fn contacts_of(&self, node: NodeId) -> impl Iterator<Item = (NodeId, &Contact)> {
        let contacts =
            self.cx.near_forecast.contacts.iter().filter(move |c| c.a == node || c.b == node);
        contacts
            .filter(|c| c.is_interactive())
            .map(move |c| (if c.a == node { c.b } else { c.a }, c))
    }

    /// Their terms, without those that are only proposed.
    fn open_terms(&self, witnesses: &[NodeId]) -> Terms {
        let base = self.cx.ledger.terms(PanelId::of(witnesses)).and_then(|it| it.base.clone());
        Terms { base, ..Terms::of(self.cx.fleet.electors(witnesses)) }
    }

    /// Whether enough are left of their open term, or else of themselves, to open the next.
    fn can_open_term(&self, witnesses: &[NodeId]) -> bool {
        let terms = self.open_terms(witnesses);
        let is_retired = |node| self.cx.is_retired(node);
        let start = |node| terms.opened().and_then(|term| term.start_of(node));
        let answer = |node| {
            (!is_retired(node)).then(|| start(node).unwrap_or(Sighting::unknown_start(node)))
        };
        !terms.voters().into_iter().any(is_retired)
            || terms.are_settled_by(answer, |node| self.cx.ledger.is_destroyed(node))
    }

    /// Whether so many of a plan's witnesses are retired that no term can vote on it again. Those may
    /// have accepted results that nobody else has heard of, so no others can take their place.
    pub fn has_lost_witnesses(&self, plan: PlanId) -> bool {
        let ledger = &self.cx.ledger;
        let Some(header) = ledger.header(plan).filter(|_| ledger.retired().next().is_some()) else {
            return false;
        };
        let founding = Terms::of(self.cx.fleet.electors(&header.witnesses));
        let terms = ledger.terms_of(plan).map_or(&founding, |terms| &**terms);
        // A member that has restarted counts for less, and no later start makes up for that.
        let answer = |node| {
            let heard = || Some(self.cx.clocks.last_heard(node, self.cx.now)?.0);
            let seated = || terms.opened()?.start_of(node);
            let start = self.cx.sync.start_of(node).or_else(heard).or_else(seated);
            (!self.cx.is_retired(node)).then(|| start.unwrap_or(Sighting::unknown_start(node)))
        };
        !terms.are_settled_by(answer, |node| ledger.is_destroyed(node))
            && self.has_word_since_retirements(terms)
    }

    /// Whether some parties are retired, and all others have been heard of since. Those may have opened
    /// later terms, as the rest were retired one by one. If no other is left, any node near them may have
    /// taken a seat, so it takes word from most of those.
    fn has_word_since_retirements(&self, terms: &Terms) -> bool {
        let (cx, parties) = (self.cx, terms.parties());
        let Some(since) = parties.iter().filter_map(|&it| cx.ledger.retired_at(it)).max() else {
            return false;
        };
        let has_word = |node| self.has_word_of(node, since);
        let is_left = |&it: &NodeId| it != cx.me && !cx.is_retired(it);
        let mut left = parties.iter().copied().filter(is_left).peekable();
        if left.peek().is_some() {
            return left.all(has_word);
        }
        let is_near = |&it: &NodeId| {
            !cx.is_retired(it)
                && !cx.suspects.is_gone(it)
                && !cx.is_far_from(it, parties.iter().copied())
        };
        let (heard, unheard): (Vec<_>, Vec<_>) =
            cx.fleet.ids().filter(is_near).partition(|&it| has_word(it));
        heard.len() > unheard.len()
    }

    /// Whether this node knows what the other knew at that mission time.
    fn has_word_of(&self, node: NodeId, since: Millis) -> bool {
        let (cx, is_linked) = (self.cx, self.cx.sync.start_of(node).is_some());
        let is_fresh = |(_, age)| age <= cx.mission_time().saturating_sub(since);
        is_linked && !cx.sync.is_hearing_out()
            || cx.clocks.last_heard(node, cx.now).is_some_and(is_fresh)
    }

    /// This node and the three that it reaches most reliably, sorted.
    pub(super) fn nearest(&self) -> Vec<NodeId> {
        let mut nodes = self.by_nearness(&self.expected_waits());
        if !self.cx.fleet.is_relay(self.cx.me) {
            nodes.insert(0, self.cx.me);
        }
        nodes.truncate(WITNESSES);
        nodes.sort_unstable();
        nodes
    }

    /// The other nodes. Those of one role tend to be cut off together or not at all, so the wait for
    /// one of this node's role counts as a third. One that is overdue comes last, since a new panel
    /// with a dead witness could not bear another loss before its first term.
    fn by_nearness(&self, waits: &BTreeMap<NodeId, Millis>) -> Vec<NodeId> {
        let mut others: Vec<NodeId> = self
            .cx
            .fleet
            .ids()
            .filter(|&node| node != self.cx.me && !self.cx.is_retired(node))
            .filter(|&node| !self.cx.fleet.is_relay(node))
            .collect();
        others.sort_by_key(|&node| {
            let role = self.cx.fleet.role(node);
            let is_alike = role == self.cx.spec().role;
            let wait = waits.get(&node).map(|wait| wait * if is_alike { 1 } else { 3 });
            let is_unknown = wait.is_none() && !is_alike;
            let is_overdue = self.cx.absences.is_overdue(node);
            (
                is_overdue,
                wait.unwrap_or(Millis::MAX),
                is_unknown,
                Reverse(role),
                node.0.abs_diff(self.cx.me.0),
            )
        });
        others
    }

    /// The nodes that could fill a seat in a term, nearest first.
    pub(super) fn candidates(&self) -> Vec<(NodeId, Sighting)> {
        let mut others = self.by_nearness(&self.expected_waits());
        // A pass may be always on, and a vote still take most of an hour.
        others.sort_by_key(|&node| self.cx.postmark(node).is_some());
        others.into_iter().map(|node| (node, self.sighting(node))).collect()
    }

    /// Rovers that meet each other tend to be cut off together. That suits a rover, which is best
    /// served by its own team. Any other node spreads its seats over teams.
    pub(super) fn share_fate(&self, a: NodeId, b: NodeId) -> bool {
        let is_rover = |node| self.cx.fleet.role(node) == Role::Rover;
        let meets = |node, other| {
            let profile = self.cx.ledger.profile(node);
            profile.is_some_and(|it| it.value.neighbours.iter().any(|&(met, _)| met == other))
        };
        !is_rover(self.cx.me) && is_rover(a) && is_rover(b) && (meets(a, b) || meets(b, a))
    }

    /// The mean wait for each neighbour, by the forecast or else so far. A long silence is added
    /// in full, whatever the forecast says.
    fn expected_waits(&self) -> BTreeMap<NodeId, Millis> {
        let mut waits = self.forecast_waits();
        if waits.is_empty() {
            waits.extend(self.neighbours.contacts.waits(self.cx.now));
        }
        for (&node, wait) in &mut waits {
            *wait += self.cx.clocks.silence(node, self.cx.now).saturating_sub(ORDINARY_GAP);
        }
        waits
    }

    /// Over the next two sols. From a random moment, the mean wait is the sum of the squares of
    /// the gaps over twice the whole span.
    fn forecast_waits(&self) -> BTreeMap<NodeId, Millis> {
        let (from, to) = (self.cx.mission_time(), self.cx.mission_time() + 2 * SOL);
        let mut gaps: BTreeMap<NodeId, (Millis, f64)> = BTreeMap::new();
        for (peer, contact) in
            self.contacts_of(self.cx.me).filter(|(_, c)| c.end > from && c.start < to)
        {
            let (parted, squares) = gaps.entry(peer).or_insert((from, 0.0));
            *squares += (contact.start.saturating_sub(*parted) as f64).powi(2);
            *parted = contact.end.max(*parted);
        }
        let last = gaps.values().map(|(parted, _)| *parted).max().unwrap_or(to).min(to);
        let mean = |(parted, squares): (Millis, f64)| {
            let squares = squares + (last.saturating_sub(parted) as f64).powi(2);
            (squares / (2 * (last - from).max(1)) as f64) as Millis
        };
        gaps.into_iter().map(|(node, gaps)| (node, mean(gaps))).collect()
    }

    pub(super) fn sighting(&self, node: NodeId) -> Sighting {
        let linked =
            if node == self.cx.me { Some(self.cx.start) } else { self.cx.sync.start_of(node) };
        let parted = self
            .neighbours
            .contacts
            .meetings
            .get(&node)
            .map_or(Some(0), |meetings| meetings.parted);
        Sighting {
            role: self.cx.fleet.role(node),
            start: linked.or(self.cx.clocks.last_heard(node, self.cx.now).map(|(start, _)| start)),
            is_linked: linked.is_some(),
            is_mailed: linked.is_none() && self.cx.postmark(node).is_some(),
            unlinked_for: self.cx.now - parted.unwrap_or(self.cx.now),
            silence: if linked.is_some() { 0 } else { self.cx.clocks.silence(node, self.cx.now) },
            is_retired: self.cx.is_retired(node),
            is_destroyed: self.cx.ledger.is_destroyed(node),
            has_answered: false,
            abstains: self.cx.has_hidden_facts(node),
            is_overdue: self.cx.absences.is_overdue(node),
            sleeps: self.cx.fleet.power.of(node).longest_wake().is_some(),
        }
    }
}
