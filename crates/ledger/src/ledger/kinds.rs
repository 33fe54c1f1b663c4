//! The table of the kinds of shard. All that differs between kinds, but for a node's reaction to a
//! change, follows from a kind's row.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::checks::{Card, OldCard};
use super::copies::PackCell;
use super::decrees::{Edition, ExactRelease, FileId, ReleaseId, Retired, Seal};
use super::deeds::Deeds;
use super::definitions::Definition;
use super::estimates::Estimates;
use super::gists::Gist;
use super::handover::Handover;
use super::lost::Sought;
use super::pins::{PageId, PinPage};
use super::posts::Posts;
use super::rolls::{Audience, Forgotten, FoundPages, LostPages, Roll, Stems};
use super::runs::{Runs, Shared};
use super::saved::SavedPacks;
use super::shard::{BatchId, Content, KEY_BYTES, Rank, SeriesId};
use super::standing::StandingOrders;
use super::takeovers::Takeovers;
use super::task::TaskCell;
use super::terms::{Answer, PanelId, Terms};
use super::throttles::Throttles;
use super::timing::Late;
use super::trust::{OldTrust, Trust};
use super::twins::Twins;
use super::unmet::Unmet;
use super::values::{Header, Latest, Part, Profile, Troubles, Wants};
use crate::ids::{NameKey, NodeId, PackId, PlanId, StartId};
use crate::plan::StandingId;

/// A row is `Variant(value: Type), [keys];`, and each of its keys is
/// `Variant(fields) if the value fits => rank`.
macro_rules! shard_kinds {
    ($($kind:ident($value:ident: $content:ty), [$(
        $(#[$doc:meta])*
        $key:ident $(($($field:ident: $part:ty),+))? $(if $fits:expr)? => $rank:expr
    ),+ $(,)?];)+) => {
        /// Within a [`Rank`], a contact sends shards in this order: token state before definitions.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub enum ShardKey {
            $($($(#[$doc])* $key $(($($part),+))?,)+)+
        }

        /// A shard's state, or any part of it. Cheap to clone.
        #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
        pub enum Shard {
            $($kind($content),)+
        }

        #[allow(unused_variables)]
        impl ShardKey {
            pub fn rank(self) -> Rank {
                match self {
                    $($(Self::$key $(($($field),+))? => $rank,)+)+
                }
            }
        }

        #[allow(unused_variables)]
        impl Shard {
            /// Whether a peer may send this under that key.
            pub fn fits(&self, key: ShardKey) -> bool {
                match self {
                    $(Self::$kind($value) => match key {
                        $(ShardKey::$key $(($($field),+))? => true $(&& $fits)?,)+
                        _ => false,
                    },)+
                }
            }

            /// An estimate of its encoded size, as if no two runs shared a cell.
            pub fn most_bytes(&self) -> usize {
                match self {
                    $(Self::$kind($value) => KEY_BYTES + Content::most_bytes($value),)+
                }
            }

            pub fn digest(&self) -> u64 {
                match self {
                    $(Self::$kind(value) => Content::digest(value),)+
                }
            }

            /// What would change if `other` were joined in, as it would then be.
            pub fn news_in(&self, other: &Self) -> Option<Self> {
                match self {
                    $(Self::$kind(mine) => {
                        let Self::$kind(theirs) = other else { return None };
                        Content::news_in(mine, theirs).map(Self::$kind)
                    })+
                }
            }

            /// Applies the result of [`Self::news_in`].
            pub fn overlay(&mut self, news: &Self) {
                match self {
                    $(Self::$kind(mine) => {
                        let Self::$kind(news) = news else { panic!("news of another kind of shard") };
                        Content::overlay(mine, news)
                    })+
                }
            }

            /// Reports the indices that it covers. A shard that is one value covers index 0.
            pub fn for_each_range(&self, visit: impl FnMut(Range<u32>)) {
                match self {
                    $(Self::$kind(value) => Content::for_each_range(value, visit),)+
                }
            }

            /// Just these sorted, disjoint ranges of it.
            pub fn slice(&self, ranges: impl IntoIterator<Item = Range<u32>>) -> Self {
                match self {
                    $(Self::$kind(value) => Self::$kind(Content::slice(value, ranges)),)+
                }
            }
        }
    };
}

// The place of a row, and of a key, is its tag on disk and on the wire. New ones go at the end.
shard_kinds! {
    Header(header: Shared<Header>), [
        Header(plan: PlanId) if !header.homes.is_empty() => Rank::Definition,
    ];
    Tasks(runs: Arc<Runs<TaskCell>>), [
        Tasks(batch: BatchId) if is_inside(runs.span(), batch.tasks())
            => Rank::Ordinary,
    ];
    Packs(runs: Arc<Runs<PackCell>>), [
        Packs(series: SeriesId) if is_inside(runs.span(), series.packs())
            => Rank::Ordinary,
    ];
    Wants(wants: Shared<Wants>), [
        Wants(node: NodeId) => Rank::Ordinary,
    ];
    Profile(profile: Shared<Latest<Profile>>), [
        Profile(node: NodeId) => Rank::Ordinary,
    ];
    Retired(retired: Shared<Retired>), [
        Retired => Rank::Ordinary,
    ];
    ExactRelease(release: Shared<ExactRelease>), [
        Release(id: ReleaseId) => Rank::Last,
    ];
    Seal(seal: Shared<Seal>), [
        /// By its prefix.
        Seal(prefix: NameKey) => Rank::Ordinary,
        /// By its digest: the names that a seal left out, and the one that replaced it lists.
        Omitted(digest: [u8; 8]) => Rank::Ordinary,
    ];
    Part(part: Shared<Part>), [
        /// A numbered [`Part`] of a forecast.
        Forecast(edition: Edition, number: u32) => Rank::Ordinary,
        /// A numbered [`Part`] of an operator's file.
        File(file: FileId, number: u32) => Rank::Ordinary,
        /// A numbered [`Part`] of a plan.
        Part(definition: Definition, number: u32) => Rank::Definition,
    ];
    Forgotten(forgotten: Shared<Forgotten>), [
        Forgotten(series: SeriesId) => Rank::Ordinary,
    ];
    Stems(stems: Shared<Stems>), [
        /// By the node on which the data was put.
        Stems(maker: NodeId) => Rank::Ordinary,
    ];
    Roll(roll: Shared<Roll>), [
        Roll(pack: PackId, audience: Audience)
            => Rank::Ordinary,
    ];
    Takeovers(takeovers: Shared<Takeovers>), [
        Takeovers(plan: PlanId) => Rank::Ordinary,
    ];
    Terms(terms: Shared<Terms>), [
        Terms(panel: PanelId) => Rank::Last,
    ];
    Answer(answer: Shared<Answer>), [
        /// By the node that gave it.
        Answer(panel: PanelId, by: NodeId) if answer.by.node == by => Rank::Last,
    ];
    Troubles(troubles: Shared<Troubles>), [
        Troubles(node: NodeId) => Rank::Ordinary,
    ];
    Estimates(estimates: Shared<Estimates>), [
        Estimates => Rank::Ordinary,
    ];
    Late(late: Shared<Late>), [
        Late(plan: PlanId) => Rank::Ordinary,
    ];
    StandingOrders(orders: Shared<StandingOrders>), [
        StandingOrders(standing: StandingId) => Rank::Ordinary,
    ];
    Throttles(throttles: Shared<Throttles>), [
        /// By the node whose slots they lower.
        Throttles(node: NodeId) => Rank::Ordinary,
    ];
    PinPage(page: Shared<PinPage>), [
        /// By the node that is to keep the datasets.
        PinPage(node: NodeId, id: PageId) => Rank::Bulky,
    ];
    Twins(twins: Shared<Twins>), [
        /// With the plan that their results are compared with.
        Twins(batch: BatchId, other: PlanId) => Rank::Ordinary,
    ];
    Posts(posts: Shared<Posts>), [
        Posts(batch: BatchId) => Rank::Ordinary,
    ];
    Destroyed(destroyed: Shared<Retired>), [
        /// The retired nodes whose disks an operator has declared to be gone.
        Destroyed => Rank::Ordinary,
    ];
    Handover(handover: Shared<Handover>), [
        Handover => Rank::Ordinary,
    ];
    Unmet(unmet: Shared<Latest<Unmet>>), [
        Unmet(node: NodeId, page: PageId) => Rank::Ordinary,
    ];
    LastHold(last: Shared<Latest<()>>), [
        /// The number of the last pin or retry that was given on this node.
        HoldsAnnounced(by: NodeId) => Rank::First,
        /// The same, where all of them have arrived.
        HoldsTold(by: NodeId) => Rank::Last,
    ];
    LostPages(lost: Shared<LostPages>), [
        LostPages(asker: NodeId) => Rank::Bulky,
    ];
    FoundPages(found: Shared<FoundPages>), [
        FoundPages(asker: NodeId) => Rank::Bulky,
    ];
    Sought(sought: Shared<Sought>), [
        /// By the node that lost the pack.
        Sought(pack: PackId, by: NodeId) => Rank::Ordinary,
    ];
    Ranked(list: Shared<Wants>), [
        /// The names that a node asks for at one priority.
        Ranked(node: NodeId, priority: u8) => Rank::Ordinary,
    ];
    Deeds(deeds: Shared<Deeds>), [
        /// By a plan, or by the id of a standing plan.
        Deeds(plan: PlanId) if deeds.is_within_limits() => Rank::Ordinary,
    ];
    Saved(saved: Shared<SavedPacks>), [
        /// By the start that made the packs.
        Saved(start: StartId) => Rank::Ordinary,
    ];
    OldChecks(card: Shared<Latest<OldCard>>), [
        /// Disk format 1.8 wrote this and the next, and only its migration reads them.
        OldChecks(node: NodeId) if false => Rank::Ordinary,
    ];
    OldTrust(trust: Shared<OldTrust>), [
        OldTrust(node: NodeId) if false => Rank::Ordinary,
    ];
    Checks(card: Shared<Latest<Card>>), [
        /// By the node that made them.
        Checks(node: NodeId) => Rank::Ordinary,
    ];
    Trust(trust: Shared<Trust>), [
        Trust(node: NodeId) => Rank::Ordinary,
    ];
    Gist(gist: Shared<Gist>), [
        Gist(plan: PlanId) => Rank::Definition,
    ];
}

fn is_inside(span: Range<u32>, all: Range<u32>) -> bool {
    all.start <= span.start && span.end <= all.end
}
