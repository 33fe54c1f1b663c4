//! Where a team's panel should have its seats.
//!
//! A plan that is near a team can be submitted by the team or at a lander, and is one plan either
//! way. So the seats follow its home, by an ordinary change of term. No promise rests on this.

use super::AcceptanceMut;
use super::seating::{LEAST_MEMBERS, ORDINARY_GAP};
use crate::fleet::Role;
use crate::ids::{NodeId, PlanId};
use crate::ledger::BatchId;
use crate::node::directory::due;

/// The nodes that take seats before any others.
pub struct Circle {
    pub nodes: Vec<NodeId>,
    /// How many members the term should have.
    pub size: usize,
    /// Those that keep their seats through an ordinary gap. With outsiders in their place, the team could
    /// open no term in its next cut.
    pub awaited: Vec<NodeId>,
}

impl AcceptanceMut<'_> {
    /// For the panel of a team, and for one of four or more rovers of a team that a plan names.
    ///
    /// `plan` is the panel's foremost. A team that `submits` plans itself gets its seats back
    /// once another's plan is no longer under way, since it may be cut off before its next.
    pub(super) fn circle(
        &self,
        witnesses: &[NodeId],
        plan: Option<PlanId>,
        submits: bool,
    ) -> Option<Circle> {
        let most = self.cx.habits.quorum.deputies + 1;
        // A small team can do without one outsider even after a restart, and with it bears more
        // losses. In a larger one, an outsider's seat would only slow the vote.
        let of_team = |team: Vec<NodeId>| {
            let mut nodes =
                Vec::from_iter(team.iter().copied().filter(|&it| !self.cx.is_retired(it)));
            let is_awaited = |&node: &NodeId| !self.cx.absences.is_overdue(node);
            let awaited = Vec::from_iter(nodes.iter().copied().filter(is_awaited));
            if nodes.len() <= LEAST_MEMBERS {
                let mut around = self.cx.fleet.panel_around(team[0]);
                around.sort_by_key(|&node| self.cx.fleet.role(node) != Role::Lander);
                nodes.extend(around.into_iter().find(|node| !team.contains(node)));
            }
            let size = awaited.len() + usize::from(awaited.len() <= LEAST_MEMBERS);
            Circle { size: size.max(LEAST_MEMBERS).min(most), nodes, awaited }
        };
        let Some(team) = self.cx.fleet.team_with_panel(witnesses) else {
            let is_team = (LEAST_MEMBERS..=most).contains(&witnesses.len())
                && self.cx.fleet.are_of_one_team(witnesses)
                && witnesses.is_sorted()
                && witnesses != self.cx.fleet.own_panel();
            return is_team.then(|| of_team(witnesses.into()));
        };
        let followed = plan.filter(|&plan| !submits || self.is_under_way(plan));
        for home in followed.into_iter().flat_map(|plan| self.homes_by_precedence(plan)) {
            if let Some(its_team) = self.cx.fleet.team_of(home) {
                return Some(of_team(its_team));
            }
            let seen = self.selection().sighting(home);
            if !seen.is_retired && seen.start.is_some() && seen.silence < ORDINARY_GAP {
                let nodes = [home].into_iter().chain(self.cx.fleet.panel_around(home)).collect();
                return Some(Circle { nodes, size: most, awaited: Vec::new() });
            }
        }
        Some(of_team(team))
    }

    /// Whether a task of it can still be accepted on time. One that is stuck behind a failure, or
    /// lacks an input, stays open for ever, so only its deadline tells.
    fn is_under_way(&self, plan: PlanId) -> bool {
        let Some(known) = self.plans.get(&plan) else { return false };
        let now = self.cx.mission_time();
        let batches = known.open_batches.iter().map(|&number| BatchId { plan, number }.tasks());
        let mut cells = batches.flat_map(|tasks| {
            self.cx.ledger.tasks(plan, tasks.start..tasks.end.min(known.header.tasks))
        });
        cells.any(|(tasks, cell)| {
            let is_ahead = |(_, block)| due(&known.header, block, Some(cell)) >= now;
            !(cell.is_over() || cell.is_given_up() || cell.cancelled())
                && known.plan.by_block(tasks).any(is_ahead)
        })
    }

    fn homes_by_precedence(&self, plan: PlanId) -> Vec<NodeId> {
        let (ledger, fleet) = (&self.cx.ledger, &self.cx.fleet);
        ledger.header(plan).map_or_else(Vec::new, |it| ledger.takeovers(plan).precedence(it, fleet))
    }
}
