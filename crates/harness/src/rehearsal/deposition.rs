//! Reads the folder of one start on one machine, and turns it into evidence in true time.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use corvid_audit::evidence::{self, Evidence};
use corvid_core::ids::{NodeId, PackId};
use corvid_core::io::Notice;
use corvid_core::pack::SharedManifest;
use corvid_core::time::Millis;
use corvid_daemon::event_log::{Entry, Event};
use corvid_formats::Scenario;
use corvid_kinds::synthetic::{Run, read_runs, runtime_factor};
use parking_lot::Mutex;
use rayon::prelude::*;

use super::agreement::Disagreement;
use super::clocks::TrueTime;
use super::failing::Logged;
use super::notes::{Folder, Gauges, Note, Sighting, read_log};
use crate::clock::Scale;
use crate::error::{At, Result};

/// Evidence with the real time since the mission's start.
pub struct Dated {
    pub at_ns: i64,
    pub node: NodeId,
    pub evidence: Evidence,
}

/// What a node's log says of its own delays and its links.
#[derive(Default)]
pub struct Timeline {
    pub slow_commits: Vec<Range<Millis>>,
    pub long_turns: Vec<Range<Millis>>,
    /// With whom, and when each began.
    pub sessions: Vec<(NodeId, Millis)>,
}

/// Every node that held a pack logged its manifest, and one copy in memory serves for all.
#[derive(Default)]
pub struct Manifests(Mutex<HashMap<PackId, SharedManifest>>);

impl Manifests {
    fn share(&self, manifest: &mut SharedManifest) {
        let first = self.0.lock().entry(manifest.id).or_insert_with(|| manifest.clone()).clone();
        if first == *manifest {
            *manifest = first;
        }
    }
}

/// All times in it are true ones.
#[derive(Default)]
pub struct Deposition {
    pub evidence: Vec<Dated>,
    pub timelines: Vec<(NodeId, Timeline)>,
    pub disagreements: Vec<Disagreement>,
    pub link_stalls: Vec<Range<Millis>>,
    pub disk_stalls: Vec<Range<Millis>>,
    /// What the start before this one left on each disk.
    pub left: Vec<(NodeId, Vec<SharedManifest>)>,
    /// When each node first answered.
    pub ups: Vec<Millis>,
    pub put_lags: Vec<Millis>,
    pub snapshot_lags: Vec<Millis>,
    pub mishaps: Vec<String>,
    pub failures: Vec<Logged>,
    /// What each run of a real program took, as a multiple of its task's runtime.
    pub own_shares: Vec<f32>,
    pub gauges: Gauges,
    /// From the start's first sign of life to its last.
    pub span_ns: Range<i64>,
    /// It played to its end, and all that it wrote is here.
    pub ended: bool,
    /// How late the machine took the mission's start to be.
    pub behind_ns: i64,
    pub drift_ppm: f64,
    /// `None` if its clock was not measured.
    pub error_ns: Option<i64>,
}

impl Deposition {
    /// Gives `None` for a start that ended before it did anything.
    pub fn read(
        scenario: &Scenario,
        nodes: &[NodeId],
        folder: &Folder,
        measured: Option<TrueTime>,
        manifests: &Manifests,
    ) -> Result<Option<Self>> {
        let notes = read_log(&folder.notes())?;
        let Some(&Note::Began { origin_ns, host_ns }) = notes.first() else { return Ok(None) };
        let error_ns = measured.as_ref().map(|time| time.error_ns);
        let time = measured.unwrap_or_else(|| TrueTime::trusting(origin_ns));
        let reader = Reader { scenario, scale: Scale(scenario.time_scale), time, manifests };
        let mut own = Self {
            span_ns: reader.ns(host_ns)..reader.ns(host_ns),
            behind_ns: reader.time.at(origin_ns),
            drift_ppm: reader.time.drift_ppm(),
            error_ns,
            ..Self::default()
        };
        let Marks { deaths, open_rot } = own.take_notes(notes, origin_ns, &reader);

        let question = |&node: &NodeId| {
            let entries = read_log(&folder.events(&scenario.fleet.node(node).name))?;
            let rot = open_rot.iter().filter(|(victim, _)| *victim == node).map(|(_, pack)| *pack);
            Ok((node, reader.read_events(node, entries, rot.collect())))
        };
        let runs = || match folder.runs().exists() {
            true => read_runs(&folder.world()).at(&folder.runs()),
            false => Ok(Vec::new()),
        };
        let (logs, runs) =
            rayon::join(|| nodes.par_iter().map(question).collect::<Result<Vec<_>>>(), runs);
        for (node, (evidence, timeline)) in logs? {
            let last_ns = evidence.last().map_or(i64::MIN, |last| last.at_ns);
            own.span_ns.end = own.span_ns.end.max(last_ns);
            own.evidence.extend(evidence);
            own.timelines.push((node, timeline));
        }
        let (end_ns, runs) = (own.span_ns.end, runs?);
        own.own_shares.extend(runs.iter().filter_map(|run| run.end?.own_share));
        own.evidence.extend(runs.into_iter().map(|run| reader.ran(run, &deaths, end_ns)));
        Ok(Some(own))
    }

    fn take_notes(&mut self, notes: Vec<Note>, origin_ns: i64, reader: &Reader) -> Marks {
        // The players' mission times are by the machine's own idea of the mission's start.
        let at = |at| reader.scale.mission(reader.time.at(origin_ns + reader.scale.real_ns(at)));
        let span = |span: Range<Millis>| at(span.start)..at(span.end);
        let mut marks = Marks::default();
        for note in notes {
            match note {
                Note::Saw(Sighting { host_ns, node, mut evidence }) => {
                    match &mut evidence {
                        Evidence::Inspected(packs) | Evidence::DiskReplaced(packs) => {
                            for pack in packs.iter_mut() {
                                reader.manifests.share(pack);
                            }
                        }
                        Evidence::Drift { ppm } => *ppm += self.drift_ppm,
                        _ => {}
                    }
                    self.evidence.push(Dated { at_ns: reader.ns(host_ns), node, evidence });
                }
                Note::Disagreement(late) => {
                    let during = span(late.during.clone());
                    self.disagreements.push(Disagreement { during, ..*late });
                }
                Note::LinkStall(stall) => self.link_stalls.push(span(stall)),
                Note::DiskStall(stall) => self.disk_stalls.push(span(stall)),
                Note::Died(node, host_ns) => marks.deaths.push((node, reader.ns(host_ns))),
                Note::Left(node, mut packs) => {
                    for pack in &mut packs {
                        reader.manifests.share(pack);
                    }
                    self.left.push((node, packs));
                }
                Note::OpenRot(node, pack) => marks.open_rot.push((node, pack)),
                Note::Up(then) => self.ups.push(at(then)),
                Note::Put(_, lag) => self.put_lags.extend(lag),
                Note::SnapshotLag(lag) => self.snapshot_lags.push(lag),
                Note::Mishap(what) => self.mishaps.push(what),
                Note::Failures(logged) => self.failures.push(logged),
                Note::Gauges(gauges) => {
                    self.span_ns.end = reader.ns(gauges.host_ns);
                    self.gauges = gauges;
                }
                Note::Ended => self.ended = true,
                Note::Began { .. } | Note::Asked(_) | Note::Played(_) => {}
            }
        }
        marks
    }
}

/// What the notes say that bears on reading the logs.
#[derive(Default)]
struct Marks {
    deaths: Vec<(NodeId, i64)>,
    open_rot: Vec<(NodeId, PackId)>,
}

struct Reader<'a> {
    scenario: &'a Scenario,
    scale: Scale,
    time: TrueTime,
    manifests: &'a Manifests,
}

impl Reader<'_> {
    fn ns(&self, host_ns: u64) -> i64 {
        self.time.at(host_ns as i64)
    }

    /// `open_rot` has the packs that rotted before they were whole.
    fn read_events(
        &self,
        node: NodeId,
        entries: Vec<Entry>,
        mut open_rot: HashSet<PackId>,
    ) -> (Vec<Dated>, Timeline) {
        let (mut all, mut timeline, scale) = (Vec::new(), Timeline::default(), self.scale);
        let mut saw = |at_ns, evidence| all.push(Dated { at_ns, node, evidence });
        for Entry { host_ns, local, event } in entries {
            let at_ns = self.ns(host_ns);
            let last = |ns: u64| scale.mission(at_ns - ns as i64)..scale.mission(at_ns);
            match event {
                // Its list of packs is unverified, and the disk was read when the last process died.
                Event::Started { start, .. } => {
                    saw(at_ns - scale.real_ns(local), Evidence::Started(start));
                }
                Event::Stored(mut manifest) => {
                    let pack = manifest.id;
                    self.manifests.share(&mut manifest);
                    saw(at_ns, Evidence::Stored(manifest));
                    if open_rot.remove(&pack) {
                        saw(at_ns, Evidence::Rotted(pack));
                    }
                }
                Event::Dropped(pack) => saw(at_ns, Evidence::Dropped(pack)),
                // These count only when a client has read the bytes.
                Event::Notice(Notice::Final { .. } | Notice::Delivered { .. }) => {}
                Event::Saved { pack, .. } => saw(at_ns, Evidence::SaidSaved(pack)),
                Event::Notice(notice) => saw(at_ns, Evidence::Told(notice)),
                Event::SlowCommit { ns } => timeline.slow_commits.push(last(ns)),
                Event::Busy { ns } => timeline.long_turns.push(last(ns)),
                Event::LinkUp(peer) => timeline.sessions.push((peer, scale.mission(at_ns))),
                Event::LinkDown(_) => {}
            }
        }
        (all, timeline)
    }

    /// A run that was killed left no end. It is charged its whole runtime, or until its node died.
    fn ran(&self, run: Run, deaths: &[(NodeId, i64)], end_ns: i64) -> Dated {
        let is_check = run.run.ends_with(corvid_core::ids::RunId::CHECK_ENDING);
        let evidence = if is_check { Evidence::Checked } else { Evidence::Ran };
        let (Run { task: name, node, start_ns, end, .. }, scenario) = (run, self.scenario);
        let start_ns = self.ns(start_ns);
        let latest_end = || {
            let tasks = scenario.all_tasks();
            let estimate = tasks.producer(&name).map_or(0, |task| tasks.block(task).runtime) as f64;
            let factor = runtime_factor(scenario.seed, &name, scenario.runtime_noise)
                * scenario.bias.runtime;
            let runtime = (estimate * factor / scenario.fleet.node(node).speed) as Millis;
            let deaths = deaths.iter().filter(|&&(dead, at_ns)| dead == node && at_ns >= start_ns);
            let due_ns = start_ns + self.scale.real_ns(runtime);
            deaths.map(|&(_, at_ns)| at_ns).fold(due_ns.min(end_ns.max(start_ns)), i64::min)
        };
        let at_ns = end.map_or_else(latest_end, |end| self.ns(end.at_ns));
        let (began, output) = (self.scale.mission(start_ns), end.map(|end| end.output));
        Dated { at_ns, node, evidence: evidence(evidence::Run { name, began, output }) }
    }
}
