//! The `drives` regime: urgent work beside the bulk, on rovers that are far from alike.
//!
//! A team stops about every 25 minutes, and one of its rovers takes a few frames. Their meshes, a
//! terrain model and a hazard map are due at the team's driver ten minutes later. Every other team
//! submits the sol's drive ahead as one plan, and the rest submit a plan at each stop.

use std::ops::Range;

use rand::prelude::*;
use rand_distr::Exp1;

use crate::fleet::{Survey, Team, rover};
use crate::shape::{Shape, Stream};
use crate::work::Submission;
use crate::{HOUR, SOL, block, fault, quoted, seconds};

/// Of the rovers of each team, in any order.
pub const SPEEDS: [f64; 5] = [0.04, 0.25, 0.7, 1.0, 4.0];
const RESETS_A_SOL: f64 = 3.0;
const RESET_S: Range<f64> = 60.0..300.0;
const BETWEEN_STOPS_S: Range<f64> = 900.0..2_100.0;
const IMAGING_S: f64 = 30.0;
const WAIT_S: f64 = 600.0;

struct Stop {
    at: f64,
    camera: String,
    frames: u32,
    /// Ends the names of its frames and tasks.
    key: String,
}

impl Stop {
    fn each(&self) -> String {
        format!("{{ i = \"1..{}\" }}", self.frames)
    }

    fn raw_data(&self) -> String {
        let keys = [
            ("node", quoted(&self.camera)),
            ("name", quoted(format!("nav/{}/{{i}}", self.key))),
            ("each", self.each()),
            ("size", quoted("2 MB")),
            ("from", quoted(seconds(self.at))),
            ("to", quoted(seconds(self.at + IMAGING_S))),
        ];
        block("produce", &keys)
    }

    fn tasks(&self, submitted: f64) -> String {
        let Self { at, camera, frames, key } = self;
        let step = |name: &str, each: String, kind: &str, input: String, runtime_s: f64| {
            let keys = [
                ("name", quoted(format!("drive/{key}/{name}"))),
                ("each", each),
                ("kind", quoted(kind)),
                ("inputs", format!("[{}]", quoted(input))),
                ("runtime", quoted(seconds(runtime_s))),
                ("output_size", quoted("50 kB")),
                ("deadline", quoted(seconds(at + IMAGING_S + WAIT_S - submitted))),
                ("priority", "9".into()),
                ("near", quoted(camera)),
            ];
            block("tasks", &keys)
        };
        let meshes = format!("drive/{key}/mesh/{{1..{frames}}}");
        step("mesh/{i}", self.each(), "stereo", format!("nav/{key}/{{i}}"), 30.0)
            + &step("terrain", String::new(), "stereo", meshes, 45.0)
            + &step("hazard", String::new(), "hazard", format!("drive/{key}/terrain"), 30.0)
    }
}

fn stops(team: &Team, key: &str, dawn: f64, rng: &mut impl Rng) -> Vec<Stop> {
    let (mut stops, mut at) = (Vec::new(), dawn + HOUR);
    loop {
        at = (at + rng.random_range(BETWEEN_STOPS_S)).round();
        if at >= dawn + SOL / 2.0 {
            return stops;
        }
        let (camera, frames) = (rng.random_range(team.rovers.clone()), rng.random_range(4..=8));
        stops.push(Stop {
            at,
            camera: rover(camera),
            frames,
            key: format!("{key}/{}", stops.len()),
        });
    }
}

/// The scenario's blocks for the frames and the resets, and the plans.
pub fn draw(shape: &Shape, survey: &Survey) -> (String, Vec<Submission>) {
    let mut rng = shape.rng(Stream::Drives);
    let (mut text, mut plans) = (String::new(), Vec::new());
    for (k, team) in survey.teams.iter().enumerate() {
        let driver = rover(rng.random_range(team.rovers.clone()));
        let plan = |name, at, blocks| Submission { name, at, node: driver.clone(), blocks };
        for sol in 0..shape.sols {
            let (dawn, name) = (f64::from(sol) * SOL, format!("drive-{k}-sol-{sol}"));
            let stops = stops(team, &format!("sol-{sol}/team-{k}"), dawn, &mut rng);
            text.extend(stops.iter().map(Stop::raw_data));
            if k % 2 == 0 {
                plans.push(plan(name, dawn, stops.iter().map(|it| it.tasks(dawn)).collect()));
            } else {
                // As `submit` advises for an urgent plan that is near one rover.
                let mates = Vec::from_iter(team.rovers.clone().map(rover));
                let live = |(n, it): (_, &Stop)| {
                    let blocks = format!("witnesses = {mates:?}\n{}", it.tasks(it.at));
                    plan(format!("{name}-{n}"), it.at, blocks)
                };
                plans.extend(stops.iter().enumerate().map(live));
            }
        }
    }
    for number in 1..=shape.rovers {
        let mut at = 0.0;
        loop {
            at += rng.sample::<f64, _>(Exp1) * SOL / RESETS_A_SOL;
            if at >= shape.duration() {
                break;
            }
            let lasting = rng.random_range(RESET_S);
            text += &fault(rover(number), at, "crash", Some(lasting));
            at += lasting + 1.0;
        }
    }
    (text, plans)
}
