//! Acting on what the cards say: verdicts, pardons and an operator's rulings.

use std::collections::BTreeSet;

use super::{Check, Checks, Purpose};
use crate::ids::{Hash, NodeId};
use crate::io::{Notice, Refusal};
use crate::ledger::checks::{Evidence, LOOK_BACK};
use crate::ledger::task::TaskCell;
use crate::ledger::trust::{Fault, Ruling, Verdict};
use crate::node::work::WorkMut;
use crate::time::{HOUR, Millis};

/// So many checks in a row must agree before a faulty node is trusted again. One that still spoils 3%
/// of its runs gets that far once in 9,000 times.
const PROBATION: u16 = 300;
/// The cards are weighed again no sooner than this for each node of the fleet.
const WEIGHING_GAP: Millis = 100;
/// A faulty node leaves its work to the nodes of which it has word that is no older.
const STAND_IN_SILENCE: Millis = HOUR;

impl Checks {
    pub(super) fn has_served_probation(&self) -> bool {
        self.card.is_faulty && self.card.calm >= PROBATION
    }
}

impl WorkMut<'_> {
    pub fn rule(&mut self, node: NodeId, ruling: Ruling) -> Result<(), Refusal> {
        if !self.cx.fleet.contains(node) {
            return Err(Refusal::Invalid(format!("the fleet has no node number {}", node.0)));
        }
        let trust = self.cx.ledger.trust(node).overruled(ruling, self.cx.mission_time());
        if ruling == Ruling::Trusted {
            self.pardon(node);
        }
        self.cx.ledger.add_trust(node, trust);
        self.cx.push_soon();
        Ok(())
    }

    fn give_verdict(&mut self, node: NodeId, verdict: Verdict) {
        self.cx.ledger.add_trust(node, verdict.into());
    }

    fn pardon(&mut self, node: NodeId) {
        let pardons = self.cx.ledger.trust(node).verdict.pardons.saturating_add(1);
        self.give_verdict(node, Verdict { pardons, fault: None });
    }

    pub fn trust_changed(&mut self, node: NodeId) {
        let (trust, checks) = (self.cx.ledger.trust(node), &mut self.work.checks);
        let (is_faulty, was_faulty) = (trust.fault().is_some(), checks.is_faulty(node));
        checks.has_news = true;
        if is_faulty {
            checks.faulty.insert(node);
        } else {
            checks.faulty.remove(&node);
            checks.due.retain(|it| it.purpose != Purpose::Doubt || it.run.start.node != node);
        }
        self.redoubt_all();
        if is_faulty == was_faulty {
            return;
        }
        self.cx.push_soon();
        if node == self.cx.me {
            self.review_stand_ins();
        }
    }

    pub(super) fn weigh_cards(&mut self) {
        self.follow_own_verdict();
        let (me, now) = (self.cx.me, self.cx.mission_time());
        let evidence = Evidence::new(&self.cx.ledger, &self.cx.fleet, now);
        let variations = BTreeSet::from_iter(evidence.variations().map(|(k, how)| (k.into(), how)));
        let (faults, wanted) = (Vec::from_iter(evidence.faults(now)), evidence.wanted_of(me));
        let cleared = evidence.wrongly_blamed();
        for (node, fault) in faults {
            let known = self.cx.ledger.trust(node).verdict;
            if known.fault.is_none() {
                self.cx.notice(Notice::Faulty(node));
            }
            self.give_verdict(node, Verdict { fault: Some(fault), ..known });
        }
        for node in cleared {
            self.pardon(node);
            self.cx.notice(Notice::Trusted(node));
        }
        let checks = &mut self.work.checks;
        let is_new = |kind: &&String| checks.variations.iter().all(|(it, _)| it != *kind);
        for kind in BTreeSet::from_iter(variations.iter().map(|(kind, _)| kind).filter(is_new)) {
            self.cx.notice(Notice::Varies(kind.clone()));
        }
        for it in &wanted {
            let sheet = checks.card.sheet(it.kind.clone(), now);
            if sheet.from < it.from && !sheet.has_differed() {
                sheet.count_from(it.from);
            }
        }
        checks.due.retain(|it| {
            it.purpose != Purpose::Inquiry || !wanted.is_empty() || checks.card.is_faulty
        });
        if wanted.iter().any(|it| !checks.wanted.contains(it)) {
            checks.picking.look_soon();
        }
        // A suspect must hear whether it has likes.
        let is_awaited = !wanted.is_empty() && self.cx.ledger.card(me).is_none();
        (checks.variations, checks.wanted, checks.has_news) = (variations, wanted, false);
        checks.weigh_at = self.cx.now + WEIGHING_GAP * self.cx.fleet.nodes.len() as u64;
        if is_awaited {
            self.publish_card();
        }
    }

    fn follow_own_verdict(&mut self) {
        let Verdict { pardons, fault } = self.cx.ledger.trust(self.cx.me).verdict;
        let card = &mut self.work.checks.card;
        if card.pardons != pardons {
            card.pardons = pardons;
            self.begin_record();
        } else if card.is_faulty == fault.is_some() {
            return;
        }
        let card = &mut self.work.checks.card;
        (card.is_faulty, card.calm) = (fault.is_some(), 0);
        self.work.checks.picking.look_soon();
        self.publish_card();
    }

    /// Call when it is served, and none of this node's results is in doubt.
    pub(super) fn end_probation(&mut self) {
        let (card, me) = (&self.work.checks.card, self.cx.me);
        let trust = self.cx.ledger.trust(me);
        if (card.pardons, trust.ruling()) == (trust.verdict.pardons, Ruling::Judged) {
            self.pardon(me);
            self.cx.notice(Notice::Trusted(me));
        }
    }

    pub(super) fn review_stand_ins(&mut self) {
        let (cx, checks) = (&*self.cx, &self.work.checks);
        if !checks.is_faulty(cx.me) && self.slots.stand_ins.is_empty() {
            return;
        }
        let is_near = |node| {
            self.neighbours.peers.contains_key(&node)
                || cx.age_of_news(node, cx.now).is_some_and(|age| age < STAND_IN_SILENCE)
        };
        let may_stand_in = |&node: &NodeId| {
            checks.is_faulty(cx.me)
                && !checks.is_faulty(node)
                && !cx.is_retired(node)
                && is_near(node)
        };
        let nodes = Vec::from_iter(cx.fleet.ids().filter(may_stand_in));
        if nodes != self.slots.stand_ins {
            self.slots.stand_ins = nodes;
            self.review_all_duties();
        }
    }

    /// Whether this node's checks may flag that one's results. One that wavers can find its own mistakes.
    pub(super) fn may_judge(&self, maker: NodeId) -> bool {
        self.cx.ledger.fault(self.cx.me).is_none_or(|it| it.wavers && maker == self.cx.me)
    }

    /// Takes a check that has given these hashes twice, or the expected ones.
    pub(super) fn conclude(&mut self, kind: &str, check: &Check, hashes: &[Hash]) {
        let (me, maker, now) = (self.cx.me, check.run.start.node, self.cx.mission_time());
        let (fault, wrong) = (self.cx.ledger.fault(maker), check.outputs(hashes, false));
        if !self.may_judge(maker) {
            return;
        }
        // A faulty node may repeat its mistake, so it bears nothing out.
        let vouches = fault.is_some() && !self.work.checks.is_faulty(me);
        for it in check.outputs(hashes, true).into_iter().filter(|_| vouches) {
            self.cx.ledger.add_to_task(it.task, TaskCell::reproduction(it.run));
        }
        if wrong.is_empty() || self.is_expected_to_differ(kind, maker) {
            return;
        }
        // A flag would have an open task of a varying kind run until it fails.
        let is_the_makers_doing = fault.is_some() || {
            let evidence = Evidence::new(&self.cx.ledger, &self.cx.fleet, now);
            evidence.are_alike(me, maker) && evidence.is_steady(kind, maker)
        };
        for it in wrong.into_iter().filter(|_| is_the_makers_doing) {
            // Another release may rightly have given other bytes, but then nothing can bear them out.
            let is_evidence = self.is_evidence(it.task, it.run, it.made);
            if is_evidence || self.lookup().doubt(it.task).is_some() {
                self.cx.flag(it.task);
            }
            let verdict = self.cx.ledger.trust(maker).verdict;
            if let Some((fault, made)) = verdict.fault.zip(it.made).filter(|_| is_evidence) {
                let fault = Some(Fault { since: made.saturating_sub(LOOK_BACK), ..fault });
                self.give_verdict(maker, Verdict { fault, ..verdict });
            }
        }
    }
}
