//! Names: which bytes each stands for, which will never exist, and which are asked for.

mod departed;
mod invariants;
mod lookup;
mod pins;
mod prints;
mod remains;
mod revival;
mod rolls;
mod seals;
mod skips;
mod stems;
mod wants;

use std::collections::BTreeSet;

pub use self::departed::EarlierBytes;
pub use self::lookup::{Unreadable, maker};
use self::prints::AllPrints;
pub use self::prints::{Prints, PrintsKey};
pub use self::remains::Remains;
use self::rolls::Rolls;
use self::seals::Seals;
use self::stems::StemIndex;
use self::wants::Requests;
pub use self::wants::{REQUEST_LIFE, TooLarge};
use crate::ids::TaskId;
use crate::io::Boot;
use crate::time::Millis;

pub struct Names {
    requests: Requests,
    seals: Seals,
    rolls: Rolls,
    stems: StemIndex,
    prints: AllPrints,
    /// The tasks without a result that make the name of a skipped one.
    stand_ins: BTreeSet<TaskId>,
    /// Since when no node has been silent for long, on the local clock.
    all_heard_since: Option<Millis>,
}

impl Names {
    pub fn new(boot: &Boot) -> Self {
        Self {
            requests: Requests::default(),
            seals: Seals::default(),
            rolls: Rolls::default(),
            prints: AllPrints::new(),
            stand_ins: BTreeSet::new(),
            all_heard_since: None,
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
