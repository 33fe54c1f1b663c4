//! What the cards say together: which kinds vary, which nodes are faulty, and what to check next.
//!
//! A difference may be the program's doing. So a node is compared only with its *likes*, which have the
//! same processor, on the same kind, and by checks that were made since the question arose.

use std::collections::{BTreeMap, BTreeSet};

use super::{CALM, Card, HALF_LIFE, Sheet, Tally};
use crate::fleet::Fleet;
use crate::ids::NodeId;
use crate::ledger::Ledger;
use crate::ledger::trust::{Fault, Ruling};
use crate::time::{Millis, SOL};

/// A node is faulty if luck explains its share of the differences less often than this.
const LUCK: f64 = 1e-6;
/// The same if one node alone contradicts it, since that may be the faulty one.
const LONE_LUCK: f64 = 1e-9;
/// A checker's wavering on one node's results is not held against it if luck explains it less often than this.
const DATA_LUCK: f64 = 0.01;
/// What it made this long before its first known wrong run is in doubt too.
pub const LOOK_BACK: Millis = SOL;
/// Nothing more is learned from a node's checks once so many have differed.
pub const ENOUGH: u32 = 24;
/// One or two differences may be a stray particle's.
const SEVERAL: u32 = 3;
/// A suspect's checks are held against so many times as many of others, and each node gives a few.
const CONTROLS: u32 = 8;
/// A node that hears of a contradiction checks so many results of each side.
const SECOND_OPINION: u32 = 64;
/// A card that is no longer written does not fade, so it is left out after this.
const CARD_LIFE: Millis = 4 * HALF_LIFE;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Variation {
    /// Between runs, on nodes with this processor.
    Runs(u32),
    Processors,
    /// Between runs of the tasks that fell to this node, wherever they are run.
    Data(NodeId),
    /// Between this node and several others. It may be faulty, so this excuses nothing.
    Host(NodeId),
}

/// Results of which more checks would settle a question.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Wanted {
    pub kind: String,
    pub makers: Makers,
    /// When the question arose.
    pub from: Millis,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Makers {
    Only(NodeId),
    /// Any but the suspects.
    Any,
    /// Of those, the ones that are like this node, other than the checker.
    Like(NodeId),
}

/// What one node found of one node's results.
#[derive(Clone, Copy)]
struct Pair<'a> {
    checker: NodeId,
    maker: NodeId,
    tally: Tally,
    sheet: &'a Sheet,
}

/// How many checks there were, and how many of them count against a node.
#[derive(Clone, Copy, Debug, Default)]
struct Sample {
    all: u32,
    bad: u32,
}

pub struct Evidence<'a> {
    ledger: &'a Ledger,
    fleet: &'a Fleet,
    cards: BTreeMap<NodeId, &'a Card>,
    faulty: BTreeSet<NodeId>,
    /// By kind.
    pairs: BTreeMap<&'a str, Vec<Pair<'a>>>,
    variations: BTreeSet<(&'a str, Variation)>,
    /// The kinds, checkers and makers whose wavering may follow the data.
    excused: BTreeSet<(&'a str, NodeId, NodeId)>,
}

impl Sample {
    fn of<'a>(pairs: impl Iterator<Item = Pair<'a>>, bad: fn(Tally) -> u16) -> Self {
        pairs.fold(Self::default(), |sum, Pair { tally, .. }| Self {
            all: sum.all + tally.count(),
            bad: sum.bad + u32::from(bad(tally)),
        })
    }

    /// The chance that so many of the bad checks fall to these, if all are alike: Fisher's exact test.
    fn luck_beside(self, others: Self) -> f64 {
        let ways = |n: u32, k: u32| -> f64 {
            (0..k.min(n - k)).map(|i| (f64::from(n - i) / f64::from(i + 1)).ln()).sum()
        };
        let (all, bad) = (self.all + others.all, self.bad + others.bad);
        let mut term = ways(self.all, self.bad) + ways(others.all, others.bad) - ways(all, bad);
        let mut luck = term.exp();
        for k in self.bad..bad.min(self.all) {
            let more = f64::from(self.all - k) * f64::from(bad - k);
            term += (more / (f64::from(k + 1) * f64::from(others.all + k + 1 - bad))).ln();
            luck += term.exp();
        }
        luck
    }
}

/// How many of these pairs have no node in common. One faulty node accounts for no more than one.
fn independent(pairs: impl Iterator<Item = [NodeId; 2]>) -> usize {
    let mut used = BTreeSet::new();
    let take = |pair: &[NodeId; 2]| {
        let is_new = pair.iter().all(|it| !used.contains(it));
        used.extend(pair.iter().copied().filter(|_| is_new));
        is_new
    };
    pairs.filter(take).count()
}

impl<'a> Evidence<'a> {
    pub fn new(ledger: &'a Ledger, fleet: &'a Fleet, now: Millis) -> Self {
        let card = |node| Some((node, &ledger.card(node)?.value));
        let cards = BTreeMap::from_iter(fleet.ids().filter_map(card));
        let pardons = |node| ledger.trust(node).verdict.pardons;
        let mut pairs = BTreeMap::<_, Vec<_>>::new();
        for (&checker, card) in &cards {
            let is_current =
                card.pardons == pardons(checker) && now.saturating_sub(card.written) < CARD_LIFE;
            for (kind, sheet) in card.kinds.iter().filter(|_| is_current) {
                let found = sheet.tallies.iter().filter_map(|(&maker, tally)| {
                    Some(Pair { checker, maker, tally: tally.after(pardons(maker))?, sheet })
                });
                pairs.entry(&**kind).or_default().extend(found);
            }
        }
        let faulty = fleet.ids().filter(|&it| ledger.fault(it).is_some()).collect();
        let (variations, excused) = Default::default();
        let mut it = Self { ledger, fleet, cards, faulty, pairs, variations, excused };
        let of_kind = |&kind| it.variations_of(kind).into_iter().map(move |how| (kind, how));
        let in_kind = |&kind| it.unsteady_pairs(kind).map(move |pair| (kind, pair));
        let unsteady = Vec::from_iter(it.pairs.keys().flat_map(in_kind));
        let of_data = (unsteady.iter().filter(|&&(kind, pair)| it.shows_unsteady_data(kind, pair)))
            .map(|&(kind, pair)| (kind, Variation::Data(pair.maker)));
        it.variations = it.pairs.keys().flat_map(of_kind).chain(of_data).collect();
        it.excused = unsteady.iter().map(|&(kind, it)| (kind, it.checker, it.maker)).collect();
        it
    }

    pub fn variations(&self) -> impl Iterator<Item = (&'a str, Variation)> {
        self.variations.iter().copied()
    }

    /// The kinds in which a checker contradicts several nodes, though nobody is shown to be at fault.
    pub fn standoffs(&self) -> impl Iterator<Item = (&'a str, Variation)> {
        self.pairs.keys().filter_map(|&kind| {
            let is_open = |it: &Pair<'_>| {
                u32::from(it.tally.contradicted) >= SEVERAL && !self.faulty.contains(&it.maker)
            };
            let checkers = Vec::from_iter(self.contradictions(kind).filter(is_open));
            let twice = checkers.windows(2).find(|it| it[0].checker == it[1].checker)?;
            Some((kind, Variation::Host(twice[0].checker)))
        })
    }

    /// Where a node that is not faulty saw the kind's bytes differ.
    pub fn difference(&self, kind: &str) -> Option<&'a str> {
        self.sound_pairs(kind).find_map(|it| it.sheet.difference.as_deref())
    }

    /// Each tally as it bears on its checker and on its maker, in the order of the kinds.
    pub fn by_node(&self) -> impl Iterator<Item = (NodeId, &'a str, Tally, &'a Sheet)> {
        let all = self.pairs.iter().flat_map(|(&kind, all)| all.iter().map(move |it| (kind, it)));
        all.flat_map(|(kind, it @ &Pair { checker, maker, tally, sheet })| {
            let made = Tally { wavered: 0, ..tally };
            let (own, other) = match checker == maker || self.blames_checker(it) {
                true => (tally, None),
                false => (Tally { contradicted: 0, ..tally }, Some((maker, kind, made, sheet))),
            };
            [(checker, kind, own, sheet)].into_iter().chain(other)
        })
    }

    fn blames_checker(&self, pair: &Pair<'_>) -> bool {
        pair.checker != pair.maker && self.faulty.contains(&pair.checker)
    }

    fn pairs(&self, kind: &str) -> impl Iterator<Item = Pair<'a>> + Clone + use<'_, 'a> {
        self.pairs.get(kind).into_iter().flatten().copied()
    }

    fn sound_pairs(&self, kind: &str) -> impl Iterator<Item = Pair<'a>> + Clone + use<'_, 'a> {
        let is_sound = |node| !self.faulty.contains(&node);
        self.pairs(kind).filter(move |it| is_sound(it.checker) && is_sound(it.maker))
    }

    fn processor(&self, node: NodeId) -> Option<u32> {
        self.cards.get(&node).map(|card| card.processor)
    }

    pub fn are_alike(&self, a: NodeId, b: NodeId) -> bool {
        a == b || self.processor(a).is_some_and(|it| self.processor(b) == Some(it))
    }

    fn has_no_like(&self, node: NodeId) -> bool {
        let runs = |&it: &NodeId| {
            it != node && self.fleet.node(it).slots > 0 && self.ledger.retired_at(it).is_none()
        };
        let mut others = self.fleet.ids().filter(runs);
        others.all(|it| self.processor(it).is_some() && !self.are_alike(it, node))
    }

    /// Whether the node contradicts several that are unlike it, and bears out its likes. Only checks
    /// of those that a contradiction has followed count, since a fault of its own may have passed.
    fn sorts_by_processor(&self, kind: &str, node: NodeId) -> bool {
        let own = self.sound_pairs(kind).filter(|it| it.checker == node && it.maker != node);
        let (likes, others): (Vec<_>, Vec<_>) = own.partition(|it| self.are_alike(node, it.maker));
        let clean = likes.iter().map(|it| it.tally).filter(|it| it.differed() == 0);
        likes.iter().all(|it| it.tally.contradicted == 0)
            && clean.map(Tally::before_contradiction).sum::<u32>() >= CONTROLS
            && others.iter().filter(|it| it.tally.contradicted > 0).count() > 1
    }

    /// Whether a node with no like differs from the other in a way that no fault of the other explains.
    fn stands_apart(&self, kind: &str, node: NodeId, other: NodeId) -> bool {
        let differs_from_a_third = |it: Pair<'_>| {
            let sides = [it.checker, it.maker];
            it.tally.contradicted > 0
                && it.checker != it.maker
                && sides.contains(&node)
                && !sides.contains(&other)
        };
        self.has_no_like(node)
            && (self.has_no_like(other) || self.sound_pairs(kind).any(differs_from_a_third))
    }

    fn variations_of(&self, kind: &str) -> Vec<Variation> {
        let mut classes = BTreeMap::<_, (BTreeSet<_>, Vec<_>, u32)>::new();
        let (mut across, mut is_by_processor) = (Vec::new(), false);
        for Pair { checker, maker, tally, .. } in self.sound_pairs(kind) {
            let (nodes, differing, count) =
                classes.entry(self.cards[&checker].processor).or_default();
            // Unclear checks, such as one that awaits its second run, speak for neither side.
            nodes.extend((tally.count() > tally.unclear.into()).then_some(checker));
            if tally.wavered > 0 {
                differing.push([checker; 2]);
                *count += u32::from(tally.wavered);
            }
            if tally.contradicted > 0 && self.are_alike(checker, maker) {
                differing.push([checker, maker]);
                *count += u32::from(tally.contradicted);
            } else if tally.contradicted > 0 && self.processor(maker).is_some() {
                across.push([checker, maker]);
                is_by_processor |= u32::from(tally.contradicted) >= SEVERAL
                    && (self.stands_apart(kind, checker, maker)
                        || self.stands_apart(kind, maker, checker)
                        || self.sorts_by_processor(kind, checker));
            }
        }
        classes.retain(|_, (nodes, differing, count)| {
            // Fewer may all be faulty.
            independent(differing.iter().copied()) > (nodes.len() / 2).max(1)
                || *count >= SEVERAL && self.has_no_like(differing[0][0])
        });
        if classes.is_empty() && (is_by_processor || independent(across.into_iter()) >= 2) {
            return vec![Variation::Processors];
        }
        classes.into_keys().map(Variation::Runs).collect()
    }

    /// Those in which a sound checker wavers far more than on other nodes' results.
    fn unsteady_pairs(&self, kind: &'a str) -> impl Iterator<Item = Pair<'a>> {
        self.pairs(kind).filter(move |it| {
            u32::from(it.tally.wavered) >= SEVERAL
                && it.checker != it.maker
                && !self.faulty.contains(&it.checker)
                && self.luck_of_wavering(kind, *it) < DATA_LUCK
        })
    }

    fn luck_of_wavering(&self, kind: &'a str, pair: Pair<'_>) -> f64 {
        let own = Sample::of([pair].into_iter(), |it| it.wavered);
        own.luck_beside(self.wavering_elsewhere(kind, pair))
    }

    /// Whether such a pair names the kind. A faulty checker soon has one by luck, so that takes the
    /// proof of a verdict, or a second node. The maker may have been one until a pardon cleared its card.
    fn shows_unsteady_data(&self, kind: &'a str, pair: Pair<'_>) -> bool {
        self.luck_of_wavering(kind, pair) < LUCK
            || self.seconded_makers(self.pairs(kind), pair.checker).contains(&pair.maker)
            || self.ledger.trust(pair.maker).verdict.pardons > 0
    }

    /// The nodes on whose results another than this one has wavered, be it they or a sound one.
    fn seconded_makers(
        &self,
        pairs: impl Iterator<Item = Pair<'a>>,
        node: NodeId,
    ) -> BTreeSet<NodeId> {
        let seconds = |it: &Pair<'_>| {
            it.tally.wavered > 0
                && it.checker != node
                && (it.checker == it.maker || !self.faulty.contains(&it.checker))
        };
        pairs.filter(seconds).map(|it| it.maker).collect()
    }

    /// How the same checker has wavered on other nodes' results.
    fn wavering_elsewhere(&self, kind: &'a str, pair: Pair<'_>) -> Sample {
        let is_other = |it: &Pair<'_>| it.checker == pair.checker && it.maker != pair.maker;
        let mut sample = Sample::of(self.pairs(kind).filter(is_other), |it| it.wavered);
        // Its runs have differed too where it contradicts a result of its own.
        let own = self.pairs(kind).filter(|it| is_other(it) && it.maker == it.checker);
        sample.bad += Sample::of(own, |it| it.contradicted).bad;
        sample
    }

    /// Whether such checks of the kind are known to differ anyway.
    fn varies(&self, kind: &str, checker: NodeId, maker: NodeId) -> bool {
        let has = |how| self.variations.contains(&(kind, how));
        let mut processors = [checker, maker].into_iter().filter_map(|it| self.processor(it));
        processors.any(|it| has(Variation::Runs(it)))
            || has(Variation::Processors) && !self.are_alike(checker, maker)
            || has(Variation::Data(maker))
            || self.excused.contains(&(kind, checker, maker))
    }

    /// The pairs in which a difference would mean something.
    fn telling(&self, kind: &'a str) -> impl Iterator<Item = Pair<'a>> + Clone + use<'_, 'a> {
        self.pairs(kind).filter(move |it| !self.varies(kind, it.checker, it.maker))
    }

    fn wavering(&self, kind: &'a str, node: NodeId) -> Sample {
        Sample::of(self.telling(kind).filter(|it| it.checker == node), |it| it.wavered)
    }

    /// The same, without results on which a second node has wavered too.
    fn lone_wavering(&self, kind: &'a str, node: NodeId) -> Sample {
        let shared = self.seconded_makers(self.telling(kind), node);
        let own = self.telling(kind).filter(|it| it.checker == node && !shared.contains(&it.maker));
        Sample::of(own, |it| it.wavered)
    }

    /// How the node's likes have wavered since its question arose.
    fn controls_of_wavering(&self, kind: &'a str, node: NodeId) -> Sample {
        let from = self.cards[&node].kinds.get(kind).map_or(0, |it| it.from);
        let is_control = |it: &Pair<'_>| {
            it.checker != node
                && !self.faulty.contains(&it.checker)
                && self.are_alike(it.checker, node)
                && (it.sheet.from >= from || it.sheet.has_differed())
        };
        Sample::of(self.telling(kind).filter(is_control), |it| it.wavered + it.unclear)
    }

    /// How the same checker has contradicted the maker's likes.
    fn controls_of_contradiction(&self, kind: &'a str, pair: Pair<'_>) -> Sample {
        let is_control = |it: &Pair<'_>| {
            it.checker == pair.checker
                && ![pair.checker, pair.maker].contains(&it.maker)
                && !self.faulty.contains(&it.maker)
                && self.are_alike(it.maker, pair.maker)
        };
        Sample::of(self.pairs(kind).filter(is_control), |it| it.contradicted + it.unclear)
    }

    fn contradictions(&self, kind: &'a str) -> impl Iterator<Item = Pair<'a>> {
        self.telling(kind).filter(|it| {
            it.tally.contradicted > 0 && it.checker != it.maker && !self.blames_checker(it)
        })
    }

    /// Whether a kind has so clean a record that a difference in this node's result is not its doing.
    /// What follows the first few waits for a verdict, since the date can change them all at once.
    pub fn is_steady(&self, kind: &str, maker: NodeId) -> bool {
        let own = self.sound_pairs(kind).filter(|it| it.maker == maker);
        let others = self.sound_pairs(kind).filter(|it| it.maker != maker && it.checker != maker);
        others.clone().all(|it| it.tally.count() == it.tally.agreed.into())
            && Sample::of(others, |_| 0).all >= SECOND_OPINION / 2
            && Sample::of(own, |it| it.contradicted).bad < SEVERAL
    }

    /// The faulty nodes against which nothing stands but wavering that their data explain.
    pub fn wrongly_blamed(&self) -> BTreeSet<NodeId> {
        let is_against = |it: Pair<'_>, node| {
            it.checker == node && it.tally.wavered > 0
                || it.maker == node && it.tally.contradicted > 0
        };
        let cleared = |&(kind, how): &(&str, Variation)| {
            let Variation::Data(node) = how else { return None };
            let mut telling = self.pairs.keys().flat_map(|kind| self.telling(kind));
            (self.ledger.trust(node).verdict.fault.is_some()
                && self.pairs(kind).any(|it| it.checker == node && it.tally.wavered > 0)
                && !telling.any(|it| is_against(it, node)))
            .then_some(node)
        };
        self.variations.iter().filter_map(cleared).collect()
    }

    /// Those that are shown to be faulty, also if that is known.
    pub fn faults(&self, now: Millis) -> impl Iterator<Item = (NodeId, Fault)> {
        let mut suspects = BTreeSet::new();
        for &kind in self.pairs.keys() {
            let wavering = self.telling(kind).filter(|it| it.tally.wavered > 0);
            suspects.extend(wavering.map(|it| it.checker));
            suspects.extend(self.contradictions(kind).map(|it| it.maker));
        }
        suspects.into_iter().filter_map(move |node| Some((node, self.fault_of(node, now)?)))
    }

    fn fault_of(&self, node: NodeId, now: Millis) -> Option<Fault> {
        let (mut by_itself, mut by_others, mut wavered) = (1.0, 1.0, 0);
        let (mut accusers, mut others_contradicted, mut first) = (BTreeSet::new(), 0, now);
        for &kind in self.pairs.keys() {
            let own = self.lone_wavering(kind, node);
            if own.bad > 0 {
                by_itself *= own.luck_beside(self.controls_of_wavering(kind, node));
                wavered += own.bad;
            }
            let counts = |it: &Pair<'_>| it.maker == node && it.tally.unmatched.is_none();
            for pair in self.contradictions(kind).filter(counts) {
                let own = Sample::of([pair].into_iter(), |it| it.contradicted);
                let controls = self.controls_of_contradiction(kind, pair);
                by_others *= own.luck_beside(controls);
                others_contradicted += controls.bad;
                accusers.insert(pair.checker);
            }
            let about = self.telling(kind).filter(|it| it.maker == node && it.tally.differed() > 0);
            first =
                about.map(|it| it.tally.earliest.unwrap_or(it.sheet.from)).fold(first, Ord::min);
        }
        let (since, wavers) = (first.saturating_sub(LOOK_BACK), wavered >= SEVERAL);
        let is_accused = match accusers.len() {
            2.. => by_others < LUCK,
            // One that contradicts others too is the likelier to be at fault.
            _ => by_others < LONE_LUCK && others_contradicted < SEVERAL,
        };
        match self.ledger.trust(node) {
            trust if trust.ruling() == Ruling::Trusted => None,
            trust if let Some(known) = trust.verdict.fault => Some(Fault { wavers, ..known }),
            _ if by_itself < LUCK || is_accused => Some(Fault { found: now, since, wavers }),
            _ => None,
        }
    }

    fn is_in_question(&self, node: NodeId) -> bool {
        !self.faulty.contains(&node) && self.ledger.trust(node).ruling() == Ruling::Judged
    }

    /// What this node should check beyond its usual share.
    pub fn wanted_of(&self, me: NodeId) -> Vec<Wanted> {
        let mut wanted = Vec::new();
        // Its wavering shows in any kind, and its own results are the most that it has.
        let own =
            self.pairs.keys().flat_map(|kind| self.telling(kind)).filter(|it| it.checker == me);
        let (wavered, contradicted) = own.fold((0, 0), |(a, b), Pair { maker, tally, .. }| {
            (
                a + u32::from(tally.wavered),
                b + u32::from(tally.contradicted) * u32::from(maker == me),
            )
        });
        let doubts_itself = self.is_in_question(me)
            && (1..ENOUGH).contains(&wavered.max(contradicted))
            && self.cards[&me].calm < CALM;
        for &kind in self.pairs.keys().filter(|_| !self.faulty.contains(&me)) {
            let mut want = |makers, from| wanted.push(Wanted { kind: kind.into(), makers, from });
            if doubts_itself && !self.varies(kind, me, me) {
                want(Makers::Only(me), 0);
            }
            let mine = |maker| self.pairs(kind).find(|it| (it.checker, it.maker) == (me, maker));
            let fresh = |maker, from| {
                mine(maker).filter(|it| it.sheet.from >= from || it.sheet.has_differed())
            };
            // Only a second node on the same results, and then on others, tells a node from its data.
            for it in self.pairs(kind).filter(|it| it.tally.wavered > 0 && it.maker != me) {
                if self.varies(kind, it.maker, it.maker) {
                    continue;
                }
                let from = it.sheet.from;
                let tally = fresh(it.maker, from).map_or_else(Tally::default, |it| it.tally);
                if it.checker == it.maker
                    && it.tally.is_open()
                    && self.ledger.trust(it.maker).ruling() == Ruling::Judged
                    && tally.differed() < CONTROLS
                    && tally.count() < SECOND_OPINION
                {
                    want(Makers::Only(it.maker), from);
                }
                let enough = (2 * tally.count() + CONTROLS).min(CALM.into());
                if it.checker == me && self.wavering_elsewhere(kind, it).all < enough {
                    want(Makers::Any, from);
                }
            }
            if let Some(from) = self.lacks_controls(kind, me) {
                want(Makers::Any, from);
            }
            let open = self.contradictions(kind).filter(|it| it.tally.is_open());
            let sides = open
                .filter(|it| self.is_in_question(it.maker))
                .flat_map(|it| [(it.maker, it.sheet.from), (it.checker, it.sheet.from)]);
            for (side, from) in BTreeMap::from_iter(sides) {
                if side == me || self.varies(kind, me, side) {
                    continue;
                }
                let pair = fresh(side, from);
                let tally = pair.map_or_else(Tally::default, |it| it.tally);
                if tally.differed() < ENOUGH && (tally.is_open() || tally.count() < SECOND_OPINION)
                {
                    want(Makers::Only(side), from);
                }
                // Its own likes show whether the kind sorts by processor.
                if let Some(pair) = pair.filter(|it| it.tally.contradicted > 0)
                    && !self.are_alike(me, side)
                    && self.controls_of_contradiction(kind, Pair { maker: me, ..pair }).all
                        < CONTROLS
                {
                    want(Makers::Like(me), from);
                }
                let least = if tally.unmatched.is_some() { SECOND_OPINION } else { CONTROLS };
                if let Some(pair) = pair.filter(|it| it.tally.contradicted > 0)
                    && self.controls_of_contradiction(kind, pair).all < 2 * tally.count() + least
                {
                    want(Makers::Like(side), from);
                }
            }
        }
        wanted
    }

    /// When the latest question arose about a like node's wavering, if this node owes it checks.
    fn lacks_controls(&self, kind: &'a str, me: NodeId) -> Option<Millis> {
        let sheet = self.cards.get(&me).and_then(|card| card.kinds.get(kind));
        let lacks = |it: &Pair<'_>| {
            let is_fresh = sheet.is_some_and(|own| own.from >= it.sheet.from || own.has_differed());
            let given = if is_fresh { self.wavering(kind, me).all } else { 0 };
            let theirs = self.wavering(kind, it.checker).all;
            given < CONTROLS
                || given < 2 * theirs.min(CALM.into())
                    && self.controls_of_wavering(kind, it.checker).all < CONTROLS * theirs
        };
        let suspects = self.telling(kind).filter(|it| {
            it.tally.wavered > 0
                && it.checker != me
                && self.cards[&it.checker].calm < CALM
                && self.is_in_question(it.checker)
                && self.processor(me).is_none_or(|_| self.are_alike(it.checker, me))
        });
        suspects.filter(lacks).map(|it| it.sheet.from).max()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn luck_is_the_tail_of_the_hypergeometric_distribution() {
        let luck = |(all, bad), others: (u32, u32)| {
            Sample { all, bad }.luck_beside(Sample { all: others.0, bad: others.1 })
        };
        // The lady who tastes tea, with no mistake and with one.
        assert!((luck((4, 4), (4, 0)) - 1.0 / 70.0).abs() < 1e-12);
        assert!((luck((4, 3), (4, 1)) - 17.0 / 70.0).abs() < 1e-12);
        assert!((luck((30, 30), (0, 0)) - 1.0).abs() < 1e-12);
        assert!((luck((9_000, 0), (60_000, 50_000)) - 1.0).abs() < 1e-6);
    }
}
