//! The units in which the ledger is stored, compared and sent.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::cards::{Header, Latest, Part, Profile, Troubles, Wants};
use super::copies::PackCell;
use super::decrees::{Edition, ExactRelease, FileId, Release, ReleaseId, Retired, Seal, Sequel};
use super::definitions::Definition;
use super::estimates::Estimates;
use super::late::Late;
use super::old_panel::OldPanel;
use super::pins::{OldPins, PinPage};
use super::posts::Posts;
use super::rolls::{Audience, Forgotten, Roll, Stems};
use super::runs::{Lattice, Runs, Shared, digest_of};
use super::standing::StandingOrders;
use super::takeovers::Takeovers;
use super::task::TaskCell;
use super::terms::{Answer, PanelId, Terms};
use super::throttles::Throttles;
use super::twins::Twins;
use crate::ids::{NameKey, NodeId, PackId, PlanId, StartId, TaskId};
use crate::plan::StandingId;

pub const BATCH_TASKS: u32 = 2048;
pub const SERIES_PACKS: u32 = 128;

/// [`BATCH_TASKS`] consecutive tasks of a plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BatchId {
    pub plan: PlanId,
    pub number: u32,
}

/// [`SERIES_PACKS`] consecutive packs of a start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SeriesId {
    pub start: StartId,
    pub number: u32,
}

impl BatchId {
    pub fn of(task: TaskId) -> Self {
        Self { plan: task.plan, number: task.index / BATCH_TASKS }
    }

    pub fn tasks(self) -> Range<u32> {
        nth(self.number, BATCH_TASKS)
    }

    /// The batches that `tasks` touch, each with its share of them.
    pub fn covering(plan: PlanId, tasks: Range<u32>) -> impl Iterator<Item = (Self, Range<u32>)> {
        (tasks.start / BATCH_TASKS..tasks.end.div_ceil(BATCH_TASKS)).map(move |number| {
            let all = nth(number, BATCH_TASKS);
            (Self { plan, number }, all.start.max(tasks.start)..all.end.min(tasks.end))
        })
    }
}

impl SeriesId {
    pub fn of(pack: PackId) -> Self {
        Self { start: pack.start, number: pack.seq / SERIES_PACKS }
    }

    pub fn packs(self) -> Range<u32> {
        nth(self.number, SERIES_PACKS)
    }
}

fn nth(number: u32, length: u32) -> Range<u32> {
    let start = number.saturating_mul(length);
    start..start.saturating_add(length)
}

/// In the order in which a contact sends them: token state before definitions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ShardKey {
    Header(PlanId),
    Tasks(BatchId),
    Packs(SeriesId),
    /// Disk formats up to 1.3 only. No shard fits it.
    OldPanel(PanelId),
    Wants(NodeId),
    /// Disk formats up to 1.4 only. No shard fits it.
    OldPins(NodeId),
    Profile(NodeId),
    /// A part of a plan as disk formats up to 1.2 filed it. No shard fits it.
    OldPart(PlanId, u32),
    Retired,
    Release(ReleaseId),
    /// By its prefix.
    Seal(NameKey),
    /// A numbered [`Part`] of a forecast.
    Forecast(Edition, u32),
    /// A numbered [`Part`] of an operator's file.
    File(FileId, u32),
    /// A numbered [`Part`] of a plan.
    Part(Definition, u32),
    Forgotten(SeriesId),
    /// By the node on which the data was put.
    Stems(NodeId),
    Roll(PackId, Audience),
    /// As a [`Seal`], by its digest: the names that a seal left out, and the one that replaced it lists.
    Omitted([u8; 8]),
    Takeovers(PlanId),
    Terms(PanelId),
    /// By the node that gave it.
    Answer(PanelId, NodeId),
    Troubles(NodeId),
    Estimates,
    Late(PlanId),
    StandingOrders(StandingId),
    /// By the node whose slots they lower.
    Throttles(NodeId),
    /// By the node that is to keep the datasets.
    PinPage(NodeId, u32),
    /// With the plan that their results are compared with.
    Twins(BatchId, PlanId),
    Posts(BatchId),
}

/// A shard's state, or any part of it. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Shard {
    Header(Shared<Header>),
    Tasks(Arc<Runs<TaskCell>>),
    Packs(Arc<Runs<PackCell>>),
    OldPanel(Arc<OldPanel>),
    Wants(Shared<Wants>),
    OldPins(Arc<OldPins>),
    Profile(Shared<Latest<Profile>>),
    Part(Shared<Part>),
    Retired(Shared<Retired>),
    Release(Shared<Release>),
    Seal(Shared<Seal>),
    Forgotten(Shared<Forgotten>),
    Stems(Shared<Stems>),
    Roll(Shared<Roll>),
    Sequel(Shared<Sequel>),
    ExactRelease(Shared<ExactRelease>),
    Takeovers(Shared<Takeovers>),
    Terms(Shared<Terms>),
    Answer(Shared<Answer>),
    Troubles(Shared<Troubles>),
    Estimates(Shared<Estimates>),
    Late(Shared<Late>),
    StandingOrders(Shared<StandingOrders>),
    Throttles(Shared<Throttles>),
    PinPage(Shared<PinPage>),
    Twins(Shared<Twins>),
    Posts(Shared<Posts>),
}

impl Shard {
    /// Whether a peer may send this under that key.
    pub fn fits(&self, key: ShardKey) -> bool {
        let inside =
            |span: Range<u32>, all: Range<u32>| all.start <= span.start && span.end <= all.end;
        match (key, self) {
            (ShardKey::Tasks(batch), Self::Tasks(runs)) => inside(runs.span(), batch.tasks()),
            (ShardKey::Packs(series), Self::Packs(runs)) => inside(runs.span(), series.packs()),
            (ShardKey::Answer(_, node), Self::Answer(answer)) => answer.by.node == node,
            (ShardKey::Header(_), Self::Header(header)) => !header.homes.is_empty(),
            (ShardKey::Terms(_), Self::Terms(_))
            | (ShardKey::Wants(_), Self::Wants(_))
            | (ShardKey::PinPage(..), Self::PinPage(_))
            | (ShardKey::Profile(_), Self::Profile(_))
            | (ShardKey::Retired, Self::Retired(_))
            | (ShardKey::StandingOrders(_), Self::StandingOrders(_))
            | (ShardKey::Troubles(_), Self::Troubles(_))
            | (ShardKey::Release(_), Self::Release(_) | Self::Sequel(_) | Self::ExactRelease(_))
            | (ShardKey::Takeovers(_), Self::Takeovers(_))
            | (ShardKey::Estimates, Self::Estimates(_))
            | (ShardKey::Throttles(_), Self::Throttles(_))
            | (ShardKey::Late(_), Self::Late(_))
            | (ShardKey::Posts(_), Self::Posts(_))
            | (ShardKey::Twins(..), Self::Twins(_))
            | (ShardKey::Seal(_) | ShardKey::Omitted(_), Self::Seal(_))
            | (ShardKey::Roll(..), Self::Roll(_))
            | (ShardKey::Stems(..), Self::Stems(_))
            | (ShardKey::Forgotten(..), Self::Forgotten(_))
            | (ShardKey::Part(..) | ShardKey::Forecast(..) | ShardKey::File(..), Self::Part(_)) => {
                true
            }
            _ => false,
        }
    }

    pub fn digest(&self) -> u64 {
        match self {
            Self::Header(value) => value.digest(),
            Self::Tasks(runs) => runs.digest(),
            Self::Packs(runs) => runs.digest(),
            Self::OldPanel(value) => digest_of(value),
            Self::Terms(value) => value.digest(),
            Self::Answer(value) => value.digest(),
            Self::Wants(value) => value.digest(),
            Self::OldPins(value) => digest_of(value),
            Self::PinPage(value) => value.digest(),
            Self::Profile(value) => value.digest(),
            Self::Part(value) => value.digest(),
            Self::Retired(value) => value.digest(),
            Self::Release(value) => value.digest(),
            Self::Sequel(value) => value.digest(),
            Self::StandingOrders(value) => value.digest(),
            Self::ExactRelease(value) => value.digest(),
            Self::Takeovers(value) => value.digest(),
            Self::Estimates(value) => value.digest(),
            Self::Throttles(value) => value.digest(),
            Self::Late(value) => value.digest(),
            Self::Posts(value) => value.digest(),
            Self::Twins(value) => value.digest(),
            Self::Seal(value) => value.digest(),
            Self::Roll(value) => value.digest(),
            Self::Stems(value) => value.digest(),
            Self::Troubles(value) => value.digest(),
            Self::Forgotten(value) => value.digest(),
        }
    }

    /// What would change if `other` were joined in, as it would then be.
    pub fn news_in(&self, other: &Self) -> Option<Self> {
        fn news<C: Lattice>(mine: &Arc<Runs<C>>, theirs: &Arc<Runs<C>>) -> Option<Arc<Runs<C>>> {
            let news = (!Arc::ptr_eq(mine, theirs)).then(|| mine.news_in(theirs))?;
            (!news.is_empty()).then(|| Arc::new(news))
        }
        match (self, other) {
            (Self::Header(a), Self::Header(b)) => a.joined(b).map(Self::Header),
            (Self::Tasks(a), Self::Tasks(b)) => news(a, b).map(Self::Tasks),
            (Self::Packs(a), Self::Packs(b)) => news(a, b).map(Self::Packs),
            (Self::Terms(a), Self::Terms(b)) => a.joined(b).map(Self::Terms),
            (Self::Answer(a), Self::Answer(b)) => a.joined(b).map(Self::Answer),
            (Self::Wants(a), Self::Wants(b)) => a.joined(b).map(Self::Wants),
            (Self::PinPage(a), Self::PinPage(b)) => a.joined(b).map(Self::PinPage),
            (Self::Profile(a), Self::Profile(b)) => a.joined(b).map(Self::Profile),
            (Self::Part(a), Self::Part(b)) => a.joined(b).map(Self::Part),
            (Self::Retired(a), Self::Retired(b)) => a.joined(b).map(Self::Retired),
            (Self::Release(a), Self::Release(b)) => a.joined(b).map(Self::Release),
            (Self::Sequel(a), Self::Sequel(b)) => a.joined(b).map(Self::Sequel),
            (Self::ExactRelease(a), Self::ExactRelease(b)) => a.joined(b).map(Self::ExactRelease),
            (Self::Takeovers(a), Self::Takeovers(b)) => a.joined(b).map(Self::Takeovers),
            (Self::Estimates(a), Self::Estimates(b)) => a.joined(b).map(Self::Estimates),
            (Self::Throttles(a), Self::Throttles(b)) => a.joined(b).map(Self::Throttles),
            (Self::Posts(a), Self::Posts(b)) => a.joined(b).map(Self::Posts),
            (Self::Twins(a), Self::Twins(b)) => a.joined(b).map(Self::Twins),
            (Self::Late(a), Self::Late(b)) => a.joined(b).map(Self::Late),
            (Self::StandingOrders(a), Self::StandingOrders(b)) => {
                a.joined(b).map(Self::StandingOrders)
            }
            (Self::Seal(a), Self::Seal(b)) => a.joined(b).map(Self::Seal),
            (Self::Roll(a), Self::Roll(b)) => a.joined(b).map(Self::Roll),
            (Self::Troubles(a), Self::Troubles(b)) => a.joined(b).map(Self::Troubles),
            (Self::Stems(a), Self::Stems(b)) => a.joined(b).map(Self::Stems),
            (Self::Forgotten(a), Self::Forgotten(b)) => a.joined(b).map(Self::Forgotten),
            _ => None,
        }
    }

    /// Applies the result of [`Self::news_in`].
    pub fn overlay(&mut self, news: &Self) {
        match (self, news) {
            (Self::Tasks(a), Self::Tasks(b)) => Arc::make_mut(a).overlay(b),
            (Self::Packs(a), Self::Packs(b)) => Arc::make_mut(a).overlay(b),
            (whole, _) => *whole = news.clone(),
        }
    }

    /// Reports the indices that it covers. A shard that is one value covers index 0.
    pub fn for_each_range(&self, mut visit: impl FnMut(Range<u32>)) {
        match self {
            Self::Tasks(runs) => runs.iter().for_each(|(range, _)| visit(range)),
            Self::Packs(runs) => runs.iter().for_each(|(range, _)| visit(range)),
            _ => visit(0..1),
        }
    }

    /// Just these sorted, disjoint ranges of it.
    pub fn slice(&self, ranges: impl IntoIterator<Item = Range<u32>>) -> Self {
        match self {
            Self::Tasks(runs) => Self::Tasks(Arc::new(runs.slice(ranges))),
            Self::Packs(runs) => Self::Packs(Arc::new(runs.slice(ranges))),
            whole => whole.clone(),
        }
    }
}
