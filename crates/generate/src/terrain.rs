//! When terrain cuts rovers and teams off.

use std::ops::Range;

use rand::prelude::*;
use rand_distr::Exp1;

use crate::fleet::Survey;
use crate::regime::Party;
use crate::shape::{Shape, Stream};
use crate::{HOUR, SOL};

const CUT_HOURS: Range<f64> = 2.0..30.0;
const TEAM_CLEAR_HOURS: f64 = 40.0;
const ROVER_CLEAR_HOURS: f64 = 60.0;
const FORESEEN_SHARE: f64 = 2.0 / 3.0;

#[derive(Clone)]
pub struct Cut {
    pub during: Range<f64>,
    /// Whether a typical forecast knows of it.
    pub foreseen: bool,
}

pub struct Terrain {
    /// By the rover's number less one. The rover meets nobody.
    pub of_rover: Vec<Vec<Cut>>,
    /// The team's rovers meet only each other.
    pub of_team: Vec<Vec<Cut>>,
    /// No rover meets a lander.
    pub of_landers: Vec<Cut>,
    /// No link works.
    pub storms: Vec<Cut>,
    pub(crate) party: Option<Party>,
    /// By team and sol, the cut in which the team plans for itself.
    pub excursions: Vec<Vec<Range<f64>>>,
}

impl Terrain {
    pub fn new(shape: &Shape, survey: &Survey, stream: Stream) -> Self {
        let mut rng = shape.rng(stream);
        let mut draw = |clear_hours| cuts(&mut rng, clear_hours, shape.duration());
        let nights = shape.regime.nights(shape.sols).map(|during| Cut { during, foreseen: true });
        let nights = Vec::from_iter(nights);
        let of_rover =
            (0..shape.rovers).map(|_| [draw(ROVER_CLEAR_HOURS), nights.clone()].concat()).collect();
        let mut of_team: Vec<_> = survey.teams.iter().map(|_| draw(TEAM_CLEAR_HOURS)).collect();
        let mut excursions = vec![Vec::new(); of_team.len()];
        for (cuts, excursions) in of_team.iter_mut().zip(&mut excursions) {
            for sol in (0..shape.sols).filter(|_| shape.team_plans) {
                let start = (f64::from(sol) + rng.random_range(0.2..0.5)) * SOL;
                let during = start..start + 10.0 * HOUR;
                excursions.push(during.clone());
                cuts.push(Cut { during, foreseen: true });
            }
        }
        let storm =
            shape.eviction_storm.then_some(Cut { during: HOUR..15.0 * HOUR, foreseen: false });
        let storms = shape.regime.storms(shape.sols).into_iter();
        Self {
            of_rover,
            of_team,
            of_landers: storm.into_iter().collect(),
            storms: storms.map(|during| Cut { during, foreseen: false }).collect(),
            party: shape.regime.party(),
            excursions,
        }
    }
}

/// Short cuts are commoner: their lengths are even on a log scale.
fn cuts(rng: &mut impl Rng, clear_hours: f64, end: f64) -> Vec<Cut> {
    let mut cuts = Vec::new();
    // Some cuts are under way when the run starts.
    let mut now = -2.0 * SOL;
    loop {
        let start = now + rng.sample::<f64, _>(Exp1) * clear_hours * HOUR;
        if start >= end {
            return cuts;
        }
        now = start + rng.random_range(CUT_HOURS.start.ln()..CUT_HOURS.end.ln()).exp() * HOUR;
        cuts.push(Cut { during: start..now, foreseen: rng.random_bool(FORESEEN_SHARE) });
    }
}
