//! A Mars year in which no operator acts: its storms, its losses and the frames that are never taken.
//!
//! All of it is placed by shares of the run, so that a shorter one meets the same troubles.

use std::ops::Range;

use rand::prelude::*;

use crate::shape::{Shape, Stream};
use crate::{Regime, SOL};

const STORMS: [Range<f64>; 2] = [0.35..0.365, 0.8..0.807];
/// One rover in this many is lost, one after another in that part of the run.
const ROVERS_A_LOSS: u32 = 5;
const ROVERS_LOST: Range<f64> = 0.15..0.75;
const LANDER_LOST: f64 = 0.55;
/// Once in this many sols, a rover does not take its last frame, and nobody seals the prefix.
const SOLS_A_LOST_FRAME: u32 = 5;
/// After this long, planners leave a lost rover out of new plans. The standing plan keeps it.
const MOURNING: f64 = 10.0 * SOL;

pub fn storms(sols: u32) -> Vec<Range<f64>> {
    let length = f64::from(sols) * SOL;
    STORMS.map(|storm| storm.start * length..storm.end * length).into()
}

/// What is destroyed, and when. In any other regime, nothing.
#[derive(Default)]
pub struct Losses {
    pub rovers: Vec<(u32, f64)>,
    pub first_lander: Option<f64>,
}

impl Losses {
    pub fn of(shape: &Shape) -> Self {
        if shape.regime != Regime::Year {
            return Self::default();
        }
        let mut rng = shape.rng(Stream::Losses);
        let lost =
            (1..=shape.rovers).choose_multiple(&mut rng, (shape.rovers / ROVERS_A_LOSS) as usize);
        let apart = (ROVERS_LOST.end - ROVERS_LOST.start) / lost.len() as f64;
        let mut at_work = |share: f64| {
            ((share * f64::from(shape.sols)).floor() + rng.random_range(0.2..0.5)) * SOL
        };
        let first_lander = Some(at_work(LANDER_LOST));
        let times = (0..).map(|k| at_work(ROVERS_LOST.start + f64::from(k) * apart));
        Self { rovers: lost.into_iter().zip(times).collect(), first_lander }
    }

    /// The lander at which planners work at this time, in place of the `usual` one.
    pub fn desk(&self, usual: u32, at: f64) -> u32 {
        usual + u32::from(usual == 1 && self.first_lander.is_some_and(|lost| lost <= at))
    }

    pub fn is_given_up(&self, rover: u32, at: f64) -> bool {
        self.rovers.iter().any(|&(number, lost)| number == rover && lost + MOURNING <= at)
    }
}

/// The rover that does not take its last frame in this sol.
pub fn loses_a_frame(shape: &Shape, sol: u32) -> Option<u32> {
    let is_due = shape.regime == Regime::Year && sol % SOLS_A_LOST_FRAME == 1;
    is_due.then(|| 1 + sol / SOLS_A_LOST_FRAME % shape.rovers)
}
