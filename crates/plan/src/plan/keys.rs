//! The keys of a plan that its first encoding has no place for.
//!
//! A plan's id is the hash of its encoding, and that encoding is positional, so a new field would
//! change every id and break every stored plan. The fields of [`PlanDef`] and [`BlockDef`] are
//! therefore fixed. Any further key is a variant here, and is written in a tail after them. A plan
//! that sets none has no tail, and keeps its bytes and its id.
//!
//! To add a key, append a variant. Leave it out of a plan where it has its default value, and never
//! reorder or change the others.
//!
//! [`PlanDef`]: super::PlanDef
//! [`BlockDef`]: super::BlockDef

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{
    Edition, Editions, Gate, MAX_OUTPUTS, MAX_PLAN_BYTES, Output, PlanError, Rating, Renewal,
    Repeat, Revision,
};
use crate::ids::{NodeId, PlanId};
use crate::packed;
use crate::time::Millis;

/// A key of the whole plan.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PlanKey {
    Repeat(Repeat),
    /// The mission time at which a plan without repeats begins.
    Start(Millis),
    /// Where the results are gathered, in place of the node where the plan is submitted.
    Home(NodeId),
    Edition(Edition),
    Revision(Revision),
    /// The inputs of a revision whose tag its planner wrote, though it has added that tag to others.
    /// Likewise a redo's result that the planner wrote, though the corrected repeat reads it for another.
    /// Each is a task and a position, and they are sorted.
    Named(Vec<[u32; 2]>),
    /// The same for the inputs of a redo whose tag no planner wrote, and for such a result of a redo if it got
    /// a tag. An edition takes both from its plan.
    Tagged(Vec<[u32; 2]>),
    Renewal(Renewal),
    /// The plan of which it is a redo. A redo from before disk format 1.8 does not say.
    Redo(PlanId),
    /// The redos that a revision of a repeat has spelled out for its file's inputs, with plain names and no
    /// round. One from before disk format 1.9 does not say, and has those of the round that it revises.
    Substituted(Renewal),
}

/// A key of one `[[tasks]]` block.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum BlockKey {
    /// How many of a node's slots each task takes.
    Cores(u32),
    /// The bytes of memory that each task may use.
    Memory(u64),
    /// The only nodes that may run the tasks, sorted.
    Nodes(Vec<NodeId>),
    /// The first and last position of each group of inputs that are read for one file. The files'
    /// paths differ from task to task as arguments do, so they are stored after those.
    Files(Vec<[u32; 2]>),
    Output(Output),
    Editions(Editions),
    When(Gate),
    PriorityFrom(Rating),
    /// A missing file of a folder counts as an empty input.
    Optional,
}

/// Being sorted, these are encoded alike in whatever order they were given.
pub type PlanKeys = BTreeSet<PlanKey>;
pub type BlockKeys = BTreeSet<BlockKey>;

/// What follows the fixed fields.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Tail {
    pub plan: PlanKeys,
    /// The positions of the blocks that have any keys, rising, each with its keys.
    blocks: Vec<(usize, Arc<BlockKeys>)>,
}

impl Tail {
    pub fn of<'k>(plan: &PlanKeys, blocks: impl Iterator<Item = &'k BlockKeys>) -> Self {
        let mut tail = Self { plan: plan.clone(), blocks: Vec::new() };
        for (position, keys) in blocks.enumerate() {
            tail.push(position, keys);
        }
        tail
    }

    /// Adds the keys of a block that comes after all those so far.
    pub fn push(&mut self, position: usize, keys: &BlockKeys) {
        if !keys.is_empty() {
            // A set takes a kilobyte, and a row mostly has those of the row before.
            let mut recent = self.blocks.iter().rev().take(MAX_OUTPUTS).map(|(_, keys)| keys);
            let shared = recent.find(|known| ***known == *keys).cloned();
            self.blocks.push((position, shared.unwrap_or_else(|| Arc::new(keys.clone()))));
        }
    }

    pub fn block(&self, position: usize) -> BlockKeys {
        let found = self.blocks.binary_search_by_key(&position, |&(position, _)| position);
        found.map(|k| BlockKeys::clone(&self.blocks[k].1)).unwrap_or_default()
    }

    pub fn encode(&self) -> Vec<u8> {
        if *self == Self::default() { Vec::new() } else { encode(self) }
    }

    /// The fixed fields, and then this.
    pub fn after(&self, fixed: &impl Serialize) -> Vec<u8> {
        let mut bytes = encode(fixed);
        bytes.extend(self.encode());
        bytes
    }

    /// Reads the compressed form of what [`after`](Self::after) wrote.
    pub fn unpack<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, Self), PlanError> {
        Self::read(&unpacked(bytes)?)
    }

    /// Reads what [`after`](Self::after) wrote.
    pub fn read<T: DeserializeOwned>(plain: &[u8]) -> Result<(T, Self), PlanError> {
        match take(plain)? {
            (fixed, []) => Ok((fixed, Self::default())),
            (fixed, tail) => {
                Ok((fixed, packed::decode(tail).map_err(|cause| PlanError::damaged(&cause))?))
            }
        }
    }
}

pub(super) fn unpacked(bytes: &[u8]) -> Result<Vec<u8>, PlanError> {
    packed::decompress(bytes, MAX_PLAN_BYTES).map_err(|cause| PlanError::damaged(&cause))
}

/// The first value of a plan's encoding, and what follows it.
pub(super) fn take<T: DeserializeOwned>(plain: &[u8]) -> Result<(T, &[u8]), PlanError> {
    postcard::take_from_bytes(plain).map_err(|error| PlanError::damaged(&error.to_string()))
}

pub(super) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("every field of a plan has an encoding")
}
