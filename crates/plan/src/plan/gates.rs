//! Tasks that depend on a *finding*, which is a field of a JSON input.
//!
//! The finding's dataset is an ordinary input, after those that the program sees. So it is waited for
//! and recorded as any other, and a run that rested on a refused one is made again.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Block, BlockKey};

/// The largest dataset or file from which a finding is read.
pub const MAX_FINDING_BYTES: u64 = 1_000_000;

/// The condition on which a task's program runs.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Gate {
    /// Keys and positions in lists, with dots between them.
    pub field: String,
    pub test: Test,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Test {
    /// Neither end is included.
    Within { above: Option<Threshold>, below: Option<Threshold> },
    /// The field is this string, or the number, `true` or `false` that it spells.
    Is(String),
    /// As `Within`, for ends that have more digits than a [`Threshold`] keeps.
    WithinExactly { above: Option<String>, below: Option<String> },
}

impl Test {
    /// The numbers that the field must be above and below, in decimal.
    pub fn ends(&self) -> [Option<String>; 2] {
        match self {
            Self::Within { above, below } => {
                [above, below].map(|end| end.map(|it| it.get().to_string()))
            }
            Self::WithinExactly { above, below } => [above.clone(), below.clone()],
            Self::Is(_) => [None, None],
        }
    }
}

/// A number, kept as its bits so that keys can be sorted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Threshold(u64);

impl Threshold {
    pub fn new(number: f64) -> Self {
        Self(number.to_bits())
    }

    pub fn get(self) -> f64 {
        f64::from_bits(self.0)
    }
}

/// A priority that comes from a finding.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rating {
    pub field: String,
    pub least: u8,
    pub most: u8,
}

impl fmt::Display for Gate {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if let Test::Is(text) = &self.test {
            return write!(f, "{} is {text}", self.field);
        }
        let ends = self.test.ends().into_iter().zip(["above", "below"]);
        let ends = ends.filter_map(|(end, word)| Some(format!("{word} {}", end?)));
        write!(f, "{} is {}", self.field, Vec::from_iter(ends).join(" and "))
    }
}

impl Block {
    pub fn gate(&self) -> Option<&Gate> {
        self.keys.iter().find_map(|key| match key {
            BlockKey::When(gate) => Some(gate),
            _ => None,
        })
    }

    pub fn rating(&self) -> Option<&Rating> {
        self.keys.iter().find_map(|key| match key {
            BlockKey::PriorityFrom(rating) => Some(rating),
            _ => None,
        })
    }

    pub fn is_optional(&self) -> bool {
        self.keys.contains(&BlockKey::Optional)
    }

    /// Whether a finding or a missing file can spare its tasks their run.
    pub fn may_be_empty(&self) -> bool {
        self.gate().is_some() || self.is_optional()
    }

    /// How many inputs the program sees. That of the gate follows, and then that of the rating.
    pub fn shown_inputs(&self) -> u32 {
        let hidden = u32::from(self.gate().is_some()) + u32::from(self.rating().is_some());
        self.input_count.saturating_sub(hidden)
    }

    /// How many inputs the result depends on. That of a rating decides only when the task runs.
    pub fn telling_inputs(&self) -> u32 {
        self.input_count.saturating_sub(self.rating().is_some().into())
    }

    /// The positions of the inputs that a task cannot do without. Of any before them it needs one.
    pub fn needed_inputs(&self) -> std::ops::Range<u32> {
        (if self.gather { self.shown_inputs() } else { 0 })..self.telling_inputs()
    }
}
