//! A plan as it is submitted, stored and sent.

use serde::{Deserialize, Serialize};

use super::PlanError;
use super::keys::{BlockKeys, PlanKey, PlanKeys, Tail, unpacked};
use crate::ids::{Hash, NodeId};
use crate::packed;
use crate::time::Millis;

/// Its encoded fields, and those of its blocks, are fixed. A new one goes in [`keys`](super::keys).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PlanDef {
    pub name: String,
    /// Empty leaves the choice to the submitting node.
    pub witnesses: Vec<NodeId>,
    pub blocks: Vec<BlockDef>,
    pub keys: PlanKeys,
}

/// One `[[tasks]]` block. `name`, `inputs`, `args`, `near` and `deliver` are templates.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockDef {
    pub name: String,
    /// The block is repeated for every combination. The variables of `near` change slowest, then
    /// those of the leading input, then the rest in this order.
    pub each: Vec<(String, Values)>,
    pub kind: String,
    /// The version that the submitter's fleet file gives the kind.
    pub kind_version: String,
    pub inputs: Vec<String>,
    pub args: Vec<String>,
    pub runtime: Millis,
    pub output_bytes: u64,
    /// From when the plan [begins](PlanDef::begins).
    pub deadline: Millis,
    pub priority: u8,
    pub near: Option<String>,
    pub deliver: Vec<String>,
    pub verify: bool,
    /// It runs without the inputs that are known never to exist, instead of being skipped.
    pub gather: bool,
    /// Encoded in the plan's tail.
    #[serde(skip)]
    pub keys: BlockKeys,
}

/// What a variable runs through.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Values {
    /// Both ends included, and padded with zeros to `width` digits.
    Range {
        first: u64,
        last: u64,
        width: u8,
    },
    List(Vec<String>),
}

impl Values {
    /// The numbers from `first` to `last`, both included, without padding.
    pub fn range(first: u64, last: u64) -> Self {
        Self::Range { first, last, width: 0 }
    }

    /// Reads `1..60` or `01..60`. As in a shell, a leading zero pads to the longer end.
    pub fn parse_range(text: &str) -> Option<Self> {
        let (first, last) = text.split_once("..")?;
        let number = |end: &str| end.parse().ok().filter(|_| !end.starts_with('+'));
        let padded = [first, last].iter().any(|end| end.len() > 1 && end.starts_with('0'));
        let width = if padded { first.len().max(last.len()).try_into().ok()? } else { 0 };
        Some(Self::Range { first: number(first)?, last: number(last)?, width })
    }
}

impl PlanDef {
    pub fn start(&self) -> Option<Millis> {
        self.keys.iter().find_map(|key| match *key {
            PlanKey::Start(start) => Some(start),
            _ => None,
        })
    }

    pub fn home(&self) -> Option<NodeId> {
        self.keys.iter().find_map(|key| match *key {
            PlanKey::Home(home) => Some(home),
            _ => None,
        })
    }

    /// When the plan begins, if it or its first repeat was submitted at that mission time.
    pub fn begins(&self, submitted: Millis) -> Millis {
        self.repeat().map(|repeat| repeat.begins(submitted)).or(self.start()).unwrap_or(submitted)
    }

    /// Whether its tasks wait for it to begin. No other plan's wait for a wall clock.
    pub fn is_timed(&self) -> bool {
        self.repeat().is_some() || self.start().is_some()
    }

    /// Covers the name, the named witnesses, the blocks and the keys.
    pub fn content_hash(&self) -> Hash {
        Hash::of(&self.encode())
    }

    /// The compressed form that is stored and sent.
    pub fn to_bytes(&self) -> Vec<u8> {
        packed::compress(&self.encode())
    }

    /// Reads what [`to_bytes`](Self::to_bytes) wrote, unpacking at most [`MAX_PLAN_BYTES`](super::MAX_PLAN_BYTES).
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, PlanError> {
        Self::decode(&unpacked(bytes)?)
    }

    pub(super) fn decode(plain: &[u8]) -> Result<Self, PlanError> {
        let ((name, witnesses, mut blocks), tail) = Tail::read::<(_, _, Vec<BlockDef>)>(plain)?;
        for (k, block) in blocks.iter_mut().enumerate() {
            block.keys = tail.block(k);
        }
        Ok(Self { name, witnesses, blocks, keys: tail.plan })
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        let tail = Tail::of(&self.keys, self.blocks.iter().map(|block| &block.keys));
        tail.after(&(&self.name, &self.witnesses, &self.blocks))
    }
}
