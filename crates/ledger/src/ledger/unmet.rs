//! Which of its pins a node has yet to get.
//!
//! Every node has all pins, so one bit a name says that. Nothing tells a name that does not exist yet
//! from one that does, so a node must ask for them all at once.

use serde::{Deserialize, Serialize};

use super::pins::PageId;
use super::values::Latest;
use super::{Ledger, Shard, ShardKey};
use crate::ids::{NameKey, NodeId};

/// Of one page of pins.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Unmet {
    /// How many names the page had. It only grows, so this tells which they were.
    names: u32,
    /// One for each of those, in their order. There are none if all are met.
    bits: Vec<u8>,
}

impl Unmet {
    pub fn of(page: &[NameKey], is_unmet: impl Fn(NameKey) -> bool) -> Self {
        let mut bits = vec![0u8; page.len().div_ceil(8)];
        for (place, _) in page.iter().enumerate().filter(|(_, name)| is_unmet(**name)) {
            bits[place / 8] |= 1 << (place % 8);
        }
        if bits.iter().all(|&byte| byte == 0) {
            return Self::default();
        }
        Self { names: page.len() as u32, bits }
    }

    /// `None` if the page has grown since, or has yet to grow that far here.
    pub fn names(&self, page: &[NameKey]) -> Option<Vec<NameKey>> {
        let is_set =
            |place: usize| self.bits.get(place / 8).is_some_and(|it| it >> (place % 8) & 1 == 1);
        let names = page.iter().enumerate().filter(|&(place, _)| is_set(place));
        (self.bits.is_empty() || page.len() == self.names as usize)
            .then(|| names.map(|(_, &name)| name).collect())
    }
}

impl Ledger {
    pub fn unmet(&self, node: NodeId, page: PageId) -> Option<&Latest<Unmet>> {
        match self.unfolded(ShardKey::Unmet(node, page))? {
            Shard::Unmet(unmet) => Some(unmet),
            _ => None,
        }
    }
}
