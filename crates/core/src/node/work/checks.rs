//! Finding a node that computes wrongly, by [checks](crate::ledger::checks).
//!
//! A check needs no token, vote or transfer: a node makes again a result that it stores with its
//! inputs, and throws the output away. It does so for a share of all results, for more while a
//! difference is unexplained, and for all that a faulty node has left in [doubt](doubts).

mod doubts;
mod judging;
mod picking;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use self::doubts::Doubts;
use self::picking::Picking;
use super::WorkMut;
use crate::ids::{Hash, JobId, NodeId, RunId, TaskId};
use crate::ledger::checks::{Card, Outcome, SavedChecks, Variation, Wanted, kind_of};
use crate::ledger::runs::Shared;
use crate::ledger::values::{Latest, next_revision};
use crate::ledger::{Shard, ShardKey};
use crate::plan::Block;
use crate::time::{HOUR, Millis};

/// A card with only agreements to tell is published this often, or after so many while they are wanted.
const CARD_GAP: Millis = 3 * HOUR;
const WANTED_A_CARD: u32 = 16;
/// A result in doubt is left to other nodes after so many runs, if no two of them agree.
const MOST_RUNS: usize = 4;

#[derive(Debug, Default)]
pub struct Checks {
    pub(super) due: VecDeque<Check>,
    pub(super) running: BTreeMap<JobId, Check>,
    /// This node's, ahead of the published one by so many checks.
    card: Card,
    untold: u32,
    is_card_stale: bool,
    /// When it was last published, on the local clock.
    told_at: Millis,
    /// What the cards said when they were last weighed, which may be done again at that time.
    variations: BTreeSet<(String, Variation)>,
    wanted: Vec<Wanted>,
    has_news: bool,
    weigh_at: Millis,
    /// The faulty nodes, each with the local time at which this start learned of it.
    faulty: BTreeMap<NodeId, Millis>,
    picking: Picking,
    doubts: Doubts,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    Routine,
    /// To settle a question, or to earn trust back.
    Inquiry,
    Doubt,
}

#[derive(Clone, Debug)]
pub struct Check {
    pub task: TaskId,
    pub run: RunId,
    pub purpose: Purpose,
    /// Until then, on the local clock, it takes only an idle slot.
    pub patient_until: Millis,
    /// For each output of the process, what the same node gave on the same inputs, if that is known.
    pub expected: Vec<Option<Expected>>,
    /// What its runs gave so far.
    given: Vec<Vec<Hash>>,
}

#[derive(Clone, Copy, Debug)]
pub struct Expected {
    pub task: TaskId,
    pub run: RunId,
    pub print: crate::ledger::posts::Print,
    /// In mission time.
    pub made: Option<Millis>,
}

impl Check {
    fn new((task, run): (TaskId, RunId), purpose: Purpose, patient_until: Millis) -> Self {
        Self { task, run, purpose, patient_until, expected: Vec::new(), given: Vec::new() }
    }

    /// After it has had to give way. It begins anew, since its runs must be close together.
    pub fn put_off(self, now: Millis) -> Self {
        Self::new((self.task, self.run), self.purpose, now + picking::HELPING_PATIENCE)
    }

    /// The outputs that these hashes do, or do not, bear out.
    fn outputs(&self, hashes: &[Hash], agree: bool) -> Vec<Expected> {
        let pairs = self.expected.iter().zip(hashes).filter_map(|(it, &hash)| Some(((*it)?, hash)));
        let fingerprint = crate::ledger::rolls::Fingerprint::of;
        let kept = pairs.filter(|(it, hash)| it.print.bytes.matches(fingerprint(*hash)) == agree);
        kept.map(|(it, _)| it).collect()
    }
}

impl Checks {
    pub fn varies(&self, block: &Block) -> bool {
        !self.variations.is_empty() && {
            let kind = kind_of(block);
            self.variations.iter().any(|(it, _)| *it == kind)
        }
    }

    fn varies_here(&self, kind: &str) -> bool {
        self.variations.contains(&(kind.into(), Variation::Runs(self.card.processor)))
    }

    pub fn is_faulty(&self, node: NodeId) -> bool {
        self.faulty.contains_key(&node)
    }
}

impl WorkMut<'_> {
    pub fn note_processor(&mut self, processor: u32) {
        let checks = &mut self.work.checks;
        if checks.card.processor != processor {
            checks.card = Card { processor, kinds: BTreeMap::new(), ..checks.card };
            checks.is_card_stale = self.cx.ledger.card(self.cx.me).is_some();
        }
    }

    pub fn load_checks(&mut self, SavedChecks { card, due }: &SavedChecks) {
        self.work.checks.card = card.clone();
        self.work.checks.due.extend(due.iter().map(|&it| Check::new(it, Purpose::Routine, 0)));
    }

    /// This node's own comes from its disk, or from before a rollback.
    pub fn card_changed(&mut self, node: NodeId) {
        let (checks, Some(card)) = (&mut self.work.checks, self.cx.ledger.card(node)) else {
            return;
        };
        if node == self.cx.me && !self.cx.has_recovered() {
            checks.card = card.value.clone();
        }
        checks.has_news |=
            !checks.wanted.is_empty() || !checks.variations.is_empty() || card.value.has_differed();
    }

    /// Does what is due, before jobs are started.
    pub(super) fn review_checks(&mut self) {
        let checks = &self.work.checks;
        let is_awaited = checks.untold > 0
            && !checks.wanted.is_empty()
            && (checks.untold >= WANTED_A_CARD || checks.due.len() + checks.running.len() == 0);
        if is_awaited || checks.is_card_stale && checks.told_at + CARD_GAP <= self.cx.now {
            self.publish_card();
        }
        if self.work.checks.has_news && self.cx.is_due(self.work.checks.weigh_at) {
            self.weigh_cards();
        }
        if !self.work.checks.faulty.is_empty() {
            self.review_stand_ins();
            self.review_doubts();
        }
        self.pick_checks();
    }

    /// A node that is never up for long must not begin its count anew each time.
    pub fn save_card(&mut self) {
        if self.work.checks.is_card_stale {
            self.publish_card();
        }
    }

    fn publish_card(&mut self) {
        let (checks, me) = (&mut self.work.checks, self.cx.me);
        checks.card.date(self.cx.mission_time());
        (checks.untold, checks.is_card_stale, checks.told_at) = (0, false, self.cx.now);
        let revision = next_revision(self.cx.ledger.card(me).map(|it| it.revision));
        let card = Latest { revision, value: checks.card.clone() };
        self.cx.ledger.add(ShardKey::Checks(me), Shard::Checks(Shared::new(card)));
    }

    fn kind_of(&self, task: TaskId) -> Option<String> {
        Some(kind_of(self.plans.get(&task.plan)?.plan.block(task.index)))
    }

    pub fn check_differs(&mut self, id: JobId, place: String) {
        if let Some(kind) = self.work.checks.running.get(&id).and_then(|it| self.kind_of(it.task)) {
            self.work.checks.card.sheet(kind, self.cx.mission_time()).describe(place);
        }
    }

    /// Takes what one run of a check gave.
    pub(super) fn check_ran(&mut self, mut check: Check, hashes: Vec<Hash>, is_sure: bool) {
        let Some(kind) = self.kind_of(check.task) else { return };
        let wrong = check.outputs(&hashes, false);
        if !wrong.is_empty() && !is_sure {
            return;
        }
        let (maker, now) = (check.run.start.node, self.cx.mission_time());
        let is_settled = wrong.is_empty() || check.given.contains(&hashes);
        let first_made = wrong.iter().map(|it| it.made.unwrap_or(now)).min();
        match (check.given.len(), first_made) {
            // Without the unsure runs that differ, those that agree would make any kind look steady.
            (0, None) if is_sure => {
                let made = check.expected.iter().flatten().filter_map(|it| it.made).max();
                self.count_check(&kind, maker, Outcome::Agreed(made))
            }
            (1, Some(at)) if is_settled => {
                self.count_check(&kind, maker, Outcome::Contradicted(at))
            }
            (1, _) => self.count_check(&kind, maker, Outcome::Wavered),
            _ => {}
        }
        let most_runs = if check.purpose == Purpose::Doubt { MOST_RUNS } else { 2 };
        if is_settled {
            self.conclude(&kind, &check, &hashes);
        } else if check.given.len() + 1 < most_runs {
            // At once, since a program that reads the clock must not seem to waver.
            check.given.push(hashes);
            self.work.checks.due.push_front(Check { patient_until: 0, ..check });
        }
    }

    fn count_check(&mut self, kind: &str, maker: NodeId, outcome: Outcome) {
        let (me, now) = (self.cx.me, self.cx.mission_time());
        let pardons = self.cx.ledger.trust(maker).verdict.pardons;
        // A node whose wrong bytes are always the same shows nothing by repeating itself.
        let is_proof = maker != me || self.cx.ledger.fault(me).is_none_or(|it| it.wavers);
        let is_excused = self.is_expected_to_differ(kind, maker)
            || outcome != Outcome::Wavered && maker != me && self.work.checks.is_faulty(maker);
        let checks = &mut self.work.checks;
        let sheet = checks.card.sheet(kind.into(), now);
        let is_first = sheet.tallies.is_empty();
        sheet.count((maker, pardons), outcome, now);
        (checks.untold, checks.is_card_stale) = (checks.untold + 1, true);
        let differs = !matches!(outcome, Outcome::Agreed(_)) && !is_excused;
        checks.card.calm = match outcome {
            Outcome::Agreed(_) => checks.card.calm.saturating_add(is_proof.into()),
            _ if differs => 0,
            _ => checks.card.calm,
        };
        // Once a node is known to be faulty, more of the same is no news.
        let is_news = differs && self.cx.ledger.fault(me).is_none_or(|it| !it.wavers);
        if is_news || is_first {
            self.publish_card();
        }
    }

    fn is_expected_to_differ(&self, kind: &str, maker: NodeId) -> bool {
        let checks = &self.work.checks;
        let theirs = self.cx.ledger.card(maker).map(|it| it.value.processor);
        let has = |how| checks.variations.contains(&(kind.into(), how));
        checks.varies_here(kind)
            || has(Variation::Data(maker))
            || theirs.is_some_and(|it| has(Variation::Runs(it)))
            || has(Variation::Processors) && theirs != Some(checks.card.processor)
    }
}
