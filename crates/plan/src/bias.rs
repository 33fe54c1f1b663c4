//! How wrong a scenario makes its plans' estimates. Only what stands in for the world knows it.

use serde::{Deserialize, Serialize};

/// Factors from a synthetic task's estimates to what it really takes and gives.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bias {
    pub runtime: f64,
    pub output: f64,
}

impl Default for Bias {
    fn default() -> Self {
        Self { runtime: 1.0, output: 1.0 }
    }
}

impl Bias {
    pub fn output_bytes(self, estimate: u64) -> u64 {
        (estimate as f64 * self.output).round() as u64
    }
}
