//! Finding a node that computes wrongly, by [checks](crate::ledger::checks).
//!
//! A check needs no token, vote or transfer: a node makes again a result that it stores with its
//! inputs, and throws the output away. It does so for a share of all results, for more while a
//! difference is unexplained, and for all that a faulty node has left in [doubt](doubts).

mod doubts;
mod judging;
mod overdue;
mod picking;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use self::doubts::Doubts;
use self::picking::Picking;
use super::WorkMut;
use crate::ids::{Hash, JobId, NodeId, RunId, TaskId};
use crate::io::Write;
use crate::ledger::checks::{Card, Outcome, SavedChecks, Variation, Wanted, kind_of};
use crate::ledger::runs::Shared;
use crate::ledger::values::{Latest, next_revision};
use crate::ledger::{Shard, ShardKey};
use crate::pack::Stamp;
use crate::plan::Block;
use crate::record::Record;
use crate::time::{HOUR, MINUTE, Millis, SECOND};

/// A card with only agreements to tell is published this often, or after so many while they are wanted.
const CARD_GAP: Millis = 3 * HOUR;
const WANTED_A_CARD: u32 = 16;
/// A power cut loses what was counted or drawn in so long.
const SAVING_GAP: Millis = MINUTE;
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
    /// The last start did not live to publish it.
    is_card_left: bool,
    /// The disk lacks it or the routine checks, which may be written again at that time.
    is_unsaved: bool,
    saves_at: Millis,
    /// What the cards said when they were last weighed, which may be done again at that time.
    variations: BTreeSet<(String, Variation)>,
    wanted: Vec<Wanted>,
    has_news: bool,
    weigh_at: Millis,
    faulty: BTreeSet<NodeId>,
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
    /// When its first run was counted, in mission time.
    counted: Option<Millis>,
    /// How often it has had to give way.
    setbacks: u32,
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
        let (expected, given, counted, setbacks) = Default::default();
        Self { task, run, purpose, patient_until, expected, given, counted, setbacks }
    }

    /// After it has had to give way. It begins anew, since its runs must be close together.
    /// What it has run is lost, so it waits four times as long for an idle slot each time.
    pub fn put_off(self, now: Millis) -> Self {
        let patience = picking::HELPING_PATIENCE.saturating_mul(4u64.saturating_pow(self.setbacks));
        let anew = Self::new((self.task, self.run), self.purpose, now.saturating_add(patience));
        Self { setbacks: self.setbacks + 1, ..anew }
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
        self.faulty.contains(&node)
    }

    pub fn faulty(&self) -> &BTreeSet<NodeId> {
        &self.faulty
    }
}

impl WorkMut<'_> {
    pub fn note_host(&mut self, processor: u32, release: u32) {
        let card = &self.work.checks.card;
        if (card.processor, card.release) != (processor, release) {
            self.work.checks.card = Card { processor, release, ..card.clone() };
            self.begin_record();
            self.work.checks.is_card_left = self.cx.ledger.card(self.cx.me).is_some();
        }
    }

    fn begin_record(&mut self) {
        let checks = &mut self.work.checks;
        checks.card.kinds.clear();
        checks.card.began = self.cx.mission_time().max(self.cx.time_by_disk()) / SECOND * SECOND;
        checks.due.retain(|it| it.run.start.node != self.cx.me || it.purpose == Purpose::Doubt);
    }

    /// Whether a check of a run says anything of its node or kind. A result from before a repair does
    /// not, nor one that another release made.
    fn is_evidence(&self, task: TaskId, run: RunId, made: Option<Millis>) -> bool {
        let begun = || Some(self.cx.ledger.header(task.plan)?.submitted);
        let began = self.record_began(run.start.node);
        made.is_none() && run.start == self.cx.start
            || began.is_some() && began <= made.or_else(begun)
    }

    /// `None` until the node has told of its present record, or if it runs another release.
    fn record_began(&self, node: NodeId) -> Option<Millis> {
        let own = &self.work.checks.card;
        let card = if node == self.cx.me { own } else { &self.cx.ledger.card(node)?.value };
        let pardons = self.cx.ledger.trust(node).verdict.pardons;
        ((card.release, card.pardons) == (own.release, pardons)).then_some(card.began)
    }

    /// The time for a new result, which a slow clock must not put before a fault.
    pub(super) fn stamp_of_result(&self) -> Option<Stamp> {
        let cx = &*self.cx;
        let is_slow = cx.doubts_clock() && cx.mission_time() < cx.time_by_disk();
        let stamp = cx.wall.stamp(cx.now).filter(|_| !is_slow)?;
        let since = cx.ledger.fault(cx.me).map_or(0, |it| it.since.next_multiple_of(SECOND));
        Stamp::at(stamp.time().max(since))
    }

    /// Call once the ledger is loaded.
    pub fn load_checks(&mut self, SavedChecks { card, due }: &SavedChecks) {
        let (checks, told) = (&mut self.work.checks, self.cx.ledger.card(self.cx.me));
        checks.is_card_left = told.is_some_and(|it| it.value != *card);
        checks.card = card.clone();
        checks.due.extend(due.iter().map(|&it| Check::new(it, Purpose::Routine, 0)));
    }

    fn save_checks(&mut self) {
        let checks = &mut self.work.checks;
        let all = checks.due.iter().chain(checks.running.values());
        let due = all.filter(|it| it.purpose == Purpose::Routine).map(|it| (it.task, it.run));
        let saved = SavedChecks { card: checks.card.clone(), due: due.collect() };
        (checks.is_unsaved, checks.saves_at) = (false, self.cx.now + SAVING_GAP);
        self.cx.write(Write::Put(Record::SavedChecks(saved.into())));
    }

    pub fn card_changed(&mut self, node: NodeId) {
        let (checks, Some(card)) = (&mut self.work.checks, self.cx.ledger.card(node)) else {
            return;
        };
        checks.has_news |=
            !checks.wanted.is_empty() || !checks.variations.is_empty() || card.value.has_differed();
    }

    /// Does what is due, before jobs are started.
    pub(super) fn review_checks(&mut self) {
        let checks = &self.work.checks;
        let is_awaited = checks.untold > 0
            && !checks.wanted.is_empty()
            && (checks.untold >= WANTED_A_CARD || checks.due.len() + checks.running.len() == 0);
        if is_awaited
            || checks.is_card_left && self.cx.has_recovered()
            || checks.is_card_stale && checks.told_at + CARD_GAP <= self.cx.now
        {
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
        if self.work.checks.is_unsaved && self.cx.is_due(self.work.checks.saves_at) {
            self.save_checks();
        }
    }

    /// Call at a clean stop.
    pub fn save_card(&mut self) {
        if self.work.checks.is_card_stale {
            self.publish_card();
        }
    }

    fn publish_card(&mut self) {
        let (checks, me) = (&mut self.work.checks, self.cx.me);
        let (card, now) = (&mut checks.card, self.cx.mission_time());
        card.date(now);
        // A lost disk does not end a record, and a clock that was fast must not put it off.
        let of = |it: &Card| (it.processor, it.release, it.pardons);
        let told = self.cx.ledger.card(me).filter(|it| of(&it.value) == of(card));
        let by_clock = (!self.cx.doubts_clock() && !self.cx.wall.is_reset()).then_some(now);
        card.began =
            told.map(|it| it.value.began).into_iter().chain(by_clock).fold(card.began, Ord::min);
        (checks.untold, checks.told_at) = (0, self.cx.now);
        (checks.is_card_stale, checks.is_card_left) = (false, false);
        let revision = next_revision(self.cx.ledger.card(me).map(|it| it.revision));
        let card = Latest { revision, value: checks.card.clone() };
        self.cx.ledger.add(ShardKey::Checks(me), Shard::Checks(Shared::new(card)));
        self.save_checks();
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
        let (maker, now) = (check.run.start.node, self.cx.mission_time());
        let is_settled = wrong.is_empty() || check.given.contains(&hashes);
        let made = check.expected.iter().flatten().filter_map(|it| it.made).max();
        let outcome = match check.given.len() {
            0 if wrong.is_empty() => Some(Outcome::Agreed(made)),
            // It counts at once, as one that agrees does. Otherwise any kind would look steady on a node
            // whose runs are unsure, or whose second runs never end.
            0 => Some(Outcome::Unclear),
            1 if !wrong.is_empty() && !is_sure => None,
            1 if !wrong.is_empty() && is_settled => {
                Some(Outcome::Contradicted(made.unwrap_or(now)))
            }
            1 => Some(Outcome::Wavered),
            _ => None,
        };
        self.work.checks.is_unsaved = true;
        if let Some(outcome) = outcome.filter(|_| self.is_evidence(check.task, check.run, made)) {
            if let Some(counted) = check.counted.replace(now) {
                self.work.checks.card.sheet(kind.clone(), now).take_back_unclear(maker, counted);
            }
            self.count_check(&kind, maker, outcome);
        }
        if !wrong.is_empty() && !is_sure {
            return;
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
        if matches!(outcome, Outcome::Contradicted(_))
            && maker != me
            && !checks.faulty.contains(&maker)
        {
            sheet.note_contradiction();
        }
        (checks.untold, checks.is_card_stale) = (checks.untold + 1, true);
        let differs = !matches!(outcome, Outcome::Agreed(_) | Outcome::Unclear) && !is_excused;
        checks.card.calm = match outcome {
            Outcome::Agreed(_) => checks.card.calm.saturating_add(is_proof.into()),
            Outcome::Unclear if !is_excused => 0,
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
