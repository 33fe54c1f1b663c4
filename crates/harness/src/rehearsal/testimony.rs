//! Gathers the logs, the disks and the players' notes, and hands them to the audit in true order.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use corvid_audit::chronicle::Chronicle;
use corvid_audit::evidence::{self, AGREEMENT_TIME, Answer, Evidence, Totals};
use corvid_audit::report::Percentiles;
use corvid_audit::{Auditor, Report};
use corvid_core::ids::{NodeId, PackId};
use corvid_core::io::Notice;
use corvid_core::pack::SharedManifest;
use corvid_core::time::Millis;
use corvid_daemon::clock::host_ns;
use corvid_daemon::event_log::{Entry, Event};
use corvid_formats::Scenario;
use corvid_kinds::synthetic::{Run, answer_hash, read_runs, runtime_factor, stored_size};
use parking_lot::Mutex;
use rayon::prelude::*;

use super::agreement::{Disagreement, excuses, longest_stall, stalled};
use super::stage::{Sighting, Stage};
use super::{Conduct, LateWindow};
use crate::error::{At, Result};
use crate::node::LocalNode;

/// How far apart two processes' readings of one moment can be, in real milliseconds.
const TIMESTAMP_ERROR_MS: f64 = 2.0;

/// Call when every node is dead.
pub fn audit(stage: &Stage, totals: Totals) -> Result<(Report, Chronicle, Conduct)> {
    let end_ns = host_ns();
    let notes = std::mem::take(&mut *stage.notes.lock());
    let manifests = Manifests::default();
    let question = |node: &LocalNode| {
        let own_rot = notes.open_rot.iter().filter(|(victim, _)| *victim == node.id());
        let mut witness = Witness {
            stage,
            node: node.id(),
            manifests: &manifests,
            open_rot: own_rot.map(|(_, rotted)| rotted.pack).collect(),
            sightings: Vec::new(),
            timeline: Timeline::default(),
        };
        node.events()?.into_iter().for_each(|entry| witness.read(entry));
        let packs = node.intact_packs()?.into_iter().map(|pack| manifests.share(pack));
        witness.saw(end_ns, Evidence::Inspected(packs.collect()));
        Ok((witness.sightings, witness.timeline))
    };
    let slack = (TIMESTAMP_ERROR_MS * stage.scenario.time_scale).ceil() as Millis;
    let (answers, (runs, mut auditor)) = rayon::join(
        || stage.fleet.nodes().par_iter().map(question).collect::<Result<Vec<_>>>(),
        || {
            rayon::join(
                || read_runs(stage.fleet.world()).at(stage.fleet.world()),
                || Auditor::new(&stage.scenario, right_answers(&stage.scenario), slack),
            )
        },
    );
    let (logged, timelines): (Vec<_>, Vec<_>) = answers?.into_iter().unzip();

    let mut sightings = notes.sightings;
    sightings.extend(logged.into_iter().flatten());
    sightings.extend(runs?.into_iter().map(|run| ran(stage, run, &notes.deaths, end_ns)));

    let (time_scale, data_scale) = (stage.scenario.time_scale, stage.scenario.data_scale);
    let emulator_stalls = stage.fleet.emulator().stalls();
    let mut late_windows = Vec::new();
    for late in notes.disagreements {
        let window = explain(stage, &late, &timelines, &[&emulator_stalls, &notes.disk_stalls]);
        let Disagreement { node, during, mut contact, .. } = late;
        contact.stalled = window.excused;
        late_windows.push(window);
        let (host_ns, evidence) =
            (stage.clock.host_ns_at(during.end), Evidence::Contact(contact.into()));
        sightings.push(Sighting { host_ns, node, evidence });
    }

    // Stable, because a log's entries can share a stamp.
    sightings.par_sort_by_key(|sighting| sighting.host_ns);
    for Sighting { host_ns, node, evidence } in sightings {
        auditor.observe(stage.clock.at_host_ns(host_ns), node, evidence);
    }
    let conduct = Conduct {
        time_scale,
        data_scale,
        snapshot_lag_p99_s: Percentiles::of(notes.snapshot_lags).p99,
        start_lag_s: notes.all_up_at as f64 / 1e3,
        put_lag_p99_s: Percentiles::of(notes.put_lags).p99,
        stalled_s: emulator_stalls.iter().map(|s| s.end - s.start).sum::<Millis>() as f64 / 1e3,
        unread_results: notes.unread_results,
        missed_feed_events: notes.missed_feed_events,
        late_windows,
        mishaps: notes.mishaps,
        ..Conduct::default()
    };
    let chronicle = auditor.chronicle(&stage.scenario, data_scale);
    Ok((auditor.finish(totals), chronicle, conduct))
}

fn right_answers(scenario: &Scenario) -> Answer {
    let (fleet, data_scale) = (scenario.fleet.clone(), scenario.data_scale);
    let bias = scenario.bias;
    Box::new(move |task| {
        let synthetic = fleet.kinds.get(task.kind)?.command.is_none();
        let size = stored_size(bias.output_bytes(task.output_bytes), data_scale);
        synthetic.then(|| answer_hash(task.name, task.inputs, size))
    })
}

/// Says where a late window's time went, as far as that was measured. Nothing that a node says of
/// itself is an excuse: only the `stalls` of the host, and the kernel's count of waits.
fn explain(
    stage: &Stage,
    Disagreement { node, during, starved, contact }: &Disagreement,
    timelines: &[Timeline],
    stalls: &[&[Range<Millis>]],
) -> LateWindow {
    let pair = [*node, contact.peer];
    let [own, other] = pair.map(|node| &timelines[node.index()]);
    let longest = longest_stall(during, stalls);
    let sessions = own.sessions.iter().chain(&other.sessions);
    // A session that began too late must not look like one that was up all along.
    let near = during.start..during.end + AGREEMENT_TIME;
    let linked = sessions.filter(|(peer, at)| pair.contains(peer) && near.contains(at));
    let seconds = |span: Millis| span as f64 / 1e3;
    LateWindow {
        nodes: pair.map(|node| stage.node(node).name().to_owned()),
        from_s: seconds(during.start),
        linked_after_s: linked.map(|(_, at)| at - during.start).max().map(seconds),
        starved_s: seconds(*starved),
        stalled_s: seconds(stalled(during, stalls)),
        longest_stall_s: seconds(longest),
        busy_s: seconds(stalled(during, &[&own.long_turns, &other.long_turns])),
        committing_s: seconds(stalled(during, &[&own.slow_commits, &other.slow_commits])),
        excused: excuses(stage.scenario.time_scale, longest.max(*starved)),
    }
}

/// What a node's log says of its own delays and its links.
#[derive(Default)]
struct Timeline {
    slow_commits: Vec<Range<Millis>>,
    long_turns: Vec<Range<Millis>>,
    /// With whom, and when each began.
    sessions: Vec<(NodeId, Millis)>,
}

/// Every node that held a pack logged its manifest, and one copy in memory serves for all.
#[derive(Default)]
struct Manifests(Mutex<HashMap<PackId, SharedManifest>>);

impl Manifests {
    fn share(&self, manifest: SharedManifest) -> SharedManifest {
        let first = self.0.lock().entry(manifest.id).or_insert_with(|| manifest.clone()).clone();
        if first == manifest { first } else { manifest }
    }
}

/// Turns one node's event log into evidence.
struct Witness<'a> {
    stage: &'a Stage,
    node: NodeId,
    manifests: &'a Manifests,
    /// Packs that rotted before they were whole.
    open_rot: HashSet<PackId>,
    sightings: Vec<Sighting>,
    timeline: Timeline,
}

impl Witness<'_> {
    fn saw(&mut self, host_ns: u64, evidence: Evidence) {
        self.sightings.push(Sighting { host_ns, node: self.node, evidence });
    }

    fn read(&mut self, Entry { host_ns, local, event }: Entry) {
        let clock = self.stage.clock;
        let last = |ns| clock.at_host_ns(host_ns - ns)..clock.at_host_ns(host_ns);
        match event {
            // Its list of packs is unverified, and the disk was read when the last process died.
            Event::Started { start, .. } => {
                self.saw(host_ns.saturating_sub(clock.real_ns(local)), Evidence::Started(start));
            }
            Event::Stored(manifest) => {
                let pack = manifest.id;
                self.saw(host_ns, Evidence::Stored(self.manifests.share(manifest)));
                if self.open_rot.remove(&pack) {
                    self.saw(host_ns, Evidence::Rotted(pack));
                }
            }
            Event::Dropped(pack) => self.saw(host_ns, Evidence::Dropped(pack)),
            // These count only when a client has read the bytes.
            Event::Notice(Notice::Final { .. } | Notice::Delivered { .. }) => {}
            Event::Saved { pack, .. } => self.saw(host_ns, Evidence::SaidSaved(pack)),
            Event::Notice(notice) => self.saw(host_ns, Evidence::Told(notice)),
            Event::SlowCommit { ns } => self.timeline.slow_commits.push(last(ns)),
            Event::Busy { ns } => self.timeline.long_turns.push(last(ns)),
            Event::LinkUp(peer) => self.timeline.sessions.push((peer, clock.at_host_ns(host_ns))),
            Event::LinkDown(_) => {}
        }
    }
}

/// A run that was killed left no end. It is charged its whole runtime, or until its node died.
fn ran(stage: &Stage, run: Run, deaths: &[(NodeId, u64)], end_ns: u64) -> Sighting {
    let Run { task: name, node, start_ns, end, .. } = run;
    let latest_end = || {
        let scenario = &stage.scenario;
        let tasks = scenario.all_tasks();
        let estimate = tasks.producer(&name).map_or(0, |task| tasks.block(task).runtime) as f64;
        let factor =
            runtime_factor(scenario.seed, &name, scenario.runtime_noise) * scenario.bias.runtime;
        let runtime = (estimate * factor / scenario.fleet.node(node).speed) as Millis;
        let deaths = deaths.iter().filter(|&&(dead, at_ns)| dead == node && at_ns >= start_ns);
        let due_ns = start_ns + stage.clock.real_ns(runtime);
        deaths.map(|&(_, at_ns)| at_ns).fold(due_ns.min(end_ns), u64::min)
    };
    let host_ns = end.map_or_else(latest_end, |end| end.at_ns);
    let (began, output) = (stage.clock.at_host_ns(start_ns), end.map(|end| end.output));
    Sighting { host_ns, node, evidence: Evidence::Ran(evidence::Run { name, began, output }) }
}
