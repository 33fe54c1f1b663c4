//! Copy tokens: who must keep a pack.
//!
//! Tokens of a pack are totally ordered, and a node deletes only under two higher ones. The
//! highest two therefore never delete, however many nodes evict at once, and are all that needs
//! remembering.

mod renewals;

use std::ops::Range;
use std::thread::LocalKey;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use thin_vec::ThinVec;

pub use self::renewals::Renewal;
use super::recurring::Recurring;
use super::runs::{Lattice, join_sorted};
use super::{Ledger, Shard, ShardKey};
use crate::ids::{NodeId, StartId};
use crate::planted::Bug;

/// The nodes on which copies come to rest number their tokens in multiples of this. It is above
/// the hops of any usual journey.
const ROUND: u32 = 128;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct PackCell {
    /// The highest tokens of two different nodes, highest first.
    pub top: SmallVec<[CopyToken; 2]>,
    /// What each of the pack's destinations last said about it.
    pub arrivals: SmallVec<[Arrival; 2]>,
    /// It is *marked*: a keeper has deleted it on a release. No node that knows this takes a token, so
    /// `top` tells who had acknowledged the pack.
    pub released: bool,
    /// That keeper had first heard from every node that nothing holds it.
    pub swept: bool,
    /// A keeper has found that releases cover it, and that it waits for sweeps or holds which may never end.
    /// This changes no obligation. It only lets nodes put the pack out of mind.
    pub spent: bool,
    /// In the order of their starts. A renewed pack is never spent.
    pub renewals: ThinVec<Renewal>,
}

/// A [`PackCell`] as it is encoded. Up to disk format 1.5 the last byte was just `released`.
#[derive(Serialize, Deserialize)]
#[serde(rename = "PackCell")]
struct Encoded<T, A> {
    top: T,
    arrivals: A,
    fate: Fate,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum Fate {
    Kept,
    Released,
    Spent,
    Swept,
    Renewed {
        released: bool,
        swept: bool,
        renewals: ThinVec<Renewal>,
    },
    /// The same, each with its generation.
    RenewedIn {
        released: bool,
        swept: bool,
        renewals: Vec<(Renewal, u32)>,
    },
}

impl Serialize for PackCell {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let unreleased = if self.spent { Fate::Spent } else { Fate::Kept };
        let released = if self.swept { Fate::Swept } else { Fate::Released };
        let fate = match *self {
            Self { released, swept, ref renewals, .. }
                if renewals.iter().any(|it| it.generation > 0) =>
            {
                let renewals = renewals.iter().map(|it| (it.clone(), it.generation)).collect();
                Fate::RenewedIn { released, swept, renewals }
            }
            Self { released, swept, ref renewals, .. } if !renewals.is_empty() => {
                Fate::Renewed { released, swept, renewals: renewals.clone() }
            }
            _ if self.released => released,
            _ => unreleased,
        };
        Encoded { top: &self.top, arrivals: &self.arrivals, fate }.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for PackCell {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Encoded { top, arrivals, fate } = Encoded::deserialize(deserializer)?;
        let cell = Self { top, arrivals, ..Self::default() };
        Ok(match fate {
            Fate::Kept => cell,
            Fate::Released => Self { released: true, ..cell },
            Fate::Spent => Self { spent: true, ..cell },
            Fate::Swept => Self { released: true, swept: true, ..cell },
            Fate::Renewed { released, swept, renewals } => {
                Self { released: released || swept, swept, renewals, ..cell }
            }
            Fate::RenewedIn { released, swept, renewals } => {
                let renewals = renewals.into_iter().map(Renewal::in_generation).collect();
                Self { released: released || swept, swept, renewals, ..cell }
            }
        })
    }
}

/// The obligation to keep a pack, and the acknowledgment that its bytes are fsynced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CopyToken {
    pub number: u32,
    pub node: NodeId,
    /// The node found that it lacks the bytes.
    pub retracted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Arrival {
    pub node: NodeId,
    pub revision: u32,
    pub state: Arrived,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Arrived {
    Here,
    /// It had the pack, lost it to a fault or for lack of room, and wants it again. A node that
    /// stows the pack also says this for a destination that never had it.
    Lost,
    /// It had the pack, and gave up the room.
    Evicted,
    /// It is no destination, but a keeper that gave up its copy of released data for the room. The
    /// revision is the number of the token that it retracted.
    Dropped,
}

impl CopyToken {
    /// About how often the pack had changed hands when this was taken.
    pub fn moves(self) -> u32 {
        self.number / ROUND + self.number % ROUND
    }

    fn dropping(self) -> Arrival {
        Arrival { node: self.node, revision: self.number, state: Arrived::Dropped }
    }
}

impl Lattice for PackCell {
    fn join(&mut self, other: &Self) {
        self.released |= other.released;
        self.swept |= other.swept;
        self.spent |= other.spent;
        let mut all: SmallVec<[CopyToken; 4]> =
            self.top.iter().chain(&other.top).copied().collect();
        all.sort_unstable_by(|a, b| b.cmp(a));
        let first = all.first().copied();
        let second = all.into_iter().find(|token| Some(token.node) != first.map(|top| top.node));
        self.top = first.into_iter().chain(second).collect();
        join_sorted(&mut self.arrivals, &other.arrivals, |a| a.node, |a, b| *a = *b.max(a));
        join_sorted(&mut self.renewals, &other.renewals, |it| it.id.start, Renewal::join);
        self.forget_old_renewals();
        self.spent &= !self.released && self.renewals.is_empty();
        if self.swept {
            self.arrivals = SmallVec::new();
        }
    }

    fn recurs_in(&self) -> Option<&'static LocalKey<Recurring<Self>>> {
        thread_local!(static CELLS: Recurring<PackCell> = Recurring::default());
        Some(&CELLS)
    }
}

impl Ledger {
    /// Visits every run of packs with equal tokens, in no order. It may leave out released and spent ones.
    pub fn visit_packs(&self, mut visit: impl FnMut(StartId, Range<u32>, &PackCell)) {
        for shard in self.shards() {
            if let (ShardKey::Packs(series), Shard::Packs(runs)) = shard {
                for (seqs, cell) in runs.iter() {
                    visit(series.start, seqs, cell);
                }
            }
        }
        self.visit_folded_packs(visit);
    }
}

impl PackCell {
    fn token(token: CopyToken) -> Self {
        Self { top: SmallVec::from_elem(token, 1), ..Self::default() }
    }

    /// The fact by which `node`, which has the verified bytes, takes the highest token.
    pub fn take(&self, node: NodeId) -> Self {
        let number = self.top.first().map_or(0, |top| top.number.saturating_add(1));
        Self::token(CopyToken { number, node, retracted: false })
    }

    /// [`Self::take`], numbered so that the packs of a series end with equal cells however they
    /// travelled, and are then stored and sent as one run.
    ///
    /// A node on which copies `rest` takes a round number. It ties with a round token that is
    /// there already, and any other node stays below one, provided that this makes it a keeper and
    /// leaves it `content`. Either is what it could have written had it not yet heard of that
    /// token, so the rule for deleting needs no change.
    pub fn take_tidily(&self, node: NodeId, rest: bool, content: impl Fn(&Self) -> bool) -> Self {
        let token = |number| Self::token(CopyToken { number, node, retracted: false });
        let [highest, second] = [0, 1].map(|rank| self.top.get(rank).map_or(0, |t| t.number));
        if highest > 0 && highest.is_multiple_of(ROUND) {
            let modest = token(if rest { highest } else { second.saturating_add(1) });
            let mut then = self.clone();
            then.join(&modest);
            if then.kept_by(node) && content(&then) {
                return modest;
            }
        }
        if rest { token((highest / ROUND + 1).saturating_mul(ROUND)) } else { self.take(node) }
    }

    /// The fact by which `node`, which lacks the bytes, gives up its token, if it has one.
    pub fn retract(&self, node: NodeId) -> Option<Self> {
        let token = self.top.iter().find(|token| token.node == node && !token.retracted)?;
        Some(Self::token(CopyToken { retracted: true, ..*token }))
    }

    /// The same, for a keeper that deletes its copy on purpose.
    pub fn drop_for_room(&self, node: NodeId) -> Option<Self> {
        let mut fact = self.retract(node)?;
        fact.arrivals.push(fact.top[0].dropping());
        Some(fact)
    }

    /// Whether it lacks a keeper because one had no room for it. A loss does not count.
    pub fn was_dropped(&self) -> bool {
        self.top.iter().any(|token| token.retracted && self.arrivals.contains(&token.dropping()))
    }

    /// Whether any destination has reported on it, which shows that it is not raw data.
    pub fn has_destination(&self) -> bool {
        self.arrivals.iter().any(|arrival| arrival.state != Arrived::Dropped)
    }

    /// The fact that marks the pack.
    pub fn release(&self, swept: bool) -> Self {
        let mut renewals = self.renewals.clone();
        renewals.iter_mut().for_each(|it| it.is_ended = true);
        Self { top: self.top.clone(), released: true, swept, renewals, ..Self::default() }
    }

    /// Whether a keeper has deleted it without hearing from every node. Something may then still hold
    /// it, and any copy may be the last.
    pub fn is_unswept(&self) -> bool {
        self.released && !self.swept
    }

    /// Whether a copy on `node` is more than cache.
    pub fn rests_on(&self, node: NodeId) -> bool {
        self.is_unswept() || self.kept_by(node)
    }

    /// A repeat that outlived the mark has yet to be released, so later releases must hear of it.
    pub fn is_released_or_spent(&self) -> bool {
        self.released && self.standing_renewals().next().is_none() || self.spent
    }

    pub fn arrival(&self, node: NodeId) -> Option<Arrived> {
        self.arrivals.iter().find(|arrival| arrival.node == node).map(|arrival| arrival.state)
    }

    /// The fact by which a destination reports on the pack.
    pub fn report(&self, node: NodeId, state: Arrived) -> Self {
        let last = self.arrivals.iter().find(|arrival| arrival.node == node);
        let revision = last.map_or(0, |last| last.revision.saturating_add(1));
        let arrivals = SmallVec::from_elem(Arrival { node, revision, state }, 1);
        Self { arrivals, ..Self::default() }
    }

    pub fn awaited_by(&self, destination: NodeId) -> bool {
        !self.released && self.is_lacked_by(destination)
    }

    /// Whether it was marked for room before it had reached the destination. Up to disk format 1.6 a mark
    /// erased the arrivals, and with them the tokens' numbers.
    pub fn was_denied_to(&self, destination: NodeId) -> bool {
        self.is_unswept()
            && self.top.iter().any(|it| it.number > 0)
            && self.is_lacked_by(destination)
    }

    fn is_lacked_by(&self, destination: NodeId) -> bool {
        self.arrival(destination).is_none_or(|state| state == Arrived::Lost)
    }

    /// The holders of the live tokens, highest first.
    pub fn keepers(&self) -> impl Iterator<Item = NodeId> {
        self.top.iter().filter(|token| !token.retracted).map(|token| token.node)
    }

    pub fn kept_by(&self, node: NodeId) -> bool {
        self.keepers().any(|keeper| keeper == node)
    }

    pub fn saved(&self) -> bool {
        self.keepers().count() == 2
    }

    /// Whether it has had two keepers, whatever has become of them.
    pub fn was_saved(&self) -> bool {
        self.top.len() == 2
    }

    /// Whether two other nodes have stored it, under tokens that outrank any of `node`.
    pub fn was_acknowledged_to(&self, node: NodeId) -> bool {
        self.saved() && !self.kept_by(node)
    }

    /// The two other nodes whose acknowledgments allow `node` to delete its copy.
    pub fn acknowledgments(
        &self,
        node: NodeId,
        silent: impl Fn(NodeId) -> bool,
    ) -> Option<[NodeId; 2]> {
        let is_other = |keeper| keeper != node || Bug::EvictOnStaleCount.is_planted();
        let counts = |keeper| !silent(keeper) && self.relieves(node, keeper);
        let mut others = self.keepers().filter(|&keeper| is_other(keeper) && counts(keeper));
        (!self.is_unswept()).then_some([others.next()?, others.next()?])
    }

    /// Whether `node`, which has the verified bytes, should take a new token: to repair a lost
    /// copy, or to lift a token off a node of a lesser role.
    pub fn calls_on<R: Ord>(
        &self,
        node: NodeId,
        role: impl Fn(NodeId) -> R,
        silent: impl Fn(NodeId) -> bool,
    ) -> bool {
        let sound = |token: &CopyToken| !token.retracted && !silent(token.node);
        match self.top.iter().position(|token| token.node == node) {
            Some(mine) if self.top[mine].retracted => true,
            Some(mine) => self.top[..mine].iter().any(|t| !sound(t) || role(t.node) < role(node)),
            // A cut-off rover finds everybody silent. It must not answer by taking on its whole
            // cache, so silence alone calls on no node of a lesser role than the silent ones.
            None => {
                self.top.len() < 2
                    || self.top.iter().any(|token| token.retracted || role(token.node) < role(node))
                    || self.top.iter().any(|t| silent(t.node) && role(t.node) == role(node))
            }
        }
    }
}
