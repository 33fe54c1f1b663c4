//! Who is in the survey, and on what hardware. Rovers and landers go by their numbers, from 1.

use std::ops::Range;

use rand::prelude::*;

use crate::shape::{Shape, Stream};
use crate::{Regime, block, drives, earth, quoted, work};

const BASIN_ROVERS: u32 = 60;
const BASIN_LANDERS: u32 = 3;
const TEAM_ROVERS: u32 = 5;
pub const ROVER_SLOTS: u32 = 2;
pub const LANDER_SLOTS: u32 = 4;
const GB: u64 = 1_000_000_000;

pub struct Survey {
    pub basins: Vec<Basin>,
    pub teams: Vec<Team>,
}

#[derive(Clone)]
pub struct Basin {
    pub rovers: Range<u32>,
    pub landers: Range<u32>,
    /// The last of the landers, if it is a relay in orbit.
    pub orbiter: Option<u32>,
}

impl Basin {
    pub fn landed(&self) -> Range<u32> {
        self.landers.start..self.orbiter.unwrap_or(self.landers.end)
    }
}

pub struct Team {
    pub basin: usize,
    /// Its position within the basin.
    pub rank: u32,
    pub rovers: Range<u32>,
}

pub fn rover(number: u32) -> String {
    format!("rover-{number}")
}

pub fn lander(number: u32) -> String {
    format!("lander-{number}")
}

/// As a plan writes it.
pub fn range(numbers: &Range<u32>) -> String {
    format!("{}..{}", numbers.start, numbers.end - 1)
}

fn split(all: Range<u32>, size: u32) -> impl Iterator<Item = Range<u32>> {
    all.clone().step_by(size as usize).map(move |first| first..all.end.min(first + size))
}

impl Survey {
    pub fn new(shape: &Shape) -> Self {
        let parts = split(1..shape.rovers + 1, BASIN_ROVERS).zip(split(1..u32::MAX, BASIN_LANDERS));
        let basin = |(rovers, landers): (_, Range<u32>)| {
            let orbiter = shape.regime.has_orbiter().then_some(landers.end - 1);
            Basin { rovers, landers, orbiter }
        };
        let basins: Vec<_> = parts.map(basin).collect();
        let teams = basins.iter().enumerate().flat_map(|(basin, Basin { rovers, .. })| {
            split(rovers.clone(), TEAM_ROVERS).zip(0..).map(move |(rovers, rank)| Team {
                basin,
                rank,
                rovers,
            })
        });
        Self { teams: teams.collect(), basins }
    }

    pub fn landers(&self) -> Range<u32> {
        1..self.basins.len() as u32 * BASIN_LANDERS + 1
    }

    pub fn fleet_file(&self, shape: &Shape) -> String {
        let mut text = String::from("name = \"corvid-basin\"\nmax_drift_ppm = 200\n");
        let basin_key = |basin: usize| format!("basin = \"basin-{basin}\"\n");
        let mut rng = shape.rng(Stream::Hardware);
        for (k, team) in self.teams.iter().enumerate() {
            let place = basin_key(team.basin) + &format!("team = \"team-{k}\"\n");
            if shape.regime == Regime::Drives {
                let mut speeds = drives::SPEEDS;
                speeds.shuffle(&mut rng);
                for (number, speed) in team.rovers.clone().zip(speeds) {
                    text += &rovers(shape, &rover(number), 64 * GB, ROVER_SLOTS);
                    text += &format!("speed = {speed:.2}\n{place}");
                }
                continue;
            } else if !shape.unequal {
                let name = format!("rover-{{{}}}", range(&team.rovers));
                text += &(rovers(shape, &name, 64 * GB, ROVER_SLOTS) + &place);
                continue;
            }
            for number in team.rovers.clone() {
                let storage = (32 * GB) << rng.random_range(0..3u32);
                let (slots, speed) =
                    (rng.random_range(1..=4), 2f64.powf(rng.random_range(-1.0..1.0)));
                text += &rovers(shape, &rover(number), storage, slots);
                text += &format!("speed = {speed:.2}\n{place}");
            }
        }
        for (b, basin) in self.basins.iter().enumerate() {
            let landers = |name: &str, slots| {
                node(name, "lander", "8 TB", slots, "300 Mbit/s") + &basin_key(b)
            };
            text += &landers(&format!("lander-{{{}}}", range(&basin.landed())), LANDER_SLOTS);
            text.extend(basin.orbiter.map(|number| landers(&lander(number), 0)));
        }
        if shape.archives > 0 {
            text += &node(
                &format!("archive-{{1..{}}}", shape.archives),
                "archive",
                "1 PB",
                0,
                "10 Gbit/s",
            );
        }
        if shape.regime == Regime::Earth {
            text += &earth::nodes();
        }
        let script = r#"command = ["/bin/echo", "{args}", "{inputs}"]"#;
        let program = if shape.scripts { script } else { "synthetic = true" };
        for kind in ["stereo", "hazard", "classify"] {
            text += &format!("\n[kind.{kind}]\n{program}\n");
        }
        text
    }
}

fn rovers(shape: &Shape, name: &str, storage: u64, slots: u32) -> String {
    let a_sol = work::frame_bytes(shape) * 10 * u64::from(shape.groups);
    // Two sols of frames, which one's own and a teammate's fill, and a few shared inputs.
    let tight = shape.shared_size.saturating_mul(4).saturating_add(a_sol * 2);
    let (storage, produces) = if shape.eviction_storm { (tight, a_sol) } else { (storage, 8 * GB) };
    let megabytes = |bytes: u64| format!("{} MB", bytes.div_ceil(1_000_000));
    node(name, "rover", &megabytes(storage), slots, "40 Mbit/s")
        + &format!("produces = \"{}\"\n", megabytes(produces))
        + &shape.regime.awake().unwrap_or_default()
}

pub fn node(name: &str, role: &str, storage: &str, slots: u32, radio: &str) -> String {
    let keys = [
        ("name", quoted(name)),
        ("role", quoted(role)),
        ("storage", quoted(storage)),
        ("slots", slots.to_string()),
        ("radio", quoted(radio)),
    ];
    block("node", &keys)
}
