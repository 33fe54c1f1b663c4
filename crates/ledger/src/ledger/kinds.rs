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
use super::handover::Handover;
use super::lost::Sought;
use super::pins::{PageId, PinPage};
use super::posts::{Post, Posts};
use super::rolls::{Audience, Forgotten, FoundPages, LostPages, Roll, Stems};
use super::runs::{Runs, Shared};
use super::saved::SavedPacks;
use super::shard::{BatchId, CELL_BYTES, Content, RUN_BYTES, Rank, SMALL_BYTES, SeriesId};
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

/// A row is `Variant(value: Type), most bytes, [keys];`, and each of its keys is
/// `Variant(fields) if the value fits => rank`.
macro_rules! shard_kinds {
    ($($kind:ident($value:ident: $content:ty), $bytes:expr, [$(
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
                    $(Self::$kind($value) => $bytes,)+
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
    Header(header: Shared<Header>), SMALL_BYTES, [
        Header(plan: PlanId) if !header.homes.is_empty() => Rank::Definition,
    ];
    Tasks(runs: Arc<Runs<TaskCell>>), runs.len() * (RUN_BYTES + CELL_BYTES), [
        Tasks(batch: BatchId) if is_inside(runs.span(), batch.tasks())
            => Rank::Ordinary,
    ];
    Packs(runs: Arc<Runs<PackCell>>), runs.len() * (RUN_BYTES + CELL_BYTES), [
        Packs(series: SeriesId) if is_inside(runs.span(), series.packs())
            => Rank::Ordinary,
    ];
    Wants(wants: Shared<Wants>), SMALL_BYTES, [
        Wants(node: NodeId) => Rank::Ordinary,
    ];
    Profile(profile: Shared<Latest<Profile>>), SMALL_BYTES, [
        Profile(node: NodeId) => Rank::Ordinary,
    ];
    Retired(retired: Shared<Retired>), SMALL_BYTES, [
        Retired => Rank::Ordinary,
    ];
    ExactRelease(release: Shared<ExactRelease>), SMALL_BYTES + release.most_bytes(), [
        Release(id: ReleaseId) => Rank::Last,
    ];
    Seal(seal: Shared<Seal>), SMALL_BYTES + seal.packed_bytes(), [
        /// By its prefix.
        Seal(prefix: NameKey) => Rank::Ordinary,
        /// By its digest: the names that a seal left out, and the one that replaced it lists.
        Omitted(digest: [u8; 8]) => Rank::Ordinary,
    ];
    Part(part: Shared<Part>), SMALL_BYTES, [
        /// A numbered [`Part`] of a forecast.
        Forecast(edition: Edition, number: u32) => Rank::Ordinary,
        /// A numbered [`Part`] of an operator's file.
        File(file: FileId, number: u32) => Rank::Ordinary,
        /// A numbered [`Part`] of a plan.
        Part(definition: Definition, number: u32) => Rank::Definition,
    ];
    Forgotten(forgotten: Shared<Forgotten>), SMALL_BYTES, [
        Forgotten(series: SeriesId) => Rank::Ordinary,
    ];
    Stems(stems: Shared<Stems>), stems.0.iter().map(|stem| stem.len() + 1).sum(), [
        /// By the node on which the data was put.
        Stems(maker: NodeId) => Rank::Ordinary,
    ];
    Roll(roll: Shared<Roll>), roll.names().map(|name| name.len() + CELL_BYTES).sum(), [
        Roll(pack: PackId, audience: Audience)
            => Rank::Ordinary,
    ];
    Takeovers(takeovers: Shared<Takeovers>), SMALL_BYTES, [
        Takeovers(plan: PlanId) => Rank::Ordinary,
    ];
    Terms(terms: Shared<Terms>), SMALL_BYTES + terms.most_bytes(), [
        Terms(panel: PanelId) => Rank::Last,
    ];
    Answer(answer: Shared<Answer>), SMALL_BYTES + answer.most_bytes(), [
        /// By the node that gave it.
        Answer(panel: PanelId, by: NodeId) if answer.by.node == by => Rank::Last,
    ];
    Troubles(troubles: Shared<Troubles>), SMALL_BYTES, [
        Troubles(node: NodeId) => Rank::Ordinary,
    ];
    Estimates(estimates: Shared<Estimates>), SMALL_BYTES, [
        Estimates => Rank::Ordinary,
    ];
    Late(late: Shared<Late>), SMALL_BYTES, [
        Late(plan: PlanId) => Rank::Ordinary,
    ];
    StandingOrders(orders: Shared<StandingOrders>), SMALL_BYTES + orders.range_count() * CELL_BYTES, [
        StandingOrders(standing: StandingId) => Rank::Ordinary,
    ];
    Throttles(throttles: Shared<Throttles>), SMALL_BYTES + throttles.0.len() * CELL_BYTES, [
        /// By the node whose slots they lower.
        Throttles(node: NodeId) => Rank::Ordinary,
    ];
    PinPage(page: Shared<PinPage>), page.most_bytes(), [
        /// By the node that is to keep the datasets.
        PinPage(node: NodeId, id: PageId) => Rank::Bulky,
    ];
    Twins(twins: Shared<Twins>), SMALL_BYTES + twins.0.len() * CELL_BYTES, [
        /// With the plan that their results are compared with.
        Twins(batch: BatchId, other: PlanId) => Rank::Ordinary,
    ];
    Posts(posts: Shared<Posts>), SMALL_BYTES + posts.0.len() * size_of::<(u32, Post)>(), [
        Posts(batch: BatchId) => Rank::Ordinary,
    ];
    Destroyed(destroyed: Shared<Retired>), SMALL_BYTES, [
        /// The retired nodes whose disks an operator has declared to be gone.
        Destroyed => Rank::Ordinary,
    ];
    Handover(handover: Shared<Handover>), SMALL_BYTES + handover.most_bytes(), [
        Handover => Rank::Ordinary,
    ];
    Unmet(unmet: Shared<Latest<Unmet>>), SMALL_BYTES, [
        Unmet(node: NodeId, page: PageId) => Rank::Ordinary,
    ];
    LastHold(last: Shared<Latest<()>>), CELL_BYTES, [
        /// The number of the last pin or retry that was given on this node.
        HoldsAnnounced(by: NodeId) => Rank::First,
        /// The same, where all of them have arrived.
        HoldsTold(by: NodeId) => Rank::Last,
    ];
    LostPages(lost: Shared<LostPages>), SMALL_BYTES + lost.value.len() * size_of::<PackId>(), [
        LostPages(asker: NodeId) => Rank::Bulky,
    ];
    FoundPages(found: Shared<FoundPages>), found.value.iter().map(|it| it.1.most_bytes()).sum(), [
        FoundPages(asker: NodeId) => Rank::Bulky,
    ];
    Sought(sought: Shared<Sought>), sought.0.keys().map(|name| name.len() + CELL_BYTES).sum(), [
        /// By the node that lost the pack.
        Sought(pack: PackId, by: NodeId) => Rank::Ordinary,
    ];
    Ranked(list: Shared<Wants>), SMALL_BYTES + list.value.len() * size_of::<NameKey>(), [
        /// The names that a node asks for at one priority.
        Ranked(node: NodeId, priority: u8) => Rank::Ordinary,
    ];
    Deeds(deeds: Shared<Deeds>), CELL_BYTES + deeds.most_bytes(), [
        /// By a plan, or by the id of a standing plan.
        Deeds(plan: PlanId) if deeds.is_within_limits() => Rank::Ordinary,
    ];
    Saved(saved: Shared<SavedPacks>), CELL_BYTES + saved.seqs().count() * RUN_BYTES, [
        /// By the start that made the packs.
        Saved(start: StartId) => Rank::Ordinary,
    ];
    OldChecks(card: Shared<Latest<OldCard>>), SMALL_BYTES, [
        /// Disk format 1.8 wrote this and the next, and only its migration reads them.
        OldChecks(node: NodeId) if false => Rank::Ordinary,
    ];
    OldTrust(trust: Shared<OldTrust>), SMALL_BYTES, [
        OldTrust(node: NodeId) if false => Rank::Ordinary,
    ];
    Checks(card: Shared<Latest<Card>>), SMALL_BYTES + card.value.most_bytes(), [
        /// By the node that made them.
        Checks(node: NodeId) => Rank::Ordinary,
    ];
    Trust(trust: Shared<Trust>), SMALL_BYTES, [
        Trust(node: NodeId) => Rank::Ordinary,
    ];
}

fn is_inside(span: Range<u32>, all: Range<u32>) -> bool {
    all.start <= span.start && span.end <= all.end
}
