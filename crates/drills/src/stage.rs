//! A scenario's files, as a drill puts them together.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use corvid_audit::Report;
use corvid_core::time::{Millis, SECOND};
use corvid_formats::Scenario;
use corvid_generate::{Shape, generate};
use corvid_sim::{Options, Simulation};

/// The rate of a rover's radio.
pub(crate) const FAST: u64 = 40_000_000;

const SCENARIO: &str = "scenario.toml";
const FLEET: &str = "fleet.toml";
const CONTACTS: &str = "contacts.csv";
const FORECAST: &str = "forecast.csv";

pub struct Stage {
    scenario: String,
    /// The other files, by name.
    files: BTreeMap<String, String>,
}

impl Stage {
    /// The fleet, contacts and forecast of the reference basin, with no data and no plans.
    pub(crate) fn basin(seed: u64, rovers: u32, duration: Millis) -> Self {
        let mut files = BTreeMap::from_iter(generate(&Shape { seed, rovers, ..Shape::default() }));
        files.retain(|name, _| [FLEET, CONTACTS, FORECAST].contains(&name.as_str()));
        let scenario = format!(
            "fleet = '{FLEET}'\ncontacts = '{CONTACTS}'\nforecast = '{FORECAST}'\n\
             duration = '{}s'\nseed = {seed}\ntime_scale = 200\ndata_scale = 1000\n\
             runtime_noise = 0.3\n",
            duration / SECOND
        );
        Self { scenario, files }
    }

    /// Gives every rover this much storage, and has it keep room for this much raw data a day.
    pub(crate) fn shrink_rovers(&mut self, storage: &str, produces: &str) {
        let fleet = self.file(FLEET);
        let line = |line: &str| match line.split_once(" = ") {
            Some(("storage", size)) if !size.contains("TB") => format!("storage = '{storage}'\n"),
            Some(("produces", _)) => format!("produces = '{produces}'\n"),
            _ => format!("{line}\n"),
        };
        *fleet = fleet.lines().map(line).collect();
    }

    /// Leaves the landers no slots.
    pub(crate) fn idle_landers(&mut self) {
        let fleet = self.file(FLEET);
        let mut is_lander = false;
        let line = |line: &str| {
            match line.split_once(" = ") {
                Some(("role", role)) => is_lander = role.contains("lander"),
                Some(("slots", _)) if is_lander => return "slots = 0\n".to_owned(),
                _ => {}
            }
            format!("{line}\n")
        };
        *fleet = fleet.lines().map(line).collect();
    }

    /// Takes out the contacts that overlap a time, for the nodes that `is_cut` picks. The forecast
    /// still promises them.
    pub(crate) fn cut(&mut self, during: Range<Millis>, is_cut: impl Fn(&str) -> bool) {
        let contacts = self.file(CONTACTS);
        let time = |seconds: &str| Some(seconds.parse::<Millis>().ok()? * SECOND);
        let goes = |row: &str| {
            let [start, end, a, b, _] = row.split(',').collect::<Vec<_>>().try_into().ok()?;
            Some(time(start)? < during.end && during.start < time(end)? && (is_cut(a) || is_cut(b)))
        };
        let kept = contacts.lines().filter(|row| goes(row) != Some(true));
        *contacts = kept.flat_map(|row| [row, "\n"]).collect();
    }

    pub(crate) fn link(&mut self, during: Range<Millis>, a: &str, b: &str, bps: u64) {
        let (start, end) = (during.start / SECOND, during.end / SECOND);
        *self.file(CONTACTS) += &format!("{start},{end},{a},{b},{bps}\n");
    }

    /// The node and the names may use `{r}`, which stands for each of `rovers`.
    pub(crate) fn produce(
        &mut self,
        node: &str,
        names: &str,
        rovers: Option<&str>,
        size: &str,
        during: Range<Millis>,
    ) {
        let each = rovers.map_or(String::new(), |r| format!("each = {{ r = '{r}' }}\n"));
        let (from, to) = (during.start / SECOND, during.end / SECOND);
        self.scenario += &format!(
            "\n[[produce]]\nnode = '{node}'\nname = '{names}'\n{each}size = '{size}'\n\
             from = '{from}s'\nto = '{to}s'\n"
        );
    }

    pub(crate) fn submit(&mut self, at: Millis, node: &str, plan: &str, blocks: &str) {
        let (at, file) = (at / SECOND, format!("{plan}.toml"));
        self.scenario += &format!("\n[[submit]]\nat = '{at}s'\nnode = '{node}'\nplan = '{file}'\n");
        self.files.insert(file, format!("name = '{plan}'\n{blocks}"));
    }

    pub(crate) fn destroy(&mut self, at: Millis, node: &str) {
        let at = at / SECOND;
        self.scenario += &format!("\n[[fault]]\nat = '{at}s'\nnode = '{node}'\nkind = 'destroy'\n");
    }

    fn file(&mut self, name: &str) -> &mut String {
        self.files.entry(name.into()).or_default()
    }

    fn all_files(&self) -> Vec<(String, String)> {
        [(SCENARIO.into(), self.scenario.clone())].into_iter().chain(self.files.clone()).collect()
    }

    /// Writes the files into a folder that does not exist yet.
    pub fn write(&self, dir: &Path) -> Result<()> {
        fs::create_dir(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        self.all_files().iter().try_for_each(|(name, text)| {
            fs::write(dir.join(name), text).with_context(|| format!("cannot write {name}"))
        })
    }

    pub(crate) fn simulate(&self, policy: &str) -> Result<Simulation> {
        let options = Options { policy: policy.into(), ..Options::default() };
        Ok(Simulation::new(Scenario::from_files(&self.all_files())?, options)?)
    }
}

/// A block of synthetic tasks that start on `rover-{r}`.
pub(crate) fn tasks(
    name: &str,
    each: &str,
    inputs: &[&str],
    runtime: Millis,
    deadline: Millis,
) -> String {
    let (runtime, deadline) = (runtime / SECOND, deadline / SECOND);
    format!(
        "\n[[tasks]]\nname = '{name}'\neach = {{ {each} }}\nkind = 'classify'\ninputs = {inputs:?}\n\
         runtime = '{runtime}s'\noutput_size = '20 kB'\ndeadline = '{deadline}s'\n\
         near = 'rover-{{r}}'\n"
    )
}

/// Plays the rest of the scenario. A drill in which a promise was broken has no figures.
pub(crate) fn audited(world: Simulation) -> Result<Report> {
    let report = world.finish()?;
    ensure!(report.is_clean(), "{report}");
    Ok(report)
}
