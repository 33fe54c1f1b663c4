//! Choosing a plan's witnesses.
//!
//! A plan's id covers its witnesses, so they follow from the plan and the fleet file alone: those
//! that the plan names, or else the fleet's standing panel. What a node has seen only makes it advise
//! others, or refuse the plan.
//! The witnesses open a panel's first term, and later terms replace any that are lost.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::seating::{ORDINARY_GAP, Sighting};
use crate::fleet::WITNESSES;
use crate::fleet::{Contact, Role};
use crate::ids::NodeId;
use crate::io::Refusal;
use crate::ledger::terms::{PanelId, Terms};
use crate::node::access::Selection;
use crate::plan::PlanDef;
use crate::time::{HOUR, MINUTE, Millis, SOL};

/// A node that is usually reached within this long counts as at hand.
const AT_HAND: Millis = 15 * MINUTE;
/// Less history than this says little about whom a node usually meets.
const ENOUGH_HISTORY: Millis = HOUR;
/// The nodes that a mission begins with have started by this mission time.
const FIRST_STARTS: Millis = 5 * MINUTE;

pub struct Choice {
    /// Sorted.
    pub witnesses: Vec<NodeId>,
    pub warnings: Vec<String>,
}

fn sorted(mut nodes: Vec<NodeId>) -> Vec<NodeId> {
    nodes.sort_unstable();
    nodes
}

impl Selection<'_> {
    pub fn choose_witnesses(&self, def: &PlanDef) -> Result<Choice, Refusal> {
        let (witnesses, mut warnings) = (self.first_witnesses(&def.witnesses), Vec::new());
        if !self.can_open_term(&witnesses) {
            let retired = witnesses.iter().filter(|&&node| self.cx.is_retired(node));
            return Err(Refusal::Invalid(format!(
                "too many of the plan's first witnesses are retired to accept anything: {:?}; \
                 name others at the top of the plan, such as: witnesses = {:?}",
                self.names_of(retired),
                self.names_of(&self.advised_panel()),
            )));
        }
        if def.witnesses.is_empty()
            && let advised = self.advised_panel()
            && advised != witnesses
        {
            warnings.push(format!(
                "results are accepted only in touch with the fleet's witnesses, {:?}, which may be \
                 far from this node; for its neighbours to accept them alone, put this line at the \
                 top of a plan before it is submitted anywhere: witnesses = {:?}",
                self.names_of(&witnesses),
                self.names_of(&advised),
            ));
        }
        let (are_few, has_outgrown) = (witnesses.len() < WITNESSES, self.has_outgrown(&witnesses));
        if are_few && has_outgrown && !def.witnesses.is_empty() {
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
        Ok(Choice { witnesses, warnings })
    }

    /// The witnesses for the redo of a plan that named these. They stay if they can accept anything.
    pub fn witnesses_of_redo(&self, named: &[NodeId]) -> Vec<NodeId> {
        let mut choices = [named, &[]].into_iter();
        let usable = choices.find(|named| self.can_open_term(&self.first_witnesses(named)));
        usable.map_or_else(|| self.advised_panel(), Vec::from)
    }

    fn first_witnesses(&self, named: &[NodeId]) -> Vec<NodeId> {
        sorted(if named.is_empty() { self.cx.fleet.first_witnesses() } else { named.into() })
    }

    /// Whether they are the fleet's default, and it has gained enough nodes for a whole panel.
    pub(super) fn has_outgrown(&self, witnesses: &[NodeId]) -> bool {
        self.cx.fleet.nodes.len() >= WITNESSES && witnesses == self.first_witnesses(&[])
    }

    fn names_of<'n>(&self, nodes: impl IntoIterator<Item = &'n NodeId>) -> Vec<&str> {
        nodes.into_iter().map(|&node| &*self.cx.fleet.node(node).name).collect()
    }

    /// The witnesses that would serve a plan of this node's best, sorted: a standing panel, the
    /// fleet's or its basin's, unless that would leave the plan waiting on nodes that it rarely reaches.
    fn advised_panel(&self) -> Vec<NodeId> {
        let waits = self.expected_waits();
        let standing = self.standing_panel(&waits);
        let standing = standing.filter(|it| self.can_open_term(it) && self.can_rely_on(it, &waits));
        sorted(standing.or_else(|| self.own_panel(&waits)).unwrap_or_else(|| self.nearest(&waits)))
    }

    /// The standing panels, each sorted, of which this node is a witness. In a fleet with landers
    /// those see to them, which spares every rover a search of the forecast.
    pub(super) fn own_standing_panels(&self) -> Vec<Vec<NodeId>> {
        if !self.is_lander(self.cx.me) && self.cx.fleet.ids().any(|node| self.is_lander(node)) {
            return Vec::new();
        }
        let panels = self
            .standing_panel(&BTreeMap::new())
            .into_iter()
            .chain([self.cx.fleet.first_witnesses()]);
        let own = panels.filter(|panel| panel.len() > 1 && panel.contains(&self.cx.me));
        let mut own: Vec<_> = own.map(sorted).collect();
        own.dedup();
        own
    }

    /// More landers than one panel takes serve several basins, and the first may be far from here.
    fn standing_panel(&self, waits: &BTreeMap<NodeId, Millis>) -> Option<Vec<NodeId>> {
        let landers: Vec<_> = self.cx.fleet.ids().filter(|&node| self.is_lander(node)).collect();
        if landers.iter().filter(|lander| lander.index() < self.cx.fleet.founders).count()
            <= WITNESSES
        {
            return Some(self.cx.fleet.first_witnesses());
        }
        let wait = |&lander: &NodeId| {
            if lander == self.cx.me { Some(0) } else { waits.get(&lander).copied() }
        };
        let (_, nearest) = landers.iter().filter_map(|node| Some((wait(node)?, *node))).min()?;
        self.basin_panel(nearest)
    }

    /// The same on every node of a basin that has the same forecast: the first of the landers that
    /// are mostly linked to this one, and those that it spends the most time with.
    fn basin_panel(&self, lander: NodeId) -> Option<Vec<NodeId>> {
        let contacts = &self.cx.forecast.contacts;
        let span = contacts.iter().map(|c| c.end).max()?.saturating_sub(contacts.first()?.start);
        let linked = |&(node, time): &(NodeId, Millis)| self.is_lander(node) && time > span / 2;
        let basin = self.time_with(lander).into_iter().filter(linked).map(|(node, _)| node);
        let first = basin.fold(lander, NodeId::min);
        let mut others = Vec::from_iter(self.time_with(first));
        others.sort_by_key(|other| (!linked(other), Reverse(other.1)));
        let panel = [first].into_iter().chain(others.into_iter().map(|(node, _)| node));
        let panel: Vec<_> = panel.take(WITNESSES).collect();
        (panel.len() == WITNESSES).then_some(panel)
    }

    /// Over the whole forecast, so that the answer does not depend on when it is asked.
    fn time_with(&self, node: NodeId) -> BTreeMap<NodeId, Millis> {
        let mut times = BTreeMap::new();
        for (peer, contact) in self.contacts_of(node) {
            *times.entry(peer).or_default() += contact.end.saturating_sub(contact.start);
        }
        times
    }

    fn contacts_of(&self, node: NodeId) -> impl Iterator<Item = (NodeId, &Contact)> {
        let contacts = self.cx.forecast.contacts.iter().filter(move |c| c.a == node || c.b == node);
        contacts.filter(|c| !c.is_too_far()).map(move |c| (if c.a == node { c.b } else { c.a }, c))
    }

    fn is_lander(&self, node: NodeId) -> bool {
        self.cx.fleet.role(node) == Role::Lander
    }

    /// Whether enough are left of their open term, or else of themselves, to open the next.
    fn can_open_term(&self, witnesses: &[NodeId]) -> bool {
        let witnesses = sorted(witnesses.into());
        let base = self.cx.ledger.terms(PanelId::of(&witnesses)).and_then(|it| it.base.clone());
        let terms = Terms { base, ..Terms::of(witnesses) };
        let is_retired = |node| self.cx.is_retired(node);
        let start = |node| terms.opened().and_then(|term| term.start_of(node));
        let answer = |node| {
            (!is_retired(node)).then(|| start(node).unwrap_or(Sighting::unknown_start(node)))
        };
        !terms.voters().into_iter().any(is_retired) || terms.are_settled_by(answer, is_retired)
    }

    /// Who votes for these witnesses now, if they have opened a term.
    fn voters_of(&self, witnesses: &[NodeId]) -> Option<Vec<NodeId>> {
        let terms = self.cx.ledger.terms(PanelId::of(&sorted(witnesses.into())))?;
        terms.opened().map(|_| terms.voters())
    }

    fn can_rely_on(&self, witnesses: &[NodeId], waits: &BTreeMap<NodeId, Millis>) -> bool {
        let opened = self.voters_of(witnesses);
        let voters = opened.as_deref().unwrap_or(witnesses);
        let most_are = |test: &dyn Fn(NodeId) -> bool| {
            voters.iter().filter(|&&node| test(node)).count() > voters.len() / 2
        };
        let is_at_hand =
            |node| node == self.cx.me || waits.get(&node).is_some_and(|&w| w <= AT_HAND);
        let is_rover = |node| self.cx.fleet.role(node) == Role::Rover;
        if !most_are(&|node| {
            self.cx.clocks.silence(node, self.cx.now) < self.cx.fleet.silence.max(SOL)
        }) {
            return false;
        }
        // Landers are not cut off, and a term follows them, so it is enough to reach one.
        let anchored = (opened.is_some() || most_are(&|node| self.is_lander(node)))
            && witnesses.iter().any(|&node| self.is_lander(node) && is_at_hand(node));
        let is_heard = |node| {
            self.cx.clocks.last_heard(node, self.cx.now).is_some_and(|(_, age)| age < ORDINARY_GAP)
        };
        // A rover that began with the mission and knows nothing of the panel trusts its team, if
        // the fleet has room for teams. One that started later may only have lost its disk.
        let is_first_start = self.cx.mission_time() < self.cx.now + FIRST_STARTS;
        let is_unaware =
            is_rover(self.cx.me) && is_first_start && opened.is_none() && !most_are(&is_heard);
        let has_teams = self.cx.fleet.ids().filter(|&node| is_rover(node)).count() >= 2 * WITNESSES;
        let is_blind = waits.len() < 2 && !(is_unaware && has_teams);
        let is_new = self.cx.now < ENOUGH_HISTORY && self.cx.forecast.contacts.is_empty();
        anchored || is_blind || is_new && !is_unaware || most_are(&is_at_hand)
    }

    /// A panel of this node's that has a term already. Its other witnesses choose it too.
    fn own_panel(&self, waits: &BTreeMap<NodeId, Millis>) -> Option<Vec<NodeId>> {
        let nearest = self.nearest(waits);
        let all = self.acceptance.panels.ids().filter_map(|panel| self.cx.ledger.terms(panel));
        let mut own =
            all.filter(|it| it.witnesses.len() == WITNESSES && it.witnesses.contains(&self.cx.me));
        let is_near = |witnesses: &[NodeId]| {
            let near = witnesses.iter().filter(|node| nearest.contains(node)).count();
            near > WITNESSES / 2
        };
        let found = own.find(|terms| terms.opened().is_some() && is_near(&terms.witnesses))?;
        Some(found.witnesses.clone())
    }

    /// This node and the three that it reaches most reliably.
    fn nearest(&self, waits: &BTreeMap<NodeId, Millis>) -> Vec<NodeId> {
        self.by_nearness(waits).into_iter().take(WITNESSES - 1).chain([self.cx.me]).collect()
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
        let others = self.by_nearness(&self.expected_waits());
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
            waits.extend(self.transport.contacts().waits(self.cx.now));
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
            .transport
            .contacts()
            .meetings
            .get(&node)
            .map_or(Some(0), |meetings| meetings.parted);
        Sighting {
            role: self.cx.fleet.role(node),
            start: linked.or(self.cx.clocks.last_heard(node, self.cx.now).map(|(start, _)| start)),
            is_linked: linked.is_some(),
            unlinked_for: self.cx.now - parted.unwrap_or(self.cx.now),
            silence: if linked.is_some() { 0 } else { self.cx.clocks.silence(node, self.cx.now) },
            is_retired: self.cx.is_retired(node),
            has_answered: false,
        }
    }
}
