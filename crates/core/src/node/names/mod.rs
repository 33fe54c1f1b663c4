//! Names: which bytes each stands for, which will never exist, and which are asked for.

mod copying;
mod entering;
mod invariants;
mod lookup;
mod lost;
mod old;
mod pins;
mod prints;
mod revival;
mod rolls;
mod seals;
mod sent;
mod skips;
mod stems;
mod wants;

use std::collections::BTreeSet;

use self::copying::Copying;
pub use self::lookup::{Unreadable, maker};
use self::lost::Searches;
pub use self::prints::MOST_READS;
use self::rolls::Rolls;
use self::seals::Seals;
use self::sent::Sent;
use self::stems::StemIndex;
use self::wants::Requests;
pub use self::wants::{REQUEST_LIFE, TooLarge};
use crate::ids::TaskId;
use crate::io::Boot;

pub struct Names {
    requests: Requests,
    seals: Seals,
    rolls: Rolls,
    stems: StemIndex,
    sent: Sent,
    copying: Copying,
    searches: Searches,
    /// The tasks without a result that make the name of a skipped one.
    stand_ins: BTreeSet<TaskId>,
}

impl Names {
    pub fn new(boot: &Boot) -> Self {
        Self {
            requests: Requests::default(),
            seals: Seals::default(),
            rolls: Rolls::default(),
            sent: Sent::default(),
            copying: Copying::default(),
            searches: Searches::default(),
            stand_ins: BTreeSet::new(),
            stems: StemIndex::new(&boot.fleet, boot.start.node),
        }
    }

    pub fn requests(&self) -> &Requests {
        &self.requests
    }

    pub fn seals(&self) -> &Seals {
        &self.seals
    }

    pub fn rolls(&self) -> &Rolls {
        &self.rolls
    }
}
