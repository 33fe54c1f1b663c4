//! Where a task's inputs are known to be, and which node has bid to run it.

use serde::{Deserialize, Serialize};

use super::runs::Lattice;
use crate::ids::NodeId;

/// Where the task's inputs are, so that a token which waits elsewhere can go there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Site {
    /// Twice a weight, and one more if it is sure. Up to disk format 1.3 this was a `bool`, which
    /// encodes as 0 and 1 do.
    pub rank: u8,
    pub node: NodeId,
}

impl Site {
    /// The lead input is there or, if not `sure`, will be, going by a neighbouring task's.
    pub fn of_lead(sure: bool, node: NodeId) -> Self {
        Self { rank: sure.into(), node }
    }

    /// The node has that many bytes of the inputs. Its weight is their logarithm.
    pub fn bid(bytes: u64, node: NodeId) -> Self {
        Self { rank: 2 * bytes.max(1).ilog2() as u8, node }
    }

    /// The task is to run there, wherever its inputs are.
    pub fn anchor(node: NodeId) -> Self {
        Self { rank: u8::MAX, node }
    }

    pub fn won(self) -> Self {
        Self { rank: self.rank | 1, ..self }
    }

    pub fn is_sure(self) -> bool {
        self.rank % 2 == 1
    }

    /// Whether it was named for the bytes that are there.
    pub fn is_weighed(self) -> bool {
        (2..u8::MAX).contains(&self.rank)
    }

    pub fn is_bid(self) -> bool {
        self.is_weighed() && !self.is_sure()
    }

    pub fn outweighs(self, other: Option<Self>) -> bool {
        other.is_none_or(|other| self.rank / 2 > other.rank / 2)
    }
}

/// A bid may never be answered, so it is kept beside the site, and hides no news of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Encoded", into = "Encoded")]
pub struct Sites {
    named: Option<Site>,
    /// The highest, for as long as it is above the site.
    bid: Option<Site>,
    stranded: bool,
}

/// Up to disk format 1.3 this was an `Option`, which encodes as the first two variants do.
#[derive(Serialize, Deserialize)]
enum Encoded {
    None,
    One(Site),
    Both(Site, Site),
    Stranded([Option<Site>; 2]),
}

impl Sites {
    pub const STRANDED: Self = Self { named: None, bid: None, stranded: true };

    pub fn of(site: Site) -> Self {
        match site.is_bid() {
            true => Self { bid: Some(site), ..Self::default() },
            false => Self { named: Some(site), ..Self::default() },
        }
    }

    /// Where a token that lacks its lead input should go.
    pub fn named(self) -> Option<Site> {
        self.named
    }

    /// What a new bid must outweigh.
    pub fn highest(self) -> Option<Site> {
        self.bid.or(self.named)
    }

    /// Whether the lead input is known to exist.
    pub fn is_sure(self) -> bool {
        self.stranded || self.named.is_some_and(Site::is_sure)
    }

    /// Whether the lead input lies with nodes that cannot run the task. Any node that can may then
    /// claim it, and fetch the input.
    pub fn is_stranded(self) -> bool {
        self.stranded
    }

    /// The node that has said that it has the lead input.
    pub fn lead_seen_on(self) -> Option<NodeId> {
        self.named.filter(|&site| site == Site::of_lead(true, site.node)).map(|site| site.node)
    }
}

impl Lattice for Sites {
    fn join(&mut self, other: &Self) {
        self.stranded |= other.stranded;
        self.named = self.named.max(other.named);
        self.bid = self.bid.max(other.bid).filter(|&bid| Some(bid) > self.named);
    }
}

impl From<Encoded> for Sites {
    fn from(encoded: Encoded) -> Self {
        match encoded {
            Encoded::None => Self::default(),
            Encoded::One(site) => Self::of(site),
            Encoded::Both(named, bid) => {
                let mut sites = Self::of(named);
                sites.join(&Self::of(bid));
                sites
            }
            Encoded::Stranded(both) => {
                let mut sites = Self::STRANDED;
                for site in both.into_iter().flatten() {
                    sites.join(&Self::of(site));
                }
                sites
            }
        }
    }
}

impl From<Sites> for Encoded {
    fn from(Sites { named, bid, stranded }: Sites) -> Self {
        match (named, bid) {
            _ if stranded => Self::Stranded([named, bid]),
            (Some(named), Some(bid)) => Self::Both(named, bid),
            (named, bid) => named.or(bid).map_or(Self::None, Self::One),
        }
    }
}
