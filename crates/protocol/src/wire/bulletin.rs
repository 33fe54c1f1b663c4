//! What a letter says of its writer. Each bulletin replaces the last, so any number may be lost.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::codec::{LONGEST_IN_ROWS, Memory};
use super::{Gauges, Malformed, Vouch};
use crate::ids::{PackId, StartId};
use crate::ledger::clocks::Beacon;
use crate::policy::Load;
use crate::sync::Report;
use crate::time::Millis;

#[derive(Debug, Serialize, Deserialize)]
pub struct Bulletin {
    /// How far the writer has read each start of the reader.
    pub reports: Vec<(StartId, Report)>,
    /// The packs that it has consigned, and does not know the fate of.
    pub asks: Vec<PackId>,
    /// What has become of those that the reader last asked about.
    pub answers: Vec<(PackId, Fate)>,
    pub load: Load,
    pub gauges: Gauges,
    pub beacons: Vec<Beacon>,
    /// Of those that an earlier letter has carried, in the order of their nodes.
    pub postmarks: Vec<Postmark>,
    /// All that a session would begin with, or nothing if that is not due.
    pub vouches: Vec<Vouch>,
}

/// The mission time at which a start gave a reading that has since been in the post.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Postmark {
    pub start: StartId,
    pub reading_s: u32,
    pub given: Millis,
}

/// No copy is counted on the strength of this. Only a copy token does that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    Unknown,
    /// It has room set aside, and these ranges are here.
    Begun(Vec<Range<u64>>),
    Whole,
    NoRoom,
    NotNow,
}

impl Bulletin {
    pub fn encode(&self) -> Vec<u8> {
        Memory::default().encode(self, 0, LONGEST_IN_ROWS)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        Memory::default().decode(bytes)
    }
}
