//! Plays a scenario on real processes, and audits what they did.
//!
//! Each node has its own players: an instrument, planners, a reader of results, and the faults.
//! All but the faults reach it through its public API alone. They write down what they saw, and
//! afterwards the audit gets that together with the logs and the disks, in true time.

mod agreement;
mod disk_probe;
mod faults;
mod instrument;
mod planner;
mod results;
mod stage;
mod testimony;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fmt, panic};

use corvid_audit::Report;
use corvid_audit::chronicle::Chronicle;
use corvid_audit::costs::Cost;
use corvid_audit::evidence::Totals;
use corvid_core::time::Millis;
use corvid_formats::Scenario;
use serde::Serialize;
use tokio::task::{JoinSet, block_in_place};

use self::stage::Stage;
use crate::error::Result;
use crate::fleet::{Links, LocalFleet, Options};
use crate::node::LocalNode;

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

/// Plays the scenario with the nodes' files in `dir`. Dropping the future kills every node.
///
/// It needs tokio's multi-threaded runtime.
pub async fn rehearse(
    scenario: Scenario,
    dir: &Path,
    program: PathBuf,
    policy: Option<String>,
    mut show: impl FnMut(Progress),
) -> Result<Outcome> {
    let began = Instant::now();
    let windows = agreement::Windows::of(&scenario);
    let options = Options {
        program,
        links: Links::Trace(scenario.contacts.clone()),
        forecast: scenario.forecast.clone(),
        policy,
        time_scale: scenario.time_scale,
        data_scale: scenario.data_scale,
        seed: scenario.seed,
        runtime_noise: scenario.runtime_noise,
        bias: scenario.bias,
    };
    let fleet = block_in_place(|| LocalFleet::launch(dir, &scenario.fleet_path, options))?;
    let stage = Arc::new(Stage::new(scenario, fleet));
    let _curtain = Curtain(&stage);
    faults::spoil_results(&stage)?;

    let mut players = JoinSet::new();
    for node in stage.scenario.fleet.ids() {
        players.spawn(faults::play(stage.clone(), node));
        players.spawn(instrument::play(stage.clone(), node));
        players.spawn(results::follow(stage.clone(), node));
    }
    for requests in planner::queues(&stage.scenario) {
        players.spawn(planner::play(stage.clone(), requests));
    }
    let (agreement_windows, agreement_stride) = (windows.all, windows.stride);
    let chosen_windows = windows.chosen();
    players.spawn(agreement::watch(stage.clone(), windows));
    players.spawn(disk_probe::watch(stage.clone()));

    let mut ticks = tokio::time::interval(PROGRESS_PERIOD);
    loop {
        tokio::select! {
            () = stage.clock.reach(stage.scenario.duration) => break,
            _ = ticks.tick() => show(stage.progress()),
            Some(ended) = players.join_next() => {
                ended.unwrap_or_else(|failure| panic::resume_unwind(failure.into_panic()))?;
            }
        }
    }
    show(Progress { now: stage.scenario.duration, ..stage.progress() });
    players.shutdown().await;
    let submitters: BTreeSet<_> = stage.scenario.submissions.iter().map(|it| it.node).collect();
    for node in submitters {
        // Without an answer the audit has only the log, which can make it stricter but not laxer.
        let _ = tokio::time::timeout(LAST_CALL, results::ask_for_flags(&stage, node)).await;
    }
    block_in_place(|| stage.fleet.kill_all());

    let totals = totals(&stage.fleet);
    let (report, chronicle, conduct) = block_in_place(|| testimony::audit(&stage, totals))?;
    let real_s = began.elapsed().as_secs_f64();
    let skipped_windows = chosen_windows - report.contacts_checked as usize;
    let rehearsal =
        Conduct { real_s, agreement_windows, agreement_stride, skipped_windows, ..conduct };
    Ok(Outcome { report, rehearsal, chronicle })
}

/// Ends the processes at once, though players that are being cancelled still share the fleet.
struct Curtain<'a>(&'a Stage);

impl Drop for Curtain<'_> {
    fn drop(&mut self) {
        self.0.fleet.kill_all();
    }
}

fn totals(fleet: &LocalFleet) -> Totals {
    let cost = |node: &LocalNode| Cost { metadata_bytes: 0, process: Some(node.footprint()) };
    let mut costs: Vec<_> = fleet.nodes().iter().map(cost).collect();
    for contact in fleet.emulator().contacts() {
        for node in [contact.a, contact.b] {
            costs[node.index()].metadata_bytes += contact.traffic.metadata_bytes;
        }
    }
    let traffic = fleet.emulator().traffic();
    Totals {
        payload_bytes: traffic.payload_bytes,
        metadata_bytes: traffic.metadata_bytes,
        costs,
        ..Totals::default()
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
        for mishap in &rehearsal.mishaps {
            writeln!(f, "mishap      {mishap}")?;
        }
        report.fmt(f)
    }
}
