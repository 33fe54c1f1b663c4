//! Plays a scenario on real processes, and audits what they did.
//!
//! Each node has its own players: an instrument, planners, a reader of results, and the faults.
//! All but the faults reach it through its public API alone. They write down what they saw, and
//! afterwards the audit gets that together with the logs and the disks, in true time.
//!
//! A [`Rehearsal`] does both on one machine. On several, each plays its [`Part`] in the same way, and
//! a [`Collector`] gathers what they wrote.

mod agreement;
mod clocks;
mod collecting;
mod deposition;
mod disk_probe;
mod failing;
mod faults;
mod gauges;
mod instrument;
mod notes;
mod part;
mod planner;
mod real_programs;
mod rerunning;
mod results;
mod serving;
mod stage;
mod testimony;

use std::collections::{BTreeSet, HashMap};
use std::path::{self, Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fmt, panic};

use corvid_audit::Report;
use corvid_audit::chronicle::Chronicle;
use corvid_audit::evidence::Evidence;
use corvid_core::time::Millis;
use corvid_daemon::clock::host_ns;
use corvid_formats::Scenario;
use corvid_formats::scenario::Ask;
use corvid_formats::values::show_size;
use rayon::prelude::*;
use serde::Serialize;
use tokio::task::{JoinSet, block_in_place};

pub use self::collecting::Collector;
pub use self::failing::{FailedRun, FailedTasks};
use self::notes::{Done, Folder, Note};
pub use self::part::Part;
pub use self::real_programs::RealPrograms;
pub use self::rerunning::Reruns;
use self::stage::Stage;
use self::testimony::Source;
use crate::error::{At, Error, Result};
use crate::fleet::{Links, LocalFleet, Options};
use crate::node::LocalNode;
use crate::programs::Programs;
use crate::workspace::Workspace;

const PROGRESS_PERIOD: Duration = Duration::from_millis(500);
const LAST_CALL: Duration = Duration::from_secs(10);

/// What a rehearsal has come to so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    pub now: Millis,
    pub nodes_up: usize,
    pub raw_items: u64,
    pub tasks: u64,
    /// Accepted, and read back from a node.
    pub results: u64,
}

/// The audit's report, and how well the rehearsal itself went.
#[derive(Clone, Debug, Serialize)]
pub struct Outcome {
    #[serde(flatten)]
    pub report: Report,
    pub rehearsal: Conduct,
    #[serde(skip)]
    pub chronicle: Chronicle,
}

/// The crate's README gives each field's meaning.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Conduct {
    pub time_scale: f64,
    pub data_scale: u64,
    pub real_s: f64,
    pub agreement_windows: usize,
    pub agreement_stride: usize,
    pub skipped_windows: usize,
    pub snapshot_lag_p99_s: f64,
    pub stalled_s: f64,
    pub start_lag_s: f64,
    pub put_lag_p99_s: f64,
    pub unread_results: u64,
    pub missed_feed_events: u64,
    /// Nodes that ended by themselves, and requests that were refused.
    pub mishaps: Vec<String>,
    pub late_windows: Vec<LateWindow>,
    pub failed_tasks: FailedTasks,
    /// `None` if all tasks are synthetic.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub programs: Option<RealPrograms>,
    /// Empty for a run on one machine.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub machines: Vec<MachineConduct>,
}

/// How one of several machines played its part. Its clock's figures are in real time.
#[derive(Clone, Debug, Serialize)]
pub struct MachineConduct {
    pub host: String,
    pub nodes: usize,
    /// More than one after a power cut.
    pub starts: usize,
    /// It played to its end, and the audit has all that it wrote.
    pub complete: bool,
    /// Against the auditor's clock, in its first start.
    pub clock_behind_ms: f64,
    pub clock_drift_ppm: f64,
    /// How well its clock is known. `None` if a start was never measured, and was taken on trust.
    pub clock_error_ms: Option<f64>,
    /// How long it held its emulator up in all, in mission time.
    pub stalled_s: f64,
}

impl Outcome {
    /// The audit is clean, and no task has failed. One that lacks some of its evidence proves nothing.
    pub fn is_well(&self) -> bool {
        let Conduct { machines, failed_tasks, programs, .. } = &self.rehearsal;
        self.report.is_clean()
            && machines.iter().all(|machine| machine.complete)
            && failed_tasks.without_result == 0
            && programs.iter().all(RealPrograms::is_well)
    }
}

/// Sixty seconds of contact after which two nodes did not agree.
#[derive(Clone, Debug, Serialize)]
pub struct LateWindow {
    pub nodes: [String; 2],
    pub from_s: f64,
    /// When the later of the two last saw their session begin, if either did within two minutes.
    pub linked_after_s: Option<f64>,
    /// The most that one thread of the two nodes or the emulator waited for a processor.
    pub starved_s: f64,
    /// How much of them the host's stalls cover: the emulator's late timers and the harness's slow syncs.
    pub stalled_s: f64,
    pub longest_stall_s: f64,
    /// How much of them either node's engine spent in long turns. That excuses nothing.
    pub busy_s: f64,
    /// How much of them either node spent in slow commits. Nor does that.
    pub committing_s: f64,
    pub excused: bool,
}

/// A scenario whose programs are ready in a folder.
pub struct Rehearsal<'a> {
    scenario: Scenario,
    dir: &'a Path,
    programs: Option<Programs>,
}

impl<'a> Rehearsal<'a> {
    /// Refuses files that cannot be played at the scenario's scale, or on the disk of `dir`.
    pub fn check(scenario: &Scenario, dir: &Path) -> Result<()> {
        let Scenario { fleet, production, data_scale, duration, requests, .. } = scenario;
        production.check_data_scale(*data_scale).map_err(Error::Unplayable)?;
        if !production.has_files()
            || requests.iter().any(|it| matches!(it.ask, Ask::Release { .. }))
        {
            return Ok(());
        }
        let items = fleet.ids().flat_map(|node| production.items(node));
        let sizes = items.filter(|it| it.at < *duration).map(|it| (it.name, it.size));
        let raw = HashMap::<_, _>::from_iter(sizes).into_values().fold(0, u64::saturating_add);
        let storage = fleet.nodes.iter().map(|it| it.storage_bytes).fold(0, u64::saturating_add);
        let needed = raw.saturating_mul(2).min(storage) / data_scale;
        let dir = path::absolute(dir).at(dir)?;
        let disk = dir.ancestors().find_map(|folder| rustix::fs::statvfs(folder).ok());
        let free = disk.map_or(u64::MAX, |it| it.f_bavail.saturating_mul(it.f_frsize));
        let room = free.saturating_add(crate::disk::room_taken(&dir.join(crate::setup::NODES)));
        if needed > room {
            return Err(Error::Unplayable(format!(
                "two copies of the raw data take {}, and the disk of {} has room for {}; give smaller \
                 files with a `scale`, or play it across machines",
                show_size(needed),
                dir.display(),
                show_size(room)
            )));
        }
        Ok(())
    }

    /// Replaces the workspace's earlier rehearsal, unless it refuses the programs.
    pub fn prepare(mut scenario: Scenario, workspace: &'a Workspace) -> Result<Self> {
        let programs = workspace.renew(|draft| {
            let programs = Programs::deploy(&scenario, draft)?;
            programs.iter().try_for_each(|it| it.hand_out(&scenario, draft)).map(|()| programs)
        })?;
        let dir = &workspace.dir;
        let programs = programs.map(|it| it.moved_to(dir)).transpose()?;
        scenario.warnings.extend(real_programs::warning_of_absent_inputs(&scenario));
        Ok(Self { scenario, dir, programs })
    }

    pub fn warnings(&self) -> impl Iterator<Item = &String> {
        self.scenario.warnings.iter().chain(self.programs.iter().flat_map(|it| &it.warnings))
    }

    /// Plays it to its end or until `enough`, and audits that much. Dropping the future kills every
    /// node. It needs tokio's multi-threaded runtime.
    pub async fn play(
        self,
        program: PathBuf,
        policy: Option<String>,
        show: impl FnMut(Progress),
        tell: fn(&str),
        enough: impl Future<Output = ()>,
    ) -> Result<Outcome> {
        let Self { scenario, dir, programs } = self;
        let (began, options) = (Instant::now(), options(&scenario, program, policy));
        let fleet = block_in_place(|| LocalFleet::lay_out(dir, &scenario.fleet_path, options))?;
        let folder = Folder(dir.into());
        let stage = Stage::new(scenario, fleet, &folder, HashMap::new(), Done::default())?;
        let stage = Arc::new(stage);
        let mut scenario = stage.scenario.clone();
        let enough = async {
            enough.await;
            scenario.duration = stage.clock.now().clamp(1, scenario.duration);
        };
        play(&stage, show, enough).await?;

        let (nodes, world) = (stage.scenario.fleet.ids().collect(), folder.world());
        let source = Source { host: None, nodes, starts: vec![(folder, None)] };
        let programs = programs.as_ref().map(|programs| (programs, &*world));
        let mut outcome = testimony::audit(&scenario, vec![source], programs, tell).await?;
        outcome.rehearsal.real_s = began.elapsed().as_secs_f64();
        Ok(outcome)
    }
}

fn options(scenario: &Scenario, program: PathBuf, policy: Option<String>) -> Options {
    Options {
        authority: None,
        program,
        links: Links::Trace(scenario.contacts.clone()),
        forecast: scenario.forecast.clone(),
        policy,
        time_scale: scenario.time_scale,
        data_scale: scenario.data_scale,
        seed: scenario.seed,
        runtime_noise: scenario.runtime_noise,
        bias: scenario.bias,
    }
}

/// Plays this machine's nodes until the scenario ends or has destroyed them all, and leaves the
/// evidence in its files.
async fn play(
    stage: &Arc<Stage>,
    mut show: impl FnMut(Progress),
    enough: impl Future<Output = ()>,
) -> Result<()> {
    let (_curtain, mut enough) = (Curtain(stage), pin!(enough));
    faults::write_world(stage)?;
    // After a power cut, each node's disk is read before it starts.
    if stage.done.starts == 0 {
        block_in_place(|| stage.fleet.spawn_all())?;
    }
    let mut players = JoinSet::new();
    for node in stage.fleet.nodes().iter().map(LocalNode::id) {
        players.spawn(faults::play(stage.clone(), node));
        players.spawn(instrument::play(stage.clone(), node));
        players.spawn(results::follow(stage.clone(), node));
    }
    for requests in planner::queues(stage) {
        players.spawn(planner::play(stage.clone(), requests));
    }
    let watcher = stage.clone();
    players.spawn(async move {
        let windows = block_in_place(|| agreement::Windows::of(&watcher.scenario));
        agreement::watch(watcher, windows).await
    });
    players.spawn(disk_probe::watch(stage.clone()));
    players.spawn(gauges::watch(stage.clone()));

    let mut ticks = tokio::time::interval(PROGRESS_PERIOD);
    let has_nodes = || stage.counts.lock().destroyed.len() < stage.fleet.nodes().len();
    while has_nodes() && !stage.notebook.has_failed() {
        tokio::select! {
            () = stage.clock.reach(stage.scenario.duration) => break,
            () = &mut enough => break,
            _ = ticks.tick() => show(stage.progress()),
            Some(ended) = players.join_next() => {
                ended.unwrap_or_else(|failure| panic::resume_unwind(failure.into_panic()))?;
            }
        }
    }
    show(Progress { now: stage.clock.now().min(stage.scenario.duration), ..stage.progress() });
    players.shutdown().await;
    let homes: BTreeSet<_> = stage.scenario.submissions.iter().map(|it| it.home()).collect();
    for node in homes {
        // Without an answer the audit has only the log, which can make it stricter but not laxer.
        let _ = tokio::time::timeout(LAST_CALL, results::ask_for_flags(stage, node)).await;
    }
    block_in_place(|| end(stage))
}

/// Kills the nodes, and notes what is on their disks.
fn end(stage: &Stage) -> Result<()> {
    for node in stage.scenario.fleet.ids() {
        stage.announce(node, None);
    }
    stage.fleet.kill_all();
    let end_ns = host_ns();
    gauges::read(stage);
    stage.fleet.nodes().par_iter().try_for_each(|node| {
        if let Some(logged) = failing::read(stage, node)? {
            stage.note(Note::Failures(logged));
        }
        node.intact_packs().map(|packs| stage.saw(end_ns, node.id(), Evidence::Inspected(packs)))
    })?;
    stage.note(Note::Ended);
    stage.notebook.close()?;
    stage.over.set(()).expect("a stage is played once");
    Ok(())
}

/// Ends the processes at once, though players that are being cancelled still share the fleet.
struct Curtain<'a>(&'a Stage);

impl Drop for Curtain<'_> {
    fn drop(&mut self) {
        self.0.fleet.kill_all();
    }
}

/// A summary for a terminal.
impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { report, rehearsal, .. } = self;
        let memory = report.max_rss_bytes.iter();
        let memory = memory.map(|(role, bytes)| {
            format!("{} {} MB", format!("{role:?}").to_lowercase(), bytes.div_ceil(1_000_000))
        });
        writeln!(f, "memory      at most {}", memory.collect::<Vec<_>>().join(", "))?;
        writeln!(
            f,
            "agreement   checked in {} of {} windows, {} excused by a stall",
            report.contacts_checked, rehearsal.agreement_windows, report.late_agreements
        )?;
        if let Some(error) =
            rehearsal.machines.iter().filter_map(|it| it.clock_error_ms).reduce(f64::max)
        {
            writeln!(
                f,
                "machines    {}, with clocks known to {error:.1} ms",
                rehearsal.machines.len()
            )?;
        }
        for MachineConduct { host, complete, clock_error_ms, .. } in &rehearsal.machines {
            if !complete {
                writeln!(f, "INCOMPLETE  some of the evidence of {host} is missing")?;
            } else if clock_error_ms.is_none() {
                writeln!(f, "machines    the clock of {host} was not always measured")?;
            }
        }
        for mishap in &rehearsal.mishaps {
            writeln!(f, "mishap      {mishap}")?;
        }
        if let Some(programs) = &rehearsal.programs {
            programs.write_figures(f, rehearsal.time_scale, report.answers_recomputed)?;
        }
        report.fmt(f)?;
        let FailedTasks { without_result, with_result, first } = &rehearsal.failed_tasks;
        if *with_result > 0 {
            write!(
                f,
                "\nfailed      {with_result} of the tasks had a failed run, and then a result"
            )?;
        }
        if *without_result > 0 {
            write!(
                f,
                "\nFAILED      {without_result} of the tasks had a failed run, and no result"
            )?;
        }
        if let Some(FailedRun { task, node, log }) = first {
            indented(f, &format!("The first was {task}, on {node}: {log}"))?;
        }
        rehearsal.programs.iter().try_for_each(|programs| programs.write_failures(f))
    }
}

/// A program's log stays text, whatever a terminal would make of it.
fn indented(f: &mut fmt::Formatter<'_>, log: &str) -> fmt::Result {
    let is_unsafe = |it: char| it.is_control() && it != '\t';
    log.lines().try_for_each(|line| write!(f, "\n  {}", line.replace(is_unsafe, "\u{fffd}")))
}
