//! The named conditions under which the scheduler is measured.

use std::ops::Range;

use clap::ValueEnum;

use crate::{HOUR, SOL};

/// When the work is at its peak.
const PEAK: f64 = 0.3 * SOL;
const LONG_CUT: f64 = 30.0 * HOUR;
const SLOWEST_BIT_S: f64 = 250_000.0;
/// The share of a sol after which night falls.
const DUSK: f64 = 0.6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Regime {
    /// An ordinary sol
    Reference,
    /// Every task takes twice as long
    Overload,
    /// Rovers' links have a tenth of their rates, and at least 250 kbit/s
    Thin,
    /// Each tenth of the work is due 4 hours after its last frame
    Tactical,
    /// Contacts come six times as often, and each tenth of the work is due after 16 hours
    Dense,
    /// Teams keep in touch, and need maps in ten minutes; rovers reset, and differ 100-fold in speed
    Drives,
    /// Two teams submit their own plan at a rover, and are cut off for 30 hours; no forecast
    CutOffTeams,
    /// lander-2 is destroyed at peak load, and the first team is then cut off for 30 hours
    LanderLost,
    /// lander-1, the plan's home, crashes at peak load and is back after 14 hours
    HomeDown,
    /// lander-1 is destroyed at peak load
    HomeLost,
    /// Plans come from Earth and hazard maps go back, by two orbiters that carry 3 GB a sol
    Earth,
    /// On the three busiest rovers, each spectral task also reads that of the group before
    RichChains,
    /// Teams meet only lander-3, a relay without slots, for ten minutes every two hours
    OrbiterOnly,
    /// After a fifth of the run, no link works for half of the sols; no forecast knows of it
    Storm,
    /// Rovers are switched off for the last 40% of each sol, as forecast
    NightsOff,
    /// 669 sols of 15 nodes: nights off, storms, lost frames, and a lander and a fifth of the rovers lost
    Year,
}

/// The first teams, when they meet only each other. No forecast knows of it.
pub(crate) struct Party {
    pub teams: usize,
    pub during: Range<f64>,
}

/// What happens to a lander, as the keys of a `[[fault]]`.
pub(crate) struct Mishap {
    pub at: f64,
    pub lander: u32,
    pub kind: &'static str,
    pub lasting: Option<f64>,
}

impl Regime {
    pub(crate) fn runtime_factor(self) -> f64 {
        if self == Self::Overload { 2.0 } else { 1.0 }
    }

    pub(crate) fn rover_bit_s(self, usual: f64) -> f64 {
        if self == Self::Thin { (usual / 10.0).max(SLOWEST_BIT_S.min(usual)) } else { usual }
    }

    /// Divides the gaps between contacts.
    pub(crate) fn frequency(self) -> f64 {
        if self == Self::Dense { 6.0 } else { 1.0 }
    }

    /// How long after its frames work is due, if deadlines follow the frames.
    pub(crate) fn turnaround(self) -> Option<f64> {
        match self {
            Self::Tactical => Some(4.0 * HOUR),
            Self::Dense | Self::Drives => Some(16.0 * HOUR),
            _ => None,
        }
    }

    /// Each block of that work is due later by up to this.
    pub(crate) fn scatter(self) -> f64 {
        if self == Self::Drives { HOUR } else { 0.0 }
    }

    /// How many of a basin's busiest rovers have their spectral work in chains.
    pub(crate) fn chained_rovers(self) -> usize {
        if self == Self::RichChains { 3 } else { 0 }
    }

    /// Whether each basin's last lander is in orbit, and is all that joins its teams.
    pub(crate) fn has_orbiter(self) -> bool {
        self == Self::OrbiterOnly
    }

    pub(crate) fn storms(self, sols: u32) -> Vec<Range<f64>> {
        if self == Self::Year {
            return crate::year::storms(sols);
        }
        let start = (f64::from(sols) + 0.5) / 5.0 * SOL;
        Vec::from_iter((self == Self::Storm).then(|| start..start + f64::from(sols) / 2.0 * SOL))
    }

    /// The rovers' `awake` key, if they sleep.
    pub(crate) fn awake(self) -> Option<String> {
        let dusk = (DUSK * 24.0 * 60.0).round() as u32;
        self.nights(1).next().map(|_| format!("awake = \"00:00-{}:{:02}\"\n", dusk / 60, dusk % 60))
    }

    /// When the rovers are off.
    pub(crate) fn nights(self, sols: u32) -> impl Iterator<Item = Range<f64>> {
        let count = if matches!(self, Self::NightsOff | Self::Year) { sols } else { 0 };
        (0..count).map(f64::from).map(|sol| (sol + DUSK) * SOL..(sol + 1.0) * SOL)
    }

    pub(crate) fn party(self) -> Option<Party> {
        let (teams, from) = match self {
            Self::CutOffTeams => (2, 4.0 * HOUR),
            Self::LanderLost => (1, PEAK + HOUR),
            _ => return None,
        };
        Some(Party { teams, during: from..from + LONG_CUT })
    }

    pub(crate) fn mishap(self) -> Option<Mishap> {
        let (lander, kind, lasting) = match self {
            Self::LanderLost => (2, "destroy", None),
            Self::HomeDown => (1, "crash", Some(14.0 * HOUR)),
            Self::HomeLost => (1, "destroy", None),
            _ => return None,
        };
        Some(Mishap { at: PEAK, lander, kind, lasting })
    }

    /// Whether its own troubles take the place of the destroyed rovers.
    pub(crate) fn spares_rovers(self) -> bool {
        self.mishap().is_some()
            || self.party().is_some()
            || matches!(self, Self::NightsOff | Self::Drives)
    }
}
