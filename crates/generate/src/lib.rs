//! Writes scenarios of a basin survey.
//!
//! Rovers work in teams of five, sixty to a basin with three landers. Terrain cuts off a team or
//! one rover for 2 to 30 hours. Every frame is meshed, every ten meshes make a hazard map, and a
//! few rovers at rich sites draw most of the spectral work. [`Shape`] varies all of this.

mod contacts;
mod drives;
mod earth;
mod fleet;
mod regime;
mod shape;
mod terrain;
mod work;
mod year;

use std::ops::Range;

use rand::prelude::*;

use crate::fleet::Survey;
use crate::regime::Mishap;
pub use crate::regime::Regime;
use crate::shape::Stream;
pub use crate::shape::{Foresight, Hints, Shape, Unsure};
use crate::terrain::Terrain;

/// Times in this crate are seconds from the start of the run.
const HOUR: f64 = 3_600.0;
const SOL: f64 = 88_775.0;

/// The scenario's files as names and texts, `scenario.toml` first. The same shape always gives
/// the same files.
pub fn generate(shape: &Shape) -> Vec<(String, String)> {
    let survey = Survey::new(shape);
    let terrain = Terrain::new(shape, &survey, Stream::Terrain);
    let (mut real, mut forecast) = contacts::draw(shape, &survey, &terrain);
    let is_from_earth = shape.regime == Regime::Earth;
    if is_from_earth {
        earth::add_passes(shape, &survey, &mut real, forecast.as_mut());
    }
    let mut files = vec![
        ("fleet.toml".to_owned(), survey.fleet_file(shape)),
        ("contacts.csv".to_owned(), real),
    ];

    let mut scenario = String::from("fleet = \"fleet.toml\"\ncontacts = \"contacts.csv\"\n");
    if let Some(forecast) = forecast {
        scenario += "forecast = \"forecast.csv\"\n";
        files.push(("forecast.csv".to_owned(), forecast));
    }
    let time_scale = if survey.basins.len() == 1 { 200 } else { 50 };
    scenario += &format!(
        "duration = \"{} sol\"\nseed = {}\ntime_scale = {time_scale}\ndata_scale = 1000\n\
         runtime_noise = 0.3\n",
        shape.duration() / SOL,
        shape.seed,
    );
    scenario.extend(shape.unsure.map(|which| unsure_nodes(shape, &survey, which)));
    scenario += &work::raw_data(shape, &survey);
    let mut plans = work::plans(shape, &survey, &terrain);
    if shape.regime == Regime::Drives {
        let (blocks, drives) = drives::draw(shape, &survey);
        scenario += &blocks;
        plans.extend(drives);
    }
    for mut plan in plans {
        if is_from_earth {
            earth::submit_from_earth(&mut plan);
        }
        let file = format!("{}.toml", plan.name);
        let keys = [("at", &seconds(plan.at)), ("node", &plan.node), ("plan", &file)];
        scenario += &block("submit", &keys.map(|(key, text)| (key, quoted(text))));
        files.push((file, format!("name = \"{}\"\n{}", plan.name, plan.blocks)));
    }
    scenario += &work::releases(shape);
    scenario += &losses(shape, &survey);
    scenario.extend(shape.regime.nights(shape.sols).map(|night| switch_off(shape, night)));
    files.insert(0, ("scenario.toml".to_owned(), scenario));
    files
}

fn unsure_nodes(shape: &Shape, survey: &Survey, which: Unsure) -> String {
    let rovers = if which == Unsure::Half { shape.rovers.div_ceil(2) } else { shape.rovers };
    let mut names = vec![quoted(format!("rover-{{1..{rovers}}}"))];
    if which == Unsure::All {
        names.push(quoted(format!("lander-{{{}}}", fleet::range(&survey.landers()))));
    }
    format!("unsure = [{}]\n", names.join(", "))
}

/// A basin's losses come three sols apart, which leaves time to notice and repair each.
fn losses(shape: &Shape, survey: &Survey) -> String {
    if shape.regime == Regime::Year {
        let year::Losses { rovers, first_lander } = year::Losses::of(shape);
        let rovers = rovers.into_iter().map(|(number, at)| destroy(fleet::rover(number), at));
        return rovers.chain(first_lander.map(|at| destroy(fleet::lander(1), at))).collect();
    }
    if shape.regime.spares_rovers() {
        let strike = |it: Mishap| fault(fleet::lander(it.lander), it.at, it.kind, it.lasting);
        return shape.regime.mishap().map_or_else(String::new, strike);
    }
    let mut rng = shape.rng(Stream::Losses);
    let mut text = String::new();
    for basin in &survey.basins {
        let lost = basin.rovers.clone().choose_multiple(&mut rng, shape.destroy as usize);
        for (k, rover) in lost.into_iter().enumerate() {
            let at = (3.0 * k as f64 + rng.random_range(0.3..0.6)) * SOL;
            text += &destroy(fleet::rover(rover), at);
        }
    }
    text
}

fn destroy(node: String, at: f64) -> String {
    fault(node, at, "destroy", None)
}

fn fault(node: String, at: f64, kind: &str, lasting: Option<f64>) -> String {
    let keys = [
        ("at", quoted(seconds(at))),
        ("node", quoted(node)),
        ("kind", quoted(kind)),
        ("for", lasting.map(seconds).map(quoted).unwrap_or_default()),
    ];
    block("fault", &keys)
}

fn switch_off(shape: &Shape, night: Range<f64>) -> String {
    let rovers = format!("rover-{{1..{}}}", shape.rovers);
    fault(rovers, night.start, "crash", Some(night.end - night.start))
}

/// A `[[block]]` of keys and TOML values, leaving out the empty values.
fn block(name: &str, keys: &[(&str, String)]) -> String {
    let given = keys.iter().filter(|(_, value)| !value.is_empty());
    given.fold(format!("\n[[{name}]]\n"), |text, (key, value)| text + key + " = " + value + "\n")
}

/// No generated text needs escapes.
fn quoted(text: impl AsRef<str>) -> String {
    format!("\"{}\"", text.as_ref())
}

fn seconds(at: f64) -> String {
    format!("{at:.0}s")
}
