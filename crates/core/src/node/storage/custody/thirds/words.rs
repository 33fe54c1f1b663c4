//! What stations have said of their own third copies, and whether that still holds.
//!
//! A word names its holder's start, and how often that had lost copies. News of a later start or loss
//! voids it. Such news travels with clocks and profiles, so it also reaches a keeper that the holder no
//! longer meets.

use std::collections::BTreeMap;

use crate::ids::{NodeId, PackId, StartId};
use crate::ledger::runs::digest_of;
use crate::node::context::Context;
use crate::policy::Figure;
use crate::vault::PackSet;
use crate::wire::Vouch;

#[derive(Clone, Debug, PartialEq)]
pub struct Word {
    pub holder: StartId,
    pub losses: u32,
    pub packs: PackSet,
}

#[derive(Debug, Default)]
pub struct Words {
    /// By their holder, and the node that told them. Each says whether it held at the last review.
    heard: BTreeMap<(NodeId, NodeId), (Word, bool)>,
    /// What each peer has been told in this session, by the holder.
    told: BTreeMap<NodeId, BTreeMap<NodeId, Word>>,
}

/// As [`Figure::ThirdsLost`] has it.
pub fn losses_figure(start: StartId, losses: u32) -> u64 {
    digest_of(&start) << u32::BITS | u64::from(losses)
}

impl Word {
    /// What makes this of the word that the receiver has.
    pub fn since(&self, told: Option<&Self>) -> Vouch {
        let (added, gone) = match told {
            Some(told) => (self.packs.without(&told.packs), Some(told.packs.without(&self.packs))),
            None => (self.packs.clone(), None),
        };
        Vouch { holder: self.holder, losses: self.losses, added, gone }
    }
}

impl Words {
    /// Tells whether it takes the place of a word that may have been void, or of none.
    pub fn hear(&mut self, from: NodeId, Vouch { holder, losses, added, gone }: Vouch) -> bool {
        let key = (holder.node, from);
        let earlier = self.heard.get(&key).map(|(word, _)| word);
        // Letters can overtake each other.
        if earlier.is_some_and(|it| it.holder == holder && it.losses > losses) {
            return false;
        }
        let is_new = earlier.is_none_or(|it| (it.holder, it.losses) != (holder, losses));
        let kept = earlier.zip(gone).map(|(word, gone)| word.packs.without(&gone));
        let word = Word { holder, losses, packs: kept.unwrap_or_default().with(&added) };
        let held = self.heard.get(&key).is_some_and(|&(_, held)| held && !is_new);
        self.heard.insert(key, (word, held));
        is_new
    }

    fn holds(&self, cx: &Context, &Word { holder, losses, .. }: &Word) -> bool {
        let node = holder.node;
        let is_overtaken = |(word, _): &(Word, bool)| word.holder == holder && word.losses > losses;
        let published =
            cx.ledger.profile(node).and_then(|it| it.value.figures.get(Figure::ThirdsLost));
        let later = losses_figure(holder, losses)..=losses_figure(holder, u32::MAX);
        !cx.suspects.is_suspect(node)
            && cx.clocks.last_heard(node, cx.now).is_some_and(|(latest, _)| latest == holder)
            && !self.of(node).any(is_overtaken)
            && !published.is_some_and(|it| it != *later.start() && later.contains(&it))
    }

    fn of(&self, holder: NodeId) -> impl Iterator<Item = &(Word, bool)> {
        self.heard.range((holder, NodeId(0))..=(holder, NodeId(u16::MAX))).map(|(_, it)| it)
    }

    /// Finds which words hold, and tells whether that has changed.
    pub fn review(&mut self, cx: &Context) -> bool {
        let verdicts = Vec::from_iter(self.heard.values().map(|(word, _)| self.holds(cx, word)));
        let mut has_changed = false;
        for ((_, held), holds) in self.heard.values_mut().zip(verdicts) {
            has_changed |= std::mem::replace(held, holds) != holds;
        }
        has_changed
    }

    /// Each holder with its packs, by the words that held at the last review.
    pub fn current(&self) -> impl Iterator<Item = (NodeId, &PackSet)> {
        self.heard.values().filter(|(_, held)| *held).map(|(it, _)| (it.holder.node, &it.packs))
    }

    pub fn holders_of(&self, pack: PackId) -> impl Iterator<Item = NodeId> {
        self.current().filter(move |(_, packs)| packs.contains(pack)).map(|(node, _)| node)
    }

    /// Those that their holders told this node themselves. No other is passed on.
    pub fn at_first_hand(&self) -> impl Iterator<Item = &Word> {
        self.heard.iter().filter(|((holder, from), _)| holder == from).map(|(_, (word, _))| word)
    }

    pub fn has_heard(&self, node: NodeId) -> bool {
        self.heard.contains_key(&(node, node))
    }

    pub fn begin_session(&mut self, peer: NodeId) {
        self.told.remove(&peer);
    }

    /// Gives what the peer has yet to be told of these words.
    pub fn tell(&mut self, peer: NodeId, words: Vec<Word>) -> Vec<Vouch> {
        let (told, mut news) = (self.told.entry(peer).or_default(), Vec::new());
        for word in words {
            let earlier = told.get(&word.holder.node);
            if earlier != Some(&word) {
                news.push(word.since(earlier));
                told.insert(word.holder.node, word);
            }
        }
        news
    }
}
