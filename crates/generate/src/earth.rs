//! The planners on Earth, and the orbiters between them and the landers.

use std::fmt::Write;

use itertools::Itertools;
use rand::prelude::*;

use crate::fleet::{Survey, lander, node};
use crate::shape::{Foresight, Shape, Stream};
use crate::work::Submission;
use crate::{HOUR, SOL};

pub const EARTH: &str = "earth";
const ORBITERS: u32 = 2;
const LIGHT_TIME: f64 = 14.0 * 60.0;
/// How long before its sol a plan is submitted, unless the run has yet to start.
const LEAD: f64 = 0.5 * SOL;
/// Orbits are known, but this share of the passes is lost to weather or to another mission.
const LOST_SHARE: f64 = 0.1;

/// A pass that comes at a fixed period.
struct Habit {
    period: f64,
    /// From the start of the period.
    during: [f64; 2],
    bit_s: [f64; 2],
    delay: f64,
}

const OVERFLIGHT: Habit =
    Habit { period: SOL / 3.0, during: [0.0, 720.0], bit_s: [2e6, 256e3], delay: 0.01 };
/// A ground station first sends, and then only listens.
const UPLINK: Habit =
    Habit { period: 6.0 * HOUR, during: [0.0, 0.5 * HOUR], bit_s: [64e3, 0.0], delay: LIGHT_TIME };
const DOWNLINK: Habit = Habit { during: [0.5 * HOUR, 2.0 * HOUR], bit_s: [1e6, 0.0], ..UPLINK };

pub fn nodes() -> String {
    node(&format!("orbiter-{{1..{ORBITERS}}}"), "relay", "16 GB", 0, "10 Mbit/s")
        + &node(EARTH, "archive", "1 PB", 0, "10 Gbit/s")
}

/// A plan that a lander would submit names that as its home. Teams still submit their own.
pub fn submit_from_earth(plan: &mut Submission) {
    if plan.node.starts_with("lander") {
        let home = std::mem::replace(&mut plan.node, EARTH.into());
        let sol = (plan.at / SOL).round();
        plan.blocks.insert_str(0, &format!("home = \"{home}\"\nstart = \"sol {sol} 00:00\"\n"));
        plan.at = (plan.at - LEAD).max(0.0);
    }
}

/// Extends the texts of the real contacts and of the forecast.
pub fn add_passes(
    shape: &Shape,
    survey: &Survey,
    real: &mut String,
    forecast: Option<&mut String>,
) {
    let mut rng = shape.rng(Stream::Passes);
    let (mut held, mut planned) = (String::new(), String::new());
    for orbiter in (1..=ORBITERS).map(|number| format!("orbiter-{number}")) {
        let phase: f64 = rng.random();
        let mut links = vec![
            (format!("{EARTH},{orbiter}"), UPLINK, phase),
            (format!("{orbiter},{EARTH}"), DOWNLINK, phase),
        ];
        for number in survey.landers() {
            links.push((format!("{},{orbiter}", lander(number)), OVERFLIGHT, rng.random()));
        }
        for (ends, Habit { period, during, bit_s, delay }, phase) in links {
            let [out, back] = bit_s.map(|rate| rate * shape.link_rate);
            let starts = (0..).map(|k| (f64::from(k) + phase) * period);
            for from in starts.take_while(|&at| at < shape.duration()) {
                let [start, end] = during.map(|at| from + at);
                let row = format!("{start:.0},{end:.0},{ends},{out:.0},{back:.0},{delay}\n");
                planned += &row;
                if !rng.random_bool(LOST_SHARE) {
                    held += &row;
                }
            }
        }
    }
    if let Some(forecast) = forecast {
        extend(forecast, if shape.forecast == Foresight::Exact { &held } else { &planned });
    }
    extend(real, &held);
}

fn extend(table: &mut String, passes: &str) {
    let (header, rows) = table.split_once('\n').expect("a table has a header");
    let mut text = format!("{header},rate_back,delay\n");
    let rows = rows.lines().format_with("", |row, write| write(&format_args!("{row},,\n")));
    write!(text, "{rows}{passes}").expect("a string takes all");
    *table = text;
}
