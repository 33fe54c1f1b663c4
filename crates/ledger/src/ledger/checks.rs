//! What each node has found by running finished tasks again.
//!
//! A *check* makes a stored result again and compares the hashes. If they differ it runs once more,
//! which tells a node that *wavers* from a result that is *contradicted*.

mod evidence;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub use self::evidence::{ENOUGH, Evidence, LOOK_BACK, Makers, Variation, Wanted};
use super::runs::Shared;
use super::values::Latest;
use super::{Ledger, Shard, ShardKey};
use crate::ids::{NodeId, RunId, TaskId};
use crate::plan::Block;
use crate::time::{Millis, SOL};

/// A difference is put down to chance after so many checks that agree. A node that spoils 2% of its
/// runs gets that far once in 3,000 times.
pub const CALM: u16 = 200;
/// Counts are halved this often.
const HALF_LIFE: Millis = 7 * SOL;
const MOST_KINDS: usize = 32;
const MOST_MAKERS: usize = 64;
const MOST_DIFFERENCE_BYTES: usize = 200;

/// One node's checks. Times are mission times.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Card {
    /// Nodes with one number should give the same bytes for any program that is steady.
    pub processor: u32,
    /// Stands for the release that the node runs. Under another, a program may give other bytes.
    pub release: u32,
    /// When the node took up that release, or was last pardoned. Earlier results are no evidence.
    pub began: Millis,
    /// As in the node's [verdict](super::trust::Verdict).
    pub pardons: u32,
    pub written: Millis,
    /// The checks that have agreed since one did not, or since the node was found faulty.
    pub calm: u16,
    pub is_faulty: bool,
    /// By [`kind_of`].
    pub kinds: BTreeMap<String, Sheet>,
}

/// What a node keeps to itself, so that a power cut loses no count and no check.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedChecks {
    /// It may be ahead of the published one.
    pub card: Card,
    /// The routine checks that have yet to end.
    pub due: Vec<(TaskId, RunId)>,
}

/// A [`Card`] of disk format 1.8, field by field.
pub type OldCard = (u32, u32, Millis, u16, bool, BTreeMap<String, OldSheet>);
type OldSheet = (u8, Millis, Millis, Option<String>, BTreeMap<NodeId, OldTally>);
type OldTally = (u32, [u16; 4], [Option<Millis>; 2]);

/// Its checks of one version of a kind.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sheet {
    /// Its own runs since it last drew one for a check.
    pub unchecked: u8,
    pub used: Millis,
    /// When the latest question about the kind arose. Agreements from before then are left out, since
    /// new data or arguments may be what makes the bytes differ.
    pub from: Millis,
    /// Where the bytes differed last time, for people.
    pub difference: Option<String>,
    /// By the node that made the results.
    pub tallies: BTreeMap<NodeId, Tally>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tally {
    /// Those of the maker.
    pub pardons: u32,
    pub agreed: u16,
    pub wavered: u16,
    pub contradicted: u16,
    /// Checks that differed in an unsure run, which a failed write may explain, or that lack their second run.
    pub unclear: u16,
    /// The agreements since its last difference. If it has none, since the checker last
    /// contradicted another node.
    pub calm: u16,
    /// When the earliest contradicted result was made.
    pub earliest: Option<Millis>,
    /// When the latest one was made, until a later check bears out a result that is as old. Before
    /// that, the date or an upgrade may be what made the difference.
    pub unmatched: Option<Millis>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// With a result that was made at this time, if that is known.
    Agreed(Option<Millis>),
    /// The checker's own runs differed from each other.
    Wavered,
    /// They agreed with each other, and not with the result that was made at this time.
    Contradicted(Millis),
    /// A run differed, and no two sure ones tell why.
    Unclear,
}

/// `name`, or `name@version`.
pub fn kind_of(block: &Block) -> String {
    match &*block.kind_version {
        "" => block.kind.clone(),
        version => format!("{}@{version}", block.kind),
    }
}

impl Tally {
    pub fn differed(self) -> u32 {
        u32::from(self.wavered) + u32::from(self.contradicted)
    }

    pub fn count(self) -> u32 {
        u32::from(self.agreed) + u32::from(self.unclear) + self.differed()
    }

    fn is_open(self) -> bool {
        self.differed() > 0 && self.calm < CALM
    }

    /// The checks of a maker that never differed, which came before another was last contradicted.
    fn before_contradiction(self) -> u32 {
        self.count().saturating_sub(self.calm.into())
    }

    /// What counts once the maker has so many pardons. The checker's wavering was not forgiven.
    fn after(self, pardons: u32) -> Option<Self> {
        let Self { agreed, wavered, unclear, calm, .. } = self;
        match self.pardons == pardons {
            true => Some(self),
            false => (wavered > 0).then(|| Self {
                pardons,
                agreed,
                wavered,
                unclear,
                calm,
                ..Self::default()
            }),
        }
    }

    fn halve(&mut self, times: u32) {
        if self.differed() == 0 {
            self.calm = self.calm.checked_shr(times).unwrap_or(0);
        }
        for count in
            [&mut self.agreed, &mut self.wavered, &mut self.contradicted, &mut self.unclear]
        {
            *count = count.checked_shr(times).unwrap_or(0);
        }
        self.earliest = self.earliest.filter(|_| self.contradicted > 0);
    }
}

impl Sheet {
    pub fn has_differed(&self) -> bool {
        self.tallies.values().any(|it| it.differed() > 0)
    }

    /// Takes up a question that arose then.
    pub fn count_from(&mut self, time: Millis) {
        self.from = time;
        if !self.has_differed() {
            self.tallies.clear();
        }
    }

    pub fn count(&mut self, (maker, pardons): (NodeId, u32), outcome: Outcome, now: Millis) {
        let known = self.tallies.remove(&maker).and_then(|it| it.after(pardons));
        self.tallies.extend(known.map(|it| (maker, it)));
        let agrees = matches!(outcome, Outcome::Agreed(_));
        if let Outcome::Agreed(Some(made)) = outcome {
            for tally in self.tallies.values_mut() {
                tally.unmatched.take_if(|it| made <= *it);
            }
        }
        if !agrees && outcome != Outcome::Unclear && !self.tallies.values().any(|it| it.is_open()) {
            self.count_from(now.max(self.from));
        }
        if self.tallies.len() >= MOST_MAKERS && !self.tallies.contains_key(&maker) {
            let least = self.tallies.iter().min_by_key(|(_, it)| (it.differed(), it.agreed));
            self.tallies.remove(&least.map_or(maker, |(&node, _)| node));
        }
        let tally = self.tallies.entry(maker).or_insert(Tally { pardons, ..Tally::default() });
        if tally.count() >= u32::from(u16::MAX) {
            tally.halve(1);
        }
        // A question must end, also where runs are unsure.
        let is_calm = agrees || outcome == Outcome::Unclear;
        tally.calm = if is_calm { tally.calm.saturating_add(1) } else { 0 };
        match outcome {
            Outcome::Agreed(_) => tally.agreed += 1,
            Outcome::Wavered => tally.wavered += 1,
            Outcome::Unclear => tally.unclear += 1,
            Outcome::Contradicted(made) => {
                tally.contradicted += 1;
                tally.earliest = Some(tally.earliest.map_or(made, |known| known.min(made)));
                tally.unmatched = tally.unmatched.max(Some(made));
            }
        }
    }

    /// The checker has contradicted another node, which no fault is known to explain.
    pub fn note_contradiction(&mut self) {
        self.tallies.values_mut().filter(|it| it.differed() == 0).for_each(|it| it.calm = 0);
    }

    /// Takes back a check that has counted as unclear since its first run, unless it was left out since.
    pub fn take_back_unclear(&mut self, maker: NodeId, counted: Millis) {
        let tally =
            self.tallies.get_mut(&maker).filter(|it| it.unclear > 0 && self.from <= counted);
        if let Some(tally) = tally {
            (tally.unclear, tally.calm) = (tally.unclear - 1, tally.calm.saturating_sub(1));
        }
    }

    pub fn describe(&mut self, mut difference: String) {
        difference.truncate(difference.floor_char_boundary(MOST_DIFFERENCE_BYTES));
        self.difference = Some(difference);
    }
}

impl Card {
    /// Makes room for it if need be, and then takes over the count of the one that goes.
    pub fn sheet(&mut self, kind: String, now: Millis) -> &mut Sheet {
        let gone = self.sheet_in_the_way(&kind).and_then(|it| self.kinds.remove(&it));
        let unchecked = gone.map_or(0, |it| it.unchecked);
        let sheet = self.kinds.entry(kind).or_insert(Sheet { unchecked, ..Sheet::default() });
        sheet.used = now;
        sheet
    }

    /// The one that is least worth keeping, if the kind has none and the card is full.
    fn sheet_in_the_way(&self, kind: &str) -> Option<String> {
        let is_full = self.kinds.len() >= MOST_KINDS && !self.kinds.contains_key(kind);
        let all = is_full.then_some(&self.kinds)?.iter();
        Some(all.min_by_key(|(_, it)| (it.has_differed(), it.used))?.0.clone())
    }

    /// Counts a run of the node's own, and tells whether it is the one in `share` to check. A kind for
    /// which the card has no room is counted on another's sheet.
    pub fn draws(&mut self, kind: String, share: u8, now: Millis) -> bool {
        let sheet = match self.sheet_in_the_way(&kind) {
            Some(other) => self.kinds.entry(other).or_default(),
            None => self.sheet(kind, now),
        };
        sheet.unchecked = sheet.unchecked.saturating_add(1) % share;
        sheet.unchecked == 0
    }

    pub fn has_differed(&self) -> bool {
        self.kinds.values().any(Sheet::has_differed)
    }

    /// Dates it, and lets old checks fade.
    pub fn date(&mut self, now: Millis) {
        let times = (now / HALF_LIFE).saturating_sub(self.written / HALF_LIFE).min(16) as u32;
        self.written = now;
        for sheet in self.kinds.values_mut().filter(|_| times > 0) {
            sheet.tallies.retain(|_, tally| {
                tally.halve(times);
                tally.count() > 0
            });
            sheet.difference = sheet.difference.take().filter(|_| sheet.has_differed());
        }
    }
}

impl Ledger {
    pub fn card(&self, node: NodeId) -> Option<&Shared<Latest<Card>>> {
        match self.unfolded(ShardKey::Checks(node))? {
            Shard::Checks(card) => Some(card),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_card_stays_small_and_its_differences_fade() {
        let mut card = Card::default();
        for k in 0..200 {
            for maker in 0..200 {
                let outcome = if maker == 7 { Outcome::Wavered } else { Outcome::Agreed(None) };
                card.sheet(format!("kind@{k}"), k).count((NodeId(maker), 0), outcome, k);
            }
        }
        let last = &card.kinds["kind@199"];
        assert_eq!((card.kinds.len(), last.tallies.len()), (MOST_KINDS, MOST_MAKERS));
        assert_eq!(last.tallies[&NodeId(7)].wavered, 1);
        card.date(HALF_LIFE - 1);
        assert!(card.has_differed());
        card.date(HALF_LIFE);
        assert!(!card.has_differed());
    }
}
