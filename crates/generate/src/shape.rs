//! The knobs.

use clap::{Args, FromArgMatches, ValueEnum, value_parser};
use corvid_formats::values::parse_size;
use rand::SeedableRng;
use rand_pcg::Pcg64;

use crate::{Regime, SOL};

#[derive(Clone, Debug, Args)]
pub struct Shape {
    /// The same seed and options give the same files
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u64).range(..=i64::MAX as u64))]
    pub seed: u64,
    /// Every 60 make a basin with three landers, so 952 give 1,000 nodes
    #[arg(long, default_value_t = 60, value_parser = value_parser!(u32).range(1..=3_000))]
    #[arg(default_value_if("regime", "year", "10"))]
    pub rovers: u32,
    /// Sols with a plan; the run lasts half a sol longer
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u32).range(1..=1_000))]
    #[arg(default_value_if("regime", "year", "669"))]
    pub sols: u32,
    /// Groups of ten frames that a rover takes in a sol; tasks follow in proportion
    #[arg(long, default_value_t = 200, value_parser = value_parser!(u32).range(1..=10_000))]
    #[arg(default_value_if("regime", "year", "2"))]
    pub groups: u32,
    /// Multiplies frames, runtimes and results; 10 with `--groups 20` is as busy, and quick to play
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..=200))]
    #[arg(default_value_if("regime", "year", "50"))]
    pub grain: u32,
    /// Rovers destroyed in each basin, three sols apart
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(..=60))]
    pub destroy: u32,
    /// Ground stores, which the landers reach in a few passes a day
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u32).range(..=16))]
    #[arg(default_value_if("regime", "year", "2"))]
    pub archives: u32,
    /// Release each sol's frames and results this many sols after its start [default: never]
    #[arg(long, value_name = "SOLS", value_parser = value_parser!(u32).range(1..=100))]
    #[arg(default_value_if("regime", "year", "10"))]
    pub release_after: Option<u32>,

    /// One of the conditions under which the scheduler is measured
    #[arg(long, value_enum, default_value_t = Regime::Reference, help_heading = HARD)]
    pub regime: Regime,
    /// The exponent of Zipf's law for the spectral work; 0 shares it evenly
    #[arg(long, default_value_t = 1.0, value_parser = between(0.0, 4.0), help_heading = HARD)]
    pub skew: f64,
    /// Multiplies the rate of every link
    #[arg(long, default_value_t = 1.0, value_parser = between(0.001, 100.0), help_heading = HARD)]
    pub link_rate: f64,
    /// What the nodes are told to expect
    #[arg(long, value_enum, default_value_t = Foresight::Typical, help_heading = HARD)]
    pub forecast: Foresight,
    /// The plans' `near` hints
    #[arg(long, value_enum, default_value_t = Hints::Right, help_heading = HARD)]
    pub near: Hints,
    /// The size of each of a basin's 12 spectral libraries; its map is 2.5 times as large
    #[arg(long, default_value = "60 MB", value_parser = parse_size, help_heading = HARD)]
    pub shared_size: u64,
    /// Cut each team off for ten hours a sol, in which it submits a plan of its own
    #[arg(long, help_heading = HARD)]
    pub team_plans: bool,
    /// Give rovers 1 to 4 slots, speeds of 0.5 to 2 and disks of 32 to 128 GB
    #[arg(long, help_heading = HARD)]
    pub unequal: bool,
    /// Add work of priority 1 until there is twice what the slots can do (at 200 groups)
    #[arg(long, help_heading = HARD)]
    pub overload: bool,
    /// Give the spectral work deadlines from 0.6 to 2 sols, and priorities from 2 to 9
    #[arg(long, help_heading = HARD)]
    pub mixed_deadlines: bool,
    /// Shrink the rovers' disks and cut off all landers for 14 hours, so that they fill together
    #[arg(long, help_heading = HARD)]
    pub eviction_storm: bool,
    /// Add a plan each sol that gathers hazard maps from all basins
    #[arg(long, help_heading = HARD)]
    pub spanning_plan: bool,
    /// Make the kinds ordinary scripts in place of stand-ins, for `sim`
    #[arg(long, help_heading = HARD)]
    pub scripts: bool,
    /// The nodes that cannot make sure runs, so that a script's run there needs a second
    #[arg(long, value_enum, requires = "scripts", help_heading = HARD)]
    pub unsure: Option<Unsure>,
    /// Move rover-1 to a team of the last basin, half-way through the first sol
    #[arg(long, help_heading = HARD)]
    pub moving_rover: bool,
}

const HARD: &str = "Hard cases";

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Foresight {
    /// Misses a third of the cuts and a tenth of the contacts, invents a tenth, slips by a minute
    Typical,
    /// The real contacts
    Exact,
    /// The same kinds of contact, at unrelated times
    Wrong,
    /// No forecast
    None,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Hints {
    /// The rover that takes the frame
    Right,
    /// Another rover of the basin
    Wrong,
    /// No hints
    None,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Unsure {
    /// The first half of the rovers
    Half,
    /// Every rover
    Rovers,
    /// Every rover and lander
    All,
}

/// Each part draws from its own random stream, so that turning one knob leaves the rest alone.
#[derive(Clone, Copy)]
pub(crate) enum Stream {
    Terrain,
    Contacts,
    WrongTerrain,
    WrongContacts,
    Neighbours,
    Hardware,
    Work,
    Urgency,
    Losses,
    Passes,
    Drives,
    Scatter,
}

impl Shape {
    /// What `gen --regime year` gives with no other option.
    pub fn year() -> Self {
        Self::parse(&["gen", "--regime", "year"])
    }

    fn parse(words: &[&str]) -> Self {
        let matches = Self::augment_args(clap::Command::new("gen")).get_matches_from(words);
        Self::from_arg_matches(&matches).expect("every knob has a default")
    }

    pub(crate) fn duration(&self) -> f64 {
        (f64::from(self.sols) + 0.5) * SOL
    }

    pub(crate) fn rng(&self, stream: Stream) -> Pcg64 {
        Pcg64::seed_from_u64(self.seed.rotate_left(8) ^ stream as u64)
    }
}

/// The reference shape: 63 nodes and about 200,000 tasks a sol.
impl Default for Shape {
    fn default() -> Self {
        Self::parse(&["gen"])
    }
}

fn between(low: f64, high: f64) -> impl Fn(&str) -> Result<f64, String> + Clone {
    move |text| {
        let number = text.parse().ok().filter(|number| (low..=high).contains(number));
        number.ok_or_else(|| format!("expected a number from {low} to {high}"))
    }
}
