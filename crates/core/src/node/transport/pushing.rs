//! When the ledger's changes go to which peers.
//!
//! Short tasks quicken the pushes, since each result waits for several. But every fact crosses every
//! link, and a *bystander*, a rover that is neither a home nor a witness, holds no result up. So while
//! changes pour in, bystanders get them in batches, in which a task's facts are one and neighbours join up.

use super::TransportMut;
use super::peers::sender;
use crate::fleet::Role;
use crate::ids::NodeId;
use crate::time::{Millis, SECOND};

/// How long bystanders wait after a push, for each change that was in it.
const REST_A_CHANGE: Millis = 1;
/// Well within the margin of a claim, so that none is made for want of news.
const LONGEST_REST: Millis = SECOND;

#[derive(Default)]
pub struct Rest {
    bystanders: Vec<NodeId>,
    until: Millis,
}

impl TransportMut<'_> {
    pub fn push_in_time(&mut self) {
        if self.cx.sync.has_unsent()
            && self.cx.is_due(self.cx.pace.push.ready_at(self.agenda.is_busy()))
        {
            self.cx.pace.push.spend(self.cx.now);
            self.push_also_to(None);
        }
        if self.cx.sync.has_skipped() && self.cx.is_due(self.transport.rest.until) {
            self.push();
        }
    }

    /// Sends the ledger's changes to every peer. All must have been reacted to.
    pub fn push(&mut self) {
        let rest = (self.cx.sync.unsent_changes() as Millis * REST_A_CHANGE).min(LONGEST_REST);
        self.cx.sync.push(&self.cx.ledger, &[], &mut sender(&mut self.cx.step.effects));
        self.transport.rest = match rest > self.cx.pace.tempo() {
            true => Rest { bystanders: self.bystanders(), until: self.cx.now + rest },
            false => Rest::default(),
        };
    }

    /// The same, but for the other bystanders, if their turn has not come.
    pub fn push_also_to(&mut self, peer: Option<NodeId>) {
        let Rest { bystanders, until } = &self.transport.rest;
        if *until <= self.cx.now {
            return self.push();
        }
        let skipped = Vec::from_iter(bystanders.iter().copied().filter(|&it| Some(it) != peer));
        self.cx.sync.push(&self.cx.ledger, &skipped, &mut sender(&mut self.cx.step.effects));
    }

    fn bystanders(&self) -> Vec<NodeId> {
        let peers = self.neighbours.peers.keys().copied();
        let mut rovers = Vec::from_iter(peers.filter(|&it| self.cx.fleet.role(it) == Role::Rover));
        if self.cx.spec().role == Role::Rover && rovers.len() == self.neighbours.peers.len() {
            // With no lander in reach, votes go by way of rovers.
            return Vec::new();
        }
        for (plan, known) in self.plans.open() {
            let voters = self.cx.ledger.voters(plan);
            rovers.retain(|it| !voters.contains(it) && !known.header.homes.contains(it));
        }
        rovers
    }
}
