//! The bytes of plans.
//!
//! A plan's id fixes its tasks, but not its bytes: those also follow from the version of the program
//! that took it, and of its compressor. So parts are filed under a digest of the whole, and two
//! encodings of one plan lie side by side. Any that is whole will do.

use serde::{Deserialize, Serialize};

use super::dossier::DossierId;
use super::runs::digest_of;
use super::values::Part;
use super::{Ledger, ShardKey};
use crate::ids::PlanId;

/// One encoding of a plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Definition {
    pub plan: PlanId,
    digest: [u8; 8],
    parts: u32,
}

impl Definition {
    pub fn of(plan: PlanId, bytes: &[u8]) -> Self {
        Self { plan, digest: digest_of(&bytes).to_le_bytes(), parts: Part::count(bytes) }
    }

    pub(super) fn keys(self) -> impl Iterator<Item = ShardKey> {
        (0..self.parts).map(move |number| ShardKey::Part(self, number))
    }
}

impl Ledger {
    pub fn add_definition(&mut self, plan: PlanId, bytes: &[u8]) {
        let definition = Definition::of(plan, bytes);
        self.add_parts(bytes, |number| ShardKey::Part(definition, number));
    }

    /// The encodings of a plan that are here whole.
    pub fn definitions(&self, plan: PlanId) -> impl Iterator<Item = Vec<u8>> {
        let filed = self.filed.look_up_all(DossierId::of_plan(plan)).iter();
        let filed = filed.filter_map(|(key, _)| match *key {
            ShardKey::Part(definition, 0) => Some(definition),
            _ => None,
        });
        self.begun_definitions(plan).chain(filed).filter_map(|it| self.join_parts(it.keys()))
    }

    /// Those of which any part is in memory.
    pub(super) fn begun_definitions(&self, plan: PlanId) -> impl Iterator<Item = Definition> {
        let first = Definition { plan, digest: [0; 8], parts: 0 };
        self.definitions.range(first..).take_while(move |it| it.plan == plan).copied()
    }
}
