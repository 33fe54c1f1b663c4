//! The raw data, and the plans that work on it.

use std::cell::RefCell;
use std::ops::Range;

use itertools::Itertools;
use rand::prelude::*;
use rand_distr::Zipf;
use rand_pcg::Pcg64;

use crate::earth::EARTH;
use crate::fleet::{Basin, LANDER_SLOTS, ROVER_SLOTS, Survey, lander, range, rover};
use crate::shape::{Hints, Shape, Stream};
use crate::terrain::Terrain;
use crate::year::{Losses, loses_a_frame};
use crate::{HOUR, Regime, SOL, block, quoted, seconds};

const FRAME_BYTES: u64 = 4_100_000;
/// Where deadlines follow the frames, a sol's work has this many.
const SLICES: u32 = 10;
const LIBRARIES: u32 = 12;
const REFERENCE_GROUPS: f64 = 200.0;
/// With ten meshes and a hazard map for each group, 60 rovers make 200,000 tasks a sol.
const SPECTRAL_A_GROUP: f64 = 200_000.0 / 60.0 / REFERENCE_GROUPS - 11.0;

/// What the tasks of a block have in common.
#[derive(Clone, Copy)]
struct Job {
    kind: &'static str,
    runtime_s: f64,
    output_kb: u32,
    due_sols: f64,
    priority: u8,
}

const MESH: Job =
    Job { kind: "stereo", runtime_s: 35.0, output_kb: 200, due_sols: 1.0, priority: 7 };
const HAZARD: Job =
    Job { kind: "hazard", runtime_s: 20.0, output_kb: 50, due_sols: 1.0, priority: 8 };
const SPECTRAL: Job =
    Job { kind: "classify", runtime_s: 60.0, output_kb: 20, due_sols: 1.5, priority: 4 };
const SCOUT: Job = Job { due_sols: 0.25, priority: 9, ..HAZARD };
const MOSAIC: Job = Job { runtime_s: 120.0, output_kb: 1000, due_sols: 1.5, priority: 6, ..HAZARD };

pub struct Submission {
    pub name: String,
    pub at: f64,
    pub node: String,
    pub blocks: String,
}

impl Job {
    fn block(self, name: &str, each: &str, inputs: &[String], more: &[(&str, String)]) -> String {
        let keys = [
            ("name", quoted(name)),
            ("each", table(each)),
            ("kind", quoted(self.kind)),
            ("inputs", format!("[{}]", inputs.iter().map(quoted).join(", "))),
            ("runtime", quoted(seconds(self.runtime_s))),
            ("output_size", quoted(format!("{} kB", self.output_kb))),
            ("deadline", quoted(format!("{} sol", self.due_sols))),
            ("priority", self.priority.to_string()),
        ];
        block("tasks", &[&keys, more].concat())
    }
}

fn table(entries: &str) -> String {
    if entries.is_empty() { String::new() } else { format!("{{ {entries} }}") }
}

/// Entries of an `each` table.
fn groups_of(rovers: &Range<u32>, groups: Range<u32>) -> String {
    format!("r = \"{}\", g = \"{}\"", range(rovers), range(&groups))
}

fn frames_of(rovers: &Range<u32>, groups: Range<u32>) -> String {
    groups_of(rovers, groups) + ", i = \"0..9\""
}

pub fn frame_bytes(shape: &Shape) -> u64 {
    FRAME_BYTES * u64::from(shape.grain)
}

fn frame(sol: u32) -> String {
    format!("raw/rover-{{r}}/sol-{sol}/{{g}}/{{i}}")
}

/// The `each` tables of a sol's frames.
fn frames_taken(shape: &Shape, sol: u32) -> Vec<String> {
    let (end, groups) = (shape.rovers + 1, shape.groups);
    let Some(unlucky) = loses_a_frame(shape, sol) else {
        return vec![frames_of(&(1..end), 0..groups)];
    };
    let alone = unlucky..unlucky + 1;
    let short = groups_of(&alone, groups - 1..groups) + ", i = \"0..8\"";
    let whole = [(1..unlucky, groups), (alone, groups - 1), (unlucky + 1..end, groups)];
    let whole = whole.into_iter().filter(|(rovers, groups)| !rovers.is_empty() && *groups > 0);
    whole.map(|(rovers, groups)| frames_of(&rovers, 0..groups)).chain([short]).collect()
}

/// Rovers take their frames in the first half of each sol. Shared inputs start on a lander.
pub fn raw_data(shape: &Shape, survey: &Survey) -> String {
    let produce = |node: &str, name: &str, each: &str, bytes: u64, sols: Range<f64>| {
        let keys = [
            ("node", quoted(node)),
            ("name", quoted(name)),
            ("each", table(each)),
            ("size", quoted(format!("{} MB", bytes as f64 / 1e6))),
            ("from", quoted(seconds(sols.start * SOL))),
            ("to", quoted(seconds(sols.end * SOL))),
        ];
        block("produce", &keys)
    };
    let mut text = String::new();
    for sol in 0..shape.sols {
        let dawn = f64::from(sol);
        for each in frames_taken(shape, sol) {
            text += &produce("rover-{r}", &frame(sol), &each, frame_bytes(shape), dawn..dawn + 0.5);
        }
    }
    for (b, basin) in survey.basins.iter().enumerate() {
        let (home, size) = (lander(basin.landers.start), shape.shared_size);
        text += &produce(&home, &format!("maps/basin-{b}/dem"), "", size * 5 / 2, 0.0..0.0);
        text += &produce(&home, &format!("libs/basin-{b}/{{1..{LIBRARIES}}}"), "", size, 0.0..0.0);
    }
    text
}

/// Who submits each sol's plan for which rovers of a basin.
struct Commission {
    name: String,
    node: String,
    b: usize,
    basin: Basin,
}

fn commissions(shape: &Shape, survey: &Survey, losses: &Losses, at: f64) -> Vec<Commission> {
    let whole = |(b, basin): (usize, &Basin)| Commission {
        name: format!("basin-{b}"),
        node: lander(losses.desk(basin.landers.start, at)),
        b,
        basin: basin.clone(),
    };
    let mut all = survey.basins.iter().enumerate().map(whole).collect_vec();
    if let Some(party) = shape.regime.party().filter(|_| shape.regime == Regime::CutOffTeams) {
        let end = survey.teams[party.teams.min(survey.teams.len()) - 1].rovers.end;
        let basin = Basin { rovers: 1..end, ..all[0].basin.clone() };
        all[0].basin.rovers.start = end;
        all.push(Commission { name: "teams".into(), node: rover(3.min(end - 1)), b: 0, basin });
    }
    all.retain(|commission| !commission.basin.rovers.is_empty());
    all
}

pub fn plans(shape: &Shape, survey: &Survey, terrain: &Terrain) -> Vec<Submission> {
    let (mut work, mut urgency) = (shape.rng(Stream::Work), shape.rng(Stream::Urgency));
    let (mut plans, losses) = (Vec::new(), Losses::of(shape));
    let scatter = &RefCell::new(shape.rng(Stream::Scatter));
    for sol in 0..shape.sols {
        let at = f64::from(sol) * SOL;
        for Commission { name, node, b, basin } in commissions(shape, survey, &losses, at) {
            let plan = BasinPlan { shape, b, basin: &basin, sol, scatter };
            let mut blocks = plan.spectral(&losses, &mut work, &mut urgency) + &plan.filler();
            if shape.regime != Regime::Year {
                blocks.insert_str(0, &plan.mapping());
            } else if sol == 0 {
                let (name, blocks) = (format!("{name}-maps"), plan.standing_mapping());
                plans.push(Submission { name, at, node: node.clone(), blocks });
            }
            plans.push(Submission { name: format!("{name}-sol-{sol}"), at, node, blocks });
        }
        if shape.spanning_plan {
            let blocks = mosaics(shape, survey, sol);
            plans.push(Submission {
                name: format!("survey-sol-{sol}"),
                at,
                node: lander(1),
                blocks,
            });
        }
    }
    for (k, (team, excursions)) in survey.teams.iter().zip(&terrain.excursions).enumerate() {
        for (sol, excursion) in (0..).zip(excursions) {
            // The first quarter of the sol's frames exist before any excursion starts.
            let each = frames_of(&team.rovers, 0..shape.groups.div_ceil(4));
            let name = format!("scout/sol-{sol}/rover-{{r}}/{{g}}/{{i}}");
            let basin = &survey.basins[team.basin];
            let plan = BasinPlan { shape, b: team.basin, basin, sol, scatter };
            plans.push(Submission {
                name: format!("team-{k}-sol-{sol}"),
                at: excursion.start + HOUR / 2.0,
                node: rover(team.rovers.start),
                blocks: SCOUT.block(&name, &each, &[frame(sol)], &[plan.near(&team.rovers)]),
            });
        }
    }
    plans
}

/// The first lander releases a sol's frames, and the results of every plan on them.
pub fn releases(shape: &Shape) -> String {
    let Some(after) = shape.release_after else { return String::new() };
    let kinds = [
        ("mesh", true),
        ("hazard", true),
        ("class", true),
        ("scout", shape.team_plans),
        ("extra", shape.overload),
        ("mosaic", shape.spanning_plan),
    ];
    let (mut text, losses) = (String::new(), Losses::of(shape));
    for (sol, at) in (0..).zip(after..=shape.sols) {
        let at = f64::from(at) * SOL;
        let frames = format!("raw/rover-{{1..{}}}/sol-{sol}/", shape.rovers);
        let results =
            kinds.iter().filter(|(_, made)| *made).map(|(kind, _)| format!("{kind}/sol-{sol}/"));
        for prefix in results.chain([frames]) {
            let keys =
                [("at", seconds(at)), ("node", lander(losses.desk(1, at))), ("prefix", prefix)];
            text += &block("release", &keys.map(|(key, text)| (key, quoted(text))));
        }
    }
    text
}

/// One mosaic for each group of frames in each basin, and one of those over all basins.
fn mosaics(shape: &Shape, survey: &Survey, sol: u32) -> String {
    let each = format!("g = \"0..{}\"", shape.groups - 1);
    let mut text = String::new();
    for (b, basin) in survey.basins.iter().enumerate() {
        let maps = format!("hazard/sol-{sol}/rover-{{{}}}/{{g}}", range(&basin.rovers));
        text += &MOSAIC.block(&format!("mosaic/sol-{sol}/basin-{b}/{{g}}"), &each, &[maps], &[]);
    }
    let parts = format!("mosaic/sol-{sol}/basin-{{0..{}}}/{{g}}", survey.basins.len() - 1);
    text + &MOSAIC.block(&format!("mosaic/sol-{sol}/survey/{{g}}"), &each, &[parts], &[])
}

struct BasinPlan<'s> {
    shape: &'s Shape,
    b: usize,
    basin: &'s Basin,
    sol: u32,
    scatter: &'s RefCell<Pcg64>,
}

impl BasinPlan<'_> {
    /// A wrong hint points half-way round the basin from the first of these rovers.
    fn near(&self, rovers: &Range<u32>) -> (&'static str, String) {
        let (first, count) = (self.basin.rovers.start, self.basin.rovers.len() as u32);
        let hint = match self.shape.near {
            Hints::Right => quoted("rover-{r}"),
            Hints::Wrong => quoted(rover(first + (rovers.start - first + count / 2) % count)),
            Hints::None => String::new(),
        };
        ("near", hint)
    }

    /// The blocks that `write` gives for the first so many groups of frames, under the regime.
    fn blocks(&self, job: Job, groups: u32, write: impl Fn(Job, Range<u32>) -> String) -> String {
        let Shape { regime, groups: all, grain, .. } = *self.shape;
        let runtime_s = job.runtime_s * regime.runtime_factor() * f64::from(grain);
        let job = Job { runtime_s, output_kb: job.output_kb * grain, ..job };
        let Some(turnaround) = regime.turnaround() else { return write(job, 0..groups) };
        let size = all.div_ceil(SLICES);
        let slice = |first: u32| {
            let taken = f64::from(all.min(first + size)) / f64::from(all) / 2.0;
            let later = regime.scatter() * self.scatter.borrow_mut().random::<f64>();
            write(
                Job { due_sols: taken + (turnaround + later) / SOL, ..job },
                first..groups.min(first + size),
            )
        };
        (0..groups).step_by(size as usize).map(slice).collect()
    }

    /// A block with a task for every frame. Wrong hints need one block a rover.
    fn every_frame(&self, job: Job, name: &str, more_each: &str) -> String {
        let write = |rovers: Range<u32>| {
            self.blocks(job, self.shape.groups, |job, groups| {
                let each = frames_of(&rovers, groups) + more_each;
                job.block(name, &each, &[frame(self.sol)], &[self.near(&rovers)])
            })
        };
        match self.shape.near {
            Hints::Wrong => {
                self.basin.rovers.clone().map(|number| write(number..number + 1)).collect()
            }
            _ => write(self.basin.rovers.clone()),
        }
    }

    fn mapping(&self) -> String {
        let Self { shape, b, basin, sol, .. } = *self;
        let meshes = format!("mesh/sol-{sol}/rover-{{r}}/{{g}}");
        let inputs = [format!("{meshes}/{{0..9}}"), format!("maps/basin-{b}/dem")];
        let name = format!("hazard/sol-{sol}/rover-{{r}}/{{g}}");
        let earth = (shape.regime == Regime::Earth).then_some(EARTH);
        let readers = ["rover-{r}"].into_iter().chain(earth).map(quoted).join(", ");
        let deliver = [("deliver", format!("[{readers}]"))];
        let hazard = |job: Job, groups| {
            job.block(&name, &groups_of(&basin.rovers, groups), &inputs, &deliver)
        };
        self.every_frame(MESH, &format!("{meshes}/{{i}}"), "")
            + &self.blocks(HAZARD, shape.groups, hazard)
    }

    /// The first sol's mapping, as a plan that repeats in every sol.
    fn standing_mapping(&self) -> String {
        let (last, blocks) =
            (self.shape.sols - 1, self.mapping().replace("/sol-0/", "/sol-{sol}/"));
        format!("repeat = {{ every = \"1 sol\", first = 0, last = {last} }}\n{blocks}")
    }

    /// Shares the work out by Zipf's law. A rover with more tasks than frames makes several passes.
    fn spectral(&self, losses: &Losses, rng: &mut impl Rng, urgency: &mut impl Rng) -> String {
        let Self { shape, b, basin, sol, .. } = *self;
        let mut ranked = basin.rovers.clone().collect_vec();
        ranked.retain(|&number| !losses.is_given_up(number, f64::from(sol) * SOL));
        ranked.shuffle(rng);
        let weights = (1..=ranked.len()).map(|rank| (rank as f64).powf(-shape.skew)).collect_vec();
        let frames = 10.0 * f64::from(shape.groups);
        let total = SPECTRAL_A_GROUP * f64::from(shape.groups) * ranked.len() as f64;
        let a_weight = total / weights.iter().sum::<f64>();
        let popularity = Zipf::new(f64::from(LIBRARIES), 1.0).expect("there are libraries");
        let write = |(rank, (number, weight)): (usize, (u32, f64))| {
            let passes = (weight * a_weight / frames).ceil();
            let groups = (weight * a_weight / passes / 10.0).round().max(1.0) as u32;
            let mut job = SPECTRAL;
            if shape.mixed_deadlines {
                job.due_sols = f64::from(urgency.random_range(6..=20u32)) / 10.0;
                job.priority = urgency.random_range(2..=9);
            }
            let rovers = number..number + 1;
            let library = format!("libs/basin-{b}/{}", rng.sample(popularity));
            let name = |group: &str| format!("class/sol-{sol}/rover-{{r}}/{group}/{{i}}/{{p}}");
            let block = |job: Job, groups, before: Option<u32>| {
                let mut inputs = vec![frame(sol), library.clone()];
                inputs.extend(before.map(|group| name(&group.to_string())));
                job.block(
                    &name("{g}"),
                    &format!("{}, p = \"1..{passes}\"", frames_of(&rovers, groups)),
                    &inputs,
                    &[("args", "[\"--pass\", \"{p}\"]".into()), self.near(&rovers)],
                )
            };
            self.blocks(job, groups, |job, groups| match rank < shape.regime.chained_rovers() {
                true => groups.map(|g| block(job, g..g + 1, g.checked_sub(1))).collect(),
                false => block(job, groups, None),
            })
        };
        ranked.into_iter().zip(weights).enumerate().map(write).collect()
    }

    /// Two more tasks a frame, just long enough to bring the work to twice a sol of all slots.
    fn filler(&self) -> String {
        if !self.shape.overload {
            return String::new();
        }
        let (rovers, landers) = (self.basin.rovers.len() as f64, self.basin.landers.len() as f64);
        let slots = rovers * f64::from(ROVER_SLOTS) + landers * f64::from(LANDER_SLOTS);
        let wanted_a_group = 2.0 * slots * SOL / rovers / REFERENCE_GROUPS;
        let planned =
            10.0 * MESH.runtime_s + HAZARD.runtime_s + SPECTRAL_A_GROUP * SPECTRAL.runtime_s;
        let job = Job { runtime_s: (wanted_a_group - planned) / 20.0, priority: 1, ..SPECTRAL };
        let name = format!("extra/sol-{}/rover-{{r}}/{{g}}/{{i}}/{{p}}", self.sol);
        self.every_frame(job, &name, ", p = \"1..2\"")
    }
}
